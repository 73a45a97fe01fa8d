//! One step of tracing a column down a plan, toward the tables and constants that it is computed from.

use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::saved::ColumnMeaning;

use crate::semantics::CatalogTable;

/// Where a node gets the values of one of its columns.
pub(super) enum Source<'a> {
    /// The table that it scans, and the column's meaning if the table was saved with one.
    Table(&'a CatalogTable, Option<&'a ColumnMeaning>),
    /// An expression over its inputs.
    Expression(&'a Expr),
    /// The column at this position of a node beneath it.
    Column(&'a LogicalPlan, usize),
}

/// The sources of the column at `place` in the output of `node`. A union and `VALUES` have several.
pub(super) fn sources(node: &LogicalPlan, place: usize) -> Result<Vec<Source<'_>>> {
    let inputs = node.inputs();
    Ok(match node {
        _ if let Some(table) = CatalogTable::of(node) => {
            let place = table.schema.index_of(node.schema().field(place).name()).ok();
            vec![Source::Table(table, place.and_then(|place| table.table.meaning_of(place)))]
        }
        LogicalPlan::Projection(projection) => vec![Source::Expression(&projection.expr[place])],
        LogicalPlan::Values(values) => values.values.iter().map(|row| Source::Expression(&row[place])).collect(),
        LogicalPlan::Aggregate(aggregate) => {
            let keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
            // Grouping sets have a column of their own between the keys and the calls.
            let call = (place + aggregate.aggr_expr.len()).checked_sub(node.schema().fields().len());
            let expr = keys.get(place).copied().or(call.map(|call| &aggregate.aggr_expr[call]));
            Vec::from_iter(expr.map(Source::Expression))
        }
        LogicalPlan::Window(window) if let Some(call) = place.checked_sub(inputs[0].schema().fields().len()) => {
            vec![Source::Expression(&window.window_expr[call])]
        }
        LogicalPlan::Unnest(unnest) => vec![Source::Column(&unnest.input, unnest.dependency_indices[place])],
        LogicalPlan::Subquery(inner) => vec![Source::Column(&inner.subquery, place)],
        LogicalPlan::Join(_) => in_inputs(&node.schema().qualified_field(place).into(), node),
        _ => inputs.into_iter().map(|input| Source::Column(input, place)).collect(),
    })
}

/// The columns of the inputs of `node` that have this name.
pub(super) fn in_inputs<'a>(column: &Column, node: &'a LogicalPlan) -> Vec<Source<'a>> {
    let find = |input: &'a LogicalPlan| Some(Source::Column(input, input.schema().maybe_index_of_column(column)?));
    node.inputs().into_iter().filter_map(find).collect()
}
