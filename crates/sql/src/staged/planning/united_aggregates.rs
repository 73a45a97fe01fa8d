//! Rewrites a `UNION ALL` of like aggregates as one aggregate over a union, grouped first by the branch.
//!
//! A job's state is that of one aggregate, so only then can [one scan](crate::analysis::union_scan) sample every branch.
//!
//! Invariant: the rewritten query has the same rows, branch by branch. Whether it is rewritten depends only on the
//! query, its tables and the `small_rows` option.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{DFSchema, DFSchemaRef, ScalarValue};
use datafusion::logical_expr::{
    Aggregate, Case, EmptyRelation, Expr, Filter, LogicalPlan, Projection, Sort, Union, ident, lit,
};
use firstlight_compute::aggregate::Function;
use firstlight_model::Options;

use super::choice::union_scan;
use crate::error::Result;
use crate::language::Query;
use crate::operators::lineage::{Lineage, Origin, columns_of};
use crate::operators::{Operator, with_inputs};
use crate::semantics::function_of;

const BRANCH: &str = "BRANCH";

/// One branch, with its aggregate restated over numbered inputs so that branches can be compared.
struct AggregatedBranch {
    /// The rows to aggregate: the branch's number, the keys, and then the calls' arguments and filters.
    rows: LogicalPlan,
    keys: usize,
    calls: Vec<Expr>,
    /// The conditions of `HAVING`, and the branch's columns, over the united aggregate's output.
    conditions: Vec<Expr>,
    columns: Vec<Expr>,
}

/// The rewritten `query`, if it has such a union at its top, and reading all but one branch whole would take long.
pub(crate) fn with_united_aggregates(query: &Query, options: &Options) -> Result<Option<Query>> {
    let Some(plan) = rewrite(&query.plan, false)? else { return Ok(None) };
    Ok(union_scan(&plan, options)?.is_some_and(|scan| scan.has_several_large).then(|| Query { plan, ..query.clone() }))
}

/// `is_sorted` says whether the query orders the rows of `plan`. Otherwise they must stay in the order of their branches.
fn rewrite(plan: &LogicalPlan, is_sorted: bool) -> Result<Option<LogicalPlan>> {
    let is_sorted = match plan {
        LogicalPlan::Union(union) => return unite(union, is_sorted),
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Limit(_) => false,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => is_sorted,
        _ => return Ok(None),
    };
    rewrite(plan.inputs()[0], is_sorted)?.map(|input| with_inputs(plan.clone(), vec![input])).transpose()
}

fn unite(union: &Union, is_sorted: bool) -> Result<Option<LogicalPlan>> {
    let branches = union.inputs.iter().zip(0..).map(|(input, number)| AggregatedBranch::of(input, number));
    let Some(branches) = branches.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
    let first = &branches[0];
    if !branches.iter().all(|branch| branch.is_like(first)) {
        return Ok(None);
    }
    let fields = first.rows.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    let schema = Arc::new(DFSchema::try_from(Schema::new(Vec::from_iter(fields)))?);
    let mut inputs = Vec::from_iter(branches.iter().map(|branch| Arc::new(branch.rows.clone())));
    // An aggregate with no keys has a row even if its input has none.
    for number in (0..branches.len() as i32).filter(|_| first.keys == 0) {
        inputs.push(Arc::new(row_of_nulls(number, &schema)?));
    }
    let keys = [ident(BRANCH)].into_iter().chain((0..first.keys).map(|key| ident(input_name(key))));
    let calls = first.calls.iter().enumerate().map(|(place, call)| call.clone().alias(call_name(place)));
    let rows = Arc::new(LogicalPlan::Union(Union { inputs, schema }));
    let mut plan = LogicalPlan::Aggregate(Aggregate::try_new(rows, keys.collect(), calls.collect())?);

    let mut columns = Vec::new();
    for (place, column) in first.columns.iter().enumerate() {
        let by_branch = || branches.iter().map(|branch| &branch.columns[place]);
        let is_of_keys = |own: &Expr| columns_of(own, plan.schema()).iter().all(|&source| source <= first.keys);
        if by_branch().all(|own| own == column) {
            columns.push(column.clone());
        } else if by_branch().all(is_of_keys) {
            let arm = |(own, number): (&Expr, i32)| (Box::new(ident(BRANCH).eq(lit(number))), Box::new(own.clone()));
            let arms = by_branch().zip(0..).skip(1).map(arm).collect();
            columns.push(Expr::Case(Case::new(None, arms, Some(Box::new(column.clone())))));
        } else {
            // Its interval would be computed from the calls of every branch's formula.
            return Ok(None);
        }
    }
    for condition in &first.conditions {
        plan = LogicalPlan::Filter(Filter::try_new(condition.clone(), Arc::new(plan))?);
    }
    if !is_sorted {
        plan =
            LogicalPlan::Sort(Sort { expr: vec![ident(BRANCH).sort(true, false)], input: Arc::new(plan), fetch: None });
    }
    Ok(Some(LogicalPlan::Projection(Projection::try_new_with_schema(columns, Arc::new(plan), union.schema.clone())?)))
}

