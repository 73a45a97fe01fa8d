//! One scan that stands for several of a query's scans of the same table.
//!
//! Invariant: a query that succeeds with separate scans succeeds with the shared one. So an expression that
//! [can fail](can_fail) is never moved to rows that it did not see before.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, TableReference};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, TableScanBuilder};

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

/// Whether an expression may be an error for some values. It is unless it only compares, chooses and widens them.
pub(super) fn can_fail(expr: &Expr, schema: &DFSchema) -> bool {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let is_safe = |part: &Expr| match part {
        Expr::BinaryExpr(it) => matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or),
        Expr::Cast(cast) => cast.expr.get_type(schema).is_ok_and(|from| match cast.field.data_type() {
            DataType::Float64 if from.is_numeric() => true,
            to => from == DataType::Boolean && to.is_integer(),
        }),
        Expr::ScalarFunction(call) => call.name() == "comparable",
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) | Expr::Case(_) | Expr::Between(_) | Expr::InList(_) => {
            true
        }
        Expr::Not(_) | Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsTrue(_) | Expr::IsNotTrue(_) => true,
        _ => false,
    };
    expr.exists(|part| Ok(!is_safe(part))).unwrap_or(true)
}

/// Whether any expression in `plan` has a subquery.
pub(super) fn has_subquery(plan: &LogicalPlan) -> Result<bool> {
    let outcome = plan.apply_with_subqueries(|node| {
        Ok(if matches!(node, LogicalPlan::Subquery(_)) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(outcome? == TreeNodeRecursion::Stop)
}
