//! The detector against scripted peers. Whole clusters are tested in the simulator.

use std::time::Duration;

use super::budget::MoveBudget;
use super::*;
use crate::coordinator::fixtures::batch_spec;
use crate::{Failover, JobState, Time};

const PEERS: u32 = 4;

fn node(seat: u32) -> NodeId {
    NodeId { seat, incarnation: 1 }
}

/// Node 0, which watches the others. Each answers its pings at once, unless it has no vitals.
struct Observer {
    detector: Detector,
    now: Time,
    members: Vec<NodeId>,
    vitals: BTreeMap<NodeId, Vitals>,
    followed: BTreeSet<NodeId>,
    pings: usize,
    verdicts: Vec<(NodeId, Reason)>,
}

impl Observer {
    fn new(timeouts: Timeouts) -> Observer {
        Observer {
            detector: Detector::new(Time::ZERO, node(0), timeouts),
            now: Time::ZERO,
            members: (0..=PEERS).map(node).collect(),
            vitals: (1..=PEERS).map(|seat| (node(seat), Vitals { slowdown: 1, ..Vitals::default() })).collect(),
            followed: BTreeSet::new(),
            pings: 0,
            verdicts: Vec::new(),
        }
    }

    /// Lets `millis` pass, in ticks that are `gap` apart.
    fn run(&mut self, millis: u64, gap: Duration) {
        let watched = Watchlist {
            nodes: (1..=PEERS).map(node).collect(),
            followed: self.followed.clone(),
            ..Watchlist::default()
        };
        let until = self.now + Duration::from_millis(millis);
        while self.now < until {
            self.now += gap;
            let findings = self.detector.on_tick(self.now, &self.members, &watched, 0, 1);
            self.verdicts.extend(findings.verdicts);
            self.pings += findings.messages.len();
            for (to, _) in findings.messages {
                self.vitals.get(&to).map(|&vitals| self.detector.on_message(to, vitals, HealthMessage::Ack));
            }
        }
    }
}

#[test]
fn a_silent_peer_gets_one_verdict_after_the_scaled_timeout() {
    for scale in [1, 3] {
        let mut observer = Observer::new(Timeouts::scaled(scale as f64));
        observer.vitals.remove(&node(1));
        observer.run(2000 * scale - 100, TICK);
        assert_eq!(observer.verdicts, []);
        observer.run(10_000, TICK);
        assert_eq!(observer.verdicts, [(node(1), Reason::Silent)]);
    }
}

#[test]
fn a_late_observer_pings_less_and_doubts_silence_but_not_a_lease_or_a_refusal() {
    let [mut prompt, mut late] = [(); 2].map(|()| Observer::new(Timeouts::default()));
    late.vitals.retain(|peer, _| peer.seat > 2);
    prompt.run(6000, TICK);
    late.run(6000, 6 * TICK);
    assert!(late.pings * 4 < prompt.pings, "{} against {}", late.pings, prompt.pings);
    assert_eq!(late.verdicts, []);

    late.members.retain(|&member| member != node(1));
    late.detector.on_refused(node(2));
    late.run(600, 6 * TICK);
    assert_eq!(late.verdicts, [(node(1), Reason::LeaseExpired), (node(2), Reason::Exited)]);
}

#[test]
fn a_pause_of_the_observer_is_blamed_on_nobody() {
    let mut observer = Observer::new(Timeouts::default());
    observer.vitals.clear();
    observer.run(1000, TICK);
    observer.run(60_000, Duration::from_secs(60));
    assert_eq!(observer.detector.health().suspects().count(), 0);
}

#[test]
fn a_node_is_starved_only_if_most_others_are_not_and_then_has_no_allowance() {
    let mut observer = Observer::new(Timeouts::default());
    observer.vitals.values_mut().for_each(|vitals| *vitals = Vitals { slowdown: 8, jobs: 3, ..Vitals::default() });
    observer.run(5000, TICK);
    assert_eq!((observer.verdicts.len(), observer.detector.health().allowance(node(1))), (0, 24));

    observer.vitals.entry(node(1)).and_modify(|vitals| vitals.slowdown = 100);
    observer.run(2000, TICK);
    assert_eq!(observer.verdicts, [(node(1), Reason::Starved)]);
    assert_eq!(observer.detector.health().allowance(node(1)), 1);
}

#[test]
fn a_node_is_found_starved_beside_others_whose_work_was_too_quick_to_measure() {
    let mut observer = Observer::new(Timeouts::default());
    observer.vitals.iter_mut().for_each(|(&peer, vitals)| vitals.slowdown = if peer == node(1) { 100 } else { 0 });
    observer.run(2000, TICK);
    assert_eq!(observer.verdicts, [(node(1), Reason::Starved)]);
}

#[test]
fn a_job_may_leave_only_a_few_stragglers_in_a_period() {
    let (mut budget, period) = (MoveBudget::default(), Duration::from_secs(10));
    let mut spend_all = |now, nodes| (0..nodes).filter(|_| budget.try_spend(now, period, nodes)).count();
    assert_eq!([spend_all(Time::ZERO, 8), spend_all(period / 2, 8), spend_all(period, 400)], [2, 0, 50]);
}

