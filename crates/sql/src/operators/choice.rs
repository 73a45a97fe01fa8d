//! A `CASE` that chooses among constants, as the argument of a rate or a key of buckets does.
//!
//! Its result is a dictionary of those constants, with codes that come straight from the conditions' bitmaps. An aggregate
//! then groups by codes rather than by strings, and sees at a glance that a rate's values are all zero or one.
//!
//! Invariant: only the first condition may be one that can fail, since here every row meets every condition.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, nullif};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, lit};
use firstlight_storage::tables::{count_marks, dictionary_of};

use super::batch::may_be_dictionary;
use super::{Expression, RowBatch, combinations, is_comparison};

/// Beyond this, testing every row for every condition costs more than it saves.
const BRANCHES_MAX: usize = 8;

/// A key or an argument of an aggregate.
pub(super) enum AggregateInput {
    /// A condition, and a column that is taken as NULL wherever the condition does not hold. No value is copied.
    Masked([Expression; 2]),
    Choice {
        conditions: Vec<Expression>,
        /// The result of each branch, and then of `ELSE`.
        results: ArrayRef,
    },
    Other {
        expression: Expression,
        /// The columns that it reads.
        inputs: Vec<usize>,
    },
}

impl AggregateInput {
    pub(super) fn compile(expr: &Expr, schema: &DFSchema) -> Result<AggregateInput> {
        if let Some((condition, column)) = masked(expr, schema) {
            return Ok(AggregateInput::Masked([
                Expression::compile(condition, schema)?,
                Expression::compile(column, schema)?,
            ]));
        }
        let choice = branches(expr, schema).and_then(|(conditions, results)| Some((conditions, constants(&results)?)));
        match choice {
            Some((conditions, results)) if results.data_type() == &expr.get_type(schema)? => {
                let conditions = conditions.into_iter().map(|condition| Expression::compile(condition, schema));
                Ok(AggregateInput::Choice { conditions: conditions.collect::<Result<_>>()?, results })
            }
            _ => {
                let (expression, mut is_read) =
                    (Expression::compile(expr, schema)?, vec![false; schema.fields().len()]);
                expression.mark_inputs(&mut is_read);
                let inputs = (0..is_read.len()).filter(|&column| is_read[column]).collect();
                Ok(AggregateInput::Other { expression, inputs })
            }
        }
    }

    pub(super) fn mark_inputs(&self, live: &mut [bool]) {
        match self {
            AggregateInput::Masked(parts) => parts.iter().for_each(|it| it.mark_inputs(live)),
            AggregateInput::Choice { conditions, .. } => conditions.iter().for_each(|it| it.mark_inputs(live)),
            AggregateInput::Other { expression, .. } => expression.mark_inputs(live),
        }
    }

    pub(super) fn evaluate(&self, rows: &RowBatch) -> Result<ArrayRef> {
        let (conditions, results) = match self {
            AggregateInput::Masked([condition, column]) => {
                return Ok(nullif(&column.evaluate(rows)?, &(!&condition.passes(rows)?).into())?);
            }
            AggregateInput::Choice { conditions, results } => (conditions, results),
            AggregateInput::Other { expression, inputs } => {
                let rows = &expression.coarsened(rows);
                return combinations::evaluate(expression, inputs, rows).map_or_else(|| expression.evaluate(rows), Ok);
            }
        };
        // A row's code is the number of conditions that it fails before it meets one.
        let mut failed_so_far: Vec<BooleanBuffer> = Vec::new();
        for condition in conditions {
            let failed = !&condition.passes(rows)?;
            failed_so_far.push(failed_so_far.last().map_or_else(|| failed.clone(), |earlier| earlier & &failed));
        }
        Ok(Arc::new(dictionary_of(count_marks(&failed_so_far, rows.count), results.clone())?))
    }
}

/// The condition and the column of `CASE WHEN condition THEN column END`.
fn masked<'a>(expr: &'a Expr, schema: &DFSchema) -> Option<(&'a Expr, &'a Expr)> {
    let Expr::Case(case) = (if let Expr::Alias(alias) = expr { &*alias.expr } else { expr }) else { return None };
    let (None, [(condition, column)]) = (&case.expr, &case.when_then_expr[..]) else { return None };
    let is_else_null = case.else_expr.as_ref().is_none_or(|it| it.as_literal().is_some_and(ScalarValue::is_null));
    let is_plain = column.try_as_col().is_some() && column.get_type(schema).ok()?.is_primitive();
    (is_else_null && is_plain).then_some((&**condition, &**column))
}

/// The conditions and the results of a `CASE` of constants. A cast around it is moved onto each result.
fn branches<'a>(expr: &'a Expr, schema: &DFSchema) -> Option<(Vec<&'a Expr>, Vec<Expr>)> {
    match expr {
        Expr::Alias(alias) => branches(&alias.expr, schema),
        Expr::Cast(cast) => {
            let (conditions, results) = branches(&cast.expr, schema)?;
            let cast = |result| Expr::Cast(Cast { expr: Box::new(result), field: cast.field.clone() });
            Some((conditions, results.into_iter().map(cast).collect()))
        }
        Expr::Case(case) if case.expr.is_none() && case.when_then_expr.len() <= BRANCHES_MAX => {
            let (conditions, mut results): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter().map(|(when, then)| (&**when, (**then).clone())).unzip();
            let null = || Some(lit(ScalarValue::try_from(expr.get_type(schema).ok()?).ok()?));
            results.push(case.else_expr.as_deref().cloned().or_else(null)?);
            let are_constant = results.iter().all(|result| matches!(result, Expr::Literal(..)));
            (are_constant && conditions.iter().skip(1).all(|it| is_comparison(it))).then_some((conditions, results))
        }
        _ => None,
    }
}

/// The values of constant expressions, if a dictionary may hold them. One that fails may be of a branch that no row takes.
fn constants(results: &[Expr]) -> Option<ArrayRef> {
    let one_row = RowBatch::new(Vec::new(), 1);
    let value = |result| Expression::compile(result, &DFSchema::empty())?.evaluate(&one_row);
    let values = results.iter().map(value).collect::<Result<Vec<_>>>().ok()?;
    concat(&Vec::from_iter(values.iter().map(AsRef::as_ref))).ok().filter(|all| may_be_dictionary(all.data_type()))
}
