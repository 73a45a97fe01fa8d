//! Runs one plan node on DataFusion's own executor: a window, a join of two in-memory inputs, `VALUES` or `unnest`.
//!
//! Invariant: each input is a single partition, so the output order is deterministic. The node runs on a private
//! runtime on the calling thread, so none of its work lands on the threads that serve the network.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, UInt64Array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, Result as FusionResult};
use datafusion::datasource::empty::EmptyTable;
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::functions_aggregate::average::avg_udaf;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, JoinType, LogicalPlan, TableScanBuilder, Window, WindowFunctionDefinition, cast, when,
};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;
use firstlight_compute::budget;
use futures::StreamExt;
use tokio::runtime::Runtime;

use super::batch::decode;
use super::embedded::embed_expressions;
use super::join_index::JoinIndex;
use super::sizes::{decoded_bytes, widest};
use super::sliding::without_subtraction;
use super::{Expression, RowBatch, Sink, exact_window, metered_window, work};
use crate::error::Result;
use crate::semantics::{CONFIG, window_counterpart};

/// The prefix of carried columns' names. The query's own names are in lower case, so they cannot clash.
const CARRIED: &str = "CARRIED";

pub(super) static SESSION: LazyLock<SessionState> =
    LazyLock::new(|| SessionStateBuilder::new().with_config(SessionConfig::from((**CONFIG).clone())).build());

/// The most bytes that a batch should take. DataFusion sizes batches in rows, so the row count is derived from this.
const BATCH_BYTES: usize = 16 << 20;

/// Runs the node and collects its whole output.
pub(super) fn run(plan: &LogicalPlan, inputs: Vec<RowBatch>) -> Result<RowBatch> {
    let mut batches = Vec::new();
    stream(plan, inputs, &mut |rows| {
        batches.push(rows);
        Ok(())
    })?;
    Ok(RowBatch::concat(&batches)?.expect("there is always a batch"))
}

/// Sends `sink` the node's output as it is produced, in at least one batch.
pub(super) fn stream(plan: &LogicalPlan, mut inputs: Vec<RowBatch>, sink: Sink<'_>) -> Result<()> {
    let is_window = matches!(plan, LogicalPlan::Window(_));
    // Number the rows, for `with_stable_sort` to break ties by. The column is removed again in `pass_on`.
    for rows in inputs.iter_mut().filter(|_| is_window) {
        rows.carried.push(Arc::new(UInt64Array::from_iter_values(0..rows.count as u64)));
    }
    if let LogicalPlan::Join(join) = plan {
        drop_repeated_keys(join, &mut inputs)?;
    }
    let widths = Vec::from_iter(inputs.iter().flat_map(|rows| &rows.columns).map(|column| widest(column)));
    let (row_bytes, step_bytes) = (widths.iter().sum::<usize>(), unnested_bytes(plan, &widths, &inputs));
    let batch_rows = (BATCH_BYTES / row_bytes.max(1)).clamp(1, SESSION.config().batch_size());
    let context =
        TaskContext::from(&*SESSION).with_session_config(SESSION.config().clone().with_batch_size(batch_rows));

    let delegated = Delegated::new(plan, inputs)?;
    let physical = if is_window { with_stable_sort(delegated.physical.clone())? } else { delegated.physical.clone() };
    let mut pass_on = |batch: RecordBatch| {
        let mut rows = delegated.rows_of(batch.columns(), batch.num_rows())?;
        rows.carried.truncate(rows.carried.len() - usize::from(is_window));
        sink(rows)
    };
    let (runtime, mut is_empty) = (runtime()?, true);
    let mut output = runtime.block_on(async { execute_stream(physical, Arc::new(context)) })?;
    loop {
        budget::reserve(step_bytes)?;
        let Some(batch) = runtime.block_on(output.next()).transpose()? else { break };
        work::spend(|| batch.num_rows())?;
        is_empty = false;
        pass_on(batch)?;
    }
    if is_empty { pass_on(RecordBatch::new_empty(output.schema())) } else { Ok(()) }
}

