//! Finds, in all the panes that a window looks back over, the rows of the keys that can have a result in that window.
//!
//! Invariant: each such key's rows are in one page. Keys are known by their hashes, so a few others may come with them.

use std::cmp::Ordering;

use arrow::array::UInt32Array;
use arrow::compute::take_record_batch;

use super::panes::{failure, untagged};
use crate::budget;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};
use crate::runs::Run;

/// A page is meant to have at most about this many rows.
const PAGE_ROWS: u64 = 1 << 16;

/// The inner program's rows in `runs` whose hashes are also in one of the `deciding` runs.
pub(super) fn state_of(deciding: &[Run], runs: Vec<Run>) -> Result<Pages<'static>> {
    let mut due = Vec::new();
    for page in deciding.iter().flat_map(|run| run.read(HashRange::ALL)) {
        due.extend(page?.hashes().chunk_by(u32::eq).map(|equal| equal[0]));
    }
    due.sort_unstable();
    due.dedup();
    // At worst every row is of a due key. Each page visits every run, so more keys are taken while pages come out small.
    let pages = runs.iter().map(Run::rows).sum::<u64>().div_ceil(PAGE_ROWS).max(1);
    let (mut start, mut count) = (0, due.len().div_ceil(pages as usize));
    Ok(Box::new(std::iter::from_fn(move || {
        let hashes = Some(&due[start..due.len().min(start + count)]).filter(|hashes| !hashes.is_empty())?;
        start += hashes.len();
        Some(rows_with(hashes, &runs).inspect(|page| count *= if (page.rows() as u64) < PAGE_ROWS / 2 { 2 } else { 1 }))
    })))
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
            found.push(Page::new(
                take_record_batch(untagged(&page).batch(), &UInt32Array::from(places)).map_err(failure)?,
            ));
        }
    }
    Page::interleave(&found)
}

/// Which of the `held` hashes are `wanted`. Both rise, and either may be much the longer, so this is a galloping intersection.
fn places_of(mut wanted: &[u32], held: &[u32]) -> Vec<u32> {
    let (mut places, mut at) = (Vec::new(), 0);
    while let (Some(&hash), Some(&own)) = (wanted.first(), held.get(at)) {
        match hash.cmp(&own) {
            Ordering::Less => wanted = &wanted[count_below(wanted, own)..],
            Ordering::Greater => at += count_below(&held[at..], hash),
            Ordering::Equal => {
                places.push(at as u32);
                at += 1;
            }
        }
    }
    places
}

fn count_below(rising: &[u32], limit: u32) -> usize {
    let mut end = 1;
    while rising.get(end).is_some_and(|&hash| hash < limit) {
        end *= 2;
    }
    end / 2 + rising[end / 2..end.min(rising.len())].partition_point(|&hash| hash < limit)
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn every_row_with_a_wanted_hash_is_found_whichever_list_is_longer() {
        for (seed, (wanted, held)) in (0..).zip([(0, 9), (9, 0), (3, 900), (900, 3), (300, 300), (900, 900)]) {
            let drawn = |side: u64, count: u64| {
                let mut hashes = Vec::from_iter((0..count).map(|draw| (mix(2 * seed + side, draw) % 500) as u32));
                hashes.sort_unstable();
                hashes
            };
            let (wanted, held) = (drawn(0, wanted), drawn(1, held));
            let expected = (0..held.len() as u32).filter(|&place| wanted.contains(&held[place as usize]));
            assert_eq!(places_of(&wanted, &held), Vec::from_iter(expected));
        }
    }
}
