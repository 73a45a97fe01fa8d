//! Casts that Arrow would carry out with another meaning than SQL's. Each is corrected, or else refused.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::expr_fn::regexp_replace;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, lit};
use firstlight_storage::tables::sql_type_name;

/// Appends `seconds` to text that is a bare number, before it is cast to an interval. Arrow would take it for months.
pub(super) fn with_seconds(text: Expr) -> Expr {
    regexp_replace(text, lit(r"^\s*([-+]?[\d.]+)\s*$"), lit("${1} seconds"), None)
}

/// Fails if `expr` is a cast that Arrow cannot perform faithfully. This must also see the casts that type coercion
/// adds, which are how `length([1, 2])` would come to count the characters of `[1, 2]`.
pub(super) fn check(expr: &Expr, schema: &DFSchema) -> Result<()> {
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) = expr else {
        return Ok(());
    };
    let Ok(from) = value.get_type(schema) else { return Ok(()) };
    if let Expr::Literal(text, _) = &**value
        && field.data_type().is_binary()
        && text.try_as_str().flatten().is_some_and(|text| text.contains('\\'))
    {
        return plan_err!("A backslash is not an escape in a BLOB; write its bytes in hexadecimal, as in X'00FF'");
    }
    match advice_against(&from, field.data_type()) {
        Some(advice) => {
            plan_err!("Cannot use {} as {}; {advice}", sql_type_name(&from), sql_type_name(field.data_type()))
        }
        None => Ok(()),
    }
}

fn advice_against(from: &DataType, to: &DataType) -> Option<&'static str> {
    match (item_of(from), item_of(to)) {
        _ if from.is_null() => None,
        (Some(from), Some(to)) => advice_against(from, to),
        // Arrow would wrap the value in a list, and so make one item of the text '[1, 2]'.
        (None, Some(_)) => Some("write a list as [a, b], or split text with string_to_array()"),
        // Arrow would write a NULL item as nothing at all.
        (Some(_), None) => Some("use a function of lists, such as array_length(), array_concat() or array_to_string()"),
        (None, None) => match (from, to) {
            (DataType::Struct(from), DataType::Struct(to)) => {
                let mut namesakes = from.iter().filter_map(|from| Some((from, to.find(from.name())?.1)));
                namesakes.find_map(|(from, to)| advice_against(from.data_type(), to.data_type()))
            }
            _ if from.is_nested() && to.is_string() => Some("cast its members one by one"),
            // Arrow would give the bytes that hold the number in memory.
            _ if from.is_numeric() && to.is_binary() => Some("cast it to VARCHAR first"),
            // Arrow would count days or fractions of a second, and so take `2024-01-01` with no quotes for a day in 1975.
            _ if from.is_numeric() && is_point_in_time(to) => {
                Some("put a date in quotes, as in '2024-01-31', or convert seconds with to_timestamp()")
            }
            // Not a TIME, which DataFusion adds to a date by way of an integer.
            (DataType::Date32 | DataType::Date64 | DataType::Timestamp(..), _) if to.is_numeric() => {
                Some("use epoch() for its seconds")
            }
            _ => None,
        },
    }
}

fn is_point_in_time(data_type: &DataType) -> bool {
    data_type.is_temporal() && !matches!(data_type, DataType::Duration(_) | DataType::Interval(_))
}

pub(super) fn item_of(data_type: &DataType) -> Option<&DataType> {
    use DataType::*;
    match data_type {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            Some(item.data_type())
        }
        _ => None,
    }
}

pub(super) const HUGEINT: DataType = DataType::Decimal128(38, 0);
