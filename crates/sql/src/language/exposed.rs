//! Checks that every function and every rule of the optimiser is on the lists of what has been compared with a reference.
//! An upgrade of DataFusion would otherwise expose its new ones unchecked.

use std::collections::BTreeSet;

use firstlight_model::SqlEdition;

use super::catalog::FUNCTIONS;
use super::optimizer::optimizer;

/// The names before the colon of each line.
fn names_in(list: &str) -> BTreeSet<&str> {
    let lines = list.lines().filter(|line| !line.starts_with(['#', ' ']));
    lines.filter_map(|line| line.split_once(':')).flat_map(|(names, _)| names.split(' ')).collect()
}

fn assert_listed(exposed: BTreeSet<&str>, list: &str) {
    let listed = names_in(list);
    let unlisted = Vec::from_iter(exposed.difference(&listed));
    assert!(unlisted.is_empty(), "compare these with DuckDB in tests/sql/exposed, or withdraw them: {unlisted:?}");
}

#[test]
fn every_function_is_compared_with_a_reference() {
    let names = (FUNCTIONS.scalar.values().map(|it| it.name()))
        .chain(FUNCTIONS.aggregate.values().map(|it| it.name()))
        .chain(FUNCTIONS.window.values().map(|it| it.name()));
    // The rewrites' own functions have a capital or a space in their names.
    let public = names.filter(|name| !name.contains(|letter: char| letter.is_uppercase() || letter == ' '));
    assert_listed(public.collect(), include_str!("../../../../tests/sql/exposed/functions.txt"));
}

#[test]
fn every_rule_of_the_optimiser_is_compared_with_a_reference() {
    let names = optimizer(SqlEdition::LATEST).rules.iter().map(|rule| rule.name());
    assert_listed(names.collect(), include_str!("../../../../tests/sql/exposed/rules.txt"));
}
