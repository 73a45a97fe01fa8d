//! Rewrites a row that is made of several totals, as in `SELECT (SELECT count(*) FROM t) / (SELECT count(*) FROM u)`, as
//! one aggregate with no keys over a union, so that one scan samples all their tables.
//!
//! Invariant: each total, and each plan that combines them here, has exactly one row, so the answer is the same. The
//! branches are in the order of the query's text: a `SELECT` list's subqueries, and then its `FROM`.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, JoinType};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, Subquery, ident};
use firstlight_model::Options;

use super::choice::union_scan;
use super::shared_aggregate::SharedAggregate;
use crate::error::Result;
use crate::operators::{ScanPath, named_as};

/// Whether `plan` is one row that is computed from totals which can share an aggregate.
pub(super) fn is_of_totals(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(empty) => empty.produce_one_row && empty.schema.fields().is_empty(),
        LogicalPlan::Aggregate(node) => node.group_expr.is_empty() && SharedAggregate::can_take(node),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => is_of_totals(plan.inputs()[0]),
        LogicalPlan::Join(join) => {
            let is_cross = join.join_type == JoinType::Inner && join.on.is_empty() && join.filter.is_none();
            is_cross && is_of_totals(&join.left) && is_of_totals(&join.right)
        }
        _ => false,
    }
}

/// Rewrites a plan that [is of totals](is_of_totals), if several of them are better sampled than read whole.
pub(super) fn unite(plan: &LogicalPlan, options: &Options) -> Result<Option<LogicalPlan>> {
    let all = totals_in(plan, &|_| true)?;
    let Some((aggregate, _)) = shared(&all)? else { return Ok(None) };
    let Some(scan) = union_scan(&aggregate, options)? else { return Ok(None) };
    // A way leads through the aggregate, and then to one of the union's inputs.
    let sampled = Vec::from_iter(scan.comparable_paths().map(ScanPath::way).map(|way| all[way[1]].clone()));
    if sampled.iter().all(|total| *total == sampled[0]) {
        return Ok(None);
    }
    // The other subqueries stay as they are, and so are exact in every estimate.
    let is_wanted = |subquery: &LogicalPlan| {
        totals_in(subquery, &|_| true).is_ok_and(|totals| totals.iter().any(|total| sampled.contains(total)))
    };
    let totals = totals_in(plan, &is_wanted)?;
    let Some((aggregate, columns)) = shared(&totals)? else { return Ok(None) };
    let mut row = Row { plan: aggregate, totals: totals.into_iter().zip(columns).collect(), is_wanted: &is_wanted };
    let columns = row.columns_of(plan)?;
    named_as(plan.schema(), columns, row.plan).map(Some)
}

/// Whether a subquery of totals is to be united with the rest.
type IsWanted<'a> = &'a dyn Fn(&LogicalPlan) -> bool;

/// The distinct totals of `plan`, in order.
fn totals_in(plan: &LogicalPlan, is_wanted: IsWanted<'_>) -> Result<Vec<Aggregate>> {
    if let LogicalPlan::Aggregate(node) = plan {
        return Ok(vec![node.clone()]);
    }
    let mut parts = Vec::new();
    for expr in plan.expressions() {
        expr.apply(|part| {
            if let Expr::ScalarSubquery(inner) = part
                && is_united(inner, is_wanted)
            {
                parts.push(inner.subquery.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    let mut totals = Vec::new();
    for part in parts.iter().map(AsRef::as_ref).chain(plan.inputs()) {
        for total in totals_in(part, is_wanted)? {
            if !totals.contains(&total) {
                totals.push(total);
            }
        }
    }
    Ok(totals)
}

fn is_united(inner: &Subquery, is_wanted: IsWanted<'_>) -> bool {
    inner.outer_ref_columns.is_empty() && is_of_totals(&inner.subquery) && is_wanted(&inner.subquery)
}

/// The aggregate of several `totals`, and its columns for each of them.
fn shared(totals: &[Aggregate]) -> Result<Option<(LogicalPlan, Vec<Vec<Expr>>)>> {
    let mut aggregate = SharedAggregate::default();
    let columns = totals.iter().map(|total| aggregate.add(total)).collect::<Result<Option<Vec<_>>>>()?;
    columns.filter(|_| totals.len() > 1).map(|columns| Ok((aggregate.plan()?, columns))).transpose()
}

/// The shared aggregate's row, to which each projection of the query adds its columns. They are not inlined, so that what
/// failed before still fails.
struct Row<'a> {
    plan: LogicalPlan,
    totals: Vec<(Aggregate, Vec<Expr>)>,
    is_wanted: IsWanted<'a>,
}

impl Row<'_> {
    /// The columns of this row that stand for those of `plan`.
    fn columns_of(&mut self, plan: &LogicalPlan) -> Result<Vec<Expr>> {
        if let LogicalPlan::Aggregate(node) = plan {
            return Ok(self.totals.iter().filter(|(it, _)| it == node).flat_map(|(_, own)| own.clone()).collect());
        }
        let inputs = plan.inputs().into_iter().map(|input| self.columns_of(input));
        let inputs = inputs.collect::<Result<Vec<_>>>()?.concat();
        let LogicalPlan::Projection(projection) = plan else { return Ok(inputs) };
        let mut restate = |part| match &part {
            Expr::Column(column) => {
                Ok(Transformed::yes(inputs[projection.input.schema().index_of_column(column)?].clone()))
            }
            Expr::ScalarSubquery(inner) if is_united(inner, self.is_wanted) => {
                Ok(Transformed::yes(self.columns_of(&inner.subquery)?.swap_remove(0)))
            }
            _ => Ok::<_, DataFusionError>(Transformed::no(part)),
        };
        let restated = projection.expr.iter().map(|it| Ok(it.clone().unalias().transform_up(&mut restate)?.data));
        let values = restated.collect::<Result<Vec<_>>>()?;

        let mut all = Vec::from_iter(self.plan.schema().columns().into_iter().map(Expr::Column));
        let names = Vec::from_iter((all.len()..all.len() + values.len()).map(|place| format!("VALUE_{place}")));
        all.extend(values.into_iter().zip(&names).map(|(value, name)| value.alias(name)));
        self.plan = LogicalPlan::Projection(Projection::try_new(all, Arc::new(self.plan.clone()))?);
        Ok(names.into_iter().map(ident).collect())
    }
}
