//! S3 operations, with path-style addressing.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use futures::{Stream, TryStreamExt, stream};
use http::{Method, Response, StatusCode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Client, ClientError, Request};

const TRANSIENT_ERROR_CODES: [&str; 3] = ["InternalError", "ServiceUnavailable", "SlowDown"];

/// A bucket in a listing.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all(deserialize = "PascalCase"))]
pub struct BucketEntry {
    pub name: String,
    pub creation_date: String,
}

/// An object in a listing.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all(deserialize = "PascalCase"))]
pub struct ObjectEntry {
    pub key: String,
    pub size: u64,
    pub last_modified: String,
}

/// One page of a listing.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectPage {
    #[serde(default)]
    contents: Vec<ObjectEntry>,
    next_continuation_token: Option<String>,
}

/// The receipt of one part of a multipart upload.
#[derive(Clone, Debug, Serialize)]
pub struct UploadedPart {
    #[serde(rename = "PartNumber")]
    pub part_number: u32,
    #[serde(rename = "ETag")]
    pub etag: String,
}

/// What an upload stores beside its content.
#[derive(Clone, Copy, Debug, Default)]
pub struct UploadAttributes<'a> {
    /// The URL-encoded tags.
    pub tags: Option<&'a str>,
    /// Lower-case names without `x-amz-meta-`, with their values.
    pub user_metadata: &'a [(&'a str, String)],
}

impl Request {
    /// Creates a GetObject request for a non-empty `range`.
    pub fn for_range(bucket: &str, key: &str, range: Range<u64>) -> Self {
        Self::for_object(Method::GET, bucket, key)
            .with_header("range", format!("bytes={}-{}", range.start, range.end - 1))
    }

    fn with_attributes(mut self, attributes: UploadAttributes<'_>) -> Self {
        for (name, value) in attributes.user_metadata {
            self = self.with_header(format!("x-amz-meta-{name}"), value);
        }
        match attributes.tags {
            Some(tags) => self.with_header("x-amz-tagging", tags),
            None => self,
        }
    }

    fn for_upload(bucket: &str, key: &str, body: Bytes) -> Self {
        let checksum = crc_fast::checksum(CrcAlgorithm::Crc32IsoHdlc, &body) as u32;
        Self::for_object(Method::PUT, bucket, key)
            .with_header(
                "x-amz-checksum-crc32",
                BASE64_STANDARD.encode(checksum.to_be_bytes()),
            )
            .with_body(body)
    }
}

impl Client {
    /// Creates `bucket`, unless the caller already owns it.
    pub async fn create_bucket(&self, bucket: &str) -> Result<(), ClientError> {
        let request = Request::new(Method::PUT, &format!("/{bucket}")).with_body(Bytes::new());
        match self.send_request(&request).await {
            Err(ClientError::Status { code, .. }) if code == "BucketAlreadyOwnedByYou" => Ok(()),
            result => result.map(drop),
        }
    }

    /// Lists the buckets that the caller may read.
    pub async fn list_buckets(&self) -> Result<Vec<BucketEntry>, ClientError> {
        #[derive(Deserialize)]
        struct Listing {
            #[serde(rename = "Buckets")]
            buckets: Buckets,
        }
        #[derive(Deserialize)]
        struct Buckets {
            #[serde(rename = "Bucket", default)]
            entries: Vec<BucketEntry>,
        }
        let listing: Listing = self.fetch_xml(&Request::new(Method::GET, "/")).await?;
        Ok(listing.buckets.entries)
    }

    /// Stores `body` in one request.
    pub async fn put_object(
        &self,
        bucket: &str,
        key: &str,
        body: Bytes,
    ) -> Result<(), ClientError> {
        self.put_object_with_attributes(bucket, key, body, Default::default())
            .await
    }

    /// Like [`Self::put_object`], with `attributes`.
    pub async fn put_object_with_attributes(
        &self,
        bucket: &str,
        key: &str,
        body: Bytes,
        attributes: UploadAttributes<'_>,
    ) -> Result<(), ClientError> {
        self.send_request(&Request::for_upload(bucket, key, body).with_attributes(attributes))
            .await
            .map(drop)
    }

    /// Reads a whole object into memory.
    pub async fn get_object(&self, bucket: &str, key: &str) -> Result<Bytes, ClientError> {
        Ok(self
            .send_request(&Request::for_object(Method::GET, bucket, key))
            .await?
            .into_body())
    }

    /// Reads a non-empty `range` of an object into memory.
    pub async fn get_range(
        &self,
        bucket: &str,
        key: &str,
        range: Range<u64>,
    ) -> Result<Bytes, ClientError> {
        Ok(self
            .send_request(&Request::for_range(bucket, key, range))
            .await?
            .into_body())
    }

