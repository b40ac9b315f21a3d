//! The availability trees and the index by time give the same answers as a search of each file.

mod generator;

use std::collections::{BTreeMap, BTreeSet};

use clast_mseed::{AvailabilityOptions, AvailabilityRow, AvailableSpan, Interval, Time, TimeSpan};
use clast_planner::Timestamp;
use clast_rpc::encoding::{decode, encode};
use futures::FutureExt;
use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::generator::{BUCKETS, File, generate_files, generate_query};
use super::*;

type Answer = BTreeMap<[String; 4], Vec<AvailabilityRow>>;

const HOUR: i64 = 3_600_000_000_000;

fn decode_spans(row: &ObjectRow) -> RowSpans {
    let (quality, spans) = decode(&row.row.value).unwrap();
    RowSpans { quality, spans }
}

fn build_row(file: &File) -> SecondaryRow {
    let Interval { start, end } = file.compute_interval();
    SecondaryRow {
        names: file.list_names(),
        interval: start.0..=end.0,
        value: encode(&(file.quality, &file.spans)).into(),
    }
}

/// Builds the file of the hour `index` of a continuous channel at 1 Hz.
fn build_hour_file(index: i64) -> File {
    let interval = Interval {
        start: Time(index * HOUR),
        end: Time((index + 1) * HOUR).add_seconds(-1.0),
    };
    File {
        bucket: BUCKETS[0],
        station: "A",
        quality: 'D',
        spans: vec![TimeSpan {
            interval,
            sample_rate: 1.0,
        }],
    }
}

fn build_extent_query() -> (AvailabilityRequest, Vec<RowSelector>) {
    let request = AvailabilityRequest {
        buckets: BUCKETS.map(|name| (name.to_owned(), true)).into(),
        quality_codes: "RDQM".to_owned(),
        as_of: None,
        options: AvailabilityOptions {
            is_extent: true,
            merges_qualities: false,
            merges_rates: false,
            max_gap: None,
            includes_restricted: true,
        },
    };
    let selector = RowSelector {
        patterns: [(); 4].map(|()| vec!["*".to_owned()]),
        interval: i64::MIN..=i64::MAX,
        as_of: None,
    };
    (request, vec![selector])
}

/// Sorts the rows of `answer`, and clears the fields that a query with `options` does not show.
fn normalize_answer(mut answer: Answer, options: AvailabilityOptions) -> Answer {
    answer.retain(|_, rows| !rows.is_empty());
    for row in answer.values_mut().flatten() {
        row.quality = options.get_group(row.quality).unwrap_or_default();
        row.sample_rate *= f64::from(u8::from(!options.merges_rates));
    }
    answer
}

struct Archive {
    fixture: Fixture,
    now: Timestamp,
    names: Vec<FileName>,
    unreadable_keys: BTreeSet<String>,
}

impl Archive {
    async fn start() -> Self {
        Self {
            fixture: Fixture::start_without_nodes().await,
            now: Timestamp(0),
            names: Vec::new(),
            unreadable_keys: BTreeSet::new(),
        }
    }

