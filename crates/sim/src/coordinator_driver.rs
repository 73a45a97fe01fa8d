//! Drives the job's [`Coordinator`] as a node does.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_model::{Failure, NodeId, TargetFrontier};
use firstlight_protocol::{
    Assignment, Commit, Coordinator, CoordinatorAction, CoordinatorStart, JobState, Published, Reason, Report, Time,
    Verdict, lineage, successor_in_larger_build,
};

use crate::checks::{Answer, POISONED};
use crate::clients::EventStream;
use crate::rng::millis;
use crate::store::Version;
use crate::world::{World, trace};
use crate::{Mark, Moment, Poison};

const RETRY_PAUSE: Duration = millis(100);

/// A coordinator is polled after each batch of events, and the larger the cluster, the larger the batch.
const BATCH_PER_NODE: Duration = Duration::from_micros(10);

pub(crate) struct CoordinatorDriver {
    coordinator: Coordinator,
    /// The version of the last job state that it read or wrote.
    version: Version,
    poll_at: Time,
    /// The place that the coordinator was last given. The job is the only one, so no waitlist is needed.
    place: Option<u32>,
    /// The answer that was made last.
    answer: Option<Rc<Answer>>,
    pub(crate) shown: Option<Rc<Answer>>,
    /// Each with the node that passes the updates on to it.
    pub(crate) followers: BTreeMap<EventStream, NodeId>,
    /// Work that is under way for this coordinator holds a weak handle on this, and ends when it does.
    life: Rc<()>,
}

impl CoordinatorDriver {
    pub(crate) fn epoch(&self) -> u32 {
        self.coordinator.job_state().epoch
    }

    pub(crate) fn watched(&self) -> impl Iterator<Item = NodeId> {
        self.coordinator.watched()
    }
}

impl World {
    pub(crate) fn submit(&mut self) {
        let id = self.nodes[0].id;
        self.store.hint = Some(id);
        self.coordinate(id, 0, None, None);
    }

    /// Gives the node's coordinator an event. Says whether it has one.
    pub(crate) fn tell_coordinator(&mut self, id: NodeId, event: impl FnOnce(&mut Coordinator, Time)) -> bool {
        let now = self.clock(id);
        let Some(coordinator_driver) = &mut self.process(id).coordinator_driver else { return false };
        event(&mut coordinator_driver.coordinator, now);
        self.poll_after(id, BATCH_PER_NODE * self.scenario.nodes);
        true
    }

    pub(crate) fn on_report(&mut self, id: NodeId, from: NodeId, report: Report) {
        let began = Instant::now();
        self.tell_coordinator(id, |coordinator, now| coordinator.on_report(now, from, report));
        self.outcome.reports.add(began.elapsed());
    }

