//! Finds the values of an early answer that are not estimates: those that are only *so far*, and those that are *mixed*.
//!
//! A value so far is the query's own over the rows that have been read. A mixed value is not even that, since its inputs
//! stand for different shares of the input: a scaled sum divided by a distinct count so far, or a count of 1% of one
//! period less the count of all of another. This is a taint analysis: each column collects the kinds of its inputs.
//!
//! Invariant: nothing scaled goes into a value so far, and whatever follows from a mixed value is mixed too.

use bitflags::bitflags;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, JoinType};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::{Reason, is_estimable_from_rows};
use firstlight_model::Plan;

use super::branches;
use super::derived::is_scaled_roll_up;
use super::row_choice;
use super::sample_key::KeyUse;
use super::split::{PlanSplit, key_columns};
use crate::error::Result;
use crate::operators::ScanPath;
use crate::semantics::function_of;

bitflags! {
    /// The kinds of input that a value is computed from.
    #[derive(Clone, Copy, Default)]
    struct Inputs: u8 {
        /// A column of the sampled table.
        const SAMPLED_COLUMN = 1;
        /// An aggregate or a window function over only the rows that have been read.
        const SO_FAR = 1 << 1;
        /// One of those that grows with the number of rows, such as a count or a sum.
        const PARTIAL_TOTAL = 1 << 2;
        /// A total that has been scaled up.
        const SCALED_TOTAL = 1 << 3;
        /// A total of rows that were all read before the first answer.
        const WHOLE_TOTAL = 1 << 4;
        const MIXED = 1 << 5;
        /// Any aggregate of the sampled table, scaled or not.
        const AGGREGATE = 1 << 6;
    }
}

impl Inputs {
    /// The inputs of a value that is computed from these two. For one that is either of them, as in a union, use `|`.
    fn with(self, other: Inputs) -> Inputs {
        let meet = |a, b| self.contains(a) && other.contains(b) || self.contains(b) && other.contains(a);
        let is_mixed = meet(Inputs::SCALED_TOTAL, Inputs::SO_FAR) || meet(Inputs::WHOLE_TOTAL, Inputs::PARTIAL_TOTAL);
        self | other | Inputs::MIXED.only_if(is_mixed)
    }

    /// The inputs of a value that is computed from many rows of a column. After a union those may be of different kinds.
    fn across_rows(self) -> Inputs {
        self.with(self)
    }

    fn only_if(self, condition: bool) -> Inputs {
        if condition { self } else { Inputs::empty() }
    }
}

/// What a column of an early answer holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EarlyValue {
    /// Its exact values, or estimates of them.
    Sound,
    SoFar,
    Mixed,
}

/// How a query's early answers relate to its exact one.
pub(crate) struct Scaling {
    pub columns: Vec<EarlyValue>,
    /// Whether a mixed value decides which rows there are, through a filter, a join, a group's key or a `LIMIT`.
    pub has_mixed_rows: bool,
    /// Whether the rows are sorted by a mixed value.
    pub has_mixed_order: bool,
    /// Whether every step that picks or orders rows [allows for the unread ones](row_choice).
    pub has_bounded_rows: bool,
}

/// Whether the call at some position of an aggregate on the sampled table's path is estimated.
type IsEstimated<'a> = &'a dyn Fn(usize, Function) -> bool;

impl Scaling {
    /// For early answers that are built from the state of the first aggregate of `split`, whose scalar subqueries must not
    /// have been replaced by their values yet.
    pub(crate) fn of(split: &PlanSplit, plan: &Plan) -> Result<Scaling> {
        let has_sample = plan.scan.has_sample();
        let key_use = KeyUse::of(split).filter(|_| has_sample && plan.stage_graph.is_empty());
        let key_counts = key_use.as_ref().map_or(&[][..], |it| &it.design.key_counts);
        // The inner groups of whole keys are complete, so to the outer aggregate they are plain rows.
        let split = key_use.as_ref().and_then(|it| it.nested.as_ref()).map_or(split, |nested| &nested.outer);
        let is_scaled = split.is_estimated() || is_scaled_roll_up(split, plan);
        let scaling = Scaling::along(&split.path, &|place, function| {
            let is_estimable = Reason::of(function).is_none() || has_sample && is_estimable_from_rows(function);
            is_scaled && (is_estimable || key_counts.contains(&place))
        })?;
        Ok(Scaling { has_bounded_rows: is_scaled && row_choice::is_bounded(split), ..scaling })
    }

