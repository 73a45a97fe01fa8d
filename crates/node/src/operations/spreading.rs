//! Spreads the jobs that come through one node over the cluster.
//!
//! A job is planned, coordinated, opened and first reduced on and around one node. So a node that has its share of jobs
//! already passes each further submit to the next member in turn, and only relays the job's updates to the client.
//!
//! Invariant: the job's id is fixed before the submit is passed on. So if the other node fails or is slow, this one can
//! submit the job itself, and at most one of the two starts it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::api::Submission;
use firstlight_model::{Failure, JobId, NodeId, Plan};
use firstlight_protocol::Liveness;
use firstlight_sql::CatalogStatement;
use firstlight_transport::Call;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::follow::Feed;
use super::submit::{Accepted, SubmitError, Submitter, job_id_for};
use crate::cluster::health::HealthMonitor;
use crate::cluster::wire::{PeerRequest, decode, encode};
use crate::coordinator;
use crate::jobs::answer_schema;

/// A node keeps its share of this many jobs. A small cluster gains little by spreading, since every job opens on all of it.
const CLUSTER_JOBS_KEPT: usize = 32;
/// However large the cluster, a lone analyst's query takes no extra hop.
const JOBS_KEPT_MIN: usize = 2;

/// After this long without a reply, a node plans the job itself.
const REPLY_TIMEOUT: Duration = Duration::from_millis(1500);

/// Decides where this node's submits are planned and coordinated.
pub(crate) struct Spreader {
    pub(crate) submitter: Arc<Submitter>,
    pub(crate) health: Arc<HealthMonitor>,
    /// Counts the submits that were passed on, from a random start.
    pub(crate) turn: AtomicUsize,
}

/// The reply to a submit that was passed on.
#[derive(Serialize, Deserialize)]
struct Started {
    /// It differs from the id that was asked for if the same continuous query was running already.
    job: JobId,
    plan: Arc<Plan>,
    answer_schema: Bytes,
    /// Whether this submit started the job, whose updates then follow.
    is_new: bool,
}

impl Spreader {
    /// Submits a job, here or on another node. `key` is the client's idempotency key.
    pub(crate) async fn submit(
        &self,
        user: &str,
        key: Option<&[u8]>,
        submission: Submission,
        abandoned: &CancellationToken,
    ) -> Result<Accepted, SubmitError> {
        let id = key.map_or_else(|| JobId(rand::random()), |key| job_id_for(user, key));
        // A program's files may be large, and submits of one output or name wait for each other. A session stays here.
        let Submission { sql, program, options, session, .. } = &submission;
        let needs_session = !session.sees_only_committed() || sql.as_deref().is_some_and(CatalogStatement::may_be);
        let is_plain = program.is_none() && options.output.is_none() && options.name.is_none() && !needs_session;
        let other = is_plain.then(|| self.choose_other_node()).flatten();
        if let Some(node) = other {
            let reply =
                timeout(REPLY_TIMEOUT * self.health.current().stretch(node), self.pass_on(node, id, user, &submission));
            match abandoned.run_until_cancelled(reply).await {
                Some(Ok(Err(SubmitError::Failed(failure)))) if failure.is_retryable() => {
                    tracing::debug!(%node, %failure, "a submit could not be passed on");
                }
                Some(Ok(outcome)) => return outcome,
                Some(Err(_)) | None => {}
            }
        }
        self.submitter.submit(id, key.is_some() || other.is_some(), user, submission, abandoned).await
    }

    /// The node whose turn it is, if this one has enough jobs, or is busier than most. On a saturated node a usable
    /// estimate takes 0.2 to 0.4 s longer, so that chooses among the reserved nodes, if there are any.
    fn choose_other_node(&self) -> Option<NodeId> {
        let Submitter { membership, coordinators, under_way, .. } = &*self.submitter;
        let members = membership.members();
        let kept = (CLUSTER_JOBS_KEPT / members.sorted_ids().len().max(1)).max(JOBS_KEPT_MIN);
        let health = self.health.current();
        let has_room = coordinators.count() + under_way.count() < kept && !health.is_busy(membership.id());
        let relieving = BTreeSet::from_iter(health.relieving_nodes());
        if has_room && relieving.is_empty() || self.submitter.is_leaving() {
            return None;
        }
        let is_able =
            |node| health.liveness(node) == Liveness::Alive && !health.is_starved(node) && !health.is_busy(node);
        let able = members.iter().filter(|it| !it.is_leaving && is_able(it.id)).map(|it| it.id);
        let able = Vec::from_iter(able.filter(|node| relieving.is_empty() || relieving.contains(node)));
        let turn = self.turn.fetch_add(1, Relaxed).checked_rem(able.len())?;
        Some(able[turn]).filter(|&node| node != membership.id())
    }

    async fn pass_on(
        &self,
        node: NodeId,
        id: JobId,
        user: &str,
        submission: &Submission,
    ) -> Result<Accepted, SubmitError> {
        let request =
            PeerRequest::Submit { user: user.to_owned(), is_administrator: submission.session.is_administrator };
        let mut call = self.submitter.exchange.call(node, id, encode(&request));
        // Postcard cannot encode a flattened field.
        call.send(serde_json::to_vec(submission).expect("plain data always serialises").into()).await?;
        let reply = call.recv().await?.ok_or_else(|| Failure::Transient(format!("node {node} did not reply")))?;
        let started = decode::<Result<Started, SubmitError>>(&reply)??;
        let job = self.submitter.jobs.share(started.job, started.plan);
        if !started.answer_schema.is_empty() {
            let _known_already = job.answer_schema.set(answer_schema::decode(started.answer_schema)?);
        }
        Ok(Accepted { job, updates: started.is_new.then_some((node, Feed::Remote(call))) })
    }
}

/// Starts a job that another node has passed on, and sends it the job's updates for as long as it listens.
pub(crate) async fn serve_submit(
    submitter: Arc<Submitter>,
    id: JobId,
    (user, is_administrator): (String, bool),
    mut call: Call,
) {
    let Ok(Some(body)) = call.recv().await else { return };
    let Ok(mut submission) = serde_json::from_slice::<Submission>(&body) else { return };
    submission.session.is_administrator = is_administrator;
    let abandoned = CancellationToken::new();
    let mut submitting = Box::pin(submitter.submit(id, true, &user, submission, &abandoned));
    let outcome = tokio::select! {
        outcome = &mut submitting => outcome,
        () = call.closed() => {
            abandoned.cancel();
            submitting.await
        }
    };
    let Accepted { job, updates } = match outcome {
        Ok(accepted) => accepted,
        Err(refusal) => return call.reply(encode(&Err::<Started, _>(refusal))).await,
    };
    let answer_schema = answer_schema::encode(&job.plan, job.answer_schema.get());
    let started = Started { job: job.id, plan: job.plan.clone(), answer_schema, is_new: updates.is_some() };
    match (call.send(encode(&Ok::<_, SubmitError>(started))).await, updates) {
        (Ok(()), Some((_, Feed::Local(subscription)))) => coordinator::send_updates(subscription, call).await,
        _ => call.finish(),
    }
}
