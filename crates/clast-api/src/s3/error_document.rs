//! Gives every S3 error a message, the request ID, and the fields that AWS sends with its code.
//!
//! s3s serializes only a code and an optional message, and has no hook for its own errors. So the
//! document is parsed and written again, and a handler's fields reach this step as headers.

use std::fmt::Display;
use std::time::SystemTime;

use clast_gateway::check_bucket_name;
use clast_objects::MAX_KEY_LENGTH;
use http::header::{CONTENT_TYPE, HOST, RANGE};
use http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use s3s::config::S3Config;
use s3s::header::X_AMZ_DATE;
use s3s::xml::{DeResult, Deserializer, SerResult, Serializer};
use s3s::{HttpRequest, HttpResponse, S3Error, S3Result};

use super::error::FIELD_HEADER;
use super::guard::find_signed_headers;
use super::xml_text::escape_document;
use super::{Domains, get_header};
use crate::accounting::update_record;
use crate::query::find_parameter;
use crate::request_id::RequestId;

/// A default nginx refuses response headers of more than 4 KiB.
const MAX_HEADER_MESSAGE_LENGTH: usize = 1024;
/// The messages of s3s for which AWS has another code, with that code. Each has status 400.
const CORRECTED_CODES: [(&str, &str); 3] = [
    (
        "invalid header: authorization",
        "AuthorizationHeaderMalformed",
    ),
    ("invalid header: x-amz-content-sha256", "InvalidArgument"),
    (
        "missing presigned url v4 fields",
        "AuthorizationQueryParametersError",
    ),
];

/// The parts of a request that an error document can quote.
pub(crate) struct ErrorContext<'a> {
    domains: &'a Domains,
    request_id: RequestId,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
}

impl<'a> ErrorContext<'a> {
    pub(crate) fn new(request: &mut HttpRequest, domains: &'a Domains) -> Self {
        Self {
            domains,
            request_id: RequestId::get_or_assign(request),
            method: request.method().clone(),
            uri: request.uri().clone(),
            headers: request.headers().clone(),
        }
    }

    /// Returns the response for the `result` of an operation.
    pub(crate) fn encode_result(&self, result: S3Result<HttpResponse>) -> HttpResponse {
        let response = result.or_else(S3Error::to_http_response);
        let mut response = response.expect("serializing an error to memory cannot fail");
        self.complete_document(&mut response);
        escape_document(&mut response);
        response
    }

    /// Rewrites the body of `response` if it is an S3 error document.
    fn complete_document(&self, response: &mut HttpResponse) {
        if response.status() < StatusCode::BAD_REQUEST {
            return;
        }
        let Ok(mut error) = ErrorDocument::parse(&response.body().bytes().unwrap_or_default())
        else {
            return;
        };
        if let Some((_, code)) = CORRECTED_CODES
            .iter()
            .find(|(message, _)| *message == error.message)
        {
            error.code = code.to_string();
            *response.status_mut() = StatusCode::BAD_REQUEST;
        }
        let headers = response.headers_mut();
        for field in headers.get_all(FIELD_HEADER) {
            error
                .fields
                .extend(form_urlencoded::parse(field.as_bytes()).into_owned());
        }
        headers.remove(FIELD_HEADER);
        self.add_request_details(&mut error);
        update_record(|record| record.set_error_code(&error.code));
        error.add_field("Resource", self.uri.path());
        error.add_field("RequestId", self.request_id);
        if error.code == "InternalError" {
            tracing::error!(request_id = %self.request_id, cause = error.message, "a request failed");
        }

        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        if self.method == Method::HEAD {
            headers.insert("x-amz-error-code", encode_header_text(&error.code));
            headers.insert("x-amz-error-message", encode_header_text(&error.message));
        }
        let mut document = Vec::new();
        error
            .serialize(&mut document)
            .expect("serializing to memory cannot fail");
        *response.body_mut() = document.into();
    }

