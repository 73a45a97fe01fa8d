//! The idempotency keys that a partition remembers. They are stored with the decisions that first saw them.
//!
//! Invariant: a batch is known for a repeat if its key was first seen in the hour before it *arrived*. A node that freezes
//! may append it much later. The key may be forgotten by then, and must be [looked up](Keys::is_overdue).

use std::collections::VecDeque;

use firstlight_model::stream::{
    APPEND_DELAY_MAX, Admission, BatchId, Decision, Decoding, KeySet, LostKeys, MIN_TIME, Micros,
};

use super::evicted::Evicted;

/// How long keys are promised to last.
const KEY_LIFE: Micros = 60 * 60 * 1_000_000;

/// The margin is for batches that reach the log out of their order of arrival.
pub const KEY_RETENTION: Micros = KEY_LIFE + APPEND_DELAY_MAX;

/// Beyond this many keys, the oldest are [`Evicted`].
pub(super) const REMEMBERED_MAX: usize = 500_000;

/// A head holds a page of decisions, and must stay well below etcd's limit of 1.5 MiB for a request.
pub const PER_DECISION_MAX: usize = 768;

#[derive(Default)]
pub struct Keys {
    /// The first batch that had each key.
    known: KeySet,
    evicted: Evicted,
    /// What the recalled decisions have freed.
    lost: LostKeys,
    /// A resumption of format 5 that gave up records, and did not say which keys were theirs.
    unexplained_loss: Option<u64>,
    /// The number, the clock and the keys of each decision that has any, oldest first.
    decided: VecDeque<(u64, Micros, Vec<BatchId>)>,
    undecided: Vec<BatchId>,
    /// The log has been read up to what arrived at this time. Keys age by this and not by the clock, so that a repeat
    /// is still known for one after waiting out an outage in the log.
    read_until: Micros,
    /// Keys that were decided before this time may have expired.
    expired_before: Micros,
}

impl Keys {
    /// No keys yet. Those that were decided before `expired_before` may not be recalled.
    pub fn new(expired_before: Micros) -> Keys {
        Keys { expired_before, ..Keys::default() }
    }

    pub fn expired_before(&self) -> Micros {
        self.expired_before
    }

    /// Whether the batch has been so long on its way to the log that it could repeat one whose key has expired.
    pub fn is_overdue(&self, batch: BatchId, arrival: Micros) -> bool {
        arrival.saturating_sub(KEY_LIFE) < self.expired_before && self.known.get(batch).is_none()
    }

    /// The decisions that may have the batch's key, if that has been evicted.
    pub fn evicted_to(&self, batch: BatchId) -> Vec<u64> {
        self.evicted.decisions_with(batch).filter(|_| self.known.get(batch).is_none()).collect()
    }

    pub fn lost(&self) -> &LostKeys {
        &self.lost
    }

    /// Remembers an expired or evicted key again, until the next decision.
    pub fn revive(&mut self, first: BatchId) {
        let may_be_lost = self.unexplained_loss.zip(self.first_seq()).is_some_and(|(loss, oldest)| oldest <= loss);
        let first = if may_be_lost { in_doubt(first) } else { first };
        self.known.insert(first);
        self.decided.push_front((0, MIN_TIME, vec![first]));
    }

    pub fn recall(&mut self, decision: &Decision, first_seq: u64) {
        if decision.lost_keys != LostKeys::default() {
            self.free(&decision.lost_keys);
        }
        if decision.decoding == Decoding::ByBatch && decision.loss.as_ref().is_some_and(|loss| loss.is_break) {
            self.doubt_all(decision.from.seq);
        }
        if decision.from.seq >= first_seq && !decision.keys.is_empty() {
            decision.keys.iter().for_each(|&batch| _ = self.known.insert(batch));
            self.decided.push_back((decision.from.seq, decision.clock, decision.keys.clone()));
            self.evict();
        }
    }

    /// No decision is in two losses, so the indexes that this shifts are not used again.
    fn free(&mut self, lost: &LostKeys) {
        for (seq, _, batches) in &mut self.decided {
            let mut indexes = 0..;
            let freed = batches.extract_if(.., |_| indexes.next().is_some_and(|index| lost.contains(*seq, index)));
            freed.for_each(|batch| self.known.remove(batch));
        }
        self.lost.merge(lost);
    }

    /// Any batch before the decision `loss` may have been lost or not. So its resend can neither count, nor be called a repeat.
    fn doubt_all(&mut self, loss: u64) {
        for batch in self.decided.iter_mut().flat_map(|(_, _, batches)| batches) {
            self.known.remove(*batch);
            *batch = in_doubt(*batch);
            self.known.insert(*batch);
        }
        self.unexplained_loss = Some(loss);
    }

    fn evict(&mut self) {
        while let Some((seq, clock, batches)) = self.decided.pop_front_if(|_| self.known.count() > REMEMBERED_MAX) {
            batches.iter().for_each(|&batch| self.known.remove(batch));
            self.evicted.add(seq, clock, &batches);
        }
    }

    pub fn insert(&mut self, batch: BatchId, arrival: Micros) -> Admission {
        self.read_until = arrival;
        match self.known.get(batch) {
            Some(first) if first.body == batch.body => Admission::Repeat,
            Some(_) => Admission::Conflict,
            None => {
                self.known.insert(batch);
                self.undecided.push(batch);
                Admission::First
            }
        }
    }

    pub fn note_drained(&mut self, at: Micros) {
        self.read_until = at;
    }

    pub fn undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Expires old keys, and returns those that are new in decision `seq`.
    pub fn decide(&mut self, seq: u64, clock: Micros) -> Vec<BatchId> {
        let horizon = self.read_until.min(clock) - KEY_RETENTION;
        // If the clock has been set back, keys may have expired early. None was decided later than now, so new batches
        // seem overdue for an hour at most.
        self.expired_before = self.expired_before.max(horizon).min(clock);
        let mut has_expired_any = false;
        while let Some((_, seen, old)) = self.decided.pop_front_if(|(_, seen, _)| *seen < horizon) {
            has_expired_any |= seen > MIN_TIME;
            old.into_iter().for_each(|batch| self.known.remove(batch));
        }
        // What is remembered must be all the keys from some decision on, since a successor recalls just that.
        self.evicted.expire(if has_expired_any { Micros::MAX } else { horizon });
        self.evict();
        let keys = std::mem::take(&mut self.undecided);
        self.decided.extend((!keys.is_empty()).then(|| (seq, clock, keys.clone())));
        keys
    }

    /// The oldest decision whose keys are remembered.
    pub fn first_seq(&self) -> Option<u64> {
        self.evicted.first_seq().or(self.decided.front().map(|&(seq, ..)| seq))
    }
}

/// The same key with a digest that no body has, so that a resend is a conflict.
fn in_doubt(batch: BatchId) -> BatchId {
    BatchId { body: u64::MAX - 1, ..batch }
}
