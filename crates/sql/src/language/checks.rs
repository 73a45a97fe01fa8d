//! Type-dependent checks, which refuse queries that DataFusion would run but answer differently from standard SQL.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::{casts, intervals};

/// Checks a plan after type coercion, and before optimisation.
pub(super) fn check_types(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        intervals::check_node(node, &schema)?;
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                casts::check(part, &schema)?;
                intervals::check(part, &schema)?;
                check_map(part).map(|()| TreeNodeRecursion::Continue)
            })
        })
    })?;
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
