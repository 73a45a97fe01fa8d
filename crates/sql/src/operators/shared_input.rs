//! An operator whose input is used several times, as a CTE is: the plan above it is a graph, and not a tree.
//!
//! Invariant: to every analysis it is one opaque operator with one input, so none takes the other uses of that input for
//! exact values.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};

/// Runs `body`, each of whose empty relations with the input's schema stands for all the rows of `input`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub(crate) struct SharedInput {
    pub input: LogicalPlan,
    pub body: LogicalPlan,
}

impl SharedInput {
    pub(crate) fn into_plan(self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self) })
    }

    pub(crate) fn of(plan: &LogicalPlan) -> Option<&SharedInput> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    /// Whether a leaf of the body stands for the input.
    pub(crate) fn is_input(&self, leaf: &LogicalPlan) -> bool {
        matches!(leaf, LogicalPlan::EmptyRelation(it) if it.schema == *self.input.schema())
    }

    /// The body, with `rows` wherever it uses the input.
    pub(super) fn body_over(&self, rows: &LogicalPlan) -> Result<LogicalPlan> {
        let replace =
            |node| Ok(if self.is_input(&node) { Transformed::yes(rows.clone()) } else { Transformed::no(node) });
        Ok(self.body.clone().transform_up(replace)?.data)
    }
}

impl UserDefinedLogicalNodeCore for SharedInput {
    fn name(&self) -> &str {
        "SharedInput"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.body.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "With those groups as each EmptyRelation:")?;
        self.body.display_indent().to_string().lines().try_for_each(|line| write!(f, "\n    {line}"))
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<SharedInput> {
        Ok(SharedInput { input: inputs.swap_remove(0), body: self.body.clone() })
    }
}
