//! Evaluates a plan on one node: broadcast tables, scalar subqueries, and the coordinator's operators.
//!
//! Invariant: all of this happens in one node's memory, so what it collects is bounded by [`MAX_BYTES`].

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::new_null_array;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DataFusionError, JoinType, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan, Window};
use firstlight_compute::aggregate::hash_keys;
use firstlight_compute::{HashRange, Page, budget};

use super::cardinality::Cardinality;
use super::in_memory::{rows_in, scan_of};
use super::limits::MAX_BYTES;
use super::order::is_in_hash_order;
use super::range_index::Inequalities;
use super::scan_filter::ScanFilter;
use super::window::months;
use super::{
    BlockScan, Expression, Grouping, Morsel, Operator, Order, Pipeline, RowBatch, RowLimit, ScanPath, SharedInput,
    Sink, WindowKernels, delegate, keys_of, repeats, shared_partition_keys, with_inputs,
};
use crate::error::{Error, Result};

/// Rows that are already in memory are passed on in morsels of this many.
const ROWS_IN_A_MORSEL: usize = 1 << 16;

/// An aggregate merges its state once it has the pages of this many more morsels, in ranges of about so many groups.
const MORSELS_IN_A_MERGE: usize = 32;
const GROUPS_IN_A_MERGE: usize = 1 << 15;

/// The most parts into which a window's input is divided.
const WINDOW_PARTS_MAX: usize = 32;

/// A build side is worth filtering from so many rows, and so many for each row that probes it.
const BUILD_ROWS_MIN: f64 = 256.0;
const BUILD_ROWS_PER_PROBE_ROW: f64 = 4.0;

type Morsels = Box<dyn Iterator<Item = Morsel<'static>> + Send>;

/// Evaluates `plan`, and returns all its rows, decoded. The node's other threads help, if they are free.
pub(crate) fn evaluate(plan: &LogicalPlan) -> Result<RowBatch> {
    let batches = all_batches(&without_repeats([plan])?[0])?;
    Ok(RowBatch::concat(&batches)?.unwrap_or_else(|| RowBatch::empty(plan.schema())))
}

/// Evaluates the [`repeats`] in some `plans`, which are all about to be evaluated, and returns what is left of each.
pub(crate) fn without_repeats<'a>(plans: impl IntoIterator<Item = &'a LogicalPlan>) -> Result<Vec<LogicalPlan>> {
    repeats::evaluated_once(plans.into_iter().cloned().collect(), evaluate)
}

fn all_batches(plan: &LogicalPlan) -> Result<Vec<RowBatch>> {
    let held_bytes = AtomicUsize::new(0);
    Ok(budget::in_parallel(morsels(plan)?, move |morsel| batches_of(morsel, &held_bytes))?.concat())
}

