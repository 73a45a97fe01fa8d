//! Text whose type depends on the values beside it, in calls that DataFusion would type before we have read the text.
//!
//! Such text is wrapped in a stand-in that already has about the right type. [`resolve`] removes each stand-in once the
//! types are settled, so none is ever evaluated.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, ScalarUDF, cast, lit, when};

use super::kernel::stand_in;

/// `TIME_BESIDE(value, other)` is `value`, read as the kind of time that `other` is if it is text. A query cannot name
/// these functions, since its names are in lower case.
pub(super) const TIME_BESIDE: &str = "TIME_BESIDE";
const ALTERNATIVE: &str = "ALTERNATIVE";

pub(super) fn function() -> Arc<ScalarUDF> {
    Arc::new(stand_in(TIME_BESIDE, DataType::Timestamp(TimeUnit::Microsecond, None)))
}

#[derive(Debug)]
pub(super) struct StandIns;

impl ExprPlanner for StandIns {
    fn plan_scalar(&self, mut call: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
        let is_text = |expr: &Expr| type_of(expr).is_string();
        match call.func.name() {
            TIME_BESIDE if !is_text(&call.args[0]) && !matches!(call.args[0], Expr::Placeholder(_)) => {
                return Ok(PlannerResult::Planned(call.args.remove(0)));
            }
            "coalesce" | "nvl" if call.args.iter().any(is_text) => {
                let other = call.args.iter().map(type_of).find(|it| it.is_temporal() || *it == DataType::Boolean);
                for text in call.args.iter_mut().filter(|argument| is_text(argument)) {
                    if let Some(other) = &other {
                        *text = stand_in(ALTERNATIVE, other.clone()).call(vec![std::mem::take(text)]);
                    }
                }
            }
            _ => {}
        }
        Ok(PlannerResult::Original(call))
    }
}

/// Replaces `expr` if it is a stand-in.
pub(super) fn resolve(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &expr else { return Ok(expr) };
    match (call.name(), &call.args[..]) {
        (ALTERNATIVE, [text]) => Ok(text.clone()),
        (TIME_BESIDE, [text, other]) => {
            let time = match other.get_type(schema)? {
                DataType::Date32 if text.as_literal().is_some() => DataType::Date32,
                DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone),
                _ => return Ok(cast(text.clone(), DataType::Timestamp(TimeUnit::Microsecond, None))),
            };
            // The optimiser removes the `CASE`. Until then it shows which time the text is beside, for its offset's sake.
            when(lit(true), cast(text.clone(), time.clone())).otherwise(cast(other.clone(), time))
        }
        _ => Ok(expr),
    }
}
