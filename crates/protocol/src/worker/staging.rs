//! Running a job's stages at this node's homes.
//!
//! Invariant: everything held here is of a constant edition, or of the one cut in the newest orders. A stage runs only
//! when its home's state is at that cut, and each input has every source exactly once, of that cut too (rules 1 to 3).
//!
//! The coordinator directs none of this. Each home works out from its orders what it has yet to make and to pull, so a
//! home that has moved just starts from the first stage. For its sake, outputs are held until the next cut replaces
//! them, and constant ones until the job ends. What was pulled is held only while some stage here will read it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::{Failure, Input, Label, NodeId, StageId};

use super::intake::{Intake, Pulled};
use super::reducer::Reducer;
use super::{Worker, WorkerAction};
use crate::{Commit, Edition, Home, Lap, Orders, Portion, Progress, Pull, Role, StageRun, Terms, Time};

/// What running a stage came to.
#[derive(Debug)]
pub enum Made<D> {
    /// Its output, for later stages to pull.
    Output(D),
    /// The partition's yield, if it was the last stage.
    Yield(Bytes),
}

/// Pieces that together are exactly `label`.
#[derive(Debug)]
pub struct Gathered<D> {
    /// The cut's chunks, or sources of an edition.
    pub label: Label,
    /// The data.
    pub pieces: Vec<D>,
}

pub(super) struct Staging<D> {
    terms: Arc<Terms>,
    runs: BTreeMap<StageRun, Run<D>>,
    /// A portion that several homes read, as a whole edition is, is pulled once for all of them.
    intakes: BTreeMap<Portion, Intake<D>>,
    last_finish: Time,
    /// Before this, nothing has happened that a poll would act on.
    due: Time,
}

struct Run<D> {
    since: Time,
    input_bytes: u64,
    /// Absent while it is under way.
    ended: Option<Progress>,
    output: Option<D>,
}

impl<D: Clone> Worker<D> {
    /// Whether a run is still of any use. It is not once its home has moved, or the cut has.
    pub fn wants(&self, run: StageRun) -> bool {
        self.staging.has_started(run)
    }

    /// The reply to [`WorkerAction::RunStage`].
    pub fn on_stage_run(&mut self, now: Time, run: StageRun, outcome: Result<Made<D>, Failure>) {
        let Some(state) = self.staging.runs.get_mut(&run) else { return };
        let is_early = self.orders.commit.as_ref().is_some_and(|commit| !commit.complete) && run.edition.seq.is_some();
        state.ended = Some(Progress::Took(now - state.since));
        match (outcome, self.reducers.get_mut(&run.home)) {
            (Ok(Made::Output(data)), _) => state.output = Some(data),
            (Ok(Made::Yield(bytes)), Some(reducer)) => {
                reducer.on_last_stage(run.edition.seq, bytes);
                // Or the answer's figures would lack what the stages have shuffled since the last heartbeat.
                self.report_at_once();
            }
            (Ok(Made::Yield(_)), None) => {}
            (Err(Failure::Permanent(_)), _) if is_early => {
                state.ended = Some(Progress::Barren);
                self.report_at_once();
            }
            (Err(failure), _) => self.give_up(Role::Home(run.home), failure),
        }
        self.staging.last_finish = now;
        self.staging.wake();
    }

    /// The reply to [`WorkerAction::Pull`].
    pub fn on_pulled(&mut self, now: Time, from: NodeId, portion: Portion, pulled: Pulled<D>) {
        let Some(intake) = self.staging.intakes.get_mut(&portion) else { return };
        if let Pulled::Unstorable(failure) = pulled {
            let is_reader = |home: &Home| portion.share.is_none_or(|partition| partition == home.partition);
            return self.give_up_homes(self.reducers.keys().copied().filter(is_reader).collect(), &failure);
        }
        intake.on_pulled(now, from, pulled);
        self.staging.wake();
    }

    /// What a pull asks for, once all of it has been made here.
    pub fn output(&self, pull: &Pull) -> Option<Gathered<D>> {
        let pieces: Vec<D> = self.staging.outputs(pull).map(|(_, data)| data.clone()).collect();
        (pieces.len() as u64 == pull.wanted.len()).then(|| Gathered { label: pull.wanted.clone(), pieces })
    }

    /// What [`Worker::output`] gave could not be read. Its homes must move, so that it is made again.
    pub fn on_unreadable(&mut self, pull: &Pull, failure: &Failure) {
        self.give_up_homes(self.staging.outputs(pull).map(|(run, _)| run.home).collect(), failure);
    }

    fn give_up_homes(&mut self, homes: Vec<Home>, failure: &Failure) {
        homes.into_iter().for_each(|home| self.give_up(Role::Home(home), failure.clone()));
    }
}

impl<D: Clone> Staging<D> {
    pub(super) fn new(terms: Arc<Terms>) -> Self {
        Staging { terms, runs: BTreeMap::new(), intakes: BTreeMap::new(), last_finish: Time::ZERO, due: Time::ZERO }
    }

    /// The orders have changed, or a reducer has.
    pub(super) fn wake(&mut self) {
        self.due = Time::ZERO;
    }

    fn has_started(&self, run: StageRun) -> bool {
        self.runs.contains_key(&run)
    }

