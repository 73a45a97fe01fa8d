//! The columns of an answer that are estimated, and their cells.

use arrow::array::ArrayRef;
use firstlight_compute::Result;

/// A group counts toward an answer's precision if it has this share of the rows.
pub const MIN_GROUP_SHARE: f64 = 0.001;

/// With fewer observed blocks, the sample could well miss a tenth of the table that differs from the rest.
pub(super) const MIN_BLOCKS_FOR_INTERVALS: usize = 16;

/// A column of the answer that uses at least one aggregate call.
pub struct OutputColumn<'a> {
    /// The column's name.
    pub name: &'a str,
    /// The calls that the column uses, by their position in the aggregation, each once.
    pub calls: Vec<usize>,
    /// Whether the column is just the value of one call.
    pub is_bare_call: bool,
    /// What the column measures, which decides how its error is judged.
    pub quantity: Quantity,
    /// Whether the answer counts as imprecise while this column is. In a top-k answer, only the ranking column does.
    pub is_decisive: bool,
    /// Computes this column from the aggregation's result (the keys, then every call's value). It must work row by row.
    #[expect(clippy::type_complexity, reason = "an alias would only hide the signature")]
    pub evaluate: Box<dyn Fn(&[ArrayRef]) -> Result<ArrayRef> + 'a>,
}

/// What a column measures, as far as the query's plan shows. `whole` is 1 for a fraction, and 100 for a percentage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quantity {
    /// Any value whose error is judged against its own size.
    Amount,
    /// A share of a group's rows, whose error is judged in points.
    Proportion {
        /// The column's value if every row counts toward it.
        whole: f64,
        /// Whether its calls' arguments can only be zero or one, rather than, say, zero or 100.
        of_indicators: bool,
    },
    /// A plain mean. It is a proportion if its argument has only been zero or one, and otherwise an amount.
    Mean {
        /// The constant by which the mean is multiplied.
        whole: f64,
    },
}

/// An estimate and its interval.
#[derive(Clone, Copy, Debug)]
pub(super) struct CellEstimate {
    pub(super) value: f64,
    pub(super) low: f64,
    pub(super) high: f64,
    /// The denominator of the cell's relative error.
    pub(super) error_scale: f64,
}

impl CellEstimate {
    /// Whether the interval's half-width is at most this relative `error`.
    pub(super) fn is_within(self, error: f64) -> bool {
        (self.high - self.low) / 2.0 <= error * self.error_scale
    }
}
