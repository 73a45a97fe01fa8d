//! Gives a node that was started without `--kafka` the brokers of another member, since it gets a share of streams' work.
//!
//! Invariant: only addresses pass between nodes. This node's own credentials, and its rule on plain text, apply.

use std::sync::Arc;

use firstlight_storage::streams::Streams;

use super::security;
use crate::Settings;
use crate::cluster::membership::Membership;

/// Takes another member's brokers, if this node has no logs yet and there are any.
pub(super) fn adopt(settings: &Settings, membership: &Membership, streams: &Streams) -> anyhow::Result<()> {
    if streams.log_store().is_none()
        && let Some(peer) = membership.members().of_all_builds().find(|member| !member.kafka.is_empty())
    {
        streams.adopt_logs(security::open_kafka(settings, &peer.kafka)?);
        tracing::warn!(peer = peer.name, "this node has no --kafka, and uses another node's brokers");
    }
    Ok(())
}

/// The same, for a cluster that is given its Kafka one node at a time.
pub(super) async fn adopt_later(settings: Settings, membership: Membership, streams: Arc<Streams>) {
    let mut members = membership.changes();
    members.mark_changed();
    while streams.log_store().is_none() && members.changed().await.is_ok() {
        if let Err(error) = adopt(&settings, &membership, &streams) {
            tracing::error!(%error, "this node has no --kafka, and cannot use another node's brokers");
        }
    }
}
