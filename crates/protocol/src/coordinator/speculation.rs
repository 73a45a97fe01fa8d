//! Speculative execution: running a straggling map task's chunks on idle nodes too. The first run to be committed wins.
//!
//! The straggler keeps its task. From outside, a slow node looks the same as one very large block, and taking that
//! block away from node after node would never finish it.
//!
//! The other runs start at the cut. So a straggler is first asked for what it has mapped, which then need not be redone.
//!
//! Time in a node's queue does not make a task a straggler, since the other nodes are usually as busy. That has a limit:
//! once all the others have long finished their parts of a scan, the last node's tasks are judged by the wall clock.
//!
//! Among many nodes one is always a few times slower than the rest, and the exact answer waits for it. So in the *tail* of a
//! wide scan, the nodes that have finished take a straggler's last chunks for a far smaller gain, whether it is slow or busy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::NodeId;

use super::action::CoordinatorAction;
use super::map_tasks::{self, offers_of};
use super::placement::assign_by_affinity;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::spec::REPORT_PERIOD;
use crate::{JobSpec, JobState, MapPurpose, MapTask, MapTaskId, Phase, Reason, Remedy, Time};

/// Map rates are measured with warm caches, and a speculative run starts cold. Ignoring that floods the object store.
const COLD_CACHE_SLOWDOWN: u32 = 16;

/// However brief a chunk, its block takes about this long to come from an object store. See `journal/901-hedges-that-fetch.md`.
const FETCH_TIME: Duration = Duration::from_millis(150);

/// A speculative run of more maps than this does not give each a task of its own, which bounds the job state.
const SEPARATE_MAPS_MAX: usize = 64;

/// A scan is in its tail once this many nodes have finished their parts,
const TAIL_FINISHED_MIN: usize = 12;
/// and this many for each that has not. So little is ever mapped twice, and nothing if all nodes are equally busy.
const TAIL_FINISHED_PER_UNFINISHED: usize = 3;

/// Nodes that mostly run slower than this are sharing processors, so a helper would only take time from the straggler.
const TAIL_SLOWDOWN_MAX: u32 = 3;

/// Watches for map tasks that lag long enough to be worth a speculative run.
#[derive(Default)]
pub(super) struct Speculation {
    lagging_since: BTreeMap<MapTaskId, Time>,
    /// The lagging tasks that have been asked to send what they have.
    collected: BTreeSet<MapTaskId>,
    /// The tasks that were unfinished when only their node had any.
    last_tasks: BTreeMap<MapTaskId, Backlog>,
    /// The tasks that were unfinished when the scan's tail began.
    tail_tasks: BTreeMap<MapTaskId, Backlog>,
}

/// How many chunks a task's node had yet to map at some time, up to the end of that task.
#[derive(Clone, Copy)]
struct Backlog {
    at: Time,
    chunks: u32,
}

