//! How a node settles the time of day from several clocks. A reading is an *origin*: what its clock said at one fixed moment.
//!
//! Invariant: a time is confirmed only by a majority of the whole panel, whether or not the rest answer, or by the shared
//! store's clock together with most of those that do answer. The nodes of one machine share one vote.

use std::collections::BTreeMap;

use firstlight_model::stream::Micros;

/// The most nodes whose clocks vote.
const PANEL_MAX: usize = 7;

/// One machine's vote. Any number of a panel's nodes divides it.
const VOTE: usize = 420;

/// Readings that are this close agree. A store's clock may count only whole seconds.
pub const CLOCK_TOLERANCE: Micros = 2_000_000;

/// What the clocks that answered show of the true origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockBounds {
    /// The time to go by. If it errs it is early, and so closes no window too soon.
    pub earliest: Micros,
    /// The time by which a record may be called `future`.
    pub latest: Micros,
    /// Whether enough clocks agree. Otherwise the bounds span all of them, and hold if any one is right.
    pub is_confirmed: bool,
}

/// One round of asking a panel of nodes for the time.
pub struct ClockVote {
    /// By machine, how many of the panel run on it.
    nodes_on: BTreeMap<u64, usize>,
    /// Whether the panel's own majority is enough.
    can_decide: bool,
    /// Each origin that has been heard, with its weight, in order.
    readings: Vec<(Micros, usize)>,
}

impl ClockVote {
    /// Chooses the panel from `members`, each with its machine: from as many machines as possible, and otherwise in order.
    ///
    /// The cluster has had `seats` nodes. If half of them are gone, and the rest share a machine, that may be one clock of many.
    pub fn among<Node>(members: Vec<(Node, u64)>, seats: usize) -> (ClockVote, Vec<(Node, u64)>) {
        let (mut seen, mut nodes_on, count) = (BTreeMap::new(), BTreeMap::new(), members.len());
        let mut rank = |machine| *seen.entry(machine).and_modify(|rank| *rank += 1).or_insert(0);
        let mut ranked = Vec::from_iter(members.into_iter().map(|member| (rank(member.1), member)));
        ranked.sort_by_key(|&(rank, _)| rank);
        let panel = Vec::from_iter(ranked.into_iter().take(PANEL_MAX).map(|(_, member)| member));
        panel.iter().for_each(|&(_, machine)| *nodes_on.entry(machine).or_default() += 1);
        let can_decide = nodes_on.len() > 1 || 2 * count > seats;
        (ClockVote { nodes_on, can_decide, readings: Vec::new() }, panel)
    }

    /// A node of the panel, which runs on `machine`, has told its `origin`.
    pub fn on_reading(&mut self, machine: u64, origin: Micros) {
        self.readings.push((origin, VOTE / self.nodes_on[&machine]));
        self.readings.sort_unstable();
    }

    /// The time on which a majority of the panel agrees.
    pub fn by_majority(&self) -> Option<ClockBounds> {
        let mut groups = self.readings.iter().map(|&(origin, _)| self.near(origin));
        groups.find(|group| self.is_majority(group)).map(confirmed)
    }

    /// What can be said without such a majority, given the `store`'s origin if it has told one.
    pub fn with_store(&self, store: Option<Micros>) -> Option<ClockBounds> {
        let is_most = |group: &&[_]| !group.is_empty() && 2 * weight_of(group) + VOTE > weight_of(&self.readings);
        if let Some(group) = store.map(|origin| self.near(origin)).filter(is_most) {
            return Some(confirmed(group));
        }
        let heard = || self.readings.iter().map(|&(origin, _)| origin).chain(store);
        let bounds = ClockBounds { earliest: heard().min()?, latest: heard().max()?, is_confirmed: false };
        (store.is_some() || self.is_majority(&self.readings)).then_some(bounds)
    }

    /// How many of the panel have answered.
    pub fn answers(&self) -> usize {
        self.readings.len()
    }

    fn is_majority(&self, group: &[(Micros, usize)]) -> bool {
        self.can_decide && 2 * weight_of(group) > VOTE * self.nodes_on.len()
    }

    fn near(&self, origin: Micros) -> &[(Micros, usize)] {
        let first = self.readings.partition_point(|it| it.0 < origin.saturating_sub(CLOCK_TOLERANCE));
        &self.readings[first..self.readings.partition_point(|it| it.0 <= origin.saturating_add(CLOCK_TOLERANCE))]
    }
}

fn weight_of(group: &[(Micros, usize)]) -> usize {
    group.iter().map(|&(_, weight)| weight).sum()
}

fn confirmed(group: &[(Micros, usize)]) -> ClockBounds {
    ClockBounds { earliest: group[(group.len() - 1) / 2].0, latest: group[group.len() - 1].0, is_confirmed: true }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Micros = 3_600_000_000;

    /// Each member is its reading, if it answers, and its machine.
    fn outcome(
        members: &[(Option<Micros>, u64)],
        seats: usize,
        store: Option<Micros>,
    ) -> Option<(Micros, Micros, bool)> {
        let (mut vote, panel) = ClockVote::among(members.to_vec(), seats);
        for (origin, machine) in panel {
            origin.into_iter().for_each(|origin| vote.on_reading(machine, origin));
        }
        vote.by_majority().or(vote.with_store(store)).map(|it| (it.earliest, it.latest, it.is_confirmed))
    }

    #[test]
    fn a_machine_has_one_vote_however_many_nodes_it_runs() {
        let members = [vec![(Some(HOUR), 1); 20], vec![(Some(0), 2), (Some(0), 3)]].concat();
        assert_eq!(outcome(&members, 22, None), Some((0, 0, true)));
        assert_eq!(outcome(&members[..21], 22, Some(0)), Some((0, 0, true)));
    }

    #[test]
    fn the_nodes_of_the_first_machine_to_start_do_not_confirm_each_other() {
        let members = [(Some(HOUR), 1); 3];
        assert_eq!(outcome(&members, 9, Some(0)), Some((0, HOUR, false)));
        assert_eq!(outcome(&members, 9, None), None);
        assert_eq!(outcome(&members, 3, None), Some((HOUR, HOUR, true)));
    }

    #[test]
    fn the_bounds_hold_while_a_minority_is_wrong_whichever_clocks_answer() {
        for (error, answering) in [-HOUR, HOUR].into_iter().flat_map(|error| (0..64).map(move |it| (error, it))) {
            let reading = |clock: u64| (answering >> clock & 1 == 1).then_some(if clock < 2 { error } else { 0 });
            let members = Vec::from_iter((0..5).map(|machine| (reading(machine), machine)));
            let bounds = outcome(&members, 5, reading(5));
            assert!(bounds.is_none_or(|(earliest, latest, _)| (earliest..=latest).contains(&0)), "{members:?}");
        }
    }
}
