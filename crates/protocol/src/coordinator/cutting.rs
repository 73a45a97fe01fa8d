//! When the cut is extended, and with which parcels.
//!
//! The cut moves only once the last one has been answered, because folding cannot be undone. While the estimate is
//! rough, it moves whenever the nodes finish a round; the last few are waited for briefly, then left behind.
//! Once the estimate is good, it moves once a period, and if the state or the cluster is large the nodes take turns.
//!
//! Stages can take many seconds at each cut, whatever is in it. So a job that has them rests after every estimate, and
//! gives one up rather than keep the exact answer waiting.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Answer, Coordinator, CoordinatorAction};
use crate::message::placement;
use crate::spec::{HEARTBEAT, SENDERS_MAX};
use crate::{MapPurpose, MapTask, MapTaskId, Offer, ParcelId, ReduceTask, Time};

/// When state is large, one map task in this many sends for each refresh.
const TURNS: usize = 8;

/// No more than one map task in this many is left out of a round, or else this few. On a large cluster a map task's part of
/// a round is a single block, so the first to offer would be the blocks that are quick to read.
const LAGGARDS: (usize, usize) = (16, 3);

/// An answer that is costly to make is made less often: this many times its cost passes before the next.
const REST_PER_EFFORT: u32 = 8;

/// But a refresh is never put off for longer than this, nor for more than four periods.
const REST_MAX: Duration = Duration::from_secs(4);

/// Unless answers would then take over a third of the job's time. They are spaced to keep to that, up to this far apart.
const COSTLY_REST_MAX: Duration = Duration::from_secs(7);

/// An answer that takes longer than this cannot be on time. The job then maps for as long before it makes another.
const HOPELESS_EFFORT: Duration = Duration::from_secs(10);

/// After running its stages, a job rests this many times as long. So estimates take at most a third of its time.
const REST_PER_STAGED_EFFORT: u32 = 2;

/// An estimate whose stages have run for this long is given up, once the last cut could be made.
const STAGED_ESTIMATE_GRACE: Duration = Duration::from_secs(1);

/// The timing of the next refresh.
pub(super) struct Refresh {
    /// Until then, only the last cut may be made.
    resting_until: Time,
    due: Time,
    /// When map tasks were last asked to send for it, and which.
    asked: Option<(Time, BTreeSet<MapTaskId>)>,
    /// When it is strange that none of them has.
    doubt_at: Option<Time>,
    /// When to stop waiting for the map tasks that have not offered yet.
    impatient_at: Option<Time>,
    /// What the last answer means for the job state, until that is stored.
    answered: Option<Answered>,
}

struct Answered {
    usable: bool,
}

impl Refresh {
    pub(super) fn new(due: Time) -> Refresh {
        Refresh { resting_until: Time::ZERO, due, asked: None, doubt_at: None, impatient_at: None, answered: None }
    }

    pub(super) fn on_answered(&mut self, now: Time, effort: Duration, every: Duration, recovered: bool, usable: bool) {
        let rest = every.max((effort * REST_PER_EFFORT).min(REST_MAX).min(4 * every));
        let rest = rest.max((effort * 3).min(COSTLY_REST_MAX).min(8 * every));
        // Answers made back to back would take all the threads, and each would add only a few chunks.
        let rest = match effort {
            _ if effort > HOPELESS_EFFORT => rest.max(effort * 2),
            _ if effort > REST_MAX => rest.max(effort * 5 / 4),
            _ => rest,
        };
        // After a recovery the client has waited long enough, and the time that it took says nothing of the next.
        self.due = if recovered { now } else { now + rest.saturating_sub(effort) };
        self.answered = Some(Answered { usable });
    }

    pub(super) fn rest_after_stages(&mut self, now: Time, effort: Duration) {
        self.resting_until = now + effort * REST_PER_STAGED_EFFORT;
    }

    pub(super) fn deadlines(&self) -> impl Iterator<Item = Time> {
        [Some(self.due), Some(self.resting_until), self.doubt_at, self.impatient_at].into_iter().flatten()
    }
}

