//! Drives each job's coordinator, and plays its client.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{
    ClusterView, Commit, Coordinator, CoordinatorAction, CoordinatorStart, JobSpec, Phase, Priority, Ticket, Time,
    Verdict, WaitlistAction,
};

use super::Waits;
use super::cluster::Cluster;
use super::workload::Question;
use crate::rng::millis;

const STORE_LATENCY: Duration = millis(10);
const FINISH_TIME: Duration = millis(3);
const STATE_BYTES_PER_NODE: u64 = 2 << 30;

/// A coordinator is polled once for all the events of this long.
const BATCH: Duration = millis(2);

/// How long a client takes to cancel, once its estimate is usable.
const REACTION_TIME: Duration = millis(100);
/// The same for the analysts of the day on virtual machines.
const WATCHES_MS: RangeInclusive<u32> = 2000..=12_000;

pub(super) struct RunningJob {
    pub(super) question: Question,
    pub(super) user: u32,
    pub(super) spec: Arc<JobSpec>,
    pub(super) submitted: Time,
    node: NodeId,
    coordinator: Coordinator,
    poll_at: Time,
    answered_at: Option<Time>,
    is_usable: bool,
}

impl RunningJob {
    pub(super) fn waits_with_small_state(&self) -> bool {
        self.question != Question::Heavy && self.coordinator.job_state().phase == Phase::Queued
    }

    /// Records the waits that end with the job, or with the run.
    pub(super) fn record_end(&self, now: Time, waits: &mut Waits) {
        let waited = now - self.submitted;
        match self.question {
            Question::Estimate { runs_on, .. } => {
                waits.usable.extend((!self.is_usable).then_some(waited));
                waits.exact.extend(runs_on.then_some(waited));
            }
            Question::Lookup => waits.lookups.push(waited),
            Question::Heavy => {}
        }
        self.record_refresh(now, waits);
    }

    fn record_refresh(&self, now: Time, waits: &mut Waits) {
        let gaps = if self.question == Question::Heavy { &mut waits.heavy_refreshes } else { &mut waits.refreshes };
        gaps.extend(self.answered_at.map(|at| now - at));
    }
}

impl Cluster {
    pub(super) fn submit(&mut self, question: Question, user: u32) {
        self.jobs_submitted += 1;
        let (id, node, spec) = (JobId(self.jobs_submitted), self.rng.pick(&self.members), self.load.spec(question));
        let start = CoordinatorStart {
            me: node,
            members: &self.members,
            health: self.detector.health().clone(),
            is_submitter: true,
            stored: None,
            takeover_reason: None,
        };
        let job = RunningJob {
            coordinator: Coordinator::new(self.now, spec.clone(), start),
            submitted: self.now,
            poll_at: Time::MAX,
            answered_at: None,
            is_usable: false,
            question,
            user,
            spec,
            node,
        };
        self.jobs.insert(id, job);
        self.poll_after(id, Duration::ZERO);
    }

    pub(super) fn tell_coordinator(&mut self, id: JobId, event: impl FnOnce(&mut Coordinator, Time)) {
        if let Some(job) = self.jobs.get_mut(&id) {
            event(&mut job.coordinator, self.now);
            self.poll_after(id, BATCH);
        }
    }

    fn poll_after(&mut self, id: JobId, delay: Duration) {
        let at = self.now + delay;
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| at < job.poll_at) {
            job.poll_at = at;
            self.after(delay, move |cluster| cluster.poll(id));
        }
    }

    fn poll(&mut self, id: JobId) {
        let now = self.now;
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.poll_at == now) else { return };
        job.poll_at = Time::MAX;
        job.coordinator.on_health(self.detector.health().clone());
        let (node, actions, wake_at) = (job.node, job.coordinator.poll(now), job.coordinator.next_wake(now));
        let (user, submitted) = (job.user.to_string(), job.submitted.as_micros() as i64);
        let ticket = job.coordinator.need().map(|need| Ticket { user, submitted, need });
        if self.machine(node).waitlist.set_ticket(now, id, ticket) {
            self.poll_waitlist(node);
        }
        self.poll_after(id, wake_at - now);
        actions.into_iter().for_each(|action| self.perform_for_coordinator(node, id, action));
    }

    pub(super) fn poll_waitlist(&mut self, node: NodeId) {
        let mut waitlist = std::mem::take(&mut self.machine(node).waitlist);
        let state_bytes = STATE_BYTES_PER_NODE * u64::from(self.load.nodes);
        let actions = waitlist
            .poll(self.now, ClusterView { members: &self.members, health: self.detector.health(), state_bytes });
        self.machine(node).waitlist = waitlist;
        for action in actions {
            match action {
                WaitlistAction::Place(id, place) => self.tell_coordinator(id, |it, _| it.on_place(place)),
                WaitlistAction::Send(to, message) => self.send(node, to, move |cluster| {
                    let now = cluster.now;
                    cluster.machine(to).waitlist.on_message(now, node, message);
                    cluster.poll_waitlist(to);
                }),
            }
        }
    }

    fn perform_for_coordinator(&mut self, node: NodeId, id: JobId, action: CoordinatorAction) {
        match action {
            CoordinatorAction::Store(_) => {
                self.after(STORE_LATENCY, move |cluster| cluster.tell_coordinator(id, |it, _| it.on_stored()));
            }
            CoordinatorAction::Assign { to, assignment, .. } => {
                self.send(node, to, move |cluster| cluster.on_assignment(to, id, assignment));
            }
            CoordinatorAction::Relay { via, assignments, .. } => self.send(node, via, move |cluster| {
                for (to, assignment) in assignments {
                    cluster.send(via, to, move |cluster| cluster.on_assignment(to, id, assignment));
                }
            }),
            CoordinatorAction::Collect { to, map_task, must_map } => {
                self.send(node, to, move |cluster| {
                    cluster.tell_worker(to, id, |it, _| it.on_collect(map_task, must_map))
                });
            }
            CoordinatorAction::Finish { commit, .. } => {
                self.compute(node, Priority::QuickOf(id), FINISH_TIME, move |cluster| cluster.answer(id, &commit));
            }
            CoordinatorAction::Record(verdict) => *self.waits.verdicts.entry(verdict.reason).or_default() += 1,
            CoordinatorAction::Retire => self.retire(id),
            _ => {}
        }
    }

    fn answer(&mut self, id: JobId, commit: &Commit) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let verdict = job.question.verdict(commit.cut.chunk_count());
        job.record_refresh(self.now, &mut self.waits);
        job.answered_at = Some(self.now);
        if let (Verdict::Usable, Question::Estimate { runs_on, .. }) = (verdict, job.question)
            && !std::mem::replace(&mut job.is_usable, true)
        {
            self.waits.usable.push(self.now - job.submitted);
            if !runs_on {
                let watches = if self.load.is_virtual { millis(self.rng.within(WATCHES_MS)) } else { REACTION_TIME };
                self.after(watches, move |cluster| cluster.tell_coordinator(id, |it, _| it.cancel()));
            }
        }
        self.tell_coordinator(id, |coordinator, now| coordinator.on_finished(now, Ok(verdict)));
    }

    fn retire(&mut self, id: JobId) {
        let Some(job) = self.jobs.remove(&id) else { return };
        job.record_end(self.now, &mut self.waits);
        match job.question {
            Question::Estimate { runs_on: true, .. } if self.now < self.load.lasts => self.waits.exact_finished += 1,
            Question::Heavy => {
                self.waits.heavy_finished += 1;
                self.submit(Question::Heavy, job.user);
            }
            _ => {}
        }
    }
}
