//! The run queue: the whole of the node's scheduling policy, with no threads or clocks in it. It has three priorities.
//!
//! 1. Quick tasks, first in, first out. They are short, and an analyst is waiting for them.
//! 2. The foreground: jobs with no usable estimate yet, by the round that they are in and then by age. This
//!    approximates least-attained-service scheduling. A new query starts within one chunk, however busy the node is,
//!    and one that is hard to estimate delays only others like it. Every node sees the same order, so they all finish a
//!    job's round at about the same time without coordinating.
//! 3. The background: all other jobs, by fair queueing on virtual time. The background always gets a small share, so
//!    nothing starves. While a job's refresh is overdue, as in a recovery, the share is half, and goes to that job.
//!    Upkeep, such as building a table's sample, gets a small fraction of a user's share.
//!
//! Chunks that lie past a job's horizon are background work, even while the job's tasks are in the foreground.
//!
//! A job runs its own tasks before it maps more chunks, since those turn what has been mapped into an answer. A job's
//! background time is multiplied by the number of jobs that its user is running, so the equal shares go to users rather
//! than jobs. `journal/18-scheduling.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::JobId;
use firstlight_protocol::MapPriority;

/// While both have work, the background gets one part of the time for this many of the foreground's.
const FOREGROUND_WEIGHT: u32 = 15;

/// While both have work, an upkeep job gets one part of the time for this many of each user's.
const USER_WEIGHT: u32 = 15;

/// The background is given a work item each time that it is owed this much, which is about one chunk.
const BACKGROUND_QUANTUM: Duration = Duration::from_millis(5);

/// A job that is still imprecise after this much of every thread's time will not be quick, and moves to the background.
const FOREGROUND_ALLOWANCE: Duration = Duration::from_secs(1);

/// A job counts as at least one round on for each of these that it has had of every thread's time. So a job with costly
/// chunks cannot stay at the front by making slow progress.
const ROUND_ALLOWANCE: Duration = Duration::from_millis(50);

/// Reruns are in the foreground as if in this round, which puts them behind new queries only.
const RERUN_ROUND: u32 = 8;

/// Which queue a task joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// For a task that takes no longer than a chunk. It goes ahead of every job.
    Quick,
    /// For a task that may take seconds. It is scheduled as part of this job, and must yield now and then.
    Of(JobId),
}

/// What a job currently wants of the scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Demand {
    pub(crate) priority: MapPriority,
    /// Whether the job could start a chunk at once.
    pub(crate) has_chunk: bool,
    /// Whether the job's clients have waited too long for a refresh.
    pub(crate) is_overdue: bool,
}

impl Demand {
    /// The demand of a job that has only just been registered.
    pub(crate) const NOTHING_YET: Demand =
        Demand { priority: MapPriority::Imprecise { round: 0 }, has_chunk: false, is_overdue: false };
}

/// One thing for a thread to run. `E` is a step of a task.
#[derive(Debug)]
pub(super) enum WorkItem<E> {
    Quick(E),
    /// A step of one of the job's tasks, or one of its chunks if `task` is `None`.
    Job {
        job: JobId,
        task: Option<E>,
        background: bool,
    },
}

/// All the work that is waiting for a compute thread.
pub(super) struct RunQueue<E> {
    threads: u32,
    quick: VecDeque<E>,
    jobs: BTreeMap<JobId, JobEntry<E>>,
    /// A deficit counter: the background's share of the time that the foreground has had while the background waited,
    /// less what has been repaid.
    owed_to_background: Duration,
    /// Virtual time: the background time of the job that last ran there. A job that is behind this is moved up to it,
    /// so idleness earns no credit.
    background_clock: Duration,
}

struct JobEntry<E> {
    user: String,
    submitted: DateTime<Utc>,
    is_upkeep: bool,
    demand: Demand,
    tasks: VecDeque<E>,
    foreground_time: Duration,
    background_time: Duration,
}

