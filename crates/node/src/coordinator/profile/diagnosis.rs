//! Says why the last nodes were last, and what else held a job up. It only describes: no decision rests on it.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use firstlight_model::NodeId;
use firstlight_model::profile::{Cause, Finding, NodeProfile, PhaseProfile, Profile, Waits, WorkPhase};

type Nodes = BTreeMap<NodeId, NodeProfile>;

/// Gives a node's name, and sees that the profile lists that node.
type List<'a> = &'a mut dyn FnMut(NodeId) -> String;

/// A delay is worth explaining if it is this long, and a twentieth of the job's time.
const DELAY_MIN_US: u64 = 20_000;

/// A finding needs this much time behind it, since shorter delays come and go on any machine.
const FINDING_MIN_US: u64 = 200_000;

/// A node is slow if its rows take this many times as long as is typical.
const SLOW_RATIO: f64 = 2.0;

/// A partition is hot if it is this many times the mean of the others, and is not small.
const HOT_RATIO: f64 = 3.0;
const HOT_BYTES_MIN: u64 = 1 << 20;

/// A wait is a finding if the nodes spent this share of the time since planning in it.
const WAIT_SHARE_MIN: f64 = 0.25;

/// When the nodes finished each phase that any of them has worked on.
pub(super) fn phases(nodes: &Nodes, elapsed_us: u64, list: List) -> Vec<PhaseProfile> {
    let hot = hot_partition(nodes).map(|(node, ..)| node);
    let of_phase = |phase| {
        let mut ends = Vec::from_iter(nodes.iter().filter_map(|(&id, it)| Some((it.span(phase)?.1, id))));
        ends.sort_unstable();
        let &(all_us, last) = ends.last()?;
        let [half_us, most_us] = [50, 90].map(|percent| ends[(ends.len() * percent).div_ceil(100) - 1].0);
        let tail_us = all_us - half_us;
        let peers = Vec::from_iter(ends.iter().map(|(_, id)| &nodes[id]));
        let has_tail = tail_us >= DELAY_MIN_US.max(elapsed_us / 20) && phase != WorkPhase::Coordinate;
        let why_last = has_tail.then(|| match why_last(phase, &nodes[&last], &peers, tail_us) {
            Cause::MoreWork | Cause::SlowNode if phase == WorkPhase::Reduce && hot == Some(last) => Cause::HotKey,
            cause => cause,
        });
        let node_count = ends.len() as u32;
        Some(PhaseProfile { phase, node_count, half_us, most_us, all_us, last: list(last), why_last })
    };
    WorkPhase::ALL.into_iter().filter_map(of_phase).collect()
}

/// Splits the time by which `last` differs from a typical node among the causes, and gives the one with the most.
fn why_last(phase: WorkPhase, last: &NodeProfile, peers: &[&NodeProfile], tail_us: u64) -> Cause {
    let excess = |measure: &dyn Fn(&NodeProfile) -> f64| measure(last) - median(peers.iter().map(|it| measure(it)));
    let wait = |of: fn(Waits) -> u64| excess(&|it| of(it.used.usage.wait_us) as f64);
    let pace = median(peers.iter().filter_map(|it| pace_of(it, phase)));
    let more_work = excess(&|it| work_of(it, phase) * pace);
    let causes = [
        (Cause::OtherNodes, tail_us as f64 / 4.0),
        (Cause::MoreWork, more_work),
        (Cause::SlowNode, last.used.usage.busy_us.of(phase) as f64 - work_of(last, phase) * pace),
        (Cause::LateStart, excess(&|it| it.span(phase).map_or(0, |(start, _)| start) as f64)),
        (Cause::BusyThreads, wait(|it| it.thread)),
        (Cause::SlowStore, wait(|it| it.object_store)),
        (Cause::SlowReducer, wait(|it| it.reducer)),
    ];
    causes.into_iter().max_by(|one, other| one.1.total_cmp(&other.1)).map_or(Cause::OtherNodes, |(cause, _)| cause)
}

