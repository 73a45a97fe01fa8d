//! Starts and stops a node. This is the only module that knows all of a node's parts, and none of them knows it.
//!
//! | Module | Role |
//! | --- | --- |
//! | `stores`, `listeners`, `security` | open the shared stores and bind the ports, as the settings say |
//! | `lineage` | relates a new cluster to others on the same etcd or store |
//! | `wiring` | builds each part from the services that it uses, and starts its background tasks |
//! | `router` | hands what other nodes send to the part that it is for |
//! | `drain` | hands the node's work over before it leaves |

mod drain;
mod lineage;
mod listeners;
mod peers_kafka;
mod router;
mod security;
mod stores;
mod wiring;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use firstlight_compute::budget::{self, Budget};
use firstlight_compute::runs::RunStore;
use firstlight_model::Failure;
use firstlight_programs::Registry;
use firstlight_storage::meta::{Lease, MetaStore};
use firstlight_storage::objects::{self, DiskCache};
use firstlight_storage::output::AllowedOutputs;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::sinks::SinkRecords;
use firstlight_storage::streams::Streams;
use firstlight_storage::tables::limit_cached_footers;
use firstlight_transport::Exchange;

use self::drain::Drainer;
use self::listeners::Listeners;
use self::wiring::Wiring;
use crate::api::{ClientListeners, NodeApi};
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::{ClusterClock, MonotonicClock};
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::{self, Member, Membership};
use crate::cluster::migrations::Migrations;
use crate::cluster::records::{AnswerQuota, JobRecords, RecordQuota};
use crate::cluster::revocations::Revocations;
use crate::cluster::rollback::{RollbackDetector, cluster_folder};
use crate::cluster::secret;
use crate::cluster::starting::retry_step;
use crate::cluster::store_watch::SharedStoreCut;
use crate::cluster::versions::{self, BUILD};
use crate::coordinator::JobLimits;
use crate::jobs::hosting::Hosting;
use crate::jobs::loader::ProgramLoader;
use crate::jobs::output::Outputs;
use crate::metrics::Metrics;
use crate::scheduler::Pool;
use crate::settings::Settings;

/// How long a node that is asked to drain waits first. An idle one could otherwise be gone before its reply is sent.
const DRAIN_REPLY_TIME: Duration = Duration::from_millis(100);

/// A running node.
pub struct Node {
    pub(crate) api: NodeApi,
    url: String,
    lifecycle: Lifecycle,
    /// The threads for queries, and those for users' programs.
    pools: [Pool; 2],
    drainer: Drainer,
    rollback_detector: RollbackDetector,
    /// The lease that makes this node a member.
    lease: Lease,
    /// The lease that says that it is leaving, once it has drained.
    notice: Option<Lease>,
}

impl Node {
    /// A function that removes the hidden folders of unfinished outputs, for a lone node whose process must exit at once.
    pub fn output_remover(&self) -> impl FnOnce() + Send + use<> {
        let jobs = self.api.jobs.jobs.clone();
        // An output that has ended has no such folder any more.
        move || jobs.outputs().iter().for_each(|output| _ = output.abandon())
    }

    /// Fails if a node could not start on this machine with these settings. It joins no cluster, and touches neither the
    /// ports nor the folder that a running node of the same name may be using.
    pub async fn check(mut settings: Settings) -> anyhow::Result<()> {
        let (meta, store_root) = stores::open_stores(&settings)?;
        store_root.check_access().await?;
        if retry_transient(|| cluster_folder(&meta)).await?.is_none() {
            stores::refuse_other_spelling(&settings, &store_root).await?;
            lineage::refuse_mistyped_store(&settings, &store_root).await?;
        }
        security::protect_secrets(&settings)?;
        let addresses = [&mut settings.listen, &mut settings.exchange_listen];
        addresses.into_iter().chain(&mut settings.postgres_listen).for_each(|address| address.set_port(0));
        Listeners::bind(&settings).await?;
        AllowedOutputs::open(&settings.allow_output)?;
        stores::open_logs(&settings).map(drop)
    }

