//! Adds up the products of measures that are a chunk's [moments](super::moments).
//!
//! Invariant: the shortcut for a rate is exact, so the sums do not depend on how the arguments were encoded.

use std::cell::OnceCell;

use super::scatter::sum_by_group;
use super::state::{Addends, GroupedRows, State};

/// For each of the `products`, given as the measures that are its factors, its sum over each group's rows. `states` and
/// `totals` are by measure.
pub(super) fn sums(
    products: &[Vec<usize>],
    states: &[&State],
    rows: &GroupedRows,
    totals: &[Vec<f64>],
) -> Vec<Vec<f64>> {
    let (amounts, powers) = (vec![OnceCell::new(); states.len()], vec![OnceCell::new(); states.len()]);
    let amounts_of = |measure: usize| amounts[measure].get_or_init(|| states[measure].amounts(rows));
    let powers_of = |measure: usize| powers[measure].get_or_init(|| squares_and_cubes(states[measure], rows));
    let sum_of = |factors: &Vec<usize>| {
        let first = factors[0];
        let is_power = matches!(factors.len(), 2 | 3) && factors.iter().all(|&factor| factor == first);
        if is_power && states[first].adds_only_zero_or_one(rows) {
            return totals[first].clone();
        }
        if is_power {
            return powers_of(first).iter().map(|sums| sums[factors.len() - 2]).collect();
        }
        let mut terms = amounts_of(first).clone();
        for &factor in &factors[1..] {
            terms.iter_mut().zip(amounts_of(factor)).for_each(|(term, amount)| *term *= amount);
        }
        sum_by_group(rows.group_of_row(), &terms, rows.groups, |term| term, |a, b| a + b)
    };
    products.iter().map(sum_of).collect()
}

/// Each group's sums of a measure's square and of its cube, in one pass. A dictionary is not expanded for that.
fn squares_and_cubes(state: &State, rows: &GroupedRows) -> Vec<[f64; 2]> {
    let (term, add) = (|x: f64| [x * x, x * x * x], |a: [f64; 2], b: [f64; 2]| [a[0] + b[0], a[1] + b[1]]);
    let Addends { routes, values, codes } = state.addends(rows);
    let values = &values[..];
    let mut sums = match codes {
        Some(codes) => sum_by_group(&routes, &codes, rows.groups + 1, move |code| term(values[usize::from(code)]), add),
        None => sum_by_group(&routes, values, rows.groups + 1, term, add),
    };
    sums.pop();
    sums
}
