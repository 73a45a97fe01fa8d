//! Detects a batch whose idempotency key was first used with a different body.
//!
//! Only the log's order can decide between two bodies that race, so the ingesting node waits until a sequencer has read
//! its batch. It asks the sequencer's node, which costs one round trip and no read of the metadata store. If that node
//! is slow or has been replaced, the stored decisions give the same answer later.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stream::{Admission, Micros, StreamId};
use firstlight_model::{Failure, JobId};
use firstlight_storage::streams::{PlacedBatch, Stream, Streams};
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

/// A sequencer's verdict on the `placed` batch.
///
/// If it `needs_decision`, only the stored decision is believed. Two sequencers may differ on an overdue batch, since one may
/// no longer find its key.
pub(crate) async fn admission_of(
    membership: &Membership,
    exchange: &Exchange,
    stream: &Arc<Stream>,
    placed: PlacedBatch,
    arrival: Micros,
    needs_decision: bool,
) -> Result<Admission, Failure> {
    let partition = placed.partition;
    let from_sequencer = async {
        let sequencers = stream.id().place(stream.partitions(), &membership.members().ids_of_all_builds());
        let request = encode(&PeerRequest::Admission { stream: stream.id(), placed });
        let reply = exchange.call(*sequencers.get(partition as usize)?, JobId(0), request).recv().await.ok()??;
        decode::<Admission>(&reply).ok()
    };
    let from_decisions = async {
        sleep(if membership.is_store_overloaded() { HEDGE_DELAY_IN_OVERLOAD } else { HEDGE_DELAY }).await;
        stream.admission_as_decided(placed, arrival).await
    };
    tokio::select! {
        // A failed call disables only this branch, which leaves the answer to the stored decisions.
        Some(admission) = from_sequencer, if !needs_decision => Ok(admission),
        admission = from_decisions => admission,
        () = sleep(DEADLINE) => Err(Failure::Transient(format!(
            "partition {partition} of the stream {} has not yet checked the batch's key; send it again, with the same key",
            stream.name()
        ))),
    }
}

/// Serves another node's [`admission_of`], replying once this node's sequencer has read the batch.
pub(crate) async fn tell_admission(streams: Arc<Streams>, stream: StreamId, placed: PlacedBatch, mut call: Call) {
    let read = async {
        let stream = streams.get(stream).await.ok().filter(|stream| placed.partition < stream.partitions())?;
        stream.admission_as_read(placed).await
    };
    let admission = tokio::select! {
        admission = read => admission,
        () = call.closed() => None,
    };
    if let Some(admission) = admission {
        call.reply(encode(&admission)).await;
    }
}
