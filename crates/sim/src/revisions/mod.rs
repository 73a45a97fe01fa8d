//! One partition of a stream under faults, while an operator keeps changing its columns, its lateness and its retention.
//!
//! The sequencer, the revisions, the pins, and the policies for merging and expiring parts are the real ones. Several processes
//! may each believe that the partition is theirs, with any revision that there has been. Any may stall or crash.
//! All clocks may jump ahead together, and the whole cluster may be down. Continuous jobs come, go, and
//! recover from their pins. An existing topic may lose records, so that the partition halts until it is resumed.

mod halts;
mod sequencing;
mod table;

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::stream::{
    Decision, Head, Micros, Pins, Revision, StreamDefinition, StreamEntry, StreamId, micros,
};
use firstlight_model::{JobId, NodeId};

use self::sequencing::{Message, SequencerProcess};
use self::table::{Table, WriterProcess};
use crate::rng::{Rng, millis};

const START: Micros = 1 << 50;
const FAULTY_STEPS: usize = 4000;
const RETENTION_MAX: Duration = Duration::from_secs(120);
const PROCESSES_MAX: usize = 3;

/// What a run checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPromise {
    /// A chunk has the same rows for its sequencer, the table and every job, at whatever revision they read it.
    ReplayAgrees,
    /// No record is late that came within the lateness which it was promised.
    FairTimings,
    /// A record stays for its whole retention, in real time.
    NoEarlyExpiry,
    /// Nothing expires that a continuous job needs.
    PinsHold,
    /// Neither the table nor a job gets a record twice, even if a resumption reads it again.
    NoRecordTwice,
    /// The table passes over no record that the log still holds.
    NoRecordSkipped,
    /// No window closes while any partition has an unread record of it.
    WindowsAreWhole,
    /// Once the faults are over, every record is read, and expires if it is due to.
    Progress,
}

/// A rule that a run breaks on purpose, to show that its checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' names say it all")]
pub enum Flaw {
    ReplaysByLatestColumns,
    ForgetsFormerLateness,
    BelievesTheClock,
    IgnoresPins,
    ResumesPastTheTable,
    ReadsAcrossBreaks,
}

/// How often the rare things happened in one run.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub struct StreamRun {
    pub fenced_writes: u32,
    pub outdated_takeovers: u32,
    pub merges: u32,
    pub resumptions: u32,
    /// The resumptions that went back to an earlier offset.
    pub rewinds: u32,
}

struct World {
    rng: Rng,
    flaw: Option<Flaw>,
    /// The real time, and how far the cluster's clock is ahead of it.
    elapsed: Duration,
    clock_error: Micros,
    /// Every revision so far. The last is the stored one.
    entries: Vec<StreamEntry>,
    log: Vec<Message>,
    /// The first offset that the log still holds.
    log_start: u64,
    /// A record before this offset may be read again after a resumption, and be late only then.
    read_twice_until: u64,
    head: (Head, u32),
    /// Each decision, with the offsets that its sequencer took for rows.
    chunks: Vec<(Decision, Vec<u64>)>,
    table: Table,
    pins: Pins,
    /// The next chunk that each continuous job will read, and the offset of the last record that it has counted.
    jobs: BTreeMap<JobId, (u64, Option<u64>)>,
    sequencers: Vec<SequencerProcess>,
    writers: Vec<WriterProcess>,
    run: StreamRun,
}

/// Runs a partition through faults, and then in peace until its table should be empty.
pub fn run_stream(seed: u64, flaw: Option<Flaw>) -> Result<StreamRun, StreamPromise> {
    let mut world = World::new(seed, flaw);
    (0..FAULTY_STEPS).try_for_each(|_| world.step())?;

    world.alter(|definition| definition.retention = Some(RETENTION_MAX));
    (world.sequencers, world.writers, world.pins.held) = Default::default();
    world.start_process(world.entry().clone());
    world.sequence(0, 0)?;
    world.accept_loss();
    world.start_process(world.entry().clone());
    for _ in 0..2 * RETENTION_MAX.as_secs() {
        world.elapsed += millis(1000);
        world.sequence(0, usize::MAX)?;
        world.write_table(0)?;
    }
    let is_done = world.head.0.position.offset == world.log.len() as u64
        && world.table.expired_rows() == world.head.0.position.counts.rows();
    demand(is_done, StreamPromise::Progress).map(|()| world.run)
}

pub(crate) fn demand(holds: bool, promise: StreamPromise) -> Result<(), StreamPromise> {
    if holds { Ok(()) } else { Err(promise) }
}

impl World {
    fn new(seed: u64, flaw: Option<Flaw>) -> World {
        let mut definition = StreamDefinition::new("at".to_owned(), "at".to_owned(), millis(4000));
        definition.topic = seed.is_multiple_of(2).then(String::new);
        let mut pins = Pins::default();
        pins.widen_to(1);
        let (elapsed, clock_error, log, chunks, table, jobs, sequencers, writers, run) = Default::default();
        World {
            rng: Rng::new(seed),
            flaw,
            elapsed,
            clock_error,
            entries: vec![StreamEntry::new(StreamId(seed), "scans", definition, START, 1)],
            log,
            log_start: 0,
            read_twice_until: 0,
            head: (Head::start(NodeId { seat: 0, incarnation: 1 }, 0), 0),
            chunks,
            table,
            pins,
            jobs,
            sequencers,
            writers,
            run,
        }
    }

