//! The inner loop of every sum: adds each row's value to its group's total.
//!
//! An addition to memory waits for the last one to the same place, and neighbouring rows are often of one group. So while
//! the groups are few, each has several totals, which rows take in turn.
//!
//! Invariant: which total a row goes to depends only on its position, and on the numbers of rows and groups.

const LANES: usize = 4;

/// Lanes pay only with this many rows for each group, and only while they fit in the processor's nearer caches.
const ROWS_PER_GROUP_MIN: usize = 16;
const GROUPS_MAX: usize = 4096;

/// For each of so many `groups`, the sum by `add` of `term` of its rows' `values`. `routes` has each row's group.
pub(super) fn sum_by_group<V: Copy, T: Copy + Default>(
    routes: &[u32],
    values: &[V],
    groups: usize,
    term: impl Fn(V) -> T,
    add: impl Fn(T, T) -> T,
) -> Vec<T> {
    let routes = &routes[..values.len()];
    if groups > GROUPS_MAX.min(values.len() / ROWS_PER_GROUP_MIN) {
        let mut sums = vec![T::default(); groups];
        for (&group, &value) in routes.iter().zip(values) {
            sums[group as usize] = add(sums[group as usize], term(value));
        }
        return sums;
    }
    let mut sums = vec![[T::default(); LANES]; groups];
    let mut add_to = |lane: usize, group: u32, value: V| {
        let sum = &mut sums[group as usize][lane];
        *sum = add(*sum, term(value));
    };
    let ((routes, last_routes), (values, last_values)) = (routes.as_chunks::<LANES>(), values.as_chunks::<LANES>());
    for (routes, values) in routes.iter().zip(values) {
        for lane in 0..LANES {
            add_to(lane, routes[lane], values[lane]);
        }
    }
    last_routes.iter().zip(last_values).for_each(|(&group, &value)| add_to(0, group, value));
    sums.into_iter().map(|lanes| lanes.into_iter().fold(T::default(), &add)).collect()
}
