//! Plans a join that has a large side, as a broadcast join or a shuffle join.
//!
//! Invariant: a side is broadcast only if the join treats the other side's rows independently. Otherwise both are
//! shuffled by their keys, so that rows that could match meet in one partition.

use std::sync::Arc;

use datafusion::common::{JoinType, NullEquality};
use datafusion::functions_aggregate::expr_fn::bool_or;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, Filter, Join, LogicalPlan, Projection, lit, not, scalar_subquery, when,
};
use firstlight_model::Input;

use super::planner::{Fragment, Planner, Relation};
use crate::error::Result;
use crate::operators::{Operator, keys_of, with_inputs};
use crate::physical::{BranchSource, NullKeys};

impl Planner {
    pub(super) fn join(&mut self, join: Join, sides: [Relation; 2]) -> Result<Relation> {
        let node = LogicalPlan::Join(join.clone());
        let rows = sides.each_ref().map(|side| if let Relation::Large(fragment) = side { fragment.rows } else { 0 });
        // Try the larger side first as the one that stays in place.
        for side in if rows[0] >= rows[1] { [0, 1] } else { [1, 0] } {
            let other = &sides[1 - side];
            // With no equality keys there is nothing to shuffle by, so a side is broadcast in the hope that it is
            // small. Rows that are to be estimated never are, since they would lose their sampling units.
            if let Relation::Large(fragment) = &sides[side]
                && (matches!(other, Relation::Small(_)) || rows[1 - side] <= 1 || join.on.is_empty())
                && !other.is_estimated()
                && (Operator { plan: node.clone(), side }).is_row_wise()
            {
                let other = self.gather(other.clone())?;
                return Ok(Relation::Large(fragment.clone().through(node, side, Some(other))?));
            }
        }
        if join.null_aware {
            return self.null_aware_join(join, sides);
        }

        let [left, right] = sides.map(Relation::into_unordered_fragment);
        let (left, right) = (left?, right?);
        let inputs = [self.shuffle_side(&join, 0, left.clone())?, self.shuffle_side(&join, 1, right.clone())?];
        shuffle_join(&join, inputs, [&left, &right])
    }

    pub(super) fn shuffle_side(&mut self, join: &Join, side: usize, fragment: Fragment) -> Result<Input> {
        // A row with a NULL key matches nothing, so it is dropped unless the join outputs its side's unmatched rows.
        let nulls = match (join.join_type, side) {
            _ if join.null_equality == NullEquality::NullEqualsNull => NullKeys::Match,
            (JoinType::Full, _)
            | (JoinType::Left | JoinType::LeftAnti | JoinType::LeftMark, 0)
            | (JoinType::Right | JoinType::RightAnti | JoinType::RightMark, 1) => NullKeys::Keep,
            _ => NullKeys::Drop,
        };
        self.shuffle(fragment, keys_of(join, side).cloned().collect(), nulls)
    }

    /// Plans `x NOT IN (SELECT y ...)`, where a comparison with NULL makes the outcome unknown.
    fn null_aware_join(&mut self, mut join: Join, [left, right]: [Relation; 2]) -> Result<Relation> {
        join.null_aware = false;
        let values = join.null_aware_value_keys.max(1);
        match (join.join_type, &join.on[..], &join.filter) {
            // Uncorrelated: run an ordinary anti or mark join, and correct it with one global fact about NULLs in `y`.
            (JoinType::LeftAnti | JoinType::LeftMark, [(x, y)], None) if values == 1 => {
                let right = self.store(right.into_fragment())?;
                let is_known = self.absence_is_known(x, y, &right)?;
                let (kind, schema) = (join.join_type, join.schema.clone());
                let joined = self.join(join, [left, Relation::Large(right)])?.into_fragment();
                let (input, mut columns) = (Arc::new(joined.placeholder()), schema.columns());
                let node = match columns.pop().filter(|_| kind == JoinType::LeftMark) {
                    Some(mark) => {
                        let mark = when(Expr::Column(mark), lit(true)).when(is_known, lit(false)).end()?;
                        let columns = columns.into_iter().map(Expr::Column).chain([mark]).collect();
                        LogicalPlan::Projection(Projection::try_new_with_schema(columns, input, schema)?)
                    }
                    None => LogicalPlan::Filter(Filter::try_new(is_known, input)?),
                };
                Ok(Relation::Large(joined.through(node, 0, None)?))
            }
            // Correlated: among the rows that the correlation selects, any that might be equal eliminates the outer
            // row.
            (JoinType::LeftAnti, on, _)
                if on.len() > values || on.len() == values && matches!(right, Relation::Small(_)) =>
            {
                let maybe_equal = join.on.drain(..values).map(|(x, y)| x.eq(y).is_not_false());
                join.filter = conjunction(maybe_equal.chain(join.filter.take()));
                self.join(join, [left, right])
            }
            // No distributed form is known for the rest, so one node joins both sides in memory.
            _ => {
                let sides = vec![self.gather(left)?, self.gather(right)?];
                Ok(Relation::Small(with_inputs(LogicalPlan::Join(Join { null_aware: true, ..join }), sides)?))
            }
        }
    }

    /// A condition that holds if an `x` that equals no `y` is certainly absent: either there are no rows, or neither
    /// `x` nor any `y` is NULL.
    fn absence_is_known(&mut self, x: &Expr, y: &Expr, right: &Fragment) -> Result<Expr> {
        let census = Aggregate::try_new(Arc::new(right.placeholder()), Vec::new(), vec![bool_or(y.clone().is_null())])?;
        let census = self.aggregate(&census, right.clone())?;
        // `bool_or` is NULL if there are no rows at all.
        let some_y_is_null = scalar_subquery(Arc::new(self.gather(Relation::Large(census))?));
        Ok(some_y_is_null.clone().is_null().or(not(some_y_is_null).and(x.clone().is_not_null())))
    }
}

/// The join of two `sides` that have been shuffled into these `inputs`.
pub(super) fn shuffle_join(join: &Join, inputs: [Input; 2], [left, right]: [&Fragment; 2]) -> Result<Relation> {
    let node = with_inputs(LogicalPlan::Join(join.clone()), vec![left.placeholder(), right.placeholder()])?;
    let joined = Fragment::new(BranchSource::Join(inputs, node), &join.schema, left.rows.max(right.rows));
    Ok(Relation::Large(Fragment { is_estimated: left.is_estimated || right.is_estimated, ..joined }))
}
