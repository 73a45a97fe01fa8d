//! Our own kernels for the common nodes of an expression on which DataFusion's are slow.
//!
//! Invariant: a kernel gives the values that DataFusion would, or declines. So only DataFusion ever raises an error.

mod arithmetic;
mod blend;
mod comparison;
mod operand;
mod strips;
#[cfg(test)]
mod tests;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Float64Type, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, Operator as Op};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NegativeExpr, NotExpr,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use firstlight_storage::simd;

use self::blend::{blend, can_blend};
use super::batch::decode;
use super::metered::over_values;
use super::of_one_column::OfOneColumn;
use crate::semantics::floats::ranks_by_bits;

type Physical = Arc<dyn PhysicalExpr>;

/// Beyond this, evaluating every branch for every row costs more than it saves.
const BRANCHES_MAX: usize = 6;

/// Replaces a node that has a kernel here, with the same children and the same value.
#[derive(Debug, Eq)]
struct Vectorised {
    node: Physical,
    kernel: Kernel,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Kernel {
    Compare(Op),
    /// A product of decimals, which has this type.
    Multiply(DataType),
    /// A time plus an interval, times this sign.
    Shift(i64),
    Extreme {
        is_greatest: bool,
    },
    Floor,
    Ceil,
    RoundToEven,
    /// A `CASE` with results of this type.
    Blend(DataType),
}

/// Wraps `node` if it has a kernel here. Its children must not have been wrapped yet.
pub(super) fn vectorise(node: Physical, schema: &Schema) -> Physical {
    match Kernel::of(&node, schema) {
        Some(kernel) => Arc::new(Vectorised { node, kernel }),
        None => node,
    }
}

impl Kernel {
    fn of(node: &Physical, schema: &Schema) -> Option<Kernel> {
        if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
            let constant = binary.right().downcast_ref::<Literal>().map(Literal::value);
            return match (*binary.op(), constant) {
                (Op::Plus, Some(ScalarValue::IntervalMonthDayNano(_))) => Some(Kernel::Shift(1)),
                (Op::Minus, Some(ScalarValue::IntervalMonthDayNano(_))) => Some(Kernel::Shift(-1)),
                (Op::Multiply, _) => node
                    .data_type(schema)
                    .ok()
                    .filter(|it| matches!(it, DataType::Decimal128(..)))
                    .map(Kernel::Multiply),
                (op, _) => is_comparison(op).then_some(Kernel::Compare(op)),
            };
        }
        if let Some(call) = node.downcast_ref::<ScalarFunctionExpr>() {
            return match (call.name(), call.args().len(), call.return_type()) {
                ("floor", 1, DataType::Float64) => Some(Kernel::Floor),
                ("ceil", 1, DataType::Float64) => Some(Kernel::Ceil),
                ("round_to_even", 1, DataType::Float64) => Some(Kernel::RoundToEven),
                (name @ ("greatest" | "least"), 2..=BRANCHES_MAX, result)
                    if can_blend(result) && ranks_by_bits(call.fun()) =>
                {
                    Some(Kernel::Extreme { is_greatest: name == "greatest" })
                }
                _ => None,
            };
        }
        let case = node.downcast_ref::<CaseExpr>().filter(|it| it.when_then_expr().len() <= BRANCHES_MAX)?;
        // Every row meets the first condition anyway.
        let is_cheap = case.expr().is_none() && case.children().into_iter().skip(1).all(is_cheap);
        is_cheap.then(|| case.data_type(schema).ok().filter(can_blend).map(Kernel::Blend))?
    }

    fn apply(&self, arguments: &[ColumnarValue], rows: usize) -> Option<ArrayRef> {
        match (self, arguments) {
            (Kernel::Compare(op), [left, right]) => Some(Arc::new(comparison::compare(left, *op, right)?)),
            (Kernel::Floor, [ColumnarValue::Array(doubles)]) => map_doubles(doubles, f64::floor),
            (Kernel::Ceil, [ColumnarValue::Array(doubles)]) => map_doubles(doubles, f64::ceil),
            (Kernel::RoundToEven, [ColumnarValue::Array(doubles)]) => map_doubles(doubles, f64::round_ties_even),
            (Kernel::Multiply(data_type), [left, right]) => arithmetic::multiply(left, right, data_type),
            (
                &Kernel::Shift(sign),
                [ColumnarValue::Array(times), ColumnarValue::Scalar(ScalarValue::IntervalMonthDayNano(interval))],
            ) => arithmetic::shift(times, sign, (*interval)?),
            (&Kernel::Extreme { is_greatest }, _) => arithmetic::extreme(arguments, is_greatest, rows),
            _ => None,
        }
    }
}

