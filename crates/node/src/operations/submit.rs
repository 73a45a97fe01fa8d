//! Starts jobs and cancels them.
//!
//! Invariant: a job exists from the moment that its plan is stored, and a plan is stored only where there is none. A
//! client's idempotency key decides the job's id, so however often a submit is repeated, and on whichever nodes, it
//! starts at most one job.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use firstlight_model::api::Submission;
use firstlight_model::{Failure, JobId, NodeId, Plan};
use firstlight_protocol::{JobSpec, JobState};
use firstlight_sql::Planned;
use firstlight_transport::Exchange;
use futures::future::join;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::follow::Feed;
use super::planning::Planner;
use super::retry_briefly;
use crate::cluster::membership::Membership;
use crate::cluster::records::{Halt, JobRecords, RequestDigest};
use crate::cluster::wire::{Message, encode};
use crate::coordinator::{Claim, CoordinatorRegistry, CoordinatorRunner};
use crate::jobs::answer_schema;
use crate::jobs::job::{Job, Jobs};
use crate::jobs::output::{self, Outputs};
use crate::metrics::Metrics;
use crate::streams::continuous::ContinuousPlanner;

/// How long a cancel waits to see that it has taken effect. It outlasts a change of coordinator.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

/// A cancel polls the job state with exponential backoff between these two pauses.
const CANCEL_POLL_MIN: Duration = Duration::from_millis(5);
const CANCEL_POLL_MAX: Duration = Duration::from_millis(200);

const HINT_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A job that is stored, and will run whatever happens to this node.
pub(crate) struct Accepted {
    pub(crate) job: Arc<Job>,
    /// The job's coordinator and its updates from the very start, unless an earlier submit had already started it.
    pub(crate) updates: Option<(NodeId, Feed)>,
}

/// Why a submit started no job.
#[derive(Debug, Serialize, Deserialize)]
pub enum SubmitError {
    /// The idempotency key names a job that a different request started.
    KeyReused,
    /// This node can keep up with no more jobs, and this one is large, or its user has at least their share of them.
    Overloaded,
    /// The job could not be planned or stored.
    Failed(Failure),
    /// The metadata store did not confirm this job, but may have stored it. If so, it will run.
    Unconfirmed(JobId, Failure),
}

impl From<Failure> for SubmitError {
    fn from(failure: Failure) -> SubmitError {
        SubmitError::Failed(failure)
    }
}

/// Counts the submits that are under way on this node. Clones share the count.
#[derive(Clone, Default)]
pub(crate) struct SubmitCounter(Arc<AtomicUsize>);

/// One submit's place in the count, which it gives up when this is dropped.
struct CountedSubmit<'a>(&'a AtomicUsize);

impl SubmitCounter {
    pub(crate) fn count(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn enter(&self) -> CountedSubmit<'_> {
        self.0.fetch_add(1, Relaxed);
        CountedSubmit(&self.0)
    }
}

impl Drop for CountedSubmit<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Starts and cancels jobs for this node's clients.
pub(crate) struct Submitter {
    pub(crate) planner: Arc<Planner>,
    pub(crate) continuous: Arc<ContinuousPlanner>,
    pub(crate) coordinators: Arc<CoordinatorRegistry>,
    pub(crate) runner: Arc<CoordinatorRunner>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) outputs: Outputs,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) membership: Membership,
    pub(crate) exchange: Exchange,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) draining: CancellationToken,
    pub(crate) under_way: SubmitCounter,
}

