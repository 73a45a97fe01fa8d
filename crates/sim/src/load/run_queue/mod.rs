//! The run queue: the whole of the node's scheduling policy, with no threads or clocks in it.
//!
//! 1. Quick tasks go first, in order of arrival. They are short, and an analyst is waiting for them.
//! 2. The foreground: jobs with no usable estimate yet, by the round that they are in and then by age. A round grows
//!    with the chunks that the job's next answer needs, so the cheapest next answer goes first. A new query starts
//!    within one chunk, however busy the node is, and one that is hard to estimate delays only others like it. Every
//!    node sees the same order, so they all finish a job's round at about the same time without coordinating.
//! 3. The [background]: all other jobs, and chunks that lie past a job's horizon. It always gets a small share, so
//!    nothing starves. While a job's next answer is pressing, as in a recovery, the share is half. Within it, the
//!    work that answers wait for goes by earliest deadline.
//!
//! A *short* job, such as a lookup, has small state, little work and no usable estimate in prospect. Besides their
//! places above, short jobs get a fixed share of the node, the least work left first. A share, unlike a priority,
//! bounds both their own wait and what they can cost the foreground.
//!
//! A job runs its own tasks before it maps more chunks, since those turn what has been mapped into an answer. Every
//! queue is an ordered set, so a dispatch takes logarithmic time. `journal/18-scheduling.md` and
//! `journal/94-short-work-first.md` have the measurements.

mod background;
mod demand;
mod shares;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use firstlight_model::JobId;

use self::background::{Background, Choice};
pub(crate) use self::demand::Tenant;
pub(crate) use self::demand::{Demand, Refresh};
use self::demand::{JobRecord, Places, Queued, Service};
use self::shares::Credit;

/// While both have work, the background gets one part of the time for this many of the foreground's.
const FOREGROUND_PER_BACKGROUND: u32 = 15;

/// Short jobs get one part of the time for this many of the foreground's, and one for each of the background's.
const FOREGROUND_PER_SHORT: u32 = 3;

/// The background is given a work item each time that it is owed this much, which is about one chunk. It is not charged
/// the item's real time: one long item would then hold up the refreshes of all its jobs for fifteen times as long.
const BACKGROUND_QUANTUM: Duration = Duration::from_millis(5);

/// Which queue a task joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// For a task that takes no longer than a chunk. It goes ahead of every job.
    Quick,
    /// The same, for a task that this job's next answer waits for. If it does take longer, it goes on as an `Answer`.
    QuickOf(JobId),
    /// For a task that this job's next answer waits for, and that may take seconds. It must yield now and then.
    Answer(JobId),
    /// For any other long task of this job, such as a checkpoint or the rest of a preempted chunk.
    Of(JobId),
}

impl Priority {
    /// The job whose task it is, if any.
    pub(crate) fn job(self) -> Option<JobId> {
        match self {
            Priority::QuickOf(job) | Priority::Answer(job) | Priority::Of(job) => Some(job),
            Priority::Quick => None,
        }
    }
}

/// One thing for a thread to run. `E` is a step of a task.
#[derive(Debug)]
pub(crate) enum WorkItem<E> {
    Quick(E),
    /// A step of one of the job's tasks, or one of its chunks if `task` is `None`.
    Job {
        job: JobId,
        task: Option<E>,
        share: Share,
    },
}

/// The share of the node's time that a work item is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Share {
    Foreground,
    Short,
    Background(Choice),
}

impl Share {
    pub(crate) fn is_by_deadline(self) -> bool {
        self == Share::Background(Choice::Deadline)
    }
}

/// All the work that is waiting for a compute thread.
pub(crate) struct RunQueue<E> {
    threads: u32,
    quick: VecDeque<E>,
    jobs: BTreeMap<JobId, JobEntry<E>>,
    foreground: BTreeSet<((u32, Duration), JobId)>,
    short: BTreeSet<(Duration, JobId)>,
    background: Background,
    owed_to_short: Credit,
    /// The background's share of the time that the foreground has had while the background waited, less what has been
    /// repaid.
    owed_to_background: Duration,
    dispatches: u64,
}

