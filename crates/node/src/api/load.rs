//! How much the node takes on at once.
//!
//! Invariant: no one user can take more than half of anything, so there is always room for the others. A request that
//! finds no room is told to come again, and has cost nothing.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use bytes::Bytes;
use bytesize::ByteSize;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::refusal::Refused;

/// An open stream of events is a request under way.
const REQUESTS_MAX: usize = 8_192;

/// The bodies of submits that the node holds at once. Others wait their turn.
const HELD_BYTES_MAX: usize = 256 << 20;

/// Others wait their turn. A job counts against its limit only once it is planned, so this is how far that can be passed.
const SUBMITS_AT_ONCE: usize = 128;

/// The requests that are under way.
pub(crate) struct Load {
    requests: Arc<Mutex<Requests>>,
    bytes: Semaphore,
    submits: Semaphore,
}

#[derive(Default)]
struct Requests {
    all: usize,
    by_user: HashMap<String, usize>,
}

/// One request's place, until it is dropped.
pub(super) struct Place {
    requests: Arc<Mutex<Requests>>,
    user: String,
}

impl Default for Load {
    fn default() -> Load {
        Load {
            requests: Arc::default(),
            bytes: Semaphore::new(HELD_BYTES_MAX),
            submits: Semaphore::new(SUBMITS_AT_ONCE),
        }
    }
}

impl Load {
    pub(super) fn enter(&self, user: &str) -> Result<Place, Refused> {
        let Requests { all, by_user } = &mut *self.requests.lock();
        let theirs = by_user.entry(user.to_owned()).or_default();
        check_room("requests under way at this node", user, *theirs, *all, REQUESTS_MAX)?;
        (*theirs, *all) = (*theirs + 1, *all + 1);
        Ok(Place { requests: self.requests.clone(), user: user.to_owned() })
    }

    pub(super) async fn turn_to_submit(&self) -> Option<SemaphorePermit<'_>> {
        self.submits.acquire().await.ok()
    }

    /// Reads a body of up to `bytes_max`, once there is room for it. The room is taken for as long as the permit lives.
    pub(super) async fn read(
        &self,
        body: Body,
        bytes_max: usize,
    ) -> Result<(Bytes, Option<SemaphorePermit<'_>>), Refused> {
        let too_large = || {
            let limit = ByteSize(bytes_max as u64);
            Refused::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the request broke off, or is over the {limit} that it may be"),
            )
        };
        let bytes = body.size_hint().exact().map_or(bytes_max, |bytes| bytes as usize);
        if bytes > bytes_max {
            return Err(too_large());
        }
        // An ordinary query never waits behind someone's files. The number of requests bounds those.
        let is_small = bytes <= HELD_BYTES_MAX / REQUESTS_MAX;
        let room = if is_small { None } else { self.bytes.acquire_many(bytes as u32).await.ok() };
        Ok((axum::body::to_bytes(body, bytes).await.map_err(|_| too_large())?, room))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut requests = self.requests.lock();
        requests.all -= 1;
        requests.by_user.entry(std::mem::take(&mut self.user)).and_modify(|theirs| *theirs -= 1);
    }
}

/// Whether a user who has `theirs` of `all` the `things` may have another.
pub(super) fn check_room(things: &str, user: &str, theirs: usize, all: usize, max: usize) -> Result<(), Refused> {
    let why = if theirs >= max.div_ceil(2) {
        format!("{user} has {theirs} {things}, which is all that one user may")
    } else if all >= max {
        format!("there are {all} {things}, which is the limit")
    } else {
        return Ok(());
    };
    Err(Refused::new(StatusCode::TOO_MANY_REQUESTS, format!("{why}; try again when some have ended")))
}
