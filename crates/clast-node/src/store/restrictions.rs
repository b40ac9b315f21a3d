//! Keeps the tickets of [`AddRestrictions`] and [`ExchangeVolumeMark`] in every data directory.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use clast_common::file::write_atomically;
use clast_protocol::{
    AddRestrictions, ExchangeVolumeMark, ListRestrictions, MAX_RESTRICTION_COUNT, SlotError,
};
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{Payload, Router};
use futures::future::join_all;

use super::Store;
use super::directory::DataDirectory;
use crate::StorageNode;

/// A file of a data directory that holds the greatest tickets.
#[derive(Clone, Copy)]
struct TicketFile {
    name: &'static str,
    max_count: usize,
}

const RESTRICTIONS: TicketFile = TicketFile {
    name: "restrictions",
    max_count: usize::MAX,
};
const VOLUME_MARK: TicketFile = TicketFile {
    name: "volume-mark",
    max_count: 1,
};
const FILE_HEADER: &[u8] = b"clast-restrictions/1\n";

type Tickets = BTreeSet<Bytes>;

pub(crate) fn register_restriction_handlers(router: &mut Router, node: &Arc<StorageNode>) {
    let shared_node = node.clone();
    router.register(move |_, request: AddRestrictions, _| {
        let node = shared_node.clone();
        async move {
            node.store
                .merge_tickets(RESTRICTIONS, request.tickets)
                .await?;
            Ok(((), Payload::empty()))
        }
    });
    let shared_node = node.clone();
    router.register(move |_, request: ListRestrictions, _| {
        let node = shared_node.clone();
        async move {
            let tickets = node.store.merge_tickets(RESTRICTIONS, Vec::new()).await?;
            let later = tickets.range((Bound::Excluded(request.start_after), Bound::Unbounded));
            let page = later.take(MAX_RESTRICTION_COUNT).cloned().collect();
            Ok((page, Payload::empty()))
        }
    });
    let shared_node = node.clone();
    router.register(move |_, request: ExchangeVolumeMark, _| {
        let node = shared_node.clone();
        async move {
            let marks = (node.store).merge_tickets(VOLUME_MARK, Vec::from_iter(request.mark));
            Ok((marks.await?.pop_last(), Payload::empty()))
        }
    });
}

impl Store {
    /// Adds `tickets` to `file` in each directory, and returns all that are stored. Fails if every directory does.
    async fn merge_tickets(
        &self,
        file: TicketFile,
        tickets: Vec<Bytes>,
    ) -> Result<Tickets, SlotError> {
        let mut updates = Vec::new();
        for directory in self.iter_usable_directories() {
            let (queue, tickets) = (directory.queue().clone(), tickets.clone());
            let update = move || {
                let result = update_file(&directory, file, tickets);
                if let Err(error) = &result {
                    let path = directory.path().join(file.name);
                    tracing::debug!(path = %path.display(), %error, "cannot use a ticket file");
                }
                result
            };
            updates.push(async move { queue.run_control(update).await.ok()?.ok() });
        }
        let stored = join_all(updates).await.into_iter().flatten();
        let union = stored.reduce(|left, right| &left | &right);
        union.ok_or(SlotError::NotReady)
    }
}

/// Blocks.
fn update_file(
    directory: &DataDirectory,
    file: TicketFile,
    tickets: Vec<Bytes>,
) -> io::Result<Tickets> {
    let _guard = directory.restriction_lock.lock();
    if directory.detect_unmount() {
        return Err(io::ErrorKind::NotFound.into());
    }
    // A file in an emptied directory would keep it from being used as a new disk.
    std::fs::metadata(directory.path().join(super::stamp::FILE_NAME))?;
    let path = directory.path().join(file.name);
    let mut stored = load_tickets(&path)?;
    let previous = stored.clone();
    stored.extend(tickets);
    while stored.len() > file.max_count {
        stored.pop_first();
    }
    if stored != previous {
        write_atomically(&path, &[FILE_HEADER, &encode(&stored)].concat(), true)?;
    }
    Ok(stored)
}

/// A damaged file counts as empty, because other nodes have the same tickets.
fn load_tickets(path: &Path) -> io::Result<Tickets> {
    match std::fs::read(path) {
        Ok(bytes) => Ok((bytes.strip_prefix(FILE_HEADER))
            .and_then(|body| decode(body).ok())
            .unwrap_or_default()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Tickets::new()),
        Err(error) => Err(error),
    }
}
