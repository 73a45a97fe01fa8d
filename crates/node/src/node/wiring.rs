//! Builds each part of a node from just the services that it uses, and starts the parts' background tasks.
//!
//! Invariant: no part is given the [`Wiring`] itself, which is dropped once the node is up. So a part's fields are the
//! whole list of what it can reach, and this file is the whole list of who uses what.

use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::budget::Budget;
use firstlight_compute::runs::RunStore;
use firstlight_storage::meta::Snapshot;
use firstlight_storage::sinks::SinkRecords;
use firstlight_storage::streams::Streams;
use firstlight_transport::{Exchange, Incoming};
use tokio::sync::{Semaphore, mpsc, watch};

use super::drain::{self, Drainer, Newcomers};
use super::router::Router;
use crate::api::{CatalogApi, ClusterApi, ComputeApi, JobsApi, NodeApi, SinksApi, StreamsApi, Tasks};
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::{ClusterClock, MonotonicClock};
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::quarantine::AlarmRecorder;
use crate::cluster::records::{AnswerQuota, JobRecords};
use crate::cluster::rollback::RollbackDetector;
use crate::cluster::store_watch::{SharedStoreCut, StoreWatch};
use crate::coordinator::{self, CoordinatorRegistry, CoordinatorRunner, JobLimits, Takeover, WaitlistDriver};
use crate::jobs::job::Jobs;
use crate::jobs::loader::ProgramLoader;
use crate::jobs::output::Outputs;
use crate::metrics::Metrics;
use crate::operations::follow::Followers;
use crate::operations::garbage::GarbageCollector;
use crate::operations::monitor::Monitor;
use crate::operations::planning::Planner;
use crate::operations::samples::SampleKeeper;
use crate::operations::spreading::Spreader;
use crate::operations::submit::{SubmitCounter, Submitter};
use crate::operations::view_columns::ViewColumns;
use crate::scheduler::Pool;
use crate::sinks::Sinks;
use crate::streams::continuous::ContinuousPlanner;
use crate::streams::freezes::Freezes;
use crate::streams::ingest::Ingest;
use crate::streams::relay::Relays;
use crate::streams::sequencing::Sequencing;
use crate::worker::{AwaitedSamples, ReportOutbox, SharedScans, WorkerServices, Workers};

/// The services from which a node's parts are built.
pub(super) struct Wiring {
    pub(super) lifecycle: Lifecycle,
    pub(super) clock: MonotonicClock,
    pub(super) cluster_clock: ClusterClock,
    pub(super) metrics: Arc<Metrics>,
    pub(super) pool: Pool,
    pub(super) run_store: RunStore,
    pub(super) exchange: Exchange,
    pub(super) membership: Membership,
    pub(super) health: Arc<HealthMonitor>,
    pub(super) catalog: Arc<Catalog>,
    pub(super) streams: Arc<Streams>,
    pub(super) records: Arc<JobRecords>,
    pub(super) sink_records: SinkRecords,
    pub(super) jobs: Arc<Jobs>,
    pub(super) loader: ProgramLoader,
    pub(super) outputs: Outputs,
    pub(super) coordinators: Arc<CoordinatorRegistry>,
    pub(super) rollback_detector: RollbackDetector,
    pub(super) shared_store_cut: SharedStoreCut,
    pub(super) answer_quota: Arc<AnswerQuota>,
    pub(super) inline_result_bytes: u64,
    pub(super) job_limits: JobLimits,
    pub(super) shared_scan_bytes: u64,
}

