//! Reports on this node to operators: its load, and its metrics in Prometheus's text format.
//!
//! Levels are read from their owners at the moment that they are asked for, so they are never stale, and cost nothing
//! while nobody looks.

use std::sync::Arc;

use firstlight_compute::runs::{Purpose, RunStore, Usage};
use firstlight_model::JobId;
use firstlight_model::progress::{Held, Load};
use firstlight_protocol::Class;
use firstlight_storage::objects;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::cluster::catalog::Catalog;
use crate::cluster::health::HealthMonitor;
use crate::cluster::membership::Membership;
use crate::cluster::versions::BUILD;
use crate::coordinator::CoordinatorRegistry;
use crate::metrics::Metrics;
use crate::scheduler::Pool;
use crate::worker::Workers;

/// Reads the state of this node's parts. It changes none of them.
pub(crate) struct Monitor {
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) pool: Pool,
    pub(crate) run_store: RunStore,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) coordinators: Arc<CoordinatorRegistry>,
    pub(crate) workers: Arc<Workers>,
    pub(crate) draining: CancellationToken,
}

impl Monitor {
    /// This node's load, and the memory and disk that it holds for `job`.
    pub(crate) fn load(&self, job: JobId) -> (Load, Held) {
        let load = Load {
            busy_threads: self.pool.busy_threads() as u32,
            jobs_coordinated: self.coordinators.count() as u32,
            jobs_working: self.workers.count() as u32,
            chunks_mapped: self.metrics.chunks_mapped.get(),
            held: total(&Purpose::ALL.map(|purpose| self.run_store.usage(purpose))),
        };
        (load, total(&self.workers.get(job).map(|worker| worker.usage()).unwrap_or_default()))
    }

    /// The body of `GET /metrics`. `ingest_bytes` is the size of the batches that the server is taking in.
    pub(crate) fn render_metrics(&self, ingest_bytes: usize) -> String {
        let mut registry = Registry::with_prefix("firstlight");
        self.metrics.register(&mut registry);
        self.register_storage_counters(&mut registry);
        register_gates(&mut registry);
        self.register_levels(&mut registry, ingest_bytes);
        self.register_state_bytes(&mut registry);
        self.register_compute_time(&mut registry);
        let build = Info::new([("version", env!("CARGO_PKG_VERSION")), ("build", BUILD)]);
        registry.register("build", "What this node runs", build);

        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }

    fn register_storage_counters(&self, registry: &mut Registry) {
        let cache = &self.catalog.cache;
        for (name, help, count) in [
            ("spilled_bytes", "Bytes written to spills", self.run_store.spilled_bytes()),
            ("evicted_runs", "Retained runs that were dropped for lack of disk", self.run_store.evicted_runs()),
            ("cache_read_bytes", "Bytes of tables that were read from the cache", cache.read_bytes()),
            ("cache_fetched_bytes", "Bytes that were fetched from stores into the cache", cache.fetched_bytes()),
            ("memo_hits", "Chunks whose output an earlier job had left", self.catalog.memos().hits()),
            ("memo_misses", "Chunks whose output was looked for, and not found", self.catalog.memos().misses()),
            ("decoded_hits", "Columns of blocks that were found decoded", self.catalog.decoded().hits()),
            ("decoded_misses", "Columns of blocks that had to be decoded", self.catalog.decoded().misses()),
        ] {
            registry.register(name, help, ConstCounter::new(count));
        }
    }

