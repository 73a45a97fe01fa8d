//! How coordinators learn their jobs' [`places`], with no master and nothing stored.
//!
//! A node sends the tickets of the jobs that it coordinates to a few *witnesses*, which rendezvous hashing picks from the
//! members. Each witness orders all the tickets that it holds, and replies with places. Tickets and places are soft
//! state: they are sent whole, renewed every second, and forgotten if they are not.
//!
//! Invariant: a fault can only let more jobs finish at once, and never stops one. A job goes by the best place that any
//! witness gives it, and a node that hears from none orders its own jobs by itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::{JobId, NodeId, mix};
use serde::{Deserialize, Serialize};

use super::places::{Ticket, places};
use crate::{Health, Time};

const WITNESSES: usize = 3;
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
const LIFETIME: Duration = Duration::from_secs(4);

/// A node that coordinates fewer queued jobs than this refuses no submit, however costly their refreshes are.
const QUEUED_BEFORE_REFUSING: usize = 8;

/// Submits are refused once queued jobs' refreshes take this share of the node, which is near all that they can have.
const REFRESH_SHARE_REFUSING: f64 = 0.12;
/// A job with `until_error` seldom joins the queue, so it is let in up to this.
const REFRESH_SHARE_REFUSING_ALL: f64 = 0.14;

/// A message between two nodes' waitlists. It may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WaitlistMessage {
    /// All the sender's tickets.
    Tickets(BTreeMap<JobId, Ticket>),
    /// The places of all the receiver's jobs, as the sender sees them.
    Places(BTreeMap<JobId, u32>),
}

/// What a waitlist asks its node to do.
#[derive(Debug)]
pub enum WaitlistAction {
    /// Send a message to a node, which may be this one.
    Send(NodeId, WaitlistMessage),
    /// Call [`Coordinator::on_place`](crate::Coordinator::on_place) for a job.
    Place(JobId, u32),
}

/// One node's view of its cluster.
#[derive(Clone, Copy)]
pub struct ClusterView<'a> {
    /// The nodes that hold leases.
    pub members: &'a [NodeId],
    /// This node's verdicts on them.
    pub health: &'a Health,
    /// The memory that they have for jobs' state, in all.
    pub state_bytes: u64,
}

/// One node's part in admission: for its own jobs, and as a witness for any node's.
#[derive(Default)]
pub struct Waitlist {
    own: BTreeMap<JobId, OwnTicket>,
    /// `None` if the witnesses know that this node has no tickets.
    renew_at: Option<Time>,
    /// Each witness's latest reply, and when it came.
    replies: BTreeMap<NodeId, (Time, BTreeMap<JobId, u32>)>,
    witnessed: BTreeMap<NodeId, Witnessed>,
}

struct OwnTicket {
    ticket: Ticket,
    since: Time,
    place: Option<u32>,
}

/// What a witness holds for one node.
struct Witnessed {
    heard_at: Time,
    tickets: BTreeMap<JobId, Ticket>,
    /// The jobs that the node has been told may finish. `None` until these tickets have had a reply.
    admitted: Option<BTreeSet<JobId>>,
}

impl Waitlist {
    /// Adds, updates or withdraws the ticket of a job that this node coordinates. Returns whether a poll is now due.
    pub fn set_ticket(&mut self, now: Time, job: JobId, ticket: Option<Ticket>) -> bool {
        let former = self.own.remove(&job);
        let is_news = former.is_some() != ticket.is_some();
        let (since, place) = former.map_or((now, None), |it| (it.since, it.place));
        self.own.extend(ticket.map(|ticket| (job, OwnTicket { ticket, since, place })));
        if is_news {
            self.renew_at = Some(now);
        }
        is_news
    }

    /// A message has arrived.
    pub fn on_message(&mut self, now: Time, from: NodeId, message: WaitlistMessage) {
        match message {
            WaitlistMessage::Tickets(tickets) => {
                self.witnessed.insert(from, Witnessed { heard_at: now, tickets, admitted: None });
            }
            WaitlistMessage::Places(places) => _ = self.replies.insert(from, (now, places)),
        }
    }

