//! Tells a `DECIMAL(38,0)` from a `HUGEINT`, which is the same Arrow type, in the argument of a percentile or of `//`.
//!
//! The median of integers is a double, and keeps its half. That of decimals is a decimal, and keeps all its digits. A value
//! is a decimal if it stems from one: a table's column that was not saved as a `HUGEINT`, a cast to `DECIMAL` or a constant with a fraction.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast, WindowFunctionDefinition, cast};
use datafusion::sql::sqlparser::ast;

use super::aggregates::percentile_of_decimals;
use super::casts::HUGEINT;
use super::common_type::leaf_of;
use super::division;
use super::provenance::{Source, in_inputs, sources};
use crate::semantics::rewrite::rewrite_expressions;

const WRITTEN: &str = "DECIMAL";
const WRITTEN_WHOLE: &str = "HUGEINT";

/// The target of a cast that a query writes as `DECIMAL(38,0)`. DataFusion has no use for its name, which marks it here.
pub(super) fn written_type() -> FieldRef {
    Arc::new(Field::new(WRITTEN, HUGEINT, true))
}

/// The target of a cast to `written`, if that is a list of `HUGEINT`s of any depth.
pub(super) fn list_of_hugeints(written: &ast::DataType) -> Option<FieldRef> {
    let ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, None)) = written else { return None };
    let item = if **item == ast::DataType::HugeInt { HUGEINT } else { list_of_hugeints(item)?.data_type().clone() };
    Some(Arc::new(Field::new(WRITTEN_WHOLE, DataType::new_list(item, true), true)))
}

/// Makes `//` divide as floats what the query itself casts to `DECIMAL(38,0)`. A file's column of that type may be a
/// `HUGEINT`, and is divided as one. This must run before any coercion adds its casts.
pub(super) fn keep_fractions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let kept = plan.transform_up_with_subqueries(|node| {
        let keep = |mut expr: Expr, schema: &DFSchema| {
            if let Expr::ScalarFunction(call) = &mut expr
                && call.name() == division::UNSETTLED
            {
                for operand in &mut call.args {
                    if operand.get_type(schema).is_ok_and(|own| own == HUGEINT)
                        && is_decimal(Source::Expression(operand), &node, false)?
                    {
                        *operand = cast(std::mem::take(operand), DataType::Float64);
                    }
                }
            }
            Ok(expr)
        };
        rewrite_expressions(node.clone(), keep).map(Transformed::yes)
    });
    Ok(kept?.data)
}

/// Keeps the percentiles of decimals from being computed in doubles. This must run before any coercion adds its casts.
pub(super) fn keep_digits(plan: LogicalPlan) -> Result<LogicalPlan> {
    let kept = plan.transform_up_with_subqueries(|node| {
        if !matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
            return Ok(Transformed::no(node));
        }
        let keep = |mut expr: Expr, _: &DFSchema| {
            let (function, arguments) = match &mut expr {
                Expr::AggregateFunction(call) => (&mut call.func, &call.params.args),
                Expr::WindowFunction(call) => match &mut call.fun {
                    WindowFunctionDefinition::AggregateUDF(function) => (function, &call.params.args),
                    WindowFunctionDefinition::WindowUDF(_) => return Ok(expr),
                },
                _ => return Ok(expr),
            };
            if let (Some(of_decimals), Some(value)) = (percentile_of_decimals(function.name()), arguments.first())
                && is_decimal(Source::Expression(value), &node, true)?
            {
                *function = of_decimals;
            }
            Ok(expr)
        };
        rewrite_expressions(node.clone(), keep).map(Transformed::yes)
    });
    Ok(kept?.data)
}

/// Whether a column of `plan` has `HUGEINT`s, and whether the query itself has made it a decimal.
pub(super) fn kind_of(plan: &LogicalPlan, place: usize) -> Result<(bool, bool)> {
    if !may_hold_decimals(plan.schema().field(place).data_type()) {
        return Ok((false, false));
    }
    let is_decimal = |counts_tables| is_decimal(Source::Column(plan, place), plan, counts_tables);
    Ok((!is_decimal(true)?, is_decimal(false)?))
}

/// Searches depth-first for a decimal among all that gives its type to a value of `node`.
fn is_decimal<'a>(value: Source<'a>, node: &'a LogicalPlan, counts_tables: bool) -> Result<bool> {
    let (mut pending, mut seen) = (vec![(value, node)], HashSet::new());
    while let Some((source, node)) = pending.pop() {
        let (found, owner) = match source {
            Source::Table(_, Some(saved)) if saved.is_hugeint => continue,
            Source::Table(_, saved) if counts_tables || saved.is_some_and(|it| it.is_written_decimal) => {
                return Ok(true);
            }
            Source::Table(..) => continue,
            Source::Column(input, place) => {
                let is_new = seen.insert((std::ptr::from_ref(input), place));
                if !is_new || !may_hold_decimals(input.schema().field(place).data_type()) {
                    continue;
                }
                (sources(input, place)?, input)
            }
            Source::Expression(Expr::Column(column)) => (in_inputs(column, node), node),
            Source::Expression(Expr::ScalarSubquery(inner)) => (vec![Source::Column(&inner.subquery, 0)], node),
            Source::Expression(expr) if declares_decimal(expr) => return Ok(true),
            Source::Expression(expr) => (operands(expr, node)?.into_iter().map(Source::Expression).collect(), node),
        };
        pending.extend(found.into_iter().map(|source| (source, owner)));
    }
    Ok(false)
}

fn declares_decimal(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
            field.name() != WRITTEN_WHOLE
                && may_hold_decimals(field.data_type())
                && (*field.data_type() != HUGEINT || field.name() == WRITTEN)
        }
        Expr::Literal(value, _) => matches!(value.data_type(), DataType::Decimal128(_, 1..)),
        _ => false,
    }
}

/// The operands from which an expression of `node` may have the type of a decimal.
fn operands<'a>(expr: &'a Expr, node: &LogicalPlan) -> Result<Vec<&'a Expr>> {
    let mut operands = Vec::new();
    match expr {
        Expr::Cast(_) | Expr::TryCast(_) => {}
        _ if !expr.get_type(&merge_schema(&node.inputs())).is_ok_and(|found| may_hold_decimals(&found)) => {}
        Expr::AggregateFunction(call) => operands.extend(call.params.args.first()),
        Expr::WindowFunction(call) => operands.extend(call.params.args.first()),
        Expr::Case(case) => {
            operands.extend(case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref()));
        }
        _ => {
            expr.apply_children(|operand| {
                operands.push(operand);
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
    }
    Ok(operands)
}

fn may_hold_decimals(data_type: &DataType) -> bool {
    leaf_of(data_type).is_decimal() || leaf_of(data_type).is_nested()
}
