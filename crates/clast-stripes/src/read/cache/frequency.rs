//! A map that keeps the most frequently requested values that fit in its capacity.
//!
//! A popular file is requested again only after many times the capacity has passed through, so an
//! order by recency never keeps it. Each key has a *score* instead: its request count, in which a
//! request loses half of its weight in each *half-life*. Absent keys have scores too, and a value is
//! stored only in place of values with lower ones. Keys that were requested once are thus evicted in
//! the order of their requests, and a scan displaces nothing that is requested more often.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

/// The half-life, in requests for each stored value.
const HALF_LIFE_FACTOR: f64 = 128.0;
/// The limit on absent keys with a score, for each stored value.
const HISTORY_FACTOR: usize = 8;
const MIN_HISTORY_LENGTH: usize = 8192;

/// An absent key is a candidate only with this score, and with this multiple of the score that it
/// would displace. Otherwise random differences between equally popular keys would keep replacing them.
const MIN_CANDIDATE_SCORE: f64 = 2.5;
const MIN_CANDIDATE_RATIO: f64 = 1.25;
/// Keeps the logarithm of a score positive after a request with a weight below 1.
const START_TIME: f64 = 64.0;

/// The bits of the logarithm of a score, which is positive, and a unique number.
///
/// The weight of a new request grows instead of all scores decaying, so their order needs no update.
type Rank = (u64, u64);

struct Entry<V> {
    rank: Rank,
    /// The value and its weight, unless the key is absent.
    value: Option<(V, u64)>,
}

pub(super) struct FrequencyCache<K, V> {
    capacity: u64,
    total_weight: u64,
    entries: HashMap<K, Entry<V>>,
    stored_keys: BTreeMap<Rank, K>,
    absent_keys: BTreeMap<Rank, K>,
    /// In half-lives.
    time: f64,
    request_count: u64,
}

impl<K: Copy + Eq + Hash, V> FrequencyCache<K, V> {
    /// Creates a cache for values whose weights add up to at most `capacity`.
    pub fn new(capacity: u64) -> Self {
        Self {
            capacity,
            total_weight: 0,
            entries: HashMap::new(),
            stored_keys: BTreeMap::new(),
            absent_keys: BTreeMap::new(),
            time: START_TIME,
            request_count: 0,
        }
    }

    /// Adds `weight` to the score of `key`, and returns its value.
    pub fn request_value(&mut self, key: K, weight: f64) -> Option<&V> {
        self.time += weight / (HALF_LIFE_FACTOR * self.stored_keys.len().max(1) as f64);
        self.request_count += 1;
        if self.absent_keys.len() >= MIN_HISTORY_LENGTH.max(HISTORY_FACTOR * self.stored_keys.len())
        {
            self.forget_absent_keys();
        }
        let mut score = weight;
        let entry = self.entries.entry(key).or_insert(Entry {
            rank: Rank::default(),
            value: None,
        });
        let keys = match entry.value {
            Some(_) => &mut self.stored_keys,
            None => &mut self.absent_keys,
        };
        if keys.remove(&entry.rank).is_some() {
            score += (f64::from_bits(entry.rank.0) - self.time).exp2();
        }
        entry.rank = ((self.time + score.log2()).to_bits(), self.request_count);
        keys.insert(entry.rank, key);
        entry.value.as_ref().map(|(value, _)| value)
    }

    /// Returns the value of `key` without counting a request.
    pub fn peek_value(&self, key: &K) -> Option<&V> {
        Some(&self.entries.get(key)?.value.as_ref()?.0)
    }

    /// Iterates over the stored values, from the highest score.
    pub fn iter_values(&self) -> impl Iterator<Item = (K, &V)> {
        let keys = self.stored_keys.values().rev();
        keys.filter_map(|key| Some((*key, self.peek_value(key)?)))
    }

    /// Iterates over the absent keys whose values are worth obtaining, from the highest score.
    pub fn iter_candidates(&self) -> impl Iterator<Item = K> {
        let get_score = |rank: &Rank| (f64::from_bits(rank.0) - self.time).exp2();
        let mean_weight = self.total_weight / self.stored_keys.len().max(1) as u64;
        let free_count = (self.capacity - self.total_weight) / mean_weight.max(1);
        let displaced_scores = std::iter::repeat_n(0.0, free_count as usize)
            .chain(self.stored_keys.keys().map(get_score));
        let pairs = self.absent_keys.iter().rev().zip(displaced_scores);
        pairs.map_while(move |((rank, &key), displaced_score)| {
            let min_score = MIN_CANDIDATE_SCORE.max(MIN_CANDIDATE_RATIO * displaced_score);
            (get_score(rank) >= min_score).then_some(key)
        })
    }

