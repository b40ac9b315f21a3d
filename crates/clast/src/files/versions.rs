//! Decides where `put --supersede` stores a file, and which stored files that replaces.
//!
//! The *versions* of a key are the key itself, the keys `KEY#N` that have [`VERSION_TAG`], and the
//! successors of a version, unless the user has undone that supersession. The name `KEY#N` does not make a file a version, even with
//! overlapping samples. Releases before the tag can have left one that equals the local file.

use std::collections::{BTreeMap, HashSet};
use std::iter::successors;
use std::path::PathBuf;

use anyhow::{anyhow, bail, ensure};
use clast_client::Client;
use clast_gateway::status::StatReport;
use clast_metadata::CorrectionAction;
use clast_waveform::CorrectionReport;

use super::content_hash::has_same_content;
use super::coverage::Coverage;
use super::transfer::FileTransfer;
use crate::object_url::ObjectUrl;
use crate::waveform_service::{fetch_corrections, fetch_index};

/// Marks a version from its upload on, because its supersession may be refused or interrupted. The
/// value is the `N` of `KEY#N`.
const VERSION_TAG: &str = "clast-version";
/// A key with a greater number is an ordinary name, so that counting on from a version cannot overflow.
const MAX_VERSION_NUMBER: u64 = u64::MAX / 2;

/// What `put --supersede` does with one file.
pub(super) struct VersionPlan {
    /// The version that has, or gets, the content of the file.
    pub url: ObjectUrl,
    pub is_stored: bool,
    /// The URL-encoded tags of an upload.
    pub tags: Option<String>,
    /// The versions to supersede, oldest first.
    pub replaced_urls: Vec<ObjectUrl>,
    /// The version that supersedes them.
    pub successor_url: ObjectUrl,
}

struct Version {
    url: ObjectUrl,
    stat: StatReport,
    state: CorrectionReport,
}

impl Version {
    /// Yields every key that has ever superseded this one.
    fn iter_successors(&self) -> impl Iterator<Item = &str> {
        (self.state.corrections.iter()).filter_map(|correction| match &correction.action {
            CorrectionAction::Supersede(key) => Some(key.as_str()),
            _ => None,
        })
    }

    /// Returns the last key that has superseded this one, unless an inclusion has undone that.
    fn get_successor(&self) -> Option<&str> {
        let mut actions = self.state.corrections.iter().rev();
        actions.find_map(|correction| match &correction.action {
            CorrectionAction::Supersede(key) => Some(Some(key.as_str())),
            CorrectionAction::Include => Some(None),
            _ => None,
        })?
    }

    /// Returns whether an inclusion has undone its last supersession.
    fn is_included(&self) -> bool {
        self.iter_successors().next().is_some() && self.get_successor().is_none()
    }

    fn is_hidden(&self) -> bool {
        self.state.excluded || self.state.superseded_by.is_some()
    }
}

/// The known versions of the key `root`. Each follows the one through which it was found.
struct Versions<'a> {
    client: &'a Client,
    root: &'a ObjectUrl,
    entries: Vec<Version>,
    /// The `N` of each stored `KEY#N` that the search did not recognize as a version.
    untagged_numbers: Vec<u64>,
    /// The disputed keys that have turned out to be versions.
    confirmed_keys: HashSet<String>,
}

