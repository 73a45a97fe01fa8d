//! Splits a connection's bytes into events, one line of JSON each.
//!
//! Invariant: a [`Line`] is complete, valid JSON. A line that a dying node left half written is never delivered.

use std::collections::BTreeMap;

use firstlight_model::api::{AsOf, Event, StopReason};
use serde::Deserialize;

/// One event, exactly as the node wrote it. Its rows are not parsed until someone needs them.
#[derive(Clone, Debug)]
pub struct Line {
    pub(crate) header: EventHeader,
    json: String,
}

/// The `type` of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The first event.
    Started,
    /// An early answer.
    Estimate,
    /// The exact answer, which ends the stream.
    Final,
    /// The estimate at which the job was stopped, which ends the stream.
    Stopped,
    /// A published window of a continuous job.
    Window,
    /// The results so far of a continuous job's open windows.
    Provisional,
    /// A change in the job's or the connection's state, such as a recovery.
    Status,
    /// The job failed. The stream of events gives this as [`crate::Error::Failed`].
    Error,
    /// A type that is newer than this client.
    #[serde(other)]
    Unknown,
}

/// The few fields of an event that the client needs for ordering and failover.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct EventHeader {
    #[serde(rename = "type")]
    pub(crate) kind: Kind,
    pub(crate) job: Option<String>,
    pub(crate) message: Option<String>,
    pub(crate) coordinator: Option<String>,
    stream: Option<String>,
    reason: Option<StopReason>,
    #[serde(default)]
    pub(crate) resubmit: bool,
    #[serde(default)]
    as_of: BTreeMap<String, AsOf>,
    #[serde(default)]
    pub(crate) seq: u64,
    #[serde(default)]
    pub(crate) coverage: f64,
}

impl Line {
    /// The event's type.
    pub fn kind(&self) -> Kind {
        self.header.kind
    }

    /// The id of the job, if the event carries one.
    pub fn job(&self) -> Option<&str> {
        self.header.job.as_deref()
    }

    /// For a `started` event, the version of each table that the job reads.
    pub fn as_of(&self) -> &BTreeMap<String, AsOf> {
        &self.header.as_of
    }

    /// Whether this is the `started` event of a continuous job.
    pub fn is_continuous_start(&self) -> bool {
        self.header.stream.is_some()
    }

    /// Whether this is a `stopped` event that a cancel caused, and not the job's `until_error`.
    pub fn is_cancellation(&self) -> bool {
        self.kind() == Kind::Stopped && self.header.reason != Some(StopReason::UntilError)
    }

    /// The event's text, without the line break. [`firstlight_model::api`] has the types to parse it into.
    pub fn json(&self) -> &str {
        &self.json
    }

    pub(crate) fn parse(bytes: Vec<u8>) -> Result<Line, String> {
        let unreadable = |error: &dyn std::error::Error| format!("it sent an event that cannot be read: {error}");
        let json = String::from_utf8(bytes).map_err(|error| unreadable(&error))?;
        Ok(Line { header: serde_json::from_str(&json).map_err(|error| unreadable(&error))?, json })
    }

    /// A `status` event made by the client itself, rather than by a node.
    pub(crate) fn status(state: &str, message: String) -> Option<Line> {
        Line::parse(serde_json::to_vec(&Event::<()>::Status { state: state.into(), message, place: None }).ok()?).ok()
    }
}

/// Reassembles lines from network reads, dropping the heartbeat spaces that an idle node sends between lines.
#[derive(Default)]
pub(crate) struct LineSplitter {
    unfinished: Vec<u8>,
}

impl LineSplitter {
    /// Takes the next bytes, and returns the lines that they finish.
    pub(crate) fn push(&mut self, mut bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut lines = Vec::new();
        loop {
            // Whitespace is a heartbeat only between lines. Inside one it may be part of a string.
            if self.unfinished.is_empty() {
                bytes = bytes.trim_ascii_start();
            }
            let Some(end) = memchr::memchr(b'\n', bytes) else {
                self.unfinished.extend_from_slice(bytes);
                return lines;
            };
            self.unfinished.extend_from_slice(&bytes[..end]);
            lines.push(std::mem::take(&mut self.unfinished));
            bytes = &bytes[end + 1..];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_the_same_wherever_the_bytes_are_split() {
        let bytes = "  {\"a\": \"é b\"}\n \n  {}\n {\"half".as_bytes();
        for size in 1..=bytes.len() {
            let mut splitter = LineSplitter::default();
            let lines: Vec<_> = bytes.chunks(size).flat_map(|piece| splitter.push(piece)).collect();
            assert_eq!(lines, ["{\"a\": \"é b\"}".as_bytes(), b"{}"]);
        }
    }
}
