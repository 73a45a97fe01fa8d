//! Functions and operators that DataFusion has too, but that would silently give another value than DuckDB's.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions::expr_fn::{character_length, replace, round};
use datafusion::logical_expr::{Expr, ExprSchemable, TryCast, cast, lit, try_cast, when};

/// `expr`, with DuckDB's meaning. Its parts have been seen to already.
pub(super) fn conform(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
    Ok(match expr {
        // Negating the least integer would wrap, whereas a subtraction is checked.
        Expr::Negative(value) if type_of(&value).is_signed_integer() => {
            lit(ScalarValue::new_zero(&type_of(&value))?) - *value
        }
        // A backslash is an ordinary character, unless ESCAPE names it.
        Expr::Like(mut like) if like.escape_char.is_none() => {
            *like.pattern = replace(std::mem::take(&mut like.pattern), lit(r"\"), lit(r"\\"));
            Expr::Like(like)
        }
        // Text such as '1.5' is a number too, and is rounded.
        Expr::TryCast(TryCast { expr: text, field })
            if field.data_type().is_integer() && type_of(&text).is_string() =>
        {
            let rounded = round(vec![try_cast((*text).clone(), DataType::Decimal128(38, 18))]);
            coalesce([*text, rounded].map(|value| try_cast(value, field.data_type().clone())).to_vec())
        }
        // A negative start counts from the end.
        Expr::ScalarFunction(mut call) if call.name() == "substr" && call.args.len() > 1 => {
            let (text, start) = (call.args[0].clone(), call.args[1].clone());
            let from_end = character_length(text) + start.clone() + lit(1);
            call.args[1] = when(start.clone().lt(lit(0)), from_end).otherwise(start)?;
            Expr::ScalarFunction(call)
        }
        // `AT TIME ZONE` gives an instant. Its hour and its day are then those of UTC, like any other's.
        Expr::ScalarFunction(ref call)
            if call.name() == "timezone"
                && let DataType::Timestamp(unit, Some(_)) = type_of(&expr) =>
        {
            cast(expr, DataType::Timestamp(unit, Some("UTC".into())))
        }
        other => other,
    })
}