impl Submitter {
    /// Plans and stores a job, and coordinates it on this node. If it `may_repeat`, an earlier submit may
    /// have had the same `id`.
    ///
    /// Cancelling `abandoned` stops the planning. Unlike dropping the future, it never leaves a job half stored.
    pub(crate) async fn submit(
        &self,
        id: JobId,
        may_repeat: bool,
        user: &str,
        submission: Submission,
        abandoned: &CancellationToken,
    ) -> Result<Accepted, SubmitError> {
        if self.is_leaving() {
            let name = self.membership.name();
            return Err(Failure::Transient(format!(
                "node {name} is draining, or cannot reach the store; submit to another"
            ))
            .into());
        }
        let _counted = self.under_way.enter();
        let request = request_digest(user, &submission);
        let (stops_early, share) = (submission.options.until_error.is_some(), self.planner.pool.queued_refresh_share());
        let is_refused = self.planner.pool.is_swamped_by(user)
            || self.runner.waitlist.waitlist.lock().refuses(user, stops_early, share);
        // A repeat is owed the job that its first attempt started.
        if is_refused && (!may_repeat || self.records.plan_without_text(id).await?.is_none()) {
            return Err(SubmitError::Overloaded);
        }
        // A rush may swamp a slow node while its own submits are still being planned. Those are not refused.
        let arrived_in_overload = self.planner.pool.is_swamped();
        let is_statement = submission.sql.as_deref().is_some_and(firstlight_sql::CatalogStatement::may_be);
        let mut pin = None;
        let planning = async {
            let plan_and_pin = async {
                let mut planned = Box::pin(self.planner.plan(id, user, submission.clone(), None, &mut pin)).await?;
                if !self.runner.catalog.copy_pinned_indexes(&planned.plan).await {
                    planned = Box::pin(self.planner.plan(id, user, submission, None, &mut pin)).await?;
                    self.runner.catalog.copy_pinned_indexes(&planned.plan).await;
                }
                Ok::<_, Failure>(planned)
            };
            // Boxed, or the future nests deeper than the compiler allows in a user's Rust program that embeds a node.
            let planned = abandoned.run_until_cancelled(Box::pin(plan_and_pin));
            let (planned, room) = join(planned, Box::pin(self.records.check_room(user))).await;
            room?;
            let planned = planned.ok_or_else(|| Failure::Transient("the submit was abandoned".to_owned()))??;
            if arrived_in_overload && self.planner.pool.refuses_large_job() && JobSpec::from(&planned.plan).is_large() {
                return Err(SubmitError::Overloaded);
            }
            self.outputs.prepare(id, &planned.plan).await?;
            Ok(planned)
        };
        let Planned { mut plan, answer_schema, derivation, answer_name, .. } = match planning.await {
            Ok(planned) => planned,
            // A repeat may be refused only because the first attempt succeeded: that job has since made the output,
            // or was planned before a file was lost. The client is owed that job, not the refusal.
            Err(refusal) if may_repeat => {
                // A copy of this request may still be on its way, and must not run once the client has heard of a refusal.
                let is_final = is_statement && matches!(&refusal, SubmitError::Failed(it) if !it.is_retryable());
                if is_final && self.records.plan_or_tombstone(id).await?.is_none() {
                    return Err(refusal);
                }
                let stored = self.records.plan_and_request(id).await?.ok_or(refusal)?;
                let accepted = self.accept_repeat(id, request, stored)?;
                // The first attempt may have died before it wrote the hint by which other nodes find the job.
                self.records.hint(id, None, self.membership.id()).await?;
                return Ok(accepted);
            }
            Err(refusal) => return Err(refusal),
        };
        // The same continuous query may already run under the name that this one asks for.
        if let Some((id, plan)) = self.continuous.claim_name(id, &mut plan).await? {
            return Ok(Accepted { job: self.jobs.share(id, Arc::new(plan)), updates: None });
        }

        let plan = Arc::new(plan);
        // Register as the job's coordinator before the hint is stored. Otherwise this node could see a hint that names
        // it for a job that it does not coordinate, and begin a takeover.
        let claim = Claim::new(&self.coordinators, id);
        let unconfirmed = |it: Failure| if it.is_retryable() { SubmitError::Unconfirmed(id, it) } else { it.into() };
        let schema = answer_schema::encode(&plan, answer_schema.as_ref());
        pin.iter_mut().for_each(|pin| pin.is_kept = true);
        if !self.store(id, &plan, request, &schema).await.map_err(unconfirmed)? {
            // This submit may have been so slow that another has taken its name, perhaps for the same query.
            if let Some((id, plan)) = self.continuous.claim_name(id, &mut Plan::clone(&plan)).await? {
                return Ok(Accepted { job: self.jobs.share(id, Arc::new(plan)), updates: None });
            }
            if is_statement {
                _ = self.records.remove_hint_unless_planned(id).await;
            }
            let vanished = || Failure::Transient(format!("job {id} was collected just now; submit it again"));
            // A write that missed its deadline leads here, so the store is probably still slow.
            let stored =
                retry_briefly(|| self.records.plan_and_request(id)).await.map_err(unconfirmed)?.ok_or_else(vanished)?;
            // If the stored plan is this very one, then its output's hidden folder belongs to the job.
            if stored.0 != *plan {
                pin.iter_mut().for_each(|pin| pin.is_kept = false);
                output::discard(&plan).await;
            }
            return self.accept_repeat(id, request, stored);
        }
        self.metrics.jobs_submitted.inc();
        let job = self.jobs.share(id, plan);
        *job.derivation.lock() = derivation;
        *job.answer_name.lock() = answer_name;
        if let Some(schema) = answer_schema {
            let _known_already = job.answer_schema.set(schema);
        }
        Box::pin(self.runner.loader.copy_plan_receipt(&job, &self.runner.answer_quota)).await;
        let updates = claim.and_then(|claim| {
            // Subscribing before the coordinator starts means that the client misses no event.
            let updates = self.coordinators.subscribe(id);
            self.runner.start(claim, job.clone());
            updates.map(|updates| (self.membership.id(), Feed::Local(updates)))
        });
        Ok(Accepted { job, updates })
    }

