//! What nodes say to each other over the exchange, and how values become bytes.
//!
//! The encoding is postcard, which names no fields. That is safe between nodes because they all run one build. What a later
//! build may read is encoded by [`firstlight_model::stored`] instead.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::profile::NodeUsage;
use firstlight_model::stream::StreamId;
use firstlight_model::{Failure, JobId, Label, NodeId, Partition, Plan};
use firstlight_protocol::{
    Assignment, HealthMessage, MapTaskId, Pull, ReduceTask, Report, Slice, Vitals, WaitlistMessage,
};
use firstlight_storage::meta::Version;
use firstlight_storage::streams::PlacedBatch;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A one-way message. It may be lost, and whatever matters is sent again.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// A coordinator's tasks for one worker. The plan comes along until the worker is known to have it.
    Assignment(JobId, Box<Assignment>, Option<Arc<Plan>>),
    /// A coordinator asks a map task to send what it has mapped so far, or if it `must_map`, at least one chunk.
    Collect { job: JobId, map_task: MapTaskId, must_map: bool },
    /// Some of a node's workers tell their coordinators what they have done and hold.
    Reports(Vec<(JobId, Report)>, Vitals),
    /// Tells a job's coordinator or worker that it is cancelled. That is also stored, so this only saves time.
    Cancel(JobId),
    /// A client has asked for the job's progress or its result, and so is still watching.
    Polled(JobId),
    /// The stored job state names the receiver as the coordinator.
    HandOver(JobId),
    /// The sender coordinates the job, but cannot replace this version of its state.
    Relieve(JobId, Option<Version>),
    /// One node's failure detector speaks to another's.
    Health(Vitals, HealthMessage),
    /// One node's waitlist speaks to another's.
    Waitlist(WaitlistMessage),
    /// The receiver is to send each of these nodes its [`Message::Assignment`].
    Relay(JobId, Vec<(NodeId, Assignment)>, Option<Arc<Plan>>),
}

/// The header of a call, which says what is streamed in each direction.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// The caller sends a slice's pages. The reply is an [`ACKNOWLEDGEMENT`]. If it `is_paced`, they come only
    /// once the receiver reads.
    Slice { slice: Slice, is_paced: bool },
    /// The caller sends a partition's partial result at cut `seq`. The reply is an [`ACKNOWLEDGEMENT`].
    /// It is read only if the coordinator has `room_bytes` for it. A continuous job's is always read.
    /// No report follows a job's last reduce, so what the node has `used` comes along.
    PartialResult { reduce_task: ReduceTask, seq: u64, room_bytes: Option<u64>, used: Box<NodeUsage> },
    /// Fetches retained runs for a reducer that is being rebuilt. The reply is a label within `wanted` and its digest,
    /// then that partition's pages of it.
    RetainedRuns { partition: Partition, wanted: Label },
    /// Fetches a stage's output. The reply is the label that was asked for, then its pages; or nothing, if they are not
    /// yet made.
    Pull(Pull),
    /// The caller sends this user's submission. The first reply says whether the job has started, and its updates follow.
    Submit { user: String, is_administrator: bool },
    /// The replies are the job's `JobUpdate`s, from the latest estimate on.
    Follow,
    /// The replies are the job's updates, forwarded from this coordinator, which the caller cannot reach.
    FollowFor(NodeId),
    /// The reply is whether the object store at this URL answers the receiver in time.
    ProbeStore { url: String, within: Duration },
    /// The reply is this blob of an index, or nothing if the caller must read it from the shared store.
    IndexBlob { name: String },
    /// The caller sends this blob, which it has just stored. The call ends once the receiver has it.
    NewIndexBlob { name: String },
    /// The receiver is to compare this table with its source. The reply is an [`ACKNOWLEDGEMENT`], once the entry is current.
    CheckTable { name: String },
    /// The reply is the receiver's wall clock.
    Time,
    /// The reply is the receiver's load, and the memory and disk that this job takes there.
    Load,
    /// The receiver is to hand its work over and leave. The reply is an [`ACKNOWLEDGEMENT`].
    Drain,
    /// The reply is the verdict on this batch. It comes once the receiver's sequencer has read the batch.
    Admission { stream: StreamId, placed: PlacedBatch },
    /// The reply is what the receiver has lately read of this stream in the metadata store.
    ReadStream { name: String, wants_heads: bool },
}

/// The reply which says that the receiver has all that the caller sent.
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