impl<E> RunQueue<E> {
    pub(super) fn new(threads: u32) -> Self {
        RunQueue {
            threads,
            quick: VecDeque::new(),
            jobs: BTreeMap::new(),
            owed_to_background: Duration::ZERO,
            background_clock: Duration::ZERO,
        }
    }

    /// Queues a step of a task. A task of a job that is not registered joins the quick ones.
    pub(super) fn push(&mut self, priority: Priority, task: E) {
        let entry = match priority {
            Priority::Quick => None,
            Priority::Of(job) => self.jobs.get_mut(&job),
        };
        entry.map_or(&mut self.quick, |entry| &mut entry.tasks).push_back(task);
    }

    pub(super) fn register(&mut self, job: JobId, user: String, submitted: DateTime<Utc>) {
        self.jobs.insert(
            job,
            JobEntry {
                user,
                submitted,
                is_upkeep: false,
                demand: Demand::NOTHING_YET,
                tasks: VecDeque::new(),
                foreground_time: Duration::ZERO,
                background_time: Duration::ZERO,
            },
        );
    }

    /// Gives a registered job the lowest priority.
    pub(super) fn mark_as_upkeep(&mut self, job: JobId) {
        if let Some(entry) = self.jobs.get_mut(&job) {
            entry.is_upkeep = true;
        }
    }

    /// Removes a job. Its queued tasks still run, if only to find that they have been cancelled.
    pub(super) fn unregister(&mut self, job: JobId) {
        self.quick.extend(self.jobs.remove(&job).into_iter().flat_map(|entry| entry.tasks));
    }

    pub(super) fn set_demand(&mut self, job: JobId, demand: Demand) {
        if let Some(entry) = self.jobs.get_mut(&job) {
            entry.demand = demand;
        }
    }

    pub(super) fn next(&mut self) -> Option<WorkItem<E>> {
        self.next_urgent().or_else(|| self.next_in_background())
    }

    /// The next quick task or foreground item, or `None` if there is none or the background is due its share.
    pub(super) fn next_urgent(&mut self) -> Option<WorkItem<E>> {
        if let Some(task) = self.quick.pop_front() {
            return Some(WorkItem::Quick(task));
        }
        if self.owed_to_background >= BACKGROUND_QUANTUM && self.background_has_work() {
            self.owed_to_background -= BACKGROUND_QUANTUM;
            return None;
        }
        let waiting = self.jobs.iter().filter(|(_, entry)| entry.has_work() && !entry.is_running_ahead());
        let (_, job) = waiting.filter_map(|(&job, entry)| Some((self.foreground_order(entry)?, job))).min()?;
        Some(WorkItem::Job { job, task: self.jobs.get_mut(&job)?.tasks.pop_front(), background: false })
    }

    /// The most important task, skipping all chunks, for the shuffle thread. The item is never marked as background
    /// work, since that would yield, and so might run a chunk after all.
    pub(super) fn next_task(&mut self) -> Option<WorkItem<E>> {
        if let Some(task) = self.quick.pop_front() {
            return Some(WorkItem::Quick(task));
        }
        let place = |entry: &JobEntry<E>| {
            let place = self.foreground_order(entry);
            (place.is_none(), place, !entry.demand.is_overdue, entry.background_time)
        };
        let waiting = self.jobs.iter().filter(|(_, entry)| !entry.tasks.is_empty());
        let (_, job) = waiting.map(|(&job, entry)| (place(entry), job)).min()?;
        Some(WorkItem::Job { job, task: self.jobs.get_mut(&job)?.tasks.pop_front(), background: false })
    }

    /// Records the time that one of a job's work items took.
    pub(super) fn charge(&mut self, job: JobId, background: bool, took: Duration) {
        if !background && self.background_has_work() {
            let any_is_overdue = self.jobs.values().any(|entry| entry.demand.is_overdue && entry.has_work());
            self.owed_to_background += if any_is_overdue { took } else { took / FOREGROUND_WEIGHT };
        }
        let Some(user) = self.jobs.get(&job).map(|entry| &entry.user) else { return };
        let siblings = self.jobs.values().filter(|other| other.has_work() && other.user == *user).count();
        let Some(entry) = self.jobs.get_mut(&job) else { return };
        let weight = if entry.is_upkeep { USER_WEIGHT } else { 1 };
        match background {
            true => entry.background_time += took * weight * siblings.max(1) as u32,
            false => entry.foreground_time += took,
        }
    }

