//! Refuses an unqualified name that two tables of a subquery share. DataFusion would skip both, and silently bind the
//! name to the outer query's column instead.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::{self, Query, Select, SelectItem, Statement, TableFactor, Visitor};
use datafusion::sql::sqlparser::tokenizer::Span;

use super::catalog::Catalog;
use super::walk::{visit_expressions_mut, walk};
use super::{macros, scopes};
use crate::error::Error;

/// Returns the statement's unoptimised plan unchanged, unless it may have such a reference.
pub(super) fn check(statement: &Statement, plan: LogicalPlan, catalog: &Catalog) -> Result<LogicalPlan> {
    let mut bare = BareNames::default();
    let _ = walk(statement, &mut bare);
    if bare.places.is_empty() {
        return Ok(plan);
    }
    let Err(suspected) = bare.check(&plan, |expr| Some(expr)) else { return Ok(plan) };
    // The plan does not record whether a name was qualified, so it is made again with a mark on those that were not.
    let marked = SqlToRel::new(catalog).sql_statement_to_plan(bare.marked(statement.clone())?).or(Err(suspected))?;
    bare.check(&marked, |expr| match expr {
        Expr::ScalarFunction(call) if call.name() == "coalesce" && call.args.len() == 2 => {
            call.args.first().filter(|first| **first == call.args[1])
        }
        _ => None,
    })?;
    Ok(plan)
}

impl BareNames {
    /// `unmark` gives the expression that may have been written as a bare name.
    fn check(&self, plan: &LogicalPlan, unmark: fn(&Expr) -> Option<&Expr>) -> Result<TreeNodeRecursion> {
        plan.apply_with_subqueries(|node| {
            let inputs = node.inputs();
            let inner_columns = |name: &str| -> usize {
                inputs.iter().map(|input| input.schema().fields_with_unqualified_name(name).len()).sum()
            };
            let check_reference = |expr: &Expr| match unmark(expr) {
                Some(Expr::OuterReferenceColumn(_, outer))
                    if let Some(places) = self.places.get(&outer.name).filter(|_| inner_columns(&outer.name) > 1) =>
                {
                    let why =
                        format!("Ambiguous reference to {}, which several tables have; name its table", outer.name);
                    Err(Error::refusal_at(places[places.len() - 1], why).into())
                }
                _ => Ok(TreeNodeRecursion::Continue),
            };
            node.apply_expressions(|expr| expr.apply(check_reference))
        })
    }

    /// The statement with each of these names spelled `coalesce(name, name)`.
    fn marked(&self, mut statement: Statement) -> Result<Statement> {
        let mark = macros::parse("coalesce($1, $1)")?;
        let is_bare = |name: &ast::Ident| self.places.get(&name.value).is_some_and(|it| it.contains(&name.span));
        scopes::for_each_select(&mut statement, |select, _| {
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(expr @ ast::Expr::Identifier(name)) = &*item
                    && is_bare(name)
                {
                    *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: name.clone() };
                }
            }
        });
        let _: ControlFlow<()> = visit_expressions_mut(&mut statement, |expr| {
            if matches!(expr, ast::Expr::Identifier(name) if is_bare(name)) {
                *expr = macros::substitute(mark.clone(), &[expr]);
            }
            ControlFlow::Continue(())
        });
        Ok(statement)
    }
}

/// The unqualified names in subqueries that read several tables.
#[derive(Default)]
struct BareNames {
    places: HashMap<String, Vec<Span>>,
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
            self.places.entry(name.value.clone()).or_default().push(name.span);
        }
        ControlFlow::Continue(())
    }
}
