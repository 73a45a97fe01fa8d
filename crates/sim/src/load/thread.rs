//! A node's one compute thread: it runs what the run queue gives it, and is preempted as a real one is.

use std::time::Duration;

use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{Priority, RunQueue, WorkItem};

use super::cluster::{Cluster, Event};
use crate::rng::millis;

/// A long work item makes way for a more urgent one after this long.
const QUANTUM: Duration = millis(10);

pub(super) struct Thread {
    pub(super) queue: RunQueue<Work>,
    pub(super) is_busy: bool,
    /// What the network has taken of the core, and has yet to delay the thread by.
    stolen: Duration,
}

/// A chunk or a task, or the rest of one.
pub(super) struct Work {
    /// What the rest is queued as.
    priority: Priority,
    /// On the fastest node.
    left: Duration,
    then: Event,
}

impl Work {
    pub(super) fn chunk(job: JobId, takes: Duration, then: impl FnOnce(&mut Cluster) + 'static) -> Work {
        Work { priority: Priority::Of(job), left: takes, then: Box::new(then) }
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
        let work = Work { priority, left: takes, then: Box::new(then) };
        self.machine(node).thread.queue.push(priority, work);
        self.dispatch(node);
    }

    /// Starts the next work item, if the thread is free.
    pub(super) fn dispatch(&mut self, node: NodeId) {
        let thread = &mut self.machine(node).thread;
        if thread.is_busy {
            return;
        }
        let Some(item) = thread.queue.next_item() else { return };
        // Only the tasks of a job that has ended, or has not begun here, are quick.
        let (mut work, charged) = match item {
            WorkItem::Quick(work) => (Work { left: Duration::ZERO, ..work }, None),
            WorkItem::Job { job, class, task } => {
                let work = task.or_else(|| self.start_chunk(node, job));
                (work.expect("a job that offers a chunk has one"), Some((job, class)))
            }
        };
        let machine = self.machine(node);
        let step = work.left.min(QUANTUM * 100 / machine.work_percent);
        let took = (step + std::mem::take(&mut machine.thread.stolen)) * machine.work_percent / 100;
        work.left -= step;
        machine.thread.is_busy = true;
        self.after(took, move |cluster| {
            let queue = &mut cluster.machine(node).thread.queue;
            if let Some((job, class)) = charged {
                queue.charge(job, class, took);
                queue.on_item_ended(job);
            }
            match work.left.is_zero() {
                true => (work.then)(cluster),
                false => queue.push(work.priority, work),
            }
            cluster.machine(node).thread.is_busy = false;
            cluster.dispatch(node);
        });
    }
}
