//! A value that is computed when it is first needed, without holding a lock.

use std::sync::OnceLock;

/// Unlike [`OnceLock::get_or_init`], no thread waits for another's computation, which may be preempted for any time.
/// Threads that race each compute the value, and the first to finish sets it.
#[derive(Clone, Debug)]
pub struct Memo<T>(OnceLock<T>);

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Memo(OnceLock::new())
    }
}

impl<T> From<T> for Memo<T> {
    fn from(value: T) -> Self {
        Memo(value.into())
    }
}

impl<T> Memo<T> {
    /// The value, which `make` gives if there is none yet.
    pub fn get_or_make(&self, make: impl FnOnce() -> T) -> &T {
        self.0.get().unwrap_or_else(|| {
            let made = make();
            self.0.get_or_init(|| made)
        })
    }
}
