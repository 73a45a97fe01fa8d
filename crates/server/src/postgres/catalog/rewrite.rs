//! Rewrites a query of PostgreSQL's catalog into SQL that DataFusion can plan.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::ControlFlow::{self, Continue};

use firstlight_sql::walk::walk_mut;
use sqlparser::ast::{
    BinaryOperator, DataType, Expr, FunctionArguments, Ident, Query, Select, SelectItem, SetExpr, Statement,
    TableFactor, Value, VisitorMut,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};

use super::calls::{self, BARE_FUNCTIONS, folded, plain_argument, string_in, type_oid};
use super::emptiness::{catalog_table, has_no_rows, is_provably_empty};
use super::snapshot::CatalogSnapshot;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::parameters::quoted;

/// The columns that name a function. PostgreSQL also compares them with OIDs, of which zero means none.
const FUNCTION_COLUMNS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];

/// The tables that a query needs, each with the columns that it is seen to name.
pub(super) type ColumnsByTable = BTreeMap<String, BTreeSet<String>>;

/// Rewrites `statement` in place, and returns the catalog tables that it still reads.
pub(super) fn rewrite(statement: &mut Statement, snapshot: &CatalogSnapshot) -> Result<ColumnsByTable> {
    let mut rewriter = Rewriter { snapshot, tables: Vec::new(), columns: Vec::new() };
    if let ControlFlow::Break(error) = walk_mut(statement, &mut rewriter) {
        return Err(error);
    }
    let mut wanted = ColumnsByTable::new();
    for (table, alias) in rewriter.tables {
        let columns = rewriter.columns.iter().filter(|(qualifier, _)| *qualifier == alias);
        wanted.entry(table).or_default().extend(columns.map(|(_, column)| column.clone()));
    }
    Ok(wanted)
}

struct Rewriter<'a> {
    snapshot: &'a CatalogSnapshot,
    /// The catalog tables that the query reads, each with its alias.
    tables: Vec<(String, String)>,
    /// The qualified columns that the query names, as `(qualifier, column)`.
    columns: Vec<(String, String)>,
}

impl VisitorMut for Rewriter<'_> {
    type Break = Error;

    /// Replaces a provably empty query with a trivial one.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let simpler = match is_provably_empty(&query.body) {
            true => first_select(&query.body).map(without_rows),
            false => flat_type_lookup(query),
        };
        if let Some(Ok(simpler)) = simpler.map(|sql| parse(&sql, Parser::parse_query)) {
            *query = *simpler;
        }
        Continue(())
    }

    /// Gives columns PostgreSQL's names. DataFusion needs them distinct, so repeats are padded with spaces.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        // This is one branch of a union.
        if has_no_rows(select)
            && let Ok(trivial) = parse(&without_rows(select), Parser::parse_select)
        {
            *select = trivial;
        }
        let mut taken = names_also_in_wildcards(select);
        for item in &mut select.projection {
            let mut name = name_of(item);
            let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { continue };
            while !taken.insert(name.clone()) {
                name.push(' ');
            }
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
        }
        Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let Some(Ok(table)) = function_as_table(factor).map(|sql| parse(&sql, Parser::parse_table_factor)) {
            *factor = table;
        }
        if let (Some(table), TableFactor::Table { alias, .. }) = (catalog_table(factor), &*factor) {
            let own = table.rsplit('.').next().unwrap_or_default();
            let alias = alias.as_ref().map_or(own, |alias| &alias.name.value).to_lowercase();
            self.tables.push((table, alias));
        }
        Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        loop {
            match self.simpler(expr) {
                Ok(Some(simpler)) => *expr = simpler,
                Ok(None) => return Continue(()),
                Err(error) => return ControlFlow::Break(error),
            }
        }
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let null = Expr::value(Value::Null);
        match expr {
            Expr::CompoundIdentifier(path) if let [.., qualifier, column] = &path[..] => {
                self.columns.push((qualifier.value.to_lowercase(), column.value.to_lowercase()));
            }
            // A `CASE` whose every branch is NULL is NULL, so its conditions need not be planned.
            Expr::Case { conditions, else_result, .. }
                if conditions.iter().map(|when| &when.result).chain(else_result.as_deref()).all(|it| *it == null) =>
            {
                *expr = null;
            }
            _ => {}
        }
        Continue(())
    }
}

