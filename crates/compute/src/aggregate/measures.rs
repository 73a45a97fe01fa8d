//! The estimator's view of an aggregation: additive measures, in total and for each observed block.
//!
//! Invariant: a row's observations are in order of block, and there is one for each observed block that held the group.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Float64Type};
use firstlight_model::{BlockId, Level};

use super::arrays::{list_field, list_of};
use crate::error::Result;

/// A quantity that adds up over rows. Decimals are in their natural units, not scaled to integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// The group's rows. This is always measure 0.
    Rows,
    /// The rows that pass a call's filter and have a value.
    Count,
    /// The sum of those values.
    Sum,
    /// The sum of their squares.
    SumOfSquares,
    /// The sum of the products of two arguments.
    SumOfProducts,
    /// The distinct values of the column by which the table is sampled. They add up over keys, though not over rows.
    Keys,
}

/// How a call's value follows from measures. Each `usize` is a place in [`measures`](super::Aggregation::measures).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field is named for its measure")]
pub enum Formula {
    /// `count`.
    Count { count: usize },
    /// `sum`, or NULL if `count` is zero.
    Sum { count: usize, sum: usize },
    /// `sum / count`.
    Mean { count: usize, sum: usize },
    /// `(squares - sum² / count) / count`, with `count - 1` as the last divisor for a `sample`.
    Variance { count: usize, sum: usize, squares: usize, sample: bool, sqrt: bool },
    /// A covariance or a correlation.
    Paired(Paired),
}

/// The measures of a call with two arguments, over the rows that have both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field is named for its measures")]
pub struct Paired {
    pub count: usize,
    pub sums: [usize; 2],
    pub products: usize,
    /// Present for a correlation.
    pub squares: Option<[usize; 2]>,
    /// Whether a covariance is divided by one less than the count.
    pub sample: bool,
}

impl Formula {
    /// Whether the value grows with the rows, as a count or a sum does.
    pub fn is_total(self) -> bool {
        matches!(self, Formula::Count { .. } | Formula::Sum { .. })
    }

    /// The value, in floating point, given each measure's total. There is none if no row counts toward it, or if it is a
    /// variance that is lost in the rounding of its sums.
    #[inline(always)]
    pub fn value(self, total: impl Fn(usize) -> f64) -> Option<f64> {
        const LEAST_RELATIVE_VARIANCE: f64 = 1e-11;
        let covariance = |count: usize, [x, y]: [usize; 2], products: usize, sample: bool| {
            // Weighted rows may add up to less than one, and Bessel's correction would then change the sign.
            let divisor = if sample && total(count) >= 2.0 { total(count) - 1.0 } else { total(count) };
            let deviations = total(products) - total(x) * total(y) / total(count);
            let size = if x == y { deviations } else { deviations.abs() };
            (size > LEAST_RELATIVE_VARIANCE * total(products).abs()).then(|| deviations / divisor)
        };
        match self {
            Formula::Count { count } => Some(total(count)).filter(|&rows| rows > 0.0),
            Formula::Sum { count, sum } => (total(count) > 0.0).then(|| total(sum)),
            Formula::Mean { count, sum } => (total(count) > 0.0).then(|| total(sum) / total(count)),
            Formula::Variance { count, sum, squares, sample, sqrt } => {
                let variance = covariance(count, [sum; 2], squares, sample);
                if sqrt { variance.map(f64::sqrt) } else { variance }
            }
            Formula::Paired(Paired { count, sums, products, squares, sample }) => {
                let deviation = |side: usize| match squares {
                    Some(squares) => covariance(count, [sums[side]; 2], squares[side], sample).map(f64::sqrt),
                    None => Some(1.0),
                };
                Some(covariance(count, sums, products, sample)? / deviation(0)? / deviation(1)?)
            }
        }
    }
}

/// What a chunk's page records for the estimator, beside its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Observe {
    /// Each group's totals, as those of the block, or other sampling unit, that has this number.
    Block(BlockId),
    /// Each group's totals and moments, as part of those of this level of the table's sample.
    Level(Level),
}

/// What one block added to one group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Observation<'a> {
    /// The block that was observed.
    pub block: BlockId,
    /// Every measure of the group's rows in that block.
    pub measures: &'a [f64],
}

/// A view of a page's observations. Each is stored as its block's number followed by its measures.
#[derive(Clone, Copy, Debug)]
pub struct Observations<'a> {
    pub(super) offsets: &'a [i32],
    pub(super) numbers: &'a [f64],
    width: usize,
}

impl<'a> Observations<'a> {
    pub(super) fn new(column: &'a ArrayRef, measures: usize) -> Self {
        let list: &ListArray = column.as_list();
        let numbers = list.values().as_primitive::<Float64Type>().values();
        Observations { offsets: list.value_offsets(), numbers, width: 1 + measures }
    }

    /// A copy of the column with only the observations of the blocks that are `wanted`.
    pub(super) fn only(&self, wanted: impl Fn(BlockId) -> bool) -> Result<ArrayRef> {
        let (mut numbers, mut ends) = (Vec::new(), Vec::new());
        for row in 0..self.offsets.len() - 1 {
            for Observation { block, measures } in self.of(row).filter(|observation| wanted(observation.block)) {
                numbers.push(f64::from(block));
                numbers.extend_from_slice(measures);
            }
            ends.push(numbers.len());
        }
        list_of(&ends, Arc::new(Float64Array::from(numbers)))
    }

    /// The observations of one row of the page, in order of block.
    #[inline]
    pub fn of(&self, row: usize) -> impl ExactSizeIterator<Item = Observation<'a>> + Clone + use<'a> {
        self.numbers[self.offsets[row] as usize..self.offsets[row + 1] as usize]
            .chunks_exact(self.width)
            .map(|entry| Observation { block: entry[0] as BlockId, measures: &entry[1..] })
    }
}

pub(super) fn observations_type() -> DataType {
    DataType::List(list_field(DataType::Float64))
}

/// The column for a chunk that is not observed.
pub(super) fn unobserved(groups: usize) -> ArrayRef {
    let nothing = Arc::new(Float64Array::from(Vec::<f64>::new()));
    Arc::new(ListArray::new(list_field(DataType::Float64), OffsetBuffer::new_zeroed(groups), nothing, None))
}

/// The column for an observed chunk, whose groups have these `sizes`. Every group with rows gets each of the
/// `observations`, given as `(number, amounts)` in rising order of number, with the amounts by measure and then by group.
pub(super) fn observe(observations: &[(BlockId, Vec<Vec<f64>>)], sizes: &[i64]) -> Result<ArrayRef> {
    let width: usize = observations.iter().map(|(_, amounts)| 1 + amounts.len()).sum();
    let mut numbers = Vec::with_capacity(sizes.iter().filter(|&&size| size > 0).count() * width);
    let mut ends = Vec::with_capacity(sizes.len());
    for (group, &size) in sizes.iter().enumerate() {
        for (number, amounts) in observations.iter().filter(|_| size > 0) {
            numbers.push(f64::from(*number));
            numbers.extend(amounts.iter().map(|measure| measure[group]));
        }
        ends.push(numbers.len());
    }
    list_of(&ends, Arc::new(Float64Array::from(numbers)))
}
