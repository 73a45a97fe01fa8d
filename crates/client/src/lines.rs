//! Events as lines of JSON, and the cutting of one connection's bytes into them.
//!
//! Invariant: a [`Line`] is whole, valid JSON. What a dying node left half written is never passed on.

use firstlight_model::api::Event;
use serde::Deserialize;

/// One event, exactly as the node wrote it. Its rows are not parsed until someone needs them.
#[derive(Clone, Debug)]
pub struct Line {
    pub(crate) head: Head,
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
    /// The exact answer. It is the last event.
    Final,
    /// The estimate at which the job was stopped. It is the last event.
    Stopped,
    /// A published window of a continuous job.
    Window,
    /// Its open windows, so far.
    Provisional,
    /// News that is not an answer.
    Status,
    /// The job failed. The stream of events gives this as [`crate::Error::Failed`].
    Error,
    /// A type that is newer than this client.
    #[serde(other)]
    Unknown,
}

/// What the client itself needs to know of an event.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Head {
    #[serde(rename = "type")]
    pub(crate) kind: Kind,
    pub(crate) job: Option<String>,
    pub(crate) message: Option<String>,
    stream: Option<String>,
    #[serde(default)]
    pub(crate) seq: u64,
    #[serde(default)]
    pub(crate) coverage: f64,
}

impl Line {
    /// Its type.
    pub fn kind(&self) -> Kind {
        self.head.kind
    }

    /// The job that it names, if it names one.
    pub fn job(&self) -> Option<&str> {
        self.head.job.as_deref()
    }

    /// Whether it is the `started` of a job that never ends.
    pub fn is_continuous_start(&self) -> bool {
        self.head.stream.is_some()
    }

    /// Its text, with no line break. [`firstlight_model::api`] has the types to parse it into.
    pub fn json(&self) -> &str {
        &self.json
    }

    pub(crate) fn parse(bytes: Vec<u8>) -> Result<Line, String> {
        let unreadable = |error: &dyn std::error::Error| format!("it sent an event that cannot be read: {error}");
        let json = String::from_utf8(bytes).map_err(|error| unreadable(&error))?;
        Ok(Line { head: serde_json::from_str(&json).map_err(|error| unreadable(&error))?, json })
    }

    /// News from the client itself.
    pub(crate) fn status(state: &str, message: String) -> Option<Line> {
        Line::parse(serde_json::to_vec(&Event::<()>::Status { state: state.into(), message }).ok()?).ok()
    }
}

/// Gathers bytes into lines. The spaces that an idle node sends between lines are dropped.
#[derive(Default)]
pub(crate) struct LineCutter {
    unfinished: Vec<u8>,
}

impl LineCutter {
    /// Takes the next bytes, and returns the lines that they finish.
    pub(crate) fn push(&mut self, mut bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut lines = Vec::new();
        loop {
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
            let mut cutter = LineCutter::default();
            let lines: Vec<_> = bytes.chunks(size).flat_map(|piece| cutter.push(piece)).collect();
            assert_eq!(lines, ["{\"a\": \"é b\"}".as_bytes(), b"{}"]);
        }
    }
}
