//! One partition of a stream whose own log loses messages at any offset, while senders repeat their batches.
//!
//! The sequencer, and the rules for salvaging and resuming, are the real ones. The sequencer and the table's writer may
//! crash at any step, and the operator resumes the partition at any moment of its salvage. Each batch is one record.

use std::collections::BTreeSet;

use firstlight_model::NodeId;
use firstlight_model::stream::salvage::{SalvageFilter, SalvageProgress};
use firstlight_model::stream::{
    Admission, BatchId, Decision, EventTimes, Head, Loss, Micros, Position, StreamDefinition,
};
use firstlight_protocol::Sequencer;

use crate::revisions::{StreamPromise, demand};
use crate::rng::{Rng, millis};

/// Time stands still, so no key expires.
const CLOCK: Micros = 1 << 50;
const FAULTY_STEPS: usize = 400;

/// A rule that a run breaks on purpose, to show that its checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' names say it all")]
pub enum SalvageFlaw {
    KeepsKeysOnlyInTheLog,
    ResumesBeforeTheSalvage,
    NeverBreaks,
}

struct World {
    rng: Rng,
    flaw: Option<SalvageFlaw>,
    /// Every batch that was appended, and whether the log still has it.
    log: Vec<(BatchId, bool)>,
    head: Head,
    sequencer: Option<Sequencer>,
    decisions: Vec<Decision>,
    /// The offsets of the batches that each decision counted.
    chunks: Vec<Vec<u64>>,
    tabled: Position,
    /// The offset of each of the table's rows, or `None` in a gap.
    rows: Vec<Option<u64>>,
    /// A salvage that is under way, and the next offset that it will read.
    salvage: Option<(SalvageFilter, u64)>,
}

/// Runs a partition through faults, and then in peace. Says of each resumption whether it was a break.
pub fn run_salvage(seed: u64, flaw: Option<SalvageFlaw>) -> Result<Vec<bool>, StreamPromise> {
    let (log, sequencer, decisions, chunks, rows, salvage) = Default::default();
    let (head, tabled) = (Head::start(NodeId { seat: 0, incarnation: 1 }, 0), Position::start(0));
    let mut world = World { rng: Rng::new(seed), flaw, log, head, sequencer, decisions, chunks, tabled, rows, salvage };
    (0..FAULTY_STEPS).for_each(|_| world.step());
    for _ in 0..2 * world.log.len() {
        world.sequence();
        world.write_table();
        world.resume();
    }
    world.check()?;
    Ok(world.decisions.into_iter().filter_map(|decision| Some(decision.loss?.is_break)).collect())
}

impl World {
    fn step(&mut self) {
        let recent = self.log.len().checked_sub(self.rng.within(1..=8) as usize);
        match (self.rng.within(0..=39), recent) {
            (0..2, Some(offset)) => self.log[offset].1 = false,
            (2, _) => self.sequencer = None,
            (3, _) => self.salvage = None,
            (4, _) => self.resume(),
            (5..9, Some(offset)) => self.log.push((self.log[offset].0, true)),
            (..17, _) => self.log.push((BatchId { key: self.log.len() as u128 + 1, body: 0, user: 1 }, true)),
            (17..22, _) => self.sequence(),
            _ => self.write_table(),
        }
    }

    fn held(&self, offset: u64) -> Option<BatchId> {
        self.log.get(offset as usize).and_then(|&(batch, is_held)| is_held.then_some(batch))
    }

    fn halt(&mut self) {
        (self.head.halted, self.sequencer) = (Some(String::new()), None);
    }

    fn sequence(&mut self) {
        let mut to = self.head.position;
        let offsets = to.offset..(self.log.len() as u64).min(to.offset + 3);
        if self.head.halted.is_some() || offsets.clone().any(|offset| self.held(offset).is_none()) {
            return self.halt();
        }
        let sequencer = self.sequencer.get_or_insert_with(|| {
            let rules = StreamDefinition::new(String::new(), String::new(), millis(1000)).rules();
            let earlier = &self.decisions[..self.decisions.len() - self.head.page.len()];
            Sequencer::resume(rules, self.head.clone(), earlier.iter())
        });
        let is_first = |&offset: &u64| sequencer.admit(offset, self.log[offset as usize].0, CLOCK) == Admission::First;
        let counted = Vec::from_iter(offsets.clone().filter(is_first));
        to.counts.on_time += counted.len() as u64;
        if let Some(decision) = sequencer.decide(offsets.end, to, &EventTimes::default(), CLOCK) {
            self.head = sequencer.head().clone();
            self.decisions.push(decision);
            self.chunks.push(counted);
        }
    }

