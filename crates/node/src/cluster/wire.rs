//! What nodes say to each other over the exchange, and how values become bytes.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::stream::StreamId;
use firstlight_model::{Failure, JobId, Label, NodeId, Partition, Plan};
use firstlight_protocol::{Assignment, MapTaskId, Pull, ReduceTask, Report, Slice};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A message about one job. It may be lost.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// With the plan, until the worker is known to have it.
    Assignment(JobId, Box<Assignment>, Option<Arc<Plan>>),
    Collect(JobId, MapTaskId),
    Report(JobId, Box<Report>),
    Cancel(JobId),
    /// The stored job state names the receiver as the coordinator.
    HandOver(JobId),
}

/// What a call is for.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The caller sends a slice's pages. The reply is an [`ACKNOWLEDGEMENT`].
    Slice(Slice),
    /// The caller sends a partition's yield. The reply is an [`ACKNOWLEDGEMENT`].
    PartialResult { reduce_task: ReduceTask, seq: u64 },
    /// The reply is a label within `wanted` and its digest, then that partition's pages of it.
    Kept { partition: Partition, wanted: Label },
    /// The reply is the label that was asked for, then its pages; or nothing, if they are not yet made.
    Pull(Pull),
    /// The replies are the job's [`News`](crate::jobs::event::News), from the latest estimate on.
    Follow,
    /// The same, passed on from a coordinator that the caller cannot reach.
    FollowFor(NodeId),
    /// The reply is whether that node fails to respond to this one too.
    Testify(NodeId),
    /// The reply is what the node's own clock says.
    Time,
    /// The reply is the node's load, and the room that this job takes there.
    Load,
    /// The node is to leave. The reply is an [`ACKNOWLEDGEMENT`].
    Drain,
    /// The reply is whether the batch at this offset reuses another body's idempotency key, once the node has read it.
    IsConflict { stream: StreamId, partition: u32, offset: u64 },
}

pub(crate) const ACKNOWLEDGEMENT: Bytes = Bytes::from_static(b"held");

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data always serialises").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    postcard::from_bytes(bytes).map_err(|error| {
        let what = std::any::type_name::<T>();
        Failure::Transient(format!("cannot decode a {what}: {error}; check that all nodes run the same build"))
    })
}
