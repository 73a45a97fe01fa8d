//! Size checks for functions whose result is as large as an argument says, such as `range(500000000)`.
//!
//! Invariant: the result's size is estimated before the call is made. DataFusion builds it in one uninterruptible step,
//! so otherwise a few words of SQL could crash a node, and then each node that took the job over.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{DataType, FieldRef, Float64Type, Int64Type, IntervalMonthDayNanoType, TimeUnit};
use arrow::temporal_conversions::MILLISECONDS_IN_DAY;
use bytesize::ByteSize;
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::operators::reserve;

const GENERATORS: [&str; 7] = ["range", "generate_series", "repeat", "lpad", "rpad", "array_repeat", "array_resize"];

/// The largest result allowed, over all the rows of one batch.
const RESULT_MAX: ByteSize = ByteSize::mib(256);

/// The largest result that is folded to a constant. A constant is later copied for each row, so a larger one stays a
/// call, whose check counts the rows.
const CONSTANT_MAX: ByteSize = ByteSize::kib(32);

/// Wraps `function` in a size check if it is one of the [`GENERATORS`].
pub(super) fn with_size_check(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    if GENERATORS.contains(&function.name()) { Arc::new(SizeChecked(function).into()) } else { function }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct SizeChecked(Arc<ScalarUDF>);

impl SizeChecked {
    /// Estimates the average size of the result for one row.
    fn estimate_bytes(&self, arguments: &[ColumnarValue]) -> Result<f64> {
        let arguments = ColumnarValue::values_to_arrays(arguments)?;
        let rows = arguments.first().map_or(1, |first| first.len());
        let (counts, widths) = match (self.name(), &arguments[..]) {
            ("range" | "generate_series", [stop]) => (numbers(stop)?, vec![8.0; rows]),
            ("range" | "generate_series", [start, stop, step @ ..]) => {
                let steps = step.first().map_or_else(|| Ok(vec![1.0; rows]), numbers)?;
                let spans = numbers(stop)?.into_iter().zip(numbers(start)?).map(|(stop, start)| stop - start);
                (spans.zip(steps).map(|(span, step)| span / step).collect(), vec![8.0; rows])
            }
            ("repeat", [value, count]) => (numbers(count)?, widths(value)?),
            ("array_repeat", [value, count]) | ("array_resize", [_, count, value]) => {
                // Even a null or a bit is copied by way of an index of eight bytes.
                (numbers(count)?, widths(value)?.into_iter().map(|bytes| bytes.max(8.0)).collect())
            }
            ("array_resize", [_, count]) => (numbers(count)?, vec![8.0; rows]),
            ("lpad" | "rpad", [_, count, filling]) if filling.data_type().is_string() => {
                // The count is of characters. A filling of one byte is ASCII, and no character has over four.
                (numbers(count)?, widths(filling)?.into_iter().map(|bytes| bytes.min(4.0)).collect())
            }
            ("lpad" | "rpad", [_, count, ..]) => (numbers(count)?, vec![1.0; rows]),
            _ => return Ok(0.0),
        };
        // A null gives nothing, and the function itself refuses a step of zero.
        let bytes = counts.into_iter().zip(widths).map(|(count, width)| count * width);
        Ok(bytes.filter(|bytes| bytes.is_finite() && *bytes > 0.0).sum::<f64>() / rows.max(1) as f64)
    }
}

impl ScalarUDFImpl for SizeChecked {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn should_evaluate_const(&self, arguments: &[&ScalarValue]) -> bool {
        let arguments = Vec::from_iter(arguments.iter().map(|&value| ColumnarValue::Scalar(value.clone())));
        self.estimate_bytes(&arguments).is_ok_and(|bytes| ByteSize(bytes as u64) <= CONSTANT_MAX)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (name, rows) = (self.name(), call.number_rows);
        // A negative length means none, but DataFusion would take it for a huge one when it allocates the result.
        if let ("lpad" | "rpad", [_, ColumnarValue::Array(lengths), ..]) = (name, &mut call.args[..])
            && let Some(signed) = lengths.as_primitive_opt::<Int64Type>()
        {
            *lengths = Arc::new(signed.unary::<_, Int64Type>(|length| length.max(0)));
        }
        if let ("lpad" | "rpad", [_, ColumnarValue::Scalar(ScalarValue::Int64(Some(length))), ..]) =
            (name, &mut call.args[..])
        {
            *length = (*length).max(0);
        }
        let size = ByteSize((self.estimate_bytes(&call.args)? * rows.max(1) as f64) as u64);
        if size > RESULT_MAX {
            let whose = if rows > 1 { format!(" for a batch of {rows} rows") } else { String::new() };
            return exec_err!(
                "{name}() would build {size}{whose}, and may build {RESULT_MAX} at most. Ask for less, or put the \
                 values in a table"
            );
        }
        // Some build their result twice over, as a list of parts and then in one piece.
        reserve(2 * size.as_u64() as usize)?;
        self.0.invoke_with_args(call)
    }
}

/// Converts values to floats, with NaN for NULL. Times and intervals become milliseconds, counting a month as 28 days
/// so that the estimate errs on the large side.
fn numbers(values: &ArrayRef) -> Result<Vec<f64>> {
    if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let lengths = intervals.iter().map(|interval| {
            interval.map_or(f64::NAN, |it| {
                let days = f64::from(it.months) * 28.0 + f64::from(it.days);
                days * MILLISECONDS_IN_DAY as f64 + it.nanoseconds as f64 / 1e6
            })
        });
        return Ok(lengths.collect());
    }
    let values = match values.data_type() {
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => {
            cast(&cast(values, &DataType::Timestamp(TimeUnit::Millisecond, Some("UTC".into())))?, &DataType::Int64)?
        }
        _ => values.clone(),
    };
    let values = cast(&values, &DataType::Float64)?;
    Ok(values.as_primitive::<Float64Type>().iter().map(|value| value.unwrap_or(f64::NAN)).collect())
}

/// The bytes of each value.
fn widths(values: &ArrayRef) -> Result<Vec<f64>> {
    if values.data_type().is_string() {
        // Count an empty string as one byte, since repeating it still takes time.
        return Ok(numbers(&length(values)?)?.into_iter().map(|bytes| bytes.max(1.0)).collect());
    }
    let average = values.to_data().get_slice_memory_size()? / values.len().max(1);
    Ok(vec![average.max(1) as f64; values.len()])
}
