//! All the work that waits for one node's compute threads.
//!
//! [`Class`] decides between kinds of work. Openings go to the cheapest, but for a share to the oldest, and among refreshes the earliest
//! deadline. In the other classes jobs take equal turns, which a brief finishing job may take in advance. The queue's only clock is the time that it has been charged, so
//! it stands still on an idle node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use firstlight_model::JobId;

use super::advances::Advances;
use super::classes::{Class, Floors, OpeningBurst, RefreshDebt};
use super::entry::{Demand, FIRST_ESTIMATE_RANKS, JobEntry, SortKey};
use super::pressure::{CROWD, OPENINGS_CAUGHT_UP, Pressure};
use super::seniority::Seniority;
use super::tasks::Priority;
use crate::health::peers::NARROW_NODES_MAX;

/// A user whose openings have taken half of the node, and this much more, goes behind the other users.
const USER_BURST: Duration = Duration::from_secs(1);

/// Only a job that costs less than this may run beside a work item that cannot be interrupted.
const RELIEF_COST_MAX: Duration = Duration::from_millis(250);

/// A swamped node still takes a submit from a user who has fewer jobs there than this,
const JOBS_ALWAYS_ALLOWED: usize = 2;
/// not counting those younger than this. So a dashboard may send its panels together, and quick queries may keep coming.
const JOB_COUNTS_AFTER: Duration = Duration::from_secs(1);

/// One thing for a thread to run. `E` is a step of a task.
#[derive(Debug)]
pub enum WorkItem<E> {
    /// A step of a task of no job.
    Quick(E),
    /// Work that must be [charged](RunQueue::charge), and [ended](RunQueue::on_item_ended).
    Job {
        /// The job to charge.
        job: JobId,
        /// The class to charge.
        class: Class,
        /// A step of one of the job's tasks, or `None` for its next chunk.
        task: Option<E>,
    },
}

/// One node's scheduling policy.
pub struct RunQueue<E> {
    threads: u32,
    quick: VecDeque<E>,
    jobs: BTreeMap<JobId, JobEntry<E>>,
    /// The jobs that have work in each class, with their users.
    waiting: [BTreeSet<(SortKey, JobId, usize)>; Class::ALL.len()],
    /// The virtual time of the job that each class served last.
    turns: [Duration; Class::ALL.len()],
    floors: Floors,
    burst: OpeningBurst,
    refresh_debt: RefreshDebt,
    seniority: Seniority,
    advances: Advances,
    users: BTreeMap<String, usize>,
    /// When each user's half of the node will have paid for their openings, as in a leaky bucket.
    paid_at: Vec<Duration>,
    now: Duration,
    /// The thread time that each class has had.
    served: [Duration; Class::ALL.len()],
    pressure: Pressure,
}

impl<E> RunQueue<E> {
    /// An empty queue for a node with this many compute threads.
    pub fn new(threads: u32) -> Self {
        RunQueue {
            threads,
            quick: VecDeque::new(),
            jobs: BTreeMap::new(),
            waiting: Default::default(),
            turns: Default::default(),
            floors: Floors::default(),
            burst: OpeningBurst::default(),
            refresh_debt: RefreshDebt::default(),
            seniority: Seniority::default(),
            advances: Advances::default(),
            users: BTreeMap::new(),
            paid_at: Vec::new(),
            now: Duration::ZERO,
            served: Default::default(),
            pressure: Pressure::default(),
        }
    }

    /// Adds a job of `user`'s. Until its demand is set, it is opening and has no chunk. Jobs that are otherwise equal go
    /// in the order of `submitted`, which may be in any unit, so that all nodes work on the same one.
    pub fn register(&mut self, job: JobId, user: &str, submitted: u64) {
        let user = *self.users.entry(user.to_owned()).or_insert(self.paid_at.len());
        self.paid_at.resize(self.users.len(), Duration::ZERO);
        self.jobs.entry(job).or_insert_with(|| JobEntry::new(user, self.threads, submitted, self.now));
        // A wide job has little work here, and every node has it.
        let is_counted = |it: &Demand| it.class == Class::Opening && it.width as usize <= NARROW_NODES_MAX;
        let openings = self.jobs.values().filter(|entry| is_counted(&entry.demand));
        self.pressure.on_arrival(self.threads, openings.map(|entry| entry.user));
    }

    /// Removes a job. Its queued tasks still run, if only to find that they have been cancelled.
    pub fn unregister(&mut self, job: JobId) {
        let Some(entry) = self.jobs.remove(&job) else { return };
        for (class, key) in entry.places.into_iter().flatten() {
            self.waiting[class as usize].remove(&(key, job, entry.user));
        }
        self.quick.extend(entry.tasks.into_all());
    }

