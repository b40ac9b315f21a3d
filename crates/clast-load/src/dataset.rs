//! A set of objects whose keys and content follow from a seed.

use std::num::NonZeroUsize;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::Context;
use bytes::{Bytes, BytesMut};
use clast_client::{Client, ClientError, Request};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Content;
use crate::Target;

/// 2^64 divided by the golden ratio. Its multiples cover the range of `u64` evenly.
const GOLDEN_RATIO_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
/// The default of boto3 and the AWS CLI.
const CONCURRENT_PART_COUNT: usize = 10;
const READ_BACK_ATTEMPT_COUNT: u64 = 10;
const STORE_ATTEMPT_COUNT: usize = 10;
const READ_BACK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// `object_count` objects in `bucket`, whose sizes in bytes are spread evenly over `object_sizes`.
#[derive(Clone, Debug)]
pub struct Dataset {
    pub bucket: String,
    pub seed: u64,
    pub object_sizes: RangeInclusive<u64>,
    pub object_count: u64,
    /// Longer objects are uploaded in parts of this size. `None` always uses PutObject.
    pub part_size: Option<NonZeroUsize>,
}

/// The result of one checked read. A failed read may have delivered wrong bytes before it failed.
pub(crate) struct CheckedRead {
    pub result: Result<(), ClientError>,
    pub wrong_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Verification {
    pub wrong_bytes: u64,
    pub lost_file_count: u64,
}

impl Dataset {
    /// Returns the key of the object at `index`.
    pub fn get_key(&self, index: u64) -> String {
        let size = self.get_object_size(index);
        format!("{:016x}-{size}/{index:08}", self.seed)
    }

    /// Returns the size of the object at `index`. It does not depend on the seed, so that runs are comparable.
    pub(crate) fn get_object_size(&self, index: u64) -> u64 {
        let (min_size, max_size) = self.object_sizes.clone().into_inner();
        let fraction = u128::from(!index.wrapping_mul(GOLDEN_RATIO_STEP));
        min_size + ((fraction * u128::from(max_size - min_size + 1)) >> u64::BITS) as u64
    }

    fn get_content(&self, index: u64) -> Content {
        Content::new(self.seed).derive_child(index)
    }

    /// Uploads those of the objects at `indices` that do not exist yet.
    pub async fn store_objects(
        &self,
        target: &Target,
        indices: impl Iterator<Item = u64>,
    ) -> anyhow::Result<()> {
        stream::iter(indices.map(Ok))
            .try_for_each_concurrent(target.get_untimed_concurrency(), |index| async move {
                let client = target.get_client(index);
                match client
                    .get_object_size(&self.bucket, &self.get_key(index))
                    .await?
                {
                    Some(_) => Ok(()),
                    None => self.write_with_retries(client, index).await,
                }
            })
            .await
            .context("cannot store the dataset")
    }

    /// A gateway on a slow link refuses the uploads that wait too long for its memory.
    async fn write_with_retries(&self, client: &Client, index: u64) -> Result<(), ClientError> {
        let mut buffer = Bytes::new();
        for _ in 1..STORE_ATTEMPT_COUNT {
            match self.write_object(client, index, &mut buffer).await {
                Err(error) if error.is_retryable() => {}
                result => return result,
            }
        }
        self.write_object(client, index, &mut buffer).await
    }

    /// Uploads the object at `index`, reusing the allocation of `buffer`.
    pub(crate) async fn write_object(
        &self,
        client: &Client,
        index: u64,
        buffer: &mut Bytes,
    ) -> Result<(), ClientError> {
        let mut body = std::mem::take(buffer)
            .try_into_mut()
            .unwrap_or_else(|_| BytesMut::new());
        body.resize(self.get_object_size(index) as usize, 0);
        self.get_content(index).fill_buffer(&mut body);
        *buffer = body.freeze();
        let key = self.get_key(index);
        match self.part_size.filter(|size| buffer.len() > size.get()) {
            Some(size) => self.upload_in_parts(client, &key, buffer, size.get()).await,
            None => client.put_object(&self.bucket, &key, buffer.clone()).await,
        }
    }

