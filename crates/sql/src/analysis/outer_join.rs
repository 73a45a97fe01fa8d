//! Rewrites an aggregate of `dimension LEFT JOIN facts` so that the facts are aggregated first (eager aggregation), and
//! can be sampled.
//!
//! The *matched* groups come from an inner join. The *unmatched* ones are what the dimension alone would give, with NULL
//! for every fact. Each group takes its matched values if it has any, and otherwise its unmatched ones.
//!
//! Invariant: the rewritten plan has the same rows. That needs each group to be matched wholly or not at all, or else every
//! call to skip the rows that have no fact.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality, ScalarValue};
use datafusion::logical_expr::{
    Aggregate, Expr, Join, LogicalPlan, Operator as Op, Projection, Sort, ident, lit, when,
};
use firstlight_compute::aggregate::Function;

use super::sample_key::{calls_of, has_grouping_sets};
use crate::error::Result;
use crate::operators::cardinality::Cardinality;
use crate::operators::lineage::{Lineage, columns_of};
use crate::operators::{Operator, ScanPath, named_as, shared_partition_keys, with_inputs};
use crate::semantics::can_fail;

/// The coordinator joins and sorts the groups, and cannot spill them as stages can.
const GROUPS_MAX: f64 = 1e5;

/// The rewritten `plan`, if it has such an aggregate of a table that `is_large`.
pub(super) fn with_facts_first(
    plan: &LogicalPlan,
    is_large: &dyn Fn(&ScanPath) -> bool,
) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_down(|top| {
        let (mut below, mut above) = (&top, Vec::new());
        while let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) = below {
            above.insert(0, below);
            below = below.inputs()[0];
        }
        match below {
            LogicalPlan::Aggregate(aggregate)
                if let Some(parts) = OuterJoinAggregate::of(aggregate, is_large)
                    && let Some(groups) = parts.rewrite()? =>
            {
                let rows = in_canonical_order(stacked(&above, groups)?);
                Ok(Transformed::new(rows, true, TreeNodeRecursion::Jump))
            }
            _ if has_another_order_in_stages(below) => Ok(Transformed::new(top, false, TreeNodeRecursion::Jump)),
            _ => Ok(Transformed::no(top)),
        }
    })?;
    Ok(rewritten.transformed.then_some(rewritten.data))
}

/// The query as written runs in stages, and its rows' order must not change once its table has a sample.
fn has_another_order_in_stages(operator: &LogicalPlan) -> bool {
    match operator {
        LogicalPlan::Window(window) => !shared_partition_keys(window).is_empty(),
        other => matches!(other, LogicalPlan::Join(_) | LogicalPlan::Union(_) | LogicalPlan::Unnest(_)),
    }
}

/// The `operators`, from the lowest, over another `input`.
fn stacked(operators: &[&LogicalPlan], input: LogicalPlan) -> Result<LogicalPlan> {
    operators.iter().try_fold(input, |input, &operator| with_inputs(operator.clone(), vec![input]))
}

/// Sorts by every column, as the reducers' rows would have been. So a `LIMIT` picks the same rows with or without a sample.
fn in_canonical_order(rows: LogicalPlan) -> LogicalPlan {
    let keys = Vec::from_iter(rows.schema().columns().into_iter().map(|column| Expr::Column(column).sort(true, false)));
    if keys.is_empty() { rows } else { LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(rows), fetch: None }) }
}

struct OuterJoinAggregate<'a> {
    node: &'a Aggregate,
    /// The projections between the join and the aggregate, from the lowest.
    between: Vec<&'a LogicalPlan>,
    join: &'a Join,
    dimension: &'a LogicalPlan,
}

impl<'a> OuterJoinAggregate<'a> {
    fn of(node: &'a Aggregate, is_large: &dyn Fn(&ScanPath) -> bool) -> Option<Self> {
        let (mut below, mut between) = (&*node.input, Vec::new());
        while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) = below {
            between.insert(0, below);
            below = below.inputs()[0];
        }
        let LogicalPlan::Join(join) = below else { return None };
        let (dimension, facts, join_keys) = match join.join_type {
            JoinType::Left => (&*join.left, &*join.right, Vec::from_iter(join.on.iter().map(|keys| &keys.0))),
            JoinType::Right => (&*join.right, &*join.left, Vec::from_iter(join.on.iter().map(|keys| &keys.1))),
            _ => return None,
        };
        ScanPath::all_in(facts)
            .iter()
            .find(|path| is_large(path) && path.operators.iter().all(Operator::is_row_wise))?;

        let mut lineage = Lineage::new(&join.schema);
        between.iter().for_each(|&plan| lineage.pass(&Operator { plan: plan.clone(), side: 0 }));
        let formula = |expr: &Expr| lineage.origin(expr).formula();
        let keys = node.group_expr.iter().map(formula).collect::<Option<Vec<_>>>()?;
        // A join and a grouping might not agree on which floats are equal.
        let mut key_types = node.schema.fields().iter().take(keys.len()).map(|field| field.data_type());
        if keys.is_empty()
            || has_grouping_sets(node)
            || key_types.any(|it| it.is_floating() || it.is_nested() || it.is_null())
            || keys.iter().any(|key| key.is_volatile() || !columns_of(key, facts.schema()).is_empty())
        {
            return None;
        }

