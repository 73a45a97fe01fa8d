//! Finds, in all the panes that a window looks back over, the rows of the keys that can have a result in that window.
//!
//! Invariant: each such key's rows are in one page. Keys are known by their hashes, so a few others may come with them.

use arrow::array::UInt32Array;
use arrow::compute::take_record_batch;

use super::panes::failure;
use crate::budget;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};
use crate::runs::Run;

/// A page is meant to have at most about this many rows.
const PAGE_ROWS: u64 = 1 << 16;

/// The rows of `runs` whose hashes are also in one of the `deciding` runs.
pub(super) fn state_of(deciding: &[Run], runs: Vec<Run>) -> Result<Pages<'static>> {
    let mut due = Vec::new();
    for page in deciding.iter().flat_map(|run| run.read(HashRange::ALL)) {
        due.extend(page?.hashes().chunk_by(u32::eq).map(|equal| equal[0]));
    }
    due.sort_unstable();
    due.dedup();
    // At worst every row is of a due key.
    let pages = runs.iter().map(Run::rows).sum::<u64>().div_ceil(PAGE_ROWS).max(1);
    let hashes_in_a_page = due.len().div_ceil(pages as usize).max(1);
    let starts = (0..due.len()).step_by(hashes_in_a_page);
    Ok(Box::new(starts.map(move |start| rows_with(&due[start..due.len().min(start + hashes_in_a_page)], &runs))))
}

/// The rows that have one of some rising `hashes`, each of which is in some run.
fn rows_with(hashes: &[u32], runs: &[Run]) -> Result<Page> {
    budget::check()?;
    let range = HashRange { start: hashes[0].into(), end: u64::from(hashes[hashes.len() - 1]) + 1 };
    let mut found = Vec::new();
    for page in runs.iter().flat_map(|run| run.read(range)) {
        let page = page?;
        let places = places_of(hashes, page.hashes());
        if !places.is_empty() {
            found.push(Page::new(take_record_batch(page.batch(), &UInt32Array::from(places)).map_err(failure)?));
        }
    }
    Page::interleave(&found)
}

/// Which of the `held` hashes are `wanted`. Both rise, and the shorter is looked up in the longer.
fn places_of(wanted: &[u32], held: &[u32]) -> Vec<u32> {
    if held.len() <= wanted.len() {
        return (0..held.len() as u32).filter(|&place| wanted.binary_search(&held[place as usize]).is_ok()).collect();
    }
    let equal_to =
        |&hash: &u32| (held.partition_point(|&other| other < hash)..held.len()).take_while(move |&at| held[at] == hash);
    wanted.iter().flat_map(equal_to).map(|place| place as u32).collect()
}
