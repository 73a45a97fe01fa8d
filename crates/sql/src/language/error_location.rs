//! Locates an error that DataFusion reported without a span, as it does most type errors.
//!
//! Each expression is replaced by NULL in turn, innermost first. The first whose removal makes the query valid is the
//! one to point at.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Spanned, Statement, Value};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::walk::visit_expressions_mut;

/// The most expressions to try, since each try plans the whole query.
const CANDIDATES_MAX: usize = 64;

pub(super) fn locate(statement: &Statement, is_valid: impl Fn(Statement) -> bool) -> Option<Span> {
    let mut trials = (0..CANDIDATES_MAX).map_while(|candidate| without(statement.clone(), candidate));
    trials.find_map(|(trial, place)| is_valid(trial).then_some(place))
}

/// Replaces expression number `candidate`, in post-order, with NULL, and returns the statement and that expression's
/// span. Bare names and literals are skipped, since they cannot be at fault alone.
fn without(mut statement: Statement, candidate: usize) -> Option<(Statement, Span)> {
    let mut candidates = 0..;
    let place = visit_expressions_mut(&mut statement, |expr| {
        let is_bare = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_));
        if is_bare || candidates.next() != Some(candidate) {
            return ControlFlow::Continue(());
        }
        ControlFlow::Break(std::mem::replace(expr, Expr::value(Value::Null)).span())
    });
    Some((statement, place.break_value()?))
}
