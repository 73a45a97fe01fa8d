//! Run sets: labelled state that many threads add to, compacted as in a log-structured merge tree.
//!
//! Invariant: whenever the lock is free, the run set's runs stand for exactly its label. A label and its runs enter
//! together, once they are stored. A compaction leaves its inputs in place until its output is whole, and then swaps
//! them in one step, so one that fails or is abandoned changes nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::{iter, mem};

use firstlight_model::Label;
use parking_lot::Mutex;

use super::accounting::Purpose;
use super::compaction::{choose, is_worth_storing_a_read, next_step, reduction_ratio, smallest_tier, total_bytes};
use super::merge::{Combine, merge};
use super::run::{Run, RunWriter};
use super::snapshot::{Snapshot, disjoint_union};
use super::store::RunStore;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};

/// A label, and the runs that stand for it.
pub struct RunSet {
    run_store: RunStore,
    state: Mutex<RunSetState>,
}

struct RunSetState {
    purpose: Purpose,
    label: Label,
    /// The runs that are in no compaction, sorted from the smallest.
    idle: Vec<Run>,
    compactions: Vec<Compaction>,
    /// The bytes added since the last call of [`RunSet::compact`].
    added_bytes: u64,
    /// The rows ever added, before any combining.
    added_rows: u64,
    /// The slices given to [`RunSet::note_slice`], by the start of their hash range, each with its end.
    slices: BTreeMap<u64, (u64, Run)>,
}

/// A merge of some of a run set's runs, made in steps.
struct Compaction {
    inputs: Vec<Run>,
    /// `None` while a thread is running a step of the compaction.
    progress: Option<CompactionProgress>,
}

struct CompactionProgress {
    output: RunWriter,
    /// The output has all the rows below this hash.
    reached: u64,
}

impl RunSetState {
    fn empty(purpose: Purpose) -> RunSetState {
        RunSetState {
            purpose,
            label: Label::default(),
            idle: Vec::new(),
            compactions: Vec::new(),
            added_bytes: 0,
            added_rows: 0,
            slices: BTreeMap::new(),
        }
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

    /// Discards a compaction's output, and returns its inputs to the idle runs.
    fn abandon(&mut self, compaction: usize) {
        self.compactions.swap_remove(compaction).inputs.into_iter().for_each(|run| self.insert(run));
    }

    fn paused_compaction(&self) -> Option<usize> {
        self.compactions.iter().position(|compaction| compaction.progress.is_some())
    }
}

impl RunSet {
    /// An empty run set, whose runs will be held for `purpose`.
    pub fn new(run_store: &RunStore, purpose: Purpose) -> RunSet {
        RunSet { run_store: run_store.clone(), state: Mutex::new(RunSetState::empty(purpose)) }
    }

    /// The chunks that the run set now stands for.
    pub fn label(&self) -> Label {
        self.state.lock().label.clone()
    }

    /// Adds the page that stands for `label`. It may spill. After an error, the run set is as it was.
    pub fn add_page(&self, label: &Label, page: Page) -> Result<()> {
        let purpose = self.state.lock().purpose;
        self.add(label, Run::write(&self.run_store, purpose, [Ok(page)])?)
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
        // Slices of the old label lack the new rows.
        state.slices.clear();
        Ok(())
    }

    /// The run set as it is now. This never waits for a compaction.
    pub fn snapshot(&self) -> Snapshot {
        self.state.lock().snapshot()
    }

    /// Takes the run set's contents, and leaves it empty. A concurrent addition ends up wholly in one or the other.
    pub fn take(&self) -> Snapshot {
        let mut state = self.state.lock();
        let empty = RunSetState::empty(state.purpose);
        mem::replace(&mut *state, empty).snapshot()
    }

    /// From now on, holds the run set only for recovery: [`Snapshot::retained`], in place.
    pub fn keep(&self) {
        let mut state = self.state.lock();
        let Snapshot { label, runs } = state.snapshot();
        *state = RunSetState { label, ..RunSetState::empty(Purpose::Retained) };
        state.hold(&runs);
    }

    /// Records `run` as the result of reading `range` when the run set stood for `label`. Once such slices cover every
    /// hash, they replace the runs. So a parcel that has been sent is held as it was sent: merged and encoded.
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
        let mut sliced = RunSetState { label: label.clone(), ..RunSetState::empty(state.purpose) };
        sliced.hold(&mem::take(&mut state.slices).into_values().map(|(_, run)| run).collect::<Vec<_>>());
        // The slices were only retained until now, so one may have been evicted.
        if !sliced.idle.iter().any(Run::is_gone) {
            mem::swap(&mut *state, &mut sliced);
        }
        // Release the lock before `sliced` is dropped, since freeing the old runs takes a while.
        drop(state);
    }

    /// Estimates how many added rows repeated a key, for each distinct key. `None` for a run set too small to judge.
    pub fn repeats(&self) -> Option<f32> {
        let state = self.state.lock();
        let snapshot = state.snapshot();
        let added_rows = state.added_rows;
        drop(state);
        let repeats = || added_rows as f64 * reduction_ratio(&snapshot.runs) / snapshot.rows() as f64 - 1.0;
        (snapshot.bytes() > self.run_store.budget().step_bytes).then(|| repeats() as f32)
    }

    /// Merges whichever runs are worth it, which is usually none. Call it after adding, on any number of threads.
    /// A call works in proportion to what was added since the last, so a long merge may be spread over many.
    ///
    /// An error means that the state cannot be read or combined. Lack of room is not an error: the runs stay unmerged.
    pub fn compact(&self, combiner: impl Combine) -> Result<()> {
        self.next_step_to_run().map_or(Ok(()), |(step, range)| step.run(range, combiner))
    }

