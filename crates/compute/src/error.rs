//! The crate's result type.

use firstlight_model::Failure;

/// The result of any computation. A [`Failure`] says whether trying again could help.
pub type Result<T, E = Failure> = std::result::Result<T, E>;
