//! Finds the logs of streams that this cluster created, and has forgotten in a restore of its stores.
//!
//! A stream's id begins with the first bits of its cluster's, and ends its topic's name. That tells such a topic from
//! another cluster's, and from one that awaits a recovery.
//!
//! Invariant: for as long as its topic exists, a stream has a name or a tombstone.

use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::StreamId;
use tokio::time::{sleep, timeout};

use super::Streams;

const CLUSTER_BITS: u64 = !(u64::MAX >> 24);

/// Kafka may list a topic for a moment after it has been deleted.
const DELETION_LAG: Duration = Duration::from_secs(2);

impl Streams {
    pub(super) fn new_id(&self) -> StreamId {
        let cluster = self.stores.store.cluster_id().unwrap_or_else(rand::random);
        StreamId(cluster & CLUSTER_BITS | rand::random::<u64>() & !CLUSTER_BITS)
    }

    /// Describes each forgotten stream whose loss the operator has not accepted. Logs that give no answer within `patience`
    /// show none.
    pub(super) async fn unaccepted_orphans(&self, patience: Duration) -> Result<Vec<String>, Failure> {
        let (store, mut orphans) = (&self.stores.store, self.own_topics(patience).await);
        if orphans.is_empty() {
            return Ok(Vec::new());
        }
        // A stream goes from a tombstone to a name and back, so these three reads cannot all miss it.
        let mut known = self.unnamed().await?;
        known.extend(self.list().await?.iter().map(|stream| stream.id()));
        known.extend(self.unnamed().await?);
        orphans.retain(|(_, id)| !known.contains(id));
        let mut unaccepted = Vec::new();
        for (name, id) in orphans {
            let acceptance = format!("accept-loss-of-stream-{id}");
            if store.size_if_present(&acceptance).await?.is_none() {
                unaccepted.push(((name, id), store.location_of(&acceptance)));
            }
        }
        if !unaccepted.is_empty() {
            sleep(DELETION_LAG).await;
            let remaining = self.own_topics(patience).await;
            unaccepted.retain(|(topic, _)| remaining.contains(topic));
        }
        let describe = |((name, id), acceptance)| {
            format!(
                "The stream {name} was created after the backup, so all its records are missing. To go on without it, \
                 delete its log, firstlight.{name}.{id}, or create the empty file {acceptance}"
            )
        };
        Ok(unaccepted.into_iter().map(describe).collect())
    }

    /// The names and ids of the streams whose topics this cluster has created.
    async fn own_topics(&self, patience: Duration) -> Vec<(String, StreamId)> {
        let (Ok(logs), Some(cluster)) = (self.logs(), self.stores.store.cluster_id()) else { return Vec::new() };
        let Ok(Ok(topics)) = timeout(patience, logs.backend().topics()).await else { return Vec::new() };
        let parse = |topic: &String| {
            let (name, id) = topic.strip_prefix("firstlight.")?.rsplit_once('.')?;
            let id = u64::from_str_radix(id, 16).ok().filter(|id| (id ^ cluster) & CLUSTER_BITS == 0)?;
            Some((name.to_owned(), StreamId(id)))
        };
        topics.iter().filter_map(parse).collect()
    }
}
