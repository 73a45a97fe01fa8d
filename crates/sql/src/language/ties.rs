//! The keys that order a plan's rows so that any that stay tied are the same in every column.
//!
//! The columns themselves would do, but each would then be computed, even one that nothing reads and that divides by
//! zero. So a computed column is replaced by the columns that it is computed from, and an aggregate by its group's keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, ExprSchema, JoinType, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, SortExpr};

use super::build::{Names, columns_of, project, with_input};
use super::correlation::has_subquery;
use super::encoding;

pub(super) struct TieBreaker<'a> {
    pub names: &'a Names,
    /// Whether a value of this type can be a key.
    pub is_usable: fn(&DataType) -> bool,
}

impl TieBreaker<'_> {
    /// `plan` with further columns, and the keys in terms of those.
    pub(super) fn keys_of(&self, plan: &LogicalPlan) -> Result<(LogicalPlan, Vec<SortExpr>)> {
        let (plan, columns) = self.sources(plan, plan.schema().columns())?;
        let (mut keys, mut signs) = (Vec::new(), Vec::new());
        for key in columns.into_iter().map(Expr::Column) {
            let data_type = key.get_type(plan.schema())?;
            if (self.is_usable)(&data_type) {
                signs.extend(encoding::is_needed(&data_type).then(|| encoding::encoded(key.clone(), &data_type)));
                keys.push(key);
            }
        }
        Ok((plan, keys.into_iter().chain(signs).map(|key| key.sort(true, false)).collect()))
    }

    /// `plan` with further columns, and those of its columns whose values decide those of `wanted`.
    pub(super) fn sources(&self, plan: &LogicalPlan, wanted: Vec<Column>) -> Result<(LogicalPlan, Vec<Column>)> {
        match plan {
            LogicalPlan::Projection(projection) => {
                let (mut keys, mut read) = (Vec::new(), Vec::new());
                let is_usable = |it: &&Column| projection.input.schema().data_type(it).is_ok_and(self.is_usable);
                for column in wanted {
                    let expr = &projection.expr[projection.schema.index_of_column(&column)?];
                    let operands = BTreeSet::from_iter(expr.column_refs());
                    match !has_subquery(expr) && operands.iter().all(is_usable) {
                        true => read.extend(operands.into_iter().cloned()),
                        false => keys.push(column),
                    }
                }
                let (input, below) = self.sources(&projection.input, distinct(read))?;
                let (mut exprs, shown) = (projection.expr.clone(), projection.schema.columns());
                let mut found = Vec::new();
                for source in below.into_iter().map(Expr::Column) {
                    let place = projection.expr.iter().position(|expr| expr.clone().unalias() == source);
                    found.push(place.map(|place| shown[place].clone()).unwrap_or_else(|| {
                        let hidden = self.names.column("ORDER");
                        exprs.push(source.alias(&hidden.name));
                        hidden
                    }));
                }
                Ok((project(input, exprs)?, distinct([found, keys].concat())))
            }
            LogicalPlan::SubqueryAlias(alias) => {
                let inner = alias.input.schema().columns();
                let wanted = wanted.iter().map(|column| Ok(inner[alias.schema.index_of_column(column)?].clone()));
                let (input, keys) = self.sources(&alias.input, wanted.collect::<Result<_>>()?)?;
                let places = keys.iter().map(|key| input.schema().index_of_column(key)).collect::<Result<Vec<_>>>()?;
                let plan = with_input(plan, input)?;
                let outer = plan.schema().columns();
                Ok((plan, places.into_iter().map(|place| outer[place].clone()).collect()))
            }
            LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) | LogicalPlan::Window(_) => {
                let input = plan.inputs()[0];
                let (passed, own): (Vec<_>, _) = wanted.into_iter().partition(|it| input.schema().has_column(it));
                let (input, keys) = self.sources(input, passed)?;
                Ok((with_input(plan, input)?, [keys, own].concat()))
            }
            LogicalPlan::Aggregate(aggregate) if !matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
                let groups = aggregate.group_expr.len();
                let is_usable = aggregate.schema.fields()[..groups].iter().all(|it| (self.is_usable)(it.data_type()));
                Ok((plan.clone(), if is_usable { aggregate.schema.columns()[..groups].to_vec() } else { wanted }))
            }
            LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) => {
                // What is computed from a row of NULLs need not be NULL, as it is in an unmatched row.
                let side = |side: &LogicalPlan, is_padded: bool| {
                    let wanted = wanted.iter().filter(|it| side.schema().has_column(it)).cloned().collect();
                    if is_padded { Ok((side.clone(), wanted)) } else { self.sources(side, wanted) }
                };
                let (left, left_keys) = side(&join.left, join.join_type == JoinType::Right)?;
                let (right, right_keys) = side(&join.right, join.join_type == JoinType::Left)?;
                let join = Join { left: Arc::new(left), right: Arc::new(right), ..join.clone() };
                Ok((LogicalPlan::Join(join).recompute_schema()?, [left_keys, right_keys].concat()))
            }
            _ => Ok((plan.clone(), wanted)),
        }
    }
}

fn distinct(mut columns: Vec<Column>) -> Vec<Column> {
    let mut seen = BTreeSet::new();
    columns.retain(|column| seen.insert(column.clone()));
    columns
}

/// Breaks the ties of each sort of groups that are made of a window's rows, by the groups' columns from the left. Reducers do
/// that by themselves. But without a sample of keys, one node may make such groups, and sort them from the order of their hashes.
pub(super) fn settle_groups_of_windows(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn has_such_groups(plan: &LogicalPlan) -> Result<bool> {
        match plan {
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
                has_such_groups(plan.inputs()[0])
            }
            LogicalPlan::Aggregate(_) => plan.exists(|below| Ok(matches!(below, LogicalPlan::Window(_)))),
            _ => Ok(false),
        }
    }
    let settled = plan.transform_up(|node| match node {
        LogicalPlan::Sort(mut sort) if has_such_groups(&sort.input)? => {
            let mut columns = columns_of(sort.input.schema());
            columns.retain(|column| sort.expr.iter().all(|key| key.expr != *column));
            sort.expr.extend(columns.into_iter().map(|column| column.sort(true, false)));
            Ok(Transformed::yes(LogicalPlan::Sort(sort)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(settled?.data)
}
