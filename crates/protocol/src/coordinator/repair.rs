//! Keeping every partition and every uncommitted chunk with a node that can be trusted.
//!
//! Starting a job and mending one are the same act: compare the job state with what should be, and fill the gaps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::{Failure, Label, NodeId};

use super::dealing::{affinity, deal_by_affinity, deal_first, deal_to_sequencers};
use super::{Answer, Coordinator};
use crate::spec::{HEARTBEAT, SILENCE, patience};
use crate::{Ending, MapPurpose, MapTask, ReduceTask, Report, Task, TaskFailure, Time};

/// A job fails after this many transient failures with no answer between them. A continuous one outlives them.
const TASK_FAILURES_MAX: u32 = 8;

/// Failures this close together count as one, as when a store's hiccup strikes every node.
const TASK_FAILURE_SPACING: Duration = Duration::from_secs(1);

/// If this many coordinators in a row could not reach a majority, nobody can, and the job goes on with whoever is left.
const HANDOVERS_MAX: usize = 2;

/// About how fast a partition is rebuilt, on nodes that get their processors.
const REBUILT_BYTES_PER_S: f64 = 100e6;

impl Coordinator {
    /// Takes back the tasks that workers have given up, or fails the job if trying again is no use.
    pub(super) fn heed_task_failures(&mut self, now: Time) {
        let reported = self
            .peers
            .reports()
            .flat_map(|(node, report)| report.task_failures.iter().map(move |it| (node, it.clone())));
        for (node, TaskFailure { task, failure }) in reported.collect::<Vec<_>>() {
            let current = match task {
                Task::MapTask(id) => self.job_state.map_tasks.iter().any(|map_task| map_task.id == id),
                Task::ReduceTask(reduce_task) => self.job_state.has_reduce_task(reduce_task),
            };
            if !current {
                continue;
            }
            if self.last_task_failure.is_none_or(|last| now - last >= TASK_FAILURE_SPACING) {
                self.last_task_failure = Some(now);
                self.job_state.task_failures += 1;
            }
            match failure {
                Failure::Permanent(why) => return self.end_with(Ending::Failed(why)),
                Failure::Transient(why)
                    if self.job_state.task_failures >= TASK_FAILURES_MAX
                        && self.job_state.window_progress.is_none() =>
                {
                    return self.end_with(Ending::Failed(format!("gave up after {TASK_FAILURES_MAX} tries: {why}")));
                }
                Failure::Transient(_) => self.peers.exclude(now, node),
            }
            match task {
                Task::MapTask(id) => self.withdraw(|map_task| map_task.id == id),
                Task::ReduceTask(reduce_task) => {
                    self.rehome(now, &self.peers.trusted(now), &BTreeSet::new(), |other| *other == reduce_task)
                }
            }
        }
    }

    pub(super) fn repair(&mut self, now: Time) {
        // A coordinator that hears from few is more likely cut off itself. It should not tear down the others' work.
        if self.job_state.resigned.len() < HANDOVERS_MAX
            && self.peers.silent_majority(now, SILENCE - HEARTBEAT).is_some()
        {
            return self.hand_over_if_isolated(now);
        }
        if self.hand_over_if_leaving(now) {
            return;
        }
        self.peers.give_up_on_the_unreached(now);
        let obstacles = self.obstacles(now);
        for &node in &obstacles {
            self.peers.exclude(now, node);
        }
        let trusted = self.peers.trusted(now);
        let distrusted = |node: NodeId| trusted.binary_search(&node).is_err();
        if self.job_state.reduce_tasks.is_empty() {
            self.place_reduce_tasks(&trusted);
        }
        self.rehome(now, &trusted, &obstacles, |reduce_task| distrusted(reduce_task.node));
        self.withdraw(|map_task| distrusted(map_task.node));
        self.make_room_for_newcomers(now, &trusted);
        self.spread_reduce_tasks(now, &trusted);
        self.deal_orphans(&trusted);
        self.recompute(now, &trusted);
        self.race_stragglers(now, &trusted);
    }

    /// If the others are in fact dead, and their leases have yet to lapse, the job comes to a successor a moment later.
    fn hand_over_if_isolated(&mut self, now: Time) {
        let silent = self.peers.silent_majority(now, SILENCE).unwrap_or_default();
        if let Some(successor) = silent.into_iter().max_by_key(|&node| affinity(self.job_state.revision, node)) {
            self.job_state.coordinator = successor;
            self.job_state.resigned.push(self.me);
            self.changed = true;
        }
    }

