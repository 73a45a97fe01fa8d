//! The nodes, the network between them, and virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{Detector, TICK, Time, Timeouts, Vitals, Waitlist, Watchlist};

use super::coordinators::RunningJob;
use super::thread::Thread;
use super::workers::JobOnNode;
use super::{Load, Waits};
use crate::rng::{Rng, millis};

const LATENCY: Duration = millis(1);

/// What the kernel and the network threads take of the core, at each end, for one message.
const MESSAGE_TIME: Duration = Duration::from_micros(100);

/// The same on a virtual machine, whose network is a tunnel.
const VIRTUAL_MESSAGE_TIME: Duration = Duration::from_micros(150);

pub(super) type Event = Box<dyn FnOnce(&mut Cluster)>;

pub(super) struct Cluster {
    pub(super) load: Load,
    pub(super) now: Time,
    pub(super) rng: Rng,
    pub(super) members: Vec<NodeId>,
    pub(super) jobs: BTreeMap<JobId, RunningJob>,
    pub(super) jobs_submitted: u64,
    /// One detector that hears every node stands in for those of all.
    pub(super) detector: Detector,
    pub(super) waits: Waits,
    machines: Vec<Machine>,
    /// By their time, and then in the order in which they were planned.
    events: BTreeMap<(Time, u64), Event>,
    events_planned: u64,
}

pub(super) struct Machine {
    /// How long work takes here, in percent of its time on the fastest node.
    pub(super) work_percent: u32,
    pub(super) thread: Thread,
    /// When a virtual machine will have handled the messages that it has now.
    network_free_at: Time,
    /// When it will have fetched the other nodes' blocks that it has begun to.
    pub(super) fetched_at: Time,
    pub(super) waitlist: Waitlist,
    pub(super) jobs: BTreeMap<JobId, JobOnNode>,
}

impl Cluster {
    /// Nodes take up to twice as long as the fastest, and one in fifty takes six times as long.
    pub(super) fn new(load: Load) -> Cluster {
        let mut rng = Rng::new(load.seed);
        let members = Vec::from_iter((0..load.nodes).map(|seat| NodeId { seat, incarnation: 1 }));
        let machine = |&node: &NodeId| Machine {
            work_percent: if node.seat % 50 == 49 { 600 } else { rng.within(100..=200) },
            thread: Thread::new(),
            network_free_at: Time::ZERO,
            fetched_at: Time::ZERO,
            waitlist: Waitlist::default(),
            jobs: BTreeMap::new(),
        };
        Cluster {
            machines: members.iter().map(machine).collect(),
            detector: Detector::new(Time::ZERO, NodeId { seat: load.nodes, incarnation: 1 }, Timeouts::default()),
            now: Time::ZERO,
            jobs: BTreeMap::new(),
            jobs_submitted: 0,
            waits: Waits::default(),
            events: BTreeMap::new(),
            events_planned: 0,
            members,
            load,
            rng,
        }
    }

    pub(super) fn run_until(mut self, end: Time) -> Waits {
        self.tick();
        while let Some(((at, _), event)) = self.events.pop_first().filter(|&((at, _), _)| at < end) {
            self.now = at;
            event(&mut self);
        }
        for job in std::mem::take(&mut self.jobs).into_values() {
            job.record_end(end, &mut self.waits);
        }
        self.waits.sorted()
    }

    pub(super) fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.seat as usize]
    }

    pub(super) fn after(&mut self, delay: Duration, event: impl FnOnce(&mut Cluster) + 'static) {
        self.events_planned += 1;
        self.events.insert((self.now + delay, self.events_planned), Box::new(event));
    }

    pub(super) fn send(&mut self, from: NodeId, to: NodeId, receive: impl FnOnce(&mut Cluster) + 'static) {
        if from == to {
            return self.after(Duration::ZERO, receive);
        }
        self.waits.messages += 1;
        if self.load.is_virtual {
            let sent_after = self.queue_message(from);
            return self.after(sent_after + LATENCY, move |cluster| {
                let received_after = cluster.queue_message(to);
                cluster.after(received_after, receive);
            });
        }
        [from, to].into_iter().for_each(|node| self.machine(node).thread.steal(MESSAGE_TIME));
        self.after(LATENCY, receive);
    }

    /// Returns how long `node` takes to send or receive one more message.
    fn queue_message(&mut self, node: NodeId) -> Duration {
        let (now, machine) = (self.now, self.machine(node));
        machine.thread.steal(VIRTUAL_MESSAGE_TIME);
        machine.network_free_at = machine.network_free_at.max(now) + VIRTUAL_MESSAGE_TIME * machine.work_percent / 100;
        machine.network_free_at - now
    }

    fn tick(&mut self) {
        self.after(TICK, Cluster::tick);
        if self.jobs.values().any(RunningJob::waits_with_small_state) {
            self.waits.ticks_while_queued += self.machines.len() as u64;
            self.waits.idle_ticks_while_queued += self.machines.iter().filter(|it| !it.thread.is_busy).count() as u64;
        }
        for node in self.members.clone() {
            self.poll_waitlist(node);
            let jobs = self.tick_workers(node).max(1);
            self.detector.on_heard(node, Some(Vitals { slowdown: 1, jobs, ..Vitals::default() }));
        }
        let watched = Watchlist { nodes: self.members.iter().copied().collect(), ..Watchlist::default() };
        // The virtual machines were busy enough for a job to linger before it widened.
        let jobs = if self.load.is_virtual && self.jobs.len() > 1 { 2 } else { 1 };
        self.detector.on_tick(self.now, &self.members, &watched, 1, jobs);
    }
}
