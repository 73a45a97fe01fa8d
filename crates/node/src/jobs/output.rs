//! The node's part in the two-phase commit of a job's output files.
//!
//! [`firstlight_storage::output`] has the steps, and why they are safe. The commit point is the stored job state that
//! finishes the job: files are assembled in a hidden folder before it, and published after it.

use std::sync::Arc;

use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::{Ending, JobState};
use firstlight_storage::objects::{Address, outlasting_outages};
use firstlight_storage::output::{AllowedOutputs, Output, Part};
use firstlight_storage::retry::{retry_outages, retry_transient};

use crate::cluster::records::JobRecords;

/// Decides which outputs jobs may write. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Outputs {
    records: Arc<JobRecords>,
    /// The places below which the operator allows output.
    allowed: AllowedOutputs,
}

impl Outputs {
    pub(crate) fn new(records: Arc<JobRecords>, allowed: AllowedOutputs) -> Outputs {
        Outputs { records, allowed }
    }

    /// The canonical path of `target`, if a job may create it.
    pub(crate) async fn admit(&self, target: &str) -> Result<String, Failure> {
        let (allowed, target) = (self.allowed.clone(), target.to_owned());
        let admitted = tokio::task::spawn_blocking(move || allowed.admit(&target)).await;
        admitted.map_err(|error| Failure::Transient(error.to_string()))?
    }

    /// Reserves the plan's output, if it has one, and makes its hidden folder. Call it before the plan is stored.
    ///
    /// It first stores an intent. That tells the garbage collector of the folder, in case the plan is never stored. It
    /// also tells other submits: each declares before it looks, so of two whose outputs nest, one sees the other.
    pub(crate) async fn prepare(&self, job: JobId, plan: &Plan) -> Result<(), Failure> {
        let Some(target) = &plan.options.output else { return Ok(()) };
        let intent = self.records.declare_output_intent(job, plan).await?;
        let checked = async {
            check_unfinished_outputs(&self.records, job, plan).await?;
            // A job may have finished, and so have left the intents, since the target was first admitted.
            self.admit(target).await
        };
        if let Err(refusal) = checked.await {
            if let Some((key, version)) = intent {
                self.records.withdraw_output_intent(&key, version).await?;
            }
            return Err(refusal);
        }
        with_output(plan, Output::prepare).await
    }
}

/// Fails if the output lies inside or around that of a job which is running, or is being submitted.
async fn check_unfinished_outputs(records: &JobRecords, job: JobId, plan: &Plan) -> Result<(), Failure> {
    let nests = |other: &Plan| Output::of(plan).zip(Output::of(other)).is_some_and(|(own, it)| own.nests_with(&it));
    for (_, intent) in records.output_intents().await? {
        let (other, other_plan) = intent.value;
        // An intent with no plan may be a dead submit's. A tombstone makes sure that it never becomes a job.
        if other == job || !nests(&other_plan) || records.plan_or_tombstone(other).await?.as_ref() != Some(&other_plan)
        {
            continue;
        }
        match records.job_state(other).await? {
            // The other job's output may be committed and not yet in place, and must be before this one is admitted.
            Some(job_state) if job_state.value.ending.is_some() => finalize(&other_plan, &job_state.value).await?,
            _ => {
                let [own, its] = [plan, &other_plan].map(|plan| plan.options.output.as_deref().unwrap_or_default());
                return Err(Failure::Permanent(format!(
                    "cannot write to {own}: job {other} is writing {its}, and one output may not lie inside another; \
                     name a folder beside it"
                )));
            }
        }
    }
    Ok(())
}

/// Undoes [`Outputs::prepare`], and all that was written since. A failure is only logged, since what is left is hidden
/// and costs only disk space.
pub(crate) async fn discard(plan: &Plan) {
    if let Err(failure) = remove_drafts(plan).await {
        tracing::warn!(%failure, "cannot remove a job's drafts");
    }
}

/// Removes the plan's hidden folder, with every file that was not published.
pub(crate) async fn remove_drafts(plan: &Plan) -> Result<(), Failure> {
    with_output(plan, Output::discard).await
}

/// Gathers the parts of the output in its hidden folder. Call it before storing the job state that finishes the job in
/// this epoch.
pub(crate) async fn assemble(plan: &Plan, epoch: u32, parts: Vec<Part>) -> Result<(), Failure> {
    let target = plan.options.output.as_deref().map(Address::parse).transpose()?.flatten();
    let assemble = move |output: &Output| output.assemble(epoch, &parts);
    retry_outages(|| outlasting_outages(target.as_ref(), || with_output(plan, assemble.clone()))).await
}

/// Makes the files agree with a stored `job_state` that ends the job: publishes them if it finished, and removes the
/// drafts. No client hears of the ending before this.
///
/// Fails only if output that was committed cannot be put in its place.
pub(crate) async fn finalize(plan: &Plan, job_state: &JobState) -> Result<(), Failure> {
    if let (Some(Ending::Finished), epoch) = (&job_state.ending, job_state.epoch) {
        with_output(plan, move |output| output.publish(epoch)).await?;
    }
    discard(plan).await;
    Ok(())
}

/// Runs a blocking, idempotent step on the plan's output, if it has one, and retries transient failures.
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
    retry_transient(attempt).await
}
