//! Starts a batch job again once the build that planned it has no node left.
//!
//! Another build cannot trust the plan, so the job ends as failed, and its request is planned anew as its *successor*. Clients of
//! the job are given the successor's progress and last answer.
//!
//! Invariant: a job has at most one successor, since that one's id follows from its own plan. [`RestartStep`] has the order of the steps.

use std::sync::Arc;

use firstlight_model::api::{Answer, Event, StopReason, Submission};
use firstlight_model::saved::Session;
use firstlight_model::{Failure, JobId, PinnedTable, Plan, Source, Work, may_be_abridged, mix};
use firstlight_protocol::{JobState, RestartStep};
use firstlight_sql::Planned;

use super::planning::LISTED_TEXT_BYTES_MAX;
use super::submit::Submitter;
use crate::cluster::versions::has_outlived_build;
use crate::jobs::event::{Delivery, EncodedEvent};
use crate::jobs::job::{Job, coverage};
use crate::jobs::{answer_schema, output};

impl Submitter {
    /// The job that takes the place of one which has outlived its build, if it has. This starts it if need be.
    pub(crate) async fn successor(&self, job: &Job, job_state: &JobState) -> Result<Option<Arc<Job>>, Failure> {
        self.restart_from(RestartStep::CheckHint, job, job_state).await
    }

    /// The successor that a cancel must stop too. If there is none, there never will be.
    pub(crate) async fn successor_to_cancel(
        &self,
        job: &Job,
        job_state: &JobState,
    ) -> Result<Option<Arc<Job>>, Failure> {
        self.restart_from(RestartStep::Forbid, job, job_state).await
    }

    async fn restart_from(
        &self,
        first: RestartStep,
        job: &Job,
        job_state: &JobState,
    ) -> Result<Option<Arc<Job>>, Failure> {
        if !has_outlived_build(job_state) {
            return Ok(None);
        }
        let (records, id, mut next) = (&self.records, JobId(mix(job.id.0, job.plan.nonce)), Some(first));
        while let Some(step) = next {
            next = step.next(match step {
                RestartStep::Forbid => records.plan_or_tombstone(id).await?.is_some(),
                RestartStep::CheckHint => records.hint_of(job.id).await?.is_some(),
                RestartStep::CheckPlan => records.plan_without_text(id).await?.is_some(),
                RestartStep::CheckCancel => records.is_cancelled(job.id).await?,
                RestartStep::Start => Box::pin(self.start_again(job, id)).await.map(|()| true)?,
                RestartStep::CheckBegun => records.job_state(id).await?.is_some(),
                RestartStep::Hint => records.hint(id, None, self.membership.id()).await.map(|()| true)?,
            });
        }
        Ok(self.records.plan(id).await?.map(|plan| self.jobs.share(id, Arc::new(plan))))
    }

    async fn start_again(&self, job: &Job, id: JobId) -> Result<(), Failure> {
        let Planned { plan, answer_schema, .. } = match self.plan_again(&job.plan, id).await {
            Ok(Some(planned)) => planned,
            Ok(None) => return Ok(()),
            Err(failure) if failure.is_retryable() => return Err(failure),
            Err(failure) => {
                tracing::warn!(job = %job.id, %failure, "a job has outlived its build, and cannot start again");
                return Ok(());
            }
        };
        self.runner.catalog.copy_pinned_indexes(&plan).await;
        let schema = answer_schema::encode(&plan, answer_schema.as_ref());
        self.submit_planned(id, plan.clone(), &schema).await?;
        if self.records.plan_without_text(id).await?.is_some_and(|stored| stored.nonce == plan.nonce) {
            tracing::info!(job = %job.id, successor = %id, "a job has outlived its build, and starts again");
        } else {
            output::discard(&plan).await;
            // A cancel may have taken the id.
            self.records.remove_hint_unless_planned(id).await?;
        }
        Ok(())
    }

    /// This build's plan for the same request, with its output prepared. `None` if only its client can ask for that.
    async fn plan_again(&self, former: &Plan, id: JobId) -> Result<Option<Planned>, Failure> {
        let Some(submission) = submission_of(former) else { return Ok(None) };
        let mut planned = Box::pin(self.planner.plan(id, &former.user, submission, Some(former), &mut None)).await?;
        if matches!(former.work, Work::Program(_)) {
            // Its files are in the shared store already.
            planned.plan.work = former.work.clone();
        }
        if !self.means_the_same(former, &planned.plan).await? {
            return Ok(None);
        }
        self.outputs.prepare(id, &planned.plan).await.map(|()| Some(planned))
    }