    async fn upload_in_parts(
        &self,
        client: &Client,
        key: &str,
        body: &Bytes,
        part_size: usize,
    ) -> Result<(), ClientError> {
        let bucket = &self.bucket;
        let upload_id = &client.create_upload(bucket, key).await?;
        let upload = async {
            let parts: Vec<_> = stream::iter(0..body.len().div_ceil(part_size))
                .map(|index| {
                    let part =
                        body.slice(index * part_size..body.len().min((index + 1) * part_size));
                    client.upload_part(bucket, key, upload_id, index as u32 + 1, part)
                })
                .buffered(CONCURRENT_PART_COUNT)
                .try_collect()
                .await?;
            client.complete_upload(bucket, key, upload_id, &parts).await
        };
        let result = upload.await;
        if result.is_err() {
            // The report needs the error of the upload, not that of its cleanup.
            client.abort_upload(bucket, key, upload_id).await.ok();
        }
        result
    }

    /// Reads `range` of the object at `index`. Missing or surplus bytes of a successful response count as wrong.
    pub(crate) async fn check_range(
        &self,
        client: &Client,
        index: u64,
        range: Range<u64>,
    ) -> CheckedRead {
        let request = Request::for_range(&self.bucket, &self.get_key(index), range.clone());
        self.check_response(client, &request, index, range).await
    }

    /// Sends `request`, and compares the response with `range` of the object at `index`.
    pub(crate) async fn check_response(
        &self,
        client: &Client,
        request: &Request,
        index: u64,
        range: Range<u64>,
    ) -> CheckedRead {
        let content = self.get_content(index);
        let mut offset = range.start;
        let mut wrong_bytes = 0;
        let result = client
            .stream_response(request, |data| {
                wrong_bytes += content.count_mismatches(offset, data);
                offset += data.len() as u64;
            })
            .await;
        if result.is_ok() {
            wrong_bytes += offset.abs_diff(range.end);
        }
        CheckedRead {
            result,
            wrong_bytes,
        }
    }

    /// Reads back the objects at `indices`, each starting at another endpoint than the one that stored it.
    pub(crate) async fn verify_objects(&self, target: &Target, indices: Vec<u64>) -> Verification {
        let mut results = stream::iter(indices)
            .map(|index| self.verify_object(target, index))
            .buffer_unordered(target.get_untimed_concurrency());
        let mut total = Verification::default();
        while let Some(result) = results.next().await {
            total.wrong_bytes += result.wrong_bytes;
            total.lost_file_count += result.lost_file_count;
        }
        total
    }

    async fn verify_object(&self, target: &Target, index: u64) -> Verification {
        let mut wrong_bytes = 0;
        for attempt in 1..=READ_BACK_ATTEMPT_COUNT {
            let read = self
                .check_range(
                    target.get_client(index + attempt),
                    index,
                    0..self.get_object_size(index),
                )
                .await;
            wrong_bytes += read.wrong_bytes;
            match read.result {
                Ok(()) => {
                    return Verification {
                        wrong_bytes,
                        lost_file_count: 0,
                    };
                }
                Err(error) if error.is_retryable() => {
                    tokio::time::sleep(READ_BACK_RETRY_DELAY).await
                }
                Err(_) => break,
            }
        }
        Verification {
            wrong_bytes,
            lost_file_count: 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_sizes(object_sizes: RangeInclusive<u64>, object_count: u64) -> Vec<u64> {
        let dataset = Dataset {
            bucket: String::new(),
            seed: 1,
            object_sizes,
            object_count,
            part_size: None,
        };
        (0..object_count)
            .map(|index| dataset.get_object_size(index))
            .collect()
    }

    #[test]
    fn object_sizes_cover_their_range_evenly() {
        assert_eq!(list_sizes(7..=7, 3), [7; 3]);
        let sizes = list_sizes(50..=59, 1_000);
        assert!(sizes.iter().all(|size| (50..=59).contains(size)));
        for expected_size in 50..=59 {
            let count = sizes.iter().filter(|&&size| size == expected_size).count();
            assert!(
                (97..=103).contains(&count),
                "{count} objects have size {expected_size}"
            );
        }
    }
}