impl Versions<'_> {
    fn format_url(&self, number: u64) -> ObjectUrl {
        let mut url = self.root.clone();
        url.key += &format!("#{number}");
        url
    }

    /// Returns the `N` of the key `KEY#N`, or 1 for `KEY`.
    fn parse_number(&self, key: &str) -> Option<u64> {
        match key.strip_prefix(&self.root.key)? {
            "" => Some(1),
            // `KEY#1` or `KEY#02` would share its number with another key.
            suffix => (suffix.strip_prefix('#')?.parse().ok()).filter(|&number| {
                (2..=MAX_VERSION_NUMBER).contains(&number) && self.format_url(number).key == key
            }),
        }
    }

    fn find_version(&self, key: &str) -> Option<&Version> {
        self.entries.iter().find(|version| version.url.key == key)
    }

    /// Returns the version that `put` stored last, with its number.
    fn get_latest(&self) -> (u64, &Version) {
        let numbered = (self.entries.iter())
            .filter_map(|version| Some((self.parse_number(&version.url.key)?, version)));
        numbered
            .max_by_key(|&(number, _)| number)
            .expect("the root is a version")
    }

    /// Returns whether `version` is a `KEY#N` without the tag, whose link to the others the user has
    /// undone. An earlier release may have taken an unrelated file for a version. If a later version
    /// is superseded by it, the user has returned to it, which shows that it is one.
    fn is_disputed(&self, version: &Version) -> bool {
        let key = &*version.url.key;
        let predecessors = (self.entries.iter()).filter(|other| other.get_successor() == Some(key));
        let numbers = Vec::from_iter(predecessors.map(|other| self.parse_number(&other.url.key)));
        let is_rollback_target = numbers
            .iter()
            .any(|&number| number > self.parse_number(key));
        self.is_untagged(version)
            && (version.is_included() || numbers.is_empty())
            && !is_rollback_target
            && !self.confirmed_keys.contains(key)
    }

    /// Returns whether `version` is an undisputed `KEY` or `KEY#N`, or replaces one. The successors of a
    /// disputed key are the versions of what may be another file.
    fn has_undisputed_origin(&self, version: &Version) -> bool {
        let mut origins = (self.entries.iter()).filter(|origin| {
            self.parse_number(&origin.url.key).is_some() && !self.is_disputed(origin)
        });
        !self.is_disputed(version)
            && origins.any(|origin| {
                successors(Some(origin), |last| {
                    self.find_version(last.get_successor()?)
                })
                .take(self.entries.len())
                .any(|successor| successor.url.key == version.url.key)
            })
    }

    fn is_untagged(&self, version: &Version) -> bool {
        self.parse_number(&version.url.key) > Some(1)
            && !has_version_tag(&version.url, &version.stat)
    }

    /// Returns whether `version` is disputed only because an untagged predecessor is.
    fn follows_disputed_version(&self, version: &Version) -> bool {
        !version.is_included()
            && self.entries.iter().any(|other| {
                self.is_untagged(other) && other.iter_successors().last() == Some(&version.url.key)
            })
    }

    /// Adds `key` and its successors. Former ones count if they are numbered, because later versions
    /// can be behind them.
    async fn add_versions(&mut self, key: String) -> anyhow::Result<()> {
        let mut keys = vec![key];
        while let Some(key) = keys.pop() {
            if self.find_version(&key).is_some() {
                continue;
            }
            let url = ObjectUrl {
                bucket: self.root.bucket.clone(),
                key,
            };
            let stat = url.fetch_stat(self.client).await?;
            let state = fetch_corrections(self.client, &url).await?;
            ensure!(!state.withdrawn, "the version {url} is withdrawn");
            let version = Version { url, stat, state };
            let successors = version.iter_successors().filter(|&key| {
                version.get_successor() == Some(key) || self.parse_number(key).is_some()
            });
            keys.extend(successors.map(str::to_owned));
            self.entries.push(version);
        }
        Ok(())
    }

    /// Adds the versions that no supersession names yet, and returns the number of the next version.
    async fn add_unlinked_versions(
        &mut self,
        file: &FileTransfer,
        source_keys: &HashSet<String>,
    ) -> anyhow::Result<u64> {
        let mut number = 1;
        loop {
            number += 1;
            let url = self.format_url(number);
            if self.find_version(&url.key).is_some() {
                continue;
            }
            let is_next = number > self.get_latest().0 && !source_keys.contains(&url.key);
            if self
                .client
                .get_object_size(&url.bucket, &url.key)
                .await?
                .is_none()
            {
                if is_next {
                    return Ok(number);
                }
                // `put` leaves no such gap, so a manual correction has named the next version.
                if !source_keys.contains(&url.key) {
                    let keys = self.entries.iter().map(|version| &version.url.key);
                    let numbers = keys.filter_map(|key| self.parse_number(key));
                    number = numbers
                        .filter(|&other| other > number)
                        .min()
                        .unwrap_or(number);
                }
                continue;
            }
            let stat = url.fetch_stat(self.client).await?;
            // An interrupted run of an earlier release left a version without the tag.
            if has_version_tag(&url, &stat)
                || is_next
                    && is_same_version(file, &stat).await?
                    && !is_same_version(file, &self.get_latest().1.stat).await?
            {
                self.add_versions(url.key).await?;
            } else if !source_keys.contains(&url.key) {
                self.untagged_numbers.push(number);
            }
        }
    }

    /// Fails if a served `KEY#N` may be an untagged version, which would stay served beside a new one.
    /// Nothing distinguishes it from an unrelated file, so only the user can decide.
    async fn check_untagged_keys(&mut self, file: &FileTransfer) -> anyhow::Result<()> {
        let disputed_versions = self
            .entries
            .iter()
            .filter(|version| self.is_disputed(version));
        let disputed_numbers =
            disputed_versions.filter_map(|version| self.parse_number(&version.url.key));
        for number in Vec::from_iter(disputed_numbers.chain(self.untagged_numbers.clone())) {
            let url = self.format_url(number);
            let download_advice =
                format!("download it as {:?}", format_local_version(file, number));
            let (command, alternative) = match (self.find_version(&url.key), self.get_latest()) {
                (Some(version), _) if self.is_disputed(version) && !version.is_hidden() => (
                    format!("exclude {url}"),
                    "store it under another key first".to_owned(),
                ),
                (Some(_), _) => continue,
                // A local copy declares an unrelated file, unless the key has been linked as a version.
                (None, _) if format_local_version(file, number).exists() => continue,
                (None, (latest_number, latest)) if latest_number < number => {
                    (format!("supersede {} {url}", latest.url), download_advice)
                }
                (None, (_, latest)) => (format!("supersede {url} {}", latest.url), download_advice),
            };
            if !self.may_be_version(file, number).await? {
                continue;
            }
            if self
                .find_version(&url.key)
                .is_some_and(|version| self.follows_disputed_version(version))
            {
                self.confirmed_keys.insert(url.key);
                continue;
            }
            bail!(
                "{url} overlaps this file or its versions, but lacks the tag {VERSION_TAG}. If it is a \
                 version, run `clast waveform {command}`; otherwise {alternative}. Then repeat this command"
            );
        }
        Ok(())
    }

    /// Fails if a served successor of a disputed key overlaps `file`, and so may be its previous version.
    async fn check_disputed_successors(&self, file: &FileTransfer) -> anyhow::Result<()> {
        for version @ Version { url, .. } in &self.entries {
            if self.parse_number(&url.key).is_none()
                && !version.is_hidden()
                && !self.has_undisputed_origin(version)
            {
                let coverage = Coverage::from_report(&fetch_index(self.client, url).await?)?;
                ensure!(
                    !coverage.overlaps(&Coverage::read_file(&file.path).await?),
                    "{url} overlaps this file, and replaces a former successor of it. If it is a \
                     version, run `clast waveform exclude {url}`; otherwise store it under another \
                     key first. Then repeat this command"
                );
            }
        }
        Ok(())
    }

    /// Returns whether the key with `number` is served, follows a version or has superseded one, and
    /// overlaps its predecessor or `file`.
    async fn may_be_version(&self, file: &FileTransfer, number: u64) -> anyhow::Result<bool> {
        let url = self.format_url(number);
        let predecessor = (self.entries.iter())
            .find(|version| self.parse_number(&version.url.key) == Some(number - 1));
        if predecessor.is_none() && self.find_version(&url.key).is_none() {
            return Ok(false);
        }
        let state = fetch_corrections(self.client, &url).await?;
        if state.withdrawn || state.excluded {
            return Ok(false);
        }
        let coverage = Coverage::from_report(&fetch_index(self.client, &url).await?)?;
        // The new version may be the replacement of a lost predecessor.
        if let Some(predecessor) = predecessor
            && let Ok(index) = fetch_index(self.client, &predecessor.url).await
            && coverage.overlaps(&Coverage::from_report(&index)?)
        {
            return Ok(true);
        }
        Ok(coverage.overlaps(&Coverage::read_file(&file.path).await?))
    }

    /// Returns whether recorded supersessions lead from the key `start` to `end`, or they are equal.
    fn has_path(&self, start: &str, end: &str) -> bool {
        let (mut keys, mut visited) = (vec![start], HashSet::from([start]));
        while let Some(key) = keys.pop() {
            let successors = self
                .find_version(key)
                .into_iter()
                .flat_map(Version::iter_successors);
            keys.extend(successors.filter(|&key| visited.insert(key)));
        }
        visited.contains(end)
    }

    /// Returns whether a version was superseded towards `key`, and afterwards towards `other_key`.
    fn is_later_branch(&self, other_key: &str, key: &str) -> bool {
        self.entries.iter().any(|version| {
            (version.iter_successors())
                .skip_while(|successor| !self.has_path(successor, key))
                .skip(1)
                .any(|successor| self.has_path(successor, other_key))
        })
    }

    /// Returns the versions that `key` must supersede. If supersessions already connect a version with
    /// `key`, its present state is the result of a later correction, which stays.
    async fn list_replaced_urls(&self, key: &str) -> anyhow::Result<Vec<ObjectUrl>> {
        if self.find_version(key).is_some_and(Version::is_hidden) {
            return Ok(Vec::new());
        }
        let mut urls = Vec::new();
        for version @ Version { url, state, .. } in &self.entries {
            if state.superseded_by.is_none()
                && self.has_undisputed_origin(version)
                && !self.has_path(&url.key, key)
                && !self.has_path(key, &url.key)
                && !self.is_later_branch(&url.key, key)
            {
                if self.parse_number(&url.key).is_none() {
                    self.check_not_shared(url).await?;
                }
                urls.push(url.clone());
            }
        }
        Ok(urls)
    }

    /// Fails if `successor` also replaces a file that is no version, whose data it would hide.
    async fn check_not_shared(&self, successor: &ObjectUrl) -> anyhow::Result<()> {
        let last_key = char::MAX.to_string();
        let query = [
            ("bucket", &*successor.bucket),
            ("first", ""),
            ("last", &last_key),
        ];
        let successors: BTreeMap<String, String> =
            self.client.get_report("supersession", &query).await?;
        for (old_key, new_key) in &successors {
            if self.parse_number(new_key).is_none()
                && self.find_version(new_key).is_some()
                && self.find_version(old_key).is_none()
            {
                bail!(
                    "{} is replaced by {successor}, which also replaces {old_key:?}; \
                     correct that file with `clast waveform supersede`",
                    self.root
                );
            }
        }
        Ok(())
    }
}

