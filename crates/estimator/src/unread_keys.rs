//! Finds the groups that no unread block can hold, as happens early on a table that is sorted by the group's key.
//!
//! Such a group needs no [room for unseen rows](super::unseen), which would otherwise stay until the exact answer.
//!
//! Invariant: only the bounds of a key that is a bare column count. Bounds say nothing of NULL or NaN.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{cast, take};
use arrow::row::{RowConverter, SortField};
use firstlight_compute::Result;
use firstlight_model::{BlockId, Cut, Scan};

use super::block_statistics::{ExpressionBounds, Role};
use super::floats::failure;

/// Each answer takes a pass over the scan, so a longer one keeps its room.
const BLOCKS_MAX: u32 = 1 << 14;

/// The table's own blocks that are not in a cut.
pub(super) struct UnreadKeys<'a> {
    scan: &'a Scan,
    cut: Cut,
    /// Each with its place among the aggregation's keys.
    columns: Vec<(usize, &'a ExpressionBounds)>,
}

impl<'a> UnreadKeys<'a> {
    /// `None` if no group could be found.
    pub(super) fn new(scan: &'a Scan, cut: &Cut, expressions: &'a [ExpressionBounds]) -> Option<UnreadKeys<'a>> {
        let columns = Vec::from_iter(expressions.iter().filter_map(|it| match it.role {
            Role::Key(place) if it.is_column && !it.min.data_type().is_floating() => Some((place, it)),
            _ => None,
        }));
        (scan.len() <= BLOCKS_MAX && !columns.is_empty()).then(|| UnreadKeys { scan, cut: cut.clone(), columns })
    }

    /// For each group with these `keys`, whether one of them is outside the bounds of every unread block.
    pub(super) fn rules_out(&self, keys: &[ArrayRef]) -> Result<Vec<bool>> {
        let unread = Vec::from_iter(self.scan.in_order().filter(|it| !self.cut.contains(it.id)).map(|it| it.block));
        let mut is_ruled_out = vec![false; keys[0].len()];
        for &(place, bounds) in &self.columns {
            is_ruled_out.iter_mut().zip(are_outside(&keys[place], bounds, &unread)?).for_each(|(any, it)| *any |= it);
        }
        Ok(is_ruled_out)
    }
}

fn are_outside(values: &ArrayRef, bounds: &ExpressionBounds, blocks: &[BlockId]) -> Result<Vec<bool>> {
    let zones = UInt32Array::from_iter_values(blocks.iter().map(|&block| bounds.zones.of(block) as u32));
    let [lows, highs] = [&bounds.min, &bounds.max].map(|ends| take(ends, &zones, None).map_err(failure));
    let (lows, highs) = (lows?, highs?);
    if lows.logical_null_count() + highs.logical_null_count() > 0 {
        return Ok(vec![false; values.len()]);
    }
    let values = cast(values, lows.data_type()).map_err(failure)?;
    let converter = RowConverter::new(vec![SortField::new(lows.data_type().clone())]).map_err(failure)?;
    let encode = |array: &ArrayRef| converter.convert_columns(std::slice::from_ref(array)).map_err(failure);
    let (lows, highs, encoded) = (encode(&lows)?, encode(&highs)?, encode(&values)?);

    // Each lower bound, in order, with the greatest upper bound up to there.
    let mut reaches = Vec::from_iter(lows.iter().zip(&highs));
    reaches.sort_unstable();
    for place in 1..reaches.len() {
        reaches[place].1 = reaches[place].1.max(reaches[place - 1].1);
    }
    let is_outside = |(row, value)| {
        let below = &reaches[..reaches.partition_point(|&(low, _)| low <= value)];
        values.is_valid(row) && below.last().is_none_or(|&(_, high)| high < value)
    };
    Ok(encoded.iter().enumerate().map(is_outside).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int32Array;

    use super::*;

    #[test]
    fn a_value_is_outside_only_if_every_block_has_bounds_that_exclude_it() {
        let column = |values: &[Option<i32>]| Arc::new(Int32Array::from(values.to_vec())) as ArrayRef;
        let bounds = ExpressionBounds {
            role: Role::Key(0),
            is_column: true,
            min: column(&[Some(8), Some(1), Some(2), None]),
            max: column(&[Some(8), Some(6), Some(3), None]),
            null_shares: None,
            zones: Default::default(),
            evaluate: Box::new(|values| Ok(values.clone())),
        };
        let values = column(&[Some(0), Some(1), Some(5), Some(7), Some(8), Some(9), None]);
        assert_eq!(are_outside(&values, &bounds, &[0, 1, 2]).unwrap(), [true, false, false, true, false, true, false]);
        assert_eq!(are_outside(&values, &bounds, &[0, 3]).unwrap(), [false; 7]);
    }
}
