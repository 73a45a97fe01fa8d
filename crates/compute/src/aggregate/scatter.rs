//! The inner loop of every sum: adds each row's value to its group's total, in the order of the rows.

/// For each of so many `groups`, the sum by `add` of `term` of its rows' `values`. `routes` has each row's group.
pub(super) fn sum_by_group<V: Copy, T: Copy + Default>(
    routes: &[u32],
    values: &[V],
    groups: usize,
    term: impl Fn(V) -> T,
    add: impl Fn(T, T) -> T,
) -> Vec<T> {
    let mut sums = vec![T::default(); groups];
    for (&group, &value) in routes.iter().zip(values) {
        sums[group as usize] = add(sums[group as usize], term(value));
    }
    sums
}
