//! Path-style and virtual-host addresses.

use std::net::IpAddr;
use std::sync::Arc;

use http::header::HOST;
use http::{HeaderMap, Uri};
use percent_encoding::percent_decode_str;
use s3s::S3Result;
use s3s::host::{S3Host, VirtualHost};
use s3s::path::{check_bucket_name, parse_virtual_hosted_style};

use super::get_header;

/// The domains whose subdomains name buckets. A request for any other host is path-style, whereas
/// the parsers of s3s would take that host for a bucket.
#[derive(Clone)]
pub(crate) struct Domains(Arc<[String]>);

impl Domains {
    pub(crate) fn new(domains: &[String]) -> Self {
        Self(
            domains
                .iter()
                .map(|domain| normalize_host(domain))
                .collect(),
        )
    }

    /// Returns whether the host names a bucket, in which case the whole path is a key.
    pub(crate) fn is_virtual_host(&self, headers: &HeaderMap) -> bool {
        get_header(headers, HOST).is_some_and(|host| self.find_bucket(host).is_some())
    }

    /// Returns the bucket and key of a request for an object.
    pub(super) fn find_object(&self, headers: &HeaderMap, uri: &Uri) -> Option<(String, String)> {
        let bucket = get_header(headers, HOST).and_then(|host| self.find_bucket(host));
        let path = percent_decode_str(uri.path()).decode_utf8().ok()?;
        let path = parse_virtual_hosted_style(bucket.as_deref(), &path).ok()?;
        path.as_object()
            .map(|(bucket, key)| (bucket.to_owned(), key.to_owned()))
    }

    /// Returns the bucket and key of any request. They may be empty or invalid.
    pub(super) fn split_address(&self, headers: &HeaderMap, uri: &Uri) -> (String, String) {
        let path = percent_decode_str(uri.path()).decode_utf8_lossy();
        let path = path.strip_prefix('/').unwrap_or(&path);
        if let Some(bucket) = get_header(headers, HOST).and_then(|host| self.find_bucket(host)) {
            return (bucket, path.to_owned());
        }
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        (bucket.to_owned(), key.to_owned())
    }

    /// Returns the buckets that the host would name if one of its parent domains were configured. There
    /// are none if the configured domains cover it.
    pub(super) fn list_possible_buckets(&self, headers: &HeaderMap) -> Vec<String> {
        let host = normalize_host(get_header(headers, HOST).unwrap_or_default());
        if self.0.contains(&host)
            || self.find_bucket(&host).is_some()
            || host.parse::<IpAddr>().is_ok()
        {
            return Vec::new();
        }
        let prefixes = host.match_indices('.').map(|(index, _)| &host[..index]);
        let names = prefixes.filter(|prefix| check_bucket_name(prefix));
        names.map(str::to_owned).collect()
    }

    pub(super) fn find_bucket(&self, host: &str) -> Option<String> {
        let host = normalize_host(host);
        let prefixes = self
            .0
            .iter()
            .filter_map(|domain| host.strip_suffix(domain)?.strip_suffix('.'));
        // The longest domain wins.
        let bucket = prefixes.min_by_key(|prefix| prefix.len())?;
        (!self.0.contains(&host)).then(|| bucket.to_owned())
    }
}

impl S3Host for Domains {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.find_bucket(host) {
            Some(bucket) => VirtualHost::new(host).with_bucket(bucket),
            None => VirtualHost::new(host),
        })
    }
}

/// A value of `domains` that no host can match.
#[derive(Debug, thiserror::Error)]
#[error("expected a domain such as s3.example.org, without a scheme, a path or `*.`")]
pub struct InvalidDomain;

/// Checks a value of `domains`. With one that matches no host, virtual-host requests would be taken
/// for other, path-style operations.
pub fn parse_domain(text: &str) -> Result<String, InvalidDomain> {
    let text = text.trim();
    let (name, port) = text.split_once(':').unwrap_or((text, "0"));
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    let is_valid = name.bytes().all(is_allowed) && port.parse::<u16>().is_ok();
    is_valid.then(|| text.to_owned()).ok_or(InvalidDomain)
}

/// Removes the port and outer dots, and converts to lower case.
fn normalize_host(host: &str) -> String {
    let name = host.split_once(':').map_or(host, |(name, _port)| name);
    name.trim().trim_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_subdomain_of_a_configured_domain_names_a_bucket() {
        let domains = Domains::new(&["Example.test".into(), "s3.example.test:9000".into()]);
        for (host, expected) in [
            ("data.s3.example.test:9000", Some("data")),
            ("A.b.EXAMPLE.test.", Some("a.b")),
            ("s3.example.test", None),
            ("data.otherexample.test", None),
            ("[::1]:9000", None),
        ] {
            assert_eq!(domains.find_bucket(host).as_deref(), expected, "{host}");
        }
    }
}
