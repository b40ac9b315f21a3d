//! Request metrics of the S3 and FDSN services.

use std::time::Duration;

use http::{Method, StatusCode};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

/// Other methods share one label value, so that clients cannot create time series.
const S3_METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    method: &'static str,
    status: u16,
}

pub(crate) struct HttpMetrics {
    durations: Family<RequestLabels, Histogram>,
}

impl HttpMetrics {
    pub(crate) fn register(registry: &mut Registry, service: &str) -> Self {
        let durations: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 16)));
        registry.register_with_unit(
            format!("{service}_request_duration"),
            "Time from the request headers to the response headers",
            Unit::Seconds,
            durations.clone(),
        );
        Self { durations }
    }

    pub(crate) fn record_request(&self, method: &Method, status: StatusCode, duration: Duration) {
        let labels = RequestLabels {
            method: S3_METHODS
                .into_iter()
                .find(|name| method == name)
                .unwrap_or("OTHER"),
            status: status.as_u16(),
        };
        self.durations
            .get_or_create(&labels)
            .observe(duration.as_secs_f64());
    }
}
