//! What a job wants of the scheduler, and where that and the time that it has had place it in the run queue.

use std::sync::Arc;
use std::time::Duration;

use firstlight_protocol::{MapPriority, Time};

use super::Share;

// These are times on every thread of the node, so they say how long the job would take if it were alone.

/// A job that is still imprecise after this long in the foreground will not be quick, and moves to the background.
const FOREGROUND_ALLOWANCE: Duration = Duration::from_secs(1);

/// A job counts as at least one round on for each of these that it has had in the foreground. So a job with costly
/// chunks cannot stay at the front by making slow progress.
const ROUND_ALLOWANCE: Duration = Duration::from_millis(50);

/// A job is short only if its exact answer is expected to take no longer than this in all.
const SHORT_MAX: Duration = Duration::from_secs(1);

/// That forecast is ignored for this long, since a job's first work items load code and find cold caches.
const SHORT_TRIAL: Duration = Duration::from_millis(50);

/// An answer that has had this much time by its deadline is *costly*, and goes behind those that have not. So any number
/// of long stages leave the other jobs' refreshes alone.
const CHEAP_ANSWER_MAX: Duration = Duration::from_secs(1);

/// That is multiplied by the node's slowdown, up to this. Otherwise a node that is short of processor time would take
/// an ordinary answer for a costly one, which then waits for as long as cheaper ones keep coming.
const SLOWDOWN_MAX: u32 = 4;

/// An answer that has had this much cannot be on time. Until its job's next cut, it gets only its user's fair share.
const ANSWER_ALLOWANCE: Duration = Duration::from_secs(8);

/// Upkeep is *brief* until it has had this much time.
const BRIEF_UPKEEP_MAX: Duration = Duration::from_secs(2);

/// Reruns are in the foreground as if in this round, which puts them behind new queries only.
const RERUN_ROUND: u32 = 8;

/// What a job currently wants of the scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Demand {
    pub(crate) priority: MapPriority,
    /// Whether the job could start a chunk at once.
    pub(crate) has_chunk: bool,
    /// What the job's next answer needs, and by when. `None` if the job promises no refreshes.
    pub(crate) refresh: Option<Refresh>,
    /// Whether the job's state is small and no usable estimate is in prospect. Its cost then decides if it is short.
    pub(crate) may_be_short: bool,
    /// Whether the job's clients have gone.
    pub(crate) is_unwatched: bool,
    /// How many of the job's chunks this node has mapped.
    pub(crate) chunks_mapped: u64,
    /// How many of the job's chunks this node has yet to start.
    pub(crate) chunks_left: u64,
}

/// A job's claim to the work that its next answer needs. That always includes its [`Answer`](super::Priority) tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Refresh {
    /// When the answer is due. It moves with each cut.
    pub(crate) deadline: Time,
    /// Whether the deadline is so near that the answer cannot wait for a rush of new queries to pass.
    pub(crate) is_pressing: bool,
    /// Whether the answer waits for the chunks that are being mapped.
    pub(crate) awaits_running_chunks: bool,
    /// Whether it waits for a chunk that has not started, or for a stage.
    pub(crate) awaits_next_chunk: bool,
    /// How many times longer than its processor time the node's work now takes.
    pub(crate) slowdown: u32,
}

impl Demand {
    /// The demand of a job that has only just been registered.
    pub(crate) const NOTHING_YET: Demand = Demand {
        priority: MapPriority::Imprecise { round: 0 },
        has_chunk: false,
        refresh: None,
        may_be_short: false,
        is_unwatched: false,
        chunks_mapped: 0,
        chunks_left: 0,
    };
}

/// Whose share of the background a job uses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tenant {
    User(Arc<str>),
    /// The cluster's own jobs, such as building a table's sample.
    Upkeep,
    /// Those of them that are still brief, which together count as one user. At upkeep's weight, one slow write would
    /// hold up every small build for fifteen times as long.
    BriefUpkeep,
    /// All users' jobs that nobody is watching.
    Unwatched,
}

/// What the run queue knows of one job.
pub(crate) struct JobRecord {
    pub(crate) owner: Tenant,
    pub(crate) submitted: Duration,
    pub(crate) demand: Demand,
    /// The time that the job has had, divided by the node's threads.
    pub(crate) service: Service,
    /// The number of the run queue's latest dispatch that went to this job.
    pub(crate) last_dispatch: u64,
}

#[derive(Default)]
pub(crate) struct Service {
    total: Duration,
    in_foreground: Duration,
    /// The part since the job's last chunk here was started: final merges and stages.
    after_chunks: Duration,
    /// The part that was given by deadline, since the deadline last moved.
    by_deadline: Duration,
}

/// Which of a job's queues of tasks have any.
#[derive(Clone, Copy)]
pub(crate) struct Queued {
    pub(crate) answer_tasks: bool,
    pub(crate) other_tasks: bool,
}

