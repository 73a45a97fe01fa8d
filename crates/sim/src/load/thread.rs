//! A node's one compute thread: it runs what the run queue gives it, and is preempted as a real one is.

use std::time::Duration;

pub(super) use super::run_queue::{Demand, Priority, Refresh, RunQueue, Tenant, WorkItem};
use firstlight_model::{JobId, NodeId};

use super::cluster::{Cluster, Event};
use crate::rng::millis;

/// A merge yields between pages, about this often.
const MERGE_STEP: Duration = millis(10);

pub(super) struct Thread {
    pub(super) queue: RunQueue<Work>,
    is_busy: bool,
    /// What the network has taken of the core, and has yet to delay the thread by.
    stolen: Duration,
}

/// A chunk or a task, or the rest of one.
pub(super) struct Work {
    /// What the rest is queued as.
    priority: Priority,
    /// On the fastest node.
    left: Duration,
    is_chunk: bool,
    then: Event,
}

impl Work {
    pub(super) fn chunk(job: JobId, takes: Duration, then: impl FnOnce(&mut Cluster) + 'static) -> Work {
        Work { priority: Priority::Of(job), left: takes, is_chunk: true, then: Box::new(then) }
    }
}

impl Thread {
    pub(super) fn new() -> Thread {
        Thread { queue: RunQueue::new(1), is_busy: false, stolen: Duration::ZERO }
    }

    pub(super) fn steal(&mut self, time: Duration) {
        self.stolen += time;
    }

    /// Returns how many threads are busy. An idle core has had time for the network.
    pub(super) fn tick(&mut self) -> u32 {
        self.stolen *= u32::from(self.is_busy);
        self.is_busy.into()
    }
}

impl Cluster {
    pub(super) fn compute(
        &mut self,
        node: NodeId,
        priority: Priority,
        takes: Duration,
        then: impl FnOnce(&mut Cluster) + 'static,
    ) {
        let work = Work { priority, left: takes, is_chunk: false, then: Box::new(then) };
        self.machine(node).thread.queue.push(priority, work);
        self.dispatch(node);
    }

    /// Starts the next work item, if the thread is free.
    pub(super) fn dispatch(&mut self, node: NodeId) {
        let thread = &mut self.machine(node).thread;
        if thread.is_busy {
            return;
        }
        let (work, charged) = match thread.queue.next() {
            None => return,
            Some(WorkItem::Quick(work)) => (Some(work), None),
            Some(WorkItem::Job { job, task, share }) => {
                (task.or_else(|| self.start_chunk(node, job)), Some((job, share)))
            }
        };
        let mut work = work.expect("a job that offers a chunk has one");
        let machine = self.machine(node);
        let quantum = if work.is_chunk { millis(250) } else { MERGE_STEP };
        let is_wanted = work.priority.job().is_some_and(|job| machine.jobs.contains_key(&job));
        work.left *= u32::from(is_wanted);
        let step = work.left.min(quantum * 100 / machine.work_percent);
        let took = (step + std::mem::take(&mut machine.thread.stolen)) * machine.work_percent / 100;
        (work.left, work.is_chunk, machine.thread.is_busy) = (work.left - step, false, true);
        self.after(took, move |cluster| {
            if let Some((job, share)) = charged {
                cluster.machine(node).thread.queue.charge(job, share, took);
            }
            match work.left.is_zero() {
                true => (work.then)(cluster),
                false => cluster.machine(node).thread.queue.push(work.priority, work),
            }
            cluster.machine(node).thread.is_busy = false;
            cluster.dispatch(node);
        });
    }
}
