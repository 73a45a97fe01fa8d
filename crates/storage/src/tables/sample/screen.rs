//! The first step in finding a table's extreme rows: a screen that marks *candidates* as the build reads them.
//!
//! A pilot reads a few batches, and learns how far each numeric column usually lies from its centre. A row that lies
//! further in any column is a candidate, and its distance is counted in a [`Tally`]. The tally of the whole table then
//! decides which candidates are extreme (see `thresholds.rs`).
//!
//! Invariant: whether a row is a candidate never depends on its rank. So the other rows' levels stay a uniform sample of
//! those rows, and a poor pilot costs time or precision, but biases nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{Array, AsArray, BooleanArray, Float64Array, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, filter, take};
use arrow::datatypes::{DataType, Float64Type, UInt16Type};
use arrow::error::ArrowError;
use firstlight_model::{BlockId, Failure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::census::Census;
use super::design::approximate_rows;
use super::{SampleDesign, Thresholds};
use crate::tables::{BATCH_ROWS, Format, Table};

/// Every query reads the extreme rows before its first estimate, so there are at most this many...
const EXTREME_ROWS_MAX: u64 = 1 << 20;
/// ...and one node sorts them, so they take at most about this much of the table's files...
const EXTREME_BYTES_MAX: f64 = (64 << 20) as f64;
/// ...and are at most one in this many of the table's rows...
const TABLE_ROWS_PER_EXTREME: u64 = 128;
/// ...and one in this many of the sample's.
const SAMPLED_ROWS_PER_EXTREME: u64 = 8;

/// The pilot reads this many batches, from as many evenly spaced blocks.
const PILOT_BATCHES: usize = 16;
/// A batch's usual range leaves out one value in this many at each end.
const TRIMMED_ONE_IN: usize = 100;
/// A candidate lies this many times as far from the centre as the usual range reaches.
const CANDIDATE_DISTANCE: f64 = 2.0;
/// A large table can take only a tiny share of its rows as extreme. So a column's candidates lie further still, where a
/// typical batch has this many times that share...
const CANDIDATES_PER_EXTREME: f64 = 4.0;
/// ...or this many values, since fewer would say little.
const PILOT_CANDIDATES_MIN: usize = 4;

/// The pilot sees only the start of a compressed text file, so all later values of a rising column may seem far out. A
/// block therefore gives only this many candidates for each column, and then one row in [`TABLE_ROWS_PER_EXTREME`].
const BLOCK_CANDIDATES_MAX: u64 = 1 << 17;

/// Distances are tallied by their exponent and the first three bits of their mantissa: eight buckets to a doubling.
const BUCKET_SHIFT: u32 = f64::MANTISSA_DIGITS - 1 - 3;

/// What the mappers of one build look for. The default screen marks nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Screen {
    pub(super) columns: Vec<ScreenedColumn>,
    /// The build may take one in this many of its rows as extreme, up to `rows_max`.
    one_in: u64,
    rows_max: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ScreenedColumn {
    /// Candidates lie beyond this.
    pub(super) usual: Threshold,
    /// The mean square of the values within `usual`, by the pilot. Other rows count as zeros.
    pub(super) usual_square: f64,
}

/// A limit on how far one column's values lie from a centre.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Threshold {
    pub(super) column: usize,
    pub(super) centre: f64,
    pub(super) distance: f64,
}

/// Neither number is ever NaN.
impl Eq for Threshold {}

/// How many rows were screened, and a histogram of the candidates' distances. Those are counts, so they add up
/// to the same bits in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub(super) rows: u64,
    /// By column, and then by bucket.
    counts: BTreeMap<(usize, u16), u64>,
    /// By column, the furthest bucket of any value that its block had no room to give as a candidate.
    passed_over: BTreeMap<usize, u16>,
    census: Census,
}

