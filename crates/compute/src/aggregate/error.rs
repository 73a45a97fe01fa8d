//! Arrow's errors as failures of the query.

use arrow::error::ArrowError;
use firstlight_model::Failure;

/// Arrow's kernels do no I/O, so their errors would recur on any node, and are permanent.
pub(super) fn failure(error: ArrowError) -> Failure {
    Failure::Permanent(format!("could not aggregate: {error}"))
}
