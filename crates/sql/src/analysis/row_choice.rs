//! Decides whether anything bounds what the unread rows can do to *which* rows an early answer has, and to their order.
//!
//! Intervals speak only of the cells that are shown. So each step above the scan must be one of these:
//!
//! | The step | Is bounded because |
//! | --- | --- |
//! | reads only keys and other tables | unread rows cannot change those |
//! | a `HAVING` or a top k directly above the one aggregate | reducers [judge](super::membership) each group |
//! | any other sort or `LIMIT` by estimates that are shown | their intervals must be narrow, and replicates find rivals |
//! | a window's `sum` of totals | a missing group adds no more than the [room](super::weighted_sums) that is left |
//!
//! Invariant: a step that is not listed is unbounded, and so is an answer that shows no estimate, since nothing then
//! says how much it lacks. Such an answer is never usable, and no job stops at it.

use std::collections::BTreeSet;

use datafusion::common::{DFSchemaRef, JoinType};
use datafusion::logical_expr::{BinaryExpr, Expr, Join, LogicalPlan, Operator as Op};

use super::membership::Membership;
use super::split::{PlanSplit, key_columns};
use crate::operators::SharedInput;
use crate::operators::lineage::columns_of;

/// Whether every step of `split` is bounded.
pub(super) fn is_bounded(split: &PlanSplit) -> bool {
    let (first, membership) = (split.path.row_wise().len(), Membership::of(split));
    let (mut walk, mut rows) = (Walk::default(), Rows::new(split.mapped_schema(), true));
    for (place, operator) in split.path.operators[first..].iter().enumerate() {
        let is_judged = membership.as_ref().is_some_and(|membership| match &operator.plan {
            LogicalPlan::Sort(sort) => sort.fetch.is_some() && membership.ranking.is_some(),
            _ => place <= split.on_reducers.len(),
        });
        let mut inputs = Vec::from_iter(operator.other_inputs().into_iter().map(|it| Rows::new(it.schema(), false)));
        inputs.insert(operator.side, rows);
        rows = walk.step(&operator.plan, &inputs, is_judged);
    }
    let shown = Value::of_all(&rows.columns).estimates;
    !walk.is_unbounded && !shown.is_empty() && walk.sorted_by.is_subset(&shown)
}

/// What unread rows can do to one column.
#[derive(Clone, Default)]
struct Value {
    /// The calls that it is computed from, each by a number of its own. It is exact if there are none.
    estimates: BTreeSet<usize>,
    /// Whether it shrinks to nothing with its group, as a count does and a mean does not.
    is_total: bool,
}

impl Value {
    fn of_all<'a>(values: impl IntoIterator<Item = &'a Value>) -> Value {
        Value { estimates: values.into_iter().flat_map(|it| &it.estimates).copied().collect(), is_total: false }
    }

    fn is_exact(&self) -> bool {
        self.estimates.is_empty()
    }
}

/// The output of one step.
#[derive(Clone)]
struct Rows {
    schema: DFSchemaRef,
    columns: Vec<Value>,
    /// Whether the sampled table is beneath the step.
    is_partial: bool,
}

impl Rows {
    fn new(schema: &DFSchemaRef, is_partial: bool) -> Rows {
        Rows { schema: schema.clone(), columns: vec![Value::default(); schema.fields().len()], is_partial }
    }
}

#[derive(Default)]
struct Walk {
    calls: usize,
    is_unbounded: bool,
    /// The estimates that order the rows with no judge, and must therefore be shown.
    sorted_by: BTreeSet<usize>,
}

impl Walk {
    fn step(&mut self, node: &LogicalPlan, inputs: &[Rows], is_judged: bool) -> Rows {
        let mut output = Rows::new(node.schema(), inputs.iter().any(|input| input.is_partial));
        if !output.is_partial {
            return output;
        }
        let reads_estimates = node.expressions().iter().any(|expr| !value_of(expr, inputs).is_exact());
        let same = inputs[0].columns.clone();
        output.columns = match node {
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => same,
            LogicalPlan::Projection(projection) => projection.expr.iter().map(|it| value_of(it, inputs)).collect(),
            LogicalPlan::Unnest(unnest) => unnest.dependency_indices.iter().map(|&at| same[at].clone()).collect(),
            LogicalPlan::Union(_) => {
                (0..same.len()).map(|at| Value::of_all(inputs.iter().map(|input| &input.columns[at]))).collect()
            }
            LogicalPlan::Filter(_) => {
                self.is_unbounded |= reads_estimates && !is_judged;
                same
            }
            LogicalPlan::Join(join) => {
                self.is_unbounded |= reads_estimates && !is_judged;
                self.join(join, inputs)
            }
            LogicalPlan::Sort(sort) => {
                // Estimates hardly ever tie, so later keys decide nothing.
                let key = sort.expr.iter().map(|key| value_of(&key.expr, inputs)).find(|key| !key.is_exact());
                self.sorted_by.extend(key.filter(|_| !is_judged).unwrap_or_default().estimates);
                same
            }
            LogicalPlan::Aggregate(aggregate) => {
                self.is_unbounded |= aggregate.group_expr.iter().any(|key| !value_of(key, inputs).is_exact());
                let keys = std::iter::repeat_n(Value::default(), key_columns(aggregate));
                keys.chain(aggregate.aggr_expr.iter().map(|call| self.aggregate(call))).collect()
            }
            LogicalPlan::Window(window) => {
                same.into_iter().chain(window.window_expr.iter().map(|call| self.window(call, inputs))).collect()
            }
            _ if let Some(shared) = SharedInput::of(node) => self.body(shared, &shared.body, &inputs[0]).columns,
            _ => {
                self.is_unbounded = true;
                output.columns
            }
        };
        output
    }