    fn next_in_background(&mut self) -> Option<WorkItem<E>> {
        let waiting = self.jobs.iter().filter(|(_, entry)| self.waits_in_background(entry));
        let (_, _, job) = waiting.map(|(&job, entry)| (!entry.demand.is_overdue, entry.background_time, job)).min()?;
        let entry = self.jobs.get_mut(&job)?;
        entry.background_time = entry.background_time.max(self.background_clock);
        self.background_clock = entry.background_time;
        Some(WorkItem::Job { job, task: entry.tasks.pop_front(), background: true })
    }

    /// The job's sort key in the foreground, lowest first, or `None` if it belongs in the background.
    fn foreground_order(&self, entry: &JobEntry<E>) -> Option<(u32, DateTime<Utc>)> {
        let time = entry.foreground_time / self.threads;
        let round = match entry.demand.priority {
            MapPriority::Rerun => RERUN_ROUND,
            MapPriority::Imprecise { round } if time < FOREGROUND_ALLOWANCE => {
                round.max(time.div_duration_f32(ROUND_ALLOWANCE) as u32)
            }
            MapPriority::Ahead if time < FOREGROUND_ALLOWANCE => time.div_duration_f32(ROUND_ALLOWANCE) as u32,
            MapPriority::Imprecise { .. } | MapPriority::Ahead | MapPriority::Usable => return None,
        };
        Some((round, entry.submitted))
    }

    /// An overdue job competes for the background's share even if it is also in the foreground.
    fn waits_in_background(&self, entry: &JobEntry<E>) -> bool {
        entry.has_work()
            && (entry.demand.is_overdue || entry.is_running_ahead() || self.foreground_order(entry).is_none())
    }

    fn background_has_work(&self) -> bool {
        self.jobs.values().any(|entry| self.waits_in_background(entry))
    }
}

impl<E> JobEntry<E> {
    fn has_work(&self) -> bool {
        self.demand.has_chunk || !self.tasks.is_empty()
    }

