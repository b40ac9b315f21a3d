//! What has been done to a key since its upload: exclusions from time queries, and withdrawals.

use std::time::Duration;

use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::derived::queue_file_rows;
use super::schema::{CORRECTED_KEYS, EXCLUSIONS, MANIFESTS};
use crate::error::Outcome;
use crate::request::Query;
use crate::versioned::Versioned;
use crate::{FileName, MAX_PAGE_LENGTH, Manifest, Withdrawal};

/// Exceeds the duration of a search plus the clock skew that a gateway tolerates.
pub(crate) const RECENT_SUPERSESSION_AGE: Duration = Duration::from_secs(60 * 60);

/// Whether an object is hidden. Its manifest copy includes this value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// Whether the secondary rows are hidden from searches of the present.
    pub is_excluded: bool,
    /// Compare-and-swap token; increases with every change.
    pub revision: u64,
    /// The changes since [`FormatVersion::CORRECTIONS`], by ascending time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub history: Vec<Correction>,
    /// From [`FormatVersion::V18`], the latest known withdrawal or reversal. It overrides `history`, which
    /// lacks a change whose manifest copy a recovery could not read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawal: Option<WithdrawalState>,
}

/// The result of a withdrawal or its reversal. Of two values, the greater one applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WithdrawalState {
    /// The revision of the exclusion that first had this state. No other correction raises it.
    pub revision: u64,
    /// False after a reversal.
    pub is_withdrawn: bool,
}

/// One change of an [`Exclusion`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// When it was requested, or 0 if it precedes [`FormatVersion::CORRECTIONS`].
    pub time: Timestamp,
    /// The access key that requested it.
    pub access_key: String,
    /// What it did.
    pub action: CorrectionAction,
}

/// The kinds of [`Correction`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CorrectionAction {
    /// Hides the secondary rows.
    Exclude,
    /// Hides them in favour of this key of the same bucket.
    Supersede(String),
    /// Shows them again.
    Include,
    /// Closes the object to all reads, for this reason.
    Withdraw(String),
    /// Undoes a withdrawal.
    Reinstate,
}

impl CorrectionAction {
    /// Returns the value to which the action sets [`Exclusion::is_excluded`], if any.
    pub fn get_exclusion(&self) -> Option<bool> {
        match self {
            Self::Exclude | Self::Supersede(_) => Some(true),
            Self::Include => Some(false),
            Self::Withdraw(_) | Self::Reinstate => None,
        }
    }
}

impl Exclusion {
    /// Sets `revision`. The withdrawal keeps its own revision.
    pub fn set_revision(&mut self, revision: u64) {
        self.withdrawal = self.get_withdrawal_state();
        self.revision = revision;
    }

    /// Makes `action` the `withdrawal` of the current revision, if it is one or a reversal.
    pub fn update_withdrawal(&mut self, action: &CorrectionAction) {
        if action.get_exclusion().is_none() {
            self.withdrawal = Some(WithdrawalState {
                revision: self.revision,
                is_withdrawn: *action != CorrectionAction::Reinstate,
            });
        }
    }

    /// Records `correction`, no earlier than the previous one.
    pub fn add_correction(&mut self, mut correction: Correction) {
        if self.is_excluded && self.history.is_empty() {
            self.history.push(Correction {
                time: Timestamp(0),
                access_key: String::new(),
                action: CorrectionAction::Exclude,
            });
        }
        if let Some(previous) = self.history.last() {
            correction.time = correction.time.max(previous.time);
        }
        self.is_excluded = correction
            .action
            .get_exclusion()
            .unwrap_or(self.is_excluded);
        self.history.push(correction);
    }

    /// Adds the corrections of `other` that the history lacks, and its withdrawal if that is later. Returns
    /// false if nothing changes. Without a `withdrawal` in either, the merged history decides it.
    pub(super) fn merge_corrections(&mut self, other: Exclusion) -> bool {
        let current = self.get_withdrawal_state();
        let latest =
            (self.withdrawal.or(other.withdrawal)).and(current.max(other.get_withdrawal_state()));
        let is_changed = self.merge_history(other.history) || latest > current;
        if is_changed {
            self.withdrawal = latest;
        }
        is_changed
    }

    /// Adds the `corrections` that the history lacks. Returns false if there are none.
    fn merge_history(&mut self, mut corrections: Vec<Correction>) -> bool {
        if self.history.starts_with(&corrections) {
            return false;
        }
        corrections.retain(|correction| !self.history.contains(correction));
        if corrections.is_empty() {
            return false;
        }
        self.history.extend(corrections);
        self.history.sort_by_key(|correction| correction.time);
        let last_value = self
            .find_last_action(true)
            .and_then(CorrectionAction::get_exclusion);
        self.is_excluded = last_value.unwrap_or(self.is_excluded);
        true
    }

