//! The inner loop of every sum: adds each row's value to its group's total.
//!
//! A row of the same group as the last must wait for that total to be stored and loaded again, which takes several times
//! as long as the rest. So where the groups are few, each has several totals, and the rows take turns among these *lanes*.
//!
//! Invariant: the order of the additions follows from the rows and the number of groups, and from nothing else.

use arrow::datatypes::ArrowNativeType;
use firstlight_storage::simd;

const LANES: usize = 8;

/// With more, the lanes would not fit in the processor's nearest cache, and a chunk's runs of one group are short.
const LANES_BYTES_MAX: usize = 64 << 10;

/// A running total for each group.
pub(super) enum Totals<T> {
    InLanes(Vec<[T; LANES]>),
    Single(Vec<[T; 1]>),
}

impl<T: Copy + Default> Totals<T> {
    /// The totals of so many `groups`, to which so many `rows` will be added.
    pub fn new(groups: usize, rows: usize) -> Totals<T> {
        match groups * size_of::<[T; LANES]>() <= LANES_BYTES_MAX && 2 * LANES * groups <= rows {
            true => Totals::InLanes(vec![[T::default(); LANES]; groups]),
            false => Totals::Single(vec![[T::default()]; groups]),
        }
    }

    /// A part of one group's total.
    pub fn of(&mut self, group: usize) -> &mut T {
        match self {
            Totals::InLanes(totals) => &mut totals[group][0],
            Totals::Single(totals) => &mut totals[group][0],
        }
    }

    /// Adds rows, whose groups are `routes`. `step` takes a total, a row's number among these, and its value.
    pub fn add_rows<R: ArrowNativeType, V: Copy>(
        &mut self,
        routes: &[R],
        values: &[V],
        step: impl Fn(T, usize, V) -> T,
    ) {
        simd::vectorised(
            #[inline(always)]
            move || match self {
                Totals::InLanes(totals) => add_in_turns(totals, routes, values, step),
                Totals::Single(totals) => add_in_turns(totals, routes, values, step),
            },
        );
    }

    /// Each group's total, given how to `merge` two parts of it.
    pub fn finish(self, merge: impl Fn(T, T) -> T) -> Vec<T> {
        match self {
            Totals::InLanes(totals) => totals.iter().map(|it| it[1..].iter().copied().fold(it[0], &merge)).collect(),
            Totals::Single(totals) => totals.into_flattened(),
        }
    }
}

/// For each of so many `groups`, the sum by `add` of `term` of its rows' `values`. `routes` has each row's group.
pub(super) fn sum_by_group<V: Copy, T: Copy + Default>(
    routes: &[u32],
    values: &[V],
    groups: usize,
    term: impl Fn(V) -> T,
    add: impl Fn(T, T) -> T + Copy,
) -> Vec<T> {
    fold_by_group(routes, values, groups, move |sum, _, value| add(sum, term(value)), add)
}

/// How many rows each of so many `groups` has.
pub(super) fn count_by_group(routes: &[u32], groups: usize) -> Vec<i64> {
    sum_by_group(routes, routes, groups, |_| 1, |a, b| a + b)
}

/// Like [`sum_by_group`], where `step` takes a total, a row's number and its value, and `merge` takes two totals.
pub(super) fn fold_by_group<V: Copy, T: Copy + Default>(
    routes: &[u32],
    values: &[V],
    groups: usize,
    step: impl Fn(T, usize, V) -> T,
    merge: impl Fn(T, T) -> T,
) -> Vec<T> {
    let mut totals = Totals::new(groups, values.len());
    totals.add_rows(routes, values, step);
    totals.finish(merge)
}

#[inline(always)]
fn add_in_turns<const N: usize, R: ArrowNativeType, V: Copy, T: Copy>(
    totals: &mut [[T; N]],
    routes: &[R],
    values: &[V],
    step: impl Fn(T, usize, V) -> T,
) {
    let (whole, rest) = values.as_chunks::<N>();
    for (turn, (routes, values)) in routes.as_chunks::<N>().0.iter().zip(whole).enumerate() {
        for lane in 0..N {
            let total = &mut totals[routes[lane].as_usize()][lane];
            *total = step(*total, turn * N + lane, values[lane]);
        }
    }
    for (row, &value) in (whole.len() * N..).zip(rest) {
        let total = &mut totals[routes[row].as_usize()][0];
        *total = step(*total, row, value);
    }
}
