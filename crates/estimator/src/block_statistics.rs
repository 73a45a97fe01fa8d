//! Block statistics: what the table's index says about a query's expressions in blocks that have not been read.
//!
//! An expression of one column is *probed* by evaluating it at points between that column's minimum and maximum in a
//! block. The results shape the sample design and widen intervals. They never enter an exact answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Int64Type};
use firstlight_compute::Result;
use firstlight_model::{BlockId, BlockSet, Zones};

use super::floats::failure;

/// The block statistics that bear on one query.
#[derive(Default)]
pub struct BlockStatistics {
    /// Those of the query's keys and filters that depend on a single column.
    pub expressions: Vec<ExpressionBounds>,
    /// The bounds of each call's arguments, by the call's position and then the argument's. Without them, only a count
    /// gets an interval.
    pub arguments: BTreeMap<(usize, usize), ArgumentBounds>,
    /// How many rows can reach the aggregate.
    pub rows: RowBounds,
    /// The stretches of blocks within which all bounds are the same.
    pub zones: Zones,
    /// The table's blocks that are wholly in its kept sample, and so are not among a scan's own.
    pub wholly_sampled: BlockSet,
    /// A quicker way to the weight of a range of blocks than adding up theirs.
    pub range_weight: Option<Box<dyn Fn(Range<BlockId>) -> u64 + Send + Sync>>,
}

/// A set of blocks, split into pieces that each lie in one zone. A piece's first block stands for all of it.
pub(super) struct ZonePieces {
    pub(super) first_blocks: Vec<BlockId>,
    /// Each piece's count of blocks, and its weight.
    pub(super) sizes: Vec<(u32, u64)>,
}

impl ZonePieces {
    /// The size of the piece that starts with this block.
    pub(super) fn size_of(&self, first_block: BlockId) -> (u32, u64) {
        self.sizes[self.first_blocks.partition_point(|&other| other < first_block)]
    }
}

/// Gives a range that holds every value which a call's argument has in one of the table's blocks.
pub type ArgumentBounds = Arc<dyn Fn(BlockId) -> ValueRange + Send + Sync>;

/// The range of each argument over many blocks, keyed as [`BlockStatistics::arguments`] is.
pub(super) type ArgumentRanges = BTreeMap<(usize, usize), ValueRange>;

/// A closed range of numbers. An end that is not known is infinite, and neither is ever NaN.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ValueRange {
    /// No value is less.
    pub low: f64,
    /// No value is greater.
    pub high: f64,
}

impl ValueRange {
    /// The range of a value of which nothing is known.
    pub const ANY: ValueRange = ValueRange { low: f64::NEG_INFINITY, high: f64::INFINITY };
    /// The range of a value that is always NULL.
    pub const EMPTY: ValueRange = ValueRange { low: f64::INFINITY, high: f64::NEG_INFINITY };

    /// The least range that holds all of `values`.
    pub fn of(values: impl IntoIterator<Item = f64>) -> ValueRange {
        let point = |value: f64| if value.is_nan() { ValueRange::ANY } else { ValueRange { low: value, high: value } };
        values.into_iter().map(point).fold(ValueRange::EMPTY, ValueRange::hull)
    }

    /// The least range that holds both.
    pub fn hull(self, other: ValueRange) -> ValueRange {
        ValueRange { low: self.low.min(other.low), high: self.high.max(other.high) }
    }

    /// The values that are in both.
    pub fn within(self, other: ValueRange) -> ValueRange {
        let both = ValueRange { low: self.low.max(other.low), high: self.high.min(other.high) };
        if both.is_empty() { ValueRange::EMPTY } else { both }
    }

    /// Whether it holds no value.
    pub fn is_empty(self) -> bool {
        self.low > self.high
    }

    /// The greatest size of any value, of either sign.
    pub fn greatest_size(self) -> f64 {
        self.high.max(-self.low).max(0.0)
    }
}

/// Bounds on how many rows reach the aggregate from a part of the table.
#[derive(Clone, Copy, Debug)]
pub struct RowBounds {
    /// The most rows in a unit of a block's weight: one for Parquet, and less for text, which is weighed in bytes.
    pub rows_per_weight: f64,
    /// The most rows that joins can make of one. It is infinite if that is not known.
    pub copies: f64,
    /// Whether each of the table's rows reaches the aggregate, and only once.
    pub keeps_every_row: bool,
}

impl Default for RowBounds {
    fn default() -> RowBounds {
        RowBounds { rows_per_weight: 1.0, copies: 1.0, keeps_every_row: false }
    }
}

/// An expression of one column of the sampled table, and that column's bounds in every block.
pub struct ExpressionBounds {
    /// What the query uses the expression for.
    pub role: Role,
    /// Whether the expression is the column itself, so that the bounds are its own.
    pub is_column: bool,
    /// The column's lower bound in each zone of the table, or NULL if it is unknown.
    pub min: ArrayRef,
    /// The column's upper bound in each zone, or NULL.
    pub max: ArrayRef,
    /// The share of each zone's rows in which the column is NULL, or NULL if that is unknown. Absent if it has no NULL.
    pub null_shares: Option<Float64Array>,
    /// Which zone each block is in.
    pub zones: Zones,
    /// Evaluates the expression on values of the column.
    #[expect(clippy::type_complexity, reason = "an alias would only hide the signature")]
    pub evaluate: Box<dyn Fn(&ArrayRef) -> Result<ArrayRef> + Send + Sync>,
}

