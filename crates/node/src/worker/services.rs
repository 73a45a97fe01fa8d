//! The handles that workers are given on the rest of their node. They can reach nothing else.

use std::sync::Arc;

use firstlight_compute::runs::RunStore;
use firstlight_transport::Exchange;

use super::awaited_samples::AwaitedSamples;
use super::reports::ReportOutbox;
use super::shared_scans::SharedScans;
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::MonotonicClock;
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::jobs::job::Jobs;
use crate::jobs::loader::ProgramLoader;
use crate::metrics::Metrics;
use crate::scheduler::Pool;

/// The node's services that its workers use.
pub(crate) struct WorkerServices {
    pub(crate) clock: MonotonicClock,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) exchange: Exchange,
    pub(crate) reports: ReportOutbox,
    pub(crate) membership: Membership,
    /// Has this node's vitals, which travel with workers' reports.
    pub(crate) health: Arc<HealthMonitor>,
    /// Says whether a job has been halted or has ended, and holds checkpoints.
    pub(crate) records: Arc<JobRecords>,
    /// Owns the cache of decoded blocks, which must shrink as jobs' state grows.
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) loader: ProgramLoader,
    /// The compute threads for queries. Users' programs run on a separate pool, which the loader has.
    pub(crate) pool: Pool,
    pub(crate) run_store: RunStore,
    pub(crate) shared_scans: Arc<SharedScans>,
    pub(crate) awaited_samples: AwaitedSamples,
}
