//! The few replies of etcd's JSON gateway that we read, with only the fields that we use.
//!
//! The gateway writes bytes in base64 and 64-bit numbers as strings, and leaves out every field that is zero or empty.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub(super) const RANGE: &str = "kv/range";
pub(super) const TXN: &str = "kv/txn";
pub(super) const COMPACTION: &str = "kv/compaction";
pub(super) const WATCH: &str = "watch";
pub(super) const LEASE_GRANT: &str = "lease/grant";
pub(super) const LEASE_KEEP_ALIVE: &str = "lease/keepalive";
pub(super) const LEASE_REVOKE: &str = "lease/revoke";

#[derive(Deserialize)]
pub(super) struct Header {
    #[serde(deserialize_with = "number")]
    pub revision: i64,
}

#[derive(Deserialize)]
pub(super) struct KeyValue {
    #[serde(deserialize_with = "bytes")]
    pub key: Vec<u8>,
    #[serde(deserialize_with = "number")]
    pub mod_revision: i64,
    #[serde(default, deserialize_with = "bytes")]
    pub value: Vec<u8>,
    #[serde(default, deserialize_with = "number")]
    pub lease: i64,
}

#[derive(Deserialize)]
pub(super) struct Range {
    pub header: Header,
    #[serde(default)]
    pub kvs: Vec<KeyValue>,
    #[serde(default, deserialize_with = "number")]
    pub count: i64,
    /// Whether a limit left keys out.
    #[serde(default)]
    pub more: bool,
}

#[derive(Deserialize)]
pub(super) struct Txn {
    pub header: Header,
    #[serde(default)]
    pub succeeded: bool,
    #[serde(default)]
    pub responses: Vec<TxnResponse>,
}

/// The outcome of one operation of a transaction. Only a read's is kept.
#[derive(Deserialize)]
pub(super) struct TxnResponse {
    pub response_range: Option<TxnRange>,
}

#[derive(Deserialize)]
pub(super) struct TxnRange {
    #[serde(default)]
    pub kvs: Vec<KeyValue>,
}

#[derive(Deserialize)]
pub(super) struct Grant {
    pub header: Header,
    #[serde(rename = "ID", deserialize_with = "number")]
    pub id: i64,
}

#[derive(Deserialize)]
pub(super) struct Renewal {
    /// Zero or negative if the lease has expired.
    #[serde(rename = "TTL", default, deserialize_with = "number")]
    pub ttl_seconds: i64,
}

/// One line of a streamed reply. A line that reports an error does not parse as this.
#[derive(Deserialize)]
pub(super) struct Streamed<T> {
    pub result: T,
}

#[derive(Deserialize)]
pub(super) struct Changes {
    #[serde(default)]
    pub canceled: bool,
    #[serde(default)]
    pub events: Vec<WatchEvent>,
}

#[derive(Deserialize)]
pub(super) struct WatchEvent {
    #[serde(rename = "type", default)]
    pub kind: EventKind,
    pub kv: KeyValue,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub(super) enum EventKind {
    #[default]
    Put,
    Delete,
}

pub(super) fn encode(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(from)?).map_err(D::Error::custom)
}

fn number<'de, D: Deserializer<'de>>(from: D) -> Result<i64, D::Error> {
    String::deserialize(from)?.parse().map_err(D::Error::custom)
}
