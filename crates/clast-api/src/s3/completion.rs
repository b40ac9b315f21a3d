//! CompleteMultipartUpload.
//!
//! It is a custom route, because s3s 0.14 refuses a part list with a checksum algorithm that it
//! does not know.

use std::sync::Arc;

use clast_gateway::Gateway;
use clast_metadata::{Checksum, Manifest, ObjectAttributes, Permission};
use clast_objects::{Assembly, Completion};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Method, Uri};
use s3s::xml::{DeError, DeResult, DeserializeContent, Deserializer, SerResult, Serializer};
use s3s::{Body, S3Error, S3Request, S3Response, S3Result, dto, s3_error};

use super::addressing::Domains;
use super::attributes::insert_header;
use super::auth::{Requirement, authorize_request};
use super::body::{check_xml_length, receive_document};
use super::conditions::{check_commit, check_write_preconditions, requires_absent_key};
use super::error::MapS3Error;
use super::lookup::require_bucket;
use super::multipart::parse_upload_ref;
use super::unsupported::{reject_unknown_parameters, reject_unsupported_headers};
use super::{ListedPart, checksum};
use crate::accounting::update_record;
use crate::query::find_parameter;

const XML_NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";

pub(super) fn is_completion(method: &Method, uri: &Uri) -> bool {
    method == Method::POST && find_parameter(uri, "uploadId").is_some()
}

pub(super) async fn complete_upload(
    gateway: &Gateway,
    domains: &Domains,
    mut request: S3Request<Body>,
) -> S3Result<S3Response<Body>> {
    let headers = &request.headers;
    let (bucket, key) = domains
        .find_object(headers, &request.uri)
        .ok_or_else(|| s3_error!(InvalidRequest, "uploadId needs the path of an object"))?;
    update_record(|record| record.set_operation("CompleteMultipartUpload", &bucket, &key));
    let requirement = Requirement::Bucket(&bucket, Permission::ReadWrite);
    authorize_request(gateway, request.credentials.as_ref(), requirement).await?;
    reject_unsupported_headers(headers)?;
    reject_unknown_parameters("CompleteMultipartUpload", &request.uri)?;
    check_xml_length("CompleteMultipartUpload", headers)?;
    require_bucket(gateway, &bucket).await?;

    let listed_parts =
        parse_part_list(&receive_document(&mut request.input).await?).map_err(|error| {
            s3_error!(
                MalformedXML,
                "expected a Part list with PartNumber and ETag: {error}"
            )
        })?;
    let part_etags = Vec::from_iter(
        listed_parts
            .iter()
            .map(|part| (part.number, part.etag.clone())),
    );
    let etag = checksum::compute_multipart_etag(part_etags.iter().map(|(_, etag)| etag.as_str()))?;
    let upload_id = find_parameter(&request.uri, "uploadId").unwrap_or_default();
    let upload_ref = parse_upload_ref(&bucket, &key, &upload_id)?;
    check_write_preconditions(gateway, headers, &bucket, &key).await?;

    let completion = gateway.objects().assemble_upload(&upload_ref, &part_etags);
    let manifest = match completion.await.map_s3_error()? {
        Completion::Pending(assembly) => {
            commit_assembly(gateway, headers, listed_parts, assembly, etag).await?
        }
        Completion::Done {
            manifest,
            proposed_etag,
        } if proposed_etag == etag => {
            checksum::verify_repeated_completion(headers, &manifest, &etag)?;
            manifest
        }
        Completion::Done { .. } => {
            return Err(s3_error!(
                NoSuchUpload,
                "the upload was completed with other parts"
            ));
        }
    };
    let mut document = Vec::new();
    write_result(&mut document, &manifest).map_err(S3Error::internal_error)?;
    let mut response = S3Response::new(Body::from(document));
    insert_header(&mut response.headers, CONTENT_TYPE, "application/xml")?;
    Ok(response)
}

async fn commit_assembly(
    gateway: &Gateway,
    headers: &HeaderMap,
    listed_parts: Vec<ListedPart>,
    assembly: Box<Assembly>,
    etag: String,
) -> S3Result<Arc<Manifest>> {
    let owned_headers = headers.clone();
    // Combining the CRCs of thousands of parts is too slow for an I/O thread.
    let verification = tokio::task::spawn_blocking(move || {
        checksum::verify_completion(&owned_headers, &listed_parts, &assembly)
            .map(|checksum| (assembly, checksum))
    });
    let (assembly, checksum) = verification.await.map_err(S3Error::internal_error)??;
    let attributes = ObjectAttributes {
        checksum,
        ..assembly.upload.attributes.clone()
    };
    let commit = gateway.objects().complete_upload(
        &assembly,
        etag,
        attributes,
        requires_absent_key(headers),
    );
    check_commit(headers, commit.await)
}

fn parse_part_list(document: &[u8]) -> DeResult<Vec<ListedPart>> {
    let mut parser = Deserializer::new(document);
    let mut parts = Vec::new();
    parser.named_element("CompleteMultipartUpload", |parser| {
        parser.for_each_element(|parser, name| match name {
            b"Part" => parser.content().map(|part| parts.push(part)),
            _ => Err(DeError::UnexpectedTagName),
        })
    })?;
    parser.expect_eof()?;
    if parts.is_empty() {
        return Err(DeError::MissingField);
    }
    Ok(parts)
}

impl<'xml> DeserializeContent<'xml> for ListedPart {
    fn deserialize_content(parser: &mut Deserializer<'xml>) -> DeResult<Self> {
        let (mut number, mut etag, mut checksums) = (None, None, Vec::new());
        parser.for_each_element(|parser, name| {
            match name {
                b"PartNumber" if number.is_none() => number = Some(parser.content::<i32>()?),
                b"ETag" if etag.is_none() => etag = Some(parser.content::<dto::ETag>()?),
                _ => {
                    let algorithm = name
                        .strip_prefix(b"Checksum")
                        .ok_or(DeError::UnexpectedTagName)?;
                    checksums.push(Checksum {
                        algorithm: String::from_utf8_lossy(algorithm).into_owned(),
                        value: parser.content()?,
                    });
                }
            }
            Ok(())
        })?;
        let (number, etag) = number.zip(etag).ok_or(DeError::MissingField)?;
        checksums.retain(|checksum| !checksum.value.is_empty());
        Ok(Self {
            number: number.try_into().map_err(|_| DeError::InvalidContent)?,
            etag: etag.value().to_owned(),
            checksums,
        })
    }
}

fn write_result(document: &mut Vec<u8>, manifest: &Manifest) -> SerResult {
    let checksum = checksum::get_object_checksum(manifest);
    let mut writer = Serializer::new(document);
    writer.decl()?;
    writer.element_with_ns("CompleteMultipartUploadResult", XML_NAMESPACE, |writer| {
        writer.content("Bucket", &manifest.bucket)?;
        writer.content("Key", &manifest.key)?;
        writer.content("ETag", &dto::ETag::Strong(manifest.etag.clone()))?;
        writer.content(&format!("Checksum{}", checksum.algorithm), &checksum.value)?;
        writer.content("ChecksumType", checksum::get_checksum_type(&checksum))
    })
}
