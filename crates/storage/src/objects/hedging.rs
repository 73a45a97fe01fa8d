//! Hedged requests: one that fails, or takes far longer than the store's others do, is made again, and the first answer
//! wins. A shift maps its chunks in order, so one slow read would hold up all those behind it.
//!
//! Invariant: what counts as slow follows the store, and early hedges are rationed. So a store that is slow because it
//! is busy is not sent everything twice.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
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

/// One hedge is earned by this many answers, and only so many can be saved up.
const ANSWERS_FOR_A_HEDGE: u32 = 10;
const SAVED_HEDGES: u32 = 8;
/// A request that has been given this long is hedged whatever the ration.
const OVERDUE: Duration = Duration::from_secs(1);

/// How a store has been answering.
pub(super) struct Pace {
    /// About the 90th percentile of its latency.
    usual_us: AtomicU64,
    /// In answers.
    ration: AtomicU32,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { usual_us: 100_000.into(), ration: (SAVED_HEDGES * ANSWERS_FOR_A_HEDGE).into() }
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
        let mut lag = Duration::from_micros(2 * self.usual_us.load(Relaxed)).max(FIRST_PAUSE).mul_f64(size);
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
                    if attempts.is_empty() || lag >= OVERDUE.mul_f64(size) || self.may_hedge() {
                        attempts.push(timed(attempt()));
                    }
                    lag = PATIENCE.min(2 * lag);
                    next = Instant::now() + lag;
                }
            }
        }
    }

    fn may_hedge(&self) -> bool {
        self.ration.fetch_update(Relaxed, Relaxed, |ration| ration.checked_sub(ANSWERS_FOR_A_HEDGE)).is_ok()
    }

    /// A step up is nine times a step down, so they balance where a tenth of the requests are slower.
    fn observe(&self, latency: Duration) {
        let earn = |ration| (ration < SAVED_HEDGES * ANSWERS_FOR_A_HEDGE).then_some(ration + 1);
        self.ration.fetch_update(Relaxed, Relaxed, earn).ok();
        let usual = self.usual_us.load(Relaxed);
        let step = usual / 100 + 1;
        self.usual_us.store(if latency.as_micros() as u64 >= usual { usual + 9 * step } else { usual - step }, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_stalled_request_is_overtaken_and_a_failed_one_is_made_again() {
        let attempts = AtomicU32::new(0);
        let attempt = || async {
            match attempts.fetch_add(1, Relaxed) {
                0 => std::future::pending().await,
                1 => Err(Failure::Transient("busy".to_owned())),
                number => Ok(number),
            }
        };
        assert_eq!(Pace::default().hedged(0, attempt).await, Ok(Ok(2)));
    }

    #[tokio::test]
    async fn a_store_that_is_slow_for_all_gets_few_hedges() {
        let (pace, attempts) = (Pace::default(), AtomicU32::new(0));
        let attempt = || async {
            attempts.fetch_add(1, Relaxed);
            sleep(Duration::from_millis(300)).await;
            Ok(())
        };
        join_all((0..100).map(|_| pace.hedged(0, attempt))).await;
        assert!(attempts.into_inner() <= 100 + SAVED_HEDGES + 100 / ANSWERS_FOR_A_HEDGE);
    }
}