    /// Walks a `part` of the plan that joins several aggregates, whose merged `groups` are its leaves.
    fn body(&mut self, shared: &SharedInput, part: &LogicalPlan, groups: &Rows) -> Rows {
        if shared.is_input(part) {
            return groups.clone();
        }
        let inputs = Vec::from_iter(part.inputs().into_iter().map(|input| self.body(shared, input, groups)));
        // This filter only leaves out the merged groups that one aggregate has not met, which are missing as any may be.
        let tests_presence = matches!(part, LogicalPlan::Filter(filter) if match &*filter.input {
            LogicalPlan::Aggregate(roll_up) => shared.is_input(&roll_up.input),
            input => shared.is_input(input),
        });
        self.step(part, &inputs, tests_presence)
    }

    fn new_estimate(&mut self, from: Value) -> Value {
        self.calls += 1;
        Value { estimates: from.estimates.into_iter().chain([self.calls]).collect(), ..from }
    }

    fn aggregate(&mut self, call: &Expr) -> Value {
        let call = call.clone().unalias_nested().data;
        let is_total = matches!(call, Expr::AggregateFunction(call) if ["count", "sum"].contains(&call.func.name()));
        self.new_estimate(Value { is_total, ..Value::default() })
    }

    fn window(&mut self, call: &Expr, inputs: &[Rows]) -> Value {
        let read = value_of(call, inputs);
        let is_total = matches!(call.clone().unalias_nested().data, Expr::WindowFunction(call)
            if call.fun.name() == "sum" && call.params.args.iter().all(|it| value_of(it, inputs).is_total));
        // However small a missing group is, it is the next one's `lag`, and has a whole share in a mean. A function of
        // keys alone is marked as a value so far.
        self.is_unbounded |= !is_total && !read.is_exact();
        self.new_estimate(Value { is_total, ..read })
    }

    fn join(&mut self, join: &Join, inputs: &[Rows]) -> Vec<Value> {
        // Whether a row has a partner among the rows read so far is itself an estimate.
        let mut columns_of = |side: usize, may_be_null: bool| {
            let Rows { columns, is_partial, .. } = &inputs[side];
            let partner = (may_be_null && *is_partial).then(|| self.new_estimate(Value::default()).estimates);
            let with_partner = |column: &Value| Value {
                estimates: column.estimates.iter().chain(partner.iter().flatten()).copied().collect(),
                ..*column
            };
            Vec::from_iter(columns.iter().map(with_partner))
        };
        let kept = match join.join_type {
            JoinType::Inner => return [columns_of(0, false), columns_of(1, false)].concat(),
            JoinType::Left => return [columns_of(0, false), columns_of(1, true)].concat(),
            JoinType::Right => return [columns_of(0, true), columns_of(1, false)].concat(),
            JoinType::Full => return [columns_of(0, true), columns_of(1, true)].concat(),
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => 0,
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => 1,
        };
        // One unread row on the other side decides the fate of a group of any size.
        self.is_unbounded |= inputs[1 - kept].is_partial;
        let mut columns = inputs[kept].columns.clone();
        columns.resize(join.schema.fields().len(), Value::default());
        columns
    }
}

fn value_of(expr: &Expr, inputs: &[Rows]) -> Value {
    let of = |part: &Expr| value_of(part, inputs);
    let read = inputs.iter().flat_map(|input| columns_of(expr, &input.schema).into_iter().map(|at| &input.columns[at]));
    let read = Vec::from_iter(read);
    Value { is_total: is_total(expr, &of, &read), ..Value::of_all(read.iter().copied()) }
}

/// Whether `expr`, which has `read` these columns, is a sum of totals, each times an exact value.
fn is_total(expr: &Expr, of: &dyn Fn(&Expr) -> Value, read: &[&Value]) -> bool {
    match expr {
        Expr::Column(_) => read.iter().any(|column| column.is_total),
        Expr::Alias(alias) => of(&alias.expr).is_total,
        Expr::Cast(cast) => of(&cast.expr).is_total,
        Expr::Negative(part) => of(part).is_total,
        Expr::ScalarFunction(call) if ["coalesce", "round"].contains(&call.name()) => of(&call.args[0]).is_total,
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| result).chain(&case.else_expr);
            let results = Vec::from_iter(results.map(|result| of(result)).filter(|result| !result.is_exact()));
            !results.is_empty() && results.iter().all(|result| result.is_total)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (of(left), op, of(right)) {
            (left, Op::Plus | Op::Minus, right) => left.is_total && right.is_total,
            (left, Op::Multiply, right) => left.is_total && right.is_exact() || left.is_exact() && right.is_total,
            (left, Op::Divide, right) => left.is_total && right.is_exact(),
            _ => false,
        },
        _ => false,
    }
}
