//! Hedged requests: one that fails, or takes far longer than the store's others do, is made again, and the first answer
//! wins. A shift maps its chunks in order, so one slow read would hold up all those behind it.
//!
//! Invariant: what counts as slow follows the store. So one that is slow for everyone is not sent everything twice.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use firstlight_model::Failure;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

/// How long a store may fail before the job hears of it.
const PATIENCE: Duration = Duration::from_secs(45);
const ATTEMPTS_AT_ONCE: usize = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A request of this size is allowed twice the time of a tiny one.
const BYTES_LIKE_A_ROUND_TRIP: f64 = (1 << 20) as f64;

/// About the 90th percentile of a store's latency, in microseconds.
pub(super) struct Pace(AtomicU64);

impl Default for Pace {
    fn default() -> Pace {
        Pace(AtomicU64::new(100_000))
    }
}

impl Pace {
    /// The first answer or permanent failure. Once patience runs out, the error is the last other failure, if any.
    pub async fn hedged<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        bytes: u64,
        attempt: impl Fn() -> Attempt,
    ) -> Result<Result<T, Failure>, Option<Failure>> {
        let size = 1.0 + bytes as f64 / BYTES_LIKE_A_ROUND_TRIP;
        let (mut next, mut pause) = (Instant::now(), FIRST_PAUSE);
        let mut lag = Duration::from_micros(2 * self.0.load(Relaxed)).max(FIRST_PAUSE).mul_f64(size);
        let deadline = next + PATIENCE.max(4 * lag);
        let timed = |attempt: Attempt| async { (Instant::now(), attempt.await) };
        let (mut attempts, mut last_failure) = (FuturesUnordered::from_iter([timed(attempt())]), None);
        next += lag;
        loop {
            tokio::select! {
                biased;
                Some((began, outcome)) = attempts.next() => match outcome {
                    Err(failure @ Failure::Transient(_)) => {
                        next = Instant::now() + pause.mul_f64(rand::random_range(0.5..1.5));
                        (last_failure, pause) = (Some(failure), LONGEST_PAUSE.min(2 * pause));
                    }
                    outcome => {
                        self.observe(began.elapsed().div_f64(size));
                        return Ok(outcome);
                    }
                },
                () = sleep_until(deadline) => return Err(last_failure),
                () = sleep_until(next), if attempts.len() < ATTEMPTS_AT_ONCE => {
                    attempts.push(timed(attempt()));
                    lag = PATIENCE.min(2 * lag);
                    next = Instant::now() + lag;
                }
            }
        }
    }

    /// A step up is nine times a step down, so they balance where a tenth of the requests are slower.
    fn observe(&self, latency: Duration) {
        let usual = self.0.load(Relaxed);
        let step = usual / 100 + 1;
        self.0.store(if latency.as_micros() as u64 >= usual { usual + 9 * step } else { usual - step }, Relaxed);
    }
}
