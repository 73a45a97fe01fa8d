//! Whose turn it is. This is the whole of the node's scheduling policy, with no threads in it.
//!
//! 1. Quick tasks, in order: they stand between finished work and an analyst.
//! 2. The foreground: jobs with no good estimate yet, by the round that they are in and then by age. A new query
//!    therefore starts within one chunk, however busy the node is, and one that is hard to estimate delays only its
//!    like. Every node sees the same order, so they finish a job's round together without a word between them.
//! 3. The background: every other job, in equal shares. It always gets a small part of the time, so nothing starves.
//!    While a job's refresh is overdue, as in a recovery, that part is half, and is that job's.
//!
//! A job spends its turn on its own tasks before it maps any more, since they turn what is mapped into an answer.
//! Background time is charged multiplied by the number of jobs that the user is running, so it is users who get equal
//! shares. `journal/18-scheduling.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::JobId;
use firstlight_protocol::MapPriority;

/// While both have work, the background gets one part of the time for this many of the foreground's.
const FOREGROUND_WEIGHT: u32 = 15;

/// What the background is owed is paid in instalments of about one chunk.
const INSTALMENT: Duration = Duration::from_millis(5);

/// A job that is still rough after this much of every thread's time will not be quick, and goes to the background.
const FOREGROUND_ALLOWANCE: Duration = Duration::from_secs(1);

/// A job whose chunks are costly counts as a round further on for each of these that it has had of every thread's time.
const ROUND_ALLOWANCE: Duration = Duration::from_millis(50);

/// Reruns stand in the foreground as if in this round: behind new queries only.
const RERUN_ROUND: u32 = 8;

/// Which queue a task joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// It takes about as long as a chunk, or less.
    Quick,
    /// It may take seconds, so it waits for this job's turn, and must give way now and then.
    Of(JobId),
}

/// What a job wants of the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Demand {
    pub(crate) urgency: MapPriority,
    pub(crate) has_chunk: bool,
    /// Whether its clients have waited too long for a refresh.
    pub(crate) is_overdue: bool,
}

impl Demand {
    pub(crate) const NOTHING_YET: Demand =
        Demand { urgency: MapPriority::Imprecise { round: 0 }, has_chunk: false, is_overdue: false };
}

/// Something to run.
#[derive(Debug)]
pub(super) enum Turn<E> {
    Quick(E),
    /// A step of one of the job's tasks, or else one of its chunks.
    Job {
        job: JobId,
        task: Option<E>,
        background: bool,
    },
}

pub(super) struct Turns<E> {
    threads: u32,
    quick: VecDeque<E>,
    jobs: BTreeMap<JobId, Standing<E>>,
    /// The background's part of the time that the foreground has had while it waited, less what it has had since.
    owed_to_background: Duration,
    /// The share of the job that last ran in the background. Others join at this, so idleness earns no credit.
    background_clock: Duration,
}

struct Standing<E> {
    user: String,
    submitted: DateTime<Utc>,
    demand: Demand,
    tasks: VecDeque<E>,
    foreground_time: Duration,
    background_time: Duration,
}

impl<E> Turns<E> {
    pub(super) fn new(threads: u32) -> Self {
        let (quick, jobs) = (VecDeque::new(), BTreeMap::new());
        Turns { threads, quick, jobs, owed_to_background: Duration::ZERO, background_clock: Duration::ZERO }
    }

    pub(super) fn push(&mut self, priority: Priority, task: E) {
        let standing = match priority {
            Priority::Quick => None,
            Priority::Of(job) => self.jobs.get_mut(&job),
        };
        standing.map_or(&mut self.quick, |standing| &mut standing.tasks).push_back(task);
    }

    pub(super) fn enrol(&mut self, job: JobId, user: String, submitted: DateTime<Utc>) {
        let (demand, tasks, none) = (Demand::NOTHING_YET, VecDeque::new(), Duration::ZERO);
        self.jobs
            .insert(job, Standing { user, submitted, demand, tasks, foreground_time: none, background_time: none });
    }

    /// The job's tasks still run, if only to find that they are no longer wanted.
    pub(super) fn dismiss(&mut self, job: JobId) {
        self.quick.extend(self.jobs.remove(&job).into_iter().flat_map(|standing| standing.tasks));
    }

