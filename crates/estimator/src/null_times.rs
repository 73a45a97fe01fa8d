//! The rows of a scan that is stratified by time, but that have no time. A block's bounds say nothing of them.
//!
//! Invariant: a stratum is given only rows that the index has counted in each block. Otherwise its size is a guess.

use arrow::array::{Array, Float64Array};
use firstlight_compute::Result;
use firstlight_model::BlockId;

use super::block_statistics::{ExpressionBounds, Role};
use super::stratum_keys::StratumKeys;

/// What the index says of the NULLs in the columns that stratify a scan.
pub(super) enum NullTimes {
    Absent,
    /// Their share of each block, and their own stratum unless a filter rejects them.
    Counted(Float64Array, Option<usize>),
    /// They may be in any block.
    Uncounted,
}

impl NullTimes {
    pub(super) fn new(
        expressions: &[&ExpressionBounds],
        needed: &[BlockId],
        keys: &mut StratumKeys,
    ) -> Result<NullTimes> {
        let may_have_nulls = |expression: &&ExpressionBounds| {
            let mut zones = needed.iter().map(|&block| expression.zones.of(block));
            expression.null_shares.as_ref().is_some_and(|it| zones.any(|zone| it.is_null(zone) || it.value(zone) > 0.0))
        };
        if !expressions.iter().any(may_have_nulls) {
            return Ok(NullTimes::Absent);
        }
        let first = expressions[0];
        let is_of_one_time = first.is_time() && expressions.iter().all(|it| it.has_column_of(first));
        let is_counted = |shares: &Float64Array| {
            first.zones.is_per_block() && needed.iter().all(|&block| shares.is_valid(block as usize))
        };
        let Some(shares) = first.null_shares.clone().filter(|shares| is_of_one_time && is_counted(shares)) else {
            return Ok(NullTimes::Uncounted);
        };
        let are_kept = expressions.iter().all(|expression| expression.role != Role::Filter);
        Ok(NullTimes::Counted(shares, are_kept.then(|| keys.add_null_stratum()).transpose()?))
    }

    /// The share of a block that is known to have no time, and the stratum of those rows if there are any.
    pub(super) fn of(&self, block: BlockId) -> (f64, Option<usize>) {
        let NullTimes::Counted(shares, stratum) = self else { return (0.0, None) };
        let share = shares.value(block as usize);
        (share, stratum.filter(|_| share > 0.0))
    }
}
