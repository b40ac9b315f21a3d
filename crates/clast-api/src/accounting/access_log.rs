//! One JSON line per request.
//!
//! A request appends its line to a bounded buffer of its thread, and a dedicated thread writes the
//! buffers. If the file is too slow, lines are dropped and counted, and no request waits.

use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use thread_local::ThreadLocal;
use tokio::sync::oneshot;

const WRITE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_THREAD_BUFFER_LENGTH: usize = 2 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// An open access log.
#[derive(Debug)]
pub struct AccessLog {
    /// Besides its own thread, only the writer takes one of these locks, to swap the buffer.
    buffers: Arc<ThreadLocal<Mutex<Vec<u8>>>>,
    flush_requests: mpsc::Sender<oneshot::Sender<()>>,
    pub(crate) dropped_line_count: Counter,
}

impl AccessLog {
    /// Opens or creates the file at `path`, and starts the thread that appends to it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (flush_requests, receiver) = mpsc::channel();
        let log = Self {
            buffers: Arc::default(),
            flush_requests,
            dropped_line_count: Counter::default(),
        };
        let writer = LogWriter {
            file: open_file(path)?,
            path: path.to_owned(),
            has_failed: false,
            has_partial_line: false,
            dropped_line_count: log.dropped_line_count.clone(),
        };
        let buffers = log.buffers.clone();
        std::thread::Builder::new()
            .name("access-log".to_owned())
            .spawn(move || writer.write_buffers(&buffers, &receiver))?;
        Ok(log)
    }

    pub(super) fn append_line(&self, encode_line: impl FnOnce(&mut Vec<u8>)) {
        let mut buffer = self.buffers.get_or_default().lock();
        if buffer.len() >= MAX_THREAD_BUFFER_LENGTH {
            self.dropped_line_count.inc();
        } else {
            encode_line(&mut buffer);
        }
    }

    /// Waits until the earlier lines are written, for at most [`FLUSH_TIMEOUT`].
    pub(crate) async fn flush(&self) {
        let (request, response) = oneshot::channel();
        // A failed send drops `request`, which ends `response`.
        let _ = self.flush_requests.send(request);
        if tokio::time::timeout(FLUSH_TIMEOUT, response).await.is_err() {
            tracing::warn!("the last lines of the access log were not written");
        }
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new()
        .append(true)
        .create(true)
        .mode(0o640)
        .open(path)
}

struct LogWriter {
    path: PathBuf,
    file: File,
    has_failed: bool,
    /// Whether a failed write has left `file` without a final newline.
    has_partial_line: bool,
    dropped_line_count: Counter,
}

impl LogWriter {
    /// Runs until the [`AccessLog`] is dropped.
    fn write_buffers(
        mut self,
        buffers: &ThreadLocal<Mutex<Vec<u8>>>,
        flush_requests: &mpsc::Receiver<oneshot::Sender<()>>,
    ) {
        let mut lines = Vec::new();
        loop {
            // Dropping a request answers it.
            let flush_request = flush_requests.recv_timeout(WRITE_INTERVAL);
            for buffer in buffers {
                std::mem::swap(&mut *buffer.lock(), &mut lines);
                if !lines.is_empty() {
                    self.write_lines(&lines);
                    lines.clear();
                }
            }
            if matches!(flush_request, Err(mpsc::RecvTimeoutError::Disconnected)) {
                return;
            }
        }
    }

    fn write_lines(&mut self, mut lines: &[u8]) {
        // If no new file can be created, the lines go to the renamed one.
        let result = self.follow_rotation().and(self.consume_bytes(&mut lines));
        let dropped_count = lines.iter().filter(|&&byte| byte == b'\n').count();
        self.dropped_line_count.inc_by(dropped_count as u64);
        if let (Err(error), false) = (&result, self.has_failed) {
            tracing::error!(path = %self.path.display(), %error, "cannot write the access log");
        }
        self.has_failed = result.is_err();
    }

    /// Opens `path` again if it no longer names the open file.
    fn follow_rotation(&mut self) -> io::Result<()> {
        let get_file_id = |metadata: Metadata| (metadata.dev(), metadata.ino());
        if self.path.metadata().ok().map(get_file_id) != Some(get_file_id(self.file.metadata()?)) {
            self.file = open_file(&self.path)?;
            self.has_partial_line = false;
        }
        Ok(())
    }

    /// Writes `bytes`, and leaves the unwritten part in it.
    fn consume_bytes(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        if self.has_partial_line {
            self.file.write_all(b"\n")?;
            self.has_partial_line = false;
        }
        while !bytes.is_empty() {
            let (written, remaining) = bytes.split_at(self.file.write(bytes)?);
            self.has_partial_line = *written.last().ok_or(io::ErrorKind::WriteZero)? != b'\n';
            *bytes = remaining;
        }
        Ok(())
    }
}