    /// Returns whether a search omits the object, in the present or `as_of` a past time.
    pub(crate) fn is_hidden(&self, as_of: Option<Timestamp>) -> bool {
        let is_excluded = match as_of {
            Some(time) if !self.history.is_empty() => {
                let earlier = self
                    .history
                    .iter()
                    .filter(|correction| correction.time <= time);
                earlier
                    .rev()
                    .find_map(|correction| correction.action.get_exclusion())
                    == Some(true)
            }
            _ => self.is_excluded,
        };
        is_excluded || self.is_withdrawn()
    }

    /// Returns whether [`Self::is_hidden`] holds for every time.
    pub(crate) fn is_always_hidden(&self) -> bool {
        self.is_withdrawn() || (self.is_excluded && self.history.is_empty())
    }

    /// Returns whether the object was served until a supersession that a search in progress may have
    /// overlapped, and has been hidden since.
    ///
    /// A caller serves the object if its first search lacks this mark and its second has it. So only
    /// a correction of a served object may set the mark, and none may clear it while the object is hidden.
    pub(super) fn is_recently_superseded(&self) -> bool {
        let (mut is_excluded, mut is_withdrawn, mut cause) = (false, false, None);
        for correction in &self.history {
            match correction.action.get_exclusion() {
                Some(value) => is_excluded = value,
                None => is_withdrawn = correction.action != CorrectionAction::Reinstate,
            }
            cause = cause
                .or(Some(correction))
                .filter(|_| is_excluded || is_withdrawn);
        }
        cause.is_some_and(|cause| {
            matches!(cause.action, CorrectionAction::Supersede(_))
                && Timestamp::now().saturating_duration_since(cause.time) < RECENT_SUPERSESSION_AGE
        })
    }

    /// Returns whether the object is closed to all reads.
    pub fn is_withdrawn(&self) -> bool {
        (self.get_withdrawal_state()).is_some_and(|state| state.is_withdrawn)
    }

    fn get_withdrawal_state(&self) -> Option<WithdrawalState> {
        self.withdrawal.or_else(|| {
            self.find_last_action(false).map(|action| WithdrawalState {
                revision: self.revision,
                is_withdrawn: *action != CorrectionAction::Reinstate,
            })
        })
    }

    /// Returns what the `cluster` group must know of the key `name`, if it was ever withdrawn.
    pub fn to_withdrawal(&self, name: &FileName) -> Option<Withdrawal> {
        self.get_withdrawal_state().map(|state| Withdrawal {
            name: name.clone(),
            revision: state.revision,
            is_withdrawn: state.is_withdrawn,
        })
    }

    /// Returns the key that replaces this one in time queries.
    pub fn get_successor(&self) -> Option<&str> {
        match self.find_last_action(true)? {
            CorrectionAction::Supersede(key) => Some(key),
            _ => None,
        }
    }

    /// Returns what S3 reads report.
    pub fn to_status(&self) -> CorrectionStatus {
        CorrectionStatus {
            revision: self.revision,
            is_excluded: self.is_excluded,
            successor: self.get_successor().map(str::to_owned),
        }
    }

    fn find_last_action(&self, sets_exclusion: bool) -> Option<&CorrectionAction> {
        let mut actions = self.history.iter().map(|correction| &correction.action);
        actions.rfind(|action| action.get_exclusion().is_some() == sets_exclusion)
    }
}

impl Versioned for Exclusion {
    fn get_required_format(&self) -> FormatVersion {
        match (self.withdrawal, self.history.is_empty()) {
            (None, true) => FormatVersion::V1,
            (None, false) => FormatVersion::CORRECTIONS,
            (Some(_), _) => FormatVersion::V18,
        }
    }
}

/// The part of an [`Exclusion`] that S3 reads report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorrectionStatus {
    /// See [`Exclusion::revision`].
    pub revision: u64,
    /// Whether the object is excluded or superseded.
    pub is_excluded: bool,
    /// See [`Exclusion::get_successor`].
    pub successor: Option<String>,
}

/// What an S3 read needs of its key.
#[derive(Serialize, Deserialize)]
pub struct PublishedObject {
    /// A published revision.
    pub manifest: Manifest,
    /// Absent before [`FormatVersion::CORRECTION_NOTICES`].
    pub status: Option<CorrectionStatus>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetPublishedObject {
    pub bucket: String,
    pub key: String,
}

impl Query for GetPublishedObject {
    type Response = Option<PublishedObject>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Option<PublishedObject>> {
        let name = (&self.bucket, &self.key);
        let Some(manifest) = MANIFESTS.get(view, name)? else {
            return Ok(None);
        };
        let status = Some(EXCLUSIONS.get(view, name)?.unwrap_or_default().to_status());
        Ok(Some(PublishedObject { manifest, status }))
    }
}

/// The current state of a key that has a history of corrections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorrectedKey {
    /// The bucket and key.
    pub name: FileName,
    /// See [`Exclusion::to_withdrawal`].
    pub withdrawal: Option<Withdrawal>,
    /// See [`Exclusion::get_successor`].
    pub successor: Option<String>,
}

