//! Refuses a `* REPLACE (... AS name)` that replaces nothing, which the planner would silently ignore.

use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{Ident, Select, SelectItem, Statement, VisitorMut};
use datafusion::sql::sqlparser::tokenizer::Span;
use firstlight_compute::budget::check_or_unwind;

use super::catalog::Catalog;
use super::ordering::fix_hidden_columns;
use super::walk::walk_mut;
use crate::error::Error;

/// Checks each replacement by planning again with its column renamed: if the plan is unchanged, it had no effect. This
/// saves working out what each `*` expands to.
pub(super) fn check(statement: &Statement, plan: &LogicalPlan, catalog: &Catalog) -> Result<()> {
    let mut names = Vec::new();
    let _ = walk_mut(&mut statement.clone(), &mut ReplacedNames(|name: &mut Ident| names.push(name.clone())));
    // Those with no place in the text were added for `USING`, and may name a column that is excluded.
    for name in names.into_iter().filter(|name| name.span != Span::empty()) {
        check_or_unwind();
        let mut probe = statement.clone();
        let _ = walk_mut(
            &mut probe,
            &mut ReplacedNames(|other: &mut Ident| {
                if other.span == name.span && *other == name {
                    // The query's own names are in lower case, so no column has this one.
                    other.value = "UNKNOWN".to_owned();
                }
            }),
        );
        let without = SqlToRel::new(catalog).sql_statement_to_plan(probe).and_then(fix_hidden_columns);
        if without.is_ok_and(|without| without == *plan) {
            let why = format!("This REPLACE of {} has no effect; name a column of the *, and only once", name.value);
            return Err(Error::refusal_at(name.span, why).into());
        }
    }
    Ok(())
}

/// Calls a function with the name of each column that a `REPLACE` is to replace.
struct ReplacedNames<F>(F);

impl<F: FnMut(&mut Ident)> VisitorMut for ReplacedNames<F> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let SelectItem::Wildcard(star) | SelectItem::QualifiedWildcard(_, star) = item {
                let elements = star.opt_replace.iter_mut().flat_map(|replace| &mut replace.items);
                elements.for_each(|element| self.0(&mut element.column_name));
            }
        }
        ControlFlow::Continue(())
    }
}
