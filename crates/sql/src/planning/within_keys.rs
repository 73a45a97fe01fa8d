//! Plans a query that [aggregates what happens within each key](crate::analysis::within_keys).
//!
//! Invariant: such a plan always starts with the sample of keys. Without that, stages give the same answer.

use arrow::array::{AsArray, BooleanArray};
use datafusion::logical_expr::Expr;
use firstlight_compute::aggregate::hash_keys;
use firstlight_compute::{Request, budget};
use firstlight_model::Plan;

use super::forecast::extrapolate;
use super::kept_sample::NeededSample;
use super::sample::within_work_limit;
use super::sizing::{MANY_REDUCERS, base_plan, set_scan, starting_with_sample};
use crate::analysis::within_keys::WithinKeys;
use crate::error::Result;
use crate::execution::within_keys::aggregate_keys;
use crate::language::{Query, Tables};
use crate::operators::{Expression, Grouping, RowBatch, ScanPath};

/// The coordinator merges the aggregate's groups, so they must be few. The planner looks at about this many rows...
const PLANNING_ROWS: usize = 1 << 17;
/// ...of which a group must have so many on average.
const ROWS_PER_GROUP_MIN: usize = 4;
/// One key alone may give a group that many, so the groups that the whole scan is forecast to have are limited too.
const GROUPS_MAX: f64 = 1e6;
/// Shuffling and joining a row costs about as much as scanning this many.
const SCANS_PER_SHUFFLE: usize = 32;

/// The plan, if the query is of this kind and its table's sample can serve it.
///
/// It shuffles every row that any side of a self-join needs. So it gives way to stages if one side is far smaller than another,
/// and `stages_filter_by_keys`: they then shuffle only the rows that have that side's keys.
pub(crate) fn plan(
    request: &Request,
    query: &Query,
    tables: &Tables,
    stages_filter_by_keys: impl FnOnce() -> Result<bool>,
) -> Result<Option<Plan>> {
    let Some(parts) = WithinKeys::of(&query.plan)? else { return Ok(None) };
    let joined = Vec::from_iter(ScanPath::all_in(&query.plan).into_iter().filter(|it| it.name != parts.scan.name));
    let mut plan = base_plan(request, query, tables, Some(&parts.scan), &joined);
    set_scan(&mut plan, request, &parts.scan, parts.scan.needed_blocks());
    plan.planner.is_within_keys = true;
    plan.reducers = request.options.reducers.unwrap_or(request.threads.min(MANY_REDUCERS)).max(1);
    let Some(kept) = NeededSample::of(&parts.scan, &plan, 0.0) else { return Ok(None) };
    // A block that cannot be read, or an expression that fails, is left for the other plan to report.
    let look = || -> Result<_> {
        let batches = planning_rows(&parts, &kept)?;
        Ok((has_few_groups(&parts, &batches, plan.weight)?, has_selective_side(&parts, &batches)?))
    };
    let Some((true, has_selective_side)) = within_work_limit(|| Ok(look().ok()))?.flatten() else { return Ok(None) };
    if has_selective_side && stages_filter_by_keys()? {
        return Ok(None);
    }
    Ok(starting_with_sample(&plan, request, &parts.scan, 1.0))
}

fn planning_rows(parts: &WithinKeys, kept: &NeededSample<'_>) -> Result<Vec<RowBatch>> {
    let (table, mut batches) = (&parts.scan.table, Vec::<RowBatch>::new());
    let Some(sample) = table.sample() else { return Ok(batches) };
    for block in kept.lowest_level().0 {
        if batches.iter().map(|rows| rows.count).sum::<usize>() < PLANNING_ROWS {
            let read = sample.read(table, block - table.block_count(), &parts.scan.columns, &budget::check)?;
            batches.extend(read.into_iter().map(|it| RowBatch::from(it).decoded()).collect::<Result<Vec<_>, _>>()?);
        }
    }
    Ok(batches)
}

fn has_selective_side(parts: &WithinKeys, batches: &[RowBatch]) -> Result<bool> {
    let rows_of_side = |condition: &Option<Expr>| -> Result<usize> {
        let Some(condition) = condition else { return Ok(batches.iter().map(|rows| rows.count).sum()) };
        let condition = Expression::compile(condition, &parts.scan.schema)?;
        let passing = |rows| Ok(condition.evaluate(rows)?.as_boolean_opt().map_or(0, BooleanArray::true_count));
        batches.iter().map(passing).sum()
    };
    let rows = parts.conditions.iter().map(rows_of_side).collect::<Result<Vec<_>>>()?;
    Ok(rows.iter().min().zip(rows.iter().max()).is_some_and(|(least, most)| (least + 1) * SCANS_PER_SHUFFLE < *most))
}

fn has_few_groups(parts: &WithinKeys, batches: &[RowBatch], scanned_rows: u64) -> Result<bool> {
    let grouping = Grouping::new(&parts.aggregate, true)?;
    let page = aggregate_keys(parts, &grouping, batches, None)?;
    let rows: f64 = grouping.aggregation.totals(&page).first().into_iter().flatten().sum();
    if parts.aggregate.group_expr.is_empty() {
        return Ok(true);
    }
    let quarter_of_keys = |rows: &RowBatch| -> Result<RowBatch> {
        let hashes = hash_keys(&[rows.columns[parts.key_place].clone()], rows.count)?;
        Ok(rows.filter(&hashes.into_iter().map(|hash| Some(hash <= u32::MAX / 4)).collect())?)
    };
    let quarter = batches.iter().map(quarter_of_keys).collect::<Result<Vec<_>>>()?;
    let groups = [&aggregate_keys(parts, &grouping, &quarter, None)?, &page].map(|page| page.rows().max(1) as f64);
    let times = scanned_rows as f64 / batches.iter().map(|rows| rows.count).sum::<usize>().max(1) as f64;
    Ok(rows >= ROWS_PER_GROUP_MIN as f64 * groups[1] && extrapolate(groups, times) <= GROUPS_MAX)
}
