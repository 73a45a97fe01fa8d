//! A worker's part in draining its node: it checkpoints its reducers, and stays until other nodes have taken over.
//!
//! All of this only saves time. If the node stops at any point, the job recovers as it would from a crash.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use firstlight_protocol::{Piece, ReduceTask, Worker};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::WorkerDriver;
use crate::worker::data::Data;

const POLL_PERIOD: Duration = Duration::from_millis(20);

/// The longest that a node stays only to serve its retained runs. A job that seldom refreshes would take far longer to
/// show that it is done with them.
const RETAINED_RUNS_TIMEOUT: Duration = Duration::from_secs(20);

impl WorkerDriver {
    /// Checkpoints each of this node's reducers, whatever that costs, so that their successors map nothing again.
    pub(crate) async fn checkpoint_reduce_tasks(self: Arc<Self>) {
        let save = async |reduce_task: ReduceTask| {
            let Some(state) = self.wait_for_state_at_cut(reduce_task).await else { return };
            if let Err(failure) = self.checkpointer.save_full(reduce_task, state).await {
                let job = self.scope.job.id;
                tracing::warn!(%job, reduce_task.partition, %failure, "cannot save a reducer before leaving");
            }
        };
        self.scope.ended.run_until_cancelled(join_all(self.local_reduce_tasks().into_iter().map(save))).await;
    }

    /// Returns once this node has no task in the job, and its successors have fetched what they need from it.
    pub(crate) async fn wait_for_handover(self: Arc<Self>) {
        while self.has_roles() {
            sleep(POLL_PERIOD).await;
        }
        // The cut after the next is made only once every reducer has answered for a cut that came after the move.
        let cut_seq = || self.current(|worker| worker.assignment().seq);
        let Some(moved_at) = cut_seq() else { return };
        let two_cuts = async {
            while cut_seq().is_some_and(|seq| seq < moved_at + 2) {
                sleep(POLL_PERIOD).await;
            }
        };
        timeout(RETAINED_RUNS_TIMEOUT, two_cuts).await.unwrap_or_default();
    }

    /// Whether any of the job's map or reduce tasks is assigned to this node.
    pub(crate) fn has_roles(self: &Arc<Self>) -> bool {
        !self.local_reduce_tasks().is_empty()
            || self.current(|worker| !worker.assignment().map_tasks.is_empty()).unwrap_or(false)
    }

    /// A reducer's state, once it is not between two cuts. `None` if there is no cut yet, or the reducer has moved.
    async fn wait_for_state_at_cut(self: &Arc<Self>, reduce_task: ReduceTask) -> Option<Piece<Data>> {
        loop {
            let looked = self.current(|worker| {
                let assignment = worker.assignment();
                let has_state = assignment.seq > 0 && assignment.reduce_tasks.contains(&reduce_task);
                has_state.then(|| worker.state_of(reduce_task))
            });
            match looked.flatten()? {
                Some(state) => return Some(state),
                None => sleep(POLL_PERIOD).await,
            }
        }
    }

    /// Looks at the worker, unless its job has ended or has moved to another build.
    fn current<T>(self: &Arc<Self>, look: impl FnOnce(&Worker<Data>) -> T) -> Option<T> {
        self.step(|worker, _| look(worker)).filter(|_| !self.is_left_behind.load(Relaxed))
    }

    fn local_reduce_tasks(self: &Arc<Self>) -> Vec<ReduceTask> {
        let reduce_tasks = self.current(|worker| worker.assignment().reduce_tasks.clone()).unwrap_or_default();
        reduce_tasks.into_iter().filter(|reduce_task| reduce_task.node == self.services.membership.id()).collect()
    }
}
