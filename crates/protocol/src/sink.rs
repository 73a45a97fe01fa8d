//! The order of a sink's steps, by which each window reaches its destination whatever fails.
//!
//! Two places say how far a sink has got. Its *cursor* in the metadata store moves only after a delivery, so no window
//! is lost. A transactional destination also keeps a number of its own, which is committed with the windows themselves.
//!
//! Invariant: a session sends only after it has fenced all earlier ones at the destination, and then read that number.
//! So nobody else has committed since, and no window is committed twice. Any failure may hide a success, so it ends the
//! session. A webhook has no fence and no number, and may get a window again.

/// What the node that runs a sink must do next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SinkStep {
    /// Read the cursor.
    #[default]
    Load,
    /// Fence earlier sessions at the destination, and then read its number.
    Open {
        /// What the cursor said.
        stored: u64,
    },
    /// Wait for some windows, and deliver them.
    Send {
        /// The last window not to send.
        after: u64,
    },
    /// Move the cursor, unless another session has.
    Record {
        /// The last window that the destination has.
        delivered: u64,
    },
}

impl SinkStep {
    /// The step after this one, which has succeeded and found `seq`: the cursor, the destination's number (zero if it has
    /// none), or the last window that was sent or recorded. After a failure, start again with the default.
    pub fn next(self, seq: u64) -> SinkStep {
        match self {
            SinkStep::Load => SinkStep::Open { stored: seq },
            // The destination forgets its number if it goes unused for long, so the cursor may be the later of the two.
            SinkStep::Open { stored } if seq <= stored => SinkStep::Send { after: stored },
            SinkStep::Open { .. } | SinkStep::Send { .. } => SinkStep::Record { delivered: seq },
            SinkStep::Record { delivered } => SinkStep::Send { after: delivered },
        }
    }
}
