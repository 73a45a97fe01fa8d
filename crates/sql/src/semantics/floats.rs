//! Floats compare as in SQL: every NaN is equal and above every number, and the two zeros are equal.
//!
//! Arrow compares floats by their bits, and the NaN that a processor makes of `0 / 0` may have its sign bit set.
//! Invariant: in a finished plan, every float that is compared, matched or ranked goes through `comparable` first.
//! The engine's own aggregates and sorts see to that themselves.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::core::{greatest, least};
use datafusion::logical_expr::{
    Between, BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility,
};
pub(crate) use firstlight_compute::aggregate::{comparable, has_floats};

use super::rewrite::rewrite_expressions;

/// The functions that compare their arguments, or the items of those.
#[rustfmt::skip]
const COMPARING_FUNCTIONS: [&str; 20] = [
    "nullif", "compare", "array_has", "array_has_all", "array_has_any", "array_position",
    "array_positions", "array_max", "array_min", "array_sort", "array_distinct", "array_union", "array_intersect",
    "array_except", "array_remove", "array_remove_n", "array_remove_all", "array_replace", "array_replace_n",
    "array_replace_all",
];

/// Normalises constant operands. This must run before the optimiser, which folds comparisons of constants.
pub(crate) fn guard_constants(plan: LogicalPlan) -> Result<LogicalPlan> {
    guard(plan, |operand| !operand.any_column_refs() && !operand.contains_outer())
}

/// Normalises all operands. This must run after the optimiser, which would not see through the calls to find join keys
/// or push filters down.
pub(crate) fn guard_all(plan: LogicalPlan) -> Result<LogicalPlan> {
    guard(plan, |_| true)
}

/// Removes the normalising calls from `condition`, so that it can prune blocks. That is safe because a block has float
/// bounds only if it has no NaN.
pub(crate) fn unguarded(condition: Expr) -> Result<Expr> {
    let bare = condition.transform_up(|expr| match expr {
        Expr::ScalarFunction(mut call) if call.func == *COMPARABLE => Ok(Transformed::yes(call.args.remove(0))),
        other => Ok(Transformed::no(other)),
    });
    Ok(bare?.data)
}

fn guard(plan: LogicalPlan, is_wanted: fn(&Expr) -> bool) -> Result<LogicalPlan> {
    let protect = |operand: &mut Expr, schema: &DFSchema| {
        if operand.get_type(schema).is_ok_and(|found| has_floats(&found)) && is_wanted(operand) {
            *operand = guarded(std::mem::take(operand))?;
        }
        Ok(())
    };
    let guarded = plan.transform_up_with_subqueries(|node| {
        let mut node = rewrite_expressions(node, |mut expr, schema| {
            compared_by(&mut expr).into_iter().try_for_each(|operand| protect(operand, schema)).map(|()| expr)
        })?;
        if let LogicalPlan::Join(join) = &mut node {
            for (left, right) in &mut join.on {
                protect(left, join.left.schema())?;
                protect(right, join.right.schema())?;
            }
        }
        Ok(Transformed::yes(node))
    });
    Ok(guarded?.data)
}

/// The operands that an expression compares with each other, or with those of other rows.
fn compared_by(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if !op.is_numerical_operators() => vec![left, right],
        Expr::Between(Between { expr, low, high, .. }) => vec![expr, low, high],
        Expr::InList(list) => list.list.iter_mut().chain([&mut *list.expr]).collect(),
        Expr::Case(case) if case.expr.is_some() => {
            case.when_then_expr.iter_mut().map(|(when, _)| &mut **when).chain(case.expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if COMPARING_FUNCTIONS.contains(&call.name()) || ranks_by_bits(&call.func) => {
            call.args.iter_mut().collect()
        }
        Expr::WindowFunction(call) => {
            let ranks = call.params.distinct || matches!(call.fun.name(), "min" | "max" | "median" | "percentile_cont");
            let arguments = call.params.args.iter_mut().take(usize::from(ranks));
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            arguments.chain(order).chain(&mut call.params.partition_by).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether this is DataFusion's own `least` or `greatest`, and not ours of the same name.
pub(crate) fn ranks_by_bits(function: &ScalarUDF) -> bool {
    *function == *least() || *function == *greatest()
}

fn guarded(float: Expr) -> Result<Expr> {
    Ok(match float {
        Expr::Literal(value, metadata) => Expr::Literal(comparable_scalar(&value)?, metadata),
        Expr::ScalarFunction(call) if call.func == *COMPARABLE => Expr::ScalarFunction(call),
        other => COMPARABLE.call(vec![other]),
    })
}

fn comparable_scalar(value: &ScalarValue) -> Result<ScalarValue> {
    ScalarValue::try_from_array(&comparable(value.to_array()?), 0)
}

static COMPARABLE: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Comparable(Signature::any(1, Volatility::Immutable)).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Comparable(Signature);

impl ScalarUDFImpl for Comparable {
    fn name(&self) -> &str {
        "comparable"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(match &call.args[0] {
            ColumnarValue::Array(values) => ColumnarValue::Array(comparable(values.clone())),
            ColumnarValue::Scalar(value) => ColumnarValue::Scalar(comparable_scalar(value)?),
        })
    }
}
