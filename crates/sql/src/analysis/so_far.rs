//! Finds the columns of an early answer that are not estimates, but only values over the rows read so far.
//!
//! Invariant: a column is marked if anything that it is computed from is. Half of a ratio being scaled up does not make
//! the ratio an estimate.

use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use super::split::key_columns;
use crate::operators::ScanPath;
use crate::operators::lineage::{Lineage, columns_of};

/// For each column at the end of the sampled table's `path`, whether it is only a value so far. `is_estimated` says
/// whether an aggregate's call at some position is an estimate of its exact value.
pub(crate) fn columns_so_far(path: &ScanPath, is_estimated: impl Fn(&Aggregate, usize) -> bool) -> Vec<bool> {
    let mut marks = vec![false; path.schema.fields().len()];
    let mut is_grouped = false;
    for operator in &path.operators {
        let input = operator.input().schema();
        let reads_marked = |expr: &Expr| columns_of(expr, input).into_iter().any(|column| marks[column]);
        marks = match &operator.plan {
            LogicalPlan::Aggregate(node) => {
                is_grouped = true;
                let keys = key_columns(node);
                let grouped = node.group_expr.iter().flat_map(|key| match key {
                    Expr::GroupingSet(sets) => sets.distinct_expr(),
                    key => vec![key],
                });
                // Grouping sets have one more key, which tells them apart.
                let keys = grouped.map(reads_marked).chain([false]).take(keys);
                keys.chain((0..node.aggr_expr.len()).map(|call| !is_estimated(node, call))).collect()
            }
            LogicalPlan::Window(window) => {
                // A window over groups may add up their estimates. But one that counts them sees only the groups that
                // have been met, and one over plain rows sees only the rows that have been read.
                let is_so_far = |function: &Expr| !is_grouped || reads_marked(function) || counts_rows(function);
                marks.iter().copied().chain(window.window_expr.iter().map(is_so_far)).collect()
            }
            _ => {
                let mut lineage = Lineage::new(input);
                lineage.pass(operator);
                lineage.columns.iter().map(|it| lineage.sources(it).into_iter().any(|source| marks[source])).collect()
            }
        };
    }
    marks
}

fn counts_rows(window_function: &Expr) -> bool {
    match window_function.clone().unalias() {
        Expr::WindowFunction(call) => call.fun.name() == "count",
        _ => false,
    }
}
