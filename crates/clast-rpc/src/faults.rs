//! Network faults of the `fault-injection` build.
//!
//! The fault `network` is a list of [`LinkRule`]s for the frames that this process receives, so a
//! rule in one process is a one-way fault. As with TCP, a frame is late or its connection fails, and
//! frames are never dropped or reordered within a connection. Each frame is stamped on arrival and
//! the socket is read meanwhile, so a delay does not limit throughput. Handshakes are not affected.

use std::{collections::VecDeque, io, time::Duration};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};

use crate::{
    Identity,
    frame::{FrameReader, IncomingFrame},
    hashing::HashRequests,
    receive_clock::ReceiveClock,
    socket::{ByteSource, DEAD_PEER_TIMEOUT},
};

/// The minimum retransmission timeout of Linux.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The equivalent of a TCP window.
const MAX_HELD_BYTES: usize = 32 << 20;

/// Conditions for the frames from some peers. The effects of several matching rules add up.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LinkRule {
    /// Names of processes or sites.
    senders: Vec<String>,
    delay_ms: u64,
    /// The probability that one transmission of a frame is lost.
    loss_percent: u32,
    is_blocked: bool,
    /// Limits the throughput of each connection.
    bytes_per_second: Option<u32>,
    /// Every transmission of a longer frame is lost, as on a path with too small an MTU.
    max_frame_length: Option<usize>,
}

/// A frame reader that applies the rules for its peer.
pub(crate) struct FaultyReader {
    frames: BoxStream<'static, io::Result<IncomingFrame>>,
    /// The peer's name and site.
    labels: Vec<String>,
    /// Received frames with their delivery times. An error is the last entry.
    held: VecDeque<(Instant, io::Result<IncomingFrame>)>,
    held_bytes: usize,
    pub receive_clock: ReceiveClock,
    pub hash_requests: HashRequests,
}

impl FaultyReader {
    pub fn new(source: ByteSource) -> Self {
        let reader = FrameReader::new(source);
        let receive_clock = reader.receive_clock.clone();
        let hash_requests = reader.hash_requests.clone();
        let frames = stream::unfold(reader, |mut reader| async {
            Some((reader.read_frame().await, reader))
        });
        Self {
            frames: frames.boxed(),
            labels: Vec::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            receive_clock,
            hash_requests,
        }
    }

    pub fn set_peer(&mut self, peer: Identity) {
        self.labels = vec![peer.name, peer.site];
    }

    pub async fn read_frame(&mut self) -> io::Result<IncomingFrame> {
        loop {
            let now = Instant::now();
            let mut wake_time = self.held.front().map(|(due_time, _)| *due_time);
            if let Some(due_time) = wake_time.filter(|due_time| *due_time <= now) {
                if !self.list_rules().iter().any(|rule| rule.is_blocked) {
                    let (_, frame) = self.held.pop_front().expect("a frame is due");
                    self.held_bytes -= frame.as_ref().map_or(0, IncomingFrame::wire_length);
                    return frame;
                }
                if now > due_time + DEAD_PEER_TIMEOUT {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                wake_time = Some(now + BLOCKED_POLL_INTERVAL);
            }
            let may_read =
                self.held_bytes < MAX_HELD_BYTES && !matches!(self.held.back(), Some((_, Err(_))));
            tokio::select! {
                Some(frame) = self.frames.next(), if may_read => self.hold_frame(frame),
                () = sleep_until(wake_time.unwrap_or(now)), if wake_time.is_some() => {}
            }
        }
    }

    fn hold_frame(&mut self, mut frame: io::Result<IncomingFrame>) {
        let length = frame.as_ref().map_or(0, IncomingFrame::wire_length);
        let (mut delay, mut start_time) = (Duration::ZERO, Instant::now());
        for rule in self.list_rules() {
            if let Some(rate) = rule.bytes_per_second {
                let idle_time = self.held.back().map_or(start_time, |(time, _)| *time);
                start_time = start_time.max(idle_time) + Duration::from_secs(length as u64) / rate;
            }
            if rule.max_frame_length.is_some_and(|limit| length > limit) {
                delay += DEAD_PEER_TIMEOUT;
            }
            delay += Duration::from_millis(rule.delay_ms);
            let mut backoff = RETRANSMISSION_TIMEOUT;
            while delay < DEAD_PEER_TIMEOUT && rand::random_ratio(rule.loss_percent, 100) {
                delay += backoff;
                backoff *= 2;
            }
        }
        if delay >= DEAD_PEER_TIMEOUT {
            (delay, frame) = (DEAD_PEER_TIMEOUT, Err(io::ErrorKind::TimedOut.into()));
        }
        self.held_bytes += frame.as_ref().map_or(0, IncomingFrame::wire_length);
        self.held.push_back((start_time + delay, frame));
    }

    fn list_rules(&self) -> Vec<LinkRule> {
        let mut rules: Vec<LinkRule> = clast_faults::get_fault("network").unwrap_or_default();
        rules.retain(|rule| self.labels.iter().any(|label| rule.senders.contains(label)));
        rules
    }
}