    /// Whether this node should get no more clients.
    pub(super) fn is_leaving(&self) -> bool {
        self.draining.is_cancelled() || self.membership.is_leaving()
    }

    /// Starts a job that the cluster has planned for itself, unless there is one with this id already.
    pub(super) async fn submit_planned(&self, id: JobId, plan: Plan, schema: &[u8]) -> Result<(), Failure> {
        let claim = Claim::new(&self.coordinators, id);
        if self.store(id, &plan, RequestDigest::default(), schema).await? {
            self.metrics.jobs_submitted.inc();
            if let Some(claim) = claim {
                self.runner.start(claim, self.jobs.share(id, Arc::new(plan)));
            }
        }
        Ok(())
    }

    /// Stores a request to cancel the job, and returns the stored state that ends it. The job must exist.
    pub(crate) async fn cancel(&self, job: JobId) -> Result<JobState, Failure> {
        let deadline = Instant::now() + CANCEL_TIMEOUT;
        let mut pause = CANCEL_POLL_MIN;
        let (message, mut told) = (encode(&Message::Cancel(job)), HashSet::new());
        retry_briefly(|| self.records.store_halt(Halt::Cancelled(job), "a client cancelled it")).await?;
        while Instant::now() < deadline {
            match self.records.job_state(job).await?.map(|stored| stored.value) {
                Some(job_state) if job_state.ending.is_some() => return Ok(job_state),
                // The coordinator looks for the stored request now and then, but a message is quicker.
                Some(job_state) => {
                    self.exchange.send(job_state.coordinator, message.clone());
                    // A coordinator that has not stopped the job by now may be lost, and so not have told the mappers.
                    let mappers = job_state.map_tasks.iter().map(|task| task.node).filter(|_| pause == CANCEL_POLL_MAX);
                    mappers
                        .filter(|&node| told.insert(node))
                        .for_each(|node| self.exchange.send(node, message.clone()));
                }
                None => {}
            }
            sleep(pause).await;
            pause = (pause * 2).min(CANCEL_POLL_MAX);
        }
        let message = format!("job {job} is cancelled, and will stop once it has recovered its last estimate");
        Err(Failure::Transient(message))
    }

