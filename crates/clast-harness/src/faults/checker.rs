//! Holds a history to the model of a linearizable store of write-once keys (P2 and P3).
//!
//! A key changes once, from absent to one writer's content, so no search is needed. Each response
//! narrows the set of writers that can have won, and the set must never become empty. The first
//! response that shows the key bounds the time of the change, and no request that starts later may
//! miss the key. A failed write constrains nothing, because it may take effect at any later time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use clast_load::Content;
use crc_fast::CrcAlgorithm;

use super::history::Event;

/// The promise that a run broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// P2, I6: bytes or a size that no writer of the key sent.
    WrongBytes,
    /// P3: two responses disagree about which write of a key won.
    ChangedFile,
    /// P3: a 404 or a missing list entry for a key that was already acknowledged or seen.
    MissingKey,
    /// A key exists although no complete upload of it was sent.
    UnwrittenKey,
    /// P1, P4: an acknowledged file cannot be read.
    LostFile,
    /// I2, I8: a crash lost slots whose holders had reported them as durable.
    LostSlot,
    /// I10: a record of a visible key's current manifest was released, deallocated or truncated.
    DestroyedRecord,
    /// I1, I3, I8: an invalid entry of the volume table.
    InvalidVolume,
    /// I2, I5, I8, I9: slot files that do not hold what the volume table and the history require.
    InvalidSlotFile,
    /// Writes do not resume although only a tolerated number of nodes is down.
    Unavailable,
    /// The cluster does not return to full health after its faults have ended.
    NoRecovery,
    /// A report calls lost data safe, or does not name exactly the lost keys.
    WrongReport,
    /// A server panicked or exited, or a process that had to be refused was not.
    Misbehaviour,
}

/// A broken promise.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{kind:?}: {message}")]
pub struct Violation {
    pub kind: ViolationKind,
    pub message: String,
}

impl ViolationKind {
    pub fn with_message(self, message: String) -> Violation {
        Violation {
            kind: self,
            message,
        }
    }

    /// Fails with this kind unless `condition` holds.
    pub fn require_that(
        self,
        condition: bool,
        describe: impl FnOnce() -> String,
    ) -> Result<(), Violation> {
        if condition {
            Ok(())
        } else {
            Err(self.with_message(describe()))
        }
    }
}

pub struct KeyState {
    pub length: u64,
    pub last_error: String,
    /// The end of the first response that showed the key to exist.
    pub visible_since: Option<Duration>,
    /// A request that starts earlier may miss the key, because a recovery has accepted a loss.
    required_since: Duration,
    /// Whether its first write began before a recovery accepted a loss.
    predates_accepted_loss: bool,
    /// Whether no response has shown the key since that loss. An absent key accepts other bytes.
    may_be_rewritten: bool,
    written_seeds: Vec<u64>,
    /// Those of `written_seeds` that agree with every response.
    candidate_seeds: Vec<u64>,
}

#[derive(Default)]
pub struct Checker {
    pub keys: BTreeMap<String, KeyState>,
    /// The latest start time of an acknowledged write.
    pub last_write_start: Duration,
    pub event_counts: BTreeMap<&'static str, usize>,
}

impl Checker {
    /// Checks an `event` that spanned `period`. Events arrive in the order of their end times.
    pub fn check_event(&mut self, period: Range<Duration>, event: &Event) -> Result<(), Violation> {
        let label = match event {
            Event::WriteStart {
                key,
                length,
                content_seeds,
            } => {
                let state = KeyState {
                    length: *length,
                    last_error: String::new(),
                    visible_since: None,
                    required_since: Duration::ZERO,
                    predates_accepted_loss: false,
                    may_be_rewritten: false,
                    written_seeds: content_seeds.clone(),
                    candidate_seeds: content_seeds.clone(),
                };
                self.keys.insert(key.clone(), state);
                match content_seeds.len() {
                    0 => "interrupted or aborted uploads",
                    1 => return Ok(()),
                    _ => "keys with racing writers",
                }
            }
            Event::WriteAcknowledged { key, content_seed } => {
                self.last_write_start = self.last_write_start.max(period.start);
                let state = self.get_key(key)?;
                if state.may_be_rewritten && period.start < state.required_since {
                    state.candidate_seeds.clone_from(&state.written_seeds);
                }
                self.observe_key(key, period.end, |seed| seed == *content_seed)?;
                "acknowledged writes"
            }
            Event::WriteConflict { key, content_seed } => {
                self.observe_key(key, period.end, |seed| seed != *content_seed)?;
                "write conflicts"
            }
            Event::Read {
                key,
                range,
                received_length,
                crc64,
                error,
            } => {
                let received = range.start..range.start + received_length;
                let is_length_valid =
                    received == *range || (error.is_some() && received.end < range.end);
                let mut seeds = self.get_key(key)?.written_seeds.clone();
                seeds.retain(|&seed| compute_crc64(seed, &received) == *crc64);
                ViolationKind::WrongBytes.require_that(is_length_valid && !seeds.is_empty(), || format!("a read of {key} at {range:?} returned {received_length} bytes that no writer sent"))?;
                let state = self.observe_key(key, period.end, |seed| seeds.contains(&seed))?;
                if let Some(error) = error {
                    state.last_error.clone_from(error);
                }
                "reads"
            }
            Event::NotFound { key } => {
                self.get_key(key)?.check_absence(key, period.start, "404")?;
                "404 responses"
            }
            Event::List { prefix, entries } => {
                self.check_listing(period, prefix, entries)?;
                "listings"
            }
            Event::Failure { key, error, .. } => {
                if let Some(state) = self.keys.get_mut(key) {
                    state.last_error.clone_from(error);
                }
                "failed requests"
            }
            Event::Note { .. } => return Ok(()),
        };
        *self.event_counts.entry(label).or_default() += 1;
        Ok(())
    }

