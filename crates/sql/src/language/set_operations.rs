//! Gives `INTERSECT ALL` and `EXCEPT ALL` their multiset semantics. DataFusion would keep or drop all copies of a row
//! alike. With or without `ALL`, it would also give the result the types of the left side.
//!
//! Invariant: copies are numbered with `row_number()`, so the nth copy on one side matches only the nth on the other.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{
    Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, Projection, Union, Window, cast, ident,
};
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier, TableFactor};
use datafusion::sql::sqlparser::dialect::DuckDbDialect;

use super::common_type::widened;
use super::parser::parse_query;

/// Puts the left side of an `INTERSECT ALL` or `EXCEPT ALL` in a subquery if it is distinct. Otherwise its plan would be
/// that of the same operation without `ALL`, which drops copies after its sides are widened, and not before.
pub(super) fn enclose_distinct_sides(body: &mut SetExpr) -> crate::error::Result<()> {
    let SetExpr::SetOperation { left, op, set_quantifier, right } = body else { return Ok(()) };
    enclose_distinct_sides(left).and_then(|()| enclose_distinct_sides(right))?;
    if *op != SetOperator::Union && *set_quantifier == SetQuantifier::All && is_distinct(left) {
        let mut outer = parse_query(&DuckDbDialect, "SELECT * FROM (SELECT 1)")?.body;
        if let SetExpr::Select(select) = &mut *outer
            && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
        {
            // A `SELECT` is known by its place in the query's text, where this one has none.
            select.select_token = AttachedToken::empty();
            std::mem::swap(&mut subquery.body, left);
            *left = outer;
        }
    }
    Ok(())
}

fn is_distinct(side: &SetExpr) -> bool {
    match side {
        SetExpr::Select(select) => select.distinct == Some(ast::Distinct::Distinct),
        SetExpr::Query(query) => is_distinct(&query.body),
        SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, .. } => {
            !matches!(set_quantifier, SetQuantifier::All | SetQuantifier::AllByName)
        }
        _ => false,
    }
}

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

/// Makes one union of a chain of them, so that all its branches are widened at once. Two at a time, a decimal would be rounded
/// to the `FLOAT` beside it, though a later branch has a `DOUBLE`. As in DuckDB, a chain ends where `UNION` meets `UNION ALL`.
pub(super) fn flatten_unions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let flat = plan.transform_down_with_subqueries(|node| {
        let Some((union, is_distinct)) = as_union(&node) else { return Ok(Transformed::no(node)) };
        let (mut pending, mut inputs) = (vec![&node], Vec::new());
        while let Some(branch) = pending.pop() {
            match as_union(branch).filter(|&(_, own)| own == is_distinct) {
                Some((inner, _)) => pending.extend(inner.inputs.iter().rev().map(Arc::as_ref)),
                None => inputs.push(Arc::new(flatten_unions(branch.clone())?)),
            }
        }
        let rows = LogicalPlan::Union(Union { inputs, schema: union.schema.clone() });
        let flat = if is_distinct { LogicalPlan::Distinct(Distinct::All(Arc::new(rows))) } else { rows };
        Ok(Transformed::new(flat, true, TreeNodeRecursion::Jump))
    });
    Ok(flat?.data)
}

/// The union that `plan` is, and whether it drops repeated rows.
fn as_union(plan: &LogicalPlan) -> Option<(&Union, bool)> {
    match plan {
        LogicalPlan::Union(union) => Some((union, false)),
        LogicalPlan::Distinct(Distinct::All(rows)) if let LogicalPlan::Union(union) = &**rows => Some((union, true)),
        _ => None,
    }
}

/// Widens the numbers and times on both sides of a set operation to their common types. Leaves any other join alone.
pub(super) fn coerce_sides(join: &mut Join) -> Result<()> {
    if join.null_equality != NullEquality::NullEqualsNull {
        return Ok(());
    }
    let (left, right) = (join.left.schema().clone(), join.right.schema().clone());
    for (side, own, other) in [(&mut join.left, &left, &right), (&mut join.right, &right, &left)] {
        let pairs = own.fields().iter().zip(other.fields());
        let types = Vec::from_iter(pairs.map(|(own, other)| widened(own.data_type(), other.data_type())));
        if types.iter().any(Option::is_some) {
            *side = Arc::new(with_types(side, &types)?);
        }
    }
    Ok(())
}

/// Casts a side's columns before its copies are dropped or numbered, since a cast can make two values one.
fn with_types(side: &Arc<LogicalPlan>, types: &[Option<DataType>]) -> Result<LogicalPlan> {
    let cast_columns = |input: &Arc<LogicalPlan>| {
        let columns = input.schema().iter().zip(types).map(|((table, field), wider)| {
            let column = Expr::Column((table, field).into());
            match wider {
                Some(wider) => cast(column, wider.clone()).alias_qualified(table.cloned(), field.name()),
                None => column,
            }
        });
        Projection::try_new(columns.collect(), input.clone()).map(LogicalPlan::Projection)
    };
    match &**side {
        LogicalPlan::Distinct(Distinct::All(input)) | LogicalPlan::Window(Window { input, .. }) => {
            side.with_new_exprs(side.expressions(), vec![cast_columns(input)?])
        }
        _ => cast_columns(side),
    }
}
