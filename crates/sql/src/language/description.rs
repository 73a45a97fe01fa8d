//! What a client can learn of a query's answer without running it.

use datafusion::common::Column as ColumnRef;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::api::Column;

/// The functions of the clock.
const CLOCK_WORDS: [&str; 7] =
    ["now", "today", "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp"];

/// A query's answer, described.
pub struct Description {
    /// The answer's columns.
    pub columns: Vec<Column>,
    /// For each of them, whether it is computed from an aggregate. The others say which group a row is.
    pub is_aggregated: Vec<bool>,
}

impl Description {
    pub(crate) fn new(plan: &LogicalPlan, columns: Vec<Column>) -> Description {
        Description { columns, is_aggregated: aggregated_columns(plan) }
    }
}

/// Whether a query's answer may depend on when it is submitted. Any word that names a function of the clock counts.
pub fn may_read_the_clock(sql: &str) -> bool {
    let mut words = sql.split(|character: char| !character.is_ascii_alphabetic() && character != '_');
    words.any(|word| CLOCK_WORDS.iter().any(|wanted| word.eq_ignore_ascii_case(wanted)))
}

/// For each column of `plan`, whether it is computed from an aggregate or a window function.
pub(super) fn aggregated_columns(plan: &LogicalPlan) -> Vec<bool> {
    let inputs = Vec::from_iter(plan.inputs().into_iter().map(|input| (input.schema(), aggregated_columns(input))));
    let is_aggregated = |column: &ColumnRef| {
        inputs.iter().any(|(schema, flags)| schema.maybe_index_of_column(column).is_some_and(|index| flags[index]))
    };
    let uses_aggregate = |expr: &Expr| {
        let has_subquery = expr.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).unwrap_or(true);
        has_subquery || expr.column_refs().into_iter().any(is_aggregated)
    };
    let (width, passed_on) = (plan.schema().fields().len(), inputs.iter().flat_map(|(_, flags)| flags).copied());
    match plan {
        LogicalPlan::Aggregate(it) if !it.aggr_expr.is_empty() => {
            (0..width).map(|index| index + it.aggr_expr.len() >= width).collect()
        }
        LogicalPlan::Projection(it) => it.expr.iter().map(uses_aggregate).collect(),
        LogicalPlan::Window(it) => passed_on.chain(it.window_expr.iter().map(|_| true)).collect(),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            (0..width).map(|index| inputs.iter().any(|(_, flags)| flags.get(index) == Some(&true))).collect()
        }
        _ => plan.schema().columns().iter().map(is_aggregated).collect(),
    }
}
