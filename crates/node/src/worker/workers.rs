//! The entry point to this node's workers: starts one for each job, and finds the one that a message or call is for.
//!
//! A call from another worker can overtake the coordinator's assignment that prepares this node for it. So such calls
//! wait briefly for their worker. Dropping a call is always safe, since its sender tries again.

use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::budget;
use firstlight_model::{JobId, NodeId, Plan};
use firstlight_protocol::{Assignment, Gathered, Pull, Slice, TICK};
use firstlight_transport::Call;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout};

use super::data::Data;
use super::driver::WorkerDriver;
use super::services::WorkerServices;
use super::table::{Lookup, WorkerTable};

/// How long a slice may wait for the assignment that makes this node its reducer. That is usually a millisecond behind.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a pull may wait for its stage output. The reader then asks again, going by its newest assignment.
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a pull looks for a worker whose first assignment has not yet arrived.
const WORKER_POLL_PERIOD: Duration = Duration::from_millis(5);

/// A pull from more of this node's reducers than this is *wide*. There are about as many such pulls as sources, so only
/// a few are served at a time, and each looks again only after a pause, not whenever one of its sources ends.
const WIDE_PULL_SOURCES: u64 = 256;
const WIDE_PULL_PAUSE: Duration = Duration::from_millis(200);

/// This node's workers, one for each job that it takes part in.
pub(crate) struct Workers {
    services: Arc<WorkerServices>,
    table: Arc<WorkerTable<WorkerDriver>>,
}

impl Workers {
    pub(crate) fn new(services: WorkerServices) -> Workers {
        Workers { services: Arc::new(services), table: Arc::new(WorkerTable::new()) }
    }

    pub(crate) fn get(&self, job: JobId) -> Option<Arc<WorkerDriver>> {
        match self.table.look_up(job) {
            Lookup::Running(driver) => Some(driver),
            Lookup::Ended | Lookup::Unknown => None,
        }
    }

    pub(crate) fn all(&self) -> Vec<Arc<WorkerDriver>> {
        self.table.running()
    }

    pub(crate) fn count(&self) -> usize {
        self.table.running_count()
    }

    /// Gives every worker the time, for as long as the node runs. One timer serves them all, so that a job which is
    /// waiting here wakes no thread of its own.
    pub(crate) async fn tick(self: Arc<Self>) {
        let WorkerServices { catalog, health, reports, .. } = &*self.services;
        loop {
            sleep(TICK).await;
            // Jobs' state matters more than the caches, which make room for it.
            catalog.resize_caches_for(budget::heap_bytes());
            let verdicts = health.current();
            health.set_queued_jobs(self.all().iter().filter(|driver| driver.tick(&verdicts)).count());
            reports.flush();
        }
    }

    /// Gives an assignment to its job's worker, or starts a worker with it. Only one task may call this, or a job could
    /// be started twice.
    pub(crate) fn on_assignment(&self, id: JobId, assignment: Assignment, plan: Option<Arc<Plan>>) {
        match (self.table.look_up(id), plan) {
            (Lookup::Running(driver), _) if assignment.ended => driver.end(),
            (Lookup::Running(driver), _) => drop(driver.step(|worker, _| worker.on_assignment(assignment))),
            (Lookup::Unknown, Some(plan)) if !assignment.ended => {
                let job = self.services.jobs.share(id, plan);
                WorkerDriver::start(&self.services, &self.table, job, assignment);
                self.services.catalog.decoded().set_running_jobs(self.count());
            }
            _ => {}
        }
    }

    /// This node's memory budget.
    pub(crate) fn memory_bytes(&self) -> u64 {
        self.services.pool.memory_bytes()
    }

    /// Receives a slice for one of this node's reducers.
    pub(crate) async fn receive_slice(self: Arc<Self>, job: JobId, slice: Slice, is_paced: bool, call: Call) {
        if let Some(driver) = self.wait_for_reducer(job, &slice).await {
            driver.receive_slice(slice, is_paced, call).await;
        }
    }

    /// Sends `reader` a stage's output as soon as it exists, or an empty reply if it does not yet.
    pub(crate) async fn serve_pull(self: Arc<Self>, job: JobId, reader: NodeId, pull: Pull, mut call: Call) {
        match timeout(LONG_POLL_TIMEOUT, self.wait_for_stage_output(job, &pull)).await {
            Ok((driver, output, _permit)) => driver.serve_stage_output(reader, pull, output, call).await,
            Err(_) => call.finish(),
        }
    }

    /// The job's worker, once its assignment includes the slice's reduce task.
    async fn wait_for_reducer(&self, job: JobId, slice: &Slice) -> Option<Arc<WorkerDriver>> {
        let deadline = Instant::now() + ASSIGNMENT_TIMEOUT;
        let mut pause = Duration::from_millis(1);
        while Instant::now() < deadline {
            if let Some(driver) = self.get(job) {
                let (is_reducer, revision) = driver.step(|worker, _| {
                    let assignment = worker.assignment();
                    (assignment.reduce_tasks.contains(&slice.reduce_task), assignment.revision)
                })?;
                if is_reducer {
                    return Some(driver);
                }
                // Our assignment is as new as the sender's, so the reduce task has moved and waiting would not help.
                if revision >= slice.revision {
                    return None;
                }
            }
            sleep(pause).await;
            pause = (pause * 2).min(ASSIGNMENT_TIMEOUT / 16);
        }
        None
    }

    async fn wait_for_stage_output(
        &self,
        job: JobId,
        pull: &Pull,
    ) -> (Arc<WorkerDriver>, Gathered<Data>, Option<OwnedSemaphorePermit>) {
        let is_wide = pull.wanted.len() > WIDE_PULL_SOURCES;
        loop {
            let Some(driver) = self.get(job) else {
                sleep(WORKER_POLL_PERIOD).await;
                continue;
            };
            let permit = if is_wide { driver.wide_pulls.clone().acquire_owned().await.ok() } else { None };
            // Subscribing before looking means that a stage that ends in between is not missed.
            let stage_ended = driver.next_stage_end();
            if let Some(output) = driver.step(|worker, _| worker.output(pull)).flatten() {
                return (driver.clone(), output, permit);
            }
            drop(permit);
            stage_ended.await;
            if is_wide {
                sleep(WIDE_PULL_PAUSE).await;
            }
        }
    }
}