    /// Whether the job's next work item would be a chunk past its horizon.
    fn is_running_ahead(&self) -> bool {
        self.demand.priority == MapPriority::Ahead && self.tasks.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IMPRECISE: MapPriority = MapPriority::Imprecise { round: 0 };

    fn busy_with<E>(jobs: &[(&str, MapPriority)]) -> RunQueue<E> {
        let mut queue = RunQueue::new(8);
        for (job, &(user, priority)) in (0..).map(JobId).zip(jobs) {
            queue.register(job, user.to_string(), DateTime::UNIX_EPOCH + Duration::from_secs(job.0));
            queue.set_demand(job, Demand { priority, has_chunk: true, is_overdue: false });
        }
        queue
    }

    /// Runs `count` work items, of 15 ms in the foreground and 5 ms in the background, and counts them by job.
    fn shares(jobs: &[(&str, MapPriority)], count: usize) -> Vec<usize> {
        let (mut queue, mut counts) = (busy_with::<()>(jobs), vec![0; jobs.len()]);
        for _ in 0..count {
            let Some(WorkItem::Job { job, background, .. }) = queue.next() else { panic!("there is always a chunk") };
            queue.charge(job, background, Duration::from_millis(if background { 5 } else { 15 }));
            counts[job.0 as usize] += 1;
        }
        counts
    }

    #[test]
    fn imprecise_jobs_go_first_but_starve_nobody() {
        assert_eq!(shares(&[("ann", MapPriority::Usable), ("bob", IMPRECISE)], 120), [20, 100]);
    }

    #[test]
    fn a_stream_of_new_queries_leaves_half_the_time_to_a_job_that_is_overdue() {
        for priority in [MapPriority::Usable, MapPriority::Rerun] {
            let mut queue = busy_with::<()>(&[("ann", priority), ("bob", IMPRECISE), ("cy", MapPriority::Usable)]);
            queue.set_demand(JobId(0), Demand { priority, has_chunk: true, is_overdue: true });
            let mut counts = [0; 3];
            for _ in 0..100 {
                let Some(WorkItem::Job { job, background, .. }) = queue.next() else {
                    panic!("there is always a chunk")
                };
                queue.charge(job, background, BACKGROUND_QUANTUM);
                counts[job.0 as usize] += 1;
            }
            assert_eq!(counts, [50, 50, 0]);
        }
    }

    #[test]
    fn imprecise_jobs_go_by_round_and_then_by_age() {
        assert_eq!(
            shares(&[("ann", MapPriority::Imprecise { round: 1 }), ("bob", IMPRECISE), ("cy", IMPRECISE)], 10),
            [0, 10, 0]
        );
    }

    #[test]
    fn chunks_past_a_horizon_are_background_work_but_their_jobs_tasks_are_not() {
        let later_round = MapPriority::Imprecise { round: 5 };
        assert_eq!(shares(&[("ann", MapPriority::Ahead), ("bob", later_round)], 120), [20, 100]);
        let mut queue = busy_with(&[("ann", MapPriority::Ahead), ("bob", later_round)]);
        queue.push(Priority::Of(JobId(0)), "ann's evaluation");
        assert!(matches!(queue.next(), Some(WorkItem::Job { task: Some(_), background: false, .. })));
    }

    #[test]
    fn users_share_equally_however_many_jobs_they_run() {
        let jobs = [("ann", MapPriority::Usable), ("bob", MapPriority::Usable), ("bob", MapPriority::Usable)];
        assert_eq!(shares(&jobs, 400), [200, 100, 100]);
    }

    #[test]
    fn upkeep_gives_way_to_users_but_does_not_starve() {
        let mut queue = busy_with::<()>(&[("ann", MapPriority::Usable), ("(cluster)", MapPriority::Usable)]);
        queue.mark_as_upkeep(JobId(1));
        let mut counts = [0; 2];
        for _ in 0..160 {
            let Some(WorkItem::Job { job, background, .. }) = queue.next() else { panic!("there is always a chunk") };
            queue.charge(job, background, BACKGROUND_QUANTUM);
            counts[job.0 as usize] += 1;
        }
        assert_eq!(counts, [150, 10]);
    }

    #[test]
    fn a_job_that_stays_imprecise_loses_its_head_start() {
        let counts = shares(&[("ann", MapPriority::Usable), ("bob", IMPRECISE)], 20_000);
        assert!(counts[0] > 9_000, "{counts:?}");
    }

    #[test]
    fn the_shuffle_thread_is_given_tasks_in_their_jobs_order_and_never_a_chunk() {
        let mut queue = busy_with(&[("ann", MapPriority::Usable), ("bob", IMPRECISE), ("cy", IMPRECISE)]);
        queue.push(Priority::Of(JobId(0)), "ann's merge");
        queue.push(Priority::Of(JobId(2)), "cy's merge");
        assert!(matches!(queue.next_task(), Some(WorkItem::Job { task: Some("cy's merge"), .. })));
        assert!(matches!(queue.next_task(), Some(WorkItem::Job { task: Some("ann's merge"), .. })));
        assert!(queue.next_task().is_none());
    }

    #[test]
    fn a_task_has_its_jobs_priority_and_goes_before_its_chunks() {
        let mut queue = busy_with(&[("ann", MapPriority::Usable), ("bob", IMPRECISE)]);
        queue.push(Priority::Of(JobId(0)), "ann's merge");
        queue.push(Priority::Of(JobId(1)), "bob's merge");
        assert!(matches!(queue.next(), Some(WorkItem::Job { task: Some("bob's merge"), .. })));
        assert!(matches!(queue.next(), Some(WorkItem::Job { job: JobId(1), task: None, .. })));
    }
}
