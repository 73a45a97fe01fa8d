//! Collects the block statistics that the estimator uses to reason about blocks that have not been read yet.
//!
//! The table's index has each column's minimum and maximum in each block. This module restates the query's filters and
//! group keys over table columns, so that the estimator can tell which blocks may hold a group. It adds the
//! [bounds](super::argument_bounds) on what a row of each block can add to an aggregate.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array, NullArray};
use arrow::compute::concat;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, col};
use firstlight_estimator::{ArgumentBounds, BlockStatistics, ExpressionBounds, Role, RowBounds};
use firstlight_model::Zones;
use firstlight_storage::tables::Sample;

use super::argument_bounds::{BoundsBuilder, column_bounds};
use super::split::PlanSplit;
use super::union_scan::UnionScan;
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

/// The statistics for an aggregate, `node`, above so many operators of `path`, within which a key has at most `key_rows`.
pub(crate) fn outer_statistics(
    (path, depth): (&ScanPath, usize),
    node: &Aggregate,
    sample: Option<&Sample>,
    key_rows: f64,
) -> Result<BlockStatistics> {
    let mut builder = BoundsBuilder::new(path, sample).reading_joined_tables().with_group_rows(key_rows);
    Ok(BlockStatistics { arguments: builder.of_calls(node, depth)?, ..of_table(path, sample) })
}

/// What the statistics of any query of this table start from.
fn of_table(path: &ScanPath, sample: Option<&Sample>) -> BlockStatistics {
    let table = path.table.clone();
    BlockStatistics {
        zones: table.zones().clone(),
        wholly_sampled: sample.map(|sample| sample.wholly_sampled(&table).clone()).unwrap_or_default(),
        range_weight: sample.is_none().then(|| Box::new(move |blocks: Range<_>| table.weight_of(&blocks.into())) as _),
        ..BlockStatistics::default()
    }
}

fn collect(
    split: &PlanSplit,
    sample: Option<&Sample>,
    mut builder: BoundsBuilder<'_>,
    copies: f64,
) -> Result<BlockStatistics> {
    let (path, Some(node)) = (&split.path, &split.grouping) else { return Ok(BlockStatistics::default()) };
    let least_row_weight =
        if path.is_weighed_in_rows() { 1 } else { LEAST_FIELD_BYTES * path.table.schema().fields().len().max(1) };
    Ok(BlockStatistics {
        expressions: formulas(split).iter().filter_map(|(role, expr)| bounds_of(path, sample, *role, expr)).collect(),
        arguments: builder.of_calls(node, path.row_wise().len())?,
        rows: RowBounds {
            rows_per_weight: 1.0 / least_row_weight as f64,
            copies,
            keeps_every_row: split.maps_every_row(),
        },
        ..of_table(path, sample)
    })
}

/// The statistics for a scan of several branches of a union, from those that `of_branch` gives for each.
pub(crate) fn union_statistics(
    scan: &UnionScan,
    of_branch: impl Fn(&PlanSplit) -> Result<BlockStatistics>,
) -> Result<BlockStatistics> {
    let splits = scan.paths.iter().cloned().map(PlanSplit::through_unions).collect::<Result<Vec<_>>>()?;
    let branches = splits.iter().map(of_branch).collect::<Result<Vec<_>>>()?;
    let of_call = |&call: &(usize, usize)| {
        let bounds = branches.iter().map(|it| it.arguments.get(&call).cloned()).collect::<Option<Vec<_>>>()?;
        let scan = scan.clone();
        let of_block = move |block| {
            let (branch, block) = scan.locate(block);
            bounds[branch](block)
        };
        Some((call, Arc::new(of_block) as ArgumentBounds))
    };
    // A branch of another format has its weights converted, which changes how many rows a unit of them can hold.
    let rows_per_weight = |branch: usize| {
        let ratio = |block| scan.paths[branch].table.weight(scan.locate(block).1) as f64 / scan.weight(block) as f64;
        let most = if scan.is_converted(branch) { scan.blocks_of(branch).map(ratio).fold(0.0, f64::max) } else { 1.0 };
        branches[branch].rows.rows_per_weight * most
    };
    let (whole, is_unsampled) = (scan.clone(), branches.iter().all(|branch| branch.range_weight.is_some()));
    Ok(BlockStatistics {
        expressions: shared_expressions(&splits, &scan.zones()),
        arguments: branches[0].arguments.keys().filter_map(of_call).collect(),
        rows: RowBounds {
            rows_per_weight: (0..branches.len()).map(rows_per_weight).fold(0.0, f64::max),
            copies: branches.iter().map(|it| it.rows.copies).fold(1.0, f64::max),
            keeps_every_row: splits.iter().all(|split| split.maps_every_row() && split.path.is_weighed_in_rows()),
        },
        zones: scan.zones(),
        wholly_sampled: scan.united(|branch| branches[branch].wholly_sampled.clone()),
        range_weight: is_unsampled.then(|| Box::new(move |blocks: Range<_>| whole.weight_of(&blocks.into())) as _),
    })
}

