//! Rewrites `avg(x) OVER (PARTITION BY k)` as a join with `avg(x) ... GROUP BY k`, if the partitions are few and large.
//!
//! A window shuffles every row, and gives each partition to one thread. The join reads the table twice, and moves only totals.
//!
//! Invariant: the rewritten query has the same rows, but that its sums of floats are exact. Only [`pays`] reads data, and the
//! stored plan records what it said. The `small_rows` option has no say, so that it changes no bit of an answer.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Join, LogicalPlan, Sort, Window, WindowFunctionDefinition, ident,
};
use firstlight_model::Options;

use super::choice::rows_and_most_groups;
use crate::analysis::size_limits::SizeLimits;
use crate::error::Result;
use crate::language::Query;
use crate::operators::{Grouping, has_subquery, named_as};
use crate::planning::joins::reduction::is_repeatable;
use crate::planning::joins::scans_in;
use crate::planning::sample::within_work_limit;

/// Every partition of the join holds all the totals.
const TOTALS_MAX: u64 = 1 << 16;

/// Whether the query has such windows over large tables, and a planning sample shows that each has many rows in few partitions.
pub(crate) fn pays(query: &Query) -> Result<bool> {
    let mut all_totals = Vec::new();
    query.plan.apply_with_subqueries(|node| {
        all_totals.extend(totals_of(node));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let are_few = |totals: &Aggregate| {
        let rows_min = SizeLimits::of(&Options::default()).rows_in_a_window(totals.input.schema());
        // A block that cannot be read, or a key that fails, is left for the job to report.
        matches!(rows_and_most_groups(totals), Ok(Some((rows, ..=TOTALS_MAX))) if rows > rows_min)
    };
    Ok(!all_totals.is_empty() && within_work_limit(|| Ok(all_totals.iter().all(are_few)))? == Some(true))
}

pub(crate) fn as_joins(query: Query) -> Result<Query> {
    let plan = query.plan.transform_down_with_subqueries(|node| match (totals_of(&node), node) {
        (Some(totals), LogicalPlan::Window(window)) => Ok(Transformed::yes(joined(window, totals)?)),
        (_, other) => Ok(Transformed::no(other)),
    });
    Ok(Query { plan: plan?.data, ..query })
}

/// The aggregate that has a row for each partition of `node`, if that is a window whose calls all total the same partitions.
fn totals_of(node: &LogicalPlan) -> Option<Aggregate> {
    let LogicalPlan::Window(window) = node else { return None };
    // A window below this one changes no row. If a call reads its values, the aggregate cannot be built.
    let mut input = &window.input;
    while let LogicalPlan::Window(below) = &**input {
        input = &below.input;
    }
    let is_large = |rows| rows > SizeLimits::of(&Options::default()).rows_in_stages();
    if has_subquery(node) || !is_repeatable(input) || !scans_in(input).iter().any(|it| is_large(it.table_rows())) {
        return None;
    }
    let calls = window.window_expr.iter().map(|call| total_of(call, input.schema()));
    let (calls, keys): (Vec<_>, Vec<_>) = calls.collect::<Option<Vec<_>>>()?.into_iter().unzip();
    // Zeros and NaNs match by rules of their own.
    let is_plain =
        |key: &Expr| key.get_type(input.schema()).is_ok_and(|it| !it.is_floating() && !it.is_nested() && !it.is_null());
    if keys.iter().any(|own| *own != keys[0]) || !keys.first()?.iter().all(is_plain) {
        return None;
    }
    let named = |exprs: &[Expr], kind: &str| {
        exprs.iter().zip(0..).map(|(expr, place)| expr.clone().alias(format!("WINDOW_{kind}{place}"))).collect()
    };
    let totals = Aggregate::try_new(input.clone(), named(&keys[0], "KEY"), named(&calls, "TOTAL")).ok()?;
    let last_types = |schema: &DFSchema| {
        Vec::from_iter(schema.fields().iter().rev().take(calls.len()).map(|field| field.data_type().clone()))
    };
    (last_types(&totals.schema) == last_types(&window.schema) && Grouping::new(&totals, false).is_ok())
        .then_some(totals)
}

/// The aggregate call that gives the value of a window's `call`, with its partition keys.
fn total_of(call: &Expr, schema: &DFSchema) -> Option<(Expr, Vec<Expr>)> {
    let Expr::WindowFunction(call) = call.clone().unalias_nested().data else { return None };
    let WindowFunctionDefinition::AggregateUDF(function) = call.fun else { return None };
    let WindowFunctionParams { args, partition_by, order_by, window_frame, filter, null_treatment, distinct } =
        call.params;
    let [argument] = &args[..] else { return None };
    let argument = argument.get_type(schema).ok()?;
    let has_small_state = match function.name() {
        "count" => !argument.is_nested(),
        "sum" | "avg" => argument.is_numeric(),
        "min" | "max" => argument.is_primitive() && !argument.is_floating() || argument.is_string(),
        _ => false,
    };
    let is_whole = window_frame.start_bound.is_unbounded() && window_frame.end_bound.is_unbounded();
    let total = Expr::AggregateFunction(AggregateFunction::new_udf(function, args, false, filter, Vec::new(), None));
    (has_small_state && is_whole && order_by.is_empty() && !distinct && null_treatment.is_none())
        .then_some((total, partition_by))
}

fn joined(window: Window, totals: Aggregate) -> Result<LogicalPlan> {
    let mut of_totals = Vec::from_iter(totals.schema.fields().iter().map(|field| ident(field.name())));
    let keys = Vec::from_iter(of_totals.drain(..totals.group_expr.len()));
    let on = Vec::from_iter(totals.group_expr.iter().map(|key| key.clone().unalias()).zip(keys.clone()));
    let columns = window.input.schema().columns().into_iter().map(Expr::Column).chain(of_totals).collect();
    let mut totals = LogicalPlan::Aggregate(totals);
    if !keys.is_empty() {
        // A sort is gathered, which makes the join a broadcast join.
        let expr = keys.into_iter().map(|key| key.sort(true, false)).collect();
        totals = LogicalPlan::Sort(Sort { expr, input: Arc::new(totals), fetch: None });
    }
    let (kind, nulls) = (JoinType::Inner, NullEquality::NullEqualsNull);
    let join = Join::try_new(window.input, Arc::new(totals), on, None, kind, JoinConstraint::On, nulls, false)?;
    named_as(&window.schema, columns, LogicalPlan::Join(join))
}
