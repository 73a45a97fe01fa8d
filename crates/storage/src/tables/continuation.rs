//! Whether a stream's records can be read as rows of the table that the stream continues.

use arrow::datatypes::{DataType, TimeUnit};
use firstlight_model::Failure;

use super::column_names::find_field;
use super::types::widen;
use super::{Table, sql_type_name};

impl Table {
    /// Fails unless this table has the time of the stream that continues it, and its columns hold every value of `live`,
    /// which is that stream's table.
    pub fn check_continued_by(&self, live: &Table) -> Result<(), Failure> {
        let Some(continuation) = &self.definition().continuation else { return Ok(()) };
        let (stream, time) = (&continuation.stream, continuation.time.as_deref().unwrap_or_default());
        let path = &self.definition().path;
        let refuse = |why| Err(Failure::Permanent(format!("the stream {stream} cannot continue {path}: {why}")));
        let type_of_time = find_field(self.schema().fields(), time).map(|(_, field)| field.data_type());
        let Some(DataType::Timestamp(unit, _)) = type_of_time else {
            return refuse(format!("the table has no TIMESTAMP called {time}, which is the stream's time"));
        };
        // Within one tick, nothing tells on which side of the cut-over a row is.
        let (ticks, tick_nanoseconds) = match unit {
            TimeUnit::Second => ("seconds", 1_000_000_000),
            TimeUnit::Millisecond => ("milliseconds", 1_000_000),
            _ => ("nanoseconds", 1),
        };
        if !continuation.cut_over.timestamp_subsec_nanos().is_multiple_of(tick_nanoseconds) {
            return refuse(format!("its {time} has only whole {ticks}: round the cut-over to those"));
        }
        for field in self.schema().fields() {
            if let Some((_, of_stream)) = find_field(live.schema().fields(), field.name())
                && !holds(field.data_type(), of_stream.data_type())
            {
                let [own, other] = [field, of_stream].map(|field| sql_type_name(field.data_type()));
                return refuse(format!(
                    "{} is {own} in the table, and {other} in the stream: give it one type",
                    field.name()
                ));
            }
        }
        Ok(())
    }
}

/// Whether a column of the type `wide` takes any value of `narrow`. A continued table's times have at least microseconds.
fn holds(wide: &DataType, narrow: &DataType) -> bool {
    match (wide, narrow) {
        (DataType::Timestamp(unit, _), DataType::Timestamp(other, _)) => *other <= TimeUnit::Microsecond.max(*unit),
        _ => widen(wide, narrow).as_ref() == Some(wide),
    }
}
