//! A simulated machine and the process on it: its clock, its speed, its lease, and its active faults.
//!
//! A crash loses everything that the process held, and the next process has a new incarnation. A fault of the machine,
//! such as a cut cable, outlasts the process.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_protocol::{Detector, TICK, Time, Timeouts};

use crate::Scenario;
use crate::coordinator_driver::CoordinatorDriver;
use crate::rng::{Rng, millis};
use crate::worker_driver::WorkerDriver;
use crate::world::{Callback, World, trace};

/// How often a node renews its lease, and catches up with the store.
const HEARTBEAT: Duration = millis(400);

/// After this many beats a node has noticed that it is slow. A real one does so in about 2 s.
const BEATS_TO_FEEL_SLOW: u32 = 6;

/// How many times longer work takes on a node that has been slowed.
const SLOWDOWN: u32 = 100;

pub(crate) struct SimNode {
    pub(crate) id: NodeId,
    pub(crate) process: Option<Process>,
    /// What the node would have done while it was frozen.
    pub(crate) backlog: Vec<Callback>,
    pub(crate) active_faults: ActiveFaults,
    /// The first incarnation that runs the new build, in a rolling upgrade.
    pub(crate) upgraded_from: u32,
    clock_offset: Duration,
    /// How far its clock moves while true time moves a thousand.
    clock_rate: u32,
    /// How long work takes here, in percent of the usual.
    work_percent: u32,
}

pub(crate) struct Process {
    /// The nodes that held leases when it last heard.
    pub(crate) members: Rc<[NodeId]>,
    /// Those of the other build, which are not among its `members`.
    pub(crate) of_other_build: Vec<NodeId>,
    /// The job's hint when it last heard.
    pub(crate) hint: Option<NodeId>,
    pub(crate) detector: Detector,
    /// For how many heartbeats the node has been slow.
    slow_beats: u32,
    pub(crate) coordinator_driver: Option<CoordinatorDriver>,
    pub(crate) worker_driver: Option<WorkerDriver>,
    /// Until then, late assignments do not start the job again.
    pub(crate) tombstone_until: Time,
}

/// When each thing that is wrong with a machine ends.
#[derive(Default)]
pub(crate) struct ActiveFaults {
    pub(crate) frozen: Time,
    pub(crate) slow_mapping: Time,
    pub(crate) slow_reducing: Time,
    pub(crate) busy: Time,
    pub(crate) no_room: Time,
    pub(crate) no_store: Time,
    /// By seat, until when this machine's messages do not reach that seat.
    pub(crate) unheard_by: BTreeMap<u32, Time>,
}

impl SimNode {
    pub(crate) fn new(seat: u32, scenario: &Scenario, rng: &mut Rng) -> SimNode {
        SimNode {
            id: NodeId { seat, incarnation: 0 },
            process: None,
            backlog: Vec::new(),
            active_faults: ActiveFaults::default(),
            upgraded_from: u32::MAX,
            clock_offset: rng.up_to(millis(100_000_000)) * rng.within(0..=1),
            clock_rate: rng.within(1000 - scenario.drift_per_mille..=1000 + scenario.drift_per_mille),
            work_percent: rng.within(100..=100 + scenario.unevenness_percent),
        }
    }
}

impl World {
    pub(crate) fn node(&self, id: NodeId) -> &SimNode {
        &self.nodes[id.seat as usize]
    }

    pub(crate) fn node_mut(&mut self, id: NodeId) -> &mut SimNode {
        &mut self.nodes[id.seat as usize]
    }

    pub(crate) fn process(&mut self, id: NodeId) -> &mut Process {
        self.node_mut(id).process.as_mut().expect("only a living node runs events")
    }

    pub(crate) fn is_alive(&self, id: NodeId) -> bool {
        self.node(id).id == id && self.node(id).process.is_some()
    }

    pub(crate) fn is_upgraded(&self, id: NodeId) -> bool {
        id.incarnation >= self.node(id).upgraded_from
    }

    pub(crate) fn is_frozen(&self, id: NodeId) -> bool {
        self.now < self.node(id).active_faults.frozen
    }

    /// The time by the node's own clock.
    pub(crate) fn clock(&self, id: NodeId) -> Time {
        self.node(id).clock_offset + self.now * self.node(id).clock_rate / 1000
    }