    /// Stores the plan and its hint, and says whether this call created the job. An attempt that seemed to fail may
    /// have created it, and the submit is then handled like any repeat.
    async fn store(&self, id: JobId, plan: &Plan, request: RequestDigest, schema: &[u8]) -> Result<bool, Failure> {
        let me = self.membership.id();
        let store = || async {
            let (created, hinted) =
                join(self.records.create_plan(id, plan, request, schema), self.records.hint(id, None, me)).await;
            if let Err(Failure::Permanent(_)) = created {
                // The hint would count as a running job for an hour.
                _ = self.records.remove_hint_unless_planned(id).await;
            }
            created.and_then(|created| hinted.map(|()| created))
        };
        let outcome = retry_briefly(store).await;
        if outcome.as_ref().is_err_and(Failure::is_retryable) {
            self.runner.lifecycle.spawn(hint_if_planned(self.records.clone(), id, me));
        }
        outcome
    }

    /// The job that an earlier submit with the same key started, provided that it was the same request.
    fn accept_repeat(
        &self,
        id: JobId,
        request: RequestDigest,
        (plan, earlier_request): (Plan, RequestDigest),
    ) -> Result<Accepted, SubmitError> {
        if earlier_request != request {
            return Err(SubmitError::KeyReused);
        }
        Ok(Accepted { job: self.jobs.share(id, Arc::new(plan)), updates: None })
    }
}

/// Writes the hint of a failed submit whose plan was stored all the same, as soon as the store takes it. Without one, the
/// job would be in no listing, and hold its output's place, until garbage collection started it an hour later.
async fn hint_if_planned(records: Arc<JobRecords>, job: JobId, me: NodeId) {
    let attempt = || async {
        let is_waiting = records.plan_without_text(job).await?.is_some() && records.ended_job(job).await?.is_none();
        if is_waiting { records.hint(job, None, me).await } else { Ok(()) }
    };
    while attempt().await.is_err_and(|failure| failure.is_retryable()) {
        sleep(HINT_RETRY_PAUSE).await;
    }
}

/// The id of the job that an idempotency key names. The user is hashed in, so no one else can find or take that job.
pub(super) fn job_id_for(user: &str, key: &[u8]) -> JobId {
    let mut id = [0; size_of::<JobId>()];
    blake3::Hasher::new().update(user.as_bytes()).update(b"\0").update(key).finalize_xof().fill(&mut id);
    JobId(u64::from_le_bytes(id))
}

/// The JSON of the options that format 4 lacked, when they are not given.
const UNSET_LATER_OPTIONS: [&str; 5] = [
    r#","time_zone":null"#,
    r#","neediest_first":false"#,
    r#","reuse":true"#,
    r#","offset":null"#,
    r#","empty_windows":false"#,
];

/// A digest of the parsed request, so that the spacing and the order of its JSON do not matter.
fn request_digest(user: &str, submission: &Submission) -> RequestDigest {
    blake3::hash(json_of(user, submission).as_bytes()).into()
}

fn json_of(user: &str, submission: &Submission) -> String {
    let json = serde_json::to_string(&(user, submission)).expect("plain data always serialises");
    // A request that is sent again after an upgrade must keep its digest. Quotes within a user's text are escaped.
    UNSET_LATER_OPTIONS.into_iter().fold(json, |json, unset| json.replace(unset, ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_on_windows_keeps_the_digest_that_it_had_in_format_4() {
        let input = r#"{"windows":{"stream":"s","columns":null,"size":"1m","slide":null}}"#;
        let request = format!(r#"{{"program":{{"input":{input},"code":{{"commands":{{"steps":[]}}}}}}}}"#);
        let json = json_of("ada", &serde_json::from_str(&request).unwrap());
        assert!(json.contains(input), "{json}");
    }
}