    /// Starts a node on the current runtime for a server, which is to accept clients on the returned listeners. Returns
    /// once the node is a member of its cluster. To run a whole node, use `firstlight_server::start`.
    ///
    /// `before_joining` lets the server open its own records in the metadata store before anyone can learn of this
    /// node. It is retried on transient failures, and its result is returned.
    pub async fn start_for<T, F: Future<Output = Result<T, Failure>>>(
        settings: Settings,
        programs: Registry,
        before_joining: impl Fn(MetaStore, Revocations) -> F,
    ) -> anyhow::Result<(Node, ClientListeners, T)> {
        // First, check that the stores are reachable, and are ones that this node may use.
        let (meta, store_root) = stores::open_stores(&settings)?;
        store_root.check_access().await?;
        stores::refuse_unknown_etcd(&settings, &meta, &store_root).await?;
        let timeouts = settings.timeouts();
        versions::check(&meta, timeouts.lease).await?;
        if retry_step(&meta, || cluster_folder(&meta)).await?.is_none() {
            stores::refuse_other_spelling(&settings, &store_root).await?;
            lineage::refuse_mistyped_store(&settings, &store_root).await?;
        }
        let rollback_detector = RollbackDetector::open(&meta, &store_root, &settings.store_name()).await?;
        let store = rollback_detector.store();

        // Then claim this machine's ports and folders, so that a mistake in them fails before any peer sees the node.
        security::protect_secrets(&settings)?;
        security::protect_data(&settings, &store_root, &store)?;
        let Listeners { http, url, postgres, postgres_address, peers, exchange_address, tls } =
            Listeners::bind(&settings).await?;
        let limits = settings.limits();
        let run_store = RunStore::new(&settings.dir.join("spills"), limits)?;
        let logs = settings.cluster_dir.iter().map(|dir| dir.join("log"));
        let own_folders = logs.chain(["spills", "cache"].map(|name| settings.dir.join(name)));
        let allowed_outputs = AllowedOutputs::open(&settings.allow_output)?.reserving(own_folders);
        let cache = DiskCache::open(&settings.dir.join("cache"), settings.cache_size());
        let budget = Budget::new(settings.memory.as_u64());
        objects::set_wait_check(budget::check_while_waiting);
        let lifecycle = Lifecycle::on_current_runtime();
        let program_pool =
            Pool::start(limits.threads, budget.clone()).context("cannot start the threads for programs")?;
        let stopping = lifecycle.stopping.clone();
        let hosting = Hosting::open(
            &settings,
            programs,
            program_pool.clone(),
            run_store.clone(),
            &store_root,
            store.clone(),
            stopping,
        )?;

        let logs = stores::open_logs(&settings)?;
        let streams = Arc::new(Streams::new(meta.clone(), store.clone(), logs, settings.stream_bytes()));
        retry_step(&meta, || streams.check_logs_are_not_ahead()).await?;

        // A start that has failed so far leaves the cluster open to the release before.
        versions::adopt_format(&meta).await?;
        retry_step(&meta, || rollback_detector.fence()).await?;
        stores::note_etcd(&settings, &store).await;
        lineage::register_store(&settings).await;

        let (columns, index_bytes) = (settings.column_cache(), settings.index_bytes());
        limit_cached_footers(index_bytes / 2);
        let quota = settings.saved_table_bytes();
        let catalog =
            Arc::new(Catalog::new(meta.clone(), store.clone(), streams.clone(), columns, index_bytes, cache, quota));
        let (spill_runs, caches, limit_bytes) = (run_store.spiller(), Arc::downgrade(&catalog), budget.limit_bytes());
        budget.spill_with(move |lacking_bytes| {
            // What is only reserved is not in the heap yet, so the cache would not shrink for it by itself.
            if let Some(catalog) = caches.upgrade().filter(|_| lacking_bytes < limit_bytes) {
                catalog.decoded().resize_for(limit_bytes + lacking_bytes);
            }
            spill_runs(lacking_bytes);
        });
        retry_step(&meta, || Box::pin(lineage::inherit(&settings, &store_root, &store, &catalog))).await?;
        Box::pin(catalog.load_indexes()).await;
        let migrations = Migrations { meta: meta.clone(), streams: streams.clone(), catalog: catalog.clone() };

        // Join the cluster. What peers send from now on waits in `incoming` until the router runs.
        let revocations = Revocations {
            root: store_root.clone(),
            own: store.clone(),
            unwitnessed: rollback_detector.unwitnessed_store(),
        };
        let opened = retry_step(&meta, || before_joining(meta.clone(), revocations.clone())).await?;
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
            format: firstlight_model::stored::FORMAT,
            machine: membership::machine_id(exchange_address),
            kafka: settings.kafka.clone(),
        };
        let (membership, lease) = Membership::join(&meta, &me, exchange.clone(), timeouts.lease).await?;

