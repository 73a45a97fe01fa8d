//! Mapping committed chunks again, for rebuilding reducers that could find them nowhere else.
//!
//! A recompute is a single parcel, so a reducer takes all of it or none. It stays in the job state for as long as some
//! reducer lacks all of it. A chunk that several reducers lack, as when they died together, is mapped once for all.
//! A large cluster maps chunks again where they are cached, since its store is busiest after a fault.

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::{Label, NodeId, Span};

use super::lanes::{LanePlacer, Reluctance};
use super::placement::{assign_evenly, assign_where_cached, whole_maps};
use super::recovery::Recovery;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::{JobSpec, MapPurpose, MapTask, MapTaskId, Reason, ReduceTask, Remedy, Time, is_large_cluster};

/// Further recomputes wait while those in the job state have this many [entries](stored_entries). Each takes about ten
/// bytes, and etcd refuses a value of over 1.5 MiB.
const STORED_ENTRIES_MAX: usize = 32_768;

/// Gives out recomputes, and remembers which nodes were too slow with one since the last answer.
#[derive(Default)]
pub(super) struct Recomputes {
    stragglers: BTreeSet<NodeId>,
    /// How many times recomputes were taken back. Each time lengthens the timeout, since the cause may be a large
    /// block.
    backoff_exponent: u32,
    /// How many nodes the latest recomputes were divided among.
    divided_among: usize,
    /// Late recomputes that wait for one chunk, and go on while another node runs them speculatively.
    speculated: BTreeSet<MapTaskId>,
}

impl Recomputes {
    /// Makes the job state's recomputes match what the reducers report that they lack.
    pub(super) fn poll(
        &mut self,
        now: Time,
        spec: &JobSpec,
        writer: &mut StateWriter,
        peers: &Peers,
        recovery: &mut Recovery,
        trusted: &[NodeId],
    ) {
        self.withdraw_for_new_nodes(now, writer, peers, trusted);
        self.withdraw_late(now, writer, peers, trusted);
        let state = writer.state();
        let reported = peers.reports().flat_map(|(_, report)| &report.rebuilds);
        let rebuilds: Vec<_> = reported.filter(|rebuild| state.has_reduce_task(rebuild.reduce_task)).collect();
        if !rebuilds.is_empty() {
            recovery.on_rebuilding(now);
        }
        // A reducer that has yet to say what it lacks will lack much the same as the others. A recompute that began
        // without it would be mapped twice.
        let is_anyone_searching =
            rebuilds.iter().any(|rebuild| rebuild.lacking.is_none()) || recovery.awaits_a_new_reducer(state, peers);
        // A report may be older than the base, whose chunks the log may no longer have.
        let base = state.commit.window_close.as_ref().map(|close| close.base.cut.label()).unwrap_or_default();
        let mut lacking: BTreeMap<ReduceTask, Label> = rebuilds
            .iter()
            .filter_map(|rebuild| Some((rebuild.reduce_task, rebuild.lacking.as_ref()?.minus(&base))))
            .collect();

        withdraw_unwanted(writer, peers, &self.speculated, &mut lacking);
        if is_anyone_searching {
            return;
        }
        while stored_entries(&writer.state().map_tasks) < STORED_ENTRIES_MAX
            && let Some((chunks, targets)) = take_shared(&mut lacking)
        {
            let candidates = least_loaded_first(self.candidates(trusted), &writer.state().map_tasks);
            self.divided_among = candidates.len();
            for (node, todo) in divide(&chunks, spec, peers, &candidates) {
                writer.edit().add_map_task(node, todo, MapPurpose::Recompute(targets.clone()));
            }
        }
    }

    /// The nodes to give a recompute to. There is always at least one.
    fn candidates(&self, trusted: &[NodeId]) -> Vec<NodeId> {
        let others: Vec<NodeId> = trusted.iter().copied().filter(|node| !self.stragglers.contains(node)).collect();
        if others.is_empty() { trusted.to_vec() } else { others }
    }

    /// When twice as many nodes could share the recomputes, as after a restart of most, long parts that are less than half
    /// mapped are divided again. This blames no node, and so needs no evidence that one is slow rather than busy.
    fn withdraw_for_new_nodes(&mut self, now: Time, writer: &mut StateWriter, peers: &Peers, trusted: &[NodeId]) {
        // A part that has been late before may hold a very large block, which must not start again and again.
        let is_first_division = self.divided_among > 0 && self.backoff_exponent == 0;
        if !is_first_division || self.candidates(trusted).len() < 2 * self.divided_among {
            return;
        }
        let Some(per_chunk) = peers.median_chunk_time(now) else { return };
        let has_barely_begun = |task: &MapTask| {
            let unmapped = peers.map_task_report(task).map_or(task.todo.len(), |report| report.unmapped.into());
            let is_long = per_chunk * unmapped as u32 > peers.health().timeouts().straggler;
            task.is_recompute() && is_long && unmapped > task.todo.len().div_ceil(2)
        };
        let tasks = writer.state().map_tasks.iter();
        let survivors = BTreeSet::from_iter(tasks.filter(|task| has_barely_begun(task)).map(|task| task.node));
        if survivors.is_empty() {
            return;
        }
        writer.edit().map_tasks.retain(|task| !has_barely_begun(task));
        // The survivors were given every job's reducers, so they are left out.
        if self.stragglers.is_empty() {
            self.stragglers = survivors;
        }
    }

