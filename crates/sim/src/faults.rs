//! Faults: what harm is done to whom, when, and for how long.

use std::ops::Range;
use std::time::Duration;

use firstlight_model::Partition;
use firstlight_protocol::Time;

use crate::node::ActiveFaults;
use crate::world::{World, trace};

/// A fault that lasts this long does not heal while the job runs.
pub const FOREVER: Duration = Duration::from_secs(1 << 24);

/// How long a node stays once it has said that it is leaving.
const NOTICE: Duration = Duration::from_secs(5);

/// One thing that goes wrong.
#[derive(Clone, Debug)]
pub struct Fault {
    /// The point in the job's life that triggers the fault.
    pub moment: Moment,
    /// How long after that it strikes.
    pub delay: Duration,
    /// The nodes that the fault strikes.
    pub victim: Victim,
    /// What happens to them.
    pub harm: Harm,
    /// How long until it heals. A crashed node is then started again.
    pub lasts: Duration,
}

/// A point in a job's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The job is submitted.
    Start,
    /// A cut is stored that has this percentage of its chunks.
    Coverage(u32),
    /// A coordinator says that it is recovering.
    Recovery,
    /// The write that would end it sets out for the store.
    FinalCommit,
    /// The window with this number is saved, and not yet published.
    Publication(u32),
}

/// Some nodes. Roles are as the stored job state has them when the fault strikes.
#[derive(Clone, Debug)]
pub enum Victim {
    /// The nodes in these seats.
    Seats(Range<u32>),
    /// The job's coordinator.
    Coordinator,
    /// The reducers of these partitions.
    ReduceTasks(Range<Partition>),
}

/// What is done to a fault's victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The victims lose all that they hold.
    Crash,
    /// The victims say that they are leaving, and are gone a few seconds later.
    Drain,
    /// The victims drain, and come back with the new build.
    Upgrade,
    /// The victims stop, and later go on as if nothing had happened.
    Freeze,
    /// All their work takes a hundred times as long.
    Slow,
    /// Only their reducers' work does.
    SlowReducing,
    /// A hundred jobs share their threads, so that this one's work is as slow. That is no fault of theirs.
    Busy,
    /// The victims have no room for more output.
    NoRoom,
    /// The victims reach neither the store nor the other nodes.
    Isolate,
    /// The victims reach the other nodes, but not the store.
    CutFromStore,
    /// The victims reach the store, but not the other nodes.
    CutFromNodes,
    /// The victims hear the other nodes, but are not heard.
    Mute,
    /// The victims are heard by the other nodes, but do not hear them.
    Deafen,
    /// The victims are cut off from the node in this seat alone.
    CutFrom(u32),
}

impl World {
    pub(crate) fn plan_faults(&mut self) {
        self.pending_faults = self.scenario.faults.clone();
        self.reach(|moment| moment == Moment::Start);
    }

    /// Sets off the faults whose moment has come.
    pub(crate) fn reach(&mut self, has_come: impl Fn(Moment) -> bool) {
        for fault in self.pending_faults.extract_if(.., |fault| has_come(fault.moment)).collect::<Vec<_>>() {
            self.after(fault.delay, move |world| world.strike(&fault));
        }
    }

    /// Once the job has ended, even the nodes that were lost for good must let go of it.
    pub(crate) fn heal_everything(&mut self) {
        for seat in 0..self.scenario.nodes {
            self.nodes[seat as usize].active_faults = ActiveFaults::default();
            self.wake(seat);
            self.restart(seat);
        }
    }

    fn strike(&mut self, fault: &Fault) {
        if self.outcome.ended_at.is_some() {
            return;
        }
        let seats = self.seats_of(&fault.victim);
        trace!(self, "FAULT {:?} of seats {seats:?} for {:?}", fault.harm, fault.lasts);
        self.outcome.struck_at.push(self.now);
        let until = self.now + fault.lasts;
        self.checker.calm_from = self.checker.calm_from.max(if fault.lasts == FOREVER { self.now } else { until });
        for &seat in &seats {
            self.apply_fault(seat, &seats, fault.harm, until);
            match fault.harm {
                Harm::Crash => self.after(fault.lasts, move |world| world.restart(seat)),
                Harm::Drain | Harm::Upgrade => self.after(NOTICE + fault.lasts, move |world| world.restart(seat)),
                Harm::Freeze => self.after(fault.lasts, move |world| world.wake(seat)),
                _ => {}
            }
        }
    }

    fn restart(&mut self, seat: u32) {
        if self.nodes[seat as usize].process.is_none() {
            self.start_process(seat);
        }
    }

    fn seats_of(&self, victim: &Victim) -> Vec<u32> {
        let job_state = self.store.job_state();
        match victim {
            Victim::Seats(seats) => seats.clone().collect(),
            Victim::Coordinator => vec![job_state.map_or(0, |job_state| job_state.coordinator.seat)],
            Victim::ReduceTasks(partitions) => {
                let reduce_tasks = job_state.iter().flat_map(|job_state| &job_state.reduce_tasks);
                reduce_tasks
                    .filter(|reduce_task| partitions.contains(&reduce_task.partition))
                    .map(|reduce_task| reduce_task.node.seat)
                    .collect()
            }
        }
    }

    /// The victims of one fault still reach each other.
    fn apply_fault(&mut self, seat: u32, victims: &[u32], harm: Harm, until: Time) {
        let prolong = |end: &mut Time| *end = until.max(*end);
        let node = &mut self.nodes[seat as usize];
        let (id, active_faults) = (node.id, &mut node.active_faults);
        match harm {
            Harm::Crash => self.crash(id),
            Harm::Drain | Harm::Upgrade => {
                if harm == Harm::Upgrade {
                    (node.upgraded_from, self.is_upgrading) = (node.upgraded_from.min(id.incarnation + 1), true);
                }
                self.leaving.push(id);
                self.on(id, NOTICE, move |world| world.exit(id));
            }
            Harm::Freeze => prolong(&mut active_faults.frozen),
            Harm::Slow => {
                [&mut active_faults.slow_mapping, &mut active_faults.slow_reducing].into_iter().for_each(prolong)
            }
            Harm::SlowReducing => prolong(&mut active_faults.slow_reducing),
            Harm::Busy => prolong(&mut active_faults.busy),
            Harm::NoRoom => prolong(&mut active_faults.no_room),
            Harm::Isolate | Harm::CutFromStore => prolong(&mut active_faults.no_store),
            Harm::CutFromNodes | Harm::Mute | Harm::Deafen | Harm::CutFrom(_) => {}
        }
        for other in (0..self.scenario.nodes).filter(|other| !victims.contains(other)) {
            let both_ways = matches!(harm, Harm::Isolate | Harm::CutFromNodes) || harm == Harm::CutFrom(other);
            if both_ways || harm == Harm::Mute {
                prolong(self.nodes[seat as usize].active_faults.unheard_by.entry(other).or_default());
            }
            if both_ways || harm == Harm::Deafen {
                prolong(self.nodes[other as usize].active_faults.unheard_by.entry(seat).or_default());
            }
        }
    }
}
