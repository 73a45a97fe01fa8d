//! Forms of SQL that DataFusion's parser or planner lacks, each rewritten in terms of those that it has.
//!
//! A form that depends on which table a name belongs to leaves a *mark* in the syntax tree: a call of a function that
//! does nothing. The [binder](super::binder), the planner or one of the [rules](super::rules) then finds the mark.
//!
//! Invariant: the rules for clauses and tables run before the [allow-list](super::allowed), which therefore checks all
//! that they have moved. No mark outlives its rule.

pub(super) mod advice;
pub(super) mod aggregates;
pub(super) mod asof;
pub(super) mod columns;
pub(super) mod dates;
pub(super) mod dialect;
pub(super) mod distinct_on;
mod fetch;
mod filter;
mod from_first;
mod grouping_sets;
mod in_values;
mod operators;
mod pivot_statements;
pub(super) mod pivots;
pub(super) mod table_functions;
mod templates;
mod window_calls;

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use datafusion::sql::sqlparser::ast::{Expr, Query, Select, TableFactor, TableWithJoins, VisitorMut};
use datafusion::sql::sqlparser::tokenizer::TokenWithSpan;

use super::kernel::stand_in;
use super::text_limits;
use super::walk::walk_mut;
use crate::error::{Error, Result};

/// A rewrite, by the kind of node that it is shown. It leaves alone any node that is not of its form.
enum Rule {
    Tokens(fn(Vec<TokenWithSpan>) -> Vec<TokenWithSpan>),
    Query(fn(&mut Query) -> Result<()>),
    Joins(fn(&mut TableWithJoins) -> Result<()>),
    /// These two return the node's replacement.
    Table(fn(&TableFactor) -> Result<Option<TableFactor>>),
    Expression(fn(&Expr) -> Result<Option<Expr>>),
}

/// No rule depends on another, so their order does not matter.
const RULES: &[Rule] = &[
    Rule::Tokens(pivot_statements::into_clauses),
    Rule::Tokens(from_first::add_select),
    Rule::Tokens(filter::add_where),
    Rule::Tokens(in_values::into_subquery),
    Rule::Tokens(asof::add_match_condition),
    Rule::Tokens(window_calls::without_table_keywords),
    Rule::Tokens(window_calls::emit_final_into_call),
    Rule::Query(fetch::into_limit),
    Rule::Query(distinct_on::mark),
    Rule::Joins(asof::mark),
    Rule::Table(table_functions::into_subquery),
    Rule::Table(pivots::pivot),
    Rule::Table(pivots::unpivot),
    Rule::Expression(aggregates::ordered),
    Rule::Expression(aggregates::regression),
    Rule::Expression(aggregates::other_means),
    Rule::Expression(aggregates::list_of_percentiles),
    Rule::Expression(aggregates::ignore_nulls),
    Rule::Expression(grouping_sets::spell_out),
    Rule::Expression(dates::computed_interval),
    Rule::Expression(dates::call),
    Rule::Expression(operators::json),
    Rule::Expression(operators::computed_zone),
];

/// The functions that are marks.
pub(super) fn marks() -> [Arc<ScalarUDF>; 3] {
    [distinct_on::MARK, asof::MARK, dates::BARE_UNIT].map(|name| Arc::new(stand_in(name, DataType::Boolean)))
}

/// Respells what the parser would not read.
pub(super) fn rewrite_tokens(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    RULES.iter().fold(tokens, |tokens, rule| if let Rule::Tokens(rule) = rule { rule(tokens) } else { tokens })
}

/// Rewrites the clauses and tables of a query as it was parsed, innermost first.
pub(super) fn rewrite_clauses(query: &mut Query) -> Result<()> {
    walk_mut(query, &mut Clauses).break_value().map_or(Ok(()), Err)
}

/// The replacement for one expression, whose names must be in lower case by now.
pub(super) fn rewrite_expression(expr: &Expr) -> Result<Option<Expr>> {
    let mut replacements =
        RULES.iter().filter_map(|rule| if let Rule::Expression(rule) = rule { rule(expr).transpose() } else { None });
    replacements.next().transpose()
}

struct Clauses;

impl VisitorMut for Clauses {
    type Break = Error;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        for_each_rule(|rule| if let Rule::Query(rule) = rule { rule(query) } else { Ok(()) })
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for_each_rule(
            |rule| if let Rule::Joins(rule) = rule { select.from.iter_mut().try_for_each(rule) } else { Ok(()) },
        )
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        for_each_rule(|rule| match (rule, &mut *factor) {
            (Rule::Joins(rule), TableFactor::NestedJoin { table_with_joins, .. }) => rule(table_with_joins),
            (Rule::Table(rule), factor) => rule(factor)?.map_or(Ok(()), |replacement| {
                *factor = replacement;
                // A rule may repeat an expression, which may itself hold such a table.
                text_limits::check_tree(factor)
            }),
            _ => Ok(()),
        })
    }
}

fn for_each_rule(apply: impl FnMut(&Rule) -> Result<()>) -> ControlFlow<Error> {
    RULES.iter().try_for_each(apply).map_or_else(ControlFlow::Break, ControlFlow::Continue)
}
