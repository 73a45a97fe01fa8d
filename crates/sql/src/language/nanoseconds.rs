//! Compares a timestamp in nanoseconds with a written time, which is otherwise read in microseconds and then widened.
//! That would drop the written time's last digits, and fail for one such as `9999-12-31`.

use std::ops::RangeInclusive;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, cast};

use super::conversion::own_cast;

/// The years that 64 bits of nanoseconds reach.
const YEARS: RangeInclusive<u16> = 1677..=2262;

pub(super) fn has_nanoseconds(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
}

/// Makes the comparison of `value` with `other` exact, if `value` has nanoseconds and `other` is a written time.
pub(super) fn fit(value: &mut Expr, other: &mut Expr, schema: &DFSchema) {
    let Ok(DataType::Timestamp(TimeUnit::Nanosecond, zone)) = value.get_type(schema) else { return };
    if written_year(other).is_some_and(|year| !YEARS.contains(&year)) {
        // The value is so far from the written time that its last digits do not matter.
        *value = own_cast(std::mem::take(value), DataType::Timestamp(TimeUnit::Microsecond, zone), false);
    } else {
        keep_digits(other);
    }
}

/// Reads a `TIMESTAMP '...'` in nanoseconds.
pub(super) fn keep_digits(written: &mut Expr) {
    if written_year(written).is_some()
        && let Expr::Cast(Cast { expr: text, field }) = written
        && let DataType::Timestamp(TimeUnit::Microsecond, zone) = field.data_type()
    {
        *written = cast(std::mem::take(text), DataType::Timestamp(TimeUnit::Nanosecond, zone.clone()));
    }
}

/// The year with which a string literal starts, with or without a cast.
fn written_year(expr: &Expr) -> Option<u16> {
    let text = if let Expr::Cast(cast) = expr { &cast.expr } else { expr };
    text.as_literal()?.try_as_str()??.trim_start().get(..4)?.parse().ok()
}