/// A job's sort keys in the queues that it waits in, lowest first. It may be in several, or in none.
#[derive(Default)]
pub(crate) struct Places {
    /// Its round, and its age.
    pub(crate) foreground: Option<(u32, Duration)>,
    /// Its work left.
    pub(crate) short: Option<Duration>,
    pub(crate) background: Option<BackgroundPlace>,
}

pub(crate) struct BackgroundPlace {
    pub(crate) tenant: Tenant,
    pub(crate) work_left: Duration,
    pub(crate) last_dispatch: u64,
    pub(crate) due: Option<Due>,
}

/// A job's place among those whose next answer has work waiting. The fields are in the order of their importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Due {
    is_costly: bool,
    deadline: Time,
    pub(crate) is_pressing: bool,
}

impl JobRecord {
    pub(crate) fn set_demand(&mut self, demand: Demand) {
        if demand.refresh.map(|it| it.deadline) != self.demand.refresh.map(|it| it.deadline) {
            self.service.by_deadline = Duration::ZERO;
        }
        self.demand = demand;
    }

    pub(crate) fn charge(&mut self, time: Duration, share: Share) {
        let service = &mut self.service;
        service.total += time;
        service.in_foreground += if share == Share::Foreground { time } else { Duration::ZERO };
        service.by_deadline += if share.is_by_deadline() { time } else { Duration::ZERO };
        service.after_chunks = if self.demand.chunks_left == 0 { service.after_chunks + time } else { Duration::ZERO };
    }

    pub(crate) fn tenant(&self) -> Tenant {
        match self.owner {
            _ if self.demand.is_unwatched => Tenant::Unwatched,
            Tenant::Upkeep if self.service.total < BRIEF_UPKEEP_MAX => Tenant::BriefUpkeep,
            _ => self.owner.clone(),
        }
    }

    pub(crate) fn places(&self, queued: Queued) -> Places {
        let Demand { priority, has_chunk, is_unwatched, .. } = self.demand;
        let has_tasks = queued.answer_tasks || queued.other_tasks;
        if !has_chunk && !has_tasks {
            return Places::default();
        }
        let is_running_ahead = priority == MapPriority::Ahead && !has_tasks;
        let is_urgent = !is_unwatched && !is_running_ahead;
        let (work_left, due) = (self.work_left(), self.due(queued));
        let foreground = self.round().filter(|_| is_urgent).map(|round| (round, self.submitted));
        // A pressing answer competes for the background's share even if it is also in the foreground.
        let background = (foreground.is_none() || due.is_some_and(|due| due.is_pressing)).then(|| BackgroundPlace {
            tenant: self.tenant(),
            work_left,
            last_dispatch: self.last_dispatch,
            due,
        });
        Places { foreground, short: (is_urgent && self.is_short(work_left)).then_some(work_left), background }
    }

    /// The job's place by deadline, if its next answer waits for something that could run now.
    fn due(&self, queued: Queued) -> Option<Due> {
        let Refresh { deadline, is_pressing, awaits_running_chunks, awaits_next_chunk, slowdown } =
            self.demand.refresh?;
        let has_work = queued.answer_tasks
            || queued.other_tasks && awaits_running_chunks
            || self.demand.has_chunk && awaits_next_chunk;
        let spent = self.service.by_deadline;
        let is_costly = spent > CHEAP_ANSWER_MAX * slowdown.clamp(1, SLOWDOWN_MAX);
        let due = Due { is_costly, deadline, is_pressing };
        (has_work && spent < ANSWER_ALLOWANCE && !self.demand.is_unwatched).then_some(due)
    }

    /// The job's round in the foreground, or `None` if it belongs in the background.
    fn round(&self) -> Option<u32> {
        let time = self.service.in_foreground;
        let by_time = (time < FOREGROUND_ALLOWANCE).then(|| time.div_duration_f32(ROUND_ALLOWANCE) as u32);
        match self.demand.priority {
            MapPriority::Rerun => Some(RERUN_ROUND),
            MapPriority::Imprecise { round } => by_time.map(|by_time| by_time.max(round)),
            MapPriority::Ahead => by_time,
            MapPriority::Usable => None,
        }
    }

    /// The remaining chunks are expected to cost what the earlier ones did, with their merges. Nothing says how long
    /// the work after them will take, so it is expected to go on for as long again.
    fn work_left(&self) -> Duration {
        let Demand { chunks_mapped, chunks_left, .. } = self.demand;
        self.service.total.mul_f64(chunks_left as f64 / chunks_mapped.max(1) as f64) + self.service.after_chunks
    }

    fn is_short(&self, work_left: Duration) -> bool {
        self.demand.may_be_short && (self.service.total < SHORT_TRIAL || self.service.total + work_left <= SHORT_MAX)
    }
}
