//! Parses a query, and applies the rewrites that need only its syntax tree and no catalog.
//!
//! Invariant: every name in the statement ends up in lower case, quoted or not, because names are case-insensitive.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::parser;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, JoinOperator, Select, SelectItem, SetExpr, Spanned, TableFactor, Value, VisitorMut,
    WildcardAdditionalOptions,
};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Span, Token, Tokenizer};
use firstlight_model::SqlEdition;

use super::forms::dialect::QueryDialect;
use super::parser::parse_query;
use super::walk::walk_mut;
use super::windows::WindowCall;
use super::written_aliases::WrittenAliases;
use super::{
    allowed, forms, group_by, lookalikes, macros, numeric, rows, set_operations, snippets, subquery_names, text_limits,
    time_spellings, using, window_source, windows,
};
use crate::error::{Error, Result};
use crate::semantics::distinct_names;

/// The name of the table of ended jobs among a query's tables. No user's table has a dot in its name.
pub const SYSTEM_JOBS: &str = "system.jobs";

/// A parsed and normalised query.
#[derive(Clone)]
pub(crate) struct Syntax {
    pub statement: ast::Statement,
    /// The tables that the query reads, each with the span of its first mention.
    pub mentioned: BTreeMap<String, Span>,
    /// The original spelling of each column alias, by its lower-case form.
    pub spellings: HashMap<String, String>,
    /// The same for each place that has an alias, in a table's list of columns too.
    pub aliases: WrittenAliases,
    /// The names after a dot that were not written in lower case, in lower case.
    pub folded_fields: HashSet<String>,
    /// Every word of the text, as it was written.
    pub words: HashSet<String>,
    /// The query's call of a window function, which has been replaced by a table in the statement.
    pub window_call: Option<WindowCall>,
    /// The query that the call names, unless it can only mean a stream.
    pub source: Option<Box<Syntax>>,
}

impl Syntax {
    pub(crate) fn parse(sql: &str) -> Result<Syntax> {
        Syntax::new(sql, SqlEdition::LATEST, false)
    }

    /// `has_zone` is whether the query's time zone is another than UTC.
    pub(crate) fn new(sql: &str, edition: SqlEdition, has_zone: bool) -> Result<Syntax> {
        let normalize = |query| Syntax::normalize(query, sql, edition, has_zone);
        let mut syntax = normalize(parse_query(&QueryDialect, sql)?)?;
        if let Some(call) = &mut syntax.window_call {
            let candidates = window_source::candidates(&*parse_query(&QueryDialect, sql)?, call)?;
            let candidates = candidates.into_iter().map(normalize).collect::<Result<Vec<_>>>()?;
            // A `WITH` query that has the call, or follows the one that has, is not visible to it.
            syntax.source = candidates.into_iter().find(|source| source.window_call.is_none()).map(Box::new);
            call.has_source = syntax.source.is_some();
        }
        Ok(syntax)
    }

    fn normalize(mut query: Box<ast::Query>, sql: &str, edition: SqlEdition, has_zone: bool) -> Result<Syntax> {
        forms::rewrite_clauses(&mut query)?;
        allowed::check(&query)?;
        let mut normalizer = Normalizer { edition, has_zone, ..Normalizer::default() };
        if let ControlFlow::Break(error) = walk_mut(&mut query, &mut normalizer) {
            return Err(error);
        }
        numeric::casts_into_calls(&mut query)?;
        subquery_names::rename_in_sort_keys(&mut query)?;
        // Check again, since macros have been expanded.
        text_limits::check_tree(&query)?;
        let statement = ast::Statement::Query(query);
        let wrapped = parser::Statement::Statement(Box::new(statement.clone()));
        let mentioned = resolve_table_references(&wrapped, true)?.0.into_iter().map(|table| {
            let place = normalizer.places.get(table.table()).copied().unwrap_or(Span::empty());
            (table.table().to_owned(), place)
        });
        let tokens = Tokenizer::new(&QueryDialect, sql).tokenize().map_err(ParserError::from)?;
        let words =
            tokens.into_iter().filter_map(|it| if let Token::Word(word) = it { Some(word.value) } else { None });
        Ok(Syntax {
            words: words.collect(),
            mentioned: mentioned.collect(),
            statement,
            spellings: normalizer.spellings,
            aliases: normalizer.aliases,
            folded_fields: normalizer.folded_fields,
            window_call: normalizer.window_call,
            source: None,
        })
    }
}

/// Rewrites the syntax tree in one traversal, and collects what [`Syntax`] reports about it.
#[derive(Default)]
struct Normalizer {
    edition: SqlEdition,
    has_zone: bool,
    places: HashMap<String, Span>,
    spellings: HashMap<String, String>,
    aliases: WrittenAliases,
    folded_fields: HashSet<String>,
    window_call: Option<WindowCall>,
    /// How many subqueries have been given an alias, for the sake of a `USING`.
    joined_subqueries: usize,
}

