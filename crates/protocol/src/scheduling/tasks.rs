//! One job's waiting tasks on one node, and which of them goes next.
//!
//! Hundreds of nodes may be sending to one reducer, which then always has a page to store. So while an answer is being
//! computed, the shuffle gets only a share of the job's time.

use std::collections::VecDeque;
use std::time::Duration;

use firstlight_model::JobId;

/// With none, the senders would take an evaluating reducer for a straggler.
const SHUFFLE_SHARE: f64 = 0.25;

/// The shuffle saves up, or owes, at most this much of its share.
const SHUFFLE_BALANCE_MAX_S: f64 = 0.05;

/// Which queue a task joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// For a task of no job, that takes no longer than a chunk. It goes ahead of every job.
    Quick,
    /// For as brief a task that this job's next answer waits for. If it does take longer, it goes on as an `Answer`.
    QuickOf(JobId),
    /// For a task that this job's next answer waits for, and that may take seconds. It must yield now and then.
    Answer(JobId),
    /// For a step in sending or receiving a large parcel. It takes turns with the job's answers, since a later one needs it.
    Shuffle(JobId),
    /// For any other long task of this job, such as a checkpoint or the rest of a preempted chunk.
    Of(JobId),
}

impl Priority {
    /// The job whose task it is, if any.
    pub fn job(self) -> Option<JobId> {
        match self {
            Priority::QuickOf(job) | Priority::Answer(job) | Priority::Shuffle(job) | Priority::Of(job) => Some(job),
            Priority::Quick => None,
        }
    }
}

/// The steps of long tasks, in order of arrival, each with whether it resumes a work item that has begun.
///
/// Such a step is never held back: the items that wait, and so keep others from starting, may be waiting for that one.
struct LongSteps<E> {
    steps: VecDeque<(E, bool)>,
    resuming: usize,
}

impl<E> LongSteps<E> {
    fn new() -> Self {
        LongSteps { steps: VecDeque::new(), resuming: 0 }
    }

    fn push(&mut self, step: E, resumes: bool) {
        self.resuming += usize::from(resumes);
        self.steps.push_back((step, resumes));
    }

    fn has_any(&self, may_start: bool) -> bool {
        if may_start { !self.steps.is_empty() } else { self.resuming > 0 }
    }

    fn take(&mut self, may_start: bool) -> Option<E> {
        let place = self.steps.iter().position(|&(_, resumes)| may_start || resumes)?;
        let (step, resumes) = self.steps.remove(place)?;
        self.resuming -= usize::from(resumes);
        Some(step)
    }
}

/// A queue for each [`Priority`]. `E` is a step of a task.
pub(super) struct Tasks<E> {
    brief: VecDeque<E>,
    answer: LongSteps<E>,
    shuffle: VecDeque<E>,
    other: LongSteps<E>,
    /// Whether the job's latest work item is a step of the shuffle.
    is_shuffling: bool,
    shuffle_owed_s: f64,
}

/// What may be taken besides brief tasks.
#[derive(Clone, Copy)]
pub(super) struct Allowed {
    /// Whether a long work item may start, and not only resume.
    pub(super) start: bool,
    /// Whether a stage waits, to be run in place of a chunk.
    pub(super) stage: bool,
    pub(super) shuffle: bool,
    pub(super) other: bool,
}

impl<E> Tasks<E> {
    pub(super) fn new() -> Self {
        let (brief, shuffle) = Default::default();
        let (answer, other) = (LongSteps::new(), LongSteps::new());
        Tasks { brief, answer, shuffle, other, is_shuffling: false, shuffle_owed_s: 0.0 }
    }

    pub(super) fn push(&mut self, priority: Priority, task: E, resumes: bool) {
        match priority {
            Priority::QuickOf(_) => self.brief.push_back(task),
            Priority::Answer(_) => self.answer.push(task, resumes),
            Priority::Shuffle(_) => self.shuffle.push_back(task),
            Priority::Of(_) | Priority::Quick => self.other.push(task, resumes),
        }
    }

    pub(super) fn has_brief(&self) -> bool {
        !self.brief.is_empty()
    }

    pub(super) fn has_answers(&self) -> bool {
        self.has_brief() || self.answer.has_any(true)
    }

    pub(super) fn has_any(&self, allowed: Allowed) -> bool {
        let has_long = self.answer.has_any(allowed.start) || allowed.other && self.other.has_any(allowed.start);
        self.has_brief() || allowed.shuffle && !self.shuffle.is_empty() || has_long
    }

    /// The next task, or `None` for a stage or a chunk. Tasks go before chunks, since they turn what has been mapped into an answer.
    pub(super) fn take(&mut self, allowed: Allowed) -> Option<E> {
        let is_answering = allowed.stage || self.answer.has_any(allowed.start);
        let can_shuffle = allowed.shuffle && !self.has_brief() && !self.shuffle.is_empty();
        self.is_shuffling = can_shuffle && (!is_answering || self.shuffle_owed_s > 0.0);
        if self.is_shuffling {
            return self.shuffle.pop_front();
        }
        let for_answer = self.brief.pop_front().or_else(|| self.answer.take(allowed.start));
        for_answer.or_else(|| allowed.other.then(|| self.other.take(allowed.start))?)
    }

    /// On a node of several threads this is approximate: the time is taken to be the latest item's.
    pub(super) fn charge(&mut self, time: Duration) {
        let owed_s = self.shuffle_owed_s + time.as_secs_f64() * (SHUFFLE_SHARE - f64::from(self.is_shuffling));
        self.shuffle_owed_s = owed_s.clamp(-SHUFFLE_BALANCE_MAX_S, SHUFFLE_BALANCE_MAX_S);
    }

    pub(super) fn into_all(self) -> impl Iterator<Item = E> {
        let [answer, other] = [self.answer, self.other].map(|long| long.steps.into_iter().map(|(step, _)| step));
        self.brief.into_iter().chain(answer).chain(self.shuffle).chain(other)
    }
}
