//! Bounds the memory that a batch job's partial results take, at its reducers and at its coordinator.
//!
//! Reducers keep theirs for a resend, and the coordinator holds them all at once. No task is charged for either.
//!
//! Invariant: at each end, the partial results of one cut take at most a third of the node's memory, however many
//! partitions there are. One that has no room is replaced by [`WITHHELD`], and the cut then has no answer.

use std::collections::HashMap;

use bytes::Bytes;
use firstlight_model::{Failure, Partition};

/// Stands for a partial result that there was no memory to make or to hold.
pub(crate) static WITHHELD: Bytes = Bytes::from_static(b"\xff\xff this partial result is withheld");

/// Making an answer copies them at least twice, so no more could be of any use.
const NODE_PARTS: u64 = 3;

/// The failure of a job whose exact answer lacks a partial result.
pub(crate) fn too_large() -> Failure {
    Failure::Permanent(
        "This query ran out of memory: its result is too large to gather on one node. Make it smaller, give a job of \
         commands an output, or give the nodes more --memory"
            .to_owned(),
    )
}

/// The cut and the size of each partition's latest partial result, at one end.
#[derive(Default)]
pub(crate) struct PartialResultSizes(HashMap<Partition, (u64, u64)>);

impl PartialResultSizes {
    /// Counts a partial result for cut `seq`, if a node with `memory_bytes` has room for it.
    pub(crate) fn admit(&mut self, partition: Partition, seq: u64, bytes: u64, memory_bytes: u64) -> bool {
        let others = self.0.iter().filter(|&(&other, &(its_seq, _))| other != partition && its_seq == seq);
        let fits = others.map(|(_, &(_, bytes))| bytes).sum::<u64>().saturating_add(bytes) <= memory_bytes / NODE_PARTS;
        if fits {
            let latest = self.0.entry(partition).or_default();
            *latest = (seq, bytes).max(*latest);
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sum_of_one_cut_is_bounded_and_a_resend_counts_once() {
        let mut sizes = PartialResultSizes::default();
        let offers = [(0, 1, 60), (0, 1, 60), (1, 1, 41), (1, 1, 40), (1, 2, 100), (0, 2, 1)];
        let admitted = offers.map(|(partition, seq, bytes)| sizes.admit(partition, seq, bytes, 300));
        assert_eq!(admitted, [true, true, false, true, true, false]);
    }
}