    /// Lets requests miss the keys that are declared by now, until [`Self::forbid_absences`].
    pub fn allow_absences(&mut self) {
        for state in self.keys.values_mut() {
            (state.required_since, state.predates_accepted_loss) = (Duration::MAX, true);
            state.may_be_rewritten = true;
        }
    }

    /// Requires every visible key in the responses to requests that start after `time`.
    pub fn forbid_absences(&mut self, time: Duration) {
        (self.keys.values_mut())
            .for_each(|state| state.required_since = state.required_since.min(time));
    }

    /// Returns the length of the other content of `key`, which only a recovery that accepted a loss
    /// can have kept.
    fn observe_alternate_key(&mut self, key: &str) -> Result<u64, Violation> {
        let state = self.get_key(key)?;
        let has_two_contents =
            (state.written_seeds.iter()).any(|&seed| seed != state.written_seeds[0]);
        ViolationKind::UnwrittenKey
            .require_that(state.predates_accepted_loss && has_two_contents, || {
                format!("{key} has an alternate key without an accepted loss or a second content")
            })?;
        Ok(state.length)
    }

    fn check_listing(
        &mut self,
        period: Range<Duration>,
        prefix: &str,
        entries: &[(String, u64)],
    ) -> Result<(), Violation> {
        ViolationKind::WrongBytes
            .require_that(entries.is_sorted_by(|left, right| left.0 < right.0), || {
                format!("the listing of {prefix:?} is unsorted or repeats a key")
            })?;
        for (key, size) in entries {
            let length = match key.split_once(".conflict-") {
                Some((original_key, _)) => self.observe_alternate_key(original_key)?,
                None => self.observe_key(key, period.end, |_| true)?.length,
            };
            ViolationKind::WrongBytes.require_that(*size == length && key.starts_with(prefix), || format!("the listing of {prefix:?} has {key} with size {size}; {length} bytes were written"))?;
        }
        self.keys
            .iter()
            .filter(|(key, _)| {
                key.starts_with(prefix)
                    && entries.binary_search_by(|entry| entry.0.cmp(key)).is_err()
            })
            .try_for_each(|(key, state)| state.check_absence(key, period.start, "listing"))
    }

    fn get_key(&mut self, key: &str) -> Result<&mut KeyState, Violation> {
        self.keys.get_mut(key).ok_or_else(|| {
            ViolationKind::UnwrittenKey.with_message(format!("{key} was never written"))
        })
    }

    /// Notes that `key` existed at `time` with a content seed that satisfies `is_possible`.
    fn observe_key(
        &mut self,
        key: &str,
        time: Duration,
        is_possible: impl Fn(u64) -> bool,
    ) -> Result<&mut KeyState, Violation> {
        let state = self.get_key(key)?;
        ViolationKind::UnwrittenKey.require_that(!state.written_seeds.is_empty(), || {
            format!("{key} exists, but its only upload was interrupted or aborted")
        })?;
        state.visible_since.get_or_insert(time);
        state.may_be_rewritten = false;
        state.candidate_seeds.retain(|&seed| is_possible(seed));
        ViolationKind::ChangedFile.require_that(!state.candidate_seeds.is_empty(), || {
            format!("no single content of {key} explains its responses")
        })?;
        Ok(state)
    }
}

impl KeyState {
    /// Returns the CRC-64 of each content that agrees with every response.
    pub fn compute_candidate_checksums(&self) -> BTreeSet<u64> {
        let seeds = self.candidate_seeds.iter();
        seeds
            .map(|&seed| compute_crc64(seed, &(0..self.length)))
            .collect()
    }

    fn check_absence(
        &self,
        key: &str,
        start_time: Duration,
        response: &str,
    ) -> Result<(), Violation> {
        match self.visible_since {
            Some(time) if time.max(self.required_since) < start_time => Err(ViolationKind::MissingKey.with_message(format!("{key} existed at {time:?}, but a {response} requested at {start_time:?} denies it"))),
            _ => Ok(()),
        }
    }
}