pub(super) fn put_exclusion(
    transaction: &mut Transaction,
    name: &FileName,
    exclusion: &Exclusion,
) -> Outcome<()> {
    if !exclusion.history.is_empty() || exclusion.withdrawal.is_some() {
        let row = CorrectedKey {
            name: name.clone(),
            withdrawal: exclusion.to_withdrawal(name),
            successor: exclusion.get_successor().map(str::to_owned),
        };
        CORRECTED_KEYS.put(transaction, name, &row)?;
    }
    queue_file_rows(transaction, name)?;
    EXCLUSIONS.put(transaction, name, exclusion)
}

pub(super) fn delete_exclusion(transaction: &mut Transaction, name: &FileName) -> Outcome<()> {
    if CORRECTED_KEYS.contains(transaction, name)? {
        CORRECTED_KEYS.delete(transaction, name)?;
    }
    queue_file_rows(transaction, name)?;
    EXCLUSIONS.delete(transaction, name)
}

/// Lists a page of the corrected keys from `first` to `last`, both included.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListCorrectedKeys {
    pub first: FileName,
    pub last: Option<FileName>,
}

impl Query for ListCorrectedKeys {
    type Response = Vec<CorrectedKey>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<CorrectedKey>> {
        let rows = CORRECTED_KEYS
            .scan_prefix(view, (), &self.first)?
            .take(MAX_PAGE_LENGTH);
        rows.take_while(
            |row| !matches!((row, &self.last), (Ok(row), Some(last)) if row.name > *last),
        )
        .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::CorrectionAction::{Exclude, Include, Reinstate, Supersede, Withdraw};
    use super::*;

    fn apply_action(exclusion: &Exclusion, revision: u64, action: CorrectionAction) -> Exclusion {
        let mut exclusion = exclusion.clone();
        exclusion.set_revision(revision);
        exclusion.update_withdrawal(&action);
        exclusion.add_correction(Correction {
            time: Timestamp(revision),
            access_key: String::new(),
            action,
        });
        exclusion
    }

    #[test]
    fn latest_withdrawal_applies_in_any_order_of_merges_and_exclusions() {
        let withdrawn = apply_action(&Exclusion::default(), 1, Withdraw("reason".into()));
        let reinstated = apply_action(&withdrawn, 2, Reinstate);
        let restored = Exclusion {
            withdrawal: apply_action(&reinstated, 3, Withdraw("lost".into())).withdrawal,
            ..Exclusion::default()
        };
        let excluded = apply_action(&withdrawn, 100, Exclude);
        let name = FileName::default();
        assert_eq!(
            excluded.to_withdrawal(&name),
            withdrawn.to_withdrawal(&name)
        );
        for others in [[&reinstated, &restored], [&restored, &reinstated]] {
            let mut merged = excluded.clone();
            assert!(
                others
                    .iter()
                    .all(|&other| merged.merge_corrections(other.clone()))
            );
            assert_eq!(merged.to_withdrawal(&name), restored.to_withdrawal(&name));
            assert!(merged.is_excluded && !merged.merge_corrections(reinstated.clone()));
        }
    }

    #[test]
    fn only_hiding_or_showing_an_object_changes_the_mark_of_a_recent_supersession() {
        let actions = [
            Exclude,
            Supersede("new".into()),
            Include,
            Withdraw("reason".into()),
            Reinstate,
        ];
        for sequence in 0..actions.len().pow(5) {
            let mut exclusion = Exclusion::default();
            for step in 0..5 {
                let action = &actions[sequence / actions.len().pow(step) % actions.len()];
                let (was_hidden, was_marked) = (
                    exclusion.is_hidden(None),
                    exclusion.is_recently_superseded(),
                );
                exclusion.add_correction(Correction {
                    time: Timestamp::now(),
                    access_key: String::new(),
                    action: action.clone(),
                });
                let expected = match (was_hidden, exclusion.is_hidden(None)) {
                    (_, false) => false,
                    (false, true) => matches!(action, Supersede(_)),
                    (true, true) => was_marked,
                };
                assert_eq!(
                    exclusion.is_recently_superseded(),
                    expected,
                    "{exclusion:?}"
                );
            }
        }
    }
}
