//! When the cut advances.
//!
//! The cut advances only once the last one has been answered, because a reducer cannot undo a merge. It then advances
//! once a period, and if the state or the cluster is large only some of the map tasks send each time. While the estimate
//! is imprecise it also advances sooner. In a sample, that is when all the levels below the horizon are offered, since
//! part of a level improves nothing. Part of the lowest level is no random sample at all, so not even a refresh is made
//! of it. Among the table's blocks, it is whenever the map tasks finish a round; the last few are waited for briefly,
//! then left out.
//!
//! Stages can take many seconds at each cut, however little is in it. So a job that has them pauses after every
//! estimate, and abandons an estimate rather than keep the exact answer waiting, if that can come in time.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Cut;

use super::action::{CoordinatorAction, Verdict};
use super::answer::AnswerState;
use super::cut_size::CutSize;
use super::map_tasks::{self, offers_of};
use super::parcels::{Parcels, extend_cut, tasks_put_off};
use super::ramp_up::RampUp;
use super::refresh::RefreshTimer;
use super::urging::Urging;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::spec::{PLANNED_GAP, REPORT_PERIOD, SENDERS_MAX, STARVED_AFTER};
use crate::{Commit, JobSpec, JobState, MapTask, MapTaskId, Phase, Reason, ReduceTask, Time};

/// When map output is large, one map task in this many sends for each refresh.
const LARGE_OUTPUT_SENDS_ONE_IN: usize = 8;

/// A round leaves out at most one map task in this many. On a large cluster a map task's part of a round is a single
/// block, so taking only the first to offer would bias the sample toward blocks that are quick to read.
const LEFT_OUT_ONE_IN: usize = 16;

/// This many map tasks may be left out of a round, however few there are.
const LEFT_OUT_ALLOWED: usize = 3;

/// An estimate whose stages have run for this long is abandoned, once the final cut could be made.
const STAGED_ESTIMATE_GRACE: Duration = Duration::from_secs(1);

/// After this long without an answer, what was mapped past the horizon is committed, so that refreshes go on. By then a
/// dead node's chunks have been mapped elsewhere, and so have a straggler's, so the cause is a chunk that is slow anywhere.
const HELD_BACK_MAX: Duration = Duration::from_secs(6);

/// A first estimate is promised later than a refresh, so this much of the wait for it is not counted.
const FIRST_ESTIMATE_GRACE: Duration = Duration::from_secs(6);

/// On a large cluster, an opening waits this long for its levels to be whole, before it makes a refresh of part of them. That is
/// no better than the last, and the cut that would be better must wait until it is answered.
const LEVEL_WAIT: Duration = Duration::from_secs(3);

/// Decides when to make the next cut, and makes it.
pub(super) struct CutAdvancer {
    spec: Arc<JobSpec>,
    /// The cut to reach: all of a batch job's chunks, or a continuous job's target frontier.
    end: Cut,
    started: Time,
    last_answered: Time,
    /// Whether the job is continuous, and its last answer was slow to come. The records of all that time are then waiting.
    is_lagging: bool,
    refresh: RefreshTimer,
    size: CutSize,
    waiting: OfferWait,
    urging: Urging,
    /// The last answer's verdict, until it is recorded in the job state.
    unrecorded: Option<Verdict>,
}

/// The wait for the offers that will make the next cut.
#[derive(Default)]
struct OfferWait {
    /// When map tasks were last asked to send, and all that have been asked.
    asked: Option<(Time, BTreeSet<MapTaskId>)>,
    /// When to check that the workers still hear the coordinator, if none has offered by then.
    probe_at: Option<Time>,
    /// When to stop waiting for the map tasks that have not offered.
    timeout_at: Option<Time>,
}