    /// Whether `job` has been added, and not removed.
    pub fn is_registered(&self, job: JobId) -> bool {
        self.jobs.contains_key(&job)
    }

    /// Replaces what `job` wants.
    pub fn set_demand(&mut self, job: JobId, demand: Demand) {
        self.update(job, |entry| entry.set_demand(demand));
    }

    /// Queues a step of a task. A task of a job that is not registered joins the quick ones.
    pub fn push(&mut self, priority: Priority, task: E) {
        self.enqueue(priority, task, false);
    }

    /// Queues a step that lets a preempted work item go on. It runs however many of the job's items are waiting.
    pub fn push_resumption(&mut self, priority: Priority, task: E) {
        self.enqueue(priority, task, true);
    }

    fn enqueue(&mut self, priority: Priority, task: E, resumes: bool) {
        let Some(job) = priority.job().filter(|&job| self.is_registered(job)) else {
            return self.quick.push_back(task);
        };
        self.update(job, |entry| entry.tasks.push(priority, task, resumes));
    }

    /// Counts a work item of `job` that has begun to wait for a service, or has ceased to.
    pub fn set_waiting(&mut self, job: JobId, is_waiting: bool) {
        let change = if is_waiting { 1 } else { -1 };
        self.update(job, |entry| entry.waiting_items = entry.waiting_items.saturating_add_signed(change));
    }

    /// The work for a thread that is free.
    pub fn next_item(&mut self) -> Option<WorkItem<E>> {
        self.next_quick().or_else(|| self.next_of(self.next_class()?))
    }

    /// The next task that belongs to no job.
    pub fn next_quick(&mut self) -> Option<WorkItem<E>> {
        self.quick.pop_front().map(WorkItem::Quick)
    }

    /// The work that a long item of `job`, which is running in `class`, should run before it goes on: an opening whose
    /// turn it is, or a refresh's brief task.
    pub fn next_urgent(&mut self, job: JobId, class: Class) -> Option<WorkItem<E>> {
        // The item is in no queue while it yields, so its floor is seen to here. A spare one has none of its own.
        let is_owed = self.floors.is_owed(class.min(Class::Background)) && !self.gives_way_to_a_burst(class)
            || self.jobs.get(&job).is_some_and(|entry| entry.demand.class == Class::Opening);
        if !self.quick.is_empty() || !is_owed && self.next_class()? == Class::Opening {
            return self.next_item();
        }
        let with_brief_task = |class| Some((self.jobs_in(class).find(|(_, it)| it.tasks.has_brief())?.0, class));
        let mut owed = Class::ALL.into_iter().filter(|&it| it.is_for_answers() && self.floors.is_owed(it));
        let (job, class) = owed.find_map(with_brief_task)?;
        self.dispatch(job, class)
    }

    /// The first task in order of priority, skipping all chunks. While a burst of openings runs, batch jobs' other tasks wait.
    pub fn next_task(&mut self) -> Option<WorkItem<E>> {
        self.next_quick().or_else(|| {
            let with_task = |class| Some((self.jobs_in(class).find(|(_, entry)| entry.has_task())?.0, class));
            let (job, class) = Class::ALL.into_iter().filter(|it| !it.is_for_answers()).find_map(with_task)?;
            let gives_way = class > Class::Continuous && self.burst.has_credit() && self.runs_an_opening();
            if gives_way { None } else { self.dispatch_from(job, class, false) }
        })
    }

    /// A quick task, or the work of a job that has no thread: a cheap one that is opening, or one whose answer is overdue.
    pub fn next_for_relief(&mut self) -> Option<WorkItem<E>> {
        self.next_quick().or_else(|| {
            let is_fit = |class, entry: &JobEntry<E>| match class {
                Class::Opening => entry.cost() < RELIEF_COST_MAX,
                _ => entry.demand.class != Class::Continuous,
            };
            let first_in = |class| {
                Some((self.jobs_in(class).find(|(_, it)| it.running_items == 0 && is_fit(class, it))?.0, class))
            };
            let (job, class) = [Class::Opening, Class::Overdue].into_iter().find_map(first_in)?;
            self.dispatch(job, class)
        })
    }

    /// Whether openings wait that are to go first, and only other work has threads.
    pub fn holds_up_a_burst(&self) -> bool {
        self.has_burst() && !self.runs_an_opening()
    }

