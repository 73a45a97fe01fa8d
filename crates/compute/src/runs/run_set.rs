//! Run sets: state that grows, shared among threads.
//!
//! Invariant: whenever the lock is free, the run set's runs stand for exactly its label. A label and its runs enter
//! together, once they are stored. A compaction leaves its inputs in place until its output is whole, and then swaps
//! them in one step, so one that fails or is abandoned changes nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::{iter, mem};

use firstlight_model::Label;
use parking_lot::Mutex;

use super::compaction::{choose, is_worth_keeping_a_read, next_step, shrinkage, total_bytes};
use super::ledger::Purpose;
use super::merge::{Combine, merge};
use super::run::{Run, RunWriter};
use super::snapshot::{Snapshot, disjoint_union};
use super::space::RunStore;
use crate::{HashRange, Page, Pages, Program, Result};

/// A label, and the runs that stand for it.
pub struct RunSet {
    space: RunStore,
    state: Mutex<State>,
}

struct State {
    purpose: Purpose,
    label: Label,
    /// The runs that are in no compaction, from the smallest.
    idle: Vec<Run>,
    compactions: Vec<Compaction>,
    /// What has been added since the last call of [`RunSet::compact`].
    added_bytes: u64,
    /// All that have ever been added.
    added_rows: u64,
    /// What was read for some ranges of hashes, by where they start, with where they end.
    slices: BTreeMap<u64, (u64, Run)>,
}

/// A merge of some of a run set's runs, made in steps.
struct Compaction {
    inputs: Vec<Run>,
    /// Absent while a thread has its turn.
    progress: Option<Progress>,
}

struct Progress {
    output: RunWriter,
    /// The output has all the rows below this hash.
    reached: u64,
}

impl State {
    fn empty(purpose: Purpose) -> State {
        let (label, idle, compactions, slices) = Default::default();
        State { purpose, label, idle, compactions, added_bytes: 0, added_rows: 0, slices }
    }

    fn hold(&mut self, runs: &[Run]) {
        runs.iter().for_each(|run| self.insert(run.held_for(self.purpose)));
    }

    fn insert(&mut self, run: Run) {
        if run.rows() > 0 {
            self.idle.insert(self.idle.partition_point(|idle| idle.bytes() <= run.bytes()), run);
        }
    }

    fn snapshot(&self) -> Snapshot {
        let runs = self.idle.iter().chain(self.compactions.iter().flat_map(|compaction| &compaction.inputs));
        Snapshot { label: self.label.clone(), runs: runs.cloned().collect() }
    }

    fn abandon(&mut self, compaction: usize) {
        self.compactions.swap_remove(compaction).inputs.into_iter().for_each(|run| self.insert(run));
    }

    fn paused_compaction(&self) -> Option<usize> {
        self.compactions.iter().position(|compaction| compaction.progress.is_some())
    }
}

impl RunSet {
    /// An empty run set, whose runs will be held for `purpose`.
    pub fn new(space: &RunStore, purpose: Purpose) -> RunSet {
        RunSet { space: space.clone(), state: Mutex::new(State::empty(purpose)) }
    }

    /// The chunks that it now stands for.
    pub fn label(&self) -> Label {
        self.state.lock().label.clone()
    }

    /// Adds the page that stands for `label`. It may spill. After an error, the run set is as it was.
    pub fn add_page(&self, label: &Label, page: Page) -> Result<()> {
        let purpose = self.state.lock().purpose;
        self.add(label, Run::write(&self.space, purpose, [Ok(page)])?)
    }

    /// Adds the run that stands for `label`, without I/O. An overlap is an error, and changes nothing.
    pub fn add(&self, label: &Label, run: Run) -> Result<()> {
        self.absorb(&Snapshot::new(label.clone(), run))
    }

