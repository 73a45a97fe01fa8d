//! Puts [budget checks](firstlight_compute::budget::check) inside DataFusion's window operators, by wrapping the
//! functions that they call.
//!
//! Those operators process a whole partition in one step, and its output may be quadratic: `array_agg(x) OVER ()` gives
//! every row a copy of every value.
//!
//! Invariant: there is a check for every few values that a function returns, and memory is reserved before a value is
//! copied for many rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::filter;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, ExpressionArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, LimitEffect, PartitionEvaluator, Signature,
    Volatility, WindowFunctionDefinition, WindowUDF, WindowUDFImpl,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;

use super::sizes;
use super::sizes::{bytes_in, fixed_width, reserve, scalar_bytes, spend, widest};

/// A check costs about as much as adding a row to a sum, so values of a fixed width share one.
const SMALL_VALUES_FOR_A_CHECK: usize = 32;

/// Checks the budget as a function returns its values.
#[derive(Debug)]
struct Meter {
    is_small: bool,
    given: usize,
}

impl Meter {
    fn new(result: &DataType) -> Meter {
        Meter { is_small: result.is_primitive() || *result == DataType::Boolean, given: 0 }
    }

    /// Passes on a value, first reserving memory for the `rows` copies that may be made of it.
    fn pass(&mut self, value: ScalarValue, rows: usize) -> Result<ScalarValue> {
        self.given += 1;
        if self.is_small && self.given % SMALL_VALUES_FOR_A_CHECK != 1 {
            return Ok(value);
        }
        // Compact the value first. A list that shared its buffer with the previous one would go uncounted until all of
        // them were copied into a column.
        let value = value.compacted();
        reserve(scalar_bytes(&value) * rows)?;
        Ok(value)
    }
}

/// Wraps the function of `call`.
pub(super) fn meter(call: &mut WindowFunction, input: &DFSchema) -> Result<()> {
    let result = Expr::from(call.clone()).get_type(input)?;
    call.fun = match call.fun.clone() {
        WindowFunctionDefinition::WindowUDF(function) => {
            WindowFunctionDefinition::WindowUDF(Arc::new(MeteredFunction(function, result).into()))
        }
        WindowFunctionDefinition::AggregateUDF(function) => {
            // DataFusion hides the rows that fail a FILTER from the accumulator, though each still gets a copy of its
            // value. To count those rows too, the filter becomes a last argument that the wrapper applies.
            let filter = call.params.filter.take_if(|_| fixed_width(&result).is_none());
            let (filters, signature) = (filter.is_some(), Signature::variadic_any(Volatility::Immutable));
            call.params.args.extend(filter.map(|filter| *filter));
            WindowFunctionDefinition::AggregateUDF(Arc::new(MeteredAggregate { function, filters, signature }.into()))
        }
    };
    Ok(())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct MeteredAggregate {
    function: Arc<AggregateUDF>,
    /// Whether the last argument is the call's `FILTER`.
    filters: bool,
    signature: Signature,
}

impl MeteredAggregate {
    /// The wrapped function's own arguments, without the `FILTER`.
    fn own<'a, T>(&self, arguments: &'a [T]) -> &'a [T] {
        &arguments[..arguments.len() - usize::from(self.filters)]
    }

    fn wrap(
        &self,
        call: AccumulatorArgs,
        create: fn(&AggregateUDF, AccumulatorArgs) -> Result<Box<dyn Accumulator>>,
    ) -> Result<Box<dyn Accumulator>> {
        let call = AccumulatorArgs { exprs: self.own(call.exprs), expr_fields: self.own(call.expr_fields), ..call };
        let meter = Meter::new(call.return_type());
        Ok(Box::new(MeteredAccumulator {
            inner: create(&self.function, call)?,
            meter,
            filters: self.filters,
            new_rows: 0,
        }))
    }
}

impl AggregateUDFImpl for MeteredAggregate {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.function.return_type(self.own(arguments))
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(self.own(arguments))
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.function.default_value(data_type)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.wrap(call, AggregateUDF::accumulator)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.wrap(call, AggregateUDF::create_sliding_accumulator)
    }
}

#[derive(Debug)]
struct MeteredAccumulator {
    inner: Box<dyn Accumulator>,
    meter: Meter,
    filters: bool,
    /// The row count of the last update. When the frame is a whole partition, each of those rows gets a copy of the
    /// next value.
    new_rows: usize,
}

