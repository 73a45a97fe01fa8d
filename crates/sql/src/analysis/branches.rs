//! Expressions that differ between the branches of a union that runs as one aggregate, whose first key is the branch.
//!
//! Invariant: in the groups of a branch, [`in_branch`] gives an expression of the same value, which uses no other
//! branch's calls.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Case, Expr, ident, lit};

use crate::error::Result;

/// The key that numbers the branches, from zero. A query's own names are in lower case.
pub(crate) const BRANCH: &str = "BRANCH";

/// An expression that is each of `by_branch` in the groups of that branch, and evaluates no other there.
pub(crate) fn of_each_branch(mut by_branch: Vec<Expr>) -> Expr {
    let first = by_branch.remove(0);
    if by_branch.iter().all(|own| *own == first) {
        return first;
    }
    let arms = by_branch.into_iter().zip(1..).map(|(own, number)| (Box::new(is_branch(number)), Box::new(own)));
    Expr::Case(Case::new(None, arms.collect(), Some(Box::new(first))))
}

/// What `formula` comes to in the branch of this `number`.
pub(super) fn in_branch(formula: &Expr, number: i32) -> Result<Expr> {
    let chosen = formula.clone().transform_up(|part| match part {
        Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(first) })
            if when_then_expr.iter().zip(1..).all(|((when, _), number)| **when == is_branch(number)) =>
        {
            let own = when_then_expr.into_iter().find(|(when, _)| **when == is_branch(number));
            Ok(Transformed::yes(*own.map_or(first, |(_, then)| then)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(chosen?.data)
}

fn is_branch(number: i32) -> Expr {
    ident(BRANCH).eq(lit(number))
}
