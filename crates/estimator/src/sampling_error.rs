//! What is known of an estimate's sampling error, whether the sample is of rows or of blocks.

/// The estimated distribution of an estimate's sampling error.
#[derive(Clone, Copy, Debug)]
pub(super) struct SamplingError {
    pub(super) variance: f64,
    /// The degrees of freedom in `variance`.
    pub(super) degrees_of_freedom: f64,
    /// The skewness of the error. A value near one means that a single block dominates.
    pub(super) skew: f64,
    /// The same before any sampled row was retired. It describes the column, and so must not rise as rows retire.
    pub(super) sample_skew: f64,
}

impl SamplingError {
    /// The error of an exact value.
    pub(super) const NONE: SamplingError =
        SamplingError { variance: 0.0, degrees_of_freedom: f64::MAX, skew: 0.0, sample_skew: 0.0 };
}

/// The error of one call's estimate that the calls before it do not explain.
pub(super) struct ErrorComponent {
    pub(super) error: SamplingError,
    /// Each call's regression slope on this component.
    pub(super) slopes: Vec<f64>,
}
