//! Builds syntax from our own text, with the query's nodes put in as they are. They keep their places for errors, and are
//! never parsed again.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, ExcludeSelectItem, Expr, Ident, ObjectName, Query, Select, SelectItem, SetExpr, TableAlias,
    TableFactor, WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::error::Result;
use crate::language::snippets;

/// The expression `text`, with `arguments` for `$1`, `$2` and so on.
pub(super) fn expression(text: &str, arguments: &[&Expr]) -> Result<Expr> {
    Ok(snippets::substitute(snippets::parse(text)?, arguments))
}

/// The query `text`, which is one `SELECT`, as `fill` has changed it.
pub(super) fn query(text: &str, fill: impl FnOnce(&mut Select)) -> Result<Box<Query>> {
    let mut query = snippets::parse_query(text)?;
    if let SetExpr::Select(select) = &mut *query.body {
        fill(select);
    }
    Ok(query)
}

pub(super) fn derived(subquery: Box<Query>, alias: Option<TableAlias>) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery, alias, sample: None }
}

pub(super) fn alias(name: Ident) -> TableAlias {
    TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

pub(super) fn named(expr: Expr, name: impl Into<String>) -> SelectItem {
    SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) }
}

/// `* EXCLUDE (columns)`, with each column once.
pub(super) fn star_without(columns: impl IntoIterator<Item = Ident>) -> SelectItem {
    let mut columns = Vec::from_iter(columns);
    columns.sort_by_key(|it| it.value.to_lowercase());
    columns.dedup_by_key(|it| it.value.to_lowercase());
    let excluded = ExcludeSelectItem::Multiple(columns.into_iter().map(ObjectName::from).collect());
    SelectItem::Wildcard(WildcardAdditionalOptions { opt_exclude: Some(excluded), ..Default::default() })
}

/// The `AND` of `conditions`, if there are any.
pub(super) fn all_of(conditions: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    let bracketed = |condition| Box::new(Expr::Nested(Box::new(condition)));
    let and = |left, right| Expr::BinaryOp { left: bracketed(left), op: BinaryOperator::And, right: bracketed(right) };
    conditions.into_iter().reduce(and)
}

/// Each token that is not white space, after its index, as a keyword in upper case or a bracket. Any other is empty.
pub(super) fn keywords(tokens: &[TokenWithSpan]) -> Vec<(usize, String)> {
    let spell = |(index, token): (usize, &TokenWithSpan)| match &token.token {
        Token::Whitespace(_) => None,
        Token::Word(word) if word.quote_style.is_none() => Some((index, word.value.to_ascii_uppercase())),
        Token::LParen | Token::RParen => Some((index, token.token.to_string())),
        _ => Some((index, String::new())),
    };
    tokens.iter().enumerate().filter_map(spell).collect()
}