    /// Returns the size of an object, or `None` if it does not exist.
    pub async fn get_object_size(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<u64>, ClientError> {
        match self
            .send_request(&Request::for_object(Method::HEAD, bucket, key))
            .await
        {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => Ok(None),
            result => parse_header(&result?, "content-length").map(Some),
        }
    }

    async fn list_page(
        &self,
        bucket: &str,
        prefix: &str,
        start_after: &str,
        continuation_token: Option<&str>,
    ) -> Result<ObjectPage, ClientError> {
        let mut request = Request::new(Method::GET, &format!("/{bucket}"))
            .with_query("list-type", "2")
            .with_query("encoding-type", "url")
            .with_query("prefix", prefix);
        if let Some(token) = continuation_token {
            request = request.with_query("continuation-token", token);
        } else if !start_after.is_empty() {
            request = request.with_query("start-after", start_after);
        }
        let mut page: ObjectPage = self.fetch_xml(&request).await?;
        for entry in &mut page.contents {
            let encoded_key = entry.key.replace('+', " ");
            entry.key = percent_encoding::percent_decode_str(&encoded_key)
                .decode_utf8_lossy()
                .into_owned();
        }
        Ok(page)
    }

    /// Lists the keys that start with `prefix`, page by page.
    pub fn list_pages(
        &self,
        bucket: &str,
        prefix: &str,
    ) -> impl Stream<Item = Result<Vec<ObjectEntry>, ClientError>> {
        self.list_pages_after(bucket, prefix, "")
    }

    /// Like [`Self::list_pages`], for the keys above `start_after`.
    pub fn list_pages_after(
        &self,
        bucket: &str,
        prefix: &str,
        start_after: &str,
    ) -> impl Stream<Item = Result<Vec<ObjectEntry>, ClientError>> {
        // The state is `None` after the last page, and otherwise holds the optional continuation token.
        stream::try_unfold(Some(None::<String>), move |state| async move {
            let Some(token) = state else { return Ok(None) };
            let page = self
                .list_page(bucket, prefix, start_after, token.as_deref())
                .await?;
            Ok(Some((
                page.contents,
                page.next_continuation_token.map(Some),
            )))
        })
    }

    /// Lists every key that starts with `prefix`.
    pub async fn list_objects(
        &self,
        bucket: &str,
        prefix: &str,
    ) -> Result<Vec<ObjectEntry>, ClientError> {
        self.list_pages(bucket, prefix).try_concat().await
    }

    /// Starts a multipart upload and returns its ID.
    pub async fn create_upload(&self, bucket: &str, key: &str) -> Result<String, ClientError> {
        self.create_upload_with_attributes(bucket, key, Default::default())
            .await
    }

    /// Like [`Self::create_upload`], with `attributes`.
    pub async fn create_upload_with_attributes(
        &self,
        bucket: &str,
        key: &str,
        attributes: UploadAttributes<'_>,
    ) -> Result<String, ClientError> {
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Upload {
            upload_id: String,
        }
        let request = Request::for_object(Method::POST, bucket, key)
            .with_query("uploads", "")
            .with_attributes(attributes)
            .with_body(Bytes::new());
        Ok(self.fetch_xml::<Upload>(&request).await?.upload_id)
    }

    /// Uploads one part; `part_number` starts at 1.
    pub async fn upload_part(
        &self,
        bucket: &str,
        key: &str,
        upload_id: &str,
        part_number: u32,
        body: Bytes,
    ) -> Result<UploadedPart, ClientError> {
        let request = Request::for_upload(bucket, key, body)
            .with_query("partNumber", &part_number.to_string())
            .with_query("uploadId", upload_id);
        let etag = parse_header(&self.send_request(&request).await?, "etag")?;
        Ok(UploadedPart { part_number, etag })
    }

    /// Completes a multipart upload from `parts`, which are in ascending order.
    pub async fn complete_upload(
        &self,
        bucket: &str,
        key: &str,
        upload_id: &str,
        parts: &[UploadedPart],
    ) -> Result<(), ClientError> {
        #[derive(Serialize)]
        struct CompleteMultipartUpload<'a> {
            #[serde(rename = "Part")]
            parts: &'a [UploadedPart],
        }
        /// S3 may report a failed completion in the body of a 200 response.
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Outcome {
            code: Option<String>,
            #[serde(default)]
            message: String,
        }
        let body = quick_xml::se::to_string(&CompleteMultipartUpload { parts })
            .map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        let request = Request::for_object(Method::POST, bucket, key)
            .with_query("uploadId", upload_id)
            .with_body(body);
        // The outer error is retried.
        let attempt = || async {
            let Outcome { code, message } = parse_xml(&self.attempt_request(&request).await?)?;
            let Some(code) = code else { return Ok(Ok(())) };
            let is_transient = TRANSIENT_ERROR_CODES.contains(&code.as_str());
            let error = ClientError::Status {
                status: StatusCode::INTERNAL_SERVER_ERROR,
                code,
                message,
            };
            if is_transient {
                Err(error)
            } else {
                Ok(Err(error))
            }
        };
        self.retry_request(attempt).await?
    }

    /// Discards a multipart upload and its parts.
    pub async fn abort_upload(
        &self,
        bucket: &str,
        key: &str,
        upload_id: &str,
    ) -> Result<(), ClientError> {
        let request =
            Request::for_object(Method::DELETE, bucket, key).with_query("uploadId", upload_id);
        self.send_request(&request).await.map(drop)
    }

    async fn fetch_xml<T: DeserializeOwned>(&self, request: &Request) -> Result<T, ClientError> {
        parse_xml(&self.send_request(request).await?)
    }
}

fn parse_xml<T: DeserializeOwned>(response: &Response<Bytes>) -> Result<T, ClientError> {
    quick_xml::de::from_reader(&response.body()[..])
        .map_err(|error| ClientError::InvalidResponse(error.to_string()))
}

fn parse_header<T: std::str::FromStr>(
    response: &Response<Bytes>,
    name: &str,
) -> Result<T, ClientError> {
    response
        .headers()
        .get(name)
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .ok_or_else(|| {
            ClientError::InvalidResponse(format!("header {name} is missing or malformed"))
        })
}