    fn load_spans(&self, row: ObjectRow) -> BoxFuture<'_, Option<RowSpans>> {
        let is_readable = !self.unreadable_keys.contains(&row.key);
        async move {
            tokio::task::yield_now().await;
            is_readable.then(|| decode_spans(&row))
        }
        .boxed()
    }

    fn build_insert(&mut self, bucket: &str, key: &str, rows: Vec<SecondaryRow>) -> ManifestInsert {
        self.now.0 += 1;
        let mut insert = build_insert(bucket, key, build_chunks([]));
        insert.manifest.created_at = self.now;
        insert.manifest.recovery_epoch = u32::MAX;
        insert.secondary_rows = rows;
        insert
    }

    async fn store_rows(&mut self, bucket: &str, rows: Vec<SecondaryRow>) -> FileName {
        let insert = self.build_insert(bucket, &self.names.len().to_string(), rows);
        let (client, name) = (&self.fixture.client, insert.manifest.get_name());
        publish_state(client, &reserve_key(client, insert).await).await;
        self.names.push(name.clone());
        name
    }

    async fn store_file(&mut self, file: &File) -> FileName {
        self.store_rows(file.bucket, vec![build_row(file)]).await
    }

    /// Publishes the result of `change` on the manifest, the rows and the exclusion of `name`.
    async fn change_key(
        &self,
        name: &FileName,
        change: impl FnOnce(&mut ManifestInsert, &mut Exclusion),
    ) {
        let client = &self.fixture.client;
        let state = client.get_key_state(name.clone()).await.unwrap().unwrap();
        let mut insert = build_insert(&name.bucket, &name.key, build_chunks([]));
        insert.manifest = state.manifest.clone();
        let mut exclusion = state.exclusion.clone();
        change(&mut insert, &mut exclusion);
        let state = client.reserve_change(state.get_version(), insert, exclusion);
        publish_state(client, &state.await.unwrap()).await;
    }

    async fn correct_file(&mut self, name: &FileName, action: CorrectionAction) {
        self.now.0 += 1;
        self.change_key(name, |_, exclusion| {
            exclusion.revision += 1;
            exclusion.add_correction(Correction {
                time: self.now,
                access_key: String::new(),
                action,
            });
        })
        .await;
    }

    /// Gives `name` an index with the spans of `file`.
    async fn reindex_file(&self, name: &FileName, file: &File) {
        self.change_key(name, |insert, _| {
            insert.manifest.revision += 1;
            insert.manifest.attachment_revision = insert.manifest.revision;
            insert.manifest.mac = [100 + insert.manifest.revision as u8; 32];
            insert.secondary_rows = vec![build_row(file)];
        })
        .await;
    }

    async fn update_shard(&self, shard: u32) -> Result<IndexProgress, MetadataError> {
        let load_spans = |row| self.load_spans(row);
        (self
            .fixture
            .client
            .update_availability(shard, 0, &load_spans))
        .await
    }

    /// Does the work of the gateways until the indices are complete. Returns whether it started a generation.
    async fn complete_indices(&self) -> bool {
        let is_started = self.fixture.client.ensure_index_generation().await.unwrap();
        for shard in 0..SHARD_COUNT {
            while self.update_shard(shard).await.unwrap().cursor != IndexCursor::End {}
        }
        is_started
    }

    async fn count_queued_rows(&self) -> u64 {
        let shards = self.fixture.client.list_index_progress().await.unwrap();
        (shards
            .iter()
            .flatten()
            .map(|shard| shard.queue.total_length()))
        .sum()
    }

    async fn query_trees(
        &self,
        (request, selectors): &(AvailabilityRequest, Vec<RowSelector>),
        withdrawn_names: &[FileName],
    ) -> Option<Answer> {
        let load_spans = |row| self.load_spans(row);
        let admit_page = |_| Ok::<_, MetadataError>(());
        let channels = (self.fixture.client).find_availability(
            request,
            selectors,
            withdrawn_names,
            &load_spans,
            admit_page,
        );
        match channels.await {
            Ok(channels) => Some(normalize_answer(
                Answer::from_iter(channels),
                request.options,
            )),
            Err(IndexError::Unusable) => None,
            Err(IndexError::Failed(error)) => panic!("the query failed: {error}"),
        }
    }

    async fn search_files(
        &self,
        (request, selectors): &(AvailabilityRequest, Vec<RowSelector>),
    ) -> Answer {
        let buckets = Vec::from_iter(request.buckets.keys().cloned());
        let all_times = Vec::from_iter(selectors.iter().map(|selector| RowSelector {
            patterns: selector.patterns.clone(),
            interval: i64::MIN..=i64::MAX,
            as_of: request.as_of,
        }));
        let admit_page = |_| Ok::<_, MetadataError>(());
        let rows =
            (self.fixture.client).find_rows_by_name(&buckets, &all_times, usize::MAX, admit_page);
        let mut channels = BTreeMap::<_, (Vec<_>, BTreeMap<_, _>)>::new();
        for (index, row) in rows.await.unwrap() {
            let (windows, rows) = channels.entry(row.row.names.clone()).or_default();
            let (start, end) = selectors[index].interval.clone().into_inner();
            windows.push(Interval {
                start: Time(start),
                end: Time(end),
            });
            rows.insert((row.key.clone(), *row.row.interval.start()), row);
        }
        let answer = channels.into_iter().map(|(names, (windows, rows))| {
            let mut spans = Vec::new();
            for row in rows.values() {
                let loaded = decode_spans(row);
                spans.extend(loaded.spans.into_iter().map(|span| AvailableSpan {
                    span,
                    quality: loaded.quality,
                    updated_at: row.created_at.0,
                    is_open: request.buckets[&row.bucket],
                    omitted_span_count: 0,
                }));
            }
            spans.retain(|found| request.quality_codes.contains(found.quality));
            let windows = Interval::compute_union(windows);
            (names, request.options.build_rows(spans, &windows).unwrap())
        });
        normalize_answer(answer.collect(), request.options)
    }

    /// Returns the number of spans in the extents of all channels, on which both methods must agree.
    async fn count_spans(&self) -> usize {
        let query = build_extent_query();
        let expected = self.search_files(&query).await;
        assert_eq!(
            self.query_trees(&query, &[]).await.as_ref(),
            Some(&expected)
        );
        expected.values().flatten().map(|row| row.span_count).sum()
    }

    async fn is_usable(&self) -> bool {
        self.query_trees(&build_extent_query(), &[]).await.is_some()
    }

    async fn recover_shard(&self, shard: u32, epoch: u32) {
        let (client, group) = (&self.fixture.client, GroupId::Catalog(shard));
        let command = encode_recovery_start(group, epoch);
        client.raft().propose(group, command).await.unwrap();
        client.finish_recovery(group, epoch).await.unwrap();
    }

    /// Applies late duplicates of some commands on the derived indices, including failed ones.
    fn replay_index_commands(&self, rng: &mut StdRng) {
        let history = self.fixture.groups.history.lock();
        for proposal in history.choose_multiple(rng, 20) {
            if (proposal.command.windows(10)).any(|bytes| bytes == b"generation") {
                self.fixture.groups.apply_proposal(proposal).unwrap();
            }
        }
    }

    async fn apply_random_event(&mut self, rng: &mut StdRng, files: &[File]) {
        let name = self.names.choose(rng).unwrap().clone();
        match rng.random_range(0..12) {
            0..=2 => {
                let actions = [
                    CorrectionAction::Exclude,
                    CorrectionAction::Supersede(self.names.choose(rng).unwrap().key.clone()),
                    CorrectionAction::Withdraw(String::new()),
                ];
                self.correct_file(&name, actions.choose(rng).unwrap().clone())
                    .await;
                if rng.random() {
                    let _ = self.update_shard(rng.random_range(0..SHARD_COUNT)).await;
                    self.correct_file(&name, CorrectionAction::Include).await;
                    self.correct_file(&name, CorrectionAction::Reinstate).await;
                }
            }
            3 => self.reindex_file(&name, files.choose(rng).unwrap()).await,
            4..=5 => self.replay_index_commands(rng),
            _ => {
                let failure = (rng.random_range(0..5), rng.random());
                *self.fixture.groups.next_failure.lock() = Some(failure);
                let shards = [(); 2].map(|()| rng.random_range(0..SHARD_COUNT));
                let _ = tokio::join!(self.update_shard(shards[0]), self.update_shard(shards[1]));
                *self.fixture.groups.next_failure.lock() = None;
            }
        }
    }
}

