//! The rules by which a halted partition's own log is *salvaged* into its table, and by which the partition then goes on.
//!
//! Invariant: a batch that the sequencer left out, or would have, is left out here too.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{BatchId, Decision, KeySet, LostKeys, Position};

/// A head holds this many of the salvaged batches' keys, which are the latest.
const KEYS_MAX: usize = 4096;

/// Tells which of a halted partition's batches count. It must be shown them in order.
pub struct SalvageFilter {
    /// The offsets that known decisions cover, and those of them that were left out as duplicates.
    decided: Vec<Range<u64>>,
    duplicates: BTreeMap<u64, Option<BatchId>>,
    keys: KeySet,
    /// By key and user, how many batches were decided and have yet to reach the table. A key that has expired may be used again.
    untabled: BTreeMap<(u128, u32), usize>,
}

impl SalvageFilter {
    /// For a table that has got to `tabled`, and holds the `salvaged` batches. The `decisions` are all that are remembered.
    pub fn new(decisions: &[Decision], tabled: Position, salvaged: &[BatchId]) -> SalvageFilter {
        let untabled = || decisions.iter().filter(|decision| decision.from.seq >= tabled.seq);
        let (mut duplicates, mut untabled_keys) = (BTreeMap::new(), BTreeMap::new());
        for decision in untabled() {
            let batch = |place: usize| decision.duplicate_batches.get(place).copied();
            duplicates.extend(decision.duplicates.iter().enumerate().map(|(place, &offset)| (offset, batch(place))));
            decision.keys.iter().for_each(|batch| *untabled_keys.entry((batch.key, batch.user)).or_default() += 1);
        }
        let mut lost = LostKeys::default();
        decisions.iter().for_each(|decision| lost.merge(&decision.lost_keys));
        SalvageFilter {
            decided: untabled().map(|decision| decision.from.offset..decision.to.offset).collect(),
            duplicates,
            untabled: untabled_keys,
            keys: decisions.iter().flat_map(|it| it.keys_without(&lost)).chain(salvaged.iter().copied()).collect(),
        }
    }

    /// Whether the message at `offset`, which holds this `batch`, counts. If the log was cut short and has grown again, that
    /// may not be the batch which was decided there.
    pub fn admit(&mut self, offset: u64, batch: Option<BatchId>) -> bool {
        if self.duplicates.get(&offset).is_some_and(|&left_out| left_out.is_none() || left_out == batch) {
            return false;
        }
        let Some(batch) = batch else { return true };
        let is_decided = self.decided.iter().any(|offsets| offsets.contains(&offset));
        match self.untabled.get_mut(&(batch.key, batch.user)) {
            Some(awaited @ 1..) if is_decided => {
                *awaited -= 1;
                true
            }
            _ => self.keys.insert(batch),
        }
    }
}

/// How far a halted partition and its table have got.
#[derive(Clone, Copy)]
pub struct SalvageProgress {
    /// The position after the last decision.
    pub decided: Position,
    /// The position after the table's last chunk, but with the offset that the salvage has reached.
    pub tabled: Position,
    /// The table's rows, salvaged or not.
    pub tabled_rows: u64,
}

impl SalvageProgress {
    /// Where the partition goes on, given the offsets that are `held` in its log. `None` while the table has yet to take
    /// some that were decided.
    pub fn offset_to_resume_at(&self, held: Range<u64>) -> Option<u64> {
        let reached = self.tabled.offset.max(held.start);
        (reached >= self.decided.offset.min(held.end)).then_some(reached.max(self.decided.offset))
    }

    /// Adds what was salvaged and never decided to the `decision` that resumes the partition: the counts that it leads `to`,
    /// and its `batches`, which may repeat. Returns whether the decision is a break.
    pub fn account(&self, decision: &mut Decision, to: Position, batches: &[BatchId]) -> bool {
        let SalvageProgress { decided, tabled, tabled_rows } = *self;
        // The log may since have lost what the table salvaged, and the first whole window comes after that too.
        decision.to = Position { watermark: decided.watermark, greatest: to.greatest.max(tabled.greatest), ..to };
        decision.to.counts.late += tabled_rows.saturating_sub(to.counts.rows());
        let mut seen = KeySet::default();
        decision.keys = batches.iter().copied().filter(|&batch| seen.insert(batch)).collect();
        decision.keys.drain(..decision.keys.len().saturating_sub(KEYS_MAX));
        let is_timed_alike = tabled.watermark == decided.watermark || to.counts.rows() == decided.counts.rows();
        tabled.counts != decided.counts || tabled_rows != to.counts.rows() || !is_timed_alike
    }
}
