//! The inner loop of every sum: adds each row's value to its group's total.
//!
//! A row of the same group as the last must wait for that total to be stored and loaded again, which takes several times
//! as long as the rest. So where the groups are few, each has several totals, and the rows take turns among these *lanes*.
//!
//! Invariant: the order of the additions follows from the rows' order and the number of groups, and from nothing else.

const LANES: usize = 8;

/// With more groups, the lanes would not fit in the processor's nearest cache, and a chunk's runs of one group are short.
const GROUPS_WITH_LANES_MAX: usize = 1024;

/// For each of so many `groups`, the sum by `add` of `term` of its rows' `values`. `routes` has each row's group.
pub(super) fn sum_by_group<V: Copy, T: Copy + Default>(
    routes: &[u32],
    values: &[V],
    groups: usize,
    term: impl Fn(V) -> T,
    add: impl Fn(T, T) -> T,
) -> Vec<T> {
    fold_by_group(routes, values, groups, |sum, _, value| add(sum, term(value)), &add)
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
    if groups > GROUPS_WITH_LANES_MAX {
        return in_lanes::<1, V, T>(routes, values, groups, step).into_flattened();
    }
    let lanes = in_lanes::<LANES, V, T>(routes, values, groups, step);
    lanes.iter().map(|lanes| lanes[1..].iter().copied().fold(lanes[0], &merge)).collect()
}

fn in_lanes<const N: usize, V: Copy, T: Copy + Default>(
    routes: &[u32],
    values: &[V],
    groups: usize,
    step: impl Fn(T, usize, V) -> T,
) -> Vec<[T; N]> {
    let mut totals = vec![[T::default(); N]; groups];
    let (whole, rest) = values.as_chunks::<N>();
    for (turn, (routes, values)) in routes.as_chunks::<N>().0.iter().zip(whole).enumerate() {
        for lane in 0..N {
            let total = &mut totals[routes[lane] as usize][lane];
            *total = step(*total, turn * N + lane, values[lane]);
        }
    }
    for (row, &value) in (whole.len() * N..).zip(rest) {
        let total = &mut totals[routes[row] as usize][0];
        *total = step(*total, row, value);
    }
    totals
}
