//! Functions of lists for which DataFusion would give another value than DuckDB's.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array};
use arrow::compute::{cast, sum_checked};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions_nested::expr_fn::array_reverse;
use datafusion::logical_expr::{Expr, ExprSchemable, cast as cast_to, lit, when};

use super::casts::item_of;
use super::kernel::kernel;

/// A slice with a computed step is written out for both directions, so each enclosing one doubles the plan.
const NESTED_SLICES_MAX: usize = 50;

/// Rewrites one call to have DuckDB's meaning.
pub(super) fn conform(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &expr else { return Ok(expr) };
    Ok(match (call.name(), &call.args[..]) {
        // DataFusion would add floats.
        ("array_sum", [list]) => {
            let scale = match list.get_type(schema).ok().as_ref().and_then(item_of) {
                Some(&DataType::Decimal128(_, scale)) => scale,
                Some(item) if item.is_integer() => 0,
                _ => return Ok(expr),
            };
            let total = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale);
            kernel("exact_list_sum", total, move |lists| exact_sums(&lists[0], scale)).call(vec![list.clone()])
        }
        // DataFusion would cut bounds that lie outside the list as it does for a forward slice.
        ("array_slice", [list, from, to, step]) => {
            let backward = |stride: Expr| {
                let reversed = array_reverse(call.func.call(vec![list.clone(), to.clone(), from.clone()]));
                call.func.call(vec![reversed, lit(1_i64), lit(i64::from(i32::MAX)), stride])
            };
            match step {
                Expr::Literal(ScalarValue::Int64(Some(step @ ..0)), _) => backward(lit(step.saturating_neg())),
                Expr::Literal(ScalarValue::Int64(_), _) => expr,
                _ => {
                    check_nesting(&expr)?;
                    let step = cast_to(step.clone(), DataType::Int64);
                    when(step.clone().lt(lit(0_i64)), backward(lit(0_i64) - step)).otherwise(expr.clone())?
                }
            }
        }
        _ => expr,
    })
}

fn check_nesting(slice: &Expr) -> Result<()> {
    let mut slices = 0;
    slice.apply(|part| {
        slices += usize::from(matches!(part, Expr::ScalarFunction(call) if call.name() == "array_slice"));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if slices > NESTED_SLICES_MAX {
        return plan_err!("Too many slices with a computed step lie one inside another; write their steps as numbers");
    }
    Ok(())
}

fn exact_sums(lists: &ArrayRef, scale: i8) -> Result<ArrayRef> {
    let lists = cast(lists, &DataType::new_list(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale), true))?;
    let sum = |items: Option<ArrayRef>| items.map_or(Ok(None), |it| sum_checked(it.as_primitive::<Decimal128Type>()));
    let sums = lists.as_list::<i32>().iter().map(sum).collect::<Result<Decimal128Array, _>>()?;
    let sums = sums.with_precision_and_scale(DECIMAL128_MAX_PRECISION, scale)?;
    sums.validate_decimal_precision(DECIMAL128_MAX_PRECISION)?;
    Ok(Arc::new(sums))
}
