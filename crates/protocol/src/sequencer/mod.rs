//! The sequencer of one partition of a stream: it decides where chunks end, which batches are repeats, and when
//! silence may move the watermark.
//!
//! A decision is only a proposal until the [`Head`] that holds it has been stored in place of the last one. If that
//! fails, the sequencer is thrown away. All that its successor needs is in the stored decisions.
//!
//! When a partition is silent, the clock may move its watermark: an *idle advance*. **That never makes a record late if
//! the record was acknowledged in time.** The sequencer reads the clock, *then* asks the log for its end offset (a
//! [`Probe`]), and moves the watermark only once it has read the log up to that end. Any record past that end, even one
//! whose append was under way, was acknowledged after the clock was read. An unreachable log gives no end, and a
//! backlogged one is not read to its end, so neither is mistaken for idle.
//!
//! If a log records no times of arrival, a probe bounds them: every record past the confirmed end arrived after the
//! clock was read. A probe is also the sequencer's heartbeat: see [`Head::caught_up`].

mod keys;
#[cfg(test)]
mod tests;

use firstlight_model::stream::{Admission, BatchId, Decision, Head, MIN_TIME, Micros, PAGE_DECISIONS, Position, Rules};

use self::keys::Keys;

/// How long a partition is silent before it is probed, and the least time between probes.
const PROBE_PERIOD: Micros = 500_000;

/// How often the log is probed when nothing else shows that the sequencer is at work.
const HEARTBEAT_PERIOD: Micros = 1_000_000;

/// A request for the log's current end, with what the sequencer knew when it asked.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// The clock, as read just before the log was asked.
    asked: Micros,
    /// The event time that the partition is taken to have reached, if it is idle and silence may move it.
    reached: Option<Micros>,
    /// How many records had been on time. If the count rises during the probe, the partition was not idle.
    on_time: u64,
}

/// Decides one partition's chunks. Every `clock` is the cluster's time.
pub struct Sequencer {
    rules: Rules,
    head: Head,
    keys: Keys,
    /// The offsets of the repeated batches in the chunk that is being read.
    duplicates: Vec<u64>,
    /// Those of the duplicates whose key was first used with another body.
    conflicts: Vec<u64>,
    /// A probe, and the end that the log gave.
    confirmed: Option<(Probe, u64)>,
    /// When the partition was last probed for silence.
    probed: Micros,
    /// Since when this sequencer has known that the stream has records. Earlier silence shows nothing.
    watching_since: Option<Micros>,
    /// Whether the last thing to move the watermark was the clock.
    follows_clock: bool,
}

