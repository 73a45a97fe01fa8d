//! Window functions over more rows than fit in memory, however many of them share a `PARTITION BY` key.
//!
//! Invariant: rows come in the order in which [`delegate`] would sort them, and a window partition's values depend on
//! no other partition, nor on batch boundaries.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::SortColumn;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, ScalarValue};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Accumulator, Expr, LogicalPlan};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, WindowExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary};
use firstlight_compute::budget;
use firstlight_compute::runs::RunStore;
use futures::StreamExt;

use super::aggregates::ROWS_IN_AN_UPDATE;
use super::months;
use crate::error::Result;
use crate::operators::delegate::{Delegated, SESSION};
use crate::operators::sizes::take;
use crate::operators::sorter::{Keys, Sorter, encode};
use crate::operators::{Order, RowBatch, Sink, delegate};

/// A window operator that does not need a whole partition in memory.
pub(crate) struct StreamedWindow {
    delegated: Delegated,
    window: Arc<dyn ExecutionPlan>,
    sort: SortExec,
}

impl StreamedWindow {
    /// Prepares for rows with the columns of `sample`. Returns `None` if a function needs its whole partition at once,
    /// other than for a plain total.
    pub(crate) fn new(plan: &LogicalPlan, sample: &RowBatch) -> Result<Option<StreamedWindow>> {
        if months::are_in(plan) {
            return Ok(None);
        }
        let (delegated, mut found) = (Delegated::new(plan, vec![sample.slice(0, 0)])?, None);
        let is_filtered = |expr: &Expr| Ok(matches!(expr, Expr::WindowFunction(call) if call.params.filter.is_some()));
        let has_filter = plan.expressions().iter().any(|expr| expr.exists(is_filtered).unwrap_or(true));
        delegated.physical.apply(|node| {
            let can_stream = node.downcast_ref::<BoundedWindowAggExec>().is_some()
                || node.downcast_ref::<WindowAggExec>().is_some_and(|it| !has_filter && are_totals(it.window_expr()));
            if can_stream && let Some(sort) = node.children()[0].downcast_ref::<SortExec>() {
                found = Some((node.clone(), sort.clone()));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(found.map(|(window, sort)| StreamedWindow { delegated, window, sort }))
    }

    /// The sorter for this operator's input. Ties are broken by `canonical`.
    pub(crate) fn sorter(&self, canonical: Order, store: &RunStore) -> Sorter {
        let (sort, schema) = (self.sort.expr().clone(), self.sort.schema());
        let keys = move |rows: &RowBatch| {
            let batch = batch_of(&schema, rows)?;
            let keys = sort.iter().map(|key| key.evaluate_to_sort_column(&batch)).collect::<Result<_, _>>()?;
            Ok([keys, canonical.keys(rows)?].concat())
        };
        Sorter::new(Arc::new(keys), store)
    }

    pub(crate) fn run(&self, sorted: Sorter, sink: Sink<'_>) -> Result<()> {
        if let Some(totals) = self.window.downcast_ref::<WindowAggExec>() {
            return self.add_totals(totals.window_expr(), &sorted, sink);
        }
        // DataFusion's bounded window operator streams already. Only its in-memory sort needs replacing.
        let (schema, order) = (self.sort.schema(), [self.sort.expr().clone()]);
        let input = Arc::new(SortedInput { schema: schema.clone(), sorted });
        let input = StreamingTableExec::try_new(schema, vec![input], None, order, false, None)?;
        let window = replace_children_if_necessary(self.window.clone(), vec![Arc::new(input)])?;
        let (runtime, mut output) = (delegate::runtime()?, window.execute(0, SESSION.task_ctx())?);
        while let Some(batch) = runtime.block_on(output.next()).transpose()? {
            sink(self.delegated.rows_of(batch.columns(), batch.num_rows())?)?;
        }
        Ok(())
    }

    /// Appends each partition's totals to its rows, with two cursors over the sorted input. The leader aggregates
    /// partitions, and the follower outputs the rows whose totals are known.
    fn add_totals(&self, functions: &[Arc<dyn WindowExpr>], sorted: &Sorter, sink: Sink<'_>) -> Result<()> {
        let (schema, partition_by) = (self.sort.schema(), functions[0].partition_by().to_vec());
        let keys: Keys = Arc::new(move |rows| {
            let batch = batch_of(&schema, rows)?;
            let values = partition_by.iter().map(|key| key.evaluate(&batch)?.into_array(rows.count));
            values.map(|values| Ok(SortColumn { values: values?, options: None })).collect()
        });
        let mut totals = Totals { functions, schema: self.sort.schema(), open: None, known: VecDeque::new(), rows: 0 };
        let (mut leader, mut converter, mut last_key) = (sorted.read(), None, Vec::new());
        for rows in sorted.read() {
            let rows = rows?;
            while totals.rows < rows.count {
                let Some(ahead) = leader.next().transpose()? else {
                    totals.close()?;
                    break;
                };
                budget::check()?;
                let (keys, mut start) = (encode(&keys, &mut converter, &ahead)?, 0);
                for (row, key) in keys.iter().enumerate() {
                    if key.data() != last_key {
                        totals.add(ahead.slice(start, row - start))?;
                        totals.close()?;
                        start = row;
                        last_key = key.data().to_vec();
                    }
                }
                totals.add(ahead.slice(start, usize::MAX))?;
            }
            let columns = [batch_of(&totals.schema, &rows)?.columns(), &totals.take(rows.count)?].concat();
            sink(self.delegated.rows_of(&columns, rows.count)?)?;
        }
        Ok(())
    }
}

/// Whether every function is an aggregate of its whole partition, with the same `PARTITION BY`.
fn are_totals(functions: &[Arc<dyn WindowExpr>]) -> bool {
    functions.iter().all(|function| {
        let frame = function.get_window_frame();
        function.as_any().is::<PlainAggregateWindowExpr>()
            && frame.start_bound.is_unbounded()
            && frame.end_bound.is_unbounded()
            && !function.partition_by().is_empty()
            && function.partition_by() == functions[0].partition_by()
    })
}

fn batch_of(schema: &SchemaRef, rows: &RowBatch) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new(schema.clone(), [&rows.columns[..], &rows.carried].concat())?)
}

struct Totals<'a> {
    functions: &'a [Arc<dyn WindowExpr>],
    schema: SchemaRef,
    open: Option<OpenPartition>,
    /// For each finished partition, how many of its rows have yet to be output, and its totals.
    known: VecDeque<(usize, Vec<ScalarValue>)>,
    /// The sum of the row counts in `known`.
    rows: usize,
}

