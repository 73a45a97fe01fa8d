//! Runs many nodes' policies against a modelled service, in simulated time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Decision, Policy, RequestId};
use crate::{Outcome, Priority, Repeat, Request, Settings, Time, Urgency};

const STEP: Duration = Duration::from_millis(5);
const SETTINGS: Settings = Settings {
    servers: 1,
    target_delay: Duration::from_millis(200),
    initial_limit: 8.0,
    spare_repeats_per_second: 0.0,
    patience: Duration::from_secs(45),
};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn read(urgency: impl Into<Urgency>) -> Request {
    Request { urgency: urgency.into(), bytes: 0, repeat: Repeat::Hedge(Duration::ZERO) }
}

/// Given the time and the server, says when and how an attempt ends, or that it never does.
type Service<'a> = &'a mut dyn FnMut(Time, usize) -> Option<(Time, Outcome)>;

/// A server that takes requests in order of arrival, and whose replies take `latency` besides.
fn first_come_first_served(per_second: u32, latency: Duration) -> impl FnMut(Time, usize) -> Option<(Time, Outcome)> {
    let mut busy_until = Time::ZERO;
    move |now, _| {
        busy_until = busy_until.max(now) + Duration::from_secs(1) / per_second;
        Some((busy_until + latency, Outcome::Answered(())))
    }
}

/// Nodes that each always have `backlog` requests to make.
struct Cluster {
    now: Time,
    backlog: usize,
    nodes: Vec<Policy>,
    /// The attempts in flight, by their end and a serial number.
    endings: BTreeMap<(Time, u64), (usize, RequestId, usize, Outcome)>,
    serial: u64,
}

/// What happened in one call of [`Cluster::run`].
#[derive(Debug, Default)]
struct Tally {
    attempts: u64,
    answers_by_node: BTreeMap<usize, u64>,
    given_up: u64,
    longest_delay: Duration,
}

impl Tally {
    fn answers(&self) -> u64 {
        self.answers_by_node.values().sum()
    }
}

impl Cluster {
    fn new(nodes: usize, backlog: usize, settings: Settings) -> Cluster {
        let nodes = (0..nodes).map(|_| Policy::new(settings)).collect();
        Cluster { now: Time::ZERO, backlog, nodes, endings: BTreeMap::new(), serial: 0 }
    }

    /// A cluster whose nodes have each made a request while the service was idle, as they do when they start.
    fn acquainted(nodes: usize, backlog: usize, settings: Settings) -> Cluster {
        let mut cluster = Cluster::new(nodes, 1, settings);
        cluster.run(1, &mut |now, _| Some((now + ms(20), Outcome::Answered(()))));
        Cluster { backlog, ..cluster }
    }

    fn run(&mut self, seconds: u64, service: Service) -> Tally {
        let (until, mut tally) = (self.now + Duration::from_secs(seconds), Tally::default());
        while self.now < until {
            self.now += STEP;
            while let Some(ending) = self.endings.first_entry().filter(|ending| ending.key().0 <= self.now) {
                let (node, id, slot, outcome) = ending.remove();
                let is_new_answer = outcome == Outcome::Answered(()) && self.nodes[node].requests.contains_key(&id);
                *tally.answers_by_node.entry(node).or_default() += u64::from(is_new_answer);
                self.nodes[node].on_outcome(self.now, id, slot, outcome);
            }
            (0..self.nodes.len()).for_each(|node| self.poll(node, service, &mut tally));
        }
        tally
    }

    fn poll(&mut self, node: usize, service: Service, tally: &mut Tally) {
        let policy = &mut self.nodes[node];
        while policy.requests.len() < self.backlog {
            policy.submit(self.now, read(Priority::Bulk));
        }
        for (id, decision) in policy.poll(self.now) {
            let Decision::Send { slot, server } = decision else {
                tally.given_up += 1;
                continue;
            };
            tally.attempts += 1;
            self.serial += 1;
            if let Some((end, outcome)) = service(self.now, server) {
                tally.longest_delay = tally.longest_delay.max(end - self.now);
                self.endings.insert((end, self.serial), (node, id, slot, outcome));
            }
        }
    }
}