    /// How long the node must truly wait for its clock to move on by `span`.
    pub(crate) fn true_span(&self, id: NodeId, span: Duration) -> Duration {
        span * 1000 / self.node(id).clock_rate + Duration::from_micros(1)
    }

    /// How long the node takes over work that usually takes `usual`, if it is slow at that until `slow_until`.
    pub(crate) fn time_for(&mut self, id: NodeId, usual: Duration, slow_until: Time) -> Duration {
        let healthy = self.rng.about(usual) * self.node(id).work_percent / 100;
        let slow_until = slow_until.max(self.node(id).active_faults.busy);
        (healthy * SLOWDOWN).min(slow_until.saturating_sub(self.now) + healthy)
    }

    pub(crate) fn slowdown(&mut self, id: NodeId) -> u32 {
        let is_felt = self.scenario.shows_slowdown && self.process(id).slow_beats >= BEATS_TO_FEEL_SLOW;
        self.node(id).work_percent * if is_felt { SLOWDOWN } else { 1 } / 100
    }

    /// How many jobs share the node's threads, this one included.
    pub(crate) fn competing_jobs(&self, id: NodeId) -> u32 {
        if self.now < self.node(id).active_faults.busy { SLOWDOWN } else { 1 }
    }

    /// Whether `id` would be told, if it dialled `peer`, that nothing listens there.
    pub(crate) fn is_refused(&self, id: NodeId, peer: NodeId) -> bool {
        let is_down = self.node(peer).process.is_none();
        self.scenario.refuses && is_down && self.is_heard(id, peer) && self.is_heard(peer, id)
    }

    pub(crate) fn start_cluster(&mut self) {
        for seat in 0..self.scenario.nodes {
            let id = self.start_process(seat);
            self.store.renew_lease(self.now, id);
        }
        let members = self.store.members(self.now);
        self.nodes.iter_mut().flat_map(|node| &mut node.process).for_each(|process| process.members = members.clone());
    }

    pub(crate) fn start_process(&mut self, seat: u32) -> NodeId {
        let node = &mut self.nodes[seat as usize];
        node.id.incarnation += 1;
        let id = node.id;
        let detector = Detector::new(self.clock(id), id, Timeouts::default());
        self.node_mut(id).process = Some(Process {
            members: [id].into(),
            of_other_build: Vec::new(),
            hint: None,
            detector,
            slow_beats: 0,
            coordinator_driver: None,
            worker_driver: None,
            tombstone_until: Time::ZERO,
        });
        trace!(self, "{id} starts");
        let phase = self.rng.up_to(HEARTBEAT);
        self.on(id, phase, move |world| world.beat(id));
        self.on(id, phase.mul_f64(TICK.div_duration_f64(HEARTBEAT)), move |world| world.tick_detector(id));
        id
    }

    pub(crate) fn crash(&mut self, id: NodeId) {
        let node = self.node_mut(id);
        node.process = None;
        node.backlog.clear();
        node.active_faults.frozen = Time::ZERO;
    }

    /// Ends a freeze. The process finds all its timers due and its sockets full, and handles them in random order.
    pub(crate) fn wake(&mut self, seat: u32) {
        let id = self.nodes[seat as usize].id;
        for task in std::mem::take(&mut self.node_mut(id).backlog) {
            let delay = self.rng.up_to(millis(2));
            self.plan(Some(id), delay, task);
        }
    }

    fn beat(&mut self, id: NodeId) {
        self.on(id, HEARTBEAT, move |world| world.beat(id));
        let is_slow = self.now < self.node(id).active_faults.slow_reducing;
        let process = self.process(id);
        process.slow_beats = if is_slow { process.slow_beats + 1 } else { 0 };
        let renew = move |world: &mut World| {
            world.store.renew_lease(world.now, id);
            (world.store.members(world.now), world.store.hint)
        };
        self.ask_store(id, renew, move |world, view| {
            let Some((members, hint)) = view else { return };
            world.on_members(id, members);
            world.process(id).hint = hint.filter(|&named| world.hears_of_hint(id, named));
            match hint {
                Some(_) => world.take_over_if_orphaned(id),
                None => world.end_work(id),
            }
        });
    }
}
