//! Makes repair yield to reads.
//!
//! Fixed rates cannot know how much CPU, disk and network the reads leave free. While a gateway
//! serves reads, it therefore limits the total length of its running spans to a window, which grows
//! while fragment reads are prompt and halves when they queue. Below one minimal span, the window
//! becomes a duty cycle. While reads are overloaded, spans start only at their deadline.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::read::{FragmentLatency, ReadLoad};

/// Each span costs every target a sync and a proof of 1 MiB, and every helper a signature check.
const MIN_SPAN_LENGTH: u64 = 4 << 20;
/// Also the initial window, because even one span occupies a node in every site.
const MIN_WINDOW: u64 = MIN_SPAN_LENGTH / 16;
const MAX_WINDOW: u64 = 4 << 30;
/// The first span in the queue starts after this time in any case, so that neither lasting
/// overload nor a stalled chain stops repair.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// After this many consecutive spans have started at their deadline, the overload is taken as
/// lasting, and spans wait only for [`LASTING_OVERLOAD_WAIT`].
const MAX_OVERDUE_SPAN_COUNT: u64 = 4;
const LASTING_OVERLOAD_WAIT: Duration = Duration::from_secs(1);
/// The longest pause of the duty cycle.
const MAX_PAUSE: Duration = Duration::from_millis(600);
/// A window that was unused for this long says nothing about the present load.
const WINDOW_LIFETIME: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Pacer {
    state: Mutex<State>,
    queue: tokio::sync::Mutex<()>,
}

struct State {
    window: u64,
    running_length: u64,
    /// The end of the latest span, plus the pause that the duty cycle requires.
    resume_time: Instant,
    overdue_span_count: u64,
}

/// Permission to stream `length` bytes of a slot. Dropping it adjusts the window.
pub(super) struct SpanPermit<'a> {
    pacer: &'a Pacer,
    latency: &'a FragmentLatency,
    start_time: Instant,
    pub length: u64,
}

impl Pacer {
    pub fn new() -> Self {
        let state = State {
            window: MIN_WINDOW,
            running_length: 0,
            resume_time: Instant::now(),
            overdue_span_count: 0,
        };
        Self {
            state: Mutex::new(state),
            queue: tokio::sync::Mutex::default(),
        }
    }

    /// Waits until a span of at most `max_length` bytes may start.
    pub async fn acquire_permit<'a>(
        &'a self,
        latency: &'a FragmentLatency,
        max_length: u64,
    ) -> SpanPermit<'a> {
        let _position = self.queue.lock().await;
        let max_wait = match self.state.lock().overdue_span_count {
            ..MAX_OVERDUE_SPAN_COUNT => MAX_WAIT,
            _ => LASTING_OVERLOAD_WAIT,
        };
        let deadline = Instant::now() + max_wait;
        loop {
            if let Some(length) =
                self.try_reserve(latency.assess_load(Instant::now()), max_length, deadline)
            {
                return SpanPermit {
                    pacer: self,
                    latency,
                    start_time: Instant::now(),
                    length,
                };
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn try_reserve(&self, load: ReadLoad, max_length: u64, deadline: Instant) -> Option<u64> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.running_length == 0 && now > state.resume_time + WINDOW_LIFETIME {
            state.window = MIN_WINDOW;
        }
        let min_length = MIN_SPAN_LENGTH.min(max_length);
        let free_length = state
            .window
            .max(MIN_SPAN_LENGTH)
            .saturating_sub(state.running_length);
        let is_due = now >= state.resume_time && load != ReadLoad::Overloaded;
        let length = if load == ReadLoad::Idle {
            max_length
        } else if now >= deadline || (is_due && free_length >= min_length) {
            free_length.clamp(min_length, max_length)
        } else {
            return None;
        };
        state.running_length += length;
        state.overdue_span_count = if now >= deadline {
            state.overdue_span_count + 1
        } else {
            0
        };
        Some(length)
    }
}

impl Drop for SpanPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.pacer.state.lock();
        state.running_length -= self.length;
        // Spans that fill the window change it by a quarter or a half between them.
        let share = self.length.min(state.window);
        let window = match self.latency.assess_load(self.start_time) {
            ReadLoad::Idle => state.window,
            ReadLoad::Normal => state.window + share / 4,
            ReadLoad::Congested | ReadLoad::Overloaded => state.window - share / 2,
        };
        state.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        let pause_ratio = (MIN_SPAN_LENGTH as f64 / state.window as f64 - 1.0).max(0.0);
        state.resume_time = Instant::now()
            + self
                .start_time
                .elapsed()
                .mul_f64(pause_ratio)
                .min(MAX_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_LENGTH: u64 = 128 << 20;
    const SPAN_DURATION: Duration = Duration::from_millis(100);

    fn record_samples(latency: &FragmentLatency, milliseconds: u64) {
        (0..2000).for_each(|_| latency.record_sample(Duration::from_millis(milliseconds)));
    }

    #[tokio::test(start_paused = true)]
    async fn spans_grow_while_reads_are_prompt_and_pause_while_they_queue() {
        let (pacer, latency) = (Pacer::new(), FragmentLatency::default());
        assert_eq!(
            pacer.acquire_permit(&latency, MAX_LENGTH).await.length,
            MAX_LENGTH
        );
        let run_spans = async |span_count, latency_ms| {
            let mut last_span = None;
            for _ in 0..span_count {
                record_samples(&latency, latency_ms);
                let start_time = Instant::now();
                let permit = pacer.acquire_permit(&latency, MAX_LENGTH).await;
                last_span = Some((permit.length, start_time.elapsed()));
                tokio::time::sleep(SPAN_DURATION).await;
                record_samples(&latency, latency_ms);
            }
            last_span.unwrap()
        };
        assert_eq!(run_spans(1, 1).await, (MIN_SPAN_LENGTH, Duration::ZERO));
        assert_eq!(run_spans(30, 1).await, (MAX_LENGTH, Duration::ZERO));
        let (length, pause) = run_spans(30, 40).await;
        assert_eq!(length, MIN_SPAN_LENGTH);
        assert_eq!(pause, MAX_PAUSE);
    }

    /// Returns how long a span waits while fragment reads take `latency_ms`.
    async fn measure_wait(pacer: &Pacer, latency: &FragmentLatency, latency_ms: u64) -> Duration {
        let start_time = Instant::now();
        let mut pending_permit = std::pin::pin!(pacer.acquire_permit(latency, MAX_LENGTH));
        loop {
            record_samples(latency, latency_ms);
            if let Ok(_permit) = tokio::time::timeout(SPAN_DURATION, &mut pending_permit).await {
                return start_time.elapsed();
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_span_does_not_block_the_next() {
        let (pacer, latency) = (Pacer::new(), FragmentLatency::default());
        record_samples(&latency, 1);
        let _stalled = pacer.acquire_permit(&latency, MAX_LENGTH).await;
        assert_eq!(measure_wait(&pacer, &latency, 1).await, MAX_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_overload_leaves_one_span_per_second() {
        let (pacer, latency) = (Pacer::new(), FragmentLatency::default());
        for expected_seconds in [4, 4, 4, 4, 1, 1] {
            assert_eq!(
                measure_wait(&pacer, &latency, 300).await.as_secs(),
                expected_seconds
            );
        }
    }
}
