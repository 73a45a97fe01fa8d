//! Refuses a continuous query whose `OVER` clause is meant to reach from one window to another.
//!
//! The query runs once for each window, so `lag` would be NULL, and a running sum only its own window's value. Only a
//! new query is checked: one that is stored keeps its meaning.

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use crate::continuous::BOUNDS;
use crate::error::{Error, Result};
use crate::language::{WINDOWED, calls_of};
use crate::semantics::CatalogTable;

/// For these functions, a sort key after the first only breaks ties.
const RANKINGS: [&str; 6] = ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile"];

/// How a value varies among the rows of one window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// `window_start` or `window_end`.
    Bound,
    /// Computed from those alone, so several windows may share it.
    FromBounds,
    /// The group key at this position.
    Key(usize),
    Other,
}

/// What a plan gives for one window.
struct WindowRows {
    roles: Vec<Role>,
    /// The group keys that tell the rows apart, if those are known.
    unique_by: Option<Vec<Role>>,
}

/// Fails if any window function of `plan` would need the rows of other windows.
pub(super) fn refuse(plan: &LogicalPlan) -> Result<()> {
    rows_of(plan).map(drop)
}

fn rows_of(plan: &LogicalPlan) -> Result<WindowRows> {
    let mut inputs = plan.inputs().into_iter().map(rows_of).collect::<Result<Vec<_>>>()?;
    Ok(match plan {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => {
            inputs.remove(0)
        }
        LogicalPlan::Projection(projection) => {
            let roles = projection.expr.iter().map(|expr| inputs[0].role_of(expr, projection.input.schema()));
            WindowRows { roles: roles.collect(), ..inputs.remove(0) }
        }
        LogicalPlan::Aggregate(aggregate) => inputs[0].grouped(aggregate)?,
        LogicalPlan::Window(window) => {
            let mut rows = inputs.remove(0);
            if let Some(call) = calls_of(window).find(|call| rows.needs_other_windows(call, window.input.schema())) {
                return Err(refusal(call.fun.name()));
            }
            rows.roles.resize(plan.schema().fields().len(), Role::Other);
            rows
        }
        _ => {
            let is_windowed = CatalogTable::of(plan).is_some_and(|table| table.name == WINDOWED);
            let role = |column: &Column| {
                let mut sides = plan.inputs().into_iter().zip(&inputs);
                let passed =
                    sides.find_map(|(side, rows)| Some(rows.roles[side.schema().maybe_index_of_column(column)?]));
                passed.unwrap_or(if is_windowed && BOUNDS.contains(&column.name()) { Role::Bound } else { Role::Other })
            };
            WindowRows { roles: plan.schema().columns().iter().map(role).collect(), unique_by: None }
        }
    })
}

impl Role {
    fn is_window_time(self) -> bool {
        matches!(self, Role::Bound | Role::FromBounds)
    }
}

impl WindowRows {
    fn role_of(&self, expr: &Expr, schema: &DFSchema) -> Role {
        let of_column = |column: &Column| schema.maybe_index_of_column(column).map_or(Role::Other, |at| self.roles[at]);
        match expr {
            Expr::Column(column) => of_column(column),
            Expr::Alias(alias) => self.role_of(&alias.expr, schema),
            Expr::AggregateFunction(call) if !["min", "max"].contains(&call.func.name()) => Role::Other,
            _ if expr.any_column_refs() && expr.column_refs().iter().all(|it| of_column(it).is_window_time()) => {
                Role::FromBounds
            }
            _ => Role::Other,
        }
    }

    fn grouped(&self, aggregate: &Aggregate) -> Result<WindowRows> {
        let time_in = |expr: &Expr| Some(self.role_of(expr, aggregate.input.schema())).filter(|it| it.is_window_time());
        let keys = grouping_set_to_exprlist(&aggregate.group_expr)?.into_iter().enumerate();
        let mut roles = Vec::from_iter(keys.map(|(position, key)| time_in(key).unwrap_or(Role::Key(position))));
        // Grouping sets have one more key, which says which set a row is of.
        let key_count = aggregate.schema.fields().len() - aggregate.aggr_expr.len();
        roles.extend((roles.len()..key_count).map(Role::Key));
        let unique_by = roles.iter().copied().filter(|role| !role.is_window_time()).collect();
        roles.extend(aggregate.aggr_expr.iter().map(|call| time_in(call).unwrap_or(Role::Other)));
        let is_windowed = |plan: &LogicalPlan| Ok(CatalogTable::of(plan).is_some_and(|table| table.name == WINDOWED));
        Ok(WindowRows { roles, unique_by: aggregate.input.exists(is_windowed)?.then_some(unique_by) })
    }

    fn needs_other_windows(&self, call: &WindowFunction, schema: &DFSchema) -> bool {
        let (name, order) = (call.fun.name(), &call.params.order_by);
        let partition = Vec::from_iter(call.params.partition_by.iter().map(|key| self.role_of(key, schema)));
        if partition.contains(&Role::Bound) {
            return false;
        }
        let mut deciding_keys = order.iter().take(if RANKINGS.contains(&name) { 1 } else { order.len() });
        let is_by_window_time = deciding_keys.any(|key| self.role_of(&key.expr, schema).is_window_time());
        // This catches an order that stands for the window's time without naming it, such as `max(scan_time)`.
        let has_one_row = self.unique_by.as_ref().is_some_and(|keys| keys.iter().all(|key| partition.contains(key)));
        is_by_window_time || (has_one_row && (!order.is_empty() || ["lag", "lead"].contains(&name)))
    }
}

fn refusal(function: &str) -> Error {
    Error::refusal(format!(
        "Not supported: this {function}() OVER (...) would have to reach across windows, and a continuous query sees \
         one window at a time. Run the query without it, with --name NAME, and use it in a query of the table NAME. To \
         keep it within each window, add PARTITION BY window_start"
    ))
}
