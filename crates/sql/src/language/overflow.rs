//! Refuses arithmetic on constants that overflows, since the optimiser would fold it to a value that has wrapped around.
//!
//! The optimiser makes new constants as it goes, so this runs before each round of its simplifier.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, LogicalPlan, Operator, binary_expr, cast, lit};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use firstlight_compute::budget::check_or_unwind;

use crate::operators::{Expression, RowBatch};

pub(super) fn refuse(node: &LogicalPlan, config: &dyn OptimizerConfig) -> Result<()> {
    let simplifier = std::cell::LazyCell::new(|| {
        let context = SimplifyContext::builder().with_schema(Arc::new(merge_schema(&node.inputs())));
        let context = context.with_query_execution_start_time(config.query_execution_start_time());
        ExprSimplifier::new(context.with_config_options(config.options()).build())
    });
    let simplify = |expr: Expr| {
        check_or_unwind();
        simplifier.simplify(expr).ok().filter(|simple| matches!(simple, Expr::Literal(..)))
    };
    node.apply_expressions(|expr| check(expr, &simplify)).map(drop)
}

/// Gives the literal to which the simplifier reduces an expression, if it does.
type Simplify<'a> = &'a dyn Fn(Expr) -> Option<Expr>;

fn check(expr: &Expr, simplify: Simplify) -> Result<TreeNodeRecursion> {
    expr.apply(|part| match part {
        Expr::BinaryExpr(BinaryExpr { op, .. }) if op.is_numerical_operators() => {
            fold(part, simplify).map(|_| TreeNodeRecursion::Jump)
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })
}

/// Checks an operand, and returns its value if it is a constant. A chain of arithmetic is folded here, in one pass, since
/// simplifying each of its links would take cubic time.
fn fold(operand: &Expr, simplify: Simplify) -> Result<Option<Expr>> {
    let is_zero = |value: &Expr| {
        value
            .as_literal()
            .is_some_and(|value| ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero == *value))
    };
    Ok(match operand {
        Expr::Column(_) => None,
        Expr::Literal(..) => Some(operand.clone()),
        Expr::Cast(Cast { expr, field }) => {
            fold(expr, simplify)?.and_then(|value| simplify(cast(value, field.data_type().clone())))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
            match (fold(left, simplify)?, fold(right, simplify)?) {
                (Some(left), Some(right)) => evaluate(&binary_expr(left, *op, right))?,
                (left, right) => left.or(right).filter(|factor| *op == Operator::Multiply && is_zero(factor)),
            }
        }
        _ => {
            operand.apply_children(|child| check(child, simplify))?;
            simplify(operand.clone())
        }
    })
}

/// Any error but an overflow is left for the rows that reach it, if any do.
fn evaluate(arithmetic: &Expr) -> Result<Option<Expr>> {
    let compiled = Expression::compile(arithmetic, &DFSchema::empty());
    match compiled.and_then(|it| it.evaluate(&RowBatch::new(Vec::new(), 1))) {
        Ok(value) => Ok(Some(lit(ScalarValue::try_from_array(&value, 0)?))),
        Err(error) if error.to_string().contains("overflow") => Err(error),
        Err(_) => Ok(None),
    }
}
