//! Decides when a stream's sample should catch up with its table (`journal/550-a-sample-that-keeps-up.md`).
//!
//! Every query reads the uncovered rows in full, and does without the sample if they outnumber it. But every extension is a job.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::StreamId;
use firstlight_storage::streams::Stream;
use tokio::time::{Instant, sleep};

use crate::cluster::catalog::{BuildStatus, Catalog, SampleChange};
use crate::cluster::membership::Membership;

/// How often a fast stream's table is compared with its sample, and after how many such periods every stream's is.
const PERIOD: Duration = Duration::from_millis(500);
const PERIODS_FOR_ALL: u64 = 10;

/// A stream counts as fast for this long after an extension.
const FAST_FOR: Duration = Duration::from_secs(10);

/// An extension is due when the uncovered rows, times the seconds for which there have been any, reach this. At 200,000
/// records a second that is about every 15 s, and a trickle, whose rows cost a query nothing, starts a few a day.
const BACKLOG_ROW_SECONDS_MAX: f64 = 30e6;

/// It is also due at one in so many of the table's rows, if those are at least [`URGENT_ROWS_MIN`]. Queries skip the sample
/// at one in nine, and the difference is for what arrives during the build.
const URGENT_ONE_IN: u64 = 32;
const URGENT_ROWS_MIN: u64 = 500_000;

/// Asks for each extension that is due, while this node is the first member.
pub(super) async fn follow_streams(catalog: &Catalog, membership: &Membership) {
    let (mut streams, mut paces) = (Vec::<Arc<Stream>>::new(), HashMap::<StreamId, Pace>::new());
    for period in 1u64.. {
        sleep(PERIOD).await;
        if !membership.is_first_member() {
            streams.clear();
            continue;
        }
        let is_for_all = period.is_multiple_of(PERIODS_FOR_ALL);
        if is_for_all {
            match catalog.streams_to_sample().await {
                Ok(listed) => streams = listed,
                Err(failure) => {
                    tracing::warn!(%failure, "cannot see to the streams' samples; will try again");
                    continue;
                }
            }
            paces.retain(|&id, _| streams.iter().any(|stream| stream.id() == id));
        }
        for stream in &streams {
            let pace = paces.entry(stream.id()).or_insert_with(|| Pace::new(Instant::now()));
            if (is_for_all || Instant::now() < pace.fast_until)
                && let Err(failure) = extend_if_due(catalog, stream, pace).await
            {
                pace.fast_until = Instant::now();
                tracing::warn!(table = stream.name(), %failure, "cannot see to the table's sample; will try again");
            }
        }
    }
}

async fn extend_if_due(catalog: &Catalog, stream: &Stream, pace: &mut Pace) -> Result<(), Failure> {
    let backlog = catalog.stream_backlog(stream).await?;
    let (sample, now) = (&backlog.sampled.sample, Instant::now());
    if backlog.rows == 0 || sample.running_build().is_some() {
        pace.behind_since = now;
    } else if sample.status == BuildStatus::Ready && is_due(backlog.rows, backlog.table_rows, now - pace.behind_since) {
        *pace = Pace { behind_since: now, fast_until: now + FAST_FOR };
        catalog.change_sample(&backlog.sampled, &SampleChange::Wanted).await?;
    }
    Ok(())
}

fn is_due(uncovered_rows: u64, table_rows: u64, waited: Duration) -> bool {
    uncovered_rows >= (table_rows / URGENT_ONE_IN).max(URGENT_ROWS_MIN)
        || uncovered_rows as f64 * waited.as_secs_f64() >= BACKLOG_ROW_SECONDS_MAX
}

/// What is remembered of one stream from one comparison to the next.
struct Pace {
    /// Since when it has had uncovered rows, and no build.
    behind_since: Instant,
    fast_until: Instant,
}

impl Pace {
    fn new(now: Instant) -> Pace {
        Pace { behind_since: now, fast_until: now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_until_due(rows_a_second: u64, table_rows: u64) -> u64 {
        (1..).find(|&seconds| is_due(rows_a_second * seconds, table_rows, Duration::from_secs(seconds))).unwrap()
    }

    #[test]
    fn a_short_fast_table_is_extended_long_before_queries_would_skip_its_sample_and_others_seldom() {
        for (rows_a_second, kept_seconds) in [(200_000, 60), (1_000_000, 60), (1_000_000, 600)] {
            assert!(seconds_until_due(rows_a_second, rows_a_second * kept_seconds) <= kept_seconds / 18);
        }
        assert!(seconds_until_due(200_000, 200_000 * 86_400) > 10);
        assert!(seconds_until_due(10, 600) > 1000);
    }
}