impl CutAdvancer {
    pub(super) fn new(now: Time, spec: Arc<JobSpec>, state: &JobState) -> CutAdvancer {
        let frontier = state.window_progress.as_ref().map(|progress| progress.target_frontier.end.clone());
        CutAdvancer {
            end: frontier.unwrap_or_else(|| spec.scan.end()),
            started: now,
            last_answered: now,
            is_lagging: false,
            refresh: RefreshTimer::new(now, spec.every),
            size: CutSize::default(),
            waiting: OfferWait::default(),
            urging: Urging::new(now),
            unrecorded: None,
            spec,
        }
    }

    pub(super) fn end(&self) -> &Cut {
        &self.end
    }

    pub(super) fn set_end(&mut self, end: Cut) {
        self.end = end;
    }

    /// The times at which a poll may decide something new without any event.
    pub(super) fn deadlines(&self) -> impl Iterator<Item = Time> {
        self.refresh.deadlines().into_iter().chain(self.waiting.probe_at).chain(self.waiting.timeout_at)
    }

    pub(super) fn on_answered(
        &mut self,
        now: Time,
        effort: Duration,
        verdict: Verdict,
        commit: &Commit,
        after_recovery: bool,
    ) {
        self.unrecorded = Some(verdict);
        self.is_lagging = self.spec.continuous.is_some() && now - self.last_answered > self.spec.every + STARVED_AFTER;
        self.last_answered = now;
        self.urging.on_answered(now, effort, after_recovery);
        self.size.on_answered(commit.cut.chunk_count(), effort);
        // The first answer also waited for the constant stages, which are not run again.
        let pauses = self.spec.runs_stages_at(commit) && commit.seq > 1;
        self.refresh.on_answered(now, effort, after_recovery, pauses);
    }

    pub(super) fn on_place(&mut self, place: u32) {
        self.urging.on_place(place);
    }

    /// How long clients have waited for the next answer, less any longer period that they asked for. A job that
    /// `is_behind`, as in a recovery, has used up its planned gap.
    pub(super) fn waited(&self, now: Time, is_behind: bool) -> Duration {
        if self.spec.blocking {
            return Duration::ZERO;
        }
        let is_first = self.last_answered == self.started && self.spec.continuous.is_none();
        let allowed = if is_first { FIRST_ESTIMATE_GRACE } else { self.spec.every.saturating_sub(STARVED_AFTER) };
        let waited = (now - self.last_answered).saturating_sub(allowed);
        let is_behind = is_behind || self.is_lagging || self.urging.follows_a_recovery();
        if is_behind { waited.max(PLANNED_GAP) } else { waited }
    }

    /// Whether the next answer has waited for its levels as long as it may.
    pub(super) fn is_held_back(&self, now: Time) -> bool {
        now - self.last_answered > HELD_BACK_MAX
    }

    /// Whether the job is to do nothing yet but make its levels whole.
    pub(super) fn awaits_levels(&self, now: Time, state: &JobState, peers: &Peers, ramp_up: &RampUp) -> bool {
        ramp_up.opens_on_large_cluster(state, peers)
            && now - self.last_answered < LEVEL_WAIT
            && !self.urging.follows_a_recovery()
    }

    /// Records the last answer in the job state. Returns its verdict, if there was a new one.
    pub(super) fn record_answer(&mut self, writer: &mut StateWriter) -> Option<Verdict> {
        let verdict = self.unrecorded.take()?;
        // An answer is progress, so the limits on retries and handovers start again.
        let state = writer.edit_deferred();
        state.task_failures = 0;
        state.resigned.clear();
        Some(verdict)
    }

