//! An in-memory sort that takes one key at a time, and sorts by it only the rows that the earlier keys left tied.
//!
//! Each step compares plain values that lie next to each other, and a later key is often not read at all.
//!
//! Invariant: the sort is stable.

use std::cmp::Ordering;

use arrow::array::{Array, AsArray, make_comparator};
use arrow::compute::{SortColumn, SortOptions};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use firstlight_compute::budget;

use super::RowBatch;
use super::integer_keys::{integers, is_stored_as_integer};
use crate::error::Result;

/// The task's budget is checked once for about so many rows, or comparisons.
const STEP: usize = 1 << 18;

pub(super) struct Sorting {
    /// The rows' numbers, in their order so far.
    pub rows: Vec<u32>,
    /// The start and the end of each stretch of two or more `rows` that are tied.
    tied: Vec<[u32; 2]>,
}

impl Sorting {
    pub(super) fn new(rows: Vec<u32>) -> Sorting {
        Sorting { tied: Vec::from_iter((rows.len() > 1).then_some([0, rows.len() as u32])), rows }
    }

    pub(super) fn has_ties(&self) -> bool {
        !self.tied.is_empty()
    }

    /// Breaks ties by each of these decoded `keys` in turn.
    pub(super) fn refine(&mut self, keys: &[SortColumn]) -> Result<()> {
        keys.iter().try_for_each(|key| if self.has_ties() { self.refine_once(key) } else { Ok(()) })
    }

    /// Where each stretch of tied rows starts, even if it has only one row, and then where the last ends.
    pub(super) fn borders(&self) -> Vec<u32> {
        let (mut borders, mut next) = (Vec::new(), 0);
        for &[start, end] in &self.tied {
            borders.extend(next..=start);
            next = end;
        }
        borders.extend(next..=self.rows.len() as u32);
        borders
    }

    fn refine_once(&mut self, key: &SortColumn) -> Result<()> {
        match key.values.data_type() {
            data_type if is_stored_as_integer(data_type) => self.by_integers(key, integers(&key.values)?.values()),
            DataType::Float64 => {
                // As in `f64::total_cmp`.
                let bits = key.values.as_primitive::<Float64Type>().values().iter().map(|it| it.to_bits() as i64);
                self.by_integers(key, &Vec::from_iter(bits.map(|bits| bits ^ ((bits >> 63) as u64 >> 1) as i64)))
            }
            DataType::Decimal128(..) => {
                let values = key.values.as_primitive::<Decimal128Type>().values();
                self.by_values(key, |row| values[row], i128::cmp)
            }
            DataType::Utf8 => {
                let text = key.values.as_string::<i32>();
                self.by_values(key, |row| text.value(row), |one, other| one.cmp(other))
            }
            _ => {
                // Lists and structs may have NULLs inside, whose place must survive the reversal of a descending key.
                let SortOptions { descending, nulls_first } = key.options.unwrap_or_default();
                let rising = SortOptions::new(false, nulls_first != descending);
                let compare = make_comparator(&key.values, &key.values, rising)?;
                self.by_values(key, |row| row, |&one, &other| compare(one, other))
            }
        }
    }

    fn by_integers(&mut self, key: &SortColumn, values: &[i64]) -> Result<()> {
        self.by_values(key, |row| values[row], i64::cmp)
    }

    fn by_values<V: Copy>(
        &mut self,
        key: &SortColumn,
        value: impl Fn(usize) -> V,
        compare: impl Fn(&V, &V) -> Ordering,
    ) -> Result<()> {
        let SortOptions { descending, nulls_first } = key.options.unwrap_or_default();
        let nulls = key.values.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        let (mut valued, mut null_rows, mut checked_at) = (Vec::new(), Vec::new(), 0);
        for [start, end] in std::mem::take(&mut self.tied) {
            let rows = &mut self.rows[start as usize..end as usize];
            if (end - checked_at) as usize >= STEP {
                checked_at = end;
                budget::reserve(rows.len() * size_of::<(V, u32)>() * 3 / 2)?;
            }
            valued.clear();
            null_rows.clear();
            valued.reserve(rows.len());
            for &row in rows.iter() {
                match nulls.as_ref().is_some_and(|nulls| nulls.is_null(row as usize)) {
                    true => null_rows.push(row),
                    false => valued.push((value(row as usize), row)),
                }
            }
            match comes_in_stretches(&valued, &compare) {
                true => valued = sorted_by_stretches(&valued, descending, &compare),
                false => sort(&mut valued, descending, |one, other| compare(&one.0, &other.0)),
            }

            let (first_null, mut place) = if nulls_first { (0, null_rows.len()) } else { (valued.len(), 0) };
            let tie =
                |first: usize, count: usize| (count > 1).then(|| [first, first + count].map(|it| start + it as u32));
            let tied_nulls = tie(first_null, null_rows.len());
            rows[first_null..].iter_mut().zip(&null_rows).for_each(|(to, &row)| *to = row);
            rows[place..].iter_mut().zip(&valued).for_each(|(to, &(_, row))| *to = row);
            self.tied.extend(tied_nulls.filter(|_| nulls_first));
            for equal in valued.chunk_by(|one, other| compare(&one.0, &other.0).is_eq()) {
                self.tied.extend(tie(place, equal.len()));
                place += equal.len();
            }
            self.tied.extend(tied_nulls.filter(|_| !nulls_first));
        }
        Ok(())
    }
}

