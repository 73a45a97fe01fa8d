//! Whose turn it is. This is the whole of the node's scheduling policy, with no threads in it.
//!
//! 1. Quick errands, in order: they stand between finished work and an analyst.
//! 2. The foreground: jobs with no good estimate yet, the one that has had the least time first. A new query therefore
//!    starts within one chunk, however busy the node is, and a query that is hard to estimate delays only its like.
//! 3. The background: heavy errands, then every other job, in equal shares.
//!
//! The background always gets a small part of the time, so nothing starves. Time is charged to a job multiplied by
//! the number of jobs that its user is running, so it is users who get equal shares.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use firstlight_model::JobId;
use firstlight_protocol::Urgency;

/// While both have work, the background gets one part of the time for this many of the foreground's.
const FOREGROUND_WEIGHT: u32 = 15;

/// A job that is still rough after this much of every thread's time will not be quick, and goes to the background.
const FOREGROUND_ALLOWANCE: Duration = Duration::from_secs(1);

/// Reruns stand in the foreground as if they had had this much of every thread's time: behind new queries only.
const RERUN_HANDICAP: Duration = Duration::from_millis(50);

/// Which queue an errand joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    /// It takes about as long as a chunk, or less.
    Quick,
    /// It may take seconds. It must give way now and then.
    Heavy,
}

/// Something to run, and whether that counts as background time.
#[derive(Debug, PartialEq)]
pub(super) enum Turn<E> {
    Errand(E, Lane),
    Chunk { job: JobId, background: bool },
}

pub(super) struct Turns<E> {
    threads: u32,
    quick: VecDeque<E>,
    heavy: VecDeque<E>,
    jobs: BTreeMap<JobId, Standing>,
    /// The foreground time that has been spent while the background waited, less what the background got for it.
    owed_to_background: Duration,
    /// The share of the job that last ran in the background. Others join at this, so idleness earns no credit.
    background_clock: Duration,
}

struct Standing {
    user: String,
    urgency: Option<Urgency>,
    foreground_time: Duration,
    background_time: Duration,
}

impl<E> Turns<E> {
    pub(super) fn new(threads: u32) -> Self {
        let (quick, heavy, jobs) = (VecDeque::new(), VecDeque::new(), BTreeMap::new());
        Turns { threads, quick, heavy, jobs, owed_to_background: Duration::ZERO, background_clock: Duration::ZERO }
    }

    pub(super) fn push(&mut self, lane: Lane, errand: E) {
        match lane {
            Lane::Quick => self.quick.push_back(errand),
            Lane::Heavy => self.heavy.push_back(errand),
        }
    }

    pub(super) fn enrol(&mut self, job: JobId, user: String) {
        let standing =
            Standing { user, urgency: None, foreground_time: Duration::ZERO, background_time: Duration::ZERO };
        self.jobs.insert(job, standing);
    }

    pub(super) fn dismiss(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }

    /// `None` means that the job has no chunk to run.
    pub(super) fn set_urgency(&mut self, job: JobId, urgency: Option<Urgency>) {
        if let Some(standing) = self.jobs.get_mut(&job) {
            standing.urgency = urgency;
        }
    }

    pub(super) fn next(&mut self) -> Option<Turn<E>> {
        self.next_urgent().or_else(|| self.next_in_background())
    }

    /// The next turn, unless it is the background's.
    pub(super) fn next_urgent(&mut self) -> Option<Turn<E>> {
        if let Some(errand) = self.quick.pop_front() {
            return Some(Turn::Errand(errand, Lane::Quick));
        }
        let placed = self.jobs.iter().filter_map(|(&job, standing)| Some((self.foreground_place(standing)?, job)));
        let (_, job) = placed.min()?;
        // A few chunks' worth is enough to settle the debt, and new queries are not held up by a burst of repayment.
        if self.owed_to_background > Duration::from_millis(5) * FOREGROUND_WEIGHT && self.background_has_work() {
            self.owed_to_background = Duration::ZERO;
            return None;
        }
        Some(Turn::Chunk { job, background: false })
    }

    /// Accounts for a chunk that has run.
    pub(super) fn charge(&mut self, job: JobId, background: bool, took: Duration) {
        if !background && self.background_has_work() {
            self.owed_to_background += took;
        }
        let Some(user) = self.jobs.get(&job).map(|standing| &standing.user) else { return };
        let siblings = self.jobs.values().filter(|other| other.urgency.is_some() && other.user == *user).count();
        let Some(standing) = self.jobs.get_mut(&job) else { return };
        match background {
            true => standing.background_time += took * siblings.max(1) as u32,
            false => standing.foreground_time += took,
        }
    }

    fn next_in_background(&mut self) -> Option<Turn<E>> {
        if let Some(errand) = self.heavy.pop_front() {
            return Some(Turn::Errand(errand, Lane::Heavy));
        }
        let waiting = self.jobs.iter().filter(|(_, standing)| self.is_in_background(standing));
        let (_, job) = waiting.map(|(&job, standing)| (standing.background_time, job)).min()?;
        let standing = self.jobs.get_mut(&job)?;
        standing.background_time = standing.background_time.max(self.background_clock);
        self.background_clock = standing.background_time;
        Some(Turn::Chunk { job, background: true })
    }

    fn foreground_place(&self, standing: &Standing) -> Option<Duration> {
        match standing.urgency? {
            Urgency::Rerun => Some(RERUN_HANDICAP * self.threads),
            Urgency::Rough => Some(standing.foreground_time).filter(|&time| time < FOREGROUND_ALLOWANCE * self.threads),
            Urgency::Settled => None,
        }
    }

    fn is_in_background(&self, standing: &Standing) -> bool {
        standing.urgency.is_some() && self.foreground_place(standing).is_none()
    }

    fn background_has_work(&self) -> bool {
        !self.heavy.is_empty() || self.jobs.values().any(|standing| self.is_in_background(standing))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `chunks` turns of 5 ms each, and counts them by job.
    fn shares(jobs: &[(&str, Urgency)], chunks: usize) -> Vec<usize> {
        let mut turns = Turns::<()>::new(8);
        for (job, (user, urgency)) in (0..).map(JobId).zip(jobs) {
            turns.enrol(job, user.to_string());
            turns.set_urgency(job, Some(*urgency));
        }
        let mut counts = vec![0; jobs.len()];
        for _ in 0..chunks {
            let Some(Turn::Chunk { job, background }) = turns.next() else { panic!("there is always a chunk") };
            turns.charge(job, background, Duration::from_millis(5));
            counts[job.0 as usize] += 1;
        }
        counts
    }

    #[test]
    fn rough_jobs_go_first_but_starve_nobody() {
        assert_eq!(shares(&[("ann", Urgency::Settled), ("bob", Urgency::Rough)], 170), [10, 160]);
    }

    #[test]
    fn users_share_equally_however_many_jobs_they_run() {
        let jobs = [("ann", Urgency::Settled), ("bob", Urgency::Settled), ("bob", Urgency::Settled)];
        assert_eq!(shares(&jobs, 400), [200, 100, 100]);
    }

    #[test]
    fn a_job_that_stays_rough_loses_its_head_start() {
        let counts = shares(&[("ann", Urgency::Settled), ("bob", Urgency::Rough)], 20_000);
        assert!(counts[0] > 9_000, "{counts:?}");
    }
}