/// Returns the number of rows that it has compared.
async fn check_seed(seed: u64) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut archive, files) = (Archive::start().await, generate_files(rng));
    let activation_index = rng.random_range(0..files.len()) * rng.random_range(0..2);
    let (event_share, mut row_count) = (*[0.0, 0.05, 0.3].choose(rng).unwrap(), 0);
    for (index, file) in files.iter().enumerate() {
        if index == activation_index {
            assert!(!archive.is_usable().await);
            assert!(
                archive
                    .fixture
                    .client
                    .ensure_index_generation()
                    .await
                    .unwrap()
            );
        }
        archive.store_file(file).await;
        if rng.random_bool(event_share) {
            archive.apply_random_event(rng, &files).await;
        }
        if index >= activation_index && rng.random_bool(event_share / 30.0) {
            archive
                .recover_shard(rng.random_range(0..SHARD_COUNT), index as u32 + 1)
                .await;
            assert!(!archive.is_usable().await);
            assert!(archive.complete_indices().await);
        }
        let query_count = match index + 1 == files.len() {
            true => 100,
            false => usize::from(index >= activation_index && rng.random_bool(0.2)),
        };
        for _ in 0..query_count {
            let query = generate_query(rng, &files[..=index], archive.now);
            let expected = archive.search_files(&query).await;
            let actual = archive.query_trees(&query, &[]).await;
            assert_eq!(actual.as_ref(), Some(&expected), "seed {seed}: {query:?}");
            row_count += expected.values().flatten().count();
        }
    }
    assert!(!archive.complete_indices().await, "seed {seed}");
    assert_eq!(archive.count_queued_rows().await, 0, "seed {seed}");
    row_count
}

