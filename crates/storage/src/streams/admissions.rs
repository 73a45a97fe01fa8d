//! Finds out whether an appended batch conflicts with an earlier one, by having the same idempotency key and another
//! body.
//!
//! The order of the log decides that, so every sequencer reaches the same verdict, even a deposed one, and it need not
//! be stored before it is reported. The node that reads the batch knows at once; any other learns from the stored
//! decision. The exception is an overdue batch, whose verdict is reported only once it is stored.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::stream::{APPEND_DELAY_MAX, Admission, Micros};

use super::Stream;

/// Senders ask within moments of appending. One that asks about an older batch is answered from the decisions.
const REMEMBERED_MAX: usize = 1024;

/// For a partition's latest batches that this node's sequencer has read: by offset, whether each is a conflict.
pub(super) type Admissions = std::collections::BTreeMap<u64, bool>;

impl Stream {
    /// Records the local sequencer's verdict on a batch, for the request that appended it.
    pub fn note_admission(&self, partition: u32, offset: u64, admission: Admission) {
        self.state_of(partition).admissions.send_modify(|admissions| {
            admissions.insert(offset, admission == Admission::Conflict);
            if admissions.len() > REMEMBERED_MAX {
                admissions.pop_first();
            }
        });
    }

    /// Whether the batch at `offset` is a conflict, once this node has read it. That may never happen, so use a
    /// timeout.
    pub async fn is_conflict_as_read(&self, partition: u32, offset: u64) -> Option<bool> {
        let mut admissions = self.state_of(partition).admissions.subscribe();
        self.log(partition).wake_readers(offset);
        admissions.wait_for(|admissions| admissions.contains_key(&offset)).await.ok()?.get(&offset).copied()
    }

    /// Whether the batch at `offset` is a conflict, once a sequencer on any node has stored its decision. Fails
    /// permanently if the partition halts first. A batch that was left out long after its `arrival` may only have been too
    /// old to check, which is a transient failure.
    pub async fn is_conflict_as_decided(
        self: &Arc<Self>,
        partition: u32,
        offset: u64,
        arrival: Micros,
    ) -> Result<bool, Failure> {
        let unseen = || Failure::Transient(format!("cannot find what became of a batch of the stream {}", self.name()));
        let mut receiver = self.watch(partition);
        let decided = receiver.wait_for(|progress| progress.position.offset > offset || progress.halted.is_some());
        let progress = decided.await.map_err(|_| unseen())?.clone();
        // A batch that was decided before the halt counts, and its sender must be told so.
        if let Some(why) = progress.halted.filter(|_| progress.position.offset <= offset) {
            return Err(Failure::Permanent(why));
        }
        // The batch is recent, so search backwards for the decision that covers it.
        for seq in (0..progress.position.seq).rev() {
            let decision = self.decisions(partition, seq..seq + 1).await?.pop().ok_or_else(unseen)?;
            if decision.from.offset <= offset {
                let is_conflict = decision.conflicts.contains(&offset);
                if is_conflict && decision.clock.saturating_sub(arrival) > APPEND_DELAY_MAX {
                    return Err(Failure::Transient(format!(
                        "the batch took too long to reach the stream {}, and was left out; send it again, with the same key",
                        self.name()
                    )));
                }
                return Ok(is_conflict);
            }
        }
        Err(unseen())
    }
}