    /// Returns the parcels to commit, if it is time for a cut. May ask map tasks to send.
    pub(super) fn poll(
        &mut self,
        now: Time,
        writer: &mut StateWriter,
        peers: &Peers,
        answer: &AnswerState,
        ramp_up: &RampUp,
        actions: &mut Vec<CoordinatorAction>,
    ) -> Option<Parcels> {
        let state = writer.state();
        let is_answered = matches!(answer, AnswerState::Made);
        if !(is_answered || self.may_abandon_estimate(now, state, answer)) || state.commit.complete {
            return None;
        }
        let put_off = self.put_off(now, state, peers);
        let (due, ahead): (Vec<&MapTask>, Vec<&MapTask>) =
            state.advancing().partition(|task| ramp_up.is_due(task) && !put_off.contains(&task.id));
        let chunks_offered = |tasks: &[&MapTask]| -> u64 {
            tasks.iter().flat_map(|task| offers_of(task, state, peers)).map(|offer| offer.label.len()).sum()
        };
        let (offered, offered_ahead) = (chunks_offered(&due), chunks_offered(&ahead));
        let offered_labels = || due.iter().flat_map(|task| offers_of(task, state, peers)).map(|offer| &offer.label);
        let lacking = ramp_up.lacking_of_lowest_level(state, offered_labels());
        let is_awaited =
            |task: &&&MapTask| offers_of(task, state, peers).is_empty() || !task.todo.intersection(&lacking).is_empty();
        let awaited: BTreeSet<MapTaskId> = due.iter().filter(is_awaited).map(|task| task.id).collect();
        let reaches_end = offered + offered_ahead >= state.chunks_before(&self.end);
        // The pause after stages is for the sake of mapping, so it ends when mapping waits for an answer or a commit.
        let is_paused = || self.refresh.is_paused(now) && !ramp_up.is_under_way() && !mapping_lacks_room(state, peers);
        let may_be_last =
            || reaches_end && state.chunks_before(&self.end) <= self.size.allowance(&self.spec, state, peers);
        if !is_answered && !may_be_last() || !reaches_end && is_paused() {
            return None;
        }
        if state.window_progress.is_some() {
            // Short of its target frontier a cut closes no window, so it is made only to free room.
            return (reaches_end || mapping_lacks_room(state, peers)).then_some(Parcels::All);
        }

        if ramp_up.is_in_sample() {
            if offered > 0 && offered >= ramp_up.uncommitted(state) && ramp_up.is_reached_by(state, offered_labels()) {
                // However quick the job, its first answer is an estimate.
                return Some(if reaches_end && state.commit.seq > 0 { Parcels::All } else { Parcels::Due });
            }
            let cannot_wait = mapping_lacks_room(state, peers) || self.is_held_back(now);
            if cannot_wait && offered + offered_ahead > 0 {
                return Some(Parcels::All);
            }
        }

        let has_large_output = peers.reports().any(|(_, report)| report.has_large_output);
        let is_queued = state.phase == Phase::Queued;
        let is_level_awaited = self.awaits_levels(now, state, peers, ramp_up);
        let is_due = self.refresh.is_due(now) && !is_level_awaited && (!is_queued || self.urging.is_due(now, state));
        let takes_all = reaches_end && !put_off.is_empty();
        let has_too_little = offered == 0 && !takes_all || !lacking.is_empty();
        let wants_more = is_due && !reaches_end && !self.spec.blocking;
        if wants_more && has_too_little {
            self.urging.poll(now, &self.spec, state, peers, &awaited, actions);
        }
        if wants_more && !is_queued && (has_too_little || !has_large_output) {
            self.collect(now, state, peers, &awaited, has_large_output, actions);
        }
        if has_too_little {
            // Perhaps a worker no longer hears. Every worker must confirm a new revision, which will show which.
            if self.waiting.probe_at.take_if(|at| *at <= now).is_some() {
                writer.mark_dirty();
            }
            self.waiting.timeout_at = None;
            return None;
        }
        let few_are_awaited = awaited.len() <= (due.len() / LEFT_OUT_ONE_IN).max(LEFT_OUT_ALLOWED);
        let is_ready = match &self.waiting.asked {
            _ if reaches_end => true,
            Some((_, asked)) => asked.is_disjoint(&awaited) || self.has_timed_out(now),
            None if is_due => true,
            None if ramp_up.is_in_sample() => false,
            // Past a sample one more round improves little, and an answer from large state costs much.
            None if has_large_output && self.spec.scan.has_sample() => false,
            None if state.usable => awaited.is_empty() && !has_large_output && !self.spec.blocking,
            None => awaited.is_empty() || few_are_awaited && self.has_timed_out(now),
        };
        // A reducer whose node is overdue may be dead, and what is not yet committed need not be recovered. But a
        // job in its ramp-up has little to lose, and among hundreds of reducers one is always a little late.
        let is_quiet = |task: &ReduceTask| task.node != peers.me() && peers.is_overdue(now, task.node);
        if !is_ready || !ramp_up.is_under_way() && state.reduce_tasks.iter().any(is_quiet) {
            return None;
        }
        let would_skip_estimates = reaches_end && state.commit.seq == 0 && !self.spec.blocking;
        Some(if would_skip_estimates {
            Parcels::First
        } else if takes_all {
            Parcels::All
        } else {
            Parcels::Due
        })
    }

