//! The conditions of a subquery's `WHERE`, divided into those that read the outer query and those that do not.

use std::collections::BTreeMap;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Filter, LogicalPlan, Operator};

use super::filtered;
use super::references::{has_subquery, is_correlated};
use crate::language::build::{Names, columns_of, project};

pub(super) struct Conditions {
    /// The rows that pass the uncorrelated conditions. They do not depend on the outer query.
    pub rows: LogicalPlan,
    /// The other conditions. None has a subquery.
    pub correlated: Vec<Expr>,
}

impl Conditions {
    /// `None` if the filter's input is correlated too, or if a nested subquery takes part in the correlation.
    pub(super) fn of(filter: &Filter) -> Result<Option<Conditions>> {
        let conditions = split_conjunction(&filter.predicate).into_iter().cloned();
        let (correlated, own): (Vec<_>, Vec<_>) = conditions.partition(Expr::contains_outer);
        let rows = filtered((*filter.input).clone(), own)?;
        let is_separable = !is_correlated(&rows)? && !correlated.iter().any(has_subquery);
        Ok(is_separable.then_some(Conditions { rows, correlated }))
    }

    pub(super) fn are_equalities(&self) -> bool {
        self.correlated.iter().all(|condition| equated(condition, self.rows.schema()).is_some())
    }

    /// The rows with a uniquely named copy of each column that the conditions read, those copies, and the conditions on
    /// them.
    pub(super) fn isolated(self, names: &Names) -> Result<(LogicalPlan, Vec<Column>, Vec<Expr>)> {
        let mut copies = BTreeMap::new();
        let mut copy = |expr| match expr {
            Expr::Column(column) => {
                Ok(Transformed::yes(copies.entry(column).or_insert_with(|| names.column("INNER")).clone().into()))
            }
            other => Ok(Transformed::no(other)),
        };
        let conditions = self.correlated.into_iter().map(|condition| Ok(condition.transform_up(&mut copy)?.data));
        let conditions = conditions.collect::<Result<_>>()?;
        let copied = copies.iter().map(|(column, copy)| Expr::Column(column.clone()).alias(&copy.name));
        let columns = columns_of(self.rows.schema()).into_iter().chain(copied);
        Ok((project(self.rows, columns)?, copies.values().cloned().collect(), conditions))
    }
}

/// The two sides of `inner column = outer expression`, if just one value of the column can satisfy it. A cast may merge
/// several, as it does `'7'` and `'07'`.
pub(super) fn equated<'a>(condition: &'a Expr, schema: &DFSchema) -> Option<(&'a Column, &'a Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
    [(left, right), (right, left)].into_iter().find_map(|(inner, outer)| {
        let column = inner.try_as_col().filter(|_| !outer.any_column_refs() && !has_subquery(outer))?;
        let (own, other) = (inner.get_type(schema).ok()?, outer.get_type(schema).ok()?);
        (own == other || own.is_integer() && other.is_integer()).then_some((column, &**outer))
    })
}

/// Whether a subquery is sure to give no outer row several rows.
pub(super) fn has_one_row_at_most(plan: &LogicalPlan) -> Result<bool> {
    Ok(match plan {
        LogicalPlan::Aggregate(aggregate) if let LogicalPlan::Filter(filter) = &*aggregate.input => {
            let conditions = split_conjunction(&filter.predicate);
            let fixed = Vec::from_iter(conditions.into_iter().filter_map(|it| equated(it, filter.input.schema())));
            aggregate.group_expr.iter().all(|key| fixed.iter().any(|(column, _)| key.try_as_col() == Some(column)))
        }
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Limit(limit)
            if super::ordering::bounds(limit).is_some_and(|(_, fetch)| matches!(fetch, Some(0 | 1))) =>
        {
            true
        }
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Distinct(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_) => has_one_row_at_most(plan.inputs()[0])?,
        LogicalPlan::Join(join) => {
            join.join_type != super::JoinType::Full
                && has_one_row_at_most(&join.left)?
                && has_one_row_at_most(&join.right)?
        }
        LogicalPlan::Values(values) => values.values.len() <= 1,
        other => matches!(other, LogicalPlan::EmptyRelation(_)),
    })
}
