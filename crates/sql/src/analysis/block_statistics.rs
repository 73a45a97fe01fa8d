//! Collects the block statistics that the estimator uses to reason about blocks that have not been read yet.
//!
//! The table's index has each column's minimum and maximum in each block. This module restates the query's filters and
//! group keys over table columns, so that the estimator can tell which blocks may hold a group. It adds the
//! [bounds](super::argument_bounds) on what a row of each block can add to an aggregate.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use datafusion::logical_expr::Expr;
use firstlight_estimator::{BlockStatistics, ExpressionBounds, Role, RowBounds};
use firstlight_storage::tables::Sample;

use super::argument_bounds::{BoundsBuilder, column_bounds};
use super::split::PlanSplit;
use crate::error::{Error, Result};
use crate::operators::lineage::{Lineage, Origin, columns_of};
use crate::operators::{Expression, RowBatch, ScanPath};

/// A field of text takes at least about this much, with its separator.
const LEAST_FIELD_BYTES: usize = 2;

/// The statistics by which a scan is ordered. They are empty if the query has no aggregate. This reads no table.
pub(crate) fn block_statistics(split: &PlanSplit) -> BlockStatistics {
    collect(split, None, BoundsBuilder::new(&split.path, None), 1.0).unwrap_or_default()
}

/// The statistics for estimating from a scan that may start with `sample`, and whose joins make at most so many `copies`
/// of a row. The sample's extreme rows are known exactly, and need no allowance, so the bounds leave them out.
pub(crate) fn block_statistics_after(
    split: &PlanSplit,
    sample: Option<&Sample>,
    copies: f64,
) -> Result<BlockStatistics> {
    collect(split, sample, BoundsBuilder::new(&split.path, sample).reading_joined_tables(), copies)
}

/// The statistics for the outer aggregate of an aggregate of aggregates, whose inner groups have at most `key_rows`.
pub(crate) fn outer_statistics(split: &PlanSplit, sample: Option<&Sample>, key_rows: f64) -> Result<BlockStatistics> {
    let Some(node) = &split.regrouping else { return Ok(BlockStatistics::default()) };
    let below = split.path.operators.len() - split.on_coordinator.len() - 1;
    let mut builder = BoundsBuilder::new(&split.path, sample).reading_joined_tables().with_group_rows(key_rows);
    let (arguments, blocks) = (builder.of_calls(node, below)?, split.path.table.block_count());
    Ok(BlockStatistics { arguments, blocks, ..BlockStatistics::default() })
}

fn collect(
    split: &PlanSplit,
    sample: Option<&Sample>,
    mut builder: BoundsBuilder<'_>,
    copies: f64,
) -> Result<BlockStatistics> {
    let (path, Some(node)) = (&split.path, &split.grouping) else { return Ok(BlockStatistics::default()) };
    let mut lineage = Lineage::new(&path.schema);
    path.row_wise().iter().for_each(|operator| lineage.pass(operator));
    let formula = |expr: &Expr| match lineage.origin(expr) {
        Origin::Formula(formula) => Some(formula),
        Origin::Opaque(_) => None,
    };
    let filters = path.conditions().into_iter().map(|condition| (Role::Filter, condition));
    // A key of a grouping set is NULL in some groups whatever the block holds, so its bounds do not apply.
    let keys = node.group_expr.iter().enumerate().filter(|(_, key)| !matches!(key, Expr::GroupingSet(_)));
    let keys = keys.filter_map(|(place, key)| Some((Role::Key(place), formula(key)?)));
    let least_row_weight =
        if path.is_weighed_in_rows() { 1 } else { LEAST_FIELD_BYTES * path.table.schema().fields().len().max(1) };
    Ok(BlockStatistics {
        expressions: filters.chain(keys).filter_map(|(role, expr)| bounds_of(path, sample, role, &expr)).collect(),
        arguments: builder.of_calls(node, path.row_wise().len())?,
        rows: RowBounds {
            rows_per_weight: 1.0 / least_row_weight as f64,
            copies,
            keeps_every_row: split.maps_every_row(),
        },
        blocks: path.table.block_count(),
    })
}

/// Pairs `expr` with the per-block bounds of its column. They say little about a filter or key that combines columns.
fn bounds_of(path: &ScanPath, sample: Option<&Sample>, role: Role, expr: &Expr) -> Option<ExpressionBounds> {
    let [place] = columns_of(expr, &path.schema)[..] else { return None };
    let [min, max] = column_bounds(path, sample, path.columns[place]);
    if min.data_type().is_nested() {
        return None;
    }
    let (expression, width) = (Expression::compile(expr, &path.schema).ok()?, path.columns.len());
    let evaluate = move |values: &ArrayRef| {
        // The expression is compiled against the whole scan schema, so the columns that it does not read are padded.
        let mut columns = vec![Arc::new(NullArray::new(values.len())) as ArrayRef; width];
        columns[place] = values.clone();
        Ok(expression.evaluate(&RowBatch::new(columns, values.len())).map_err(Error::from)?)
    };
    Some(ExpressionBounds { role, min, max, evaluate: Box::new(evaluate) })
}