impl Wiring {
    /// Starts the tasks that watch over the node and its stores, whether or not it has any job.
    pub(super) fn start_upkeep(&self, budget: Budget, retention: Duration) {
        let Wiring { lifecycle, membership, records, rollback_detector, .. } = self;
        let (detector, stopping) = (rollback_detector.clone(), lifecycle.stopping.clone());
        lifecycle.spawn_vital("the watch for a rollback", async move {
            detector.detected().await;
            stopping.cancel();
        });
        lifecycle.spawn_vital("the heartbeat", rollback_detector.clone().send_heartbeats(membership.clone()));

        let alarms = AlarmRecorder { records: records.clone(), budget, node_name: membership.name().to_owned() };
        lifecycle.spawn_vital("the recorder of alarms", alarms.run(lifecycle.clone()));
        lifecycle.spawn_vital("the failure detector", self.health.clone().run(self.pool.clone(), self.metrics.clone()));
        let store_watch = StoreWatch {
            membership: membership.clone(),
            exchange: self.exchange.clone(),
            probe_timeout: self.health.current().timeouts().store_probe,
            shared_store: records.store().address().cloned(),
            shared_store_cut: self.shared_store_cut.clone(),
        };
        lifecycle.spawn_vital("the watch on the stores", store_watch.run());

        let collector = GarbageCollector {
            sinks: self.sink_records.clone(),
            records: records.clone(),
            catalog: self.catalog.clone(),
            streams: self.streams.clone(),
            membership: membership.clone(),
            metrics: self.metrics.clone(),
            cluster_clock: self.cluster_clock.clone(),
            retention,
        };
        lifecycle.spawn_vital("the garbage collector", collector.run());
        lifecycle.spawn_vital(
            "the collector of jobs' leftovers",
            coordinator::collect_job_garbage(membership.clone(), records.clone()),
        );

        self.catalog.relay.on_joined(membership.clone(), self.exchange.clone());
        lifecycle.spawn_vital("the copier of saved names", self.catalog.clone().repeat_failed_copies());
        lifecycle.spawn_vital("the checker of tables", self.catalog.clone().check_periodically(membership.clone()));
        let (catalog, membership, health) = (self.catalog.clone(), membership.clone(), self.health.changes());
        lifecycle.spawn_vital("the preloader of samples", async move { catalog.preload(membership, health).await });
    }

    /// Starts the parts that run jobs and streams. Returns the handles for the server, and the means to drain.
    pub(super) fn start_parts(
        self,
        incoming: mpsc::Receiver<Incoming>,
        stream_listings: watch::Receiver<Snapshot>,
        threads: usize,
    ) -> (NodeApi, Drainer) {
        let newcomers = Newcomers::default();
        self.lifecycle.spawn(newcomers.clone().watch(self.membership.clone()));
        self.lifecycle
            .spawn(drain::await_stored_request(self.membership.clone(), self.lifecycle.drain_request.clone()));
        let workers = self.workers();
        let runner = self.coordinator_runner();
        let monitor = self.monitor(workers.clone());
        let jobs = self.jobs_api(runner.clone(), workers.clone());
        let takeover = self.takeover(runner.clone(), jobs.submitter.clone());
        let router = Router {
            submitter: jobs.submitter.clone(),
            workers: workers.clone(),
            coordinators: self.coordinators.clone(),
            takeover: takeover.clone(),
            waitlist: runner.waitlist.clone(),
            monitor: monitor.clone(),
            index_relay: self.catalog.relay.clone(),
            streams: self.streams.clone(),
            health: self.health.clone(),
            exchange: self.exchange.clone(),
            lifecycle: self.lifecycle.clone(),
        };
        self.lifecycle.spawn_vital("the router", router.run(incoming));
        self.lifecycle.spawn_vital("the waitlist's timer", runner.waitlist.clone().run());
        self.lifecycle.spawn_vital("the workers' timer", workers.clone().tick());
        self.lifecycle.spawn_vital("the watch for orphaned jobs", takeover.take_over_orphans());

        let sample_keeper = SampleKeeper {
            catalog: self.catalog.clone(),
            records: self.records.clone(),
            membership: self.membership.clone(),
            submitter: jobs.submitter.clone(),
        };
        self.lifecycle.spawn_vital("the keeper of samples", sample_keeper.run());

        let sinks = Arc::new(Sinks {
            records: self.sink_records.clone(),
            jobs: self.jobs.clone(),
            followers: jobs.followers.clone(),
            metrics: self.metrics.clone(),
        });
        self.lifecycle.spawn_vital("the placement of sinks", sinks.clone().run());

        let view_columns = Arc::new(ViewColumns::new(jobs.planner.clone()));
        let api = NodeApi {
            sinks: SinksApi(sinks),
            jobs,
            streams: self.start_streams(stream_listings, threads),
            catalog: CatalogApi {
                catalog: self.catalog,
                records: self.records.clone(),
                pool: self.pool.clone(),
                view_columns,
            },
            cluster: ClusterApi {
                membership: self.membership.clone(),
                exchange: self.exchange,
                monitor,
                draining: self.lifecycle.draining.clone(),
                lease_read: Arc::default(),
            },
            compute: ComputeApi { pool: self.pool, records: self.records },
            tasks: Tasks(self.lifecycle),
        };
        (api, Drainer { membership: self.membership, workers, coordinators: self.coordinators, newcomers })
    }

