//! Why a cell has no interval.

use firstlight_compute::aggregate::Function;
use serde::{Deserialize, Serialize};

/// Why a cell has no interval, as a sentence for an analyst. If several apply to a column, the first in this order is
/// shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's sentence says it all")]
pub enum Reason {
    #[error("A minimum or maximum can change with any unread row, so this is the value so far.")]
    Extreme,
    #[error("Distinct values cannot be scaled up from a part of the table, so this is the value so far.")]
    Distinct,
    #[error("Percentiles can be estimated only from a table's sample of rows, so this is the value so far.")]
    Percentile,
    #[error("A list or a commonest value can change with any unread row, so this is the value so far.")]
    Collected,
    #[error("An aggregate of aggregates is misleading until its inner groups are whole, so this is the value so far.")]
    Nested,
    #[error("The sample has few or none of some groups' keys, so their values are those of the rows read so far.")]
    PartialKey,
    #[error("Only numbers have intervals.")]
    NotANumber,
    #[error("Too little has been read to tell how far off this could be.")]
    FewBlocks,
    #[error("Some blocks hold extreme values, and have not all been read yet.")]
    ExtremeBlocks,
    #[error(
        "Nothing bounds what one unread row could add: the index has no bounds for the value, or a join is too large."
    )]
    Unbounded,
    #[error("The expression turns back, or is undefined, close to this estimate.")]
    Erratic,
    #[error("The group, or what is counted in it, has been seen too seldom.")]
    RareGroup,
    #[error("The value so far is NULL, infinite or not a number.")]
    NoValue,
}

/// Whether a function is a percentile that a sample can estimate. The 0th and 100th are a minimum and a maximum.
pub(super) fn is_inner_percentile(function: Function) -> bool {
    matches!(function, Function::Percentile { fraction, .. } if 0.0 < fraction && fraction < 1.0)
}

/// Whether a function can have an interval, given a sample of rows.
pub fn is_estimable_from_rows(function: Function) -> bool {
    matches!(Reason::of(function), None | Some(Reason::Percentile))
}

impl Reason {
    /// The reason why a function has no interval from blocks, if it is not a function of additive measures.
    pub fn of(function: Function) -> Option<Reason> {
        match function {
            Function::Count
            | Function::Sum
            | Function::Mean
            | Function::Variance { .. }
            | Function::Covariance { .. }
            | Function::Correlation => None,
            Function::Min | Function::Max => Some(Reason::Extreme),
            Function::Mode | Function::List { .. } => Some(Reason::Collected),
            Function::Percentile { .. } if is_inner_percentile(function) => Some(Reason::Percentile),
            Function::Percentile { .. } => Some(Reason::Extreme),
            Function::CountDistinct | Function::SumDistinct | Function::MeanDistinct | Function::ApproxDistinct => {
                Some(Reason::Distinct)
            }
        }
    }

    /// Whether the cell is no estimate at all, but only a value over the rows that have been read.
    pub fn is_value_so_far(self) -> bool {
        self <= Reason::PartialKey
    }

    /// Whether the cell is of a kind that never has an interval, so that a job may stop without one.
    pub(super) fn is_permanent(self) -> bool {
        self <= Reason::Nested || self == Reason::NotANumber
    }
}
