//! What the table's index can tell the estimator about blocks that have not been read.
//!
//! The index has each column's bounds in each block, so a key, a condition or an argument is a clue if it depends on
//! a single column of the sampled table.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, when};

use super::error::{Error, Result};
use super::language::function_of;
use super::lineage::{Lineage, Origin, columns_of};
use super::operators::{Expression, Rows};
use super::route::Route;
use super::shape::Shape;
use crate::aggregate::Function;
use crate::estimate::{Clue, Role};

pub(super) fn clues(shape: &Shape) -> Result<Vec<Clue>> {
    let (route, Some(node)) = (&shape.route, &shape.grouping) else { return Ok(Vec::new()) };
    let mut lineage = Lineage::new(&route.schema);
    route.row_wise().iter().for_each(|operator| lineage.pass(operator));
    let formula = |expr: &Expr| match lineage.origin(expr) {
        Origin::Formula(Expr::GroupingSet(_)) | Origin::Blend(_) => None,
        Origin::Formula(formula) => Some(formula),
    };

    let conditions = route.conditions();
    let keys = node.group_expr.iter().enumerate().filter_map(|(place, key)| Some((Role::Key(place), formula(key)?)));
    let mut candidates: Vec<_> = keys.chain(conditions.iter().map(|it| (Role::Filter, it.clone()))).collect();
    for (place, call) in node.aggr_expr.iter().enumerate() {
        if let Expr::AggregateFunction(call) = call.clone().unalias_nested().data
            && let (Function::Sum | Function::Mean | Function::Variance { .. }, [argument]) = function_of(&call)?
            && let Some(argument) = formula(argument)
        {
            // A query that filters out a column's outliers has nothing to fear from them.
            let own = call.params.filter.iter().flat_map(|filter| split_conjunction(filter)).filter_map(formula);
            let guards = conditions.iter().cloned().chain(own).filter(|it| it.column_refs() == argument.column_refs());
            let guarded = conjunction(guards).map(|guard| when(guard, argument.clone()).end()).transpose()?;
            candidates.push((Role::Argument(place), guarded.unwrap_or(argument)));
        }
    }
    candidates.iter().filter_map(|(role, formula)| clue(route, *role, formula).transpose()).collect()
}

fn clue(route: &Route, role: Role, formula: &Expr) -> Result<Option<Clue>> {
    let [place] = columns_of(formula, &route.schema)[..] else { return Ok(None) };
    let formula = Expression::compile(formula, &route.schema)?;
    let evaluate = move |values: &ArrayRef| {
        let mut columns = vec![Arc::new(NullArray::new(values.len())) as ArrayRef; place];
        columns.push(values.clone());
        Ok(formula.evaluate(&Rows::new(columns, values.len())).map_err(Error::from)?)
    };
    let bounds = route.table.statistics(route.columns[place]);
    Ok(Some(Clue { role, min: bounds.min.clone(), max: bounds.max.clone(), evaluate: Box::new(evaluate) }))
}
