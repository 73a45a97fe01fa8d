//! What `GET /metrics` reports.

use firstlight_compute::runs::Purpose;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::{counter::ConstCounter, gauge::Gauge};
use prometheus_client::registry::Registry;

use crate::node::Context;

/// Counts of what has happened. Levels are read from their owners when they are asked for.
#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) jobs_submitted: Counter,
    pub(crate) jobs_adopted: Counter,
    pub(crate) estimates: Counter,
    pub(crate) ledger_writes: Counter,
    pub(crate) chunks_mapped: Counter,
    pub(crate) shuffle_bytes: Counter,
    pub(crate) checkpoint_bytes: Counter,
}

/// The node's metrics, in Prometheus's text format.
pub(crate) fn render(context: &Context) -> String {
    let Context { metrics, space, .. } = context;
    let mut registry = Registry::with_prefix("firstlight");
    for (name, help, count) in [
        ("jobs_submitted", "Jobs that were submitted to this node", metrics.jobs_submitted.get()),
        ("jobs_adopted", "Jobs that this node took over from another", metrics.jobs_adopted.get()),
        ("estimates", "Estimates that this node's coordinators showed", metrics.estimates.get()),
        ("ledger_writes", "Ledgers that this node's coordinators stored", metrics.ledger_writes.get()),
        ("chunks_mapped", "Chunks mapped here, reruns included", metrics.chunks_mapped.get()),
        ("shuffle_bytes", "Bytes given to reducers, resends included", metrics.shuffle_bytes.get()),
        ("checkpoint_bytes", "Bytes written to checkpoints", metrics.checkpoint_bytes.get()),
        ("spilled_bytes", "Bytes written to spills", space.spilled_bytes()),
        ("evicted_runs", "Kept runs that were dropped for lack of disk", space.evicted_runs()),
        ("cache_read_bytes", "Bytes of tables that were read from the cache", context.catalog.cache.read_bytes()),
        ("cache_fetched_bytes", "Bytes that were brought from stores to it", context.catalog.cache.fetched_bytes()),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
    for (name, help, level) in [
        ("nodes", "Members of the cluster, as this node sees it", context.membership.members().iter().count()),
        ("jobs_coordinated", "Jobs that this node now coordinates", context.coordinations.count()),
        ("jobs_working", "Jobs that this node now has a worker in", context.workers.count()),
        ("decoded_bytes", "Tables' columns that are held decoded", context.catalog.decoded().bytes() as usize),
        ("cache_bytes", "How much of the disk the cache takes", context.catalog.cache.bytes() as usize),
    ] {
        registry.register(name, help, ConstGauge::new(level as i64));
    }

    let state = Family::<[(&str, String); 2], Gauge>::default();
    for purpose in Purpose::ALL {
        let usage = space.usage(purpose);
        for (place, bytes) in [("memory", usage.memory_bytes), ("disk", usage.disk_bytes)] {
            let labels = [("purpose", format!("{purpose:?}").to_lowercase()), ("place", place.to_owned())];
            state.get_or_create(&labels).set(bytes as i64);
        }
    }
    registry.register("state_bytes", "Jobs' state that this node holds", state);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
