//! Running a job's stages at this node's reducers.
//!
//! Invariant: everything held here belongs to a constant stage, or to the one cut in the newest assignment. A stage
//! runs only when its reducer's state is at that cut, and each input has every source exactly once, at that cut too
//! (rules 1 to 3).
//!
//! The coordinator directs none of this. Each reducer works out from its assignment what it has yet to make and to
//! pull, so a reducer that has moved just starts from the first stage. For its sake, outputs are held until the next
//! cut replaces them, and constant ones until the job ends. What was pulled is held only while some stage here will
//! read it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::{Failure, Input, NodeId, StageId, mix};

use super::reducer::Reducer;
use super::stage_input::{Pulled, StageInput};
use super::{Gathered, Worker, WorkerAction};
use crate::{
    Assignment, Commit, Digest, JobSpec, Pull, ReduceTask, StageOutputId, StageProgress, StageReport, StageRun,
    StageSlice, Stall, Task, Time, Timeouts,
};

/// The result of running a stage.
#[derive(Debug)]
pub enum StageResult<D> {
    /// The stage's output, for later stages to pull, and its digest.
    Output(D, Digest),
    /// The partition's partial result, if it was the last stage.
    PartialResult(Bytes),
}

pub(super) struct StageRunner<D> {
    spec: Arc<JobSpec>,
    runs: BTreeMap<StageRun, Run<D>>,
    /// A slice that several reducers read, as a whole stage output is, is pulled once for all of them.
    stage_inputs: BTreeMap<StageSlice, StageInput<D>>,
    /// Where the reducers were at the last poll.
    reduce_tasks: Vec<ReduceTask>,
    last_finish: Time,
    /// Before this, nothing has happened that a poll would act on.
    due: Time,
}

struct Run<D> {
    since: Time,
    input_bytes: u64,
    /// Absent while it is under way.
    ended: Option<StageProgress>,
    output: Option<(D, Digest)>,
    /// See [`crate::lineage`].
    lineage: Digest,
}

impl<D: Clone> Worker<D> {
    /// Whether a run is still of any use. It is not once its reducer has moved, or the cut has.
    pub fn wants(&self, run: StageRun) -> bool {
        self.stages.has_started(run)
    }

    /// The reply to [`WorkerAction::RunStage`].
    pub fn on_stage_run(&mut self, now: Time, run: StageRun, outcome: Result<StageResult<D>, Failure>) {
        let Some(state) = self.stages.runs.get_mut(&run) else { return };
        let is_early =
            self.assignment.commit.as_ref().is_some_and(|commit| !commit.complete) && run.stage_output.seq.is_some();
        state.ended = Some(StageProgress::Took(now - state.since));
        match (outcome, self.reducers.get_mut(&run.reduce_task)) {
            (Ok(StageResult::Output(data, digest)), _) => state.output = Some((data, digest)),
            (Ok(StageResult::PartialResult(bytes)), Some(reducer)) => {
                reducer.on_last_stage(run.stage_output.seq, bytes);
                // Otherwise the answer's statistics would lack what the stages have shuffled since the last report.
                self.report_at_once();
            }
            (Ok(StageResult::PartialResult(_)), None) => {}
            (Err(Failure::Permanent(_)), _) if is_early => {
                state.ended = Some(StageProgress::NoAnswer);
                self.report_at_once();
            }
            (Err(failure), _) => self.give_up(Task::ReduceTask(run.reduce_task), failure),
        }
        self.stages.last_finish = now;
        self.stages.wake();
    }

    /// The reply to [`WorkerAction::Pull`].
    pub fn on_pulled(&mut self, now: Time, from: NodeId, slice: StageSlice, pulled: Pulled<D>) {
        let Some(stage_input) = self.stages.stage_inputs.get_mut(&slice) else { return };
        if let Pulled::Unstorable(failure) = pulled {
            let is_reader =
                |reduce_task: &ReduceTask| slice.partition.is_none_or(|partition| partition == reduce_task.partition);
            return self.give_up_reduce_tasks(self.reducers.keys().copied().filter(is_reader).collect(), &failure);
        }
        stage_input.on_pulled(now, from, pulled);
        self.stages.wake();
    }

