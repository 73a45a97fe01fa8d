//! The order of the jobs that want to finish. It depends on nothing but their tickets, so every node derives it alike.
//!
//! The jobs with the least work left go first (SRPT), and a user's job counts the work of that user's shorter ones too,
//! as in fair queueing. The oldest job, or one whose memory that waits for, goes before them all, so none starves.
//! A job that is overtaken pauses, and keeps its state.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::JobId;
use serde::{Deserialize, Serialize};

/// A job waits only behind this much of the whole cluster's time, so only while the nodes have plenty to do. More would
/// finish no sooner, and each wide job costs every node messages and refreshes.
const BACKLOG: Duration = Duration::from_secs(1);

/// No job counts for more of the backlog than this, or nodes would idle while it waits for a straggler or a store. One with
/// large state always counts in full, since most of its cost comes after its chunks.
const JOB_BACKLOG_MAX: Duration = Duration::from_millis(250);

/// Jobs that shuffle among most nodes of a large cluster take this many turns of their own. With more, each one's answers take
/// over 10 s. Brief scans pass them on every node, so those do not wait for them here. See `journal/903-turns-on-400-machines.md`.
const WIDE_SHUFFLES_MAX: u32 = 2;

/// A job may go ahead although its state does not fit, if it is this many times shorter than all that hold the memory.
/// Their state then spills for a while, which costs less than its waiting for them.
const SPILLS_OTHERS_IF_SHORTER_BY: u32 = 4;

/// A job's request for a turn to finish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Whose job it is.
    pub user: String,
    /// When the job was submitted, in microseconds since any moment that all nodes agree on.
    pub submitted: i64,
    /// What the job's coordinator forecasts.
    pub need: Need,
}

/// What a job needs of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// How long the job's next useful answer would take, if the job had the cluster to itself.
    pub work_left: Duration,
    /// How large the job's state will grow, if that is large at all.
    pub state_bytes: u64,
    /// Whether that large state is spread over much of a large cluster.
    pub has_wide_shuffle: bool,
    /// Whether the job has had a turn, and so holds that memory until it ends.
    pub has_begun: bool,
    /// Whether it is the job's turn now.
    pub is_finishing: bool,
    /// Whether it has its turn and yet maps and sends nothing, as when it waits for a store. It then keeps no other job out.
    pub is_stalled: bool,
    /// Whether the job's clients have gone.
    pub is_unwatched: bool,
}

impl Need {
    /// How much of [`BACKLOG`] the job takes while it finishes.
    fn backlog(&self) -> Duration {
        match self.state_bytes {
            _ if self.is_stalled || self.has_wide_shuffle => Duration::ZERO,
            0 => self.work_left.min(JOB_BACKLOG_MAX),
            _ => JOB_BACKLOG_MAX,
        }
    }
}

/// Each job's place: 0 if it may finish now, 1 if it is next, and so on. The cluster has `memory_bytes` for jobs' state.
pub(super) fn places<'a>(
    tickets: impl Iterator<Item = (&'a JobId, &'a Ticket)>,
    memory_bytes: u64,
) -> BTreeMap<JobId, u32> {
    let order = in_order(tickets.map(|(&job, ticket)| (job, ticket)).collect());
    // Larger state spills anyway, so any two jobs fit.
    let claim = |need: &Need| need.state_bytes.min(memory_bytes / 2);
    let holders = order.iter().filter(|(_, it)| it.need.has_begun && it.need.state_bytes > 0);
    let mut claimed_bytes: u64 = holders.clone().map(|(_, it)| claim(&it.need)).sum();
    let (first_release, first_holder) = holders.map(|(job, it)| (it.need.work_left, *job)).min().unzip();
    let [oldest_watched, oldest_unwatched] = [false, true].map(|it| oldest(&order, it).map(|at| order[at].0));

    let (mut backlog, mut wide_shuffles, mut waiting) = (Duration::ZERO, 0, 0);
    let place = |&(job, Ticket { need, .. }): &(JobId, &Ticket)| {
        // A job that does not fit still claims its memory, or smaller ones could keep it out for ever.
        let new_bytes = if need.has_begun { 0 } else { claim(need) };
        claimed_bytes += new_bytes;
        let fits = new_bytes == 0
            || claimed_bytes <= memory_bytes
            || need.work_left < first_release.unwrap_or_default() / SPILLS_OTHERS_IF_SHORTER_BY;
        let has_room = if need.has_wide_shuffle { wide_shuffles < WIDE_SHUFFLES_MAX } else { backlog < BACKLOG };
        if need.is_stalled || fits && (has_room || oldest_unwatched == Some(job)) {
            backlog += need.backlog();
            wide_shuffles += u32::from(need.has_wide_shuffle && !need.is_stalled);
            return (job, 0);
        }
        waiting += 1;
        (job, waiting)
    };
    let mut places = BTreeMap::from_iter(order.iter().map(place));
    // Priority inheritance: shorter jobs could otherwise keep every holder paused, and so the oldest job out, for ever.
    if [oldest_watched, oldest_unwatched].iter().flatten().any(|job| places[job] > 0)
        && let Some(former) = first_holder.and_then(|holder| places.insert(holder, 0)).filter(|&place| place > 0)
    {
        places.values_mut().filter(|place| **place > former).for_each(|place| *place -= 1);
    }
    places
}

