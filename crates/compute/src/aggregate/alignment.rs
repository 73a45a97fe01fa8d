//! Finds which rows have the same key, and which row of the output page each key gets.
//!
//! Invariant: groups are in order of hash, and those that share a hash are in order of their stored keys, NULLs first.
//! Every column is then merged by following this one plan, without looking at a key again.

use std::cell::OnceCell;
use std::cmp::Ordering;

use arrow::array::{ArrayRef, DynComparator, UInt32Array, make_comparator};
use arrow::compute::SortOptions;
use firstlight_model::Failure;

use super::arrays::prefetch_first_rows;
use super::column::Column;
use super::error::failure;
use super::scatter::count_by_group;
use crate::error::Result;
use crate::ordering::Buckets;
use crate::ordering::radix::positions_by_group;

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
    ///
    /// Most [`Buckets`] hold one key, and are a group as they are. Only the keys that share one are sorted.
    pub fn of_rows(hashes: &[u32], keys: &[ArrayRef]) -> Result<Alignment> {
        let buckets = Buckets::of(hashes);
        let contested = buckets.contested_rows(hashes, keys);
        let comparator = |key: &ArrayRef| make_comparator(key, key, SortOptions::default()).map_err(failure);
        let comparators: Vec<DynComparator> =
            keys.iter().filter(|_| !contested.is_empty()).map(comparator).collect::<Result<_>>()?;
        Ok(Alignment::of_buckets(buckets, hashes, &in_page_order(&contested, hashes, &comparators)))
    }

    /// The same for keys that have a word for each row, and the same word under every NULL. No string is looked at,
    /// unless two keys share a hash.
    pub fn of_columns(hashes: &[u32], keys: &[Column]) -> Alignment {
        let buckets = Buckets::of(hashes);
        let comparators = Vec::from_iter(keys.iter().map(|key| |a, b| key.compare(a, b)));
        let contested = in_page_order(&buckets.contested_rows_of_columns(keys), hashes, &comparators);
        Alignment::of_buckets(buckets, hashes, &contested)
    }

    fn of_buckets(buckets: Buckets, hashes: &[u32], contested: &[SortedRow]) -> Alignment {
        let Buckets { of_row: mut targets, last_rows } = buckets;
        let representatives = match contested.is_empty() {
            true => last_rows,
            false => split_buckets(&mut targets, &last_rows, contested),
        };
        let hashes = Vec::from_iter(representatives.iter().map(|&row| hashes[row as usize])).into();
        Alignment { hashes, representatives: representatives.into(), targets, by_group: OnceCell::new() }
    }

    /// Aligns the rows of several pages, given each page's hashes and all their keys end to end.
    pub fn of_pages<'a>(hashes: impl Iterator<Item = &'a [u32]>, keys: &[ArrayRef]) -> Result<Alignment> {
        let hashes = Vec::from_iter(hashes).concat();
        if u32::try_from(hashes.len()).is_err() {
            let rows = hashes.len();
            return Err(Failure::Permanent(format!("{rows} groups were merged at once; please report this bug")));
        }
        Alignment::of_rows(&hashes, keys)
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
            let (sources, starts) = positions_by_group(&self.targets, self.groups());
            SourcesByGroup { sources, starts }
        });
        starts.windows(2).map(|span| &sources[span[0] as usize..span[1] as usize])
    }

    /// Each source's group, and how many sources each group has.
    pub fn into_targets_and_sizes(self) -> (Vec<u32>, Vec<i64>) {
        let sizes = count_by_group(&self.targets, self.groups());
        (self.targets, sizes)
    }

    /// Each source's group.
    pub fn targets(&self) -> &[u32] {
        &self.targets
    }

    /// Each of the columns that were aligned, with the groups of its rows.
    pub fn targets_of<'a>(&'a self, columns: &[&'a ArrayRef]) -> impl Iterator<Item = (&'a ArrayRef, &'a [u32])> {
        let mut rest = self.targets();
        columns.iter().enumerate().map(move |(place, &column)| {
            // A merge of many runs takes a short piece of each, which is seldom in any cache.
            columns.get(place + 1).into_iter().for_each(|next| prefetch_first_rows(next));
            let targets;
            (targets, rest) = rest.split_at(column.len());
            (column, targets)
        })
    }
}

/// A source, among others that are in the order of a page.
struct SortedRow {
    row: u32,
    starts_group: bool,
}

/// Sorts `rows` by hash and then by key, and drops any that are named twice.
fn in_page_order(rows: &[u32], hashes: &[u32], comparators: &[impl Fn(usize, usize) -> Ordering]) -> Vec<SortedRow> {
    let mut entries = Vec::from_iter(rows.iter().map(|&row| u64::from(hashes[row as usize]) << 32 | u64::from(row)));
    entries.sort_unstable();
    entries.dedup();
    let compare = |&a: &u64, &b: &u64| {
        let mut orderings = comparators.iter().map(|compare| compare(a as u32 as usize, b as u32 as usize));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    };
    let mut sorted = Vec::with_capacity(entries.len());
    for of_hash in entries.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
        let is_one_key = of_hash.windows(2).all(|pair| compare(&pair[0], &pair[1]).is_eq());
        if !is_one_key {
            of_hash.sort_unstable_by(compare);
        }
        for (place, entry) in of_hash.iter().enumerate() {
            let starts_group = place == 0 || !is_one_key && compare(&of_hash[place - 1], entry).is_ne();
            sorted.push(SortedRow { row: *entry as u32, starts_group });
        }
    }
    sorted
}

/// Turns `targets` from buckets into groups, by dividing the buckets of the `contested` rows. A row that is not among
/// those goes with its bucket's last. Returns one row of each group.
fn split_buckets(targets: &mut [u32], last_rows: &[u32], contested: &[SortedRow]) -> Vec<u32> {
    let mut representatives = Vec::with_capacity(last_rows.len() + contested.len());
    let mut group_of_bucket = Vec::with_capacity(last_rows.len());
    let pass_to = |end: usize, group_of_bucket: &mut Vec<u32>, representatives: &mut Vec<u32>| {
        let (passed, first_group) = (&last_rows[group_of_bucket.len()..end], representatives.len() as u32);
        group_of_bucket.extend(first_group..first_group + passed.len() as u32);
        representatives.extend_from_slice(passed);
    };
    let mut group_of_contested = Vec::with_capacity(contested.len());
    for &SortedRow { row, starts_group } in contested {
        let bucket = targets[row as usize] as usize;
        if bucket >= group_of_bucket.len() {
            pass_to(bucket, &mut group_of_bucket, &mut representatives);
            group_of_bucket.push(0);
        }
        representatives.extend(starts_group.then_some(row));
        let group = representatives.len() as u32 - 1;
        group_of_contested.push(group);
        if row == last_rows[bucket] {
            group_of_bucket[bucket] = group;
        }
    }
    pass_to(last_rows.len(), &mut group_of_bucket, &mut representatives);
    targets.iter_mut().for_each(|target| *target = group_of_bucket[*target as usize]);
    contested.iter().zip(group_of_contested).for_each(|(it, group)| targets[it.row as usize] = group);
    representatives
}
