//! A job's coordinator: it advances the cut, gathers one answer for each cut, and keeps the work on healthy nodes.
//!
//! Events only add to what the coordinator knows. Decisions are made in [`Coordinator::poll`], as edits to the job
//! state, and take effect once that is stored. [`Coordinator`] itself only calls its parts in order:
//!
//! | Part | Owns |
//! | --- | --- |
//! | `writer` | the job state, and whether it is stored (rule 4) |
//! | `announcer` | which nodes are sent each revision |
//! | `answer` | the partial results at the current cut (rule 3) |
//! | `cuts`, `cut_size`, `parcels`, `refresh`, `urging`, `ramp_up` | when the cut advances, and by which parcels |
//! | `windows` | a continuous job's target frontier, and the publication of its windows |
//! | `admission` | whether the job is opening, queued or finishing |
//! | `audience` | whether any client is still watching |
//! | `termination` | how and when the job ends |
//! | `recovery`, `recompute`, `failures` | moving reduce tasks, recomputing lost chunks, retrying failed tasks |
//! | `speculation`, `lane_race` | speculative runs of straggling map tasks |
//! | `handover`, `map_tasks`, `placement`, `lanes` | no state: which nodes get what |
//!
//! Which nodes are dead or slow is decided in [`crate::health`], and not here.

mod action;
mod admission;
mod announcer;
mod answer;
mod audience;
mod cut_size;
mod cuts;
mod failures;
#[cfg(test)]
pub(crate) mod fixtures;
mod handover;
mod lane_race;
mod lanes;
mod map_tasks;
mod parcels;
mod placement;
mod ramp_up;
mod recompute;
mod recovery;
mod refresh;
mod speculation;
mod termination;
mod urging;
mod windows;
mod writer;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Failure, NodeId, TargetFrontier};

pub use self::action::{CoordinatorAction, Verdict};
use self::admission::{Admission, first_phase};
use self::announcer::Announcer;
use self::answer::AnswerState;
use self::audience::Audience;
use self::cuts::CutAdvancer;
use self::failures::TaskFailures;
use self::handover::Handover;
use self::lane_race::LaneRaces;
pub use self::lanes::{is_small_level, lanes_cached_by};
use self::ramp_up::{RampUp, first_horizon};
use self::recompute::Recomputes;
use self::recovery::Recovery;
use self::speculation::Speculation;
use self::termination::Termination;
use self::windows::WindowPublisher;
use self::writer::StateWriter;
use crate::health::peers::Peers;
use crate::health::stragglers::StragglerRules;
use crate::spec::STARVED_AFTER;
use crate::{
    EmittedWindows, Ending, Health, JobSpec, JobState, Need, Phase, Reason, ReduceTask, Remedy, Report, TICK, Time,
};

/// What a coordinator starts from.
pub struct CoordinatorStart<'a> {
    /// The node that is to coordinate the job.
    pub me: NodeId,
    /// The nodes that hold leases.
    pub members: &'a [NodeId],
    /// This node's verdicts on them.
    pub health: Arc<Health>,
    /// Whether this node has just stored the job's plan. That happens once, so it is true of one coordinator at most.
    pub is_submitter: bool,
    /// The job state, unless none has been stored.
    pub stored: Option<JobState>,
    /// Why the coordinator that `stored` names is being replaced, unless it handed the job over.
    pub takeover_reason: Option<Reason>,
}

/// The coordinator of one job, for one epoch.
pub struct Coordinator {
    spec: Arc<JobSpec>,
    writer: StateWriter,
    peers: Peers,
    /// The node of another build that is to have the job.
    upgrade_to: Option<NodeId>,
    announcer: Announcer,
    answer: AnswerState,
    cuts: CutAdvancer,
    ramp_up: RampUp,
    admission: Admission,
    lane_races: LaneRaces,
    windows: WindowPublisher,
    audience: Audience,
    termination: Termination,
    recovery: Recovery,
    recomputes: Recomputes,
    failures: TaskFailures,
    speculation: Speculation,
    /// Whether an answer has been made and is waiting to be shown.
    has_unshown_answer: bool,
}

