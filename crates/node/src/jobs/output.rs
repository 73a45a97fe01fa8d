//! The node's part in the two-phase commit of a job's output files.
//!
//! [`firstlight_storage::output`] has the steps, and why they are safe. The commit point is the stored job state that
//! finishes the job: files are assembled in a hidden folder before it, and published after it.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::{JobSummary, TableSummary};
use firstlight_model::saved::CatalogChange;
use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::{Ending, JobState};
use firstlight_storage::objects::{Address, outlasting_outages};
use firstlight_storage::output::{AllowedOutputs, Output, Part, Publication};
use firstlight_storage::retry::{retry_outages, retry_transient};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::catalog::Verdict;
use crate::cluster::clock::ClusterClock;
use crate::cluster::membership::Membership;
use crate::cluster::records::{JobCosts, JobRecords};
use crate::cluster::rollback::is_cluster_folder;
use crate::jobs::job::{Job, short_summary};
use crate::jobs::saving::Saver;

/// How long a submit waits for the plan of one that races with it and has precedence.
const RACE_TIMEOUT: Duration = Duration::from_secs(2);
const RACE_POLL: Duration = Duration::from_millis(20);

/// How long the last event of a job with an output waits for the record of its end.
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a listing of jobs waits for an output's store.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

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
        let target = admitted.map_err(|error| Failure::Transient(error.to_string()))??;
        // A cluster's folder is known by its name, whichever cluster has it, and however its store is spelled.
        if target.split('/').any(is_cluster_folder) || self.allowed.is_reserved(&target) {
            return Err(Failure::Permanent(format!(
                "cannot write to {target}: a cluster keeps its own files there; name a folder elsewhere"
            )));
        }
        Ok(target)
    }

    /// Fails if an admitted `target` lies in the folder of one of these tables, whose next `table add` would take it in.
    pub(crate) async fn check_outside(&self, target: &str, tables: Vec<TableSummary>) -> Result<(), Failure> {
        let (allowed, target) = (self.allowed.clone(), target.to_owned());
        let check = move || match tables.iter().find(|table| allowed.intrudes_on(&target, &table.path)) {
            Some(TableSummary { name, path, .. }) => Err(Failure::Permanent(format!(
                "cannot write to {target}: its files would become part of the table {name}. Name a folder outside it, or \
                 give the nodes --allow-output {path} if jobs are meant to add to that table"
            ))),
            None => Ok(()),
        };
        tokio::task::spawn_blocking(check).await.map_err(|error| Failure::Transient(error.to_string()))?
    }

    /// Reserves the plan's output, if it has one, and makes its hidden folder. Call it before the plan is stored.
    ///
    /// It first stores an intent. That tells the garbage collector of the folder, in case the plan is never stored. It
    /// also tells other submits: each declares before it looks, so of two whose outputs overlap, one sees the other.
    pub(crate) async fn prepare(&self, job: JobId, plan: &Plan) -> Result<(), Failure> {
        let Some(target) = &plan.options.output else { return Ok(()) };
        let intent = self.records.declare_output_intent(job, plan).await?;
        let checked = async {
            check_unfinished_outputs(&self.records, job, plan).await?;
            // A job may have finished, and so have left the intents, since the target was first admitted. A saved table's
            // folder is the cluster's own choice.
            if plan.change.is_some() { Ok(()) } else { self.admit(target).await.map(drop) }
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

/// Fails if the output is, or lies inside or around, that of a job which is running, or is being submitted.
async fn check_unfinished_outputs(records: &JobRecords, job: JobId, plan: &Plan) -> Result<(), Failure> {
    let overlaps = |other: &Plan| Output::of(plan).zip(Output::of(other)).is_some_and(|(own, it)| own.overlaps(&it));
    for (_, intent) in records.output_intents().await? {
        let (other, other_plan) = intent.value;
        if other == job || !overlaps(&other_plan) {
            continue;
        }
        // Of submits that race, the one with the least id goes first. Otherwise each could refuse the others.
        let deadline = Instant::now() + RACE_TIMEOUT;
        while other < job && Instant::now() < deadline && records.plan_without_text(other).await?.is_none() {
            if records.is_collected(other).await? {
                break;
            }
            sleep(RACE_POLL).await;
        }
        // An intent with no plan may be a dead submit's. A tombstone makes sure that it never becomes a job.
        let is_another = |stored: Plan| stored.nonce != other_plan.nonce;
        if records.plan_or_tombstone(other).await?.is_none_or(is_another) {
            continue;
        }
        match records.job_state(other).await? {
            // The other job's output may be committed and not yet in place, and must be before this one is admitted.
            Some(job_state) if job_state.value.ending.is_some() => {
                if records.ended_job(other).await?.is_none() {
                    publish(&other_plan, &job_state.value).await?;
                }
            }
            _ => {
                let [own, its] = [plan, &other_plan].map(|plan| plan.options.output.as_deref().unwrap_or_default());
                return Err(Failure::Permanent(format!(
                    "cannot write to {own}: job {other} is writing {its}, and one output may not be, or lie inside, another; \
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

/// Makes the files and the catalog agree with a stored `job_state` that ends the job. No client hears of the ending before
/// this. A change that the catalog refuses counts as [`Publication::Taken`].
pub(crate) async fn finalize(
    saver: Saver<'_>,
    job: JobId,
    plan: &Plan,
    job_state: &JobState,
) -> Result<Publication, Failure> {
    let Some(change) = change_of(plan).filter(|_| job_state.ending == Some(Ending::Finished)) else {
        return publish(plan, job_state).await;
    };
    // Once it is decided, the table may have been dropped and its files deleted.
    let verdict = match Box::pin(saver.verdict(job, plan)).await? {
        Some(verdict) => verdict,
        None => match publish(plan, job_state).await? {
            Publication::InPlace => Box::pin(saver.commit_job(job, plan, change)).await?,
            unpublished => return Ok(unpublished),
        },
    };
    saver.catalog.copy_names().await;
    Ok(verdict.map_or_else(Publication::Taken, |()| Publication::InPlace))
}

/// Makes the files agree with a stored `job_state` that ends the job: publishes them if it finished, and removes the
/// drafts.
///
/// Fails only if output that was committed cannot be put in its place yet. The drafts stay unless it is in place.
async fn publish(plan: &Plan, job_state: &JobState) -> Result<Publication, Failure> {
    let mut publication = Publication::InPlace;
    if let (Some(Ending::Finished), Some(output), epoch) = (&job_state.ending, Output::of(plan), job_state.epoch) {
        publication = retry_transient(|| off_the_runtime(output.clone(), move |output| output.publish(epoch))).await?;
    }
    if publication == Publication::InPlace {
        discard(plan).await;
    }
    Ok(publication)
}

/// Like [`finalize`], for a node that is about to tell a client of the ending. Fails unless the output was put in place.
pub(crate) async fn confirm(saver: Saver<'_>, job: JobId, plan: &Plan, job_state: &JobState) -> Result<(), Failure> {
    let target = plan.options.output.as_deref().unwrap_or_default();
    let unseen = || format!("cannot find the job's output {target}; every node must see the same folder there");
    let attempt = || async {
        match finalize(saver, job, plan, job_state).await? {
            Publication::InPlace => Ok(()),
            Publication::Taken(why) => Err(Failure::Permanent(why)),
            // The node that cleaned up after the job has recorded whether the output was ever in place.
            Publication::NotFound => match saver.records.ended_job(job).await? {
                Some(ended) if ended.summary.state == "finished" => Ok(()),
                Some(_) => Err(Failure::Permanent(unseen())),
                None => Err(Failure::Transient(unseen())),
            },
        }
    };
    retry_transient(attempt).await
}

/// Records the end of a job whose output is in place, before a client is told. That client may move the output at once,
/// and a successor would then think that it was never published. If this fails, the job's clean-up records the end.
pub(crate) async fn record_published(
    records: &JobRecords,
    clock: &ClusterClock,
    membership: &Membership,
    job: &Job,
    job_state: &JobState,
) {
    if job.plan.options.output.is_some() && job_state.ending == Some(Ending::Finished) {
        let summary = short_summary(job.id, &job.plan, job_state, &membership.members());
        let costs = JobCosts::of(&job.plan, job_state);
        _ = timeout(RECORD_TIMEOUT, async { records.store_ended(job.id, clock.date().await?, summary, costs).await })
            .await;
    }
}

/// The plan's change, unless it leaves the directory as it is.
fn change_of(plan: &Plan) -> Option<&CatalogChange> {
    plan.change.as_deref().filter(|change| change.draft.is_some() || !change.edits.is_empty())
}

/// Corrects the `summary` of a job whose effect follows its stored ending. To its users, it is running until its output is
/// in place and its change is made, and has failed if those are refused. Returns the reason for that.
pub(crate) async fn show_effect(
    saver: Saver<'_>,
    job: JobId,
    plan: &Plan,
    job_state: &JobState,
    summary: &mut JobSummary,
) -> Result<Option<String>, Failure> {
    if job_state.ending != Some(Ending::Finished) {
        return Ok(None);
    }
    let verdict = effect(saver, job, plan).await?;
    match verdict {
        None => "running".clone_into(&mut summary.state),
        Some(Err(_)) => "failed".clone_into(&mut summary.state),
        Some(Ok(())) => {}
    }
    Ok(verdict.and_then(Result::err))
}

/// What became of a finished job's output and change. `None` if that is not known yet.
async fn effect(saver: Saver<'_>, job: JobId, plan: &Plan) -> Result<Option<Verdict>, Failure> {
    if change_of(plan).is_some() {
        return Box::pin(saver.verdict(job, plan)).await;
    }
    let Some(output) = Output::of(plan) else { return Ok(Some(Ok(()))) };
    if let Some(ended) = saver.records.ended_job(job).await? {
        let unplaced = || "the job's output could not be put in place; its events say why".to_owned();
        return Ok(Some((ended.summary.state == "finished").then_some(()).ok_or_else(unplaced)));
    }
    Ok((timeout(LISTING_TIMEOUT, off_the_runtime(output, Output::is_in_place)).await == Ok(Ok(true))).then_some(Ok(())))
}

/// Runs a blocking, idempotent step on the plan's output, if it has one, and retries transient failures.
async fn with_output(
    plan: &Plan,
    step: impl Fn(&Output) -> Result<(), Failure> + Clone + Send + 'static,
) -> Result<(), Failure> {
    let Some(output) = Output::of(plan) else { return Ok(()) };
    retry_transient(|| off_the_runtime(output.clone(), step.clone())).await
}

async fn off_the_runtime<T: Send + 'static>(
    output: Output,
    step: impl FnOnce(&Output) -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(move || step(&output)).await;
    outcome.unwrap_or_else(|error| Err(Failure::Transient(error.to_string())))
}
