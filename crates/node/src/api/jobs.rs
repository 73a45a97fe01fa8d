//! Jobs, as a server sees them: submitting, finding, following and cancelling, whichever node coordinates them.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_model::access::Viewer;
use firstlight_model::api::{JobPage, JobSummary, Submission};
use firstlight_model::progress::Progress;
use firstlight_model::saved::Session;
use firstlight_model::{Failure, JobId, NodeId, Plan};
use firstlight_protocol::{Ending, JobState};
use firstlight_storage::output::Publication;
use firstlight_transport::Exchange;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::progress;
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::cluster::wire::{Message, encode};
use crate::jobs::event::Delivery;
use crate::jobs::job::{Job, Jobs};
use crate::jobs::loader::ProgramLoader;
use crate::jobs::saving::Saver;
use crate::jobs::{hosting, output, result, sample_plan};
use crate::operations::follow::{Feed, Followers, Start};
use crate::operations::listing;
use crate::operations::planning::Planner;
use crate::operations::spreading::Spreader;
use crate::operations::submit::{Accepted, SubmitError, Submitter};
use crate::streams::continuous;

/// The cluster's jobs.
#[derive(Clone)]
pub struct JobsApi {
    pub(crate) planner: Arc<Planner>,
    pub(crate) submitter: Arc<Submitter>,
    pub(crate) spreader: Arc<Spreader>,
    pub(crate) followers: Followers,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) loader: ProgramLoader,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) membership: Membership,
    pub(crate) exchange: Exchange,
    pub(crate) session: Arc<Session>,
}

/// One job, running or ended.
#[derive(Clone)]
pub struct JobHandle {
    api: JobsApi,
    job: Arc<Job>,
}

/// A submitted job. It is stored, so it will run whatever happens to this node.
pub struct AcceptedJob {
    handle: JobHandle,
    updates: Option<(NodeId, Feed)>,
}

/// Whether a job has a stored result, and if not, why.
pub enum JobOutcome {
    /// A continuous job has windows instead of a result.
    Continuous,
    /// The job has not ended.
    Running,
    /// The job failed, with this message.
    Failed(String),
    /// The job finished or was stopped, and this is its last event.
    Answered(Delivery),
}

impl JobsApi {
    /// The same, for the statements of this session.
    pub fn in_session(&self, session: Session) -> JobsApi {
        JobsApi { session: Arc::new(session), ..self.clone() }
    }

    /// Plans and stores a job. A repeat with the same idempotency `key` returns the job that the first submit started.
    ///
    /// Cancelling `abandoned` stops the planning. Unlike dropping the future, it never leaves a job half stored.
    pub async fn submit(
        &self,
        user: &str,
        key: Option<&[u8]>,
        submission: Submission,
        abandoned: &CancellationToken,
    ) -> Result<AcceptedJob, SubmitError> {
        let submission = Submission { session: Session::clone(&self.session), ..submission };
        let Accepted { job, updates } = self.spreader.submit(user, key, submission, abandoned).await?;
        Ok(AcceptedJob { handle: self.handle(job), updates })
    }

    /// The job with this id, or the latest continuous job of this name. `None` if there is none, or it has expired.
    pub async fn find(&self, id_or_name: &str) -> Result<Option<JobHandle>, Failure> {
        let found = continuous::find_job(&self.records, id_or_name).await?;
        Ok(found.map(|(id, plan)| self.handle(self.jobs.share(id, Arc::new(plan)))))
    }

    /// Decides the fate of a [submit that was not confirmed](SubmitError::Unconfirmed): returns its job if that was stored,
    /// and otherwise makes sure that it never will be.
    pub async fn withdraw(&self, job: JobId) -> Result<Option<JobHandle>, Failure> {
        let Some(plan) = self.records.plan_or_tombstone(job).await? else {
            // The hint would count as a running job for an hour.
            _ = self.records.remove_hint_unless_planned(job).await;
            return Ok(None);
        };
        Ok(Some(self.handle(self.jobs.share(job, Arc::new(plan)))))
    }

