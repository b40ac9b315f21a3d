//! Proves that the metadata disk takes writes (I11). An idle replica does not touch its disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use clast_common::io_error::{FaultKind, classify_error};
use clast_rpc::{CallError, Payload, Router};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::Host;
use super::handlers::relay::get_leader;
use crate::disk_protocol::{
    CheckWriteSpace, DISK_PROBE_TIMEOUT, ProbeMetadataDisk, WRITE_SPACE_TIMEOUT,
};
use crate::protocol::Refusal;

const PROBE_FILE: &str = "probe";

type PendingWrite = Shared<BoxFuture<'static, Result<(), String>>>;

/// The deadline and the result of the running test write. A hung disk occupies one thread at most.
#[derive(Default)]
pub(super) struct DiskProbe(Mutex<Option<(Instant, PendingWrite)>>);

pub(super) fn register_methods(host: &Arc<Host>, router: &mut Router) {
    let probed_host = host.clone();
    router.register(move |_, ProbeMetadataDisk {}, _| {
        let host = probed_host.clone();
        async move {
            host.probe_metadata_disk().await.map_err(Refusal::Storage)?;
            Ok(((), Payload::empty()))
        }
    });
    let host = host.clone();
    router.register(move |_, request: CheckWriteSpace, _| {
        let host = host.clone();
        async move {
            host.check_leader_space(request).await?;
            Ok(((), Payload::empty()))
        }
    });
}

impl Host {
    async fn check_leader_space(&self, request: CheckWriteSpace) -> Result<(), Refusal> {
        let group = request.group;
        if request.is_relayed {
            let request = CheckWriteSpace {
                group,
                is_relayed: false,
            };
            let (leader, rpc) = (get_leader(self, group)?, &self.peers.rpc);
            return match (rpc.call(&leader, &request, Payload::empty(), WRITE_SPACE_TIMEOUT)).await
            {
                Ok(_) => Ok(()),
                Err(CallError::Remote(refusal)) => Err(refusal),
                Err(error) => Err(Refusal::from_transient(error)),
            };
        }
        let instance = (self.get_replica(group).ok()).and_then(|replica| replica.get_instance());
        (instance.filter(|instance| instance.raft.is_leader()))
            .map_or(Ok(()), |instance| self.check_write_space(group, &instance))
    }

    /// Succeeds if a test write ends after this call has begun, and within its timeout.
    async fn probe_metadata_disk(self: &Arc<Self>) -> Result<(), String> {
        // Such a node reports its own cause, and must not write below an empty mount point.
        if self.replicas.read().is_empty() {
            return Ok(());
        }
        let start_write = || {
            let host = self.clone();
            let task = self.runtime.spawn_blocking(move || {
                let result = write_probe_file(&host.config.directory);
                host.disk.probe.0.lock().take();
                result.map_err(|error| format!("has failed: {error}"))
            });
            let write = task.map(|result| result.map_err(|_| "was cancelled".to_owned())?);
            (Instant::now() + DISK_PROBE_TIMEOUT, write.boxed().shared())
        };
        let (deadline, write) = (self.disk.probe.0.lock().get_or_insert_with(start_write)).clone();
        let result = (timeout_at(deadline, write).await)
            .unwrap_or_else(|_| Err(format!("has not ended within {DISK_PROBE_TIMEOUT:?}")));
        let directory = self.config.directory.display();
        result.map_err(|cause| format!("a test write to {directory} {cause}"))
    }
}

/// A full disk answers, and is reported by its free space. Blocks.
fn write_probe_file(directory: &Path) -> io::Result<()> {
    let mut options = File::options();
    let opening =
        (options.create(true).truncate(false).write(true)).open(directory.join(PROBE_FILE));
    let write_byte = |file: File| file.write_all_at(&[0], 0).and_then(|()| file.sync_data());
    match opening.and_then(write_byte) {
        Err(error) if classify_error(&error) == FaultKind::Full => Ok(()),
        result => result,
    }
}
