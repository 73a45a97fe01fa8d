//! Sort-based grouping: finds which rows have the same key, and which row of the output page each key gets.
//!
//! Invariant: groups are in order of hash, and those that share a hash are in order of their stored keys, NULLs first.
//! Every column is then merged by following this one plan, without looking at a key again.

use std::cell::OnceCell;
use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, AsArray, DynComparator, UInt32Array, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use firstlight_model::Failure;

use super::error::failure;
use super::radix::{self, counts_to_starts};
use crate::error::Result;

/// With more pages than this, a radix sort is faster than merging them, since its cost does not grow with their number.
const MOST_PAGES_TO_MERGE: usize = 3;

/// The mapping between input rows and the groups of one output page. A *source* is an input row, numbered across all
/// the inputs, and its *target* is its group.
pub(super) struct Alignment {
    hashes: UInt32Array,
    representatives: UInt32Array,
    targets: Vec<u32>,
    /// Only states of variable length need this.
    by_group: OnceCell<SourcesByGroup>,
}

struct SourcesByGroup {
    sources: Vec<u32>,
    /// Where each group starts, and where the last ends.
    starts: Vec<u32>,
}

impl Alignment {
    /// Aligns rows that are in no order.
    pub fn of_rows(hashes: &[u32], keys: &[ArrayRef]) -> Result<Alignment> {
        let mut entries = entries([hashes].into_iter())?;
        radix_sort(&mut entries, 0, u32::MAX);
        Alignment::of_sorted(entries, keys)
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
        Alignment::of_sorted(entries, keys)
    }

    fn of_sorted(mut entries: Vec<u64>, keys: &[ArrayRef]) -> Result<Alignment> {
        let splits = separate_collisions(&mut entries, keys)?;
        let mut targets = vec![0; entries.len()];
        let (mut start, mut groups) = (0, 0);
        for end in splits.into_iter().chain([entries.len()]) {
            groups = number_groups(&mut entries[..end], start, groups, &mut targets);
            start = end;
        }
        let hashes = Vec::from_iter(entries[..groups].iter().map(|&entry| hash_of(entry))).into();
        let representatives = Vec::from_iter(entries[..groups].iter().map(|&entry| entry as u32)).into();
        Ok(Alignment { hashes, representatives, targets, by_group: OnceCell::new() })
    }

    pub fn groups(&self) -> usize {
        self.hashes.len()
    }

    /// Each group's hash.
    pub fn hashes(&self) -> UInt32Array {
        self.hashes.clone()
    }

    /// One source of each group.
    pub fn representatives(&self) -> &UInt32Array {
        &self.representatives
    }

    /// Each group's sources, in rising order.
    pub fn sources(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        let SourcesByGroup { sources, starts } = self.by_group.get_or_init(|| {
            // A counting sort. Each group's cursor ends where the next group starts.
            let (mut sources, mut starts) = (vec![0; self.targets.len()], vec![0; self.groups() + 1]);
            let cursors = &mut starts[1..];
            self.targets.iter().for_each(|&group| cursors[group as usize] += 1);
            counts_to_starts(cursors);
            for (&group, source) in self.targets.iter().zip(0..) {
                sources[cursors[group as usize] as usize] = source;
                cursors[group as usize] += 1;
            }
            SourcesByGroup { sources, starts }
        });
        starts.windows(2).map(|span| &sources[span[0] as usize..span[1] as usize])
    }

