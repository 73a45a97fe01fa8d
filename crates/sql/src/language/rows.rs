//! Rows of values, such as `(x, y)`, and the whole row of a table in `count(t.*)`.
//!
//! DataFusion makes a row into a struct, which is one value. In SQL a row is only notation: a comparison of two rows is
//! made of their fields' comparisons, so a NULL field can make it NULL.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Query, SelectItem, SetExpr, Spanned,
    TableAlias, TableFactor, TableWithJoins, UnaryOperator, Value, VisitMut,
};

use super::walk::visit_expressions_mut;
use super::{snippets, text_limits, using};
use crate::error::{Error, Result};

/// The most fields in a compared row, since each one nests the comparison a level deeper.
const FIELDS_MAX: usize = 64;

/// `row IN (...)` repeats the row for each item of the list.
const REPEATED_TERMS_MAX: usize = 100_000;

/// Expands `expr` into comparisons of fields, if it compares rows or tests one for NULL.
pub(super) fn expand_comparison(expr: &Expr) -> Result<Option<Expr>> {
    use BinaryOperator::*;
    let negate_if = |negated: bool, test: Expr| {
        if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(test) } } else { test }
    };
    let expanded = match expr {
        Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }
            if is_row(left) && is_row(right) =>
        {
            compare(left, op, right)?
        }
        Expr::Between { expr: row, negated, low, high } if [row, low, high].iter().all(|it| is_row(it)) => {
            negate_if(*negated, binary(compare(row, &GtEq, low)?, And, compare(row, &LtEq, high)?))
        }
        Expr::InList { expr: row, list, negated } if is_row(row) && list.iter().all(is_row) => {
            if text_limits::terms(row)? * list.len() > REPEATED_TERMS_MAX {
                return Err(Error::refusal_at(row.span(), "This list of rows is too long; join to a table of them"));
            }
            let matches = list.iter().map(|item| compare(row, &Eq, item)).collect::<Result<_>>()?;
            negate_if(*negated, combine(matches, &Or))
        }
        Expr::IsNull(row) | Expr::IsNotNull(row) if let Some(fields) = fields_of(row) => {
            let test = if matches!(expr, Expr::IsNull(_)) { Expr::IsNull } else { Expr::IsNotNull };
            combine(fields.into_iter().map(|field| test(nested(field.clone()))).collect(), &And)
        }
        _ => return Ok(None),
    };
    Ok(Some(Expr::Nested(Box::new(expanded))))
}

fn compare(left: &Expr, op: &BinaryOperator, right: &Expr) -> Result<Expr> {
    use BinaryOperator::*;
    let (lefts, rights) = (fields_of(left).unwrap_or_default(), fields_of(right).unwrap_or_default());
    if lefts.len() != rights.len() || lefts.len() > FIELDS_MAX {
        let why = format!("Rows that are compared must have the same number of fields, and {FIELDS_MAX} at most");
        return Err(Error::refusal_at(right.span(), why));
    }
    let field = |place: usize, op: &BinaryOperator| binary(lefts[place].clone(), op.clone(), rights[place].clone());
    let each_field = || (0..lefts.len()).map(|place| field(place, op)).collect();
    Ok(match op {
        Eq => combine(each_field(), &And),
        NotEq => combine(each_field(), &Or),
        // The first pair of fields that is not equal decides.
        _ => {
            let (strictly, last) = (if matches!(op, Lt | LtEq) { Lt } else { Gt }, lefts.len() - 1);
            (0..last).rfold(field(last, op), |rest, place| {
                binary(field(place, &strictly), Or, binary(field(place, &Eq), And, rest))
            })
        }
    })
}

/// Joins tests by `AND` or `OR`, in a balanced tree so that a long list is not a deep one.
fn combine(mut tests: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if tests.len() <= 1 {
        return tests.pop().unwrap_or_else(|| Expr::value(Value::Boolean(*op == BinaryOperator::And)));
    }
    let second_half = tests.split_off(tests.len() / 2);
    binary(combine(tests, op), op.clone(), combine(second_half, op))
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: nested(left), op, right: nested(right) }
}