struct JobEntry<E> {
    record: JobRecord,
    answer_tasks: VecDeque<E>,
    other_tasks: VecDeque<E>,
    /// How many of the job's work items have given up their threads to wait for a service.
    waiting_items: u32,
    /// Where the job is now listed. Only [`RunQueue::update`] changes an entry, and keeps this true.
    places: Places,
}

impl<E> RunQueue<E> {
    pub(crate) fn new(threads: u32) -> Self {
        RunQueue {
            threads,
            quick: VecDeque::new(),
            jobs: BTreeMap::new(),
            foreground: BTreeSet::new(),
            short: BTreeSet::new(),
            background: Background::new(),
            owed_to_short: Credit::default(),
            owed_to_background: Duration::ZERO,
            dispatches: 0,
        }
    }

    /// Queues a step of a task. A task of a job that is not registered joins the quick ones.
    pub(crate) fn push(&mut self, priority: Priority, task: E) {
        match priority {
            Priority::Answer(job) if self.jobs.contains_key(&job) => {
                self.update(job, |entry| entry.answer_tasks.push_back(task));
            }
            Priority::Of(job) if self.jobs.contains_key(&job) => {
                self.update(job, |entry| entry.other_tasks.push_back(task));
            }
            _ => self.quick.push_back(task),
        }
    }

    pub(crate) fn register(&mut self, job: JobId, owner: Tenant, submitted: Duration) {
        let (demand, service) = (Demand::NOTHING_YET, Service::default());
        let record = JobRecord { owner, submitted, demand, service, last_dispatch: 0 };
        let (answer_tasks, other_tasks, places) = Default::default();
        self.jobs.entry(job).or_insert(JobEntry { record, answer_tasks, other_tasks, waiting_items: 0, places });
    }

    /// Removes a job. Its queued tasks still run, if only to find that they have been cancelled.
    pub(crate) fn unregister(&mut self, job: JobId) {
        self.set_demand(job, Demand::NOTHING_YET);
        let tasks =
            self.update(job, |entry| Vec::from_iter(entry.answer_tasks.drain(..).chain(entry.other_tasks.drain(..))));
        self.quick.extend(tasks.into_iter().flatten());
        self.jobs.remove(&job);
    }

    pub(crate) fn set_demand(&mut self, job: JobId, demand: Demand) {
        self.update(job, |entry| entry.record.set_demand(demand));
    }

    /// Counts a work item of `job` that has begun to wait for a service, or has ceased to. A job that has as many of
    /// those as there are threads starts nothing more, which bounds the threads and the memory that an outage can take.
    pub(crate) fn set_waiting(&mut self, job: JobId, is_waiting: bool) {
        let change = if is_waiting { 1 } else { -1 };
        self.update(job, |entry| entry.waiting_items = entry.waiting_items.saturating_add_signed(change));
    }

    /// How many of the registered jobs nobody is watching.
    pub(crate) fn unwatched_jobs(&self) -> usize {
        self.jobs.values().filter(|entry| entry.record.demand.is_unwatched).count()
    }

    pub(crate) fn next(&mut self) -> Option<WorkItem<E>> {
        self.next_urgent().or_else(|| {
            let (job, choice) = self.background.next(!self.foreground.is_empty())?;
            self.dispatch(job, Share::Background(choice))
        })
    }

    pub(crate) fn next_quick(&mut self) -> Option<WorkItem<E>> {
        self.quick.pop_front().map(WorkItem::Quick)
    }

    /// The next item that is not background work, or `None` if there is none or the background is due its share.
    pub(crate) fn next_urgent(&mut self) -> Option<WorkItem<E>> {
        if let Some(task) = self.quick.pop_front() {
            return Some(WorkItem::Quick(task));
        }
        if let Some(&(_, job)) = self.short.first().filter(|_| self.owed_to_short.is_positive()) {
            return self.dispatch(job, Share::Short);
        }
        if self.owed_to_background >= BACKGROUND_QUANTUM && !self.background.is_empty() {
            self.owed_to_background -= BACKGROUND_QUANTUM;
            return None;
        }
        let &(_, job) = self.foreground.first()?;
        self.dispatch(job, Share::Foreground)
    }

