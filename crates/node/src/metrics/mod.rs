//! The counters and histograms that a node's parts add to. `operations::monitor` serves them at `GET /metrics`.

mod sinks;
mod streams;

use firstlight_protocol::Reason;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use self::sinks::SinkMetrics;
use self::streams::StreamMetrics;
use crate::settings::Settings;

/// Counts of what has happened on this node. [`Metrics::register`] says what each one means.
#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) first_estimate_seconds: Timings,
    pub(crate) usable_estimate_seconds: Timings,
    pub(crate) job_state_write_seconds: Timings,
    pub(crate) jobs_ended: Family<[(&'static str, &'static str); 1], Counter>,
    pub(crate) verdicts: Family<[(&'static str, &'static str); 1], Counter>,
    pub(crate) peer_verdicts: Family<[(&'static str, &'static str); 1], Counter>,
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
    pub(crate) chunks_shared: Counter,
    pub(crate) shuffle_bytes: Counter,
    pub(crate) checkpoint_bytes: Counter,
    pub(crate) streams: StreamMetrics,
    pub(crate) sinks: SinkMetrics,
}

/// The bounds include the 10 s and 20 s that are promised, so that an alert on either is exact.
const BUCKETS_SECONDS: [f64; 13] = [0.005, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0, 60.0, 300.0];

/// A histogram of durations, in seconds.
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
        for reason in Reason::ALL {
            metrics.verdicts.get_or_create(&[("reason", reason.name())]).inc_by(0);
        }
        for reason in [Reason::Exited, Reason::LeaseExpired, Reason::Silent, Reason::Starved] {
            metrics.peer_verdicts.get_or_create(&[("reason", reason.name())]).inc_by(0);
        }
        metrics
    }

    /// Adds these metrics, as they are now, to a registry that is about to be rendered.
    pub(crate) fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("jobs_submitted", "Jobs that were submitted to this node", &self.jobs_submitted),
            ("jobs_taken_over", "Jobs that this node took over from another", &self.jobs_taken_over),
            ("recoveries", "Times that a job's answers began to wait for a recovery", &self.recoveries),
            ("task_failures", "Tasks that failed here, as for a full or failing disk", &self.task_failures),
            ("jobs_collected", "Old jobs that this node deleted", &self.jobs_collected),
            ("collection_failures", "Garbage collections that failed here", &self.collection_failures),
            ("estimates", "Estimates that this node's coordinators showed", &self.estimates),
            ("windows_saved", "Windows that this node's coordinators made and stored", &self.windows_saved),
            ("job_state_writes", "Job states that this node's coordinators stored", &self.job_state_writes),
            ("chunks_mapped", "Chunks mapped here, reruns included", &self.chunks_mapped),
            ("chunks_shared", "Chunks that were mapped from another job's read", &self.chunks_shared),
            ("shuffle_bytes", "Bytes given to reducers, resends included", &self.shuffle_bytes),
            ("checkpoint_bytes", "Bytes written to checkpoints", &self.checkpoint_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, bytes) in [
            ("memory_budget_bytes", "What --memory allows", self.memory_budget_bytes),
            ("disk_budget_bytes", "What --disk allows", self.disk_budget_bytes),
        ] {
            registry.register(name, help, ConstGauge::new(bytes as i64));
        }
        for (name, help, Timings(histogram)) in [
            ("first_estimate_seconds", "From a submit to its first estimate", &self.first_estimate_seconds),
            ("usable_estimate_seconds", "From a submit to a usable estimate", &self.usable_estimate_seconds),
            ("job_state_write_seconds", "Storing a job state, outages included", &self.job_state_write_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        registry.register("jobs_ended", "Jobs that this node's coordinators ended", self.jobs_ended.clone());
        registry.register("verdicts", "Times that this node's jobs took work from a node", self.verdicts.clone());
        registry.register(
            "peer_verdicts",
            "Times that this node found one dead or starved",
            self.peer_verdicts.clone(),
        );
        self.streams.register(registry);
        self.sinks.register(registry);
    }
}