#[tokio::test]
async fn trees_answer_like_a_search_of_each_file() {
    let seeds = std::env::var("AVAILABILITY_SEEDS").unwrap_or("0..60".to_owned());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    let mut row_count = 0;
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        row_count += check_seed(seed).await;
    }
    println!("compared {row_count} rows");
    assert!(row_count > 100);
}

#[tokio::test]
async fn migration_resumes_and_includes_the_changes_beside_it() {
    let mut archive = Archive::start().await;
    for file_index in 0..8 {
        let hours = (0..3000).map(|index| build_row(&build_hour_file(8 * index + file_index)));
        archive.store_rows(BUCKETS[0], hours.collect()).await;
    }
    archive
        .fixture
        .client
        .ensure_index_generation()
        .await
        .unwrap();
    *archive.fixture.groups.next_failure.lock() = Some((2, true));
    assert!(archive.update_shard(0).await.is_err());
    archive.update_shard(1).await.unwrap();
    assert!(!archive.is_usable().await);
    let name = archive.names[3].clone();
    archive.correct_file(&name, CorrectionAction::Exclude).await;
    archive.store_file(&build_hour_file(-5)).await;
    assert!(!archive.complete_indices().await);
    assert_eq!(archive.count_spans().await, 3002);
    archive.correct_file(&name, CorrectionAction::Include).await;
    assert_eq!(archive.count_spans().await, 2);

    archive.recover_shard(0, 1).await;
    assert!(archive.complete_indices().await);
    assert_eq!(archive.count_spans().await, 2);
}

#[tokio::test]
async fn file_with_more_gaps_than_one_command_holds_is_exact() {
    let mut archive = Archive::start().await;
    archive.complete_indices().await;
    let mut file = build_hour_file(0);
    file.spans = Vec::from_iter((0..20_000).map(|index| {
        let start = Time::from_seconds(3 * index + 100_000 * (index - 19_000).max(0));
        TimeSpan {
            interval: Interval { start, end: start },
            sample_rate: 1.0,
        }
    }));
    let name = archive.store_file(&file).await;
    assert_eq!(archive.count_spans().await, 20_000);
    archive.correct_file(&name, CorrectionAction::Exclude).await;
    assert_eq!(archive.count_spans().await, 0);
}

