//! Sliding-window aggregation without subtraction, by the two-stacks algorithm.
//!
//! DataFusion subtracts each row that leaves the frame. With floats that is wrong: one NaN, infinity or huge value
//! spoils every later frame, and a variance can go below zero.
//!
//! Invariant: states are only ever added to and merged, so a frame's value owes nothing to the rows that have left it.
//! Each row is still added only twice.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};

/// Wraps `function` in the two-stacks accumulator if it cannot safely subtract. `argument` is its first argument's
/// type.
pub(super) fn without_subtraction(function: Arc<AggregateUDF>, argument: &DataType) -> Arc<AggregateUDF> {
    let is_unsafe = match function.name() {
        "sum" | "avg" => argument.is_floating(),
        "var" | "var_pop" | "stddev" | "stddev_pop" | "covar_samp" | "covar_pop" | "corr" => true,
        // A count subtracts exactly, and is 0 rather than NULL for an empty frame.
        name if name.starts_with("regr_") => name != "regr_count",
        // These cannot subtract at all.
        "bool_and" | "bool_or" => true,
        _ => false,
    };
    if is_unsafe { Arc::new(Sliding(function).into()) } else { function }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sliding(Arc<AggregateUDF>);

impl AggregateUDFImpl for Sliding {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(arguments)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let function = AggregateExprBuilder::new(self.0.clone(), call.exprs.to_vec());
        let function = function.schema(Arc::new(call.schema.clone())).alias(call.name).build()?;
        Ok(Box::new(Frame { older: Vec::new(), newer: Vec::new(), of_newer: function.create_accumulator()?, function }))
    }
}

/// A window frame, as a queue made of two stacks.
#[derive(Debug)]
struct Frame {
    function: AggregateFunctionExpr,
    /// The front stack: for each older row, the aggregate of that row and the older rows after it. The oldest is on
    /// top.
    older: Vec<Vec<ScalarValue>>,
    /// The back stack: the newer rows in arrival order. `of_newer` is their aggregate.
    newer: Vec<Vec<ArrayRef>>,
    of_newer: Box<dyn Accumulator>,
}

impl Frame {
    /// Moves the back stack to the front one, computing suffix aggregates from the newest row backwards.
    fn age_newer_rows(&mut self) -> Result<()> {
        let mut so_far = self.function.create_accumulator()?;
        for batch in self.newer.drain(..).rev() {
            for row in (0..batch[0].len()).rev() {
                so_far.update_batch(&Vec::from_iter(batch.iter().map(|column| column.slice(row, 1))))?;
                self.older.push(so_far.state()?);
            }
        }
        self.of_newer = self.function.create_accumulator()?;
        Ok(())
    }
}

impl Accumulator for Frame {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.newer.push(values.to_vec());
        self.of_newer.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older.is_empty() {
                self.age_newer_rows()?;
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut whole = self.function.create_accumulator()?;
        for state in self.older.last().into_iter().chain([&self.of_newer.state()?]) {
            whole.merge_batch(&state.iter().map(ScalarValue::to_array).collect::<Result<Vec<_>>>()?)?;
        }
        whole.evaluate()
    }

    fn size(&self) -> usize {
        (self.older.len() + self.newer.len() + 1) * self.of_newer.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame is never sent elsewhere")
    }

    fn merge_batch(&mut self, _states: &[ArrayRef]) -> Result<()> {
        internal_err!("moving frames are never merged")
    }
}
