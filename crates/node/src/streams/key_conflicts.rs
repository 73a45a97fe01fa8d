//! Lets the node that appended a batch learn whether its idempotency key was first used with another body.
//!
//! Only the order of the log can settle a race between two bodies, so the sender waits until a sequencer has read its
//! batch. Asking the sequencer's node takes a round trip, and no read of the metadata store. The stored decisions give
//! the same answer more slowly, when that node is unreachable or another has taken its place.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stream::StreamId;
use firstlight_model::{Failure, JobId};
use firstlight_storage::streams::{Stream, Streams};
use firstlight_transport::{Call, Exchange};
use tokio::time::sleep;

use crate::cluster::membership::Membership;
use crate::cluster::wire::{Request, decode, encode};

/// How long the sequencer's node has to answer, before the decisions are followed as well.
const HEAD_START: Duration = Duration::from_millis(250);

/// It outlasts a dead sequencer's lease.
const DEADLINE: Duration = Duration::from_secs(5);

/// Whether the batch at `offset` is left out, because another body came first with its key.
pub(crate) async fn is_conflict(
    membership: &Membership,
    exchange: &Exchange,
    stream: &Arc<Stream>,
    partition: u32,
    offset: u64,
) -> Result<bool, Failure> {
    let asked = async {
        let places = stream.id().place(stream.partitions(), &membership.members().ids());
        let request = encode(&Request::IsConflict { stream: stream.id(), partition, offset });
        let reply = exchange.call(*places.get(partition as usize)?, JobId(0), request).recv().await.ok()??;
        decode::<bool>(&reply).ok()
    };
    let decided = async {
        sleep(HEAD_START).await;
        stream.is_conflict_as_decided(partition, offset).await
    };
    tokio::select! {
        Some(is_conflict) = asked => Ok(is_conflict),
        is_conflict = decided => is_conflict,
        () = sleep(DEADLINE) => Err(Failure::Transient(format!(
            "partition {partition} of the stream {} has not yet checked the batch's key; send it again, with the same key",
            stream.name()
        ))),
    }
}

/// Answers [`is_conflict`], if this node reads the batch while the caller still listens.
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