    /// The next chunk of a continuous job that is behind.
    pub fn next_of_backlog(&mut self) -> Option<WorkItem<E>> {
        let is_fit = |entry: &JobEntry<E>| entry.demand.has_backlog() && entry.waiting_items == 0;
        let (job, _) = self.jobs_in(Class::Continuous).find(|(_, entry)| is_fit(entry))?;
        self.update(job, |entry| entry.running_items += 1)?;
        Some(WorkItem::Job { job, class: Class::Continuous, task: None })
    }

    /// Whether a work item of `job`, which is running in `class`, keeps a cheaper job's opening waiting.
    pub fn is_outranked(&self, job: JobId, class: Class) -> bool {
        let own_cost = self.jobs.get(&job).filter(|_| class == Class::Opening).map(JobEntry::rank);
        let first = self.waiting[Class::Opening as usize].iter().find(|&&(_, other, _)| other != job);
        first.is_some_and(|(key, ..)| own_cost.is_none_or(|own_cost| key.cost < own_cost))
    }

    /// Records time that one of a job's work items has taken. A long item should be charged as it goes.
    pub fn charge(&mut self, job: JobId, class: Class, took: Duration) {
        let time = took / self.threads;
        self.now += time;
        self.served[class as usize] += took;
        self.floors.charge(class, time);
        let charged = self.update(job, |entry| {
            entry.charge(class, time);
            (entry.user, entry.demand)
        });
        let Some((user, Demand { is_queued, class: own_class, width, .. })) = charged else { return };
        self.burst.charge(
            class,
            width as usize > NARROW_NODES_MAX && self.waiting[Class::Opening as usize].is_empty(),
            time,
        );
        // Time that nobody else wanted is free.
        let displaces = [Class::Opening, Class::Finishing].iter().any(|&it| !self.waiting[it as usize].is_empty());
        self.refresh_debt.charge(class.is_for_answers() && own_class != Class::Continuous && displaces, time);
        if class == Class::Opening {
            self.paid_at[user] = (self.paid_at[user].max(self.now - time) + 2 * time).min(self.now + 4 * USER_BURST);
            self.seniority.charge(job, time);
        } else if class == Class::Finishing {
            self.advances.charge(job, time);
        }
        let jobs = self.batch_jobs().take(CROWD).count();
        self.pressure.charge(time, jobs, class == Class::Opening, is_queued && class.is_for_answers());
        let openings = self.openings().take(OPENINGS_CAUGHT_UP).count();
        self.pressure.count_openings(time, openings);
    }

    /// One of a job's work items has ended.
    pub fn on_item_ended(&mut self, job: JobId) {
        self.jobs.entry(job).and_modify(|entry| entry.running_items = entry.running_items.saturating_sub(1));
    }

    /// The thread time that `class` has had so far.
    pub fn served(&self, class: Class) -> Duration {
        self.served[class as usize]
    }

    /// The share of the node's recent work that went to refreshing queued jobs.
    pub fn queued_refresh_share(&self) -> f64 {
        self.pressure.queued_refresh_share
    }

    /// Whether new jobs keep arriving faster than the node can finish them.
    pub fn is_swamped(&self) -> bool {
        self.pressure.is_swamped()
    }

    /// Whether new jobs keep arriving faster than the node can finish them, and `user` has some here already, or many users
    /// are waiting for their first useful answers.
    pub fn is_swamped_by(&self, user: &str) -> bool {
        if self.pressure.refuses_everyone(self.threads, self.openings().map(|entry| entry.user)) {
            return true;
        }
        let Some(&user) = self.users.get(user).filter(|_| self.pressure.is_swamped()) else { return false };
        let own =
            self.batch_jobs().filter(|entry| entry.user == user && self.now - entry.arrived_at >= JOB_COUNTS_AFTER);
        own.count() >= JOBS_ALWAYS_ALLOWED
    }

    /// Whether new jobs keep arriving faster than the node can finish them, and it has enough large ones already.
    pub fn refuses_large_job(&self) -> bool {
        let large = self.jobs.values().filter(|entry| entry.demand.is_large);
        self.pressure.refuses_large_job(large.map(|entry| entry.demand.class))
    }

    /// How many of the registered jobs nobody is watching.
    pub fn unwatched_jobs(&self) -> usize {
        self.jobs.values().filter(|entry| entry.demand.is_unwatched).count()
    }

    /// Whether `user`'s openings have lately taken more than half of the node.
    pub fn is_over_share(&self, user: &str) -> bool {
        self.users.get(user).is_some_and(|&user| self.is_overdrawn(user))
    }

    fn batch_jobs(&self) -> impl Iterator<Item = &JobEntry<E>> {
        self.jobs.values().filter(|entry| entry.demand.class != Class::Continuous)
    }

