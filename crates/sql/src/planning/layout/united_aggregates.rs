//! Rewrites a `UNION ALL` of aggregates as one aggregate over a union, grouped first by the branch.
//!
//! A job's state is that of one aggregate, so only then can [one scan](crate::analysis::union_scan) sample every branch.
//!
//! Invariant: the rewritten query has the same rows, branch by branch. Whether it is rewritten depends only on the
//! query, its tables and the `small_rows` option.

use std::sync::Arc;

use datafusion::logical_expr::{Expr, ExprSchemable, Filter, LogicalPlan, Sort, Union, ident, lit};
use firstlight_model::Options;

use super::choice::union_scan;
use super::shared_aggregate::SharedAggregate;
use super::united_totals;
use crate::analysis::branches::{BRANCH, of_each_branch};
use crate::error::Result;
use crate::language::Query;
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{Operator, named_as, with_inputs};

/// What one branch does above its aggregate, restated over the shared aggregate's output.
struct AggregatedBranch {
    /// The conditions of `HAVING`, in the order in which they are tested.
    conditions: Vec<Expr>,
    columns: Vec<Expr>,
}

/// The rewritten `query`, if it has such a union or [several totals](united_totals) at its top, and reading all but one
/// of their tables whole would take long.
pub(crate) fn with_united_aggregates(query: &Query, options: &Options) -> Result<Option<Query>> {
    let Some(plan) = rewrite(&query.plan, false, options)? else { return Ok(None) };
    Ok(union_scan(&plan, options)?.is_some_and(|scan| scan.has_several_large).then(|| Query { plan, ..query.clone() }))
}

/// `is_sorted` says whether the query orders the rows of `plan`. Otherwise they must stay in the order of their branches.
fn rewrite(plan: &LogicalPlan, is_sorted: bool, options: &Options) -> Result<Option<LogicalPlan>> {
    let is_sorted = match plan {
        LogicalPlan::Union(union) => return unite(union, is_sorted, options),
        _ if united_totals::is_of_totals(plan) => return united_totals::unite(plan, options),
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Limit(_) => false,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => is_sorted,
        _ => return Ok(None),
    };
    rewrite(plan.inputs()[0], is_sorted, options)?.map(|input| with_inputs(plan.clone(), vec![input])).transpose()
}

fn unite(union: &Union, is_sorted: bool, options: &Options) -> Result<Option<LogicalPlan>> {
    let mut aggregate = SharedAggregate::by_branch();
    let branches = union.inputs.iter().map(|input| AggregatedBranch::of(input, &mut aggregate));
    let Some(branches) = branches.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
    let mut plan = aggregate.plan()?;
    // Beside one much larger branch the others are better exact, and it then has its kept sample.
    if aggregate.has_unlike_calls() && union_scan(&plan, options)?.is_none_or(|it| it.comparable_paths().count() < 2) {
        return Ok(None);
    }

    let mut columns = Vec::new();
    for place in 0..union.schema.fields().len() {
        let by_branch = Vec::from_iter(branches.iter().map(|branch| branch.columns[place].clone()));
        let types = by_branch.iter().map(|own| Ok(own.get_type(plan.schema())?)).collect::<Result<Vec<_>>>()?;
        if types.iter().any(|own| *own != types[0]) {
            return Ok(None);
        }
        columns.push(of_each_branch(by_branch));
    }
    for place in 0..branches.iter().map(|branch| branch.conditions.len()).max().unwrap_or(0) {
        let by_branch = branches.iter().map(|branch| branch.conditions.get(place).cloned().unwrap_or(lit(true)));
        plan = LogicalPlan::Filter(Filter::try_new(of_each_branch(by_branch.collect()), Arc::new(plan))?);
    }
    if !is_sorted {
        plan =
            LogicalPlan::Sort(Sort { expr: vec![ident(BRANCH).sort(true, false)], input: Arc::new(plan), fetch: None });
    }
    named_as(&union.schema, columns, plan).map(Some)
}

impl AggregatedBranch {
    /// `None` unless `plan` is an aggregate, under filters and projections, that can be added to the `shared` one.
    fn of(mut plan: &LogicalPlan, shared: &mut SharedAggregate) -> Result<Option<AggregatedBranch>> {
        let mut above = Vec::new();
        while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) = plan {
            above.push(Operator { plan: plan.clone(), side: 0 });
            plan = plan.inputs()[0];
        }
        let LogicalPlan::Aggregate(node) = plan else { return Ok(None) };
        let Some(columns) = shared.add(node)? else { return Ok(None) };

        let mut lineage = Lineage::new(&node.schema);
        lineage.columns = columns.into_iter().map(Origin::Formula).collect();
        let mut conditions = Vec::new();
        for operator in above.iter().rev() {
            if let LogicalPlan::Filter(filter) = &operator.plan {
                conditions.push(lineage.origin(&filter.predicate));
            }
            lineage.pass(operator);
        }
        let restated = formulas(conditions).zip(formulas(lineage.columns));
        Ok(restated.map(|(conditions, columns)| AggregatedBranch { conditions, columns }))
    }
}

fn formulas(origins: Vec<Origin>) -> Option<Vec<Expr>> {
    origins.into_iter().map(Origin::formula).collect()
}