    pub(super) fn set_demand(&mut self, job: JobId, demand: Demand) {
        if let Some(standing) = self.jobs.get_mut(&job) {
            standing.demand = demand;
        }
    }

    pub(super) fn next(&mut self) -> Option<Turn<E>> {
        self.next_urgent().or_else(|| self.next_in_background())
    }

    /// The next turn, unless it is the background's.
    pub(super) fn next_urgent(&mut self) -> Option<Turn<E>> {
        if let Some(task) = self.quick.pop_front() {
            return Some(Turn::Quick(task));
        }
        if self.owed_to_background >= INSTALMENT && self.background_has_work() {
            self.owed_to_background -= INSTALMENT;
            return None;
        }
        let waiting = self.jobs.iter().filter(|(_, standing)| standing.has_work());
        let (_, job) = waiting.filter_map(|(&job, standing)| Some((self.foreground_place(standing)?, job))).min()?;
        Some(Turn::Job { job, task: self.jobs.get_mut(&job)?.tasks.pop_front(), background: false })
    }

    /// The task that matters most, passing over all chunks. It is not to give way, or it would come to run one.
    pub(super) fn next_task(&mut self) -> Option<Turn<E>> {
        if let Some(task) = self.quick.pop_front() {
            return Some(Turn::Quick(task));
        }
        let place = |standing: &Standing<E>| {
            let place = self.foreground_place(standing);
            (place.is_none(), place, !standing.demand.is_overdue, standing.background_time)
        };
        let waiting = self.jobs.iter().filter(|(_, standing)| !standing.tasks.is_empty());
        let (_, job) = waiting.map(|(&job, standing)| (place(standing), job)).min()?;
        Some(Turn::Job { job, task: self.jobs.get_mut(&job)?.tasks.pop_front(), background: false })
    }

    /// Accounts for a job's turn.
    pub(super) fn charge(&mut self, job: JobId, background: bool, took: Duration) {
        if !background && self.background_has_work() {
            let any_is_overdue = self.jobs.values().any(|standing| standing.demand.is_overdue && standing.has_work());
            self.owed_to_background += if any_is_overdue { took } else { took / FOREGROUND_WEIGHT };
        }
        let Some(user) = self.jobs.get(&job).map(|standing| &standing.user) else { return };
        let siblings = self.jobs.values().filter(|other| other.has_work() && other.user == *user).count();
        let Some(standing) = self.jobs.get_mut(&job) else { return };
        match background {
            true => standing.background_time += took * siblings.max(1) as u32,
            false => standing.foreground_time += took,
        }
    }

    fn next_in_background(&mut self) -> Option<Turn<E>> {
        let waiting = self.jobs.iter().filter(|(_, standing)| self.waits_in_background(standing));
        let (_, _, job) =
            waiting.map(|(&job, standing)| (!standing.demand.is_overdue, standing.background_time, job)).min()?;
        let standing = self.jobs.get_mut(&job)?;
        standing.background_time = standing.background_time.max(self.background_clock);
        self.background_clock = standing.background_time;
        Some(Turn::Job { job, task: standing.tasks.pop_front(), background: true })
    }

    fn foreground_place(&self, standing: &Standing<E>) -> Option<(u32, DateTime<Utc>)> {
        let time = standing.foreground_time / self.threads;
        let round = match standing.demand.urgency {
            MapPriority::Rerun => RERUN_ROUND,
            MapPriority::Imprecise { round } if time < FOREGROUND_ALLOWANCE => {
                round.max(time.div_duration_f32(ROUND_ALLOWANCE) as u32)
            }
            MapPriority::Imprecise { .. } | MapPriority::Usable => return None,
        };
        Some((round, standing.submitted))
    }

    fn waits_in_background(&self, standing: &Standing<E>) -> bool {
        standing.has_work() && (standing.demand.is_overdue || self.foreground_place(standing).is_none())
    }

    fn background_has_work(&self) -> bool {
        self.jobs.values().any(|standing| self.waits_in_background(standing))
    }
}