    /// Adds all of a snapshot, without I/O. An overlap is an error, and changes nothing.
    pub fn absorb(&self, other: &Snapshot) -> Result<()> {
        let mut state = self.state.lock();
        state.label = disjoint_union(&state.label, &other.label)?;
        state.hold(&other.runs);
        state.added_bytes += other.bytes();
        state.added_rows += other.rows();
        state.slices.clear();
        Ok(())
    }

    /// The run set as it is now. This never waits for a compaction.
    pub fn snapshot(&self) -> Snapshot {
        self.state.lock().snapshot()
    }

    /// The run set as it is now, leaving it empty: whatever is being added is in one or the other.
    pub fn take(&self) -> Snapshot {
        let mut state = self.state.lock();
        let empty = State::empty(state.purpose);
        mem::replace(&mut *state, empty).snapshot()
    }

    /// From now on, holds the run set only for recovery: [`Snapshot::retained`], in place.
    pub fn keep(&self) {
        let mut state = self.state.lock();
        let Snapshot { label, runs } = state.snapshot();
        *state = State { label, ..State::empty(Purpose::Retained) };
        state.hold(&runs);
    }

    /// Takes `run` as what reading `range` gave, when the run set stood for `label`. Once it has such a slice for every
    /// hash, they replace its runs. So a parcel that has been sent is held as it was sent: merged, and encoded.
    pub fn note_slice(&self, label: &Label, range: HashRange, run: Run) {
        let mut state = self.state.lock();
        if state.label != *label {
            return;
        }
        state.slices.insert(range.start, (range.end, run));
        let reached = state.slices.iter().try_fold(0, |reached, (&start, (end, _))| (start == reached).then_some(*end));
        if reached != Some(HashRange::ALL.end) {
            return;
        }
        let mut sliced = State { label: label.clone(), ..State::empty(state.purpose) };
        sliced.hold(&mem::take(&mut state.slices).into_values().map(|(_, run)| run).collect::<Vec<_>>());
        // They may have been only kept until now.
        if !sliced.idle.iter().any(Run::is_gone) {
            mem::swap(&mut *state, &mut sliced);
        }
        // Freeing the old runs takes a while.
        drop(state);
    }

    /// About how many of the rows that were added repeat a key, for each key. A small run set is not looked at.
    pub fn repeats(&self) -> Option<f32> {
        let state = self.state.lock();
        let (snapshot, added_rows) = (state.snapshot(), state.added_rows);
        drop(state);
        let repeats = || added_rows as f64 * shrinkage(&snapshot.runs) / snapshot.rows() as f64 - 1.0;
        (snapshot.bytes() > self.space.budget().step_bytes).then(|| repeats() as f32)
    }

    /// Merges whichever runs are worth it, which is usually none. Call it after adding, on any number of threads.
    /// A call works in proportion to what was added since the last, so a long merge may be spread over many.
    ///
    /// An error means that the state itself cannot be read or combined. Lack of room is none: the runs stay unmerged.
    pub fn compact(&self, combiner: impl Combine) -> Result<()> {
        let Some((mut turn, step)) = self.next_turn() else { return Ok(()) };
        for page in merge(turn.inputs.clone(), step, combiner) {
            if !turn.write(page?) {
                return Ok(());
            }
        }
        turn.end_at(step.end);
        Ok(())
    }