impl AggregatedBranch {
    /// `None` unless `plan` is an aggregate under filters and projections, whose calls all ignore NULLs and have a small
    /// state.
    fn of(mut plan: &LogicalPlan, number: i32) -> Result<Option<AggregatedBranch>> {
        let mut above = Vec::new();
        while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) = plan {
            above.push(Operator { plan: plan.clone(), side: 0 });
            plan = plan.inputs()[0];
        }
        let LogicalPlan::Aggregate(node) = plan else { return Ok(None) };
        let (mut inputs, keys) = (node.group_expr.clone(), node.group_expr.len());
        if inputs.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
            return Ok(None);
        }
        let calls = node.aggr_expr.iter().map(|call| over_inputs(call, &mut inputs, keys > 0));
        let Some(calls) = calls.collect::<Option<Vec<_>>>() else { return Ok(None) };

        let mut lineage = Lineage::new(&node.schema);
        let names = (0..keys).map(input_name).chain((0..calls.len()).map(call_name));
        lineage.columns = names.map(|name| Origin::Formula(ident(name))).collect();
        let mut conditions = Vec::new();
        for operator in above.iter().rev() {
            if let LogicalPlan::Filter(filter) = &operator.plan {
                conditions.push(lineage.origin(&filter.predicate));
            }
            lineage.pass(operator);
        }
        let Some((conditions, columns)) = formulas(conditions).zip(formulas(lineage.columns)) else { return Ok(None) };
        let named = inputs.into_iter().enumerate().map(|(place, input)| input.unalias().alias(input_name(place)));
        let rows =
            Projection::try_new([lit(number).alias(BRANCH)].into_iter().chain(named).collect(), node.input.clone())?;
        Ok(Some(AggregatedBranch { rows: LogicalPlan::Projection(rows), keys, calls, conditions, columns }))
    }

    fn is_like(&self, other: &AggregatedBranch) -> bool {
        let types = |it: &Self| Vec::from_iter(it.rows.schema().fields().iter().map(|it| it.data_type().clone()));
        (self.keys, &self.calls, &self.conditions, types(self))
            == (other.keys, &other.calls, &other.conditions, types(other))
    }
}

/// Moves the arguments and the filter of `call` to the end of `inputs`, and gives the call over those columns.
fn over_inputs(call: &Expr, inputs: &mut Vec<Expr>, has_keys: bool) -> Option<Expr> {
    let Expr::AggregateFunction(mut call) = call.clone().unalias_nested().data else { return None };
    let (function, arguments) = function_of(&call).ok()?;
    let is_plain = matches!(
        function,
        Function::Count | Function::Sum | Function::Mean | Function::Variance { .. } | Function::Min | Function::Max
    );
    // With no keys even the constant of `count(*)` is a column, so that the row of NULLs is not counted.
    let moved = if arguments.is_empty() && has_keys { 0 } else { 1 };
    if !is_plain || !call.params.order_by.is_empty() || call.params.args.len() != 1 {
        return None;
    }
    for input in call.params.args.iter_mut().take(moved).chain(call.params.filter.as_deref_mut()) {
        let column = ident(input_name(inputs.len()));
        inputs.push(std::mem::replace(input, column));
    }
    Some(Expr::AggregateFunction(call))
}

fn formulas(origins: Vec<Origin>) -> Option<Vec<Expr>> {
    let formula = |origin| match origin {
        Origin::Formula(formula) => Some(formula),
        Origin::Opaque(_) => None,
    };
    origins.into_iter().map(formula).collect()
}

/// A row of one branch that adds nothing to any call.
fn row_of_nulls(number: i32, schema: &DFSchemaRef) -> Result<LogicalPlan> {
    let mut values = vec![lit(number).alias(BRANCH)];
    for field in &schema.fields()[1..] {
        values.push(lit(ScalarValue::try_from(field.data_type())?).alias(field.name()));
    }
    let row = LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, schema: Arc::new(DFSchema::empty()) });
    Ok(LogicalPlan::Projection(Projection::try_new(values, Arc::new(row))?))
}

fn input_name(place: usize) -> String {
    format!("INPUT_{place}")
}

fn call_name(place: usize) -> String {
    format!("CALL_{place}")
}
