//! Opens a job's calls to other nodes, and stores the runs that they send.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::profile::NodeUsage;
use firstlight_model::{Failure, JobId, Label, NodeId, Partition};
use firstlight_protocol::{Piece, Pull, Pulled, ReduceTask, Slice};
use firstlight_transport::{Call, Exchange};

use super::turns::FetchTurns;
use crate::cluster::wire::{ACKNOWLEDGEMENT, PeerRequest, decode, encode};
use crate::worker::data::Data;
use crate::worker::transfer::{PageTransfer, TransferError};

/// Makes one job's requests of other nodes.
#[derive(Clone)]
pub(in crate::worker) struct ShuffleClient {
    job: JobId,
    exchange: Exchange,
    transfer: Arc<PageTransfer>,
    fetch_turns: Arc<FetchTurns>,
    slice_turns: Arc<FetchTurns>,
}

impl ShuffleClient {
    pub(in crate::worker) fn new(job: JobId, exchange: Exchange, transfer: Arc<PageTransfer>) -> ShuffleClient {
        let turns = || Arc::new(FetchTurns::new());
        ShuffleClient { job, exchange, transfer, fetch_turns: turns(), slice_turns: turns() }
    }

    /// Stores the pages of a slice that a mapper is pushing on `call`.
    pub(in crate::worker) async fn receive_slice(
        &self,
        slice: &Slice,
        is_paced: bool,
        call: &mut Call,
    ) -> Result<Data, TransferError> {
        if !is_paced {
            return self.transfer.receive(&slice.label, true, call).await;
        }
        self.transfer.receive(&slice.label, true, &mut self.slice_turns.open(call.peer(), || call).await).await
    }

    /// Asks for a stage's output by long polling: the other node holds the call until it has the output, or times out.
    /// So nothing needs to announce that a stage is done, and a node is never sent what it does not yet want.
    pub(in crate::worker) async fn pull_stage_output(
        &self,
        from: NodeId,
        pull: Pull,
    ) -> Result<Pulled<Data>, TransferError> {
        let mut call = self.call(from, &PeerRequest::Pull(pull));
        let Some(header) = call.recv().await.map_err(TransferError::Remote)? else { return Ok(Pulled::NotYet) };
        let (label, digest) = decode(&header).map_err(TransferError::Remote)?;
        let data = self.transfer.receive(&label, false, &mut call).await?;
        Ok(Pulled::Held { bytes: data.snapshot().bytes(), label, digest, data })
    }

    /// Fetches one partition of the parcels that `from` has retained, as far as they lie within `wanted`.
    pub(in crate::worker) async fn fetch_retained_runs(
        &self,
        from: NodeId,
        partition: Partition,
        wanted: &Label,
    ) -> Result<Option<Piece<Data>>, Failure> {
        let request = PeerRequest::RetainedRuns { partition, wanted: wanted.clone() };
        let mut call = self.fetch_turns.open(from, || self.call(from, &request)).await;
        self.transfer.receive_piece(&mut call, wanted).await
    }

    /// Sends the coordinator a partition's partial result at cut `seq`, and waits for it to be acknowledged.
    pub(in crate::worker) async fn send_partial_result(
        &self,
        coordinator: NodeId,
        reduce_task: ReduceTask,
        seq: u64,
        room_bytes: Option<u64>,
        used: Box<NodeUsage>,
        partial_result: Bytes,
    ) -> Result<(), Failure> {
        let mut call = self.call(coordinator, &PeerRequest::PartialResult { reduce_task, seq, room_bytes, used });
        // A coordinator that has no room acknowledges without reading, which fails the send.
        _ = call.send(partial_result).await;
        acknowledgement(call).await
    }

    pub(super) fn call(&self, to: NodeId, request: &PeerRequest) -> Call {
        self.exchange.call(to, self.job, encode(request))
    }
}

/// Waits for the other node to say that it holds what was sent on `call`.
pub(super) async fn acknowledgement(mut call: Call) -> Result<(), Failure> {
    match call.recv().await? {
        Some(reply) if reply == ACKNOWLEDGEMENT => Ok(()),
        _ => Err(Failure::Transient("the other node did not take what it was sent".to_owned())),
    }
}
