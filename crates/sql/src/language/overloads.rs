//! Chooses a function's overload before DataFusion does, where it would take one with another meaning, or find none.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::functions_nested::expr_fn::array_length;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawScalarExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use firstlight_storage::tables::TIMESTAMP;

use super::casts::item_of;
use super::common_type::{finest_time_of_day, leaf_of, literal_type};

#[derive(Debug)]
pub(super) struct Overloads;

impl ExprPlanner for Overloads {
    fn plan_binary_op(&self, mut expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let type_of = |side: &Expr| side.get_type(schema).unwrap_or(DataType::Null);
        if matches!(expr.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
            && let Some(finest) = finest_time_of_day(&[&expr.left, &expr.right].map(type_of))
        {
            (expr.left, expr.right) = (cast(expr.left, finest.clone()), cast(expr.right, finest));
        }
        Ok(PlannerResult::Original(expr))
    }

    fn plan_scalar(&self, mut call: RawScalarExpr, schema: &DFSchema) -> Result<PlannerResult<RawScalarExpr>> {
        use DataType::{Date32, Timestamp};
        let types = Vec::from_iter(call.args.iter().map(|it| it.get_type(schema).unwrap_or(DataType::Null)));
        let casts: Vec<(usize, DataType)> = match (call.func.name(), &types[..]) {
            // DataFusion would try to make text of the list.
            ("character_length", [list]) if item_of(list).is_some() && leaf_of(list).is_nested() => {
                return Ok(PlannerResult::Planned(cast(array_length(call.args.remove(0)), DataType::Int64)));
            }
            // An unsigned length could not be negated, or be an index.
            ("array_length" | "cardinality" | "array_position", _) => {
                return Ok(PlannerResult::Planned(cast(call.func.call(call.args), DataType::Int64)));
            }
            // It would take nanoseconds, which end in the year 2262.
            ("date_trunc" | "date_bin", [_, Date32, ..]) => vec![(1, TIMESTAMP)],
            ("range" | "generate_series", [time @ Timestamp(..), text, _]) if text.is_string() => {
                vec![(1, literal_type(time))]
            }
            ("range" | "generate_series", [text, time @ Timestamp(..), _]) if text.is_string() => {
                vec![(0, literal_type(time))]
            }
            ("coalesce" | "nullif" | "greatest" | "least", _) if let Some(finest) = finest_time_of_day(&types) => {
                (0..types.len()).map(|place| (place, finest.clone())).collect()
            }
            _ => Vec::new(),
        };
        for (place, wanted) in casts {
            call.args[place] = cast(std::mem::take(&mut call.args[place]), wanted);
        }
        Ok(PlannerResult::Original(call))
    }
}
