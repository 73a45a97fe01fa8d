//! Maps SQL's aggregate functions to their implementations: the engine's for `GROUP BY`, and DataFusion's for `OVER`.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::functions_aggregate::{approx_distinct, average, median, percentile_cont, sum};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDF, Expr};
use firstlight_compute::aggregate::Function;

/// The engine's aggregate function for a call, and the arguments that it reads from each row.
pub(crate) fn function_of(call: &AggregateFunction) -> Result<(Function, &[Expr])> {
    let (name, arguments) = (call.func.name(), &call.params.args[..]);
    let percentile = |fraction, interpolate| {
        let descending = call.params.order_by.first().is_some_and(|order| !order.asc);
        (Function::Percentile { fraction, interpolate, descending }, &arguments[..1])
    };
    let function = match (name, call.params.distinct, arguments) {
        ("count", false, [Expr::Literal(value, _)]) if !value.is_null() => return Ok((Function::Count, &[])),
        ("count", false, [_]) => Function::Count,
        ("count", true, [_]) => Function::CountDistinct,
        ("sum", false, _) => Function::Sum,
        ("sum", true, _) => Function::SumDistinct,
        ("avg", false, _) => Function::Mean,
        ("avg", true, _) => Function::MeanDistinct,
        ("min" | "bool_and", ..) => Function::Min,
        ("max" | "bool_or", ..) => Function::Max,
        ("approx_distinct", ..) => Function::ApproxDistinct,
        ("var", false, _) => Function::Variance { sample: true, sqrt: false },
        ("var_pop", false, _) => Function::Variance { sample: false, sqrt: false },
        ("stddev", false, _) => Function::Variance { sample: true, sqrt: true },
        ("stddev_pop", false, _) => Function::Variance { sample: false, sqrt: true },
        ("covar_samp", false, _) => Function::Covariance { sample: true },
        ("covar_pop", false, _) => Function::Covariance { sample: false },
        ("corr", false, _) => Function::Correlation,
        ("mode", false, _) => Function::Mode,
        ("list", distinct, _) => Function::List { distinct },
        ("median", false, _) => return Ok(percentile(0.5, true)),
        ("percentile_cont", false, [_, at]) => return Ok(percentile(fraction(at)?, true)),
        ("percentile_disc", false, [_, at]) => return Ok(percentile(fraction(at)?, false)),
        (_, distinct, _) => {
            let call = format!("{name}({})", if distinct { "DISTINCT ..." } else { "" });
            return plan_err!("This use of {call} is not supported; see docs/sql.md");
        }
    };
    Ok((function, arguments))
}

fn fraction(expr: &Expr) -> Result<f64> {
    match expr.clone().unalias() {
        Expr::Literal(ScalarValue::Float64(Some(fraction)), _) if (0.0..=1.0).contains(&fraction) => Ok(fraction),
        _ => plan_err!("A percentile's fraction must be a constant from 0 to 1, and not {expr}"),
    }
}

/// DataFusion's implementation of an aggregate that we declare, for use with `OVER`, and the argument type that it
/// needs.
pub(crate) fn window_counterpart(name: &str, argument: DataType) -> Option<(Arc<AggregateUDF>, DataType)> {
    const WHOLE: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);
    let is_duration = matches!(argument, DataType::Duration(_));
    let as_float = if argument.is_numeric() { DataType::Float64 } else { argument.clone() };
    Some(match name {
        // DataFusion's sums wrap on overflow, so they get a type in which no number of rows can overflow.
        "sum" if argument.is_integer() || is_duration => (sum::sum_udaf(), WHOLE),
        "sum" if let DataType::Decimal128(19.., scale) = argument => {
            (sum::sum_udaf(), DataType::Decimal256(DECIMAL128_MAX_PRECISION, scale))
        }
        "avg" if is_duration => (average::avg_udaf(), WHOLE),
        "sum" => (sum::sum_udaf(), argument),
        "avg" => (average::avg_udaf(), as_float),
        "median" => (median::median_udaf(), as_float),
        "percentile_cont" => (percentile_cont::percentile_cont_udaf(), as_float),
        "approx_distinct" => (approx_distinct::approx_distinct_udaf(), argument),
        _ => return None,
    })
}
