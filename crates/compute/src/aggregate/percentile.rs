//! Exact percentiles, from each group's sorted values and their counts. They round as DuckDB's do.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Float64Type, i256};
use firstlight_model::Failure;

use super::encoding::{Encoding, cast, widen};
use super::error::failure;
use super::exact::canonical_nan;
use super::numbers;
use super::state::values::Lists;
use crate::error::Result;

/// Fractions are held in decimal, as they were written: in binary, 0.07 of 100 values is a little over 7.
const FRACTION_SCALE: i128 = 1_000_000_000_000_000;

/// Which percentile is wanted, and of what type of value.
#[derive(Clone, Copy, Debug)]
pub struct Percentile {
    /// The fraction, in units of one over [`FRACTION_SCALE`].
    fraction: i128,
    interpolate: bool,
    descending: bool,
}

/// The stored values between which each group's percentile lies.
struct Neighbours {
    from: ArrayRef,
    to: ArrayRef,
    /// How far each percentile is from `from` to `to`, in units of one over [`FRACTION_SCALE`].
    weights: Vec<i128>,
}

impl Percentile {
    /// Fails unless `fraction` is from 0 to 1. The arguments are those of
    /// [`Function::Percentile`](super::Function::Percentile).
    pub fn new(fraction: f64, interpolate: bool, descending: bool) -> Result<Percentile> {
        if !(0.0..=1.0).contains(&fraction) {
            return Err(Failure::Permanent(format!("a percentile must be from 0 to 1, but this one is {fraction}")));
        }
        Ok(Percentile { fraction: (fraction * FRACTION_SCALE as f64).round() as i128, interpolate, descending })
    }

    pub(super) fn evaluate(&self, lists: &Lists, encoding: &Encoding, output: &DataType) -> Result<ArrayRef> {
        let Neighbours { from, to, weights } = self.neighbours(lists, output)?;
        self.between(&encoding.decode(&from)?, &encoding.decode(&to)?, &weights, output)
    }

    /// The ascending ranks of the two values, out of `total`, that the percentile lies between, and its weight for
    /// [`Self::between`].
    pub fn place(&self, total: i64, output: &DataType) -> ([i64; 2], i128) {
        let total = i128::from(total);
        let (rank, weight) = if self.interpolates(output) {
            ((total - 1) * self.fraction / FRACTION_SCALE, (total - 1) * self.fraction % FRACTION_SCALE)
        } else {
            ((total * self.fraction - 1).max(0) / FRACTION_SCALE, 0)
        };
        let ranks = [rank, rank + i128::from(weight > 0)];
        (ranks.map(|rank| if self.descending { total - 1 - rank } else { rank } as i64), weight)
    }

    /// Each group's percentile, given its values at those ranks.
    pub fn between(&self, from: &ArrayRef, to: &ArrayRef, weights: &[i128], output: &DataType) -> Result<ArrayRef> {
        let from = cast(from, output)?;
        if !self.interpolates(output) {
            return Ok(from);
        }
        let to = cast(to, output)?;
        if output.is_floating() {
            between_floats(&from, &to, weights)
        } else if output.is_decimal() {
            between_decimals(&from, &to, weights)
        } else {
            between_words(&from, &to, weights)
        }
    }

    /// The share of the values, in ascending order, that lie below the percentile.
    pub(super) fn share_below(&self) -> f64 {
        let share = self.fraction as f64 / FRACTION_SCALE as f64;
        if self.descending { 1.0 - share } else { share }
    }

    fn interpolates(&self, output: &DataType) -> bool {
        self.interpolate && (output.is_numeric() || output.is_temporal() && !matches!(output, DataType::Interval(_)))
    }

    fn neighbours(&self, lists: &Lists, output: &DataType) -> Result<Neighbours> {
        let counts = lists.counts.as_ref().map_or(&[][..], |counts| counts.values());
        let mut from = Vec::new();
        let mut to = Vec::new();
        let mut weights = Vec::new();
        for span in lists.offsets.windows(2) {
            let counts = &counts[span[0]..span[1]];
            let (ranks, weight) = self.place(counts.iter().sum(), output);
            let entry = |mut left: i64| {
                let found = counts.iter().position(|count| {
                    left -= count;
                    left < 0
                });
                found.map(|entry| (span[0] + entry) as u32)
            };
            from.push(entry(ranks[0]));
            to.push(entry(ranks[1]));
            weights.push(weight);
        }
        let values =
            |entries: Vec<Option<u32>>| take(&lists.values, &UInt32Array::from(entries), None).map_err(failure);
        Ok(Neighbours { from: values(from)?, to: values(to)?, weights })
    }
}

fn between_floats(from: &ArrayRef, to: &ArrayRef, weights: &[i128]) -> Result<ArrayRef> {
    let (from, to) = (cast(from, &DataType::Float64)?, cast(to, &DataType::Float64)?);
    let pairs = from.as_primitive::<Float64Type>().iter().zip(to.as_primitive::<Float64Type>());
    let between = |((from, to), &weight): ((Option<f64>, Option<f64>), &i128)| {
        let (from, to, share) = (from?, to?, weight as f64 / FRACTION_SCALE as f64);
        Some(if from == to { from } else { canonical_nan(from * (1.0 - share) + to * share) })
    };
    Ok(Arc::new(pairs.zip(weights).map(between).collect::<Float64Array>()))
}

/// Interpolates decimals, dropping the digits past the type's scale.
fn between_decimals(from: &ArrayRef, to: &ArrayRef, weights: &[i128]) -> Result<ArrayRef> {
    let output = from.data_type();
    let widest = DataType::Decimal256(DECIMAL256_MAX_PRECISION, numbers::scale(output));
    let (from, to) = (cast(from, &widest)?, cast(to, &widest)?);
    let (from, to) = (from.as_primitive::<Decimal256Type>(), to.as_primitive::<Decimal256Type>());
    let nulls = from.nulls().cloned().unwrap_or_else(|| NullBuffer::new_valid(from.len()));
    let between = |row| {
        interpolate_scaled(from.value(row), to.value(row), weights[row])?.checked_div(i256::from_i128(FRACTION_SCALE))
    };
    numbers::from_integers(&nulls, between, output)
}

/// Interpolates integers and times, rounding to the nearest.
fn between_words(from: &ArrayRef, to: &ArrayRef, weights: &[i128]) -> Result<ArrayRef> {
    let encoding = Encoding::of(from.data_type())?;
    let (from_words, to_words) = (widen(&encoding.encode(from)?), widen(&encoding.encode(to)?));
    let between = |row: usize| {
        let scaled = interpolate_scaled(from_words[row].into(), to_words[row].into(), weights[row])
            .filter(|_| from.is_valid(row))?;
        numbers::divide_rounding(scaled, i256::from_i128(FRACTION_SCALE)).map(|word| word.as_i128() as i64)
    };
    let words: ArrayRef = Arc::new((0..from.len()).map(between).collect::<Int64Array>());
    encoding.decode(&cast(&words, &encoding.stored_type())?)
}

/// The point between two numbers, times [`FRACTION_SCALE`].
fn interpolate_scaled(from: i256, to: i256, weight: i128) -> Option<i256> {
    from.checked_mul(i256::from_i128(FRACTION_SCALE - weight))?.checked_add(to.checked_mul(i256::from_i128(weight))?)
}
