//! How a query uses the column by which its table is sampled, and so what more a sample of keys can estimate for it.
//!
//! Invariant: only the bare column counts as the key. An expression of it may give one value to keys of several levels.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, TableScan};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::{InnerGroups, KeyDesign, is_estimable_from_rows};
use firstlight_model::SampleKey;

use super::split::PlanSplit;
use crate::error::Result;
use crate::language::by_value::aggregate_by_value;
use crate::language::{Query, Tables};
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{Operator, ScanPath};
use crate::semantics::{CatalogTable, function_of};

/// The part that the sample's key plays in a query.
pub(crate) struct KeyUse {
    /// What the estimator is told.
    pub design: KeyDesign,
    /// Present for an aggregate of aggregates whose inner aggregate is grouped by the key.
    pub nested: Option<Nested>,
}

/// An aggregate of aggregates that a sample of keys can estimate.
pub(crate) struct Nested {
    /// The key's place among the inner aggregate's keys.
    pub key_place: usize,
    /// The plan from the outer aggregate up, as if the inner groups were a table's rows.
    pub outer: PlanSplit,
    /// Whether the outer groups follow from inner counts or sums, as in a histogram. An inner group that is only partly
    /// read then falls in an outer group that may not exist.
    pub is_grouped_by_totals: bool,
    /// The outer keys, over the inner aggregate's columns, if an inner group always has the outer keys of one of its parts. That
    /// is so if they follow from its own keys and at most one minimum or maximum.
    pub keys_of_a_part: Option<Vec<Expr>>,
}

impl KeyUse {
    /// `None` unless the query aggregates a table that has a sample of keys.
    pub(crate) fn of(split: &PlanSplit) -> Option<KeyUse> {
        let (path, node) = (&split.path, split.grouping.as_ref()?);
        let sample = path.table.sample()?;
        let SampleKey { column, heavy_hitters, .. } = sample.design().key.as_ref()?;
        let mut lineage = Lineage::new(&path.schema);
        path.row_wise().iter().for_each(|operator| lineage.pass(operator));
        let is_key = |expr: &Expr| match lineage.origin(expr) {
            Origin::Formula(Expr::Column(it)) => {
                path.schema.maybe_index_of_column(&it).is_some_and(|place| path.columns[place] == *column)
            }
            _ => false,
        };
        let key_place = node.group_expr.iter().position(is_key).filter(|_| !has_grouping_sets(node));
        let counts_keys = |(function, arguments): &(Function, Vec<Expr>)| {
            split.is_estimated() && *function == Function::CountDistinct && arguments.iter().all(is_key)
        };
        let key_counts = calls_of(node)?.into_iter().enumerate().filter(|(_, call)| counts_keys(call));
        let (nested, inner_groups) = key_place.and_then(|place| Nested::of(split, node, place)).unzip();
        let design = KeyDesign {
            is_grouped_by_key: key_place.is_some(),
            largest_key_rows: sample.largest_key_rows()? as f64,
            table_rows: path.table_rows() as f64,
            heavy_hitters: heavy_hitters.len(),
            key_counts: key_counts.map(|(place, _)| place).collect(),
            inner_groups,
        };
        Some(KeyUse { design, nested })
    }
}

/// The same query and tables, once for each sample of an id that could stand in for its table's main sample.
pub(crate) fn on_key_samples(query: &Query, tables: &Tables) -> Result<Vec<(Query, Tables)>> {
    let mut variants = Vec::new();
    for (name, table) in tables {
        for by_key in table.key_samples().iter().filter(|it| it.sample().is_some()) {
            // The other ids' lists can still skip blocks.
            let others = table.key_samples().iter().filter(|other| !Arc::ptr_eq(other, by_key));
            let by_key = Arc::new(by_key.with_key_samples(others.cloned().collect()));
            let source = Arc::new(CatalogTable::new(name, &by_key));
            let plan = query.plan.clone().transform_up_with_subqueries(|node| {
                let is_of_table = CatalogTable::of(&node).is_some_and(|it| it.name == *name);
                Ok(match node {
                    LogicalPlan::TableScan(scan) if is_of_table => {
                        Transformed::yes(LogicalPlan::TableScan(TableScan { source: source.clone(), ..scan }))
                    }
                    other => Transformed::no(other),
                })
            });
            let tables = tables.clone().into_iter().chain([(name.clone(), by_key)]).collect();
            variants.push((Query { plan: plan?.data, ..query.clone() }, tables));
        }
    }
    Ok(variants)
}

