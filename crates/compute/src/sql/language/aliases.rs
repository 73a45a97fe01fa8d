//! Lets a column's alias be used later in the same `SELECT` list, and in `WHERE`, as DuckDB does.
//!
//! Invariant: a real column always wins, because a name is taken for an alias only once planning has failed on it.

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, SchemaError, Span};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{
    Expr, Select, SelectItem, Spanned, Statement, VisitMut, VisitorMut, visit_expressions_mut,
};

use super::bounds;
use super::catalog::Catalog;
use crate::sql::error::Error;

/// Each use costs one more attempt at planning.
const MOST_USES: usize = 200;

/// Each use is written out, so aliases that are made of aliases can double at every step.
const MOST_ADDED_TERMS: usize = 5_000;

pub(super) fn plan(mut statement: Statement, catalog: &Catalog) -> Result<LogicalPlan> {
    let (mut uses, mut first_terms) = (0, None);
    loop {
        let outcome = SqlToRel::new(catalog).sql_statement_to_plan(statement.clone());
        let unknown = outcome.as_ref().err().and_then(unknown_name).filter(|_| uses < MOST_USES);
        if unknown.is_none_or(|mut unknown| statement.visit(&mut unknown).is_continue()) {
            return outcome;
        }
        let terms = bounds::terms(&statement)?;
        if terms > *first_terms.get_or_insert(terms) + MOST_ADDED_TERMS {
            let why = "The aliases here build on one another too much; define some of them in a subquery";
            return Err(Error::refusal_at(statement.span(), why).into());
        }
        uses += 1;
    }
}

/// Where a name is that no column has.
struct Unknown(Span);

fn unknown_name(error: &DataFusionError) -> Option<Unknown> {
    let first = error.iter().next()?;
    let DataFusionError::SchemaError(cause, _) = first.find_root() else { return None };
    matches!(**cause, SchemaError::FieldNotFound { .. }).then_some(Unknown(first.diagnostic()?.span?))
}

/// Breaks once it has put an alias's definition in the name's place.
impl VisitorMut for Unknown {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for place in 0..select.projection.len() {
            let SelectItem::ExprWithAlias { expr: definition, alias } = select.projection[place].clone() else {
                continue;
            };
            let mut substitute = |expr: &mut Expr| match expr {
                Expr::Identifier(name)
                    if name.value == alias.value && Span::try_from_sqlparser_span(name.span) == Some(self.0) =>
                {
                    *expr = Expr::Nested(Box::new(definition.clone()));
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            };
            select.projection[place + 1..]
                .iter_mut()
                .try_for_each(|item| visit_expressions_mut(item, &mut substitute))?;
            visit_expressions_mut(&mut select.selection, &mut substitute)?;
        }
        ControlFlow::Continue(())
    }
}
