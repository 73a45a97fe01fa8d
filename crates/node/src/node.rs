//! Starting and stopping a node, and what its parts share.

mod drain;
mod listeners;
mod router;
mod security;
mod stores;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use firstlight_compute::budget::Budget;
use firstlight_compute::runs::RunStore;
use firstlight_model::{Failure, NodeId};
use firstlight_programs::Registry;
use firstlight_storage::meta::{Lease, MetaStore};
use firstlight_storage::objects::DiskCache;
use firstlight_storage::output::AllowedOutputs;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::streams::Streams;
use firstlight_transport::Exchange;
use tokio::sync::Semaphore;

use self::listeners::Listeners;
use self::stores::{open_logs, open_stores};
use crate::Settings;
use crate::api::{CatalogApi, ClientListeners, ClusterApi, ComputeApi, JobsApi, NodeApi, StreamsApi, Tasks};
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::{ClusterClock, MonotonicClock};
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::{self, Member, Membership};
use crate::cluster::quarantine::AlarmRecorder;
use crate::cluster::records::Records;
use crate::cluster::rollback::RollbackDetector;
use crate::cluster::secret;
use crate::cluster::suspicion::Suspicion;
use crate::cluster::versions::{self, BUILD};
use crate::coordinator::{self, CoordinatorRegistry, CoordinatorRunner, Takeover};
use crate::jobs::hosting::Hosting;
use crate::jobs::job::Jobs;
use crate::jobs::loader::ProgramLoader;
use crate::jobs::output::Outputs;
use crate::metrics::Metrics;
use crate::operations::follow::Followers;
use crate::operations::garbage::GarbageCollector;
use crate::operations::planning::Planner;
use crate::operations::submit::{SubmitCounter, Submitter};
use crate::scheduler::Pool;
use crate::streams::continuous::ContinuousPlanner;
use crate::streams::ingest::Ingest;
use crate::streams::sequencing::Sequencing;
use crate::worker::{WorkerServices, Workers};

/// A running node.
pub struct Node {
    pub(crate) context: Arc<Context>,
    url: String,
    rollback_detector: RollbackDetector,
    lease: Lease,
    notice: Option<Lease>,
}

/// What every part of a node can reach.
///
/// Every field is a handle that is cheap to clone, so that a part can be given just the ones that it uses.
pub(crate) struct Context {
    pub(crate) id: NodeId,
    pub(crate) name: String,
    pub(crate) membership: Membership,
    pub(crate) suspicion: Arc<Suspicion>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) ingest: Arc<Ingest>,
    pub(crate) takeover: Arc<Takeover>,
    pub(crate) records: Arc<Records>,
    pub(crate) exchange: Exchange,
    pub(crate) pool: Pool,
    pub(crate) space: RunStore,
    pub(crate) loader: ProgramLoader,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) workers: Arc<Workers>,
    pub(crate) coordinators: Arc<CoordinatorRegistry>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) submitter: Arc<Submitter>,
    pub(crate) lifecycle: Lifecycle,
}