fn compute_crc64(content_seed: u64, range: &Range<u64>) -> u64 {
    let bytes = Content::new(content_seed).generate_bytes(range.end as usize);
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &bytes[range.start as usize..])
}

#[cfg(test)]
mod tests {
    use super::ViolationKind::*;
    use super::*;

    /// Checks `events`, each with its start in seconds, for a key of 100 bytes. Event N ends at 10 x (N + 1) s.
    fn find_violation(content_seeds: &[u64], events: &[(u64, Event)]) -> Option<ViolationKind> {
        let mut checker = Checker::default();
        let start = (
            0,
            Event::WriteStart {
                key: "a".into(),
                length: 100,
                content_seeds: content_seeds.to_vec(),
            },
        );
        std::iter::once(&start)
            .chain(events)
            .zip(0..)
            .find_map(|((start, event), index)| {
                let period = Duration::from_secs(*start)..Duration::from_secs(10 * index);
                Some(checker.check_event(period, event).err()?.kind)
            })
    }

    fn create_read(content_seed: u64, received_length: u64, error: Option<&str>) -> Event {
        Event::Read {
            key: "a".into(),
            range: 0..100,
            received_length,
            crc64: compute_crc64(content_seed, &(0..received_length)),
            error: error.map(str::to_owned),
        }
    }

    fn create_acknowledgement(content_seed: u64) -> Event {
        Event::WriteAcknowledged {
            key: "a".into(),
            content_seed,
        }
    }

    fn create_listing(sizes: &[u64]) -> Event {
        Event::List {
            prefix: String::new(),
            entries: sizes.iter().map(|&size| ("a".into(), size)).collect(),
        }
    }

    #[test]
    fn key_may_get_other_bytes_once_after_an_accepted_loss() {
        let mut checker = Checker::default();
        let start = Event::WriteStart {
            key: "a".into(),
            length: 100,
            content_seeds: vec![1, 2],
        };
        let check_event = |checker: &mut Checker, second: u64, event: Event| {
            let period = Duration::from_secs(second)..Duration::from_secs(second + 1);
            Some(checker.check_event(period, &event).err()?.kind)
        };
        assert_eq!(check_event(&mut checker, 0, start), None);
        assert_eq!(
            check_event(&mut checker, 2, create_acknowledgement(1)),
            None
        );
        checker.allow_absences();
        assert_eq!(
            check_event(&mut checker, 4, create_acknowledgement(2)),
            None
        );
        assert_eq!(
            check_event(&mut checker, 6, create_read(2, 100, None)),
            None
        );
        // A key that a client has seen since the loss is not absent.
        checker.allow_absences();
        assert_eq!(check_event(&mut checker, 8, create_listing(&[100])), None);
        assert_eq!(
            check_event(&mut checker, 10, create_acknowledgement(1)),
            Some(ChangedFile)
        );
    }

    #[test]
    fn key_may_be_absent_only_for_requests_that_start_before_it_is_seen() {
        for presence in [
            create_acknowledgement(1),
            create_read(1, 100, None),
            create_listing(&[100]),
        ] {
            for absence in [Event::NotFound { key: "a".into() }, create_listing(&[])] {
                assert_eq!(
                    find_violation(&[1], &[(0, presence.clone()), (9, absence.clone())]),
                    None
                );
                assert_eq!(
                    find_violation(&[1], &[(0, presence.clone()), (11, absence)]),
                    Some(MissingKey)
                );
            }
        }
    }

    #[test]
    fn exactly_one_racing_writer_wins() {
        let create_conflict = |content_seed| Event::WriteConflict {
            key: "a".into(),
            content_seed,
        };
        for (first, second, expected) in [
            (create_acknowledgement(1), create_conflict(2), None),
            (
                create_acknowledgement(1),
                create_acknowledgement(2),
                Some(ChangedFile),
            ),
            (
                create_read(2, 100, None),
                create_acknowledgement(1),
                Some(ChangedFile),
            ),
            (create_conflict(1), create_conflict(2), Some(ChangedFile)),
        ] {
            assert_eq!(
                find_violation(&[1, 2], &[(0, first), (0, second)]),
                expected
            );
        }
    }

    #[test]
    fn responses_must_match_a_complete_upload() {
        for (event, expected) in [
            (create_read(1, 50, Some("reset")), None),
            (create_read(1, 50, None), Some(WrongBytes)),
            (create_read(2, 50, Some("reset")), Some(WrongBytes)),
            (create_read(2, 100, None), Some(WrongBytes)),
            (create_listing(&[99]), Some(WrongBytes)),
            (create_listing(&[100, 100]), Some(WrongBytes)),
        ] {
            assert_eq!(find_violation(&[1], &[(0, event)]), expected);
        }
        assert_eq!(
            find_violation(&[], &[(0, create_listing(&[50]))]),
            Some(UnwrittenKey)
        );
    }
}
