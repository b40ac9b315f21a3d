//! Registration of metrics.

use prometheus_client::registry::{Metric, Registry};

pub trait AddMetric {
    /// Registers a new counter or gauge, and returns its handle.
    fn add_metric<M: Metric + Clone + Default>(&mut self, name: &str, help: &str) -> M;
}

impl AddMetric for Registry {
    fn add_metric<M: Metric + Clone + Default>(&mut self, name: &str, help: &str) -> M {
        let metric = M::default();
        self.register(name, help, metric.clone());
        metric
    }
}
