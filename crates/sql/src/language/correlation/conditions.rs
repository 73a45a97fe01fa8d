//! The conditions of a subquery's `WHERE`, divided into those that read the outer query and those that do not.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Filter, LogicalPlan, Operator};

use super::filtered;
use super::references::{has_varying_subquery, is_correlated};
use crate::language::build::{Names, columns_of, project, with_input};

pub(super) struct Conditions {
    /// The rows that pass the uncorrelated conditions. They do not depend on the outer query.
    pub rows: LogicalPlan,
    /// The other conditions. Any subquery in them is a constant.
    pub correlated: Vec<Expr>,
}

impl Conditions {
    /// `None` if the filter's input is correlated too, or if a nested subquery takes part in the correlation.
    pub(super) fn of(filter: &Filter) -> Result<Option<Conditions>> {
        let conditions = split_conjunction(&filter.predicate).into_iter().cloned();
        let (correlated, own): (Vec<_>, Vec<_>) = conditions.partition(Expr::contains_outer);
        let rows = filtered((*filter.input).clone(), own)?;
        let is_separable = !is_correlated(&rows)? && !correlated.iter().any(has_varying_subquery);
        Ok(is_separable.then_some(Conditions { rows, correlated }))
    }

    /// Like [`Conditions::of`], but also lifts the conditions of lower filters through the projections and aliases between.
    /// `rows` then has further columns, which those conditions read.
    pub(super) fn lifted(plan: &LogicalPlan, names: &Names) -> Result<Option<Conditions>> {
        if !is_correlated(plan)? {
            return Ok(Some(Conditions { rows: plan.clone(), correlated: Vec::new() }));
        }
        let is_liftable = match plan {
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => true,
            LogicalPlan::Projection(projection) => projection.expr.iter().all(is_plain),
            _ => false,
        };
        let Some(below) = is_liftable.then(|| Conditions::lifted(plan.inputs()[0], names)).transpose()?.flatten()
        else {
            return Ok(None);
        };
        if let LogicalPlan::Filter(filter) = plan {
            let own = Conditions::of(&Filter::try_new(filter.predicate.clone(), Arc::new(below.rows))?)?;
            return Ok(own.map(|own| Conditions { correlated: [below.correlated, own.correlated].concat(), ..own }));
        }
        let (rows, copies, correlated) = below.isolated(names)?;
        let copies = copies.into_iter().map(Expr::Column);
        let rows = match plan {
            LogicalPlan::Projection(projection) => project(rows, projection.expr.iter().cloned().chain(copies))?,
            _ => {
                // An alias qualifies the copies too, whereas the conditions read them unqualified. They come last, after
                // any that were made further down.
                let aliased = with_input(plan, rows)?;
                let mut columns = columns_of(aliased.schema());
                let qualified = columns.split_off(columns.len() - copies.len());
                columns.truncate(plan.schema().fields().len());
                let bare = qualified.into_iter().zip(copies).map(|(column, copy)| column.alias(copy.to_string()));
                project(aliased, columns.into_iter().chain(bare))?
            }
        };
        Ok(Some(Conditions { rows, correlated }))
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

/// Whether an expression reads only the columns of its own input.
pub(super) fn is_plain(expr: &Expr) -> bool {
    !expr.contains_outer() && !has_varying_subquery(expr)
}

/// The two sides of `inner column = outer expression`, if just one value of the column can satisfy it. A cast may merge
/// several, as it does `'7'` and `'07'`.
pub(super) fn equated<'a>(condition: &'a Expr, schema: &DFSchema) -> Option<(&'a Column, &'a Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
    [(left, right), (right, left)].into_iter().find_map(|(inner, outer)| {
        let uncast = match &**inner {
            // This cast merges no two dates.
            Expr::Cast(cast)
                if matches!(cast.field.data_type(), DataType::Timestamp(_, None))
                    && cast.expr.get_type(schema).ok()? == DataType::Date32 =>
            {
                &cast.expr
            }
            _ => inner,
        };
        let column = uncast.try_as_col().filter(|_| !outer.any_column_refs() && !has_varying_subquery(outer))?;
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
