//! Tests a predicate part by part, so that a part does not fail on a row that another has already decided.
//!
//! In `is_number(code) AND code::INT > 9` the first part guards the second. But the optimiser reorders conditions, and Arrow
//! evaluates both sides of an `AND` for every row. So a part that fails is tried again once the others have narrowed its rows.
//!
//! Invariant: a part is taken for false only on rows whose outcome it cannot change.

use arrow::buffer::BooleanBuffer;
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

/// A predicate's tree of `AND` and `OR`.
enum Part<'a> {
    All(Vec<Part<'a>>),
    Any(Vec<Part<'a>>),
    Pending(&'a Expr),
    /// The rows for which it is true.
    Tested(BooleanBuffer),
}

/// Marks which of `count` rows pass. `test` gives one part's outcomes for the rows that it is shown a mask of.
pub(super) fn passes(
    predicate: &Expr,
    count: usize,
    test: impl Fn(&Expr, &BooleanBuffer) -> Result<BooleanBuffer>,
) -> Result<BooleanBuffer> {
    let mut root = Part::of(predicate);
    loop {
        let (mut has_advanced, mut failure) = (false, None::<DataFusionError>);
        root.test_pending(&BooleanBuffer::new_set(count), &mut |part, rows| {
            let tested = if rows.has_true() { test(part, rows) } else { Ok(BooleanBuffer::new_unset(0)) };
            let outcomes = tested.map_err(|error| _ = failure.get_or_insert(error)).ok()?;
            has_advanced = true;
            let mut outcomes = outcomes.iter();
            Some(rows.iter().map(|is_shown| is_shown && outcomes.next() == Some(true)).collect())
        });
        match failure {
            None => return Ok(root.outcomes(count, false)),
            Some(error) if !has_advanced => return Err(error),
            Some(_) => {}
        }
    }
}

impl<'a> Part<'a> {
    fn of(expr: &'a Expr) -> Part<'a> {
        let parts = |op| split_binary(expr, op).into_iter().map(Part::of).collect();
        match expr {
            Expr::Alias(alias) => Part::of(&alias.expr),
            Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => Part::All(parts(Operator::And)),
            Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => Part::Any(parts(Operator::Or)),
            _ => Part::Pending(expr),
        }
    }

    /// The rows that pass if every pending part is `assumed`.
    fn outcomes(&self, count: usize, assumed: bool) -> BooleanBuffer {
        let constant = |value| if value { BooleanBuffer::new_set(count) } else { BooleanBuffer::new_unset(count) };
        match self {
            Part::All(parts) => parts.iter().fold(constant(true), |all, it| &all & &it.outcomes(count, assumed)),
            Part::Any(parts) => parts.iter().fold(constant(false), |any, it| &any | &it.outcomes(count, assumed)),
            Part::Pending(_) => constant(assumed),
            Part::Tested(passed) => passed.clone(),
        }
    }

    /// Tries each pending part on those of `rows` that the tested parts leave undecided.
    fn test_pending(
        &mut self,
        rows: &BooleanBuffer,
        test: &mut impl FnMut(&Expr, &BooleanBuffer) -> Option<BooleanBuffer>,
    ) {
        let undecided = match self {
            Part::All(_) => rows & &self.outcomes(rows.len(), true),
            _ => rows & &!&self.outcomes(rows.len(), false),
        };
        match self {
            Part::All(parts) | Part::Any(parts) => parts.iter_mut().for_each(|it| it.test_pending(&undecided, test)),
            Part::Pending(expr) => *self = test(expr, rows).map_or(Part::Pending(expr), Part::Tested),
            Part::Tested(_) => {}
        }
    }
}
