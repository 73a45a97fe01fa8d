//! Text that is compared with a decimal or a date is read whole. DataFusion would cast it to the other side's own type, and
//! so make 2.5 of `2.54` beside `2.5`, and drop its hours beside a date.
//!
//! A string literal is no text in this sense: it has the type of its place, as in DuckDB.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Field};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, LogicalPlan, cast, try_cast, when};
use firstlight_storage::tables::{TIMESTAMP, sql_type_name};

use super::build::{columns_of, project};
use super::casts::item_of;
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
            let (mut members, mut is_changed) = (columns_of(rows.schema()), false);
            let values = match (&mut *test.expr, members.len()) {
                (Expr::ScalarFunction(row), 2..) => &mut row.args[..],
                (value, _) => std::slice::from_mut(value),
            };
            for (value, member) in values.iter_mut().zip(&mut members) {
                is_changed |= widen(vec![(value, schema), (member, rows.schema())]);
            }
            if is_changed {
                let members = members.into_iter().enumerate().map(|(place, it)| it.alias(format!("MEMBER {place}")));
                test.subquery.subquery = Arc::new(project(rows, members)?);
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
    let has_text =
        peers.iter().zip(&types).any(|((peer, _), own)| own.is_nested() || own.is_string() && !is_written(peer));
    let Some(wide) = wide_type(&Vec::from_iter(&types)).filter(|_| has_text) else { return false };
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

/// The type in which to compare values of these `types`, if text meets a decimal or a date at any depth of lists and structs.
fn wide_type(types: &[&DataType]) -> Option<DataType> {
    let known = || types.iter().copied().filter(|own| !own.is_null());
    let others = || known().filter(|own| !own.is_string());
    let is_exact = |own: &DataType| own.is_integer() || matches!(own, DataType::Decimal128(..));
    match others().next()? {
        DataType::Struct(members) => {
            let mut is_changed = false;
            let members = members.iter().map(|member| {
                let namesakes = known().map(|own| match own {
                    DataType::Struct(own) if own.len() == members.len() => Some(own.find(member.name())?.1.data_type()),
                    _ => None,
                });
                let namesakes = namesakes.collect::<Option<Vec<_>>>()?;
                let common = || namesakes.iter().try_fold(DataType::Null, |a, b| comparison_coercion(&a, b));
                let wide = wide_type(&namesakes).inspect(|_| is_changed = true).or_else(common)?;
                Some(Field::new(member.name(), wide, true))
            });
            members.collect::<Option<_>>().filter(|_| is_changed).map(DataType::Struct)
        }
        list if item_of(list).is_some() => {
            Some(DataType::new_list(wide_type(&known().map(item_of).collect::<Option<Vec<_>>>()?)?, true))
        }
        _ if !known().any(DataType::is_string) => None,
        _ if others().all(is_exact) && others().any(DataType::is_decimal) => Some(ANY_DECIMAL),
        _ => others().all(|own| *own == DataType::Date32).then_some(TIMESTAMP),
    }
}

/// Whether this is a literal, or a parameter of no stated type that is NULL or has no value yet.
fn is_written(text: &Expr) -> bool {
    match text {
        Expr::Cast(cast) => cast.expr.as_literal().is_some_and(|value| value.is_null()),
        _ => matches!(text, Expr::Literal(..)),
    }
}