/// Collects the batches from `produce` into one, failing if they exceed [`MAX_BYTES`].
pub(crate) fn collect(schema: &DFSchema, produce: impl FnOnce(Sink<'_>) -> Result<()>) -> Result<RowBatch> {
    Ok(RowBatch::concat(&batches_of(produce, &AtomicUsize::new(0))?)?.unwrap_or_else(|| RowBatch::empty(schema)))
}

fn batches_of(produce: impl FnOnce(Sink<'_>) -> Result<()>, held_bytes: &AtomicUsize) -> Result<Vec<RowBatch>> {
    let mut batches = Vec::new();
    produce(&mut |rows| {
        let rows = rows.decoded()?;
        let bytes = rows.copied_bytes();
        batches.push(rows);
        if held_bytes.fetch_add(bytes, Relaxed) + bytes > MAX_BYTES {
            return Err(Error::refusal(format!(
                "A table or subquery that must be held whole takes over {} GiB; filter or aggregate it first",
                MAX_BYTES >> 30
            )));
        }
        Ok(())
    })?;
    Ok(batches)
}

/// Sends `sink` the rows of `plan`. Row-wise operators are pipelined, so their input is never held whole.
pub(crate) fn stream(plan: &LogicalPlan, sink: Sink<'_>) -> Result<()> {
    morsels(plan)?.try_for_each(|morsel| morsel(sink))
}

/// Evaluates all of `plan` but its last pipeline, which is left to the morsels.
fn morsels(plan: &LogicalPlan) -> Result<Morsels> {
    let (mut operators, mut source) = (Vec::new(), plan.clone());
    while let Some(operator) = pipelined(&source).map(with_smaller_build_side).transpose()? {
        source = operator.input().clone();
        operators.insert(0, operator);
    }
    let source = &source;
    let all_columns = vec![true; plan.schema().fields().len()];
    let Some(path) = ScanPath::from_scan(source, operators.clone()) else {
        return Ok(through(Pipeline::feeding(&operators, all_columns)?, morsels_of_source(source)?));
    };
    let pipeline = Pipeline::feeding(ScanFilter::operators_after(&path), all_columns)?;
    let scan = Arc::new(BlockScan::new(&path, &pipeline.inputs, pipeline.key_filters(Vec::new()))?);
    let blocks = scan.reading_ahead(path.blocks_to_read(), &path.columns).map(move |block| -> Morsel<'static> {
        let scan = scan.clone();
        Box::new(move |sink| scan.read(block, sink))
    });
    Ok(through(pipeline, Box::new(blocks)))
}

/// `node` as a row-wise operator, if it is one. A join is probed by its larger side, where it can be by either. One with no
/// keys is left to DataFusion, which sizes its batches of pairs by their bytes, unless it is a large one by ranges.
pub(crate) fn pipelined(node: &LogicalPlan) -> Option<Operator> {
    if matches!(node, LogicalPlan::Join(join) if join.on.is_empty() && !is_large_and_by_ranges(join)) {
        return None;
    }
    let sides = (0..node.inputs().len().min(2)).map(|side| Operator { plan: node.clone(), side });
    let rows = |operator: &Operator| Cardinality::of(operator.input()).rows;
    sides.filter(Operator::is_row_wise).reduce(|left, right| if rows(&right) > rows(&left) { right } else { left })
}

fn is_large_and_by_ranges(join: &Join) -> bool {
    const PAIRS_MIN: f64 = 4e6;
    Inequalities::of(join, 0).is_some_and(|it| it.are_two())
        && Cardinality::of(&join.left).rows * Cardinality::of(&join.right).rows >= PAIRS_MIN
}

/// An outer, semi or anti join cannot choose which side it builds. If that is much the larger, the probe side is evaluated
/// first, and only the rows that have one of its keys are built.
fn with_smaller_build_side(operator: Operator) -> Result<Operator> {
    let (LogicalPlan::Join(join), side) = (&operator.plan, operator.side) else { return Ok(operator) };
    let (probe, build) = (operator.input(), [&join.right, &join.left][side]);
    let least_rows = || (BUILD_ROWS_PER_PROBE_ROW * Cardinality::of(probe).rows).max(BUILD_ROWS_MIN);
    if join.join_type == JoinType::Inner
        || join.null_aware
        || rows_in(build).is_some()
        || Cardinality::of(build).rows < least_rows()
    {
        return Ok(operator);
    }
    let probe = scan_of(evaluate(probe)?, probe.schema())?;
    let matched = LogicalPlan::Join(Join {
        left: build.clone(),
        right: Arc::new(probe.clone()),
        on: keys_of(join, 1 - side).cloned().zip(keys_of(join, side).cloned()).collect(),
        filter: None,
        join_type: JoinType::LeftSemi,
        schema: build.schema().clone(),
        ..join.clone()
    });
    let mut inputs = vec![probe, matched];
    inputs.rotate_left(side);
    Ok(Operator { plan: with_inputs(operator.plan, inputs)?, side })
}

fn through(pipeline: Pipeline, morsels: Morsels) -> Morsels {
    let pipeline = Arc::new(pipeline);
    Box::new(morsels.map(move |morsel| -> Morsel<'static> {
        let pipeline = pipeline.clone();
        Box::new(move |sink| morsel(&mut |rows| pipeline.run(rows, sink)))
    }))
}

