//! Whether a stream's records can be read as rows of the table that the stream continues.

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, TimeUnit};
use firstlight_model::Failure;

use super::column_names::find_field;
use super::conversion::cast_strictly;
use super::types::{counterpart, widen};
use super::{Table, sql_type_name};

impl Table {
    /// Fails unless this table has the time of the stream that continues it, and its columns hold every value of `live`,
    /// which is that stream's table.
    pub fn check_continued_by(&self, live: &Table) -> Result<(), Failure> {
        self.check_columns(live, |own, other| takes(own, other) && !may_round(own, other))
    }

    /// The same for a table that is in use, whose columns a new file may have turned into floats. It stays readable for as long
    /// as [`continued_values`] rounds nothing.
    pub fn check_readable_with(&self, live: &Table) -> Result<(), Failure> {
        self.check_columns(live, takes)
    }

    fn check_columns(&self, live: &Table, holds: fn(&DataType, &DataType) -> bool) -> Result<(), Failure> {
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
fn takes(wide: &DataType, narrow: &DataType) -> bool {
    match (wide, narrow) {
        (DataType::Timestamp(unit, _), DataType::Timestamp(other, _)) => *other <= TimeUnit::Microsecond.max(*unit),
        _ => widen(wide, narrow).as_ref() == Some(wide),
    }
}

/// Whether `wide` has a float, at any depth, where `narrow` has more digits than a float keeps.
pub fn may_round(wide: &DataType, narrow: &DataType) -> bool {
    match (wide, narrow) {
        (DataType::List(wide), DataType::List(narrow)) => may_round(wide.data_type(), narrow.data_type()),
        (DataType::Struct(wide), DataType::Struct(narrow)) => wide.iter().any(|member| {
            counterpart(member, wide, narrow).is_some_and(|at| may_round(member.data_type(), narrow[at].data_type()))
        }),
        (_, DataType::Decimal128(digits, _)) => wide.is_floating() && u32::from(*digits) > f64::DIGITS,
        _ => wide.is_floating() && matches!(narrow, DataType::Int64 | DataType::UInt64),
    }
}

/// A stream's `values` in the type of the table that it continues. Members match in any case. Fails rather than round one.
pub fn continued_values(values: &ArrayRef, wanted: &DataType) -> Result<ArrayRef, String> {
    let (own, converted) = (values.data_type(), cast_strictly(values, wanted).map_err(|why| why.to_string())?);
    if may_round(wanted, own) && !cast_strictly(&converted, own).is_ok_and(|back| &back == values) {
        let [wanted, own] = [wanted, own].map(sql_type_name);
        return Err(format!("the table's {wanted} would round a value of the stream's {own}: give it one type"));
    }
    Ok(converted)
}
