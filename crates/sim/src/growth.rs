//! A stream that starts partway into an existing topic, which then keeps gaining partitions, and a job that closes windows.
//!
//! The sequencers, the revisions and each partition's first head are the real ones. A sequencer may stall or crash between any two
//! of its steps, and be replaced by one that has any revision. The job hears of each head late. Every record is sent in time.

use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_model::stream::{
    Arrival, EventTimes, Head, MIN_TIME, Micros, PartitionStart, StreamDefinition, StreamEntry, StreamId, micros,
};
use firstlight_protocol::Sequencer;

use crate::revisions::{StreamPromise, demand};
use crate::rng::{Rng, millis};

const NODE: NodeId = NodeId { seat: 0, incarnation: 1 };
const LATENESS: Duration = millis(500);
const FAULTY_STEPS: usize = 1500;
const PARTITIONS_MAX: usize = 5;
const PROCESSES_MAX: usize = 8;

/// A rule that a run breaks on purpose, to show that its checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' names say it all")]
pub enum GrowthFlaw {
    DecidesDespiteGrowth,
    AddsAtTheClock,
    AddsAtTheLatestOffset,
    JobIgnoresTheCount,
}

struct Record {
    arrival: Micros,
    time: Micros,
}

/// What a sequencer does next.
#[derive(Clone, Copy)]
enum Step {
    Read,
    CheckTopic,
    Store,
    /// Put this count of partitions in the stored head.
    Announce(u32),
    /// Give the stream so many partitions, which start at this watermark.
    Grow(u32, Micros),
}

struct Process {
    partition: usize,
    entry: StreamEntry,
    sequencer: Sequencer,
    head_version: u32,
    step: Step,
}

#[derive(Default)]
struct Partition {
    records: Vec<Record>,
    head: Option<Head>,
    head_version: u32,
    /// The head as the job last heard of it.
    heard: Option<Head>,
}

struct World {
    rng: Rng,
    flaw: Option<GrowthFlaw>,
    clock: Micros,
    has_broker_times: bool,
    /// Every revision so far. The last is the stored one.
    entries: Vec<StreamEntry>,
    partitions: Vec<Partition>,
    processes: Vec<Process>,
    /// How many partitions the job knows of.
    job_partitions: usize,
}

/// Runs a stream through faults, and then in peace until it has read its topic. Returns how often it grew.
pub fn run_growth(seed: u64, flaw: Option<GrowthFlaw>) -> Result<usize, StreamPromise> {
    let (entries, processes) = Default::default();
    let (rng, has_broker_times, partitions) = (Rng::new(seed), seed.is_multiple_of(2), vec![Partition::default()]);
    let mut world =
        World { rng, flaw, clock: 1 << 50, has_broker_times, entries, partitions, processes, job_partitions: 1 };
    let passed_over = world.create();
    (0..FAULTY_STEPS).try_for_each(|_| world.step())?;

    let sent_until = world.clock;
    world.processes.clear();
    for partition in (0..world.partitions.len()).cycle().take(1000) {
        world.clock += micros(millis(20));
        match world.processes.iter().position(|process| process.partition == partition) {
            Some(process) => world.advance(process, usize::MAX)?,
            None => world.take_over(partition, world.entry().clone()),
        }
        world.hear(partition)?;
    }
    let read = world.partitions.iter().filter_map(|it| Some(it.head.as_ref()?.position.counts.rows())).sum::<u64>();
    let sent = world.partitions.iter().map(|it| it.records.len() as u64).sum::<u64>();
    demand(read + passed_over == sent, StreamPromise::NoRecordSkipped)?;
    demand(world.hear(0)? > sent_until, StreamPromise::Progress).map(|()| world.entries.len() - 1)
}

impl World {
    /// Creates the stream as `--from` does, and returns how many records lie before its start.
    fn create(&mut self) -> u64 {
        (0..10).for_each(|_| self.send(0));
        let mut definition = StreamDefinition::new(String::new(), String::new(), LATENESS);
        (definition.topic, definition.idle) = (Some(String::new()), Some(millis(1000)));
        let (mut entry, offset) =
            (StreamEntry::new(StreamId(1), "scans", definition, self.clock, 1), self.rng.pick(&[0, 4, 10]));
        entry.starts = vec![Some(PartitionStart { offset, history_end: 10, added_at: None })];
        self.entries.push(entry);
        offset
    }

    fn entry(&self) -> &StreamEntry {
        self.entries.last().expect("the stream has been created")
    }

    fn step(&mut self) -> Result<(), StreamPromise> {
        self.clock += micros(self.rng.up_to(millis(100)));
        let partition = self.rng.index_below(self.partitions.len());
        match self.rng.within(0..=199) {
            0 if self.partitions.len() < PARTITIONS_MAX => self.partitions.push(Partition::default()),
            1 => self.processes.retain(|process| process.partition != partition),
            2..10 => {
                let is_outdated = self.rng.percent(30);
                let known = if is_outdated { self.rng.index_below(self.entries.len()) } else { self.entries.len() - 1 };
                self.take_over(partition, self.entries[known].clone());
            }
            10..50 => self.send(partition),
            50..70 => _ = self.hear(partition)?,
            _ if self.processes.is_empty() => {}
            _ => {
                let (process, shown) = (self.rng.index_below(self.processes.len()), self.rng.pick(&[0, 1, 5, 50]));
                self.advance(process, shown)?;
            }
        }
        Ok(())
    }

    fn send(&mut self, partition: usize) {
        let record = Record { arrival: self.clock, time: self.clock - micros(self.rng.up_to(LATENESS)) };
        self.partitions[partition].records.push(record);
    }

