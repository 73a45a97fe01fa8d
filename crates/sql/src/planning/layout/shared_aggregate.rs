//! One aggregate that does the work of several, over the union of their inputs.
//!
//! Invariant: a branch's rows are NULL in the columns of the others' calls, and every call ignores NULLs. So a call
//! aggregates just the rows that it did before. Only branches that are in different groups share calls.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, ExprSchemable, LogicalPlan, Projection, Union, ident, lit,
};
use firstlight_compute::aggregate::Function;

use crate::analysis::branches::BRANCH;
use crate::error::Result;
use crate::semantics::function_of;

/// Every row carries the columns of all the branches, so branches may add calls only up to this many.
const CALLS_MAX: usize = 64;

/// The aggregate, as its branches are added.
#[derive(Default)]
pub(super) struct SharedAggregate {
    /// Whether the branch is the first key. Otherwise there are no keys, and the one row has every branch's totals.
    is_by_branch: bool,
    /// The union's columns, after the branch's number.
    inputs: Vec<Field>,
    /// The places among `inputs` of the further keys.
    keys: Vec<usize>,
    calls: Vec<Expr>,
    call_sets: Vec<CallSet>,
    branches: Vec<Branch>,
}

struct Branch {
    rows: Arc<LogicalPlan>,
    /// The values that it gives to some of the union's columns, by their places.
    values: Vec<(usize, Expr)>,
    has_keys: bool,
}

/// The calls of one branch, which later ones that are like it share.
struct CallSet {
    /// The calls over inputs that are numbered from zero, and the types of those.
    form: (Vec<Expr>, Vec<DataType>),
    first_input: usize,
    first_call: usize,
}

impl SharedAggregate {
    pub(super) fn by_branch() -> SharedAggregate {
        SharedAggregate { is_by_branch: true, ..SharedAggregate::default() }
    }