    /// Each source's group, and how many sources each group has.
    pub fn into_targets_and_sizes(self) -> (Vec<u32>, Vec<i64>) {
        let mut sizes = vec![0; self.groups()];
        self.targets.iter().for_each(|&group| sizes[group as usize] += 1);
        (self.targets, sizes)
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

fn source_of(entry: u64) -> usize {
    entry as u32 as usize
}

/// Gives a group to each hash in `entries[start..]`, after the `groups` that there are, and returns their new number.
/// One entry of each group is moved to that group's place in `entries`.
fn number_groups(entries: &mut [u64], start: usize, mut groups: usize, targets: &mut [u32]) -> usize {
    let mut last_hash = u64::MAX;
    // Whether a row starts a group is unpredictable, so this loop always writes and never branches.
    for place in start..entries.len() {
        let entry = entries[place];
        groups += usize::from(entry >> 32 != last_hash);
        last_hash = entry >> 32;
        entries[groups - 1] = entry;
        targets[source_of(entry)] = groups as u32 - 1;
    }
    groups
}

/// Sorts entries whose hashes lie from `least` to `greatest`. Hashes are uniform, so two passes of a radix sort on
/// their top bits put all but a few in order.
fn radix_sort(entries: &mut Vec<u64>, least: u32, greatest: u32) {
    let shift = (u32::BITS - (greatest - least).leading_zeros()).saturating_sub(radix::TWO_PASS_BITS);
    let top = move |entry: u64| u64::from((hash_of(entry) - least) >> shift);
    radix::sort(entries, radix::TWO_PASS_BITS, top);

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

/// Resolves hash collisions: sorts by key the entries of each hash that has more than one. Returns the places, in order,
/// where the key then changes although the hash does not.
fn separate_collisions(entries: &mut [u64], keys: &[ArrayRef]) -> Result<Vec<usize>> {
    let mut collisions: Vec<usize> = keys.iter().flat_map(|key| collisions(entries, key)).collect();
    if collisions.is_empty() {
        return Ok(collisions);
    }
    collisions.sort_unstable();
    let comparators = keys.iter().map(|key| make_comparator(key, key, SortOptions::default()).map_err(failure));
    let comparators: Vec<DynComparator> = comparators.collect::<Result<_>>()?;
    let compare = |a: &u64, b: &u64| {
        let mut orderings = comparators.iter().map(|compare| compare(source_of(*a), source_of(*b)));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    };
    let (mut splits, mut end) = (Vec::new(), 0);
    for collision in collisions {
        if collision < end {
            continue;
        }
        let differs = |place: &usize| hash_of(entries[*place]) != hash_of(entries[collision]);
        let start = (0..collision).rfind(differs).map_or(0, |before| before + 1);
        end = (collision..entries.len()).find(differs).unwrap_or(entries.len());
        entries[start..end].sort_by(compare);
        splits.extend((start + 1..end).filter(|&place| compare(&entries[place - 1], &entries[place]).is_ne()));
    }
    Ok(splits)
}

/// The places in `entries` where this key changes although the hash does not.
fn collisions(entries: &[u64], key: &ArrayRef) -> Vec<usize> {
    fn among_words<T: Copy + Eq>(entries: &[u64], words: &[T]) -> Vec<usize> {
        changes_within_a_hash(entries, |source| words[source])
    }
    let mut found = match key.data_type() {
        DataType::Int32 => among_words(entries, key.as_primitive::<Int32Type>().values()),
        DataType::Int64 => among_words(entries, key.as_primitive::<Int64Type>().values()),
        _ => {
            let strings = key.as_binary::<i32>();
            let collide = |a, b| hash_of(a) == hash_of(b) && strings.value(source_of(a)) != strings.value(source_of(b));
            (1..entries.len()).filter(|&place| collide(entries[place - 1], entries[place])).collect()
        }
    };
    if let Some(nulls) = key.nulls() {
        found.extend(changes_within_a_hash(entries, |source| nulls.is_valid(source)));
    }
    found
}

fn changes_within_a_hash<T: Copy + Eq>(entries: &[u64], value_of: impl Fn(usize) -> T) -> Vec<usize> {
    let mut found = Vec::new();
    let Some(&first) = entries.first() else { return found };
    let mut last = (hash_of(first), value_of(source_of(first)));
    for (number, stretch) in entries.chunks(u64::BITS as usize).enumerate() {
        // A test for each entry compiles to two branches, each unpredictable by itself. So the results go into a mask.
        let mut changes = 0u64;
        for &entry in stretch {
            let next = (hash_of(entry), value_of(source_of(entry)));
            changes = changes << 1 | u64::from((next.0 == last.0) & (next.1 != last.1));
            last = next;
        }
        while changes != 0 {
            found.push(number * u64::BITS as usize + stretch.len() - 1 - changes.trailing_zeros() as usize);
            changes &= changes - 1;
        }
    }
    found
}