    /// What a pull requests for, once all of it has been made here.
    pub fn output(&self, pull: &Pull) -> Option<Gathered<D>> {
        // Runs end in about the order of their reducers, so one that is unfinished is soonest found from the back.
        if self.stages.runs.iter().rev().any(|(run, state)| state.output.is_none() && is_wanted_by(pull, run)) {
            return None;
        }
        let (pieces, digests): (Vec<D>, Vec<Digest>) = self.stages.outputs(pull).map(|(_, it)| it.clone()).unzip();
        let digest = digests.into_iter().sum();
        (pieces.len() as u64 == pull.wanted.len()).then(|| Gathered { label: pull.wanted.clone(), digest, pieces })
    }

    /// What [`Worker::output`] gave could not be read. Its reducers must move, so that it is made again.
    pub fn on_unreadable(&mut self, pull: &Pull, failure: &Failure) {
        self.give_up_reduce_tasks(self.stages.outputs(pull).map(|(run, _)| run.reduce_task).collect(), failure);
    }

    fn give_up_reduce_tasks(&mut self, reduce_tasks: Vec<ReduceTask>, failure: &Failure) {
        reduce_tasks.into_iter().for_each(|reduce_task| self.give_up(Task::ReduceTask(reduce_task), failure.clone()));
    }
}

fn is_wanted_by(pull: &Pull, run: &StageRun) -> bool {
    run.stage_output == pull.slice.stage_output && pull.wanted.covers(&run.label())
}

impl<D: Clone> StageRunner<D> {
    pub(super) fn new(spec: Arc<JobSpec>) -> Self {
        StageRunner {
            spec,
            runs: BTreeMap::new(),
            stage_inputs: BTreeMap::new(),
            reduce_tasks: Vec::new(),
            last_finish: Time::ZERO,
            due: Time::ZERO,
        }
    }

    /// Makes the next poll look again, because the assignment or a reducer has changed.
    pub(super) fn wake(&mut self) {
        self.due = Time::ZERO;
    }

    fn has_started(&self, run: StageRun) -> bool {
        self.runs.contains_key(&run)
    }

