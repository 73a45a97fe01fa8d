//! Evaluates a plan on one node: broadcast tables, scalar subqueries, and the coordinator's operators.
//!
//! Invariant: all of this happens in one node's memory, so what it collects is bounded by [`MAX_BYTES`].

use std::any::Any;
use std::sync::Arc;

use arrow::array::new_null_array;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, DataFusionError, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableScanBuilder, TableSource};

use super::limits::MAX_BYTES;
use super::{Grouping, Operator, Order, Pipeline, RowBatch, RowLimit, ScanPath, SharedInput, Sink, delegate};
use crate::error::{Error, Result};

/// A table source that holds decoded rows.
pub(crate) struct InMemoryRows(pub RowBatch);

impl TableSource for InMemoryRows {
    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::empty())
    }
}

/// A plan that gives these decoded `rows`, without what they carry.
pub(crate) fn scan_of(rows: RowBatch, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let source = Arc::new(InMemoryRows(RowBatch::new(rows.columns, rows.count)));
    let scan = TableScanBuilder::new("rows", source).build()?;
    Ok(LogicalPlan::TableScan(TableScan { projected_schema: schema.clone(), ..scan }))
}

/// Evaluates `plan`, and returns all its rows, decoded.
pub(crate) fn evaluate(plan: &LogicalPlan) -> Result<RowBatch> {
    collect(plan.schema(), |sink| stream(plan, sink))
}

/// Collects the batches from `produce` into one, failing if they exceed [`MAX_BYTES`].
pub(crate) fn collect(schema: &DFSchema, produce: impl FnOnce(Sink<'_>) -> Result<()>) -> Result<RowBatch> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    produce(&mut |rows| {
        let rows = rows.decoded()?;
        bytes += rows.bytes();
        batches.push(rows);
        if bytes > MAX_BYTES {
            return Err(Error::refusal(format!(
                "A table or subquery that must be held whole takes over {} GiB; filter or aggregate it first",
                MAX_BYTES >> 30
            )));
        }
        Ok(())
    })?;
    Ok(RowBatch::concat(&batches)?.unwrap_or_else(|| RowBatch::empty(schema)))
}

/// Sends `sink` the rows of `plan`. Filters and projections are pipelined, so their input is never held whole.
pub(crate) fn stream(plan: &LogicalPlan, sink: Sink<'_>) -> Result<()> {
    let mut operators = Vec::new();
    let mut source = plan;
    while let operator = (Operator { plan: source.clone(), side: 0 })
        && operator.is_row_wise()
        // Joins go to DataFusion, which picks the smaller side to build on. That is not known here.
        && !matches!(source, LogicalPlan::Join(_))
    {
        operators.insert(0, operator);
        source = source.inputs()[0];
    }
    let pipeline = Pipeline::new(&operators)?;
    let sink: Sink<'_> = &mut |rows| pipeline.run(rows, sink);

    if let Some(path) = ScanPath::from_scan(source, operators) {
        let read =
            |block| path.table.read(block, &path.columns)?.batches.into_iter().try_for_each(|batch| sink(batch.into()));
        return path.table.reading_ahead(path.blocks_to_read(), &path.columns).try_for_each(read);
    }
    match source {
        LogicalPlan::TableScan(scan) if let Some(InMemoryRows(rows)) = (&*scan.source as &dyn Any).downcast_ref() => {
            sink(rows.clone())
        }
        LogicalPlan::Union(union) => union.inputs.iter().try_for_each(|input| stream(input, sink)),
        LogicalPlan::Aggregate(node) => {
            let (grouping, mut pages) = (Grouping::new(node, false)?, Vec::new());
            stream(&node.input, &mut |rows| grouping.fold(&mut pages, &rows))?;
            sink(grouping.finalize(&pages)?)
        }
        LogicalPlan::Join(_) => {
            delegate::stream(source, source.inputs().into_iter().map(evaluate).collect::<Result<_>>()?, sink)
        }
        _ => sink(apply(source, source.inputs().into_iter().map(evaluate).collect::<Result<_>>()?)?),
    }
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
            Order::new(&sort.expr, plan.schema())?.first(input, RowLimit::of(plan)?.fetch)
        }
        (LogicalPlan::Limit(_), [input]) => RowLimit::of(plan).map(|slice| input.slice(slice.skip, slice.fetch)),
        (_, [input]) if let Some(shared) = SharedInput::of(plan) => {
            evaluate(&shared.body_over(&scan_of(input.clone(), shared.input.schema())?)?)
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
