//! Brings a partition's state to a later cut, and reduces it there at a cost that follows what the cut added.
//!
//! The new slices are merged into one run, and their hashes are looked up in the old runs, which stay as they are. Those
//! are merged only with others of their own size, so each row is rewritten a logarithmic number of times.
//!
//! Invariant: a hash is looked up in every old run or in none, so the state that is found for it is whole.

use std::iter;
use std::sync::OnceLock;

use arrow::array::UInt32Array;
use arrow::compute::take_record_batch;
use firstlight_model::Failure;

use super::accounting::Purpose;
use super::compaction::reduction_ratio;
use super::merge::{Combine, merge};
use super::run::{Run, RunWriter};
use super::run_set::RunSet;
use super::sizing::used_bytes;
use super::snapshot::Snapshot;
use super::store::RunStore;
use crate::budget;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};

/// A changed key costs about three times what a key costs in a pass over all the state.
const STATE_PER_CHANGE_MIN: u64 = 4;

/// How many hashes a search compares at once.
const SEARCH_LANES: usize = 16;

/// Whether looking up the keys that were `added`, and so many `watched` ones, costs less than reading all the `old` state.
pub fn is_small_change(old: &Snapshot, added: &Snapshot, watched: usize) -> bool {
    // Many senders' slices may have the same keys, and they must be merged either way.
    let merged = |size: u64| (size as f64 / reduction_ratio(&added.runs).max(1.0)) as u64;
    STATE_PER_CHANGE_MIN * (merged(added.rows()) + watched as u64) < old.rows()
        && STATE_PER_CHANGE_MIN * merged(added.bytes()) < old.bytes()
}

/// Some state, and a little that is added to it.
pub struct Addition<C> {
    old: Snapshot,
    added: Run,
    combiner: C,
    /// The old state of the hashes that are looked up.
    found: OnceLock<Run>,
    state: RunSet,
}

impl<C: Combine + Sync> Addition<C> {
    /// Merges what is `added`, but not with the `old` state.
    pub fn new(run_store: &RunStore, old: Snapshot, added: Snapshot, combiner: C) -> Result<Addition<C>> {
        let run = Run::write(run_store, Purpose::Reducing, added.read(HashRange::ALL, combiner.clone()))?;
        let state = RunSet::new(run_store, Purpose::Reducing);
        state.add(added.label(), run.clone())?;
        state.absorb(&old)?;
        Ok(Addition { old, added: run, combiner, found: OnceLock::new(), state })
    }

    /// The state of the added hashes and the `watched` ones, before the addition and after it.
    pub fn before_and_after<'a>(&'a self, watched: &'a [u32]) -> [Pages<'a>; 2] {
        [None, Some(&self.added)].map(|added| -> Pages<'a> {
            let open = move || match self.found(watched) {
                Ok(found) => {
                    merge(iter::once(found).chain(added).cloned().collect(), HashRange::ALL, self.combiner.clone())
                }
                Err(failure) => Box::new(iter::once(Err(failure))),
            };
            Box::new(iter::once_with(open).flatten())
        })
    }

    /// All the state, old and added.
    pub fn into_state(self) -> RunSet {
        self.state
    }

    fn found(&self, watched: &[u32]) -> Result<&Run> {
        if let Some(found) = self.found.get() {
            return Ok(found);
        }
        budget::reserve_if_large(2 * size_of::<u32>() * self.added.rows() as usize)?;
        let mut wanted = Vec::with_capacity(self.added.rows() as usize + watched.len());
        for page in self.added.read(HashRange::ALL) {
            wanted.extend_from_slice(page?.hashes());
        }
        wanted.extend(watched);
        // The stable sort sees that nearly all are in order already.
        wanted.sort();
        let found = self.old.runs.iter().map(|run| self.look_up(run, &wanted)).collect::<Result<_>>()?;
        let merged = merge(found, HashRange::ALL, self.combiner.clone());
        let found = Run::write(self.added.run_store(), Purpose::Reducing, merged)?;
        Ok(self.found.get_or_init(|| found))
    }

    /// The rows of `run` that have one of the `wanted` hashes, which are in order.
    fn look_up(&self, run: &Run, mut wanted: &[u32]) -> Result<Run> {
        let mut found = RunWriter::new(run.run_store(), Purpose::Reducing);
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for page in run.read(HashRange::ALL) {
            budget::check()?;
            let page = page?;
            let rows = rows_with(page.hashes(), &mut wanted);
            if rows.is_empty() {
                continue;
            }
            let piece = take_record_batch(page.batch(), &rows).map(Page::new);
            let piece = piece.map_err(|error| Failure::Permanent(format!("cannot copy rows of state: {error}")))?;
            bytes += used_bytes(&piece);
            pieces.push(piece);
            // A page may give only a row or two, and a run of such pages would be slow to merge.
            if bytes >= run.run_store().page_bytes() / 16 {
                found.push(self.combiner.merge(&std::mem::take(&mut pieces))?)?;
                bytes = 0;
            }
        }
        if !pieces.is_empty() {
            found.push(self.combiner.merge(&pieces)?)?;
        }
        found.finish()
    }
}

/// The positions in `hashes` of those that are `wanted`. That is left with the ones above all of `hashes`.
fn rows_with(hashes: &[u32], wanted: &mut &[u32]) -> UInt32Array {
    let (own, later) = wanted.split_at(wanted.partition_point(|hash| Some(hash) <= hashes.last()));
    *wanted = later;
    let (mut rows, mut row) = (Vec::with_capacity(own.len()), 0);
    for &hash in own {
        let below = |lanes: &[u32]| lanes.iter().map(|&other| u32::from(other < hash)).sum::<u32>() as usize;
        let mut passed = SEARCH_LANES;
        while passed == SEARCH_LANES {
            passed = hashes[row..].first_chunk::<SEARCH_LANES>().map_or_else(|| below(&hashes[row..]), |it| below(it));
            row += passed;
        }
        while hashes.get(row) == Some(&hash) {
            rows.push(row as u32);
            row += 1;
        }
    }
    rows.into()
}
