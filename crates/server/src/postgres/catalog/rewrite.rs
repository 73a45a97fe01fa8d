//! Rewrites a query of PostgreSQL's catalog into SQL that DataFusion can plan.
//!
//! Most of what tools ask is about indexes, triggers, policies and their like, in SQL that only PostgreSQL can plan.
//! Firstlight has none of those. So a `SELECT` that needs a row of such a table is provably empty, whatever else it
//! says, and is replaced by a trivial one with the same column names.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::ControlFlow::{self, Continue};

use firstlight_sql::walk::{visit_expressions, walk_mut};
use sqlparser::ast::{
    BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Ident, JoinOperator,
    Query, Select, SelectItem, SetExpr, Statement, TableFactor, Value, VisitorMut,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use super::CatalogSnapshot;
use super::tables::{self, DATABASE};
use crate::postgres::error::{Error, Result, code};
use crate::postgres::parameters::quoted;
use crate::postgres::types::TYPES;

/// The functions that SQL calls without parentheses.
pub(super) const BARE_FUNCTIONS: [&str; 5] =
    ["current_catalog", "current_role", "current_schema", "current_user", "session_user"];

/// Whether a function whose name does not start with `pg_` is the catalog's.
pub(super) fn is_function(name: &str) -> bool {
    ["version", "current_database", "current_schema", "current_schemas", "current_setting", "format_type"]
        .contains(&name)
}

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

    /// Replaces a provably empty query with `SELECT NULL AS ... WHERE false`.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        if is_provably_empty(&query.body) {
            let mut first = &*query.body;
            while let SetExpr::SetOperation { left, .. } = first {
                first = left;
            }
            let columns = first.as_select().into_iter().flat_map(|select| &select.projection);
            let columns = columns.map(|item| format!("NULL AS {}", Ident::with_quote('"', name_of(item))));
            let none = format!("SELECT {} WHERE false", columns.collect::<Vec<_>>().join(", "));
            if let Ok(none) = Parser::new(&PostgreSqlDialect {}).try_with_sql(&none).and_then(|mut it| it.parse_query())
            {
                *query = *none;
            }
        }
        Continue(())
    }

    /// Gives columns PostgreSQL's names. DataFusion needs them distinct, so repeats are padded with spaces.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let mut taken = HashSet::new();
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
            // DataFusion accepts only the backslash as an escape character.
            Expr::Like { negated, expr, pattern, escape_char: Some(escape), .. } => {
                let escaped = pattern.to_string().replace(escape.to_string().trim_matches('\''), "\\");
                format!("({expr}) {}LIKE {escaped}", if *negated { "NOT " } else { "" })
            }
            Expr::Cast { expr, data_type: DataType::Regclass, .. } => match string_in(expr) {
                Some(name) => tables::oid_of(name.rsplit('.').next().unwrap_or(&name).trim_matches('"')).to_string(),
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
            Expr::Identifier(name)
                if name.quote_style.is_none() && BARE_FUNCTIONS.contains(&&*name.value.to_lowercase()) =>
            {
                self.call(&name.value.to_lowercase(), &[])?.unwrap_or_default()
            }
            Expr::Function(call) => {
                let arguments = match &call.args {
                    FunctionArguments::List(list) => list.args.iter().filter_map(plain_argument).collect(),
                    FunctionArguments::Subquery(query) if is_provably_empty(&query.body) => {
                        return Ok(Some(Expr::value(Value::Null)));
                    }
                    _ => Vec::new(),
                };
                let Some(sql) = self.call(&call.name.to_string().to_lowercase(), &arguments)? else { return Ok(None) };
                sql
            }
            _ => return Ok(None),
        };
        let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(&sql).and_then(|mut parser| parser.parse_expr());
        parsed.map(Some).map_err(|error| Error::new(code::FEATURE_NOT_SUPPORTED, format!("cannot use {expr}: {error}")))
    }

    /// The SQL that replaces a call of one of PostgreSQL's functions. `None` leaves the call to DataFusion.
    fn call(&self, name: &str, arguments: &[&Expr]) -> Result<Option<String>> {
        let CatalogSnapshot { user, session, settings, tables } = self.snapshot;
        Ok(Some(match (name, arguments) {
            ("version", _) => quoted(&format!("PostgreSQL 16.0 (Firstlight {})", env!("CARGO_PKG_VERSION"))),
            ("current_database" | "current_catalog" | "pg_get_userbyid", _) => quoted(DATABASE),
            ("current_schema", _) => quoted("public"),
            ("current_schemas", _) => "ARRAY['pg_catalog', 'public']".to_owned(),
            ("current_user" | "current_role" | "session_user" | "user", _) => quoted(user),
            ("pg_backend_pid", _) => session.to_string(),
            ("pg_encoding_to_char" | "pg_client_encoding", _) => quoted("UTF8"),
            ("pg_is_in_recovery" | "pg_is_other_temp_schema" | "pg_relation_is_publishable", _) => "false".to_owned(),
            // JDBC derives the name of a temporary schema's TOAST schema this way. There are no such schemas.
            ("replace", [name, part, _]) if string_in(part).is_some_and(|it| it == "pg_temp_") => format!("({name})"),
            ("pg_advisory_unlock_all", _) => NO_TEXT.to_owned(),
            ("pg_my_temp_schema", _) => "0".to_owned(),
            ("current_setting", [name, missing_ok @ ..]) => {
                match settings.get(&string_in(name).unwrap_or_default().to_lowercase()) {
                    Some(value) => quoted(value),
                    None if missing_ok.is_empty() => {
                        return Err(Error::new(code::UNDEFINED_OBJECT, format!("there is no setting {name}")));
                    }
                    None => NO_TEXT.to_owned(),
                }
            }
            ("to_regtype", [name]) => type_oid(&string_in(name).unwrap_or_default()),
            (
                "pg_table_size" | "pg_relation_size" | "pg_total_relation_size",
                [Expr::CompoundIdentifier(_) | Expr::Identifier(_)],
            ) => {
                let sizes =
                    tables.iter().map(|table| format!(" WHEN {} THEN {}", tables::oid_of(&table.name), table.bytes));
                format!("CASE {} WHEN 0 THEN 0 {} END", arguments[0], sizes.collect::<String>())
            }
            ("pg_size_pretty", [bytes]) => format!("CAST((({bytes}) + 1023) / 1024 AS TEXT) || ' kB'"),
            // Names match in any case, and tables' names need no quotes.
            ("quote_ident", [name]) => format!("({name})"),
            // Every array in the catalog is NULL: there are no options and no grants.
            ("array_to_string", [Expr::CompoundIdentifier(_) | Expr::BinaryOp { .. }, _]) => NO_TEXT.to_owned(),
            _ if name.ends_with("_is_visible") || name.ends_with("_privilege") || name == "pg_has_role" => {
                "true".to_owned()
            }
            _ if name.starts_with("pg_get_") || name.ends_with("_description") => NO_TEXT.to_owned(),
            _ => return Ok(None),
        }))
    }
}

