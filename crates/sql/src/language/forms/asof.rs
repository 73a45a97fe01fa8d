//! `ASOF JOIN`, as a plain join. Each row of the right table holds from its own time until that of the next row with the
//! same keys, so a row of the left table matches at most one.
//!
//! The left table's rows are therefore joined one by one, and can be estimated as in any other join.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, plan_err};
use datafusion::functions_window::lead_lag::lead_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, Join, JoinConstraint, LogicalPlan, Operator, Window, WindowFrame,
    binary_expr, cast, ident,
};
use datafusion::sql::sqlparser::ast::{self, JoinOperator, Spanned, TableFactor, TableWithJoins, Value};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::templates::{self, keywords};
use crate::error::Error;
use crate::language::build::{Names, columns_of, project, with_input};
use crate::language::{ordering, zones};

pub(super) const MARK: &str = "asof join";

const USAGE: &str = "An ASOF JOIN compares a value of each table with one of >=, >, <= and <, and may match others with =, \
    as in ON a.depot = b.depot AND a.time >= b.since. Filter in a subquery or in WHERE";

/// The parser reads only Snowflake's `ASOF JOIN t MATCH_CONDITION (…)`. So DuckDB's gets a condition that is just a
/// flag: whether it is an `ASOF LEFT JOIN`.
pub(super) fn add_match_condition(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (indexes, words): (Vec<_>, Vec<_>) = keywords(&tokens).into_iter().unzip();
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let mut tokens = Vec::from_iter(tokens.into_iter().map(|token| vec![token]));
    // The joins that await their conditions, each with its depth in brackets.
    let (mut open, mut depth) = (Vec::new(), 0);
    for (place, &index) in indexes.iter().enumerate() {
        match words[place..] {
            ["(", ..] => depth += 1,
            [")", ..] => depth -= 1,
            ["ASOF", "JOIN", ..] | ["ASOF", "LEFT" | "INNER", "JOIN", ..] | ["ASOF", "LEFT", "OUTER", "JOIN", ..] => {
                open.push((depth, words[place + 1] == "LEFT"));
                (place + 1..).take_while(|&next| words[next] != "JOIN").for_each(|next| tokens[indexes[next]].clear());
            }
            [word @ ("ON" | "USING" | "MATCH_CONDITION"), ..] => {
                if let Some((_, is_left)) = open.pop_if(|(own, _)| *own == depth)
                    && word != "MATCH_CONDITION"
                {
                    let (flag, span) = (Token::make_keyword(&is_left.to_string()), tokens[index][0].span);
                    let added = [Token::make_keyword("MATCH_CONDITION"), Token::LParen, flag, Token::RParen];
                    tokens[index].splice(..0, added.map(|token| TokenWithSpan::new(token, span)));
                }
            }
            _ => {}
        }
    }
    tokens.concat()
}

/// Makes each `ASOF JOIN` a plain join to a subquery that is filtered by the mark.
pub(super) fn mark(tables: &mut TableWithJoins) -> Result<(), Error> {
    for join in &mut tables.joins {
        let JoinOperator::AsOf { match_condition, constraint } = &join.join_operator else { continue };
        join.join_operator = match (match_condition, constraint.clone()) {
            (ast::Expr::Value(flag), on) if flag.value == Value::Boolean(false) => JoinOperator::Inner(on),
            (ast::Expr::Value(flag), on) if flag.value == Value::Boolean(true) => JoinOperator::Left(on),
            // Snowflake's keeps every row of the left table.
            (order, ast::JoinConstraint::None) => JoinOperator::Left(ast::JoinConstraint::On(order.clone())),
            (order, ast::JoinConstraint::On(keys)) => {
                JoinOperator::Left(ast::JoinConstraint::On(templates::expression("$1 AND $2", &[&keys, order])?))
            }
            _ => return Err(Error::refusal_at(match_condition.span(), USAGE)),
        };
        let name = match &join.relation {
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), lateral: false, .. }
            | TableFactor::NestedJoin { alias: Some(alias), .. } => Some(alias.name.clone()),
            TableFactor::Table { name, .. } => name.0.last().and_then(|part| part.as_ident().cloned()),
            TableFactor::Derived { lateral: false, .. } => None,
            other => return Err(Error::refusal_at(other.span(), "An ASOF JOIN takes a table or a plain subquery")),
        };
        let text = format!("SELECT * FROM t WHERE \"{MARK}\"(0)");
        let marked =
            templates::query(&text, |select| std::mem::swap(&mut select.from[0].relation, &mut join.relation))?;
        join.relation = templates::derived(marked, name.map(templates::alias));
    }
    Ok(())
}