    /// Like [`compact`](Self::compact), but keeps far fewer runs, for a run set in which keys are looked up.
    pub fn merge_smallest(&self, combiner: impl Combine) -> Result<()> {
        let mut state = self.state.lock();
        let begun = smallest_tier(&state.idle, self.run_store.budget()).and_then(|tier| self.begin(&mut state, tier));
        let step = begun.map(|compaction| CompactionStep::at(self, &mut state.compactions[compaction]));
        drop(state);
        match step {
            Some(step) => step.run(HashRange::ALL, combiner),
            None => self.compact(combiner),
        }
    }

    /// Reads the whole run set as it is now, and returns its label with the pages. If it pays, and the pages are read
    /// to their end, they replace the runs that they came from, so that the next read has less to merge.
    ///
    /// The last read of a run set has nothing to gain from this: read its [`RunSet::snapshot`] instead.
    pub fn read_and_compact<'a>(&'a self, combiner: impl Combine + 'a) -> (Label, Pages<'a>) {
        let (snapshot, mut step) = self.snapshot_with_compaction();
        let mut merged = snapshot.read(HashRange::ALL, combiner);
        let pages = iter::from_fn(move || {
            let next = merged.next();
            // Copy each page into the compaction. Dropping the step abandons it, and the read goes on regardless.
            match &next {
                Some(Ok(page)) => drop(step.take_if(|step| !step.write(page.clone()))),
                Some(Err(_)) => step = None,
                None => step.take().into_iter().for_each(|step| step.end_at(HashRange::ALL.end)),
            }
            next
        });
        (snapshot.label, Box::new(pages))
    }

    /// The next step of a paused compaction, or else of a new one if any is worthwhile, and the hashes that it covers.
    fn next_step_to_run(&self) -> Option<(CompactionStep<'_>, HashRange)> {
        let mut state = self.state.lock();
        let added_bytes = mem::take(&mut state.added_bytes);
        let compaction = match state.paused_compaction() {
            Some(paused) => paused,
            None => choose(&state.idle, self.run_store.budget()).and_then(|chosen| self.begin(&mut state, chosen))?,
        };
        let Compaction { inputs, progress: Some(progress) } = &state.compactions[compaction] else { return None };
        let range = next_step(inputs, progress.reached, added_bytes, self.run_store.budget());
        Some((CompactionStep::at(self, &mut state.compactions[compaction]), range))
    }

    /// A snapshot and, if it pays, a compaction of exactly its runs.
    fn snapshot_with_compaction(&self) -> (Snapshot, Option<CompactionStep<'_>>) {
        let mut state = self.state.lock();
        let snapshot = state.snapshot();
        let is_busy = state.compactions.iter().any(|compaction| compaction.progress.is_none());
        if is_busy || !is_worth_storing_a_read(&snapshot.runs, self.run_store.budget()) {
            return (snapshot, None);
        }
        while let Some(superseded) = state.paused_compaction() {
            state.abandon(superseded);
        }
        let begun = self.begin(&mut state, 0..snapshot.runs.len());
        (snapshot, begun.map(|compaction| CompactionStep::at(self, &mut state.compactions[compaction])))
    }

    /// Begins a compaction, unless it might take the last of the room from a write that cannot be put off.
    fn begin(&self, state: &mut RunSetState, chosen: Range<usize>) -> Option<usize> {
        if total_bytes(&state.idle[chosen.clone()]) > self.run_store.spare_bytes() / 2 {
            return None;
        }
        let progress = CompactionProgress { output: RunWriter::new(&self.run_store, state.purpose), reached: 0 };
        state.compactions.push(Compaction { inputs: state.idle.drain(chosen).collect(), progress: Some(progress) });
        Some(state.compactions.len() - 1)
    }
}

/// One thread's exclusive step of a compaction. Dropping it before [`end_at`](Self::end_at) abandons the compaction.
struct CompactionStep<'a> {
    run_set: &'a RunSet,
    inputs: Vec<Run>,
    /// `None` once the step has ended.
    output: Option<RunWriter>,
}

impl<'a> CompactionStep<'a> {
    fn at(run_set: &'a RunSet, compaction: &mut Compaction) -> CompactionStep<'a> {
        let output = compaction.progress.take().map(|progress| progress.output);
        CompactionStep { run_set, inputs: compaction.inputs.clone(), output }
    }

    /// The compaction's position in the state, or `None` if the run set's runs have been replaced meanwhile.
    fn position(&self, state: &RunSetState) -> Option<usize> {
        state.compactions.iter().position(|compaction| compaction.inputs[0].is(&self.inputs[0]))
    }

    /// Merges `range` of the inputs into the output.
    fn run(mut self, range: HashRange, combiner: impl Combine) -> Result<()> {
        for page in merge(self.inputs.clone(), range, combiner) {
            if !self.write(page?) {
                return Ok(());
            }
        }
        self.end_at(range.end);
        Ok(())
    }

    /// Adds a page to the output, and returns whether the compaction should go on.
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
            state.compactions[position].progress = Some(CompactionProgress { output, reached });
        } else if let Ok(merged) = output.finish() {
            state.compactions.swap_remove(position);
            state.insert(merged);
        } else {
            state.abandon(position);
        }
    }
}

impl Drop for CompactionStep<'_> {
    fn drop(&mut self) {
        if self.output.is_some() {
            let mut state = self.run_set.state.lock();
            self.position(&state).into_iter().for_each(|position| state.abandon(position));
        }
    }
}