impl VisitorMut for Normalizer {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        if let Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
            keys.iter_mut().for_each(|key| group_by::unbracket(&mut key.expr));
        }
        let listed = query.with.iter().flat_map(|with| &with.cte_tables).flat_map(|subquery| &subquery.alias.columns);
        listed.for_each(|column| self.aliases.add(&column.name));
        name_columns_of(&mut query.body);
        wrap_written_decimals(&mut query.body).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let spelled_out = using::spell_out(query, &mut self.joined_subqueries)
            .and_then(|()| rows::count_table_rows(query))
            .and_then(|()| set_operations::enclose_distinct_sides(&mut query.body));
        spelled_out.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let spelled_out = group_by::spell_out(select).and_then(|()| lookalikes::number_unnests(select));
        spelled_out.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        for join in select.from.iter_mut().flat_map(|from| &mut from.joins) {
            match &join.join_operator {
                JoinOperator::Semi(on) => join.join_operator = JoinOperator::LeftSemi(on.clone()),
                JoinOperator::Anti(on) => join.join_operator = JoinOperator::LeftAnti(on.clone()),
                _ => {}
            }
        }
        // DuckDB's `FROM t` means `SELECT * FROM t`.
        if select.projection.is_empty() {
            select.projection.push(SelectItem::Wildcard(WildcardAdditionalOptions::default()));
        }
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                self.spellings.entry(alias.value.to_lowercase()).or_insert_with(|| alias.value.clone());
            }
            self.aliases.add_those_of(item);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::NestedJoin { alias, .. } = factor
        {
            alias.iter().flat_map(|alias| &alias.columns).for_each(|column| self.aliases.add(&column.name));
        }
        match using::named_join_into_subquery(factor).and_then(|()| windows::replace(factor)) {
            // All calls become one table, so even a call that nothing reads would choose the windows.
            Ok(Some(call)) if self.window_call.as_ref().is_some_and(|earlier| *earlier != call) => {
                let why = "Not supported: a join or a union of two streams, or of two kinds of window. A query can read its \
                           windows only once; make a query for each TUMBLE or HOP, with --name, and join their tables";
                return ControlFlow::Break(Error::refusal_at(factor.span(), why));
            }
            Ok(call) => self.window_call = call.or(self.window_call.take()),
            Err(error) => return ControlFlow::Break(error),
        }
        if let TableFactor::Table { name, alias, .. } = factor {
            if let [_, ast::ObjectNamePart::Identifier(table)] = &name.0[..] {
                alias.get_or_insert_with(|| ast::TableAlias {
                    explicit: true,
                    name: table.clone(),
                    columns: Vec::new(),
                    at: None,
                });
            }
            if allowed::is_system_jobs(name) {
                *name = ast::ObjectName::from(vec![ast::Ident::with_quote_and_span('"', name.span(), SYSTEM_JOBS)]);
            }
            self.places.entry(snippets::last_part(name).to_lowercase()).or_insert(name.span());
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if self.edition >= SqlEdition::Third {
            compare_last(expr);
        }
        let fields = match &*expr {
            Expr::CompoundIdentifier(path) => Vec::from_iter(path.iter().skip(1)),
            Expr::CompoundFieldAccess { access_chain, .. } => {
                Vec::from_iter(access_chain.iter().filter_map(|step| match step {
                    ast::AccessExpr::Dot(Expr::Identifier(field)) => Some(field),
                    _ => None,
                }))
            }
            _ => Vec::new(),
        };
        let folded = fields.into_iter().filter(|field| field.value != field.value.to_lowercase());
        self.folded_fields.extend(folded.map(|field| field.value.to_lowercase()));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let rewritten = match expr {
            _ if let Some(form) = forms::rewrite_expression(expr).transpose() => form.map(Some),
            Expr::Function(call)
                if self.edition >= SqlEdition::Third
                    && let Some(why) = forms::advice::on_withdrawn_function(&snippets::last_part(&call.name)) =>
            {
                Err(Error::refusal_at(call.name.span(), why))
            }
            Expr::Function(function) => macros::expand(function, self.has_zone),
            Expr::Value(literal) => match &literal.value {
                // A literal with an exponent is a DOUBLE. Other literals with a fraction are decimals.
                Value::Number(digits, _) if digits.contains(['e', 'E']) => {
                    snippets::parse(&format!("CAST('{digits}' AS DOUBLE)")).map(Some)
                }
                _ => Ok(None),
            },
            // After a subscript, as in `boxes[1].kg`, DataFusion takes a member's name only as a string.
            Expr::CompoundFieldAccess { access_chain, .. } => {
                for step in access_chain.iter_mut().skip_while(|step| matches!(step, ast::AccessExpr::Dot(_))) {
                    if let ast::AccessExpr::Dot(Expr::Identifier(name)) = step {
                        *step = ast::AccessExpr::Dot(Expr::value(Value::SingleQuotedString(name.value.clone())));
                    }
                }
                Ok(None)
            }
            Expr::AnyOp { left, compare_op, right, .. } if !matches!(**right, Expr::Subquery(_)) => {
                macros::any_in_list(left, compare_op, right, self.edition).map(Some)
            }
            // The parser takes a unit that it does not know for an alias, so `INTERVAL 3 decades` would be 3 seconds.
            Expr::Interval(ast::Interval { value, leading_field: None, .. })
                if value.to_string().trim_matches('\'').trim().parse::<f64>().is_ok() =>
            {
                Err(Error::refusal_at(
                    value.span(),
                    "Put this interval's unit in its quotes, as in INTERVAL '3 decades'",
                ))
            }
            Expr::Interval(ast::Interval { value, leading_field, .. }) if matches!(**value, Expr::Value(_)) => {
                let unit = leading_field.as_ref().map(ToString::to_string).unwrap_or_default();
                let text = format!("{} {unit}", value.to_string().replace('\'', ""));
                let text = text.trim_end();
                // In a window's frame, DataFusion takes only a number in quotes.
                if let Expr::Value(literal) = &mut **value
                    && let Value::Number(digits, _) = &mut literal.value
                {
                    literal.value = Value::SingleQuotedString(std::mem::take(digits));
                }
                // Our own cast keeps the fractions that DataFusion's reading of the literal would drop.
                let is_whole = time_spellings::dropped_fractions(text) == Default::default();
                (!is_whole).then(|| snippets::parse(&format!("CAST('{text}' AS INTERVAL)"))).transpose()
            }
            // DataFusion would put the sign in front of the interval's text, and so negate only its first part.
            Expr::UnaryOp { op: op @ ast::UnaryOperator::Minus, expr } if matches!(**expr, Expr::Interval(_)) => {
                Ok(Some(Expr::UnaryOp { op: *op, expr: Box::new(Expr::Nested(expr.clone())) }))
            }
            _ => rows::expand_comparison(expr),
        };
        // A macro may repeat its argument, which may itself be a macro, so check the size after every expansion.
        match rewritten.and_then(|it| text_limits::check_tree(&it).map(|()| it)) {
            Ok(Some(rewritten)) => *expr = rewritten,
            Ok(None) => {}
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    }

    fn post_visit_ident(&mut self, ident: &mut Ident) -> ControlFlow<Error> {
        ident.value = ident.value.to_lowercase();
        ControlFlow::Continue(())
    }
}

