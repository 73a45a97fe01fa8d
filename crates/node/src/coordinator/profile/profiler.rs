//! Keeps a job's [`Profile`] at its coordinator, from what the nodes have metered.
//!
//! Invariant: a node's usage costs the same to take in however many nodes there are, and what is stored has a bounded
//! size. The one pass over all nodes is made at the job's end, and otherwise so seldom that its cost a second is bounded.
//!
//! A successor starts from the stored profile. Living nodes then tell it all that they have ever used, so a takeover
//! loses only what a dead node used since the last pass.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chrono::Utc;
use firstlight_model::profile::{Counters, NodeProfile, NodeUsage, Profile, StoredProfile, Usage};
use firstlight_model::{NodeId, Plan};
use firstlight_protocol::Time;

use super::diagnosis;
use crate::cluster::membership::Members;

/// How many nodes a stored profile lists.
const NODES_LISTED: usize = 16;

/// The first pass over the nodes waits this long, so that it is never on the way to a quick estimate.
const PASS_PERIOD_MIN: Duration = Duration::from_secs(1);
const PASS_PERIOD_PER_NODE: Duration = Duration::from_millis(10);

/// The most that is believed of a wall clock, about the time before this coordinator began.
const UNSEEN_TIME_MAX: Duration = Duration::from_secs(60);

/// What each node has last said of a job, and the profile that was last made of that.
pub(super) struct Profiler {
    began: Time,
    /// The job's age when this coordinator began.
    began_us: u64,
    /// The names are left empty until a node is listed.
    nodes: BTreeMap<NodeId, NodeProfile>,
    /// The nodes that an earlier coordinator listed, and this one has not heard yet.
    inherited: BTreeSet<NodeId>,
    /// What that coordinator's total had beyond the nodes that it listed. A node's first report is set against this.
    unattributed: Usage,
    stored: StoredProfile,
    next_pass: Time,
}

impl Profiler {
    pub(super) fn new(now: Time, plan: &Plan, stored: Option<Box<StoredProfile>>) -> Profiler {
        let age = (Utc::now() - plan.submitted).to_std().unwrap_or_default();
        let known_us = stored.as_ref().map_or(0, |stored| stored.profile.elapsed_us);
        let began_us = micros(age).clamp(known_us, known_us + micros(UNSEEN_TIME_MAX));
        let fresh =
            || StoredProfile { profile: Profile { planned_us: began_us, ..Profile::default() }, node_ids: vec![] };
        Profiler::resuming(now, began_us, stored.map_or_else(fresh, |stored| *stored))
    }

    fn resuming(now: Time, began_us: u64, stored: StoredProfile) -> Profiler {
        let nodes = BTreeMap::from_iter(stored.node_ids.iter().copied().zip(stored.profile.nodes.iter().cloned()));
        let unattributed =
            nodes.values().fold(stored.profile.total, |rest, it| rest.zip(it.used.usage, u64::saturating_sub));
        let inherited = nodes.keys().copied().collect();
        Profiler { began: now, began_us, nodes, inherited, unattributed, stored, next_pass: now + PASS_PERIOD_MIN }
    }

    /// The profile's totals, which are always up to date.
    pub(super) fn totals(&mut self, now: Time) -> &Profile {
        self.stored.profile.elapsed_us = self.began_us + micros(now.saturating_sub(self.began));
        &self.stored.profile
    }

    /// Takes in what `node` has used in all. It may be a repeat, or older than the last.
    pub(super) fn on_usage(&mut self, now: Time, node: NodeId, used: NodeUsage) {
        // The quickest message dates the node's clock best.
        let joined_us = self.totals(now).elapsed_us.saturating_sub(used.age_us);
        let profile = &mut self.stored.profile;
        let is_first = self.inherited.remove(&node) || !self.nodes.contains_key(&node);
        let blank = || NodeProfile { node: String::new(), joined_us, used: NodeUsage::default() };
        let known = self.nodes.entry(node).or_insert_with(blank);
        let usage = known.used.usage.zip(used.usage, u64::max);
        let growth = usage.zip(known.used.usage, u64::saturating_sub);
        let counted_before = if is_first { growth.zip(self.unattributed, u64::min) } else { Usage::default() };
        self.unattributed = self.unattributed.zip(counted_before, u64::saturating_sub);
        profile.total = profile.total.zip(growth.zip(counted_before, u64::saturating_sub), u64::saturating_add);
        profile.peak_memory_bytes = profile.peak_memory_bytes.max(used.peak_memory_bytes);
        if used.age_us >= known.used.age_us {
            (known.joined_us, known.used) = (known.joined_us.min(joined_us), used);
        }
        known.used.usage = usage;
        profile.node_count = profile.node_count.max(self.nodes.len() as u32);
    }

    pub(super) fn on_estimate(&mut self, now: Time, is_usable: bool) {
        let elapsed_us = self.totals(now).elapsed_us;
        let profile = &mut self.stored.profile;
        profile.first_estimate_us.get_or_insert(elapsed_us);
        profile.usable_us = profile.usable_us.or(is_usable.then_some(elapsed_us));
    }

    /// Returns whether that is a change.
    pub(super) fn set_lag(&mut self, lag: Duration) -> bool {
        self.stored.profile.lag_us.replace(micros(lag)) != Some(micros(lag))
    }

