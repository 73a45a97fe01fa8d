//! The argument behind `first`, `last`, `arg_min` and `arg_max`: a row's sort keys and values, packed into bytes. Packing
//! is slow, and only one row of each group counts. So a row that loses on its leading key is not packed, and gets NULL.
//!
//! Invariant: a row is left out only if another of its group, in the same batch, beats it and reaches the same state.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable};
use firstlight_compute::aggregate::{Aggregation, Call, Function};

use super::batch::{RowBatch, decode};
use super::expression::Expression;
use crate::error::Result;
use crate::semantics::can_fail;

/// With fewer rows, finding the groups costs more than it saves.
const ROWS_MIN: usize = 256;

pub(super) struct RankedArgument {
    packed: Expression,
    /// Marks the columns that `packed` reads.
    inputs: Vec<bool>,
    leading_key: Expression,
    /// Whether the greatest value of that key wins.
    is_greatest: bool,
    filter: Option<usize>,
}

impl RankedArgument {
    /// `None` unless `expr`, which is the argument at this `index`, is such packed rows, and only one of the `calls` reads it.
    pub(super) fn of((index, expr): (usize, &Expr), calls: &[Call], schema: &DFSchema) -> Option<RankedArgument> {
        let Expr::ScalarFunction(pack) = expr else { return None };
        let is_ascending = pack.name().strip_prefix("pack_")?.trim_start_matches("nulls_").starts_with("asc");
        let mut readers = calls.iter().filter(|call| call.arguments.iter().any(|it| it.index == index));
        let (Some(&Call { function: function @ (Function::Min | Function::Max), filter, .. }), None) =
            (readers.next(), readers.next())
        else {
            return None;
        };
        let key_type = pack.args.first()?.get_type(schema).ok()?;
        let is_number = key_type.is_numeric() || matches!(key_type, DataType::Date32 | DataType::Timestamp(..));
        // Whether a query fails must not depend on which rows share a batch.
        if !is_number || pack.args.iter().any(|argument| can_fail(argument, schema)) {
            return None;
        }
        let (packed, mut inputs) = (Expression::compile(expr, schema).ok()?, vec![false; schema.fields().len()]);
        packed.mark_inputs(&mut inputs);
        let leading_key = Expression::compile(&pack.args[0], schema).ok()?;
        let is_greatest = is_ascending == (function == Function::Max);
        Some(RankedArgument { packed, inputs, leading_key, is_greatest, filter })
    }

    /// The argument of each of `rows`, given their `keys`, the outcomes of the `filters` and which are `retired`.
    /// `None` if every row is to be packed after all.
    pub(super) fn evaluate(
        &self,
        aggregation: &Aggregation,
        rows: &RowBatch,
        (keys, filters): (&[ArrayRef], &[BooleanArray]),
        retired: Option<&BooleanBuffer>,
    ) -> Result<Option<ArrayRef>> {
        if rows.count < ROWS_MIN {
            return Ok(None);
        }
        let mut wanted = retired.map_or_else(|| BooleanBuffer::new_set(rows.count), |retired| !retired);
        if let Some(filter) = self.filter.map(|filter| &filters[filter]) {
            wanted &= filter.values();
            filter.nulls().iter().for_each(|nulls| wanted &= nulls.inner());
        }
        let ranks = decode(&self.leading_key.evaluate(rows)?)?;
        let Some(contenders) = aggregation.contenders(keys, (&ranks, self.is_greatest), &wanted)? else {
            return Ok(None);
        };
        let packed = self.packed.evaluate(&rows.clone().keep(&self.inputs).filter(&contenders.clone().into())?)?;
        Ok(Some(spread(packed.as_binary(), contenders)))
    }
}

/// An array with the `values` in the rows that `marks` marks, and NULL in the others.
fn spread(values: &BinaryArray, marks: BooleanBuffer) -> ArrayRef {
    let mut offsets = Vec::with_capacity(marks.len() + 1);
    for (row, &start) in marks.set_indices().chain([marks.len()]).zip(values.value_offsets()) {
        offsets.resize(row + 1, start);
    }
    Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), values.values().clone(), Some(NullBuffer::new(marks))))
}
