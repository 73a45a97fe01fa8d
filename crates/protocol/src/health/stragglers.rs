//! Which nodes respond and yet hold a job up, so that its tasks there should be moved.
//!
//! These rules only read. Each compares a node with the others in the same job, and multiplies its timeout by the
//! node's allowance for being busy. Slow mapping moves nothing: see `Peers::lags`, and the coordinator's `speculation`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{NodeId, Partition};

use super::Reason;
use super::peers::Peers;
use crate::{JobSpec, JobState, ReduceTask, Report, StageProgress, StageReport, Stall, Time};

/// About how fast a partition is rebuilt, on nodes that get the processor time that they ask for.
const REBUILT_BYTES_PER_S: f64 = 100e6;

/// In a wide job a rebuild waits for the slowest of all the holders, and each sends its uncommitted slices again. So it
/// takes this many times as long, up to this. `journal/501-heavy-jobs-on-hundreds-of-nodes.md` has the measurements.
const WIDE_REBUILD_FACTOR: u32 = 10;
const WIDE_REBUILD_MAX: Duration = Duration::from_secs(12);

/// Stage inputs that differ by less than this take about as long.
const NEGLIGIBLE_BYTES: u64 = 1 << 20;

/// The evidence by which nodes are judged at one moment.
pub(crate) struct StragglerRules<'a> {
    pub(crate) now: Time,
    pub(crate) spec: &'a JobSpec,
    pub(crate) state: &'a JobState,
    pub(crate) peers: &'a Peers,
    /// If partial results are awaited: since when, and those that have come.
    pub(crate) gathering: Option<(Time, &'a PartialResults)>,
    /// When a reduce task was last moved, or seen to be rebuilding.
    pub(crate) last_rebuilding: Time,
    /// How far past its period the next answer is.
    pub(crate) lateness: Duration,
}

/// Each partition's partial result, with the time at which it arrived.
pub(crate) type PartialResults = BTreeMap<Partition, (Time, Bytes)>;