        peers_kafka::adopt(&settings, &membership, &streams)?;
        let stream_listings = retry_step(&meta, || streams.watch()).await?;
        let clock = MonotonicClock::start();
        let record_quota = RecordQuota::new(settings.kept_records.as_u64(), settings.retention);
        let sink_records = SinkRecords(meta.clone());
        let records = Arc::new(JobRecords::open(meta, store.clone(), membership.id(), record_quota).await?);
        let pool = Pool::start(limits.threads, budget.clone()).context("cannot start the compute threads")?;
        if settings.has_room_for_extra_threads() {
            pool.start_extra_threads().context("cannot start the compute threads")?;
            hosting.pool.allow_catch_up_threads();
        }

        // Nothing can fail from here on, so no background task outlives a start that failed.
        lifecycle.spawn(migrations.run(membership.clone()));
        lifecycle.spawn(peers_kafka::adopt_later(settings.clone(), membership.clone(), streams.clone()));
        let wiring = Wiring {
            cluster_clock: ClusterClock::new(
                clock,
                membership.clone(),
                exchange.clone(),
                rollback_detector.unwitnessed_store(),
            ),
            loader: ProgramLoader {
                catalog: catalog.clone(),
                streams: streams.clone(),
                records: records.clone(),
                store,
                run_store: run_store.clone(),
                pool: pool.clone(),
                hosting: Arc::new(hosting),
            },
            outputs: Outputs::new(records.clone(), allowed_outputs),
            health: Arc::new(HealthMonitor::new(membership.clone(), exchange.clone(), clock, timeouts)),
            metrics: Arc::new(Metrics::new(&settings)),
            jobs: Arc::default(),
            coordinators: Arc::default(),
            rollback_detector: rollback_detector.clone(),
            shared_store_cut: SharedStoreCut::default(),
            answer_quota: Arc::new(AnswerQuota::new(settings.kept_answer_bytes(), settings.retention)),
            job_limits: JobLimits { time: settings.max_job_time, cpu: settings.max_job_cpu },
            inline_result_bytes: settings.inline_results.as_u64(),
            shared_scan_bytes: settings.shared_scan_bytes(),
            lifecycle: lifecycle.clone(),
            pool: pool.clone(),
            clock,
            membership,
            exchange,
            catalog,
            streams,
            records,
            sink_records,
            run_store,
        };
        wiring.start_upkeep(budget, settings.retention);
        let (api, drainer) = wiring.start_parts(incoming, stream_listings, limits.threads);

        crate::worker::pause_points::warn_if_enabled();
        tracing::info!(
            name = settings.name, %id, url, postgres = postgres_address, build = BUILD, threads = limits.threads,
            "the node is up"
        );
        let pools = [pool, program_pool];
        let node = Node { api, url, lifecycle, pools, drainer, rollback_detector, lease, notice: None };
        Ok((node, ClientListeners { http, postgres, tls }, opened))
    }

    /// Starts a node without a server, for tests that drive it directly.
    #[cfg(test)]
    pub(crate) async fn start(settings: Settings) -> anyhow::Result<Node> {
        Node::start_with(settings, Registry::default()).await
    }

    #[cfg(test)]
    pub(crate) async fn start_with(settings: Settings, programs: Registry) -> anyhow::Result<Node> {
        let (node, _, ()) = Node::start_for(settings, programs, |_, _| async { Ok(()) }).await?;
        Ok(node)
    }

    /// The handles through which a server uses this node.
    pub fn api(&self) -> NodeApi {
        self.api.clone()
    }

    /// The URL at which clients reach this node.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Completes once an operator has asked for this node to be drained.
    pub async fn asked_to_drain(&self) {
        self.lifecycle.draining.cancelled().await;
        tokio::time::sleep(DRAIN_REPLY_TIME).await;
    }

    /// Completes as soon as an operator asks for a drain, even during one that the node has begun by itself.
    pub fn drain_requested(&self) -> impl Future<Output = ()> + use<> {
        self.lifecycle.drain_request.clone().cancelled_owned()
    }

    /// Completes, with the reason, if the node has stopped serving because its metadata store went back in time.
    pub async fn failed(&self) -> anyhow::Error {
        self.rollback_detector.detected().await.into()
    }

    /// Hands this node's part in every job to other nodes. Call [`Node::shutdown`] afterwards.
    pub async fn drain(&mut self) {
        self.lifecycle.draining.cancel();
        self.notice = self.drainer.drain().await;
    }

    /// Stops at once, as a crash would, except that the other nodes need not wait for this one's lease to run out.
    pub async fn shutdown(self) {
        self.lifecycle.stopping.cancel();
        self.pools.iter().for_each(Pool::stop);
        tokio::join!(self.lease.withdraw(), self.rollback_detector.beat_before_exit());
        // The notice goes last. Without it, the node would seem for a moment to be an ordinary member again.
        if let Some(notice) = self.notice {
            notice.withdraw().await;
        }
    }
}
