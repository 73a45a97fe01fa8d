//! Holds a logged batch that is too large to decode whole, because most of its values are missing.
//!
//! Its columns are decoded one at a time and run-end encoded, so that they take about as much as the lines that were
//! sent. Invariant: [`expanded`] gives back exactly the rows that were logged, in slices of bounded bytes.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int32Array, RecordBatch, RecordBatchOptions, RunArray, UInt32Array, new_null_array,
};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type, Schema};
use arrow::error::ArrowError;

use crate::tables::cells_of;

const SLICE_BYTES: usize = 16 << 20;

/// What a row takes while it is parsed, apart from its text, whether or not it has any values.
pub(super) fn row_bytes(schema: &Schema) -> usize {
    let width = |field: &FieldRef| {
        field.data_type().primitive_width().unwrap_or(0).max(size_of::<i64>()) * cells_of(field.data_type())
    };
    schema.fields().iter().map(width).sum::<usize>().max(1)
}

/// Makes a batch of the single columns that `read` gives. The `time_column` has no nulls, and stays as it is.
pub(super) fn collect(
    schema: &Schema,
    time_column: usize,
    read: impl Fn(usize) -> Result<RecordBatch, ArrowError>,
) -> Result<RecordBatch, ArrowError> {
    let columns = (0..schema.fields().len()).map(|place| {
        let column = read(place)?.column(0).clone();
        if place == time_column { Ok(column) } else { encode(&column) }
    });
    with_columns(schema, columns.collect::<Result<_, _>>()?)
}

/// Whether [`collect`] made the batch.
pub(super) fn is_sparse(batch: &RecordBatch) -> bool {
    batch.columns().iter().any(|column| matches!(column.data_type(), DataType::RunEndEncoded(..)))
}

/// The schema that a batch has once it is [`expanded`].
pub(super) fn expanded_schema(batch: &RecordBatch) -> Schema {
    let field = |field: &FieldRef| match field.data_type() {
        DataType::RunEndEncoded(_, values) => Field::clone(field).with_data_type(values.data_type().clone()).into(),
        _ => field.clone(),
    };
    let schema = batch.schema_ref();
    Schema::new_with_metadata(Vec::from_iter(schema.fields().iter().map(field)), schema.metadata().clone())
}

/// The rows of any batch, with ordinary columns.
pub(super) fn expanded(batch: RecordBatch) -> Box<dyn Iterator<Item = Result<RecordBatch, ArrowError>>> {
    if !is_sparse(&batch) {
        return Box::new(std::iter::once(Ok(batch)));
    }
    let (schema, count) = (Arc::new(expanded_schema(&batch)), batch.num_rows());
    let slice_rows = (SLICE_BYTES / row_bytes(&schema)).max(1);
    Box::new((0..count).step_by(slice_rows).map(move |start| {
        let rows = Vec::from_iter(start as u32..count.min(start + slice_rows) as u32);
        let columns = batch.columns().iter().map(|column| match column.as_run_opt::<Int32Type>() {
            Some(runs) => {
                let places = runs.get_physical_indices(&rows)?.into_iter().map(|place| place as u32);
                take(runs.values(), &UInt32Array::from_iter_values(places), None)
            }
            None => Ok(column.slice(start, rows.len())),
        });
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
    }))
}

/// The batch with these columns, found by name. One that it lacks is null, and takes no room if the batch is sparse.
pub(super) fn select(batch: &RecordBatch, fields: &[FieldRef]) -> Result<RecordBatch, ArrowError> {
    let rows = batch.num_rows();
    let column = |field: &FieldRef| match batch.column_by_name(field.name()) {
        Some(column) => Ok(column.clone()),
        None if is_sparse(batch) && rows > 0 => {
            let nulls = RunArray::try_new(&Int32Array::from(vec![rows as i32]), &new_null_array(field.data_type(), 1))?;
            Ok(Arc::new(nulls) as ArrayRef)
        }
        None => Ok(new_null_array(field.data_type(), rows)),
    };
    with_columns(&Schema::new(fields), fields.iter().map(column).collect::<Result<_, ArrowError>>()?)
}

/// Makes one run of each value, and one of each sequence of nulls.
fn encode(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let ends_a_run = |&row: &usize| row + 1 == column.len() || column.is_valid(row) || column.is_valid(row + 1);
    let last_rows: UInt32Array = (0..column.len()).filter(ends_a_run).map(|row| row as u32).collect();
    let ends: Int32Array = last_rows.unary(|row| row as i32 + 1);
    Ok(Arc::new(RunArray::try_new(&ends, &take(column, &last_rows, None)?)?))
}

fn with_columns(schema: &Schema, columns: Vec<ArrayRef>) -> Result<RecordBatch, ArrowError> {
    let typed = schema.fields().iter().zip(&columns);
    let fields = typed.map(|(field, column)| Field::clone(field).with_data_type(column.data_type().clone()));
    let schema = Schema::new_with_metadata(Vec::from_iter(fields), schema.metadata().clone());
    RecordBatch::try_new(Arc::new(schema), columns)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal128Array, Int64Array, StringArray};
    use arrow::compute::concat_batches;

    use super::*;

    #[test]
    fn sparse_columns_take_little_and_give_back_every_value() {
        let rows = 0..1_200_000_i64;
        let amounts = Decimal128Array::from_iter(rows.clone().map(|row| (row % 999 < 2).then_some(row.into())));
        let notes = StringArray::from_iter(rows.clone().map(|row| (row % 50_000 == 49_999).then(|| row.to_string())));
        let columns: [(_, ArrayRef); _] =
            [("t", Arc::new(Int64Array::from_iter_values(rows))), ("a", Arc::new(amounts)), ("n", Arc::new(notes))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let sparse = collect(batch.schema_ref(), 0, |column| batch.project(&[column])).unwrap();
        assert!(sparse.project(&[1, 2]).unwrap().get_array_memory_size() < 200_000);
        let slices = expanded(sparse).collect::<Result<Vec<_>, _>>().unwrap();
        assert!(slices.len() > 1);
        assert_eq!(concat_batches(batch.schema_ref(), &slices).unwrap(), batch);
    }
}
