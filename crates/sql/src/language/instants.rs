//! Plans `now()` and `to_timestamp` of a number as instants. DataFusion's have no zone, so `AT TIME ZONE` would take them
//! for local times.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{ExprSchemable, cast};

const ZONE: &str = "UTC";

#[derive(Debug)]
pub(super) struct Instants;

impl ExprPlanner for Instants {
    fn plan_scalar(&self, call: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        Ok(PlannerResult::Planned(match (call.func.name(), &call.args[..]) {
            // In microseconds, so that only a table's own nanoseconds limit the years of the times beside them.
            ("now", []) => {
                cast(call.func.call(call.args), DataType::Timestamp(TimeUnit::Microsecond, Some(ZONE.into())))
            }
            ("to_timestamp", [seconds]) if seconds.get_type(schema).is_ok_and(|it| it.is_numeric() || it.is_null()) => {
                let mut config = ConfigOptions::new();
                config.execution.time_zone = Some(ZONE.parse()?);
                datafusion::functions::datetime::to_timestamp(&config).call(call.args)
            }
            _ => return Ok(PlannerResult::Original(call)),
        }))
    }
}
