//! Which expressions can fail. Only the others may be moved to rows that they did not see before.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};

/// Whether an expression may be an error for some values. It is unless it only compares, chooses and widens them.
pub(crate) fn can_fail(expr: &Expr, schema: &DFSchema) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let is_safe = |part: &Expr| match part {
        Expr::BinaryExpr(it) => matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or),
        Expr::Cast(cast) => cast.expr.get_type(schema).is_ok_and(|from| is_widening(&from, cast.field.data_type())),
        Expr::ScalarFunction(call) => call.name() == "comparable",
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) | Expr::Case(_) | Expr::Between(_) | Expr::InList(_) => {
            true
        }
        Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsTrue(_) | Expr::IsNotTrue(_) => true,
        _ => false,
    };
    expr.exists(|part| Ok(!is_safe(part))).unwrap_or(true)
}

/// Whether a cast has a result for every value.
pub(crate) fn is_widening(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (_, DataType::Float64) => from.is_numeric(),
        (DataType::Boolean, _) => to.is_integer(),
        (_, &DataType::Decimal128(precision, scale)) => {
            let (whole_digits, own_scale) = match (from, from.primitive_width()) {
                (&DataType::Decimal128(precision, scale), _) => (i16::from(precision) - i16::from(scale), scale),
                (_, Some(bytes)) if from.is_integer() => ((5 * bytes).div_ceil(2) as i16, 0),
                _ => return false,
            };
            scale >= own_scale && i16::from(precision) - i16::from(scale) >= whole_digits
        }
        _ => from.is_integer() && to.is_signed_integer() && to.primitive_width() > from.primitive_width(),
    }
}
