//! Small tools for rewriting a syntax tree: parsing a snippet of SQL, filling it in, and reading a call.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName, Query, SelectItem, SetExpr,
    TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::walk::visit_expressions_mut;
use crate::error::Result;

/// Puts the arguments in the places of `$1`, `$2` and so on.
pub(super) fn substitute(mut expansion: Expr, arguments: &[&Expr]) -> Expr {
    let _: ControlFlow<()> = visit_expressions_mut(&mut expansion, |expr| {
        if let Expr::Value(literal) = expr
            && let Value::Placeholder(name) = &literal.value
            && let Some((argument, _)) = arguments.iter().zip(1..).find(|(_, number)| *name == format!("${number}"))
        {
            *expr = Expr::Nested(Box::new((*argument).clone()));
        }
        ControlFlow::Continue(())
    });
    expansion
}

/// The arguments of a call, if they are all expressions, with no names or clauses.
pub(super) fn plain_arguments(call: &Function) -> Option<Vec<&Expr>> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let arguments = list.args.iter().map(plain_argument).collect::<Option<_>>();
    arguments.filter(|_| list.duplicate_treatment.is_none() && list.clauses.is_empty())
}

pub(super) fn plain_argument(argument: &FunctionArg) -> Option<&Expr> {
    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = argument { Some(expr) } else { None }
}

/// What an item of a `SELECT` list computes, unless it is a `*`.
pub(super) fn expr_of(item: &SelectItem) -> Option<&Expr> {
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item { Some(expr) } else { None }
}

pub(super) fn without_brackets(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { without_brackets(inner) } else { expr }
}

/// Replaces `query` by the query `outer`, whose first table is a subquery that `query` then takes the place of.
pub(super) fn enclose(query: &mut Query, outer: &str) -> Result<()> {
    let mut outer = parse_query(outer)?;
    if let SetExpr::Select(select) = &mut *outer.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        std::mem::swap(&mut **subquery, query);
        *query = *outer;
    }
    Ok(())
}

/// A name without its qualifiers and quotes.
pub(super) fn last_part(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|ident| ident.value.clone()).unwrap_or_default()
}

pub(super) fn parse_query(query: &str) -> Result<Box<Query>> {
    Ok(Parser::new(&DuckDbDialect).try_with_sql(query)?.parse_query()?)
}

pub(super) fn parse(expression: &str) -> Result<Expr> {
    Ok(Parser::new(&DuckDbDialect).try_with_sql(expression)?.parse_expr()?)
}