impl Speculation {
    /// Starts speculative runs: outside a scan's tail for at most one straggler, since they take up all the idle nodes.
    /// Tasks that are not yet due are left out of account.
    pub(super) fn poll(
        &mut self,
        now: Time,
        spec: &JobSpec,
        writer: &mut StateWriter,
        peers: &Peers,
        trusted: &[NodeId],
        is_due: impl Fn(&MapTask) -> bool,
    ) {
        let state = writer.state();
        let offered = |task| offers_of(task, state, peers).iter().map(|offer| offer.label.len()).sum::<u64>();
        let unfinished: Vec<&MapTask> =
            state.advancing().filter(|&task| is_due(task) && offered(task) != task.todo.len()).collect();
        let busy: BTreeSet<NodeId> = unfinished.iter().map(|task| task.node).collect();
        let mut idle: Vec<NodeId> = trusted.iter().copied().filter(|node| !busy.contains(node)).collect();
        if idle.is_empty() {
            return;
        }
        let Some(per_chunk) = peers.median_chunk_time(now) else { return };
        // A slow node is idle because a speculative run has overtaken it. Given new work, it would only straggle again.
        idle.retain(|&node| !peers.maps_slowly(node, per_chunk));
        if idle.is_empty() {
            return;
        }
        let is_whole_scan = spec.continuous.is_none() && state.horizon.is_none();
        let has_mapped = |node: &NodeId| peers.report(*node).is_some_and(|report| report.chunks_mapped > 0);
        let finished = Vec::from_iter(idle.iter().copied().filter(has_mapped));
        // A user's code may give other output the second time, which fails its job.
        let is_wanted_soon = is_whole_scan && !spec.is_program && state.phase != Phase::Queued && !state.is_unwatched;
        let is_tail = finished.len() >= TAIL_FINISHED_MIN.max(TAIL_FINISHED_PER_UNFINISHED * busy.len());
        if is_wanted_soon && is_tail && peers.health().median_slowdown() <= TAIL_SLOWDOWN_MAX {
            let helped = self.share_out_tail(now, &unfinished, finished, peers, per_chunk);
            if !helped.is_empty() {
                for (id, node, helpers) in helped {
                    writer.record_verdict(node, Reason::SlowMapping, Remedy::Speculated);
                    speculate(spec, writer, id, &helpers);
                }
                return;
            }
        } else if !is_wanted_soon {
            self.tail_tasks.clear();
        }
        let is_scan_ending = is_whole_scan && busy.len() == 1;
        let as_last_task = |task: &&MapTask| {
            let new = || backlog(now, task, peers).filter(|_| is_scan_ending);
            Some((task.id, self.last_tasks.get(&task.id).copied().or_else(new)?))
        };
        self.last_tasks = unfinished.iter().filter_map(as_last_task).collect();
        let lagging = unfinished.iter().filter(|task| {
            is_worth_speculating(now, task, self.last_tasks.get(&task.id).copied(), peers, idle.len(), per_chunk)
        });
        let since = |id| self.lagging_since.get(&id).copied().unwrap_or(now);
        self.lagging_since = lagging.map(|task| (task.id, since(task.id))).collect();
        let timeouts = peers.health().timeouts();
        let has_lagged_long = |task: &&&MapTask| {
            // Mapped chunks are waited for as long as mapping them again would take (ski rental).
            let unmapped = peers.map_task_report(task).map_or(u64::MAX, |report| report.unmapped.into());
            let at_stake = (per_chunk * task.todo.len().saturating_sub(unmapped) as u32).min(timeouts.straggler);
            self.lagging_since.get(&task.id).is_some_and(|&since| now - since >= timeouts.lag.max(at_stake))
        };
        let Some(straggler) = unfinished.iter().find(has_lagged_long) else { return };
        // Each level of a sample is a small task, and the next answer needs them all, so they go together.
        let is_sibling = |task: &MapTask| {
            task.node == straggler.node && spec.is_in_sample(&straggler.todo) && spec.is_in_sample(&task.todo)
        };
        let chosen = unfinished.iter().filter(|task| task.id == straggler.id || is_sibling(task));
        let (node, chosen) = (straggler.node, Vec::from_iter(chosen.map(|task| task.id)));
        writer.record_verdict(node, Reason::SlowMapping, Remedy::Speculated);
        chosen.into_iter().for_each(|id| speculate(spec, writer, id, &idle));
    }

    /// Asks each task that has begun to lag to send its open parcel.
    pub(super) fn collect_from_stragglers(&mut self, state: &JobState, actions: &mut Vec<CoordinatorAction>) {
        self.collected.retain(|id| self.lagging_since.contains_key(id));
        for task in state.unspeculated().filter(|task| self.lagging_since.contains_key(&task.id)) {
            if self.collected.insert(task.id) {
                actions.push(CoordinatorAction::Collect { to: task.node, map_task: task.id, must_map: false });
            }
        }
    }

    /// The tasks that `finished` nodes would end sooner, the slowest first, each with its node and its helpers.
    fn share_out_tail(
        &mut self,
        now: Time,
        unfinished: &[&MapTask],
        mut finished: Vec<NodeId>,
        peers: &Peers,
        per_chunk: Duration,
    ) -> Vec<(MapTaskId, NodeId, Vec<NodeId>)> {
        let mut tasks = Vec::new();
        for &task in unfinished {
            let MapPurpose::Advance { attempt, speculated: false } = task.purpose else { continue };
            let Some(left) = backlog(now, task, peers).filter(|left| left.chunks > 0) else { continue };
            let earlier = *self.tail_tasks.entry(task.id).or_insert(left);
            let (waited, mapped) = (now - earlier.at, earlier.chunks.saturating_sub(left.chunks));
            // Within one period between reports, even a quick node may seem to have mapped nothing.
            let unexcused = waited.saturating_sub(REPORT_PERIOD * peers.health().stretch(task.node));
            let needed = peers.time_for(now, task.node, left.chunks).max(unexcused * left.chunks / (mapped + 1));
            tasks.push((needed.saturating_sub(peers.health().timeouts().for_tail(attempt)), waited, task));
        }
        tasks.sort_by_key(|&(needed, ..)| Reverse(needed));
        finished.sort_by_cached_key(|&node| Reverse(peers.time_for(now, node, 1)));
        let mut helped = Vec::new();
        for (needed, waited, task) in tasks {
            let helpers = finished.len().min(task.todo.spans().len());
            if helpers == 0 {
                break;
            }
            // A busy node maps nothing of a brief scan and then all of it, so it is waited for as long as the fetch would take.
            let reads_remotely = peers.report(task.node).is_some_and(|report| report.reads_remotely);
            let fetching = FETCH_TIME * u32::from(reads_remotely) * task.todo.len().div_ceil(helpers as u64) as u32;
            if waited >= fetching && needed > 2 * time_afresh(task, peers, helpers, per_chunk).max(fetching) {
                helped.push((task.id, task.node, finished.split_off(finished.len() - helpers)));
            }
        }
        helped
    }
}