    fn workers(&self) -> Arc<Workers> {
        Arc::new(Workers::new(WorkerServices {
            reports: ReportOutbox::new(self.exchange.clone(), self.health.clone()),
            clock: self.clock,
            lifecycle: self.lifecycle.clone(),
            metrics: self.metrics.clone(),
            exchange: self.exchange.clone(),
            membership: self.membership.clone(),
            health: self.health.clone(),
            records: self.records.clone(),
            catalog: self.catalog.clone(),
            jobs: self.jobs.clone(),
            loader: self.loader.clone(),
            pool: self.pool.clone(),
            run_store: self.run_store.clone(),
            shared_scans: Arc::new(SharedScans::new(self.shared_scan_bytes)),
            awaited_samples: AwaitedSamples::default(),
        }))
    }

    fn coordinator_runner(&self) -> Arc<CoordinatorRunner> {
        let waitlist = Arc::new(WaitlistDriver {
            waitlist: Default::default(),
            coordinators: self.coordinators.clone(),
            membership: self.membership.clone(),
            health: self.health.clone(),
            exchange: self.exchange.clone(),
            clock: self.clock,
        });
        Arc::new(CoordinatorRunner {
            waitlist,
            answer_quota: self.answer_quota.clone(),
            inline_result_bytes: self.inline_result_bytes,
            job_limits: self.job_limits,
            rollback_detector: self.rollback_detector.clone(),
            cluster_clock: self.cluster_clock.clone(),
            membership: self.membership.clone(),
            health: self.health.clone(),
            records: self.records.clone(),
            catalog: self.catalog.clone(),
            streams: self.streams.clone(),
            exchange: self.exchange.clone(),
            loader: self.loader.clone(),
            metrics: self.metrics.clone(),
            clock: self.clock,
            lifecycle: self.lifecycle.clone(),
        })
    }

    fn takeover(&self, runner: Arc<CoordinatorRunner>, submitter: Arc<Submitter>) -> Arc<Takeover> {
        Arc::new(Takeover {
            start_again: Box::new(move |job, job_state| {
                let submitter = submitter.clone();
                Box::pin(async move { submitter.successor(&job, &job_state).await.map(drop) })
            }),
            membership: self.membership.clone(),
            health: self.health.clone(),
            records: self.records.clone(),
            streams: self.streams.clone(),
            jobs: self.jobs.clone(),
            registry: self.coordinators.clone(),
            cluster_clock: self.cluster_clock.clone(),
            runner,
            metrics: self.metrics.clone(),
            lifecycle: self.lifecycle.clone(),
        })
    }

    fn monitor(&self, workers: Arc<Workers>) -> Arc<Monitor> {
        Arc::new(Monitor {
            health: self.health.clone(),
            metrics: self.metrics.clone(),
            pool: self.pool.clone(),
            run_store: self.run_store.clone(),
            catalog: self.catalog.clone(),
            membership: self.membership.clone(),
            coordinators: self.coordinators.clone(),
            workers,
            draining: self.lifecycle.draining.clone(),
        })
    }

