//! Filters one side of a join by the keys of its other side, if that is small and the filter prunes blocks.
//!
//! Invariant: a row is dropped only if it can match nothing, and the join would then drop it too.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, sort, take};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, Join, LogicalPlan, lit};

use super::filters::{rows_read_by, with_filter};
use crate::error::Result;
use crate::operators::lineage::{Origin, columns_of};
use crate::operators::{RowBatch, ScanPath, local};

/// The planner reads a side of at most so many rows: a calendar of two centuries has 73,000. One with no filter
/// seldom prunes anything, unless it is a short list.
const FILTERED_ROWS_MAX: u64 = 200_000;
const UNFILTERED_ROWS_MAX: u64 = 100;

/// DataFusion prunes by a list of up to 20 values. More keys become one range.
const LISTED_KEYS_MAX: usize = 20;

/// A filter is kept if it leaves at most this share of the rows to be read. It has a cost for each of those.
const SHARE_LEFT_MAX: f64 = 0.9;

/// The join, with a filter on each side whose unmatched rows it drops, where that prunes. `keys_at` gives the keys
/// for the next place: stored ones, or else those that it is shown how to read from a side.
pub(super) fn restrict(
    mut join: Join,
    mut keys_at: impl FnMut(&LogicalPlan, &dyn Fn() -> Result<Option<RowBatch>>) -> Result<Option<RowBatch>>,
) -> Result<LogicalPlan> {
    let droppable: &[usize] = match join.join_type {
        _ if join.null_equality == NullEquality::NullEqualsNull || join.null_aware => &[],
        JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi => &[0, 1],
        JoinType::Left => &[1],
        JoinType::Right => &[0],
        _ => &[],
    };
    for &side in droppable {
        for (left_key, right_key) in join.on.clone() {
            let (large, key, small, small_key) = match side {
                0 => (&mut join.left, left_key, &*join.right, right_key),
                _ => (&mut join.right, right_key, &*join.left, left_key),
            };
            let read = || {
                let is_worth_reading = is_small(small)? && may_prune_by(&key, large);
                let Some(keys) = is_worth_reading.then(|| keys_of(small, &small_key)).transpose()?.flatten() else {
                    return Ok(None);
                };
                let left = rows_read_by(&with_filter(LogicalPlan::clone(large), among(&key, &keys)?)?)?;
                Ok((left as f64 <= SHARE_LEFT_MAX * rows_read_by(large)? as f64).then_some(keys))
            };
            if let Some(keys) = keys_at(small, &read)? {
                *large = Arc::new(with_filter(LogicalPlan::clone(large), among(&key, &keys)?)?);
            }
        }
    }
    Ok(LogicalPlan::Join(join))
}

/// Whether any column that `expr` reads of `plan` comes from a table's column whose blocks do not all overlap.
pub(super) fn may_prune_by(expr: &Expr, plan: &LogicalPlan) -> bool {
    let columns = Vec::from_iter(expr.column_refs().into_iter().filter(|column| plan.schema().has_column(column)));
    ScanPath::all_in(plan).iter().any(|path| {
        let sources = columns.iter().flat_map(|&column| match path.origin_at_root(&Expr::Column(column.clone())) {
            Origin::Formula(formula) => columns_of(&formula, &path.schema),
            Origin::Opaque(_) => Vec::new(),
        });
        sources.map(|source| path.table.zone_statistics(path.columns[source])).any(|it| is_clustered(&it.min, &it.max))
    })
}

/// Whether one zone's values all lie below another's.
fn is_clustered(mins: &ArrayRef, maxes: &ArrayRef) -> bool {
    let order = |one: &ArrayRef, other: &ArrayRef| make_comparator(one, other, SortOptions::default()).ok();
    let compared = || {
        let (of_mins, of_maxes) = (order(mins, mins)?, order(maxes, maxes)?);
        let highest_min = (0..mins.len()).filter(|&at| mins.is_valid(at)).max_by(|&a, &b| of_mins(a, b))?;
        let lowest_max = (0..maxes.len()).filter(|&at| maxes.is_valid(at)).min_by(|&a, &b| of_maxes(a, b))?;
        Some(order(mins, maxes)?(highest_min, lowest_max).is_gt())
    };
    compared().unwrap_or(false)
}

fn is_small(side: &LogicalPlan) -> Result<bool> {
    // Which rows these keep among equals may depend on where they run.
    let picks_rows =
        |node: &LogicalPlan| Ok(matches!(node, LogicalPlan::Limit(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_)));
    let is_filtered = side.exists(|node| Ok(matches!(node, LogicalPlan::Filter(_))))?;
    let rows_max = if is_filtered { FILTERED_ROWS_MAX } else { UNFILTERED_ROWS_MAX };
    Ok(!side.exists(picks_rows)? && rows_read_by(side)? <= rows_max)
}

/// A side's distinct keys as one column, or if they are many, the least and the greatest as two. Floats have none, since
/// their zeros and NaNs match by rules of their own.
fn keys_of(side: &LogicalPlan, key: &Expr) -> Result<Option<RowBatch>> {
    let data_type = key.get_type(side.schema())?;
    let is_time = matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
    if !(data_type.is_integer() || data_type.is_decimal() || data_type.is_string() || is_time) {
        return Ok(None);
    }
    let distinct = Aggregate::try_new(Arc::new(side.clone()), vec![key.clone().alias("KEY")], Vec::new())?;
    let keys = local::evaluate(&local::evaluate_subqueries(LogicalPlan::Aggregate(distinct))?)?;
    let keys = sort(&keys.columns[0], Some(SortOptions { descending: false, nulls_first: false }))?;
    let count = keys.len() - keys.null_count();
    let at = |places: Vec<u32>| take(&keys, &UInt32Array::from(places), None);
    Ok(Some(match count {
        ..=LISTED_KEYS_MAX => RowBatch::new(vec![at((0..count as u32).collect())?], count),
        _ => RowBatch::new(vec![at(vec![0])?, at(vec![count as u32 - 1])?], 1),
    }))
}

/// The condition that `key` is among what [`keys_of`] gave.
fn among(key: &Expr, keys: &RowBatch) -> Result<Expr> {
    let value = |column: &ArrayRef, row| ScalarValue::try_from_array(column, row).map(lit);
    Ok(match &keys.columns[..] {
        [low, high] => key.clone().gt_eq(value(low, 0)?).and(key.clone().lt_eq(value(high, 0)?)),
        _ if keys.count == 0 => lit(false),
        _ => key
            .clone()
            .in_list((0..keys.count).map(|row| value(&keys.columns[0], row)).collect::<Result<_, _>>()?, false),
    })
}
