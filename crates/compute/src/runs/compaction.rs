//! The compaction policy: which of a run set's runs to merge now. The choice affects only cost, never the result.
//!
//! There are two reasons to merge. One is that the runs would shrink to half: such a merge removes one of every
//! two rows that it reads, so all of them together read each added row twice at most. The other is that there
//! are too many runs of one size to read at once. State that combining cannot shrink is merged only for that reason.

use std::ops::Range;

use super::accounting::DerivedLimits;
use super::merge::mergeable_at_once;
use super::run::{Run, SAMPLED_HASHES};
use crate::page::HashRange;

/// By how much a merge must shrink its runs, and so the most that a run set holds in relation to its combined state.
const MIN_REDUCTION_RATIO: u64 = 2;

/// Runs that together fill less than a page wait until they are this many, to share a merge's fixed costs. They are then
/// merged even if no key repeats, since most of their size is overhead.
const SMALL_RUNS_PER_MERGE: usize = 8;

/// Looking a key up in one more run costs about a quarter of what merging its row does.
const TIER_RATIO: u64 = 4;

/// The runs to merge next, if any. `runs` must be sorted from the smallest.
pub(super) fn choose(runs: &[Run], budget: DerivedLimits) -> Option<Range<usize>> {
    let at_once = mergeable_at_once(runs, budget);
    let smallest = &runs[..at_once];
    let is_enough = at_once >= SMALL_RUNS_PER_MERGE.min(budget.fan_in) || total_bytes(smallest) >= budget.page_bytes;
    // Combining may remove rows but not their bytes, as when lists are joined, so the sizes must be balanced as well.
    if is_enough
        && is_balanced(smallest, MIN_REDUCTION_RATIO)
        && (total_bytes(smallest) < budget.page_bytes || reduction_ratio(smallest) >= MIN_REDUCTION_RATIO as f64)
    {
        return Some(0..at_once);
    }
    // Otherwise compact by size tiers: find a full fan-in of runs of about one size, with more runs after it.
    (0..runs.len())
        .map(|start| start..start + mergeable_at_once(&runs[start..], budget))
        .take_while(|tier| tier.end < runs.len())
        .find(|tier| is_balanced(&runs[tier.clone()], tier.len() as u64 / 2))
}

/// As many of the smallest `runs` as are together several times the largest of them, and fit in memory.
pub(super) fn smallest_tier(runs: &[Run], budget: DerivedLimits) -> Option<Range<usize>> {
    let is_tier = |runs: &[Run]| is_balanced(runs, TIER_RATIO) && fits_in_memory(runs, budget);
    (2..=mergeable_at_once(runs, budget)).rfind(|&end| is_tier(&runs[..end])).map(|end| 0..end)
}

fn fits_in_memory(runs: &[Run], budget: DerivedLimits) -> bool {
    total_bytes(runs) <= budget.held_bytes / 4
}

/// Whether to store the result of a merge that a read needs anyway. In memory that is nearly free. On disk it must
/// shrink the runs, or spare the next read a pass.
pub(super) fn is_worth_storing_a_read(runs: &[Run], budget: DerivedLimits) -> bool {
    runs.len() > 1 && (fits_in_memory(runs, budget) || runs.len() > budget.fan_in || reduction_ratio(runs) >= 1.5)
}

/// The hashes that a compaction should merge in one go, once it has `reached` some hash.
pub(super) fn next_step(inputs: &[Run], reached: u64, added_bytes: u64, budget: DerivedLimits) -> HashRange {
    // A step must outpace the additions, and dwarf the spilled pages on its edges, which are read twice.
    let spilled = inputs.iter().filter(|run| run.is_spilled());
    let edge_bytes: u64 = spilled.map(|run| run.statistics().largest_page_bytes).sum();
    let step_bytes = budget.step_bytes.max(4 * added_bytes).max(4 * edge_bytes);

    let HashRange { start: first, end: past_last } = hashes_in(inputs);
    let width = (past_last - first).div_ceil((total_bytes(inputs) / step_bytes).max(1));
    let end = reached.max(first) + width;
    HashRange { start: reached, end: if end < past_last { end } else { HashRange::ALL.end } }
}

/// See [`Snapshot::buckets`](super::Snapshot::buckets).
pub(super) fn buckets(runs: &[Run], most: usize) -> Vec<HashRange> {
    // A page on the edge of two buckets is decoded for both.
    let edge_bytes: u64 = runs.iter().map(|run| run.statistics().largest_page_bytes).sum();
    let least_bytes = runs.first().map_or(1, |run| run.run_store().budget().step_bytes).max(4 * edge_bytes);
    let (count, hashes) = ((total_bytes(runs) / least_bytes).min(most as u64).max(1), hashes_in(runs));
    let start_of = |bucket: u64| match bucket {
        0 => 0,
        _ if bucket == count => HashRange::ALL.end,
        _ => hashes.start + (hashes.end - hashes.start) * bucket / count,
    };
    (0..count).map(|bucket| HashRange { start: start_of(bucket), end: start_of(bucket + 1) }).collect()
}

/// From the first hash of any of `runs` to just past the last.
fn hashes_in(runs: &[Run]) -> HashRange {
    let start = runs.iter().filter_map(|run| run.statistics().first_hashes.first()).min().map_or(0, |&it| it.into());
    HashRange { start, end: runs.iter().map(|run| run.statistics().past_last_hash).max().unwrap_or(start) }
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
/// Each run's least hashes are a bottom-k sketch. Below the smallest k-th hash all the sketches are complete, so the
/// keys there are a uniform sample of all keys, and their duplicates can be counted.
pub(super) fn reduction_ratio(runs: &[Run]) -> f64 {
    let samples = || runs.iter().map(|run| &run.statistics().first_hashes);
    let complete_to = samples().filter_map(|sample| sample.get(SAMPLED_HASHES - 1)).min().unwrap_or(&u32::MAX);
    let mut hashes: Vec<u32> = samples().flatten().filter(|&hash| hash <= complete_to).copied().collect();
    let rows_in = hashes.len();
    hashes.sort_unstable();
    hashes.dedup();
    rows_in as f64 / hashes.len().max(1) as f64
}
