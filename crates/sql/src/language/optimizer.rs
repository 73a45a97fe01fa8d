//! DataFusion's optimiser, without the rules that only suit its own executor, and with some kept from the nodes at which
//! they would change the answer.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, LazyLock};

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, FetchType, LogicalPlan, Operator, SkipType, Sort};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use firstlight_model::SqlEdition;

use super::{WINDOWED, dependencies, narrowing, overflow};
use crate::semantics::{CatalogTable, can_fail, chains};

const UNWANTED: [&str; 3] =
    ["single_distinct_aggregation_to_group_by", "extract_leaf_expressions", "push_down_leaf_projections"];

type AnyRule = Arc<dyn OptimizerRule + Send + Sync>;
type Rewritten = Result<Transformed<LogicalPlan>>;

pub(super) fn optimizer(edition: SqlEdition) -> &'static Optimizer {
    static EARLIER: LazyLock<Optimizer> = LazyLock::new(|| assemble(SqlEdition::Second));
    static THIRD: LazyLock<Optimizer> = LazyLock::new(|| assemble(SqlEdition::Third));
    if edition < SqlEdition::Third { &EARLIER } else { &THIRD }
}

fn assemble(edition: SqlEdition) -> Optimizer {
    let wanted = Optimizer::new().rules.into_iter().filter(|rule| !UNWANTED.contains(&rule.name()));
    let guarded = wanted.map(without_dependencies).flat_map(|rule| match rule.name() {
        "push_down_filter" => {
            vec![
                except(rule, |it| filters_a_total(it) || filters_groups_of_windows(it) || sees_a_key_s_sign(it)),
                bottom_up("balance_chains", |node, _| chains::balance(node)),
            ]
        }
        // Under `max` of a joined column, the windows would become the inner side of a semi-join.
        "eliminate_join" => vec![except(rule, reads_windows)],
        "eliminate_filter" => vec![except(rule, rejects_all_of_windows)],
        "extract_equijoin_predicate" => vec![except(rule, matches_nulls)],
        "push_down_limit" => vec![around(rule, stop_at_sorts)],
        "decorrelate_lateral_join" => vec![bottom_up("remove_subquery_nodes", |node, _| remove_subquery_nodes(node))],
        "simplify_expressions" => vec![
            bottom_up("refuse_overflow", |node, config| {
                overflow::refuse(&node, config).map(|()| Transformed::no(node))
            }),
            bottom_up("keep_narrowing_casts", |node, _| narrowing::keep_casts(node)),
            rule,
        ],
        "common_sub_expression_eliminate" if edition >= SqlEdition::Third => {
            vec![bottom_up("keep_behind_guards", |node, _| keep_behind_guards(node)), rule]
        }
        _ => vec![rule],
    });
    Optimizer::with_rules(guarded.collect())
}

/// A function, as a rule of the optimiser.
struct Rule<F> {
    name: String,
    order: Option<ApplyOrder>,
    rewrite: F,
}

impl<F: Fn(LogicalPlan, &dyn OptimizerConfig) -> Rewritten> OptimizerRule for Rule<F> {
    fn name(&self) -> &str {
        &self.name
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.order
    }

    fn rewrite(&self, node: LogicalPlan, config: &dyn OptimizerConfig) -> Rewritten {
        (self.rewrite)(node, config)
    }
}

impl<F> fmt::Debug for Rule<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

fn bottom_up(name: &str, rewrite: fn(LogicalPlan, &dyn OptimizerConfig) -> Rewritten) -> AnyRule {
    Arc::new(Rule { name: name.to_owned(), order: Some(ApplyOrder::BottomUp), rewrite })
}

/// A rule in the place of `rule`, which `rewrite` may call.
fn around(
    rule: AnyRule,
    rewrite: impl Fn(&AnyRule, LogicalPlan, &dyn OptimizerConfig) -> Rewritten + Send + Sync + 'static,
) -> AnyRule {
    let (name, order) = (rule.name().to_owned(), rule.apply_order());
    Arc::new(Rule { name, order, rewrite: move |node, config: &dyn OptimizerConfig| rewrite(&rule, node, config) })
}

/// `rule`, but that it leaves some nodes alone.
fn except(rule: AnyRule, at: fn(&LogicalPlan) -> bool) -> AnyRule {
    around(
        rule,
        move |rule, node, config| if at(&node) { Ok(Transformed::no(node)) } else { rule.rewrite(node, config) },
    )
}

/// `rule`, shown no [`dependencies`] if it reads them.
fn without_dependencies(rule: AnyRule) -> AnyRule {
    if !dependencies::READERS.contains(&rule.name()) {
        return rule;
    }
    // A rule with no order is called once, and walks the whole plan itself.
    let forget = if rule.apply_order().is_some() { dependencies::forget_in_inputs } else { dependencies::forget_all };
    around(rule, move |rule, node, config| rule.rewrite(forget(node)?, config))
}