/// The time until each of five busy nodes has found node 1 starved, once that runs for only 50 ms of each second.
fn times_to_find_a_stuttering_node() -> Vec<Duration> {
    let members: Vec<NodeId> = (0..=PEERS).map(node).collect();
    let watched = Watchlist { nodes: members.iter().copied().collect(), ..Watchlist::default() };
    let start = |&me| (Detector::new(Time::ZERO, me, Timeouts::default()), CpuShare::default());
    let mut nodes: Vec<_> = members.iter().map(start).collect();
    let (struck, mut found) = (50u32, BTreeMap::new());
    for tick in 1..=struck + 200 {
        let is_stuttering = |id| id == node(1) && tick > struck;
        for &id in members.iter().filter(|&&id| !is_stuttering(id) || tick.is_multiple_of(10)) {
            let (detector, cpu_share) = &mut nodes[id.seat as usize];
            let (elapsed, got) = if is_stuttering(id) { (10 * TICK, TICK) } else { (TICK, 2 * TICK) };
            cpu_share.add(elapsed, 2, got);
            detector.on_tick(tick * TICK, &members, &watched, cpu_share.slowdown(), 1);
            if detector.health().is_starved(node(1)) {
                found.entry(id).or_insert((tick - struck) * TICK);
            }
            let vitals = detector.health().own_vitals();
            nodes.iter_mut().for_each(|(peer, _)| peer.on_heard(id, Some(vitals)));
        }
    }
    assert_eq!(found.len(), members.len(), "some node never found it");
    found.into_values().collect()
}

/// The refresh timer leaves 4 s for a fault.
#[test]
fn a_node_that_runs_for_a_twentieth_of_each_second_is_found_starved_in_the_time_left_for_a_fault() {
    let times = times_to_find_a_stuttering_node();
    assert!(times.iter().all(|&time| time < Duration::from_secs(4)), "found too late: {times:?}");
}

/// Its peers keep the vitals that it sent as it woke until they next ping it, which its stretch puts off.
#[test]
fn a_peer_that_paused_once_is_not_found_starved() {
    let mut observer = Observer::new(Timeouts::default());
    observer.run(1000, TICK);
    observer.detector.on_heard(node(1), Some(Vitals { slowdown: 15, stretch: STRETCH_MAX, ..Vitals::default() }));
    observer.run(10_000, TICK);
    assert_eq!(observer.verdicts, []);
}

#[test]
fn a_peer_whose_lateness_is_fading_is_not_found_starved_any_sooner() {
    let (mut observer, mut peaks) = (Observer::new(Timeouts::default()), super::vitals::Peaks::default());
    observer.run(1000, TICK);
    for gap in [20 * TICK].into_iter().chain([TICK; 20]) {
        observer.detector.on_heard(node(1), Some(peaks.on_tick(gap, 15, 1, 0)));
        observer.run(100, TICK);
    }
    assert_eq!(observer.verdicts, []);
}

/// Node 0 serves a stream of the job that node 1 coordinates, and hears only the peers from seat `first_heard` on. Ticks
/// are `gap` apart. Returns the milliseconds after which the stream ends, if it does within ten seconds.
fn stream_ends_after(first_heard: u32, gap: Duration, job_goes_on: bool, resumes: bool) -> Option<u128> {
    let mut observer = Observer::new(Timeouts::default());
    observer.vitals.retain(|peer, _| peer.seat >= first_heard);
    observer.followed.insert(node(1));
    let mut stored = JobState::blank(&batch_spec(), node(1));
    let health = observer.detector.health();
    let (mut failover, _) = Failover::attach(Time::ZERO, &stored, resumes, node(0), &observer.members, health);
    while observer.now < Duration::from_secs(10) {
        observer.run(1, gap);
        stored.revision += u64::from(job_goes_on);
        if failover.is_left_behind(observer.now, &stored, observer.detector.health()) {
            return Some(observer.now.as_millis());
        }
    }
    None
}

#[test]
fn a_stream_ends_soon_on_a_node_that_is_cut_off_from_most_however_late_that_runs() {
    assert!(stream_ends_after(4, TICK, true, false).is_some_and(|millis| millis <= 1500));
    assert!(stream_ends_after(4, 5 * TICK, true, false).is_some_and(|millis| millis <= 4500));
}

#[test]
fn a_stream_stays_while_half_the_peers_answer_or_all_may_be_frozen() {
    assert_eq!(stream_ends_after(1, TICK, true, true), None);
    assert_eq!(stream_ends_after(3, TICK, true, true), None);
    assert_eq!(stream_ends_after(4, TICK, false, false), None);
    assert!(stream_ends_after(4, TICK, false, true).is_some(), "a client that resumes can go elsewhere");
}

#[test]
fn a_node_whose_peers_have_exited_is_not_cut_off() {
    let mut observer = Observer::new(Timeouts::default());
    observer.vitals.clear();
    observer.followed.insert(node(1));
    observer.run(2000, TICK);
    assert!(observer.detector.health().is_isolated_from(node(1)));
    (1..=2).for_each(|seat| observer.detector.on_refused(node(seat)));
    observer.run(100, TICK);
    assert!(!observer.detector.health().is_isolated_from(node(1)));
}

#[test]
fn a_stream_waits_for_a_successor_that_is_in_reach_and_has_yet_to_start() {
    let ends_after_s = |successor: u32| {
        let mut observer = Observer::new(Timeouts::default());
        observer.vitals.remove(&node(2));
        let stored = JobState::blank(&batch_spec(), node(successor));
        let mut failover = Failover::new(Time::ZERO, stored.epoch, node(PEERS));
        (1..60).find(|_| {
            observer.run(1000, TICK);
            let Observer { now, members, detector, .. } = &observer;
            failover.on_feed_lost(*now, &stored, node(0), members, detector.health()).ends_if_leased
        })
    };
    assert_eq!([0, 1, 2].map(ends_after_s), [Some(16), Some(16), Some(5)]);
}
