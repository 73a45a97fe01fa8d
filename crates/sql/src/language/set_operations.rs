//! Gives `INTERSECT ALL` and `EXCEPT ALL` their multiset semantics. DataFusion would keep or drop all copies of a row
//! alike.
//!
//! Invariant: copies are numbered with `row_number()`, so the nth copy on one side matches only the nth on the other.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, ExprFunctionExt, Join, LogicalPlan, Projection, Window, ident};

/// Numbers the copies on both sides of each such operation. The plan must be unoptimised, since only then is a join
/// whose NULLs match sure to be a set operation.
pub(super) fn number(plan: LogicalPlan) -> Result<LogicalPlan> {
    let numbered = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNull
                && !matches!(*join.left, LogicalPlan::Distinct(_)) =>
        {
            // The query's own names are in lower case, so these cannot clash.
            let (left, right) = (numbered(join.left, "LEFT_COPY")?, numbered(join.right, "RIGHT_COPY")?);
            let on = [join.on, vec![(ident("LEFT_COPY"), ident("RIGHT_COPY"))]].concat();
            let joined =
                Join::try_new(left, right, on, None, join.join_type, join.join_constraint, join.null_equality, false)?;
            let projection = Projection::new_from_schema(Arc::new(LogicalPlan::Join(joined)), join.schema);
            Ok(Transformed::yes(LogicalPlan::Projection(projection)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(numbered?.data)
}

fn numbered(side: Arc<LogicalPlan>, name: &str) -> Result<Arc<LogicalPlan>> {
    let copy = row_number().partition_by(side.schema().columns().into_iter().map(Expr::Column).collect()).build()?;
    Ok(Arc::new(LogicalPlan::Window(Window::try_new(vec![copy.alias(name)], side)?)))
}
