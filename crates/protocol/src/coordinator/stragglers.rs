//! Which nodes send heartbeats and yet hold the job up, so that their tasks should be moved.
//!
//! These rules only read. A wrong verdict costs a rebuild, and never a wrong answer. Slow mapping is not judged here:
//! see `speculation`.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::NodeId;

use super::answer::AnswerState;
use super::peers::Peers;
use super::recovery::Recovery;
use crate::spec::{stage_timeout, straggler_timeout};
use crate::{JobSpec, JobState, ReduceTask, Report, StageProgress, StageReport, Time};

/// About how fast a partition is rebuilt, on nodes that get the processor time that they ask for.
const REBUILT_BYTES_PER_S: f64 = 100e6;

/// A node is starved of processor time if its slowdown is at least this,
const STARVED_SLOWDOWN_MIN: u32 = 6;
/// and at least this many times the median.
const STARVED_TIMES_THE_MEDIAN: u32 = 4;

/// A starved node keeps its reducers until an answer is this late. A partition that spills much could slow any node, so
/// each move for slowness makes this four times as long.
const STARVED_LATENESS: Duration = Duration::from_secs(1);

/// Stage inputs that differ by less than this take about as long.
const NEGLIGIBLE_BYTES: u64 = 1 << 20;

/// The evidence by which nodes are judged at one moment.
pub(super) struct StragglerRules<'a> {
    pub(super) now: Time,
    pub(super) spec: &'a JobSpec,
    pub(super) state: &'a JobState,
    pub(super) peers: &'a Peers,
    pub(super) answer: &'a AnswerState,
    pub(super) recovery: &'a Recovery,
}

impl StragglerRules<'_> {
    /// The nodes that some rule blames, and whose reducers are worth the cost of moving.
    pub(super) fn stragglers(&self) -> BTreeSet<NodeId> {
        let mut stragglers = self.blocking_the_shuffle();
        stragglers.extend(self.slow_at_stages());
        stragglers.extend(self.starved());
        // With stages, every reducer waits for the slowest, so late partial results single nobody out.
        if !self.spec.runs_stages_at(&self.state.commit) {
            stragglers.extend(self.slow_at_partial_results());
        }
        if !stragglers.is_empty() {
            let slowdown = self.peers.median_slowdown(self.now).unwrap_or(1).max(1);
            stragglers.retain(|&node| self.is_worth_relieving(node, slowdown));
        }
        stragglers
    }

    /// For each node that reports being stuck on some reducers: either those reducers' nodes, or the node itself.
    fn blocking_the_shuffle(&self) -> BTreeSet<NodeId> {
        let StragglerRules { now, spec, state, peers, .. } = *self;
        let reducer_nodes: BTreeSet<NodeId> = state.reduce_tasks.iter().map(|task| task.node).collect();
        let pullers = reducer_nodes.iter().copied().filter(|_| !spec.stage_graph.is_empty());
        let mut blamed = BTreeSet::new();
        for sender in state.map_tasks.iter().map(|task| task.node).chain(pullers) {
            let Some(report) = peers.report(sender).filter(|it| !it.stuck_on.is_empty()) else { continue };
            let current = report.stuck_on.iter().filter(|&&task| state.has_reduce_task(task));
            let accused: BTreeSet<NodeId> = current.map(|task| task.node).collect();
            // A sender that cannot reach most reducers is itself the one that is cut off.
            let is_cut_off = 2 * accused.len() > reducer_nodes.len().max(2);
            // Where just one link is down, it is far cheaper to give up the end that only maps.
            let is_link_down = |&node: &NodeId| peers.is_unreached_only_by(now, node, sender);
            if is_cut_off || !reducer_nodes.contains(&sender) && accused.iter().any(is_link_down) {
                blamed.insert(sender);
            } else {
                blamed.extend(accused);
            }
        }
        blamed
    }

    /// The nodes whose partial results are taking far longer than the median did. Time spent rebuilding does not count.
    fn slow_at_partial_results(&self) -> Vec<NodeId> {
        let AnswerState::Gathering { since, partial_results } = self.answer else { return Vec::new() };
        // No timeout is shorter than this, so the sort below is seldom needed.
        if self.now - *since <= straggler_timeout(Duration::ZERO, 0) {
            return Vec::new();
        }
        let mut times: Vec<Duration> = partial_results.values().map(|(at, _)| *at - *since).collect();
        times.sort_unstable();
        let Some(&median) = times.get(self.state.reduce_tasks.len() / 2) else { return Vec::new() };
        let waited = self.now - self.recovery.last_rebuilding().max(*since);
        let is_slow = |task: &&ReduceTask| {
            !partial_results.contains_key(&task.partition)
                && waited > straggler_timeout(median, task.backoff_exponent())
        };
        self.state.reduce_tasks.iter().filter(is_slow).map(|task| task.node).collect()
    }

    /// The reducers' nodes that get far less processor time than they ask for.
    ///
    /// The other rules compare a reducer with the majority, and a job with one or two reducers has none. Nor can time
    /// alone tell a slow node from a large partition. A node's [slowdown](Report::slowdown) has neither problem.
    fn starved(&self) -> Vec<NodeId> {
        let slowdown = |node: NodeId| self.peers.report(node).map_or(0, |report| report.slowdown);
        let is_late = |task: &&ReduceTask| self.lateness() > STARVED_LATENESS * 4u32.pow(task.slow_moves.min(6));
        let late = self.state.reduce_tasks.iter().filter(is_late).map(|task| task.node);
        let mut starved: Vec<NodeId> = late.filter(|&node| slowdown(node) >= STARVED_SLOWDOWN_MIN).collect();
        if !starved.is_empty() {
            let median = self.peers.median_slowdown(self.now);
            starved.retain(|&node| median.is_some_and(|median| slowdown(node) / STARVED_TIMES_THE_MEDIAN >= median));
        }
        starved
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
        let is_past = |median| stalled > stage_timeout(median, report.run.reduce_task.backoff_exponent());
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
    fn is_worth_relieving(&self, node: NodeId, slowdown: u32) -> bool {
        let bytes = self.peers.report(node).map_or(0, |report| report.state_bytes);
        let rebuild_time = Duration::from_secs_f64(bytes as f64 / REBUILT_BYTES_PER_S).saturating_mul(slowdown);
        let shows_broken_link = |(sender, report): (NodeId, &Report)| {
            report.unreached.iter().any(|task| sender == node || task.node == node)
        };
        self.lateness() >= rebuild_time || self.peers.reports().any(shows_broken_link)
    }

    fn lateness(&self) -> Duration {
        self.recovery.lateness(self.now, self.spec.every)
    }
}
