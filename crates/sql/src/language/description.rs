//! What a client can learn of a query's answer without running it.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column as ColumnRef, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::api::Column;
use firstlight_storage::tables::sql_type_name;

/// The functions of the clock.
const CLOCK_WORDS: [&str; 7] =
    ["now", "today", "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp"];

/// The words with which a query can make an instant of its own.
const INSTANT_WORDS: [&str; 5] = ["timestamptz", "zone", "timezone", "to_timestamp", "from_unixtime"];

/// A query's answer, described.
pub struct Description {
    /// The answer's columns.
    pub columns: Vec<Column>,
    /// For each of them, whether it is computed from an aggregate. The others say which group a row is.
    pub is_aggregated: Vec<bool>,
    /// Whether the answer might be another, if the query's time zone were not UTC.
    pub may_depend_on_time_zone: bool,
}

impl Description {
    pub(crate) fn new(sql: &str, plan: &LogicalPlan, columns: Vec<Column>) -> Result<Description> {
        // The plan's constants have been folded, so only the text shows that one of them was an instant.
        let may_depend_on_time_zone =
            may_read_the_clock(sql) || has_any_word(sql, &INSTANT_WORDS) || computes_with_instants(plan)?;
        Ok(Description { columns, is_aggregated: aggregated_columns(plan), may_depend_on_time_zone })
    }
}

/// Whether a query's answer may depend on when it is submitted. Any word that names a function of the clock counts.
pub fn may_read_the_clock(sql: &str) -> bool {
    has_any_word(sql, &CLOCK_WORDS)
}

fn has_any_word(sql: &str, wanted: &[&str]) -> bool {
    let mut words = sql.split(|character: char| !character.is_ascii_alphabetic() && character != '_');
    words.any(|word| wanted.iter().any(|wanted| word.eq_ignore_ascii_case(wanted)))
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

/// Whether `plan` does more with a column of instants than to return, count, sort, group or join by it.
fn computes_with_instants(plan: &LogicalPlan) -> Result<bool> {
    let is_zoned = |data_type: &DataType| sql_type_name(data_type).contains("WITH TIME ZONE");
    let search = plan.apply_with_subqueries(|node| {
        let schemas = match node {
            LogicalPlan::TableScan(scan) => vec![scan.source.schema()],
            _ => node.inputs().iter().map(|input| input.schema().inner().clone()).collect(),
        };
        let fields = schemas.iter().flat_map(|schema| schema.fields());
        let zoned = Vec::from_iter(fields.filter(|field| is_zoned(field.data_type())).map(|field| field.name()));
        let is_instant = |part: &Expr| match part {
            Expr::Column(column) => Ok(zoned.contains(&&column.name)),
            Expr::Literal(value, _) => Ok(is_zoned(&value.data_type())),
            Expr::Cast(cast) => Ok(is_zoned(cast.field.data_type())),
            Expr::ScalarSubquery(it) => Ok(is_zoned(it.subquery.schema().field(0).data_type())),
            _ => Ok(false),
        };
        node.apply_expressions(|expr| {
            let computes = !picks_values(expr) && expr.exists(is_instant)?;
            Ok(if computes { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    })?;
    Ok(search == TreeNodeRecursion::Stop)
}

/// Whether `expr` only copies or counts the values of columns.
fn picks_values(expr: &Expr) -> bool {
    match expr {
        Expr::Column(_) => true,
        Expr::Alias(alias) => picks_values(&alias.expr),
        Expr::AggregateFunction(call) => {
            ["count", "min", "max"].contains(&call.func.name())
                && call.params.args.iter().chain(call.params.filter.as_deref()).all(picks_values)
        }
        _ => false,
    }
}