impl Coordinator {
    /// Takes a job on in a new epoch: from its stored job state, or from the start if it has none.
    pub fn new(now: Time, spec: Arc<JobSpec>, start: CoordinatorStart<'_>) -> Coordinator {
        let CoordinatorStart { me, members, health, is_submitter, stored, takeover_reason } = start;
        let resigned = stored.as_ref().and_then(handover::last_resignation);
        let deposed = stored.as_ref().map(|state| state.coordinator).zip(takeover_reason);
        let predecessors: Vec<_> = resigned.into_iter().chain(deposed).filter(|&(node, _)| node != me).collect();
        let blank = || JobState {
            horizon: first_horizon(&spec, members.len()),
            phase: first_phase(&spec),
            ..JobState::blank(&spec, me)
        };
        let fresh = || if is_submitter { blank() } else { blank().after_a_lost_first_write() };
        let state = stored.unwrap_or_else(fresh).taken_over_by(me);
        let reducer_nodes = state.reduce_tasks.iter().map(|task| task.node);
        let task_nodes = reducer_nodes.chain(state.map_tasks.iter().map(|task| task.node));
        let mut coordinator = Coordinator {
            peers: Peers::new(now, me, members, health, task_nodes, &predecessors),
            upgrade_to: None,
            // The predecessor's answer died with it, so the stored cut is answered again.
            answer: if state.commit.seq > 0 { AnswerState::gathering(now) } else { AnswerState::Made },
            cuts: CutAdvancer::new(now, spec.clone(), &state),
            ramp_up: RampUp::new(spec.clone(), state.horizon),
            admission: Admission::new(now, spec.clone(), &state),
            lane_races: LaneRaces::default(),
            announcer: Announcer::default(),
            windows: WindowPublisher::default(),
            audience: Audience::default(),
            termination: Termination::new(&spec, &state),
            recovery: Recovery::new(now, !predecessors.is_empty()),
            recomputes: Recomputes::default(),
            failures: TaskFailures::default(),
            speculation: Speculation::default(),
            has_unshown_answer: false,
            writer: StateWriter::new(now, state),
            spec,
        };
        if let Some((node, reason)) = deposed {
            coordinator.writer.record_verdict(node, reason, Remedy::CoordinatorReplaced);
        }
        coordinator
    }

    /// The job state as last decided. It may not be stored yet.
    pub fn job_state(&self) -> &JobState {
        self.writer.state()
    }

    /// The set of nodes that hold leases has changed.
    pub fn on_members(&mut self, members: &[NodeId]) {
        self.peers.on_members(members);
    }

    /// The members have this much memory for jobs' state, in all.
    pub fn on_cluster_memory(&mut self, state_bytes: u64) {
        self.admission.on_cluster_memory(state_bytes);
    }

    /// These members are draining, and should be relieved of all their tasks.
    pub fn on_leaving(&mut self, leaving: &[NodeId]) {
        self.peers.on_leaving(leaving);
    }

    /// A continuous job is to move to this node of another build, which maps its unpublished windows again.
    pub fn on_other_build(&mut self, successor: Option<NodeId>) {
        self.upgrade_to = successor.filter(|_| self.writer.state().window_progress.is_some());
    }

    /// The node's detector has published its verdicts again.
    pub fn on_health(&mut self, health: Arc<Health>) {
        self.peers.on_health(health);
    }

    /// The nodes that the detector must watch for this job. They grow only with the members, or with an `Assign`.
    pub fn watched(&self) -> impl Iterator<Item = NodeId> {
        self.peers.watched()
    }

    /// Whether the job has so many nodes that their reports had better be handled in batches.
    pub fn is_wide(&self) -> bool {
        self.peers.is_wide()
    }

    /// A worker's report has arrived.
    pub fn on_report(&mut self, now: Time, from: NodeId, report: Report) {
        self.peers.on_report(now, from, report);
    }

    /// A reducer's partial result at cut `seq` has arrived. It is dropped unless that is the current cut (rule 3).
    pub fn on_partial_result(&mut self, now: Time, reduce_task: ReduceTask, seq: u64, bytes: Bytes) {
        self.answer.on_partial_result(now, &self.writer.state().commit, reduce_task.partition, seq, bytes);
    }