impl MeteredAccumulator {
    fn feed(&mut self, values: &[ArrayRef], to: fn(&mut dyn Accumulator, &[ArrayRef]) -> Result<()>) -> Result<()> {
        let Some((passes, values)) = values.split_last().filter(|_| self.filters) else {
            return to(&mut *self.inner, values);
        };
        let values = values.iter().map(|column| filter(column, passes.as_boolean())).collect::<Result<Vec<_>, _>>()?;
        if values[0].is_empty() { Ok(()) } else { to(&mut *self.inner, &values) }
    }
}

impl Accumulator for MeteredAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.new_rows = values[0].len();
        if !self.meter.is_small {
            // This counts a constant argument once for each row, as `string_agg` does its separator.
            reserve(values.iter().map(|column| bytes_in(column, 0..column.len())).sum())?;
        }
        self.feed(values, |inner, values| inner.update_batch(values))
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.feed(values, |inner, values| inner.retract_batch(values))
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A median goes through its whole frame for each row.
        spend(|| self.inner.size())?;
        self.meter.pass(self.inner.evaluate()?, std::mem::take(&mut self.new_rows))
    }

    fn size(&self) -> usize {
        self.inner.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }
}

/// Wraps a window function that is not an aggregate, such as `lag`. The second field is its result type.
#[derive(Debug, PartialEq, Eq, Hash)]
struct MeteredFunction(Arc<WindowUDF>, DataType);

impl WindowUDFImpl for MeteredFunction {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(arguments)
    }

    fn expressions(&self, arguments: ExpressionArgs) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions(arguments)
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(arguments)
    }

    fn limit_effect(&self, arguments: &[Arc<dyn PhysicalExpr>]) -> LimitEffect {
        self.0.inner().limit_effect(arguments)
    }

    fn partition_evaluator(&self, arguments: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let constants = arguments.input_exprs().iter().filter_map(|argument| argument.downcast_ref::<Literal>());
        let constant_bytes = constants.map(|constant| scalar_bytes(constant.value())).sum();
        Ok(Box::new(MeteredEvaluator {
            inner: self.0.partition_evaluator_factory(arguments)?,
            meter: Meter::new(&self.1),
            constant_bytes,
        }))
    }
}

#[derive(Debug)]
struct MeteredEvaluator {
    inner: Box<dyn PartitionEvaluator>,
    meter: Meter,
    /// The size of the function's constant arguments. Every row may get a copy of `lag`'s default, for instance.
    constant_bytes: usize,
}

impl PartitionEvaluator for MeteredEvaluator {
    fn evaluate(&mut self, values: &[ArrayRef], range: &Range<usize>) -> Result<ScalarValue> {
        self.meter.pass(self.inner.evaluate(values, range)?, 1)
    }

    /// Evaluates in steps. Any one value, even from an earlier batch, may be copied to every row, so the first row is
    /// evaluated alone to learn its size.
    fn evaluate_ranges(&mut self, values: &[ArrayRef], ranges: &[Range<usize>]) -> Result<ArrayRef> {
        const STEP_BYTES: usize = 16 << 20;
        reserve(0)?;
        if ranges.len() <= 1 || self.meter.is_small {
            return self.inner.evaluate_ranges(values, ranges);
        }
        let first = self.inner.evaluate_ranges(values, &ranges[..1])?;
        let row_bytes = widest(&first).max(widest(&values[0])).max(1);
        let mut parts = vec![first];
        for step in ranges[1..].chunks(STEP_BYTES.div_ceil(row_bytes)) {
            reserve(row_bytes * step.len())?;
            parts.push(self.inner.evaluate_ranges(values, step)?);
        }
        Ok(sizes::concat(&Vec::from_iter(parts.iter().map(Arc::as_ref)))?)
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        reserve(self.constant_bytes * rows)?;
        self.inner.evaluate_all(values, rows)
    }

    fn evaluate_all_with_rank(&self, rows: usize, ranks: &[Range<usize>]) -> Result<ArrayRef> {
        reserve(0)?;
        self.inner.evaluate_all_with_rank(rows, ranks)
    }

    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        self.inner.memoize(state)
    }

    fn get_range(&self, row: usize, rows: usize) -> Result<Range<usize>> {
        self.inner.get_range(row, rows)
    }

    fn is_causal(&self) -> bool {
        self.inner.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.inner.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.inner.uses_window_frame()
    }

    fn include_rank(&self) -> bool {
        self.inner.include_rank()
    }
}