/// How much a node had to do in a phase. Only mapping has a measure that does not depend on the machine.
fn work_of(node: &NodeProfile, phase: WorkPhase) -> f64 {
    let usage = &node.used.usage;
    (if phase == WorkPhase::Map && usage.rows > 0 { usage.rows } else { usage.cpu_us.of(phase) }) as f64
}

/// A node's time for a unit of that work.
fn pace_of(node: &NodeProfile, phase: WorkPhase) -> Option<f64> {
    Some(work_of(node, phase)).filter(|&work| work > 0.0).map(|work| node.used.usage.busy_us.of(phase) as f64 / work)
}

/// The lower of the two middle values, so that of two nodes the faster is typical.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let Some(middle) = values.len().checked_sub(1).map(|last| last / 2) else { return 0.0 };
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

/// What stands out. A slow node need not be last, since its work may have been moved.
pub(super) fn findings(nodes: &Nodes, profile: &Profile, list: List) -> Vec<Finding> {
    let mut findings = Vec::new();
    if let Some((id, ratio)) = slow_mapper(nodes) {
        let node = list(id);
        let message = format!("Slow node: {node} took {ratio:.1} times as long over a row as a typical node.");
        findings.push(Finding { cause: Cause::SlowNode, node: Some(node), message });
    }
    if let Some((id, bytes, mean_bytes)) = hot_partition(nodes) {
        let (node, size, mean) = (list(id), ByteSize(bytes), ByteSize(mean_bytes));
        let message = format!("Hot key: a partition on {node} had {size}, and the others {mean} on average.");
        findings.push(Finding { cause: Cause::HotKey, node: Some(node), message });
    }
    let (waits, count) = (profile.total.wait_us, u64::from(profile.node_count.max(1)));
    for (cause, waited_us, subject, object) in [
        (Cause::SlowStore, waits.object_store / count, "Slow store: nodes", "object stores"),
        (Cause::BusyThreads, waits.thread / count, "Busy cluster: nodes", "threads"),
        (Cause::SlowMetadata, waits.metadata_store, "Slow metadata store: the coordinator", "writes"),
    ] {
        let share = (waited_us as f64 / profile.elapsed_us.saturating_sub(profile.planned_us).max(1) as f64).min(1.0);
        if waited_us >= FINDING_MIN_US && share >= WAIT_SHARE_MIN {
            let message = format!("{subject} waited for {object} for {:.0}% of the run.", 100.0 * share);
            findings.push(Finding { cause, node: None, message });
        }
    }
    findings
}

/// The slowest node at mapping, and how many times as long it takes, if that is notable.
fn slow_mapper(nodes: &Nodes) -> Option<(NodeId, f64)> {
    let mappers = nodes.iter().filter(|(_, it)| it.used.usage.rows > 0);
    let paces = Vec::from_iter(mappers.filter_map(|(&id, it)| Some((id, pace_of(it, WorkPhase::Map)?))));
    let typical = Some(median(paces.iter().map(|(_, pace)| *pace))).filter(|&pace| pace > 0.0)?;
    let lost_us = |(id, pace): &(NodeId, f64)| (pace - typical) * work_of(&nodes[id], WorkPhase::Map);
    let slow = paces.into_iter().filter(|it| it.1 >= SLOW_RATIO * typical && lost_us(it) >= FINDING_MIN_US as f64);
    slow.max_by(|one, other| one.1.total_cmp(&other.1)).map(|(id, pace)| (id, pace / typical))
}

/// The node with the largest partition, that partition's size, and the mean of the others, if that is notable.
fn hot_partition(nodes: &Nodes) -> Option<(NodeId, u64, u64)> {
    let sizes = || nodes.iter().map(|(&id, it)| (id, it.used.partitions));
    let (node, largest) = sizes().map(|(id, it)| (id, it.largest_bytes)).max_by_key(|(_, bytes)| *bytes)?;
    let (count, bytes) = sizes().fold((0, 0), |sum, (_, it)| (sum.0 + u64::from(it.count), sum.1 + it.bytes));
    let mean = (bytes - largest).checked_div(count.checked_sub(1)?)?;
    (largest >= HOT_BYTES_MIN && largest as f64 >= HOT_RATIO * mean as f64).then_some((node, largest, mean))
}
