//! The metrics of the sinks that this node runs.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

type BySink<Metric> = Family<[(&'static str, String); 1], Metric>;

#[derive(Default)]
pub(crate) struct SinkMetrics {
    windows: BySink<Counter>,
    failing: BySink<Gauge>,
}

impl SinkMetrics {
    pub(crate) fn count_sent(&self, sink: &str, windows: usize) {
        self.windows.get_or_create(&[("sink", sink.into())]).inc_by(windows as u64);
    }

    pub(crate) fn set_failing(&self, sink: &str, is_failing: bool) {
        self.failing.get_or_create(&[("sink", sink.into())]).set(is_failing.into());
    }

    /// Removes the series of a sink that has been dropped, or has moved to another node.
    pub(crate) fn remove(&self, sink: &str) {
        self.windows.remove(&[("sink", sink.into())]);
        self.failing.remove(&[("sink", sink.into())]);
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("sink");
        registry.register("windows", "Windows that sinks have sent from here", self.windows.clone());
        // An alert can be checked against a node that has no sink, which shows a zero with an empty label.
        self.set_failing("", false);
        registry.register("failing", "Whether a sink's last attempt here failed", self.failing.clone());
    }
}
