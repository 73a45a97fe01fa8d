//! `date_trunc` of times before 1678 or after 2261, which DataFusion cannot count in nanoseconds.

use arrow::array::{ArrowNativeTypeOp, Int64Array};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, TimeUnit};
use arrow::temporal_conversions::SECONDS_IN_DAY;
use datafusion::common::Result;
use datafusion::functions::datetime::date_trunc;
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use super::zones::{from_ticks, ticks, ticks_in_a_second};
use crate::semantics::rewrite::rewrite_plan;

/// The calendar repeats itself every 400 years, weekdays included.
const CYCLE_DAYS: i64 = 146_097;

/// This must run after the optimiser, which knows only DataFusion's own function.
pub(super) fn truncate_any_year(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, |expr, _| match expr {
        Expr::ScalarFunction(call) if call.func == date_trunc() => {
            Ok(ScalarUDF::from(TruncateAnyYear(call.func.signature().clone())).call(call.args))
        }
        other => Ok(other),
    })
}

/// DataFusion's `date_trunc`. If that fails, the times are moved by whole cycles to within 200 years of 1970, and back.
#[derive(Debug, PartialEq, Eq, Hash)]
struct TruncateAnyYear(Signature);

impl ScalarUDFImpl for TruncateAnyYear {
    fn name(&self) -> &str {
        "date_trunc"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(if arguments[1].is_null() { DataType::Timestamp(TimeUnit::Nanosecond, None) } else { arguments[1].clone() })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let own = call.args[1].data_type();
        let cycle = match (date_trunc().invoke_with_args(call.clone()), &own) {
            (Err(_), &DataType::Timestamp(unit, _)) if unit != TimeUnit::Nanosecond => {
                CYCLE_DAYS * SECONDS_IN_DAY * ticks_in_a_second(unit)
            }
            (outcome, _) => return outcome,
        };
        let near = |time: i64| (time.rem_euclid(cycle) + cycle / 2) % cycle - cycle / 2;
        let times = ticks(&call.args[1].to_array(call.number_rows)?)?;
        call.args[1] = from_ticks(times.unary(near), &own)?.into();
        let starts = ticks(&date_trunc().invoke_with_args(call)?.to_array(times.len())?)?;
        let starts: Int64Array = try_binary(&times, &starts, |time, start| time.sub_checked(near(time) - start))?;
        Ok(from_ticks(starts, &own)?.into())
    }
}