impl Coordinator {
    pub(super) fn extend_cut(&mut self, now: Time, actions: &mut Vec<CoordinatorAction>) {
        let answered = self.refresh.answered.take();
        if let Some(Answered { usable }) = answered {
            // More data can also show that an estimate was not as good as it seemed.
            self.changed |= std::mem::replace(&mut self.job_state.usable, usable) != usable;
            (self.job_state.task_failures, self.job_state.resigned) = (0, Vec::new());
        }
        self.move_horizon(now, answered.is_some());
        let is_answered = matches!(self.answer, Answer::StageResult);
        if !(is_answered || self.may_give_up_estimate(now)) || self.job_state.commit.complete {
            return;
        }
        let offers: BTreeMap<MapTaskId, &[Offer]> = self
            .advancing()
            .filter(|map_task| self.is_due(map_task))
            .map(|map_task| (map_task.id, self.offers_of(map_task)))
            .collect();
        let offered: u64 = offers.values().flat_map(|offers| offers.iter()).map(|offer| offer.label.len()).sum();
        let waiting: BTreeSet<MapTaskId> =
            offers.iter().filter(|(_, offers)| offers.is_empty()).map(|(&id, _)| id).collect();
        let finishes = offered >= self.uncommitted_chunks();
        if !finishes && (!is_answered || self.is_resting(now)) {
            return;
        }
        if self.job_state.window_progress.is_some() {
            // Short of its target frontier, a cut closes no window, so it is made only to free room.
            if finishes || self.mapping_lacks_room() {
                self.commit_offers(now, usize::MAX);
            }
            return;
        }
        let has_large_output = self.peers.reports().any(|(_, report)| report.has_large_output);
        let few_lag = waiting.len() <= (offers.len() / LAGGARDS.0).max(LAGGARDS.1);
        let due = now >= self.refresh.due;

        if due && !finishes && !self.spec.blocking && (offered == 0 || !has_large_output) {
            self.collect(now, &waiting, has_large_output, actions);
        }
        if offered == 0 {
            // Perhaps someone no longer hears. A new revision must be confirmed, and so will show who.
            self.changed |= self.refresh.doubt_at.take_if(|at| *at <= now).is_some();
            self.refresh.impatient_at = None;
            return;
        }
        let ready = match &self.refresh.asked {
            _ if finishes => true,
            Some((_, asked)) => asked.is_disjoint(&waiting) || self.is_impatient(now),
            None if due => true,
            None if self.job_state.usable => waiting.is_empty() && !has_large_output && !self.spec.blocking,
            None => waiting.is_empty() || few_lag && self.is_impatient(now),
        };
        // A reducer that has gone quiet cannot answer. If it is dead, what is not yet committed need not be recovered.
        // A job that is opening has little to lose, and among hundreds of reducers one is always a little late.
        let is_quiet =
            |reduce_task: &ReduceTask| reduce_task.node != self.me && self.peers.is_overdue(now, reduce_task.node);
        if ready && !(self.opening.is_none() && self.job_state.reduce_tasks.iter().any(is_quiet)) {
            // However quick the job, its first answer is an estimate.
            let first_only = finishes && self.job_state.commit.seq == 0 && !self.spec.blocking;
            self.commit_offers(now, if first_only { 1 } else { usize::MAX });
        }
    }

    /// The rest is for the sake of mapping, so it ends when mapping waits for the next cut.
    fn is_resting(&self, now: Time) -> bool {
        now < self.refresh.resting_until && !self.mapping_lacks_room()
    }

    fn mapping_lacks_room(&self) -> bool {
        self.advancing().any(|map_task| self.peers.report(map_task.node).is_some_and(|report| report.lacks_room))
    }

    /// That is safe, for a reducer reaches the newest cut from any that came before, and drops what it made for those.
    fn may_give_up_estimate(&self, now: Time) -> bool {
        self.spec.runs_stages_at(&self.job_state.commit)
            && matches!(self.answer, Answer::Gathering { since, .. } if now - since > STAGED_ESTIMATE_GRACE)
    }

    pub(super) fn advancing(&self) -> impl Iterator<Item = &MapTask> {
        self.job_state.map_tasks.iter().filter(|map_task| matches!(map_task.purpose, MapPurpose::Advance { .. }))
    }

    pub(super) fn unraced(&self) -> impl Iterator<Item = &MapTask> {
        self.job_state
            .map_tasks
            .iter()
            .filter(|map_task| matches!(map_task.purpose, MapPurpose::Advance { speculated: false, .. }))
    }

    pub(super) fn uncommitted_chunks(&self) -> u64 {
        let lengths = self.end.prefixes().iter().zip(self.job_state.commit.cut.prefixes());
        lengths.map(|(end, committed)| u64::from(end - committed)).sum()
    }

