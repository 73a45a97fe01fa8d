//! Giving out map tasks and taking them back.
//!
//! Invariant: the unspeculated map tasks overlap neither the cut nor each other. After [`assign_unassigned`] they hold
//! every chunk that is still to be committed, or while the job's horizon is in its sample, every chunk below that. So
//! failure, draining and joining need no rules of their own: each withdraws some map tasks, and their chunks are
//! assigned again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::{Cut, Label, NodeId, Span};

use super::lanes::{LanePlacer, Reluctance, cell_size};
use super::placement::{assign_again, assign_first, assign_to_sequencers, has_few_reducers, whole_maps};
use super::writer::StateWriter;
use crate::health::peers::{NARROW_NODES_MAX, Peers};
use crate::message::placement;
use crate::{JobSpec, JobState, MapPurpose, MapTask, Offer, Time};

/// Reassigning map tasks for the sake of new nodes must save at least this.
const REASSIGNMENT_GAIN_MIN: Duration = Duration::from_secs(2);

/// The parcels of `task` that could be committed now.
pub(super) fn offers_of<'a>(task: &MapTask, state: &JobState, peers: &'a Peers) -> &'a [Offer] {
    let reported = peers.map_task_report(task).map_or(&[][..], |report| &report.offers);
    // The report may be older than the last commit, or than the last move of a reduce task.
    let fresh = &reported[reported.partition_point(|offer| offer.index < task.committed_parcels)..];
    let is_held = fresh.first().is_some_and(|offer| offer.placement == placement(&state.reduce_tasks));
    // Committing part of a straggler's work would make its speculative runs overlap the cut, and so waste them.
    let is_whole = || fresh.iter().map(|offer| offer.label.len()).sum::<u64>() == task.todo.len();
    if is_held && (!task.is_speculated() || is_whole()) { fresh } else { &[] }
}

/// Takes map tasks back, and counts what they had mapped and not committed as discarded.
pub(super) fn withdraw(writer: &mut StateWriter, peers: &Peers, must_go: impl Fn(&MapTask) -> bool) {
    if !writer.state().map_tasks.iter().any(&must_go) {
        return;
    }
    let state = writer.edit();
    for task in state.map_tasks.extract_if(.., |task| must_go(task)) {
        // A recompute's chunks are counted by the node that maps them.
        if let Some(report) = peers.map_task_report(&task).filter(|_| !task.is_recompute()) {
            state.chunks_discarded += task.todo.len().saturating_sub(report.unmapped.into());
        }
    }
}

/// Withdraws a batch job's map tasks, if sharing them with nodes that have joined would save more than it wastes.
///
/// This is no use to a continuous job, whose maps go to their sequencers whoever has joined.
pub(super) fn withdraw_for_new_nodes(
    now: Time,
    spec: &JobSpec,
    writer: &mut StateWriter,
    peers: &Peers,
    trusted: &[NodeId],
) {
    let state = writer.state();
    let busy: BTreeSet<NodeId> = state.map_tasks.iter().map(|task| task.node).collect();
    let is_new = |node: NodeId| peers.report(node).is_none_or(|report| report.chunks_mapped == 0);
    if !trusted.iter().any(|&node| !busy.contains(&node) && is_new(node)) {
        return;
    }
    let Some(per_chunk) = peers.median_chunk_time(now) else { return };
    let unmapped = |task: &MapTask| peers.map_task_report(task).map_or(0, |report| u64::from(report.unmapped));
    // A blocking job commits only whole maps, so those that are begun stay where they are. So do a sample's, which would
    // only go back to the nodes that hold them.
    let is_movable =
        |task: &&MapTask| !spec.is_in_sample(&task.todo) && (!spec.blocking || unmapped(task) == task.todo.len());
    let movable: Vec<&MapTask> = state.unspeculated().filter(is_movable).collect();
    // With fewer maps than nodes, some node would still be idle afterward, and this would repeat for ever.
    if movable.iter().map(|task| task.todo.spans().len()).sum::<usize>() < trusted.len() {
        return;
    }
    let time = |chunks: u64, nodes: usize| per_chunk.mul_f64(chunks as f64 / nodes as f64);
    let as_it_is = time(movable.iter().map(|task| unmapped(task)).sum(), busy.len());
    let afresh = time(movable.iter().map(|task| task.todo.len()).sum(), trusted.len());
    if as_it_is > afresh + REASSIGNMENT_GAIN_MIN {
        let ids: BTreeSet<_> = movable.iter().map(|task| task.id).collect();
        withdraw(writer, peers, |task| ids.contains(&task.id));
    }
}

