//! A job's coordinator: it extends the cut, makes one answer of each, and gives the work to nodes that can do it.
//!
//! Events only add to what the coordinator knows. All decisions are made in [`Coordinator::poll`], as changes to the
//! job state, and take effect when that has been stored.

mod cutting;
mod dealing;
mod opening;
mod pace;
mod peers;
mod recompute;
mod repair;
mod stage_runs;
mod starvation;
mod stragglers;
mod turnover;
mod windows;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Cut, Failure, NodeId, Partition, TargetFrontier};

use self::cutting::Refresh;
pub use self::dealing::successor;
use self::opening::{Opening, first_horizon};
use self::peers::Peers;
use self::recompute::Dawdlers;
use self::windows::Scouting;
use crate::{Assignment, Commit, EmittedWindows, Ending, JobSpec, JobState, MapTaskId, ReduceTask, Report, Time};

/// The longest that a coordinator asks to sleep.
const TICK: Duration = Duration::from_millis(100);

/// The longest that a coordinator goes without a write. Only the fence can tell it that it has been deposed, and until
/// it knows, its node cannot take the job on again.
const STORE_PERIOD: Duration = Duration::from_secs(3);

/// What a coordinator asks its node to do.
#[derive(Debug)]
pub enum CoordinatorAction {
    /// Store this job state, on condition that the stored one is the revision before it (rule 5).
    ///
    /// If it has an ending, the job's last event must be made durable first. Reply: [`Coordinator::on_stored`]; or, if
    /// the condition failed, drop the coordinator, for it has been deposed.
    Store(Box<JobState>),
    /// Send orders. They may be lost.
    Assign {
        /// The worker.
        to: NodeId,
        /// The orders.
        assignment: Assignment,
        /// Whether the worker may not yet have the plan.
        with_plan: bool,
    },
    /// Ask for what a map task has mapped so far. The request may be lost.
    Collect {
        /// The worker.
        to: NodeId,
        /// The map task.
        map_task: MapTaskId,
    },
    /// Make the answer from every partition's yield at one cut. Reply: [`Coordinator::on_finished`].
    Finish {
        /// The cut.
        commit: Commit,
        /// The yields, by partition.
        partial_results: Vec<Bytes>,
    },
    /// The same for a continuous job: make the windows that the cut closes, and save them under their numbers and the
    /// job state's epoch. Show nothing yet. Reply, after any outage: [`Coordinator::on_windows_emitted`].
    EmitWindows {
        /// The cut.
        commit: Commit,
        /// The yields, by partition.
        partial_results: Vec<Bytes>,
        /// The number of the first window.
        first_seq: u64,
    },
    /// Wait until the stream has gone far enough past a target frontier. Reply: [`Coordinator::on_frontier_found`].
    FindFrontier {
        /// The last target frontier.
        from: TargetFrontier,
        /// How long to let chunks gather, unless they close a window or are many.
        rest: Duration,
    },
    /// Show clients the estimate that was just finished, and the windows that the job state has as published.
    Show,
    /// Tell clients that answers wait for a recovery, or no longer do.
    Recovering(bool),
    /// The coordinator is done: the stored job state has an ending, or names another node.
    Retire,
}

/// What an answer means for its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The job needs a better estimate soon.
    Imprecise,
    /// The estimate will do for now.
    Usable,
    /// The estimate is all that was asked for.
    Sufficient,
    /// This cut has no answer, though a later one may.
    NoAnswer,
}

/// How far the answer at the job state's cut has got.
enum Answer {
    Gathering { since: Time, partial_results: BTreeMap<Partition, (Time, Bytes)> },
    Finishing { since: Time },
    StageResult,
}

/// The coordinator of one job, for one epoch.
pub struct Coordinator {
    me: NodeId,
    spec: Arc<JobSpec>,
    end: Cut,
    began: Time,
    job_state: JobState,
    /// Whether `job_state` has decisions that are yet to be stored.
    changed: bool,
    storing: bool,
    /// When the job state is next stored, even if nothing has changed.
    store_due: Time,
    peers: Peers,
    answer: Answer,
    refresh: Refresh,
    opening: Option<Opening>,
    scouting: Scouting,
    /// What the last windows took to make.
    harvest_effort: Duration,
    /// Windows that are saved, and not yet published.
    harvest: Option<EmittedWindows>,
    /// Whether an estimate is waiting to be shown.
    unshown: bool,
    /// Whether this coordinator has an answer to stop with, no older than any that a client has seen.
    can_stop: bool,
    stop_wanted: bool,
    /// How the job will end, once that can be stored.
    ending: Option<Ending>,
    last_task_failure: Option<Time>,
    /// Whether some yields have been of no use. If the next are no better, the cause is elsewhere.
    has_reduced_again: bool,
    /// When a partition was last moved, or seen to be rebuilding.
    last_rebuilding: Time,
    /// The revision of the job state in which a partition was last moved.
    rehomed_in_revision: u64,
    /// When the last answer was made, or a partition moved since.
    waiting_since: Time,
    dawdlers: Dawdlers,
    /// The map tasks that seem worth racing, and since when.
    lagging_since: BTreeMap<MapTaskId, Time>,
    recovering: bool,
    told_recovering: bool,
}