    /// Adds the fields that follow from the request, and the message if s3s gave none.
    fn add_request_details(&self, error: &mut ErrorDocument) {
        let find_parameter = |name| find_parameter(&self.uri, name);
        let server_time = humantime::format_rfc3339_seconds(SystemTime::now());
        let (bucket, key) = self.domains.split_address(&self.headers, &self.uri);
        match error.code.as_str() {
            "AccessDenied" if error.message == "Request has expired" => {
                error.add_field("ServerTime", server_time);
            }
            "InvalidBucketName" => error.add_field("BucketName", &bucket),
            "InvalidRange" => {
                error.add_field(
                    "RangeRequested",
                    get_header(&self.headers, RANGE).unwrap_or_default(),
                );
            }
            "InvalidPart" | "InvalidPartOrder" | "NoSuchUpload" => {
                error.add_field("UploadId", find_parameter("uploadId").unwrap_or_default());
            }
            "KeyTooLongError" => {
                error.add_field("Size", key.len());
                error.add_field("MaxSizeAllowed", MAX_KEY_LENGTH);
            }
            "MethodNotAllowed" => {
                error.add_field("Method", &self.method);
                error.add_field(
                    "ResourceType",
                    if key.is_empty() { "BUCKET" } else { "OBJECT" },
                );
            }
            "RequestTimeTooSkewed" => {
                let header_time = get_header(&self.headers, X_AMZ_DATE).unwrap_or_default();
                let request_time = find_parameter("X-Amz-Date").unwrap_or(header_time.into());
                let max_skew_seconds = S3Config::default().presigned_url_max_skew_time_secs;
                error.message = format!(
                    "the request time {request_time} is more than {max_skew_seconds} s from the \
                     gateway's time {server_time}; check the client's clock"
                );
                error.add_field("RequestTime", request_time);
                error.add_field("ServerTime", server_time);
                error.add_field("MaxAllowedSkewMilliseconds", 1000 * max_skew_seconds);
            }
            _ => {}
        }
        if error.message.is_empty() {
            error.message = self.explain_code(&error.code, &bucket, &key);
        }
    }

    fn explain_code(&self, code: &str, bucket: &str, key: &str) -> String {
        match (code, check_bucket_name(bucket)) {
            ("InvalidBucketName", Err(cause)) => cause.to_string(),
            ("IncompleteBody", _) => "the body is shorter than Content-Length".into(),
            ("InternalError", _) => {
                "the gateway could not read the request or encode the response".into()
            }
            ("InvalidURI", _) => "the path or query string is not percent-encoded UTF-8".into(),
            ("KeyTooLongError", _) => format!(
                "the key has {} bytes; the limit is {MAX_KEY_LENGTH}",
                key.len()
            ),
            ("MalformedXML", _) => {
                "the body is not well-formed XML in the schema of the operation".into()
            }
            ("MissingContentLength", _) => "Content-Length is required".into(),
            ("MissingRequestBodyError", _) => "the operation needs an XML body".into(),
            ("SignatureDoesNotMatch", _) => self.explain_signature_mismatch(),
            _ => format!("{} {} failed with {code}", self.method, self.uri.path()),
        }
    }

    fn explain_signature_mismatch(&self) -> String {
        let Some(signed_headers) = find_signed_headers(&self.headers, &self.uri) else {
            return "the signature does not match: the secret key is wrong, or the method, path, \
                    Content-Type or an x-amz-* field was changed after signing"
                .into();
        };
        let is_absent = |name: &&str| !self.headers.contains_key(*name);
        if let Some(name) = signed_headers.split(';').find(is_absent) {
            return format!(
                "the signature does not match: the signed header {name:?} is absent, so a proxy \
                 has probably removed it"
            );
        }
        format!(
            "the signature does not match: the secret key is wrong, or the request was changed after \
             signing. The gateway received Host {:?}. If the client used another, a proxy has \
             replaced it (nginx needs `proxy_set_header Host $http_host`)",
            get_header(&self.headers, HOST).unwrap_or_default()
        )
    }
}

#[derive(Default)]
struct ErrorDocument {
    code: String,
    message: String,
    fields: Vec<(String, String)>,
}

impl ErrorDocument {
    fn parse(document: &[u8]) -> DeResult<Self> {
        let mut error = Self::default();
        Deserializer::new(document).named_element("Error", |parser| {
            parser.for_each_element(|parser, name| {
                let text: String = parser.content()?;
                match name {
                    b"Code" => error.code = text,
                    b"Message" => error.message = text,
                    _ => {}
                }
                Ok(())
            })
        })?;
        Ok(error)
    }

    fn add_field(&mut self, name: &str, value: impl Display) {
        self.fields.push((name.to_owned(), value.to_string()));
    }

    fn serialize(&self, document: &mut Vec<u8>) -> SerResult {
        let mut writer = Serializer::new(document);
        writer.decl()?;
        writer.element("Error", |writer| {
            writer.content("Code", &self.code)?;
            writer.content("Message", &self.message)?;
            (self.fields.iter()).try_for_each(|(name, value)| writer.content(name, value))
        })
    }
}

/// Returns the start of `text`, with `?` for each character that is not printable ASCII.
fn encode_header_text(text: &str) -> HeaderValue {
    let mut text = text.replace(|character| !matches!(character, ' '..='~'), "?");
    text.truncate(MAX_HEADER_MESSAGE_LENGTH);
    text.try_into().expect("the text is printable ASCII")
}