    /// Nodes that are heard from, and yet hold the job up.
    fn obstacles(&self, now: Time) -> BTreeSet<NodeId> {
        let reduce_task_nodes: BTreeSet<NodeId> =
            self.job_state.reduce_tasks.iter().map(|reduce_task| reduce_task.node).collect();
        let mut obstacles = BTreeSet::new();
        let pullers = reduce_task_nodes.iter().copied().filter(|_| !self.spec.stage_graph.is_empty());
        for sender in self.job_state.map_tasks.iter().map(|map_task| map_task.node).chain(pullers) {
            let Some(report) = self.peers.report(sender).filter(|it| !it.stuck_on.is_empty()) else { continue };
            let current = report.stuck_on.iter().filter(|&&reduce_task| self.job_state.has_reduce_task(reduce_task));
            let accused: BTreeSet<NodeId> = current.map(|reduce_task| reduce_task.node).collect();
            // A sender that cannot reach most reducers is itself the one that is cut off. And where just one link is
            // down, it is far cheaper to give up the end that only maps.
            let is_link_down = |&node: &NodeId| self.peers.is_unreached_only_by(now, node, sender);
            if 2 * accused.len() > reduce_task_nodes.len().max(2)
                || !reduce_task_nodes.contains(&sender) && accused.iter().any(is_link_down)
            {
                obstacles.insert(sender);
            } else {
                obstacles.extend(accused);
            }
        }
        obstacles.extend(self.slow_at_stages());
        obstacles.extend(self.starved_reduce_tasks(now).iter().map(|reduce_task| reduce_task.node));
        if !self.spec.runs_stages_at(&self.job_state.commit) {
            obstacles.extend(self.slow_reduce_tasks(now).map(|reduce_task| reduce_task.node));
        }
        if !obstacles.is_empty() {
            let slowdown = self.peers.usual_slowdown(now).unwrap_or(1).max(1);
            obstacles.retain(|&node| self.is_worth_relieving(now, node, slowdown));
        }
        obstacles
    }

    /// Large state makes any node stall now and then, and to rebuild it would stall the others, until they looked slow
    /// too. So a node that can be reached keeps its reducers until it has cost as much time as moving them would.
    fn is_worth_relieving(&self, now: Time, node: NodeId, slowdown: u32) -> bool {
        let bytes = self.peers.report(node).map_or(0, |report| report.state_bytes);
        let is_cut_off = |(sender, report): (NodeId, &Report)| {
            report.unreached.iter().any(|reduce_task| sender == node || reduce_task.node == node)
        };
        self.lateness(now) >= Duration::from_secs_f64(bytes as f64 / REBUILT_BYTES_PER_S).saturating_mul(slowdown)
            || self.peers.reports().any(is_cut_off)
    }

    /// How far past its period the next answer is.
    pub(super) fn lateness(&self, now: Time) -> Duration {
        (now - self.waiting_since).saturating_sub(self.spec.every)
    }

    /// A yield may stand for rows in the shared store, which can be lost there. Its reducer has no way to know, so each
    /// partition gets a new reducer, which yields afresh.
    pub(super) fn reduce_again(&mut self, now: Time) {
        self.rehome(now, &self.peers.trusted(now), &BTreeSet::new(), |_| true);
        self.answer = Answer::Gathering { since: now, partial_results: BTreeMap::new() };
    }

    /// Reducers that are taking far longer to yield than most did, with no rebuild to excuse them.
    fn slow_reduce_tasks(&self, now: Time) -> impl Iterator<Item = &ReduceTask> {
        let gathering = match &self.answer {
            Answer::Gathering { since, partial_results } if now - *since > patience(Duration::ZERO, 0) => {
                let mut took: Vec<Duration> = partial_results.values().map(|(at, _)| *at - *since).collect();
                took.sort_unstable();
                took.get(self.job_state.reduce_tasks.len() / 2)
                    .map(|&usual| (now - self.last_rebuilding.max(*since), usual, partial_results))
            }
            _ => None,
        };
        self.job_state.reduce_tasks.iter().filter(move |reduce_task| {
            gathering.is_some_and(|(waited, usual, partial_results)| {
                !partial_results.contains_key(&reduce_task.partition) && waited > patience(usual, reduce_task.excuses())
            })
        })
    }

