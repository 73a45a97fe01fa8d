//! Drives each node's [`Detector`], and takes the job over when [`Succession`] says so.

use std::sync::Arc;

use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{Health, HealthMessage, Reason, Shard, Succession, TICK, TakeoverStep, Vitals, Watchlist};

use crate::Mark;
use crate::world::{World, trace};

impl World {
    pub(crate) fn job(&self) -> JobId {
        // The seed's last digit picks the job's shard.
        JobId(self.scenario.seed.rotate_right(4))
    }

    /// Whether a node gets to know of a hint: as a standby, or because the hint names it.
    pub(crate) fn hears_of_hint(&mut self, id: NodeId, named: NodeId) -> bool {
        let shard = Shard::of(self.job());
        let process = self.process(id);
        named == id
            || Succession {
                me: id,
                members: &process.members,
                of_other_builds: &process.of_other_build,
                health: process.detector.health(),
            }
            .watches_hints(shard)
    }

    pub(crate) fn health(&mut self, id: NodeId) -> Arc<Health> {
        self.process(id).detector.health().clone()
    }

    pub(crate) fn on_heard(&mut self, id: NodeId, from: NodeId, vitals: Option<Vitals>) {
        self.process(id).detector.on_heard(from, vitals);
    }

    pub(crate) fn tick_detector(&mut self, id: NodeId) {
        self.on(id, TICK, move |world| world.tick_detector(id));
        let (now, watchlist) = (self.clock(id), self.watchlist(id));
        let (slowdown, jobs) = (self.slowdown(id), self.competing_jobs(id));
        let process = self.process(id);
        let findings = process.detector.on_tick(now, &process.members, &watchlist, slowdown, jobs);
        for (node, reason) in findings.verdicts {
            trace!(self, "{id} finds that {node} is {reason:?}");
        }
        findings.messages.into_iter().for_each(|(to, message)| self.send_to_detector(id, to, message));
        if findings.has_news {
            self.tell_coordinator(id, |_, _| ());
            self.take_over_if_orphaned(id);
        }
    }

    fn watchlist(&mut self, id: NodeId) -> Watchlist {
        let job = self.job();
        let mut watchlist = Watchlist { followed: self.followed_from(id).collect(), ..Watchlist::default() };
        watchlist.nodes.extend(&watchlist.followed);
        let process = self.process(id);
        watchlist.nodes.extend(process.coordinator_driver.iter().flat_map(|driver| driver.watched()));
        watchlist.nodes.extend(process.worker_driver.iter().flat_map(|driver| driver.worker.watched()));
        if let Some(named) = process.hint {
            let succession = Succession {
                me: id,
                members: &process.members,
                of_other_builds: &process.of_other_build,
                health: process.detector.health(),
            };
            succession.watch(job, named, &mut watchlist);
        }
        watchlist
    }

    fn send_to_detector(&mut self, from: NodeId, to: NodeId, message: HealthMessage) {
        let vitals = self.health(from).own_vitals();
        self.send(from, to, move |world| {
            if let Some(reply) = world.process(to).detector.on_message(from, vitals, message) {
                world.send_to_detector(to, from, reply);
            }
        });
    }

    /// Looks after the job, if this node is responsible for it by the last hint that it has seen.
    pub(crate) fn take_over_if_orphaned(&mut self, id: NodeId) {
        let (job, health) = (self.job(), self.health(id));
        let process = self.process(id);
        let succession =
            Succession { me: id, members: &process.members, of_other_builds: &process.of_other_build, health: &health };
        if let Some(named) = process.hint.filter(|&named| succession.is_responsible(job, named)) {
            self.check_job(id, named);
        }
    }

    pub(crate) fn check_job(&mut self, id: NodeId, named: NodeId) {
        if self.process(id).coordinator_driver.is_some() {
            return self.replace_hint(id, named, Some(id));
        }
        let read = |world: &mut World| world.store.read();
        self.ask_store(id, read, move |world, stored| {
            let Some((version, job_state)) = stored else { return };
            let process = world.process(id);
            let succession = Succession {
                me: id,
                members: &process.members,
                of_other_builds: &process.of_other_build,
                health: process.detector.health(),
            };
            let step = succession.next_step(named, job_state.as_deref());
            let other_build_is_up = !process.of_other_build.is_empty();
            // A batch job is the old build's for as long as that has a node. No story outlasts that.
            let is_anothers = other_build_is_up && world.log.is_none() && world.is_upgraded(id);
            let owner = job_state.as_ref().map_or(named, |job_state| job_state.coordinator);
            let take_over = move |world: &mut World, reason| {
                if world.process(id).coordinator_driver.is_none() && !is_anothers {
                    world.coordinate(id, version, job_state, reason);
                }
            };
            let holds_lease = move |world: &mut World| world.store.holds_lease(world.now, owner);
            match step {
                TakeoverStep::CleanUp => world.replace_hint(id, named, None),
                TakeoverStep::TakeOver(reason) => {
                    if reason.is_some() && holds_lease(world) {
                        world.mark(Mark::EarlyTakeover);
                    }
                    // A node reads the plan first.
                    world.ask_store(id, |_| (), move |world, plan| plan.map_or((), |()| take_over(world, reason)));
                }
                TakeoverStep::CheckLease(_) => world.ask_store(id, holds_lease, move |world, holds| match holds {
                    Some(true) => world.replace_hint(id, named, Some(owner)),
                    Some(false) => take_over(world, Some(Reason::LeaseExpired)),
                    None => {}
                }),
            }
        });
    }

    fn replace_hint(&mut self, id: NodeId, previous: NodeId, hint: Option<NodeId>) {
        let replace = move |world: &mut World| {
            if world.store.hint == Some(previous) {
                world.store.hint = hint;
            }
        };
        if hint != Some(previous) {
            self.ask_store(id, replace, |_, _| ());
        }
    }
}
