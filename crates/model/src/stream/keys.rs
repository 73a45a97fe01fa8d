//! Batches' idempotency keys.
//!
//! Invariant: two users' keys never match, and a key from before format 6, which names no user, matches any user's.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::stored;

/// Tells a batch that is sent again from another batch under the same idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchId {
    /// The digest of its idempotency key.
    pub key: u128,
    /// The digest of its body.
    pub body: u64,
    /// The digest of its sender's user name, or [`BatchId::ANY_USER`].
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub user: u32,
}

impl BatchId {
    /// The user of a batch that has a random key, or was logged before format 6.
    pub const ANY_USER: u32 = 0;

    /// Marks a *notice*: a batch with no lines, by which a node says that a sender is held up, and so is not silent.
    pub const NOTICE: BatchId = BatchId { key: 0, body: 0, user: BatchId::ANY_USER };

    /// Whether only one of the two batches may count.
    pub fn shares_key_with(self, other: BatchId) -> bool {
        self.key == other.key && (self.user == other.user || [self.user, other.user].contains(&BatchId::ANY_USER))
    }
}

/// Batches of which no two [share a key](BatchId::shares_key_with).
#[derive(Default)]
pub struct KeySet(BTreeSet<(u128, u32, u64)>);

impl KeySet {
    /// The member that shares its key with `batch`.
    pub fn get(&self, BatchId { key, user, .. }: BatchId) -> Option<BatchId> {
        let among = |first, last| self.0.range((key, first, 0)..=(key, last, u64::MAX)).next();
        let lowest = among(BatchId::ANY_USER, u32::MAX)?;
        let &(_, user, body) = if [lowest.1, user].contains(&BatchId::ANY_USER) { lowest } else { among(user, user)? };
        Some(BatchId { key, body, user })
    }

    /// Adds `batch` if its key is free, and says whether it was.
    pub fn insert(&mut self, batch: BatchId) -> bool {
        self.get(batch).is_none() && self.0.insert((batch.key, batch.user, batch.body))
    }

    /// Frees the key of `batch`, if that is a member.
    pub fn remove(&mut self, batch: BatchId) {
        self.0.remove(&(batch.key, batch.user, batch.body));
    }

    /// How many members there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<BatchId> for KeySet {
    fn from_iter<Batches: IntoIterator<Item = BatchId>>(batches: Batches) -> KeySet {
        let mut set = KeySet::default();
        batches.into_iter().for_each(|batch| _ = set.insert(batch));
        set
    }
}

/// Batches that were decided, and lost before they reached the table. Their keys are free, so that a resend counts.
///
/// A log loses whole stretches, so these are runs of places. A place is a decision's number and an index into its keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostKeys(Vec<RangeInclusive<(u64, u32)>>);

impl LostKeys {
    /// A head must fit in the metadata store.
    const RUNS_MAX: usize = 8192;

    /// The `decided` batches that were not `saved`. Those come by the number of their decision, in order.
    pub fn among<'a>(decided: impl Iterator<Item = (u64, &'a [BatchId])>, saved: &KeySet) -> LostKeys {
        let (mut runs, mut open) = (Vec::new(), None::<RangeInclusive<_>>);
        for (seq, batches) in decided {
            for (index, &batch) in (0..).zip(batches) {
                match saved.get(batch) {
                    Some(_) => runs.extend(open.take()),
                    None => open = Some(open.map_or((seq, index), |run| *run.start())..=(seq, index)),
                }
            }
        }
        LostKeys(runs.into_iter().chain(open).take(Self::RUNS_MAX).collect())
    }

    /// Adds those of another loss.
    pub fn merge(&mut self, other: &LostKeys) {
        self.0.extend_from_slice(&other.0);
    }

    /// Whether the batch at `index` among the keys of decision `seq` was lost.
    pub fn contains(&self, seq: u64, index: u32) -> bool {
        self.0.iter().any(|run| run.contains(&(seq, index)))
    }
}