    fn clock(&self) -> Micros {
        START + micros(self.elapsed) + self.clock_error
    }

    fn entry(&self) -> &StreamEntry {
        self.entries.last().expect("there is always a first")
    }

    fn lateness_of(&self, revision: Revision) -> Micros {
        micros(self.entries[revision as usize - 1].definition.lateness)
    }

    fn step(&mut self) -> Result<(), StreamPromise> {
        self.elapsed += millis(1) + self.rng.up_to(millis(200));
        match self.rng.within(0..=199) {
            0 => self.alter_at_random(),
            1 if self.rng.percent(20) => self.clock_error += micros(self.rng.about(RETENTION_MAX)),
            2 if self.rng.percent(20) => {
                (self.sequencers, self.writers) = Default::default();
                self.elapsed += self.rng.up_to(RETENTION_MAX);
            }
            3..5 => {
                let known = if self.rng.percent(30) {
                    self.rng.index_below(self.entries.len())
                } else {
                    self.entries.len() - 1
                };
                self.start_process(self.entries[known].clone());
            }
            5 if self.rng.percent(20) => self.expire_log(),
            6..9 => self.accept_loss(),
            9..70 => self.send(),
            70..130 if !self.sequencers.is_empty() => {
                let (process, shown) = (self.rng.index_below(self.sequencers.len()), self.rng.pick(&[0, 1, 1, 2, 5]));
                self.sequence(process, shown)?;
            }
            130..160 if !self.writers.is_empty() => {
                let process = self.rng.index_below(self.writers.len());
                self.write_table(process)?;
            }
            160.. => self.step_job()?,
            _ => {}
        }
        Ok(())
    }

    fn alter_at_random(&mut self) {
        let (adds_column, lateness) = (self.rng.percent(50), millis(self.rng.pick(&[500, 4000, 10_000])));
        let retention = self.rng.pick(&[None, Some(RETENTION_MAX / 8), Some(RETENTION_MAX)]);
        self.alter(|definition| {
            definition.schema += if adds_column { ", more" } else { "" };
            (definition.lateness, definition.retention) = (lateness, retention);
        });
        if self.rng.percent(70) {
            self.start_process(self.entry().clone());
        }
    }

    fn alter(&mut self, change: impl FnOnce(&mut StreamDefinition)) {
        let mut definition = self.entry().definition.clone();
        change(&mut definition);
        self.entries.push(self.entry().altered(definition, self.clock()));
    }

    /// Takes the partition over, unless a later revision has written it. Its former processes do not know.
    fn start_process(&mut self, entry: StreamEntry) {
        if entry.revision < self.head.0.revision {
            self.run.outdated_takeovers += 1;
            return;
        }
        self.sequencers.truncate(PROCESSES_MAX - 1);
        self.writers.truncate(PROCESSES_MAX - 1);
        self.resume_if_due(&entry);
        self.start_sequencer(entry.clone());
        self.start_writer(entry);
    }

    /// A continuous job starts, reads a chunk, moves its pin, recovers from its pin, or ends.
    fn step_job(&mut self) -> Result<(), StreamPromise> {
        let job = JobId(self.rng.within(0..=1).into());
        if !self.jobs.contains_key(&job) {
            self.pins.hold_all(job);
            self.pins.advance(job, &[self.head.0.unbroken_from]);
        }
        let pin = self.pins.held[&job][0];
        let (next, last) = *self.jobs.entry(job).or_insert((pin, None));
        match self.rng.within(0..=49) {
            draw if draw == 0 || self.is_unreadable(next) => _ = (self.jobs.remove(&job), self.pins.held.remove(&job)),
            1..3 => _ = self.jobs.insert(job, (pin, None)),
            3..6 => self.pins.advance(job, &[next]),
            // A deposed coordinator's write lands late.
            6 => self.pins.advance(job, &[pin / 2]),
            _ if next < self.chunks.len() as u64 => {
                self.check_chunk(next)?;
                let rows = &self.chunks[next as usize].1;
                demand(rows.iter().all(|&offset| Some(offset) > last), StreamPromise::NoRecordTwice)?;
                self.jobs.insert(job, (next + 1, rows.last().copied().or(last)));
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether a job fails at this chunk, because it is a break or its rows are behind one.
    fn is_unreadable(&self, seq: u64) -> bool {
        let is_break = |(it, _): &(Decision, _)| it.loss.as_ref().is_some_and(|loss| loss.is_break);
        match self.chunks.get(seq as usize).is_some_and(is_break) {
            true => self.flaw != Some(Flaw::ReadsAcrossBreaks),
            false => seq < self.head.0.unbroken_from,
        }
    }
}