    pub(crate) fn on_members(&mut self, id: NodeId, mut members: Rc<[NodeId]>) {
        if self.is_upgrading {
            let (own, other): (Vec<_>, Vec<_>) =
                members.iter().partition(|&&it| self.is_upgraded(it) == self.is_upgraded(id));
            let staying =
                |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(|it| !self.leaving.contains(it)));
            let successor = successor_in_larger_build(self.job(), &staying(&own), &staying(&other));
            self.tell_coordinator(id, |coordinator, _| coordinator.on_other_build(successor));
            (members, self.process(id).of_other_build) = (own.into(), other);
        }
        let known = std::mem::replace(&mut self.process(id).members, members.clone());
        if !Rc::ptr_eq(&known, &members) && known != members {
            self.tell_coordinator(id, |coordinator, _| coordinator.on_members(&members));
        }
        let leaving = self.leaving.clone();
        if !leaving.is_empty() {
            self.tell_coordinator(id, |coordinator, _| coordinator.on_leaving(&leaving));
        }
    }

    pub(crate) fn coordinate(
        &mut self,
        id: NodeId,
        version: Version,
        stored: Option<Rc<JobState>>,
        takeover_reason: Option<Reason>,
    ) {
        trace!(self, "{id} takes the job on");
        let is_submitter = !std::mem::replace(&mut self.is_submitted, true);
        let (now, spec, health) = (self.clock(id), self.spec.clone(), self.health(id));
        let (stored, members) = (stored.map(Rc::unwrap_or_clone), &self.process(id).members);
        let start = CoordinatorStart { me: id, members, health, is_submitter, stored, takeover_reason };
        let mut coordinator = Coordinator::new(now, spec, start);
        coordinator.on_leaving(&self.leaving);
        self.process(id).coordinator_driver = Some(CoordinatorDriver {
            coordinator,
            version,
            poll_at: Time::MAX,
            place: None,
            answer: None,
            shown: None,
            followers: BTreeMap::new(),
            life: Rc::default(),
        });
        self.poll_after(id, Duration::ZERO);
    }

    fn coordinator_driver(&mut self, id: NodeId) -> &mut CoordinatorDriver {
        self.process(id).coordinator_driver.as_mut().expect("a coordinator's work ends when it does")
    }

    fn poll_after(&mut self, id: NodeId, delay: Duration) {
        let at = self.now + delay;
        if at >= self.coordinator_driver(id).poll_at {
            return;
        }
        self.coordinator_driver(id).poll_at = at;
        self.on(id, delay, move |world| {
            if world
                .process(id)
                .coordinator_driver
                .as_ref()
                .is_some_and(|coordinator_driver| coordinator_driver.poll_at == at)
            {
                world.poll_coordinator(id);
            }
        });
    }

    fn poll_coordinator(&mut self, id: NodeId) {
        let (now, health, began) = (self.clock(id), self.health(id), Instant::now());
        let place = u32::from(self.scenario.queued.contains(&self.now));
        let CoordinatorDriver { coordinator, poll_at, place: told, .. } = self.coordinator_driver(id);
        *poll_at = Time::MAX;
        coordinator.on_health(health);
        let mut actions = coordinator.poll(now);
        let has_retired = matches!(actions.last(), Some(CoordinatorAction::Retire));
        if std::mem::replace(told, coordinator.need().and(Some(place))) != *told && told.is_some() && !has_retired {
            coordinator.on_place(place);
            actions.extend(coordinator.poll(now));
        }
        let sleep = coordinator.next_wake(now) - now;
        self.outcome.polls.add(began.elapsed());
        self.poll_after(id, self.true_span(id, sleep));
        actions.into_iter().for_each(|action| self.perform_for_coordinator(id, action));
    }

    fn perform_for_coordinator(&mut self, id: NodeId, action: CoordinatorAction) {
        match action {
            CoordinatorAction::Store(job_state) => {
                if job_state.ending.is_some() {
                    let answer = self.coordinator_driver(id).answer.take();
                    self.store.results.insert(job_state.epoch, answer);
                    self.reach(|moment| moment == Moment::FinalCommit);
                }
                self.store_job_state(id, Rc::from(job_state));
            }
            CoordinatorAction::Assign { to, assignment, with_plan } => self.assign(id, to, assignment, with_plan),
            CoordinatorAction::Relay { via, assignments, with_plan } => {
                self.send(id, via, move |world| {
                    world.on_heard(via, id, None);
                    assignments.into_iter().for_each(|(to, assignment)| world.assign(via, to, assignment, with_plan));
                });
            }
            CoordinatorAction::Collect { to, map_task, must_map } => {
                self.send(id, to, move |world| {
                    _ = world.tell_worker(to, |worker, _| worker.on_collect(map_task, must_map))
                });
            }
            CoordinatorAction::Finish { commit, partial_results } => self.finish(id, commit, partial_results),
            CoordinatorAction::EmitWindows { commit, partial_results, first_seq } => {
                self.emit_windows(
                    id,
                    Rc::new(Answer { commit, partial_results, published: Published::default() }),
                    first_seq,
                );
            }
            CoordinatorAction::FindFrontier { from, .. } => self.find_frontier(id, from),
            CoordinatorAction::Show => self.show(id),
            CoordinatorAction::Record(verdict) => trace!(self, "{id} records {verdict:?}"),
            CoordinatorAction::Recovering(false) | CoordinatorAction::Queued(_) => {}
            CoordinatorAction::Recovering(true) => {
                self.mark(Mark::Recovering);
                self.reach(|moment| moment == Moment::Recovery);
            }
            CoordinatorAction::Retire => {
                let successor = self.coordinator_driver(id).coordinator.job_state().coordinator;
                self.process(id).coordinator_driver = None;
                if successor != id {
                    self.send(id, successor, move |world| world.check_job(successor, successor));
                }
            }
        }
    }

    fn assign(&mut self, from: NodeId, to: NodeId, assignment: Assignment, with_plan: bool) {
        self.send(from, to, move |world| {
            world.on_heard(to, from, None);
            world.on_assignment(to, assignment, with_plan);
        });
    }

    /// Tries until the store says what became of the write. A conflict may be with an earlier try of the same one.
    fn store_job_state(&mut self, id: NodeId, job_state: Rc<JobState>) {
        let CoordinatorDriver { version: previous, life, .. } = self.coordinator_driver(id);
        let previous = *previous;
        let life = Rc::downgrade(life);
        let written = job_state.clone();
        let write = move |world: &mut World| {
            let before = world.store.job_state().cloned();
            if world.store.replace(previous, written.clone()) {
                world.on_job_state_stored(before.as_deref(), &written);
            } else if before.as_ref() == Some(&written) {
                world.mark(Mark::DoubtfulWriteFound);
            } else {
                return None;
            }
            Some(world.store.read().0)
        };
        self.ask_store(id, write, move |world, outcome| match outcome {
            _ if life.upgrade().is_none() => {}
            None => world.on(id, RETRY_PAUSE, move |world| world.store_job_state(id, job_state)),
            Some(Some(version)) => {
                world.coordinator_driver(id).version = version;
                world.tell_coordinator(id, |coordinator, _| coordinator.on_stored());
            }
            Some(None) => {
                trace!(world, "{id} is deposed");
                world.mark(Mark::Deposed);
                world.process(id).coordinator_driver = None;
            }
        });
    }

    fn finish(&mut self, id: NodeId, commit: Commit, mut partial_results: Vec<Bytes>) {
        let unsealed = if self.spec.runs_stages_at(&commit) { lineage::unseal(&mut partial_results) } else { Ok(()) };
        let life = Rc::downgrade(&self.coordinator_driver(id).life);
        let answer = Rc::new(Answer { commit, partial_results, published: Published::default() });
        let is_unmoved = self
            .coordinator_driver(id)
            .coordinator
            .job_state()
            .reduce_tasks
            .iter()
            .all(|reduce_task| reduce_task.moves == 0);
        let verdict = match unsealed {
            Err(failure) if answer.commit.complete => Err(failure),
            Err(_) => Ok(Verdict::NoAnswer),
            Ok(()) if self.scenario.damages_partial_results && answer.commit.complete && is_unmoved => {
                Err(Failure::Transient("spilled rows are damaged".to_owned()))
            }
            Ok(()) => self.verdict_on(&answer),
        };
        let delay = self.rng.about(self.scenario.reduce_time);
        self.on(id, delay, move |world| {
            if life.upgrade().is_some() {
                if verdict.as_ref().is_ok_and(|&verdict| verdict != Verdict::NoAnswer) {
                    world.coordinator_driver(id).answer = Some(answer);
                }
                if matches!(verdict, Ok(Verdict::Usable | Verdict::Sufficient)) {
                    world.outcome.usable_at.get_or_insert(world.now);
                }
                world.tell_coordinator(id, |coordinator, now| coordinator.on_finished(now, verdict));
            }
        });
    }

    /// Saves until the store says that it has. A save that was given up on may still land, at any time.
    fn emit_windows(&mut self, id: NodeId, answer: Rc<Answer>, first_seq: u64) {
        let (life, epoch) = (Rc::downgrade(&self.coordinator_driver(id).life), self.coordinator_driver(id).epoch());
        let saved = answer.clone();
        let save = move |world: &mut World| world.save_windows(&saved, first_seq, epoch);
        self.ask_store(id, save, move |world, emitted| match emitted {
            _ if life.upgrade().is_none() => {}
            None => world.emit_windows(id, answer, first_seq),
            Some(emitted) => {
                world.coordinator_driver(id).answer = Some(answer);
                world.tell_coordinator(id, |coordinator, _| coordinator.on_windows_emitted(Ok(emitted)));
            }
        });
    }

    fn find_frontier(&mut self, id: NodeId, from: TargetFrontier) {
        let (life, last) = (Rc::downgrade(&self.coordinator_driver(id).life), from.clone());
        let look = move |world: &mut World| world.look_past(&last);
        self.ask_store(id, look, move |world, found| {
            world.on(id, RETRY_PAUSE / 2, move |world| match found.flatten() {
                _ if life.upgrade().is_none() => {}
                None => world.find_frontier(id, from),
                Some(target_frontier) => {
                    _ = world.tell_coordinator(id, |coordinator, _| coordinator.on_frontier_found(Ok(target_frontier)))
                }
            });
        });
    }

    /// As when a partial count is a divisor, some cuts of some jobs have none.
    pub(crate) fn has_no_answer(&self, commit: &Commit) -> bool {
        !commit.complete && (self.scenario.blocking || self.scenario.poison.is_some() && commit.seq.is_multiple_of(2))
    }

    fn verdict_on(&mut self, answer: &Answer) -> Result<Verdict, Failure> {
        let percent = self.percent_of(&answer.commit);
        if self.scenario.poison == Some(Poison::Finishing) && answer.commit.complete {
            Err(Failure::Permanent(POISONED.to_owned()))
        } else if self.has_no_answer(&answer.commit) {
            Ok(Verdict::NoAnswer)
        } else if self.scenario.sufficient_percent.is_some_and(|enough| percent >= enough) {
            self.checker.may_stop = true;
            Ok(Verdict::Sufficient)
        } else if percent >= self.scenario.usable_percent {
            Ok(Verdict::Usable)
        } else {
            let needed = f64::from(self.scenario.usable_percent) / 100.0 * f64::from(self.scenario.chunks);
            let shortfall = needed / answer.commit.cut.chunk_count() as f64;
            Ok(Verdict::Imprecise { doublings: shortfall.log2().ceil() as u8 })
        }
    }

    fn show(&mut self, id: NodeId) {
        let coordinator_driver = self.coordinator_driver(id);
        let Some(mut answer) = coordinator_driver.answer.clone() else { return };
        if let Some(window_progress) = &coordinator_driver.coordinator.job_state().window_progress {
            Rc::make_mut(&mut answer).published = window_progress.published.clone();
        }
        coordinator_driver.shown = Some(answer.clone());
        let followers = coordinator_driver.followers.clone();
        trace!(self, "{id} shows cut {}", answer.commit.seq);
        self.check_early_answer(&answer);
        self.last_shown = self.last_shown.max(answer.commit.seq);
        followers.into_iter().for_each(|(stream, via)| self.pass_on(id, via, stream, answer.clone()));
    }
}