    /// The jobs of one page that `viewer` may see, the oldest first.
    pub async fn list(&self, page: &JobPage, viewer: Viewer<'_>) -> Result<Vec<JobSummary>, Failure> {
        listing::list(self.saver(), &self.membership.members(), page, viewer).await
    }

    /// How many of a user's running jobs this node takes part in.
    pub fn running_here_for(&self, user: &str) -> usize {
        self.jobs.running_for(user)
    }

    /// How many jobs were running in the whole cluster a moment ago, or had only just ended.
    /// A count below `far_from_limit` may be older, since no submit waits for the next.
    pub async fn running_count(&self, far_from_limit: usize) -> usize {
        self.records.running_count(far_from_limit).await
    }

    /// How many jobs this user has running in the whole cluster, and how many all users have. It reads a record for
    /// each job. Unless `is_exact`, which reads another, some may have just ended.
    pub async fn count_running(&self, user: &str, is_exact: bool) -> Result<(usize, usize), Failure> {
        let mut users = self.records.users_of_running(is_exact).await?;
        users.retain(|owner| owner != sample_plan::USER);
        Ok((users.iter().filter(|owner| *owner == user).count(), users.len()))
    }

    /// Describes how a query would run, without running it.
    pub async fn explain(&self, user: &str, submission: Submission) -> Result<String, Failure> {
        self.planner.explain(user, Submission { session: Session::clone(&self.session), ..submission }).boxed().await
    }

    /// Describes a query's answer, without running it. A continuous query is refused.
    pub async fn describe(&self, user: &str, sql: String) -> Result<firstlight_sql::Description, Failure> {
        // Boxed, or a caller's future nests deeper than the compiler allows.
        self.planner.describe(user, &self.session, sql).boxed().await
    }

    /// The SQL types that the planner infers for a query's parameters, by their names, such as `$1`.
    pub async fn parameter_types(&self, user: &str, sql: String) -> Result<HashMap<String, String>, Failure> {
        self.planner.parameter_types(user, &self.session, sql).await
    }

    fn saver(&self) -> Saver<'_> {
        Saver { catalog: &self.loader.catalog, records: &self.records }
    }

    fn handle(&self, job: Arc<Job>) -> JobHandle {
        JobHandle { api: self.clone(), job }
    }
}

impl AcceptedJob {
    /// The job that was submitted.
    pub fn job(&self) -> &JobHandle {
        &self.handle
    }

    /// The job's events from its very first, without a read of the metadata store. `None` if an earlier submit had
    /// already started the job; use [`JobHandle::follow_after`] then.
    pub fn follow_from_start(self) -> Option<mpsc::Receiver<Delivery>> {
        let JobHandle { api, job } = self.handle;
        self.updates.map(|(coordinator, feed)| api.followers.follow(job, Start::Beginning(coordinator, feed)))
    }
}

impl JobHandle {
    /// The job's id.
    pub fn id(&self) -> JobId {
        self.job.id
    }

    /// The job's stored plan, which also says whose it is.
    pub fn plan(&self) -> &Plan {
        &self.job.plan
    }

    /// The columns of the job's answer.
    pub async fn schema(&self) -> Result<SchemaRef, Failure> {
        self.api.loader.schema(&self.job).await
    }

    /// The job's events after the estimate or window numbered `after`. If this node cannot go on following the job, the
    /// channel closes without a last event, and the client should try another node.
    pub async fn follow_after(&self, after: u64) -> Result<mpsc::Receiver<Delivery>, Failure> {
        if self.job.plan.continuous.is_some() {
            self.api.followers.shared_store_cut.check()?;
        }
        let job_state = self.api.followers.current_job_state(&self.job).await?;
        Ok(self.api.followers.follow(self.job.clone(), Start::After(after, Box::new(job_state))))
    }

    /// How many windows the job has published, read linearizably.
    pub async fn windows_published(&self) -> Result<u64, Failure> {
        let job_state = self.api.followers.current_job_state(&self.job).await?;
        Ok(job_state.window_progress.map_or(0, |progress| progress.published.count()))
    }

