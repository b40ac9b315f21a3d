//! The status page and the Prometheus endpoints. The caller authenticates the requests.

use clast_gateway::Gateway;
use http::HeaderValue;
use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use s3s::{Body, HttpResponse};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The page may load only its own files, and may not parse any string as markup.
const PAGE_POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const SCRIPTS: &[(&str, &str)] = &[
    ("/dom.js", include_str!("dom.js")),
    ("/format.js", include_str!("format.js")),
    ("/nodes.js", include_str!("nodes.js")),
    ("/panels.js", include_str!("panels.js")),
    ("/plots.js", include_str!("plots.js")),
    ("/status.js", include_str!("status.js")),
];

/// Returns the resource at `path`, if there is one.
pub(crate) async fn get_resource(gateway: &Gateway, path: &str) -> Option<HttpResponse> {
    let (content_type, body): (_, String) = match path {
        "/" => (
            "text/html; charset=utf-8",
            include_str!("status.html").into(),
        ),
        "/status.css" => ("text/css; charset=utf-8", include_str!("status.css").into()),
        "/status.json" => {
            let status = gateway.status().get_status().await;
            let document = serde_json::json!({
                "status": status,
                "activity": gateway.status().list_activity(),
                "traffic": gateway.status().list_traffic(),
            });
            ("application/json", document.to_string())
        }
        "/metrics" => (OPEN_METRICS, gateway.status().encode_metrics().await),
        "/metrics/gateway" => (OPEN_METRICS, gateway.status().encode_gateway_metrics()),
        "/metrics/nodes" => (OPEN_METRICS, gateway.status().encode_node_metrics().await),
        _ if let Some(name) = path.strip_prefix("/disks/") => {
            let name = percent_encoding::percent_decode_str(name).decode_utf8_lossy();
            let disks = gateway.disks().list_disks(Some(&name)).await.ok()?;
            ("application/json", serde_json::json!(disks).to_string())
        }
        _ => {
            let &(_, script) = SCRIPTS.iter().find(|(name, _)| *name == path)?;
            ("text/javascript; charset=utf-8", script.into())
        }
    };
    let headers = [
        (CONTENT_TYPE, content_type),
        (CONTENT_SECURITY_POLICY, PAGE_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    let mut response = HttpResponse::new(Body::from(body));
    (response.headers_mut())
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    Some(response)
}
