//! Operators that stand for [our own functions](crate::language::builtins).

use datafusion::sql::sqlparser::ast::{BinaryOperator, CastKind, DataType, Expr, Value};

use super::templates::expression;
use crate::error::Result;
use crate::language::macros;

/// `->`, `->>`, and a cast to `JSON`, which checks text and leaves it as text.
pub(super) fn json(expr: &Expr) -> Result<Option<Expr>> {
    let (definition, operands) = match expr {
        Expr::BinaryOp { left, op: BinaryOperator::Arrow, right } => ("json_extract($1, $2)", vec![&**left, right]),
        Expr::BinaryOp { left, op: BinaryOperator::LongArrow, right } => {
            ("json_extract_string($1, $2)", vec![&**left, right])
        }
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, expr, data_type: DataType::JSON, .. } => {
            ("CASE WHEN json_valid($1) THEN $1 END", vec![&**expr])
        }
        Expr::Cast { expr, data_type: DataType::JSON, .. } => ("\"cast to json\"($1)", vec![&**expr]),
        _ => return Ok(None),
    };
    expression(definition, &operands).map(Some)
}

/// `AT TIME ZONE` a zone that is not a literal, which DataFusion does not plan.
pub(super) fn computed_zone(expr: &Expr) -> Result<Option<Expr>> {
    let (time, zone) = match expr {
        Expr::AtTimeZone { timestamp, time_zone } => (&**timestamp, &**time_zone),
        Expr::Function(call)
            if call.name.to_string() == "timezone"
                && let Some(&[zone, time]) = macros::plain_arguments(call).as_deref() =>
        {
            (time, zone)
        }
        _ => return Ok(None),
    };
    let is_literal = matches!(zone, Expr::Value(literal) if matches!(literal.value, Value::SingleQuotedString(_)));
    (!is_literal).then(|| expression("at_time_zone($1, $2)", &[time, zone])).transpose()
}
