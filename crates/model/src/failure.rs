//! Why a piece of work could not be done.

use serde::{Deserialize, Serialize};

/// An error, sorted by what the engine does about it. The kind is decided where the error arises, and never from its
/// message, which may quote a user's text.
///
/// The message is shown to the user as it is, so it says what happened, where, and what to do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The error would recur on any node: bad SQL, a corrupt input file, a sum that overflows.
    #[error("{0}")]
    Permanent(String),
    /// A retry may succeed elsewhere or later: a full disk, a damaged spill, a request that got no answer.
    ///
    /// The kinds below may pass too, so decide on a retry by [`Failure::is_retryable`].
    #[error("{0}")]
    Transient(String),
    /// A store that all nodes use is away, which says nothing against the job. Jobs wait for as long as that lasts.
    #[error("{0} (the store may be away)")]
    Outage(String),
    /// An object in the shared store fails its checksums. Reading it again helps only once it has been written again.
    #[error("{0}")]
    Damaged(String),
}

/// A message may quote a value of any length, and is logged, sent between nodes, and stored in the job state.
const MESSAGE_BYTES_MAX: usize = 8 << 10;

impl Failure {
    /// Whether the work may succeed elsewhere or later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Failure::Permanent(_) => false,
            Failure::Transient(_) | Failure::Outage(_) | Failure::Damaged(_) => true,
        }
    }

    /// The same failure, for a caller to whom even a permanent one may pass.
    pub fn into_retryable(self) -> Failure {
        if self.is_retryable() { self } else { Failure::Transient(self.to_string()) }
    }

    /// A failure of the same kind, with the message that `reword` makes of this one's.
    pub fn reworded(mut self, reword: impl FnOnce(String) -> String) -> Failure {
        let (Failure::Permanent(message)
        | Failure::Transient(message)
        | Failure::Outage(message)
        | Failure::Damaged(message)) = &mut self;
        *message = reword(std::mem::take(message));
        self
    }

    /// The same failure, with a message that is short enough to log, send and store.
    pub fn abridged(self) -> Failure {
        self.reworded(|message| abridge(message, MESSAGE_BYTES_MAX))
    }
}

/// The room that an abridged text keeps for saying so.
const NOTE_BYTES_MAX: usize = 48;

/// Whether [`abridge`] may have made this `text` of a longer one.
pub fn may_be_abridged(text: &str, bytes_max: usize) -> bool {
    text.len() + NOTE_BYTES_MAX >= bytes_max
}

/// Cuts the middle out of a text of over `bytes_max`, and says so. The start of an error says what happened, and its
/// end what to do. Abridging twice changes nothing more.
pub fn abridge(text: String, bytes_max: usize) -> String {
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
