//! The sequencer of one partition of a stream: it decides where chunks end, which batches are repeats, and when
//! silence may move the watermark.
//!
//! A decision is only a proposal until the [`Head`] that holds it has been stored in place of the last one. If that
//! fails, the sequencer is thrown away. All that its successor needs is in the stored decisions.
//!
//! The watermark is the lateness behind the partition's [`Front`], and never nearer than that to the arrival of its
//! last message. So a record that is acknowledged within the lateness of its own time is never late.
//!
//! A silent partition follows the others' fronts, and the clock once all have been silent for the stream's `idle`: an
//! *idle advance*. **That never makes a record late if the record was acknowledged in time.** The sequencer reads the
//! clock, *then* asks the log for its end offset (a [`Probe`]), and moves the watermark only once it has read the log
//! up to that end. Any record past that end, even one whose append was under way, was acknowledged after the clock was
//! read. An unreachable log gives no end, and a backlogged one is not read to its end, so neither is mistaken for idle.
//!
//! Old records come later than that by their nature. So that a pause does not make the rest of a load late, the default
//! wait for the clock grows with the age of the stream's [`LastRecord`].
//!
//! **Time in which a partition could not hear is not silence**, of that partition or of the stream: a sender may have
//! been waiting for it. Nor is time in which a batch was arriving or being refused, as a [`BatchId::NOTICE`] shows.
//!
//! A lateness that is lowered takes effect only once the log has been read up to what arrived at that time.
//!
//! If a log records no times of arrival, a probe bounds them: every record past the confirmed end arrived after the
//! clock was read. A probe is also the sequencer's heartbeat: see [`Head::caught_up`].

mod evicted;
mod first_batch;
mod front;
mod keys;
mod tail;
#[cfg(test)]
mod tests;

use firstlight_model::stream::{
    APPEND_DELAY_MAX, Admission, BatchId, Decision, EventTimes, Fingerprint, Head, LastRecord, Loss, LostKeys,
    MIN_TIME, Micros, Position, Rules, TopicHistory, UnknownKeys,
};

pub use self::first_batch::NextStep;
use self::front::Front;
use self::keys::{KEY_RETENTION, Keys};
use self::tail::Tail;

/// How long a partition is silent before it is probed, and the least time between probes.
const PROBE_PERIOD: Micros = 500_000;

/// How often the log is probed when nothing else shows that the sequencer is at work.
const HEARTBEAT_PERIOD: Micros = 1_000_000;

/// Each probe for silence reads every partition's head, so on a stream of many they are spaced by this much for each.
const PROBE_PERIOD_PER_PARTITION: Micros = 15_000;

/// A sequencer that has not shown for this long that it is at work is taken to have had an outage.
const OUTAGE_MIN: Micros = 3_000_000;

/// How long a sender may take to come back, between two batches or after an outage. A shorter `idle` overrides it.
const SENDER_PAUSE: Micros = 5_000_000;

/// A request for the log's current end, with what the sequencer knew when it asked.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// The clock, as read just before the log was asked.
    asked: Micros,
    /// The event time that the partition is taken to have reached, if it is idle and silence may move it.
    reached: Option<Micros>,
}

/// Decides one partition's chunks. Every `clock` is the cluster's time.
pub struct Sequencer {
    rules: Rules,
    head: Head,
    keys: Keys,
    /// The repeated batches in the chunk that is being read, with their offsets.
    duplicates: Vec<(u64, BatchId)>,
    /// Those of the duplicates whose key was first used with another body.
    conflicts: Vec<u64>,
    /// See [`Decision::unknown_schemas`].
    unknown_schemas: Vec<u32>,
    /// The latest arrival of a batch in the chunk that is being read.
    latest_arrival: Micros,
    /// Whether that chunk has a batch that some sequencer could find overdue.
    may_have_overdue: bool,
    /// Whether that chunk has a [`BatchId::NOTICE`].
    has_notice: bool,
    /// Whether a record has been doubted since the last heartbeat. A new one would vouch for a slow broker's records.
    has_doubts: bool,
    /// A probe, and the end that the log gave.
    confirmed: Option<(Probe, u64)>,
    /// When the partition may next be probed for silence.
    next_probe: Micros,
    front: Front,
    tail: Tail,
    /// When the front began, while it has yet to be compared with other records. Until then it moves no watermark.
    unchecked_since: Option<Micros>,
    /// Whether that front rests on more than one batch, or on one that is a load of old records.
    is_corroborated: bool,
    /// When a lone partition's first batch arrived, if this sequencer read it.
    first_arrived: Option<Micros>,
    /// How many batches of the open chunk contradict that batch.
    votes_against: usize,
    /// When the partition last had a record that was on time or late, or came back from an outage. Other records say
    /// nothing of its event time, so they do not keep it from following the other partitions.
    active: Micros,
    /// When the partition last came back from an outage.
    recovered: Micros,
}

