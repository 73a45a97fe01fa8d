//! Published windows as Parquet. The rows are those of the very events that clients were given, so the two agree.
//!
//! Invariant: a column has the SQL type that it has in the job. A value that Parquet cannot hold is an error.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray, TimestampMicrosecondArray, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, DurationNanosecondType, Field, FieldRef, IntervalMonthDayNanoType, IntervalUnit, Schema, SchemaRef,
    TimeUnit,
};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::api::Window;
use firstlight_storage::tables::{TIMESTAMP, finish_sealed};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::answer::ArrowRows;
use crate::answer::conform;
use crate::error::Result;

/// The columns that every row gets from its window, unless the job has a column of the same name.
const ADDED: [(&str, DataType); 3] =
    [("window_seq", DataType::Int64), ("window_start", TIMESTAMP), ("window_end", TIMESTAMP)];

const ROW_GROUP_ROWS: usize = 128 << 10;

/// One file of a table of windows.
pub struct TableFile {
    /// The places in [`ADDED`] of the columns that come before the job's own.
    added: Vec<usize>,
    schema: SchemaRef,
    writer: ArrowWriter<Vec<u8>>,
}

impl TableFile {
    /// Starts a file for a job whose answer has the columns of `own`.
    pub fn new(own: &Schema) -> Result<TableFile> {
        let is_taken = |name| own.fields().iter().any(|field| field.name().eq_ignore_ascii_case(name));
        let added: Vec<usize> = (0..ADDED.len()).filter(|&place| !is_taken(ADDED[place].0)).collect();
        let mut fields: Vec<FieldRef> =
            added.iter().map(|&place| Field::new(ADDED[place].0, ADDED[place].1.clone(), true).into()).collect();
        for field in own.fields() {
            fields.push(storable(field)?);
        }
        fields.push(Field::new(TableFile::error_column(own), DataType::Utf8, true).into());
        let schema = Arc::new(Schema::new(fields));
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
            .build();
        let writer = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties)).map_err(failure)?;
        Ok(TableFile { added, schema, writer })
    }

    /// The name of the last column, which holds a failed window's error. It is none of the job's `own`.
    pub fn error_column(own: &Schema) -> String {
        let mut name = "window_error".to_owned();
        while own.fields().iter().any(|field| field.name().eq_ignore_ascii_case(&name)) {
            name.push('_');
        }
        name
    }

    /// Adds the rows of a window. A failed window is one row, with its error, and nulls in the job's own columns.
    pub fn add(&mut self, window: &Window<ArrowRows>) -> Result<()> {
        let (own, count) = match &window.rows {
            Some(rows) => rows.decode().map(|rows| (rows.columns().to_vec(), rows.num_rows()))?,
            None => {
                let own = &self.schema.fields()[self.added.len()..self.schema.fields().len() - 1];
                (own.iter().map(|field| new_null_array(field.data_type(), 1)).collect(), 1)
            }
        };
        if count == 0 {
            return Ok(());
        }
        let of_window: [ArrayRef; 3] = [
            Arc::new(Int64Array::from_value(window.seq.try_into().map_err(failure)?, count)),
            Arc::new(TimestampMicrosecondArray::from_value(window.start.timestamp_micros(), count)),
            Arc::new(TimestampMicrosecondArray::from_value(window.end.timestamp_micros(), count)),
        ];
        let added = self.added.iter().map(|&place| &of_window[place]);
        let error: ArrayRef = Arc::new(StringArray::from(vec![window.error.as_deref(); count]));
        let columns = added.chain(&own).chain([&error]).map(interval_as_duration).collect::<Result<Vec<_>>>()?;
        self.writer.write(&conform(&columns, &self.schema).map_err(failure)?).map_err(failure)
    }

    /// Ends the file, and returns its bytes.
    pub fn finish(self) -> Result<Bytes> {
        finish_sealed(self.writer).map_err(failure)
    }
}

/// Changes a field's type to one that is read back from Parquet as the same SQL type. Parquet has no timestamps in
/// seconds, for instance, and would return one as an integer.
fn storable(field: &FieldRef) -> Result<FieldRef> {
    use DataType::*;
    let data_type = match field.data_type() {
        Timestamp(TimeUnit::Second, zone) => Timestamp(TimeUnit::Microsecond, zone.clone()),
        Time32(_) => Time64(TimeUnit::Microsecond),
        Date64 => Date32,
        Interval(_) => Duration(TimeUnit::Nanosecond),
        Dictionary(_, values) => return storable(&Field::new(field.name(), (**values).clone(), true).into()),
        List(item) | LargeList(item) | FixedSizeList(item, _) => List(storable(item)?),
        Struct(members) => Struct(members.iter().map(storable).collect::<Result<_>>()?),
        Union(..) => return Err(failure(format!("Parquet has no type for {}, which is a union", field.name()))),
        other => other.clone(),
    };
    Ok(Field::new(field.name(), data_type, true).into())
}

/// Parquet's own INTERVAL cannot be read back, so an interval is stored as a duration, which cannot hold months.
fn interval_as_duration(column: &ArrayRef) -> Result<ArrayRef> {
    let DataType::Interval(_) = column.data_type() else { return Ok(column.clone()) };
    let intervals = cast(column, &DataType::Interval(IntervalUnit::MonthDayNano)).map_err(failure)?;
    let lengths =
        intervals.as_primitive::<IntervalMonthDayNanoType>().try_unary::<_, DurationNanosecondType, _>(|it| {
            let nanos =
                i64::from(it.days).checked_mul(NANOSECONDS_IN_DAY).and_then(|days| days.checked_add(it.nanoseconds));
            let nanos = nanos.filter(|_| it.months == 0);
            nanos.ok_or_else(|| failure("a table cannot hold an INTERVAL that counts months, or is over 292 years"))
        });
    Ok(Arc::new(lengths?))
}

fn failure(error: impl Display) -> Failure {
    Failure::Permanent(format!("cannot make a table of the job's windows: {error}; read them with `firstlight watch`"))
}
