//! Aggregates over moving frames. Each row enters a frame once and leaves it once, so the cost is linear.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, Float64Array, Int64Array, UInt32Array, make_comparator,
};
use arrow::compute::{SortOptions, cast, sum};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, DecimalType, Float64Type, i256,
};

use super::frames::{Edge, Frame, Layout};
use crate::error::Result;

/// A total adds up this many rows at a time, counted from its partition's start, because the rounding of floats depends on
/// how they are batched.
pub(super) const ROWS_IN_AN_UPDATE: usize = 1 << 16;

/// The frames of one call, over its sorted argument.
pub(super) struct Frames<'a> {
    pub frame: Frame,
    pub layout: &'a Layout,
    pub values: &'a ArrayRef,
}

impl Frames<'_> {
    pub(super) fn counts(&self) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(self.totals(|_| 0).map(|(_, count)| count)))
    }

    pub(super) fn sums(&self) -> Result<ArrayRef> {
        if self.values.data_type().is_floating() {
            return Ok(self.of_floats(|sum, _| sum));
        }
        let values = self.decimals()?;
        let sums = || self.totals(|row| values.value(row)).map(|(sum, count)| (count > 0).then_some(sum));
        let mut all_fit = true;
        let mut narrowed = |sum: i256| {
            let narrow =
                sum.to_i128().filter(|&it| Decimal128Type::is_valid_decimal_precision(it, DECIMAL128_MAX_PRECISION));
            all_fit &= narrow.is_some();
            narrow
        };
        let narrow = Decimal128Array::from_iter(sums().map(|sum| sum.and_then(&mut narrowed)));
        Ok(match all_fit {
            true => Arc::new(narrow.with_precision_and_scale(DECIMAL128_MAX_PRECISION, values.scale())?),
            // The cast to the call's type reports the overflow.
            false => Arc::new(
                Decimal256Array::from_iter(sums())
                    .with_precision_and_scale(DECIMAL256_MAX_PRECISION, values.scale())?,
            ),
        })
    }

    pub(super) fn means(&self) -> Result<ArrayRef> {
        if self.values.data_type().is_floating() {
            return Ok(self.of_floats(|sum, count| sum / count as f64));
        }
        let values = self.decimals()?;
        let unit = 10_f64.powi(values.scale().into());
        let mean = |(sum, count)| crate::operators::exact_window::mean(sum, count, unit);
        Ok(Arc::new(Float64Array::from_iter(self.totals(|row| values.value(row)).map(mean))))
    }

    /// The row that has each frame's least or greatest value, by a monotonic queue. `wanted` is how that compares with others.
    pub(super) fn extreme_rows(&self, wanted: Ordering) -> Result<UInt32Array> {
        let compare = make_comparator(self.values, self.values, SortOptions::default())?;
        let (nulls, mut candidates, mut entered) = (self.values.logical_nulls(), VecDeque::new(), 0);
        let extreme = |frame: std::ops::Range<usize>| {
            for row in (entered..frame.end).filter(|&row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))) {
                while candidates.pop_back_if(|earlier| compare(*earlier, row) != wanted).is_some() {}
                candidates.push_back(row);
            }
            entered = frame.end;
            while candidates.pop_front_if(|row| *row < frame.start).is_some() {}
            candidates.front().map(|&row| row as u32)
        };
        Ok(self.frame.ranges(self.layout).map(extreme).collect())
    }

    fn decimals(&self) -> Result<Decimal128Array> {
        match self.values.as_primitive_opt::<Decimal128Type>() {
            Some(decimals) => Ok(decimals.clone()),
            None => Ok(cast(self.values, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0))?.as_primitive().clone()),
        }
    }

    /// The exact sum and the count of each frame's values that are not NULL.
    fn totals(&self, value: impl Fn(usize) -> i128) -> impl Iterator<Item = (i256, i64)> {
        let (nulls, mut held, mut sum, mut count) = (self.values.logical_nulls(), 0..0, i256::ZERO, 0);
        self.frame.ranges(self.layout).map(move |frame| {
            let is_valid = |row: &usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row));
            for row in (held.end..frame.end).filter(is_valid) {
                (sum, count) = (sum.wrapping_add(i256::from_i128(value(row))), count + 1);
            }
            for row in (held.start..frame.start).filter(is_valid) {
                (sum, count) = (sum.wrapping_sub(i256::from_i128(value(row))), count - 1);
            }
            held = frame;
            (sum, count)
        })
    }

    /// A function of each frame's sum and count, for frames that only grow. It adds in the same steps as DataFusion.
    fn of_floats(&self, finish: fn(f64, usize) -> f64) -> ArrayRef {
        let values = self.values.as_primitive::<Float64Type>();
        let step = if self.frame.1 == Edge::Partition { ROWS_IN_AN_UPDATE } else { values.len().max(1) };
        let (mut held, mut total, mut count) = (0..0, 0.0, 0);
        let results = self.frame.ranges(self.layout).map(|frame| {
            if frame.start != held.start {
                (held, total, count) = (frame.start..frame.start, 0.0, 0);
            }
            for first in (held.end..frame.end).step_by(step) {
                let (added, more) = match step.min(frame.end - first) {
                    1 => (values.is_valid(first).then(|| values.value(first)), usize::from(values.is_valid(first))),
                    rows => {
                        let part = values.slice(first, rows);
                        (sum(&part), rows - part.null_count())
                    }
                };
                (total, count) = (total + added.unwrap_or(0.0), count + more);
            }
            held = frame;
            (count > 0).then(|| finish(total, count))
        });
        Arc::new(Float64Array::from_iter(results))
    }
}
