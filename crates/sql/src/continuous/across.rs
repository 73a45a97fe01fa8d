//! Runs window functions across a continuous query's windows, on its coordinator.
//!
//! Each call runs over the rows that it [remembers](Memory), followed by those of the window that is closing. Of each row
//! it keeps only its own keys and arguments.
//!
//! Invariant: what is carried depends only on the query's text and its earlier windows, so a later build can go on from it.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::kernels::numeric::div;
use arrow::compute::{cast, concat_batches, filter_record_batch, not, partition, sort_to_indices, take};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimestampMicrosecondType};
use arrow::row::{RowConverter, SortField};
use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Window, col, lit};
use firstlight_compute::answer::conform;
use firstlight_compute::{ArrowRows, Carried};

use super::memory::{self, Memory};
use super::reach::{self, Reach};
use crate::error::{Error, Result};
use crate::language::calls_of;
use crate::operators::{Expression, Operator, RowBatch, local, placeholder};

/// The most that one call may remember. All of it is read at each window, and stored.
const MEMORY_BYTES_MAX: usize = 64 << 20;

/// The nodes of a query that have a call which reaches across windows.
#[derive(Default)]
pub(super) struct AcrossWindows {
    /// Each node, and the parts of each of its calls.
    nodes: Vec<(LogicalPlan, Vec<Vec<Part>>)>,
    /// How many parts there are in all.
    slots: usize,
}

/// One window function, over a table of just its own inputs: its partition keys, its sort keys, and then its arguments.
struct Part {
    inputs: Vec<Expression>,
    schema: SchemaRef,
    node: LogicalPlan,
    partition_keys: usize,
    reach: Reach,
    memory: Memory,
    /// Its place in [`Carried`].
    slot: usize,
}