/// Returns whether `stat` has the content of `file`, and its time range if one is stated.
async fn is_same_version(file: &FileTransfer, stat: &StatReport) -> anyhow::Result<bool> {
    Ok(file.accepts_range(&stat.time_range) && has_same_content(&file.path, stat).await?)
}

/// Returns the path `FILE#number`.
fn format_local_version(file: &FileTransfer, number: u64) -> PathBuf {
    let mut path = file.path.clone().into_os_string();
    path.push(format!("#{number}"));
    path.into()
}

fn has_version_tag(url: &ObjectUrl, stat: &StatReport) -> bool {
    let number = stat.tags.get(VERSION_TAG);
    number.is_some_and(|number| url.key.ends_with(&format!("#{number}")))
}

/// `source_keys` are the keys of all files of the command, which a new version does not take.
pub(super) async fn plan_version(
    client: &Client,
    file: &FileTransfer,
    source_keys: &HashSet<String>,
) -> anyhow::Result<VersionPlan> {
    let root = &file.url;
    let mut plan = VersionPlan {
        url: root.clone(),
        is_stored: false,
        tags: None,
        replaced_urls: Vec::new(),
        successor_url: root.clone(),
    };
    if client
        .get_object_size(&root.bucket, &root.key)
        .await?
        .is_none()
    {
        return Ok(plan);
    }
    let mut versions = Versions {
        client,
        root,
        entries: Vec::new(),
        untagged_numbers: Vec::new(),
        confirmed_keys: HashSet::new(),
    };
    versions.add_versions(root.key.clone()).await?;
    let root_stat = &versions.entries[0].stat;
    if has_version_tag(root, root_stat) {
        ensure!(
            is_same_version(file, root_stat).await?,
            "{root} holds a version of another file"
        );
        plan.is_stored = true;
        return Ok(plan);
    }
    let next_number = versions.add_unlinked_versions(file, source_keys).await?;
    // `get` saves each version under its own name, so the first one is then no update of the latest.
    let undisputed = (versions.entries.iter()).filter(|version| !versions.is_disputed(version));
    let undisputed = BTreeMap::from_iter(
        undisputed.filter_map(|version| Some((versions.parse_number(&version.url.key)?, version))),
    );
    let has_local_copy = |number| number > 1 && format_local_version(file, number).exists();
    let mut numbers =
        (versions.entries.iter()).filter_map(|version| versions.parse_number(&version.url.key));
    let mut ambiguity = None;
    if numbers.any(has_local_copy) && is_same_version(file, &versions.entries[0].stat).await? {
        let (&number, latest) = undisputed.last_key_value().expect("the root is a version");
        if number == 1 || has_local_copy(number) {
            plan.is_stored = true;
            plan.successor_url = latest.url.clone();
            plan.replaced_urls = versions.list_replaced_urls(&plan.successor_url.key).await?;
            return Ok(plan);
        }
        // Either the tree is older than the latest version, or the user has restored the first content.
        // Only a disputed key that is still served may be an unrelated file.
        let local_numbers = (versions.entries.iter())
            .filter(|version| version.is_hidden() || !versions.is_disputed(version))
            .filter_map(|version| versions.parse_number(&version.url.key))
            .filter(|&number| has_local_copy(number));
        let paths = Vec::from_iter(local_numbers.map(|number| format_local_version(file, number)));
        ambiguity = (!paths.is_empty()).then(|| {
            anyhow!(
                "this file equals the first version {root}, but the latest is {}. To keep the latest, \
                 download it as {:?}; to serve this file instead, remove {paths:?}. Then repeat this \
                 command",
                latest.url,
                format_local_version(file, number)
            )
        });
    }
    // The file may also have been updated from a version that a manual correction made the only one.
    let mut candidates = vec![versions.get_latest().1];
    let served = Vec::from_iter(
        versions
            .entries
            .iter()
            .filter(|version| !version.is_hidden()),
    );
    if served.len() == 1 && served[0].url.key != candidates[0].url.key {
        candidates.push(served[0]);
    }
    for version in candidates {
        if !plan.is_stored && is_same_version(file, &version.stat).await? {
            (plan.url, plan.is_stored) = (version.url.clone(), true);
        }
    }
    if !plan.is_stored {
        if let Some(error) = ambiguity {
            return Err(error);
        }
        let latest = versions.get_latest().1;
        ensure!(
            file.stated_range.is_some() || latest.stat.time_range.is_none(),
            "{} has a time range, so its new version needs one too",
            latest.url
        );
        plan.url = versions.format_url(next_number);
        plan.tags = Some(format!("{VERSION_TAG}={next_number}"));
        versions.check_untagged_keys(file).await?;
        versions.check_disputed_successors(file).await?;
    }
    plan.successor_url = plan.url.clone();
    plan.replaced_urls = versions.list_replaced_urls(&plan.url.key).await?;
    Ok(plan)
}
