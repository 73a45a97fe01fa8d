//! Runs a `CREATE`, a `DROP` or an `ALTER` as a job, and finds out what became of it.
//!
//! Invariant: an error other than `08007` means that the statement has changed nothing, and never will. A cancel only asks:
//! the job's stored ending decides.

use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use firstlight_compute::ArrowRows;
use firstlight_model::api::{self, Event, Submission};
use firstlight_model::saved::CatalogChange;
use firstlight_model::{Failure, JobId};
use firstlight_node::api::{Delivery, JobHandle, JobOutcome};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::answer::{FOLLOW_PAUSE, JobRunner, REFOLLOW_TIMEOUT};
use super::error::{Error, Result, code};
use crate::refusal::Refused;

/// How long a client waits to learn whether its statement took effect. It outlasts an election in etcd, and a takeover.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A statement that has taken effect.
#[derive(Default)]
pub(super) struct Made {
    pub(super) change: CatalogChange,
    pub(super) notices: Vec<String>,
    /// How many rows it saved, if it made a table.
    pub(super) rows: Option<i64>,
}

/// One statement, from its submit until its outcome is known.
pub(super) struct ChangeRun {
    pub(super) runner: JobRunner,
    pub(super) user: String,
    pub(super) submission: Submission,
    /// Cancelled once the client no longer wants the change.
    pub(super) unwanted: CancellationToken,
}

/// Why a job's events did not end with its answer.
struct Unanswered {
    error: Error,
    may_resubmit: bool,
}

impl<E: Into<Error>> From<E> for Unanswered {
    fn from(error: E) -> Unanswered {
        Unanswered { error: error.into(), may_resubmit: false }
    }
}

impl ChangeRun {
    /// Starts the statement in a task of its own, which outlives the session if it must.
    pub(super) fn start(self) -> impl Future<Output = Result<Made>> {
        let (sender, outcome) = oneshot::channel();
        self.runner.tasks.clone().spawn(async move { drop(sender.send(Box::pin(self.run()).await)) });
        async { outcome.await.unwrap_or_else(|_| Err(in_doubt("the node is stopping"))) }
    }

    async fn run(&self) -> Result<Made> {
        let (mut notices, mut resubmits) = (Vec::new(), 0);
        loop {
            let (job, events) = self.submit().await?;
            let followed = self.unwanted.run_until_cancelled(self.follow(&job, events)).await;
            let answer = match followed.unwrap_or_else(|| Err(cancelled(job.id()).into())) {
                Ok(answer) => Some(answer),
                Err(_) if self.stop(&job).await? => stored_answer(&job).await,
                Err(Unanswered { may_resubmit: true, .. }) if resubmits < api::RESUBMITS_MAX => {
                    resubmits += 1;
                    notices.push(api::RESUBMITTED.to_owned());
                    continue;
                }
                Err(Unanswered { error, .. }) => return Err(error),
            };
            let rows = answer.as_ref().and_then(rows_saved);
            if let Some(answer) = answer {
                notices.extend(answer.skipped_records.map(|count| format!("{count} bad records were skipped")));
                notices.extend(answer.warnings);
            }
            return Ok(Made { change: job.plan().change.as_deref().cloned().unwrap_or_default(), notices, rows });
        }
    }

    /// Fails only if no job was started, or if that cannot be known.
    async fn submit(&self) -> Result<(JobHandle, Option<mpsc::Receiver<Delivery>>)> {
        let JobRunner { quotas, jobs, .. } = &self.runner;
        match quotas.submit(jobs, &self.user, None, self.submission.clone(), &self.unwanted).await {
            Ok(accepted) => Ok((accepted.job().clone(), accepted.follow_from_start())),
            Err(refusal @ Refused { unconfirmed_job: Some(id), .. }) => {
                let jobs = jobs.clone();
                let withdraw = async move { until_answered(|| jobs.withdraw(id)).await };
                Ok((self.settle(id, withdraw).await?.ok_or(refusal)?, None))
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Waits for the job's answer, through any change of coordinator.
    async fn follow(
        &self,
        job: &JobHandle,
        mut events: Option<mpsc::Receiver<Delivery>>,
    ) -> Result<api::Answer<ArrowRows>, Unanswered> {
        let mut lost_at = None;
        loop {
            let attached_at = Instant::now();
            while let Some(events) = &mut events
                && let Some(Delivery { event, .. }) = events.recv().await
            {
                match event.decode()? {
                    Event::Final(answer) => return Ok(answer),
                    Event::Stopped(_) => return Err(cancelled(job.id()).into()),
                    Event::Error { message, resubmit, .. } => {
                        let error = Error::from_message(message, code::DATA_EXCEPTION);
                        return Err(Unanswered { error, may_resubmit: resubmit });
                    }
                    _ => {}
                }
            }
            lost_at = lost_at.filter(|_| attached_at.elapsed() < REFOLLOW_TIMEOUT);
            if lost_at.get_or_insert_with(Instant::now).elapsed() > REFOLLOW_TIMEOUT {
                let (node, job) = (&self.runner.node_name, job.id());
                return Err(
                    Failure::Transient(format!("{node} is cut off from job {job}; connect to another node")).into()
                );
            }
            sleep(FOLLOW_PAUSE).await;
            events = job.follow_after(0).await.ok();
        }
    }

    /// Stops the job, and says whether its change was made nonetheless.
    async fn stop(&self, job: &JobHandle) -> Result<bool> {
        let (id, job) = (job.id(), job.clone());
        self.settle(id, async move { until_answered(|| job.cancel_change()).await }).await
    }

    /// Waits a while for a `step` that decides a job's fate. The step goes on even if the client is told that it is in doubt.
    async fn settle<T: Send + 'static>(
        &self,
        job: JobId,
        step: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T> {
        let (sender, outcome) = oneshot::channel();
        self.runner.tasks.spawn(async move { drop(sender.send(Box::pin(step).await)) });
        match timeout(SETTLE_TIMEOUT, outcome).await {
            Ok(Ok(Ok(decided))) => Ok(decided),
            _ => Err(in_doubt(format!("{} cannot learn how job {job} ended", self.runner.node_name))),
        }
    }
}

async fn until_answered<T, Attempt: Future<Output = Result<T, Failure>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T, Failure> {
    let mut pause = FOLLOW_PAUSE;
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(failure) if failure.is_retryable() && began.elapsed() < 10 * SETTLE_TIMEOUT => sleep(pause).await,
            outcome => return outcome,
        }
        pause = (2 * pause).min(SETTLE_TIMEOUT / 10);
    }
}

/// The answer of a job that has made its change. Without it, only the count of rows is missing from the reply.
async fn stored_answer(job: &JobHandle) -> Option<api::Answer<ArrowRows>> {
    let Ok(Ok(JobOutcome::Answered(last))) = timeout(SETTLE_TIMEOUT, job.outcome()).await else { return None };
    if let Ok(Event::Final(answer)) = last.event.decode() { Some(answer) } else { None }
}

fn rows_saved(answer: &api::Answer<ArrowRows>) -> Option<i64> {
    answer.rows.decode().ok()?.column_by_name("rows")?.as_primitive_opt::<Int64Type>()?.iter().next()?
}

fn cancelled(job: JobId) -> Error {
    Error::new(code::QUERY_CANCELED, format!("job {job} was cancelled from elsewhere"))
}

/// The error of a change whose outcome is not known.
pub(super) fn in_doubt(why: impl std::fmt::Display) -> Error {
    let message = format!("the statement may or may not take effect, since {why}; look before you run it again");
    Error::new(code::TRANSACTION_RESOLUTION_UNKNOWN, message)
}
