//! Giving out map tasks and taking them back.
//!
//! Invariant: the unspeculated map tasks overlap neither the cut nor each other. After [`assign_unassigned`] they hold
//! every chunk that is still to be committed. So failure, draining and joining need no rules of their own: each
//! withdraws some map tasks, and their chunks are assigned again.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::{Cut, Label, NodeId};

use super::peers::Peers;
use super::placement::{assign_by_affinity, assign_first, assign_to_sequencers};
use super::writer::StateWriter;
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
    let is_new = |node: NodeId| peers.report(node).is_some_and(|report| report.chunks_mapped == 0);
    if !trusted.iter().any(|&node| !busy.contains(&node) && is_new(node)) {
        return;
    }
    let Some(per_chunk) = peers.median_chunk_time(now) else { return };
    let unmapped = |task: &MapTask| peers.map_task_report(task).map_or(0, |report| u64::from(report.unmapped));
    // A blocking job commits only whole maps, so those that are begun stay where they are.
    let movable: Vec<&MapTask> =
        state.unspeculated().filter(|task| !spec.blocking || unmapped(task) == task.todo.len()).collect();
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

/// Gives out the chunks before `end` that are neither committed nor in an unspeculated map task.
pub(super) fn assign_unassigned(spec: &JobSpec, end: &Cut, writer: &mut StateWriter, trusted: &[NodeId]) {
    let state = writer.state();
    // By the invariant, counting is enough to tell whether anything is left out.
    if state.unspeculated().map(|task| task.todo.len()).sum::<u64>() == state.chunks_before(end) {
        return;
    }
    let assigned: Label = state.unspeculated().flat_map(|task| task.todo.spans()).copied().collect();
    let unassigned = end.label().minus(&state.commit.cut.label()).minus(&assigned);
    let by_node = match (&spec.continuous, state.next_map_task) {
        (Some(continuous), _) => assign_to_sequencers(&unassigned, spec.scan.maps(), trusted, continuous.stream),
        (None, 0) => assign_first(&unassigned, spec.scan.maps(), trusted),
        (None, _) => assign_by_affinity(&unassigned, trusted),
    };
    add(spec, writer, by_node, 0);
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