    fn register_levels(&self, registry: &mut Registry, ingest_bytes: usize) {
        let health = self.health.current();
        let is_leaving = self.draining.is_cancelled() || self.membership.is_leaving();
        for (name, help, level) in [
            (
                "nodes",
                "Members of the cluster, as this node sees it",
                self.membership.members().of_all_builds().count(),
            ),
            ("suspected_nodes", "Nodes that do not answer this one", health.suspects().count()),
            ("slowdown", "Elapsed over processor time in recent work", health.own_vitals().slowdown as usize),
            ("timeout_stretch", "What load multiplies timeouts by", health.stretch(self.membership.id()) as usize),
            ("draining", "Whether this node is leaving", usize::from(is_leaving)),
            ("threads", "Compute threads", self.pool.threads()),
            ("busy_threads", "Compute threads that are at work", self.pool.busy_threads()),
            ("jobs_coordinated", "Jobs that this node now coordinates", self.coordinators.count()),
            ("jobs_working", "Jobs that this node now has a worker in", self.workers.count()),
            ("jobs_unwatched", "Queries here that nobody watches, which go last", self.pool.unwatched_jobs()),
            ("heap_bytes", "Memory that is allocated and not freed", firstlight_compute::budget::heap_bytes() as usize),
            ("decoded_bytes", "Tables' columns that are held decoded", self.catalog.decoded().bytes() as usize),
            ("memo_bytes", "Chunks' output that is kept for later jobs", self.catalog.memos().bytes() as usize),
            ("ingest_bytes", "Memory held by batches that are being taken in", ingest_bytes),
            ("cache_bytes", "How much of the disk the cache takes", self.catalog.cache.bytes() as usize),
        ] {
            registry.register(name, help, ConstGauge::new(level as i64));
        }
        let delay = ConstGauge::new(self.coordinators.worst_delay().as_secs_f64());
        registry.register("refresh_delay_seconds", "How overdue the latest of this node's jobs is", delay);
        // Any token may read the metrics, so no job is named.
        let lag = ConstGauge::new(self.coordinators.worst_lag().as_secs_f64());
        registry.register("query_lag_seconds", "How far the slowest continuous job here is behind its stream", lag);
    }

    fn register_compute_time(&self, registry: &mut Registry) {
        let seconds = Family::<[(&str, String); 1], Counter<f64>>::default();
        for class in Class::ALL {
            let labels = [("class", format!("{class:?}").to_lowercase())];
            seconds.get_or_create(&labels).inc_by(self.pool.served(class).as_secs_f64());
        }
        registry.register("compute_seconds", "Time of the compute threads, by the kind of work", seconds);
    }

    fn register_state_bytes(&self, registry: &mut Registry) {
        let state = Family::<[(&str, String); 2], Gauge>::default();
        for purpose in Purpose::ALL {
            let usage = self.run_store.usage(purpose);
            for (place, bytes) in [("memory", usage.memory_bytes), ("disk", usage.disk_bytes)] {
                let labels = [("purpose", format!("{purpose:?}").to_lowercase()), ("place", place.to_owned())];
                state.get_or_create(&labels).set(bytes as i64);
            }
        }
        registry.register("state_bytes", "Jobs' state that this node holds", state);
    }
}

/// The gates before object stores. If this node uses several, they are added up.
fn register_gates(registry: &mut Registry) {
    let gates = objects::gate_statistics();
    let attempts = ConstCounter::new(gates.iter().map(|gate| gate.attempts).sum::<u64>());
    registry.register("store_requests", "Requests sent to object stores, repeats included", attempts);
    let repeats = ConstCounter::new(gates.iter().map(|gate| gate.repeats).sum::<u64>());
    registry.register("store_repeats", "Retries and hedges sent to object stores", repeats);
    let waiting = ConstGauge::new(gates.iter().map(|gate| gate.waiting as i64).sum::<i64>());
    registry.register("store_requests_waiting", "Requests that are held back from object stores", waiting);
    let limit = ConstGauge::new(gates.iter().map(|gate| gate.limit).sum::<f64>());
    registry.register("store_request_limit", "How many requests to object stores may be in flight", limit);
}

fn total(usages: &[Usage]) -> Held {
    Held {
        memory_bytes: usages.iter().map(|usage| usage.memory_bytes).sum(),
        spilled_bytes: usages.iter().map(|usage| usage.disk_bytes).sum(),
    }
}
