//! Refuses an unqualified name that two tables of a subquery share. DataFusion would skip both, and silently bind the
//! name to the outer query's column instead.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, Query, Select, Statement, TableFactor, Visit, Visitor};
use datafusion::sql::sqlparser::tokenizer::Span;

use crate::error::Error;

/// Returns the statement's unoptimised plan unchanged, unless it may have such a reference.
pub(super) fn check(statement: &Statement, plan: LogicalPlan) -> Result<LogicalPlan> {
    // The plan does not record whether a name was qualified, so that is read from the statement.
    let mut bare = BareNames::default();
    let _ = statement.visit(&mut bare);
    if bare.places.is_empty() {
        return Ok(plan);
    }
    plan.apply_with_subqueries(|node| {
        let inputs = node.inputs();
        let inner_columns = |name: &str| -> usize {
            inputs.iter().map(|input| input.schema().fields_with_unqualified_name(name).len()).sum()
        };
        let check_reference = |expr: &Expr| match expr {
            Expr::OuterReferenceColumn(_, outer)
                if let Some(&place) = bare.places.get(&outer.name).filter(|_| inner_columns(&outer.name) > 1) =>
            {
                let why = format!("Ambiguous reference to {}, which several tables have; name its table", outer.name);
                Err(Error::refusal_at(place, why).into())
            }
            _ => Ok(TreeNodeRecursion::Continue),
        };
        node.apply_expressions(|expr| expr.apply(check_reference))
    })?;
    Ok(plan)
}

/// The unqualified names in subqueries that read several tables.
#[derive(Default)]
struct BareNames {
    places: HashMap<String, Span>,
    /// How many queries enclose the visit.
    depth: usize,
    /// For each query and `SELECT` around the visit, whether it is such a subquery.
    joins: Vec<bool>,
}

impl Visitor for BareNames {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
        self.depth += 1;
        self.joins.push(false);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        self.joins.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let has_join = select
            .from
            .iter()
            .any(|from| !from.joins.is_empty() || matches!(from.relation, TableFactor::NestedJoin { .. }));
        self.joins.push(self.depth > 1 && (has_join || select.from.len() > 1));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _select: &Select) -> ControlFlow<()> {
        self.joins.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        if let (ast::Expr::Identifier(name), Some(true)) = (expr, self.joins.last()) {
            self.places.insert(name.value.clone(), name.span);
        }
        ControlFlow::Continue(())
    }
}