    /// Reads the job's stored result, if it has one.
    pub async fn outcome(&self) -> Result<JobOutcome, Failure> {
        let (job, job_state) = self.poll().await?;
        Ok(match job_state.ending {
            _ if job.plan.continuous.is_some() => JobOutcome::Continuous,
            None => JobOutcome::Running,
            Some(Ending::Failed(why)) => JobOutcome::Failed(why),
            Some(Ending::Finished | Ending::Stopped) => {
                // The coordinator may have died between storing the ending and publishing the output.
                let publication = output::finalize(self.api.saver(), job.id, &job.plan, &job_state).await?;
                match (publication, &job.plan.change) {
                    (Publication::Taken(why), Some(_)) => return Ok(JobOutcome::Failed(why)),
                    (Publication::NotFound, Some(_)) => return Ok(JobOutcome::Running),
                    _ => {}
                }
                JobOutcome::Answered(result::load(&self.api.records, &job, job_state.epoch).await?)
            }
        })
    }

    /// How far the job has got, and where it runs.
    pub async fn progress(&self) -> Result<Progress, Failure> {
        let (job, job_state) = self.poll().await?;
        let mut progress = progress::of(&job, &job_state, &self.api.membership.members(), &self.api.exchange).await;
        let refusal =
            output::show_effect(self.api.saver(), job.id, &job.plan, &job_state, &mut progress.summary).await?;
        if job_state.ending.is_none() {
            let loader = &self.api.loader;
            let (changed, outdated) =
                tokio::join!(loader.changed_tables(&job.plan).boxed(), loader.outdated_meaning(&job).boxed());
            progress.warnings = changed.into_iter().chain(outdated).collect();
        }
        Ok(Progress { error: progress.error.or(refusal), ..progress })
    }

    /// What the job's programs have written to standard error.
    pub async fn log(&self) -> Result<BoxStream<'static, Result<Bytes, Failure>>, Failure> {
        Ok(hosting::log(self.api.records.store().clone(), self.job.id).await?.boxed())
    }

    /// Stops the job at its last estimate, and returns once its end is stored. It is safe to repeat.
    pub async fn cancel(&self) -> Result<(), Failure> {
        let (submitter, mut next) = (&self.api.submitter, Some(self.job.clone()));
        while let Some(job) = next {
            next = submitter.successor_to_cancel(&job, &submitter.cancel(job.id).await?).await?;
        }
        Ok(())
    }

    /// Cancels a statement, and says whether its change to the catalog has been made all the same. If not, it never will be.
    pub async fn cancel_change(&self) -> Result<bool, Failure> {
        self.cancel().boxed().await?;
        let (job, job_state) = self.poll().boxed().await?;
        let undecided = || Failure::Transient(format!("job {} has not made its change yet", job.id));
        match job_state.ending.as_ref().ok_or_else(undecided)? {
            Ending::Finished => {
                match output::finalize(self.api.saver(), job.id, &job.plan, &job_state).boxed().await? {
                    Publication::InPlace => Ok(true),
                    Publication::Taken(_) => Ok(false),
                    Publication::NotFound => Err(undecided()),
                }
            }
            Ending::Stopped | Ending::Failed(_) => Ok(false),
        }
    }

    /// Reads the job's state for a client, and tells its coordinator that somebody is still watching.
    /// If the job has outlived its build, this is about the one that has taken its place.
    async fn poll(&self) -> Result<(Arc<Job>, JobState), Failure> {
        let mut job = self.job.clone();
        let mut job_state = self.api.followers.current_job_state(&job).await?;
        while let Some(successor) = self.api.submitter.successor(&job, &job_state).await? {
            job_state = self.api.followers.current_job_state(&successor).await?;
            job = successor;
        }
        if job_state.ending.is_none() {
            self.api.exchange.send(job_state.coordinator, encode(&Message::Polled(job.id)));
        }
        Ok((job, job_state))
    }
}