/// Sorts the numbers of some decoded `rows` by every column, carried ones too. Rows that still tie are indistinguishable.
pub(crate) fn sorted_by_values(rows: &RowBatch, numbers: Vec<u32>) -> Result<Vec<u32>> {
    let columns = rows.columns.iter().chain(&rows.carried).filter(|column| !column.data_type().is_null());
    let mut sorting = Sorting::new(numbers);
    sorting.refine(&Vec::from_iter(columns.map(|column| SortColumn { values: column.clone(), options: None })))?;
    Ok(sorting.rows)
}

/// Whether most of the first `rows` have the value of the row before, as when they have been shuffled by it.
fn comes_in_stretches<V>(rows: &[(V, u32)], compare: impl Fn(&V, &V) -> Ordering) -> bool {
    const PROBED_ROWS: usize = 64;
    (8 * PROBED_ROWS..STEP).contains(&rows.len())
        && rows[..PROBED_ROWS].windows(2).filter(|it| compare(&it[0].0, &it[1].0).is_eq()).count() > PROBED_ROWS / 2
}

/// A stable sort that moves each stretch of equal values as one item.
fn sorted_by_stretches<V: Copy>(
    rows: &[(V, u32)],
    descending: bool,
    compare: impl Fn(&V, &V) -> Ordering,
) -> Vec<(V, u32)> {
    let stretches = rows.chunk_by(|one, other| compare(&one.0, &other.0).is_eq());
    let mut stretches = Vec::from_iter(stretches.map(|equal| (equal[0].0, equal)));
    sort(&mut stretches, descending, |one, other| compare(&one.0, &other.0));
    let mut sorted = Vec::with_capacity(rows.len());
    stretches.iter().for_each(|(_, equal)| sorted.extend_from_slice(equal));
    sorted
}

/// A stable sort. Reversing before and after makes it descend, and keeps it stable.
fn sort<T>(items: &mut [T], descending: bool, compare: impl Fn(&T, &T) -> Ordering) {
    if descending {
        items.reverse();
    }
    match items.len() {
        ..STEP => items.sort_by(compare),
        _ => items.sort_by(checking(compare)),
    }
    if descending {
        items.reverse();
    }
}

/// Adds checks for cancellation to a comparison. That cannot return an error, so the check unwinds.
pub(super) fn checking<T>(compare: impl Fn(&T, &T) -> Ordering) -> impl FnMut(&T, &T) -> Ordering {
    let mut comparisons = 0_u16;
    move |one, other| {
        comparisons = comparisons.wrapping_add(1);
        if comparisons == 0 {
            budget::check_or_unwind();
        }
        compare(one, other)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, ListArray};
    use arrow::compute::{LexicographicalComparator, cast};
    use arrow::datatypes::Int64Type;
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn the_order_and_the_ties_are_those_of_arrow_s_comparator() {
        let types = [DataType::Int32, DataType::Float64, DataType::Decimal128(9, 2), DataType::Utf8, DataType::Boolean];
        for seed in 0..200 {
            let key = |seed: u64| {
                let value = |row| Some((mix(seed, row) % 6) as i64 - 3).filter(|&it| it != 2);
                let values: ArrayRef = match types.get(seed as usize % 6) {
                    Some(data_type) => cast(&Int64Array::from_iter((0..150).map(value)), data_type).unwrap(),
                    None => Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(
                        (0..150).map(|row| value(row).map(|length| (0..length + 2).map(move |_| value(row + 999)))),
                    )),
                };
                SortColumn { values, options: Some(SortOptions::new(seed >> 8 & 1 == 1, seed >> 9 & 1 == 1)) }
            };
            let keys = [0, 1, 2].map(|place| key(mix(seed, place)));
            let (comparator, mut expected) =
                (LexicographicalComparator::try_new(&keys).unwrap(), Vec::from_iter(0..150));
            let compare = |one: &u32, other: &u32| comparator.compare(*one as usize, *other as usize);
            let mut sorting = Sorting::new(expected.clone());
            sorting.refine(&keys).unwrap();
            expected.sort_by(compare);
            assert_eq!(sorting.rows, expected);
            let lengths = expected.chunk_by(|one, other| compare(one, other).is_eq()).map(|tied| tied.len() as u32);
            assert!(lengths.eq(sorting.borders().windows(2).map(|ends| ends[1] - ends[0])));
        }
    }

    #[test]
    fn rows_that_come_in_stretches_are_sorted_stably() {
        let values = Vec::from_iter((0..3000).map(|row| (mix(0, row / 5) % 100) as i64));
        for descending in [false, true] {
            let (mut sorting, options) = (Sorting::new((0..3000).collect()), SortOptions::new(descending, false));
            let key = SortColumn { values: Arc::new(Int64Array::from(values.clone())), options: Some(options) };
            sorting.refine(&[key]).unwrap();
            let mut expected = Vec::from_iter(0..3000_u32);
            expected.sort_by_key(|&row| if descending { -values[row as usize] } else { values[row as usize] });
            assert_eq!(sorting.rows, expected);
        }
    }
}