impl Rewriter<'_> {
    /// One step of simplification: an equivalent of `expr` that DataFusion knows, or `None` if there is no such step.
    fn simpler(&self, expr: &Expr) -> Result<Option<Expr>> {
        let sql = match expr {
            Expr::Collate { expr, .. } => return Ok(Some((**expr).clone())),
            Expr::Subquery(query) if is_provably_empty(&query.body) => "NULL".to_owned(),
            Expr::Exists { subquery, negated } if is_provably_empty(&subquery.body) => negated.to_string(),
            Expr::InSubquery { subquery, negated, .. } if is_provably_empty(&subquery.body) => negated.to_string(),
            Expr::BinaryOp { left, op: BinaryOperator::PGCustomBinaryOperator(path), right } => {
                format!("({left}) {} ({right})", path.concat())
            }
            Expr::BinaryOp { left, op, right }
                if matches!(&**right, Expr::Value(zero) if zero.to_string() == "0")
                    && column_name(left).is_some_and(|name| FUNCTION_COLUMNS.contains(&&*name)) =>
            {
                format!("{left} {op} '-'")
            }
            // DataFusion accepts only the backslash as an escape character.
            Expr::Like { negated, expr, pattern, escape_char: Some(escape), .. } => {
                let escaped = pattern.to_string().replace(escape.to_string().trim_matches('\''), "\\");
                format!("({expr}) {}LIKE {escaped}", if *negated { "NOT " } else { "" })
            }
            Expr::Cast { expr, data_type: DataType::Regclass, .. } => match string_in(expr) {
                Some(name) => calls::relation_oid(self.snapshot, &name)
                    .or(name.parse().ok())
                    .ok_or_else(|| Error::new(code::UNDEFINED_TABLE, format!("there is no table named {name}")))?
                    .to_string(),
                None => return Ok(Some((**expr).clone())),
            },
            Expr::Cast { expr, data_type: DataType::Custom(name, _), .. } => {
                match (name.to_string().to_lowercase().as_str(), string_in(expr)) {
                    ("regtype", Some(name)) => type_oid(&name),
                    ("regtype", None) => format!("format_type({expr}, NULL)"),
                    ("regproc", Some(name)) => quoted(name.trim_start_matches("pg_catalog.")),
                    ("oid", _) => format!("CAST({expr} AS BIGINT)"),
                    _ => return Ok(Some((**expr).clone())),
                }
            }
            Expr::Cast { expr, data_type: array @ DataType::Array(_), .. }
                if array.to_string().eq_ignore_ascii_case("oid[]") =>
            {
                format!("CAST({expr} AS BIGINT[])")
            }
            Expr::Identifier(name)
                if name.quote_style.is_none() && BARE_FUNCTIONS.contains(&&*name.value.to_lowercase()) =>
            {
                calls::expand(self.snapshot, &name.value.to_lowercase(), &[])?.unwrap_or_default()
            }
            Expr::Function(call) => {
                let arguments = match &call.args {
                    FunctionArguments::List(list) => list.args.iter().filter_map(plain_argument).collect(),
                    FunctionArguments::Subquery(query) if is_provably_empty(&query.body) => {
                        return Ok(Some(Expr::value(Value::Null)));
                    }
                    _ => Vec::new(),
                };
                let Some(sql) = calls::expand(self.snapshot, &call.name.to_string().to_lowercase(), &arguments)? else {
                    return Ok(None);
                };
                sql
            }
            _ => return Ok(None),
        };
        let parsed = parse(&sql, Parser::parse_expr);
        parsed.map(Some).map_err(|error| Error::new(code::FEATURE_NOT_SUPPORTED, format!("cannot use {expr}: {error}")))
    }
}

