//! Jobs of several stages, on real nodes in one process. The test's program checks every answer that it gives.

mod chunks;
mod crashes;
mod hangs;
mod program;

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use chrono::Utc;
use firstlight_compute::runs::{Purpose, Usage};
use firstlight_compute::{Result, Task};
use firstlight_model::{Failure, JobId, Options, Plan, Scan, StageId, Work};
use firstlight_protocol::{Ending, JobState};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use self::program::{Hook, PRICES, REVENUE, SHARES, Sales};
use crate::api::JobsApi;
use crate::coordinator::Claim;
use crate::jobs::job::Job;
use crate::jobs::loaded::Loaded;
use crate::{Node, Settings};

const PARTITIONS: u32 = 8;

/// Only a test that has hung waits this long.
const FOREVER: Duration = Duration::from_secs(120);

struct TestCluster {
    nodes: Vec<Node>,
    /// Each node's copy of each job, with the test's program in it.
    jobs: Vec<(Arc<Job>, Arc<Loaded>)>,
    _folder: TempDir,
}

impl TestCluster {
    async fn start(nodes: usize, memory: ByteSize) -> TestCluster {
        let folder = tempfile::tempdir().unwrap();
        let mut started = Vec::new();
        for name in (0..nodes).map(|node| format!("node{node}")) {
            let settings = Settings::new(name.clone(), folder.path().join(name), folder.path().into(), "token".into());
            started.push(Node::start(Settings { threads: Some(1), memory, ..settings }).await.unwrap());
        }
        until(|| started.iter().all(|node| node.api.jobs.membership.members().iter().count() == nodes)).await;
        TestCluster { nodes: started, jobs: Vec::new(), _folder: folder }
    }

    fn first(&self) -> &JobsApi {
        &self.nodes[0].api.jobs
    }

    /// Starts a job, coordinated by the first node. `hook` is called as each stage starts, with the index of the node.
    async fn submit(&mut self, hook: impl Fn(usize, StageId, &Task) -> Result<()> + Send + Sync + 'static) -> JobId {
        let (id, plan, hook) = (JobId(self.jobs.len() as u64), Arc::new(plan()), Arc::new(hook));
        for (at, node) in self.nodes.iter().enumerate() {
            let (job, hook) = (node.api.jobs.jobs.share(id, plan.clone()), hook.clone());
            let loaded = job.loaded();
            loaded.preload(Arc::new(Sales::new(&(Arc::new(move |stage, task: &Task| hook(at, stage, task)) as Hook))));
            self.jobs.push((job, loaded));
        }
        let api = self.first();
        let claim = Claim::new(&api.submitter.coordinators, id).unwrap();
        api.records.create_plan(id, &plan, Default::default(), &[]).await.unwrap();
        api.records.hint(id, None, api.membership.id()).await.unwrap();
        api.submitter.runner.start(claim, api.jobs.share(id, plan));
        id
    }

    async fn last_job_state(&self, job: JobId) -> JobState {
        let ended = async {
            loop {
                match self.first().records.job_state(job).await.unwrap() {
                    Some(stored) if stored.value.ending.is_some() => return stored.value,
                    _ => sleep(Duration::from_millis(10)).await,
                }
            }
        };
        timeout(FOREVER, ended).await.unwrap()
    }

    async fn until_all_is_freed(&self) {
        until(|| {
            self.nodes.iter().all(|node| node.api.jobs.loader.run_store.usage(Purpose::Reducing) == Usage::default())
        })
        .await;
    }
}

fn plan() -> Plan {
    Plan {
        nonce: 0,
        digest: 0,
        continuous: None,
        user: "analyst".to_owned(),
        submitted: Utc::now(),
        work: Work::Sql(String::new()),
        options: Options::default(),
        sampled: None,
        whole: Vec::new(),
        scan: Scan::new(1, 8, 0..64),
        weight: 64,
        reducers: PARTITIONS,
        stage_graph: program::stage_graph(),
        planner: Default::default(),
        observed_ranks: 0,
        whole_weight: 0,
        branches: Vec::new(),
        freshness: Default::default(),
        statement: None,
        change: None,
        constants: Vec::new(),
        is_private: false,
        explanation: None,
        known_answer: None,
    }
}

async fn until(condition: impl Fn() -> bool) {
    let met = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(FOREVER, met).await.unwrap();
}

fn is_exact(task: &Task) -> bool {
    task.coverage.as_ref().is_some_and(|coverage| coverage.complete)
}

