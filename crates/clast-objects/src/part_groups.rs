//! Decides which short parts share a stripe. Clients send about ten parts at once, and each stripe costs
//! every holder a seek and a sync, whatever its length.
//!
//! The parts of an upload that wait at this gateway form a *batch*, which is split into *groups* of one
//! stripe each. journal/part-groups.md has the measurements.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::UploadRef;
use clast_planner::VolumeClass;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The longest wait of a part for others that are still being received.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(2);
/// The same while a stripe waits for memory.
const MAX_CONTENDED_DELAY: Duration = Duration::from_millis(250);
/// A part waits for requests that have not begun for a quarter of its own duration, up to this limit.
const MAX_LINGER_DURATION: Duration = Duration::from_millis(50);
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// The parts that this gateway is receiving or holding, by upload.
pub(crate) struct PartBatches<T>(Mutex<HashMap<UploadRef, Batch<T>>>);

struct Batch<T> {
    incoming_count: usize,
    members: Vec<T>,
    linger_deadline: Instant,
}

/// A part whose request has begun. The waiting parts of its upload wait for it too.
pub(crate) struct Arrival<T> {
    batches: Arc<PartBatches<T>>,
    pub(crate) upload: UploadRef,
    start_time: Instant,
}

impl<T> Default for PartBatches<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> PartBatches<T> {
    pub(crate) fn register_arrival(self: &Arc<Self>, upload: UploadRef) -> Arrival<T> {
        self.update_batch(&upload, |batch| batch.incoming_count += 1);
        Arrival {
            batches: Arc::clone(self),
            upload,
            start_time: Instant::now(),
        }
    }

    /// Waits until no further part of `upload` is expected soon, and returns those that have joined.
    pub(crate) async fn collect_batch(
        &self,
        upload: &UploadRef,
        is_memory_contended: impl Fn() -> bool,
    ) -> Vec<T> {
        let start_time = Instant::now();
        loop {
            let max_delay = match is_memory_contended() {
                true => MAX_CONTENDED_DELAY,
                false => MAX_BATCH_DELAY,
            };
            let members = self.update_batch(upload, |batch| {
                let is_complete =
                    batch.incoming_count == 0 && batch.linger_deadline <= Instant::now();
                (is_complete || start_time.elapsed() >= max_delay)
                    .then(|| std::mem::take(&mut batch.members))
            });
            match members {
                Some(members) => return members,
                None => sleep(CHECK_INTERVAL).await,
            }
        }
    }

    fn update_batch<R>(&self, upload: &UploadRef, update: impl FnOnce(&mut Batch<T>) -> R) -> R {
        let mut batches = self.0.lock();
        let mut entry = match batches.entry(upload.clone()) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Batch {
                incoming_count: 0,
                members: Vec::new(),
                linger_deadline: Instant::now(),
            }),
        };
        let result = update(entry.get_mut());
        if entry.get().incoming_count == 0 && entry.get().members.is_empty() {
            entry.remove();
        }
        result
    }
}

impl<T> Arrival<T> {
    /// Returns whether `member` is the first of its batch, for which the caller must then call
    /// [`PartBatches::collect_batch`].
    pub(crate) fn join_batch(self, member: T) -> bool {
        let linger_duration = (self.start_time.elapsed() / 4).min(MAX_LINGER_DURATION);
        self.batches.update_batch(&self.upload, |batch| {
            batch.linger_deadline = Instant::now() + linger_duration;
            batch.members.push(member);
            batch.members.len() == 1
        })
    }
}

impl<T> Drop for Arrival<T> {
    fn drop(&mut self) {
        (self.batches).update_batch(&self.upload, |batch| batch.incoming_count -= 1);
    }
}

