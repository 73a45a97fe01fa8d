//! Join ordering: takes each tree of joins apart into a [graph](super::graph), and builds it again in a cheaper order.
//!
//! Invariant: the new tree has the old one's columns, in their order. Each join in it passes on only those that are read later.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Projection};
use firstlight_compute::budget::check_or_unwind;

use super::graph::{JoinGraph, Relations, Tree, key_in, open_inputs};
use super::search::cheaper_order;
use crate::analysis::size_limits::SizeLimits;

pub(super) fn apply(plan: LogicalPlan, limits: SizeLimits) -> Result<LogicalPlan> {
    rewrite(plan, false, limits)
}

/// Rewrites the graphs in `plan`, from the lowest. If the node `is_inside` a graph, that one is left for its top.
fn rewrite(plan: LogicalPlan, is_inside: bool, limits: SizeLimits) -> Result<LogicalPlan> {
    let (open, mut side) = (open_inputs(&plan), 0);
    let plan = plan.map_subqueries(|subquery| rewrite(subquery, false, limits).map(Transformed::yes))?.data;
    let plan = plan.map_children(|input| {
        side += 1;
        rewrite(input, side <= open, limits).map(Transformed::yes)
    })?;
    let plan = plan.data;
    let graph = (open > 0 && !is_inside).then(|| JoinGraph::of(&plan)).flatten();
    let Some((graph, written)) = graph.filter(|(graph, _)| graph.relations.len() > 2) else { return Ok(plan) };
    check_or_unwind();
    let Some(order) = cheaper_order(&graph, &written, limits) else { return Ok(plan) };
    let columns = plan.schema().columns();
    let (joined, _) = build(&graph, &order, &columns)?;
    let columns = columns.into_iter().map(Expr::Column).collect();
    Ok(LogicalPlan::Projection(Projection::try_new_with_schema(columns, Arc::new(joined), plan.schema().clone())?))
}

/// The plan of `tree`, which has at least the `wanted` columns of its relations, and the set of those.
fn build(graph: &JoinGraph, tree: &Tree, wanted: &[Column]) -> Result<(LogicalPlan, Relations)> {
    let sides = match tree {
        Tree::Leaf(number) => return Ok((graph.relations[*number].plan.clone(), 1 << number)),
        Tree::Join(sides) => sides,
    };
    let side = |tree| -> Result<(Arc<LogicalPlan>, Relations)> {
        let (plan, relations) = build(graph, tree, wanted)?;
        Ok((
            Arc::new(if relations.is_power_of_two() { plan } else { pruned(plan, graph, relations, wanted)? }),
            relations,
        ))
    };
    let mut sides = [side(&sides[0])?, side(&sides[1])?];
    // Of equally large tables the leftmost is sampled, so the sides keep their order in the text.
    sides.sort_by_key(|(_, relations)| (graph.attachment(*relations).is_some(), relations.trailing_zeros()));
    let [(left, of_left), (right, of_right)] = sides;

    let keys =
        graph.classes.iter().filter_map(|it| Some((key_in(it, of_left)?.clone(), key_in(it, of_right)?.clone())));
    let conditions = graph.conditions_between(of_left, of_right).cloned();
    let join = |on, filter, kind| {
        Join::try_new(left, right, on, filter, kind, JoinConstraint::On, NullEquality::NullEqualsNothing, false)
    };
    let Some((attachment, _)) = graph.attachment(of_right) else {
        return Ok((
            LogicalPlan::Join(join(keys.collect(), conjunction(conditions), JoinType::Inner)?),
            of_left | of_right,
        ));
    };
    let mut plan = LogicalPlan::Join(join(attachment.on.clone(), attachment.filter.clone(), attachment.join_type)?);
    // These must see the NULLs that an outer join adds, so they cannot be part of it.
    if let Some(condition) = conjunction(keys.map(|(left, right)| left.eq(right)).chain(conditions)) {
        plan = LogicalPlan::Filter(Filter::try_new(condition, Arc::new(plan))?);
    }
    Ok((plan, of_left | of_right))
}

/// Drops the columns of the `joined` relations that are neither `wanted` nor read by a later join.
fn pruned(plan: LogicalPlan, graph: &JoinGraph, joined: Relations, wanted: &[Column]) -> Result<LogicalPlan> {
    let read = graph.columns_awaited(joined).into_iter().chain(wanted);
    let read = Vec::from_iter(read.filter_map(|column| plan.schema().maybe_index_of_column(column)));
    let kept = plan.schema().columns().into_iter().enumerate().filter(|(place, _)| read.contains(place));
    let kept = Vec::from_iter(kept.map(|(_, column)| Expr::Column(column)));
    if kept.len() == plan.schema().fields().len() {
        return Ok(plan);
    }
    Ok(LogicalPlan::Projection(Projection::try_new(kept, Arc::new(plan))?))
}
