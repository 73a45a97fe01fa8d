//! Selects designs that are being compared, by a word in `FIRSTLIGHT_TRIAL`. See journal entries 15 and 16.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Trial {
    /// Recover without checkpoints.
    KeptRunsAlone,
    /// Recover without kept runs.
    CheckpointsAlone,
    /// Every node sends at every refresh.
    EveryNodeSends,
    /// Every chunk is a parcel.
    EveryChunkAlone,
}

static CHOSEN: LazyLock<Option<Trial>> = LazyLock::new(|| match std::env::var("FIRSTLIGHT_TRIAL").ok()?.as_str() {
    "kept-runs" => Some(Trial::KeptRunsAlone),
    "checkpoints" => Some(Trial::CheckpointsAlone),
    "every-node" => Some(Trial::EveryNodeSends),
    "every-chunk" => Some(Trial::EveryChunkAlone),
    _ => None,
});

impl Trial {
    pub(crate) fn is_on(self) -> bool {
        *CHOSEN == Some(self)
    }
}