/// Keeps a stage busy, with regular pauses, until it is stopped.
fn run_for_ever(task: &Task, began: &Notify) -> Result<()> {
    began.notify_one();
    loop {
        std::thread::sleep(Duration::from_millis(1));
        (task.pause)()?;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stages_spill_and_a_constant_one_runs_once() {
    let mut cluster = TestCluster::start(3, ByteSize::mib(48)).await;
    let runs = Arc::new(Mutex::new(Vec::new()));
    let seen = runs.clone();
    let hook = move |_, stage, task: &Task| {
        seen.lock().push((stage, task.partition));
        Ok(())
    };
    let job = cluster.submit(hook).await;

    let job_state = cluster.last_job_state(job).await;
    assert_eq!(job_state.ending, Some(Ending::Finished));
    let moves = job_state.stats().partitions_rebuilt as usize;
    let constant_runs = runs.lock().iter().filter(|(stage, _)| *stage == PRICES).count();
    assert!(job_state.commit.seq > 1 && constant_runs <= PARTITIONS as usize + moves, "{constant_runs} runs");
    assert!(cluster.first().loader.run_store.spilled_bytes() > 0);
    assert!(job_state.stats().shuffle_rows > 1_000_000, "the million prices are not in {:?}", job_state.stats());
    cluster.until_all_is_freed().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_may_die_in_any_stage_and_only_its_part_is_redone() {
    for (victim, fatal) in [(2, PRICES), (2, REVENUE), (1, SHARES), (0, REVENUE)] {
        let mut cluster = TestCluster::start(3, ByteSize::mib(512)).await;
        let (reached, prices) = (Arc::new(Notify::new()), Arc::new(Mutex::new(Vec::new())));
        let (began, seen) = (reached.clone(), prices.clone());
        let hook = move |node, stage, task: &Task| {
            seen.lock().extend((stage == PRICES && node != victim).then_some(task.partition));
            let is_fatal = node == victim && stage == fatal && (stage == PRICES || is_exact(task));
            if is_fatal { run_for_ever(task, &began) } else { Ok(()) }
        };
        let job = cluster.submit(hook).await;
        timeout(FOREVER, reached.notified()).await.unwrap();
        cluster.nodes.remove(victim).shutdown().await;

        assert_eq!(cluster.last_job_state(job).await.ending, Some(Ending::Finished));
        prices.lock().sort_unstable();
        assert_eq!(*prices.lock(), Vec::from_iter(0..PARTITIONS), "the survivors read each part of the table once");
        cluster.until_all_is_freed().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_endless_stage_shares_its_thread_and_stops_on_cancel() {
    let mut cluster = TestCluster::start(1, ByteSize::mib(512)).await;
    let reached = Arc::new(Notify::new());
    let began = reached.clone();
    let endless = cluster.submit(move |_, _, task| run_for_ever(task, &began)).await;
    timeout(FOREVER, reached.notified()).await.unwrap();

    let other = cluster.submit(|_, _, _| Ok(())).await;
    assert_eq!(cluster.last_job_state(other).await.ending, Some(Ending::Finished));
    cluster.first().submitter.cancel(endless).await.unwrap();
    cluster.jobs.clear();
    until(|| Arc::strong_count(&reached) == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_endless_estimate_does_not_keep_the_exact_answer_waiting() {
    let mut cluster = TestCluster::start(2, ByteSize::mib(512)).await;
    let hook = |_, stage, task: &Task| match stage == REVENUE && !is_exact(task) {
        true => run_for_ever(task, &Notify::new()),
        false => Ok(()),
    };
    let job = cluster.submit(hook).await;
    assert_eq!(cluster.last_job_state(job).await.ending, Some(Ending::Finished));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stage_that_fails_for_good_fails_its_job_only_at_the_last_cut() {
    let mut cluster = TestCluster::start(2, ByteSize::mib(512)).await;
    for (fails_when_exact, ending) in [(false, Ending::Finished), (true, Ending::Failed("overflow".to_owned()))] {
        let hook = move |_, stage, task: &Task| match (stage, task.partition) {
            (REVENUE, 3) if is_exact(task) == fails_when_exact => Err(Failure::Permanent("overflow".to_owned())),
            _ => Ok(()),
        };
        let job = cluster.submit(hook).await;
        assert_eq!(cluster.last_job_state(job).await.ending, Some(ending));
    }
    cluster.until_all_is_freed().await;
}
