//! How much the node takes on at once.
//!
//! Invariant: no one user can take more than half of the connections, requests or jobs, so there is always room for the
//! others. Memory for bodies is shared as [`super::bodies`] says. A request that finds no room is told to come again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use firstlight_model::api::Submission;
use firstlight_node::api::{AcceptedJob, JobsApi};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::bodies::{BodyBudget, Charge, Limits, Unread};
use crate::refusal::Refused;

/// Beyond this, a connection waits in the kernel's queue.
pub(super) const CONNECTIONS_MAX: usize = 16_384;

/// A request whose body takes longer is given up, however steadily it trickles.
pub(crate) const BODY_DEADLINE: Duration = Duration::from_secs(120);

/// An open stream of events is a request under way.
const REQUESTS_MAX: usize = 8_192;

/// The bodies of submits that the node holds at once.
const HELD_BYTES_MAX: usize = 256 << 20;

/// Others wait their turn. A job counts against its limit only once it is planned, so this is how far that can be passed.
const SUBMITS_AT_ONCE: usize = 128;

/// The connections and requests that are under way.
pub(crate) struct Quotas {
    connections: Arc<Mutex<Counts>>,
    requests: Arc<Mutex<Counts>>,
    bodies: BodyBudget,
    submits: Semaphore,
    jobs_max: usize,
}

#[derive(Default)]
struct Counts {
    all: usize,
    by_user: HashMap<String, usize>,
}

/// One request's or connection's place, until it is dropped.
pub(crate) struct Place {
    counts: Arc<Mutex<Counts>>,
    user: String,
}

impl Quotas {
    pub(crate) fn new(jobs_max: usize) -> Quotas {
        Quotas {
            requests: Arc::default(),
            connections: Arc::default(),
            bodies: BodyBudget::new(HELD_BYTES_MAX),
            submits: Semaphore::new(SUBMITS_AT_ONCE),
            jobs_max,
        }
    }

    pub(crate) fn enter(&self, user: &str) -> Result<Place, Refused> {
        Place::take(&self.requests, "requests under way at this node", user, REQUESTS_MAX)
    }

    /// Counts a connection that has shown this user's token. It holds a socket even while it has no request.
    pub(crate) fn connect(&self, user: &str) -> Result<Place, Refused> {
        Place::take(&self.connections, "connections to this node", user, CONNECTIONS_MAX)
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
        let _permit = self.submits.acquire().await;
        check_room("jobs running", user, jobs.running_for(user), jobs.running_count(), self.jobs_max)?;
        Ok(jobs.submit(user, key, submission, abandoned).await?)
    }

    /// Reads the body of a submit, or of a request to explain one.
    pub(crate) async fn read(&self, user: &str, body: Body, bytes_max: usize) -> Result<(Vec<u8>, Charge), Refused> {
        if body.size_hint().lower() > bytes_max as u64 {
            return Err(Unread::TooLarge { bytes_max }.into());
        }
        // An ordinary query is never refused because of someone's files.
        let free_bytes = HELD_BYTES_MAX / REQUESTS_MAX;
        let limits = Limits { bytes_max, free_bytes, charge_bytes_min: 0, deadline: BODY_DEADLINE };
        Ok(self.bodies.read(user, body, limits).await?)
    }
}

impl Place {
    fn take(counts: &Arc<Mutex<Counts>>, things: &str, user: &str, max: usize) -> Result<Place, Refused> {
        let Counts { all, by_user } = &mut *counts.lock();
        let theirs = by_user.entry(user.to_owned()).or_default();
        check_room(things, user, *theirs, *all, max)?;
        (*theirs, *all) = (*theirs + 1, *all + 1);
        Ok(Place { counts: counts.clone(), user: user.to_owned() })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        counts.all -= 1;
        counts.by_user.entry(std::mem::take(&mut self.user)).and_modify(|theirs| *theirs -= 1);
    }
}

/// Whether a user who has `theirs` of `all` the `things` may have another.
fn check_room(things: &str, user: &str, theirs: usize, all: usize, max: usize) -> Result<(), Refused> {
    let why = if theirs >= max.div_ceil(2) {
        format!("{user} has {theirs} {things}, which is all that one user may")
    } else if all >= max {
        format!("there are {all} {things}, which is the limit")
    } else {
        return Ok(());
    };
    Err(Refused::new(StatusCode::TOO_MANY_REQUESTS, format!("{why}; try again when some have ended")))
}