    /// Reads the whole run set as it is now, and says what that stands for. If it pays, and the pages are read to their
    /// end, they replace the runs that they came from, so that the next read has less to merge.
    ///
    /// The last read of a run set has nothing to gain from this: read its [`RunSet::snapshot`] instead.
    pub fn read_and_compact<'a>(&'a self, program: &'a dyn Program) -> (Label, Pages<'a>) {
        let (snapshot, mut turn) = self.snapshot_with_turn();
        let mut merged = snapshot.read(HashRange::ALL, program);
        let pages = iter::from_fn(move || {
            let next = merged.next();
            match &next {
                Some(Ok(page)) => drop(turn.take_if(|turn| !turn.write(page.clone()))),
                Some(Err(_)) => turn = None,
                None => turn.take().into_iter().for_each(|turn| turn.end_at(HashRange::ALL.end)),
            }
            next
        });
        (snapshot.label, Box::new(pages))
    }

    /// A paused compaction, or else a new one if any is worthwhile, and the hashes to merge next.
    fn next_turn(&self) -> Option<(Turn<'_>, HashRange)> {
        let mut state = self.state.lock();
        let added_bytes = mem::take(&mut state.added_bytes);
        let compaction = match state.paused_compaction() {
            Some(paused) => paused,
            None => choose(&state.idle, self.space.budget()).and_then(|chosen| self.begin(&mut state, chosen))?,
        };
        let Compaction { inputs, progress: Some(progress) } = &state.compactions[compaction] else { return None };
        let step = next_step(inputs, progress.reached, added_bytes, self.space.budget());
        Some((Turn::at(self, &mut state.compactions[compaction]), step))
    }

    /// A snapshot and, if it pays, a compaction of exactly its runs.
    fn snapshot_with_turn(&self) -> (Snapshot, Option<Turn<'_>>) {
        let mut state = self.state.lock();
        let snapshot = state.snapshot();
        let is_busy = state.compactions.iter().any(|compaction| compaction.progress.is_none());
        if is_busy || !is_worth_keeping_a_read(&snapshot.runs, self.space.budget()) {
            return (snapshot, None);
        }
        while let Some(superseded) = state.paused_compaction() {
            state.abandon(superseded);
        }
        let begun = self.begin(&mut state, 0..snapshot.runs.len());
        (snapshot, begun.map(|compaction| Turn::at(self, &mut state.compactions[compaction])))
    }

    /// Begins a compaction, unless it might take the last of the room from a write that cannot be put off.
    fn begin(&self, state: &mut State, chosen: Range<usize>) -> Option<usize> {
        if total_bytes(&state.idle[chosen.clone()]) > self.space.spare_bytes() / 2 {
            return None;
        }
        let progress = Progress { output: RunWriter::new(&self.space, state.purpose), reached: 0 };
        state.compactions.push(Compaction { inputs: state.idle.drain(chosen).collect(), progress: Some(progress) });
        Some(state.compactions.len() - 1)
    }
}

/// One thread's turn at a compaction. Dropping it before its end abandons the compaction.
struct Turn<'a> {
    run_set: &'a RunSet,
    inputs: Vec<Run>,
    /// Absent once the turn has ended.
    output: Option<RunWriter>,
}

impl<'a> Turn<'a> {
    fn at(run_set: &'a RunSet, compaction: &mut Compaction) -> Turn<'a> {
        let output = compaction.progress.take().map(|progress| progress.output);
        Turn { run_set, inputs: compaction.inputs.clone(), output }
    }

    /// Where its compaction is, unless the run set has been taken or kept meanwhile.
    fn position(&self, state: &State) -> Option<usize> {
        state.compactions.iter().position(|compaction| compaction.inputs[0].is(&self.inputs[0]))
    }

    /// Adds to the output, and says whether there is any point in going on.
    fn write(&mut self, page: Page) -> bool {
        if let Some(Err(failure)) = self.output.as_mut().map(|output| output.push(page)) {
            tracing::debug!(%failure, "gave up a compaction");
            return false;
        }
        self.position(&self.run_set.state.lock()).is_some()
    }

    /// Pauses the compaction, or commits it if there are no hashes left.
    fn end_at(mut self, reached: u64) {
        let mut state = self.run_set.state.lock();
        let (Some(output), Some(position)) = (self.output.take(), self.position(&state)) else { return };
        if reached < HashRange::ALL.end {
            state.compactions[position].progress = Some(Progress { output, reached });
        } else if let Ok(merged) = output.finish() {
            state.compactions.swap_remove(position);
            state.insert(merged);
        } else {
            state.abandon(position);
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if self.output.is_some() {
            let mut state = self.run_set.state.lock();
            self.position(&state).into_iter().for_each(|position| state.abandon(position));
        }
    }
}
