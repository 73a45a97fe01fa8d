//! Reads request bodies within a fixed amount of memory, which users share fairly.
//!
//! A body reserves the bytes that have arrived, never those that it announces, so an idle socket holds nothing. One
//! user may fill the whole budget while nobody else wants it. When somebody does, the user who holds the most loses
//! bodies that are still arriving (max-min fairness), so slow senders cannot keep out another user.
//!
//! Nothing waits for memory, because bodies that had each partly arrived would deadlock. A body that cannot reserve
//! memory, or is evicted, is discarded, and its sender is told to retry.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::http::StatusCode;
use bytesize::ByteSize;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::refusal::Refused;

/// The memory for one kind of request body: submits, or batches of records.
pub(crate) struct BodyBudget(Arc<Mutex<BudgetState>>);

/// The limits on a single body.
#[derive(Clone, Copy)]
pub(crate) struct BodyLimits {
    pub(crate) bytes_max: usize,
    /// A body of up to this size reserves nothing while it arrives. The limit on concurrent requests bounds their
    /// total.
    pub(crate) exempt_bytes: usize,
    /// The least that a complete body reserves, to stand for the other resources that handling it takes.
    pub(crate) reserved_bytes_min: usize,
    /// How long the whole body may take to arrive, however steadily it trickles.
    pub(crate) deadline: Duration,
}

/// Why a body was not read.
pub(crate) enum BodyError {
    TooLarge { bytes_max: usize },
    NoRoom,
    Incomplete,
}

/// The memory that one body holds in a budget. Dropping it frees that memory.
pub(crate) struct Reservation {
    state: Arc<Mutex<BudgetState>>,
    user: String,
    id: u64,
    evicted: CancellationToken,
}

#[derive(Default)]
struct BudgetState {
    capacity_bytes: usize,
    held_bytes: usize,
    next_id: u64,
    /// Only users who hold a reservation are listed, so the map does not grow with the number of users ever seen.
    by_user: HashMap<String, UserUsage>,
}

#[derive(Default)]
struct UserUsage {
    held_bytes: usize,
    /// By reservation id, so the oldest is first.
    bodies: BTreeMap<u64, HeldBody>,
}

#[derive(Default)]
struct HeldBody {
    bytes: usize,
    /// Cancelling this evicts the body. `None` once it is complete: it is then being worked on, and cannot be evicted.
    eviction: Option<CancellationToken>,
}

impl BodyBudget {
    pub(crate) fn new(capacity_bytes: usize) -> BodyBudget {
        BodyBudget(Arc::new(Mutex::new(BudgetState { capacity_bytes, ..BudgetState::default() })))
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.0.lock().held_bytes
    }

    /// Reads a whole body. The caller should keep the reservation for as long as it keeps the bytes.
    pub(crate) async fn read(
        &self,
        user: &str,
        body: Body,
        limits: BodyLimits,
    ) -> Result<(Vec<u8>, Reservation), BodyError> {
        let mut pieces = body.into_data_stream();
        let reading = async {
            let read = self.open(user).fill(&mut pieces, limits).await;
            // The rest of a refused body is read too, or its sender might never see the reply.
            while read.is_err() && matches!(pieces.next().await, Some(Ok(_))) {}
            read
        };
        tokio::time::timeout(limits.deadline, reading).await.unwrap_or(Err(BodyError::Incomplete))
    }

    fn open(&self, user: &str) -> Reservation {
        let mut state = self.0.lock();
        state.next_id += 1;
        Reservation { state: self.0.clone(), user: user.to_owned(), id: state.next_id, evicted: Default::default() }
    }
}

impl Reservation {
    /// Receives the body piece by piece, growing the reservation as it goes.
    async fn fill(self, pieces: &mut BodyDataStream, limits: BodyLimits) -> Result<(Vec<u8>, Reservation), BodyError> {
        let mut bytes = Vec::new();
        while let Some(piece) = self.evicted.run_until_cancelled(pieces.next()).await.ok_or(BodyError::NoRoom)? {
            let piece = piece.map_err(|_| BodyError::Incomplete)?;
            let arrived_bytes = bytes.len() + piece.len();
            if arrived_bytes > limits.bytes_max {
                return Err(BodyError::TooLarge { bytes_max: limits.bytes_max });
            }
            if arrived_bytes > limits.exempt_bytes {
                self.raise_to(HeldBody { bytes: arrived_bytes, eviction: Some(self.evicted.clone()) })?;
            }
            bytes.extend_from_slice(&piece);
        }
        let reserved_bytes = if bytes.len() > limits.exempt_bytes { bytes.len() } else { 0 };
        self.raise_to(HeldBody { bytes: reserved_bytes.max(limits.reserved_bytes_min), eviction: None })?;
        Ok((bytes, self))
    }

    /// Replaces this reservation with a larger one. If that does not fit, the old one is released under the same lock,
    /// so that competing bodies can finish.
    fn raise_to(&self, held: HeldBody) -> Result<(), BodyError> {
        let mut state = self.state.lock();
        state.release(&self.user, self.id);
        if self.evicted.is_cancelled() || !state.make_room(&self.user, held.bytes) {
            return Err(BodyError::NoRoom);
        }
        state.held_bytes += held.bytes;
        let usage = state.by_user.entry(self.user.clone()).or_default();
        usage.held_bytes += held.bytes;
        usage.bodies.insert(self.id, held);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.state.lock().release(&self.user, self.id);
    }
}

impl BudgetState {
    /// Evicts the oldest incomplete bodies of users who hold more than `user` would, the heaviest user first, until
    /// `bytes` fit. Returns whether they do.
    fn make_room(&mut self, user: &str, bytes: usize) -> bool {
        let would_hold_bytes = self.by_user.get(user).map_or(0, |usage| usage.held_bytes) + bytes;
        while self.held_bytes + bytes > self.capacity_bytes {
            let heavier = self.by_user.iter().filter(|(_, usage)| usage.held_bytes > would_hold_bytes);
            let victims = heavier.filter_map(|(owner, usage)| {
                let (&id, eviction) = usage.bodies.iter().find_map(|(id, held)| Some((id, held.eviction.as_ref()?)))?;
                Some((usage.held_bytes, owner, id, eviction))
            });
            let Some((_, owner, id, eviction)) = victims.max_by_key(|&(held_bytes, ..)| held_bytes) else {
                return false;
            };
            // The memory is counted as free at once. The evicted reader drops its bytes when it is next polled.
            eviction.cancel();
            self.release(&owner.clone(), id);
        }
        true
    }

    fn release(&mut self, user: &str, id: u64) {
        let Some(usage) = self.by_user.get_mut(user) else { return };
        let bytes = usage.bodies.remove(&id).map_or(0, |held| held.bytes);
        usage.held_bytes -= bytes;
        self.held_bytes -= bytes;
        if usage.bodies.is_empty() {
            self.by_user.remove(user);
        }
    }
}

impl From<BodyError> for Refused {
    fn from(error: BodyError) -> Refused {
        let (status, message) = match error {
            BodyError::TooLarge { bytes_max } => (
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the request is over the {} that it may be; send less at a time", ByteSize(bytes_max as u64)),
            ),
            BodyError::NoRoom => (
                StatusCode::TOO_MANY_REQUESTS,
                "this node is taking in all that it can; send the request again, with the same key".to_owned(),
            ),
            BodyError::Incomplete => (
                StatusCode::SERVICE_UNAVAILABLE,
                "the request did not arrive whole and in time; send it again, with the same key".to_owned(),
            ),
        };
        Refused::new(status, message)
    }
}
