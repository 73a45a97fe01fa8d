//! Refuses arithmetic on constants that overflows, since the optimiser would fold it to a value that has wrapped around.
//!
//! The optimiser makes new constants as it goes, so this runs before each round of its simplifier.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, LogicalPlan, Operator, binary_expr};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use firstlight_compute::budget::check_or_unwind;

use crate::operators::{Expression, RowBatch};

#[derive(Debug)]
pub(super) struct RefuseOverflow;

impl OptimizerRule for RefuseOverflow {
    fn name(&self) -> &str {
        "refuse_overflow"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let simplifier = std::cell::LazyCell::new(|| {
            let context = SimplifyContext::builder().with_schema(Arc::new(merge_schema(&node.inputs())));
            let context = context.with_query_execution_start_time(config.query_execution_start_time());
            ExprSimplifier::new(context.with_config_options(config.options()).build())
        });
        let constant = |operand: &Expr| {
            check_or_unwind();
            simplifier.simplify(operand.clone()).ok().filter(|simple| matches!(simple, Expr::Literal(..)))
        };
        let check = |expr: &Expr| {
            if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr
                && matches!(op, Operator::Plus | Operator::Minus | Operator::Multiply)
                && !varies(expr)
                && let Some(right) = constant(right)
                && let Some(left) = constant(left)
                && let Ok(arithmetic) = Expression::compile(&binary_expr(left, *op, right), &DFSchema::empty())
                && let Err(error) = arithmetic.evaluate(&RowBatch::new(Vec::new(), 1))
                && error.to_string().contains("overflow")
            {
                return Err(error);
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(check))?;
        drop(simplifier);
        Ok(Transformed::no(node))
    }
}

/// Whether `expr` plainly cannot become a constant, which saves simplifying it.
fn varies(expr: &Expr) -> bool {
    let is_column = |mut operand: &Expr| {
        while let Expr::Cast(Cast { expr, .. }) = operand {
            operand = expr;
        }
        matches!(operand, Expr::Column(_))
    };
    matches!(expr, Expr::BinaryExpr(BinaryExpr { left, right, .. }) if is_column(left) || is_column(right))
}