    /// The most important task, skipping all chunks, for the shuffle thread. That runs only while work items are long,
    /// so a search of all jobs is affordable. The item is never marked as background work, since that would yield, and
    /// so might run a chunk after all.
    pub(crate) fn next_task(&mut self) -> Option<WorkItem<E>> {
        if let Some(task) = self.quick.pop_front() {
            return Some(WorkItem::Quick(task));
        }
        let order = |JobEntry { record, places, .. }: &JobEntry<E>| {
            let due = places.background.as_ref().and_then(|place| place.due);
            let is_unwatched = record.demand.is_unwatched;
            (places.foreground.is_none(), places.foreground, is_unwatched, due.is_none(), due, record.last_dispatch)
        };
        let has_tasks = |entry: &JobEntry<E>| !entry.answer_tasks.is_empty() || !entry.other_tasks.is_empty();
        let waiting = self.jobs.iter().filter(|(_, entry)| has_tasks(entry) && entry.waiting_items < self.threads);
        let (_, job) = waiting.map(|(&job, entry)| (order(entry), job)).min()?;
        self.dispatch(job, Share::Foreground)
    }

    /// Records the time that one of a job's work items took.
    pub(crate) fn charge(&mut self, job: JobId, share: Share, took: Duration) {
        match share {
            Share::Short => self.owed_to_short.spend(took),
            _ if self.short.is_empty() => {}
            Share::Foreground => self.owed_to_short.earn(took / FOREGROUND_PER_SHORT),
            Share::Background(_) => self.owed_to_short.earn(took),
        }
        if share == Share::Foreground && !self.background.is_empty() {
            self.owed_to_background +=
                if self.background.has_pressing_answer() { took } else { took / FOREGROUND_PER_BACKGROUND };
        }
        let time = took / self.threads;
        let tenant = self.update(job, |entry| {
            let tenant = entry.record.tenant();
            entry.record.charge(time, share);
            tenant
        });
        if let (Share::Background(choice), Some(tenant)) = (share, tenant) {
            self.background.charge(&tenant, choice, took);
        }
    }

    fn dispatch(&mut self, job: JobId, share: Share) -> Option<WorkItem<E>> {
        self.dispatches += 1;
        let number = self.dispatches;
        self.update(job, |entry| {
            entry.record.last_dispatch = number;
            let may_be_other =
                !share.is_by_deadline() || entry.record.demand.refresh.is_some_and(|it| it.awaits_running_chunks);
            let task = entry.answer_tasks.pop_front().or_else(|| entry.other_tasks.pop_front_if(|_| may_be_other));
            WorkItem::Job { job, task, share }
        })
    }

    /// Changes a job's entry, and moves the job to the places that it then has. `None` if it is not registered.
    fn update<T>(&mut self, job: JobId, change: impl FnOnce(&mut JobEntry<E>) -> T) -> Option<T> {
        let entry = self.jobs.get_mut(&job)?;
        let outcome = change(entry);
        let queued =
            Queued { answer_tasks: !entry.answer_tasks.is_empty(), other_tasks: !entry.other_tasks.is_empty() };
        let places = if entry.waiting_items < self.threads { entry.record.places(queued) } else { Places::default() };
        let former = std::mem::replace(&mut entry.places, places);

        if let Some(key) = former.foreground {
            self.foreground.remove(&(key, job));
        }
        if let Some(key) = former.short {
            self.short.remove(&(key, job));
        }
        if let Some(place) = &former.background {
            self.background.remove(job, place);
        }
        self.foreground.extend(entry.places.foreground.map(|key| (key, job)));
        self.short.extend(entry.places.short.map(|key| (key, job)));
        if let Some(place) = &entry.places.background {
            self.background.insert(job, place);
        }
        Some(outcome)
    }
}
