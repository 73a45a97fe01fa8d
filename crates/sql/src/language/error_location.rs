//! Finds the place of an error that came without one, as most errors of type do.
//!
//! The culprit is the innermost expression that the query would be sound without: each is tried as NULL in turn.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Spanned, Statement, Value, visit_expressions_mut};
use datafusion::sql::sqlparser::tokenizer::Span;

/// Each suspect costs a planning of the whole query.
const CANDIDATES_MAX: usize = 64;

pub(super) fn locate(statement: &Statement, is_valid: impl Fn(Statement) -> bool) -> Option<Span> {
    let mut trials = (0..CANDIDATES_MAX).map_while(|candidate| without(statement.clone(), candidate));
    trials.find_map(|(trial, place)| is_valid(trial).then_some(place))
}

/// The statement with NULL for one suspect, counted from the inside out, and where that was. A bare name or value is
/// never at fault by itself.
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
