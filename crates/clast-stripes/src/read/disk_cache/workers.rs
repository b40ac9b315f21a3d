//! Threads for operations that may never return. Tokio's blocking pool is shared with hashing and
//! coding, and the runtime's shutdown waits for it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

type Job = Box<dyn FnOnce() + Send>;

/// Its threads exit after it is dropped. Callers bound the queue.
pub(super) struct WorkerPool {
    sender: mpsc::Sender<(u64, Job)>,
    next_job_id: AtomicU64,
    /// When each unfinished job was queued.
    queue_times: Arc<Mutex<BTreeMap<u64, Instant>>>,
}

impl WorkerPool {
    pub fn start(thread_count: usize) -> Self {
        let (sender, receiver) = mpsc::channel();
        let receiver = Arc::new(Mutex::new(receiver));
        let pool = Self {
            sender,
            next_job_id: AtomicU64::new(0),
            queue_times: Arc::default(),
        };
        for _ in 0..thread_count {
            let (receiver, queue_times) = (Arc::clone(&receiver), Arc::clone(&pool.queue_times));
            let receive_job = move || receiver.lock().recv();
            std::thread::spawn(move || {
                while let Ok((id, job)) = receive_job() {
                    job();
                    queue_times.lock().remove(&id);
                }
            });
        }
        pool
    }

    pub fn queue_job(&self, job: impl FnOnce() + Send + 'static) {
        let id = self.next_job_id.fetch_add(1, Ordering::Relaxed);
        self.queue_times.lock().insert(id, Instant::now());
        let _ = self.sender.send((id, Box::new(job)));
    }

    /// Returns the time since the oldest unfinished job was queued, or zero.
    pub fn get_oldest_job_age(&self) -> Duration {
        let queue_time = self.queue_times.lock().values().next().copied();
        queue_time.map_or(Duration::ZERO, |time| time.elapsed())
    }
}