    /// The reply to [`CoordinatorAction::Finish`].
    pub fn on_finished(&mut self, now: Time, verdict: Result<Verdict, Failure>) {
        let Some(effort) = self.answer.on_finished(now) else { return };
        match verdict {
            Ok(_) if self.writer.state().commit.complete => self.termination.end_with(Ending::Finished),
            Ok(verdict) => self.on_answered(now, effort, verdict),
            Err(failure) if failure.is_retryable() && self.failures.take_answer_retry() => self.reduce_again(now),
            Err(failure) => self.fail(failure.to_string()),
        }
    }

    /// The reply to [`CoordinatorAction::EmitWindows`].
    pub fn on_windows_emitted(&mut self, outcome: Result<EmittedWindows, Failure>) {
        match outcome {
            Ok(emitted) => self.windows.on_emitted(emitted),
            Err(failure) => self.fail(failure.to_string()),
        }
    }

    /// The reply to [`CoordinatorAction::FindFrontier`].
    pub fn on_frontier_found(&mut self, outcome: Result<TargetFrontier, Failure>) {
        match outcome {
            Ok(frontier) => self.windows.on_frontier_found(frontier),
            Err(failure) => self.windows.on_dead_end(failure.to_string()),
        }
    }

    /// The reply to [`CoordinatorAction::Store`].
    pub fn on_stored(&mut self) {
        self.writer.on_stored();
    }

    /// The other reply to [`CoordinatorAction::Store`]: the store will never take that job state. The job fails instead.
    pub fn on_refused(&mut self, why: String) {
        self.writer.on_stored();
        self.has_unshown_answer = false;
        let state = self.writer.edit();
        state.ending = None;
        state.coordinator = self.peers.me();
        state.reduce_tasks.clear();
        state.costs.clear();
        self.termination = Termination::failing(why);
    }

    /// This many clients are following the job. A job counts as watched unless this says otherwise.
    pub fn on_followers(&mut self, now: Time, followers: usize) {
        self.audience.on_followers(now, followers);
    }

    /// A client has asked for the job's progress or its result.
    pub fn on_polled(&mut self, now: Time) {
        self.audience.on_polled(now);
    }

    /// What the job needs of the cluster, if it wants a turn to finish. After each poll, the node must pass this on to
    /// its [`Waitlist`](crate::Waitlist).
    pub fn need(&self) -> Option<Need> {
        self.admission.need().filter(|_| self.writer.state().ending.is_none())
    }

    /// The waitlist has given the job a place: 0 if it may finish now.
    pub fn on_place(&mut self, place: u32) {
        self.admission.on_place(place);
        self.cuts.on_place(place);
    }

    /// Stops the job with its last estimate.
    pub fn cancel(&mut self) {
        self.termination.request_stop();
    }

    /// Stops the job at once, though its last estimate may have been lost with an earlier coordinator.
    pub fn stop_without_waiting(&mut self) {
        self.termination.end_with(Ending::Stopped);
    }

    /// Ends the job with an error.
    pub fn fail(&mut self, why: String) {
        self.termination.end_with(Ending::Failed(why));
    }

    /// When [`Coordinator::poll`] should next be called, if no event comes first.
    pub fn next_wake(&self, now: Time) -> Time {
        self.cuts.deadlines().chain(self.lane_races.deadline()).filter(|&at| at > now).fold(now + TICK, Time::min)
    }

    /// Decides what to do now. Call it after every batch of events.
    pub fn poll(&mut self, now: Time) -> Vec<CoordinatorAction> {
        self.peers.on_tick(now);
        let mut actions = Vec::new();
        // Rule 4: nobody hears of a change to the job state, such as a new cut, until it is stored.
        if self.writer.is_storing() {
            return actions;
        }
        if self.writer.is_stored() {
            self.send_assignments(now, &mut actions);
            actions.extend(self.writer.take_verdicts().into_iter().map(CoordinatorAction::Record));
        }
        let state = self.writer.state();
        if state.ending.is_some() || state.coordinator != self.peers.me() {
            actions.push(CoordinatorAction::Retire);
            return actions;
        }
        // This comes before the decisions, so that windows published by an earlier poll are stored by now.
        let shows_answer = std::mem::take(&mut self.has_unshown_answer);
        if shows_answer {
            actions.push(CoordinatorAction::Show);
        }
        self.decide(now, &mut actions);
        actions.extend(self.recovery.take_status_change(now, &self.peers).map(CoordinatorAction::Recovering));
        actions
            .extend(self.admission.take_notice(now, self.writer.state(), shows_answer).map(CoordinatorAction::Queued));
        let to_store = self.writer.begin_store(now, |state| self.peers.record_costs(now, state));
        let is_first_write = to_store.as_ref().is_some_and(|state| state.is_first());
        actions.extend(to_store.map(CoordinatorAction::Store));
        if is_first_write {
            self.send_assignments(now, &mut actions);
        }
        actions
    }