#[tokio::test]
async fn unreadable_file_blocks_only_the_queries_that_need_it() {
    let mut archive = Archive::start().await;
    archive.complete_indices().await;
    let name = archive.store_file(&build_hour_file(0)).await;
    let upload_time = archive.now;
    archive.unreadable_keys.insert(name.key.clone());
    archive.store_file(&build_hour_file(1000)).await;
    archive.complete_indices().await;
    assert_eq!(archive.count_queued_rows().await, 1);
    assert!(!archive.is_usable().await);
    let mut query = build_extent_query();
    query.1[0].interval = 900 * HOUR..=i64::MAX;
    assert_eq!(archive.query_trees(&query, &[]).await.unwrap().len(), 1);

    archive.correct_file(&name, CorrectionAction::Exclude).await;
    assert_eq!(archive.count_spans().await, 1);
    let mut query = build_extent_query();
    query.0.as_of = Some(upload_time);
    assert_eq!(archive.query_trees(&query, &[]).await, None);
    archive.unreadable_keys.clear();
    assert_eq!(archive.query_trees(&query, &[]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn supersession_reaches_the_trees_after_its_successor() {
    let mut archive = Archive::start().await;
    archive.complete_indices().await;
    let old = archive.store_file(&build_hour_file(0)).await;
    archive.complete_indices().await;
    let client = archive.fixture.client.clone();
    let old_shard = client.compute_shard(&old.bucket, &old.key);
    let new = loop {
        let name = archive.store_file(&build_hour_file(2)).await;
        if client.compute_shard(&name.bucket, &name.key) != old_shard {
            break name;
        }
    };
    archive
        .correct_file(&old, CorrectionAction::Supersede(new.key.clone()))
        .await;
    archive.unreadable_keys.insert(new.key);
    archive.update_shard(old_shard).await.unwrap();
    assert_eq!(archive.count_queued_rows().await, 2);
    archive.unreadable_keys.clear();
    archive.update_shard(old_shard).await.unwrap();
    assert_eq!(archive.count_queued_rows().await, 0);
}

#[tokio::test]
async fn withdrawal_that_a_shard_has_lost_makes_the_trees_unusable() {
    let mut archive = Archive::start().await;
    archive.complete_indices().await;
    let name = archive.store_file(&build_hour_file(0)).await;
    let (query, names) = (
        build_extent_query(),
        [name, FileName::new(BUCKETS[0], "absent")],
    );
    assert_eq!(archive.query_trees(&query, &names).await, None);
    archive
        .correct_file(&names[0], CorrectionAction::Withdraw(String::new()))
        .await;
    assert_eq!(
        archive.query_trees(&query, &names).await,
        Some(Answer::new())
    );
}

#[tokio::test]
async fn home_shard_from_a_backup_is_noticed_although_it_has_lost_no_file() {
    let mut unusable_count = 0;
    for shard in 0..SHARD_COUNT {
        let mut archive = Archive::start().await;
        archive.complete_indices().await;
        for index in 0..10 {
            archive.store_file(&build_hour_file(2 * index)).await;
        }
        let proposal_count = archive.fixture.groups.history.lock().len();
        assert_eq!(archive.count_spans().await, 10);
        archive.fixture.groups.restore_backup(shard, proposal_count);
        let is_usable = archive.is_usable().await;
        unusable_count += usize::from(!is_usable);
        assert_eq!(archive.complete_indices().await, !is_usable);
        assert_eq!(archive.count_spans().await, 10);
    }
    assert_eq!(unusable_count, 1);
}

#[tokio::test]
async fn search_by_time_equals_search_by_name() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut archive = Archive::start().await;
    for file_index in 0..40 {
        if file_index == 20 {
            archive
                .fixture
                .client
                .ensure_index_generation()
                .await
                .unwrap();
        }
        let rows = Vec::from_iter((0..600).map(|_| {
            let start = rng.random_range(-HOUR..HOUR);
            let station = rng.random_range(0..300).to_string();
            SecondaryRow {
                names: ["XX", &station, "", ["E", "Z"].choose(rng).unwrap()].map(str::to_owned),
                interval: start..=start + (rng.random_range(0..HOUR) >> rng.random_range(0..12)),
                value: encode(&('D', [(); 0])).into(),
            }
        }));
        archive.store_rows(BUCKETS[file_index % 2], rows).await;
    }
    for name in archive.names.clone().iter().step_by(7) {
        archive.correct_file(name, CorrectionAction::Exclude).await;
    }
    archive
        .reindex_file(&archive.names[1], &build_hour_file(0))
        .await;
    let (client, buckets) = (&archive.fixture.client, BUCKETS.map(str::to_owned));
    let mut row_count = 0;
    for query_index in 0..40 {
        if query_index == 5 {
            archive.complete_indices().await;
        }
        let as_of = (rng.random::<bool>()).then(|| Timestamp(rng.random_range(0..=archive.now.0)));
        let (selector_count, max_start) =
            (*[1, 60].choose(rng).unwrap(), rng.random_range(1..HOUR / 2));
        let selectors = Vec::from_iter((0..selector_count).map(|_| {
            let station = match selector_count == 1 || rng.random_bool(0.01) {
                true => ["*", "1*", "?7"].choose(rng).unwrap().to_string(),
                false => rng.random_range(0..300).to_string(),
            };
            let start = rng.random_range(-max_start..max_start);
            let patterns = ["XX", &station, "*", ["?", "Z"].choose(rng).unwrap()];
            RowSelector {
                patterns: patterns.map(|pattern| vec![pattern.to_owned()]),
                interval: start..=start + rng.random_range(0..max_start),
                as_of,
            }
        }));
        let admit_page = |_| Ok::<_, MetadataError>(());
        let buckets = &buckets[..rng.random_range(1..=2)];
        let results = [
            client
                .find_rows_by_name(buckets, &selectors, usize::MAX, admit_page)
                .await,
            client
                .find_secondary_rows(buckets, &selectors, usize::MAX, admit_page)
                .await,
        ];
        let [expected, actual] = results.map(|rows| {
            let mut rows = Vec::from_iter(rows.unwrap().iter().map(encode));
            rows.sort();
            rows
        });
        assert!(actual == expected, "query {query_index}");
        row_count += expected.len();
    }
    assert!(row_count > 10_000, "{row_count}");
}