const NO_TEXT: &str = "CAST(NULL AS TEXT)";

fn type_oid(name: &str) -> String {
    let found = TYPES.iter().find(|entry| entry.name == name || entry.long_name == name);
    found.map_or_else(|| "CAST(NULL AS BIGINT)".to_owned(), |entry| entry.oid.to_string())
}

fn plain_argument(argument: &FunctionArg) -> Option<&Expr> {
    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = argument { Some(expr) } else { None }
}

fn string_in(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Value(literal) => literal.value.clone().into_string(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => string_in(expr),
        _ => None,
    }
}

/// The name that PostgreSQL would give this output column.
fn name_of(item: &SelectItem) -> String {
    let folded = |name: &Ident| if name.quote_style.is_some() { name.value.clone() } else { name.value.to_lowercase() };
    let mut expr = match item {
        SelectItem::ExprWithAlias { alias, .. } => return folded(alias),
        SelectItem::UnnamedExpr(expr) => Some(expr),
        _ => None,
    };
    while let Some(Expr::Cast { expr: inner, .. }) = expr {
        expr = Some(inner);
    }
    let name = match expr {
        Some(Expr::Identifier(name)) => Some(name),
        Some(Expr::CompoundIdentifier(path)) => path.last(),
        Some(Expr::Function(call)) => call.name.0.last().and_then(|part| part.as_ident()),
        _ => None,
    };
    name.map_or_else(|| "?column?".to_owned(), folded)
}

fn catalog_table(factor: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, args: None, .. } = factor else { return None };
    let name = name.to_string().replace('"', "").to_lowercase();
    (name.starts_with("pg_") || name.starts_with("information_schema.")).then_some(name)
}

/// Whether a query must have no rows, because it needs a row of a table that is always empty.
fn is_provably_empty(body: &SetExpr) -> bool {
    let select = match body {
        SetExpr::SetOperation { left, right, .. } => return is_provably_empty(left) && is_provably_empty(right),
        SetExpr::Select(select) => select,
        _ => return false,
    };
    let is_empty = |factor: &TableFactor| match factor {
        TableFactor::Derived { subquery, .. } => is_provably_empty(&subquery.body),
        _ => catalog_table(factor).is_some_and(|name| tables::is_empty(&name)),
    };
    let needs_an_empty_table = select.from.iter().any(|from| {
        from.joins.iter().fold(is_empty(&from.relation), |so_far, join| match join.join_operator {
            JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => so_far,
            JoinOperator::Right(_) | JoinOperator::RightOuter(_) => is_empty(&join.relation),
            JoinOperator::FullOuter(_) => false,
            _ => so_far || is_empty(&join.relation),
        })
    });
    // Without `GROUP BY`, an aggregate over no rows still gives one row. Tools use aggregates other than these four
    // only in subqueries.
    let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let counts = visit_expressions(&select.projection, |expr| match expr {
        Expr::Function(call) if ["count", "min", "max", "sum"].contains(&&*call.name.to_string().to_lowercase()) => {
            ControlFlow::Break(())
        }
        _ => Continue(()),
    });
    needs_an_empty_table && (is_grouped || counts.is_continue())
}