/// The output of a node that is neither row-wise nor a table's scan.
fn morsels_of_source(source: &LogicalPlan) -> Result<Morsels> {
    let inputs = Vec::from_iter(source.inputs().into_iter().cloned()).into_iter();
    let evaluated = || budget::in_parallel(inputs.clone(), |input| evaluate(&input));
    let batches = match source {
        _ if let Some(rows) = rows_in(source) => vec![rows.clone()],
        LogicalPlan::Union(_) => {
            let branches = budget::in_parallel(inputs, |branch| morsels(&branch))?;
            let none: Morsels = Box::new(std::iter::empty());
            // Unlike `flatten`, `chain` knows its length, by which helpers are called.
            return Ok(branches.into_iter().fold(none, |all, branch| Box::new(all.chain(branch))));
        }
        LogicalPlan::Aggregate(node) => aggregate(node)?,
        LogicalPlan::Window(node) => return window(node),
        LogicalPlan::Join(_) => {
            let (join, sides) = (source.clone(), evaluated()?);
            let morsel: Morsel<'static> = Box::new(move |sink| delegate::stream(&join, sides, sink));
            return Ok(Box::new(std::iter::once(morsel)));
        }
        _ => vec![apply(source, evaluated()?)?],
    };
    let pieces = batches.iter().flat_map(|rows| {
        (0..rows.count).step_by(ROWS_IN_A_MORSEL).map(move |start| rows.slice(start, ROWS_IN_A_MORSEL))
    });
    Ok(Box::new(Vec::from_iter(pieces).into_iter().map(|rows| -> Morsel<'static> { Box::new(|sink| sink(rows)) })))
}

/// A window's output. Its input is divided by the hashes of its `PARTITION BY`, so that each morsel sorts only a part.
fn window(node: &Window) -> Result<Morsels> {
    let keys = shared_partition_keys(node).into_iter().map(|key| Expression::compile(&key, node.input.schema()));
    let (keys, batches) = (keys.collect::<Result<Vec<_>, _>>()?, all_batches(&node.input)?);
    let rows = if keys.is_empty() { 0 } else { batches.iter().map(|rows| rows.count).sum() };
    let count = (rows / ROWS_IN_A_MORSEL).clamp(1, WINDOW_PARTS_MAX);
    let divided = budget::in_parallel(batches.into_iter(), move |rows| -> Result<Vec<RowBatch>> {
        if count == 1 {
            return Ok(vec![rows]);
        }
        let keys = keys.iter().map(|key| key.evaluate(&rows)).collect::<Result<Vec<_>, _>>()?;
        let mut members = vec![Vec::new(); count];
        hash_keys(&keys, rows.count)?
            .into_iter()
            .zip(0..)
            .for_each(|(hash, row)| members[hash as usize % count].push(row));
        members.into_iter().map(|members: Vec<u32>| Ok(rows.take(&members.into())?)).collect()
    })?;
    let mut parts = vec![Vec::new(); count];
    divided.into_iter().for_each(|pieces| parts.iter_mut().zip(pieces).for_each(|(part, piece)| part.push(piece)));
    let node = LogicalPlan::Window(node.clone());
    Ok(Box::new(parts.into_iter().map(move |part| -> Morsel<'static> {
        let node = node.clone();
        Box::new(move |sink| RowBatch::concat(&part)?.map_or(Ok(()), |rows| sink(apply(&node, vec![rows])?)))
    })))
}

/// An aggregate's groups, in the order of their hashes.
fn aggregate(node: &Aggregate) -> Result<Vec<RowBatch>> {
    let (grouping, mut morsels, mut state) = (Arc::new(Grouping::new(node, false)?), morsels(&node.input)?, Vec::new());
    while let some = Vec::from_iter(morsels.by_ref().take(MORSELS_IN_A_MERGE))
        && !some.is_empty()
    {
        let [for_morsels, for_merges] = [grouping.clone(), grouping.clone()];
        let added = budget::in_parallel(some.into_iter(), move |morsel| {
            let mut pages = Vec::new();
            morsel(&mut |rows| for_morsels.fold(&mut pages, &rows)).map(|()| pages)
        })?;
        let pages: Vec<Page> = state.into_iter().chain(added.into_iter().flatten()).collect();
        let ranges = pages.iter().map(Page::rows).sum::<usize>().div_ceil(GROUPS_IN_A_MERGE) as u32;
        state = budget::in_parallel(0..ranges, move |range| {
            let pages = pages.iter().map(|page| page.within(HashRange::of(range, ranges)));
            budget::check()?;
            for_merges.aggregation.combine(&Vec::from_iter(pages.filter(|page| page.rows() > 0)))
        })?;
    }
    if state.is_empty() {
        return Ok(vec![grouping.finalize(&[])?]);
    }
    budget::in_parallel(state.into_iter(), move |page| grouping.evaluate(&page))
}

/// Runs one node on inputs that are already in memory.
pub(crate) fn apply(plan: &LogicalPlan, inputs: Vec<RowBatch>) -> Result<RowBatch> {
    match (plan, &inputs[..]) {
        (LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_), [input]) => {
            let pipeline = Pipeline::new(&[Operator { plan: plan.clone(), side: 0 }])?;
            collect(plan.schema(), |sink| pipeline.run(input.clone(), sink))
        }
        (LogicalPlan::Aggregate(node), [input]) => {
            let grouping = Grouping::new(node, false)?;
            grouping.finalize(&[grouping.page_of(input)?])
        }
        (LogicalPlan::Sort(sort), [input]) => {
            let order = if is_in_hash_order(&sort.input) { Order::canonical } else { Order::new };
            order(&sort.expr, plan.schema())?.first(input, RowLimit::of(plan)?.fetch)
        }
        (LogicalPlan::Limit(limit), [input]) if is_in_hash_order(&limit.input) => {
            let slice = RowLimit::of(plan)?;
            Ok(Order::canonical(&[], plan.schema())?.first(input, slice.end())?.slice(slice.skip, slice.fetch))
        }
        (LogicalPlan::Limit(_), [input]) => RowLimit::of(plan).map(|slice| input.slice(slice.skip, slice.fetch)),
        (_, [input]) if let Some(shared) = SharedInput::of(plan) => {
            evaluate(&shared.body_over(&scan_of(input.clone(), shared.input.schema())?)?)
        }
        (_, [input]) if let Some(window) = WindowKernels::of(plan) => {
            window.run(input, Order::of_peers(plan)?.as_ref())
        }
        (LogicalPlan::Window(window), [input]) => {
            let rows = Order::of_peers(plan)?.map_or(Ok(input.clone()), |peers| peers.first(input, usize::MAX))?;
            if months::are_in(plan) { months::run(window, &rows) } else { delegate::run(plan, vec![rows]) }
        }
        (LogicalPlan::Union(_), _) => {
            // One branch may carry intervals. The rows of the others get NULLs in their place.
            let carried = inputs.iter().map(|it| &it.carried).max_by_key(|it| it.len()).cloned().unwrap_or_default();
            let padded = |mut rows: RowBatch| {
                let lacking = &carried[rows.carried.len()..];
                rows.carried.extend(lacking.iter().map(|column| new_null_array(column.data_type(), rows.count)));
                rows
            };
            collect(plan.schema(), |sink| inputs.into_iter().map(padded).try_for_each(sink))
        }
        _ => delegate::run(plan, inputs),
    }
}

/// Replaces each scalar subquery by its value. DataFusion has already turned the correlated ones into joins.
pub(crate) fn evaluate_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    let value_of = |subquery: &LogicalPlan| {
        let rows = evaluate(subquery)?;
        match rows.count {
            0 => Ok(ScalarValue::try_from(rows.columns[0].data_type())?),
            1 => Ok(ScalarValue::try_from_array(&rows.columns[0], 0)?),
            _ => Err(Error::refusal("A subquery that is used as a value gave more than one row")),
        }
    };
    let substitute = |expr| match expr {
        Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => value_of(&inner.subquery)
            .map(|value| Transformed::yes(Expr::Literal(value, None)))
            .map_err(DataFusionError::from),
        Expr::ScalarSubquery(_) => {
            let why = "This subquery cannot be correlated: make it one aggregate, with the correlation in its WHERE, or use a join";
            Err(Error::refusal(why).into())
        }
        other => Ok(Transformed::no(other)),
    };
    let evaluated = plan.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(substitute)?.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(evaluated?.data)
}