impl StragglerRules<'_> {
    /// The nodes that some rule blames, and whose reducers are worth the cost of moving.
    pub(crate) fn stragglers(&self) -> BTreeMap<NodeId, Reason> {
        let mut stragglers = self.blocking_the_shuffle();
        stragglers.extend(self.across_broken_links().map(|node| (node, Reason::Unreachable)));
        stragglers.extend(self.slow_at_stages().map(|node| (node, Reason::SlowStage)));
        // With stages, every reducer waits for the slowest, so late partial results single nobody out.
        if !self.spec.runs_stages_at(&self.state.commit) {
            stragglers.extend(self.slow_at_partial_results().into_iter().map(|node| (node, Reason::SlowReduce)));
        }
        // This comes last, since starvation explains any of the others.
        stragglers.extend(self.starved().map(|node| (node, Reason::Starved)));
        stragglers.retain(|&node, _| self.is_worth_relieving(node));
        stragglers
    }

    /// Whether a late answer waits for the coordinator's own node. Every step of an answer passes through that, so moving
    /// only its tasks would not be enough.
    pub(crate) fn coordinator_is_starved(&self) -> bool {
        let (me, health) = (self.peers.me(), self.peers.health());
        health.is_starved(me) && self.lateness > health.timeouts().for_starved_node(0) && self.is_worth_relieving(me)
    }

    /// For each node that reports being stuck on some reducers: either those reducers' nodes, or the node itself.
    fn blocking_the_shuffle(&self) -> BTreeMap<NodeId, Reason> {
        let StragglerRules { now, spec, state, peers, .. } = *self;
        let reducer_nodes: BTreeSet<NodeId> = state.reduce_tasks.iter().map(|task| task.node).collect();
        let pullers = reducer_nodes.iter().copied().filter(|_| !spec.stage_graph.is_empty());
        let mut blamed = BTreeMap::new();
        for sender in state.map_tasks.iter().map(|task| task.node).chain(pullers) {
            let Some(report) = peers.report(sender).filter(|it| !it.stuck_on.is_empty()) else { continue };
            let accused: BTreeMap<NodeId, Reason> = report.stuck_on.iter().filter_map(|it| self.charge(it)).collect();
            // A sender that cannot reach most reducers is itself the one that is cut off.
            let is_cut_off = 2 * accused.len() > reducer_nodes.len().max(2);
            // Where just one link is down, it is far cheaper to give up the end that only maps.
            let is_link_down = |&node: &NodeId| peers.is_unreached_only_by(now, node, sender);
            if is_cut_off || !reducer_nodes.contains(&sender) && accused.keys().any(is_link_down) {
                blamed.insert(sender, Reason::CutOff);
            } else {
                blamed.extend(accused);
            }
        }
        blamed
    }

    /// One of each two nodes that the coordinator hears, and that find each other dead: the one that has lost more links.
    fn across_broken_links(&self) -> impl Iterator<Item = NodeId> {
        let StragglerRules { now, state, peers, .. } = *self;
        let is_heard_reducer =
            move |node| !peers.is_overdue(now, node) && state.reduce_tasks.iter().any(|task| task.node == node);
        let blame = move |node: NodeId, report: &Report| (report.unheard.len(), node != peers.me(), node);
        let is_to_blame = move |&(node, report): &(NodeId, &Report)| {
            report.unheard.iter().any(|&other| {
                let agrees = |it: &Report| it.unheard.contains(&node) && blame(other, it) < blame(node, report);
                peers.report(other).is_some_and(agrees) && is_heard_reducer(node) && is_heard_reducer(other)
            })
        };
        peers.reports().filter(is_to_blame).map(|(node, _)| node)
    }

    /// The node that a stall counts against, unless load explains it. A queue makes a reducer slow, but only lateness
    /// makes calls to it fail.
    fn charge(&self, stall: &Stall) -> Option<(NodeId, Reason)> {
        let (node, health) = (stall.reduce_task.node, self.peers.health());
        let (timeouts_allowed, reason) = match stall.is_failing {
            true => (health.stretch(node), Reason::Unreachable),
            false => (health.allowance(node), Reason::SlowShuffle),
        };
        (self.state.has_reduce_task(stall.reduce_task) && stall.timeouts >= timeouts_allowed).then_some((node, reason))
    }

    /// The nodes whose partial results are taking far longer than the median did. Time spent rebuilding does not count.
    fn slow_at_partial_results(&self) -> Vec<NodeId> {
        let Some((since, partial_results)) = self.gathering else { return Vec::new() };
        let health = self.peers.health();
        // No timeout is shorter than this, so the sort below is seldom needed.
        if self.now - since <= health.timeouts().straggler {
            return Vec::new();
        }
        let mut times: Vec<Duration> = partial_results.values().map(|(at, _)| *at - since).collect();
        times.sort_unstable();
        let Some(&median) = times.get(self.state.reduce_tasks.len() / 2) else { return Vec::new() };
        let waited = self.now - self.last_rebuilding.max(since);
        let is_slow = |task: &&ReduceTask| {
            !partial_results.contains_key(&task.partition)
                && waited
                    > health.timeouts().for_straggler(median, task.backoff_exponent()) * health.allowance(task.node)
        };
        self.state.reduce_tasks.iter().filter(is_slow).map(|task| task.node).collect()
    }

    /// The reducers' nodes that the detector has found starved, once an answer is late.
    ///
    /// The other rules compare a reducer with the majority, and a job with one or two reducers has none. Nor can time
    /// alone tell a slow node from a large partition or a long queue. A node's slowdown has none of these problems.
    fn starved(&self) -> impl Iterator<Item = NodeId> {
        let health = self.peers.health();
        let is_held_up = |task: &&ReduceTask| {
            health.is_starved(task.node) && self.lateness > health.timeouts().for_starved_node(task.slow_moves)
        };
        self.state.reduce_tasks.iter().filter(is_held_up).map(|task| task.node)
    }

    /// The nodes at which every running stage is overdue. One overdue run is not enough, since a run that is rightly
    /// long may be keeping it from a thread.
    fn slow_at_stages(&self) -> impl Iterator<Item = NodeId> {
        let is_slow = |report: &Report| {
            let runs = report.current_stage_runs(self.state);
            let mut running = runs.filter(|run| matches!(run.progress, StageProgress::Stalled(_))).peekable();
            running.peek().is_some() && running.all(|run| self.is_overdue(run))
        };
        self.peers.reports().filter(move |(_, report)| is_slow(report)).map(|(node, _)| node)
    }

    fn is_overdue(&self, report: &StageReport) -> bool {
        let StageProgress::Stalled(stalled) = report.progress else { return false };
        let (task, health) = (report.run.reduce_task, self.peers.health());
        let is_past = |median| {
            stalled > health.timeouts().for_stage(median, task.backoff_exponent()) * health.allowance(task.node)
        };
        // The first test only saves computing the median.
        is_past(Duration::ZERO) && self.median_stage_time(report).is_some_and(is_past)
    }

    /// The time within which most reducers finished a comparable run, if most have. Stages are often skewed by design,
    /// so only runs of the same stage with at least half as much input are comparable.
    fn median_stage_time(&self, report: &StageReport) -> Option<Duration> {
        let is_comparable = |other: &&StageReport| {
            other.run.stage_output == report.run.stage_output
                && 2 * other.input_bytes + NEGLIGIBLE_BYTES >= report.input_bytes
        };
        let took = |other: &StageReport| match other.progress {
            StageProgress::Took(time) => Some(time),
            StageProgress::Stalled(_) | StageProgress::NoAnswer => None,
        };
        let runs = self.peers.reports().flat_map(|(_, report)| report.current_stage_runs(self.state));
        let mut times: Vec<Duration> = runs.filter(is_comparable).filter_map(took).collect();
        times.sort_unstable();
        times.get(self.state.reduce_tasks.len() / 2).copied()
    }

    /// Large state makes any node stall now and then, and rebuilding it would stall the others until they looked slow
    /// too. So a reachable node keeps its reducers until it has cost as much time as moving them would (ski rental).
    fn is_worth_relieving(&self, node: NodeId) -> bool {
        let slowdown = self.peers.health().median_slowdown();
        let bytes = self.peers.report(node).map_or(0, |report| report.state_bytes);
        let rebuild_time = Duration::from_secs_f64(bytes as f64 / REBUILT_BYTES_PER_S).saturating_mul(slowdown);
        let if_wide = rebuild_time.saturating_mul(WIDE_REBUILD_FACTOR).min(WIDE_REBUILD_MAX);
        let rebuild_time = if self.peers.is_wide() { rebuild_time.max(if_wide) } else { rebuild_time };
        let shows_broken_link = |(sender, report): (NodeId, &Report)| {
            report.unreached.iter().any(|task| sender == node || task.node == node)
        };
        self.lateness >= rebuild_time || self.peers.reports().any(shows_broken_link)
    }
}