    /// For early answers that are the query's own result over the blocks that have been read of the table of `path`.
    pub(crate) fn unscaled(path: &ScanPath) -> Result<Scaling> {
        Scaling::along(path, &|_, _| false)
    }

    fn along(path: &ScanPath, is_estimated: IsEstimated<'_>) -> Result<Scaling> {
        let schema = path.operators.first().map_or(&path.schema, |first| first.input().schema());
        let mut relation = Relation { is_partial: true, ..Relation::new(schema, Inputs::SAMPLED_COLUMN) };
        for operator in &path.operators {
            let mut inputs = operator.other_inputs().into_iter().map(Relation::whole).collect::<Result<Vec<_>>>()?;
            inputs.insert(operator.side, relation);
            relation = Relation::after(&operator.plan, &inputs, is_estimated)?;
        }
        let value = |inputs: &Inputs| match (inputs.contains(Inputs::MIXED), inputs.contains(Inputs::SO_FAR)) {
            (true, _) => EarlyValue::Mixed,
            (false, true) => EarlyValue::SoFar,
            (false, false) => EarlyValue::Sound,
        };
        let Relation { columns, has_mixed_rows, has_mixed_order, .. } = relation;
        Ok(Scaling {
            columns: columns.iter().map(value).collect(),
            has_mixed_rows,
            has_mixed_order,
            has_bounded_rows: false,
        })
    }
}

/// The output of one node of a plan, at an early cut.
struct Relation {
    schema: DFSchemaRef,
    columns: Vec<Inputs>,
    /// Whether the sampled table is beneath the node.
    is_partial: bool,
    /// Whether the sampled table's rows have been aggregated.
    is_grouped: bool,
    /// Whether an outer join has kept every row of a whole input, and only some have found their sampled partners.
    keeps_whole_rows: bool,
    has_mixed_rows: bool,
    has_mixed_order: bool,
}

impl Relation {
    fn new(schema: &DFSchemaRef, inputs: Inputs) -> Relation {
        Relation {
            schema: schema.clone(),
            columns: vec![inputs; schema.fields().len()],
            is_partial: false,
            is_grouped: false,
            keeps_whole_rows: false,
            has_mixed_rows: false,
            has_mixed_order: false,
        }
    }

    /// The output of a plan whose tables are all read before the first answer.
    fn whole(plan: &LogicalPlan) -> Result<Relation> {
        let inputs = plan.inputs().into_iter().map(Relation::whole).collect::<Result<Vec<_>>>()?;
        Relation::after(plan, &inputs, &|_, _| false)
    }

