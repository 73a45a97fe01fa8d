//! One scan that stands for several of a query's scans of the same table.
//!
//! Invariant: a query that succeeds with separate scans succeeds with the shared one. So an expression that
//! [can fail](crate::semantics::can_fail) is never moved to rows that it did not see before.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScanBuilder};

use crate::error::Result;
use crate::operators::ScanPath;
use crate::semantics::CatalogTable;

/// A scan of every column that any of these `paths` of one table reads, and perhaps of one `more`.
pub(super) fn scan_of_all(paths: &[&ScanPath], more: Option<usize>) -> Result<LogicalPlan> {
    let mut columns = Vec::from_iter(paths.iter().flat_map(|path| path.columns.iter().copied()).chain(more));
    columns.sort_unstable();
    columns.dedup();
    let (name, source) = (TableReference::bare(&*paths[0].name), CatalogTable::new(&paths[0].name, &paths[0].table));
    Ok(LogicalPlan::TableScan(TableScanBuilder::new(name, Arc::new(source)).with_projection(Some(columns)).build()?))
}

/// An expression of the columns of one scan of `table`, over those of the shared scan.
pub(super) fn restated(expr: Expr, table: &str) -> Result<Expr> {
    let renamed = expr.transform_up(|part| match part.try_as_col() {
        Some(column) => {
            Ok(Transformed::yes(Expr::Column(Column::new(Some(TableReference::bare(table)), &column.name))))
        }
        None => Ok(Transformed::no(part)),
    });
    Ok(renamed?.data)
}

/// Whether any expression in `plan` has a subquery.
pub(crate) fn has_subquery(plan: &LogicalPlan) -> Result<bool> {
    let outcome = plan.apply_with_subqueries(|node| {
        Ok(if matches!(node, LogicalPlan::Subquery(_)) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(outcome? == TreeNodeRecursion::Stop)
}
