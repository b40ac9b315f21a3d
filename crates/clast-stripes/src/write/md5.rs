//! Computes the MD5 of concurrent bodies on shared threads.
//!
//! A thread hashes two bodies in the time of one (see [`Md5`]), so another thread starts only when
//! every lane is taken.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;

use bytes::Bytes;
use clast_common::task::spawn_blocking;
use clast_md5::Md5;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

/// A free lane is refilled after this many bytes of the other lanes.
const SLICE_LENGTH: usize = 64 << 10;

/// The sections of one body that await hashing.
struct Stream {
    md5: Md5,
    sections: mpsc::Receiver<Bytes>,
}

/// A stream in a lane. It returns to its request when it has no further section.
struct Job {
    stream: Stream,
    data: Bytes,
    hashed_length: usize,
    reply: oneshot::Sender<Stream>,
}

impl Job {
    fn take_slice(&mut self) -> (&mut Md5, &[u8]) {
        let start = self.hashed_length;
        self.hashed_length = self.data.len().min(start + SLICE_LENGTH);
        (&mut self.stream.md5, &self.data[start..self.hashed_length])
    }

    /// Moves to the next section if the current one is hashed, and returns whether bytes remain.
    fn advance_section(&mut self) -> bool {
        if self.hashed_length == self.data.len()
            && let Ok(data) = self.stream.sections.try_recv()
        {
            (self.data, self.hashed_length) = (data, 0);
        }
        self.hashed_length < self.data.len()
    }
}

#[derive(Default)]
struct Queue {
    waiting_jobs: VecDeque<Job>,
    /// The jobs that are waiting or in a lane.
    job_count: usize,
    thread_count: usize,
}

/// Assigns bodies to lanes.
pub(super) struct Md5Scheduler {
    queue: Mutex<Queue>,
    max_thread_count: usize,
}

impl Md5Scheduler {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self {
            queue: Mutex::default(),
            max_thread_count: std::thread::available_parallelism().map_or(1, NonZero::get),
        })
    }

    /// Returns the digest of the concatenated `sections`.
    pub(super) async fn hash_sections(
        self: &Arc<Self>,
        sections: mpsc::Receiver<Bytes>,
    ) -> [u8; 16] {
        let md5 = Md5::default();
        let mut stream = Stream { md5, sections };
        while let Some(data) = stream.sections.recv().await {
            let (reply, response) = oneshot::channel();
            self.submit_job(Job {
                stream,
                data,
                hashed_length: 0,
                reply,
            });
            stream = response.await.expect("a job leaves its lane only to reply");
        }
        stream.md5.finish()
    }

    fn submit_job(self: &Arc<Self>, job: Job) {
        let mut queue = self.queue.lock();
        queue.waiting_jobs.push_back(job);
        queue.job_count += 1;
        if queue.thread_count < self.count_required_threads(&queue) {
            queue.thread_count += 1;
            drop(queue);
            let scheduler = Arc::clone(self);
            spawn_blocking(move || scheduler.run_lanes());
        }
    }

    fn count_required_threads(&self, queue: &Queue) -> usize {
        (queue.job_count.div_ceil(Md5::MAX_LANE_COUNT)).min(self.max_thread_count)
    }

    /// Jobs return to the queue after each slice, so they take turns when all lanes are busy, and
    /// move to fewer threads when others end.
    fn run_lanes(&self) {
        let mut jobs: Vec<Job> = Vec::new();
        loop {
            let mut queue = self.queue.lock();
            for mut job in jobs.drain(..) {
                if job.advance_section() {
                    queue.waiting_jobs.push_back(job);
                } else {
                    queue.job_count -= 1;
                    // The request may have been cancelled.
                    let _ = job.reply.send(job.stream);
                }
            }
            if queue.thread_count > self.count_required_threads(&queue) {
                queue.thread_count -= 1;
                return;
            }
            let lane_count = queue.waiting_jobs.len().min(Md5::MAX_LANE_COUNT);
            jobs.extend(queue.waiting_jobs.drain(..lane_count));
            drop(queue);
            Md5::update_lanes(jobs.iter_mut().map(Job::take_slice));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn more_bodies_than_lanes_get_their_own_digests() {
        let scheduler = Arc::new(Md5Scheduler {
            queue: Mutex::default(),
            max_thread_count: 2,
        });
        let hash_body = async |index: u8| {
            let body = Vec::from_iter(
                (0..=250)
                    .cycle()
                    .skip(index.into())
                    .take(usize::from(index) * 50_001),
            );
            let (sender, receiver) = mpsc::channel(2);
            let send_sections = async {
                for bytes in body.chunks(100_003) {
                    assert!(sender.send(bytes.to_vec().into()).await.is_ok());
                }
                drop(sender);
            };
            let (digest, ()) = tokio::join!(scheduler.hash_sections(receiver), send_sections);
            let mut expected = Md5::default();
            Md5::update_lanes([(&mut expected, &body[..])]);
            assert_eq!(digest, expected.finish());
        };
        join_all((0..12).map(hash_body)).await;
    }
}
