//! Text that is compared with a decimal or a date is read whole. DataFusion would cast it to the other side's own type, and
//! so make 2.5 of `2.54` beside `2.5`, and drop its hours beside a date.
//!
//! A string literal is no text in this sense: it has the type of its place, as in DuckDB.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, cast, try_cast, when};
use firstlight_storage::tables::{TIMESTAMP, sql_type_name};

use super::build::project;
use crate::semantics::rewrite::rewrite_expressions;

/// It holds every decimal of 38 digits, wherever its point is.
const ANY_DECIMAL: DataType = DataType::Decimal256(DECIMAL256_MAX_PRECISION, 38);

/// This must run before DataFusion's coercion. It changes no expression's type.
pub(super) fn read_whole(plan: LogicalPlan) -> Result<LogicalPlan> {
    let read = plan.transform_up_with_subqueries(|mut node| {
        if let LogicalPlan::Join(join) = &mut node {
            for (left, right) in &mut join.on {
                widen(vec![(left, join.left.schema()), (right, join.right.schema())]);
            }
        }
        rewrite_expressions(node, rewrite).map(Transformed::yes)
    });
    Ok(read?.data)
}

fn rewrite(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let peers: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => vec![left, right],
        Expr::Between(Between { expr, low, high, .. }) => vec![expr, low, high],
        Expr::InList(list) => list.list.iter_mut().chain([&mut *list.expr]).collect(),
        Expr::Case(case) if case.expr.is_some() => {
            case.when_then_expr.iter_mut().map(|(when, _)| &mut **when).chain(case.expr.as_deref_mut()).collect()
        }
        Expr::InSubquery(test) => {
            let rows = test.subquery.subquery.clone();
            let mut member = Expr::Column(rows.schema().qualified_field(0).into());
            if widen(vec![(&mut test.expr, schema), (&mut member, rows.schema())]) {
                test.subquery.subquery = Arc::new(project(rows, [member.alias("MEMBER")])?);
            }
            Vec::new()
        }
        Expr::ScalarFunction(call) if let ("nullif", [value, other]) = (call.name(), &call.args[..]) => {
            let (mut left, mut right) = (value.clone(), other.clone());
            if widen(vec![(&mut left, schema), (&mut right, schema)]) {
                if value.get_type(schema)?.is_string() {
                    let other = sql_type_name(&other.get_type(schema)?);
                    return plan_err!(
                        "nullif() would round this VARCHAR to {other}; cast it to the type that you want"
                    );
                }
                return when(left.eq(right).is_not_true(), value.clone()).end();
            }
            Vec::new()
        }
        _ => Vec::new(),
    };
    widen(peers.into_iter().map(|peer| (peer, schema)).collect());
    Ok(expr)
}

/// Gives values that are compared a type that loses nothing of any text among them. Returns whether they needed one.
fn widen(peers: Vec<(&mut Expr, &DFSchema)>) -> bool {
    let types = Vec::from_iter(peers.iter().map(|(peer, schema)| match peer.get_type(*schema) {
        Ok(DataType::Dictionary(_, values)) => *values,
        own => own.unwrap_or(DataType::Null),
    }));
    let others = || types.iter().filter(|own| !own.is_string() && !own.is_null());
    let is_exact = |own: &DataType| own.is_integer() || matches!(own, DataType::Decimal128(..));
    let wide = match others().next() {
        _ if !peers.iter().zip(&types).any(|((peer, _), own)| own.is_string() && !is_written(peer)) => return false,
        _ if others().all(is_exact) && others().any(DataType::is_decimal) => ANY_DECIMAL,
        Some(_) if others().all(|own| *own == DataType::Date32) => TIMESTAMP,
        _ => return false,
    };
    for ((peer, _), own) in peers.into_iter().zip(&types) {
        let value = std::mem::take(peer);
        *peer = match own.is_string() && wide == TIMESTAMP {
            // A date has spellings that a timestamp lacks, such as `20260301`.
            true => coalesce(vec![try_cast(value.clone(), TIMESTAMP), cast(cast(value, DataType::Date32), TIMESTAMP)]),
            false => cast(value, wide.clone()),
        };
    }
    true
}

/// Whether this is a literal, or a parameter of no stated type that is NULL or has no value yet.
fn is_written(text: &Expr) -> bool {
    match text {
        Expr::Cast(cast) => cast.expr.as_literal().is_some_and(|value| value.is_null()),
        _ => matches!(text, Expr::Literal(..)),
    }
}
