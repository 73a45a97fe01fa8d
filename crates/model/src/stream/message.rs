//! What is stored about a log's messages, so that a later reading of them can be held to the first.

use serde::{Deserialize, Serialize};

/// Tells a message from any other that a log might later hold at its offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The message's offset.
    pub offset: u64,
    /// The digest of its payload and its timestamp.
    pub digest: u64,
}

/// A version of the rules that accept or reject an existing topic's messages. A chunk is replayed by its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decoding {
    /// Before format 6: the lists and enums of Avro messages were measured against the bytes of all that were decoded together.
    #[default]
    ByBatch,
    /// A message's fate does not depend on its neighbours.
    ByMessage,
}

impl Decoding {
    /// The rules for new chunks.
    pub const CURRENT: Decoding = Decoding::ByMessage;
}
