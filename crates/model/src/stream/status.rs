//! What clients are told of a stream, and of the batches that they send to it.

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{RecordCounts, StreamDefinition, UnknownKeys};
use crate::api::Column;

/// The reply to `POST /v1/streams/NAME/records`. A repeat gets the same one, and adds nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ingested {
    /// How many lines are records of the stream.
    pub accepted: u64,
    /// The others, which are kept in `NAME_rejected`.
    pub rejected: Vec<Rejection>,
    /// Up to 20 of the records' keys that are no columns. They are kept in the column `_unknown_keys`.
    #[serde(default, skip_serializing_if = "UnknownKeys::is_empty")]
    pub unknown_keys: UnknownKeys,
}

/// A line that could not be parsed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rejection {
    /// The line's number in the batch, from one.
    pub line: u64,
    /// What is wrong with it.
    pub why: String,
}

/// The reply to `GET /v1/streams/NAME`, and one of the list that `GET /v1/streams` returns.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StreamStatus {
    /// What tells it from an earlier or a later stream of the same name.
    pub id: String,
    /// The stream's name.
    pub name: String,
    /// The stream's definition, as it was last altered.
    pub definition: StreamDefinition,
    /// The columns of its table.
    pub columns: Vec<Column>,
    /// How its log could lose records, and what has gone wrong.
    pub warnings: Vec<String>,
    /// Up to 20 of the keys that its records have had, and that are no columns.
    #[serde(default)]
    pub unknown_keys: UnknownKeys,
    /// The records that have been decided.
    pub records: RecordCounts,
    /// The least of its partitions' watermarks, once all have one.
    pub watermark: Option<DateTime<Utc>>,
    /// Each partition.
    pub partitions: Vec<PartitionStatus>,
}

/// How far one partition has got.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PartitionStatus {
    /// The name of the node that sequences it.
    pub sequencer: Option<String>,
    /// The records that have been decided.
    pub records: RecordCounts,
    /// How many of those are not yet in the tables.
    pub untabled_records: u64,
    /// How many messages in the log are not yet decided, if the log could be asked.
    pub lag_messages: Option<u64>,
    /// The partition's watermark, once it has one.
    pub watermark: Option<DateTime<Utc>>,
    /// Why the partition has stopped, if it has.
    pub halted: Option<String>,
}

/// The reply to `POST /v1/streams/NAME/resumption`. A repeat gets the same one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Resumed {
    /// What each partition that had stopped has gone on without. It is empty if the stream has never been resumed.
    pub lost: Vec<String>,
}
