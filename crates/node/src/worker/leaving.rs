//! A worker's part in draining its node.

use std::sync::Arc;
use std::time::Duration;

use firstlight_protocol::{Assignment, ReduceTask};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Working;

const POLL: Duration = Duration::from_millis(20);

/// The longest to stay for the sake of kept runs. A job that refreshes seldom would give no sign that it is done with them.
const LINGERING_MAX: Duration = Duration::from_secs(20);

impl Working {
    /// Checkpoints each reducer here at its next whole cut, however large, so that its next reducer maps nothing again.
    pub(crate) async fn checkpoint_reduce_tasks(self: Arc<Self>) {
        let save = async |reduce_task: ReduceTask| {
            let state = loop {
                let is_held =
                    |assignment: &Assignment| assignment.seq > 0 && assignment.reduce_tasks.contains(&reduce_task);
                match self
                    .step(|worker, _| is_held(worker.assignment()).then(|| worker.state_of(reduce_task)))
                    .flatten()
                {
                    None => return,
                    Some(None) => sleep(POLL).await,
                    Some(Some(state)) => break state,
                }
            };
            if let Err(failure) = self.save_whole(reduce_task, state).await {
                tracing::warn!(job = %self.job.id, reduce_task.partition, %failure, "cannot save a reducer before leaving");
            }
        };
        self.ended.run_until_cancelled(join_all(self.reduce_tasks().into_iter().map(save))).await;
    }

    /// Returns once this node has no role in the job, and its successors have taken what they need from it.
    pub(crate) async fn wait_for_handover(self: Arc<Self>) {
        while self.has_roles() {
            sleep(POLL).await;
        }
        // The cut after the next is made only once every reducer has answered for a cut that came after the move.
        let seq = || self.step(|worker, _| worker.assignment().seq);
        let Some(relieved_at) = seq() else { return };
        let two_cuts = async {
            while seq().is_some_and(|seq| seq < relieved_at + 2) {
                sleep(POLL).await;
            }
        };
        timeout(LINGERING_MAX, two_cuts).await.unwrap_or_default();
    }

    pub(crate) fn has_roles(self: &Arc<Self>) -> bool {
        !self.reduce_tasks().is_empty()
            || self.step(|worker, _| !worker.assignment().map_tasks.is_empty()).unwrap_or(false)
    }

    fn reduce_tasks(self: &Arc<Self>) -> Vec<ReduceTask> {
        let reduce_tasks = self.step(|worker, _| worker.assignment().reduce_tasks.clone()).unwrap_or_default();
        reduce_tasks.into_iter().filter(|reduce_task| reduce_task.node == self.context.id).collect()
    }
}