/// Deduplicates the keys on the lookup side of a semi, anti or mark join. DataFusion would visit every pair of rows
/// with equal keys, and without a join filter there is no point at which that could be interrupted.
fn drop_repeated_keys(join: &Join, inputs: &mut [RowBatch]) -> Result<()> {
    let (side, schema) = match join.join_type {
        _ if join.filter.is_some() || join.on.is_empty() => return Ok(()),
        JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => (1, join.right.schema()),
        JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => (0, join.left.schema()),
        JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => return Ok(()),
    };
    let rows = &mut inputs[side];
    let key =
        |(left, right): &(Expr, Expr)| Ok(decode(&Expression::compile([left, right][side], schema)?.evaluate(rows)?)?);
    let keys = join.on.iter().map(key).collect::<Result<Vec<_>>>()?;
    // NULL counts as a key, since `NOT IN` must know of it.
    *rows = rows.take(&JoinIndex::new(&keys, rows.count, true)?.first_rows())?;
    Ok(())
}

/// The memory that one step of `unnest` may take. It copies a row once for each list item, whatever the batch size.
/// `widths` has each input column's largest value, in bytes.
fn unnested_bytes(plan: &LogicalPlan, widths: &[usize], inputs: &[RowBatch]) -> usize {
    const LEAST_ITEM_BYTES: usize = 4;
    let LogicalPlan::Unnest(unnest) = plan else { return 0 };
    let is_list = |place: &usize| unnest.list_type_columns.iter().any(|(list, _)| list == place);
    let (lists, copied): (Vec<_>, Vec<_>) = (0..widths.len()).partition(is_list);
    // Lists of lists are unnested for all the rows at once.
    let is_nested = unnest.list_type_columns.iter().any(|(_, list)| list.depth > 1);
    let step_bytes = |place: usize| match inputs {
        [rows] if is_nested => decoded_bytes(&rows.columns[place]),
        _ => widths[place],
    };
    let items = lists.iter().map(|&place| step_bytes(place) / LEAST_ITEM_BYTES).max().unwrap_or(0);
    items.saturating_mul(copied.iter().map(|&place| widths[place]).sum())
}

pub(super) fn runtime() -> FusionResult<Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().build()?)
}

/// DataFusion's physical plan for one node over in-memory inputs.
pub(super) struct Delegated {
    pub physical: Arc<dyn ExecutionPlan>,
    /// The schema that the physical plan produces, including the carried columns.
    given: DFSchemaRef,
    /// The node's schema in the query's logical plan.
    planned: DFSchemaRef,
}

impl Delegated {
    pub(super) fn new(plan: &LogicalPlan, inputs: Vec<RowBatch>) -> Result<Delegated> {
        let leaves = plan.inputs().into_iter().zip(inputs).map(|(input, rows)| leaf(input.schema(), rows));
        let leaves = leaves.collect::<Result<Vec<_>>>()?;
        let node = match (plan, &leaves[..]) {
            (_, []) => plan.clone(),
            (LogicalPlan::Window(window), [input]) => {
                let functions = window.window_expr.iter().map(|function| with_counterpart(function, input.schema()));
                LogicalPlan::Window(Window::try_new(functions.collect::<FusionResult<_>>()?, Arc::new(input.clone()))?)
            }
            (LogicalPlan::Unnest(_), _) => plan.with_new_exprs(Vec::new(), leaves)?,
            _ => plan.with_new_exprs(plan.expressions(), leaves)?,
        };
        let node = embed_expressions(node)?;
        let physical = runtime()?.block_on(DefaultPhysicalPlanner::default().create_physical_plan(&node, &*SESSION))?;
        Ok(Delegated { physical, given: node.schema().clone(), planned: plan.schema().clone() })
    }

    /// Converts the physical plan's output to the logical plan's types, and separates the carried columns.
    pub(super) fn rows_of(&self, columns: &[ArrayRef], count: usize) -> Result<RowBatch> {
        let (mut rows, strictly) =
            (RowBatch::new(Vec::new(), count), CastOptions { safe: false, ..Default::default() });
        for (field, column) in self.given.fields().iter().zip(columns) {
            if field.name().starts_with(CARRIED) {
                rows.carried.push(column.clone());
            } else {
                let planned = self.planned.field(rows.columns.len()).data_type();
                // Lengths of time are summed as decimals, which Arrow casts back only by way of integers.
                let column = match column.data_type().is_decimal() && planned.is_temporal() {
                    true => &cast_with_options(column, &DataType::Int64, &strictly)?,
                    false => column,
                };
                rows.columns.push(cast_with_options(column, planned, &strictly)?);
            }
        }
        Ok(rows)
    }
}

