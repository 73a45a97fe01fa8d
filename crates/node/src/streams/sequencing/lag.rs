//! Reports in a node's metrics how far each of its partitions is behind its log, and whether it has halted.
//!
//! This reads the stored head, so it also tells of a sequencer that is stuck, or that keeps failing.

use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::MIN_TIME;
use firstlight_storage::streams::Stream;
use tokio::time::{Instant, sleep, timeout};

use super::Sequencing;

const PERIOD: Duration = Duration::from_secs(5);

impl Sequencing {
    /// Keeps a partition's gauges up to date, and removes them when it is dropped.
    pub(super) async fn report_lag(&self, stream: &Stream, partition: u32) {
        let gauges = self.metrics.streams.lag_of(stream.name(), partition);
        let began = Instant::now();
        loop {
            let report = async {
                let Some((head, _)) = stream.head(partition).await? else { return Ok(()) };
                gauges.set_halted(head.halted.is_some());
                let behind = self.cluster_clock.now().await?.saturating_sub(head.caught_up) / 1_000_000;
                gauges.set_seconds(if head.caught_up == MIN_TIME { began.elapsed().as_secs() as i64 } else { behind });
                let (first, end) = stream.log(partition).bounds().await?;
                gauges.set_messages(end.saturating_sub(first.max(head.position.offset)));
                Ok::<_, Failure>(())
            };
            sleep(PERIOD).await;
            // What cannot be read keeps its last value.
            let _ = timeout(PERIOD, report).await;
        }
    }
}