impl Sequencer {
    /// Carries on from a stored `head`, given the decisions before its page, from its `keys_from` on.
    pub fn resume<'a>(rules: Rules, head: Head, earlier: impl Iterator<Item = &'a Decision>) -> Sequencer {
        let mut keys = Keys::default();
        earlier.for_each(|decision| keys.recall(decision, head.keys_from));
        head.page.iter().for_each(|decision| keys.recall(decision, head.keys_from));
        Sequencer {
            rules,
            head,
            keys,
            duplicates: Vec::new(),
            conflicts: Vec::new(),
            confirmed: None,
            probed: MIN_TIME,
            watching_since: None,
            follows_clock: false,
        }
    }

    /// The head to store.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// Whether the batch at `offset` counts. Only the first with each key does.
    pub fn admit(&mut self, offset: u64, batch: BatchId, arrival: Micros) -> Admission {
        let admission = self.keys.insert(batch, arrival);
        self.duplicates.extend((admission != Admission::First).then_some(offset));
        self.conflicts.extend((admission == Admission::Conflict).then_some(offset));
        admission
    }

    /// Whether the chunk must end here, lest the head outgrow the metadata store.
    pub fn is_full(&self) -> bool {
        self.keys.undecided() + self.duplicates.len() >= keys::PER_DECISION_MAX
    }

    /// Ends the chunk at `offset`. `classified` is the head's position, moved on by the records that were admitted.
    /// `times` spans the event times of those that were on time, if any were.
    ///
    /// Returns the decision, or `None` if neither the offset nor the watermark has moved. The caller must store the
    /// head if there is a decision, or if [`Head::caught_up`] has moved.
    pub fn decide(
        &mut self,
        offset: u64,
        classified: Position,
        times: Option<(Micros, Micros)>,
        clock: Micros,
    ) -> Option<Decision> {
        let from = self.head.position;
        let mut to = Position { seq: from.seq + 1, offset, ..classified };
        if times.is_some() {
            self.head.heard = clock;
            self.follows_clock = false;
        }
        // A probe takes effect only once the log has been read up to the end that it confirmed.
        if let Some((probe, _)) = self.confirmed.take_if(|&mut (_, end)| offset >= end) {
            self.head.caught_up = probe.asked;
            let mut reached = to.greatest.min(probe.asked);
            // Records that have come since the probe show that the partition was not idle.
            if let Some(if_idle) = probe.reached.filter(|_| probe.on_time == to.counts.on_time) {
                reached = reached.max(if_idle);
                self.follows_clock = if_idle == probe.asked;
                self.keys.note_drained(probe.asked);
            }
            to.watermark = to.watermark.max(reached.saturating_sub(self.rules.lateness));
        }
        if (to.offset, to.watermark) == (from.offset, from.watermark) {
            return None;
        }

        let duplicates = std::mem::take(&mut self.duplicates);
        let conflicts = std::mem::take(&mut self.conflicts);
        let keys = self.keys.decide(from.seq, clock);
        let decision = Decision { from, to, times, clock, duplicates, conflicts, keys };
        // A full page is in the shared store by now, so the head starts the next.
        if self.head.page.len() as u64 == PAGE_DECISIONS {
            self.head.page.clear();
        }
        self.head.page.push(decision.clone());
        self.head.position = to;
        self.head.keys_from = self.keys.first_seq().unwrap_or(to.seq);
        Some(decision)
    }

    /// Whether it is time to call [`Sequencer::probe`].
    pub fn is_silent(&self, clock: Micros) -> bool {
        self.confirmed.is_none() && clock.saturating_sub(self.head.heard.max(self.probed)) >= PROBE_PERIOD
    }

    /// Whether [`Sequencer::probe`] needs the other partitions' heads.
    pub fn needs_others(&self) -> bool {
        !self.follows_clock && !self.is_live(self.head.position.greatest, self.head.heard)
    }

    /// What to ask the log, if its answer could move the watermark. The clock must be read before the log is asked.
    ///
    /// While records arrive on time, silence means that the partition is idle. During a backfill of old records, a
    /// silent partition only keeps up with the others, or the rest of the backfill would be late. Once all partitions
    /// have been silent for the stream's `idle`, the watermark moves on to the present.
    pub fn probe(&mut self, clock: Micros, others: &[Head]) -> Option<Probe> {
        self.probed = clock;
        let heads = || others.iter().chain([&self.head]);
        // A sequencer that follows the clock is given no other heads, and may have no records of its own.
        let has_begun = |&greatest: &Micros| greatest > MIN_TIME || self.follows_clock;
        let greatest = heads().map(|head| head.position.greatest).max().filter(has_begun)?;
        let heard = heads().map(|head| head.heard).max()?;
        let since = *self.watching_since.get_or_insert(clock);
        let is_quiet = |heard: Micros| clock - heard.max(since) >= self.rules.idle;
        let reached = if self.follows_clock || self.is_live(greatest, heard) || is_quiet(heard) {
            clock
        } else {
            is_quiet(self.head.heard).then_some(greatest.min(clock))?
        };
        let Position { watermark, counts, .. } = self.head.position;
        (reached.saturating_sub(self.rules.lateness) > watermark).then_some(Probe {
            asked: clock,
            reached: Some(reached),
            on_time: counts.on_time,
        })
    }

    /// A probe that only confirms the log's end, and makes no idle advance. One is due for each heartbeat. If the log
    /// records no arrival times, one is also due whenever the watermark waits for a bound on them.
    pub fn probe_end(&self, clock: Micros, log_lacks_arrivals: bool) -> Option<Probe> {
        let Head { position, page, caught_up, .. } = &self.head;
        let last_stored = page.last().map_or(MIN_TIME, |decision| decision.clock).max(*caught_up);
        let is_held_back = position.greatest.min(clock).saturating_sub(self.rules.lateness) > position.watermark;
        let is_due = clock.saturating_sub(last_stored) >= HEARTBEAT_PERIOD || (log_lacks_arrivals && is_held_back);
        (is_due && self.confirmed.is_none()).then_some(Probe {
            asked: clock,
            reached: None,
            on_time: position.counts.on_time,
        })
    }

    /// The log has confirmed that all it had acknowledged when the probe was made is before `end`.
    pub fn on_confirmed(&mut self, probe: Probe, end: u64) {
        self.confirmed = Some((probe, end));
    }

    fn is_live(&self, greatest: Micros, heard: Micros) -> bool {
        greatest > MIN_TIME && greatest >= heard.saturating_sub(self.rules.lateness)
    }
}
