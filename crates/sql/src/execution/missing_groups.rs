//! Room for a group that the sample lacks: each replicate moves every [weighted sum](crate::analysis::weighted_sums) up or
//! down by the most that such a group could add, as it moves a seen group by its margins.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::DFSchemaRef;
use firstlight_model::mix;

use crate::analysis::weighted_sums::WeightedSum;
use crate::error::Result;
use crate::operators::RowBatch;

/// What the groups that are missing at one cut could add to a query's weighted sums.
pub(super) struct MissingGroups<'a> {
    pub sums: &'a [WeightedSum],
    /// How many rows they could have.
    pub rows: f64,
}

impl MissingGroups<'_> {
    pub(super) fn are_bounded(&self) -> bool {
        self.sums.iter().all(|sum| self.room(sum).is_finite())
    }

    /// An operator's output, which has this `schema`, as it is in one `replicate`.
    pub(super) fn moved(&self, schema: &DFSchemaRef, mut rows: RowBatch, replicate: usize) -> Result<RowBatch> {
        for (sum, number) in self.sums.iter().zip(0..).filter(|(sum, _)| sum.schema == *schema) {
            let (column, room) = (&mut rows.columns[sum.place], self.room(sum));
            let values = cast(column, &DataType::Float64)?;
            let moved = values.as_primitive::<Float64Type>().iter().zip(0..).map(|(value, row)| {
                let sign = if mix(mix(number, row), replicate as u64) & 1 == 0 { 1.0 } else { -1.0 };
                Some(value.or(sum.may_fill_nulls.then_some(0.0))? + sign * room)
            });
            *column = cast(&(Arc::new(moved.collect::<Float64Array>()) as ArrayRef), column.data_type())?;
        }
        Ok(rows)
    }

    fn room(&self, sum: &WeightedSum) -> f64 {
        sum.per_group + self.rows * sum.per_row
    }
}