    fn after(node: &LogicalPlan, inputs: &[Relation], is_estimated: IsEstimated<'_>) -> Result<Relation> {
        let of_every_column = inputs.iter().flat_map(|input| input.columns.iter().copied()).collect();
        let mut output = Relation {
            is_partial: inputs.iter().any(|input| input.is_partial),
            is_grouped: inputs.iter().any(|input| input.is_grouped),
            keeps_whole_rows: inputs.iter().any(|input| input.keeps_whole_rows),
            has_mixed_rows: inputs.iter().any(|input| input.has_mixed_rows),
            has_mixed_order: inputs.iter().any(|input| input.has_mixed_order),
            ..Relation::new(node.schema(), of_every_column)
        };
        match node {
            LogicalPlan::Projection(projection) => output.columns = inputs_of_each(&projection.expr, inputs)?,
            LogicalPlan::Aggregate(aggregate) => output.aggregate(aggregate, inputs, is_estimated)?,
            LogicalPlan::Join(join) => output.join(join, inputs)?,
            LogicalPlan::Window(window) => {
                let functions = window.window_expr.iter().map(|function| output.window_function(function, inputs));
                output.columns = inputs[0].columns.iter().copied().map(Ok).chain(functions).collect::<Result<_>>()?;
            }
            LogicalPlan::Unnest(unnest) => {
                output.columns = unnest.dependency_indices.iter().map(|&place| inputs[0].columns[place]).collect();
            }
            LogicalPlan::Filter(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Union(_) => {
                for (place, column) in output.columns.iter_mut().enumerate() {
                    *column = inputs.iter().map(|input| input.columns[place]).collect();
                }
                output.choose_rows(node, any_is_mixed(&inputs_of_each(&node.expressions(), inputs)?));
            }
            _ => {}
        }
        Ok(output)
    }

    fn choose_rows(&mut self, node: &LogicalPlan, reads_mixed_value: bool) {
        match node {
            LogicalPlan::Sort(sort) => {
                self.has_mixed_order = reads_mixed_value;
                self.has_mixed_rows |= reads_mixed_value && sort.fetch.is_some();
            }
            LogicalPlan::Limit(_) => self.has_mixed_rows |= self.has_mixed_order,
            _ => self.has_mixed_rows |= reads_mixed_value,
        }
    }

    fn aggregate(&mut self, node: &Aggregate, inputs: &[Relation], is_estimated: IsEstimated<'_>) -> Result<()> {
        let keys = node.group_expr.iter().flat_map(|key| match key {
            Expr::GroupingSet(sets) => sets.distinct_expr(),
            key => vec![key],
        });
        self.columns = inputs_of_each(keys, inputs)?;
        // Grouping sets have one more key, which tells them apart.
        self.columns.resize(key_columns(node), Inputs::empty());
        self.has_mixed_rows |= any_is_mixed(&self.columns);
        // Over groups, only a sum of their totals is an estimate.
        let is_over_groups = self.is_grouped;
        let is_estimated =
            |place, function| is_estimated(place, function) && (!is_over_groups || function == Function::Sum);
        for (place, call) in node.aggr_expr.iter().enumerate() {
            let arguments = inputs_of(call, inputs)?.across_rows();
            let own = match call.clone().unalias_nested().data {
                Expr::AggregateFunction(call) if function_of(&call).is_ok_and(|it| is_estimated(place, it.0)) => {
                    Inputs::SCALED_TOTAL.only_if(is_total(call.func.name()))
                }
                Expr::AggregateFunction(call) => self.unscaled_call(call.func.name(), arguments),
                _ => Inputs::SO_FAR.only_if(self.is_partial),
            };
            let own = own | Inputs::AGGREGATE.only_if(self.is_partial);
            self.columns.push(arguments | own | Inputs::MIXED.only_if(self.has_mixed_rows));
        }
        // With no keys there is one row, whichever rows went into it.
        self.has_mixed_rows &= !node.group_expr.is_empty();
        self.is_grouped = self.is_partial;
        self.keeps_whole_rows = false;
        self.has_mixed_order = false;
        Ok(())
    }

    fn window_function(&self, function: &Expr, inputs: &[Relation]) -> Result<Inputs> {
        let arguments = inputs_of(function, inputs)?.across_rows();
        let Expr::WindowFunction(call) = function.clone().unalias_nested().data else { return Ok(arguments) };
        // A window over groups may add up their estimates. But one that counts them, or reads just their keys, sees only
        // the groups that have been met, and one over plain rows sees only the rows that have been read.
        let sees_rows = !self.is_grouped || call.fun.name() == "count" || !arguments.contains(Inputs::AGGREGATE);
        let own = self.unscaled_call(call.fun.name(), arguments).only_if(sees_rows);
        // With no order of its own, a window has that of its input.
        let is_mixed = self.has_mixed_order && call.params.order_by.is_empty()
            || own.contains(Inputs::SO_FAR) && arguments.contains(Inputs::SCALED_TOTAL);
        Ok(arguments | own | Inputs::MIXED.only_if(is_mixed))
    }

    /// What an aggregate or a window function over these rows adds to the inputs of its `arguments`, unless it is estimated.
    fn unscaled_call(&self, name: &str, arguments: Inputs) -> Inputs {
        let is_of_whole_rows = !self.is_partial || self.keeps_whole_rows && !arguments.contains(Inputs::SAMPLED_COLUMN);
        let totals = Inputs::PARTIAL_TOTAL.only_if(self.is_partial) | Inputs::WHOLE_TOTAL.only_if(is_of_whole_rows);
        Inputs::SO_FAR.only_if(self.is_partial) | totals.only_if(is_total(name))
    }

    fn join(&mut self, join: &Join, inputs: &[Relation]) -> Result<()> {
        let (left, right) = (&inputs[0], &inputs[1]);
        let equalities = Vec::from_iter(join.on.iter().map(|(left, right)| left.clone().eq(right.clone())));
        self.has_mixed_rows |= any_is_mixed(&inputs_of_each(equalities.iter().chain(&join.filter), inputs)?);
        let mark = |looked_in: &Relation| [Inputs::SO_FAR.only_if(looked_in.is_partial)];
        self.columns = match join.join_type {
            JoinType::LeftSemi | JoinType::LeftAnti => left.columns.clone(),
            JoinType::RightSemi | JoinType::RightAnti => right.columns.clone(),
            JoinType::LeftMark => [&left.columns[..], &mark(right)].concat(),
            JoinType::RightMark => [&right.columns[..], &mark(left)].concat(),
            _ => [&left.columns[..], &right.columns].concat(),
        };
        self.keeps_whole_rows |= matches!(join.join_type, JoinType::Left | JoinType::Full) && right.is_partial
            || matches!(join.join_type, JoinType::Right | JoinType::Full) && left.is_partial;
        Ok(())
    }
}

/// Whether the aggregate or window function of this name grows with the number of rows.
fn is_total(name: &str) -> bool {
    matches!(name, "count" | "sum" | "list" | "approx_distinct" | "row_number" | "rank" | "dense_rank")
}

fn any_is_mixed(values: &[Inputs]) -> bool {
    values.iter().any(|inputs| inputs.contains(Inputs::MIXED))
}

fn inputs_of_each<'a>(exprs: impl IntoIterator<Item = &'a Expr>, relations: &[Relation]) -> Result<Vec<Inputs>> {
    exprs.into_iter().map(|expr| inputs_of(expr, relations)).collect()
}

/// The inputs of an expression over the columns of `relations`.
fn inputs_of(expr: &Expr, relations: &[Relation]) -> Result<Inputs> {
    if let Some(parts) = separate_parts(expr) {
        return Ok(inputs_of_each(parts, relations)?.into_iter().collect());
    }
    let of_column = |column| relations.iter().find_map(|it| Some(it.columns[it.schema.maybe_index_of_column(column)?]));
    let mut inputs = expr.column_refs().into_iter().filter_map(of_column).fold(Inputs::empty(), Inputs::with);
    expr.apply(|part| {
        if let Expr::ScalarSubquery(inner) = part {
            inputs = inputs.with(Relation::whole(&inner.subquery)?.columns[0]);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(inputs)
}

/// The parts of an expression, if their values never meet: the tests of an `AND` or an `OR`, or a union's branches.
fn separate_parts(expr: &Expr) -> Option<Vec<&Expr>> {
    match expr {
        Expr::Alias(alias) => separate_parts(&alias.expr),
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => Some(split_binary(expr, binary.op)),
        _ => branches::alternatives(expr),
    }
}
