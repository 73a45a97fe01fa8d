//! Names logical plans, for [memos](firstlight_compute::memos).
//!
//! Invariant: two plans with one name give the same rows, in one time zone and edition of SQL. A plan is named whole, by
//! both its `Hash` and its `Debug`, since each leaves out something that the other has. Parameters, views and `now()` are
//! all in a plan by the time that it is optimised.

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, Volatility};
use firstlight_compute::memos::MemoName;
use firstlight_model::{SqlEdition, TimeZone};

use crate::error::Result;
use crate::semantics::CatalogTable;

/// `Hash` and `Debug` recurse with no guard for the stack, and cannot be interrupted. So a larger plan has no name.
const NODES_MAX: usize = 600;
const LITERAL_BYTES_MAX: usize = 64 << 10;

/// Names `plan` and the versions of its tables. `None` if it is large, reads anything else, or calls a function that may vary.
pub(crate) fn name_of_plan(plan: &LogicalPlan) -> Result<Option<MemoName>> {
    let (mut nodes, mut literal_bytes) = (0, 0);
    let (mut tables, mut subqueries, mut literal_types) = (Vec::new(), Vec::new(), Vec::new());
    let go_on_if = |is_fine| Ok(if is_fine { TreeNodeRecursion::Continue } else { TreeNodeRecursion::Stop });
    let walk = plan.apply_with_subqueries(|node| {
        nodes += 1;
        match (node, CatalogTable::of(node)) {
            (_, Some(CatalogTable { name, table, .. })) => tables.push((table.pin(name).version, table.reading_name())),
            (LogicalPlan::TableScan(_) | LogicalPlan::Extension(_), None) => return go_on_if(false),
            // `Debug` does not look into these.
            (LogicalPlan::Subquery(inner), None) => subqueries.push(inner.subquery.clone()),
            _ => {}
        }
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                nodes += 1;
                literal_bytes += part.as_literal().map_or(0, ScalarValue::size);
                literal_types.extend(part.as_literal().map(ScalarValue::data_type));
                go_on_if(!may_vary(part) && nodes <= NODES_MAX && literal_bytes <= LITERAL_BYTES_MAX)
            })
        })
    })?;
    let has_name = walk != TreeNodeRecursion::Stop && nodes <= NODES_MAX;
    Ok(has_name.then(|| MemoName::of((plan, format!("{plan:?} {subqueries:?}"), tables, literal_types))))
}

/// Names what functions may have captured without saying so in their own names.
pub(crate) fn name_of_environment(edition: SqlEdition, zone: Option<TimeZone>) -> MemoName {
    MemoName::of((edition as u8, zone.map(|zone| zone.name())))
}

fn may_vary(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) => call.func.signature().volatility != Volatility::Immutable,
        _ => matches!(expr, Expr::ScalarVariable(..) | Expr::Placeholder(_)),
    }
}
