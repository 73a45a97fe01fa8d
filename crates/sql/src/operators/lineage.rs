//! Says what a column further up a plan is, in terms of the columns further down.
//!
//! Pruning uses this to state filters in terms of a table's columns, and the estimator to state an answer's columns in
//! terms of the aggregates.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, JoinType};
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::Operator;

/// Where a value comes from.
#[derive(Clone, Debug)]
pub(crate) enum Origin {
    /// It is this function of one row of the base.
    Formula(Expr),
    /// It depends on these columns of the base, but also on other rows or other tables.
    Opaque(Vec<usize>),
}

/// The origins of the columns at one point of a plan.
pub(crate) struct Lineage {
    base: DFSchemaRef,
    schema: DFSchemaRef,
    pub columns: Vec<Origin>,
}

impl Lineage {
    pub(crate) fn new(base: &DFSchemaRef) -> Lineage {
        let columns = base.columns().into_iter().map(|column| Origin::Formula(Expr::Column(column))).collect();
        Lineage { base: base.clone(), schema: base.clone(), columns }
    }

    /// Moves up past one operator.
    pub(crate) fn pass(&mut self, operator: &Operator) {
        let width = operator.plan.schema().fields().len();
        let foreign = |count| vec![Origin::Opaque(Vec::new()); count];
        let ours = self.columns.clone();
        self.columns = match (&operator.plan, operator.side) {
            (
                LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) | LogicalPlan::SubqueryAlias(_),
                _,
            ) => ours,
            (LogicalPlan::Projection(projection), _) => projection.expr.iter().map(|expr| self.origin(expr)).collect(),
            (LogicalPlan::Window(window), _) => {
                let computed =
                    window.window_expr.iter().map(|function| Origin::Opaque(self.sources(&self.origin(function))));
                ours.into_iter().chain(computed).collect()
            }
            (LogicalPlan::Join(join), side) => match (join.join_type, side) {
                (JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark, 0)
                | (JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark, 1) => foreign(width),
                (JoinType::RightMark, _) | (_, 0) => [ours, foreign(width - self.columns.len())].concat(),
                _ => [foreign(width - ours.len()), ours].concat(),
            },
            _ => vec![Origin::Opaque((0..self.base.fields().len()).collect()); width],
        };
        self.schema = operator.plan.schema().clone();
    }

    /// The origin of an expression of the columns at this point.
    pub(crate) fn origin(&self, expr: &Expr) -> Origin {
        let inlined = expr.clone().unalias_nested().data.transform_up(|expr| match &expr {
            Expr::Column(column) => match &self.columns[self.schema.index_of_column(column)?] {
                Origin::Formula(formula) => Ok(Transformed::yes(formula.clone())),
                Origin::Opaque(_) => datafusion::common::plan_err!("{column} has no formula"),
            },
            _ => Ok(Transformed::no(expr)),
        });
        match inlined {
            Ok(formula) => Origin::Formula(formula.data),
            Err(_) => {
                let inputs = columns_of(expr, &self.schema).into_iter();
                Origin::Opaque(inputs.flat_map(|input| self.sources(&self.columns[input])).collect())
            }
        }
    }

    /// The columns of the base that a value depends on.
    pub(crate) fn sources(&self, origin: &Origin) -> Vec<usize> {
        match origin {
            Origin::Formula(formula) => columns_of(formula, &self.base),
            Origin::Opaque(sources) => sources.clone(),
        }
    }
}

/// The places in `schema` of the columns that `expr` reads, each once, in order.
pub(crate) fn columns_of(expr: &Expr, schema: &DFSchema) -> Vec<usize> {
    let mut places: Vec<usize> =
        expr.column_refs().iter().filter_map(|column| schema.maybe_index_of_column(column)).collect();
    places.sort_unstable();
    places.dedup();
    places
}