    /// Extends the cut by the offered parcels that continue it. Returns whether there were any.
    pub(super) fn commit(
        &mut self,
        now: Time,
        which: Parcels,
        ramp_up: &RampUp,
        writer: &mut StateWriter,
        peers: &mut Peers,
    ) -> bool {
        let allowance = self.size.allowance(&self.spec, writer.state(), peers);
        let put_off = self.put_off(now, writer.state(), peers);
        let is_due = |task: &MapTask| ramp_up.is_due(task) && !put_off.contains(&task.id);
        let parcels = extend_cut(writer.edit_deferred(), which, allowance, is_due, peers);
        if parcels.is_empty() {
            return false;
        }
        let commit = &mut writer.edit().commit;
        commit.seq += 1;
        commit.parcels = parcels;
        commit.complete = commit.cut == self.end && commit.window_close.is_none();

        self.withdraw_spent_map_tasks(now, ramp_up, writer, peers);
        self.refresh.on_cut(now);
        self.waiting = OfferWait::default();
        true
    }

    fn put_off(&self, now: Time, state: &JobState, peers: &Peers) -> BTreeSet<MapTaskId> {
        let is_late = now - self.last_answered >= STARVED_AFTER || self.urging.follows_a_recovery();
        tasks_put_off(&self.spec, state, peers, is_late)
    }

    /// Withdraws the map tasks that are done, and those that overlap the cut because another run of their chunks won.
    fn withdraw_spent_map_tasks(&self, now: Time, ramp_up: &RampUp, writer: &mut StateWriter, peers: &mut Peers) {
        let cut = writer.state().commit.cut.clone();
        let has_lost = |task: &MapTask| task.todo.spans().iter().any(|span| span.start != cut.prefix(span.map));
        // Lanes are raced when a node is only briefly late. Leaving it would move its reducers and its cached blocks.
        let is_forgiven = ramp_up.opens_on_large_cluster(writer.state(), peers);
        if self.spec.continuous.is_some() || writer.state().horizon.is_some() {
            // Otherwise the next target frontier's chunks, or the next level's, would go to the same straggler, and be late again.
            for task in writer.state().map_tasks.iter().filter(|task| task.is_speculated() && has_lost(task)) {
                match is_forgiven {
                    true => peers.on_race_lost(task.node),
                    false => peers.exclude(now, task.node, Reason::SlowMapping),
                }
            }
        }
        map_tasks::withdraw(writer, peers, |task| !task.is_recompute() && (task.todo.is_empty() || has_lost(task)));
    }

    /// Abandoning is safe: a reducer reaches the newest cut from any earlier one, and drops what it made for those.
    fn may_abandon_estimate(&self, now: Time, state: &JobState, answer: &AnswerState) -> bool {
        self.spec.runs_stages_at(&state.commit)
            && matches!(*answer, AnswerState::Gathering { since, .. } if now - since > STAGED_ESTIMATE_GRACE)
    }