/// Whether a query counts the keys that its table is sampled by.
pub(crate) fn counts_keys(query: &Query) -> Result<bool> {
    let split = PlanSplit::of(&query.clone().with_largest_total_as_input()?.plan);
    Ok(split.and_then(|split| KeyUse::of(&split)).is_some_and(|it| it.design.counts_keys()))
}

/// The same query as an aggregate of aggregates by the key, if it has distinct counts of the key and of nothing else.
/// That keeps no list of keys for each group, and so works however many there are.
pub(crate) fn grouped_by_key_first(query: &Query) -> Result<Option<Query>> {
    let Some(split) = PlanSplit::of(&query.plan) else { return Ok(None) };
    let Some((node, key_use)) = split.grouping.as_ref().zip(KeyUse::of(&split)) else { return Ok(None) };
    let distinct_counts = calls_of(node).into_iter().flatten().filter(|call| call.0 == Function::CountDistinct);
    if distinct_counts.count() > key_use.design.key_counts.len() || key_use.design.is_grouped_by_key {
        return Ok(None);
    }
    let Some(in_two) = aggregate_by_value(node)? else { return Ok(None) };
    let plan = query.plan.clone().transform_up(|plan| match &plan {
        LogicalPlan::Aggregate(other) if other == node => Ok(Transformed::yes(in_two.clone())),
        _ => Ok(Transformed::no(plan)),
    });
    Ok(Some(Query { plan: plan?.data, ..query.clone() }))
}

impl Nested {
    fn of(split: &PlanSplit, inner: &Aggregate, key_place: usize) -> Option<(Nested, InnerGroups)> {
        let node = split.regrouping.as_ref()?;
        let operators = &split.path.operators[split.path.operators.len() - split.on_coordinator.len() - 1..];
        let is_estimable = |(function, _): &(Function, _)| is_estimable_from_rows(*function);
        if split.on_coordinator.iter().any(Operator::is_aggregate) || !calls_of(node)?.iter().any(is_estimable) {
            return None;
        }
        let mut lineage = Lineage::new(&inner.schema);
        split.on_reducers.iter().for_each(|operator| lineage.pass(operator));
        let origins = Vec::from_iter(node.group_expr.iter().map(|key| lineage.origin(key)));

        // The inner aggregate's output has its keys first.
        let (keys, calls) = (inner.group_expr.len(), calls_of(inner)?);
        let sources = origins.iter().flat_map(|it| lineage.sources(it));
        let calls_in_keys = BTreeSet::from_iter(sources.filter_map(|it| it.checked_sub(keys)));
        let is_extreme = |&call: &usize| matches!(calls[call].0, Function::Min | Function::Max);
        let is_grouped_by_totals = !calls_in_keys.iter().all(is_extreme);
        let is_outer_key = |place: usize| {
            let is_column = |origin: &&Origin| matches!(origin, Origin::Formula(Expr::Column(_)));
            origins.iter().filter(is_column).any(|origin| lineage.sources(origin) == [place])
        };
        let may_repeat = split.on_reducers.iter().any(|operator| !operator.other_inputs().is_empty());
        let are_one_for_a_key = !may_repeat && (0..keys).all(|place| place == key_place || is_outer_key(place));
        let formulas = origins.iter().cloned().map(Origin::formula).collect::<Option<_>>();
        // The formulas do not say what a join makes of an inner group.
        let keys_of_a_part = formulas
            .filter(|_| !is_grouped_by_totals && calls_in_keys.len() <= 1 && !may_repeat && !has_grouping_sets(node));

        let outer = PlanSplit::along(ScanPath { operators: operators.to_vec(), ..split.path.clone() });
        let inner_groups = InnerGroups { have_aggregates: !calls.is_empty(), are_one_for_a_key };
        Some((Nested { key_place, outer, is_grouped_by_totals, keys_of_a_part }, inner_groups))
    }
}

pub(super) fn has_grouping_sets(node: &Aggregate) -> bool {
    node.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)))
}

/// Each call's function and arguments.
pub(super) fn calls_of(node: &Aggregate) -> Option<Vec<(Function, Vec<Expr>)>> {
    let call = |expr: &Expr| match expr.clone().unalias_nested().data {
        Expr::AggregateFunction(call) => function_of(&call).ok().map(|(function, inputs)| (function, inputs.to_vec())),
        _ => None,
    };
    node.aggr_expr.iter().map(call).collect()
}
