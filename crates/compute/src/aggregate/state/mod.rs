//! The kinds of state that a group can keep. Each is one column of a page.
//!
//! Invariant, for every kind: merging the columns made from two sets of rows gives the very column that would have been
//! made from all those rows at once.

mod count;
mod extreme;
mod limbs;
mod pairs;
mod rows;
pub(super) mod sampled_values;
mod short_sums;
pub(super) mod sketch;
mod sum;
mod terms;
mod union;
pub(super) mod values;
mod word_sums;

use std::borrow::Cow;

use arrow::array::{ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::kernels::numeric::neg;
use arrow::datatypes::{DataType, Int64Type};

pub(super) use self::rows::{GroupedRows, Selection};
pub(super) use self::sum::{Addend, Sum};
use super::alignment::Alignment;
use super::column::{Column, for_each_null};
use super::encoding::Encoding;
use super::error::failure;
use crate::error::Result;

/// One column of state. Calls that need equal states share one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// How many rows were selected.
    Count(Selection),
    /// The exact sum over the selected rows.
    Sum(Sum),
    /// The least or greatest value.
    Extreme { input: ComparedArgument, greatest: bool },
    /// The distinct values in order, each with how often it occurred if `counted`.
    Values { input: ComparedArgument, counted: bool },
    /// Those of the counted values in state `all` that came from the table's sample, with their levels.
    SampledValues { all: usize, encoding: Encoding },
    /// Those of the keys in state `all` that a retired row has had, or a row that was read whole.
    RetiredKeys { all: usize, encoding: Encoding },
    /// A HyperLogLog sketch of the distinct values.
    Sketch(ComparedArgument),
}

/// An argument whose values are compared rather than added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ComparedArgument {
    pub argument: usize,
    pub encoding: Encoding,
    pub selection: Selection,
}

/// What the rows add to a measure, as doubles.
pub(super) struct Addends<'a> {
    /// Each row's group, or the discard group.
    pub routes: Cow<'a, [u32]>,
    /// With `codes`, a dictionary. Without, a value for each row.
    pub values: ScalarBuffer<f64>,
    pub codes: Option<ScalarBuffer<u16>>,
}

impl ComparedArgument {
    /// The batches in their stored form, if they are text or bytes with no dictionary. Those seldom repeat, so numbering
    /// them would cost more than it saved.
    fn plain_strings(&self, rows: &GroupedRows) -> Result<Option<Vec<ArrayRef>>> {
        let batches = rows.batches(self.argument);
        let are_plain = batches.iter().all(|batch| matches!(batch.data_type(), DataType::Utf8 | DataType::Binary));
        are_plain.then(|| batches.iter().map(|batch| self.encoding.encode(batch)).collect()).transpose()
    }

    fn column(&self, rows: &GroupedRows) -> Result<Column> {
        Column::new(&self.encoding, rows.batches(self.argument))
    }
}

impl State {
    /// Whether this state counts every row that adds to `other`.
    pub fn counts_all_rows_of(&self, other: &State) -> bool {
        let (State::Count(own), State::Count(its) | State::Sum(Sum { selection: its, .. })) = (self, other) else {
            return false;
        };
        own.filter.is_none_or(|filter| its.filter == Some(filter))
            && own.arguments.iter().all(|argument| its.arguments.contains(argument))
    }

    /// What each row adds to this count or sum, as a double. It is NaN where the argument has no such form.
    pub fn amounts(&self, rows: &GroupedRows) -> Vec<f64> {
        let count = rows.count();
        let doubles = |argument: usize| rows.doubles(argument).unwrap_or_else(|_| vec![f64::NAN; count]);
        let (mut amounts, selection) = match self {
            State::Count(selection) => (vec![1.0; count], selection),
            State::Sum(Sum { argument, addend: Addend::Product(other), selection }) => {
                (doubles(*argument).into_iter().zip(doubles(*other)).map(|(a, b)| a * b).collect(), selection)
            }
            State::Sum(Sum { argument, selection, .. }) => (doubles(*argument), selection),
            _ => return vec![f64::NAN; count],
        };
        for_each_null(rows.mask(selection).as_ref(), |row| amounts[row] = 0.0);
        amounts
    }

