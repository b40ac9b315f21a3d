//! Loads manifests in batches, because a request per manifest would take half an hour.
//!
//! A log entry lists file indices. Each replica generates their manifests and passes them to the
//! real catalog machine as ordinary commands.

use std::sync::Arc;

use clast_metadata::{
    Exclusion, FileName, KeyVersion, ManifestInsert, MetadataClient, MetadataError, Rejection,
    StoredCopy, Transport,
};
use clast_raft::{GroupId, MachineError, ReadView, StateMachine, Transaction};
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{FormatVersion, Identity};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::Serialize;
use serde::de::IgnoredAny;

use crate::catalog::{BUCKET, Content, format_key};
use crate::hosts::retry_request;

/// No MessagePack value, and so no real command, starts with this byte.
const BATCH_MARKER: u8 = 0xC1;
const FILES_PER_ENTRY: usize = 64;
const CONCURRENCY: usize = 8;

#[derive(Serialize)]
enum CatalogCommand {
    ReserveKey {
        insert: Box<ManifestInsert>,
        completed: Option<()>,
    },
    PublishKey {
        name: FileName,
        copy: StoredCopy,
    },
}

/// The catalog machine, which also accepts batches.
pub struct BatchingMachine(pub Arc<dyn StateMachine>);

impl StateMachine for BatchingMachine {
    fn authorize(
        &self,
        caller: &Identity,
        command: &[u8],
        format: FormatVersion,
    ) -> Result<(), MachineError> {
        match command {
            [BATCH_MARKER, ..] => Ok(()),
            _ => self.0.authorize(caller, command, format),
        }
    }

    fn apply(
        &self,
        command: &[u8],
        transaction: &mut Transaction,
    ) -> Result<Vec<u8>, MachineError> {
        let [BATCH_MARKER, batch @ ..] = command else {
            return self.0.apply(command, transaction);
        };
        let (content, indices) = decode::<(Content, Vec<u64>)>(batch).expect("a valid batch");
        for index in indices {
            let insert = Box::new(content.build_insert(index));
            let publication = CatalogCommand::PublishKey {
                name: insert.manifest.get_name(),
                copy: StoredCopy {
                    version: KeyVersion::new(&insert.manifest, &Exclusion::default()),
                    chunks: insert.owned_chunks.iter().take(1).copied().collect(),
                    is_shared: false,
                },
            };
            let reservation = CatalogCommand::ReserveKey {
                insert,
                completed: None,
            };
            for command in [reservation, publication] {
                // A reservation rolls back the earlier writes of its command.
                transaction.begin_command(transaction.get_applied_index());
                let response = self.0.apply(&encode(&command), transaction)?;
                let response = decode::<Result<IgnoredAny, Rejection>>(&response);
                assert!(matches!(response, Ok(Ok(_))), "file {index}: {response:?}");
            }
        }
        Ok(Vec::new())
    }

    fn query(
        &self,
        caller: &Identity,
        query: &[u8],
        view: &ReadView,
    ) -> Result<Vec<u8>, MachineError> {
        self.0.query(caller, query, view)
    }
}

async fn load_batch(
    client: MetadataClient<impl Transport>,
    indices: Vec<u64>,
    content: Content,
) -> Result<(), MetadataError> {
    let mut batches = vec![Vec::new(); client.raft().get_catalog_shard_count() as usize];
    for index in indices {
        batches[client.compute_shard(BUCKET, &format_key(index)) as usize].push(index);
    }
    let raft = client.raft();
    let mut proposals = Vec::new();
    for (shard, batch) in (0..).zip(&batches) {
        proposals.push(retry_request(move || async move {
            let command = [vec![BATCH_MARKER], encode(&(content, batch))].concat();
            Ok(raft
                .propose(GroupId::Catalog(shard), command.into())
                .await?)
        }));
    }
    try_join_all(proposals).await.map(drop)
}

pub async fn load_manifests(
    client: &MetadataClient<impl Transport + Clone>,
    indices: impl Iterator<Item = u64>,
    content: Content,
) -> anyhow::Result<()> {
    let length = FILES_PER_ENTRY * client.raft().get_catalog_shard_count() as usize;
    let mut tasks = (stream::iter(indices).chunks(length))
        .map(|indices| tokio::spawn(load_batch(client.clone(), indices, content)))
        .buffer_unordered(CONCURRENCY);
    while let Some(result) = tasks.next().await {
        result??;
    }
    Ok(())
}
