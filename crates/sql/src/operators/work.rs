//! Limits the work that operators do on this thread, in units that no processor's speed can change.
//!
//! A unit is about a nanosecond's work: a byte that is read, copied or compared, or one node of an expression for one row.
//!
//! Invariant: the count depends only on the plan and the data. So under a limit no scan takes a short cut through the cache,
//! except a mapper's. That is run only to size a job, which cannot show in its exact answer.

use std::cell::Cell;

use firstlight_model::Failure;

thread_local! {
    /// The units that are left, if there is a limit.
    static LEFT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Runs `work`, but gives `None` if it uses up so many `units`.
pub(crate) fn within<T>(units: usize, work: impl FnOnce() -> T) -> Option<T> {
    struct Restore(Option<usize>);
    impl Drop for Restore {
        fn drop(&mut self) {
            LEFT.set(self.0);
        }
    }
    let _restore = Restore(LEFT.replace(Some(units)));
    Some(work()).filter(|_| LEFT.get() != Some(0))
}

/// The units that may still be spent.
pub(crate) fn left() -> usize {
    LEFT.get().unwrap_or(usize::MAX)
}

pub(super) fn is_limited() -> bool {
    LEFT.get().is_some()
}

/// Counts work that is about to be done, and fails if it reaches the limit. With no limit, `units` is not even called.
pub(crate) fn spend(units: impl FnOnce() -> usize) -> Result<(), Failure> {
    LEFT.set(LEFT.get().map(|left| left.saturating_sub(units())));
    match LEFT.get() {
        Some(0) => Err(Failure::Transient("this takes too much work".to_owned())),
        _ => Ok(()),
    }
}
