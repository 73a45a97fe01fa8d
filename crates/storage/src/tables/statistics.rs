//! Block statistics (zone maps): each column's bounds and null count in each block.
//!
//! Invariant: queries skip blocks on the strength of these, so every bound and count is either true or null.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, UInt64Array, make_comparator, new_null_array};
use arrow::compute::{SortOptions, and, cast, concat, is_not_null, is_null, nullif, or, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use super::conversion::check_integers_kept;
use super::types::widen;

/// One column's statistics, with an entry for each block or each zone. A null entry means that nothing is known.
#[derive(Clone, Debug)]
pub struct ColumnStatistics {
    /// A lower bound on the block's values. It has the column's type, and need not be a value that occurs.
    pub min: ArrayRef,
    /// An upper bound on the block's values. Floats have bounds only where they are known to have no NaN.
    pub max: ArrayRef,
    /// Exactly how many values are null.
    pub null_counts: UInt64Array,
    /// Like `min` and `max`, but including the bounds of floats that may miss a NaN. Use them to estimate, never to
    /// skip.
    pub loose_bounds: [ArrayRef; 2],
}

impl ColumnStatistics {
    pub(super) fn unknown(data_type: &DataType, blocks: usize) -> Self {
        ColumnStatistics::alike(new_null_array(data_type, blocks), UInt64Array::new_null(blocks))
    }

    /// Builds statistics from loose bounds, which are also true bounds except in the blocks that `may_hide_values`
    /// marks.
    pub(super) fn new(
        loose_bounds: [ArrayRef; 2],
        may_hide_values: &BooleanArray,
        null_counts: UInt64Array,
    ) -> Result<Self, ArrowError> {
        let sure = |bounds: &ArrayRef| match may_hide_values.true_count() {
            0 => Ok(bounds.clone()),
            _ => nullif(bounds, may_hide_values),
        };
        Ok(ColumnStatistics { min: sure(&loose_bounds[0])?, max: sure(&loose_bounds[1])?, null_counts, loose_bounds })
    }

    /// Marks the blocks that have loose bounds but no true ones.
    fn may_hide_values(&self) -> Result<BooleanArray, ArrowError> {
        let is_only_loose = |sure: &ArrayRef, loose: &ArrayRef| and(&is_null(sure)?, &is_not_null(loose)?);
        or(&is_only_loose(&self.min, &self.loose_bounds[0])?, &is_only_loose(&self.max, &self.loose_bounds[1])?)
    }

    /// The stored form: the loose bounds, the null counts, and whether those bounds may miss a value.
    pub(super) fn to_arrays(&self) -> Result<[ArrayRef; 4], ArrowError> {
        let [low, high] = self.loose_bounds.clone();
        Ok([low, high, Arc::new(self.null_counts.clone()), Arc::new(self.may_hide_values()?)])
    }

    pub(super) fn from_arrays([low, high, nulls, may_hide_values]: &[ArrayRef; 4]) -> Result<Self, ArrowError> {
        ColumnStatistics::new([low.clone(), high.clone()], may_hide_values.as_boolean(), nulls.as_primitive().clone())
    }

    /// One entry for every `count` blocks, which have so many `rows`. What is unknown of any of them is unknown of all.
    pub(super) fn merged(&self, count: usize, rows: &UInt64Array) -> Result<Self, ArrowError> {
        let zones = || (0..rows.len()).step_by(count).map(|first| first..rows.len().min(first + count));
        let nulls = |block| self.null_counts.is_valid(block).then(|| self.null_counts.value(block));
        let may_have_values = |&block: &usize| rows.is_null(block) || nulls(block) != Some(rows.value(block));
        let outermost = |bounds: &ArrayRef, descending| {
            if bounds.logical_null_count() == bounds.len() {
                return Ok(new_null_array(bounds.data_type(), zones().len()));
            }
            let order = make_comparator(bounds, bounds, SortOptions { descending, nulls_first: true })?;
            let places = zones().map(|zone| Some(zone.filter(may_have_values).min_by(|&a, &b| order(a, b))? as u32));
            take(bounds, &UInt32Array::from_iter(places), None)
        };
        let may_hide_values = self.may_hide_values()?;
        ColumnStatistics::new(
            [outermost(&self.loose_bounds[0], false)?, outermost(&self.loose_bounds[1], true)?],
            &Vec::from_iter(zones().map(|mut zone| zone.any(|block| may_hide_values.value(block)))).into(),
            zones().map(|zone| zone.map(nulls).sum::<Option<u64>>()).collect(),
        )
    }

    pub(super) fn alike(bounds: ArrayRef, null_counts: UInt64Array) -> Self {
        ColumnStatistics {
            min: bounds.clone(),
            max: bounds.clone(),
            null_counts,
            loose_bounds: [bounds.clone(), bounds],
        }
    }

    /// The statistics of a column that holds only `value`, in blocks with these row counts.
    pub(super) fn constant(value: &ArrayRef, rows: impl Iterator<Item = Option<u64>>) -> Result<Self, ArrowError> {
        let is_null = value.logical_null_count() > 0;
        let null_counts: UInt64Array = rows.map(|rows| if is_null { rows } else { Some(0) }).collect();
        let values = take(value, &UInt32Array::from_value(0, null_counts.len()), None)?;
        Ok(ColumnStatistics::alike(values, null_counts))
    }

    /// The statistics after a cast. Only a widening cast is sure to preserve order, so any other loses the bounds.
    pub(super) fn cast(&self, to: &DataType) -> Result<Self, ArrowError> {
        let null_counts = self.null_counts.clone();
        // An instant that is read as a local time keeps its number.
        let from = match self.min.data_type() {
            DataType::Timestamp(unit, _) => &DataType::Timestamp(*unit, None),
            other => other,
        };
        // A bound that a float rounds could skip the very block whose values must fail the query.
        let is_rounded = self.loose_bounds.iter().any(|bounds| check_integers_kept(bounds, to).is_err());
        if to.is_nested() || is_rounded || widen(from, to).as_ref() != Some(to) {
            return Ok(ColumnStatistics { null_counts, ..Self::unknown(to, self.min.len()) });
        }
        ColumnStatistics::new(
            [cast(&self.loose_bounds[0], to)?, cast(&self.loose_bounds[1], to)?],
            &self.may_hide_values()?,
            null_counts,
        )
    }

    pub(super) fn slice(&self, first_block: usize, blocks: usize) -> Self {
        let [min, max, low, high] = [&self.min, &self.max, &self.loose_bounds[0], &self.loose_bounds[1]]
            .map(|bounds| bounds.slice(first_block, blocks));
        ColumnStatistics {
            min,
            max,
            null_counts: self.null_counts.slice(first_block, blocks),
            loose_bounds: [low, high],
        }
    }

    pub(super) fn concat(data_type: &DataType, parts: &[Self]) -> Result<Self, ArrowError> {
        match parts {
            [] => return Ok(Self::unknown(data_type, 0)),
            [only] => return Ok(only.clone()),
            _ => {}
        }
        let joined =
            |of: fn(&Self) -> &ArrayRef| concat(&parts.iter().map(|part| of(part).as_ref()).collect::<Vec<_>>());
        Ok(ColumnStatistics {
            min: joined(|part| &part.min)?,
            max: joined(|part| &part.max)?,
            loose_bounds: [joined(|part| &part.loose_bounds[0])?, joined(|part| &part.loose_bounds[1])?],
            null_counts: parts.iter().flat_map(|part| &part.null_counts).collect(),
        })
    }
}
