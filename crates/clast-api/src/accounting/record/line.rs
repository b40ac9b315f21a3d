//! The line of a request in the access log.

use std::fmt::Display;
use std::io;
use std::io::Write;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use clast_waveform::RecordSource;
use serde::{Serialize, Serializer};

use super::{RequestRecord, RequestStart, Service};

#[derive(Serialize)]
struct Line<'a> {
    time: DisplayText<humantime::Rfc3339Timestamp>,
    request_id: DisplayText<crate::request_id::RequestId>,
    client: IpAddr,
    forwarded_for: Option<&'a str>,
    user_agent: Option<&'a str>,
    access_key: Option<&'a str>,
    identity: Option<&'a str>,
    service: Service,
    method: &'a str,
    path: &'a str,
    operation: Option<&'a str>,
    bucket: Option<&'a str>,
    key: Option<&'a str>,
    range: Option<&'a str>,
    networks: &'a [RecordSource],
    status: Option<u16>,
    error: Option<&'a str>,
    is_complete: bool,
    sent_bytes: u64,
    written_bytes: u64,
    authentication_us: Option<u64>,
    headers_us: Option<u64>,
    storage_wait_us: u64,
    rate_limit_wait_us: u64,
    total_us: u64,
}

pub(super) fn encode_line(request: &RequestStart, record: &RequestRecord, buffer: &mut Vec<u8>) {
    let RequestRecord { progress, text, .. } = record;
    let [range, user_agent, forwarded_for] = &text.headers;
    let to_microseconds = |duration: Duration| duration.as_micros() as u64;
    let line = Line {
        time: DisplayText(humantime::format_rfc3339_millis(SystemTime::now())),
        request_id: DisplayText(request.id),
        client: record.client,
        forwarded_for: omit_empty(forwarded_for),
        user_agent: omit_empty(user_agent),
        access_key: omit_empty(&text.access_key),
        identity: omit_empty(&record.usage_key.identity),
        service: request.service,
        method: request.method.as_str(),
        path: &text.path,
        operation: omit_empty(&text.operation),
        bucket: omit_empty(&record.usage_key.bucket),
        key: omit_empty(&text.object_key),
        range: omit_empty(range),
        networks: &record.sources,
        status: progress.status.map(u16::from),
        error: omit_empty(&text.error_code),
        is_complete: progress.body_length == Some(progress.sent_bytes),
        sent_bytes: progress.sent_bytes,
        written_bytes: progress.written_bytes,
        authentication_us: progress.authentication_duration.map(to_microseconds),
        headers_us: progress.header_duration.map(to_microseconds),
        storage_wait_us: to_microseconds(progress.storage_wait),
        rate_limit_wait_us: to_microseconds(progress.rate_limit_wait),
        total_us: to_microseconds(request.time.elapsed()),
    };
    line.serialize(&mut serde_json::Serializer::with_formatter(
        &mut *buffer,
        AsciiFormatter,
    ))
    .expect("serializing to memory cannot fail");
    buffer.push(b'\n');
}

fn omit_empty(text: &str) -> Option<&str> {
    (!text.is_empty()).then_some(text)
}

/// Serializes a value as a string, without allocating one.
struct DisplayText<T>(T);

impl<T: Display> Serialize for DisplayText<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// Escapes all but printable ASCII. JSON permits characters, such as U+009B and U+2028, that
/// terminals and line splitters interpret.
struct AsciiFormatter;

impl serde_json::ser::Formatter for AsciiFormatter {
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        writer: &mut W,
        fragment: &str,
    ) -> io::Result<()> {
        if fragment.bytes().all(|byte| byte <= b'~') {
            return writer.write_all(fragment.as_bytes());
        }
        fragment
            .encode_utf16()
            .try_for_each(|unit| match u8::try_from(unit) {
                Ok(byte @ ..=b'~') => writer.write_all(&[byte]),
                _ => write!(writer, "\\u{unit:04x}"),
            })
    }
}