#[test]
fn an_overloaded_service_is_kept_busy_with_a_short_queue_and_is_shared_fairly() {
    for nodes in [1, 16, 400] {
        let (mut cluster, mut service) =
            (Cluster::acquainted(nodes, 64, SETTINGS), first_come_first_served(400, ms(20)));
        cluster.run(30, &mut service);
        let tally = cluster.run(20, &mut service);
        assert!(tally.answers() > 400 * 20 * 9 / 10 && tally.given_up == 0, "{nodes} nodes: {}", tally.answers());
        assert!(tally.longest_delay < ms(1500), "{nodes} nodes: {:?}", tally.longest_delay);
        let least = tally.answers_by_node.values().min().unwrap();
        assert!(3 * least * nodes as u64 > tally.answers(), "{nodes} nodes: one got only {least}");
    }
}

#[test]
fn many_nodes_keep_fewer_requests_in_flight_than_there_are_nodes() {
    let (mut cluster, mut service) = (Cluster::acquainted(400, 8, SETTINGS), first_come_first_served(200, ms(20)));
    cluster.run(60, &mut service);
    assert!(cluster.endings.len() < 400, "{}", cluster.endings.len());
}

#[test]
fn a_distant_service_with_room_to_spare_is_not_held_back_even_if_it_was_once_near() {
    let mut cluster = Cluster::new(1, 256, SETTINGS);
    assert!(cluster.run(1, &mut |now, _| Some((now + ms(30), Outcome::Answered(())))).answers() > 5000);
    let mut distant = |now, _| Some((now + ms(1000), Outcome::Answered(())));
    cluster.run(240, &mut distant);
    assert!(cluster.run(10, &mut distant).answers() >= 9 * 256);
}

#[test]
fn retries_and_hedges_together_add_a_tenth() {
    let (mut cluster, mut count) = (Cluster::new(1, 10_000, SETTINGS), 0);
    // A tenth of the attempts stall and another tenth fail, which is twice what the budget pays for.
    let tally = cluster.run(2, &mut |now, _| {
        count += 1;
        let outcome = if count % 10 == 5 { Outcome::Failed(()) } else { Outcome::Answered(()) };
        (count % 10 != 0).then_some((now + ms(30), outcome))
    });
    assert!(tally.answers() > 1000, "{tally:?}");
    let repeats = cluster.nodes[0].statistics().repeats;
    assert!((tally.answers() / 20..=tally.answers() / 10 + 20).contains(&repeats), "{repeats} for {tally:?}");
}

#[test]
fn a_service_that_refuses_or_ignores_everything_is_only_probed_and_is_used_again_when_it_is_back() {
    for refuses in [true, false] {
        let mut cluster = Cluster::new(1, 64, Settings { spare_repeats_per_second: 10.0, ..SETTINGS });
        let mut away = |now, _| refuses.then_some((now, Outcome::Failed(())));
        let tally = cluster.run(40, &mut away);
        assert!(tally.attempts < 50 && tally.given_up == 0 && cluster.nodes[0].is_away(cluster.now), "{tally:?}");
        assert_eq!(cluster.run(10, &mut away).given_up, 64);
        assert!(cluster.run(4, &mut first_come_first_served(1000, ms(20))).answers() > 200, "{refuses}");
        assert!(!cluster.nodes[0].is_away(cluster.now));
    }
}

#[test]
fn a_server_that_dies_or_freezes_is_left_for_another_whatever_the_budget() {
    for refuses in [true, false] {
        let mut cluster = Cluster::new(1, 128, Settings { servers: 3, ..SETTINGS });
        let healthy = cluster.run(2, &mut |now, _| Some((now + ms(30), Outcome::Answered(()))));
        let oldest = *cluster.nodes[0].requests.last_key_value().unwrap().0;
        let tally = cluster.run(2, &mut |now, server| match server {
            1 => refuses.then_some((now, Outcome::Unreachable(()))),
            _ => Some((now + ms(30), Outcome::Answered(()))),
        });
        assert!(tally.answers() > healthy.answers() * 8 / 10, "{tally:?}");
        assert!(cluster.nodes[0].requests.iter().all(|(&id, it)| id > oldest && cluster.now - it.submitted < ms(200)));
    }
}

