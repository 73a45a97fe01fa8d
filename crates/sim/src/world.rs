//! Virtual time, and the events that wait in it.
//!
//! Invariant: events run one at a time, by their time and then in the order in which they were planned. An event that
//! belongs to a node runs only in that life of it: never after a crash, and during a freeze not until it wakes.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_protocol::{JobSpec, Time};

use crate::checks::Checker;
use crate::clients::SimClient;
use crate::data::Heap;
use crate::node::SimNode;
use crate::rng::Rng;
use crate::store::Store;
use crate::windows::Log;
use crate::{Check, Fault, Mark, Outcome, Scenario};

/// Prints a line of the trace, if the run has one.
macro_rules! trace {
    ($world:expr, $($line:tt)*) => {
        if $world.tracing {
            println!("{:>10.4}  {}", $world.now.as_secs_f64(), format_args!($($line)*));
        }
    };
}
pub(crate) use trace;

pub(crate) type Callback = Box<dyn FnOnce(&mut World)>;

pub(crate) struct World {
    pub(crate) scenario: Scenario,
    pub(crate) spec: Arc<JobSpec>,
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    pub(crate) heap: Heap,
    /// The machines, by seat.
    pub(crate) nodes: Vec<SimNode>,
    pub(crate) store: Store,
    /// The stream, if the job is continuous.
    pub(crate) log: Option<Log>,
    pub(crate) clients: Vec<SimClient>,
    /// The faults that wait for the job to reach their moment.
    pub(crate) pending_faults: Vec<Fault>,
    /// The nodes that have said that they are leaving.
    pub(crate) leaving: Vec<NodeId>,
    /// The latest cut that any coordinator has shown an estimate for.
    pub(crate) last_shown: u64,
    /// Whether the job has had its first coordinator.
    pub(crate) is_submitted: bool,
    /// Whether any node has been told to change its build.
    pub(crate) is_upgrading: bool,
    pub(crate) checker: Checker,
    pub(crate) outcome: Outcome,
    pub(crate) tracing: bool,
    events: BinaryHeap<ScheduledEvent>,
    events_planned: u64,
}

struct ScheduledEvent {
    at: Time,
    number: u64,
    node: Option<NodeId>,
    task: Callback,
}

impl Scenario {
    /// Runs the job until it has ended and all is freed, or until a check fails.
    pub fn run(&self) -> Outcome {
        World::new(self.clone(), false).run()
    }

    /// The same run, printing what happens.
    pub fn trace(&self) -> Outcome {
        World::new(self.clone(), true).run()
    }
}

impl World {
    fn new(scenario: Scenario, tracing: bool) -> World {
        let Scenario { seed, reducers, every, blocking, .. } = scenario;
        let (scan, stage_graph) = (scenario.scan(), scenario.stage_graph.clone());
        let log = scenario.stream.map(|stream| Log::new(stream, seed, &scan.end()));
        let (stops_early, continuous) = (scenario.sufficient_percent.is_some(), log.as_ref().map(Log::plan));
        let is_program = scenario.is_program;
        let spec = Arc::new(JobSpec {
            scan,
            reducers,
            stage_graph,
            every,
            blocking,
            stops_early,
            is_program,
            compares_digests: true,
            is_upkeep: false,
            has_intervals: !blocking,
            continuous,
        });
        let mut rng = Rng::new(!seed);
        World {
            now: Time::ZERO,
            heap: Heap::default(),
            nodes: (0..scenario.nodes).map(|seat| SimNode::new(seat, &scenario, &mut rng)).collect(),
            store: Store::default(),
            log,
            clients: Vec::new(),
            pending_faults: Vec::new(),
            leaving: Vec::new(),
            last_shown: 0,
            is_submitted: false,
            is_upgrading: false,
            checker: Checker::new(&scenario, &spec),
            outcome: Outcome::default(),
            events: BinaryHeap::new(),
            events_planned: 0,
            scenario,
            spec,
            rng,
            tracing,
        }
    }

    fn run(mut self) -> Outcome {
        let run = catch_unwind(AssertUnwindSafe(|| {
            self.start_cluster();
            // A fault that is due at the very start strikes before the coordinator's first poll.
            self.plan_faults();
            self.submit();
            self.start_clients();
            while self.outcome.violation.is_none() && !self.is_at_rest() {
                self.step();
                self.check_progress();
            }
        }));
        if let Err(panic) = run {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            self.violate(Check::Assertion, text.unwrap_or("a panic").to_owned());
        }
        self.outcome.job_state = self.store.job_state().map(|job_state| (**job_state).clone());
        self.outcome
    }

    fn step(&mut self) {
        let ScheduledEvent { at, node, task, .. } = self.events.pop().expect("leases are renewed for ever");
        self.now = at;
        self.outcome.steps += 1;
        self.outcome.most_run_sets = self.outcome.most_run_sets.max(self.heap.run_sets_alive());
        match node {
            Some(id) if !self.is_alive(id) => {}
            Some(id) if self.is_frozen(id) => self.node_mut(id).backlog.push(task),
            _ => task(self),
        }
    }

    /// Plans something that happens outside every node.
    pub(crate) fn after(&mut self, delay: Duration, task: impl FnOnce(&mut World) + 'static) {
        self.plan(None, delay, Box::new(task));
    }

    /// Plans something that `node` does.
    pub(crate) fn on(&mut self, node: NodeId, delay: Duration, task: impl FnOnce(&mut World) + 'static) {
        self.plan(Some(node), delay, Box::new(task));
    }

    pub(crate) fn plan(&mut self, node: Option<NodeId>, delay: Duration, task: Callback) {
        self.events_planned += 1;
        self.events.push(ScheduledEvent { at: self.now + delay, number: self.events_planned, node, task });
    }

    /// Whether one of the scenario's hazards strikes now.
    pub(crate) fn hazard(&mut self, percent: u32) -> bool {
        self.now < self.scenario.hazards.until && self.rng.percent(percent)
    }

    pub(crate) fn mark(&mut self, mark: Mark) {
        *self.outcome.marks.entry(mark).or_default() += 1;
    }
}

/// The earliest event is the greatest, so that the heap gives it first.
impl Ord for ScheduledEvent {
    fn cmp(&self, other: &ScheduledEvent) -> Ordering {
        (other.at, other.number).cmp(&(self.at, self.number))
    }
}

impl PartialOrd for ScheduledEvent {
    fn partial_cmp(&self, other: &ScheduledEvent) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ScheduledEvent {
    fn eq(&self, other: &ScheduledEvent) -> bool {
        self.number == other.number
    }
}

impl Eq for ScheduledEvent {}