    /// The profile for a job state. If that is this coordinator's `last`, it is made afresh.
    pub(super) fn for_job_state(&mut self, now: Time, members: &Members, is_last: bool) -> Box<StoredProfile> {
        self.totals(now);
        if is_last || now >= self.next_pass {
            self.next_pass = now + PASS_PERIOD_MIN.max(PASS_PERIOD_PER_NODE * self.nodes.len() as u32);
            // A continuous job outlives any number of nodes. What those used stays in the total.
            if self.nodes.len() > 2 * members.sorted_ids().len() + NODES_LISTED {
                self.nodes.retain(|node, _| members.sorted_ids().binary_search(node).is_ok());
            }
            self.summarise(|node| members.name_of(node));
        }
        Box::new(self.stored.clone())
    }

    fn summarise(&mut self, name_of: impl Fn(NodeId) -> String) {
        // A node that has left the cluster keeps the name that it had.
        let name_of =
            |id| Some(&self.nodes[&id].node).filter(|it| !it.is_empty()).cloned().unwrap_or_else(|| name_of(id));
        let mut listed = BTreeSet::new();
        let mut list = |id| {
            listed.insert(id);
            name_of(id)
        };
        let profile = &mut self.stored.profile;
        profile.phases = diagnosis::phases(&self.nodes, profile.elapsed_us, &mut list);
        profile.findings = diagnosis::findings(&self.nodes, profile, &mut list);

        let end_of = |it: &NodeProfile| it.joined_us + it.used.spans.iter().map(|span| span.end_us).max().unwrap_or(0);
        let mut others = Vec::from_iter(self.nodes.iter().filter(|(id, _)| !listed.contains(*id)));
        others.sort_by_key(|(_, it)| end_of(it));
        let room = NODES_LISTED.saturating_sub(listed.len()).min(others.len());
        listed.extend((0..room).map(|place| *others[place * others.len() / room].0));

        let mut lines = Vec::from_iter(
            listed.into_iter().map(|id| (id, NodeProfile { node: name_of(id), ..self.nodes[&id].clone() })),
        );
        lines.sort_by(|(_, one), (_, other)| one.node.cmp(&other.node));
        self.nodes.extend(lines.iter().cloned());
        (self.stored.node_ids, profile.nodes) = lines.into_iter().unzip();
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use firstlight_model::profile::{Cause, PhaseSpan, PhaseTimes, WorkPhase};
    use firstlight_model::stored::encode;

    use super::*;

    const END: Time = Duration::from_secs(10);

    fn node(seat: u32) -> NodeId {
        NodeId { seat, incarnation: 1 }
    }

    /// A node that has mapped a million rows by `END`, in so many seconds.
    fn mapped_in(seconds: u64) -> NodeUsage {
        let (end_us, rows) = (seconds * 1_000_000, 1_000_000);
        let times = PhaseTimes { map: end_us, ..PhaseTimes::default() };
        NodeUsage {
            age_us: micros(END),
            usage: Usage { cpu_us: times, busy_us: times, rows, ..Usage::default() },
            spans: vec![PhaseSpan { phase: WorkPhase::Map, start_us: 0, end_us }],
            ..NodeUsage::default()
        }
    }

    fn of_a_thousand_nodes() -> Profiler {
        let mut profiler = Profiler::resuming(Time::ZERO, 0, StoredProfile::default());
        (0..1000).for_each(|seat| profiler.on_usage(END, node(seat), mapped_in(if seat == 617 { 9 } else { 2 })));
        profiler.summarise(|id| format!("node-{}", id.seat));
        profiler
    }

    #[test]
    fn the_profile_of_a_thousand_nodes_is_small_and_names_the_slow_one() {
        let stored = of_a_thousand_nodes().stored;
        assert!(encode(&stored).len() < 2048);
        let Profile { phases, findings, nodes, node_count, .. } = stored.profile;
        assert_eq!((node_count, nodes.len()), (1000, NODES_LISTED));
        assert_eq!((phases[0].half_us, phases[0].most_us, phases[0].all_us), (2_000_000, 2_000_000, 9_000_000));
        assert_eq!((&*phases[0].last, phases[0].why_last), ("node-617", Some(Cause::SlowNode)));
        assert_eq!(Vec::from_iter(findings.iter().map(|it| it.node.as_deref())), [Some("node-617")]);
        assert!(nodes.iter().any(|it| it.node == "node-617"));
    }

    #[test]
    fn a_successor_does_not_count_again_what_came_after_the_last_pass() {
        let mut profiler = of_a_thousand_nodes();
        profiler.on_usage(END, node(617), mapped_in(10));
        let before = profiler.stored.profile.total;
        let mut successor = Profiler::resuming(END, micros(END), profiler.stored);
        successor.on_usage(END, node(617), mapped_in(10));
        assert_eq!(successor.totals(END).total, before);
    }

    #[test]
    fn a_successor_counts_each_node_once_whether_or_not_it_was_listed_or_is_heard_again() {
        let stored = of_a_thousand_nodes().stored;
        let before = stored.profile.total;
        let mut successor = Profiler::resuming(END, micros(END), stored);
        for seat in (1..1000).chain(1..1000).filter(|&seat| seat != 617) {
            successor.on_usage(END, node(seat), mapped_in(2));
        }
        assert_eq!(successor.totals(END).total, before);
        successor.on_usage(END, node(500), mapped_in(3));
        successor.on_usage(END, node(500), mapped_in(2));
        assert_eq!(successor.totals(END).total.cpu_us.map, before.cpu_us.map + 1_000_000);
    }
}