    /// Every answer waits for the slowest part of a recompute, so a late part is withdrawn, to be spread over the other
    /// nodes. A part of one chunk is run speculatively instead: it may be a very large block, which would never be
    /// finished if it were taken from node after node.
    fn withdraw_late(&mut self, now: Time, writer: &mut StateWriter, peers: &Peers, trusted: &[NodeId]) {
        let is_awaited = |task: &&MapTask| task.is_recompute() && !self.speculated.contains(&task.id);
        let recomputes = || writer.state().map_tasks.iter().filter(is_awaited);
        let chunks: u64 = recomputes().map(|task| task.todo.len()).sum();
        if chunks == 0 {
            return;
        }
        let Some(per_chunk) = peers.median_chunk_time(now) else { return };
        let candidates = self.candidates(trusted);
        let afresh = per_chunk * chunks.div_ceil(candidates.len() as u64) as u32;
        let is_late = |task: &&MapTask| {
            let unmapped = peers.map_task_report(task).map_or(0, |report| report.unmapped);
            unmapped > 0 && peers.lags(now, task.node, unmapped, afresh, per_chunk, self.backoff_exponent)
        };
        let late: BTreeSet<NodeId> = recomputes().filter(is_late).map(|task| task.node).collect();
        // With no other node to give it to, a part would only start again where it is.
        if late.is_empty() || trusted.iter().all(|node| late.contains(node)) {
            return;
        }
        let (single, divisible): (Vec<_>, Vec<_>) =
            recomputes().filter(|task| late.contains(&task.node)).partition(|task| task.todo.len() == 1);
        // So may the last chunk of a part that is late for a second time. One other node then races the whole part.
        let rival = candidates.iter().copied().find(|node| !late.contains(node)).filter(|_| self.backoff_exponent > 0);
        let is_raced =
            |task: &&MapTask| rival.is_some() && peers.map_task_report(task).is_some_and(|it| it.unmapped == 1);
        let (raced, divisible): (Vec<_>, Vec<_>) = divisible.into_iter().partition(is_raced);
        let raced = Vec::from_iter(raced.into_iter().cloned().zip(rival.into_iter().cycle()));
        let [single, divisible] =
            [single, divisible].map(|tasks| BTreeSet::from_iter(tasks.iter().map(|task| task.id)));
        writer.edit().map_tasks.retain(|task| !divisible.contains(&task.id));
        self.speculated.extend(single);
        for (MapTask { id, todo, purpose, .. }, rival) in raced {
            self.speculated.insert(id);
            writer.edit().add_map_task(rival, todo, purpose);
        }
        // A node that is late only because more nodes could now share its part is not to blame.
        if candidates.len() <= self.divided_among || divisible.is_empty() {
            late.iter().for_each(|&node| writer.record_verdict(node, Reason::SlowMapping, Remedy::MapsMoved));
            if trusted.iter().all(|node| self.stragglers.contains(node) || late.contains(node)) {
                self.stragglers.clear();
            }
            self.stragglers.extend(late);
            self.backoff_exponent += 1;
        }
    }
}

/// On a large cluster, gives `chunks` to nodes that cache them. The rest go evenly to the first `candidates`.
fn divide(chunks: &Label, spec: &JobSpec, peers: &Peers, candidates: &[NodeId]) -> Vec<(NodeId, Label)> {
    let roster = peers.roster();
    if !is_large_cluster(roster.len()) || spec.continuous.is_some() {
        return assign_evenly(chunks, candidates);
    }
    let sorted = Vec::from_iter(BTreeSet::from_iter(candidates.iter().copied()));
    let reluctance = |node, _| if peers.is_busy(node) { Reluctance::Busy } else { Reluctance::None };
    let mut by_node = BTreeMap::<NodeId, Vec<Span>>::new();
    for (node, lane) in LanePlacer::new(peers.me(), &roster, &sorted).place_all(&spec.scan, chunks.spans(), reluctance)
    {
        by_node.entry(node).or_default().push(lane);
    }
    let of_table = chunks.intersection(&whole_maps(spec.scan.own_maps()));
    let cached = assign_where_cached(&of_table, &spec.scan, &sorted);
    let rest = of_table.minus(&cached.iter().flat_map(|(_, part)| part.spans()).copied().collect());
    let of_table = cached.into_iter().chain(assign_evenly(&rest, candidates));
    by_node.into_iter().map(|(node, lanes)| (node, lanes.into())).chain(of_table).collect()
}

