//! Deletes what is left of dropped streams, and the pins of jobs that never began. The first member does it for all.
//!
//! A creation or a submit that is under way leaves the same traces, so nothing goes until it has been watched a while.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::stream::StreamId;
use firstlight_model::{Failure, JobId};
use firstlight_storage::streams::TableSnapshot;

use super::Sequencing;

const PERIOD: Duration = Duration::from_secs(10);
const DROPPED_FOR: Duration = Duration::from_secs(45);
const ABANDONED_FOR: Duration = Duration::from_secs(60 * 60);

impl Sequencing {
    pub(crate) async fn collect_garbage(self: Arc<Self>) {
        let (mut dropped, mut abandoned) = (HashMap::new(), HashMap::new());
        loop {
            tokio::time::sleep(PERIOD).await;
            if !self.membership.is_first_member() {
                dropped.clear();
                abandoned.clear();
            } else if let Err(failure) =
                self.delete_dropped(&mut dropped).await.and(self.unpin_abandoned(&mut abandoned).await)
            {
                tracing::warn!(%failure, "cannot clear up after streams; will try again");
            }
        }
    }

    async fn delete_dropped(&self, watched: &mut HashMap<StreamId, Instant>) -> Result<(), Failure> {
        for stream in ripe(watched, self.streams.unnamed().await?, DROPPED_FOR) {
            if self.pinned_parts(stream).await?.is_empty() {
                self.streams.purge(stream).await?;
            }
        }
        Ok(())
    }

    async fn unpin_abandoned(&self, watched: &mut HashMap<(StreamId, JobId), Instant>) -> Result<(), Failure> {
        let mut idle = Vec::new();
        for stream in self.streams.list().await? {
            let holders = stream.holders().await?.into_iter();
            idle.extend(holders.filter(|&job| !self.records.seems_running(job)).map(|job| (stream.id(), job)));
        }
        for (stream, job) in ripe(watched, idle, ABANDONED_FOR) {
            self.streams.get(stream).await?.unpin(job).await?;
        }
        Ok(())
    }

    /// The keys of the files of a stream's tables that running jobs read.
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

/// Those of `found` that have been found at every look for so long.
fn ripe<T: Copy + Eq + Hash>(watched: &mut HashMap<T, Instant>, found: Vec<T>, age: Duration) -> Vec<T> {
    *watched = found.into_iter().map(|it| (it, watched.get(&it).copied().unwrap_or_else(Instant::now))).collect();
    watched.iter().filter(|(_, since)| since.elapsed() > age).map(|(&it, _)| it).collect()
}