    fn send_assignments(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        let state = self.writer.state();
        self.ramp_up.enlist(state, &mut self.peers);
        let has_backlog = state.window_progress.as_ref().is_some_and(|progress| progress.target_frontier.is_behind);
        let is_behind = has_backlog || self.recovery.is_under_way();
        self.announcer.announce(now, state, self.cuts.waited(now, is_behind), &mut self.peers, actions);
    }

    fn decide(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        if let Err(why) = self.failures.retry(now, &mut self.writer, &mut self.peers, &mut self.recovery) {
            self.fail(why);
        }
        if let Some(why) = self.windows.take_failure(now, &self.answer) {
            self.fail(why);
        }
        if let Some(ending) = self.termination.take_ending(self.writer.state().commit.seq) {
            let state = self.writer.edit();
            state.ending = Some(ending);
            state.map_tasks.clear();
            return;
        }
        let is_unwatched = self.audience.has_gone(now);
        if self.writer.state().is_unwatched != is_unwatched {
            self.writer.edit().is_unwatched = is_unwatched;
        }
        self.advance_answer(now, actions);
        self.advance_cut(now, actions);
        if let Some(end) = self.windows.advance_frontier(self.spec.every, &mut self.writer, actions) {
            self.cuts.set_end(end);
        }
        self.reconcile(now);
        if !self.spec.blocking && self.spec.continuous.is_none() {
            self.speculation.collect_from_stragglers(self.writer.state(), actions);
        }
    }

    /// Takes the answer at the current cut a step further, if it can be.
    fn advance_answer(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        // Until its first job state is stored, a coordinator may share its epoch with a rival, so it saves nothing.
        if self.writer.is_stored()
            && let Some(partial_results) = self.answer.take_if_complete(self.spec.reducers)
        {
            let state = self.writer.state();
            actions.push(match windows::unpublished(state) {
                Some((commit, first_seq)) => {
                    self.windows.on_emitting(&commit, &partial_results);
                    CoordinatorAction::EmitWindows { commit, partial_results, first_seq }
                }
                None => CoordinatorAction::Finish { commit: state.commit.clone(), partial_results },
            });
        }
        if let Some(effort) = self.windows.publish(now, &mut self.writer, &mut self.answer) {
            self.on_answered(now, effort, Verdict::Usable);
        }
        if let Some(effort) = self.answer.skip_if_a_stage_failed(now, &self.spec, self.writer.state(), &self.peers) {
            self.on_answered(now, effort, Verdict::NoAnswer);
        }
    }

    /// A cut before the last has been answered, or skipped. `effort` is how long that took from the making of the cut.
    fn on_answered(&mut self, now: Time, effort: Duration, verdict: Verdict) {
        self.has_unshown_answer |= verdict != Verdict::NoAnswer;
        self.termination.on_answered(self.writer.state().commit.seq, verdict);
        // Workers that think the job starved would go on using the refreshes' time. A queued job has no work to use it for.
        if self.cuts.waited(now, false) >= STARVED_AFTER && self.writer.state().phase != Phase::Queued {
            self.writer.mark_dirty();
        }
        self.cuts.on_answered(now, effort, verdict, &self.writer.state().commit, self.recovery.is_under_way());
        self.recovery.on_answered(now);
        self.recomputes = Recomputes::default();
    }

    /// A partial result may refer to rows in the shared store, which can be lost there without its reducer's knowing.
    /// So every partition gets a new reducer, which computes its partial result afresh.
    fn reduce_again(&mut self, now: Time) {
        let trusted = self.peers.trusted(now);
        self.recovery.move_reduce_tasks(now, &mut self.writer, &self.peers, &trusted, |_| Some(Reason::DamagedResult));
        self.answer = AnswerState::gathering(now);
    }

