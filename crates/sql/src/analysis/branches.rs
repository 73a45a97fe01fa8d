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

/// The inverse of [`of_each_branch`]. Returns `None` for an expression that is the same in every branch.
pub(super) fn alternatives(expr: &Expr) -> Option<Vec<&Expr>> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(first) }) = expr else { return None };
    let is_by_branch = when_then_expr.iter().zip(1..).all(|((when, _), number)| **when == is_branch(number));
    is_by_branch.then(|| [&**first].into_iter().chain(when_then_expr.iter().map(|(_, then)| &**then)).collect())
}

/// What `formula` comes to in the branch of this `number`.
pub(super) fn in_branch(formula: &Expr, number: i32) -> Result<Expr> {
    let chosen = formula.clone().transform_up(|part| match alternatives(&part) {
        Some(by_branch) => Ok(Transformed::yes(by_branch.get(number as usize).map_or(by_branch[0], |own| own).clone())),
        None => Ok(Transformed::no(part)),
    });
    Ok(chosen?.data)
}

fn is_branch(number: i32) -> Expr {
    ident(BRANCH).eq(lit(number))
}
