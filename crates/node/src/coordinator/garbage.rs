//! Garbage collection of what ended jobs and failed submits leave behind.
//!
//! Invariant: every step is safe to repeat, so it does no harm if two nodes briefly both act as the first member.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_storage::objects::{Priority, with_urgency};
use tokio::time::sleep;

use crate::cluster::membership::Membership;
use crate::cluster::records::{JobRecords, Stored};
use crate::jobs::output;

const PERIOD: Duration = Duration::from_secs(5);

/// Collects garbage periodically, whenever this node is the cluster's first member.
pub(crate) async fn collect_job_garbage(membership: Membership, records: Arc<JobRecords>) {
    loop {
        sleep(PERIOD).await;
        if membership.is_first_member()
            && let Err(failure) = with_urgency(Priority::Background, collect_once(&records)).await
        {
            tracing::warn!(%failure, "cannot delete what jobs have left behind; will try again");
        }
    }
}

async fn collect_once(records: &JobRecords) -> Result<(), Failure> {
    records.delete_obsolete_halts().await?;
    records.delete_obsolete_referrals().await?;
    records.delete_late_checkpoints().await?;
    // A node that died during a submit left a hidden draft of the output folder. Once a retry has stored a different
    // plan, the draft can never be used, so it needs no grace period.
    for (_, Stored { value: (job, plan), .. }) in records.output_intents().await? {
        if records.plan(job).await?.is_some_and(|stored| stored.submitted != plan.submitted) {
            output::remove_drafts(&plan).await?;
        }
    }
    Ok(())
}
