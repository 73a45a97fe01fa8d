//! A worker's part in draining its node.

use std::sync::Arc;
use std::time::Duration;

use firstlight_protocol::{Home, Orders};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Working;

const POLL: Duration = Duration::from_millis(20);

/// The longest to stay for the sake of kept runs. A job that refreshes seldom would give no sign that it is done with them.
const LINGERING_MAX: Duration = Duration::from_secs(20);

impl Working {
    /// Checkpoints each reducer here at its next whole cut, however large, so that its next home maps nothing again.
    pub(crate) async fn save_homes(self: Arc<Self>) {
        let save = async |home: Home| {
            let state = loop {
                let is_held = |orders: &Orders| orders.seq > 0 && orders.homes.contains(&home);
                match self.step(|worker, _| is_held(worker.orders()).then(|| worker.state_of(home))).flatten() {
                    None => return,
                    Some(None) => sleep(POLL).await,
                    Some(Some(state)) => break state,
                }
            };
            if let Err(failure) = self.save_whole(home, state).await {
                tracing::warn!(job = %self.job.id, home.partition, %failure, "cannot save a reducer before leaving");
            }
        };
        self.ended.run_until_cancelled(join_all(self.homes().into_iter().map(save))).await;
    }

    /// Returns once this node has no role in the job, and its successors have taken what they need from it.
    pub(crate) async fn outlast_roles(self: Arc<Self>) {
        while self.has_roles() {
            sleep(POLL).await;
        }
        // The cut after the next is made only once every home has answered for a cut that came after the move.
        let seq = || self.step(|worker, _| worker.orders().seq);
        let Some(relieved_at) = seq() else { return };
        let two_cuts = async {
            while seq().is_some_and(|seq| seq < relieved_at + 2) {
                sleep(POLL).await;
            }
        };
        timeout(LINGERING_MAX, two_cuts).await.unwrap_or_default();
    }

    pub(crate) fn has_roles(self: &Arc<Self>) -> bool {
        !self.homes().is_empty() || self.step(|worker, _| !worker.orders().shifts.is_empty()).unwrap_or(false)
    }

    fn homes(self: &Arc<Self>) -> Vec<Home> {
        let homes = self.step(|worker, _| worker.orders().homes.clone()).unwrap_or_default();
        homes.into_iter().filter(|home| home.node == self.context.id).collect()
    }
}
