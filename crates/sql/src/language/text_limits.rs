//! Limits on the size and depth of a query's text and syntax tree.
//!
//! Invariant: no text can overflow a thread's stack, which would crash the node, and then each node that the client
//! tried next. The parser limits brackets, but it builds `1 + 1 + …` in a loop, as a deep tree that all other code
//! walks recursively. A short text can also stand for a huge plan, if each `WITH` uses the previous one twice.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::BinaryOperator::{PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch};
use datafusion::sql::sqlparser::ast::{
    CastKind, Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr,
    NamedWindowDefinition, NamedWindowExpr, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor,
    Visit, Visitor, WindowSpec, WindowType,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::plan_limits::{TYPE_DEPTH_MAX, check_fixed_size};
use super::walk::walk;
use crate::error::{Error, Result};

/// The stored plan includes the text, and etcd accepts 1.5 MiB at most.
const TEXT_BYTES_MAX: usize = 512 << 10;

/// Each level of a syntax tree takes at least one operator token. Checking this before parsing keeps even a refused
/// tree shallow enough to be dropped, which also recurses.
const OPERATORS_MAX: usize = 20_000;

const DEPTH_MAX: usize = 500;

/// DataFusion derives a call's argument types anew at each level, so calls may not nest as deeply as operators.
const CALL_DEPTH_MAX: usize = 100;

/// DataFusion derives the type twice where a call's argument is an operator, which doubles the time at each such level.
const ALTERNATIONS_MAX: usize = 16;

const REPEATS_MAX: usize = 8;
const COLUMNS_MAX: usize = 2_000;
const RELATIONS_MAX: usize = 400;
const TERMS_MAX: usize = 300_000;

/// Each `*` may stand for thousands of columns.
const STARS_MAX: usize = 8;

/// DataFusion builds every subset of a `CUBE`'s keys before it refuses more than 4,096 of them.
const CUBE_KEYS_MAX: usize = 12;

pub(crate) fn check_text(sql: &str) -> Result<()> {
    check(sql.len(), TEXT_BYTES_MAX, "bytes").break_value().map_or(Ok(()), Err)
}

pub(super) fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut operators, mut subscripts) = (0, 0);
    for TokenWithSpan { token, .. } in tokens {
        match token {
            Token::Whitespace(_) | Token::Number(..) | Token::RBracket => {}
            // `INT[][]…` is also a deep tree, but no visitor sees it, so it is measured in tokens.
            Token::LBracket => {
                operators += 1;
                subscripts += 1;
            }
            Token::Comma | Token::SingleQuotedString(_) => subscripts = 0,
            Token::Word(word) if word.keyword == Keyword::NoKeyword => subscripts = 0,
            _ => {
                operators += 1;
                subscripts = 0;
            }
        }
        check(subscripts, TYPE_DEPTH_MAX, "`[` in a row").break_value().map_or(Ok(()), Err)?;
    }
    check(operators, OPERATORS_MAX, "keywords, operators and brackets").break_value().map_or(Ok(()), Err)
}

/// Checks a query, or an expression that has been rewritten.
pub(super) fn check_tree(tree: &impl Visit) -> Result<()> {
    terms(tree).map(drop)
}

/// Counts the expressions in a tree, or fails if it exceeds a limit.
pub(super) fn terms(tree: &impl Visit) -> Result<usize> {
    let mut measure = Measure::default();
    walk(tree, &mut measure).break_value().map_or(Ok(measure.size.terms), Err)
}

fn check(count: usize, max: usize, things: &str) -> ControlFlow<Error> {
    if count <= max {
        return ControlFlow::Continue(());
    }
    let advice = "Split it up, write long chains of OR as IN, or join to a table of the values";
    ControlFlow::Break(Error::refusal(format!("The query is too large: it has over {max} {things}. {advice}")))
}

fn check_window(window: &WindowSpec) -> ControlFlow<Error> {
    check(window.partition_by.len() + window.order_by.len(), COLUMNS_MAX, "keys in a window")
}

/// The size of a tree with each use of a `WITH` expanded.
#[derive(Clone, Copy, Default)]
struct Size {
    relations: usize,
    terms: usize,
}

/// The nesting of an expression within calls. Casts and `CASE` count as calls.
#[derive(Clone, Copy, Default)]
struct Nesting {
    is_call: bool,
    calls: usize,
    /// How often a call has an operator for its argument, on the way down to this expression.
    alternations: usize,
}

impl Nesting {
    fn enter(self, expr: &Expr) -> Nesting {
        match expr {
            Expr::Nested(_) => self,
            Expr::BinaryOp { .. } | Expr::Like { .. } | Expr::ILike { .. } | Expr::SimilarTo { .. } => {
                Nesting { is_call: false, alternations: self.alternations + usize::from(self.is_call), ..self }
            }
            _ => Nesting { is_call: true, calls: self.calls + 1, ..self },
        }
    }
}

/// A visitor that measures a tree, and stops at the first limit that it exceeds.
#[derive(Default)]
struct Measure {
    /// One for each enclosing expression, the innermost last.
    nestings: Vec<Nesting>,
    /// The expressions that the optimiser will write out twice, and how many of them enclose this one.
    repeated: HashSet<*const Expr>,
    repeats: usize,
    size: Size,
    /// The size when each of the enclosing queries began.
    starts: Vec<Size>,
    /// The name of each `WITH` whose query is still to be measured.
    unmeasured: HashMap<*const Query, String>,
    named: HashMap<String, Size>,
}

impl Measure {
    fn add(&mut self, Size { relations, terms }: Size) -> ControlFlow<Error> {
        self.size = Size { relations: self.size.relations + relations, terms: self.size.terms + terms };
        check(self.size.relations, RELATIONS_MAX, "SELECTs and tables, counting each use of a WITH")?;
        check(self.size.terms, TERMS_MAX, "terms")
    }
}

