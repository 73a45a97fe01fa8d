//! Checks a stream's first batch, which has no earlier records to be held to.
//!
//! Invariant: until the stream goes idle, that batch moves no watermark by itself, unless it is a load of old records.
//!
//! It may be misdated, or the next may be late, and only the batches after those two tell which. So in a stream of one
//! partition, a chunk that contradicts it stays open until they have come or the sender pauses. With several partitions
//! no sequencer sees enough batches for that, and the earlier of the two is believed.

use firstlight_model::stream::{Decision, EventTimes, MIN_TIME, Micros, Position};

use super::front::{Front, VOTES_MIN};
use super::{HEARTBEAT_PERIOD, SENDER_PAUSE, Sequencer};

/// Fewer batches than [`VOTES_MIN`] outvote the first if they have this many times its records, as a loaded file has.
const RECORDS_RATIO: u64 = 100;

/// What the driver must do with the chunk that it has read.
#[derive(Debug, PartialEq, Eq)]
pub enum NextStep {
    /// Decide it.
    Decide,
    /// Store the head, which has a new watermark, and then classify the chunk by that and decide it.
    StoreThenDecide,
    /// Read more into it. The head must still be stored if its heartbeat has moved.
    KeepOpen,
}

impl Sequencer {
    /// Whether the partition has yet to have a front that it believes.
    pub fn is_unsettled(&self) -> bool {
        self.checked_front() == MIN_TIME
    }

    /// Takes the place of [`Sequencer::check_beginning`] for a lone partition, while it [is
    /// unsettled](Sequencer::is_unsettled). The `chunk` has been read up to `offset`.
    pub fn check_first_batch(&mut self, offset: u64, chunk: &EventTimes, is_full: bool, clock: Micros) -> NextStep {
        if !self.has_begun() {
            self.unchecked_since = (!chunk.times.is_empty()).then_some(clock);
            self.first_arrived = self.unchecked_since.and(chunk.arrived);
            return NextStep::Decide;
        }
        let from = self.head.position;
        // A successor does not know when the batch arrived, so it can count the votes, but not start the watermark.
        let reached = self.front.time().min(self.first_arrived.unwrap_or(clock));
        let watermark = reached.saturating_sub(self.rules.lateness_at(self.first_arrived.unwrap_or(clock)));
        let against = chunk.medians.iter().take_while(|&&median| median < watermark).count();
        let is_unanimous = against == chunk.medians.len();
        if against >= VOTES_MIN || (is_unanimous && chunk.times.len() as u64 >= RECORDS_RATIO * from.counts.on_time) {
            return self.overrule_first_batch();
        }

        let probe = self.confirmed.filter(|&(_, end)| offset >= end).map(|(probe, _)| probe);
        if probe.is_some() {
            self.note_activity(&from, clock);
        }
        if std::mem::replace(&mut self.votes_against, against) < against {
            (self.active, self.head.heard) = (clock, clock);
        }
        let has_paused = probe.is_some_and(|probe| probe.asked >= self.first_batch_deadline());
        if is_unanimous && !has_paused && (against == 0 || !is_full) {
            if against == 0 {
                return NextStep::Decide;
            }
            if let Some(probe) = probe {
                (self.head.caught_up, self.confirmed) = (probe.asked, None);
            }
            return NextStep::KeepOpen;
        }
        // A pause that is shorter than `idle` proves nothing, but an open chunk must not keep its records from the table.
        if is_unanimous && self.rules.idle > SENDER_PAUSE {
            if against > 0 {
                return self.overrule_first_batch();
            } else if !self.is_corroborated {
                return NextStep::Decide;
            }
        }

        self.unchecked_since = None;
        if self.first_arrived.is_none() {
            return NextStep::Decide;
        }
        // The keys that have been admitted meanwhile belong to the open chunk, and stay for its decision.
        let to = Position { seq: from.seq + 1, watermark, ..from };
        self.store_front(reached);
        self.head.record(Decision::plain(from, to, clock, self.head.revision));
        NextStep::StoreThenDecide
    }

    fn overrule_first_batch(&mut self) -> NextStep {
        (self.front, self.unchecked_since) = (Front::at(MIN_TIME), None);
        NextStep::Decide
    }

    /// Notes what a chunk says of a front that has moved no watermark. If a batch lies behind it, it begins again there.
    pub(super) fn weigh_first_batches(&mut self, chunk: &EventTimes, clock: Micros) {
        let (Some(_), Some((least, greatest))) = (self.unchecked_since, chunk.span()) else { return };
        let is_behind = |median: Micros, time: Micros| median < time.saturating_sub(self.rules.lateness);
        let earliest = chunk.medians.iter().copied().min().unwrap_or(least);
        let arrived = self.arrival_of(chunk, clock);
        // A loaded file has windows to close. A batch of one moment has none, so nothing is lost by doubting it.
        let is_load = is_behind(least, greatest) && is_behind(earliest, arrived - HEARTBEAT_PERIOD);
        self.is_corroborated = self.has_begun() || chunk.medians.len() > 1 || is_load;
        if is_behind(earliest, self.front.time()) {
            self.front = Front::at(earliest);
        }
    }

    /// When the sender of a first batch is taken to have paused.
    pub(super) fn first_batch_deadline(&self) -> Micros {
        self.active.saturating_add(self.rules.idle.min(SENDER_PAUSE))
    }
}