    /// Sets the value of a requested `key`, if keys with lower scores can make room for it.
    pub fn offer_value(&mut self, key: K, value: V, weight: u64) {
        let Some(entry) = self.entries.get(&key) else {
            return;
        };
        let (rank, previous_weight) = (
            entry.rank,
            entry.value.as_ref().map_or(0, |&(_, weight)| weight),
        );
        let mut total_weight = self.total_weight - previous_weight + weight;
        let (mut candidates, mut victims) = (self.stored_keys.range(..rank), Vec::new());
        while total_weight > self.capacity {
            let Some((_, &victim)) = candidates.next() else {
                return;
            };
            total_weight -= self.entries[&victim]
                .value
                .as_ref()
                .map_or(0, |&(_, weight)| weight);
            victims.push(victim);
        }
        for victim in victims {
            self.replace_value(victim, None);
        }
        self.replace_value(key, Some((value, weight)));
        self.total_weight = total_weight;
    }

    fn replace_value(&mut self, key: K, value: Option<(V, u64)>) {
        let entry = self.entries.get_mut(&key).expect("the key has a score");
        let (old_keys, new_keys) = match value {
            Some(_) => (&mut self.absent_keys, &mut self.stored_keys),
            None => (&mut self.stored_keys, &mut self.absent_keys),
        };
        old_keys.remove(&entry.rank);
        new_keys.insert(entry.rank, key);
        entry.value = value;
    }

    /// Removes two keys for each request, so that the history also shrinks with the stored values.
    fn forget_absent_keys(&mut self) {
        for (_, key) in (0..2).map_while(|_| self.absent_keys.pop_first()) {
            self.entries.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::distr::weighted::WeightedIndex;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns whether `key` was stored, and offers it otherwise.
    fn read_key(cache: &mut FrequencyCache<usize, ()>, key: usize, weight: u64) -> bool {
        let is_hit = cache.request_value(key, 1.0).is_some();
        if !is_hit {
            cache.offer_value(key, (), weight);
        }
        assert!(cache.total_weight <= cache.capacity);
        is_hit
    }

    #[test]
    fn hit_ratio_is_near_that_of_the_most_popular_keys() {
        // 250 files of 32 runs. Half of the requests follow Zipf's law, and the others are uniform.
        let zipf_weights = (1..=250).map(|rank| f64::from(rank).powf(-0.9));
        let zipf_sum: f64 = zipf_weights.clone().sum();
        let shares =
            Vec::from_iter(zipf_weights.map(|weight| (weight / zipf_sum + 1.0 / 250.0) / 2.0));
        let (files, mut rng) = (
            WeightedIndex::new(&shares).unwrap(),
            ChaCha8Rng::seed_from_u64(1),
        );
        let mut cache = FrequencyCache::new(48);
        let keys = (0..100_000).map(|_| 32 * rng.sample(&files) + rng.random_range(0..32));
        let hit_ratio = keys.filter(|&key| read_key(&mut cache, key, 1)).count() as f64 / 100_000.0;
        let best_ratio = shares[0] + shares[1] / 2.0;
        assert!(hit_ratio > 0.9 * best_ratio, "{hit_ratio} of {best_ratio}");
    }

    #[test]
    fn scan_keeps_a_popular_key_and_a_bounded_history() {
        let mut cache = FrequencyCache::new(8);
        read_key(&mut cache, 0, 1);
        for key in 1..50_000 {
            assert!(key % 500 != 0 || read_key(&mut cache, 0, 1) || key == 500);
            read_key(&mut cache, key, 1);
        }
        assert!(cache.entries.len() <= MIN_HISTORY_LENGTH + 9);
        assert!(cache.peek_value(&49_999).is_some());
    }

    #[test]
    fn newly_popular_keys_displace_formerly_popular_ones() {
        let mut cache = FrequencyCache::new(4);
        for index in 0..10_000 {
            read_key(&mut cache, index % 4, 1);
        }
        let miss_count = (0..10_000)
            .filter(|index| !read_key(&mut cache, 4 + index % 4, 1))
            .count();
        assert!(
            miss_count < 2 * 4 * HALF_LIFE_FACTOR as usize,
            "{miss_count}"
        );
    }

    #[test]
    fn candidates_are_requested_repeatedly_and_clearly_more_than_what_they_displace() {
        let mut cache = FrequencyCache::new(3);
        for key in [0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 1, 1] {
            read_key(&mut cache, key, 1);
        }
        let mut list_candidates = |key, weight| {
            cache.request_value(key, weight);
            Vec::from_iter(cache.iter_candidates())
        };
        assert!(list_candidates(2, 2.0).is_empty());
        assert_eq!(list_candidates(2, 20.0), [2]);
        assert_eq!(list_candidates(3, 4.5), [2]);
        assert_eq!(list_candidates(3, 1.0), [2, 3]);
        assert_eq!(list_candidates(4, 5.2), [2, 3]);
    }

    #[test]
    fn value_that_does_not_fit_evicts_nothing() {
        let mut cache = FrequencyCache::new(4);
        for key in [0, 0, 0, 1] {
            read_key(&mut cache, key, 2);
        }
        read_key(&mut cache, 2, 3);
        assert_eq!(
            [0, 1, 2].map(|key| cache.peek_value(&key).is_some()),
            [true, true, false]
        );
    }
}
