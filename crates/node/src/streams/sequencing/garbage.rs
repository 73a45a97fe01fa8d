//! Garbage collection for streams: deletes the data of dropped streams, and the pins of jobs that never started.
//!
//! Invariant: nothing is deleted until it has looked like garbage throughout a grace period. A stream that is being
//! created, or a job that is being submitted, looks the same for a moment.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::stream::StreamId;
use firstlight_model::{Failure, JobId};
use firstlight_storage::streams::TableSnapshot;

use super::Sequencing;

const PERIOD: Duration = Duration::from_secs(10);
const DROPPED_GRACE: Duration = Duration::from_secs(45);
const ABANDONED_GRACE: Duration = Duration::from_secs(60 * 60);

impl Sequencing {
    /// Collects garbage periodically, whenever this node is the cluster's first member.
    pub(crate) async fn collect_garbage(self: Arc<Self>) {
        let (mut dropped, mut abandoned) = (HashMap::new(), HashMap::new());
        loop {
            tokio::time::sleep(PERIOD).await;
            if !self.membership.is_first_member() {
                // A grace period counts only while this node observes it without a gap.
                dropped.clear();
                abandoned.clear();
            } else if let Err(failure) =
                self.delete_dropped(&mut dropped).await.and(self.unpin_abandoned(&mut abandoned).await)
            {
                tracing::warn!(%failure, "cannot collect the streams' garbage; will try again");
            }
        }
    }

    /// Deletes the data of dropped streams whose tables no running job reads.
    async fn delete_dropped(&self, first_seen: &mut HashMap<StreamId, Instant>) -> Result<(), Failure> {
        for stream in past_grace_period(first_seen, self.streams.unnamed().await?, DROPPED_GRACE) {
            if self.pinned_parts(stream).await?.is_empty() {
                self.streams.purge(stream).await?;
            }
        }
        Ok(())
    }

    /// Removes the pins on streams' history that belong to no running job.
    async fn unpin_abandoned(&self, first_seen: &mut HashMap<(StreamId, JobId), Instant>) -> Result<(), Failure> {
        let (running, mut unused) = (self.records.hints().await?, Vec::new());
        for stream in self.streams.list().await? {
            stream.age_orphans(PERIOD, |job| running.contains_key(&job)).await?;
            let holders = stream.holders().await?.into_iter();
            unused.extend(holders.filter(|job| !running.contains_key(job)).map(|job| (stream.id(), job)));
        }
        for (stream, job) in past_grace_period(first_seen, unused, ABANDONED_GRACE) {
            self.streams.get(stream).await?.unpin(job).await?;
        }
        Ok(())
    }

    /// The keys of the files in a stream's tables that running jobs read.
    pub(super) async fn pinned_parts(&self, stream: StreamId) -> Result<HashSet<String>, Failure> {
        let plans = self.records.running_plans().await?;
        let pins = plans.iter().flat_map(|plan| plan.sampled.iter().chain(&plan.whole));
        let mut keys = HashSet::new();
        for version in pins.map(|pin| pin.version).collect::<HashSet<_>>() {
            let snapshot = self.catalog.table_snapshot(version).await?;
            keys.extend(snapshot.iter().filter(|snapshot| snapshot.stream() == stream).flat_map(TableSnapshot::keys));
        }
        Ok(keys)
    }
}

/// The items that every scan has found for longer than `age`. Updates `first_seen`, forgetting items not in `found`.
fn past_grace_period<T: Copy + Eq + Hash>(
    first_seen: &mut HashMap<T, Instant>,
    found: Vec<T>,
    age: Duration,
) -> Vec<T> {
    *first_seen = found.into_iter().map(|it| (it, first_seen.get(&it).copied().unwrap_or_else(Instant::now))).collect();
    first_seen.iter().filter(|(_, since)| since.elapsed() > age).map(|(&it, _)| it).collect()
}