    /// Commits the next chunk if the log has all of it, and otherwise salvages one offset.
    fn write_table(&mut self) {
        let next = self.decisions.get(self.tabled.seq as usize).filter(|it| it.from.offset == self.tabled.offset);
        match next.filter(|_| self.salvage.is_none()) {
            Some(next) if (next.from.offset..next.to.offset).all(|offset| self.held(offset).is_some()) => {
                self.rows.extend(self.chunks[next.from.seq as usize].iter().copied().map(Some));
                self.tabled = next.to;
            }
            _ if self.head.halted.is_some() => self.salvage_one(),
            Some(_) => self.halt(),
            None => {}
        }
    }

    /// The batches of the table that no decision has, as they were noted before each commit.
    fn noted(&self) -> Vec<BatchId> {
        let undecided = self.rows.iter().flatten().filter(|&&offset| offset >= self.head.position.offset);
        let is_noted = |_: &&u64| self.flaw != Some(SalvageFlaw::KeepsKeysOnlyInTheLog);
        undecided.filter(is_noted).map(|&offset| self.log[offset as usize].0).collect()
    }

    fn salvage_one(&mut self) {
        let (mut filter, offset) = self.salvage.take().unwrap_or_else(|| {
            let filter = SalvageFilter::new(&self.decisions, self.tabled, &self.noted());
            (filter, self.tabled.offset.min(self.head.position.offset))
        });
        if offset < self.log.len() as u64 {
            let counts = self.held(offset).is_some_and(|batch| filter.admit(offset, Some(batch)));
            self.rows.extend((counts && offset >= self.tabled.offset).then_some(Some(offset)));
            self.tabled.offset = self.tabled.offset.max(offset + 1);
            self.salvage = Some((filter, offset + 1));
        }
    }

    /// `stream resume`, and what the next sequencer and writer do about it.
    fn resume(&mut self) {
        let (decided, tabled) = (self.head.position, self.tabled);
        let progress = SalvageProgress { decided, tabled, tabled_rows: self.rows.len() as u64 };
        let hasty = (self.flaw == Some(SalvageFlaw::ResumesBeforeTheSalvage)).then_some(decided.offset);
        let offset = progress.offset_to_resume_at(0..self.log.len() as u64).or(hasty);
        let Some(offset) = offset.filter(|_| self.head.halted.is_some()) else { return };

        let mut filter = SalvageFilter::new(&self.decisions, decided, &[]);
        let counts = |&offset: &u64| self.held(offset).is_some_and(|batch| filter.admit(offset, Some(batch)));
        let (counted, mut to) = (Vec::from_iter((decided.offset..tabled.offset).filter(counts)), decided);
        to.counts.on_time += counted.len() as u64;
        let batches = Vec::from_iter(self.noted().into_iter().chain(counted.iter().filter_map(|&it| self.held(it))));
        let mut decision = Decision::plain(decided, decided, CLOCK, 0);
        let is_break = progress.account(&mut decision, to, &batches) && self.flaw != Some(SalvageFlaw::NeverBreaks);
        let decision = decision.with_loss(Loss { what: String::new(), is_break }, offset);

        self.head.resume(decision.clone());
        assert!(self.rows.len() as u64 <= decision.to.counts.rows(), "a gap cannot be negative");
        self.rows.resize(decision.to.counts.rows() as usize, None);
        (self.tabled, self.salvage) = (decision.to, None);
        self.decisions.push(decision);
        self.chunks.push(counted);
    }

    fn check(&self) -> Result<(), StreamPromise> {
        demand(self.tabled.offset == self.log.len() as u64 && self.head.halted.is_none(), StreamPromise::Progress)?;
        let (mut tabled, mut sent) = (BTreeSet::new(), BTreeSet::new());
        let is_new = |&offset: &u64| tabled.insert(self.log[offset as usize].0.key);
        demand(self.rows.iter().flatten().all(is_new), StreamPromise::NoRecordTwice)?;
        let mut first_copies = self.log.iter().filter(|(batch, _)| sent.insert(batch.key));
        let is_whole = first_copies.all(|(batch, is_held)| !is_held || tabled.contains(&batch.key));
        demand(is_whole, StreamPromise::NoRecordSkipped)?;
        // A job reads an old chunk from the table, by its rows' numbers. Either copy of a batch will do.
        let key = |&offset: &u64| self.log[offset as usize].0.key;
        let mut readable = self.decisions.iter().zip(&self.chunks).skip(self.head.unbroken_from as usize);
        let agrees = readable.all(|(Decision { from, to, .. }, offsets)| {
            let rows = &self.rows[from.counts.rows() as usize..to.counts.rows() as usize];
            let found = BTreeSet::from_iter(rows.iter().map(|row| row.as_ref().map(key)));
            rows.len() == offsets.len() && found == offsets.iter().map(key).map(Some).collect()
        });
        demand(agrees, StreamPromise::ReplayAgrees)
    }
}
