//! Rule 6: no client is given an answer older than one that it may have seen.

/// The oldest cut that one stream of events may still show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Floor {
    least_seq: u64,
}

impl Floor {
    /// The floor for a client that attaches now.
    ///
    /// `after` is the last answer that the client says it has. `stored_seq` must come from a linearizable read of the
    /// job state, made after the client asked: by rule 4, nothing later can have been shown to anyone, through any
    /// node.
    pub fn new(after: u64, stored_seq: u64) -> Floor {
        Floor { least_seq: after.saturating_add(1).max(stored_seq) }
    }

    /// Whether the answer at cut `seq` may be shown. If so, the floor rises past it.
    #[must_use]
    pub fn admit(&mut self, seq: u64) -> bool {
        let fresh = seq >= self.least_seq;
        if fresh {
            self.least_seq = seq + 1;
        }
        fresh
    }
}
