//! Expressions that differ only in casts and brackets. DataFusion leaves both out of an expression's name, and in places
//! takes two expressions of one name for the same.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Select};

use super::snippets;
use super::walk::{visit_expressions, visit_expressions_mut};
use crate::error::Result;

/// An expression's text without casts, brackets and tables.
pub(super) fn outline(expr: &Expr) -> String {
    let mut outline = expr.clone();
    let _: ControlFlow<()> = visit_expressions_mut(&mut outline, |part| {
        match part {
            Expr::Cast { expr: inner, .. } | Expr::Nested(inner) => *part = (**inner).clone(),
            Expr::CompoundIdentifier(path) if let Some(name) = path.last() => {
                *part = Expr::Identifier(Ident::new(&name.value))
            }
            Expr::Identifier(name) => name.quote_style = None,
            _ => {}
        }
        ControlFlow::Continue(())
    });
    outline.to_string()
}

/// Wraps the list of each `unnest` that looks like an earlier one in a numbered `CASE`, which the optimiser removes again.
/// Both would otherwise give the first one's items.
pub(super) fn number_unnests(select: &mut Select) -> Result<()> {
    let mut lists = Vec::new();
    let _: ControlFlow<()> = visit_expressions(&select.projection, |expr| {
        if let Expr::Function(call) = expr
            && snippets::last_part(&call.name) == "unnest"
        {
            lists.extend(snippets::plain_arguments(call).into_iter().flatten().cloned());
        }
        ControlFlow::Continue(())
    });
    if lists.len() < 2 {
        return Ok(());
    }
    let outlines = Vec::from_iter(lists.iter().map(outline));
    let visited = visit_expressions_mut(select, |expr| {
        if let Expr::Function(call) = expr
            && snippets::last_part(&call.name) == "unnest"
            && let FunctionArguments::List(arguments) = &mut call.args
            && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(list))] = &mut arguments.args[..]
            && let Some(number) = lists.iter().position(|other| other == list)
            && outlines[..number].contains(&outlines[number])
        {
            let wrapper = snippets::parse(&format!("CASE WHEN 'UNNEST{number}' IS NOT NULL THEN $1 END"));
            *list = snippets::substitute(wrapper.map_or_else(ControlFlow::Break, ControlFlow::Continue)?, &[list]);
        }
        ControlFlow::Continue(())
    });
    visited.break_value().map_or(Ok(()), Err)
}
