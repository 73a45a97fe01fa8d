//! Finds out what became of an appended batch: whether it is the first with its idempotency key, a repeat or a conflict.
//!
//! The order of the log decides that, so every sequencer reaches the same verdict, even a deposed one, and it need not
//! be stored before it is reported. The node that reads the batch knows at once; any other learns from the stored
//! decision. The exception is an overdue batch, whose verdict is reported only once it is stored.
//!
//! Invariant: a verdict is about one batch, and never just its offset, which a log that was cut short gives out again.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::stream::{APPEND_DELAY_MAX, Admission, BatchId, Micros};
use serde::{Deserialize, Serialize};

use super::Stream;

/// Senders ask within moments of appending. One that asks about an older batch is answered from the decisions.
const REMEMBERED_MAX: usize = 1024;

/// A partition's latest batches that this node's sequencer has read, by offset, with its verdicts.
pub(super) type Admissions = std::collections::BTreeMap<u64, (BatchId, Admission)>;

/// A batch, and where the log put it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub struct PlacedBatch {
    pub partition: u32,
    pub offset: u64,
    pub batch: BatchId,
}

impl Stream {
    /// Records the local sequencer's verdict on a batch, for the request that appended it.
    pub fn note_admission(&self, PlacedBatch { partition, offset, batch }: PlacedBatch, admission: Admission) {
        self.state_of(partition).admissions.send_modify(|admissions| {
            admissions.insert(offset, (batch, admission));
            if admissions.len() > REMEMBERED_MAX {
                admissions.pop_first();
            }
        });
    }

    /// The verdict on a batch, once this node has read it. That may never happen, so use a
    /// timeout.
    pub async fn admission_as_read(&self, PlacedBatch { partition, offset, batch }: PlacedBatch) -> Option<Admission> {
        let mut admissions = self.state_of(partition).admissions.subscribe();
        self.log(partition).wake_readers(offset);
        let verdict = |read: &Admissions| read.get(&offset).filter(|it| it.0 == batch).map(|it| it.1);
        verdict(&*admissions.wait_for(|read| verdict(read).is_some()).await.ok()?)
    }

    /// The verdict on a batch, once a sequencer on any node has stored its decision. Fails
    /// permanently if the partition halts first. A batch that was left out long after its `arrival` may only have been too
    /// old to check, which is a transient failure.
    pub async fn admission_as_decided(
        self: &Arc<Self>,
        PlacedBatch { partition, offset, batch }: PlacedBatch,
        arrival: Micros,
    ) -> Result<Admission, Failure> {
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
                let Some(admission) = decision.admission_of(offset, batch) else {
                    return Err(Failure::Transient(format!(
                        "the log of the stream {} put the batch at an offset that had already been read; send it again, with the same key",
                        self.name()
                    )));
                };
                if admission == Admission::Conflict && decision.clock.saturating_sub(arrival) > APPEND_DELAY_MAX {
                    return Err(Failure::Transient(format!(
                        "the batch took too long to reach the stream {}, and was left out; send it again, with the same key",
                        self.name()
                    )));
                }
                return Ok(admission);
            }
        }
        Err(unseen())
    }
}
