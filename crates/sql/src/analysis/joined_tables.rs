//! Bounds on what a join can make of one of the sampled table's rows: how many copies, and with what values.
//!
//! Invariant: they come from all the rows of the join's other side. If that is too large for one node to read, there are
//! none.

use std::sync::Arc;

use datafusion::common::{Column, Dependency, JoinType, NullEquality};
use datafusion::functions_aggregate::expr_fn::{count, max, min};
use datafusion::logical_expr::{Aggregate, Expr, Filter, Join, LogicalPlan, lit};
use firstlight_estimator::ValueRange;
use firstlight_model::{Failure, Options};

use super::interval_arithmetic::measures;
use super::size_limits::SizeLimits;
use super::split::broadcast_paths;
use crate::error::{Error, Result};
use crate::operators::{Operator, ScanPath, local};

/// The most rows that the row-wise joins of `path` can make of one. It is infinite if that is not known.
pub(crate) fn most_copies(path: &ScanPath) -> Result<f64> {
    copies_by(path.row_wise())
}

/// The same for the joins among these `operators`.
pub(super) fn copies_by(operators: &[Operator]) -> Result<f64> {
    let mut copies = 1.0;
    for operator in operators {
        if let LogicalPlan::Join(
            join @ Join { join_type: JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full, .. },
        ) = &operator.plan
        {
            let keys = join.on.iter().map(|(left, right)| if operator.side == 0 { right } else { left });
            copies *= most_matches(operator.other_inputs()[0], &Vec::from_iter(keys), join.null_equality)?.max(1.0);
        }
    }
    Ok(copies)
}

/// The range of a `column` of a join's other `side`.
pub(super) fn range_of(column: &Column, side: &LogicalPlan) -> Result<ValueRange> {
    let value = || Expr::Column(column.clone());
    range_over(side, |rows| Ok(Aggregate::try_new(rows, Vec::new(), vec![min(value()), max(value())])?))
}

/// The most rows of `side` that have the same `keys`.
pub(super) fn most_matches(side: &LogicalPlan, keys: &[&Expr], nulls: NullEquality) -> Result<f64> {
    let places = Vec::from_iter(keys.iter().filter_map(|key| side.schema().maybe_index_of_column(key.try_as_col()?)));
    let mut unique = side.schema().functional_dependencies().iter().filter(|it| it.mode == Dependency::Single);
    if side.max_rows() == Some(1) || unique.any(|it| it.source_indices.iter().all(|place| places.contains(place))) {
        return Ok(1.0);
    }
    let largest_group = |rows| {
        let may_match =
            keys.iter().filter(|_| nulls == NullEquality::NullEqualsNothing).map(|&it| it.clone().is_not_null());
        let rows = Arc::new(LogicalPlan::Filter(Filter::try_new(may_match.fold(lit(true), Expr::and), rows)?));
        let named = keys.iter().enumerate().map(|(place, &key)| key.clone().alias(format!("KEY_{place}")));
        let sizes = Aggregate::try_new(rows, named.collect(), vec![count(lit(1)).alias("MATCHES")])?;
        let size = Expr::Column(Column::new_unqualified("MATCHES"));
        Ok(Aggregate::try_new(Arc::new(LogicalPlan::Aggregate(sizes)), Vec::new(), vec![max(size)])?)
    };
    Ok(range_over(side, largest_group)?.high)
}

/// The range of the values in the one row of an aggregate `of` the rows of `side`.
fn range_over(side: &LogicalPlan, of: impl FnOnce(Arc<LogicalPlan>) -> Result<Aggregate>) -> Result<ValueRange> {
    // The `small_rows` option is no guide here: it limits what a node holds for a join.
    let limits = SizeLimits::of(&Options::default());
    if !broadcast_paths(side, None)?.iter().all(|path| limits.holds_in_one_stage(path)) {
        return Ok(ValueRange::ANY);
    }
    let evaluate =
        || local::evaluate(&LogicalPlan::Aggregate(of(Arc::new(local::evaluate_subqueries(side.clone())?))?));
    match evaluate().map_err(Failure::from) {
        Ok(row) => {
            let ranges = row
                .columns
                .iter()
                .map(|it| measures(it).map_or(ValueRange::ANY, |it| ValueRange::of(it.iter().flatten())));
            Ok(ranges.fold(ValueRange::EMPTY, ValueRange::hull))
        }
        // A fault must not change an interval. But if the rows themselves fail, it is for the join to say so.
        Err(failure) if failure.is_retryable() => Err(Error::Engine(failure)),
        Err(_) => Ok(ValueRange::ANY),
    }
}