/// Reducers that lack different chunks need many small recomputes, which must not all begin with the same node.
fn least_loaded_first(mut nodes: Vec<NodeId>, map_tasks: &[MapTask]) -> Vec<NodeId> {
    let mut loads = BTreeMap::<NodeId, u64>::new();
    for task in map_tasks.iter().filter(|task| task.is_recompute()) {
        *loads.entry(task.node).or_default() += task.todo.len();
    }
    nodes.sort_by_cached_key(|node| loads.get(node));
    nodes
}

/// How many spans, targets and other fields the recomputes among `map_tasks` are stored as.
fn stored_entries(map_tasks: &[MapTask]) -> usize {
    let entries = |parts: &[MapTask]| match &parts[0].purpose {
        MapPurpose::Recompute(targets) => {
            targets.len() + parts.iter().map(|it| 2 + it.todo.spans().len()).sum::<usize>()
        }
        MapPurpose::Advance { .. } => 0,
    };
    map_tasks.chunk_by(|one, next| one.purpose == next.purpose).map(entries).sum()
}

/// Withdraws the recomputes that no reducer can use, and takes the chunks of the others out of `lacking`, unless they
/// are `speculated`.
fn withdraw_unwanted(
    writer: &mut StateWriter,
    peers: &Peers,
    speculated: &BTreeSet<MapTaskId>,
    lacking: &mut BTreeMap<ReduceTask, Label>,
) {
    let state = writer.edit_deferred();
    let unwanted = state.map_tasks.extract_if(.., |task| {
        let MapPurpose::Recompute(targets) = &task.purpose else { return false };
        let mut is_wanted = false;
        for target in targets.iter().filter(|&target| state.reduce_tasks[target.partition as usize] == *target) {
            match lacking.get_mut(target) {
                Some(lacks) if lacks.covers(&task.todo) => {
                    if !speculated.contains(&task.id) {
                        *lacks = lacks.minus(&task.todo);
                    }
                    is_wanted = true;
                }
                // After a takeover, a reducer that has yet to report may still be waiting for it.
                _ => is_wanted |= peers.report(target.node).is_none(),
            }
        }
        !is_wanted
    });
    if unwanted.count() > 0 {
        writer.mark_dirty();
    }
}

/// Picks, greedily, chunks that many reducers lack in common. Removes them from `lacking`, and returns them with those
/// reducers.
fn take_shared(lacking: &mut BTreeMap<ReduceTask, Label>) -> Option<(Label, Vec<ReduceTask>)> {
    let mut shared = lacking.values().find(|lacks| !lacks.is_empty())?.clone();
    for lacks in lacking.values() {
        let narrower = shared.intersection(lacks);
        if !narrower.is_empty() {
            shared = narrower;
        }
    }
    let mut targets = Vec::new();
    for (&reduce_task, lacks) in lacking.iter_mut().filter(|(_, lacks)| lacks.covers(&shared)) {
        *lacks = lacks.minus(&shared);
        targets.push(reduce_task);
    }
    Some((shared, targets))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, chunks, node, peers, stored_writer};
    use crate::{RebuildReport, Report};

    #[test]
    fn chunks_that_two_reducers_lack_are_mapped_once_for_both() {
        let mut writer = stored_writer(&batch_spec());
        let mut peers = peers();
        let reducers = writer.state().reduce_tasks.clone();
        for (&reduce_task, lacks) in reducers.iter().zip([0..6, 0..4]) {
            let rebuilds = vec![RebuildReport { reduce_task, lacking: Some(chunks(lacks)) }];
            peers.on_report(at(1), reduce_task.node, Report { rebuilds, ..Report::default() });
        }
        let mut recomputes = Recomputes::default();
        for now in [at(2), at(3)] {
            recomputes.poll(now, &batch_spec(), &mut writer, &peers, &mut Recovery::new(at(0), false), &[node(2)]);
        }
        let tasks =
            Vec::from_iter(writer.state().map_tasks.iter().map(|task| (task.todo.clone(), task.purpose.clone())));
        let for_first = |count: usize| MapPurpose::Recompute(reducers[..count].to_vec());
        assert_eq!(tasks, [(chunks(0..4), for_first(2)), (chunks(4..6), for_first(1))]);
    }
}
