//! Rewrites a join of aggregates of one large table, so that one scan feeds them all and each has an estimate.
//!
//! They become one [merged aggregate](super::merged_aggregate). A join by all their keys pairs each merged group with
//! itself, and so is just a filter, however many the groups are. Any other join is run on the coordinator, where
//! [replicates](crate::execution::replication) give its columns intervals.
//!
//! Invariant: the rewritten query has the same rows. Whether there is one depends only on the query, its tables' sizes
//! and the `small_rows` option.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan, lit, when};
use firstlight_model::Options;

use super::merged_aggregate::{Derivation, Member, merge};
use super::shared_scan::has_subquery;
use super::size_limits::SizeLimits;
use crate::error::Result;
use crate::language::Query;
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{Operator, ScanPath, SharedInput, named_as, placeholder};
use crate::semantics::can_fail;

/// The rewritten `query`, if all its scans of large tables are under aggregates that can be merged.
pub(crate) fn with_merged_aggregates(query: &Query, options: &Options) -> Option<Query> {
    // The query is valid as it is, so a rewritten one that cannot be built costs only its estimates.
    rewrite(query, options).ok().flatten()
}

fn rewrite(query: &Query, options: &Options) -> Result<Option<Query>> {
    let large_scans = |plan: &LogicalPlan| {
        ScanPath::all_in(plan).iter().filter(|path| !SizeLimits::of(options).holds_in_stages(path)).count()
    };
    let scans = large_scans(&query.plan);
    if scans < 2 || has_subquery(&query.plan)? {
        return Ok(None);
    }
    let paired = query.plan.clone().transform_up(|node| match &node {
        LogicalPlan::Join(join)
            if large_scans(&node) == scans
                && let Some(filtered) = as_filter(join)? =>
        {
            Ok(Transformed::yes(filtered))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    let plan = if paired.transformed { Some(paired.data) } else { on_shared_groups(&query.plan, &large_scans)? };
    Ok(plan.map(|plan| Query { plan, ..query.clone() }))
}

/// The plan with all that lies above its large tables' aggregates as one operator. Nothing there may aggregate again: a
/// sample can lack any number of small groups.
fn on_shared_groups(plan: &LogicalPlan, large_scans: &dyn Fn(&LogicalPlan) -> usize) -> Result<Option<LogicalPlan>> {
    use LogicalPlan::{Filter, Join, Limit, Projection, Sort, SubqueryAlias};
    let mut members = Vec::new();
    plan.apply(|node| {
        match node {
            _ if large_scans(node) == 0 => {}
            Filter(_) | Join(_) | Limit(_) | Projection(_) | Sort(_) | SubqueryAlias(_) => {
                return Ok(TreeNodeRecursion::Continue);
            }
            LogicalPlan::Aggregate(node) => members.push(Member::of(node)),
            _ => members.push(None),
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    let members = members.into_iter().collect::<Option<Vec<_>>>().unwrap_or_default();
    let Some((input, derivations)) = merge(&members)? else { return Ok(None) };
    let mut derivations = derivations.into_iter();
    let body = plan.clone().transform_down(|node| {
        let is_member = matches!(node, LogicalPlan::Aggregate(_)) && large_scans(&node) > 0;
        let Some(derivation) = is_member.then(|| derivations.next()).flatten() else {
            return Ok(Transformed::no(node));
        };
        let Derivation { keys, roll_up, columns, is_present } = derivation;
        let mut groups = placeholder(input.schema());
        if let Some(sums) = roll_up {
            groups = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(groups), keys, sums)?);
        }
        let derived = named_as(node.schema(), columns, filtered(groups, is_present)?)?;
        Ok(Transformed::new(derived, true, TreeNodeRecursion::Jump))
    });
    Ok(Some(SharedInput { body: body?.data, input }.into_plan()))
}

/// One side of a join: an aggregate, and the filters and projections above it.
struct Side {
    node: Aggregate,
    above: Vec<Operator>,
}

impl Side {
    /// `distinct_keys` are the join's keys, if it only asks whether this side has them. It then needs no aggregate of its own.
    fn of(side: &Arc<LogicalPlan>, distinct_keys: Option<Vec<Expr>>) -> Option<Side> {
        let (mut plan, mut above) = (&**side, Vec::new());
        while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) = plan {
            above.insert(0, Operator { plan: plan.clone(), side: 0 });
            plan = plan.inputs()[0];
        }
        if let LogicalPlan::Aggregate(node) = plan {
            return Some(Side { node: node.clone(), above });
        }
        let keys = distinct_keys.filter(|keys| keys.iter().all(|key| key.try_as_col().is_some()))?;
        Some(Side { node: Aggregate::try_new(side.clone(), keys, Vec::new()).ok()?, above: Vec::new() })
    }

    /// The lineage of its columns over the merged groups, and the conditions under which it has a row for one.
    fn restated(&self, derivation: &Derivation) -> Option<(Lineage, Vec<Expr>)> {
        let (mut lineage, mut conditions) =
            (Lineage::new(&self.node.schema), Vec::from_iter(derivation.is_present.clone()));
        lineage.columns = derivation.columns.iter().cloned().map(Origin::Formula).collect();
        for operator in &self.above {
            if let LogicalPlan::Filter(filter) = &operator.plan {
                let is_safe = !can_fail(&filter.predicate, filter.input.schema());
                conditions.push(lineage.origin(&filter.predicate).formula().filter(|_| is_safe)?);
            }
            lineage.pass(operator);
        }
        Some((lineage, conditions))
    }
}

/// A join of two aggregates by all their keys, as a filter on the merged aggregate.
fn as_filter(join: &Join) -> Result<Option<LogicalPlan>> {
    let is_existence = matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti);
    let right_keys = is_existence.then(|| join.on.iter().map(|(_, right)| right.clone()).collect());
    let sides = Side::of(&join.left, None).zip(Side::of(&join.right, right_keys));
    let Some((left, right)) = sides.filter(|_| join.filter.is_none() && !join.null_aware) else { return Ok(None) };
    let members = Vec::from_iter([&left, &right].into_iter().filter_map(|side| Member::of(&side.node)));
    let Some((groups, derivations)) = merge(&members)? else { return Ok(None) };
    let restated = left.restated(&derivations[0]).zip(right.restated(&derivations[1]));
    let Some(((left, has_left), (right, mut matches))) = restated else { return Ok(None) };

    let mut unpaired = derivations[0].keys.clone();
    for (left_key, right_key) in &join.on {
        let key = left.origin(left_key).formula().filter(|key| derivations[0].keys.contains(key));
        let Some(key) = key.filter(|key| right.origin(right_key).formula().as_ref() == Some(key)) else {
            return Ok(None);
        };
        unpaired.retain(|other| *other != key);
        matches.extend((join.null_equality == NullEquality::NullEqualsNothing).then(|| key.is_not_null()));
    }
    let formulas = |lineage: Lineage| lineage.columns.into_iter().map(Origin::formula).collect::<Option<Vec<_>>>();
    let is_paired = !join.on.is_empty() && unpaired.is_empty() && derivations.iter().all(|it| it.roll_up.is_none());
    let Some((mut columns, of_right)) = formulas(left).zip(formulas(right)).filter(|_| is_paired) else {
        return Ok(None);
    };
    let matches = conjunction(matches).unwrap_or(lit(true));
    let condition = match join.join_type {
        JoinType::Inner => {
            columns.extend(of_right);
            Some(matches)
        }
        JoinType::Left => {
            of_right.into_iter().try_for_each(|it| when(matches.clone(), it).end().map(|it| columns.push(it)))?;
            None
        }
        JoinType::LeftSemi => Some(matches),
        JoinType::LeftAnti => Some(matches.is_not_true()),
        _ => return Ok(None),
    };
    named_as(&join.schema, columns, filtered(groups, conjunction(has_left.into_iter().chain(condition)))?).map(Some)
}

fn filtered(plan: LogicalPlan, condition: Option<Expr>) -> Result<LogicalPlan> {
    let Some(condition) = condition else { return Ok(plan) };
    Ok(LogicalPlan::Filter(Filter::try_new(condition, Arc::new(plan))?))
}