    fn advance_cut(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        if let Some(verdict) = self.cuts.record_answer(&mut self.writer) {
            self.admission.on_answered(now, verdict, self.writer.state());
        } else if self.cuts.is_held_back(now) {
            self.ramp_up.on_held_back(&mut self.writer);
        }
        self.admission.poll(now, &mut self.writer, &self.peers, &mut self.ramp_up);
        let due = self.cuts.poll(now, &mut self.writer, &self.peers, &self.answer, &self.ramp_up, actions);
        if due.is_some_and(|parcels| self.cuts.commit(now, parcels, &self.ramp_up, &mut self.writer, &mut self.peers)) {
            self.answer = AnswerState::gathering(now);
            windows::close_windows(self.writer.edit());
        }
    }

    /// Keeps every partition and every uncommitted chunk on a trusted node. Starting a job and repairing one are the
    /// same act: compare the job state with what should be, and fill the gaps.
    fn reconcile(&mut self, now: Time) {
        if let Some(successor) = self.upgrade_to {
            self.writer.edit().coordinator = successor;
            return;
        }
        let Coordinator { spec, writer, peers, answer, recovery, .. } = self;
        let rules = StragglerRules {
            now,
            spec,
            state: writer.state(),
            peers,
            gathering: answer.gathered(),
            last_rebuilding: recovery.last_rebuilding(),
            lateness: recovery.lateness(now, spec.every),
        };
        let (stragglers, is_starved) = (rules.stragglers(), rules.coordinator_is_starved());
        if handover::hand_over_if_needed(now, writer, peers, is_starved) != Handover::Stay {
            return;
        }
        for (node, reason) in stragglers {
            peers.exclude_straggler(now, node, reason);
        }

        // Take tasks away from the nodes that should not have them.
        let trusted = peers.trusted(now);
        let is_distrusted = |node: NodeId| trusted.binary_search(&node).is_err();
        if writer.state().reduce_tasks.is_empty() {
            writer.edit().reduce_tasks =
                placement::first_reduce_tasks(spec, peers.me(), &trusted, |node| peers.health().load(node));
        }
        let loses_reducers = |node| is_distrusted(node) && !peers.keeps_reducers(now, node);
        let why = |task: &ReduceTask| loses_reducers(task.node).then(|| peers.reason_against(now, task.node));
        recovery.move_reduce_tasks(now, writer, peers, &trusted, why);
        let mappers = writer.state().map_tasks.iter().map(|task| task.node);
        for node in mappers.filter(|&node| is_distrusted(node)).collect::<BTreeSet<_>>() {
            writer.record_verdict(node, peers.reason_against(now, node), Remedy::MapsMoved);
        }
        map_tasks::withdraw(writer, peers, |task| is_distrusted(task.node));
        let phase = writer.state().phase;
        if spec.continuous.is_some() {
            recovery.rebalance_reduce_tasks(now, writer, peers, &trusted);
        } else if !recovery.is_under_way() && !self.ramp_up.is_under_way() && phase != Phase::Queued {
            map_tasks::withdraw_for_new_nodes(now, spec, writer, peers, &trusted);
        }

        // Give out whatever now has no task.
        // On a large cluster the next levels belong on more nodes, and sending them early would delay this round's parcels.
        let maps_ahead = !self.cuts.awaits_levels(now, writer.state(), peers, &self.ramp_up);
        let is_brief = self.admission.ends_before_a_refresh() && peers.is_in_large_cluster();
        map_tasks::assign_unassigned(spec, self.cuts.end(), writer, peers, &trusted, maps_ahead, is_brief);
        self.recomputes.poll(now, spec, writer, peers, recovery, &trusted);
        if self.ramp_up.opens_on_large_cluster(writer.state(), peers) {
            self.lane_races.poll(now, spec, writer, peers, &trusted, &self.ramp_up);
        }
        // A queued job's tasks are slow by design.
        if phase == Phase::Queued {
            self.speculation = Speculation::default();
            return;
        }
        // A task that runs on past the horizon cannot be finished, and a rebuild makes healthy nodes look slow.
        let can_finish = self.ramp_up.is_in_sample() || !self.ramp_up.is_under_way();
        if can_finish && !recovery.distorts_map_rates(now, writer.state()) {
            self.speculation.poll(now, spec, writer, peers, &trusted, |task| self.ramp_up.is_due(task));
        }
    }
}