    /// What to do now. Call it after every message, and every [`TICK`](crate::TICK).
    pub fn poll(&mut self, now: Time, cluster: ClusterView<'_>) -> Vec<WaitlistAction> {
        let mut actions = Vec::new();
        let renews = self.renew_at.take_if(|at| *at <= now).is_some();
        if renews {
            self.renew_at = (!self.own.is_empty()).then_some(now + RENEWAL_PERIOD);
            let tickets =
                WaitlistMessage::Tickets(self.own.iter().map(|(&job, it)| (job, it.ticket.clone())).collect());
            actions.extend(witnesses(cluster).map(|witness| WaitlistAction::Send(witness, tickets.clone())));
        }
        self.answer_as_witness(now, cluster, &mut actions);
        self.place_own_jobs(now, cluster, renews, &mut actions);
        actions
    }

    /// Whether a submit of `user`'s must be refused, on a node that gives `refresh_share` of its time to the refreshes of
    /// queued jobs. Only the users with at least the mean number of those are refused.
    pub fn refuses(&self, user: &str, stops_early: bool, refresh_share: f64) -> bool {
        let queued = self.own.values().filter(|it| it.place.is_some_and(|place| place > 0));
        let owners = Vec::from_iter(queued.map(|it| it.ticket.user.as_str()));
        let (own, users) = (owners.iter().filter(|&&owner| owner == user).count(), BTreeSet::from_iter(&owners).len());
        let share_max = if stops_early { REFRESH_SHARE_REFUSING_ALL } else { REFRESH_SHARE_REFUSING };
        refresh_share > share_max && owners.len() >= QUEUED_BEFORE_REFUSING && own * users >= owners.len()
    }

    /// Replies to the nodes that have sent tickets, and tells any other whose jobs are to start or to pause.
    fn answer_as_witness(&mut self, now: Time, cluster: ClusterView<'_>, actions: &mut Vec<WaitlistAction>) {
        let has_news = self.witnessed.values().any(|it| it.admitted.is_none());
        self.witnessed.retain(|_, it| !it.tickets.is_empty() && now - it.heard_at < LIFETIME);
        if !has_news {
            return;
        }
        let all = places(self.witnessed.values().flat_map(|it| &it.tickets), cluster.state_bytes);
        for (&node, Witnessed { tickets, admitted, .. }) in &mut self.witnessed {
            let told = admitted.replace(tickets.keys().copied().filter(|job| all[job] == 0).collect());
            if told != *admitted {
                let places = tickets.keys().map(|&job| (job, all[&job])).collect();
                actions.push(WaitlistAction::Send(node, WaitlistMessage::Places(places)));
            }
        }
    }

    /// A coordinator's input may be dropped, so each is told its place again whenever its node `renews` the tickets.
    fn place_own_jobs(&mut self, now: Time, cluster: ClusterView<'_>, renews: bool, actions: &mut Vec<WaitlistAction>) {
        self.replies.retain(|_, (at, _)| now - *at < LIFETIME);
        let alone = renews.then(|| places(self.own.iter().map(|(job, it)| (job, &it.ticket)), cluster.state_bytes));
        for (job, own) in &mut self.own {
            let witnessed = self.replies.values().filter_map(|(_, places)| places.get(job)).min();
            let unwitnessed = alone.as_ref().filter(|_| now - own.since >= RENEWAL_PERIOD).map(|places| &places[job]);
            if let Some(&place) = witnessed.or(unwitnessed)
                && (own.place.replace(place) != Some(place) || renews)
            {
                actions.push(WaitlistAction::Place(*job, place));
            }
        }
    }
}

fn witnesses(cluster: ClusterView<'_>) -> impl Iterator<Item = NodeId> {
    let mut members = cluster.members.to_vec();
    members.sort_by_cached_key(|&node| (cluster.health.is_suspected(node), Reverse(mix(u64::MAX, node.seat.into()))));
    members.into_iter().take(WITNESSES)
}