    /// The parcels of `map_task` that could be committed now.
    pub(super) fn offers_of(&self, map_task: &MapTask) -> &[Offer] {
        let reported = self.peers.map_task_report(map_task).map_or(&[][..], |report| &report.offers);
        let fresh = &reported[reported.partition_point(|offer| offer.index < map_task.committed_parcels)..];
        let held = fresh.first().is_some_and(|offer| offer.placement == placement(&self.job_state.reduce_tasks));
        // Part of a straggler's work would only spoil that of the map tasks that race it.
        let speculated = matches!(map_task.purpose, MapPurpose::Advance { speculated: true, .. });
        let whole = || fresh.iter().map(|offer| offer.label.len()).sum::<u64>() == map_task.todo.len();
        if held && (!speculated || whole()) { fresh } else { &[] }
    }

    /// Asks map tasks for what they have: all of them, or when state or the cluster is large, those that hold the most.
    fn collect(
        &mut self,
        now: Time,
        waiting: &BTreeSet<MapTaskId>,
        has_large_output: bool,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let ask_again_after = self.spec.every.clamp(Duration::from_millis(500), Duration::from_secs(2));
        if self.refresh.asked.as_ref().is_some_and(|(at, _)| now - *at < ask_again_after) {
            return;
        }
        let mut asked = self.refresh.asked.take().map(|(_, asked)| asked).unwrap_or_default();
        let mut map_tasks: Vec<&MapTask> = self.unraced().filter(|map_task| waiting.contains(&map_task.id)).collect();
        let unsent = |map_task: &MapTask| self.peers.map_task_report(map_task).map_or(0, |report| report.unsent);
        map_tasks.sort_by_cached_key(|map_task| (asked.contains(&map_task.id), Reverse(unsent(map_task))));
        map_tasks.truncate(SENDERS_MAX.min(if has_large_output {
            map_tasks.len().div_ceil(TURNS)
        } else {
            map_tasks.len()
        }));
        asked.extend(map_tasks.iter().map(|map_task| map_task.id));
        actions.extend(
            map_tasks.iter().map(|map_task| CoordinatorAction::Collect { to: map_task.node, map_task: map_task.id }),
        );
        (self.refresh.asked, self.refresh.doubt_at) = (Some((now, asked)), Some(now + HEARTBEAT));
    }

    /// Whether enough time has passed since the first offer. The wait adds at most a quarter to the job's age.
    fn is_impatient(&mut self, now: Time) -> bool {
        let patience = (now - self.began).min(self.spec.every) / 4;
        now >= *self.refresh.impatient_at.get_or_insert(now + patience)
    }

    fn commit_offers(&mut self, now: Time, most_per_map_task: usize) {
        let taken = |map_task| self.offers_of(map_task).iter().take(most_per_map_task).cloned().collect::<Vec<_>>();
        let mut offers: BTreeMap<MapTaskId, Vec<Offer>> =
            self.advancing().map(|map_task| (map_task.id, taken(map_task))).collect();
        let commit = &mut self.job_state.commit;
        let mut parcels = Vec::new();
        for map_task in &mut self.job_state.map_tasks {
            for offer in offers.remove(&map_task.id).unwrap_or_default() {
                if offer.index != map_task.committed_parcels || !commit.cut.extend(&offer.label) {
                    break;
                }
                commit.totals += offer.totals;
                parcels.push(ParcelId { map_task: map_task.id, index: offer.index });
                map_task.committed_parcels += 1;
                map_task.todo = map_task.todo.minus(&offer.label);
            }
        }
        if parcels.is_empty() {
            return;
        }
        let complete = commit.cut == self.end && commit.window_close.is_none();
        (commit.seq, commit.parcels, commit.complete) = (commit.seq + 1, parcels, complete);

        // What is left overlapping the cut lost a race.
        let cut = commit.cut.clone();
        let continues_cut =
            |map_task: &MapTask| map_task.todo.spans().iter().all(|span| span.start == cut.prefix(span.map));
        for map_task in self.job_state.map_tasks.iter().filter(|_| self.spec.continuous.is_some()) {
            // The next target frontier's chunks would go to the same straggler, and wait for another race.
            if matches!(map_task.purpose, MapPurpose::Advance { speculated: true, .. }) && !continues_cut(map_task) {
                self.peers.exclude(now, map_task.node);
            }
        }
        self.withdraw(|map_task| {
            !matches!(map_task.purpose, MapPurpose::Recompute(_))
                && (map_task.todo.is_empty() || !continues_cut(map_task))
        });
        self.answer = Answer::Gathering { since: now, partial_results: BTreeMap::new() };
        (self.refresh, self.changed) = (Refresh::new(self.refresh.due), true);
        self.close_windows();
    }
}
