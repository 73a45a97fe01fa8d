//! Opens a log where a sequencer left off, and checks that it is still the log which was read.
//!
//! Invariant: a log loses only its end. So if it still holds the last message that was read, no earlier one has been replaced.
//!
//! The reader that finds that message goes on to read the rest. Kafka's client then knows the message's leader epoch, and
//! fails if the log is later cut short below it.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::Fingerprint;

use super::log::RESUME_ADVICE;
use super::{Reader, ReaderBackoff, Stream};

/// A reader passes transaction markers only at the end of a read.
const READ_TIME: Duration = Duration::from_millis(100);

/// Whether a log goes on from what was read of it.
pub enum Continuity {
    /// It does, and this reader is at the next offset.
    Intact(Box<dyn Reader>),
    /// The last message is gone, as after a trim or a compaction, and nothing has taken its place.
    Unproven,
    /// The log was cut short, and may have grown again. The partition must halt, for this reason.
    Broken(String),
}

impl Stream {
    /// Checks a partition that has been read up to `offset`, and whose `last` message before that is known. It blocks.
    pub fn check_continuity(
        &self,
        partition: u32,
        last: Fingerprint,
        offset: u64,
        backoff: &ReaderBackoff,
    ) -> Result<Continuity, Failure> {
        let (runtime, log) = (&self.stores.runtime, self.log(partition));
        let broken = |how: String| {
            let place = format!("partition {partition} in the log of the stream {}", self.name());
            Ok(Continuity::Broken(format!("{place} was cut short, and {how}. {RESUME_ADVICE}")))
        };
        let (first, end) = runtime.block_on(log.bounds())?;
        // A deposed leader also reports too early an end.
        if end < offset && runtime.block_on(log.confirm_end())? < offset {
            return broken(format!("has lost offset {} and any later ones", offset - 1));
        } else if first > last.offset {
            return Ok(Continuity::Unproven);
        }
        let (mut reader, mut reached, mut is_found) = (log.reader(last.offset)?, last.offset, false);
        let mut last_progress = Instant::now();
        while reached < offset {
            let mut replaced = None;
            let read = reader.read(Instant::now() + READ_TIME, offset, &mut |message| {
                is_found = message.fingerprint() == last;
                replaced = (!is_found).then_some(message.offset);
                Ok(is_found)
            });
            if let Some(replaced) = replaced {
                return broken(format!("other messages have taken the offsets that it lost, such as {replaced}"));
            }
            match read {
                // Whoever still needs the message reports its loss.
                Err(Failure::Permanent(_)) => return Ok(Continuity::Unproven),
                Err(failure) => return Err(failure),
                Ok(next) if next > reached => (reached, last_progress) = (next, Instant::now()),
                Ok(_) if last_progress.elapsed() > backoff.timeout() => {
                    backoff.on_timeout();
                    return Err(self.log_is_silent());
                }
                Ok(_) => {}
            }
        }
        Ok(if is_found { Continuity::Intact(reader) } else { Continuity::Unproven })
    }

    pub(super) fn log_is_silent(&self) -> Failure {
        Failure::Transient(format!("the log of the stream {} does not answer", self.name()))
    }
}
