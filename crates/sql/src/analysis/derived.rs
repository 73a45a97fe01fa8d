//! Finds the *derived* columns of an answer: numbers that are computed from several groups' estimates, or with another
//! table's values, and that [replicates](crate::execution::replication) can give intervals.
//!
//! Invariant: a derived column neither counts groups nor picks among them by their estimates. A sample may lack any number
//! of small groups, and the greatest of many estimates is biased.

use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator as Op};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::Reason;
use firstlight_model::Plan;

use super::sample_key::{KeyUse, calls_of, has_grouping_sets};
use super::split::{PlanSplit, key_columns};
use crate::operators::Operator;
use crate::operators::lineage::{Lineage, Origin, columns_of};

/// The window functions that are smooth in their argument, given their rows and the order of those.
const SMOOTH_FUNCTIONS: [&str; 11] =
    ["sum", "avg", "lag", "lead", "first_value", "last_value", "nth_value", "stddev", "stddev_pop", "var", "var_pop"];

/// Among a column's sources, this marks one that breaks the invariant.
const UNSOUND: usize = usize::MAX;

/// The derived columns of one query.
pub(crate) struct DerivedColumns {
    /// Each one's place in the answer, and the calls of the first aggregate that it is computed from.
    pub columns: Vec<(usize, Vec<usize>)>,
    /// All those calls, in order.
    pub calls: Vec<usize>,
    /// The places of the answer's columns that no estimate goes into.
    pub exact: Vec<usize>,
}

impl DerivedColumns {
    /// `None` unless there are some, and the scan starts with a sample of rows.
    pub(crate) fn of(split: &PlanSplit, plan: &Plan) -> Option<DerivedColumns> {
        let is_scaled = starts_with_rows(split, plan) && split.is_estimated() || is_scaled_roll_up(split, plan);
        let node = split.grouping.as_ref().filter(|node| is_scaled && !has_grouping_sets(node))?;
        let (keys, functions) = (key_columns(node), calls_of(node)?);
        let (above, mut lineage) =
            (&split.path.operators[split.path.row_wise().len() + 1..], Lineage::new(&node.schema));
        let mut has_picked_groups = false;
        for operator in above {
            let picks = matches!(operator.plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Sort(_));
            has_picked_groups |= picks && operator.plan.expressions().iter().any(|it| uses_calls(&lineage, it, keys));
            let are_sound = soundness_of_calls(operator, |expr| uses_calls(&lineage, expr, keys));
            lineage.pass(operator);
            let computed = lineage.columns.iter_mut().rev().zip(are_sound.into_iter().rev());
            computed
                .filter(|(_, is_sound)| !is_sound || has_picked_groups)
                .for_each(|(origin, _)| *origin = Origin::Opaque(vec![UNSOUND]));
        }
        let mut derived = DerivedColumns { columns: Vec::new(), calls: Vec::new(), exact: Vec::new() };
        let is_estimable = |&call: &usize| functions.get(call).is_some_and(|(it, _)| Reason::of(*it).is_none());
        for (place, (origin, field)) in lineage.columns.iter().zip(above.last()?.plan.schema().fields()).enumerate() {
            let calls = Vec::from_iter(lineage.sources(origin).into_iter().filter_map(|it| it.checked_sub(keys)));
            if calls.is_empty() {
                derived.exact.push(place);
            } else if matches!(origin, Origin::Opaque(_))
                && field.data_type().is_numeric()
                && calls.iter().all(is_estimable)
            {
                derived.calls.extend(&calls);
                derived.columns.push((place, calls));
            }
        }
        derived.calls.sort_unstable();
        derived.calls.dedup();
        (!derived.columns.is_empty()).then_some(derived)
    }
}

/// For each of an operator's last columns that is a window function or an aggregate, whether it keeps the invariant.
fn soundness_of_calls(operator: &Operator, uses_calls: impl Fn(&Expr) -> bool) -> Vec<bool> {
    let is_sound = |call: &Expr| match call.clone().unalias_nested().data {
        Expr::WindowFunction(call) => {
            let mut keys = call.params.partition_by.iter().chain(call.params.order_by.iter().map(|key| &key.expr));
            SMOOTH_FUNCTIONS.contains(&call.fun.name())
                && call.params.args.iter().any(&uses_calls)
                && !keys.any(&uses_calls)
        }
        Expr::AggregateFunction(call) => call.func.name() == "sum",
        _ => false,
    };
    match &operator.plan {
        LogicalPlan::Window(window) => window.window_expr.iter().map(is_sound).collect(),
        LogicalPlan::Aggregate(node) => node.aggr_expr.iter().map(is_sound).collect(),
        _ => Vec::new(),
    }
}

