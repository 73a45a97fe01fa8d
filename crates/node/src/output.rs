//! The node's part in committing a job's output. [`firstlight_storage::output`] has the steps, and why they are safe.

use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::{Ending, Ledger};
use firstlight_storage::output::{Output, Part};

use crate::records::{Records, persistently};

/// Comes before the job's plan is stored. It first leaves word for the collector, in case that never happens.
pub(crate) async fn prepare(records: &Records, job: JobId, plan: &Plan) -> Result<(), Failure> {
    if plan.options.output.is_some() {
        records.declare_output_intent(job, plan).await?;
    }
    with_output(plan, Output::prepare).await
}

/// Undoes [`prepare`], and all that was written since. What it cannot remove is hidden, and harms only the disk.
pub(crate) async fn discard(plan: &Plan) {
    if let Err(failure) = remove_drafts(plan).await {
        tracing::warn!(%failure, "cannot remove a job's drafts");
    }
}

pub(crate) async fn remove_drafts(plan: &Plan) -> Result<(), Failure> {
    with_output(plan, Output::discard).await
}

/// Comes before the ledger that finishes the job in this epoch.
pub(crate) async fn assemble(plan: &Plan, epoch: u32, parts: Vec<Part>) -> Result<(), Failure> {
    with_output(plan, move |output| output.assemble(epoch, &parts)).await
}

/// Makes the files agree with a stored `ledger` that ends the job. No client hears of that ending before this.
///
/// It fails only if output that was committed is not in its place.
pub(crate) async fn settle(plan: &Plan, ledger: &Ledger) -> Result<(), Failure> {
    if let (Some(Ending::Finished), epoch) = (&ledger.ending, ledger.epoch) {
        with_output(plan, move |output| output.publish(epoch)).await?;
    }
    discard(plan).await;
    Ok(())
}

async fn with_output(
    plan: &Plan,
    step: impl Fn(&Output) -> Result<(), Failure> + Clone + Send + 'static,
) -> Result<(), Failure> {
    let Some(output) = Output::of(plan) else { return Ok(()) };
    let attempt = || {
        let (step, output) = (step.clone(), output.clone());
        let outcome = tokio::task::spawn_blocking(move || step(&output));
        async { outcome.await.unwrap_or_else(|error| Err(Failure::Transient(error.to_string()))) }
    };
    persistently(attempt).await
}