    /// Whether all the calls of `node` ignore NULLs and have a small state, and its keys are plain.
    pub(super) fn can_take(node: &Aggregate) -> bool {
        !node.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) && over_inputs(node, 0).is_some()
    }

    /// Whether the branches differ in their calls.
    pub(super) fn has_unlike_calls(&self) -> bool {
        self.call_sets.len() > 1
    }

    /// Adds a branch, and returns the columns that stand for those of `node`.
    pub(super) fn add(&mut self, node: &Aggregate) -> Result<Option<Vec<Expr>>> {
        let Some((calls, arguments)) = over_inputs(node, 0).filter(|_| Self::can_take(node)) else { return Ok(None) };
        let field_of = |value: &Expr| Ok(value.to_field(node.input.schema())?.1.as_ref().clone());
        let mut values: Vec<(usize, Expr)> = Vec::new();
        for key in &node.group_expr {
            let field: Field = field_of(key)?;
            let is_free = |place: &usize| values.iter().all(|(taken, _)| taken != place);
            let free = self.keys.iter().copied().filter(is_free);
            let place = free.into_iter().find(|&it| self.inputs[it].data_type() == field.data_type());
            if place.is_none() {
                self.keys.push(self.inputs.len());
                self.inputs.push(field);
            }
            values.push((place.unwrap_or(self.inputs.len() - 1), key.clone()));
        }
        let keys = Vec::from_iter(values.iter().map(|(place, _)| ident(input_name(*place))));

        let fields = arguments.iter().map(field_of).collect::<Result<Vec<_>>>()?;
        let form = (calls, Vec::from_iter(fields.iter().map(|field| field.data_type().clone())));
        let (first_input, first_call) = match self.call_sets.iter().find(|it| self.is_by_branch && it.form == form) {
            Some(set) => (set.first_input, set.first_call),
            None if !self.calls.is_empty() && self.calls.len() + form.0.len() > CALLS_MAX => return Ok(None),
            None => {
                let (first_input, first_call) = (self.inputs.len(), self.calls.len());
                self.calls.extend(over_inputs(node, first_input).into_iter().flat_map(|(calls, _)| calls));
                self.inputs.extend(fields);
                self.call_sets.push(CallSet { form, first_input, first_call });
                (first_input, first_call)
            }
        };
        values.extend((first_input..).zip(arguments));
        self.branches.push(Branch { rows: node.input.clone(), values, has_keys: !keys.is_empty() });
        let calls = (first_call..first_call + node.aggr_expr.len()).map(|place| ident(call_name(place)));
        Ok(Some(keys.into_iter().chain(calls).collect()))
    }

    pub(super) fn plan(&self) -> Result<LogicalPlan> {
        let named = self.inputs.iter().enumerate().map(|(place, field)| field.clone().with_name(input_name(place)));
        let fields = [Field::new(BRANCH, DataType::Int32, true)].into_iter().chain(named);
        let schema =
            Arc::new(DFSchema::try_from(Schema::new(Vec::from_iter(fields.map(|it| it.with_nullable(true)))))?);
        let mut inputs = Vec::new();
        for (branch, number) in self.branches.iter().zip(0..) {
            inputs.push(self.padded(number, &branch.values, branch.rows.clone())?);
        }
        // An aggregate with no keys has a row even if its input has none. This one adds nothing to any call.
        for (_, number) in self.branches.iter().zip(0..).filter(|(it, _)| self.is_by_branch && !it.has_keys) {
            let row = EmptyRelation { produce_one_row: true, schema: Arc::new(DFSchema::empty()) };
            inputs.push(self.padded(number, &[], Arc::new(LogicalPlan::EmptyRelation(row)))?);
        }
        let keys = self.keys.iter().map(|&place| ident(input_name(place)));
        let keys = self.is_by_branch.then(|| ident(BRANCH)).into_iter().chain(keys);
        let calls = self.calls.iter().enumerate().map(|(place, call)| call.clone().alias(call_name(place)));
        let rows = Arc::new(LogicalPlan::Union(Union { inputs, schema }));
        Ok(LogicalPlan::Aggregate(Aggregate::try_new(rows, keys.collect(), calls.collect())?))
    }

    /// The union's columns for some `rows` of a branch: these `values`, and NULL for the rest.
    fn padded(&self, number: i32, values: &[(usize, Expr)], rows: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
        let mut columns = vec![lit(number).alias(BRANCH)];
        for (place, field) in self.inputs.iter().enumerate() {
            let value = match values.iter().find(|(own, _)| *own == place) {
                Some((_, value)) => value.clone().unalias(),
                None => lit(ScalarValue::try_from(field.data_type())?),
            };
            columns.push(value.alias(input_name(place)));
        }
        Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, rows)?)))
    }
}

/// The calls of `node` over columns that are numbered from `first`, and the arguments and filters that those stand for.
fn over_inputs(node: &Aggregate, first: usize) -> Option<(Vec<Expr>, Vec<Expr>)> {
    use Function::{Count, Max, Mean, Min, Sum, Variance};
    let (mut calls, mut inputs) = (Vec::new(), Vec::new());
    for call in &node.aggr_expr {
        let Expr::AggregateFunction(mut call) = call.clone().unalias_nested().data else { return None };
        let (function, arguments) = function_of(&call).ok()?;
        let is_plain = matches!(function, Count | Sum | Mean | Variance { .. } | Min | Max);
        // With no keys even the constant of `count(*)` is a column, so that rows of NULLs are not counted.
        let moved = if arguments.is_empty() && !node.group_expr.is_empty() { 0 } else { 1 };
        if !is_plain || !call.params.order_by.is_empty() || call.params.args.len() != 1 {
            return None;
        }
        for input in call.params.args.iter_mut().take(moved).chain(call.params.filter.as_deref_mut()) {
            let column = ident(input_name(first + inputs.len()));
            inputs.push(std::mem::replace(input, column));
        }
        calls.push(Expr::AggregateFunction(call));
    }
    Some((calls, inputs))
}

fn input_name(place: usize) -> String {
    format!("INPUT_{place}")
}

fn call_name(place: usize) -> String {
    format!("CALL_{place}")
}