        let is_matched_wholly = join.filter.is_none() && join_keys.iter().all(|key| keys.contains(key));
        let needs_fact = |expr: &Expr| formula(expr).is_some_and(|it| is_null_without(&it, facts.schema()));
        // The calls will also meet NULL facts beside those rows of the dimension that do have a match.
        let is_safe = |expr: &Expr| needs_fact(expr) || formula(expr).is_some_and(|it| !can_fail(&it, &join.schema));
        let suits = |(call, (function, arguments)): (&Expr, &(Function, Vec<Expr>))| {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return false };
            let skips_unmatched = !matches!(function, Function::List { .. }) && arguments.iter().any(needs_fact);
            (is_matched_wholly || skips_unmatched) && arguments.iter().chain(call.params.filter.as_deref()).all(is_safe)
        };
        let all_suit = node.aggr_expr.iter().zip(&calls_of(node)?).all(suits);
        all_suit.then_some(OuterJoinAggregate { node, between, join, dimension })
    }

    /// `None` if the dimension may have too many groups.
    fn rewrite(&self) -> Result<Option<LogicalPlan>> {
        let schema = &self.join.schema;
        let padded = schema.columns().into_iter().zip(schema.fields()).map(|(column, field)| {
            let is_own = self.dimension.schema().has_column(&column);
            Ok(if is_own { Expr::Column(column) } else { lit(ScalarValue::try_from(field.data_type())?) })
        });
        let alone = named_as(schema, padded.collect::<Result<_>>()?, self.dimension.clone())?;
        let unmatched = self.groups_of(alone, "unmatched")?;
        let Cardinality { rows, unfiltered_rows, most_rows, .. } = Cardinality::of(&unmatched);
        let most_groups = if most_rows.is_finite() { most_rows } else { rows.max(unfiltered_rows) };
        if most_groups > GROUPS_MAX {
            return Ok(None);
        }
        let inner = LogicalPlan::Join(Join { join_type: JoinType::Inner, ..self.join.clone() });

        let (keys, width) = (self.node.group_expr.len(), self.node.schema.fields().len());
        let both = |place: usize| (ident(format!("unmatched {place}")), ident(format!("matched {place}")));
        let groups = Join::try_new(
            Arc::new(unmatched),
            Arc::new(self.groups_of(inner, "matched")?),
            (0..keys).map(both).collect(),
            None,
            JoinType::Left,
            JoinConstraint::On,
            NullEquality::NullEqualsNull,
            false,
        )?;
        let columns = (0..width).map(|place| match both(place) {
            (key, _) if place < keys => Ok(key),
            (unmatched, matched) => Ok(when(both(width).1.is_not_null(), matched).otherwise(unmatched)?),
        });
        named_as(&self.node.schema, columns.collect::<Result<_>>()?, LogicalPlan::Join(groups)).map(Some)
    }

    /// The aggregate of `rows` in place of the join's. Its columns, and a last one that is never NULL, get this `name` and a number.
    fn groups_of(&self, rows: LogicalPlan, name: &str) -> Result<LogicalPlan> {
        let input = stacked(&self.between, rows)?;
        let groups = with_inputs(LogicalPlan::Aggregate(self.node.clone()), vec![input])?;
        let columns = self.node.schema.columns().into_iter().map(Expr::Column).chain([lit(true)]);
        let named = columns.enumerate().map(|(place, column)| column.alias(format!("{name} {place}")));
        Ok(LogicalPlan::Projection(Projection::try_new(named.collect(), Arc::new(groups))?))
    }
}

/// Whether `expr` is sure to be NULL if all the columns of `facts` are, and reads them only through such operations.
fn is_null_without(expr: &Expr, facts: &DFSchema) -> bool {
    use Op::{Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Plus};
    let operands = match expr {
        Expr::Column(column) => return facts.has_column(column),
        Expr::Cast(cast) => vec![&*cast.expr],
        Expr::Negative(operand) | Expr::Not(operand) => vec![&**operand],
        Expr::BinaryExpr(it)
            if matches!(it.op, Plus | Minus | Multiply | Divide | Eq | NotEq | Lt | LtEq | Gt | GtEq) =>
        {
            vec![&*it.left, &*it.right]
        }
        Expr::ScalarFunction(call) if call.name() == "comparable" => call.args.iter().collect(),
        _ => return false,
    };
    let mut of_facts = operands.into_iter().filter(|operand| !columns_of(operand, facts).is_empty()).peekable();
    of_facts.peek().is_some() && of_facts.all(|operand| is_null_without(operand, facts))
}
