//! Retries of operations that are safe to repeat. `backon` runs the loop; this module holds the policies.
//!
//! Only a [retryable](Failure::is_retryable) failure is retried here. A deadline is checked between attempts and
//! never cancels one, so the caller always gets the outcome of the last attempt.

use std::time::Duration;

use backon::{BackoffBuilder, ConstantBuilder, ExponentialBuilder, Retryable};
use firstlight_model::Failure;
use tokio::time::Instant;

/// How long [`retry_transient`] keeps trying. This outlasts a leader election in etcd.
const USUAL_TIMEOUT: Duration = Duration::from_secs(20);
const USUAL_PAUSE: Duration = Duration::from_millis(100);

/// Repeats `attempt` every 100 ms until it succeeds, fails permanently, or has failed for 20 seconds.
pub async fn retry_transient<T, F>(attempt: impl FnMut() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    retry_transient_with(every(USUAL_PAUSE, USUAL_TIMEOUT), attempt).await
}

/// Repeats `attempt` until it succeeds, fails permanently, or `policy` allows no further attempt.
pub async fn retry_transient_with<T, F>(policy: impl BackoffBuilder, attempt: impl FnMut() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    attempt.retry(policy).when(Failure::is_retryable).await
}

/// Repeats `attempt` for as long as it fails with an [outage](Failure::Outage).
pub async fn retry_outages<T, F>(attempt: impl FnMut() -> F) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    attempt
        .retry(ConstantBuilder::new().with_delay(USUAL_PAUSE).without_max_times())
        .when(|failure| matches!(failure, Failure::Outage(_)))
        .await
}

/// The policy of making at most `count` attempts in all, with no pause between them.
pub fn attempts(count: usize) -> impl BackoffBuilder {
    ConstantBuilder::new().with_delay(Duration::ZERO).with_max_times(count.saturating_sub(1))
}

/// The policy of trying again after each `pause`, until `timeout` has passed since this call.
pub fn every(pause: Duration, timeout: Duration) -> impl BackoffBuilder {
    // The total delay that `backon` can limit counts only the pauses, and an attempt may itself take seconds.
    let deadline = Instant::now() + timeout;
    std::iter::from_fn(move || (Instant::now() < deadline).then_some(pause))
}

/// The pauses between repeats of something that every node does when etcd is slow, and that makes it slower. The first
/// three are zero, so that a single fault is met at once. The rest double, with jitter, up to between 4 and 8 seconds.
pub(crate) fn easing_off() -> impl Iterator<Item = Duration> {
    let growing = ExponentialBuilder::new()
        .with_min_delay(Duration::from_millis(250))
        .with_max_delay(Duration::from_secs(4))
        .with_jitter()
        .without_max_times();
    [Duration::ZERO; 3].into_iter().chain(growing.build())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Counts the attempts that `policy` makes at an operation that takes `duration` and always fails.
    async fn count_attempts(policy: impl BackoffBuilder, duration: Duration, fail: fn(String) -> Failure) -> usize {
        let count = Cell::new(0);
        let attempt = || async {
            count.set(count.get() + 1);
            tokio::time::sleep(duration).await;
            Err::<(), _>(fail(String::new()))
        };
        assert!(retry_transient_with(policy, attempt).await.is_err());
        count.get()
    }

    #[test]
    fn easing_off_starts_at_once_and_settles_at_a_bounded_pause() {
        let pauses = Vec::from_iter(easing_off().take(100).map(|pause| pause.as_secs_f64()));
        assert_eq!(pauses[..3], [0.0; 3]);
        assert!(pauses[10..].iter().all(|pause| (3.9..8.1).contains(pause)), "{pauses:?}");
    }

    #[tokio::test]
    async fn only_transient_failures_are_retried() {
        assert_eq!(count_attempts(attempts(3), Duration::ZERO, Failure::Transient).await, 3);
        assert_eq!(count_attempts(attempts(3), Duration::ZERO, Failure::Permanent).await, 1);
    }

    #[tokio::test]
    async fn time_spent_in_an_attempt_counts_towards_the_timeout() {
        let timeout = Duration::from_millis(20);
        assert_eq!(count_attempts(every(Duration::from_millis(1), timeout), timeout, Failure::Transient).await, 1);
    }
}