impl Coordinator {
    /// Takes a job on: from its stored job state, or from the start if it has none.
    pub fn new(now: Time, me: NodeId, spec: Arc<JobSpec>, stored: Option<JobState>, members: &[NodeId]) -> Coordinator {
        let former =
            stored.iter().flat_map(|job_state| job_state.resigned.last().into_iter().chain([&job_state.coordinator]));
        let predecessors: Vec<NodeId> = former.copied().filter(|&node| node != me).collect();
        let blank = || JobState { horizon: first_horizon(&spec, members.len()), ..JobState::blank(&spec, me) };
        let job_state = stored.unwrap_or_else(blank).taken_over_by(me);
        let unanswered = job_state.commit.seq > 0;
        // A complete cut is shown only as the job ends. If it is also the first, as when there are no chunks, no client
        // has seen an estimate.
        let may_have_shown = job_state.commit.seq > u64::from(job_state.commit.complete);
        let holders = job_state
            .reduce_tasks
            .iter()
            .map(|reduce_task| reduce_task.node)
            .chain(job_state.map_tasks.iter().map(|map_task| map_task.node));
        Coordinator {
            me,
            end: job_state
                .window_progress
                .as_ref()
                .map_or_else(|| spec.scan.end(), |window_progress| window_progress.target_frontier.end.clone()),
            began: now,
            changed: true,
            storing: false,
            store_due: now,
            peers: Peers::new(now, me, members, holders, &predecessors),
            answer: if unanswered {
                Answer::Gathering { since: now, partial_results: BTreeMap::new() }
            } else {
                Answer::StageResult
            },
            refresh: Refresh::new(now + spec.every),
            opening: job_state.horizon.map(|horizon| Opening::new(now, &spec, horizon)),
            scouting: Scouting::Idle,
            harvest_effort: Duration::ZERO,
            harvest: None,
            unshown: false,
            can_stop: !may_have_shown || spec.blocking || job_state.window_progress.is_some(),
            stop_wanted: false,
            ending: None,
            last_task_failure: None,
            has_reduced_again: false,
            last_rebuilding: now,
            rehomed_in_revision: 0,
            waiting_since: now,
            dawdlers: Dawdlers::default(),
            lagging_since: BTreeMap::new(),
            recovering: !predecessors.is_empty(),
            told_recovering: false,
            spec,
            job_state,
        }
    }

    /// The job state as last decided. It may not be stored yet.
    pub fn job_state(&self) -> &JobState {
        &self.job_state
    }

    /// The nodes that hold leases have changed.
    pub fn on_members(&mut self, now: Time, members: &[NodeId]) {
        self.peers.on_members(now, members);
    }

    /// This node knows that `node` does not respond, so it is not waited for. It is trusted again once it reports.
    pub fn on_absent(&mut self, node: NodeId) {
        self.peers.on_absent(node);
    }

    /// A worker has reported.
    pub fn on_report(&mut self, now: Time, from: NodeId, report: Report) {
        self.peers.on_report(now, from, report);
    }

    /// A partition has yielded. Only a yield for the current cut is of any use (rule 3).
    pub fn on_partial_result(&mut self, now: Time, reduce_task: ReduceTask, seq: u64, bytes: Bytes) {
        if let Answer::Gathering { partial_results, .. } = &mut self.answer
            && seq == self.job_state.commit.seq
        {
            partial_results.insert(reduce_task.partition, (now, bytes));
        }
    }

    /// The reply to [`CoordinatorAction::Finish`].
    pub fn on_finished(&mut self, now: Time, verdict: Result<Verdict, Failure>) {
        let Answer::Finishing { since } = std::mem::replace(&mut self.answer, Answer::StageResult) else { return };
        let verdict = match verdict {
            Ok(verdict) => verdict,
            Err(Failure::Transient(_)) if !std::mem::replace(&mut self.has_reduced_again, true) => {
                return self.reduce_again(now);
            }
            Err(failure) => return self.end_with(Ending::Failed(failure.to_string())),
        };
        if self.job_state.commit.complete {
            return self.end_with(Ending::Finished);
        }
        self.on_answered(now, now - since, verdict);
    }

