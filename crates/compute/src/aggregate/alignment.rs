//! Sort-based grouping: finds which rows have the same key, and which row of the output page each key gets.
//!
//! Invariant: groups are in order of hash, and those that share a hash are in order of their stored keys, NULLs first.
//! Every column is then merged by following this one plan, without looking at a key again.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, AsArray, DynComparator, UInt32Array, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use firstlight_model::Failure;

use super::error::failure;
use crate::error::Result;

/// Below this many rows, clearing the radix sort's counters costs more than comparing.
const MIN_RADIX_ROWS: usize = 1024;
const RADIX_BITS: u32 = 11;

/// With more pages than this, a radix sort is faster than merging them, since its cost does not grow with their number.
const MOST_PAGES_TO_MERGE: usize = 3;

/// The mapping between input rows and the groups of one output page. A *source* is an input row, numbered across all
/// the inputs, and its *target* is its group.
pub(super) struct Alignment {
    hashes: UInt32Array,
    /// The sources, group by group.
    order: Vec<u32>,
    /// Where each group starts in `order`, and where the last ends.
    starts: Vec<u32>,
    targets: Vec<u32>,
}

impl Alignment {
    /// Aligns rows that are in no order.
    pub fn of_rows(hashes: &[u32], keys: &[ArrayRef]) -> Result<Alignment> {
        let mut entries = entries([hashes].into_iter())?;
        radix_sort(&mut entries, 0, u32::MAX);
        Alignment::of_sorted(&entries, keys)
    }

    /// Aligns the rows of several pages, given each page's hashes and all their keys end to end.
    pub fn of_pages<'a>(hashes: impl Iterator<Item = &'a [u32]> + Clone, keys: &[ArrayRef]) -> Result<Alignment> {
        let mut entries = entries(hashes.clone())?;
        if hashes.clone().count() <= MOST_PAGES_TO_MERGE {
            // The stable sort finds the sorted stretches, and merges them without branches, the shortest first.
            entries.sort();
        } else {
            let least = hashes.clone().filter_map(<[u32]>::first).min().map_or(0, |&hash| hash);
            radix_sort(&mut entries, least, hashes.filter_map(<[u32]>::last).max().map_or(0, |&hash| hash));
        }
        Alignment::of_sorted(&entries, keys)
    }

    fn of_sorted(entries: &[u64], keys: &[ArrayRef]) -> Result<Alignment> {
        let mut order: Vec<u32> = entries.iter().map(|&entry| entry as u32).collect();
        let mut starts_group = Vec::with_capacity(entries.len());
        starts_group.push(true);
        starts_group.extend(entries.windows(2).map(|pair| hash_of(pair[0]) != hash_of(pair[1])));
        separate_collisions(&mut order, &mut starts_group, keys)?;

        // Whether a row starts a group is unpredictable, so this loop always writes and never branches.
        let mut starts = vec![0; order.len() + 1];
        let mut targets = vec![0; order.len()];
        let mut groups = 0;
        for (place, (&source, &starts_group)) in order.iter().zip(&starts_group).enumerate() {
            starts[groups] = place as u32;
            groups += usize::from(starts_group);
            targets[source as usize] = groups as u32 - 1;
        }
        starts[groups] = order.len() as u32;
        starts.truncate(groups + 1);
        let hashes: Vec<u32> = starts[..groups].iter().map(|&start| hash_of(entries[start as usize])).collect();
        Ok(Alignment { hashes: hashes.into(), order, starts, targets })
    }

    pub fn groups(&self) -> usize {
        self.hashes.len()
    }

    /// Each group's hash.
    pub fn hashes(&self) -> UInt32Array {
        self.hashes.clone()
    }

    /// Each group's sources.
    pub fn sources(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        self.starts.windows(2).map(|span| &self.order[span[0] as usize..span[1] as usize])
    }

    /// How many sources each group has.
    pub fn sizes(&self) -> Vec<i64> {
        self.starts.windows(2).map(|span| (span[1] - span[0]).into()).collect()
    }

    /// Each source's group.
    pub fn targets(&self) -> &[u32] {
        &self.targets
    }

    /// Each of the columns that were aligned, with the groups of its rows.
    pub fn targets_of<'a>(&'a self, columns: &[&'a ArrayRef]) -> impl Iterator<Item = (&'a ArrayRef, &'a [u32])> {
        let mut rest = self.targets();
        columns.iter().map(move |&column| {
            let targets;
            (targets, rest) = rest.split_at(column.len());
            (column, targets)
        })
    }
}

/// Packs each row's hash into the high half of a `u64` and its number into the low half, so that sorting these sorts
/// rows.
fn entries<'a>(hashes: impl Iterator<Item = &'a [u32]> + Clone) -> Result<Vec<u64>> {
    let rows: usize = hashes.clone().map(<[u32]>::len).sum();
    if u32::try_from(rows).is_err() {
        return Err(Failure::Permanent(format!("{rows} groups were merged at once; please report this bug")));
    }
    let mut entries = Vec::with_capacity(rows);
    for hashes in hashes {
        let first = entries.len() as u64;
        entries.extend(hashes.iter().enumerate().map(|(row, &hash)| u64::from(hash) << 32 | (first + row as u64)));
    }
    Ok(entries)
}

