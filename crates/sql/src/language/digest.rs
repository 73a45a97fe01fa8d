//! A digest of a logical plan, by which a node checks that it has derived the plan that the job was made with.
//!
//! Invariant: it covers the plan's shape, its expressions and the order of all its columns, and nothing that differs
//! between the processes of one build. A plan's own `Hash` will not do, as it includes the addresses of functions.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

pub(super) fn digest(plan: &LogicalPlan) -> Result<u64> {
    let mut hasher = DefaultHasher::new();
    plan.apply_with_subqueries(|node| {
        discriminant(node).hash(&mut hasher);
        node.schema().iter().for_each(|(table, field)| (table, field.name(), field.data_type()).hash(&mut hasher));
        match node {
            LogicalPlan::Join(join) => (join.join_type, join.null_equality, join.null_aware).hash(&mut hasher),
            LogicalPlan::Sort(sort) => {
                sort.expr.iter().for_each(|key| (key.asc, key.nulls_first, sort.fetch).hash(&mut hasher));
            }
            _ => {}
        }
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                add_term(part, &mut hasher);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(hasher.finish())
}

fn add_term(term: &Expr, hasher: &mut DefaultHasher) {
    discriminant(term).hash(hasher);
    match term {
        Expr::Column(column) => column.hash(hasher),
        // Nested values are hashed in a way that may depend on the processor.
        Expr::Literal(value, _) if !value.data_type().is_nested() => value.hash(hasher),
        Expr::BinaryExpr(binary) => binary.op.hash(hasher),
        Expr::Cast(cast) => cast.field.data_type().hash(hasher),
        Expr::ScalarFunction(call) => call.name().hash(hasher),
        Expr::AggregateFunction(call) => (call.func.name(), call.params.distinct).hash(hasher),
        Expr::WindowFunction(call) => call.fun.name().hash(hasher),
        _ => {}
    }
}