    /// The outputs here that `pull` requests for.
    fn outputs<'a>(&'a self, pull: &'a Pull) -> impl Iterator<Item = (StageRun, &'a (D, Digest))> {
        let asked_for = |(run, _): &(&StageRun, _)| is_wanted_by(pull, run);
        self.runs.iter().filter(asked_for).filter_map(|(&run, state)| Some((run, state.output.as_ref()?)))
    }

    pub(super) fn stage_runs(&self, now: Time) -> Vec<StageReport> {
        let report = |(&run, state): (&StageRun, &Run<D>)| {
            let stalled = || StageProgress::Stalled(now - state.since.max(self.last_finish));
            StageReport { run, input_bytes: state.input_bytes, progress: state.ended.unwrap_or_else(stalled) }
        };
        self.runs.iter().map(report).collect()
    }

    pub(super) fn stuck_on(&self, now: Time, reduce_tasks: &[ReduceTask], timeouts: &Timeouts) -> Vec<Stall> {
        let accused: BTreeSet<Stall> = self
            .stage_inputs
            .values()
            .flat_map(|stage_input| stage_input.stuck_on(now, reduce_tasks, timeouts))
            .collect();
        accused.into_iter().collect()
    }

    pub(super) fn poll(
        &mut self,
        now: Time,
        assignment: &Assignment,
        reducers: &BTreeMap<ReduceTask, Reducer<D>>,
        actions: &mut Vec<WorkerAction<D>>,
    ) {
        if now < self.due || self.spec.stage_graph.is_empty() {
            return;
        }
        let commit = assignment.commit.as_ref().filter(|commit| self.spec.runs_stages_at(commit));
        let is_current = |stage_output: StageOutputId| {
            stage_output.seq.is_none() || stage_output.seq == commit.map(|commit| commit.seq)
        };
        // Rule 3: nothing that was made for an earlier cut survives into this one.
        self.runs.retain(|run, _| reducers.contains_key(&run.reduce_task) && is_current(run.stage_output));

        let mut needed = BTreeSet::new();
        for (&reduce_task, reducer) in reducers {
            for stage in self.spec.stage_graph.stages() {
                actions.extend(self.start(now, reduce_task, stage, commit, reducer));
                needed.extend(self.needs(reduce_task, stage, commit));
            }
        }

        self.stage_inputs.retain(|slice, _| needed.contains(slice));
        if self.reduce_tasks[..] != assignment.reduce_tasks[..] {
            self.reduce_tasks = assignment.reduce_tasks.to_vec();
            self.stage_inputs.values_mut().for_each(StageInput::on_reducers_moved);
        }
        self.due = Time::MAX;
        for slice in needed {
            let stage_input =
                self.stage_inputs.entry(slice).or_insert_with(|| StageInput::new(slice, self.spec.reducers));
            self.due =
                stage_input.poll(now, slice, &assignment.reduce_tasks, actions).map_or(self.due, |at| at.min(self.due));
        }
    }

    /// Starts a stage at a reducer, if it has not been started, and all that it reads is here.
    fn start(
        &mut self,
        now: Time,
        reduce_task: ReduceTask,
        stage: StageId,
        commit: Option<&Commit>,
        reducer: &Reducer<D>,
    ) -> Option<WorkerAction<D>> {
        let run = self
            .stage_output(stage, commit)
            .map(|stage_output| StageRun { reduce_task, stage_output })
            .filter(|&run| !self.has_started(run))?;
        let commit = commit.filter(|_| run.stage_output.seq.is_some());
        // Rule 2: a stage that depends on the cut waits until the reducer's state is exactly that cut.
        let state = match commit {
            Some(commit) => Some(reducer.merged_at(commit.seq)?),
            None => None,
        };
        let (mut inputs, mut input_bytes, mut lineage) = (Vec::new(), 0, Digest::default());
        for &input in self.spec.stage_graph.inputs(stage) {
            let (label, digest, pieces) = if input == Input::State {
                (commit?.cut.label(), commit?.totals.digest, state?)
            } else {
                let slice = self.slice(reduce_task, input, commit)?;
                let (pieces, digest, bytes) = self.stage_inputs.get(&slice)?.complete()?;
                let own_source = self.runs.get(&StageRun { reduce_task, stage_output: slice.stage_output })?;
                lineage = Wrapping(mix(mix(lineage.0, own_source.lineage.0), digest.0));
                input_bytes += bytes;
                (slice.stage_output.label(0..self.spec.reducers), digest, pieces)
            };
            inputs.push(Gathered { label, digest, pieces: pieces.to_vec() });
        }
        self.runs.insert(run, Run { since: now, input_bytes, ended: None, output: None, lineage });
        Some(WorkerAction::RunStage { run, commit: commit.cloned(), inputs, lineage })
    }

    /// The slices that a reducer will read for a stage, at this cut or a later one.
    fn needs(
        &self,
        reduce_task: ReduceTask,
        stage: StageId,
        commit: Option<&Commit>,
    ) -> impl Iterator<Item = StageSlice> {
        let has_started = self
            .stage_output(stage, commit)
            .is_some_and(|stage_output| self.has_started(StageRun { reduce_task, stage_output }));
        let runs_again = !self.spec.stage_graph.is_constant(stage) && commit.is_none_or(|commit| !commit.complete);
        // Reducers progress at about the same rate, so pulling before this one has made its own part would only wait.
        let is_made = move |stage_output| {
            self.runs.get(&StageRun { reduce_task, stage_output }).is_some_and(|run| run.output.is_some())
        };
        let slices =
            self.spec.stage_graph.inputs(stage).iter().filter_map(move |&input| self.slice(reduce_task, input, commit));
        slices.filter(move |StageSlice { stage_output, .. }| {
            is_made(*stage_output) && (!has_started || runs_again && stage_output.seq.is_none())
        })
    }

    fn slice(&self, reduce_task: ReduceTask, input: Input, commit: Option<&Commit>) -> Option<StageSlice> {
        let partition = matches!(input, Input::Partitioned(_)).then_some(reduce_task.partition);
        Some(StageSlice { stage_output: self.stage_output(input.stage()?, commit)?, partition })
    }

    /// The stage output of `stage` that is wanted now. Without a cut to answer for, only a constant stage has one.
    fn stage_output(&self, stage: StageId, commit: Option<&Commit>) -> Option<StageOutputId> {
        let seq = if self.spec.stage_graph.is_constant(stage) { None } else { Some(commit?.seq) };
        Some(StageOutputId { stage, seq })
    }
}
