//! Which of a pile's runs are worth merging now. The choice affects only cost, never the result.
//!
//! There are two reasons to merge. One is that the runs would shrink to a third: such a merge removes two of every
//! three rows that it reads, so all of them together read each added row 1.5 times at most. The other is that there
//! are too many runs of one size to read at once. State that combining cannot shrink is merged only for that reason.

use std::ops::Range;

use super::ledger::Budget;
use super::merge::mergeable_at_once;
use super::run::{Run, SAMPLED_HASHES};

/// By how much a merge must shrink its runs, and so the most that a pile holds in relation to its combined state.
const WORTHWHILE_SHRINKAGE: u64 = 3;

/// Runs that together fill less than a page wait until they are this many, to share a merge's fixed costs.
const SMALL_RUNS_PER_MERGE: usize = 8;

/// Chooses among `runs`, which are sorted from the smallest.
pub(super) fn choose(runs: &[Run], budget: Budget) -> Option<Range<usize>> {
    let at_once = mergeable_at_once(runs, budget);
    let smallest = &runs[..at_once];
    let is_enough = at_once >= SMALL_RUNS_PER_MERGE.min(budget.fan_in) || total_bytes(smallest) >= budget.page_bytes;
    // Rows that vanish need not take their bytes along (lists are joined), so the sizes must make sense as well.
    if is_enough && is_balanced(smallest, WORTHWHILE_SHRINKAGE) && shrinkage(smallest) >= WORTHWHILE_SHRINKAGE as f64 {
        return Some(0..at_once);
    }
    (0..runs.len())
        .map(|start| start..start + mergeable_at_once(&runs[start..], budget))
        .take_while(|tier| tier.end < runs.len())
        .find(|tier| is_balanced(&runs[tier.clone()], tier.len() as u64 / 2))
}

pub(super) fn total_bytes(runs: &[Run]) -> u64 {
    runs.iter().map(Run::bytes).sum()
}

/// Whether the runs together are `times` the largest, so that it is not rewritten for the sake of a few small ones.
fn is_balanced(runs: &[Run], times: u64) -> bool {
    runs.last().is_some_and(|largest| total_bytes(runs) >= times * largest.bytes())
}

/// About how many rows would go into a merge for each that came out.
///
/// Below some hash, every run's sample is complete. The keys down there are a fair sample of all, and can be counted.
pub(super) fn shrinkage(runs: &[Run]) -> f64 {
    let samples = || runs.iter().map(|run| &run.summary().first_hashes);
    let complete_to = samples().filter_map(|sample| sample.get(SAMPLED_HASHES - 1)).min().unwrap_or(&u32::MAX);
    let mut hashes: Vec<u32> = samples().flatten().filter(|&hash| hash <= complete_to).copied().collect();
    let rows_in = hashes.len();
    hashes.sort_unstable();
    hashes.dedup();
    rows_in as f64 / hashes.len().max(1) as f64
}