/// Moves to a filter's end the conditions that repeat a cast or a division that can fail. What the first condition shares with
/// another would be computed below the filter, and so for the rows that a guard rejects.
fn keep_behind_guards(node: LogicalPlan) -> Rewritten {
    let LogicalPlan::Filter(mut filter) = node else { return Ok(Transformed::no(node)) };
    let mut uses = HashMap::<&Expr, usize>::new();
    filter.predicate.apply(|part| {
        if matches!(part, Expr::Cast(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, .. }))
            && can_fail(part, filter.input.schema())
        {
            *uses.entry(part).or_default() += 1;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let repeats = |condition: &&Expr| condition.exists(|part| Ok(uses.get(part) > Some(&1))).unwrap_or(false);
    let mut conditions = split_conjunction(&filter.predicate);
    if uses.values().all(|&count| count == 1) || conditions.iter().is_sorted_by_key(repeats) {
        return Ok(Transformed::no(LogicalPlan::Filter(filter)));
    }
    conditions.sort_by_cached_key(repeats);
    filter.predicate = conjunction(conditions.into_iter().cloned()).unwrap_or_default();
    Ok(Transformed::yes(LogicalPlan::Filter(filter)))
}

/// A condition that reads no column would be pushed below the total, which has a row even when it has no input.
fn filters_a_total(node: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = node else { return false };
    match &*filter.input {
        LogicalPlan::Aggregate(aggregate) => matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]),
        input => filters_a_total(input),
    }
}

/// A `HAVING` or a `QUALIFY` on a key would become a `WHERE`, and a window whose groups all fail it would be left out as
/// if empty.
fn filters_groups_of_windows(node: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = node else { return false };
    match &*filter.input {
        grouping @ (LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) => reads_windows(grouping),
        input => filters_groups_of_windows(input),
    }
}

/// A condition on one side's key would be copied to the other side. But `0.0` matches `-0.0`, and a division, a cast or a
/// function can tell them apart.
fn sees_a_key_s_sign(mut node: &LogicalPlan) -> bool {
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = node {
        conditions.push(&filter.predicate);
        node = &filter.input;
    }
    let LogicalPlan::Join(join) = node else { return false };
    let floats = join.on.iter().filter(|(left, _)| left.get_type(join.left.schema()).is_ok_and(|it| it.is_floating()));
    let keys = Vec::from_iter(floats.flat_map(|(left, right)| [left, right]).filter_map(Expr::try_as_col));
    let sees_sign = |part: &Expr| {
        let may_see = matches!(
            part,
            Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, .. })
                | Expr::Cast(_)
                | Expr::TryCast(_)
                | Expr::ScalarFunction(_)
        );
        Ok(may_see && part.column_refs().iter().any(|column| keys.contains(column)))
    };
    !keys.is_empty() && conditions.into_iter().chain(&join.filter).any(|it| it.exists(sees_sign).unwrap_or(true))
}

/// A condition that is never true would be replaced by an empty table, which has no windows to publish.
fn rejects_all_of_windows(node: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = node else { return false };
    matches!(filter.predicate, Expr::Literal(ScalarValue::Boolean(Some(false) | None), _)) && reads_windows(node)
}

pub(super) fn reads_windows(plan: &LogicalPlan) -> bool {
    plan.exists(|node| Ok(CatalogTable::of(node).is_some_and(|table| table.name == WINDOWED))).unwrap_or(false)
}

/// An `=` would be added to the keys of the join, and so be true of two NULLs.
fn matches_nulls(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull)
}

/// Pushes a limit into a sort, and no further. DataFusion would also choose the first rows below an outer join, where
/// ties are broken in another order, so that pages would overlap.
fn stop_at_sorts(rule: &AnyRule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Rewritten {
    let (mut below, mut fetches) = (&node, Vec::new());
    while let LogicalPlan::Limit(limit) = below
        && let (SkipType::Literal(0), FetchType::Literal(fetch)) = (limit.get_skip_type()?, limit.get_fetch_type()?)
    {
        fetches.extend(fetch);
        below = &limit.input;
    }
    match below {
        LogicalPlan::Sort(_) if fetches.is_empty() => Ok(Transformed::no(node)),
        LogicalPlan::Sort(sort) => {
            let fetch = fetches.into_iter().chain(sort.fetch).min();
            Ok(Transformed::yes(LogicalPlan::Sort(Sort { fetch, ..sort.clone() })))
        }
        _ => rule.rewrite(node, config),
    }
}

/// Removes the nodes that [`correlation`](super::correlation) put up to keep DataFusion's decorrelation out. It has the
/// place of the last rule that decorrelates, which is for `LATERAL` and would find nothing to do.
fn remove_subquery_nodes(node: LogicalPlan) -> Rewritten {
    node.map_children(|input| match input {
        LogicalPlan::Subquery(inner) => Ok(Transformed::yes(Arc::unwrap_or_clone(inner.subquery))),
        other => Ok(Transformed::no(other)),
    })
}
