//! The table of S3 operations. s3s answers `NotImplemented` to every operation that is neither
//! here nor in `routes`.

use std::sync::Arc;

use async_trait::async_trait;
use clast_gateway::Gateway;
use s3s::{S3, S3Request, S3Response, S3Result, dto};

use super::addressing::Domains;
use super::layout::{SiteEndpoint, get_layout};
use super::listing_budget::ListingBudget;
use super::utf8_headers::restore_request;
use super::{bucket, copy, delete, get, get_attributes, get_caller, list, multipart, put, tagging};
use crate::query::find_parameter;

pub(super) struct Operations {
    pub(super) gateway: Arc<Gateway>,
    pub(super) region: String,
    pub(super) domains: Domains,
    pub(super) site_endpoints: Vec<SiteEndpoint>,
    pub(super) listings: ListingBudget,
}

#[async_trait]
impl S3 for Operations {
    async fn create_bucket(
        &self,
        request: S3Request<dto::CreateBucketInput>,
    ) -> S3Result<S3Response<dto::CreateBucketOutput>> {
        bucket::create_bucket(&self.gateway, &self.domains, restore_request(request))
            .await
            .map(S3Response::new)
    }

    async fn head_bucket(
        &self,
        _: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        Ok(S3Response::new(bucket::head_bucket(&self.region)))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<dto::GetBucketLocationInput>,
    ) -> S3Result<S3Response<dto::GetBucketLocationOutput>> {
        Ok(S3Response::new(bucket::get_bucket_location(&self.region)))
    }

    async fn list_buckets(
        &self,
        request: S3Request<dto::ListBucketsInput>,
    ) -> S3Result<S3Response<dto::ListBucketsOutput>> {
        bucket::list_buckets(&self.gateway, &self.region, restore_request(request))
            .await
            .map(S3Response::new)
    }

    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        put::put_object(&self.gateway, restore_request(request)).await
    }

    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let request = restore_request(request);
        match find_parameter(&request.uri, "layout") {
            Some(_) => get_layout(&self.gateway, &self.site_endpoints, request).await,
            None => get::get_object(&self.gateway, request).await,
        }
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        get::head_object(&self.gateway, restore_request(request)).await
    }

    async fn list_objects(
        &self,
        request: S3Request<dto::ListObjectsInput>,
    ) -> S3Result<S3Response<dto::ListObjectsOutput>> {
        let request = restore_request(request);
        let (caller, page_size) = (get_caller(&request).into(), request.input.max_keys);
        let listing = list::list_objects(&self.gateway, request.input);
        self.listings.run_listing(caller, page_size, listing).await
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        let request = restore_request(request);
        let (caller, page_size) = (get_caller(&request).into(), request.input.max_keys);
        let listing = list::list_objects_v2(&self.gateway, request.input);
        self.listings.run_listing(caller, page_size, listing).await
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<dto::ListMultipartUploadsInput>,
    ) -> S3Result<S3Response<dto::ListMultipartUploadsOutput>> {
        let request = restore_request(request);
        let (caller, page_size) = (get_caller(&request).into(), request.input.max_uploads);
        let listing = list::list_uploads(&self.gateway, request.input);
        self.listings.run_listing(caller, page_size, listing).await
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CreateMultipartUploadOutput>> {
        multipart::create_upload(&self.gateway, restore_request(request))
            .await
            .map(S3Response::new)
    }

    async fn upload_part(
        &self,
        request: S3Request<dto::UploadPartInput>,
    ) -> S3Result<S3Response<dto::UploadPartOutput>> {
        multipart::upload_part(&self.gateway, restore_request(request)).await
    }

    async fn copy_object(
        &self,
        request: S3Request<dto::CopyObjectInput>,
    ) -> S3Result<S3Response<dto::CopyObjectOutput>> {
        copy::copy_object(&self.gateway, restore_request(request))
            .await
            .map(S3Response::new)
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<dto::UploadPartCopyInput>,
    ) -> S3Result<S3Response<dto::UploadPartCopyOutput>> {
        copy::copy_part(&self.gateway, restore_request(request))
            .await
            .map(S3Response::new)
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<dto::GetObjectAttributesInput>,
    ) -> S3Result<S3Response<dto::GetObjectAttributesOutput>> {
        get_attributes::get_object_attributes(&self.gateway, restore_request(request)).await
    }

    async fn get_object_tagging(
        &self,
        request: S3Request<dto::GetObjectTaggingInput>,
    ) -> S3Result<S3Response<dto::GetObjectTaggingOutput>> {
        tagging::get_object_tagging(&self.gateway, request.input)
            .await
            .map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::AbortMultipartUploadOutput>> {
        multipart::abort_upload(&self.gateway, request.input)
            .await
            .map(S3Response::new)
    }

    async fn list_parts(
        &self,
        request: S3Request<dto::ListPartsInput>,
    ) -> S3Result<S3Response<dto::ListPartsOutput>> {
        multipart::list_parts(&self.gateway, request.input)
            .await
            .map(S3Response::new)
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        delete::delete_object(&self.gateway, request.input)
            .await
            .map(S3Response::new)
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let request = restore_request(request);
        let (caller, page_size) = (
            get_caller(&request).into(),
            request.input.delete.objects.len().try_into().ok(),
        );
        let listing = delete::delete_objects(&self.gateway, request.input);
        self.listings.run_listing(caller, page_size, listing).await
    }

    async fn delete_bucket(
        &self,
        _: S3Request<dto::DeleteBucketInput>,
    ) -> S3Result<S3Response<dto::DeleteBucketOutput>> {
        Err(delete::create_deletion_error("a bucket"))
    }
}
