//! Finds the window functions of a continuous query that are meant to reach from one window to another.
//!
//! The query runs once for each window, so left alone `lag` would be NULL, and a running sum only its own window's value.

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Window};

use crate::error::Result;
use crate::language::{BOUNDS, WINDOWED, calls_of};
use crate::semantics::CatalogTable;

/// For these functions, a sort key after the first only breaks ties.
pub(super) const RANKINGS: [&str; 6] = ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile"];

/// How a value varies among the rows of one window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// `window_start` or `window_end`, by its place in [`BOUNDS`].
    Bound(usize),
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

/// Which windows a call needs the rows of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    /// Only its own.
    Within,
    /// Others too, which it takes in the order of this one of the [`BOUNDS`].
    InOrderOf(usize),
    /// Others too, in some other order than that in which they close.
    OutOfOrder,
}

/// The reach of each of a node's calls.
pub(super) fn of_calls(node: &Window) -> Result<Vec<Reach>> {
    let (rows, schema) = (rows_of(&node.input)?, node.input.schema());
    let reach = |call: &WindowFunction| match call.params.order_by.first() {
        _ if !rows.needs_other_windows(call, schema) => Reach::Within,
        Some(key) if let (Role::Bound(bound), true) = (rows.role_of(&key.expr, schema), key.asc) => {
            Reach::InOrderOf(bound)
        }
        _ => Reach::OutOfOrder,
    };
    Ok(calls_of(node).map(reach).collect())
}

/// Whether a node is an aggregate or a window function that never puts together rows with different values of `window_end`.
pub(super) fn is_by_window_end(plan: &LogicalPlan) -> Result<bool> {
    let [input] = plan.inputs()[..] else { return Ok(false) };
    let rows = rows_of(input)?;
    let has_end = |keys: &[Expr]| keys.iter().any(|key| rows.role_of(key, input.schema()) == Role::Bound(1));
    Ok(match plan {
        LogicalPlan::Aggregate(node) => has_end(&node.group_expr),
        LogicalPlan::Window(node) => calls_of(node).all(|call| has_end(&call.params.partition_by)),
        _ => false,
    })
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
        LogicalPlan::Window(_) => {
            let mut rows = inputs.remove(0);
            rows.roles.resize(plan.schema().fields().len(), Role::Other);
            rows
        }
        _ => {
            let is_windowed = CatalogTable::of(plan).is_some_and(|table| table.name == WINDOWED);
            let role = |column: &Column| {
                let mut sides = plan.inputs().into_iter().zip(&inputs);
                let passed =
                    sides.find_map(|(side, rows)| Some(rows.roles[side.schema().maybe_index_of_column(column)?]));
                let bound = BOUNDS.iter().position(|&name| is_windowed && name == column.name());
                passed.or(bound.map(Role::Bound)).unwrap_or(Role::Other)
            };
            WindowRows { roles: plan.schema().columns().iter().map(role).collect(), unique_by: None }
        }
    })
}

impl Role {
    fn is_window_time(self) -> bool {
        matches!(self, Role::Bound(_) | Role::FromBounds)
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
        if partition.iter().any(|role| matches!(role, Role::Bound(_))) {
            return false;
        }
        let mut deciding_keys = order.iter().take(if RANKINGS.contains(&name) { 1 } else { order.len() });
        let is_by_window_time = deciding_keys.any(|key| self.role_of(&key.expr, schema).is_window_time());
        // This catches an order that stands for the window's time without naming it, such as `max(scan_time)`.
        let has_one_row = self.unique_by.as_ref().is_some_and(|keys| keys.iter().all(|key| partition.contains(key)));
        is_by_window_time || (has_one_row && (!order.is_empty() || ["lag", "lead"].contains(&name)))
    }
}