impl Screen {
    /// The screen for a build that reads these blocks of `table`. This reads a few of the table's batches.
    pub fn from_pilot(table: &Table, design: &SampleDesign, blocks: &[BlockId]) -> Result<Screen, Failure> {
        let fields = table.schema().fields();
        let numeric = Vec::from_iter((0..fields.len()).filter(|&column| fields[column].data_type().is_numeric()));
        // A sample by a key must hold all of a key's rows in one level, so it can take none out.
        if numeric.is_empty() || blocks.is_empty() || design.key.is_some() {
            return Ok(Screen::default());
        }
        // The rows of a file that extends a sample are unusual if they are unlike the table's, however alike they are.
        let readable = (0..table.block_count()).filter(|&block| table.refuse_lost(block..block + 1).is_ok());
        let batches = pilot_batches(table, &Vec::from_iter(readable), &numeric)?;
        let (rows, bytes) = (approximate_rows(table) as f64, table.index.layout.files.bytes() as f64);
        let table_rows_max = (EXTREME_ROWS_MAX as f64).min(EXTREME_BYTES_MAX * rows / bytes);
        let mut columns = Vec::new();
        for (place, &column) in numeric.iter().enumerate() {
            let values = Vec::from_iter(batches.iter().map(|batch| &batch[place]));
            columns.extend(ScreenedColumn::of(column, values, CANDIDATES_PER_EXTREME * table_rows_max / rows));
        }
        // A build that extends a sample gets the new blocks' share of the limit.
        let share = blocks.iter().map(|&block| table.weight(block)).sum::<u64>() as f64 / table.total_weight() as f64;
        Ok(Screen {
            columns,
            one_in: TABLE_ROWS_PER_EXTREME.max(SAMPLED_ROWS_PER_EXTREME * u64::from(design.one_in)),
            rows_max: (share * table_rows_max) as u64,
        })
    }

    /// Marks the candidates in the next `batch` of a block, which has all the table's columns. `tally` is that block's.
    pub fn candidates(
        &self,
        table: &Table,
        block: BlockId,
        batch: &RecordBatch,
        tally: &mut Tally,
    ) -> Result<BooleanBuffer, ArrowError> {
        tally.rows += batch.num_rows() as u64;
        tally.census.add_rows(table, block, batch)?;
        let mut is_candidate = BooleanBuffer::new_unset(batch.num_rows());
        for ScreenedColumn { usual, .. } in &self.columns {
            if usual.holds_for_block(table, block)? {
                continue;
            }
            let values = batch.column(usual.column);
            let is_beyond = usual.is_exceeded(values)?;
            let earlier: u64 = tally.buckets(usual.column).map(|(_, count)| count).sum();
            let has_room = earlier <= BLOCK_CANDIDATES_MAX + tally.rows / TABLE_ROWS_PER_EXTREME;
            if has_room {
                is_candidate = &is_candidate | &is_beyond;
            }
            for value in floats(&filter(values, &is_beyond.into())?)?.values() {
                let bucket = ((value - usual.centre).abs().min(f64::INFINITY).to_bits() >> BUCKET_SHIFT) as u16;
                *tally.counts.entry((usual.column, bucket)).or_default() += 1;
                if !has_room {
                    tally.pass_over(usual.column, bucket);
                }
            }
        }
        Ok(is_candidate)
    }

    /// The most extreme rows that the build may take.
    pub(super) fn budget(&self, tally: &Tally) -> u64 {
        tally.rows.checked_div(self.one_in).unwrap_or(0).min(self.rows_max)
    }
}

impl ScreenedColumn {
    /// `None` if the pilot's batches have no value in this column. About `share_max` of the rows may be candidates.
    fn of(column: usize, batches: Vec<&PilotValues>, share_max: f64) -> Option<ScreenedColumn> {
        let ordered = |statistic: fn(&[f64; 3]) -> f64| {
            let mut values = Vec::from_iter(batches.iter().filter_map(|it| it.quantiles.as_ref()).map(statistic));
            values.sort_unstable_by(f64::total_cmp);
            values
        };
        let (lows, medians, highs) = (ordered(|it| it[0]), ordered(|it| it[1]), ordered(|it| it[2]));
        let centre = *medians.get(medians.len() / 2)?;
        // One batch may lie within an incident, whose rows are just those to be found.
        let outermost = usize::from(medians.len() >= PILOT_BATCHES / 2);
        let distance = CANDIDATE_DISTANCE * (highs[highs.len() - 1 - outermost] - centre).max(centre - lows[outermost]);
        let mut reaches = Vec::from_iter(batches.iter().map(|batch| batch.distance_of_all_but(share_max, centre)));
        let distance = distance.max(*reaches.select_nth_unstable_by((batches.len() - 1) / 2, f64::total_cmp).1);

        let values = batches.iter().flat_map(|batch| &batch.finite);
        let squares: f64 = values.filter(|&value| (value - centre).abs() <= distance).map(|value| value * value).sum();
        let usual_square = squares / batches.iter().map(|batch| batch.rows).sum::<usize>() as f64;
        Some(ScreenedColumn { usual: Threshold { column, centre, distance }, usual_square })
    }
}