impl Sequencer {
    /// Carries on from a stored `head`, given the decisions before its page, from its `keys_from` on.
    pub fn resume<'a>(rules: Rules, head: Head, earlier: impl Iterator<Item = &'a Decision>) -> Sequencer {
        Sequencer::resume_from_pages(rules, head, earlier.map(std::slice::from_ref))
    }

    /// As [`Sequencer::resume`], but only one page of the `earlier` decisions need be in memory at a time.
    pub fn resume_from_pages(
        rules: Rules,
        mut head: Head,
        earlier: impl Iterator<Item = impl AsRef<[Decision]>>,
    ) -> Sequencer {
        let read_until = head.caught_up.max(front_of(&head, rules));
        let mut keys = Keys::new(*head.keys_expired_before.get_or_insert(read_until.saturating_sub(KEY_RETENTION)));
        earlier.for_each(|page| page.as_ref().iter().for_each(|decision| keys.recall(decision, head.keys_from)));
        head.page.iter().for_each(|decision| keys.recall(decision, head.keys_from));
        // A front that has moved no watermark is not stored, so it begins again at the least time on record.
        let Position { watermark, greatest, .. } = head.position;
        let is_unchecked = watermark == MIN_TIME && greatest > MIN_TIME;
        Sequencer {
            front: Front::at(if is_unchecked { least_on_record(&head) } else { front_of(&head, rules) }),
            unchecked_since: is_unchecked.then_some(head.heard),
            tail: Tail::default(),
            is_corroborated: false,
            first_arrived: None,
            votes_against: 0,
            active: head.heard,
            recovered: MIN_TIME,
            rules,
            head,
            keys,
            duplicates: Vec::new(),
            conflicts: Vec::new(),
            unknown_schemas: Vec::new(),
            latest_arrival: MIN_TIME,
            may_have_overdue: false,
            has_notice: false,
            has_doubts: false,
            confirmed: None,
            next_probe: MIN_TIME,
        }
    }

    /// The head to store.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// Whether the log is an existing topic whose [`TopicHistory`] has yet to be surveyed to its end. Chunks may be
    /// decided meanwhile, but their timestamps move no watermark.
    pub fn needs_survey(&self) -> bool {
        let is_surveyed = self.head.topic_history.as_ref().is_some_and(TopicHistory::is_surveyed);
        self.rules.is_external && self.head.caught_up == MIN_TIME && !is_surveyed
    }

    /// The survey has begun or gone on. The caller must store the head.
    pub fn on_surveyed(&mut self, history: TopicHistory) {
        self.head.topic_history = Some(history);
    }

    /// Moves the start of a partition that has decided nothing on to `offset`.
    pub fn start_at(&mut self, offset: u64) {
        assert_eq!(self.head.position.seq, 0, "each decision starts where the last ended");
        self.head.position.offset = offset;
    }

    /// Goes on at `offset` in an existing topic, without the messages before it. The caller must store the head.
    pub fn skip_to(&mut self, offset: u64, what: String, clock: Micros) {
        let from = self.head.position;
        self.head.expired_offsets += offset - from.offset;
        let decision = Decision::plain(from, from, clock, self.head.revision);
        self.head.record(decision.with_loss(Loss { what, is_break: false }, offset));
    }

    /// The open chunk's records have these `keys`, which are no columns, and name these `schemas`, which do not exist.
    pub fn note_unknown(&mut self, keys: &UnknownKeys, schemas: &[u32]) {
        self.head.unknown_keys.merge(keys);
        self.unknown_schemas = schemas.to_vec();
    }

    /// The chunk that is about to be decided ends with this `message`, or follows it and has none.
    pub fn note_last_message(&mut self, message: Option<Fingerprint>) {
        self.head.last_message = message;
    }

    /// The time at which the message at `offset` may be taken to have arrived, if its broker's timestamp is earlier. It
    /// came after the last probe whose end it is past, so this is about now, unless it is in a backlog.
    pub fn presumed_arrival(&self, offset: u64) -> Micros {
        let passed = self.confirmed.filter(|&(_, end)| offset >= end);
        passed.map_or(self.head.caught_up, |(probe, _)| probe.asked).saturating_add(OUTAGE_MIN)
    }

    /// If the batch could repeat one whose key has expired, the time since which the stored decisions before
    /// [`Head::keys_from`] must be searched for that key. What is found goes to [`Sequencer::on_key_found`].
    pub fn must_search_since(&self, batch: BatchId, arrival: Micros) -> Option<Micros> {
        self.keys.is_overdue(batch, arrival).then_some(arrival.saturating_sub(KEY_RETENTION))
    }

    /// The stored decisions that must be searched for the batch's key, since theirs no longer fit in memory.
    pub fn must_search_in(&self, batch: BatchId) -> Vec<u64> {
        self.keys.evicted_to(batch)
    }

    /// The keys that a search must pass over, as far as the decisions from [`Head::keys_from`] on say.
    pub fn lost_keys(&self) -> &LostKeys {
        self.keys.lost()
    }

    /// A search has found the `first` batch with the key of one that is about to be admitted.
    pub fn on_key_found(&mut self, first: BatchId) {
        self.keys.revive(first);
    }

    /// Whether the batch at `offset` counts. Only the first with each key does.
    pub fn admit(&mut self, offset: u64, batch: BatchId, arrival: Micros) -> Admission {
        if batch == BatchId::NOTICE {
            self.has_notice = true;
            return Admission::First;
        }
        // No successor that reads this batch again can have aged its keys by a later time than this.
        let reached = self.latest_arrival.max(self.keys.expired_before().saturating_add(KEY_RETENTION));
        self.may_have_overdue |= reached.saturating_sub(arrival) > APPEND_DELAY_MAX;
        self.latest_arrival = self.latest_arrival.max(arrival);
        let admission = self.keys.insert(batch, arrival);
        self.duplicates.extend((admission != Admission::First).then_some((offset, batch)));
        self.conflicts.extend((admission == Admission::Conflict).then_some(offset));
        admission
    }

    /// Like [`Sequencer::admit`], after a search that could not tell whether the batch is a repeat.
    ///
    /// The batch is left out, so it must be one whose sender waits for the verdict. That sender has not been told that it
    /// counts: see [`Sequencer::are_admissions_final`].
    pub fn admit_unchecked(&mut self, offset: u64, batch: BatchId, arrival: Micros, clock: Micros) -> Admission {
        // After the clock has been set back, a fresh batch seems overdue too.
        if clock.saturating_sub(arrival) <= APPEND_DELAY_MAX {
            return self.admit(offset, batch, arrival);
        }
        self.duplicates.push((offset, batch));
        self.conflicts.push(offset);
        self.may_have_overdue = true;
        Admission::Conflict
    }

    /// Whether every successor would admit the open chunk's batches as this sequencer has, so that their senders may be
    /// told before the decision is stored. What becomes of an overdue batch depends on the decisions that are still kept.
    pub fn are_admissions_final(&self) -> bool {
        !self.may_have_overdue
    }

    /// Whether the chunk must end here, lest the head outgrow the metadata store.
    pub fn is_full(&self) -> bool {
        self.keys.undecided() + self.duplicates.len() >= keys::PER_DECISION_MAX
    }

    /// Whether the partition has a front.
    pub fn has_begun(&self) -> bool {
        self.front.time() > MIN_TIME
    }

    /// Whether [`Sequencer::check_beginning`] is due before this chunk is decided.
    pub fn is_beginning(&self, chunk: &EventTimes) -> bool {
        self.unchecked_since.is_some() || !(self.has_begun() || chunk.times.is_empty())
    }

    /// Starts this partition's event time no later than the other partitions', since its first record may be misdated.
    /// If none of them has a watermark yet, that waits until each has shown its own first records, or that it has none.
    /// A batch that is still alone in the stream then waits for a second one, or for the stream to go idle.
    pub fn check_beginning(&mut self, chunk: &EventTimes, others: &[Head], clock: Micros) {
        let vouched = others.iter().map(|head| front_of(head, self.rules)).max().filter(|&front| front > MIN_TIME);
        let Some(since) = self.unchecked_since else {
            self.front.raise(vouched.map_or(MIN_TIME, |front| chunk.medians.iter().copied().fold(front, Micros::min)));
            let may_be_contradicted = !others.is_empty() || (self.rules.is_external && chunk.medians.len() == 1);
            self.unchecked_since = (vouched.is_none() && may_be_contradicted).then_some(clock);
            return;
        };
        let reached = |head: &Head| Some(least_on_record(head)).filter(|&least| least > MIN_TIME);
        let have_all_shown = others.iter().all(|head| reached(head).is_some() || last_at_work(head) >= since);
        let least_reached = others.iter().filter_map(reached).min();
        // Another partition's survey may outlast this one's whole history, all of whose windows would then open at once.
        let is_surveying = |head: &Head| head.topic_history.as_ref().is_some_and(|history| !history.is_surveyed());
        let vouched = vouched.or(self.front.agreed().filter(|_| others.iter().any(is_surveying)));
        if vouched.is_some() || (have_all_shown && (least_reached.is_some() || self.is_corroborated)) {
            // The chunk that has just been read may contradict the front too.
            self.weigh_first_batches(chunk, clock);
            self.front.hold_to(vouched.or(least_reached).unwrap_or(Micros::MAX));
            self.unchecked_since = None;
        }
    }

    /// Ends the chunk at `offset`. `classified` is the head's position, moved on by the records that were admitted.
    ///
    /// Returns the decision, or `None` if neither the offset nor the watermark has moved. The caller must store the
    /// head if there is a decision, or if [`Head::caught_up`] has moved.
    pub fn decide(&mut self, offset: u64, classified: Position, chunk: &EventTimes, clock: Micros) -> Option<Decision> {
        let from = self.head.position;
        let mut to = Position { seq: from.seq + 1, offset, ..classified };
        // A probe takes effect only once the log has been read up to the end that it confirmed.
        let probe = self.confirmed.take_if(|&mut (_, end)| offset >= end).map(|(probe, _)| probe);
        self.has_doubts = probe.is_none() && (self.has_doubts || chunk.doubted.is_some());
        if let Some((&last, &median)) = chunk.times.last().zip(chunk.medians.last()) {
            self.tail.extend(&chunk.times);
            // The last record may be dated too early, and then most of its batch says so.
            let corroborated =
                self.tail.corroborated(self.rules.lateness, median).max((median > last).then_some(median));
            let arrived = self.arrival_of(chunk, clock);
            self.head.last_record = Some(LastRecord { arrived, time: last.max(median), corroborated });
            self.weigh_first_batches(chunk, clock);
            self.front.follow(chunk, self.rules.lateness, clock.saturating_sub(self.active).clamp(0, SENDER_PAUSE));
        }
        if offset > from.offset || probe.is_some() {
            self.note_activity(&to, clock);
        }
        let still_to_come = self.head.topic_history.as_ref().map_or(Micros::MAX, |history| history.least_from(offset));
        let mut bound = chunk.arrived.unwrap_or(MIN_TIME).min(still_to_come);
        if let Some(probe) = probe {
            self.head.topic_history = None;
            self.head.caught_up = probe.asked;
            self.keys.note_drained(probe.asked);
            // Records that have come since the probe show that the partition was not idle.
            if let Some(reached) = probe.reached.filter(|_| self.active < probe.asked) {
                self.front.raise(reached);
                self.unchecked_since = None;
            }
            bound = bound.max(probe.asked);
        }
        self.store_front(self.checked_front().min(bound));
        to.watermark = to.watermark.max(self.checked_front().min(bound).saturating_sub(self.rules.lateness_at(bound)));
        if (to.offset, to.watermark) == (from.offset, from.watermark) {
            return None;
        }

        let (duplicates, duplicate_batches) = self.duplicates.drain(..).unzip();
        let conflicts = std::mem::take(&mut self.conflicts);
        (self.latest_arrival, self.may_have_overdue, self.has_notice) = (MIN_TIME, false, false);
        let keys = self.keys.decide(from.seq, clock);
        let (times, unknown_schemas) = (chunk.whole_span(), std::mem::take(&mut self.unknown_schemas));
        let plain = Decision::plain(from, to, clock, self.head.revision);
        let decision = Decision { times, duplicates, duplicate_batches, conflicts, keys, unknown_schemas, ..plain };
        self.head.record(decision.clone());
        self.head.keys_from = self.keys.first_seq().unwrap_or(to.seq);
        self.head.keys_expired_before = Some(self.keys.expired_before());
        Some(decision)
    }

    /// Whether it is time to call [`Sequencer::probe`].
    pub fn is_silent(&self, clock: Micros) -> bool {
        self.confirmed.is_none() && clock >= self.next_probe.max(self.active.saturating_add(PROBE_PERIOD))
    }

    /// What to ask the log, if its answer could move the watermark. The clock must be read before the log is asked.
    /// `others` has a head for each other partition.
    pub fn probe(&mut self, clock: Micros, others: &[Head]) -> Option<Probe> {
        self.next_probe = clock + PROBE_PERIOD.max(PROBE_PERIOD_PER_PARTITION * others.len() as Micros);
        let Rules { lateness, idle, is_external, .. } = self.rules;
        let has_records = others.iter().chain([&self.head]).any(|head| head.position.greatest > MIN_TIME);
        let front = Some(self.greatest_front(others)).filter(|&front| front > MIN_TIME || has_records)?;
        let heard = others.iter().map(|head| head.heard).fold(self.head.heard, Micros::max);
        // The stream is known to have been silent only until the partition that is furthest behind last caught up.
        let silent_until = others.iter().map(|head| head.caught_up).fold(clock, Micros::min);
        let silence = silent_until.saturating_sub(heard);
        let is_quiet = silence >= idle && clock.saturating_sub(silent_until) <= OUTAGE_MIN;

        let pause = idle.min(SENDER_PAUSE);
        let is_live = heard.saturating_sub(front) <= lateness.saturating_add(HEARTBEAT_PERIOD);
        let may_follow = match (is_live, is_external) {
            (true, _) => clock.saturating_sub(self.recovered) >= pause,
            (false, false) => clock.saturating_sub(self.active) >= pause,
            // A producer of old records may fill one partition after another.
            (false, true) => clock.saturating_sub(self.active) >= idle,
        };
        let reached =
            if is_quiet { self.reached_after(silence, front, others) } else { may_follow.then_some(front)? };
        let reached = reached.min(clock);
        let is_useful = reached.saturating_sub(lateness) > self.head.position.watermark;
        is_useful.then_some(Probe { asked: clock, reached: Some(reached) })
    }

    /// The event time that a stream with this `front` is taken to have reached, after a `silence` of at least `idle`.
    ///
    /// A sender of old records may only have paused. So by default the stream stays at its last record, as far as others bear
    /// that out, until it has been silent for as much longer as that record came too late.
    fn reached_after(&self, silence: Micros, front: Micros, others: &[Head]) -> Micros {
        let lasts = || others.iter().chain([&self.head]).filter_map(|head| head.last_record);
        let Some(last) = lasts().max().filter(|_| self.rules.waits_for_old_records) else { return Micros::MAX };
        let too_late_by = last.arrived.saturating_sub(front.max(last.time)).saturating_sub(self.rules.lateness);
        if silence - self.rules.idle >= too_late_by {
            return Micros::MAX;
        }
        lasts().filter_map(|it| it.corroborated).map(|time| time.min(last.time)).fold(front, Micros::max)
    }

    /// A probe that only confirms the log's end, and makes no idle advance. One is due for each heartbeat. If the log
    /// records no arrival times, or the watermark has yet to start, one is also due whenever it waits for a bound on them.
    pub fn probe_end(&self, clock: Micros) -> Option<Probe> {
        let is_held_back = self.checked_front().min(clock) > front_of(&self.head, self.rules);
        let is_heartbeat = clock.saturating_sub(last_at_work(&self.head)) >= HEARTBEAT_PERIOD;
        let lacks_bound = self.rules.is_external || self.head.position.watermark == MIN_TIME;
        let is_waiting = self.first_arrived.is_some() && self.is_unsettled();
        let is_wait_over = is_waiting && (self.head.caught_up + 1..=clock).contains(&self.first_batch_deadline());
        let is_due = is_heartbeat || (lacks_bound && is_held_back) || is_wait_over || self.has_doubts;
        (is_due && self.confirmed.is_none()).then_some(Probe { asked: clock, reached: None })
    }

    /// The log has confirmed that all it had acknowledged when the probe was made is before `end`.
    pub fn on_confirmed(&mut self, probe: Probe, end: u64) {
        self.confirmed = Some((probe, end));
    }

    /// Ends the partition's silence if the chunk that ends at `to` has records or a notice, or is the first after an outage.
    fn note_activity(&mut self, to: &Position, clock: Micros) {
        let (before, after) = (self.head.position.counts, to.counts);
        let at_work = last_at_work(&self.head);
        let was_out = at_work > MIN_TIME && clock.saturating_sub(at_work) > OUTAGE_MIN;
        if was_out {
            self.recovered = clock;
        }
        if was_out || after.on_time + after.late > before.on_time + before.late {
            self.active = clock;
        }
        if was_out || after != before || self.has_notice || !self.duplicates.is_empty() {
            self.head.heard = clock;
        }
    }

    /// When a chunk's records are taken to have arrived. An existing topic's timestamps are not trusted for that.
    fn arrival_of(&self, chunk: &EventTimes, clock: Micros) -> Micros {
        chunk.arrived.filter(|_| !self.rules.is_external).unwrap_or(clock)
    }

    /// Notes in the head that the partition has `reached` an event time.
    fn store_front(&mut self, reached: Micros) {
        self.head.front = Some(front_of(&self.head, self.rules).max(reached)).filter(|&front| front > MIN_TIME);
    }

    fn checked_front(&self) -> Micros {
        if self.unchecked_since.is_some() { MIN_TIME } else { self.front.time() }
    }

    fn greatest_front(&self, others: &[Head]) -> Micros {
        others.iter().map(|head| front_of(head, self.rules)).fold(self.checked_front(), Micros::max)
    }
}

/// The last time at which a stored head shows a sequencer reading the log.
fn last_at_work(head: &Head) -> Micros {
    head.page.last().map_or(MIN_TIME, |decision| decision.clock).max(head.caught_up)
}

/// The least event time that a stored head shows, or [`MIN_TIME`] if it has had no record. Its greatest may be misdated.
fn least_on_record(head: &Head) -> Micros {
    head.page.iter().filter_map(|decision| Some(decision.times?.0)).fold(head.position.greatest, Micros::min)
}

/// The front that a stored head vouches for.
fn front_of(head: &Head, rules: Rules) -> Micros {
    match head.position.watermark {
        MIN_TIME => MIN_TIME,
        watermark => watermark.saturating_add(rules.lateness).min(head.front.unwrap_or(Micros::MAX)),
    }
}