impl Node {
    /// Starts a node on the current runtime for a server, which is to accept clients on the returned listeners. Returns
    /// once the node is a member of its cluster. To run a whole node, use `firstlight_server::start`.
    ///
    /// `before_joining` lets the server open its own records in the metadata store before anyone can learn of this
    /// node. It is retried on transient failures, and its result is returned.
    pub async fn start_for<T, F: Future<Output = Result<T, Failure>>>(
        settings: Settings,
        programs: Registry,
        before_joining: impl Fn(MetaStore) -> F,
    ) -> anyhow::Result<(Node, ClientListeners, T)> {
        let (meta, store) = open_stores(&settings)?;
        store.check_access().await?;
        versions::check(&meta).await?;
        let rollback_detector = RollbackDetector::open(&meta, &store).await?;
        let store = rollback_detector.store().clone();
        security::protect_secrets(&settings)?;
        let Listeners { http, url, postgres, postgres_address, exchange: peers, exchange_address, tls } =
            Listeners::bind(&settings).await?;
        let limits = settings.limits();
        let space = RunStore::new(&settings.dir.join("spills"), limits)?;
        let places = AllowedOutputs::open(&settings.allow_output)?;
        let cache = DiskCache::open(&settings.dir.join("cache"), settings.cache.as_u64());
        let budget = Budget::new(settings.memory.as_u64());
        let lifecycle = Lifecycle::on_current_runtime();
        let program_pool =
            Pool::start(limits.threads, budget.clone()).context("cannot start the threads for programs")?;
        let hosting =
            Hosting::open(&settings, programs, program_pool, space.clone(), store.clone(), lifecycle.stopping.clone())?;

        let opened = retry_transient(|| before_joining(meta.clone())).await?;
        let id = membership::claim_id(&meta, &settings.name).await?;
        let (exchange, incoming) = Exchange::start(peers, id, &secret::nodes_secret(&meta).await?, tls.clone());
        let me = Member {
            build: BUILD.to_owned(),
            id,
            is_leaving: false,
            name: settings.name.clone(),
            url: url.clone(),
            exchange_address,
            threads: limits.threads as u32,
            memory_bytes: settings.memory.as_u64(),
        };
        let (membership, lease) = Membership::join(&meta, &me, exchange.clone()).await?;

        let streams =
            Arc::new(Streams::new(meta.clone(), store.clone(), open_logs(&settings)?, settings.stream_bytes()));
        let stream_listings = retry_transient(|| streams.watch()).await?;

        let clock = MonotonicClock::start();
        let catalog =
            Arc::new(Catalog::new(meta.clone(), store.clone(), streams.clone(), settings.decoded_bytes(), cache));
        let records = Arc::new(Records::open(meta, store.clone()).await?);
        let pool = Pool::start(limits.threads, budget.clone()).context("cannot start the compute threads")?;
        let loader = ProgramLoader {
            catalog: catalog.clone(),
            streams: streams.clone(),
            store,
            space: space.clone(),
            pool: pool.clone(),
            hosting: Arc::new(hosting),
        };

        let suspicion = Arc::new(Suspicion::new(membership.clone(), exchange.clone()));
        let cluster_clock = ClusterClock::new(clock, membership.clone(), exchange.clone());
        let metrics = Arc::new(Metrics::new(&settings));
        let jobs = Arc::new(Jobs::default());
        let coordinators = Arc::new(CoordinatorRegistry::default());
        let ingest = Arc::new(Ingest {
            streams: streams.clone(),
            membership: membership.clone(),
            exchange: exchange.clone(),
            cluster_clock: cluster_clock.clone(),
            metrics: metrics.clone(),
            parsers: Semaphore::new(limits.threads),
        });
        let sequencing = Arc::new(Sequencing {
            membership: membership.clone(),
            records: records.clone(),
            catalog: catalog.clone(),
            streams: streams.clone(),
            cluster_clock,
            metrics: metrics.clone(),
            lifecycle: lifecycle.clone(),
        });
        let continuous = Arc::new(ContinuousPlanner {
            membership: membership.clone(),
            records: records.clone(),
            catalog: catalog.clone(),
            streams: streams.clone(),
            jobs: jobs.clone(),
            loader: loader.clone(),
        });
        let runner = Arc::new(CoordinatorRunner {
            membership: membership.clone(),
            suspicion: suspicion.clone(),
            records: records.clone(),
            catalog: catalog.clone(),
            streams: streams.clone(),
            exchange: exchange.clone(),
            loader: loader.clone(),
            metrics: metrics.clone(),
            clock,
            lifecycle: lifecycle.clone(),
        });
        let takeover = Arc::new(Takeover {
            membership: membership.clone(),
            suspicion: suspicion.clone(),
            records: records.clone(),
            streams: streams.clone(),
            exchange: exchange.clone(),
            jobs: jobs.clone(),
            registry: coordinators.clone(),
            runner: runner.clone(),
            metrics: metrics.clone(),
            lifecycle: lifecycle.clone(),
        });

        let workers = Arc::new(Workers::new(WorkerServices {
            clock,
            lifecycle: lifecycle.clone(),
            metrics: metrics.clone(),
            exchange: exchange.clone(),
            membership: membership.clone(),
            suspicion: suspicion.clone(),
            records: records.clone(),
            catalog: catalog.clone(),
            jobs: jobs.clone(),
            loader: loader.clone(),
            pool: pool.clone(),
            run_store: space.clone(),
        }));
        let outputs = Outputs::new(records.clone(), places);
        let submits = SubmitCounter::default();
        let is_busy = {
            let (submits, coordinators, workers) = (submits.clone(), coordinators.clone(), workers.clone());
            move || submits.count() > 1 || coordinators.count() + workers.count() > 0
        };
        let planner = Arc::new(Planner {
            continuous: continuous.clone(),
            catalog: catalog.clone(),
            records: records.clone(),
            membership: membership.clone(),
            pool: pool.clone(),
            hosting: loader.hosting.clone(),
            outputs: outputs.clone(),
            is_busy: Box::new(is_busy),
        });
        let submitter = Arc::new(Submitter {
            planner,
            continuous,
            coordinators: coordinators.clone(),
            runner,
            records: records.clone(),
            outputs,
            jobs: jobs.clone(),
            membership: membership.clone(),
            exchange: exchange.clone(),
            metrics: metrics.clone(),
            draining: lifecycle.draining.clone(),
            under_way: submits,
        });

        let context = Arc::new(Context {
            id,
            name: settings.name.clone(),
            suspicion,
            membership,
            catalog,
            streams,
            ingest,
            takeover,
            records,
            exchange,
            pool,
            space,
            loader,
            jobs,
            workers,
            coordinators,
            metrics,
            submitter,
            lifecycle,
        });
        if settings.has_room_for_a_shuffle_thread() {
            context.pool.start_shuffle_thread().context("cannot start the compute threads")?;
        }
        let (stopping, watched) = (context.lifecycle.stopping.clone(), rollback_detector.clone());
        context.spawn(async move {
            watched.detected().await;
            stopping.cancel();
        });
        context.spawn(router::route(context.clone(), incoming));
        context.spawn(rollback_detector.clone().send_heartbeats(context.membership.clone()));
        context.spawn(
            AlarmRecorder { records: context.records.clone(), budget, node_name: settings.name.clone() }
                .run(context.lifecycle.clone()),
        );
        context.spawn(context.suspicion.clone().monitor(context.pool.clone()));
        context.spawn(context.takeover.clone().take_over_orphans());
        context.spawn(coordinator::collect_job_garbage(context.membership.clone(), context.records.clone()));
        context.spawn(
            GarbageCollector {
                records: context.records.clone(),
                catalog: context.catalog.clone(),
                membership: context.membership.clone(),
                metrics: context.metrics.clone(),
                retention: settings.retention,
            }
            .run(),
        );
        let preloader = context.clone();
        context.spawn(async move { preloader.catalog.preload().await });
        context.spawn(sequencing.clone().run(stream_listings));
        context.spawn(sequencing.collect_garbage());
        tracing::info!(name = context.name, %id, url, postgres = postgres_address, build = BUILD, threads = limits.threads, "the node is up");
        Ok((
            Node { context, url, rollback_detector, lease, notice: None },
            ClientListeners { http, postgres, tls },
            opened,
        ))
    }

