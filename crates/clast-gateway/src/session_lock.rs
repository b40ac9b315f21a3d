//! A locked file beside `peer_cache` that admits one process, and names its session.
//!
//! Whoever holds the lock knows that the process of the recorded session has ended, and need not
//! watch that session's lease. A lost or torn record only costs that wait.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use clast_planner::GatewaySession;
use clast_rpc::encoding;

use crate::StartError;

pub(crate) struct SessionLock {
    file: File,
    /// The session of the last process that held the lock.
    pub(crate) ended_session: Option<GatewaySession>,
}

impl SessionLock {
    /// Fails if another process uses `peer_cache`, or if its directory is not writable. Blocks.
    pub(crate) fn acquire(peer_cache: &Path) -> Result<Self, StartError> {
        let path = peer_cache.with_added_extension("lock");
        Self::lock_file(&path).map_err(|error| match error {
            TryLockError::WouldBlock => StartError::Locked { path },
            TryLockError::Error(source) => StartError::StateDirectory { path, source },
        })
    }

    fn lock_file(path: &Path) -> Result<Self, TryLockError> {
        let mut file = open_file(path).map_err(TryLockError::Error)?;
        file.try_lock()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).map_err(TryLockError::Error)?;
        Ok(Self {
            file,
            ended_session: encoding::decode(&bytes).ok(),
        })
    }

    pub(crate) fn record_session(&self, session: GatewaySession) {
        if let Err(error) = self.file.write_all_at(&encoding::encode(&session), 0) {
            tracing::warn!(%error, "cannot record the session beside peer_cache");
        }
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false);
    options.open(path)
}
