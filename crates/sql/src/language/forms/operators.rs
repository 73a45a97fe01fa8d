//! Operators that stand for [our own functions](crate::language::builtins).

use datafusion::sql::sqlparser::ast::{BinaryOperator, CastKind, DataType, Expr, Value};

use super::templates::expression;
use crate::error::Result;
use crate::language::snippets;

/// `->`, `->>`, and a cast to `JSON`, which checks text and leaves it as text.
pub(super) fn json(expr: &Expr) -> Result<Option<Expr>> {
    let (definition, operands) = match expr {
        Expr::BinaryOp { left, op: BinaryOperator::Arrow, right } => ("json_extract($1, $2)", vec![&**left, right]),
        Expr::BinaryOp { left, op: BinaryOperator::LongArrow, right } => {
            ("json_extract_string($1, $2)", vec![&**left, right])
        }
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, expr, data_type: DataType::JSON, .. } => {
            ("\"try_cast to json\"($1)", vec![&**expr])
        }
        Expr::Cast { expr, data_type: DataType::JSON, .. } => ("\"cast to json\"($1)", vec![&**expr]),
        // `json_casts` would give the same value, but parse the member twice.
        Expr::Cast { kind, expr, data_type, format }
            if let Some(member) = extraction(expr)
                && !is_text(data_type) =>
        {
            let expr = Box::new(expression("json_extract_string($1, $2)", &member)?);
            let (kind, data_type, format) = (kind.clone(), data_type.clone(), format.clone());
            return Ok(Some(Expr::Cast { kind, expr, data_type, format }));
        }
        _ => return Ok(None),
    };
    expression(definition, &operands).map(Some)
}

/// The document and the path, if `expr` takes a member of JSON as JSON.
fn extraction(expr: &Expr) -> Option<Vec<&Expr>> {
    match expr {
        Expr::Nested(inner) => extraction(inner),
        Expr::Function(call) if matches!(&*call.name.to_string(), "json_extract" | "json_extract_path") => {
            snippets::plain_arguments(call).filter(|arguments| arguments.len() == 2)
        }
        _ => None,
    }
}

fn is_text(data_type: &DataType) -> bool {
    let name = data_type.to_string().to_uppercase();
    ["CHAR", "TEXT", "STRING"].iter().any(|word| name.contains(word))
}

/// `AT TIME ZONE` a zone that is not a literal, which DataFusion does not plan.
pub(super) fn computed_zone(expr: &Expr) -> Result<Option<Expr>> {
    let (time, zone) = match expr {
        Expr::AtTimeZone { timestamp, time_zone } => (&**timestamp, &**time_zone),
        Expr::Function(call)
            if call.name.to_string() == "timezone"
                && let Some(&[zone, time]) = snippets::plain_arguments(call).as_deref() =>
        {
            (time, zone)
        }
        _ => return Ok(None),
    };
    let is_literal = matches!(zone, Expr::Value(literal) if matches!(literal.value, Value::SingleQuotedString(_)));
    (!is_literal).then(|| expression("at_time_zone($1, $2)", &[time, zone])).transpose()
}
