//! Proves from the statistics of a block's zone that all its rows meet a comparison: the converse of pruning.
//!
//! Invariant: a block's bounds are true bounds, though they need not occur in it. So if both meet the comparison from the
//! same side, and the block has no NULL, every row does.

use std::cmp::Ordering;

use arrow::array::Array;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator as Op};
use firstlight_model::{BlockId, Zones};
use firstlight_storage::tables::ColumnStatistics;

use super::ScanPath;

/// A comparison of a column with a constant, and that column's statistics.
pub(crate) struct BoundsProof {
    statistics: ColumnStatistics,
    zones: Zones,
    op: Op,
    constant: ScalarValue,
}

impl BoundsProof {
    /// `None` unless `condition` compares a column with a constant. Floats are excluded: NaN lies outside their bounds.
    pub(crate) fn of(path: &ScanPath, condition: &Expr) -> Option<BoundsProof> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        let (Expr::Column(column), Expr::Literal(constant, _)) = (&**left, &**right) else { return None };
        let (statistics, data_type) = (path.table.zone_statistics(path.table_column(column)?), constant.data_type());
        let is_ordered = !data_type.is_floating() && !data_type.is_nested() && !constant.is_null();
        (is_ordered && statistics.min.data_type() == &data_type).then(|| BoundsProof {
            statistics: statistics.clone(),
            zones: path.table.zones().clone(),
            op: *op,
            constant: constant.clone(),
        })
    }

    pub(crate) fn all_rows_pass(&self, block: BlockId) -> bool {
        let (ColumnStatistics { min, max, null_counts, .. }, zone) = (&self.statistics, self.zones.of(block));
        let against_constant = |bounds: &dyn Array| {
            let bound = ScalarValue::try_from_array(bounds, zone).ok().filter(|bound| !bound.is_null())?;
            bound.partial_cmp(&self.constant)
        };
        let (Some(least), Some(greatest)) = (against_constant(min), against_constant(max)) else { return false };
        let has_no_null = null_counts.is_valid(zone) && null_counts.value(zone) == 0;
        has_no_null && holds_between(self.op, least, greatest)
    }
}

/// Whether `value op constant` holds for every value between two bounds that compare so with the constant.
fn holds_between(op: Op, least: Ordering, greatest: Ordering) -> bool {
    match op {
        Op::Lt => greatest.is_lt(),
        Op::LtEq => greatest.is_le(),
        Op::Gt => least.is_gt(),
        Op::GtEq => least.is_ge(),
        Op::Eq => least.is_eq() && greatest.is_eq(),
        Op::NotEq => least.is_gt() || greatest.is_lt(),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comparison_is_proven_just_when_every_value_between_the_bounds_meets_it() {
        let ops: [(_, fn(_) -> _); 6] = [
            (Op::Lt, Ordering::is_lt),
            (Op::LtEq, Ordering::is_le),
            (Op::Gt, Ordering::is_gt),
            (Op::GtEq, Ordering::is_ge),
            (Op::Eq, Ordering::is_eq),
            (Op::NotEq, Ordering::is_ne),
        ];
        for (least, greatest) in (0..5).flat_map(|least| (least..5).map(move |greatest| (least, greatest))) {
            for (op, meets) in ops {
                let all_meet = (least..=greatest).all(|value: i32| meets(value.cmp(&2)));
                assert_eq!(holds_between(op, least.cmp(&2), greatest.cmp(&2)), all_meet, "{least}..={greatest} {op} 2");
            }
        }
    }
}