/// How long `idle` other nodes would take over all of a task's uncommitted chunks.
fn time_afresh(task: &MapTask, peers: &Peers, idle: usize, per_chunk: Duration) -> Duration {
    // A map is never split between nodes, so there is no use for more nodes than maps.
    let nodes = idle.min(task.todo.spans().len());
    let slowdown = if peers.report(task.node).is_some_and(|it| it.reads_remotely) { COLD_CACHE_SLOWDOWN } else { 1 };
    per_chunk * slowdown * task.todo.len().div_ceil(nodes as u64) as u32
}

/// Gives the `idle` nodes a map task's chunks too, unless others have them already.
fn speculate(spec: &JobSpec, writer: &mut StateWriter, id: MapTaskId, idle: &[NodeId]) {
    let task = writer.edit().map_tasks.iter_mut().find(|task| task.id == id);
    if let Some(MapTask { todo, purpose: MapPurpose::Advance { attempt, speculated }, .. }) = task
        && !std::mem::replace(speculated, true)
    {
        let (mut by_node, next_attempt) = (assign_by_affinity(todo, idle), *attempt + 1);
        // Chunks that straggle twice probably include a very large block. A task is withdrawn once any of its maps is
        // overtaken, so that block would start again for each map that shared its task.
        if next_attempt > 1 && todo.spans().len() <= SEPARATE_MAPS_MAX {
            let each_map =
                by_node.iter().flat_map(|(node, maps)| maps.spans().iter().map(|&map| (*node, vec![map].into())));
            by_node = each_map.collect();
        }
        map_tasks::add(spec, writer, by_node, next_attempt);
    }
}

/// The node's older map tasks are taken to be queued ahead of this one.
fn backlog(now: Time, task: &MapTask, peers: &Peers) -> Option<Backlog> {
    let report = peers.map_task_report(task).and(peers.report(task.node))?;
    let chunks = report.map_tasks.iter().take_while(|other| other.id <= task.id).map(|other| other.unmapped).sum();
    Some(Backlog { at: now, chunks })
}

/// Whether `idle` nodes, starting afresh, would finish in well under the time that the task's own node still needs.
/// `earlier` is the task's backlog when it became one of the scan's last.
fn is_worth_speculating(
    now: Time,
    task: &MapTask,
    earlier: Option<Backlog>,
    peers: &Peers,
    idle: usize,
    per_chunk: Duration,
) -> bool {
    let MapPurpose::Advance { attempt, speculated: false } = task.purpose else { return false };
    let Some(left) = backlog(now, task, peers) else { return false };
    let afresh = time_afresh(task, peers, idle, per_chunk);

    let timeouts = peers.health().timeouts();
    let is_stuck_in_queue = earlier.is_some_and(|earlier| {
        let (waited, mapped) = (now - earlier.at, earlier.chunks.saturating_sub(left.chunks));
        waited > timeouts.for_last_maps(per_chunk, attempt) * peers.health().stretch(task.node)
            && waited * left.chunks > (2 * afresh + timeouts.straggler) * mapped
    });
    is_stuck_in_queue || peers.lags(now, task.node, left.chunks, afresh, per_chunk, attempt)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, chunks, node, peers, report_of, stored_writer};
    use crate::{Report, Timeouts};

    #[test]
    fn a_map_task_that_keeps_lagging_is_run_on_an_idle_node_too() {
        let spec = batch_spec();
        let mut writer = stored_writer(&spec);
        writer.edit().add_map_task(node(1), chunks(0..10), MapPurpose::Advance { attempt: 0, speculated: false });
        // Node 0 maps ten chunks in 100 ms. Node 1 maps none in five seconds.
        let mut peers = peers();
        peers.on_report(at(0), node(0), report_of(1, 9, 10, Vec::new()));
        peers.on_report(
            at(100),
            node(0),
            Report { number: 2, chunks_mapped: 10, map_time: at(100), ..Report::default() },
        );
        peers.on_report(at(0), node(1), report_of(1, 0, 10, Vec::new()));
        peers.on_report(at(5000), node(1), Report { map_time: at(5000), ..report_of(2, 0, 10, Vec::new()) });

        let mut speculation = Speculation::default();
        let mut tasks_at = |now| {
            speculation.poll(now, &spec, &mut writer, &peers, &[node(0), node(1)], |_| true);
            Vec::from_iter(writer.state().map_tasks.iter().map(|task| (task.node, task.is_speculated())))
        };
        assert_eq!(tasks_at(at(5000)), [(node(1), false)]);
        assert_eq!(tasks_at(at(5000) + Timeouts::default().lag), [(node(1), true), (node(0), false)]);
    }
}
