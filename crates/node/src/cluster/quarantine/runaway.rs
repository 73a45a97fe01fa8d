//! Finds a thread that goes on computing for a query that nobody wants, and has the node restart to get it back.
//!
//! Invariant: a running job is never judged, however long its steps are. It is listed, and can be cancelled.

use std::collections::HashMap;
use std::time::Duration;

use firstlight_compute::budget::Owner;
use firstlight_compute::budget::runaway::{self, LongStep};
use firstlight_storage::retry::retry_transient;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{AlarmRecorder, Statement};

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// After this much processor time in one step, the node asks whether the step's job is still running.
const SUSPECT_TIME: Duration = Duration::from_secs(3);

/// How much more it may take once its job is known to have ended. A statement that has no job gets the two together,
/// which is all that planning may take.
const GRACE: Duration = Duration::from_secs(7);

impl AlarmRecorder {
    pub(super) async fn watch_for_runaways(self) {
        let mut unwanted_since = HashMap::new();
        loop {
            sleep(POLL_PERIOD).await;
            let steps = runaway::long_steps(SUSPECT_TIME);
            unwanted_since.retain(|id, _| steps.iter().any(|step| step.id == *id));
            for LongStep { id, owner, used } in steps {
                match unwanted_since.get(&id) {
                    Some(&since) if used >= since + GRACE => return self.give_up(owner).await,
                    None if self.is_unwanted(&owner).await => _ = unwanted_since.insert(id, used),
                    _ => {}
                }
            }
        }
    }

    async fn is_unwanted(&self, owner: &Owner) -> bool {
        let Some(job) = owner.job else { return true };
        matches!(self.records.job_state(job).await, Ok(Some(job_state)) if job_state.value.ending.is_some())
    }

    async fn give_up(&self, owner: Owner) {
        let reason = format!(
            "One step of this query could not be stopped on node {}. Look for a pattern or a function that is applied \
             to a very long value",
            self.node_name
        );
        tracing::error!(job = owner.job.map(|job| job.to_string()), reason, "a query will not give its thread back");
        let halts = Statement::new(&owner.user, &owner.text).fatal_halts();
        let store = || try_join_all(halts.iter().map(|&halt| self.records.store_halt(halt, &reason)));
        if let Err(failure) = retry_transient(store).await {
            tracing::error!(%failure, "cannot record which query is holding a thread");
        }
        runaway::request_restart();
    }
}