#[cfg(test)]
mod tests {
    use super::super::places::tests::needing;
    use super::*;
    use crate::TICK;

    /// Eight nodes, each of which coordinates the job with its own number. A lower number is older and shorter.
    struct Nodes {
        now: Time,
        waitlists: BTreeMap<NodeId, Waitlist>,
        places: BTreeMap<JobId, u32>,
    }

    fn node(seat: u32) -> NodeId {
        NodeId { seat, incarnation: 1 }
    }

    fn ticket(user: &str, number: u32) -> Option<Ticket> {
        Some(Ticket { user: user.to_owned(), submitted: number.into(), need: needing(1 + u64::from(number)) })
    }

    impl Nodes {
        fn new() -> Nodes {
            let mut waitlists = BTreeMap::<_, Waitlist>::new();
            for seat in 0..8 {
                waitlists.entry(node(seat)).or_default().set_ticket(
                    Time::ZERO,
                    JobId(seat.into()),
                    ticket("ann", seat),
                );
            }
            Nodes { now: Time::ZERO, waitlists, places: BTreeMap::new() }
        }

        fn run(&mut self, ticks: u32, is_connected: bool) -> Vec<u32> {
            let (members, health) = (Vec::from_iter((0..8).map(node)), Health::default());
            let cluster = ClusterView { members: &members, health: &health, state_bytes: 100 };
            for &from in members.iter().cycle().take(8 * ticks as usize) {
                self.now += TICK / 8;
                for action in self.waitlists.get_mut(&from).map(|it| it.poll(self.now, cluster)).unwrap_or_default() {
                    match action {
                        WaitlistAction::Place(job, place) => _ = self.places.insert(job, place),
                        WaitlistAction::Send(to, message) if is_connected => {
                            self.waitlists.entry(to).and_modify(|it| it.on_message(self.now, from, message));
                        }
                        WaitlistAction::Send(..) => {}
                    }
                }
            }
            self.places.values().copied().collect()
        }
    }

    #[test]
    fn the_next_job_starts_at_once_when_one_ends_and_soon_when_a_coordinator_dies() {
        let mut nodes = Nodes::new();
        assert_eq!(nodes.run(14, true), [0, 0, 0, 0, 1, 2, 3, 4]);
        nodes.waitlists.get_mut(&node(0)).unwrap().set_ticket(nodes.now, JobId(0), None);
        assert_eq!(nodes.run(3, true)[4..6], [0, 2]);
        nodes.waitlists.remove(&node(1));
        assert_eq!(nodes.run(60, true)[4..], [0, 0, 1, 2]);
    }

    #[test]
    fn a_node_that_hears_no_witness_goes_on_alone_until_it_does() {
        let mut nodes = Nodes::new();
        assert_eq!(nodes.run(12, false), [0; 8]);
        assert_eq!(nodes.run(25, true), [0, 0, 0, 0, 1, 2, 3, 4]);
        assert_eq!(nodes.run(60, false), [0; 8]);
    }

    #[test]
    fn only_the_users_who_fill_the_queue_are_refused_and_only_past_the_refreshes_share() {
        let mut nodes = Nodes::new();
        for number in 10..20 {
            let user = if number == 19 { "bob" } else { "ann" };
            nodes.waitlists.get_mut(&node(0)).unwrap().set_ticket(Time::ZERO, JobId(number), ticket(user, 100));
        }
        nodes.run(14, true);
        let refuses = |user, stops_early, share| nodes.waitlists[&node(0)].refuses(user, stops_early, share);
        assert!(refuses("ann", false, 0.13) && refuses("ann", true, 0.15));
        assert!(!refuses("ann", false, 0.1) && !refuses("ann", true, 0.13));
        assert!(!refuses("bob", false, 0.3) && !refuses("cy", false, 0.3));
        assert!(!nodes.waitlists[&node(7)].refuses("ann", false, 1.0));
    }
}
