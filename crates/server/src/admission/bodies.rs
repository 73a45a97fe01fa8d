//! Reading requests' bodies within a fixed amount of memory, which users share fairly.
//!
//! A body is charged for the bytes that have arrived, never for those that it announces, so an idle socket holds nothing.
//! One user may fill the whole budget while nobody else wants it. When somebody does, the user who holds the most loses
//! bodies that are still arriving (max-min fairness), so slow senders cannot keep out another user.
//!
//! Nothing waits for room, because bodies that had each partly arrived would wait for each other. A body that finds no
//! room, or loses it, is discarded, and its sender is told to come again.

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

/// The memory for one kind of body.
pub(crate) struct BodyBudget(Arc<Mutex<Accounts>>);

/// What is allowed of one body.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub(crate) bytes_max: usize,
    /// A body of up to this size is not charged while it arrives. The limit on requests bounds all of those together.
    pub(crate) free_bytes: usize,
    /// Once it has arrived, it is charged at least this much.
    pub(crate) charge_bytes_min: usize,
    /// How long it may take to arrive, however steadily it trickles.
    pub(crate) deadline: Duration,
}

/// Why a body was not read.
pub(crate) enum Unread {
    TooLarge { bytes_max: usize },
    NoRoom,
    BrokeOff,
}

/// One body's part of a budget, until it is dropped.
pub(crate) struct Charge {
    accounts: Arc<Mutex<Accounts>>,
    user: String,
    id: u64,
    evicted: CancellationToken,
}

#[derive(Default)]
struct Accounts {
    capacity_bytes: usize,
    held_bytes: usize,
    next_id: u64,
    /// Only users who hold something are listed.
    by_user: HashMap<String, Account>,
}

#[derive(Default)]
struct Account {
    held_bytes: usize,
    /// By id, so the oldest is first.
    bodies: BTreeMap<u64, Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    /// Evicts it. A body that has all arrived is being worked on, and cannot be evicted.
    eviction: Option<CancellationToken>,
}

impl BodyBudget {
    pub(crate) fn new(capacity_bytes: usize) -> BodyBudget {
        BodyBudget(Arc::new(Mutex::new(Accounts { capacity_bytes, ..Accounts::default() })))
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.0.lock().held_bytes
    }

    /// The whole body, and the charge for it, which should be kept for as long as the memory is in use.
    pub(crate) async fn read(&self, user: &str, body: Body, limits: Limits) -> Result<(Vec<u8>, Charge), Unread> {
        let mut pieces = body.into_data_stream();
        let reading = async {
            let read = self.open(user).fill(&mut pieces, limits).await;
            // The rest of a refused body is read too, or its sender might never see the reply.
            while read.is_err() && matches!(pieces.next().await, Some(Ok(_))) {}
            read
        };
        tokio::time::timeout(limits.deadline, reading).await.unwrap_or(Err(Unread::BrokeOff))
    }

    fn open(&self, user: &str) -> Charge {
        let mut accounts = self.0.lock();
        accounts.next_id += 1;
        Charge { accounts: self.0.clone(), user: user.to_owned(), id: accounts.next_id, evicted: Default::default() }
    }
}

impl Charge {
    async fn fill(self, pieces: &mut BodyDataStream, limits: Limits) -> Result<(Vec<u8>, Charge), Unread> {
        let mut bytes = Vec::new();
        while let Some(piece) = self.evicted.run_until_cancelled(pieces.next()).await.ok_or(Unread::NoRoom)? {
            let piece = piece.map_err(|_| Unread::BrokeOff)?;
            let arrived_bytes = bytes.len() + piece.len();
            if arrived_bytes > limits.bytes_max {
                return Err(Unread::TooLarge { bytes_max: limits.bytes_max });
            }
            if arrived_bytes > limits.free_bytes {
                self.raise_to(Held { bytes: arrived_bytes, eviction: Some(self.evicted.clone()) })?;
            }
            bytes.extend_from_slice(&piece);
        }
        let charged_bytes = if bytes.len() > limits.free_bytes { bytes.len() } else { 0 };
        self.raise_to(Held { bytes: charged_bytes.max(limits.charge_bytes_min), eviction: None })?;
        Ok((bytes, self))
    }

    /// If there is no room, the body's earlier charge is released in the same step, so that its rivals can finish.
    fn raise_to(&self, held: Held) -> Result<(), Unread> {
        let mut accounts = self.accounts.lock();
        accounts.release(&self.user, self.id);
        if self.evicted.is_cancelled() || !accounts.make_room(&self.user, held.bytes) {
            return Err(Unread::NoRoom);
        }
        accounts.held_bytes += held.bytes;
        let account = accounts.by_user.entry(self.user.clone()).or_default();
        account.held_bytes += held.bytes;
        account.bodies.insert(self.id, held);
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.accounts.lock().release(&self.user, self.id);
    }
}

impl Accounts {
    /// Evicts the oldest bodies of users who hold more than `user` would, until `bytes` fit. Says whether they do.
    fn make_room(&mut self, user: &str, bytes: usize) -> bool {
        let would_hold_bytes = self.by_user.get(user).map_or(0, |account| account.held_bytes) + bytes;
        while self.held_bytes + bytes > self.capacity_bytes {
            let heavier = self.by_user.iter().filter(|(_, account)| account.held_bytes > would_hold_bytes);
            let victims = heavier.filter_map(|(owner, account)| {
                let (&id, eviction) =
                    account.bodies.iter().find_map(|(id, held)| Some((id, held.eviction.as_ref()?)))?;
                Some((account.held_bytes, owner, id, eviction))
            });
            let Some((_, owner, id, eviction)) = victims.max_by_key(|&(held_bytes, ..)| held_bytes) else {
                return false;
            };
            eviction.cancel();
            self.release(&owner.clone(), id);
        }
        true
    }

    fn release(&mut self, user: &str, id: u64) {
        let Some(account) = self.by_user.get_mut(user) else { return };
        let bytes = account.bodies.remove(&id).map_or(0, |held| held.bytes);
        account.held_bytes -= bytes;
        self.held_bytes -= bytes;
        if account.bodies.is_empty() {
            self.by_user.remove(user);
        }
    }
}

impl From<Unread> for Refused {
    fn from(unread: Unread) -> Refused {
        let (status, message) = match unread {
            Unread::TooLarge { bytes_max } => (
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the request is over the {} that it may be; send less at a time", ByteSize(bytes_max as u64)),
            ),
            Unread::NoRoom => (
                StatusCode::TOO_MANY_REQUESTS,
                "this node is taking in all that it can; send the request again, with the same key".to_owned(),
            ),
            Unread::BrokeOff => (
                StatusCode::SERVICE_UNAVAILABLE,
                "the request did not arrive whole and in time; send it again, with the same key".to_owned(),
            ),
        };
        Refused::new(status, message)
    }
}