    /// A name may have meant a temporary relation of a session that is gone. So views and saved tables must be just as they
    /// were, and only added tables and streams may have moved on.
    async fn means_the_same(&self, former: &Plan, plan: &Plan) -> Result<bool, Failure> {
        let reads_a_path = matches!(&former.work, Work::Program(program) if matches!(program.input, Source::Lines(_)));
        for before in former.tables().filter(|_| !reads_a_path) {
            let Some(now) = plan.tables().find(|now| now.name == before.name) else { return Ok(false) };
            if now.version != before.version && !Box::pin(self.are_of_one_table(before, now)).await? {
                return Ok(false);
            }
        }
        let [before, now] = [former, plan].map(|plan| plan.change.iter().flat_map(|change| &change.edits));
        Ok(plan.work == former.work && before.zip(now).all(|(before, now)| before.found().admits(now.found())))
    }

    /// Whether two versions have one source, and the same columns, since clients have been told the answer's. Each saved or
    /// temporary table has a path of its own.
    async fn are_of_one_table(&self, before: &PinnedTable, now: &PinnedTable) -> Result<bool, Failure> {
        let catalog = &self.runner.catalog;
        let identify = async |pin: PinnedTable| {
            let stream = catalog.table_snapshot(pin.version).await?.map(|snapshot| snapshot.stream());
            let table = catalog.table(&PinnedTable { sample: Vec::new(), ..pin }).await?;
            let path = stream.is_none().then(|| table.definition().path.clone());
            Ok::<_, Failure>((stream, path, table.schema().fields().clone()))
        };
        Ok(identify(before.clone()).await? == identify(now.clone()).await?)
    }
}

/// The request that `plan` was made for. A receipt describes one plan, a session's change needs its session, and a sample's
/// keeper starts its own builds again.
fn submission_of(plan: &Plan) -> Option<Submission> {
    if plan.statement.as_ref().is_some_and(|text| may_be_abridged(text, LISTED_TEXT_BYTES_MAX)) {
        return None;
    }
    // Its rows depend on the role of its user's token, which the plan does not have.
    if plan.tables().any(|table| table.name == firstlight_sql::SYSTEM_JOBS) {
        return None;
    }
    let mut submission = Submission { options: plan.options.clone(), ..Submission::default() };
    match &plan.work {
        Work::Sql(sql) => submission.sql = Some(plan.statement.as_ref().unwrap_or(sql).clone()),
        Work::Program(program) => submission.program = Some((**program).clone()),
        _ => return None,
    }
    if let Some(change) = &plan.change {
        if !(change.temporary.is_empty() && change.uncommitted.is_empty()) {
            return None;
        }
        submission.session = Session { is_administrator: change.is_administrator, ..Session::default() };
        // A saved table's folder is the planner's choice.
        submission.options.output = None;
    }
    Some(submission).filter(|_| !plan.options.receipt)
}

fn notice(successor: &Job) -> String {
    format!(
        "the nodes' build changed under the job, so it started again as job {}, on its tables as they were then",
        successor.id
    )
}

/// Tells a job's client that it is waiting for the `successor`.
pub(super) fn status(successor: &Job) -> EncodedEvent {
    EncodedEvent::new(Event::Status { state: "waiting".to_owned(), message: notice(successor), place: None })
}

/// Makes the `last` of a successor's events fit to follow those of `job`, which has `ended`. `None` if it is an estimate that
/// is within the error, and yet has less coverage than the client may have seen.
pub(super) fn as_last_event(
    last: Option<Delivery>,
    job: &Job,
    ended: &JobState,
    successor: &Job,
) -> Result<Option<Delivery>, Failure> {
    let broken_off = || Failure::Transient(format!("the events of job {} broke off", successor.id));
    let Delivery { event, more_rows } = last.ok_or_else(broken_off)?;
    let follow_on = |mut answer: Answer<_>| {
        answer.seq += ended.commit.seq + 1;
        answer.warnings.push(notice(successor));
        answer
    };
    let event = match event.decode()? {
        Event::Final(answer) => Event::Final(follow_on(answer)),
        Event::Stopped(answer) if answer.coverage >= coverage(&job.plan, &ended.commit) => {
            Event::Stopped(follow_on(answer))
        }
        Event::Stopped(Answer { reason: Some(StopReason::UntilError), .. }) => return Ok(None),
        Event::Stopped(_) => Event::error(format!("{}. It was then cancelled", notice(successor))),
        error @ Event::Error { .. } => error,
        _ => return Err(broken_off()),
    };
    Ok(Some(Delivery { event: EncodedEvent::new(event), more_rows }))
}
