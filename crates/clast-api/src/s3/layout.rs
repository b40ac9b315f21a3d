//! `GET /BUCKET/KEY?layout`: the gateways from which a client can read without traffic between sites.

use std::collections::BTreeMap;
use std::str::FromStr;

use clast_client::{FileLayout, SiteRange, normalize_endpoint};
use clast_gateway::Gateway;
use clast_metadata::ClusterView;
use clast_planner::SiteId;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue};
use s3s::{Body, S3Request, S3Response, S3Result, dto};

use super::attributes::get_modification_time;
use super::lookup::{check_version, require_manifest_and_status};

/// `SITE=URL`: an address at which clients reach gateways of that site.
///
/// It comes only from this gateway's configuration, because the nodes that host the metadata must not
/// be able to direct a client to a server of their choice.
#[derive(Clone, Debug)]
pub struct SiteEndpoint {
    site: String,
    url: String,
}

/// The text is not a [`SiteEndpoint`].
#[derive(Debug, thiserror::Error)]
#[error("expected SITE=http://HOST[:PORT] or SITE=https://HOST[:PORT]")]
pub struct InvalidSiteEndpoint;

impl FromStr for SiteEndpoint {
    type Err = InvalidSiteEndpoint;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (site, url) = (text.split_once('='))
            .filter(|(site, url)| !site.trim().is_empty() && !url.contains('@'))
            .ok_or(InvalidSiteEndpoint)?;
        Ok(Self {
            site: site.trim().to_owned(),
            url: normalize_endpoint(url).ok_or(InvalidSiteEndpoint)?,
        })
    }
}

/// Returns the name and the endpoints of each site that has any, and a running gateway.
fn list_sites<'a>(
    view: &ClusterView,
    endpoints: &'a [SiteEndpoint],
) -> BTreeMap<SiteId, (&'a str, Vec<String>)> {
    let mut sites = BTreeMap::<_, (_, Vec<_>)>::new();
    for endpoint in endpoints {
        let gateway = view.gateways().find(|gateway| {
            (gateway.is_live && !gateway.is_stopping)
                && view.topology().get_site_name(gateway.site) == Some(&endpoint.site)
        });
        if let Some(gateway) = gateway {
            let entry = (sites.entry(gateway.site)).or_insert((&*endpoint.site, Vec::new()));
            entry.1.push(endpoint.url.clone());
        }
    }
    sites
}

pub(super) async fn get_layout(
    gateway: &Gateway,
    endpoints: &[SiteEndpoint],
    request: S3Request<dto::GetObjectInput>,
) -> S3Result<S3Response<dto::GetObjectOutput>> {
    let input = &request.input;
    let (manifest, status) =
        require_manifest_and_status(gateway, &input.bucket, &input.key).await?;
    check_version(input.version_id.as_deref())?;
    let sites = list_sites(&gateway.get_view(), endpoints);
    let ranges = match sites.is_empty() {
        true => Vec::new(),
        false => gateway.reader().locate_ranges(&manifest.stripes),
    };
    let ranges = ranges.into_iter().filter_map(|(range, site)| {
        Some(SiteRange {
            start: range.start,
            end: range.end,
            site: sites.get(&site)?.0.to_owned(),
        })
    });
    let modification_time = get_modification_time(manifest.created_at);
    let layout = FileLayout {
        size: manifest.size,
        etag: format!("\"{}\"", manifest.etag),
        last_modified: humantime::format_rfc3339(modification_time).to_string(),
        is_excluded: status.is_excluded,
        superseded_by: status.successor.clone(),
        ranges: ranges.collect(),
        endpoints: (sites.into_values())
            .map(|(name, urls)| (name.to_owned(), urls))
            .collect(),
    };
    let body = serde_json::to_vec(&layout).expect("a layout has only string keys");
    let output = dto::GetObjectOutput {
        content_length: Some(body.len() as i64),
        body: Some(Body::from(body).into()),
        ..Default::default()
    };
    let headers = HeaderMap::from_iter([
        (CONTENT_TYPE, HeaderValue::from_static("application/json")),
        (CACHE_CONTROL, HeaderValue::from_static("no-store")),
    ]);
    Ok(S3Response::with_headers(output, headers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn site_endpoint_needs_a_site_and_a_plain_origin() {
        let endpoint = SiteEndpoint::from_str(" North = HTTPS://North.test:9000/ ").unwrap();
        assert_eq!(endpoint.site, "North");
        assert_eq!(endpoint.url, "https://north.test:9000");
        for text in [
            "https://north.test",
            "=https://north.test",
            "north=north.test",
            "north=ftp://north.test",
            "north=https://north.test/path",
            "north=https://user:password@north.test",
        ] {
            assert!(SiteEndpoint::from_str(text).is_err(), "{text}");
        }
    }
}