/// Makes `a < b BETWEEN c AND d` compare `a` with the outcome of the test, and likewise for `IN` and `LIKE`. The parser would
/// test the outcome of the comparison.
fn compare_last(test: &mut Expr) {
    use ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    if let Expr::Between { expr: tested, .. }
    | Expr::InList { expr: tested, .. }
    | Expr::InSubquery { expr: tested, .. }
    | Expr::Like { expr: tested, .. }
    | Expr::ILike { expr: tested, .. } = test
        && let Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right } = &**tested
    {
        let (left, op) = (left.clone(), op.clone());
        *tested = right.clone();
        *test = Expr::BinaryOp { left, op, right: Box::new(Expr::Nested(Box::new(test.clone()))) };
    }
}

/// Puts a call around each cast to a decimal or a struct that is a whole cell of `VALUES`, to tell it from DataFusion's.
fn wrap_written_decimals(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().try_for_each(|side| wrap_written_decimals(side))
        }
        SetExpr::Values(values) => {
            for cell in values.rows.iter_mut().flat_map(|row| &mut row.content) {
                if let Expr::Cast { data_type, .. } = snippets::without_brackets(cell)
                    && ["DEC", "NUMERIC", "HUGEINT", "STRUCT"]
                        .iter()
                        .any(|name| data_type.to_string().starts_with(name))
                {
                    *cell = snippets::substitute(snippets::parse("coalesce($1)")?, &[cell]);
                }
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Gives each computed column the name that DuckDB would, and makes repeated names distinct, as DataFusion requires.
fn name_columns_of(body: &mut SetExpr) {
    match body {
        SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().for_each(|side| name_columns_of(side)),
        SetExpr::Select(select) => name_columns(select),
        _ => {}
    }
}

pub(super) fn name_columns(select: &mut Select) {
    let names = distinct_names(select.projection.iter().filter_map(name_of));
    for (item, name) in select.projection.iter_mut().filter(|item| name_of(item).is_some()).zip(names) {
        match item {
            SelectItem::ExprWithAlias { alias, .. } => alias.value = name,
            SelectItem::UnnamedExpr(expr) if column_name(expr) != Some(&name) => {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
            }
            _ => {}
        }
    }
}

fn name_of(item: &SelectItem) -> Option<String> {
    match item {
        // Each of the columns that this stands for is named once they are known.
        _ if forms::columns::call_in(item).is_some() => None,
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.clone()),
        SelectItem::UnnamedExpr(expr) => Some(match (column_name(expr), expr) {
            (Some(name), _) => name.clone(),
            (None, Expr::Function(function)) => {
                let text = function.to_string();
                let (name, rest) = text.split_at(function.name.to_string().len());
                format!("{}{rest}", name.to_lowercase()).replace("count(*)", "count_star()")
            }
            (None, _) => expr.to_string(),
        }),
        _ => None,
    }
}

fn column_name(expr: &Expr) -> Option<&String> {
    match expr {
        Expr::Identifier(column) => Some(&column.value),
        Expr::CompoundIdentifier(path) => path.last().map(|column| &column.value),
        Expr::Nested(inner) => column_name(inner),
        _ => None,
    }
}