    /// Asks the `awaited` map tasks to send what they have: all of them, or when the output or the cluster is large,
    /// those that hold the most.
    fn collect(
        &mut self,
        now: Time,
        state: &JobState,
        peers: &Peers,
        awaited: &BTreeSet<MapTaskId>,
        has_large_output: bool,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let ask_again_after = self.spec.every.clamp(Duration::from_millis(500), Duration::from_secs(2));
        if self.waiting.asked.as_ref().is_some_and(|(at, _)| now - *at < ask_again_after) {
            return;
        }
        let mut asked = self.waiting.asked.take().map(|(_, asked)| asked).unwrap_or_default();
        let mut tasks: Vec<&MapTask> = state.unspeculated().filter(|task| awaited.contains(&task.id)).collect();
        let unsent = |task: &MapTask| peers.map_task_report(task).map_or(0, |report| report.unsent);
        // Those that were asked before and did not offer go last. But large parcels share the reducers' time, so each further
        // sender would only delay those that are on their way. Urging brings in others if the wait goes on.
        tasks.sort_by_cached_key(|task| (asked.contains(&task.id) != has_large_output, Reverse(unsent(task))));
        let senders = if has_large_output { tasks.len().div_ceil(LARGE_OUTPUT_SENDS_ONE_IN) } else { tasks.len() };
        tasks.truncate(senders.min(SENDERS_MAX));
        asked.extend(tasks.iter().map(|task| task.id));
        actions.extend(tasks.iter().map(|task| CoordinatorAction::Collect {
            to: task.node,
            map_task: task.id,
            must_map: false,
        }));
        self.waiting.asked = Some((now, asked));
        self.waiting.probe_at = Some(now + REPORT_PERIOD);
    }

    /// Whether the remaining offers have been awaited long enough. The first call starts the wait, which adds at most a
    /// quarter to the job's age or its period.
    fn has_timed_out(&mut self, now: Time) -> bool {
        let timeout = (now - self.started).min(self.spec.every) / 4;
        now >= *self.waiting.timeout_at.get_or_insert(now + timeout)
    }
}

fn mapping_lacks_room(state: &JobState, peers: &Peers) -> bool {
    state.advancing().any(|task| peers.report(task.node).is_some_and(|report| report.lacks_room))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, chunks, node, peers, report_of, stored_writer};
    use crate::{ChunkTotals, MapPurpose, Offer};

    #[test]
    fn chunks_that_two_map_tasks_offer_are_committed_once() {
        let spec = Arc::new(batch_spec());
        let mut writer = stored_writer(&spec);
        let mut peers = peers();
        for seat in 0..2 {
            writer.edit().add_map_task(
                node(seat),
                chunks(0..10),
                MapPurpose::Advance { attempt: 0, speculated: false },
            );
            let totals = ChunkTotals { weight: 4, ..ChunkTotals::default() };
            let offer = Offer { index: 0, label: chunks(0..4), totals, placement: 0 };
            peers.on_report(at(1), node(seat), report_of(1, seat.into(), 6, vec![offer]));
        }
        let ramp_up = RampUp::new(spec.clone(), None);
        let mut cuts = CutAdvancer::new(at(0), spec, writer.state());
        assert!(cuts.commit(at(2), Parcels::All, &ramp_up, &mut writer, &mut peers));

        let JobState { commit, map_tasks, .. } = writer.state();
        assert_eq!((commit.cut.label(), commit.totals.weight), (chunks(0..4), 4));
        assert_eq!(Vec::from_iter(map_tasks.iter().map(|task| &task.todo)), [&chunks(4..10)]);
        assert!(
            !cuts.commit(at(3), Parcels::All, &ramp_up, &mut writer, &mut peers),
            "the same reports add nothing more"
        );
    }
}
