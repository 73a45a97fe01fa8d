//! What a job wants of a node, and where that and the time that it has had place it within the classes.
//!
//! Times here are divided by the node's threads, so they say how long the work would take if it were alone.

use std::time::Duration;

use super::classes::Class;
use super::tasks::{Allowed, Tasks};
use crate::health::peers::NARROW_NODES_MAX;
use crate::{AwaitedMapping, Time};

/// Costs are compared by how often they double this. Jobs of about equal cost then go in order of arrival, which every
/// node sees alike, and not by the noise in each node's measurements.
const COST_GRAIN: Duration = Duration::from_millis(50);

/// A job that waits for its first estimate goes ahead of those that have one, unless it costs this many doublings more.
pub(super) const FIRST_ESTIMATE_RANKS: u32 = 2;

/// While an opening has something to send, receive or merge here, it counts as no wider than this. The rest of its nodes have
/// done their work, and are waiting for this one.
const ANSWERING_WIDTH_MAX: u32 = 4;

/// An answer that has had this much of the refreshes' time goes behind the others, whatever its deadline,
const CHEAP_REFRESH_MAX: Duration = Duration::from_secs(2);
/// and after this much it goes on only in its job's own class, unless the job is continuous.
const REFRESH_ALLOWANCE: Duration = Duration::from_secs(4);

/// A queued job whose refresh has had this much is still merging what it mapped in its turn. It goes on among the finishing jobs.
const QUEUED_REFRESH_MAX: Duration = Duration::from_millis(500);

/// A finishing job that costs the node less than this may go ahead of its turn.
const BRIEF_COST_MAX: Duration = Duration::from_secs(1);

/// How much a job's next answer may use of the node, beyond the job's own class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Nothing more.
    OnTime,
    /// [`Class::Refresh`].
    Due,
    /// [`Class::Overdue`] as well.
    Overdue,
}

/// What a job currently wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// The class of the job's tasks.
    pub class: Class,
    /// The class of the job's next chunk, if that could start at once.
    pub chunk: Option<Class>,
    /// Whether a stage waits for a thread. It is offered as a chunk.
    pub has_stage: bool,
    /// What the job's next answer needs of its mapping. It needs all its tasks but those of [`Priority::Of`].
    ///
    /// [`Priority::Of`]: super::Priority::Of
    pub awaited: AwaitedMapping,
    /// How much of the node that answer may use.
    pub urgency: Urgency,
    /// Since when the job's clients have waited for it, by the node's clock.
    pub waiting_since: Time,
    /// Whether the job has given an estimate.
    pub has_estimate: bool,
    /// The number of the job's latest cut.
    pub cut: u64,
    /// The thread time that the job's opening, or else the rest of its scan, should still take here.
    pub forecast: Duration,
    /// How many nodes the job is on. An opening is ranked by what it costs all of them.
    pub width: u32,
    /// See [`JobSpec::is_large`](crate::JobSpec::is_large).
    pub is_large: bool,
    /// Whether the job waits for its turn to finish.
    pub is_queued: bool,
    /// Whether the job's clients have gone.
    pub is_unwatched: bool,
}

impl Demand {
    /// The demand of a job that has only tasks.
    pub const fn of_tasks(class: Class) -> Demand {
        let (awaited, forecast) = (AwaitedMapping::Nothing, Duration::ZERO);
        Demand {
            class,
            chunk: None,
            has_stage: false,
            awaited,
            urgency: Urgency::OnTime,
            waiting_since: Time::ZERO,
            has_estimate: false,
            cut: 0,
            forecast,
            width: 1,
            is_large: false,
            is_queued: false,
            is_unwatched: false,
        }
    }

    /// Whether the job is continuous and behind, and its next chunk could start.
    pub fn has_backlog(&self) -> bool {
        self.chunk == Some(Class::Continuous) && self.urgency == Urgency::Overdue
    }
}

/// A job's place within one class, lowest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SortKey {
    pub(super) cost: u32,
    turn: Duration,
    pub(super) arrival: u64,
}

type Places = [Option<(Class, SortKey)>; 3];

/// One job on one node. `E` is a step of a task.
pub(super) struct JobEntry<E> {
    pub(super) user: usize,
    pub(super) demand: Demand,
    pub(super) tasks: Tasks<E>,
    /// How many of the job's work items have begun and not ended.
    pub(super) running_items: u32,
    /// How many of those have given up their threads to wait, for a service or for each other.
    pub(super) waiting_items: u32,
    /// Where the job is listed: in its own class, among the refreshes, and among the overdue.
    pub(super) places: Places,
    threads: u32,
    arrival: u64,
    service: Duration,
    /// The job's virtual time within a class whose jobs take turns, as in start-time fair queueing.
    turn: (Class, Duration),
    pub(super) arrived_at: Duration,
    /// How much of the refreshes' time the job has had since its latest cut.
    refresh_service: Duration,
}

