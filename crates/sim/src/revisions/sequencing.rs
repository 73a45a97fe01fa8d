//! The partition's senders and sequencers, and the replay of its chunks from the log.

use firstlight_model::stream::{Arrival, Decision, EventTimes, Micros, Revision, StreamEntry, Timing, micros};
use firstlight_protocol::Sequencer;

use super::{Flaw, StreamPromise, World, demand};
use crate::rng::millis;

/// One record in the log.
pub(super) struct Message {
    arrival: Micros,
    time: Micros,
    /// The stream's revision when it arrived.
    revision: Revision,
    /// The record is rejected once the stream has this many columns, since its value does not suit the last of them.
    rejected_from: usize,
}

impl Message {
    pub(super) fn is_row_for(&self, entry: &StreamEntry) -> bool {
        columns_of(entry) < self.rejected_from
    }
}

fn columns_of(entry: &StreamEntry) -> usize {
    entry.definition.schema.split(',').count()
}

pub(super) struct SequencerProcess {
    entry: StreamEntry,
    sequencer: Sequencer,
    head_version: u32,
}

impl World {
    pub(super) fn send(&mut self) {
        let (arrival, revision) = (self.clock(), self.entry().revision);
        let age = if self.rng.percent(30) { self.rng.up_to(millis(12_000)) } else { millis(0) };
        let rejected_from = columns_of(self.entry()) + self.rng.pick(&[0, 1, 2, 1000, 1000, 1000]);
        self.log.push(Message { arrival, time: arrival - micros(age), revision, rejected_from });
    }

    pub(super) fn start_sequencer(&mut self, entry: StreamEntry) {
        let ((head, head_version), mut rules) = (&mut self.head, entry.rules());
        (head.revision, *head_version) = (entry.revision, *head_version + 1);
        rules.former_lateness.take_if(|_| self.flaw == Some(Flaw::ForgetsFormerLateness));
        let sequencer = Sequencer::resume(rules, head.clone(), [].iter());
        self.sequencers.push(SequencerProcess { entry, sequencer, head_version: *head_version });
    }

    /// One turn of a sequencer, in which the log shows it at most `shown` messages.
    pub(super) fn sequence(&mut self, process: usize, shown: usize) -> Result<(), StreamPromise> {
        let (clock, mut process) = (self.clock(), self.sequencers.remove(process));
        let SequencerProcess { entry, sequencer, head_version } = &mut process;
        if *head_version == self.head.1 && (self.head.0.halted.is_some() || self.has_lost_records()) {
            self.head.0.halted = Some(String::new());
            self.head.1 += 1;
            return Ok(());
        }
        let (mut position, mut times, mut rows) = (sequencer.head().position, EventTimes::default(), Vec::new());
        let mut late = Vec::new();
        let end = self.log.len().min((position.offset as usize).saturating_add(shown)) as u64;
        for offset in (position.offset..end).filter(|&offset| self.log[offset as usize].is_row_for(entry)) {
            let Message { arrival, time, .. } = self.log[offset as usize];
            position.classify(entry.rules(), Arrival::at(arrival), &[time], |timing| {
                times.push(Arrival::at(arrival), (timing == Timing::OnTime).then_some(time).into_iter());
                late.extend((timing == Timing::Late).then_some(offset));
            });
            rows.push(offset);
        }
        let probe = sequencer.is_silent(clock).then(|| sequencer.probe(clock, &[])).flatten();
        if let Some(probe) = probe.or_else(|| sequencer.probe_end(clock)) {
            sequencer.on_confirmed(probe, self.log.len() as u64);
        }
        if sequencer.is_beginning(&times) {
            sequencer.check_beginning(&times, &[], clock);
        }
        let decision = sequencer.decide(end, position, &times, clock);
        if *head_version != self.head.1 {
            self.run.fenced_writes += 1;
            return Ok(());
        }
        *head_version += 1;
        self.head = (sequencer.head().clone(), *head_version);
        self.chunks.extend(decision.map(|decision| (decision, rows)));
        self.sequencers.push(process);
        late.retain(|&offset| offset >= self.read_twice_until);
        late.into_iter().try_for_each(|offset| self.check_may_be_late(&self.log[offset as usize]))
    }

    /// A longer lateness cannot take back a watermark that an earlier revision has set.
    fn check_may_be_late(&self, message: &Message) -> Result<(), StreamPromise> {
        let (passing, _) = &self.chunks[self.chunks.partition_point(|(it, _)| it.to.watermark <= message.time)];
        let promised = self.lateness_of(message.revision).min(self.lateness_of(message.revision.min(passing.revision)));
        demand(message.arrival > message.time + promised, StreamPromise::FairTimings)
    }

    /// The offsets of a chunk's rows, as a process that has `entry` reads them from the log.
    pub(super) fn replay(&self, entry: &StreamEntry, decision: &Decision) -> Vec<u64> {
        if decision.loss.is_some() {
            return Vec::new();
        }
        let is_flawed = self.flaw == Some(Flaw::ReplaysByLatestColumns);
        let entry = entry.as_of(if is_flawed { entry.revision } else { decision.revision });
        (decision.from.offset..decision.to.offset).filter(|&it| self.log[it as usize].is_row_for(&entry)).collect()
    }
}
