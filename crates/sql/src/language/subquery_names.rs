//! Gives different subqueries different names.
//!
//! DataFusion names a group's key, an aggregate or a window function by its text, but leaves out that of any subquery in
//! it. Two that differ only there are refused as duplicates.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::ast::{Expr, Statement, visit_expressions_mut};

use super::macros;
use crate::error::Result;

const TAG: &str = "'SUBQUERY";

pub(super) fn may_have_collided(error: &DataFusionError) -> bool {
    match error.iter().next().map(DataFusionError::find_root) {
        Some(DataFusionError::SchemaError(cause, _)) => {
            matches!(**cause, SchemaError::DuplicateUnqualifiedField { .. })
        }
        Some(DataFusionError::Plan(message)) => message.contains("require unique expression names"),
        _ => false,
    }
}

/// Wraps each subquery in a `CASE` that has its number, and that the optimiser removes again.
pub(super) fn number(statement: &mut Statement) -> Result<()> {
    let mut numbers = HashMap::new();
    let visited = visit_expressions_mut(statement, |expr| {
        match expr {
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {}
            // This subquery is not a value, so its number goes around the whole comparison.
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if let Some(subquery) = unnumbered(right) => {
                **right = subquery;
            }
            _ => return ControlFlow::Continue(()),
        }
        let next = numbers.len();
        let number = numbers.entry(expr.to_string()).or_insert(next);
        let wrapper = macros::parse(&format!("CASE WHEN {TAG}{number}' IS NOT NULL THEN $1 END"));
        *expr = macros::substitute(wrapper.map_or_else(ControlFlow::Break, ControlFlow::Continue)?, &[expr]);
        ControlFlow::Continue(())
    });
    visited.break_value().map_or(Ok(()), Err)
}

fn unnumbered(expr: &Expr) -> Option<Expr> {
    let Expr::Case { conditions, .. } = expr else { return None };
    let branch = conditions.first().filter(|branch| branch.condition.to_string().starts_with(TAG))?;
    if let Expr::Nested(subquery) = &branch.result { Some((**subquery).clone()) } else { None }
}
