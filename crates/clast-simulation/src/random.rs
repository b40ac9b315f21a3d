//! Draws from the thread's generator, which the simulation has seeded.

use std::ops::Range;
use std::time::Duration;

use rand::seq::IteratorRandom;

/// Draws from `seconds` log-uniformly, so that every order of magnitude is equally likely.
pub fn draw_duration(seconds: Range<f64>) -> Duration {
    Duration::from_secs_f64(rand::random_range(seconds.start.ln()..seconds.end.ln()).exp())
}

pub fn choose_item<T>(items: impl IntoIterator<Item = T>) -> Option<T> {
    items.into_iter().choose(&mut rand::rng())
}

/// Chooses `count` of `items`, or all if there are fewer.
pub fn choose_items<T>(items: impl IntoIterator<Item = T>, count: usize) -> Vec<T> {
    items.into_iter().choose_multiple(&mut rand::rng(), count)
}
