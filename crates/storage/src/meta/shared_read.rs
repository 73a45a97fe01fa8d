//! Coalesces concurrent reads of the metadata store (single flight), so that the load on it does not grow with the
//! callers.
//!
//! At most one read is in flight, and its outcome serves every caller for which it began recently enough. A read's age
//! is measured from its start, so a slow reply or a pause of this process can only make it seem older than it is.
//! The monotonic clock stands still while a machine is suspended, so the wall clock must find a read recent too.

use std::time::{Duration, Instant, SystemTime};

use firstlight_model::Failure;
use tokio::sync::Mutex;

/// When a read began, by both clocks.
type Began = (Instant, SystemTime);

/// One value of the metadata store, as it was last read.
pub struct SharedRead<T>(Mutex<Option<(Began, Result<T, Failure>)>>);

impl<T> Default for SharedRead<T> {
    fn default() -> Self {
        SharedRead(Mutex::new(None))
    }
}

impl<T: Clone> SharedRead<T> {
    /// The value as it was at most `age_max` before this call. `read` is run only if no other caller's read is recent
    /// enough.
    pub async fn get(&self, age_max: Duration, read: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let (called, called_on) = (Instant::now(), SystemTime::now());
        let mut last = self.0.lock().await;
        match &*last {
            Some(((began, began_on), Ok(value))) if *began + age_max > called && *began_on + age_max > called_on => {
                return Ok(value.clone());
            }
            // Callers that queued behind a failed read share its failure. Otherwise each in turn would wait for the
            // timeout.
            Some(((began, _), Err(failure))) if *began > called => return Err(failure.clone()),
            _ => {}
        }
        last.insert(((Instant::now(), SystemTime::now()), read.await)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_from_before_a_suspend_is_not_used() {
        let (shared, lease) = (SharedRead::default(), Duration::from_secs(600));
        assert_eq!(shared.get(lease, async { Ok(1) }).await, Ok(1));
        assert_eq!(shared.get(lease, async { Ok(2) }).await, Ok(1));
        shared.0.lock().await.as_mut().unwrap().0.1 -= lease;
        assert_eq!(shared.get(lease, async { Ok(3) }).await, Ok(3));
    }
}