    /// Partition 0 is at the coordinator, so a small job's answer crosses no network, and waits for no other node.
    fn place_reduce_tasks(&mut self, trusted: &[NodeId]) {
        let first = trusted.iter().position(|&node| node == self.me).unwrap_or(0);
        let nodes = trusted.iter().cycle().skip(first);
        self.job_state.reduce_tasks =
            (0..self.spec.reducers).zip(nodes).map(|(partition, &node)| ReduceTask::first(partition, node)).collect();
        self.changed = true;
    }

    /// Moves each reducer that `must_move` to the trusted node that has the fewest. Nodes often fail together, so one that
    /// has missed a heartbeat is the last choice.
    pub(super) fn rehome(
        &mut self,
        now: Time,
        trusted: &[NodeId],
        slow: &BTreeSet<NodeId>,
        must_move: impl Fn(&ReduceTask) -> bool,
    ) {
        if !self.job_state.reduce_tasks.iter().any(&must_move) {
            return;
        }
        let mut load: BTreeMap<NodeId, u32> = trusted.iter().map(|&node| (node, 0)).collect();
        for reduce_task in &self.job_state.reduce_tasks {
            load.entry(reduce_task.node).and_modify(|reduce_tasks| *reduce_tasks += 1);
        }
        for reduce_task in self.job_state.reduce_tasks.iter_mut().filter(|reduce_task| must_move(reduce_task)) {
            let lightest = load.iter_mut().min_by_key(|(node, reduce_tasks)| {
                (self.peers.is_overdue(now, **node), **reduce_tasks, **node != self.me)
            });
            let (&node, reduce_tasks) = lightest.expect("some node is always trusted");
            *reduce_tasks += 1;
            *reduce_task = reduce_task.moved_to(node, slow.contains(&reduce_task.node), &self.job_state.commit);
        }
        self.rehomed_in_revision = self.job_state.revision + 1;
        (self.recovering, self.last_rebuilding, self.waiting_since, self.changed) = (true, now, now, true);
    }

    /// Takes map tasks back. What they had mapped and not committed is mapped again, or in a race already has been.
    pub(super) fn withdraw(&mut self, must_go: impl Fn(&MapTask) -> bool) {
        for map_task in self.job_state.map_tasks.extract_if(.., |map_task| must_go(map_task)) {
            // A recompute's chunks are counted by the node that maps them.
            if let (MapPurpose::Advance { .. }, Some(report)) =
                (&map_task.purpose, self.peers.map_task_report(&map_task))
            {
                self.job_state.chunks_discarded += map_task.todo.len().saturating_sub(report.unmapped.into());
            }
            self.changed = true;
        }
    }

    /// Gives out the chunks that are neither committed nor in a map task, other than a straggler's.
    fn deal_orphans(&mut self, trusted: &[NodeId]) {
        // These map tasks overlap neither the cut nor each other, so counting tells whether anything is left out.
        if self.unraced().map(|map_task| map_task.todo.len()).sum::<u64>() == self.uncommitted_chunks() {
            return;
        }
        let given: Label = self.unraced().flat_map(|map_task| map_task.todo.spans()).copied().collect();
        let orphans = self.end.label().minus(&self.job_state.commit.cut.label()).minus(&given);
        let hands = match (&self.spec.continuous, self.job_state.next_map_task) {
            (Some(continuous), _) => deal_to_sequencers(&orphans, self.spec.scan.maps(), trusted, continuous.stream),
            (None, 0) => deal_first(&orphans, self.spec.scan.maps(), trusted),
            (None, _) => deal_by_affinity(&orphans, trusted),
        };
        self.give_out(hands, 0);
    }

    pub(super) fn give_out(&mut self, hands: Vec<(NodeId, Label)>, attempt: u32) {
        let purpose = MapPurpose::Advance { attempt, speculated: false };
        for (node, hand) in hands {
            if self.spec.blocking {
                hand.spans()
                    .iter()
                    .for_each(|&map| self.job_state.add_map_task(node, vec![map].into(), purpose.clone()));
            } else {
                self.job_state.add_map_task(node, hand, purpose.clone());
            }
            self.changed = true;
        }
    }
}
