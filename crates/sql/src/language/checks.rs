//! Type-dependent checks, which refuse queries that DataFusion would run but answer differently from standard SQL.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, WindowFrameBound};

use super::{casts, intervals, plan_limits};

/// Checks a plan after type coercion, and before optimisation. `folded_fields` are the names after a dot that were
/// not written in lower case.
pub(super) fn check_types(plan: &LogicalPlan, folded_fields: &HashSet<String>) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        plan_limits::check_output(node)?;
        let schema = merge_schema(&node.inputs());
        intervals::check_node(node, &schema)?;
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                casts::check(part, &schema)?;
                intervals::check(part, &schema)?;
                check_frame(part)?;
                check_map_key(part, &schema, folded_fields)?;
                check_map(part).map(|()| TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(())
}

/// Refuses a frame whose offset would overflow when DataFusion adds a row's number to it.
fn check_frame(expr: &Expr) -> Result<()> {
    let Expr::WindowFunction(call) = expr else { return Ok(()) };
    for bound in [&call.params.window_frame.start_bound, &call.params.window_frame.end_bound] {
        if let WindowFrameBound::Following(ScalarValue::UInt64(Some(offset))) = bound
            && i64::try_from(*offset).is_err()
        {
            return plan_err!("A frame's offset must fit in a BIGINT; write UNBOUNDED FOLLOWING");
        }
    }
    Ok(())
}

/// Refuses `m."Key"` of a map. Names are folded to lower case, but keys are data, so it would read the entry `key`.
fn check_map_key(expr: &Expr, schema: &DFSchema, folded_fields: &HashSet<String>) -> Result<()> {
    let Expr::ScalarFunction(call) = expr else { return Ok(()) };
    let ("get_field", [_, path @ ..]) = (call.name(), &call.args[..]) else { return Ok(()) };
    for (depth, key) in path.iter().enumerate() {
        let is_folded = matches!(key, Expr::Literal(ScalarValue::Utf8(Some(key)), _) if folded_fields.contains(key));
        let holder = if depth == 0 { call.args[0].clone() } else { call.func.call(call.args[..=depth].to_vec()) };
        if is_folded && matches!(holder.get_type(schema)?, DataType::Map(..)) {
            return plan_err!(
                "A name after a dot has no case, but a map's key has; write it in brackets, as in m['Key']"
            );
        }
    }
    Ok(())
}

/// Refuses a `map()` whose lists might differ in length. DataFusion pairs all the keys of a batch with all its values,
/// so one short list would misalign every later row.
fn check_map(expr: &Expr) -> Result<()> {
    let Expr::ScalarFunction(call) = expr else { return Ok(()) };
    let written_length = |list: &Expr| match list {
        Expr::ScalarFunction(list) if list.name() == "make_array" => Some(list.args.len()),
        _ => None,
    };
    match &call.args[..] {
        [keys, values]
            if call.name() == "map"
                && expr.any_column_refs()
                && (written_length(keys).is_none() || written_length(keys) != written_length(values)) =>
        {
            plan_err!("map() takes two lists of one length that are written out, as in map(['a', 'b'], [x, y])")
        }
        _ => Ok(()),
    }
}