    /// Starts a node without a server, for tests that drive it directly.
    #[cfg(test)]
    pub(crate) async fn start(settings: Settings) -> anyhow::Result<Node> {
        Node::start_with(settings, Registry::default()).await
    }

    #[cfg(test)]
    pub(crate) async fn start_with(settings: Settings, programs: Registry) -> anyhow::Result<Node> {
        let (node, _, ()) = Node::start_for(settings, programs, |_| async { Ok(()) }).await?;
        Ok(node)
    }

    /// The handles through which a server uses this node.
    pub fn api(&self) -> NodeApi {
        let context = &self.context;
        NodeApi {
            jobs: JobsApi {
                planner: context.submitter.planner.clone(),
                submitter: context.submitter.clone(),
                followers: Followers {
                    loader: context.loader.clone(),
                    records: context.records.clone(),
                    membership: context.membership.clone(),
                    suspicion: context.suspicion.clone(),
                    exchange: context.exchange.clone(),
                    lifecycle: context.lifecycle.clone(),
                },
                jobs: context.jobs.clone(),
                loader: context.loader.clone(),
                records: context.records.clone(),
                membership: context.membership.clone(),
                exchange: context.exchange.clone(),
            },
            catalog: CatalogApi(context.catalog.clone()),
            streams: StreamsApi {
                streams: context.streams.clone(),
                catalog: context.catalog.clone(),
                ingest: context.ingest.clone(),
                membership: context.membership.clone(),
                metrics: context.metrics.clone(),
            },
            cluster: ClusterApi { context: context.clone() },
            compute: ComputeApi { pool: context.pool.clone(), records: context.records.clone() },
            tasks: Tasks(context.lifecycle.clone()),
        }
    }

    /// Where it serves clients.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Completes once an operator has asked for this node to be drained.
    pub async fn asked_to_drain(&self) {
        self.context.lifecycle.draining.cancelled().await;
        // An idle node could otherwise be gone before its reply to the operator is.
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    /// Completes, with the reason, if the node has stopped serving because its metadata store went back in time.
    pub async fn failed(&self) -> anyhow::Error {
        self.rollback_detector.detected().await.into()
    }

    /// Hands its part in every job to other nodes. Shut it down afterwards.
    pub async fn drain(&mut self) {
        self.notice = drain::drain(&self.context).await;
    }

    /// Stops at once, as a crash would, except that the others need not wait for its lease to run out.
    pub async fn shutdown(self) {
        self.context.lifecycle.stopping.cancel();
        self.context.pool.stop();
        self.context.loader.hosting.pool.stop();
        tokio::join!(self.lease.withdraw(), self.rollback_detector.beat_before_exit());
        if let Some(notice) = self.notice {
            notice.withdraw().await;
        }
    }
}

impl Context {
    /// Runs `task` on the network runtime, until it ends or the node stops.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.lifecycle.spawn(task);
    }
}
