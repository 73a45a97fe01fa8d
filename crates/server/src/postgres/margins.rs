//! An answer's intervals and coverage as further columns, for a client that has set `firstlight.intervals`.
//!
//! Invariant: the columns follow from the query alone, so an estimate and an exact answer have the same. They come after
//! the query's own, which keep their places and names.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use firstlight_compute::ArrowRows;
use firstlight_model::api::Answer;

use super::error::{Error, Result, code};
use super::types::{Field, Margin, Type};

/// Adds `x_low` and `x_high` for each aggregated number `x`, and then `coverage`. A query with none gains nothing, since
/// it is always answered exactly.
pub(super) fn add_fields(fields: &mut Vec<Field>, is_aggregated: &[bool]) {
    let mut added = Vec::new();
    for (column, field) in fields.iter().enumerate() {
        if is_aggregated[column] && field.pg_type.category() == 'N' {
            added.push((format!("{}_low", field.name), Margin::End { column, is_high: false }));
            added.push((format!("{}_high", field.name), Margin::End { column, is_high: true }));
        }
    }
    added.extend((!added.is_empty()).then(|| ("coverage".to_owned(), Margin::Coverage)));
    let mut taken: HashSet<String> = fields.iter().map(|field| field.name.clone()).collect();
    for (mut name, margin) in added {
        while !taken.insert(name.clone()) {
            name.push('_');
        }
        fields.push(Field { name, pg_type: Type::of("DOUBLE"), margin: Some(margin) });
    }
}

/// What fills the further columns of one answer.
pub(super) struct Margins {
    coverage: f64,
    /// By column name, `[low, high]` for each row. An exact answer has none.
    intervals: Option<RecordBatch>,
    without_intervals: BTreeSet<String>,
}

impl Margins {
    pub(super) const EXACT: Margins = Margins { coverage: 1.0, intervals: None, without_intervals: BTreeSet::new() };

    pub(super) fn of_estimate(answer: &Answer<ArrowRows>) -> Result<Margins> {
        let intervals = answer.intervals.as_ref().map(ArrowRows::decode).transpose()?;
        let without_intervals = answer.no_interval.keys().cloned().collect();
        Ok(Margins { coverage: answer.coverage, intervals, without_intervals })
    }

    /// Appends the further columns among `fields`. An estimate's `rows` must be all of them.
    pub(super) fn append_to(&self, rows: RecordBatch, fields: &[Field]) -> Result<RecordBatch> {
        if rows.num_rows() == 0 || fields.iter().all(|field| field.margin.is_none()) {
            return Ok(rows);
        }
        let further = fields.iter().filter_map(|field| Some(self.column(&rows, field.margin?)));
        let columns = rows.columns().iter().cloned().map(Ok).chain(further).collect::<Result<Vec<_>, _>>();
        columns
            .and_then(|columns| RecordBatch::try_from_iter(fields.iter().map(|field| &field.name).zip(columns)))
            .map_err(|error| Error::new(code::INTERNAL_ERROR, format!("cannot add the intervals: {error}")))
    }

    fn column(&self, rows: &RecordBatch, margin: Margin) -> Result<ArrayRef, ArrowError> {
        let Margin::End { column, is_high } = margin else {
            return Ok(Arc::new(Float64Array::from_value(self.coverage, rows.num_rows())));
        };
        let name = rows.schema_ref().field(column).name();
        match self.intervals.as_ref().and_then(|intervals| intervals.column_by_name(name)) {
            Some(pairs) => {
                let ends = pairs.as_fixed_size_list().values().as_primitive::<Float64Type>();
                let end = |row| pairs.is_valid(row).then(|| ends.value(2 * row + usize::from(is_high)));
                Ok(Arc::new((0..pairs.len()).map(end).collect::<Float64Array>()))
            }
            None if self.without_intervals.contains(name) => Ok(Arc::new(Float64Array::new_null(rows.num_rows()))),
            None => cast(rows.column(column), &DataType::Float64),
        }
    }
}