/// Splits `parts`, which are the numbers and sizes of a batch in ascending order, into groups of at
/// most twice `stripe_length` bytes. Returns the indices of each group, and the class of its volume.
///
/// Consecutive parts that fill a stripe go to an archive volume, and are not written again. So do
/// those that seem to be a whole file of at least `min_file_size` bytes. Others near the start of a
/// file are staged, because the rest of a short file would become a second, shallow stripe.
pub(crate) fn plan_groups(
    parts: &[(u32, u64)],
    stripe_length: u64,
    min_file_size: u64,
) -> Vec<(Vec<usize>, VolumeClass)> {
    let sum_sizes = |indices: &[usize]| indices.iter().map(|&index| parts[index].1).sum::<u64>();
    let split_indices = |mut indices: &[usize]| {
        let mut groups = Vec::new();
        while sum_sizes(indices) > 2 * stripe_length {
            let is_full = |&count: &usize| sum_sizes(&indices[..count]) >= stripe_length;
            let count = (1..indices.len()).find(is_full).unwrap_or(1);
            groups.push(indices[..count].to_vec());
            indices = &indices[count..];
        }
        groups.extend((!indices.is_empty()).then(|| indices.to_vec()));
        groups
    };
    let (mut groups, mut staged_indices) = (Vec::new(), Vec::new());
    let indices = Vec::from_iter(0..parts.len());
    for sequence in indices.chunk_by(|&left, &right| parts[left].0 + 1 == parts[right].0) {
        let [first, last] = [0, sequence.len() - 1].map(|index| parts[sequence[index]]);
        let is_whole_file = first.0 == 1 && last.1 < first.1;
        let may_be_short_file = u64::from(last.0 - 1) * first.1 <= 2 * stripe_length;
        for group in split_indices(sequence) {
            let is_final = match is_whole_file {
                true => sum_sizes(sequence) >= min_file_size,
                false => sum_sizes(&group) >= stripe_length && !may_be_short_file,
            };
            match is_final {
                true => groups.push((group, VolumeClass::Archive)),
                false => staged_indices.extend(group),
            }
        }
    }
    let staged_groups = split_indices(&staged_indices).into_iter();
    groups.extend(staged_groups.map(|group| (group, VolumeClass::Staging)));
    groups
}

#[cfg(test)]
mod tests {
    use clast_metadata::UniqueId;
    use clast_planner::VolumeClass::{Archive, Staging};

    use super::*;

    /// Plans parts of 8 bytes, except for the last, with stripes of 64 bytes.
    fn plan_numbers(
        numbers: impl IntoIterator<Item = u32>,
        last_size: u64,
    ) -> Vec<(Vec<u32>, VolumeClass)> {
        let mut parts = Vec::from_iter(numbers.into_iter().map(|number| (number, 8)));
        parts.last_mut().unwrap().1 = last_size;
        let groups = plan_groups(&parts, 64, 32).into_iter();
        Vec::from_iter(
            groups.map(|(indices, class)| {
                (indices.iter().map(|&index| parts[index].0).collect(), class)
            }),
        )
    }

    #[test]
    fn only_a_full_stripe_or_a_whole_file_avoids_staging() {
        for (numbers, last_size, class) in [
            (11..=20, 8, Archive),
            (11..=17, 8, Staging),
            (11..=15, 1, Staging),
            (1..=10, 8, Staging),
            (2..=17, 8, Staging),
            (3..=18, 8, Archive),
            (1..=5, 1, Archive),
            (1..=4, 1, Staging),
            (1..=1, 1, Staging),
        ] {
            let expected = [(Vec::from_iter(numbers.clone()), class)];
            assert_eq!(plan_numbers(numbers, last_size), expected);
        }
    }

    #[test]
    fn long_sequences_are_split_and_the_other_parts_share_a_staged_stripe() {
        let numbers = [2, 2, 4].into_iter().chain(11..=30).chain([40]);
        let expected = [
            (Vec::from_iter(11..=18), Archive),
            (Vec::from_iter(19..=30), Archive),
            (vec![2, 2, 4, 40], Staging),
        ];
        assert_eq!(plan_numbers(numbers, 8), expected);
        let groups = plan_numbers((0..20).map(|index| 2 * index + 1), 8);
        let lengths = groups
            .iter()
            .map(|(numbers, class)| (numbers.len(), *class));
        assert_eq!(Vec::from_iter(lengths), [(8, Staging), (12, Staging)]);
    }

    #[tokio::test(start_paused = true)]
    async fn batch_waits_for_incoming_parts_up_to_a_limit() {
        let (bucket, key, id) = (String::new(), String::new(), UniqueId::generate());
        let upload = UploadRef { bucket, key, id };
        let batches = Arc::new(PartBatches::default());
        for (delay, is_contended, expected) in [
            (MAX_BATCH_DELAY / 2, false, &[1, 2][..]),
            (MAX_BATCH_DELAY * 2, false, &[1]),
            (MAX_BATCH_DELAY / 2, true, &[1]),
        ] {
            let [first, second] = [(); 2].map(|()| batches.register_arrival(upload.clone()));
            assert!(first.join_batch(1));
            let join_second = async {
                sleep(delay).await;
                second.join_batch(2)
            };
            let collection = batches.collect_batch(&upload, || is_contended);
            let (members, starts_batch) = tokio::join!(collection, join_second);
            assert_eq!(members, expected);
            assert_eq!(starts_batch, expected == [1]);
            if starts_batch {
                assert_eq!(batches.collect_batch(&upload, || false).await, [2]);
            }
            assert!(batches.0.lock().is_empty());
        }
    }
}
