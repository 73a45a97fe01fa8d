//! Means and percentiles over a window, with the values that `GROUP BY` would give for the frame's rows.
//!
//! DataFusion's percentiles cut the weight of the interpolation to six digits. A mean that is summed in floats makes
//! `x > avg(x) OVER ()` true or false of equal decimals by chance.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Float64Type, i256};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, exec_err, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use firstlight_compute::aggregate::Percentile;

use super::ranked_values::RankedValues;

/// A frame with more values than this is kept in order, if it moves.
const UNORDERED_VALUES_MAX: usize = 128;

/// Our implementation of the aggregate `name`, if it needs one, and the argument type that it takes.
pub(super) fn implementation(name: &str, argument: &DataType, distinct: bool) -> Option<(Arc<AggregateUDF>, DataType)> {
    const ANY_INTEGER: DataType = DataType::Decimal128(20, 0);
    let (name, wanted) = match (name, argument) {
        ("avg", DataType::Decimal128(..)) if !distinct => ("avg", argument.clone()),
        ("avg", _) if argument.is_integer() && !distinct => ("avg", ANY_INTEGER),
        ("median" | "percentile_cont", DataType::Decimal128(..) | DataType::Decimal256(..)) => {
            ("percentile_cont", argument.clone())
        }
        ("median" | "percentile_cont", _) if argument.is_numeric() => ("percentile_cont", DataType::Float64),
        _ => return None,
    };
    Some((Arc::new(Exact { name, signature: Signature::variadic_any(Volatility::Immutable) }.into()), wanted))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exact {
    name: &'static str,
    signature: Signature,
}

impl AggregateUDFImpl for Exact {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(if self.name == "avg" { DataType::Float64 } else { arguments[0].clone() })
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(match (self.name, call.expr_fields[0].data_type()) {
            ("avg", DataType::Decimal128(_, scale)) => {
                Box::new(Mean { sum: i256::ZERO, count: 0, unit: 10_f64.powi((*scale).into()) })
            }
            (_, DataType::Decimal128(..)) => Box::new(Values::<Decimal128Type>::new(&call)),
            (_, DataType::Decimal256(..)) => Box::new(Values::<Decimal256Type>::new(&call)),
            _ => Box::new(Values::<Float64Type>::new(&call)),
        })
    }
}

/// The mean of decimals. No number of rows can overflow the sum.
#[derive(Debug)]
struct Mean {
    sum: i256,
    count: i64,
    /// Ten to the power of the decimals' scale.
    unit: f64,
}

/// The mean of `count` decimals, of which `unit` make 1.
pub(super) fn mean(sum: i256, count: i64, unit: f64) -> Option<f64> {
    let (low, high) = sum.to_parts();
    let sum = sum.to_i128().map_or_else(|| high as f64 * 2_f64.powi(128) + low as f64, |sum| sum as f64);
    (count > 0).then(|| sum / (unit * count as f64))
}

impl Accumulator for Mean {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<Decimal128Type>().iter().flatten() {
            (self.sum, self.count) = (self.sum + i256::from_i128(value), self.count + 1);
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<Decimal128Type>().iter().flatten() {
            (self.sum, self.count) = (self.sum - i256::from_i128(value), self.count - 1);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(mean(self.sum, self.count, self.unit)))
    }

    fn size(&self) -> usize {
        size_of_val(self)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never sent elsewhere")
    }

    fn merge_batch(&mut self, _states: &[ArrayRef]) -> Result<()> {
        internal_err!("frames are never merged")
    }
}

/// A frame's values that are not NULL, oldest first, from which a percentile is picked.
#[derive(Debug)]
struct Values<T: ArrowPrimitiveType> {
    values: VecDeque<T::Native>,
    /// The same values, once a long frame has been evaluated twice.
    ranked: Option<RankedValues<T::Native>>,
    was_evaluated: bool,
    data_type: DataType,
    distinct: bool,
    /// The second argument, once a row has shown it. `median` has none.
    fraction: Option<f64>,
}

impl<T: ArrowPrimitiveType> Values<T> {
    fn new(call: &AccumulatorArgs) -> Values<T> {
        let data_type = call.return_type().clone();
        let distinct = call.is_distinct;
        Values { values: VecDeque::new(), ranked: None, was_evaluated: false, data_type, distinct, fraction: None }
    }

    /// The two values that the percentile lies between, and its weight. There must be some value.
    fn neighbours(&mut self, percentile: Percentile) -> ([T::Native; 2], i128) {
        if std::mem::replace(&mut self.was_evaluated, true) && self.values.len() > UNORDERED_VALUES_MAX {
            self.ranked.get_or_insert_with(|| RankedValues::new(self.values.iter().copied(), self.distinct));
        }
        if let Some(ranked) = &mut self.ranked {
            let (ranks, weight) = percentile.place(ranked.len() as i64, &self.data_type);
            return (ranks.map(|rank| ranked.at(rank as usize)), weight);
        }
        let mut values = Vec::from(self.values.clone());
        if self.distinct {
            values.sort_unstable_by(|a, b| a.compare(*b));
            values.dedup_by(|a, b| a.is_eq(*b));
        }
        let (ranks, weight) = percentile.place(values.len() as i64, &self.data_type);
        (ranks.map(|rank| *values.select_nth_unstable_by(rank as usize, |a, b| a.compare(*b)).1), weight)
    }
}

impl<T: ArrowPrimitiveType + Debug> Accumulator for Values<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for fraction in values[1..].iter().flat_map(|fractions| fractions.as_primitive::<Float64Type>()) {
            if fraction.is_none_or(|fraction| fraction != *self.fraction.get_or_insert(fraction)) {
                return exec_err!("A percentile's fraction must be a constant from 0 to 1");
            }
        }
        for value in values[0].as_primitive::<T>().iter().flatten() {
            self.values.push_back(value);
            self.ranked.iter_mut().for_each(|ranked| ranked.push(value));
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in self.values.drain(..values[0].len() - values[0].null_count()) {
            self.ranked.iter_mut().for_each(|ranked| ranked.remove_oldest(value));
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let failed = |failure| exec_datafusion_err!("{failure}");
        let percentile = Percentile::new(self.fraction.unwrap_or(0.5), true, false).map_err(failed)?;
        if self.values.is_empty() {
            return ScalarValue::try_from(&self.data_type);
        }
        let (neighbours, weight) = self.neighbours(percentile);
        let [from, to] = neighbours.map(|it| ScalarValue::new_primitive::<T>(Some(it), &self.data_type)?.to_array());
        ScalarValue::try_from_array(&percentile.between(&from?, &to?, &[weight], &self.data_type).map_err(failed)?, 0)
    }

    fn size(&self) -> usize {
        size_of_val(self)
            + self.values.capacity() * size_of::<T::Native>()
            + self.ranked.as_ref().map_or(0, RankedValues::bytes)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never sent elsewhere")
    }

    fn merge_batch(&mut self, _states: &[ArrayRef]) -> Result<()> {
        internal_err!("frames are never merged")
    }
}