struct OpenPartition {
    accumulators: Vec<Box<dyn Accumulator>>,
    unadded: Vec<RowBatch>,
    rows: usize,
}

impl Totals<'_> {
    fn add(&mut self, mut rows: RowBatch) -> Result<()> {
        while rows.count > 0 {
            let open = match &mut self.open {
                Some(open) => open,
                None => self.open.insert(OpenPartition::new(self.functions)?),
            };
            let part = rows.slice(0, ROWS_IN_AN_UPDATE - open.rows % ROWS_IN_AN_UPDATE);
            rows = rows.slice(part.count, usize::MAX);
            open.rows += part.count;
            open.unadded.push(part);
            if open.rows.is_multiple_of(ROWS_IN_AN_UPDATE) {
                open.update(self.functions, &self.schema)?;
            }
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        let Some(mut open) = self.open.take() else { return Ok(()) };
        open.update(self.functions, &self.schema)?;
        let values = open.accumulators.iter_mut().map(|it| it.evaluate()).collect::<Result<_, _>>()?;
        self.known.push_back((open.rows, values));
        self.rows += open.rows;
        Ok(())
    }

    /// The totals for the next `count` rows, as one column for each function.
    fn take(&mut self, count: usize) -> Result<Vec<ArrayRef>> {
        let (mut owners, mut partitions) = (Vec::with_capacity(count), Vec::new());
        while let Some((rows, values)) = self.known.front_mut().filter(|_| owners.len() < count) {
            let taken = (count - owners.len()).min(*rows);
            owners.resize(owners.len() + taken, partitions.len() as u32);
            partitions.push(values.clone());
            *rows -= taken;
            self.known.pop_front_if(|(rows, _)| *rows == 0);
        }
        self.rows -= count;
        let owners = UInt32Array::from(owners);
        let column = |function: usize| {
            let values = ScalarValue::iter_to_array(partitions.iter().map(|values| values[function].clone()))?;
            Ok(take(&values, &owners)?)
        };
        (0..self.functions.len()).map(column).collect()
    }
}

impl OpenPartition {
    fn new(functions: &[Arc<dyn WindowExpr>]) -> Result<OpenPartition> {
        let totals = functions.iter().filter_map(|it| it.as_any().downcast_ref::<PlainAggregateWindowExpr>());
        let accumulators = totals.map(|total| total.get_aggregate_expr().create_accumulator());
        Ok(OpenPartition { accumulators: accumulators.collect::<Result<_, _>>()?, unadded: Vec::new(), rows: 0 })
    }

    fn update(&mut self, functions: &[Arc<dyn WindowExpr>], schema: &SchemaRef) -> Result<()> {
        let Some(rows) = RowBatch::concat(&std::mem::take(&mut self.unadded))? else { return Ok(()) };
        let batch = batch_of(schema, &rows)?;
        let mut each = functions.iter().zip(&mut self.accumulators);
        Ok(each.try_for_each(|(function, accumulator)| accumulator.update_batch(&function.evaluate_args(&batch)?))?)
    }
}

/// Feeds our external sort's output to DataFusion, in place of its own sort.
struct SortedInput {
    schema: SchemaRef,
    sorted: Sorter,
}

impl fmt::Debug for SortedInput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("sorted rows")
    }
}

impl PartitionStream for SortedInput {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let schema = self.schema.clone();
        let batches = self.sorted.read().map(move |rows| batch_of(&schema, &rows?).map_err(DataFusionError::from));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), futures::stream::iter(batches)))
    }
}