/// The keys and filters that all the `branches` compute alike, each from a column of its own, with all their bounds. A key
/// that is a constant in each branch is one of them, and makes each branch a stratum.
fn shared_expressions(branches: &[PlanSplit], zones: &Zones) -> Vec<ExpressionBounds> {
    let of_branch = |split: &PlanSplit| {
        Vec::from_iter(formulas(split).into_iter().filter_map(|(role, expr)| shape_and_bounds(&split.path, role, expr)))
    };
    let others = Vec::from_iter(branches[1..].iter().map(of_branch));
    let shared = |(shape, first): (Expr, ExpressionBounds)| {
        let is_alike = |(own_shape, own): &&(Expr, ExpressionBounds)| *own_shape == shape && own.role == first.role;
        let alike = others.iter().map(|own| Some(&own.iter().find(is_alike)?.1));
        let all = [Some(&first)].into_iter().chain(alike).collect::<Option<Vec<_>>>()?;
        // Columns of different types cannot be joined, and so are left out.
        let joined =
            |end: fn(&ExpressionBounds) -> &dyn Array| concat(&Vec::from_iter(all.iter().map(|it| end(it)))).ok();
        let (min, max) = (joined(|it| &*it.min)?, joined(|it| &*it.max)?);
        let shares_of =
            |it: &&ExpressionBounds| it.null_shares.clone().unwrap_or_else(|| vec![0.0; it.min.len()].into());
        let has_nulls = all.iter().any(|it| it.null_shares.is_some());
        let null_shares = has_nulls.then(|| Vec::from_iter(all.iter().map(shares_of)).iter().flatten().collect());
        Some(ExpressionBounds { min, max, null_shares, zones: zones.clone(), ..first })
    };
    of_branch(&branches[0]).into_iter().filter_map(shared).collect()
}

/// Like [`bounds_of`], with `expr` as a function of a nameless column. A constant key is taken for a column.
fn shape_and_bounds(path: &ScanPath, role: Role, expr: Expr) -> Option<(Expr, ExpressionBounds)> {
    if let (Role::Key(_), Some(value)) = (role, expr.as_literal().filter(|it| !it.data_type().is_nested())) {
        let values = value.to_array_of_size(path.table.zone_rows().len()).ok()?;
        let evaluate = Box::new(|values: &ArrayRef| Ok(values.clone()));
        return Some((
            col("x"),
            ExpressionBounds {
                role,
                is_column: true,
                min: values.clone(),
                max: values,
                null_shares: None,
                zones: path.table.zones().clone(),
                evaluate,
            },
        ));
    }
    let bounds = bounds_of(path, None, role, &expr)?;
    let nameless = |part| match part {
        Expr::Column(_) => Ok(Transformed::yes(col("x"))),
        other => Ok(Transformed::no(other)),
    };
    Some((expr.transform_up(nameless).ok()?.data, bounds))
}

/// The filters and the group keys that can be restated over the table's own columns.
fn formulas(split: &PlanSplit) -> Vec<(Role, Expr)> {
    let (path, Some(node)) = (&split.path, &split.grouping) else { return Vec::new() };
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
    filters.chain(keys).collect()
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
    let (is_column, zones) = (expr.try_as_col().is_some(), path.table.zones().clone());
    let nulls = &path.table.zone_statistics(path.columns[place]).null_counts;
    let shares = nulls.iter().zip(path.table.zone_rows()).map(|(nulls, rows)| match nulls? {
        0 => Some(0.0),
        nulls => Some((nulls as f64 / rows? as f64).min(1.0)),
    });
    let null_shares = nulls.iter().any(|count| count != Some(0)).then(|| shares.collect::<Float64Array>());
    Some(ExpressionBounds { role, is_column, min, max, null_shares, zones, evaluate: Box::new(evaluate) })
}