    fn openings(&self) -> impl Iterator<Item = &JobEntry<E>> {
        self.jobs.values().filter(|entry| entry.demand.class == Class::Opening)
    }

    fn is_overdrawn(&self, user: usize) -> bool {
        self.paid_at[user] > self.now + 2 * USER_BURST
    }

    /// The jobs that may run in `class`, in order.
    fn jobs_in(&self, class: Class) -> impl Iterator<Item = (JobId, &JobEntry<E>)> {
        let is_open_to_all = class != Class::Overdue || self.refresh_debt.has_credit();
        let jobs = self.waiting[class as usize].iter().map(|&(_, job, _)| (job, &self.jobs[&job]));
        jobs.filter(move |(_, entry)| is_open_to_all || entry.demand.class == Class::Continuous)
    }

    fn next_class(&self) -> Option<Class> {
        self.floors.choose(|class| !self.gives_way_to_a_burst(class) && self.jobs_in(class).next().is_some())
    }

    fn gives_way_to_a_burst(&self, class: Class) -> bool {
        class > Class::Continuous && self.has_burst()
    }

    /// Whether an opening waits that may go before the floors of batch jobs.
    fn has_burst(&self) -> bool {
        self.burst.has_credit() && !self.waiting[Class::Opening as usize].is_empty()
    }

    fn runs_an_opening(&self) -> bool {
        self.jobs
            .values()
            .any(|entry| entry.demand.class == Class::Opening && entry.running_items > entry.waiting_items)
    }

    /// The oldest opening, if it is owed time and no cheap job waits for its first estimate.
    fn owed_old_opening(&mut self) -> Option<JobId> {
        let openings = self.waiting[Class::Opening as usize].iter().filter(|&&(.., user)| !self.is_overdrawn(user));
        let is_first_waiting = openings.clone().next()?.0.cost < FIRST_ESTIMATE_RANKS;
        let ages = openings.map(|&(key, job, _)| (key.arrival, job, self.now - self.jobs[&job].arrived_at));
        self.seniority = self.seniority.among(ages);
        self.seniority.owed_job().filter(|_| !is_first_waiting)
    }

    fn next_of(&mut self, class: Class) -> Option<WorkItem<E>> {
        let first = self.jobs_in(class).next()?.0;
        if class == Class::Finishing {
            let rank =
                |&(key, job, _): &(SortKey, JobId, _)| Some((self.jobs[&job].rank_if_brief()?, key.arrival, job));
            let briefest = self.waiting[class as usize].iter().filter_map(rank).min();
            if let Some(job) = self.advances.grant(briefest.map(|(.., job)| job)) {
                // The class's virtual time stays, so that the job pays this back if it turns out to be long.
                return self.start_item(job, class, true);
            }
        }
        if let Some(job) = if class == Class::Opening { self.owed_old_opening() } else { Some(first) } {
            return self.dispatch(job, class);
        }
        let waiting = &self.waiting[class as usize];
        let least_overdrawn = || waiting.iter().min_by_key(|&&(.., user)| self.paid_at[user]);
        let &(_, job, _) = waiting.iter().find(|&&(.., user)| !self.is_overdrawn(user)).or_else(least_overdrawn)?;
        self.dispatch(job, class)
    }

    fn dispatch(&mut self, job: JobId, class: Class) -> Option<WorkItem<E>> {
        self.dispatch_from(job, class, true)
    }

    fn dispatch_from(&mut self, job: JobId, class: Class, with_stages: bool) -> Option<WorkItem<E>> {
        if let Some(turn) = self.jobs.get(&job)?.turn_in(class) {
            self.turns[class as usize] = turn;
        }
        self.start_item(job, class, with_stages)
    }

    fn start_item(&mut self, job: JobId, class: Class, with_stages: bool) -> Option<WorkItem<E>> {
        self.update(job, |entry| {
            entry.running_items += 1;
            WorkItem::Job { job, class, task: entry.take_task(class, with_stages) }
        })
    }

    /// Changes a job's entry, and moves the job to the places that it then has. `None` if it is not registered.
    fn update<T>(&mut self, job: JobId, change: impl FnOnce(&mut JobEntry<E>) -> T) -> Option<T> {
        let entry = self.jobs.get_mut(&job)?;
        let outcome = change(entry);
        let places = entry.find_places(&self.turns);
        for (old, new) in std::mem::replace(&mut entry.places, places).into_iter().zip(places) {
            if old != new {
                old.inspect(|&(class, key)| _ = self.waiting[class as usize].remove(&(key, job, entry.user)));
                new.inspect(|&(class, key)| _ = self.waiting[class as usize].insert((key, job, entry.user)));
            }
        }
        Some(outcome)
    }
}
