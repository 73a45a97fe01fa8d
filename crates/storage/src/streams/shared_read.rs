//! Coalesces concurrent reads of the metadata store (single flight), so that the load on it does not grow with the
//! callers.
//!
//! At most one read is in flight, and its outcome serves every caller for which it began recently enough. A read's age
//! is measured from its start, so a slow reply or a pause of this process can only make it seem older than it is.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use tokio::sync::Mutex;

pub(super) struct SharedRead<T>(Mutex<Option<(Instant, Result<T, Failure>)>>);

impl<T> Default for SharedRead<T> {
    fn default() -> Self {
        SharedRead(Mutex::new(None))
    }
}

impl<T: Clone> SharedRead<T> {
    /// The value as it was at most `age_max` before this call. `read` is run only if no other caller's read is recent
    /// enough.
    pub(super) async fn get(
        &self,
        age_max: Duration,
        read: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let called = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, Ok(value))) if *began + age_max > called => return Ok(value.clone()),
            // Callers that queued behind a failed read share its failure. Otherwise each in turn would wait for the
            // timeout.
            Some((began, Err(failure))) if *began > called => return Err(failure.clone()),
            _ => {}
        }
        last.insert((Instant::now(), read.await)).1.clone()
    }
}