fn nested(expr: Expr) -> Box<Expr> {
    Box::new(Expr::Nested(Box::new(expr)))
}

pub(super) fn is_row(expr: &Expr) -> bool {
    fields_of(expr).is_some()
}

/// The fields of `(x, y)` or `row(x, y)`. There is at least one.
fn fields_of(expr: &Expr) -> Option<Vec<&Expr>> {
    let fields: Vec<&Expr> = match expr {
        Expr::Nested(inner) => return fields_of(inner),
        Expr::Tuple(fields) => fields.iter().collect(),
        Expr::Function(call) if call.name.to_string() == "row" => snippets::plain_arguments(call)?,
        _ => return None,
    };
    (!fields.is_empty()).then_some(fields)
}

/// Makes `count(t.*)` count only the rows to which `t` contributed, which after an outer join are not all of them. The
/// table gains a marker column that is never NULL, and that is counted instead. Names must be in lower case by now.
pub(super) fn count_table_rows(query: &mut Query) -> Result<()> {
    let ordered_by = take_counted_tables(&mut query.order_by);
    add_markers_in(&mut query.body, ordered_by)
}

fn add_markers_in(body: &mut SetExpr, mut counted: BTreeSet<Ident>) -> Result<()> {
    match body {
        SetExpr::Select(select) => {
            counted.append(&mut take_counted_tables(select));
            let is_star =
                |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
            if !select.projection.iter().any(is_star) {
                select.from.iter_mut().try_for_each(|tables| add_markers(tables, &mut counted))?;
            }
        }
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().try_for_each(|side| add_markers_in(side, BTreeSet::new()))?;
        }
        _ => {}
    }
    counted.first().map_or(Ok(()), |table| {
        let why = format!("count({table}.*) needs {table} in its own FROM, and no * among the columns; count a column");
        Err(Error::refusal_at(table.span, why))
    })
}

/// Points each `count(t.*)` at the marker of `t`, and returns those tables. Subqueries have been rewritten already.
fn take_counted_tables(clauses: &mut impl VisitMut) -> BTreeSet<Ident> {
    let mut tables = BTreeSet::new();
    let _: ControlFlow<()> = visit_expressions_mut(clauses, |expr| {
        if let Expr::Function(call) = expr
            && let FunctionArguments::List(list) = &mut call.args
            && let [FunctionArg::Unnamed(argument)] = &mut list.args[..]
            && let FunctionArgExpr::QualifiedWildcard(name) = argument
        {
            let table = Ident::with_quote_and_span('"', name.span(), snippets::last_part(name));
            *argument = FunctionArgExpr::Expr(Expr::CompoundIdentifier(vec![table.clone(), marker_of(&table)]));
            tables.insert(table);
        }
        ControlFlow::Continue(())
    });
    tables
}

/// Adds a marker column to each of these tables that is in `counted`, and removes the table from that set.
fn add_markers(tables: &mut TableWithJoins, counted: &mut BTreeSet<Ident>) -> Result<()> {
    for factor in tables.joins.iter_mut().map(|join| &mut join.relation).chain([&mut tables.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
            add_markers(table_with_joins, counted)?;
        }
        let name = using::name_of(factor).map(|name| Ident::with_quote('"', &name.value));
        let Some(name) = name.filter(|name| counted.remove(name)) else { continue };
        let mut subquery = snippets::parse_query(&format!("SELECT *, true AS {}", marker_of(&name)))?;
        if let SetExpr::Select(select) = &mut *subquery.body {
            select.from.push(TableWithJoins { relation: factor.clone(), joins: Vec::new() });
        }
        let alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
    }
    Ok(())
}

/// The name of a table's marker column. The query's own names are in lower case, so it cannot clash with them. It
/// differs by table, or `NATURAL JOIN` would match on it.
fn marker_of(table: &Ident) -> Ident {
    Ident::with_quote('"', format!("ROW OF {}", table.value))
}