impl Visitor for Measure {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let named = query.with.iter().flat_map(|with| &with.cte_tables);
        self.unmeasured.extend(named.map(|it| (&raw const *it.query, it.alias.name.value.to_lowercase())));
        if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &query.order_by {
            check(keys.len(), COLUMNS_MAX, "keys in an ORDER BY")?;
        }
        self.starts.push(self.size);
        self.add(Size { relations: operands(&query.body), terms: 0 })
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let start = self.starts.pop().unwrap_or_default();
        if let Some(name) = self.unmeasured.remove(&(&raw const *query)) {
            // Where an inner `WITH` shadows an outer one, assume the larger size for both.
            let size = self.named.entry(name).or_default();
            size.relations = size.relations.max(self.size.relations - start.relations);
            size.terms = size.terms.max(self.size.terms - start.terms);
            // A `WITH` query's relations are counted where it is used, and not where it is defined.
            self.size = Size { relations: start.relations + 1, ..self.size };
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Error> {
        let name = match factor {
            TableFactor::Table { name, .. } => name.0.last().and_then(|part| part.as_ident()),
            _ => None,
        };
        let named = name.and_then(|name| self.named.get(&name.value.to_lowercase()));
        self.add(named.copied().unwrap_or(Size { relations: 1, terms: 0 }))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        let mut stars = HashMap::new();
        for item in &select.projection {
            let of = match item {
                SelectItem::Wildcard(_) => String::new(),
                SelectItem::QualifiedWildcard(table, _) => table.to_string().to_lowercase().replace('"', ""),
                _ => continue,
            };
            check(
                *stars.entry(of).and_modify(|uses| *uses += 1).or_insert(1),
                STARS_MAX,
                "uses of one `*` in a SELECT",
            )?;
        }
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            check(keys.len(), COLUMNS_MAX, "keys in a GROUP BY")?;
        }
        if let Some(Distinct::On(keys)) = &select.distinct {
            check(keys.len(), COLUMNS_MAX, "keys in a DISTINCT ON")?;
        }
        for NamedWindowDefinition(_, window) in &select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                check_window(window)?;
            }
        }
        check(select.projection.len(), COLUMNS_MAX, "columns")
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        match expr {
            Expr::Cast { data_type, .. } if let Err(error) = check_fixed_size(data_type) => {
                return ControlFlow::Break(error.into());
            }
            Expr::Cube(keys) => check(keys.len(), CUBE_KEYS_MAX, "keys in a CUBE")?,
            Expr::Rollup(keys) | Expr::GroupingSets(keys) => check(keys.len(), COLUMNS_MAX, "grouping sets")?,
            Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) => check_window(window)?,
            _ => {}
        }
        let path = match expr {
            Expr::CompoundIdentifier(path) => path.len(),
            Expr::CompoundFieldAccess { access_chain, .. } => access_chain.len(),
            _ => 0,
        };
        check(self.nestings.len() + 1 + path, DEPTH_MAX, "operators applied one to another")?;
        let nesting = self.nestings.last().copied().unwrap_or_default().enter(expr);
        self.nestings.push(nesting);
        check(nesting.calls, CALL_DEPTH_MAX, "calls and casts, one inside another")?;
        check(nesting.alternations, ALTERNATIONS_MAX, "levels of an operator inside a call")?;
        self.repeats += usize::from(self.repeated.contains(&(&raw const *expr)));
        check(self.repeats, REPEATS_MAX, "uses of BETWEEN, IN, coalesce, substr and their like, one inside another")?;
        self.repeated.extend(repeated_parts(expr).into_iter().map(std::ptr::from_ref));
        self.add(Size { relations: 0, terms: 1 << self.repeats })
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.nestings.pop();
        self.repeats -= usize::from(self.repeated.remove(&(&raw const *expr)));
        ControlFlow::Continue(())
    }
}

/// The operands that planning writes out, or visits, more than once. For example, `x BETWEEN a AND b` becomes
/// `x >= a AND x <= b`, and `coalesce(x, y)` a `CASE` that names `x` twice.
fn repeated_parts(expr: &Expr) -> Vec<&Expr> {
    let is_coalesce = |name: String| ["coalesce", "ifnull", "nvl"].contains(&name.to_lowercase().as_str());
    match expr {
        Expr::Between { expr, .. } | Expr::InList { expr, .. } => vec![expr],
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, expr, .. } => vec![expr],
        Expr::Substring { expr, substring_from, .. } => {
            [&**expr].into_iter().chain(substring_from.as_deref()).collect()
        }
        Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } => match &**right {
            // The list is written out about five times.
            Expr::Array(list) => [&**left, right].into_iter().chain(&list.elem).collect(),
            _ => vec![left, right],
        },
        Expr::BinaryOp { left, op: PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch, .. } => {
            vec![left]
        }
        Expr::Function(call) if is_coalesce(call.name.to_string()) => {
            let FunctionArguments::List(list) = &call.args else { return Vec::new() };
            let all_but_the_last = list.args.iter().rev().skip(1);
            let parts = all_but_the_last.filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(part)) => Some(part),
                _ => None,
            });
            parts.collect()
        }
        _ => Vec::new(),
    }
}

/// Counts the operands of a tree of set operations, without recursion.
fn operands(body: &SetExpr) -> usize {
    let (mut count, mut unseen) = (0, vec![body]);
    while let Some(body) = unseen.pop() {
        match body {
            SetExpr::SetOperation { left, right, .. } => unseen.extend([&**left, &**right]),
            _ => count += 1,
        }
    }
    count
}