impl<E> JobEntry<E> {
    pub(super) fn new(user: usize, threads: u32, arrival: u64, now: Duration) -> Self {
        JobEntry {
            user,
            demand: Demand::of_tasks(Class::Opening),
            tasks: Tasks::new(),
            running_items: 0,
            waiting_items: 0,
            places: [None; 3],
            threads,
            arrival,
            service: Duration::ZERO,
            turn: (Class::Opening, Duration::ZERO),
            arrived_at: now,
            refresh_service: Duration::ZERO,
        }
    }

    pub(super) fn set_demand(&mut self, demand: Demand) {
        if demand.cut != self.demand.cut {
            self.refresh_service = Duration::ZERO;
        }
        self.demand = demand;
    }

    pub(super) fn charge(&mut self, class: Class, time: Duration) {
        self.service += time;
        self.tasks.charge(time);
        if class.is_for_answers() {
            self.refresh_service += time;
        } else if class == self.turn.0 {
            self.turn.1 += time;
        }
    }

    /// The time that the job has had, and that it is forecast to take.
    pub(super) fn cost(&self) -> Duration {
        self.service + self.demand.forecast / self.threads
    }

    /// The job's rank among the openings.
    pub(super) fn rank(&self) -> u32 {
        let width = self.demand.width.min(if self.tasks.has_answers() { ANSWERING_WIDTH_MAX } else { u32::MAX });
        let doublings = (1 + self.cost().as_micros() * u128::from(width) / COST_GRAIN.as_micros()).ilog2();
        doublings + FIRST_ESTIMATE_RANKS * u32::from(self.demand.has_estimate)
    }

    /// The job's rank among the brief finishing jobs, if it is one.
    pub(super) fn rank_if_brief(&self) -> Option<u32> {
        let is_brief = self.cost() < BRIEF_COST_MAX && !self.demand.is_large && !self.demand.is_queued;
        is_brief.then(|| (1 + self.cost().as_micros() / COST_GRAIN.as_micros()).ilog2())
    }

    /// The job's virtual time, if that is kept in `class`.
    pub(super) fn turn_in(&self, class: Class) -> Option<Duration> {
        (self.turn.0 == class).then_some(self.turn.1)
    }

    /// Where the job should now be listed. `turns` has each class's virtual time.
    pub(super) fn find_places(&mut self, turns: &[Duration]) -> Places {
        let Demand { class, chunk, awaited, urgency, waiting_since, .. } = self.demand;
        let (may_start, arrival) = (self.may_start_long_items(), self.arrival);
        let chunk = chunk.filter(|_| may_start);

        let own_class = self.has_task().then_some(class).into_iter().chain(chunk).min();
        let is_winding_up = !self.demand.is_unwatched && self.refresh_service > QUEUED_REFRESH_MAX;
        let own = own_class.map(|class| {
            let class = if class == Class::Background && is_winding_up { Class::Finishing } else { class };
            if class == Class::Opening {
                return (class, SortKey { cost: self.rank(), turn: Duration::ZERO, arrival });
            }
            // Idleness earns no credit.
            let turn = self.turn_in(class).unwrap_or_default().max(turns[class as usize]);
            self.turn = (class, turn);
            (class, SortKey { cost: 0, turn, arrival })
        });
        let is_awaited = self.tasks.has_any(self.allowed(true)) || chunk.is_some() && awaited == AwaitedMapping::Next;
        let is_continuous = class == Class::Continuous;
        let has_claim = is_awaited && (is_continuous || self.refresh_service < REFRESH_ALLOWANCE);
        // A backlog can take any time, so it gets only what other jobs' answers leave.
        let is_costly = self.refresh_service > CHEAP_REFRESH_MAX || is_continuous && urgency == Urgency::Overdue;
        let key = SortKey { cost: is_costly.into(), turn: waiting_since, arrival };
        let claim = |class, from| (has_claim && urgency >= from).then_some((class, key));
        [own, claim(Class::Refresh, Urgency::Due), claim(Class::Overdue, Urgency::Overdue)]
    }

    /// The task to run on a thread of `class`, or `None` for a chunk, or for a stage if the thread can run those.
    pub(super) fn take_task(&mut self, class: Class, with_stages: bool) -> Option<E> {
        let allowed = self.allowed(class.is_for_answers());
        self.tasks.take(Allowed { stage: allowed.stage && with_stages, ..allowed })
    }

    /// Whether a task of the job could start.
    pub(super) fn has_task(&self) -> bool {
        self.tasks.has_any(self.allowed(false))
    }

    fn allowed(&self, is_for_answers: bool) -> Allowed {
        let may_start = self.may_start_long_items();
        let is_any_wanted = !is_for_answers || self.demand.awaited != AwaitedMapping::Nothing;
        // A wide job's refresh needs few of the parcels that are on their way, and small ones pass the rest.
        let Demand { width, urgency, has_stage, .. } = self.demand;
        let shuffle = is_any_wanted || width as usize <= NARROW_NODES_MAX || urgency == Urgency::Overdue;
        Allowed { start: may_start, stage: may_start && has_stage, shuffle, other: is_any_wanted }
    }

    /// This bounds the threads and the memory that one job can take during an outage.
    fn may_start_long_items(&self) -> bool {
        self.waiting_items < self.threads
    }
}
