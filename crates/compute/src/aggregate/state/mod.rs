//! The kinds of state that a group can keep. Each is one column of a page.
//!
//! Invariant, for every kind: merging the columns made from two sets of rows gives the very column that would have been
//! made from all those rows at once.

mod count;
mod extreme;
mod rows;
pub(super) mod sketch;
mod sum;
mod terms;
mod union;
pub(super) mod values;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;

pub(super) use self::rows::{GroupedRows, Selection};
pub(super) use self::sum::{Addend, Sum};
use super::alignment::Alignment;
use super::column::Column;
use super::encoding::Encoding;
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

impl ComparedArgument {
    fn column(&self, rows: &GroupedRows) -> Result<Column> {
        Column::new(&self.encoding, rows.batches(self.argument))
    }
}

impl State {
    pub fn stored_type(&self) -> DataType {
        match self {
            State::Count(_) => DataType::Int64,
            State::Sum(sum) => sum.stored_type(),
            State::Extreme { input, .. } => input.encoding.stored_type(),
            State::Values { input, counted } => values::stored_type(input.encoding.stored_type(), *counted),
            State::Sketch(_) => DataType::Binary,
        }
    }

    /// Makes the column for one chunk.
    pub fn accumulate(&self, rows: &GroupedRows) -> Result<ArrayRef> {
        match self {
            State::Count(selection) => Ok(count::accumulate(selection, rows)),
            State::Sum(sum) => sum.accumulate(rows),
            State::Extreme { input, greatest } => extreme::accumulate(input, *greatest, rows),
            State::Values { input, counted } => values::accumulate(input, *counted, rows),
            State::Sketch(input) => sketch::accumulate(input, rows),
        }
    }

    /// Merges this column of several pages.
    pub fn merge(&self, columns: &[&ArrayRef], alignment: &Alignment) -> Result<ArrayRef> {
        match self {
            State::Count(_) => Ok(count::merge(columns, alignment)),
            State::Sum(sum) => sum.merge(columns, alignment),
            State::Extreme { greatest, .. } => extreme::merge(columns, *greatest, alignment),
            State::Values { .. } => values::merge(columns, alignment),
            State::Sketch(_) => sketch::merge(columns, alignment),
        }
    }
}
