//! Nodes that join and leave on purpose.

use super::*;

#[test]
fn a_node_that_drains_costs_no_recovery() {
    for victim in [Victim::Coordinator, Victim::ReduceTasks(1..2), Victim::Seats(7..8), Victim::Seats(0..4)] {
        let gap = |harm| {
            let outcomes = run_story(|calm| Scenario { faults: vec![for_good(40, victim.clone(), harm)], ..calm });
            let recomputes: u64 = outcomes.iter().map(|it| it.count(Mark::Recompute)).sum();
            (outcomes.iter().map(Outcome::longest_refresh_gap).max().unwrap(), recomputes)
        };
        let ((drained, recomputes), (crashed, _)) = (gap(Harm::Drain), gap(Harm::Crash));
        println!("{victim:?}: a gap of {drained:.1?} if drained, and of {crashed:.1?} if crashed");
        assert_eq!(recomputes, 0);
        assert!(drained < Duration::from_millis(2500));
    }
}

#[test]
fn any_fault_may_strike_during_a_drain() {
    for harm in [Harm::Crash, Harm::Freeze, Harm::Isolate, Harm::Deafen, Harm::Drain] {
        for victim in [Victim::Coordinator, Victim::ReduceTasks(0..1), Victim::Seats(0..1)] {
            run_story_often(30, |calm| {
                let second =
                    Fault { delay: Duration::from_millis(300 + 60 * calm.seed), ..for_good(40, victim.clone(), harm) };
                Scenario { faults: vec![for_good(40, Victim::Coordinator, Harm::Drain), second], ..calm }
            });
        }
    }
}

#[test]
fn nodes_that_join_shorten_a_running_job() {
    for blocking in [false, true] {
        let length = |lasts| {
            let away = Fault {
                moment: Moment::Start,
                delay: Duration::ZERO,
                victim: Victim::Seats(6..8),
                harm: Harm::Crash,
                lasts,
            };
            let outcomes = run_story(|calm| Scenario { blocking, chunks: 12_800, faults: vec![away.clone()], ..calm });
            outcomes.iter().map(|it| it.ended_at.unwrap()).max().unwrap()
        };
        let (six, eight) = (length(FOREVER), length(seconds(20)));
        println!("blocking {blocking}: {six:.1?} on six nodes, {eight:.1?} if two more join after 20 s");
        assert!(eight < six * 9 / 10);
    }
}
