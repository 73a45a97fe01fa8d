//! Checks who leads a partition of a topic that we may not write to.
//!
//! A broker that is cut off goes on naming itself as the leader, but it cannot shrink its list of in-sync replicas
//! without the controller, and its successor comes from that list. So a leader is believed only if every in-sync replica
//! names it too. Most of them are not enough: the controller can elect any one that it still reaches.
//!
//! librdkafka cannot ask a given broker for metadata. It asks any of those that it has used in the last second, so each
//! replica is first sent a request that does go to a given broker.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use futures::future::join_all;
use rdkafka::admin::{AdminOptions, ResourceSpecifier};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};

use super::kafka::Admin;

/// How many times the metadata is fetched before the replicas that have not answered are called on.
const FETCHES_PER_ROUND: usize = 8;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns once the leader that `admin` knows for the partition has been confirmed. Blocks for about `timeout` at most.
pub(super) fn confirm_leader(admin: &Admin, topic: &str, partition: i32, timeout: Duration) -> Result<(), KafkaError> {
    let deadline = Instant::now() + timeout;
    // By broker, the leader that it names.
    let mut votes = HashMap::new();
    let mut unheard = Vec::new();
    while Instant::now() < deadline {
        for _ in 0..FETCHES_PER_ROUND {
            let left = deadline.saturating_duration_since(Instant::now());
            let metadata = admin.inner().fetch_metadata(Some(topic), left)?;
            let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
            let missing = KafkaError::MetadataFetch(RDKafkaErrorCode::UnknownPartition);
            let view = partitions.find(|view| view.id() == partition).ok_or(missing)?;
            votes.insert(metadata.orig_broker_id(), view.leader());
            unheard = view.isr().iter().copied().filter(|replica| votes.get(replica) != Some(&view.leader())).collect();
            if unheard.is_empty() && !view.isr().is_empty() {
                return Ok(());
            }
        }
        let options = AdminOptions::new().request_timeout(Some(CALL_TIMEOUT));
        // Even a refusal serves: only the use of the connection matters.
        let call = async |&broker: &i32| admin.describe_configs(&[ResourceSpecifier::Broker(broker)], &options).await;
        block_on(join_all(unheard.iter().map(call)));
    }
    Err(KafkaError::MetadataFetch(RDKafkaErrorCode::LeaderNotAvailable))
}
