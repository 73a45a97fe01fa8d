//! An index of the keys that no longer fit in memory: from a key's fingerprint to the stored decision that has it.
//!
//! Invariant: a lookup names every decision that has the key. It names another only if 48 bits collide.

use std::collections::{BTreeSet, VecDeque};

use firstlight_model::mix;
use firstlight_model::stream::{BatchId, Micros};

/// An entry's low bits are its decision's number, counted from the generation's first. The rest are the fingerprint.
const SEQ_MASK: u64 = 0xFFFF;

/// A generation expires as a whole, so its first keys outlast their time by up to this many decisions.
const GENERATION_DECISIONS: u64 = 1024;

/// The generations, oldest first.
#[derive(Default)]
pub struct Evicted(VecDeque<Generation>);

struct Generation {
    first_seq: u64,
    latest_clock: Micros,
    entries: BTreeSet<u64>,
}

impl Evicted {
    /// Adds the `batches` of decision `seq`, which was made at `clock`. Decisions must come in order.
    pub fn add(&mut self, seq: u64, clock: Micros, batches: &[BatchId]) {
        let open = self.0.pop_back_if(|last| seq - last.first_seq < GENERATION_DECISIONS);
        let mut open = open.unwrap_or(Generation { first_seq: seq, latest_clock: clock, entries: BTreeSet::new() });
        open.latest_clock = open.latest_clock.max(clock);
        open.entries.extend(batches.iter().map(|batch| fingerprint(batch.key, batch.user) | (seq - open.first_seq)));
        self.0.push_back(open);
    }

    /// The decisions that may have the key of `batch`.
    pub fn decisions_with(&self, batch: BatchId) -> impl Iterator<Item = u64> {
        let fingerprints = [batch.user, BatchId::ANY_USER].map(|user| fingerprint(batch.key, user));
        self.0.iter().flat_map(move |generation| {
            let entries = fingerprints.into_iter().flat_map(|it| generation.entries.range(it..=it | SEQ_MASK));
            entries.map(|entry| generation.first_seq + (entry & SEQ_MASK))
        })
    }

    /// Drops the generations that were wholly decided before `horizon`.
    pub fn expire(&mut self, horizon: Micros) {
        while self.0.pop_front_if(|oldest| oldest.latest_clock < horizon).is_some() {}
    }

    /// The oldest decision in the index.
    pub fn first_seq(&self) -> Option<u64> {
        self.0.front().map(|oldest| oldest.first_seq)
    }
}

fn fingerprint(key: u128, user: u32) -> u64 {
    mix(mix(key as u64, (key >> 64) as u64), user.into()) & !SEQ_MASK
}
