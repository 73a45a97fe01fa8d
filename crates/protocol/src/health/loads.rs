//! Finds the members of a large cluster that are much busier than most, so that new work can avoid them.
//!
//! A slow machine, or one with many reducers, has work waiting for minutes on end while the others are half idle. Each node
//! tells how busy it has been in its [`Vitals`](super::Vitals), and asks any member from which it has not heard that lately.
//! That also keeps a connection open to each member, so an opening does not wait for hundreds of handshakes.
//!
//! A reducer of a large job is saturated by what hundreds of nodes send it, and no reading is fresh enough to foretell that.
//! So a fifth of the members are *reserved*: such reducers go there last, and those of openings first.
//!
//! Invariant: at most a quarter of the members are busy, and none is when all have equally much to do.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::NodeId;

use super::TICK;
use crate::{Time, is_large_cluster};

/// A member is asked once its last reading is this old.
const SURVEY_PERIOD: Duration = Duration::from_secs(20);

/// The time constant of a node's own reading. It is longer than the period, or readings of different ages could not be compared.
const RECENT: Duration = Duration::from_secs(30);

/// A node is saturated if its threads have had work for this share of about so long.
const SATURATED_SHARE: f64 = 0.85;
const SATURATED_FOR: Duration = Duration::from_millis(300);

/// A busy node's reading is this many points above the median.
const MARGIN_PERCENT: u8 = 10;

/// One member in this many is reserved, in a cluster of at least so many.
const RESERVED_ONE_IN: u32 = 5;
const RESERVING_MEMBERS_MIN: usize = 64;

/// How much work a member has lately had, beside the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Load {
    Reserved,
    Light,
    AboveMedian,
    /// For this percentage of the time.
    Busy(u8),
}

#[derive(Default)]
pub(super) struct LoadSurvey {
    last_tick: Time,
    own_share: f64,
    latest_share: f64,
    /// When each member was last heard or asked, and the percentage that it last gave.
    readings: BTreeMap<NodeId, (Time, Option<u8>)>,
}

impl LoadSurvey {
    pub(super) fn own_percent(&self) -> u8 {
        (100.0 * self.own_share) as u8
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.latest_share >= SATURATED_SHARE
    }

    pub(super) fn on_heard(&mut self, from: NodeId, busy_percent: u8) {
        self.readings.entry(from).and_modify(|reading| *reading = (self.last_tick, Some(busy_percent)));
    }

    /// Takes the share of the time since the last call for which this node's threads had work. Returns the members to ask.
    pub(super) fn on_tick(&mut self, now: Time, members: &[NodeId], me: NodeId, busy_share: f64) -> Vec<NodeId> {
        let elapsed = now - std::mem::replace(&mut self.last_tick, now);
        self.own_share += (busy_share - self.own_share) * elapsed.div_duration_f64(RECENT).min(1.0);
        self.latest_share += (busy_share - self.latest_share) * elapsed.div_duration_f64(SATURATED_FOR).min(1.0);
        let members = if is_large_cluster(members.len()) { members } else { &[] };
        self.readings.retain(|node, _| members.binary_search(node).is_ok());

        // Each node starts from itself, so that they do not all ask the same member at once.
        let (before, after) = members.split_at(members.partition_point(|&node| node < me));
        let is_due = |node: &NodeId| self.readings.get(node).is_none_or(|&(at, _)| now - at >= SURVEY_PERIOD);
        let most = (2.0 * members.len() as f64 * TICK.div_duration_f64(SURVEY_PERIOD)).ceil() as usize;
        let mut due = Vec::from_iter(after.iter().chain(before).copied().filter(is_due).take(most));
        due.iter().for_each(|&node| self.readings.entry(node).or_default().0 = now);
        due.retain(|&node| node != me);
        due
    }

    /// The median percentage, and the members that are not [`Load::Light`].
    pub(super) fn findings(&self) -> (u8, BTreeMap<NodeId, Load>) {
        let known = || self.readings.iter().filter_map(|(&node, &(_, percent))| Some((node, percent?)));
        let mut percents = Vec::from_iter(known().map(|(_, percent)| percent));
        percents.sort_unstable();
        let Some(&median) = percents.get(percents.len() / 2) else { return Default::default() };
        let usual_max = percents[percents.len() * 3 / 4].max(median.saturating_add(MARGIN_PERCENT));
        let reserves = self.readings.len() >= RESERVING_MEMBERS_MIN;
        let with_load = |(node, percent): (NodeId, u8)| match percent {
            _ if percent > usual_max => Some((node, Load::Busy(percent))),
            _ if reserves && node.seat.is_multiple_of(RESERVED_ONE_IN) => Some((node, Load::Reserved)),
            _ => (percent > median).then_some((node, Load::AboveMedian)),
        };
        (median, known().filter_map(with_load).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A minute among so many members, who answer at once: how many were asked, and the seats that were found busy.
    fn survey(count: u32, percent_of: impl Fn(u32) -> u8) -> (usize, Vec<u32>) {
        let members = Vec::from_iter((0..count).map(|seat| NodeId { seat, incarnation: 1 }));
        let (mut survey, mut asked) = (LoadSurvey::default(), 0);
        for tick in 0..600 {
            for node in survey.on_tick(TICK * tick, &members, members[0], 0.5) {
                survey.on_heard(node, percent_of(node.seat));
                asked += 1;
            }
        }
        let busy = survey.findings().1.into_iter().filter(|(_, load)| matches!(load, Load::Busy(_)));
        (asked, busy.map(|(node, _)| node.seat).collect())
    }

    #[test]
    fn each_member_is_asked_once_a_period_and_only_a_few_that_stand_out_are_busy() {
        assert_eq!(survey(400, |seat| if seat == 77 { 90 } else { 40 + seat as u8 % 8 }), (3 * 399, vec![77]));
        assert_eq!(survey(400, |_| 100).1, [0; 0]);
        assert_eq!(survey(100, |seat| seat as u8).1, Vec::from_iter(76..100));
    }

    #[test]
    fn a_fifth_of_many_members_are_reserved_unless_they_are_busy() {
        let reserved_of = |count: u32| {
            let reading = |seat| (NodeId { seat, incarnation: 1 }, (Time::ZERO, Some(if seat == 5 { 90 } else { 40 })));
            let survey = LoadSurvey { readings: (0..count).map(reading).collect(), ..LoadSurvey::default() };
            survey.findings().1.into_values().filter(|&load| load == Load::Reserved).count()
        };
        assert_eq!([40, 400].map(reserved_of), [0, 79]);
    }

    #[test]
    fn a_node_is_saturated_after_half_a_second_of_work_and_no_longer_after_an_idle_tick() {
        let (mut survey, me) = (LoadSurvey::default(), NodeId { seat: 0, incarnation: 1 });
        let is_saturated_at = |&tick: &u32| {
            survey.on_tick(TICK * tick, &[me], me, f64::from(tick < 8));
            survey.is_saturated()
        };
        assert_eq!(Vec::from_iter((1..10).filter(is_saturated_at)), [5, 6, 7]);
    }

    #[test]
    fn a_small_cluster_has_no_survey() {
        assert_eq!(survey(16, |seat| if seat == 7 { 90 } else { 0 }), (0, Vec::new()));
    }
}