/// What a query uses an expression for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The grouping key at this position.
    Key(usize),
    /// A predicate: only rows for which it is true are aggregated.
    Filter,
}

impl BlockStatistics {
    pub(super) fn pieces(&self, blocks: &BlockSet, weight: &dyn Fn(BlockId) -> u64) -> ZonePieces {
        let weigh = |piece: Range<BlockId>| match &self.range_weight {
            Some(range_weight) if piece.len() > 1 => range_weight(piece),
            _ => piece.map(weight).sum(),
        };
        let (first_blocks, sizes) = self.zones.split(blocks).map(|it| (it.start, (it.len() as u32, weigh(it)))).unzip();
        ZonePieces { first_blocks, sizes }
    }

    /// The range of each call's argument over all of `blocks`.
    pub(super) fn ranges_in(&self, blocks: &BlockSet) -> ArgumentRanges {
        let range = |bounds: &ArgumentBounds| {
            self.zones.split(blocks).map(|it| bounds(it.start)).fold(ValueRange::EMPTY, ValueRange::hull)
        };
        self.arguments.iter().map(|(&call, bounds)| (call, range(bounds))).collect()
    }
}

impl ExpressionBounds {
    /// Evaluates the expression at each of `fractions` of the way from a block's lower bound to its upper one, block by
    /// block. Only times and signed integers are interpolated; for other types the nearer bound is taken.
    pub(super) fn probe(&self, blocks: &[BlockId], fractions: &[f64]) -> Result<ArrayRef> {
        self.probe_between(blocks, blocks, fractions)
    }

    /// Like [`probe`](Self::probe), over each range of `length` blocks, from its least lower bound to its greatest
    /// upper one. Unless `length` is one, the column must be a time.
    pub(super) fn probe_ranges(&self, blocks: &[BlockId], length: usize, fractions: &[f64]) -> Result<ArrayRef> {
        if length == 1 {
            return self.probe(blocks, fractions);
        }
        let (min, max) = (integers(&self.min)?, integers(&self.max)?);
        let ranges = || blocks.chunks(length).map(|range| range.iter().copied());
        let earliest = ranges().filter_map(|range| range.min_by_key(|&block| min.value(self.zones.of(block))));
        let latest = ranges().filter_map(|range| range.max_by_key(|&block| max.value(self.zones.of(block))));
        self.probe_between(&Vec::from_iter(earliest), &Vec::from_iter(latest), fractions)
    }

    /// For a time column, a function that gives the time that is probed at some fraction of the way through a block.
    pub(super) fn times(&self) -> Result<impl Fn(BlockId, f64) -> i64> {
        let (min, max) = (integers(&self.min)?, integers(&self.max)?);
        Ok(move |block, at| between(min.value(self.zones.of(block)), max.value(self.zones.of(block)), at))
    }

    /// Whether the two expressions' columns have the same statistics, as they do if they are one.
    pub(super) fn has_column_of(&self, other: &ExpressionBounds) -> bool {
        std::ptr::eq(self, other)
            || (&self.min, &self.max, &self.null_shares) == (&other.min, &other.max, &other.null_shares)
    }

    fn probe_between(&self, from: &[BlockId], to: &[BlockId], fractions: &[f64]) -> Result<ArrayRef> {
        let repeated = |bounds: &ArrayRef, blocks: &[BlockId]| {
            let places =
                blocks.iter().flat_map(|&block| std::iter::repeat_n(self.zones.of(block) as u32, fractions.len()));
            take(bounds, &UInt32Array::from_iter_values(places), None).map_err(failure)
        };
        let (min, max) = (repeated(&self.min, from)?, repeated(&self.max, to)?);
        let fractions = fractions.iter().cycle().take(min.len());

        let data_type = self.min.data_type();
        if !(self.is_time() || data_type.is_signed_integer()) {
            let is_nearer_max: BooleanArray = fractions.map(|&fraction| Some(fraction > 0.5)).collect();
            return (self.evaluate)(&zip(&is_nearer_max, &max, &min).map_err(failure)?);
        }
        let (min, max) = (integers(&min)?, integers(&max)?);
        let values =
            min.values().iter().zip(max.values()).zip(fractions).map(|((&min, &max), &at)| between(min, max, at));
        let values: ArrayRef = Arc::new(Int64Array::new(values.collect(), NullBuffer::union(min.nulls(), max.nulls())));
        (self.evaluate)(&cast(&values, data_type).map_err(failure)?)
    }

    /// Whether the column is a time, so that rows can be expected to lie about evenly between a block's bounds.
    pub(super) fn is_time(&self) -> bool {
        matches!(self.min.data_type(), DataType::Timestamp(..) | DataType::Date32 | DataType::Date64)
    }
}

/// The value at this `fraction` of the way from `min` to `max`. A double cannot hold every span, so the end is kept apart.
fn between(min: i64, max: i64, fraction: f64) -> i64 {
    if fraction < 1.0 { min.saturating_add((max.saturating_sub(min) as f64 * fraction).round() as i64) } else { max }
}

fn integers(bounds: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(bounds, &DataType::Int64).map_err(failure)?.as_primitive::<Int64Type>().clone())
}
