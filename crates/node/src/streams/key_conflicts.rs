//! Detects a batch whose idempotency key was first used with a different body.
//!
//! Only the log's order can decide between two bodies that race, so the ingesting node waits until a sequencer has read
//! its batch. It asks the sequencer's node, which costs one round trip and no read of the metadata store. If that node
//! is slow or has been replaced, the stored decisions give the same answer later.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stream::{Micros, StreamId};
use firstlight_model::{Failure, JobId};
use firstlight_storage::streams::{Stream, Streams};
use firstlight_transport::{Call, Exchange};
use tokio::time::sleep;

use crate::cluster::membership::Membership;
use crate::cluster::wire::{PeerRequest, decode, encode};

/// How long to wait for the sequencer's node before also watching the stored decisions.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// An overloaded metadata store slows every sequencer, and must not be polled for every batch as well.
const HEDGE_DELAY_IN_OVERLOAD: Duration = Duration::from_millis(2500);

/// Longer than a lease, so that the check survives the replacement of a dead sequencer.
const DEADLINE: Duration = Duration::from_secs(5);

/// Whether the batch at `offset` is dropped because its key was first used with a different body.
///
/// Two sequencers may differ on a batch that `is_overdue`, since one may no longer find its key. So only the stored
/// decision is believed.
pub(crate) async fn is_conflict(
    membership: &Membership,
    exchange: &Exchange,
    stream: &Arc<Stream>,
    partition: u32,
    offset: u64,
    arrival: Micros,
    is_overdue: bool,
) -> Result<bool, Failure> {
    let from_sequencer = async {
        let sequencers = stream.id().place(stream.partitions(), &membership.members().ids_of_all_builds());
        let request = encode(&PeerRequest::IsConflict { stream: stream.id(), partition, offset });
        let reply = exchange.call(*sequencers.get(partition as usize)?, JobId(0), request).recv().await.ok()??;
        decode::<bool>(&reply).ok()
    };
    let from_decisions = async {
        sleep(if membership.is_store_overloaded() { HEDGE_DELAY_IN_OVERLOAD } else { HEDGE_DELAY }).await;
        stream.is_conflict_as_decided(partition, offset, arrival).await
    };
    tokio::select! {
        // A failed call disables only this branch, which leaves the answer to the stored decisions.
        Some(is_conflict) = from_sequencer, if !is_overdue => Ok(is_conflict),
        is_conflict = from_decisions => is_conflict,
        () = sleep(DEADLINE) => Err(Failure::Transient(format!(
            "partition {partition} of the stream {} has not yet checked the batch's key; send it again, with the same key",
            stream.name()
        ))),
    }
}

/// Serves another node's [`is_conflict`], replying once this node's sequencer has read the batch.
pub(crate) async fn tell_conflict(
    streams: Arc<Streams>,
    stream: StreamId,
    partition: u32,
    offset: u64,
    mut call: Call,
) {
    let read = async {
        let stream = streams.get(stream).await.ok().filter(|stream| partition < stream.partitions())?;
        stream.is_conflict_as_read(partition, offset).await
    };
    let is_conflict = tokio::select! {
        is_conflict = read => is_conflict,
        () = call.closed() => None,
    };
    if let Some(is_conflict) = is_conflict {
        call.reply(encode(&is_conflict)).await;
    }
}