fn hash_of(entry: u64) -> u32 {
    (entry >> 32) as u32
}

/// Sorts entries whose hashes lie from `least` to `greatest`. Hashes are uniform, so two passes of a radix sort on
/// their top bits put all but a few in order.
fn radix_sort(entries: &mut [u64], least: u32, greatest: u32) {
    if entries.len() < MIN_RADIX_ROWS {
        return entries.sort_unstable();
    }
    let shift = (u32::BITS - (greatest - least).leading_zeros()).saturating_sub(2 * RADIX_BITS);
    let top = |entry: u64| (hash_of(entry) - least) >> shift;
    let digit = |entry: u64, pass: u32| (top(entry) >> (pass * RADIX_BITS)) as usize % (1 << RADIX_BITS);
    let mut places = [[0u32; 1 << RADIX_BITS]; 2];
    for &entry in entries.iter() {
        places.iter_mut().zip(0..).for_each(|(counts, pass)| counts[digit(entry, pass)] += 1);
    }
    let mut scatter = |pass: u32, from: &[u64], to: &mut [u64]| {
        let places = &mut places[pass as usize];
        // An exclusive prefix sum turns the counts into starting positions.
        places.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for &entry in from {
            let place = &mut places[digit(entry, pass)];
            to[*place as usize] = entry;
            *place += 1;
        }
    };
    let mut halfway = vec![0; entries.len()];
    scatter(0, entries, &mut halfway);
    scatter(1, &halfway, entries);

    // Entries that share their top bits may still be out of order. Sort each such stretch where there is an inversion.
    let mut start = 0;
    while let Some(found) = entries[start..].windows(2).position(|pair| pair[0] > pair[1]) {
        let place = start + found;
        let prefix = top(entries[place]);
        let first = (0..place).rfind(|&it| top(entries[it]) != prefix).map_or(0, |before| before + 1);
        start = (place..entries.len()).find(|&it| top(entries[it]) != prefix).unwrap_or(entries.len());
        entries[first..start].sort_unstable();
    }
}

/// Resolves hash collisions: given groups that were formed by hash alone, sorts and splits those with more than one
/// key.
fn separate_collisions(order: &mut [u32], starts_group: &mut [bool], keys: &[ArrayRef]) -> Result<()> {
    let mut collisions: Vec<usize> = keys.iter().flat_map(|key| collisions(order, starts_group, key)).collect();
    if collisions.is_empty() {
        return Ok(());
    }
    collisions.sort_unstable();
    let comparators = keys.iter().map(|key| make_comparator(key, key, SortOptions::default()).map_err(failure));
    let comparators: Vec<DynComparator> = comparators.collect::<Result<_>>()?;
    let compare = |a: &u32, b: &u32| {
        let mut orderings = comparators.iter().map(|compare| compare(*a as usize, *b as usize));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    };
    let mut end = 0;
    for collision in collisions {
        if collision < end {
            continue;
        }
        let start = (0..collision).rfind(|&place| starts_group[place]).unwrap_or(0);
        end = (collision..starts_group.len()).find(|&place| starts_group[place]).unwrap_or(starts_group.len());
        order[start..end].sort_by(compare);
        (start + 1..end).for_each(|place| starts_group[place] = compare(&order[place - 1], &order[place]).is_ne());
    }
    Ok(())
}

/// The places in `order` where this key changes although the hash does not.
fn collisions(order: &[u32], starts_group: &[bool], key: &ArrayRef) -> Vec<usize> {
    fn find(order: &[u32], starts_group: &[bool], collide: impl Fn(bool, usize, usize) -> bool) -> Vec<usize> {
        let pairs = order.windows(2).zip(&starts_group[1..]).zip(1..);
        let found =
            pairs.filter(|((pair, starts_group), _)| collide(!**starts_group, pair[0] as usize, pair[1] as usize));
        found.map(|(_, place)| place).collect()
    }
    fn among_words<T: Eq>(order: &[u32], starts_group: &[bool], words: &[T]) -> Vec<usize> {
        find(order, starts_group, |same_hash, a, b| same_hash & (words[a] != words[b]))
    }
    let mut found = match key.data_type() {
        DataType::Int32 => among_words(order, starts_group, key.as_primitive::<Int32Type>().values()),
        DataType::Int64 => among_words(order, starts_group, key.as_primitive::<Int64Type>().values()),
        _ => {
            let strings = key.as_binary::<i32>();
            find(order, starts_group, |same_hash, a, b| same_hash && strings.value(a) != strings.value(b))
        }
    };
    if let Some(nulls) = key.nulls() {
        found.extend(find(order, starts_group, |same_hash, a, b| same_hash & (nulls.is_valid(a) != nulls.is_valid(b))));
    }
    found
}
