//! Reads a call's value from the states of a page. This is the only place where anything is rounded.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Int64Type, i256};

use super::arrays::binary_rows;
use super::encoding::{Encoding, cast};
use super::exact::{Adder, ExactNumber, Scaled};
use super::percentile::Percentile;
use super::state::values::Lists;
use super::state::{Addend, GroupedRows, Selection, Sum, sketch};
use super::{collections, numbers};
use crate::error::Result;

/// How to compute one call's value, and its result type.
#[derive(Debug)]
pub(super) struct Evaluation {
    pub finalizer: Finalizer,
    pub output: DataType,
}

/// How a value follows from states. Each `usize` is a state's place in the layout.
#[derive(Debug)]
pub(super) enum Finalizer {
    Count(usize),
    Sum {
        count: usize,
        sum: usize,
        addend: Addend,
        mean: bool,
    },
    Extreme {
        state: usize,
        encoding: Encoding,
    },
    /// A variance is the covariance of an argument with itself.
    Covariance {
        moment: Moment,
        sample: bool,
        sqrt: bool,
    },
    /// The moments of both arguments together, and then of each with itself.
    Correlation([Moment; 3]),
    CountDistinct(usize),
    SumDistinct {
        state: usize,
        encoding: Encoding,
        addend: Addend,
        mean: bool,
    },
    ApproxDistinct(usize),
    Mode {
        state: usize,
        encoding: Encoding,
    },
    List {
        state: usize,
        encoding: Encoding,
    },
    Percentile {
        state: usize,
        /// The state with the sampled values, and the measure that counts values. Only estimates use these.
        sampled: usize,
        count: usize,
        encoding: Encoding,
        percentile: Percentile,
    },
}

/// The states that give a covariance: a count, and the sums of two arguments and of their product.
#[derive(Clone, Copy, Debug)]
pub(super) struct Moment {
    pub count: usize,
    pub x: usize,
    pub y: usize,
    pub xy: usize,
}

impl Evaluation {
    pub fn evaluate(&self, states: &[ArrayRef]) -> Result<ArrayRef> {
        let values: ArrayRef = match &self.finalizer {
            Finalizer::Count(count) => states[*count].clone(),
            Finalizer::Sum { count, sum, addend, mean } => {
                self.sum(counts(&states[*count]), &states[*sum], addend, *mean)?
            }
            Finalizer::Extreme { state, encoding } => encoding.decode(&states[*state])?,
            Finalizer::Covariance { moment, sample, sqrt } => {
                let covariance = |(&count, co_moment): (&i64, Scaled)| {
                    let degrees_of_freedom = count - i64::from(*sample);
                    let covariance = co_moment.divide(count as f64 * degrees_of_freedom as f64);
                    (degrees_of_freedom > 0).then(|| if *sqrt { covariance.sqrt() } else { covariance.to_f64() })
                };
                let groups = counts(&states[moment.count]).iter().zip(moment.evaluate(states));
                Arc::new(groups.map(covariance).collect::<Float64Array>())
            }
            Finalizer::Correlation(moments) => {
                let [xy, xx, yy] = moments.map(|moment| moment.evaluate(states));
                let correlation = |(group, &count): (usize, &i64)| {
                    (count > 0).then(|| xy[group].divide_by_geometric_mean(xx[group], yy[group]).clamp(-1.0, 1.0))
                };
                Arc::new(
                    counts(&states[moments[0].count]).iter().enumerate().map(correlation).collect::<Float64Array>(),
                )
            }
            Finalizer::CountDistinct(state) => Arc::new(Int64Array::from(Lists::new(&states[*state]).lengths())),
            Finalizer::SumDistinct { state, encoding, addend, mean } => {
                let lists = Lists::new(&states[*state]);
                self.sum(&lists.lengths(), &sum_of_lists(&lists, encoding, addend)?, addend, *mean)?
            }
            Finalizer::ApproxDistinct(state) => Arc::new(Int64Array::from_iter_values(
                binary_rows(&[&states[*state]]).into_iter().map(sketch::estimate),
            )),
            Finalizer::Mode { state, encoding } => collections::modes(&Lists::new(&states[*state]), encoding)?,
            Finalizer::List { state, encoding } => collections::lists(&Lists::new(&states[*state]), encoding)?,
            Finalizer::Percentile { state, encoding, percentile, .. } => {
                percentile.evaluate(&Lists::new(&states[*state]), encoding, &self.output)?
            }
        };
        cast(&values, &self.output)
    }

    /// The call's value over no rows.
    pub fn of_no_rows(&self) -> Result<ArrayRef> {
        match self.finalizer {
            Finalizer::Count(_) | Finalizer::CountDistinct(_) | Finalizer::ApproxDistinct(_) => {
                cast(&(Arc::new(Int64Array::from(vec![0])) as ArrayRef), &self.output)
            }
            _ => Ok(new_null_array(&self.output, 1)),
        }
    }

    fn sum(&self, counts: &[i64], sums: &ArrayRef, addend: &Addend, mean: bool) -> Result<ArrayRef> {
        let nulls = NullBuffer::new(BooleanBuffer::collect_bool(counts.len(), |group| counts[group] > 0));
        let divisor = |group: usize| if mean { counts[group].max(1) } else { 1 };
        if self.output.is_floating() {
            let values = addend.to_floats(sums, |group| divisor(group) as f64);
            return Ok(Arc::new(Float64Array::new(values.into(), Some(nulls))));
        }
        let sum = Addend::integers(sums);
        let extra_digits = i32::from(numbers::scale(&self.output)) - i32::from(addend.scale());
        if !mean && extra_digits == 0 {
            return numbers::from_integers(&nulls, sum, &self.output);
        }
        // Rescale to the output's decimal places and divide by the count in one step, so that there is one rounding.
        let power_of_ten = |digits: i32| i256::from_i128(10).checked_pow(digits.max(0) as u32);
        let (up, down) = (power_of_ten(extra_digits), power_of_ten(-extra_digits));
        let quotient =
            |group| numbers::divide_rounding(sum(group)?.checked_mul(up?)?, down?.checked_mul(divisor(group).into())?);
        numbers::from_integers(&nulls, quotient, &self.output)
    }
}

impl Moment {
    /// Each group's covariance, times the square of its count.
    fn evaluate(&self, states: &[ArrayRef]) -> Vec<Scaled> {
        let [x, y, xy] = [self.x, self.y, self.xy].map(|state| states[state].as_binary::<i32>());
        let (mut adder, mut scratch) = (Adder::new(), Vec::new());
        let co_moment = |(group, &count): (usize, &i64)| {
            let [x, y, xy] = [x, y, xy].map(|sums| ExactNumber(sums.value(group)));
            adder.co_moment(count, x, y, xy, &mut scratch)
        };
        counts(&states[self.count]).iter().enumerate().map(co_moment).collect()
    }
}

fn counts(column: &ArrayRef) -> &[i64] {
    column.as_primitive::<Int64Type>().values()
}

/// Sums each group's distinct values as if they were the rows of a chunk.
fn sum_of_lists(lists: &Lists, encoding: &Encoding, addend: &Addend) -> Result<ArrayRef> {
    let lengths = lists.lengths();
    let groups = lengths.iter().zip(0..).flat_map(|(&length, group)| std::iter::repeat_n(group, length as usize));
    let arguments = [vec![encoding.decode(&lists.values)?]];
    let sum = Sum { argument: 0, addend: addend.clone(), selection: Selection::default() };
    sum.accumulate(&GroupedRows::new(groups.collect(), lengths.clone(), &arguments, &[]))
}