/// Makes a window's sort stable, by adding the row number as its last key. Otherwise the order of peers within one
/// `PARTITION BY` group would depend on which other groups were sorted with it.
fn with_stable_sort(plan: Arc<dyn ExecutionPlan>) -> FusionResult<Arc<dyn ExecutionPlan>> {
    let stable = plan.transform_up(|node| {
        let Some(sort) = node.downcast_ref::<SortExec>() else { return Ok(Transformed::no(node)) };
        let (mut keys, schema) = (sort.expr().clone(), sort.input().schema());
        let last = schema.fields().len() - 1;
        keys.push(PhysicalSortExpr::new_default(Arc::new(Column::new(schema.field(last).name(), last))));
        Ok(Transformed::yes(Arc::new(SortExec::new(keys, sort.input().clone())) as Arc<dyn ExecutionPlan>))
    });
    Ok(stable?.data)
}

/// An in-memory scan of `rows` under the names of `schema`, with the carried columns last.
fn leaf(schema: &DFSchema, rows: RowBatch) -> Result<LogicalPlan> {
    let visible =
        schema.iter().map(|(table, field)| (table.cloned(), Arc::new(Field::clone(field).with_nullable(true))));
    let carried = rows.carried.iter().enumerate();
    let carried = carried
        .map(|(n, column)| (None, Arc::new(Field::new(format!("{CARRIED}{n}"), column.data_type().clone(), true))));
    let schema = DFSchema::new_with_metadata(visible.chain(carried).collect(), schema.metadata().clone())?;

    let options = RecordBatchOptions::new().with_row_count(Some(rows.count));
    let batch =
        RecordBatch::try_new_with_options(schema.inner().clone(), [rows.columns, rows.carried].concat(), &options)?;
    let table = Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?);
    // Two columns may differ only in their qualifiers, which the builder would refuse. So build the scan of an empty
    // table, and then swap in the real source and schema.
    let nameless = Arc::new(EmptyTable::new(Arc::new(Schema::empty())));
    let mut scan = TableScanBuilder::new("input", provider_as_source(nameless)).build()?;
    scan.source = provider_as_source(table);
    scan.projected_schema = Arc::new(schema);
    Ok(LogicalPlan::TableScan(scan))
}

/// Prepares a window function for DataFusion: swaps in an implementation of an aggregate that we only declare, makes
/// that safe for a sliding frame, and adds budget checks.
fn with_counterpart(function: &Expr, input: &DFSchema) -> FusionResult<Expr> {
    let Expr::WindowFunction(mut call) = function.clone().unalias_nested().data else { return Ok(function.clone()) };
    // DataFusion keeps these as running means, which an infinity turns into NaN.
    if let ("regr_avgx", [other, value]) | ("regr_avgy", [value, other]) = (call.fun.name(), &call.params.args[..])
        && !call.params.distinct
    {
        call.params.args = vec![when(other.clone().is_not_null(), cast(value.clone(), DataType::Float64)).end()?];
        call.fun = WindowFunctionDefinition::AggregateUDF(avg_udaf());
    }
    if let (WindowFunctionDefinition::AggregateUDF(ours), Some(argument)) = (&call.fun, call.params.args.first_mut())
        && let given = argument.get_type(input)?
        && let Some((theirs, wanted)) = exact_window::implementation(ours.name(), &given, call.params.distinct)
            .or_else(|| window_counterpart(ours.name(), given.clone()))
    {
        if wanted.is_decimal() && given.is_temporal() {
            *argument = cast(argument.clone(), DataType::Int64);
        }
        *argument = cast(argument.clone(), wanted);
        call.fun = WindowFunctionDefinition::AggregateUDF(theirs);
    }
    if let (WindowFunctionDefinition::AggregateUDF(aggregate), Some(argument), false) =
        (&mut call.fun, call.params.args.first(), call.params.distinct)
    {
        *aggregate = without_subtraction(aggregate.clone(), &argument.get_type(input)?);
    }
    metered_window::meter(&mut call, input)?;
    Ok(Expr::WindowFunction(call).alias(function.schema_name().to_string()))
}
