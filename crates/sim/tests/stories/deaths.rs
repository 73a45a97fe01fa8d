//! Stories of how soon a death is noticed, and how much is mapped again for it.

use std::time::Duration;

use firstlight_sim::{Fault, Harm, Mark, Moment, Outcome, Scenario, Victim};

use super::{for_good, longest, run_story, seconds};

/// One node is left to redo what four had done since the last checkpoint, which must therefore be recent.
#[test]
fn four_nodes_of_five_die_at_once() {
    for refuses in [false, true] {
        for has_large_output in [false, true] {
            let faults = vec![for_good(60, Victim::Seats(0..4), Harm::Crash)];
            let outcomes =
                run_story(|calm| Scenario { nodes: 5, refuses, has_large_output, faults: faults.clone(), ..calm });
            let gap = longest(&outcomes, Outcome::longest_refresh_gap);
            println!(
                "four of five die (refusing: {refuses}, has_large_output: {has_large_output}): a gap of {gap:.1?}"
            );
            assert!(gap < seconds(10));
        }
    }
}

#[test]
fn a_reducers_death_costs_little_more_than_what_its_node_had_not_committed() {
    let faults = vec![for_good(80, Victim::ReduceTasks(1..2), Harm::Crash)];
    for outcome in run_story(|calm| Scenario { faults: faults.clone(), ..calm }) {
        // It had mapped 320 chunks, about 20 in each second.
        assert!(outcome.mapped_at.len() <= 3200 + 40, "{}", outcome.mapped_at.len());
    }
}

/// The coordinator's lease would keep the job waiting for over three seconds. The simulated client detects even a
/// crash only by silence.
#[test]
fn a_job_that_has_no_estimate_yet_soon_gets_past_its_coordinator() {
    for (harm, refuses, limit_ms) in
        [(Harm::Crash, true, 2200), (Harm::Crash, false, 2800), (Harm::Freeze, false, 2800)]
    {
        let (moment, delay) = (Moment::Start, Duration::from_millis(50));
        let faults = vec![Fault { moment, delay, ..for_good(0, Victim::Coordinator, harm) }];
        let outcomes = run_story(|calm| Scenario { reducers: 1, refuses, faults: faults.clone(), ..calm });
        let wait = longest(&outcomes, |outcome| outcome.refreshed_at[0]);
        println!("{harm:?} of a new job's coordinator (refusing: {refuses}): a first estimate after {wait:.1?}");
        assert!(wait < Duration::from_millis(limit_ms));
    }
}

#[test]
fn a_node_that_is_itself_cut_off_takes_no_job_over() {
    for seat in 1..8 {
        for harm in [Harm::CutFromNodes, Harm::CutFrom(0)] {
            let faults = vec![for_good(40, Victim::Seats(seat..seat + 1), harm)];
            let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..calm });
            assert!(outcomes.iter().all(|outcome| outcome.count(Mark::Takeover) == 0));
        }
    }
}

/// Each side has a witness that the other's coordinator is silent.
#[test]
fn two_sides_of_a_partition_do_not_take_a_job_back_and_forth() {
    for side in [0..3, 0..4, 0..5] {
        let faults = vec![for_good(40, Victim::Seats(side), Harm::CutFromNodes)];
        let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..calm });
        let most = outcomes.iter().map(|outcome| outcome.count(Mark::Takeover)).max().unwrap();
        println!("two sides: {most} takeovers, a gap of {:.1?}", longest(&outcomes, Outcome::longest_refresh_gap));
        assert!(most <= 4);
    }
}

#[test]
fn chunks_that_are_mapped_twice_by_a_speculative_run_are_counted() {
    let faults = vec![for_good(40, Victim::Seats(7..8), Harm::Slow)];
    for outcome in run_story(|calm| Scenario { has_large_output: true, faults: faults.clone(), ..calm }) {
        let twice = outcome.mapped_at.len() as u64 - 3200;
        assert!(outcome.count(Mark::SpeculativeRun) > 0 && twice > 4);
        // Each thread may finish a chunk after its last report.
        assert!(outcome.job_state.unwrap().stats().chunks_rerun.abs_diff(twice) <= 2);
    }
}

/// The pause falls at each moment of the rebuild in turn. The paused node holds retained runs, and takes partitions
/// over. With so many partitions, checkpoints are six seconds apart, so there is much to fetch.
#[test]
fn a_survivor_that_pauses_during_a_rebuild_causes_no_more_mapping() {
    let story = |calm: Scenario, pause| {
        let death = for_good(80, Victim::Seats(1..2), Harm::Crash);
        let delay = death.delay + Duration::from_millis(25 * calm.seed);
        let pause = Fault { delay, lasts: pause, ..for_good(80, Victim::Seats(5..6), Harm::Freeze) };
        Scenario { reducers: 200, refuses: true, faults: vec![death, pause], ..calm }
    };
    let [unpaused, paused] = [0, 800].map(|pause_ms| run_story(|calm| story(calm, Duration::from_millis(pause_ms))));
    let twice = |outcomes: &[Outcome]| Vec::from_iter(outcomes.iter().map(|outcome| outcome.mapped_at.len() - 3200));
    println!("mapped twice: {:?} with no pause, and {:?} with one", twice(&unpaused), twice(&paused));
    assert_eq!(twice(&paused), twice(&unpaused));
}

/// Recomputes are taken back from a node that turns slow or dies, and assigned again.
#[test]
fn chunks_that_are_mapped_again_for_a_rebuild_are_counted_once_for_each_time() {
    for harm in [Harm::Slow, Harm::Crash] {
        let second = Fault { moment: Moment::Recovery, delay: seconds(2), ..for_good(0, Victim::Seats(7..8), harm) };
        let faults = vec![for_good(20, Victim::ReduceTasks(1..2), Harm::Crash), second];
        for outcome in run_story(|calm| Scenario { eviction_percent: 100, faults: faults.clone(), ..calm }) {
            let (twice, reported) =
                (outcome.mapped_at.len() as u64 - 3200, outcome.job_state.unwrap().stats().chunks_rerun);
            // A node maps up to ten chunks between two reports, so each of the two may die with as many unreported.
            assert!(reported.abs_diff(twice) <= 2 * 10, "{harm:?}: {reported} were reported, of {twice}");
        }
    }
}

#[test]
fn nodes_that_come_back_relieve_a_busy_survivor_of_a_rebuild() {
    let deaths = Fault { lasts: seconds(3), ..for_good(60, Victim::Seats(1..5), Harm::Crash) };
    let rush = Fault { lasts: seconds(60), ..for_good(60, Victim::Seats(0..1), Harm::Busy) };
    let [died, busy, both] = [vec![deaths.clone()], vec![rush.clone()], vec![deaths, rush]].map(|faults| {
        let story = |calm| Scenario { nodes: 5, chunks: 640, refuses: true, eviction_percent: 100, ..calm };
        longest(&run_story(|calm| Scenario { faults: faults.clone(), ..story(calm) }), Outcome::longest_refresh_gap)
    });
    println!("four restart: {died:.1?}; the fifth is busy: {busy:.1?}; both: {both:.1?}");
    assert!(died + busy < seconds(30), "each alone costs too much: {died:?} and {busy:?}");
    assert!(both < seconds(30), "the rebuild waited for the survivor: {both:?}");
}