    fn take_over(&mut self, partition: usize, entry: StreamEntry) {
        let Partition { head: stored, head_version, .. } = &mut self.partitions[partition];
        let mut head = stored.clone().unwrap_or_else(|| entry.first_head(partition as u32, NODE));
        if partition >= entry.partitions as usize || entry.revision < head.revision {
            return;
        }
        // The sequencer that found new partitions may have died before it added them.
        let mut step = Step::Grow(head.partitions, head.position.watermark);
        if head.partitions <= entry.partitions {
            (head.revision, head.partitions, step) = (entry.revision, entry.partitions, Step::Read);
            (*stored, *head_version) = (Some(head.clone()), *head_version + 1);
        }
        let (sequencer, head_version) = (Sequencer::resume(entry.rules(), head, [].iter()), *head_version);
        self.processes.truncate(PROCESSES_MAX - 1);
        self.processes.push(Process { partition, entry, sequencer, head_version, step });
    }

    /// One step of a sequencer, in which the topic shows it at most `shown` records.
    fn advance(&mut self, process: usize, shown: usize) -> Result<(), StreamPromise> {
        let (mut process, count) = (self.processes.remove(process), self.partitions.len() as u32);
        let Partition { head, head_version, .. } = &mut self.partitions[process.partition];
        process.step = match process.step {
            Step::Read => {
                self.read(&mut process, shown);
                Step::CheckTopic
            }
            Step::CheckTopic if self.flaw == Some(GrowthFlaw::DecidesDespiteGrowth) && self.rng.percent(90) => {
                Step::Store
            }
            Step::CheckTopic if count > process.entry.partitions => Step::Announce(count),
            Step::CheckTopic => Step::Store,
            Step::Store | Step::Announce(_) if process.head_version != *head_version => return Ok(()),
            Step::Store => {
                process.head_version += 1;
                (*head, *head_version) = (Some(process.sequencer.head().clone()), process.head_version);
                demand(process.sequencer.head().position.counts.late == 0, StreamPromise::FairTimings)?;
                Step::Read
            }
            Step::Announce(count) => {
                let head = head.as_mut().expect("a takeover stores a head");
                (head.partitions, *head_version) = (count, *head_version + 1);
                Step::Grow(count, head.position.watermark)
            }
            Step::Grow(count, watermark) => {
                self.grow(count, watermark);
                return Ok(());
            }
        };
        self.processes.push(process);
        Ok(())
    }

    fn read(&self, Process { partition, entry, sequencer, .. }: &mut Process, shown: usize) {
        let (records, clock) = (&self.partitions[*partition].records, self.clock);
        let (mut position, mut times) = (sequencer.head().position, EventTimes::default());
        let end = records.len().min((position.offset as usize).saturating_add(shown));
        for &Record { arrival, time } in &records[position.offset as usize..end] {
            let unknown = Arrival { earliest: MIN_TIME, latest: clock };
            let arrival = if self.has_broker_times { Arrival::at(arrival) } else { unknown };
            position.classify(entry.rules(), arrival, &[time], |_| times.push(arrival, [time].into_iter()));
        }
        let others = (0..entry.partitions as usize).filter(|other| other != partition);
        let others = Vec::from_iter(others.map(|it| self.partitions[it].head.clone().unwrap_or(Head::start(NODE, 0))));
        let probe = sequencer.is_silent(clock).then(|| sequencer.probe(clock, &others)).flatten();
        if let Some(probe) = probe.or_else(|| sequencer.probe_end(clock)) {
            sequencer.on_confirmed(probe, records.len() as u64);
        }
        if sequencer.is_beginning(&times) {
            sequencer.check_beginning(&times, &others, clock);
        }
        sequencer.decide(end as u64, position, &times, clock);
    }

    fn grow(&mut self, count: u32, watermark: Micros) {
        let (before, flaw) = (self.entry().partitions, self.flaw);
        if count > before {
            let watermark = if flaw == Some(GrowthFlaw::AddsAtTheClock) { self.clock } else { watermark };
            let mut entry = self.entry().grown(count, watermark);
            let added = entry.starts.iter_mut().flatten().zip(&self.partitions).skip(before as usize);
            for (start, partition) in added.filter(|_| flaw == Some(GrowthFlaw::AddsAtTheLatestOffset)) {
                start.offset = partition.records.len() as u64;
            }
            self.entries.push(entry);
        }
    }

    /// The job hears of one head, and closes what windows it can. Returns the time up to which those are closed.
    fn hear(&mut self, partition: usize) -> Result<Micros, StreamPromise> {
        if let Some(Partition { head, heard, .. }) = self.partitions[..self.job_partitions].get_mut(partition) {
            heard.clone_from(head);
            let heeded = head.as_ref().filter(|_| self.flaw != Some(GrowthFlaw::JobIgnoresTheCount));
            self.job_partitions = self.job_partitions.max(heeded.map_or(0, |head| head.partitions as usize));
        }
        let watermark = |it: &Partition| it.heard.as_ref().map_or(MIN_TIME, |head| head.position.watermark);
        let closed = self.partitions[..self.job_partitions].iter().map(watermark).fold(Micros::MAX, Micros::min);
        let offset = |it: &Partition| it.heard.as_ref().map_or(0, |head| head.position.offset as usize);
        let mut unread = self.partitions.iter().flat_map(|it| &it.records[offset(it)..]);
        demand(unread.all(|record| record.time >= closed), StreamPromise::WindowsAreWhole).map(|()| closed)
    }
}