impl AcrossWindows {
    /// Fails if one of `operators` has a call that needs other windows, and cannot be given them.
    pub(super) fn of(operators: &[Operator]) -> Result<AcrossWindows> {
        let mut across = AcrossWindows::default();
        for operator in operators {
            let LogicalPlan::Window(node) = &operator.plan else { continue };
            let (reaches, input) = (reach::of_calls(node)?, node.input.schema());
            if reaches.iter().all(|&reach| reach == Reach::Within) {
                continue;
            }
            let mut calls = Vec::new();
            for ((call, reach), result) in
                calls_of(node).zip(reaches).zip(&node.schema.fields()[input.fields().len()..])
            {
                let parts = match reach {
                    Reach::Within => vec![(call.clone(), Memory::Rows(0))],
                    Reach::InOrderOf(_) => memory::parts_of(call, result.data_type(), input)?,
                    Reach::OutOfOrder => return Err(memory::refusal(call)),
                };
                let slots = across.slots..;
                across.slots += parts.len();
                let parts = parts
                    .into_iter()
                    .zip(slots)
                    .map(|((call, memory), slot)| Part::new(call, input, reach, memory, slot));
                calls.push(parts.collect::<Result<_>>()?);
            }
            across.nodes.push((operator.plan.clone(), calls));
        }
        Ok(across)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    /// Runs any of the query's operators, for the window that has these `bounds`.
    pub(super) fn apply(
        &self,
        plan: &LogicalPlan,
        mut inputs: Vec<RowBatch>,
        bounds: &Range<i64>,
        carried: &mut Carried,
    ) -> Result<RowBatch> {
        let Some((_, calls)) = self.nodes.iter().find(|(node, _)| node == plan) else {
            return local::apply(plan, inputs);
        };
        let (rows, mut updated) = (inputs.remove(0).decoded()?, carried.clone());
        updated.resize(self.slots, ArrowRows::default());
        let mut columns = rows.columns.clone();
        for parts in calls {
            let values = parts.iter().map(|part| part.run(&rows, bounds, &mut updated[part.slot]));
            columns.push(match &values.collect::<Result<Vec<_>>>()?[..] {
                [sum, count] => div(sum, &cast(count, &DataType::Float64)?)?,
                values => values[0].clone(),
            });
        }
        *carried = updated;
        let fields = plan.schema().fields().iter().map(|field| Field::new("", field.data_type().clone(), true));
        Ok(conform(&columns, &Arc::new(Schema::new(Vec::from_iter(fields))))?.into())
    }
}

impl Part {
    fn new(mut call: WindowFunction, input: &DFSchema, reach: Reach, memory: Memory, slot: usize) -> Result<Part> {
        let (params, mut inputs, mut fields) = (&mut call.params, Vec::new(), Vec::new());
        let partition_keys = params.partition_by.len();
        let keys = params.partition_by.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr));
        // A function may demand that an argument, such as an offset, is a constant.
        let arguments = params.args.iter_mut().filter(|it| memory == Memory::Total || it.any_column_refs());
        for expr in keys.chain(arguments).chain(params.filter.as_deref_mut()) {
            let name = format!("c{}", fields.len());
            inputs.push(Expression::compile(expr, input)?);
            fields.push(Field::new(&name, expr.get_type(input)?, true));
            *expr = col(name);
        }
        // A batch needs a column, and a call such as `count(*) OVER ()` has no input.
        if fields.is_empty() {
            inputs.push(Expression::compile(&lit(true), input)?);
            fields.push(Field::new("c0", DataType::Boolean, true));
        }
        let schema = Arc::new(Schema::new(fields));
        let table = placeholder(&Arc::new(DFSchema::try_from(schema.clone())?));
        let node = LogicalPlan::Window(Window::try_new(vec![Expr::from(call)], Arc::new(table))?);
        Ok(Part { inputs, schema, node, partition_keys, reach, memory, slot })
    }

    /// The function's value for each of a window's `rows`. Updates what is `remembered`.
    fn run(&self, rows: &RowBatch, bounds: &Range<i64>, remembered: &mut ArrowRows) -> Result<ArrayRef> {
        let mut columns = self.inputs.iter().map(|input| input.evaluate(rows)).collect::<Result<Vec<ArrayRef>, _>>()?;
        // An outer join or a ROLLUP leaves the bound null, and such a row is of this window all the same.
        if let Reach::InOrderOf(bound) = self.reach {
            let time = [bounds.start, bounds.end][bound];
            columns[self.partition_keys] = Arc::new(TimestampMicrosecondArray::from_value(time, rows.count));
        }
        let earlier = remembered.decode()?;
        let earlier = if earlier.num_rows() == 0 { RecordBatch::new_empty(self.schema.clone()) } else { earlier };
        let (earlier, own) = (conform(earlier.columns(), &self.schema)?, conform(&columns, &self.schema)?);
        let is_needed = self.are_in_groups_of(&earlier, &own)?;
        let (untouched, earlier) =
            (filter_record_batch(&earlier, &not(&is_needed)?)?, filter_record_batch(&earlier, &is_needed)?);
        let mut all = RowBatch::from(concat_batches(&self.schema, [&earlier, &own])?);
        all.carried.push(Arc::new(UInt32Array::from_iter_values(0..all.count as u32)));

        // The node sorts its rows, which brings each group's together, with its latest last.
        let mut sorted = local::apply(&self.node, vec![all])?;
        let (values, places) = (sorted.columns.remove(self.inputs.len()), sorted.carried.remove(0));
        if self.memory == Memory::Total {
            sorted.columns[self.inputs.len() - 1] = values.clone();
        }
        let latest = concat_batches(&self.schema, [&untouched, &conform(&sorted.columns, &self.schema)?])?.into();
        *remembered = self.encode(&RowBatch::take(&latest, &self.rows_to_remember(&latest, bounds)?)?)?;
        let own = sort_to_indices(&places, None, None)?.slice(earlier.num_rows(), rows.count);
        Ok(take(&values, &own, None)?)
    }

    /// Which of the `earlier` rows are in a group that has some of a window's `own`. The others need not be computed again.
    fn are_in_groups_of(&self, earlier: &RecordBatch, own: &RecordBatch) -> Result<BooleanArray> {
        if self.partition_keys == 0 || earlier.num_rows() == 0 {
            return Ok(vec![true; earlier.num_rows()].into());
        }
        let fields = self.schema.fields()[..self.partition_keys].iter();
        let converter = RowConverter::new(fields.map(|field| SortField::new(field.data_type().clone())).collect())?;
        let keys_of = |rows: &RecordBatch| converter.convert_columns(&rows.columns()[..self.partition_keys]);
        let (earlier, own) = (keys_of(earlier)?, keys_of(own)?);
        let groups: HashSet<_> = own.iter().collect();
        Ok(Vec::from_iter(earlier.iter().map(|key| groups.contains(&key))).into())
    }

    /// Which rows to keep, of some in which each group's are together, and in order.
    fn rows_to_remember(&self, sorted: &RowBatch, bounds: &Range<i64>) -> Result<UInt32Array> {
        let last = match self.memory {
            Memory::Rows(count) => count,
            Memory::Total => 1,
            Memory::Span(span) => {
                let times = sorted.columns[self.partition_keys].as_primitive::<TimestampMicrosecondType>().values();
                let recent = times.iter().zip(0..).filter(|&(&time, _)| time >= bounds.start.saturating_sub(span));
                return Ok(recent.map(|(_, row)| row).collect::<Vec<u32>>().into());
            }
        };
        let groups = match &sorted.columns[..self.partition_keys] {
            [] => Vec::from_iter(std::iter::once(0..sorted.count)),
            keys => partition(keys)?.ranges(),
        };
        let tails = groups.into_iter().flat_map(|group| group.start.max(group.end.saturating_sub(last))..group.end);
        Ok(UInt32Array::from_iter_values(tails.map(|row| row as u32)))
    }

    fn encode(&self, rows: &RowBatch) -> Result<ArrowRows> {
        if rows.count == 0 {
            return Ok(ArrowRows::default());
        }
        let encoded = ArrowRows::encode(&conform(&rows.columns, &self.schema)?)?;
        if encoded.bytes().len() > MEMORY_BYTES_MAX {
            return Err(Error::refusal(format!(
                "A function across windows would have to remember over {} MiB. Partition it by fewer keys, or give it a \
                 frame such as RANGE INTERVAL '1 hour' PRECEDING, which forgets the keys that have gone quiet",
                MEMORY_BYTES_MAX >> 20
            )));
        }
        Ok(encoded)
    }
}
