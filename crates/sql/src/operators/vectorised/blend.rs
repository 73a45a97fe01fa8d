//! A `CASE` of cheap branches, each of which is evaluated for every row. DataFusion filters the rows for each branch,
//! and then copies the results back a run at a time, which takes ten times as long.

use arrow::array::{ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::logical_expr::ColumnarValue;
use firstlight_storage::simd;

use super::operand::Operand;

/// The rows that meet a `WHEN`, and its `THEN`.
type Branch = (BooleanBuffer, Operand);

/// Whether [`blend`] takes results of this type.
pub(super) fn can_blend(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Int32 | Int64 | Float32 | Float64 | Decimal128(..) | Date32 | Timestamp(..))
}

/// For each of so many `rows`, the result of the first of the `branches` whose condition it meets, or else NULL.
pub(super) fn blend(branches: &[[ColumnarValue; 2]], data_type: &DataType, rows: usize) -> Option<ArrayRef> {
    let branch = |[condition, result]: &[ColumnarValue; 2]| {
        let (outcomes, nulls) = condition.to_array(rows).ok()?.as_boolean_opt()?.clone().into_parts();
        let taken = nulls.map_or_else(|| outcomes.clone(), |nulls| &outcomes & nulls.inner());
        Some((taken, Operand::of(result).filter(|_| result.data_type() == *data_type)?))
    };
    // An earlier branch is written over a later one.
    let branches = branches.iter().rev().map(branch).collect::<Option<Vec<Branch>>>()?;
    let values = match data_type.primitive_width()? {
        4 => values::<u32>(&branches, rows),
        8 => values::<u64>(&branches, rows),
        _ => values::<i128>(&branches, rows),
    };
    let valid =
        branches.iter().fold(BooleanBuffer::new_unset(rows), |valid, (taken, result)| match result.nulls(rows) {
            Some(nulls) => &(&valid & &!taken) | &(taken & nulls.inner()),
            None => &valid | taken,
        });
    let data = ArrayData::builder(data_type.clone()).len(rows).nulls(Some(NullBuffer::new(valid)));
    data.add_buffer(values).build().ok().map(make_array)
}

fn values<T: ArrowNativeType>(branches: &[Branch], rows: usize) -> Buffer {
    let last = &branches[0].1;
    let mut values: Vec<T> = last.constant().map_or_else(|| last.values().to_vec(), |constant| vec![constant; rows]);
    for (taken, result) in &branches[1..] {
        match result.constant() {
            Some(constant) => simd::fill_where(&mut values, taken, true, constant),
            None => simd::copy_where(&mut values, taken, result.values()),
        }
    }
    values.into()
}
