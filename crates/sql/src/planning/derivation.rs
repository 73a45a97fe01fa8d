//! Spares the node that planned a job a second derivation of its logical plan, when it loads the job.
//!
//! Invariant: a logical plan is reused only for the very text, environment and tables that it was derived from. It depends on
//! nothing else, so the node loads the program that any other does.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_model::{Plan, Work};

use crate::language::{Environment, Query, Tables};

/// No job is charged for a derivation while it waits, so one with larger expressions is not kept.
const EXPRESSION_BYTES_MAX: usize = 64 << 10;

/// A logical plan, with all that it was derived from.
pub struct Derivation {
    work: Work,
    environment: Environment,
    tables: Tables,
    query: Query,
}

impl Derivation {
    /// Keeps the `query` from which `plan` has just been made.
    pub(crate) fn keep(query: Query, plan: &Plan, tables: &Tables) -> Option<Box<Derivation>> {
        (query.window_call.is_none() && expression_bytes(&query.plan) <= EXPRESSION_BYTES_MAX).then(|| {
            let (work, environment) = (plan.work.clone(), Environment::of_job(plan));
            Box::new(Derivation { work, environment, tables: tables.clone(), query })
        })
    }

    /// What [`Query::of_job`] would give, if this is known to be that.
    pub(crate) fn reuse(self, plan: &Plan, tables: &Tables) -> Option<Query> {
        let has_same_tables = tables.keys().eq(self.tables.keys())
            && tables.values().zip(self.tables.values()).all(|(table, own)| Arc::ptr_eq(table, own));
        (has_same_tables && plan.work == self.work && Environment::of_job(plan) == self.environment)
            .then_some(self.query)
    }
}

fn expression_bytes(plan: &LogicalPlan) -> usize {
    let mut bytes = 0;
    let mut add = |node: &Expr| {
        bytes += size_of::<Expr>() + node.as_literal().map_or(0, ScalarValue::size);
        Ok(TreeNodeRecursion::Continue)
    };
    let walked = plan.apply_with_subqueries(|operator| operator.apply_expressions(|expr| expr.apply(&mut add)));
    walked.map_or(usize::MAX, |_| bytes)
}
