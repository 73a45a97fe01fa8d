//! Reads the timestamps of what an existing topic holds, before the sequencer decides any of it: see [`TopicHistory`].
//!
//! The survey is stored in the head as it goes, so a successor carries on with it, and a standby sees that it advances.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::{Head, TopicHistory};
use firstlight_storage::streams::{Reader, Stamp};

use super::partition::OwnedPartition;

const STEP_PERIOD: Duration = Duration::from_millis(200);

/// An open transaction hides the end of the history. After this long, the records before it go to the table meanwhile.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A survey that is under way.
pub(super) struct Survey {
    pub(super) history: TopicHistory,
    reader: Option<Box<dyn Reader>>,
    last_progress: Instant,
}

impl Survey {
    /// Carries on with the survey in `head`, or starts one of all that the partition has not yet decided.
    pub(super) fn resume(owned: &OwnedPartition, head: &Head) -> Result<Survey, Failure> {
        let history = match &head.topic_history {
            Some(history) => history.clone(),
            None => {
                TopicHistory::new(head.position.offset, owned.wait(owned.stream.log(owned.partition).confirm_end())?)
            }
        };
        Ok(Survey { history, reader: None, last_progress: Instant::now() })
    }

    /// Whether the sequencer should not wait for the survey.
    pub(super) fn is_stalled(&self) -> bool {
        self.last_progress.elapsed() > STALL_TIMEOUT
    }

    /// Reads on for a moment.
    pub(super) fn step(&mut self, owned: &OwnedPartition) -> Result<(), Failure> {
        let (history, log) = (&mut self.history, owned.stream.log(owned.partition));
        if history.is_surveyed() {
            return Ok(());
        }
        let mut reader = self.reader.take().map_or_else(|| log.reader(history.surveyed), Ok)?;
        let read = reader.read(Instant::now() + STEP_PERIOD, history.end, &mut |message| {
            if let Some(Stamp::Producer(time) | Stamp::Broker(time)) = message.stamp {
                history.note(message.offset, time);
            }
            Ok(true)
        });
        let surveyed = match read {
            Ok(offset) => {
                self.reader = Some(reader);
                offset
            }
            // Offsets have expired, or else the log was cut short. The sequencer's own reader judges either loss.
            Err(Failure::Permanent(_)) => {
                let (first, _) = owned.wait(log.bounds())?;
                if first > history.surveyed { first } else { history.end }
            }
            Err(failure) => return Err(failure),
        };
        if std::mem::replace(&mut history.surveyed, surveyed) < surveyed {
            self.last_progress = Instant::now();
        }
        Ok(())
    }
}