/// Gives out the chunks before `end` that are neither committed nor in an unspeculated map task. Those that lie past a
/// horizon in the sample go only to nodes that are in the job already, and only if it `maps_ahead`. A scan that `is_brief` gives
/// a node one task for its lanes and its blocks, so that it sends once.
pub(super) fn assign_unassigned(
    spec: &JobSpec,
    end: &Cut,
    writer: &mut StateWriter,
    peers: &Peers,
    trusted: &[NodeId],
    maps_ahead: bool,
    is_brief: bool,
) {
    let state = writer.state();
    // By the invariant, counting is enough to tell whether anything is left out.
    if state.unspeculated().map(|task| task.todo.len()).sum::<u64>() == state.chunks_before(end) {
        return;
    }
    let assigned: Label = state.unspeculated().flat_map(|task| task.todo.spans()).copied().collect();
    let horizon = state.horizon.filter(|_| spec.opens_with_sample());
    let task_nodes = state.map_tasks.iter().map(|it| it.node).chain(state.reduce_tasks.iter().map(|it| it.node));
    let mut in_job: BTreeSet<NodeId> = task_nodes.chain(peers.reports().map(|(node, _)| node)).collect();
    let roster = peers.roster();
    let limit = horizon.map_or(u32::MAX, |horizon| if maps_ahead { spec.run_ahead_limit(horizon) } else { horizon });
    let levels = spec.scan.levels().iter().take_while(|level| level.ranks.start < limit);
    let (due, later): (Vec<_>, Vec<_>) = levels.partition(|level| horizon.is_none_or(|it| level.ranks.end <= it));
    // Each reducer of a wide round takes in a slice from every mapper, and its coordinator a report. That is work enough.
    let width = due.last().map_or(0, |level| cell_size(&spec.scan, level, &roster));
    let is_wide = width as usize > NARROW_NODES_MAX && peers.is_in_large_cluster();
    let spares_reducers = is_wide && has_few_reducers(spec, roster.len());
    let reducers = state.reduce_tasks.iter().map(|task| task.node).filter(|_| spares_reducers);
    let spared = BTreeSet::from_iter(reducers.chain(is_wide.then_some(peers.me())));
    let is_avoided = |node| horizon.is_some() && (peers.is_busy(node) || spared.contains(&node));
    let reluctance = |node, _| if is_avoided(node) { Reluctance::Busy } else { Reluctance::None };

    // A node sends once for all the levels that are due. Each later level is a task of its own, so that a cut can take
    // the levels that the next horizon turns out to need, and leave the rest.
    let mut sample_tasks = BTreeMap::<(Option<u32>, NodeId), Vec<Span>>::new();
    let has_large_state = spec.has_large_state() && peers.is_in_large_cluster();
    let mut placer =
        LanePlacer::new(peers.me(), &roster, trusted).for_chunks_of(mean_chunk_time(peers), has_large_state);
    for level in due.into_iter().rev().chain(later) {
        let rest_of = |map| Span { map, start: state.commit.cut.prefix(map), end: end.prefix(map) };
        let unassigned = level.maps.clone().map(rest_of).collect::<Label>().minus(&assigned);
        let ahead = horizon.is_some_and(|horizon| level.ranks.end > horizon).then_some(level.ranks.end);
        for (node, span) in placer.place(&spec.scan, level, unassigned.spans().iter().copied(), reluctance) {
            if ahead.is_none() || in_job.contains(&node) {
                in_job.insert(node);
                sample_tasks.entry((ahead, node)).or_default().push(span);
            }
        }
    }

    let mut own_tasks = Vec::new();
    if horizon.is_none() || limit > spec.scan.sample_len() && trusted.iter().all(|node| in_job.contains(node)) {
        own_tasks = place_own_blocks(spec, end, &assigned, writer, trusted);
    }
    if is_brief && horizon.is_none() {
        for (node, blocks) in own_tasks.drain(..) {
            sample_tasks.entry((None, node)).or_default().extend(blocks.spans());
        }
    }
    let sample_tasks = sample_tasks.into_iter().map(|((_, node), spans)| (node, spans.into()));
    add(spec, writer, sample_tasks.chain(own_tasks).collect(), 0);
}

fn mean_chunk_time(peers: &Peers) -> Duration {
    let chunks: u64 = peers.reports().map(|(_, report)| report.chunks_mapped).sum();
    peers.reports().map(|(_, report)| report.chunk_time).sum::<Duration>().div_f64(chunks.max(1) as f64)
}

fn place_own_blocks(
    spec: &JobSpec,
    end: &Cut,
    assigned: &Label,
    writer: &mut StateWriter,
    trusted: &[NodeId],
) -> Vec<(NodeId, Label)> {
    // A stream may have gained partitions since its job was planned.
    let maps = if spec.continuous.is_some() { end.prefixes().len() as u32 } else { spec.scan.own_maps() };
    let state = writer.edit_deferred();
    let unassigned = end.label().intersection(&whole_maps(maps)).minus(&state.commit.cut.label()).minus(assigned);
    match (&spec.continuous, std::mem::replace(&mut state.is_table_placed, true)) {
        (Some(continuous), _) => assign_to_sequencers(&unassigned, maps, trusted, continuous.stream),
        (None, false) => assign_first(&unassigned, &spec.scan, trusted),
        (None, true) => assign_again(&unassigned, &spec.scan, trusted),
    }
}

/// Adds map tasks that advance the cut. `attempt` counts the stragglers that had these chunks before.
pub(super) fn add(spec: &JobSpec, writer: &mut StateWriter, by_node: Vec<(NodeId, Label)>, attempt: u32) {
    let purpose = MapPurpose::Advance { attempt, speculated: false };
    for (node, chunks) in by_node {
        let state = writer.edit();
        if spec.blocking {
            // A blocking job sends each map when it ends, so each is a task of its own.
            chunks.spans().iter().for_each(|&map| state.add_map_task(node, vec![map].into(), purpose.clone()));
        } else {
            state.add_map_task(node, chunks, purpose.clone());
        }
    }
}
