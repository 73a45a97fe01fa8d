//! Aggregate calls: the functions and arguments that a query asks an aggregation for.

use arrow::datatypes::DataType;

/// One aggregate function applied to its arguments, such as `sum(x) FILTER (WHERE y)`.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    /// The aggregate function.
    pub function: Function,
    /// The arguments: none for `count(*)`, two for covariance and correlation, and otherwise one.
    pub arguments: Vec<Argument>,
    /// The position of the call's `FILTER` among the filters given to [`Grouper::update`](super::Grouper::update).
    pub filter: Option<usize>,
    /// The type of the result.
    pub output: DataType,
}

/// An expression that calls take their values from. Calls that name the same one share state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Argument {
    /// The expression's position among the arguments given to [`Grouper::update`](super::Grouper::update).
    pub index: usize,
    /// The expression's type. Strings and binaries may arrive in any encoding, and anything may arrive as a dictionary.
    pub data_type: DataType,
}

/// The aggregate functions. All of them skip rows in which an argument is NULL.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Function {
    /// `count(*)` or `count(x)`.
    Count,
    /// `sum(x)`, of integers, decimals, floats or durations. A sum of floats is the exact one, rounded once.
    Sum,
    /// `avg(x)`. Integers and decimals need not be cast to floats first: their state is narrower as they are.
    Mean,
    /// `min(x)`, and so `bool_and(x)`.
    Min,
    /// `max(x)`, and so `bool_or(x)`. NaN is the greatest float.
    Max,
    /// `var_samp`, `var_pop`, `stddev_samp` and `stddev_pop`.
    Variance {
        /// Divide by one less than the count.
        sample: bool,
        /// Take the square root.
        sqrt: bool,
    },
    /// `covar_samp` and `covar_pop`.
    Covariance {
        /// Divide by one less than the count.
        sample: bool,
    },
    /// `corr(y, x)`. As in DuckDB, it is NaN if either argument is constant.
    Correlation,
    /// `count(DISTINCT x)`.
    CountDistinct,
    /// `sum(DISTINCT x)`.
    SumDistinct,
    /// `avg(DISTINCT x)`.
    MeanDistinct,
    /// `approx_distinct(x)`, with a standard error of 0.8%.
    ApproxDistinct,
    /// The commonest value, and of several the least.
    Mode,
    /// The values in ascending order, as a list.
    List {
        /// Give each value only once.
        distinct: bool,
    },
    /// An exact percentile. The median is the interpolated one at 0.5.
    Percentile {
        /// How far along the sorted values it lies, from 0 to 1.
        fraction: f64,
        /// `percentile_cont` rather than `percentile_disc`. Values with nothing between them, such as strings, are
        /// never interpolated.
        interpolate: bool,
        /// Count from the greatest value.
        descending: bool,
    },
}
