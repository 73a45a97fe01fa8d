//! Rewrites a large `count(DISTINCT x)` as two aggregates, to keep it within the memory budget.
//!
//! Normally a group's distinct values are one list, which is compact and quick to merge but sits in one row on one
//! reducer. Rewritten as a count over `GROUP BY keys, x`, the values are spread over all reducers and can spill.
//!
//! Invariant: the choice depends only on the tables' indexes, so every node makes the same one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use crate::operators::ScanPath;
use crate::operators::lineage::{Lineage, Origin};

/// The longest list of numbers to keep in one row, which takes a few megabytes. Strings are larger, so fewer are kept.
const LONGEST_LIST_OF_NUMBERS: u64 = 1 << 22;
const LONGEST_LIST_OF_TEXT: u64 = 1 << 20;

/// An integer key with a wider range than this is taken for an id, whose groups are small.
const WIDEST_CATEGORY: u64 = 1 << 16;

/// Rewrites an aggregate whose only call is a distinct count, if it has no keys or its lists may be long.
pub(crate) fn split_in_two(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Aggregate(Aggregate { input, group_expr: keys, aggr_expr, schema, .. }) = &plan
        && let [call] = &aggr_expr[..]
        && let Expr::AggregateFunction(call) = call.clone().unalias()
        && let ("count", true, None, [value]) =
            (call.func.name(), call.params.distinct, &call.params.filter, &call.params.args[..])
        && !keys.iter().any(|key| matches!(key, Expr::GroupingSet(_)))
        && (keys.is_empty() || ScanPath::all_in(input).iter().any(|path| may_have_long_lists(path, keys, value)))
    {
        let named = keys.iter().enumerate().map(|(place, key)| key.clone().unalias().alias(format!("key {place}")));
        let pairs = Aggregate::try_new(input.clone(), named.chain([value.clone().alias("value")]).collect(), vec![])?;
        let mut keys: Vec<Expr> = pairs.schema.columns().into_iter().map(Expr::Column).collect();
        let counts = keys.pop().map(count).into_iter().collect();
        let pairs = Arc::new(LogicalPlan::Aggregate(pairs));
        let counted = Aggregate::try_new_with_schema(pairs, keys, counts, schema.clone())?;
        return Ok(Transformed::yes(LogicalPlan::Aggregate(counted)));
    }
    Ok(Transformed::no(plan))
}

/// Guesses from the index whether a group of `keys` may have too many distinct `value`s for one list.
pub(crate) fn may_have_long_lists(path: &ScanPath, keys: &[Expr], value: &Expr) -> bool {
    if path.row_wise().len() < path.operators.len() {
        // The statistics describe the table's rows, and not those of an intermediate aggregate or window.
        return false;
    }
    let mut lineage = Lineage::new(&path.schema);
    path.operators.iter().for_each(|operator| lineage.pass(operator));
    let statistics = |expr: &Expr| match lineage.origin(expr) {
        Origin::Formula(Expr::Column(column)) => {
            Some(path.table.zone_statistics(path.columns[path.schema.maybe_index_of_column(&column)?]))
        }
        _ => None,
    };
    let range = |expr: &Expr| statistics(expr).and_then(|statistics| range_of(&statistics.min, &statistics.max));

    let is_number = statistics(value).is_some_and(|statistics| statistics.min.data_type().is_primitive());
    // There are no more distinct values than rows, nor than integers in the column's range.
    let values = path.table_rows().min(range(value).unwrap_or(u64::MAX));
    values > if is_number { LONGEST_LIST_OF_NUMBERS } else { LONGEST_LIST_OF_TEXT }
        && keys.iter().all(|key| range(key).is_none_or(|range| range <= WIDEST_CATEGORY))
}

/// The difference between an integer column's greatest and least values, given their per-block bounds.
fn range_of(least: &ArrayRef, greatest: &ArrayRef) -> Option<u64> {
    let whole = |bounds: &ArrayRef| cast(bounds, &DataType::Int64).ok().filter(|_| bounds.data_type().is_integer());
    let (least, greatest) = (whole(least)?, whole(greatest)?);
    Some(max(greatest.as_primitive::<Int64Type>())?.abs_diff(min(least.as_primitive::<Int64Type>())?))
}
