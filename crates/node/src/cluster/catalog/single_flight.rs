//! Request coalescing for checks, whose outcome must be no older than the request.
//!
//! Invariant: a caller gets the outcome of a run that began after its call. One run goes on at a time for each key, so a
//! burst of callers costs two.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use firstlight_model::Failure;
use parking_lot::Mutex;
use tokio::time::Instant;

/// When the latest run for a key began, and its outcome. It is locked during a run.
type LatestRun<T> = tokio::sync::Mutex<Option<(Instant, Result<T, Failure>)>>;

pub(super) struct SingleFlight<T>(Mutex<HashMap<String, Weak<LatestRun<T>>>>);

impl<T> Default for SingleFlight<T> {
    fn default() -> Self {
        SingleFlight(Mutex::default())
    }
}

impl<T: Clone + Send + 'static> SingleFlight<T> {
    /// Runs `work`, or shares another caller's run. A run goes on to its end even if its caller leaves.
    pub(super) async fn run(
        &self,
        key: &str,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let asked = Instant::now();
        let mut latest = self.latest_run(key).lock_owned().await;
        if let Some((_, outcome)) = latest.as_ref().filter(|(began, _)| *began > asked) {
            return outcome.clone();
        }
        let running = tokio::spawn(async move {
            let run = (Instant::now(), work.await);
            latest.insert(run).1.clone()
        });
        running.await.map_err(|error| Failure::Transient(format!("cannot check {key}: {error}")))?
    }

    fn latest_run(&self, key: &str) -> Arc<LatestRun<T>> {
        let mut runs = self.0.lock();
        runs.retain(|_, run| run.strong_count() > 0);
        runs.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let run = Arc::default();
            runs.insert(key.to_owned(), Arc::downgrade(&run));
            run
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use futures::future::try_join_all;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn callers_that_come_during_a_run_share_the_next() {
        let (flight, runs, gate) = (SingleFlight::default(), Arc::new(AtomicU32::new(0)), Arc::new(Semaphore::new(0)));
        let call = || {
            let (runs, gate) = (runs.clone(), gate.clone());
            flight.run("t", async move {
                let number = runs.fetch_add(1, SeqCst) + 1;
                drop(gate.acquire().await);
                Ok(number)
            })
        };
        let latecomers = async {
            while runs.load(SeqCst) == 0 {
                tokio::task::yield_now().await;
            }
            let mut calls = Vec::from_iter((0..80).map(|_| Box::pin(call())));
            for call in &mut calls {
                assert!(futures::poll!(call).is_pending());
            }
            gate.add_permits(1);
            try_join_all(calls).await
        };
        assert_eq!(tokio::join!(call(), latecomers), (Ok(1), Ok(vec![2; 80])));
    }
}