impl Threshold {
    /// Marks the values that lie beyond the threshold. An infinity and a NaN do: one such row decides a sum.
    pub(super) fn is_exceeded(&self, values: &dyn Array) -> Result<BooleanBuffer, ArrowError> {
        let marks = match values.as_any_dictionary_opt() {
            Some(dictionary) => {
                let of_entries = Vec::from_iter(&self.is_exceeded(dictionary.values())?);
                match dictionary.keys().as_primitive_opt::<UInt16Type>() {
                    // This is a pass over every row of the table, and several times as fast as taking bits.
                    Some(keys) => BooleanArray::from_unary(keys, |key| of_entries.get(usize::from(key)) == Some(&true)),
                    None => take(&BooleanArray::from(of_entries), dictionary.keys(), None)?.as_boolean().clone(),
                }
            }
            None => BooleanArray::from_unary(&floats(values)?, |value| {
                let distance = (value - self.centre).abs();
                (distance > self.distance) | distance.is_nan()
            }),
        };
        Ok(marks.nulls().map_or_else(|| marks.values().clone(), |nulls| marks.values() & nulls.inner()))
    }

    /// Whether a block's statistics show that none of its values is beyond the threshold.
    fn holds_for_block(&self, table: &Table, block: BlockId) -> Result<bool, ArrowError> {
        let statistics = table.zone_statistics(self.column);
        for bounds in [&statistics.min, &statistics.max] {
            let bound = floats(&bounds.slice(table.zones().of(block), 1))?;
            if !(bound.is_valid(0) && (bound.value(0) - self.centre).abs() <= self.distance) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Tally {
    /// Takes in the [ranks of a block's keys](super::Ranks::of_whole_keys).
    pub fn add_keys(&mut self, ranks: &[u64]) {
        self.census.add_keys(ranks);
    }

    /// Adds the tally of other rows.
    pub fn add(&mut self, other: &Tally) {
        self.rows += other.rows;
        self.census.add(&other.census);
        other.counts.iter().for_each(|(&bucket, count)| *self.counts.entry(bucket).or_default() += count);
        other.passed_over.iter().for_each(|(&column, &bucket)| self.pass_over(column, bucket));
    }

    /// The census of the rows that `thresholds` do not make extreme.
    pub fn census(&self, thresholds: &Thresholds) -> Census {
        self.census.clone().within(thresholds)
    }

    /// Whether every value of a column that lies at least this `distance` out is in a candidate.
    pub(super) fn has_all_candidates_from(&self, column: usize, distance: f64) -> bool {
        self.passed_over.get(&column).is_none_or(|&furthest| furthest < (distance.to_bits() >> BUCKET_SHIFT) as u16)
    }

    fn pass_over(&mut self, column: usize, bucket: u16) {
        let furthest = self.passed_over.entry(column).or_default();
        *furthest = bucket.max(*furthest);
    }

    /// One column's buckets, nearest first: the distances in each, and its count.
    pub(super) fn buckets(&self, column: usize) -> impl Iterator<Item = (Range<f64>, u64)> {
        let start_of = |bucket: u16| f64::from_bits(u64::from(bucket) << BUCKET_SHIFT);
        let buckets = self.counts.range((column, 0)..=(column, u16::MAX));
        buckets.map(move |(&(_, bucket), &count)| (start_of(bucket)..start_of(bucket + 1), count))
    }
}

/// One column of one of the pilot's batches.
struct PilotValues {
    rows: usize,
    finite: Vec<f64>,
    /// The low end of the usual range, the median, and the high end.
    quantiles: Option<[f64; 3]>,
}

impl PilotValues {
    fn of(values: &Float64Array) -> PilotValues {
        let mut finite = Vec::from_iter(values.iter().flatten().filter(|value| value.is_finite()));
        let (count, trimmed) = (finite.len(), finite.len() / TRIMMED_ONE_IN);
        let quantiles = (count > 0).then(|| {
            [trimmed, count / 2, count - 1 - trimmed].map(|nth| *finite.select_nth_unstable_by(nth, f64::total_cmp).1)
        });
        PilotValues { rows: values.len(), finite, quantiles }
    }

    /// The distance from `centre` that only this `share` of the rows exceed.
    fn distance_of_all_but(&self, share: f64, centre: f64) -> f64 {
        let beyond = ((share * self.rows as f64) as usize).max(PILOT_CANDIDATES_MIN);
        let mut distances = Vec::from_iter(self.finite.iter().map(|value| (value - centre).abs()));
        let nth = distances.len().checked_sub(beyond.saturating_add(1));
        nth.map_or(0.0, |nth| *distances.select_nth_unstable_by(nth, f64::total_cmp).1)
    }
}

/// These columns of some evenly spaced ones among `all` the blocks, by batch and then by column.
fn pilot_batches(table: &Table, all: &[BlockId], columns: &[usize]) -> Result<Vec<Vec<PilotValues>>, Failure> {
    let blocks = PILOT_BATCHES.min(all.len());
    let of_block = |nth: usize| {
        let block = all[(2 * nth + 1) * all.len() / (2 * blocks)];
        let batches = thinned_batches(table, block, columns, PILOT_BATCHES / blocks)?;
        let values = batches.iter().map(|columns| columns.iter().map(PilotValues::of).collect());
        Ok::<_, Failure>(Vec::from_iter(values))
    };
    // The pool ends with the pilot, because idle threads would hold on to the memory that they had used.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(blocks).build();
    let threads = threads.map_err(|error| Failure::Transient(format!("cannot start threads to sample: {error}")))?;
    let by_block = threads.install(|| (0..blocks).into_par_iter().map(of_block).collect::<Result<Vec<_>, _>>())?;
    Ok(by_block.into_iter().flatten().collect())
}

/// One batch that is spread over all of a Parquet block, whose start may be unlike its end. A text block may be a whole
/// compressed file, so it gives only its first `text_batches`.
fn thinned_batches(
    table: &Table,
    block: BlockId,
    columns: &[usize],
    text_batches: usize,
) -> Result<Vec<Vec<Float64Array>>, Failure> {
    let unreadable = |error| Failure::Permanent(format!("cannot read a column as numbers: {error}"));
    let thinned = |batch: RecordBatch, stride: usize| {
        let places = UInt32Array::from_iter_values((0..batch.num_rows() as u32).step_by(stride));
        let columns = batch.columns().iter().map(|column| floats(&take(column, &places, None)?));
        columns.collect::<Result<Vec<_>, _>>().map_err(unreadable)
    };
    let batches = table.dictionary_batches(block, columns)?;
    if table.format() != Format::Parquet {
        return batches.take(text_batches).map(|batch| thinned(batch?, 1)).collect();
    }
    let stride = (table.weight(block) as usize).div_ceil(BATCH_ROWS);
    let parts = batches.map(|batch| thinned(batch?, stride)).collect::<Result<Vec<_>, _>>()?;
    Ok(vec![(0..columns.len()).map(|column| parts.iter().flat_map(|part| &part[column]).collect()).collect()])
}

fn floats(values: &dyn Array) -> Result<Float64Array, ArrowError> {
    Ok(cast(values, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_table_has_few_more_candidates_than_it_can_take() {
        let pareto = |row: u64| (firstlight_model::mix(1, row) as f64 / u64::MAX as f64).powf(-2.0);
        let batch = |nth: u64| PilotValues::of(&(nth << 13..(nth + 1) << 13).map(pareto).collect());
        let batches = Vec::from_iter((0..PILOT_BATCHES as u64).map(batch));
        let candidates_in_a_million = |share_max| {
            let usual = ScreenedColumn::of(0, batches.iter().collect(), share_max).unwrap().usual;
            (1 << 20..2 << 20).filter(|&row| pareto(row) - usual.centre > usual.distance).count()
        };
        assert!(candidates_in_a_million(1.0) > 5000);
        assert!((700..1600).contains(&candidates_in_a_million(0.001)));
    }
}
