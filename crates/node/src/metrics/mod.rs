//! What `GET /metrics` reports.

mod streams;

use firstlight_compute::runs::Purpose;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::metrics::{counter::ConstCounter, gauge::Gauge};
use prometheus_client::registry::Registry;

use self::streams::StreamMetrics;
use crate::Settings;
use crate::cluster::versions::BUILD;
use crate::node::Context;

/// Counts of what has happened. Levels are read from their owners when they are asked for.
#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) first_estimate_seconds: Timings,
    pub(crate) usable_estimate_seconds: Timings,
    pub(crate) job_state_write_seconds: Timings,
    pub(crate) jobs_ended: Family<[(&'static str, &'static str); 1], Counter>,
    pub(crate) recoveries: Counter,
    pub(crate) task_failures: Counter,
    pub(crate) jobs_collected: Counter,
    pub(crate) collection_failures: Counter,
    memory_budget_bytes: u64,
    disk_budget_bytes: u64,
    pub(crate) jobs_submitted: Counter,
    pub(crate) jobs_taken_over: Counter,
    pub(crate) estimates: Counter,
    pub(crate) windows_saved: Counter,
    pub(crate) job_state_writes: Counter,
    pub(crate) chunks_mapped: Counter,
    pub(crate) shuffle_bytes: Counter,
    pub(crate) checkpoint_bytes: Counter,
    pub(crate) streams: StreamMetrics,
}

/// The bounds include the 10 s and 20 s that are promised, so that an alert on either is exact.
const BUCKETS_SECONDS: [f64; 13] = [0.005, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0, 60.0, 300.0];

/// How long something took.
pub(crate) struct Timings(Histogram);

impl Default for Timings {
    fn default() -> Timings {
        Timings(Histogram::new(BUCKETS_SECONDS))
    }
}

impl Timings {
    pub(crate) fn observe(&self, seconds: f64) {
        self.0.observe(seconds);
    }
}

impl Metrics {
    pub(crate) fn new(settings: &Settings) -> Metrics {
        let (memory_budget_bytes, disk_budget_bytes) = (settings.memory.as_u64(), settings.disk.as_u64());
        let metrics = Metrics { memory_budget_bytes, disk_budget_bytes, ..Metrics::default() };
        // A series that first appears with a count of one would show no increase.
        for state in ["finished", "stopped", "failed"] {
            metrics.jobs_ended.get_or_create(&[("state", state)]).inc_by(0);
        }
        metrics
    }
}

/// The node's metrics, in Prometheus's text format.
pub(crate) fn render(context: &Context, ingest_bytes: usize) -> String {
    let Context { metrics, space, .. } = context;
    let mut registry = Registry::with_prefix("firstlight");
    for (name, help, count) in [
        ("jobs_submitted", "Jobs that were submitted to this node", metrics.jobs_submitted.get()),
        ("jobs_taken_over", "Jobs that this node took over from another", metrics.jobs_taken_over.get()),
        ("recoveries", "Times that a job's answers began to wait for a recovery", metrics.recoveries.get()),
        (
            "task_failures",
            "Reports of a role given up here, as for a full or failing disk",
            metrics.task_failures.get(),
        ),
        ("jobs_collected", "Old jobs that this node deleted", metrics.jobs_collected.get()),
        ("collection_failures", "Collections that failed here", metrics.collection_failures.get()),
        ("estimates", "Estimates that this node's coordinators showed", metrics.estimates.get()),
        ("windows_saved", "Windows that this node's coordinators made and stored", metrics.windows_saved.get()),
        ("job_state_writes", "Job states that this node's coordinators stored", metrics.job_state_writes.get()),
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
        ("draining", "Whether this node is leaving", usize::from(context.lifecycle.draining.is_cancelled())),
        ("threads", "Compute threads", context.pool.threads()),
        ("busy_threads", "Compute threads that are at work", context.pool.busy_threads()),
        ("memory_budget_bytes", "What --memory allows", metrics.memory_budget_bytes as usize),
        ("disk_budget_bytes", "What --disk allows", metrics.disk_budget_bytes as usize),
        ("jobs_coordinated", "Jobs that this node now coordinates", context.coordinators.count()),
        ("jobs_working", "Jobs that this node now has a worker in", context.workers.count()),
        ("decoded_bytes", "Tables' columns that are held decoded", context.catalog.decoded().bytes() as usize),
        ("ingest_bytes", "Memory held by batches that are being taken in", ingest_bytes),
        ("cache_bytes", "How much of the disk the cache takes", context.catalog.cache.bytes() as usize),
    ] {
        registry.register(name, help, ConstGauge::new(level as i64));
    }

    for (name, help, Timings(histogram)) in [
        ("first_estimate_seconds", "From a submit to its first estimate", &metrics.first_estimate_seconds),
        ("usable_estimate_seconds", "From a submit to a good estimate", &metrics.usable_estimate_seconds),
        ("job_state_write_seconds", "Storing a job state, outages included", &metrics.job_state_write_seconds),
    ] {
        registry.register(name, help, histogram.clone());
    }
    registry.register("jobs_ended", "Jobs that this node's coordinators ended", metrics.jobs_ended.clone());
    let delay = ConstGauge::new(context.coordinators.worst_delay().as_secs_f64());
    registry.register("refresh_delay_seconds", "How overdue the latest of this node's jobs is", delay);
    registry.register(
        "build",
        "What this node runs",
        Info::new([("version", env!("CARGO_PKG_VERSION")), ("build", BUILD)]),
    );

    let state = Family::<[(&str, String); 2], Gauge>::default();
    for purpose in Purpose::ALL {
        let usage = space.usage(purpose);
        for (place, bytes) in [("memory", usage.memory_bytes), ("disk", usage.disk_bytes)] {
            let labels = [("purpose", format!("{purpose:?}").to_lowercase()), ("place", place.to_owned())];
            state.get_or_create(&labels).set(bytes as i64);
        }
    }
    registry.register("state_bytes", "Jobs' state that this node holds", state);

    metrics.streams.register(&mut registry);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