/// Whether the query is a [roll-up](is_roll_up) that the planner chose to scale up.
pub(crate) fn is_scaled_roll_up(split: &PlanSplit, plan: &Plan) -> bool {
    plan.stage_graph.is_empty() && is_roll_up(split) && starts_with_rows(split, plan)
}

fn starts_with_rows(split: &PlanSplit, plan: &Plan) -> bool {
    plan.scan.has_sample() && KeyUse::of(split).is_none()
}

/// Whether a second aggregate just adds up the totals of the first, and perhaps counts its groups. A sum of unbiased totals
/// is unbiased, however many groups the sample lacks.
pub(crate) fn is_roll_up(split: &PlanSplit) -> bool {
    let Some((inner, outer)) = split.grouping.as_ref().zip(split.regrouping.as_ref()) else { return false };
    let Some((inner_calls, outer_calls)) = calls_of(inner).zip(calls_of(outer)) else { return false };
    if has_grouping_sets(inner) || has_grouping_sets(outer) || split.on_coordinator.iter().any(Operator::is_aggregate) {
        return false;
    }
    let (keys, mut lineage) = (key_columns(inner), Lineage::new(&inner.schema));
    for operator in &split.on_reducers {
        let chooses_rows = !matches!(operator.plan, LogicalPlan::Projection(_));
        if chooses_rows && operator.plan.expressions().iter().any(|expr| uses_calls(&lineage, expr, keys)) {
            return false;
        }
        lineage.pass(operator);
    }
    let is_total = |column: &Expr| match columns_of(column, &inner.schema)[..] {
        [place] => place >= keys && matches!(inner_calls[place - keys].0, Function::Count | Function::Sum),
        _ => false,
    };
    let is_exact = |formula: &Expr| columns_of(formula, &inner.schema).iter().all(|&place| place < keys);
    let adds_totals = |(function, arguments): &(Function, Vec<Expr>)| match (function, &arguments[..]) {
        (Function::Sum, [argument]) => {
            matches!(lineage.origin(argument), Origin::Formula(formula) if is_linear(&formula, &is_total, &is_exact))
        }
        _ => false,
    };
    let filters = outer.aggr_expr.iter().filter_map(|call| match call.clone().unalias_nested().data {
        Expr::AggregateFunction(call) => call.params.filter.map(|filter| *filter),
        _ => None,
    });
    !filters.chain(outer.group_expr.clone()).any(|expr| uses_calls(&lineage, &expr, keys))
        && outer_calls.iter().any(adds_totals)
        && outer_calls.iter().all(|call| adds_totals(call) || call.0 == Function::Count && call.1.is_empty())
}

/// Whether `formula` is a sum of totals, each times an exact value.
fn is_linear(formula: &Expr, is_total: &dyn Fn(&Expr) -> bool, is_exact: &dyn Fn(&Expr) -> bool) -> bool {
    let is_linear = |part: &Expr| is_linear(part, is_total, is_exact);
    match formula {
        Expr::Column(_) => is_total(formula),
        Expr::Cast(cast) => is_linear(&cast.expr) && cast.field.data_type().is_numeric(),
        Expr::Negative(part) => is_linear(part),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Op::Plus | Op::Minus => is_linear(left) && is_linear(right),
            Op::Multiply => is_linear(left) && is_exact(right) || is_exact(left) && is_linear(right),
            Op::Divide => is_linear(left) && is_exact(right),
            _ => false,
        },
        _ => false,
    }
}

/// Whether `expr` depends on a call of the aggregate that `lineage` starts from, which has so many `keys`.
fn uses_calls(lineage: &Lineage, expr: &Expr, keys: usize) -> bool {
    lineage.sources(&lineage.origin(expr)).into_iter().any(|source| source >= keys)
}