    /// Like [`State::amounts`], without a copy for each row where that can be helped.
    pub fn addends<'a>(&self, rows: &'a GroupedRows) -> Addends<'a> {
        if let State::Sum(Sum { argument, addend, selection }) = self
            && !matches!(addend, Addend::Product(_))
            && let Ok((values, codes)) = rows.encoded_doubles(*argument)
        {
            return Addends { routes: rows.route(selection), values, codes };
        }
        Addends { routes: rows.route(&Selection::default()), values: self.amounts(rows).into(), codes: None }
    }

    /// Whether this is the sum behind a rate, as far as its argument's dictionary shows.
    pub fn adds_only_zero_or_one(&self, rows: &GroupedRows) -> bool {
        // With more decimals, the total as a double need not be the count of ones.
        const SCALE_MAX: i8 = 6;
        let State::Sum(Sum { argument, addend, .. }) = self else { return false };
        !matches!(addend, Addend::Product(_)) && addend.scale() <= SCALE_MAX && rows.is_zero_or_one(*argument)
    }

    /// Whether retired rows add to this state. Only the estimator reads such a one.
    pub fn holds_retired_values(&self) -> bool {
        matches!(self, State::SampledValues { .. } | State::RetiredKeys { .. })
    }

    pub fn stored_type(&self) -> DataType {
        match self {
            State::Count(_) => DataType::Int64,
            State::Sum(sum) => sum.stored_type(),
            State::Extreme { input, .. } => input.encoding.stored_type(),
            State::Values { input, counted } => values::stored_type(input.encoding.stored_type(), *counted),
            State::SampledValues { encoding, .. } => sampled_values::stored_type(encoding.stored_type()),
            State::RetiredKeys { encoding, .. } => values::stored_type(encoding.stored_type(), false),
            State::Sketch(_) => DataType::Binary,
        }
    }

    /// About how many bytes [`State::accumulate`] allocates for each row.
    pub fn scratch_bytes(&self) -> usize {
        match self {
            State::Count(_) | State::SampledValues { .. } | State::RetiredKeys { .. } => 0,
            State::Sum(_) | State::Extreme { .. } => 8,
            State::Sketch(_) => 24,
            State::Values { .. } => 32,
        }
    }

    /// The column for so many `groups` that have no rows, which changes nothing that it is merged with.
    pub fn of_no_rows(&self, groups: usize) -> Result<ArrayRef> {
        let nulls = ArrayData::new_null(&self.stored_type(), groups);
        match self {
            State::Extreme { .. } => Ok(make_array(nulls)),
            // Under the NULLs are zeros, empty lists and empty strings.
            _ => nulls.into_builder().nulls(None).build().map(make_array).map_err(failure),
        }
    }

    /// Makes the column for one chunk.
    pub fn accumulate(&self, rows: &GroupedRows) -> Result<ArrayRef> {
        match self {
            State::Count(selection) => Ok(count::accumulate(selection, rows)),
            State::Sum(sum) => sum.accumulate(rows),
            State::Extreme { input, greatest } => extreme::accumulate(input, *greatest, rows),
            State::Values { input, counted } => values::accumulate(input, *counted, rows),
            State::SampledValues { encoding, .. } => sampled_values::none(encoding.stored_type(), rows.groups),
            State::RetiredKeys { .. } => self.of_no_rows(rows.groups),
            State::Sketch(input) => sketch::accumulate(input, rows),
        }
    }

    /// Each group's total, if this is the state behind a measure.
    pub fn totals(&self, column: &ArrayRef) -> Vec<f64> {
        let floats = |counts: &[i64]| counts.iter().map(|&count| count as f64).collect();
        match self {
            State::Sum(sum) => sum.addend.to_floats(column, |_| 1.0),
            State::Values { .. } => floats(&values::Lists::new(column).lengths()),
            _ => floats(column.as_primitive::<Int64Type>().values()),
        }
    }

    /// The column that takes this one's rows out of any that it is merged with, if there is one.
    pub fn negated(&self, column: &ArrayRef) -> Option<ArrayRef> {
        match self {
            State::Sum(_) if *column.data_type() == DataType::Binary => sum::negated_exactly(column),
            State::Count(_) | State::Sum(_) => neg(column).ok(),
            _ => None,
        }
    }

    /// Merges this column of several pages.
    pub fn merge(&self, columns: &[&ArrayRef], alignment: &Alignment) -> Result<ArrayRef> {
        match self {
            State::Count(_) => Ok(count::merge(columns, alignment)),
            State::Sum(sum) => sum.merge(columns, alignment),
            State::Extreme { greatest, .. } => extreme::merge(columns, *greatest, alignment),
            State::Values { .. } | State::RetiredKeys { .. } => values::merge(columns, alignment),
            State::SampledValues { .. } => sampled_values::merge(columns, alignment),
            State::Sketch(_) => sketch::merge(columns, alignment),
        }
    }
}