    /// The outputs here that `pull` asks for.
    fn outputs<'a>(&'a self, pull: &'a Pull) -> impl Iterator<Item = (StageRun, &'a D)> {
        let asked_for =
            |(run, _): &(&StageRun, _)| run.edition == pull.portion.edition && pull.wanted.covers(&run.label());
        self.runs.iter().filter(asked_for).filter_map(|(&run, state)| Some((run, state.output.as_ref()?)))
    }

    pub(super) fn laps(&self, now: Time) -> Vec<Lap> {
        let lap = |(&run, state): (&StageRun, &Run<D>)| {
            let stalled = || Progress::Stalled(now - state.since.max(self.last_finish));
            Lap { run, input_bytes: state.input_bytes, progress: state.ended.unwrap_or_else(stalled) }
        };
        self.runs.iter().map(lap).collect()
    }

    pub(super) fn stuck_on(&self, now: Time, homes: &[Home]) -> Vec<Home> {
        let accused: BTreeSet<Home> = self.intakes.values().flat_map(|intake| intake.stuck_on(now, homes)).collect();
        accused.into_iter().collect()
    }

    pub(super) fn poll(
        &mut self,
        now: Time,
        orders: &Orders,
        reducers: &BTreeMap<Home, Reducer<D>>,
        actions: &mut Vec<WorkerAction<D>>,
    ) {
        if now < self.due || self.terms.wiring.is_empty() {
            return;
        }
        let commit = orders.commit.as_ref().filter(|commit| self.terms.runs_stages_at(commit));
        let is_current = |edition: Edition| edition.seq.is_none() || edition.seq == commit.map(|commit| commit.seq);
        self.runs.retain(|run, _| reducers.contains_key(&run.home) && is_current(run.edition));

        let mut needed = BTreeSet::new();
        for (&home, reducer) in reducers {
            for stage in self.terms.wiring.stages() {
                actions.extend(self.start(now, home, stage, commit, reducer));
                needed.extend(self.needs(home, stage, commit));
            }
        }

        self.intakes.retain(|portion, _| needed.contains(portion));
        self.due = Time::MAX;
        for portion in needed {
            let intake = self.intakes.entry(portion).or_insert_with(|| Intake::new(portion, self.terms.reducers));
            self.due = intake.poll(now, portion, &orders.homes, actions).map_or(self.due, |at| at.min(self.due));
        }
    }

    /// Starts a stage at a home, if it has not been started, and all that it reads is here.
    fn start(
        &mut self,
        now: Time,
        home: Home,
        stage: StageId,
        commit: Option<&Commit>,
        reducer: &Reducer<D>,
    ) -> Option<WorkerAction<D>> {
        let run = self
            .edition(stage, commit)
            .map(|edition| StageRun { home, edition })
            .filter(|&run| !self.has_started(run))?;
        let commit = commit.filter(|_| run.edition.seq.is_some());
        let state = match commit {
            Some(commit) => Some(reducer.merged_at(commit.seq)?),
            None => None,
        };
        let (mut inputs, mut input_bytes) = (Vec::new(), 0);
        for &input in self.terms.wiring.inputs(stage) {
            let (label, pieces) = if input == Input::State {
                (commit?.cut.label(), state?)
            } else {
                let portion = self.portion(home, input, commit)?;
                let (pieces, bytes) = self.intakes.get(&portion)?.complete()?;
                input_bytes += bytes;
                (portion.edition.label(0..self.terms.reducers), pieces)
            };
            inputs.push(Gathered { label, pieces: pieces.to_vec() });
        }
        self.runs.insert(run, Run { since: now, input_bytes, ended: None, output: None });
        Some(WorkerAction::RunStage { run, commit: commit.cloned(), inputs })
    }

    /// The portions that a home will read for a stage, at this cut or a later one.
    fn needs(&self, home: Home, stage: StageId, commit: Option<&Commit>) -> impl Iterator<Item = Portion> {
        let has_started =
            self.edition(stage, commit).is_some_and(|edition| self.has_started(StageRun { home, edition }));
        let runs_again = !self.terms.wiring.is_constant(stage) && commit.is_none_or(|commit| !commit.complete);
        // Homes keep about the same pace, so asking before this one has made its own part would only be to wait.
        let is_made = move |edition| self.runs.get(&StageRun { home, edition }).is_some_and(|run| run.output.is_some());
        let portions =
            self.terms.wiring.inputs(stage).iter().filter_map(move |&input| self.portion(home, input, commit));
        portions.filter(move |Portion { edition, .. }| {
            is_made(*edition) && (!has_started || runs_again && edition.seq.is_none())
        })
    }

    fn portion(&self, home: Home, input: Input, commit: Option<&Commit>) -> Option<Portion> {
        let share = matches!(input, Input::Share(_)).then_some(home.partition);
        Some(Portion { edition: self.edition(input.stage()?, commit)?, share })
    }

    /// The edition of `stage` that is wanted now. Without a cut to answer for, only a constant stage has one.
    fn edition(&self, stage: StageId, commit: Option<&Commit>) -> Option<Edition> {
        let seq = if self.terms.wiring.is_constant(stage) { None } else { Some(commit?.seq) };
        Some(Edition { stage, seq })
    }
}
