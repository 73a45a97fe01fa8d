//! A read of the metadata store that many callers share, so that their number does not decide the load on the store.
//!
//! At most one read is under way, and its outcome serves every caller for whom it began late enough. A read is dated by
//! its start, so a slow reply or a pause of this process can only make it seem older than it is.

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
    /// The value as it was at most `age_max` before this call. `read` is run only if no other caller's read will do.
    pub(super) async fn get(
        &self,
        age_max: Duration,
        read: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let called = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((began, Ok(value))) if *began + age_max > called => return Ok(value.clone()),
            // Those who queued behind a failure share it, or each in turn would wait for a store that is away.
            Some((began, Err(failure))) if *began > called => return Err(failure.clone()),
            _ => {}
        }
        last.insert((Instant::now(), read.await)).1.clone()
    }
}
