//! What is known of each block without reading it. A block is skipped on the strength of this, so it is true or null.

use arrow::array::{Array, ArrayRef, UInt32Array, UInt64Array, new_null_array};
use arrow::compute::{cast, concat, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use super::types::widen;

/// One column's statistics, with an entry for each block. A null entry means that nothing is known.
#[derive(Clone, Debug)]
pub struct ColumnStatistics {
    /// No value in the block is less. It has the column's type, and need not be a value that occurs.
    pub min: ArrayRef,
    /// No value in the block is greater. Floats have bounds only where the file says that it has no NaN.
    pub max: ArrayRef,
    /// Exactly how many values are null.
    pub null_counts: UInt64Array,
}

impl ColumnStatistics {
    pub(super) fn unknown(data_type: &DataType, blocks: usize) -> Self {
        let nulls = new_null_array(data_type, blocks);
        ColumnStatistics { min: nulls.clone(), max: nulls, null_counts: UInt64Array::new_null(blocks) }
    }

    /// For a column that has one `value` all through blocks of so many rows.
    pub(super) fn constant(value: &ArrayRef, rows: impl Iterator<Item = Option<u64>>) -> Result<Self, ArrowError> {
        let is_null = value.logical_null_count() > 0;
        let null_counts: UInt64Array = rows.map(|rows| if is_null { rows } else { Some(0) }).collect();
        let values = take(value, &UInt32Array::from_value(0, null_counts.len()), None)?;
        Ok(ColumnStatistics { min: values.clone(), max: values, null_counts })
    }

    /// For the same column after a cast. Only a widening is sure to keep the order of values.
    pub(super) fn cast(&self, to: &DataType) -> Result<Self, ArrowError> {
        let null_counts = self.null_counts.clone();
        if widen(self.min.data_type(), to).as_ref() != Some(to) {
            return Ok(ColumnStatistics { null_counts, ..Self::unknown(to, self.min.len()) });
        }
        Ok(ColumnStatistics { min: cast(&self.min, to)?, max: cast(&self.max, to)?, null_counts })
    }

    pub(super) fn concat(data_type: &DataType, parts: &[Self]) -> Result<Self, ArrowError> {
        if parts.is_empty() {
            return Ok(Self::unknown(data_type, 0));
        }
        Ok(ColumnStatistics {
            min: concat(&parts.iter().map(|part| part.min.as_ref()).collect::<Vec<_>>())?,
            max: concat(&parts.iter().map(|part| part.max.as_ref()).collect::<Vec<_>>())?,
            null_counts: parts.iter().flat_map(|part| &part.null_counts).collect(),
        })
    }
}
