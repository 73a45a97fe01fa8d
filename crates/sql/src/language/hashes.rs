//! Refuses a cast of what `sha256` gave to a `BLOB`, whether it is written or is implied by a comparison.
//!
//! `sha256` gives hexadecimal text here and bytes in PostgreSQL, whose users would get the bytes of the digits unawares.

use std::collections::HashSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, TryCast};

/// The names of the columns whose values may be made of a digest's text.
type Digests = HashSet<String>;

/// Checks a plan after type coercion.
pub(super) fn check(plan: &LogicalPlan) -> Result<()> {
    let mut has_digest = false;
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            has_digest |= expr.exists(|part| Ok(is_call(part, "sha256")))?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    if has_digest { digests_of(plan, &Digests::new()).map(drop) } else { Ok(()) }
}

fn is_call(expr: &Expr, name: &str) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == name)
}

/// Checks `node` and all below it, and finds the digests among its columns. `outer` are those of enclosing queries.
fn digests_of(node: &LogicalPlan, outer: &Digests) -> Result<Digests> {
    let names = |plan: &LogicalPlan| Vec::from_iter(plan.schema().fields().iter().map(|field| field.name().clone()));
    let (mut below, mut own) = (Digests::new(), Digests::new());
    for input in node.inputs() {
        let digests = digests_of(input, outer)?;
        // These match columns by position, and may rename them.
        if matches!(node, LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_)) {
            let pairs = names(input).into_iter().zip(names(node));
            own.extend(pairs.filter(|(old, _)| digests.contains(old)).map(|(_, new)| new));
        }
        below.extend(digests);
    }
    for expr in node.expressions() {
        if holds_digest(&expr, &below, outer)? {
            own.insert(expr.qualified_name().1);
        }
    }
    if !matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Union(_)) {
        own.extend(below);
    }
    Ok(own)
}

/// Checks `expr`, and says whether its value may be made of a digest's text.
fn holds_digest(expr: &Expr, columns: &Digests, outer: &Digests) -> Result<bool> {
    let in_subquery = |plan: &LogicalPlan| digests_of(plan, &(columns | outer)).map(|found| !found.is_empty());
    let mut holds = false;
    expr.apply_children(|child| {
        // Coercion casts the text that `decode` reads to bytes.
        let child = match child {
            Expr::Cast(cast) if is_call(expr, "decode") => &cast.expr,
            _ => child,
        };
        holds |= holds_digest(child, columns, outer)?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    match expr {
        Expr::Column(column) => Ok(columns.contains(column.name())),
        Expr::OuterReferenceColumn(_, column) => Ok(outer.contains(column.name())),
        Expr::ScalarSubquery(subquery) => in_subquery(&subquery.subquery),
        Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => in_subquery(&subquery.subquery).map(|_| false),
        Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
            if holds && field.data_type().is_binary() =>
        {
            plan_err!("sha256() gives hexadecimal text, and not a BLOB; write decode(sha256(x), 'hex') for its bytes")
        }
        // A digest only steers a comparison, and `decode` and `sha256` themselves give bytes.
        Expr::BinaryExpr(binary) if binary.op.negate().is_some() => Ok(false),
        Expr::ScalarFunction(call) if call.name() == "encode" => Ok(is_raw_digest(&call.args[0])),
        _ => Ok(holds && !is_call(expr, "decode") && !is_call(expr, "sha256")),
    }
}

/// Whether `bytes` is DataFusion's own `sha256`, which the macro of that name encodes.
fn is_raw_digest(bytes: &Expr) -> bool {
    match bytes {
        Expr::Cast(cast) => is_raw_digest(&cast.expr),
        _ => is_call(bytes, "sha256"),
    }
}