    /// The reply to [`CoordinatorAction::Store`].
    pub fn on_stored(&mut self) {
        self.storing = false;
    }

    /// Stops the job with its last estimate.
    pub fn cancel(&mut self) {
        self.stop_wanted = true;
    }

    /// Ends the job with an error.
    pub fn fail(&mut self, why: String) {
        self.end_with(Ending::Failed(why));
    }

    /// When [`Coordinator::poll`] should next be called, if no event comes first.
    pub fn next_wake(&self, now: Time) -> Time {
        self.refresh.deadlines().filter(|&at| at > now).fold(now + TICK, Time::min)
    }

    /// What to do now. Call it after every batch of events.
    pub fn poll(&mut self, now: Time) -> Vec<CoordinatorAction> {
        self.peers.on_tick(now);
        let mut actions = Vec::new();
        // Rule 4: nobody hears of a decision, a cut least of all, until it is stored.
        if self.storing {
            return actions;
        }
        if !self.changed {
            self.send_assignment(now, &mut actions);
        }
        if self.job_state.ending.is_some() || self.job_state.coordinator != self.me {
            actions.push(CoordinatorAction::Retire);
            return actions;
        }
        if std::mem::take(&mut self.unshown) {
            actions.push(CoordinatorAction::Show);
        }
        self.decide(now, &mut actions);

        // Taking over from a node that is leaving is no news to clients.
        let recovering = self.recovering && (self.told_recovering || !self.peers.hears_one_leaving(now));
        if recovering != self.told_recovering {
            self.told_recovering = recovering;
            actions.push(CoordinatorAction::Recovering(recovering));
        }
        if std::mem::take(&mut self.changed) || now >= self.store_due {
            (self.storing, self.store_due) = (true, now + STORE_PERIOD);
            self.job_state.revision += 1;
            self.job_state.costs.extend(self.peers.reports().map(|(node, report)| (node, report.costs)));
            self.forget_the_gone(now);
            actions.push(CoordinatorAction::Store(Box::new(self.job_state.clone())));
        }
        actions
    }

    fn decide(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        self.heed_task_failures(now);
        if self.stop_wanted && self.can_stop {
            self.end_with(Ending::Stopped);
        }
        if let Some(ending) = self.ending.take() {
            self.job_state.ending = Some(ending);
            (self.job_state.map_tasks, self.changed) = (Vec::new(), true);
            return;
        }
        self.finish_if_gathered(actions);
        self.publish(now);
        self.pass_over_barren_cut(now);
        self.extend_cut(now, actions);
        self.set_target_frontier(actions);
        self.repair(now);
    }

    fn on_answered(&mut self, now: Time, effort: Duration, verdict: Verdict) {
        if verdict != Verdict::NoAnswer {
            (self.unshown, self.can_stop) = (true, true);
        }
        self.stop_wanted |= verdict == Verdict::Sufficient;
        self.refresh.on_answered(now, effort, self.spec.every, self.recovering, verdict != Verdict::Imprecise);
        // The first answer also waited for the constant stages, which are not run again.
        if self.spec.runs_stages_at(&self.job_state.commit) && self.job_state.commit.seq > 1 && !self.recovering {
            self.refresh.rest_after_stages(now, effort);
        }
        (self.recovering, self.waiting_since, self.dawdlers) = (false, now, Dawdlers::default());
    }

    fn finish_if_gathered(&mut self, actions: &mut Vec<CoordinatorAction>) {
        let Answer::Gathering { since, partial_results } = &mut self.answer else { return };
        // Until its first job state is stored, a coordinator's epoch may be a rival's too, and nothing is saved under it.
        if partial_results.len() == self.spec.reducers as usize && !self.changed {
            let partial_results = std::mem::take(partial_results).into_values().map(|(_, bytes)| bytes).collect();
            self.answer = Answer::Finishing { since: *since };
            actions.push(match self.unharvested() {
                Some((commit, first_seq)) => CoordinatorAction::EmitWindows { commit, partial_results, first_seq },
                None => CoordinatorAction::Finish { commit: self.job_state.commit.clone(), partial_results },
            });
        }
    }

    fn send_assignment(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        self.enlist();
        let behind = self.peers.take_due_for_assignment(now, self.job_state.revision);
        if behind.is_empty() {
            return;
        }
        let shuffle_holders = self.peers.shuffle_holders(now);
        actions.extend(behind.into_iter().map(|to| CoordinatorAction::Assign {
            to,
            assignment: Assignment::new(&self.job_state, to, &shuffle_holders),
            with_plan: self.peers.report(to).is_none(),
        }));
    }

    /// The first ending wins.
    fn end_with(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
    }
}
