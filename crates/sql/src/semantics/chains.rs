//! Keeps long chains of `AND` or `OR` shallow.
//!
//! DataFusion joins conditions one by one, and then works out the type of every link from all those below it. So a list of
//! thousands, as `(a, b) IN (...)` gives, would take quadratic time.
//!
//! Invariant: the conditions keep their order, and a short chain keeps its shape.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::split_binary_owned;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, binary_expr};

const LINKS_MAX: usize = 32;

/// The `conditions`, joined by `op`. `None` if there are none.
pub(crate) fn joined(mut conditions: Vec<Expr>, op: Operator) -> Option<Expr> {
    if conditions.len() <= LINKS_MAX {
        return conditions.into_iter().reduce(|left, right| binary_expr(left, op, right));
    }
    let second_half = conditions.split_off(conditions.len() / 2);
    Some(binary_expr(joined(conditions, op)?, op, joined(second_half, op)?))
}

/// Balances the long chains in the condition of a filter or a join.
pub(crate) fn balance(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) {
        return Ok(Transformed::no(node));
    }
    node.map_expressions(|condition| {
        condition.transform_down(|part| match part {
            Expr::BinaryExpr(BinaryExpr { op, .. }) if op.is_logic_operator() && is_long(&part, op) => {
                let balanced = joined(split_binary_owned(part, op), op).unwrap_or_default();
                Ok(Transformed::yes(balanced))
            }
            _ => Ok(Transformed::no(part)),
        })
    })
}

/// A balanced chain of any length that fits in memory is not long.
fn is_long(chain: &Expr, op: Operator) -> bool {
    let mut links = std::iter::successors(Some(chain), |link| match link {
        Expr::BinaryExpr(link) if link.op == op => Some(&*link.left),
        _ => None,
    });
    links.nth(2 * LINKS_MAX).is_some()
}
