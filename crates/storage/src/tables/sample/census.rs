//! What a build learns from reading every row, and a sample alone could miss: how many rows there are, the range of each
//! column that the index has no bounds for, and the largest keys.
//!
//! Invariant: a census affects only intervals and coverage. No exact answer depends on it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use firstlight_model::BlockId;
use serde::{Deserialize, Serialize};

use super::{Sample, Thresholds};
use crate::tables::Table;

/// A key that the survey of a few blocks has missed is crowded into others, and so is among the largest few of each.
const KEYS_OF_A_BLOCK: usize = 8;
/// Of the keys of many blocks, only so many of the largest are kept.
const KEYS_MAX: usize = 256;

/// The census of some of a table's blocks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// How many rows were read.
    pub(super) rows: u64,
    /// By column, the least and the greatest value in the blocks that have no sure bounds. A time is in its type's unit.
    ranges: BTreeMap<usize, [f64; 2]>,
    /// By rank, at least how many rows some of the largest whole keys have.
    key_rows: BTreeMap<u64, u64>,
}

/// No end of a range is ever NaN.
impl Eq for Census {}

impl Census {
    /// Takes in the next `batch` of a block, which has all the table's columns.
    pub(super) fn add_rows(&mut self, table: &Table, block: BlockId, batch: &RecordBatch) -> Result<(), ArrowError> {
        self.rows += batch.num_rows() as u64;
        for (column, field) in table.schema().fields().iter().enumerate() {
            let is_measured = field.data_type().is_numeric()
                || matches!(field.data_type(), DataType::Timestamp(..) | DataType::Date32 | DataType::Date64);
            // The loose bounds of a float may hide a NaN.
            if is_measured && table.zone_statistics(column).min.is_null(table.zones().of(block)) {
                self.widen(column, range_of(batch.column(column), field.data_type())?);
            }
        }
        Ok(())
    }

    /// Takes in the sorted `ranks` of the keys of a whole block.
    pub(super) fn add_keys(&mut self, ranks: &[u64]) {
        let mut largest = Vec::<(u64, u64)>::new();
        for of_key in ranks.chunk_by(|a, b| a == b) {
            let rows = of_key.len() as u64;
            if largest.get(KEYS_OF_A_BLOCK - 1).is_none_or(|&(_, least)| rows > least) {
                largest.insert(largest.partition_point(|&(_, other)| other >= rows), (of_key[0], rows));
                largest.truncate(KEYS_OF_A_BLOCK);
            }
        }
        self.add(&Census { key_rows: largest.into_iter().collect(), ..Census::default() });
    }

    /// Adds the census of other blocks.
    pub(super) fn add(&mut self, other: &Census) {
        self.rows += other.rows;
        other.ranges.iter().for_each(|(&column, &range)| self.widen(column, range));
        other.key_rows.iter().for_each(|(&rank, rows)| *self.key_rows.entry(rank).or_default() += rows);
        if self.key_rows.len() > KEYS_MAX {
            self.key_rows = largest(std::mem::take(&mut self.key_rows), KEYS_MAX);
        }
    }

    /// The census without the rows that `thresholds` make extreme.
    pub(super) fn within(mut self, thresholds: &Thresholds) -> Census {
        for threshold in &thresholds.0 {
            if let Some([low, high]) = self.ranges.get_mut(&threshold.column) {
                *low = low.max(threshold.centre - threshold.distance);
                *high = high.min(threshold.centre + threshold.distance);
            }
        }
        self
    }

    fn widen(&mut self, column: usize, [low, high]: [f64; 2]) {
        let known = self.ranges.entry(column).or_insert([low, high]);
        *known = [known[0].min(low), known[1].max(high)];
    }
}

impl Table {
    /// Marks the zones in which a column may hold a NaN: those for which neither the index nor the build of the sample
    /// rules it out. With `skips_extremes`, the sample's extreme rows do not count.
    pub fn may_hold_nan(&self, column: usize, skips_extremes: bool) -> BooleanBuffer {
        let (bounds, is_float) =
            (&self.zone_statistics(column).min, self.schema().field(column).data_type().is_floating());
        let met_none = |census: Census| census.ranges.get(&column).is_none_or(|&[_, high]| high < f64::INFINITY);
        let sample = self.sample().filter(|sample| is_float && sample.census().is_some_and(met_none));
        // The census leaves out the extreme rows, but the files that hold them count their NaNs.
        let are_extremes_clear = skips_extremes
            || sample.is_some_and(|sample| (0..sample.extreme_block_count()).all(|it| sample.lacks_nan(it, column)));
        BooleanBuffer::collect_bool(bounds.len(), |at| {
            let is_cleared_by = |sample: &Sample| {
                let blocks = self.zones().blocks(at);
                sample.uncovered().within(blocks.clone()).next().is_none()
                    && (are_extremes_clear || !sample.has_extremes_in(blocks))
            };
            is_float && bounds.is_null(at) && !sample.is_some_and(is_cleared_by)
        })
    }
}

impl Sample {
    /// Whether the statistics of one of the sample's own blocks show that a column has no NaN in it.
    fn lacks_nan(&self, block: BlockId, column: usize) -> bool {
        let (statistics, at) = (self.files.zone_statistics(column), self.files.zones().of(block));
        let nulls = &statistics.null_counts;
        statistics.min.is_valid(at) || (nulls.is_valid(at) && nulls.value(at) == self.files.zone_rows().value(at))
    }

    /// The least and the greatest value of a column in the covered blocks for which the index has no sure bounds, without the
    /// extreme rows. The first is the greater if there is no value. Use them to estimate, never to skip.
    pub fn range_where_unbounded(&self, column: usize) -> Option<[f64; 2]> {
        self.census()?.ranges.get(&column).copied()
    }

    /// About how many rows the largest whole key has, if this is a sample of keys.
    pub fn largest_key_rows(&self) -> Option<u64> {
        let surveyed = self.design().key.as_ref()?.largest_whole_rows;
        Some(self.census().into_iter().flat_map(|census| census.key_rows.into_values()).fold(surveyed, u64::max))
    }

    /// `None` if any segment has none.
    pub(super) fn census(&self) -> Option<Census> {
        self.index.segments.iter().try_fold(Census::default(), |mut all, segment| {
            let own = segment.census.as_ref()?;
            let ranges =
                own.ranges.iter().map(|(&column, &range)| (segment.position_in(self.files.schema(), column), range));
            all.add(&Census { ranges: ranges.collect(), ..own.clone() });
            Some(all)
        })
    }
}

/// A NaN counts as an infinity, since it makes a sum as unlike the others.
fn range_of(values: &ArrayRef, data_type: &DataType) -> Result<[f64; 2], ArrowError> {
    let values =
        if data_type.is_numeric() { values.clone() } else { cast(&cast(values, data_type)?, &DataType::Int64)? };
    let floats = cast(&values, &DataType::Float64)?;
    let values = floats.as_primitive::<Float64Type>().iter().flatten().map(|value| value.min(f64::INFINITY));
    Ok(values.fold([f64::INFINITY, f64::NEG_INFINITY], |[low, high], value| [low.min(value), high.max(value)]))
}

fn largest(key_rows: impl IntoIterator<Item = (u64, u64)>, count: usize) -> BTreeMap<u64, u64> {
    let mut keys = Vec::from_iter(key_rows);
    if keys.len() > count {
        keys.select_nth_unstable_by_key(count, |&(rank, rows)| (Reverse(rows), rank));
    }
    keys.into_iter().take(count).collect()
}
