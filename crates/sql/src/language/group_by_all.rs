//! Makes a `GROUP BY ALL` a total if, once names are bound, none of its keys reads a column of its input.
//!
//! The text does not show whether a subquery in the select list is correlated, and the plan does not show which keys came
//! from `ALL`. So the text is marked, by a call around its `HAVING`, and the plan is corrected where it has that mark.
//!
//! Invariant: no mark outlives [`resolve`].

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Projection, ScalarUDF, lit};
use datafusion::sql::sqlparser::ast::{self, GroupByExpr, Statement, Value};
use firstlight_model::SqlEdition;

use super::kernel::stand_in;
use super::{selects, snippets};

/// A query cannot name this function, since its names are in lower case.
const MARK: &str = "GROUP_BY_ALL";

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(stand_in(MARK, DataType::Boolean))
}

pub(super) fn mark(statement: &mut Statement) -> crate::error::Result<()> {
    let call = snippets::parse(&format!("\"{MARK}\"($1)"))?;
    selects::for_each_select(statement, |select, _| {
        if matches!(select.group_by, GroupByExpr::All(_)) {
            let condition = select.having.take().unwrap_or_else(|| ast::Expr::value(Value::Boolean(true)));
            select.having = Some(snippets::substitute(call.clone(), &[&condition]));
        }
    });
    Ok(())
}

pub(super) fn resolve(plan: LogicalPlan, edition: SqlEdition) -> Result<LogicalPlan> {
    let resolved = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Filter(Filter { predicate: Expr::ScalarFunction(call), input, .. }) if call.name() == MARK => {
            let groups = match &**input {
                LogicalPlan::Aggregate(it) if it.aggr_expr.is_empty() && edition < SqlEdition::Third => {
                    (**input).clone()
                }
                LogicalPlan::Aggregate(aggregate) if is_total(aggregate)? => as_total(aggregate)?,
                other => other.clone(),
            };
            Ok(Transformed::yes(match &call.args[0] {
                condition if *condition == lit(true) => groups,
                condition => LogicalPlan::Filter(Filter::try_new(condition.clone(), Arc::new(groups))?),
            }))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(resolved?.data)
}

fn is_total(node: &Aggregate) -> Result<bool> {
    if node.group_expr.iter().any(Expr::any_column_refs) {
        return Ok(false);
    }
    let is_own =
        |part: &Expr| Ok(matches!(part, Expr::OuterReferenceColumn(_, it) if node.input.schema().has_column(it)));
    let mut is_correlated = false;
    let keys = LogicalPlan::Projection(Projection::try_new(node.group_expr.clone(), node.input.clone())?);
    keys.apply_subqueries(|subquery| {
        subquery.apply_with_subqueries(|inner| {
            inner.apply_expressions(|expr| {
                is_correlated |= expr.exists(is_own)?;
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(!is_correlated)
}

/// The same columns, from an aggregate with no keys. Those are computed above it. With no aggregate either, nothing is grouped.
fn as_total(node: &Aggregate) -> Result<LogicalPlan> {
    let total = match node.aggr_expr.clone() {
        none if none.is_empty() => node.input.clone(),
        calls => Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(node.input.clone(), Vec::new(), calls)?)),
    };
    let columns =
        node.schema.columns().into_iter().enumerate().map(|(place, column)| match node.group_expr.get(place) {
            Some(key) => key.clone().unalias().alias_qualified(column.relation, column.name),
            None => Expr::Column(column),
        });
    Projection::try_new(columns.collect(), total).map(LogicalPlan::Projection)
}
