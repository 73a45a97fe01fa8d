//! When a partition's state is offered for a checkpoint, and what it has gained since the last.
//!
//! Whatever was committed after the last checkpoint is mapped again if its mapper is lost with the reducer, and every
//! answer waits for that. So a checkpoint follows nearly every cut, which is affordable since it need hold only the
//! gain. In a wide job one node's chunks are few, and many nodes would share them out. So there a checkpoint waits until
//! its own node has mapped enough to be missed.

use std::time::Duration;

use firstlight_model::Label;

use super::{Piece, WorkerAction};
use crate::{Digest, ReduceTask, Time};

/// A job shorter than this is cheaper to redo than to checkpoint.
const FIRST_PAUSE: Duration = Duration::from_secs(1);

const PAUSE_MIN: Duration = Duration::from_millis(500);

/// Keeps a job to about 30 writes a second. One with more partitions has more nodes, which redo a loss sooner.
const PAUSE_PER_PARTITION: Duration = Duration::from_millis(30);

/// A wide job maps this much of one node's work again in about a second, which is less than reading a checkpoint takes.
const WIDE_UNSAVED_MAX: Duration = Duration::from_secs(4);

/// Schedules one reducer's incremental checkpoints.
pub(super) struct CheckpointSchedule<D> {
    /// When the next checkpoint may begin. `None` until there is a cut.
    due: Option<Time>,
    is_writing: bool,
    /// How long this node had spent on the job's chunks when the last checkpoint began.
    saved_map_time: Duration,
    /// What was folded since the last checkpoint. `None` if the next must be a full one, as after a failed write.
    gain: Option<Piece<Vec<D>>>,
}

impl<D: Clone> CheckpointSchedule<D> {
    pub(super) fn new() -> Self {
        CheckpointSchedule { due: None, is_writing: false, saved_map_time: Duration::ZERO, gain: None }
    }

    pub(super) fn on_folded(&mut self, label: &Label, digest: Digest, pieces: &[D]) {
        if let Some(gain) = &mut self.gain {
            gain.label = gain.label.join(label).expect("nothing is folded twice");
            gain.digest += digest;
            gain.data.extend_from_slice(pieces);
        }
    }

    /// The state has changed other than by folding, so the next checkpoint must be of all of it.
    pub(super) fn start_over(&mut self) {
        self.gain = None;
    }

    pub(super) fn on_checkpointed(&mut self, written: bool) {
        self.is_writing = false;
        self.gain.take_if(|_| !written);
    }

    /// Whether to begin a checkpoint now. In a wide batch job, `map_time` is what this node has spent on its chunks.
    pub(super) fn is_due(&mut self, now: Time, map_time: Option<Duration>) -> bool {
        let pays = map_time.is_none_or(|time| time >= self.saved_map_time + WIDE_UNSAVED_MAX);
        let is_saved = self.gain.as_ref().is_some_and(|gain| gain.label.is_empty());
        pays && !self.is_writing && !is_saved && now >= *self.due.get_or_insert(now + FIRST_PAUSE)
    }

    pub(super) fn begin(
        &mut self,
        now: Time,
        reduce_task: ReduceTask,
        partitions: u32,
        map_time: Duration,
        state: Piece<D>,
    ) -> WorkerAction<D> {
        self.is_writing = true;
        self.saved_map_time = map_time;
        self.due = Some(now + PAUSE_MIN.max(PAUSE_PER_PARTITION * partitions));
        let gain = self.gain.replace(Piece { label: Label::default(), digest: Digest::default(), data: Vec::new() });
        WorkerAction::Checkpoint { reduce_task, state, gain }
    }
}
