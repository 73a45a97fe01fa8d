//! X

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use tokio::time::sleep;

use crate::cluster::membership::Membership;
use crate::cluster::records::{Records, Stored};
use crate::jobs::output;

const PERIOD: Duration = Duration::from_secs(5);

/// The first member sweeps for all. It does no harm if, for a while, two believe that they are first.
pub(crate) async fn collect_job_garbage(membership: Membership, records: Arc<Records>) {
    loop {
        sleep(PERIOD).await;
        if membership.is_first_member()
            && let Err(failure) = collect_once(&records).await
        {
            tracing::warn!(%failure, "cannot delete what jobs have left behind; will try again");
        }
    }
}

async fn collect_once(records: &Records) -> Result<(), Failure> {
    records.sweep_halts().await?;
    records.sweep().await?;
    // A node that died in a submit left a hidden folder. Once a retry has stored another plan, that needs no grace.
    for (_, Stored { value: (job, plan), .. }) in records.output_intents().await? {
        if records.plan(job).await?.is_some_and(|stored| stored.submitted != plan.submitted) {
            output::remove_drafts(&plan).await?;
        }
    }
    Ok(())
}
