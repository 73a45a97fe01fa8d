//! Why a piece of work could not be done.

use serde::{Deserialize, Serialize};

/// An error, sorted by the one thing that the engine must know about it: whether trying elsewhere can help.
///
/// The message is shown to the user as it is, so it says what happened, where, and what to do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The error would recur on any node: bad SQL, a corrupt input file, a sum that overflows.
    #[error("{0}")]
    Permanent(String),
    /// A retry may succeed elsewhere or later: a full disk, a damaged spill, a store that did not answer.
    #[error("{0}")]
    Transient(String),
}

/// Marks an outage. It is in the message, because failures pass through other libraries' errors as text.
const OUTAGE: &str = "(the store may be away)";

/// Signs that a store is there, and will go on refusing until somebody mends something.
const REFUSALS: [&str; 16] = [
    "No space left",
    "quota exceeded",
    "QuotaExceeded",
    "File too large",
    "File name too long",
    "Permission denied",
    "Operation not permitted",
    "AccessControlException",
    "NoSuchBucket",
    "400 Bad Request",
    "401 Unauthorized",
    "403 Forbidden",
    "405 Method Not Allowed",
    "413 Payload Too Large",
    "501 Not Implemented",
    "507 Insufficient Storage",
];

impl Failure {
    /// A transient failure of a store that all nodes use. It is an outage, unless `message` shows that the store is full
    /// or denies this cluster access.
    pub fn of_store(message: String) -> Failure {
        let is_refusal = REFUSALS.iter().any(|sign| message.contains(sign));
        Failure::Transient(if is_refusal || message.contains(OUTAGE) { message } else { format!("{message} {OUTAGE}") })
    }

    /// Whether a store is away, which says nothing against the job. Jobs wait for as long as that lasts.
    pub fn is_outage(&self) -> bool {
        matches!(self, Failure::Transient(message) if message.contains(OUTAGE))
    }
}

/// A message may quote a value of any length, and is logged, sent between nodes, and stored in the job state.
const MESSAGE_BYTES_MAX: usize = 8 << 10;

impl Failure {
    /// The same failure, with a message that is short enough to log, send and store.
    pub fn abridged(self) -> Failure {
        match self {
            Failure::Permanent(message) => Failure::Permanent(abridge(message, MESSAGE_BYTES_MAX)),
            Failure::Transient(message) => Failure::Transient(abridge(message, MESSAGE_BYTES_MAX)),
        }
    }
}

/// Cuts the middle out of a text of over `bytes_max`, and says so. The start of an error says what happened, and its
/// end what to do. Abridging twice changes nothing more.
pub fn abridge(text: String, bytes_max: usize) -> String {
    const NOTE_BYTES_MAX: usize = 48;
    if text.len() <= bytes_max {
        return text;
    }
    let kept_bytes = bytes_max.saturating_sub(NOTE_BYTES_MAX) / 2;
    let (head, tail) = (text.floor_char_boundary(kept_bytes), text.ceil_char_boundary(text.len() - kept_bytes));
    format!("{} [… {} bytes left out …] {}", &text[..head], tail - head, &text[tail..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_text_keeps_both_ends_and_is_cut_only_once() {
        let short = abridge(format!("cannot cast '{}' to INT", "é".repeat(1 << 20)), 101);
        assert!(short.len() <= 101 && short.starts_with("cannot cast 'é") && short.ends_with("é' to INT"), "{short}");
        assert_eq!(abridge(short.clone(), 101), short);
    }
}