fn in_order(mut tickets: Vec<(JobId, &Ticket)>) -> Vec<(JobId, &Ticket)> {
    // A job that is finishing counts half, so that noise in the forecasts does not make jobs take turns.
    let cost = |need: &Need| (need.is_unwatched, if need.is_finishing { need.work_left / 2 } else { need.work_left });
    tickets.sort_by_key(|&(job, ticket)| (cost(&ticket.need), job));
    let mut totals = BTreeMap::<&str, Duration>::new();
    let mut keyed = Vec::from_iter(tickets.into_iter().map(|(job, ticket)| {
        let ((is_unwatched, work), total) = (cost(&ticket.need), totals.entry(&ticket.user).or_default());
        *total = total.saturating_add(work);
        ((is_unwatched, *total), (job, ticket))
    }));
    keyed.sort_by_key(|&(key, _)| key);
    let mut order = Vec::from_iter(keyed.into_iter().map(|(_, listed)| listed));
    if let Some(at) = oldest(&order, false) {
        order[..=at].rotate_right(1);
    }
    order
}

/// The position of the oldest job that is not stalled, among either the watched or the unwatched.
fn oldest(order: &[(JobId, &Ticket)], is_unwatched: bool) -> Option<usize> {
    let is_candidate = |need: Need| need.is_unwatched == is_unwatched && !need.is_stalled;
    (0..order.len()).filter(|&at| is_candidate(order[at].1.need)).min_by_key(|&at| (order[at].1.submitted, order[at].0))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub(in crate::scheduling) fn needing(seconds: u64) -> Need {
        Need { work_left: Duration::from_secs(seconds), ..Need::default() }
    }

    /// The places of these users' jobs, the oldest first, in a cluster with 100 bytes of memory.
    fn places_of(jobs: &[(&str, Need)]) -> Vec<u32> {
        let ticket = |(submitted, &(user, need)): (i64, &(&str, Need))| {
            (JobId(submitted as u64), Ticket { user: user.to_owned(), submitted, need })
        };
        places(BTreeMap::from_iter((0..).zip(jobs).map(ticket)).iter(), 100).into_values().collect()
    }

    #[test]
    fn the_oldest_job_and_the_three_shortest_finish() {
        assert_eq!(places_of(&[9000, 50, 40, 30, 20, 10].map(|it| ("ann", needing(it)))), [0, 2, 1, 0, 0, 0]);
    }

    #[test]
    fn brief_jobs_wait_only_behind_a_second_of_work() {
        let brief = ("ann", Need { work_left: Duration::from_millis(40), ..Need::default() });
        assert_eq!(places_of(&[brief; 27]), [[0; 25].as_slice(), &[1, 2]].concat());
        let long = ["a", "b", "c", "d"].map(|user| (user, needing(100)));
        assert_eq!(places_of(&[long.as_slice(), &[brief; 5]].concat()), [0; 9]);
    }

    #[test]
    fn two_wide_shuffles_finish_at_once_and_keep_no_scan_waiting() {
        let shuffle = ("ann", Need { state_bytes: 1, has_wide_shuffle: true, ..needing(0) });
        let jobs = [[shuffle; 4].as_slice(), &[("bob", needing(1)); 5]].concat();
        assert_eq!(places_of(&jobs), [0, 0, 1, 2, 0, 0, 0, 0, 3]);
    }

    #[test]
    fn many_short_jobs_of_one_user_do_not_keep_anothers_out() {
        let jobs = [[("ann", needing(10)); 6].as_slice(), &[("bob", needing(25))]].concat();
        assert_eq!(places_of(&jobs), [0, 0, 0, 1, 2, 3, 0]);
    }

    #[test]
    fn only_a_much_shorter_job_overtakes_one_that_is_finishing() {
        let finishing = ["a", "b", "c", "d"].map(|user| (user, Need { is_finishing: true, ..needing(10) }));
        assert_eq!(places_of(&[finishing.as_slice(), &[("e", needing(6))]].concat()), [0, 0, 0, 0, 1]);
        assert_eq!(places_of(&[finishing.as_slice(), &[("e", needing(4))]].concat()), [0, 0, 0, 1, 0]);
    }

    #[test]
    fn a_stalled_job_takes_no_place_and_the_unwatched_share_an_extra_one() {
        let (stalled, unwatched) = (Need { is_stalled: true, ..needing(1) }, Need { is_unwatched: true, ..needing(1) });
        let needs = [[stalled, stalled, unwatched, unwatched].as_slice(), &[needing(9); 5]].concat();
        assert_eq!(places_of(&Vec::from_iter(needs.into_iter().map(|it| ("ann", it)))), [0, 0, 0, 2, 0, 0, 0, 0, 1]);
    }

    #[test]
    fn large_state_waits_for_memory_unless_it_is_brief() {
        let large = |state_bytes, seconds| ("ann", Need { state_bytes, ..needing(seconds) });
        let holder = ("bob", Need { has_begun: true, state_bytes: 40, ..needing(100) });
        assert_eq!(places_of(&[holder, holder, large(10, 60)]), [0, 0, 0]);
        assert_eq!(places_of(&[holder, holder, large(900, 50), large(10, 60), large(0, 70)]), [0, 0, 1, 2, 0]);
        assert_eq!(places_of(&[holder, holder, large(900, 20)]), [0, 0, 0]);
    }

    #[test]
    fn short_jobs_cannot_pause_all_those_whose_memory_the_oldest_waits_for() {
        let holder = |seconds| ("bob", Need { has_begun: true, state_bytes: 50, ..needing(seconds) });
        let oldest = ("ann", Need { state_bytes: 50, ..needing(900) });
        let jobs = [[oldest, holder(200), holder(100)].as_slice(), &[("cy", needing(3)); 4]].concat();
        assert_eq!(places_of(&jobs), [1, 2, 0, 0, 0, 0, 0]);
    }
}
