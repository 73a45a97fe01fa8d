//! Per-user quotas on connections, requests and jobs.
//!
//! Invariant: no one user can take more than half of any of these, so there is always room for the others. Memory for
//! bodies is shared as [`super::bodies`] says. A request that is over quota is refused with 429, and may be retried.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use firstlight_model::api::Submission;
use firstlight_node::api::{AcceptedJob, JobsApi};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::bodies::{BodyBudget, BodyError, BodyLimits, Reservation};
use super::holdings::Holdings;
use super::places::Places;
use super::replies::{OVERHEAD_BYTES, UnreadReplies};
use crate::refusal::Refused;

/// The most connections that one port serves. Further ones wait in the kernel's listen queue.
pub(super) const CONNECTIONS_MAX: usize = 16_384;

/// A request whose body takes longer is given up, however steadily it trickles.
pub(crate) const BODY_DEADLINE: Duration = Duration::from_secs(120);

/// The most requests in flight. An open event stream counts as one, and so does a PostgreSQL session.
const REQUESTS_MAX: usize = 8_192;

/// The memory for the bodies of submits.
const HELD_BYTES_MAX: usize = 256 << 20;

/// How many submits are planned at once, while the rest queue. A job counts against `--max-jobs` only once it is
/// planned, so this also bounds how far that limit can be overshot.
const SUBMITS_AT_ONCE: usize = 128;

/// However small the node, it may send this many large answers at once.
const DOWNLOADS_MAX_AT_LEAST: usize = 32;

/// However small the node, one user's PostgreSQL sessions may hold this much.
const SESSION_BYTES_MAX_AT_LEAST: usize = 32 << 20;

/// What each user holds on this node, across both ports.
pub(crate) struct Quotas {
    connections: Arc<Mutex<Counts>>,
    requests: Arc<Mutex<Counts>>,
    downloads: Arc<Mutex<Counts>>,
    downloads_max: usize,
    bodies: BodyBudget,
    submits: Places,
    pub(super) unread: Arc<UnreadReplies>,
    pub(crate) sessions: Holdings,
    /// What suspended portals have read of jobs' answers. It is apart from `sessions`, so that it crowds out no statement.
    pub(crate) read_ahead: Holdings,
    jobs_max: usize,
}

#[derive(Default)]
struct Counts {
    all: usize,
    by_user: HashMap<String, usize>,
}

/// One request or connection that counts against a quota, until this is dropped.
pub(crate) struct Slot {
    counts: Arc<Mutex<Counts>>,
    pub(super) user: String,
}

impl Quotas {
    /// Quotas for a cluster that may run `jobs_max` jobs at once, on a node that has `memory_bytes`.
    pub(crate) fn new(jobs_max: usize, memory_bytes: u64) -> Quotas {
        Quotas {
            requests: Arc::default(),
            connections: Arc::default(),
            downloads: Arc::default(),
            // One user's half is twice what may be stalled, so readers that have stopped leave room for new ones.
            downloads_max: (memory_bytes as usize / OVERHEAD_BYTES).max(DOWNLOADS_MAX_AT_LEAST),
            bodies: BodyBudget::new(HELD_BYTES_MAX),
            submits: Places::new(SUBMITS_AT_ONCE, SUBMITS_AT_ONCE / 2),
            unread: Arc::new(UnreadReplies::new(memory_bytes as usize / 4)),
            sessions: Holdings::new((memory_bytes as usize / 8).max(SESSION_BYTES_MAX_AT_LEAST)),
            read_ahead: Holdings::new((memory_bytes as usize / 8).max(SESSION_BYTES_MAX_AT_LEAST)),
            jobs_max,
        }
    }

    /// Counts a request against `user`'s quota.
    pub(crate) fn admit_request(&self, user: &str) -> Result<Slot, Refused> {
        Slot::take(&self.requests, "requests under way at this node", user, REQUESTS_MAX)
    }

    /// Counts a connection against `user`'s quota, since it holds a socket even between requests.
    pub(crate) fn admit_connection(&self, user: &str) -> Result<Slot, Refused> {
        Slot::take(&self.connections, "connections to this node", user, CONNECTIONS_MAX)
    }

    /// Counts the sending of a large stored answer against `user`'s quota, since it reads ahead.
    pub(crate) fn admit_download(&self, user: &str) -> Result<Slot, Refused> {
        Slot::take(&self.downloads, "large answers being sent by this node", user, self.downloads_max)
    }

    /// Submits a job, unless its user or the cluster already runs as many as it may.
    pub(crate) async fn submit(
        &self,
        jobs: &JobsApi,
        user: &str,
        key: Option<&[u8]>,
        submission: Submission,
        abandoned: &CancellationToken,
    ) -> Result<AcceptedJob, Refused> {
        let place = abandoned.run_until_cancelled(self.submits.enter(user)).await;
        let _place = place.ok_or_else(|| Refused::new(StatusCode::SERVICE_UNAVAILABLE, "the submit was abandoned"))?;
        let check = |(own, all)| check_quota("jobs running", user, own, all, self.jobs_max);
        // Each count costs more than the last, and only the exact one may refuse a job.
        let far_from_limit = (self.jobs_max / 2).saturating_sub(4 * SUBMITS_AT_ONCE);
        let at_most = jobs.running_count(far_from_limit).await.max(jobs.running_here_for(user));
        if check((at_most, at_most)).is_err() && check(jobs.count_running(user, false).await?).is_err() {
            check(jobs.count_running(user, true).await?)?;
        }
        Ok(jobs.submit(user, key, submission, abandoned).await?)
    }

    /// Reads the body of a submit, or of a request to explain one.
    pub(crate) async fn read(
        &self,
        user: &str,
        body: Body,
        bytes_max: usize,
    ) -> Result<(Vec<u8>, Reservation), Refused> {
        if body.size_hint().lower() > bytes_max as u64 {
            return Err(BodyError::TooLarge { bytes_max }.into());
        }
        // Small bodies are exempt, so an ordinary query is never refused because others are uploading programs.
        let exempt_bytes = HELD_BYTES_MAX / REQUESTS_MAX;
        let limits = BodyLimits { bytes_max, exempt_bytes, reserved_bytes_min: 0, deadline: BODY_DEADLINE };
        Ok(self.bodies.read(user, body, limits).await?)
    }
}

impl Slot {
    fn take(counts: &Arc<Mutex<Counts>>, things: &str, user: &str, max: usize) -> Result<Slot, Refused> {
        let Counts { all, by_user } = &mut *counts.lock();
        let user_count = by_user.entry(user.to_owned()).or_default();
        check_quota(things, user, *user_count, *all, max)?;
        *user_count += 1;
        *all += 1;
        Ok(Slot { counts: counts.clone(), user: user.to_owned() })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.all -= 1;
        counts.by_user.entry(std::mem::take(&mut self.user)).and_modify(|user_count| *user_count -= 1);
    }
}

/// Fails unless a user who holds `user_count` of `all` the `things` may have another.
fn check_quota(things: &str, user: &str, user_count: usize, all: usize, max: usize) -> Result<(), Refused> {
    let why = if user_count >= max.div_ceil(2) {
        format!("{user} has {user_count} {things}, which is all that one user may")
    } else if all >= max {
        format!("there are {all} {things}, which is the limit")
    } else {
        return Ok(());
    };
    Err(Refused::new(StatusCode::TOO_MANY_REQUESTS, format!("{why}; try again when some have ended")))
}
