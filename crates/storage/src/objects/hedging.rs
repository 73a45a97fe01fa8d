//! Hedged requests: one that fails, or takes far longer than the store's usual latency, is sent again, and the first
//! response wins. A map task reads its chunks in order, so one slow read would delay all those behind it.
//!
//! Invariant: the threshold for "slow" tracks the store's latency, and early hedges are limited by a token bucket. So a
//! store that is slow because it is overloaded is not sent everything twice.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use firstlight_model::Failure;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

/// How long a request is retried before its failure is reported.
const RETRY_TIMEOUT: Duration = Duration::from_secs(45);
const ATTEMPTS_AT_ONCE: usize = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A request of this size is allowed twice the time of a tiny one.
const BYTES_LIKE_A_ROUND_TRIP: f64 = (1 << 20) as f64;

/// Each response adds a token to the bucket, and a hedge costs this many.
const TOKENS_PER_HEDGE: u32 = 10;
/// The bucket's capacity, in hedges.
const SAVED_HEDGES: u32 = 8;
/// A request that has waited this long is hedged even if the bucket is empty.
const OVERDUE: Duration = Duration::from_secs(1);

/// One store's latency estimate and hedging budget.
pub(super) struct Hedger {
    /// An estimate of the 90th percentile of latency.
    usual_us: AtomicU64,
    /// The tokens in the bucket.
    tokens: AtomicU32,
}

impl Default for Hedger {
    fn default() -> Hedger {
        Hedger { usual_us: 100_000.into(), tokens: (SAVED_HEDGES * TOKENS_PER_HEDGE).into() }
    }
}

impl Hedger {
    /// Returns the first success or permanent failure. On timeout, the outer error is the last transient failure, if
    /// any.
    pub async fn hedged<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        bytes: u64,
        attempt: impl Fn() -> Attempt,
    ) -> Result<Result<T, Failure>, Option<Failure>> {
        let size = 1.0 + bytes as f64 / BYTES_LIKE_A_ROUND_TRIP;
        let mut next = Instant::now();
        let mut pause = FIRST_PAUSE;
        let mut lag = Duration::from_micros(2 * self.usual_us.load(Relaxed)).max(FIRST_PAUSE).mul_f64(size);
        let deadline = next + RETRY_TIMEOUT.max(4 * lag);
        let timed = |attempt: Attempt| async { (Instant::now(), attempt.await) };
        let mut attempts = FuturesUnordered::from_iter([timed(attempt())]);
        let mut last_failure = None;
        next += lag;
        loop {
            tokio::select! {
                biased;
                Some((began, outcome)) = attempts.next() => match outcome {
                    Err(failure @ Failure::Transient(_)) => {
                        // Exponential backoff with jitter.
                        next = Instant::now() + pause.mul_f64(rand::random_range(0.5..1.5));
                        last_failure = Some(failure);
                        pause = LONGEST_PAUSE.min(2 * pause);
                    }
                    outcome => {
                        self.observe(began.elapsed().div_f64(size));
                        return Ok(outcome);
                    }
                },
                () = sleep_until(deadline) => return Err(last_failure),
                () = sleep_until(next), if attempts.len() < ATTEMPTS_AT_ONCE => {
                    // A retry after a failure adds no load, so only a concurrent copy needs tokens.
                    if attempts.is_empty() || lag >= OVERDUE.mul_f64(size) || self.may_hedge() {
                        attempts.push(timed(attempt()));
                    }
                    lag = RETRY_TIMEOUT.min(2 * lag);
                    next = Instant::now() + lag;
                }
            }
        }
    }

    fn may_hedge(&self) -> bool {
        self.tokens.fetch_update(Relaxed, Relaxed, |tokens| tokens.checked_sub(TOKENS_PER_HEDGE)).is_ok()
    }

    /// Earns a token, and updates the latency estimate by stochastic approximation: a step up is nine times a step
    /// down, so the estimate settles where a tenth of the requests are slower.
    fn observe(&self, latency: Duration) {
        let earn = |tokens| (tokens < SAVED_HEDGES * TOKENS_PER_HEDGE).then_some(tokens + 1);
        self.tokens.fetch_update(Relaxed, Relaxed, earn).ok();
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
        assert_eq!(Hedger::default().hedged(0, attempt).await, Ok(Ok(2)));
    }

    #[tokio::test]
    async fn a_store_that_is_slow_for_all_gets_few_hedges() {
        let (hedger, attempts) = (Hedger::default(), AtomicU32::new(0));
        let attempt = || async {
            attempts.fetch_add(1, Relaxed);
            sleep(Duration::from_millis(300)).await;
            Ok(())
        };
        join_all((0..100).map(|_| hedger.hedged(0, attempt))).await;
        assert!(attempts.into_inner() <= 100 + SAVED_HEDGES + 100 / TOKENS_PER_HEDGE);
    }
}
