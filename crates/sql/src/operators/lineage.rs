//! Column lineage: expresses a column higher up in a plan in terms of the columns of a *base* node lower down.
//!
//! Block pruning uses this to restate filters over a table's columns, and interval analysis to restate an answer's
//! columns over the aggregates.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, DFSchemaRef, JoinType};
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::{Operator, SharedInput};

/// How a column derives from the base.
#[derive(Clone, Debug)]
pub(crate) enum Origin {
    /// The column is this expression over a single row of the base.
    Formula(Expr),
    /// The column depends on these columns of the base, but also on other rows or other tables.
    Opaque(Vec<usize>),
}

impl Origin {
    pub(crate) fn formula(self) -> Option<Expr> {
        match self {
            Origin::Formula(formula) => Some(formula),
            Origin::Opaque(_) => None,
        }
    }
}

/// The origin of each column at one point of a plan.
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

    /// Advances up the plan past `operator`, whose input must be the current point.
    pub(crate) fn pass(&mut self, operator: &Operator) {
        let width = operator.plan.schema().fields().len();
        // Columns from the other side of a join depend on no column of the base.
        let foreign = |count| vec![Origin::Opaque(Vec::new()); count];
        let ours = self.columns.clone();
        self.columns = match (&operator.plan, operator.side) {
            (
                // The origins above a union are those of the rows that came through this branch.
                LogicalPlan::Filter(_)
                | LogicalPlan::Sort(_)
                | LogicalPlan::Limit(_)
                | LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::Union(_),
                _,
            ) => ours,
            (LogicalPlan::Projection(projection), _) => projection.expr.iter().map(|expr| self.origin(expr)).collect(),
            (LogicalPlan::Window(window), _) => {
                let computed =
                    window.window_expr.iter().map(|function| Origin::Opaque(self.sources(&self.origin(function))));
                ours.into_iter().chain(computed).collect()
            }
            // Grouping sets have more columns than expressions.
            (LogicalPlan::Aggregate(node), _) if node.group_expr.len() + node.aggr_expr.len() == width => {
                let exprs = node.group_expr.iter().chain(&node.aggr_expr);
                exprs.map(|expr| Origin::Opaque(self.sources(&self.origin(expr)))).collect()
            }
            (LogicalPlan::Join(join), side) => match (join.join_type, side) {
                (JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark, 0)
                | (JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark, 1) => foreign(width),
                (JoinType::RightMark, _) | (_, 0) => [ours, foreign(width - self.columns.len())].concat(),
                _ => [foreign(width - ours.len()), ours].concat(),
            },
            (plan, _) if let Some(shared) = SharedInput::of(plan) => {
                let of_input = Vec::from_iter(ours.iter().map(|origin| self.sources(origin)));
                sources_in(shared, &shared.body, &of_input).into_iter().map(Origin::Opaque).collect()
            }
            // For any other operator, assume that every output depends on every column of the base.
            _ => vec![Origin::Opaque((0..self.base.fields().len()).collect()); width],
        };
        self.schema = operator.plan.schema().clone();
    }

    /// The origin of an expression over the columns at the current point.
    pub(crate) fn origin(&self, expr: &Expr) -> Origin {
        let inlined = expr.clone().unalias_nested().data.transform_up(|expr| match &expr {
            Expr::Column(column) => match &self.columns[self.schema.index_of_column(column)?] {
                Origin::Formula(formula) => Ok(Transformed::yes(formula.clone())),
                // The error only ends the traversal, and is never shown.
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

    /// The indexes of the base's columns that a value depends on.
    pub(crate) fn sources(&self, origin: &Origin) -> Vec<usize> {
        match origin {
            Origin::Formula(formula) => columns_of(formula, &self.base),
            Origin::Opaque(sources) => sources.clone(),
        }
    }
}

/// The sources of each column of a `part` of the body of `shared`, given those `of_input`.
fn sources_in(shared: &SharedInput, part: &LogicalPlan, of_input: &[Vec<usize>]) -> Vec<Vec<usize>> {
    if shared.is_input(part) {
        return of_input.to_vec();
    }
    let mut sources = vec![Vec::new(); part.schema().fields().len()];
    for (side, input) in part.inputs().into_iter().enumerate() {
        let columns = sources_in(shared, input, of_input).into_iter().map(Origin::Opaque).collect();
        let mut lineage = Lineage { columns, ..Lineage::new(input.schema()) };
        lineage.pass(&Operator { plan: part.clone(), side });
        sources.iter_mut().zip(&lineage.columns).for_each(|(all, origin)| all.extend(lineage.sources(origin)));
    }
    sources
}

/// The indexes in `schema` of the columns that `expr` reads, sorted and without repeats.
pub(crate) fn columns_of(expr: &Expr, schema: &DFSchema) -> Vec<usize> {
    let mut places: Vec<usize> =
        expr.column_refs().iter().filter_map(|column| schema.maybe_index_of_column(column)).collect();
    places.sort_unstable();
    places.dedup();
    places
}
