//! Piles: state that grows, shared among threads.
//!
//! Invariant: whenever the lock is free, the pile's runs stand for exactly its label. A label and its runs enter
//! together, once they are stored. A compaction leaves its inputs in place until its output is whole, and then swaps
//! them in one step, so one that fails or is abandoned changes nothing.

use std::ops::Range;
use std::{iter, mem};

use firstlight_model::Label;
use parking_lot::Mutex;

use super::compaction::{choose, shrinkage, total_bytes};
use super::ledger::Purpose;
use super::merge::merge;
use super::run::{Run, RunWriter};
use super::snapshot::{Snapshot, disjoint_union};
use super::space::Space;
use crate::{HashRange, Page, Pages, Program, Result};

/// A label, and the runs that stand for it.
pub struct Pile {
    space: Space,
    purpose: Purpose,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    label: Label,
    /// The runs that no compaction is reading, from the smallest.
    idle: Vec<Run>,
    /// The inputs of each compaction that is under way.
    compacting: Vec<Vec<Run>>,
}

impl State {
    fn insert(&mut self, run: Run) {
        if run.rows() > 0 {
            self.idle.insert(self.idle.partition_point(|idle| idle.bytes() <= run.bytes()), run);
        }
    }

    fn snapshot(&self) -> Snapshot {
        let runs = self.idle.iter().chain(self.compacting.iter().flatten());
        Snapshot { label: self.label.clone(), runs: runs.cloned().collect() }
    }
}

impl Pile {
    /// An empty pile, whose runs will be held for `purpose`.
    pub fn new(space: &Space, purpose: Purpose) -> Pile {
        Pile { space: space.clone(), purpose, state: Mutex::default() }
    }

    /// The chunks that it now stands for.
    pub fn label(&self) -> Label {
        self.state.lock().label.clone()
    }

    /// Adds the page that stands for `label`. It may spill. After an error, the pile is as it was.
    pub fn add_page(&self, label: &Label, page: Page) -> Result<()> {
        self.add(label, Run::write(&self.space, self.purpose, [Ok(page)])?)
    }

    /// Adds the run that stands for `label`, without I/O. An overlap is an error, and changes nothing.
    pub fn add(&self, label: &Label, run: Run) -> Result<()> {
        self.absorb(&Snapshot::new(label.clone(), run))
    }

    /// Adds all of a snapshot, without I/O. An overlap is an error, and changes nothing.
    pub fn absorb(&self, other: &Snapshot) -> Result<()> {
        let mut state = self.state.lock();
        state.label = disjoint_union(&state.label, &other.label)?;
        other.runs.iter().for_each(|run| state.insert(run.held_for(self.purpose)));
        Ok(())
    }

    /// The pile as it is now. This never waits for a compaction.
    pub fn snapshot(&self) -> Snapshot {
        self.state.lock().snapshot()
    }

    /// The pile as it is now, leaving it empty: whatever is being added is in one or the other.
    pub fn take(&self) -> Snapshot {
        mem::take(&mut *self.state.lock()).snapshot()
    }

    /// Merges whichever runs are worth it, which is usually none. Call it after adding, on any number of threads.
    ///
    /// An error means that the state itself cannot be read or combined. Lack of room is none: the runs stay unmerged.
    pub fn compact(&self, program: &dyn Program) -> Result<()> {
        // One merge a call, so that no thread is kept from its other work for as long as the rest keep adding.
        let Some(mut compaction) = self.begin_if_worthwhile() else { return Ok(()) };
        for page in merge(compaction.inputs.clone(), HashRange::ALL, program) {
            if !compaction.write(page?) {
                return Ok(());
            }
        }
        compaction.commit();
        Ok(())
    }

    /// Reads the whole pile as it is now, and says what that stands for. If it pays, and the pages are read to their
    /// end, they replace the runs that they came from, so that the next read has less to merge.
    ///
    /// The last read of a pile has nothing to gain from this: read its [`Pile::snapshot`] instead.
    pub fn read_and_compact<'a>(&'a self, program: &'a dyn Program) -> (Label, Pages<'a>) {
        let (snapshot, mut compaction) = {
            let mut state = self.state.lock();
            let pays = state.compacting.is_empty() && self.is_worth_rewriting(&state.idle);
            let all = 0..state.idle.len();
            (state.snapshot(), pays.then(|| Compaction::begin(self, &mut state, all)))
        };
        let mut merged = snapshot.read(HashRange::ALL, program);
        let pages = iter::from_fn(move || {
            let next = merged.next();
            match &next {
                Some(Ok(page)) => drop(compaction.take_if(|compaction| !compaction.write(page.clone()))),
                Some(Err(_)) => compaction = None,
                None => compaction.take().into_iter().for_each(Compaction::commit),
            }
            next
        });
        (snapshot.label, Box::new(pages))
    }

    fn begin_if_worthwhile(&self) -> Option<Compaction<'_>> {
        let mut state = self.state.lock();
        let chosen = choose(&state.idle, self.space.budget())?;
        self.has_room_to_rewrite(&state.idle[chosen.clone()]).then(|| Compaction::begin(self, &mut state, chosen))
    }

    /// When runs are being merged anyway, keeping the result is nearly free in memory. On disk it has to shrink them,
    /// or spare the next read a pass.
    fn is_worth_rewriting(&self, runs: &[Run]) -> bool {
        let budget = self.space.budget();
        let fits_in_memory = total_bytes(runs) <= budget.held_bytes / 4;
        runs.len() > 1
            && self.has_room_to_rewrite(runs)
            && (fits_in_memory || runs.len() > budget.fan_in || shrinkage(runs) >= 1.5)
    }

    /// A merge is optional, so it must not take the last of the room from a write that is not.
    fn has_room_to_rewrite(&self, runs: &[Run]) -> bool {
        total_bytes(runs) <= self.space.spare_bytes() / 2
    }
}

/// A merge of some of a pile's runs. Dropping it gives them back.
struct Compaction<'a> {
    pile: &'a Pile,
    inputs: Vec<Run>,
    output: Option<RunWriter>,
}

impl<'a> Compaction<'a> {
    fn begin(pile: &'a Pile, state: &mut State, chosen: Range<usize>) -> Compaction<'a> {
        let inputs: Vec<Run> = state.idle.drain(chosen).collect();
        state.compacting.push(inputs.clone());
        Compaction { pile, inputs, output: Some(RunWriter::new(&pile.space, pile.purpose)) }
    }

    /// Where its inputs are in the pile, unless the pile has been taken meanwhile.
    fn position(&self, state: &State) -> Option<usize> {
        state.compacting.iter().position(|inputs| inputs[0].is(&self.inputs[0]))
    }

    /// Adds to the output, and says whether there is any point in going on.
    fn write(&mut self, page: Page) -> bool {
        if let Some(Err(failure)) = self.output.as_mut().map(|output| output.push(page)) {
            tracing::debug!(%failure, "gave up a compaction");
            return false;
        }
        self.position(&self.pile.state.lock()).is_some()
    }

    fn commit(mut self) {
        let Some(Ok(output)) = self.output.take().map(RunWriter::finish) else { return };
        let mut state = self.pile.state.lock();
        if let Some(position) = self.position(&state) {
            state.compacting.swap_remove(position);
            state.insert(output);
        }
    }
}

impl Drop for Compaction<'_> {
    fn drop(&mut self) {
        let mut state = self.pile.state.lock();
        if let Some(position) = self.position(&state) {
            state.compacting.swap_remove(position).into_iter().for_each(|run| state.insert(run));
        }
    }
}
