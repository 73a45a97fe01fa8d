//! Rewrites an aggregate that has distinct counts of one value, beside other calls, as two: by its keys and that value,
//! and then by its keys. Unlike the lone count's [rewrite](super::count_distinct), it is used only where a sample of keys
//! can then estimate the result, and the alternative is a multi-stage plan with no intervals.
//!
//! Invariant: the exact answer is unchanged. So there may be no sum of floats, which the inner aggregate would round.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, Projection, cast, ident, lit, when,
};
use firstlight_compute::aggregate::Function;

use super::catalog::FUNCTIONS;
use crate::semantics::function_of;

/// The query's own names are in lower case, so this and the other generated names here cannot clash with them.
const VALUE: &str = "VALUE";

/// The calls of the two aggregates.
#[derive(Default)]
struct Calls {
    inner: Vec<Expr>,
    outer: Vec<Expr>,
}

/// A plan with the output of `node`, all of whose distinct counts must be of one value. `None` if one of its calls cannot
/// be computed in two steps.
pub(crate) fn aggregate_by_value(node: &Aggregate) -> Result<Option<LogicalPlan>> {
    if node.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
        return Ok(None);
    }
    let names = Vec::from_iter((0..node.group_expr.len()).map(|place| format!("KEY{place}")));
    let (mut calls, mut columns, mut value) = (Calls::default(), Vec::from_iter(names.iter().map(ident)), None);
    for (call, output) in node.aggr_expr.iter().zip(&node.schema.fields()[names.len()..]) {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return Ok(None) };
        let (function, arguments) = function_of(&call)?;
        let input = arguments.first().map(|it| it.get_type(node.input.schema())).transpose()?;
        let column = match (function, input) {
            (Function::CountDistinct, _) => {
                value = arguments.first().cloned();
                let has_rows = calls.inner(&call, "count", lit(1)).gt(lit(0_i64));
                calls.outer(count(ident(VALUE)).filter(has_rows).build()?)
            }
            (Function::Count, _) => calls.count(&call)?,
            (Function::Min | Function::Max, _) => {
                let extreme = calls.inner(&call, call.func.name(), arguments[0].clone());
                calls.outer(call.func.call(vec![extreme]))
            }
            (Function::Sum, Some(input)) if input.is_integer() || input.is_decimal() => calls.sum(&call, &input),
            (Function::Mean, Some(input)) if input.is_integer() => {
                cast(calls.sum(&call, &input), DataType::Float64) / cast(calls.count(&call)?, DataType::Float64)
            }
            _ => return Ok(None),
        };
        columns.push(cast(column, output.data_type().clone()));
    }
    let Some(value) = value else { return Ok(None) };

    let keys = node.group_expr.iter().zip(&names).map(|(key, name)| key.clone().unalias().alias(name));
    let inner = Aggregate::try_new(node.input.clone(), keys.chain([value.alias(VALUE)]).collect(), calls.inner)?;
    let outer =
        Aggregate::try_new(Arc::new(LogicalPlan::Aggregate(inner)), columns[..names.len()].to_vec(), calls.outer)?;
    let projection =
        Projection::try_new_with_schema(columns, Arc::new(LogicalPlan::Aggregate(outer)), node.schema.clone());
    Ok(Some(LogicalPlan::Projection(projection?)))
}

/// A call of the aggregate function of this name.
pub(crate) fn aggregate_call(function: &str, argument: Expr, filter: Option<Expr>) -> Expr {
    let function = FUNCTIONS.aggregate[function].clone();
    Expr::AggregateFunction(AggregateFunction::new_udf(
        function,
        vec![argument],
        false,
        filter.map(Box::new),
        Vec::new(),
        None,
    ))
}

impl Calls {
    /// Adds `function(argument)`, with the `FILTER` of `call`, to the inner aggregate. Returns its column.
    fn inner(&mut self, call: &AggregateFunction, function: &str, argument: Expr) -> Expr {
        let name = format!("INNER{}", self.inner.len());
        self.inner.push(aggregate_call(function, argument, call.params.filter.as_deref().cloned()).alias(&name));
        ident(name)
    }

    fn outer(&mut self, call: Expr) -> Expr {
        let name = format!("OUTER{}", self.outer.len());
        self.outer.push(call.alias(&name));
        ident(name)
    }

    /// The column for a count of the rows that `call` aggregates.
    fn count(&mut self, call: &AggregateFunction) -> Result<Expr> {
        let counts = self.inner(call, "count", call.params.args[0].clone());
        let total = self.outer(FUNCTIONS.aggregate["sum"].call(vec![counts]));
        // With no keys there is a row even if there is no input, and a sum of nothing is NULL.
        when(total.clone().is_null(), lit(0_i64)).otherwise(total)
    }

    /// The column for the sum of the argument of `call`. Integers are widened, since one value's sum may overflow where
    /// the group's does not.
    fn sum(&mut self, call: &AggregateFunction, input: &DataType) -> Expr {
        let argument = call.params.args[0].clone();
        let widened = |argument| cast(argument, DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0));
        let sums = self.inner(call, "sum", if input.is_integer() { widened(argument) } else { argument });
        self.outer(FUNCTIONS.aggregate["sum"].call(vec![sums]))
    }
}