#[test]
fn priorities_go_in_order_and_jobs_take_turns_but_nothing_starves() {
    let mut policy = Policy::new(Settings { initial_limit: 100.0, ..SETTINGS });
    let block = |priority, job, rank| Urgency { priority, job, rank };
    let urgencies = [
        Priority::Background.into(),
        block(Priority::Bulk, 1, 0),
        block(Priority::FirstBlocks, 2, 9),
        block(Priority::FirstBlocks, 2, 3),
        block(Priority::FirstBlocks, 2, 4),
        block(Priority::FirstBlocks, 3, 7),
        block(Priority::Bulk, 1, 1),
        block(Priority::Bulk, 1, 2),
        Priority::Result.into(),
    ];
    urgencies.into_iter().for_each(|urgency| _ = policy.submit(ms(0), read(urgency)));
    let order = Vec::from_iter(policy.poll(ms(0)).into_iter().map(|(id, _)| id.0));
    assert_eq!(order, [8, 3, 5, 4, 2, 1, 6, 0, 7]);
}

#[test]
fn a_vital_request_passes_a_full_gate() {
    let mut policy = Policy::new(Settings { initial_limit: 1.0, ..SETTINGS });
    (0..10).for_each(|_| _ = policy.submit(ms(0), read(Priority::Result)));
    assert_eq!(policy.poll(ms(0)).len(), 1);
    let renewals = Vec::from_iter((0..20).map(|_| policy.submit(ms(1), read(Priority::Vital))));
    assert_eq!(Vec::from_iter(policy.poll(ms(1)).into_iter().map(|(id, _)| id)), renewals);
}

/// As when etcd's disk is slow, while commits and leases go on.
#[test]
fn vital_requests_do_not_shut_others_out_of_a_slow_service() {
    let mut cluster = Cluster::acquainted(1, 1, SETTINGS);
    let mut slow = |now, _| Some((now + ms(700), Outcome::Answered(())));
    cluster.run(10, &mut slow);
    let mut answers = 0;
    for _ in 0..20 {
        cluster.nodes[0].submit(cluster.now, read(Priority::Vital));
        answers += cluster.run(1, &mut slow).answers();
    }
    assert!(answers >= 20 + 5, "{answers}");
}

#[test]
fn results_do_not_wait_for_uploads_that_hold_all_the_room() {
    let mut policy = Policy::new(SETTINGS);
    (0..20).for_each(|_| _ = policy.submit(Time::ZERO, read(Priority::Background)));
    assert_eq!(policy.poll(Time::ZERO).len(), 8);
    let results = [(); 3].map(|()| policy.submit(ms(1), read(Priority::Result)));
    assert_eq!(Vec::from_iter(policy.poll(ms(1)).into_iter().map(|(id, _)| id)), results[..2]);
}

/// As after the loss of many nodes, when every exact scan fetches their blocks.
#[test]
fn first_blocks_do_not_wait_out_the_pauses_of_a_store_that_scans_have_saturated() {
    let (mut cluster, mut service) = (Cluster::acquainted(400, 8, SETTINGS), first_come_first_served(400, ms(20)));
    cluster.run(30, &mut service);
    let mut seconds_for_eight = |priority: Priority| {
        let (began, blocks) = (cluster.now, [(); 8].map(|()| cluster.nodes[7].submit(cluster.now, read(priority))));
        while blocks.iter().any(|id| cluster.nodes[7].requests.contains_key(id)) {
            cluster.run(1, &mut service);
        }
        (cluster.now - began).as_secs()
    };
    let waits = [Priority::FirstBlocks, Priority::AwaitedBlocks].map(&mut seconds_for_eight);
    println!("with passes, and without: {waits:?} s");
    assert!(waits[0] <= 2 && waits[1] > 4);
}