fn parse<T>(sql: &str, part: fn(&mut Parser<'static>) -> Result<T, ParserError>) -> Result<T, ParserError> {
    part(&mut Parser::new(&PostgreSqlDialect {}).try_with_sql(sql)?)
}

fn first_select(mut body: &SetExpr) -> Option<&Select> {
    while let SetExpr::SetOperation { left, .. } = body {
        body = left;
    }
    body.as_select()
}

/// A `SELECT` with the same column names, and no rows.
fn without_rows(select: &Select) -> String {
    let columns = select.projection.iter().map(|item| format!("NULL AS {}", Ident::with_quote('"', name_of(item))));
    format!("SELECT {} WHERE false", Vec::from_iter(columns).join(", "))
}

/// asyncpg looks up array types with a recursive query that follows domains, ranges and composite types, and that
/// DataFusion cannot plan. There are none of those here, so this flat query has its rows. It expects `"char"`s as bytes.
fn flat_type_lookup(query: &Query) -> Option<String> {
    let [tree] = &query.with.as_ref().filter(|with| with.recursive)?.cte_tables[..] else { return None };
    let wanted =
        first_select(&tree.query.body).filter(|_| tree.alias.name.value == "typeinfo_tree")?.selection.as_ref()?;
    Some(format!(
        "SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, CAST(t.typtype AS BYTEA) AS kind, NULL AS basetype,
            t.typelem AS elemtype, CASE WHEN t.typelem > 0 THEN CAST(t.typdelim AS BYTEA) END AS elemdelim,
            NULL AS range_subtype, NULL AS attrtypoids, NULL AS attrnames, CAST(t.oid <> ti.oid AS INTEGER) AS depth,
            NULL AS basetype_name, coalesce(format_type(t.typelem, NULL), '-') AS elemtype_name,
            NULL AS range_subtype_name
        FROM pg_type AS ti JOIN pg_type AS t ON t.oid IN (ti.oid, ti.typelem) WHERE {wanted} ORDER BY depth DESC"
    ))
}

/// A table or subquery that stands for a function in `FROM`. As in PostgreSQL, its column is named after its alias.
fn function_as_table(factor: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, alias, args: Some(arguments), .. } = factor else { return None };
    let function = name.0.last()?.as_ident()?;
    let table = alias.as_ref().map_or(function, |alias| &alias.name);
    let column = alias.iter().flat_map(|alias| &alias.columns).next().map_or(table, |column| &column.name);
    let arguments = Vec::from_iter(arguments.args.iter().map(ToString::to_string)).join(", ");
    Some(match &*folded(function) {
        "pg_get_keywords" => format!("pg_get_keywords AS {table}"),
        "generate_series" => format!("(SELECT unnest(short_series({arguments})) AS {column}) AS {table}"),
        _ => format!("(SELECT {function}({arguments}) AS {column}) AS {table}"),
    })
}

/// The names of the columns that a `SELECT` has twice, as in `SELECT c.oid, c.*`.
fn names_also_in_wildcards(select: &Select) -> HashSet<String> {
    let is_wildcard = |item: &&SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let wildcards: HashSet<String> = select.projection.iter().filter(is_wildcard).map(ToString::to_string).collect();
    let repeated = select.projection.iter().filter(|item| match item {
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(path)) => {
            wildcards.contains("*") || wildcards.contains(&format!("{}.*", path[0]))
        }
        SelectItem::UnnamedExpr(Expr::Identifier(_)) => wildcards.contains("*"),
        _ => false,
    });
    repeated.map(name_of).collect()
}

/// The name that PostgreSQL would give this output column.
fn name_of(item: &SelectItem) -> String {
    let name = match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        SelectItem::UnnamedExpr(expr) => column_name(expr),
        _ => None,
    };
    name.unwrap_or_else(|| "?column?".to_owned())
}

fn column_name(mut expr: &Expr) -> Option<String> {
    while let Expr::Cast { expr: inner, .. } = expr {
        expr = inner;
    }
    Some(folded(match expr {
        Expr::Identifier(name) => name,
        Expr::CompoundIdentifier(path) => path.last()?,
        Expr::Function(call) => call.name.0.last()?.as_ident()?,
        _ => return None,
    }))
}