pub(in crate::language) fn into_range_joins(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Join(join) if let Some(right) = without_mark(&join.right)? => {
            range_join(join, right, names).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(rewritten?.data)
}

fn without_mark(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    match plan {
        LogicalPlan::Filter(Filter { predicate: Expr::ScalarFunction(call), input, .. }) if call.name() == MARK => {
            Ok(Some((**input).clone()))
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            without_mark(plan.inputs()[0])?.map(|input| with_input(plan, input)).transpose()
        }
        _ => Ok(None),
    }
}

fn range_join(join: &Join, right: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let mut comparisons = comparisons_of(join)?;
    // The right table must be ordered by the values that are compared, which a cast may merge or put in another order.
    for BinaryExpr { left: own, right: other, .. } in &mut comparisons {
        let compared = match (own.get_type(join.left.schema())?, other.get_type(right.schema())?) {
            (own, written) if written.is_string() && !own.is_string() => {
                return plan_err!("In an ASOF JOIN, cast {other} from text to the type that it is compared with");
            }
            (own, exact) if own.is_floating() && (exact.is_integer() || exact.is_decimal()) => own,
            (DataType::Timestamp(_, Some(_)), DataType::Timestamp(unit, None)) => zones::converted_type(unit, false),
            _ => continue,
        };
        **other = cast(std::mem::take(other), compared);
    }
    let (keys, orders): (Vec<_>, Vec<_>) =
        comparisons.iter().partition(|it| matches!(it.op, Operator::Eq | Operator::IsNotDistinctFrom));
    let [
        BinaryExpr {
            left: time,
            op: op @ (Operator::GtEq | Operator::Gt | Operator::LtEq | Operator::Lt),
            right: since,
        },
    ] = orders[..]
    else {
        return plan_err!("{USAGE}");
    };
    let mut lead = WindowFunction::new(lead_udwf(), vec![(**since).clone()]);
    lead.params.partition_by = keys.iter().map(|key| (*key.right).clone()).collect();
    lead.params.order_by = vec![since.clone().sort(matches!(op, Operator::GtEq | Operator::Gt), false)];
    lead.params.window_frame = WindowFrame::new(Some(true));
    let (name, columns) = (names.next("UNTIL"), columns_of(right.schema()));
    let window = Window::try_new(vec![Expr::from(lead).alias(&name)], Arc::new(right))?;
    // Of rows with the same keys and time, only the last in this order holds for any time at all.
    let (window, until) = (ordering::repeatable(LogicalPlan::Window(window), names)?, ident(name));
    let ranges = project(window, columns.into_iter().chain([until.clone()]))?;

    let holds = until.clone().is_null().or(!binary_expr((**time).clone(), *op, until));
    let condition = conjunction(comparisons.iter().cloned().map(Expr::BinaryExpr).chain([holds]));
    let (left, kind) = (join.left.clone(), join.join_type);
    let joined = Join::try_new(
        left,
        Arc::new(ranges),
        Vec::new(),
        condition,
        kind,
        JoinConstraint::On,
        join.null_equality,
        false,
    )?;
    project(LogicalPlan::Join(joined), columns_of(&join.schema))
}

/// A join's conditions, each with the left table on its left. The last column of a `USING` is compared with `>=`.
fn comparisons_of(join: &Join) -> Result<Vec<BinaryExpr>> {
    let reads_only = |expr: &Expr, side: &LogicalPlan| {
        expr.any_column_refs() && expr.column_refs().iter().all(|column| side.schema().has_column(column))
    };
    let shared = join.on.iter().zip(1..).map(|((left, right), count)| {
        let op = if count == join.on.len() { Operator::GtEq } else { Operator::Eq };
        Ok(BinaryExpr::new(Box::new(left.clone()), op, Box::new(right.clone())))
    });
    let written = join.filter.iter().flat_map(split_conjunction).map(|condition| match condition.clone() {
        Expr::BinaryExpr(it) if reads_only(&it.left, &join.left) && reads_only(&it.right, &join.right) => Ok(it),
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if reads_only(&left, &join.right)
                && reads_only(&right, &join.left)
                && let Some(op) = op.swap() =>
        {
            Ok(BinaryExpr::new(right, op, left))
        }
        _ => plan_err!("{USAGE}"),
    });
    shared.chain(written).collect()
}