    fn start_streams(&self, listings: watch::Receiver<Snapshot>, threads: usize) -> StreamsApi {
        let relays = Relays {
            streams: self.streams.clone(),
            membership: self.membership.clone(),
            health: self.health.clone(),
            exchange: self.exchange.clone(),
        };
        let sequencing = Arc::new(Sequencing {
            relays: relays.clone(),
            membership: self.membership.clone(),
            records: self.records.clone(),
            catalog: self.catalog.clone(),
            streams: self.streams.clone(),
            cluster_clock: self.cluster_clock.clone(),
            rollback_detector: self.rollback_detector.clone(),
            stall_timeout: self.health.current().timeouts().sequencer_stall,
            metrics: self.metrics.clone(),
            lifecycle: self.lifecycle.clone(),
        });
        self.lifecycle.spawn_vital("the placement of sequencers", sequencing.clone().run(listings));
        self.lifecycle.spawn_vital("the collector of streams' garbage", sequencing.collect_garbage());

        let freezes = Freezes::new();
        self.lifecycle.spawn_vital("the watch for freezes", freezes.clone().watch());
        let ingest = Arc::new(Ingest {
            relays,
            membership: self.membership.clone(),
            exchange: self.exchange.clone(),
            cluster_clock: self.cluster_clock.clone(),
            freezes,
            metrics: self.metrics.clone(),
            parsers: Arc::new(Semaphore::new(threads)),
            pool: self.pool.clone(),
            notified: Default::default(),
        });
        StreamsApi {
            streams: self.streams.clone(),
            catalog: self.catalog.clone(),
            records: self.records.clone(),
            ingest,
            membership: self.membership.clone(),
            metrics: self.metrics.clone(),
            rollback_detector: self.rollback_detector.clone(),
        }
    }

    fn jobs_api(&self, runner: Arc<CoordinatorRunner>, workers: Arc<Workers>) -> JobsApi {
        let continuous = Arc::new(ContinuousPlanner {
            membership: self.membership.clone(),
            records: self.records.clone(),
            catalog: self.catalog.clone(),
            streams: self.streams.clone(),
            jobs: self.jobs.clone(),
            loader: self.loader.clone(),
            cluster_clock: self.cluster_clock.clone(),
        });
        let under_way = SubmitCounter::default();
        let (submits, coordinators) = (under_way.clone(), self.coordinators.clone());
        let planner = Arc::new(Planner {
            continuous: continuous.clone(),
            catalog: self.catalog.clone(),
            records: self.records.clone(),
            membership: self.membership.clone(),
            pool: self.pool.clone(),
            hosting: self.loader.hosting.clone(),
            outputs: self.outputs.clone(),
            turns: Default::default(),
            // One of the submits is the one that is being planned.
            is_busy: Box::new(move || submits.count() > 1 || coordinators.count() + workers.count() > 0),
        });
        let submitter = Arc::new(Submitter {
            planner: planner.clone(),
            continuous,
            coordinators: self.coordinators.clone(),
            runner,
            records: self.records.clone(),
            outputs: self.outputs.clone(),
            jobs: self.jobs.clone(),
            membership: self.membership.clone(),
            exchange: self.exchange.clone(),
            metrics: self.metrics.clone(),
            draining: self.lifecycle.draining.clone(),
            under_way,
        });
        let followers = Followers {
            submitter: submitter.clone(),
            catalog: self.catalog.clone(),
            clock: self.clock,
            cluster_clock: self.cluster_clock.clone(),
            loader: self.loader.clone(),
            records: self.records.clone(),
            membership: self.membership.clone(),
            health: self.health.clone(),
            exchange: self.exchange.clone(),
            lifecycle: self.lifecycle.clone(),
            shared_store_cut: self.shared_store_cut.clone(),
        };
        let turn = usize::from(rand::random::<u16>()).into();
        JobsApi {
            planner,
            spreader: Arc::new(Spreader { submitter: submitter.clone(), health: self.health.clone(), turn }),
            submitter,
            followers,
            jobs: self.jobs.clone(),
            loader: self.loader.clone(),
            records: self.records.clone(),
            membership: self.membership.clone(),
            exchange: self.exchange.clone(),
            session: Arc::default(),
        }
    }
}
