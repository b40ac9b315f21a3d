//! Gives objects their time indices.

use async_trait::async_trait;
use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::{Manifest, Part, SecondaryRow, StripeList};
use clast_objects::{Indexer, ObjectError};
use clast_runtime::compute::run_job;
use clast_stripes::read::Reader;
use clast_stripes::write::{EncodedIndex, IndexBuilder, IndexError};

use crate::attachment::{derive_rows, read_directory};
use crate::index_budget::{BudgetedIndexer, INDEX_BUDGET};
use crate::ingest::{assemble_index, encode_attachment, get_index_version, index_range};

/// Indexes the miniSEED records of every object.
pub struct WaveformIndexer {
    pub reader: Reader,
}

#[async_trait]
impl Indexer for WaveformIndexer {
    fn create_builder(&self, profile: Profile, size: u64) -> Box<dyn IndexBuilder> {
        let indexer = clast_mseed::Indexer::new(get_index_version())
            .with_symbol_length(profile.symbol_length(size as usize));
        let indexer = BudgetedIndexer::new(indexer, &INDEX_BUDGET);
        Box::new(UploadIndexer { indexer, size })
    }

    async fn assemble_index(
        &self,
        parts: &[Part],
        stripes: &StripeList,
    ) -> Result<Option<EncodedIndex>, ObjectError> {
        let size = parts.iter().map(|part| part.size).sum();
        let index = assemble_index(&self.reader, parts, stripes, get_index_version()).await?;
        Ok(run_job(move || encode_attachment(index, size)).await?)
    }

    async fn index_object(&self, manifest: &Manifest) -> Result<Option<EncodedIndex>, ObjectError> {
        let (stripes, size, version) =
            (manifest.stripes.clone(), manifest.size, get_index_version());
        let index = index_range(&self.reader, stripes, 0..size, version).await?;
        Ok(run_job(move || encode_attachment(index, size)).await?)
    }

    async fn read_directory(&self, manifest: &Manifest) -> Result<Option<Bytes>, ObjectError> {
        read_directory(&self.reader, manifest).await
    }

    async fn derive_rows(
        &self,
        directory: Option<Bytes>,
    ) -> Result<Vec<SecondaryRow>, ObjectError> {
        derive_rows(directory).await
    }
}

struct UploadIndexer {
    indexer: BudgetedIndexer,
    size: u64,
}

impl IndexBuilder for UploadIndexer {
    fn push_bytes(&mut self, bytes: &[u8]) {
        // `finish_index` returns the same error.
        self.indexer.push_bytes(bytes).ok();
    }

    fn finish_index(self: Box<Self>) -> Result<Option<EncodedIndex>, IndexError> {
        encode_attachment(self.indexer.finish_index()?, self.size)
    }
}
