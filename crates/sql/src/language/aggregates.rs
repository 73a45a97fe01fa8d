//! Declares SQL's aggregate functions to DataFusion, which only plans them.
//!
//! Where DataFusion's signature would cast exact numbers to floats, or return another type than DuckDB does, ours
//! replaces it.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawAggregateExpr};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Expr, LogicalPlan, Signature, Volatility};
use firstlight_storage::tables::sql_type_name;

use super::casts::HUGEINT;
use super::common_type::literal_type;
use super::ordered_aggregates;
use crate::semantics::rewrite::rewrite_expressions;

/// Aliases aggregate arguments by their full text. DataFusion leaves casts and brackets out of column names, and so
/// would take `sum(x)` and `sum(x::DOUBLE)` for one column.
#[derive(Debug)]
pub(super) struct NameCasts;

impl ExprPlanner for NameCasts {
    fn plan_aggregate(&self, mut call: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        let is_ordered = ordered_aggregates::NAMES.contains(&call.func.name());
        let keys = call.order_by.iter_mut().filter(|_| is_ordered).map(|key| &mut key.expr);
        for argument in call.args.iter_mut().chain(keys).filter(|argument| argument.any_column_refs()) {
            if argument.schema_name().to_string() != argument.to_string() {
                *argument = argument.clone().alias(argument.to_string());
            }
        }
        Ok(PlannerResult::Original(call))
    }
}

/// The functions whose signatures replace or add to DataFusion's.
pub(super) fn declarations() -> Vec<Arc<AggregateUDF>> {
    let declare = |name, aliases: &[&str]| {
        let aliases = aliases.iter().map(|&alias| alias.to_owned()).collect();
        Arc::new(AggregateUDF::from(Declared {
            name,
            aliases,
            is_of_decimals: false,
            signature: Signature::user_defined(Volatility::Immutable),
        }))
    };
    let variance = datafusion::functions_aggregate::variance::var_samp_udaf();
    vec![
        declare("sum", &[]),
        declare("avg", &["mean"]),
        declare("approx_distinct", &["approx_count_distinct"]),
        // The exact percentile is a fine approximation of itself, and does not depend on the order of the rows.
        declare("median", &["approx_median"]),
        declare("percentile_cont", &["quantile_cont", "approx_percentile_cont", "percentile"]),
        declare("percentile_disc", &["quantile_disc", "quantile", "approx_quantile", "approx_percentile"]),
        Arc::new(AggregateUDF::clone(&variance).with_aliases(["variance"])),
    ]
    .into_iter()
    .chain(ordered_aggregates::NAMES.map(ordered_aggregates::declared))
    .collect()
}

/// If `name` is a percentile that interpolates, its form that takes no argument for a `HUGEINT`.
pub(super) fn percentile_of_decimals(name: &str) -> Option<Arc<AggregateUDF>> {
    let name = ["median", "percentile_cont"].into_iter().find(|&own| own == name)?;
    let signature = Signature::user_defined(Volatility::Immutable);
    Some(Arc::new(Declared { name, aliases: Vec::new(), is_of_decimals: true, signature }.into()))
}

/// An aggregate that has a signature but no DataFusion implementation.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    name: &'static str,
    aliases: Vec<String>,
    /// Whether an argument that could be a `HUGEINT` is known to be [a decimal](super::long_decimals).
    is_of_decimals: bool,
    signature: Signature,
}

impl AggregateUDFImpl for Declared {
    fn name(&self) -> &str {
        self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        use DataType::*;
        let is_hugeint = |value: &DataType| *value == HUGEINT && !self.is_of_decimals;
        Ok(match (self.name, arguments) {
            ("sum" | "avg", [Boolean | Null]) => vec![Int8],
            ("sum" | "avg", [value]) if value.is_floating() => vec![Float64],
            ("sum" | "avg", [value]) if value.is_numeric() || matches!(value, Duration(_)) => vec![value.clone()],
            ("sum" | "avg", _) => {
                let given = Vec::from_iter(arguments.iter().map(sql_type_name)).join(", ");
                return plan_err!("{0}() takes one number or length of time, and this is {0}({given})", self.name);
            }
            // An integer's percentile has a fraction, which a decimal with no places would drop.
            ("median", [value]) if is_hugeint(value) => vec![Float64],
            ("percentile_cont", [value, at]) if is_hugeint(value) && at.is_numeric() => vec![Float64, Float64],
            // The point between two times may be finer than they are.
            ("median", [time @ Timestamp(..)]) => vec![literal_type(time)],
            ("percentile_cont", [time @ Timestamp(..), at]) if at.is_numeric() => vec![literal_type(time), Float64],
            ("approx_distinct" | "median", [value]) => vec![value.clone()],
            ("approx_distinct" | "median", _) => return plan_err!("{}() takes one value", self.name),
            (_, [value, fraction]) if fraction.is_numeric() => vec![value.clone(), Float64],
            _ => return plan_err!("{}() takes a value and one fraction", self.name),
        })
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        use DataType::*;
        Ok(match (self.name, &self.coerce_types(arguments)?[0]) {
            ("approx_distinct", _) => Int64,
            ("sum", UInt64) => UInt64,
            ("sum", value) if value.is_integer() => Int64,
            ("sum", Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale)) => {
                Decimal128(DECIMAL128_MAX_PRECISION, *scale)
            }
            ("avg", value) if value.is_numeric() => Float64,
            ("median" | "percentile_cont", value) if value.is_integer() => Float64,
            (_, value) => value.clone(),
        })
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        if self.name == "approx_distinct" { ScalarValue::new_zero(data_type) } else { ScalarValue::try_from(data_type) }
    }

    fn supports_within_group_clause(&self) -> bool {
        self.name.starts_with("percentile")
    }

    fn accumulator(&self, _arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        // The engine computes these itself, so DataFusion asks only for a window that has no `window_counterpart`.
        plan_err!("{}() cannot be used over a window; percentile_cont() and median() can", self.name)
    }
}

/// Spells each argument of `grouping()` as its key is spelled. A key that has been rewritten keeps its old name as an
/// alias, and DataFusion would no longer match the two.
pub(super) fn match_grouping_with_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let matched = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let groups = aggregate.group_expr.clone();
        let bare = |expr: &Expr| expr.clone().unalias_nested().data;
        let spell = |mut expr: Expr, _: &DFSchema| {
            if let Expr::AggregateFunction(call) = &mut expr
                && call.func.name() == "grouping"
            {
                let keys = groups.iter().flat_map(|group| match group {
                    Expr::GroupingSet(sets) => sets.distinct_expr(),
                    key => vec![key],
                });
                let keys = Vec::from_iter(keys);
                for argument in call.params.args.iter_mut().filter(|argument| !keys.contains(&&**argument)) {
                    if let Some(key) = keys.iter().find(|key| bare(key) == bare(argument)) {
                        *argument = (*key).clone();
                    }
                }
            }
            Ok(expr)
        };
        rewrite_expressions(node, spell).map(Transformed::yes)
    });
    Ok(matched?.data)
}