fn is_comparison(op: Op) -> bool {
    matches!(op, Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq)
}

/// Whether a subtree takes only a few nanoseconds a row for each node. A `CASE` does not count as such, since one that
/// fails is evaluated twice.
fn is_cheap(root: &Physical) -> bool {
    let is_cheap = |node: &Physical| {
        let is_simple = |op: &Op| is_comparison(*op) || op.is_numerical_operators() || op.is_logic_operator();
        node.is::<Column>()
            || node.is::<Literal>()
            || node.is::<IsNullExpr>()
            || node.is::<IsNotNullExpr>()
            || node.is::<InListExpr>()
            || node.is::<NotExpr>()
            || node.is::<NegativeExpr>()
            || node.downcast_ref::<BinaryExpr>().is_some_and(|binary| is_simple(binary.op()))
            || node.downcast_ref::<CastExpr>().is_some_and(|cast| can_blend(cast.cast_type()))
            || node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name() == "comparable")
    };
    matches!(root.exists(|node| Ok(!is_cheap(node))), Ok(false))
}

/// The build's baseline has no instruction that rounds, and calls the C library for each value.
fn map_doubles(array: &ArrayRef, convert: impl Fn(f64) -> f64) -> Option<ArrayRef> {
    let doubles = array.as_primitive_opt::<Float64Type>()?;
    Some(Arc::new(Float64Array::new(simd::mapped(doubles.values(), convert).into(), doubles.nulls().cloned())))
}

impl PhysicalExpr for Vectorised {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let evaluate = |child: &Physical| match (&self.kernel, child.downcast_ref::<OfOneColumn>()) {
            (Kernel::Compare(_) | Kernel::Multiply(_), Some(child)) => child.encoded(batch).map(ColumnarValue::Array),
            _ => child.evaluate(batch),
        };
        let arguments = self.node.children().into_iter().map(evaluate).collect::<Result<Vec<_>>>();
        if let Kernel::Blend(data_type) = &self.kernel {
            // A branch may have failed on a row that does not take it.
            let blended = arguments.ok().and_then(|mut arguments| {
                if arguments.len() % 2 == 1 {
                    arguments.insert(arguments.len() - 1, ColumnarValue::Scalar(ScalarValue::from(true)));
                }
                blend(arguments.as_chunks().0, data_type, batch.num_rows())
            });
            return blended.map_or_else(|| self.node.evaluate(batch), |array| Ok(array.into()));
        }
        let mut arguments = arguments?;
        if let Some(array) = self.kernel.apply(&arguments, batch.num_rows()) {
            return Ok(array.into());
        }
        for (argument, child) in arguments.iter_mut().zip(self.node.children()) {
            if let (ColumnarValue::Array(array), true) = (argument, child.is::<OfOneColumn>()) {
                *array = decode(array)?;
            }
        }
        let (kernel, input) = over_values(&self.node, &arguments, batch.num_rows())?;
        kernel.evaluate(&input)
    }

    fn data_type(&self, input: &Schema) -> Result<DataType> {
        self.node.data_type(input)
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.node.return_field(input)
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.node.nullable(input)
    }

    fn children(&self) -> Vec<&Physical> {
        self.node.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Physical>) -> Result<Physical> {
        Ok(Arc::new(Vectorised { node: self.node.clone().with_new_children(children)?, kernel: self.kernel.clone() }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.node.fmt_sql(f)
    }
}

impl fmt::Display for Vectorised {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.node.fmt(f)
    }
}

impl PartialEq for Vectorised {
    fn eq(&self, other: &Self) -> bool {
        self.node.eq(&other.node)
    }
}

impl Hash for Vectorised {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.node.hash(state);
    }
}