impl<E> Standing<E> {
    fn has_work(&self) -> bool {
        self.demand.has_chunk || !self.tasks.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUGH: MapPriority = MapPriority::Imprecise { round: 0 };

    fn busy_with<E>(jobs: &[(&str, MapPriority)]) -> Turns<E> {
        let mut turns = Turns::new(8);
        for (job, &(user, urgency)) in (0..).map(JobId).zip(jobs) {
            turns.enrol(job, user.to_string(), DateTime::UNIX_EPOCH + Duration::from_secs(job.0));
            turns.set_demand(job, Demand { urgency, has_chunk: true, is_overdue: false });
        }
        turns
    }

    /// Runs `count` turns of 15 ms in the foreground and 5 ms in the background, and counts them by job.
    fn shares(jobs: &[(&str, MapPriority)], count: usize) -> Vec<usize> {
        let (mut turns, mut counts) = (busy_with::<()>(jobs), vec![0; jobs.len()]);
        for _ in 0..count {
            let Some(Turn::Job { job, background, .. }) = turns.next() else { panic!("there is always a chunk") };
            turns.charge(job, background, Duration::from_millis(if background { 5 } else { 15 }));
            counts[job.0 as usize] += 1;
        }
        counts
    }

    #[test]
    fn rough_jobs_go_first_but_starve_nobody() {
        assert_eq!(shares(&[("ann", MapPriority::Usable), ("bob", ROUGH)], 120), [20, 100]);
    }

    #[test]
    fn a_stream_of_new_queries_leaves_half_the_time_to_a_job_that_is_overdue() {
        for urgency in [MapPriority::Usable, MapPriority::Rerun] {
            let mut turns = busy_with::<()>(&[("ann", urgency), ("bob", ROUGH), ("cy", MapPriority::Usable)]);
            turns.set_demand(JobId(0), Demand { urgency, has_chunk: true, is_overdue: true });
            let mut counts = [0; 3];
            for _ in 0..100 {
                let Some(Turn::Job { job, background, .. }) = turns.next() else { panic!("there is always a chunk") };
                turns.charge(job, background, INSTALMENT);
                counts[job.0 as usize] += 1;
            }
            assert_eq!(counts, [50, 50, 0]);
        }
    }

    #[test]
    fn rough_jobs_go_by_round_and_then_by_age() {
        assert_eq!(
            shares(&[("ann", MapPriority::Imprecise { round: 1 }), ("bob", ROUGH), ("cy", ROUGH)], 10),
            [0, 10, 0]
        );
    }

    #[test]
    fn users_share_equally_however_many_jobs_they_run() {
        let jobs = [("ann", MapPriority::Usable), ("bob", MapPriority::Usable), ("bob", MapPriority::Usable)];
        assert_eq!(shares(&jobs, 400), [200, 100, 100]);
    }

    #[test]
    fn a_job_that_stays_rough_loses_its_head_start() {
        let counts = shares(&[("ann", MapPriority::Usable), ("bob", ROUGH)], 20_000);
        assert!(counts[0] > 9_000, "{counts:?}");
    }

    #[test]
    fn the_shuffle_thread_is_given_tasks_in_their_jobs_order_and_never_a_chunk() {
        let mut turns = busy_with(&[("ann", MapPriority::Usable), ("bob", ROUGH), ("cy", ROUGH)]);
        turns.push(Priority::Of(JobId(0)), "ann's merge");
        turns.push(Priority::Of(JobId(2)), "cy's merge");
        assert!(matches!(turns.next_task(), Some(Turn::Job { task: Some("cy's merge"), .. })));
        assert!(matches!(turns.next_task(), Some(Turn::Job { task: Some("ann's merge"), .. })));
        assert!(turns.next_task().is_none());
    }

    #[test]
    fn an_task_has_its_jobs_place_and_goes_before_its_chunks() {
        let mut turns = busy_with(&[("ann", MapPriority::Usable), ("bob", ROUGH)]);
        turns.push(Priority::Of(JobId(0)), "ann's merge");
        turns.push(Priority::Of(JobId(1)), "bob's merge");
        assert!(matches!(turns.next(), Some(Turn::Job { task: Some("bob's merge"), .. })));
        assert!(matches!(turns.next(), Some(Turn::Job { job: JobId(1), task: None, .. })));
    }
}
