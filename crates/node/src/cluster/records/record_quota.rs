//! Limits the bytes that one user's jobs keep in the metadata store, since nobody can submit once that is full.
//!
//! Each user has one record of [charges], `recorded/DIGEST`. A node adds up what it stores, and charges it at a later
//! submit. Invariant: the quota refuses only submits, and never fails a job that has begun.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use firstlight_model::{Failure, Plan};
use firstlight_storage::meta::MetaStore;
use parking_lot::Mutex;

use super::charges;

/// A node charges a user once it has stored this much, so that most submits cost no trip to the store.
const BATCH_BYTES: u64 = 256 << 10;

/// A result that can go to the shared store takes no more of the quota once one part in this many is used.
const INLINE_SHARE: u64 = 16;
/// A result of this size is little beside its job's other records, and always stays with them.
const TINY_RESULT_BYTES: u64 = 2 << 10;

/// One node's part in the quota.
#[derive(Clone)]
pub(crate) struct RecordQuota {
    bytes_max: u64,
    retention: Duration,
    by_user: Arc<Mutex<HashMap<String, Usage>>>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    /// The user's total when this node last read it, and what this node has stored since.
    known_bytes: u64,
    uncharged_bytes: u64,
}

impl RecordQuota {
    /// What a job counts for beside its plan, its last state and its line in listings: its keys and its tombstone.
    pub(super) const JOB_BYTES: u64 = 2 << 10;
    /// What a new name of a continuous query counts for. Its record is small, but is never deleted.
    pub(crate) const NAME_BYTES: u64 = 256 << 10;

    pub(crate) fn new(bytes_max: u64, retention: Duration) -> RecordQuota {
        RecordQuota { bytes_max, retention, by_user: Arc::default() }
    }

    /// Notes that so many bytes have been stored for the job of `plan`. The cluster's own jobs have no quota.
    pub(crate) fn note(&self, plan: &Plan, bytes: u64) {
        if !plan.work.is_upkeep() {
            self.update(&plan.user, |usage| {
                usage.known_bytes += bytes;
                usage.uncharged_bytes += bytes;
            });
        }
    }

    /// Whether a result of this size may be kept in the metadata store, rather than in the shared store.
    pub(crate) fn may_inline(&self, user: &str, bytes: u64) -> bool {
        bytes <= TINY_RESULT_BYTES || self.update(user, |usage| usage.known_bytes) < self.bytes_max / INLINE_SHARE
    }

    /// Fails permanently if `user` has no room for another job. Only a user who seems to have none waits for the store.
    pub(super) async fn admit(&self, meta: &MetaStore, user: &str) -> Result<(), Failure> {
        let is_full = |usage: &mut Usage| usage.known_bytes >= self.bytes_max;
        let take_due = |usage: &mut Usage| {
            let is_due = usage.uncharged_bytes >= BATCH_BYTES || is_full(usage);
            is_due.then(|| std::mem::take(&mut usage.uncharged_bytes))
        };
        let Some(bytes) = self.update(user, take_due) else { return Ok(()) };
        let must_wait = self.update(user, is_full);
        let charging = tokio::spawn(self.clone().charge(meta.clone(), user.to_owned(), bytes));
        // If the store is away, storing the plan is what fails.
        if must_wait && matches!(charging.await, Ok(Ok(()))) && self.update(user, is_full) {
            return Err(self.refusal(user));
        }
        Ok(())
    }

    /// A charge that fails is not repeated, since it may have been stored after all.
    async fn charge(self, meta: MetaStore, user: String, bytes: u64) -> Result<(), Failure> {
        let key = format!("recorded/{}", blake3::hash(user.as_bytes()));
        let kept_bytes = charges::add(&meta, &key, self.retention, bytes, |_| Ok(())).await?;
        self.update(&user, |usage| usage.known_bytes = kept_bytes + usage.uncharged_bytes);
        Ok(())
    }

    fn update<T>(&self, user: &str, change: impl FnOnce(&mut Usage) -> T) -> T {
        change(self.by_user.lock().entry(user.to_owned()).or_default())
    }

    fn refusal(&self, user: &str) -> Failure {
        Failure::Permanent(format!(
            "There is no room for another job: {user}'s jobs of the last {} take all the {} of the metadata store that \
             one user may have. Wait for the oldest to expire, or give the nodes more --kept-records or less --retention",
            humantime::format_duration(self.retention),
            ByteSize(self.bytes_max),
        ))
    }
}
