//! Failure stories. Each says what befalls a job, and what that may cost; the promises are checked in all of them.
//!
//! Times are virtual, so they are exact. To see the figures: `cargo test --release -p firstlight-sim -- --nocapture`.

mod deaths;
mod digests;
mod heavy;
mod opening;
mod overload;
mod regressions;
mod revisions;
mod sinks;
mod stages;
mod starvation;
mod turnover;
mod upgrades;
mod windows;

use std::time::Duration;

use firstlight_protocol::Ending;
use firstlight_sim::{FOREVER, Fault, Harm, Hazards, Mark, Moment, Outcome, Scenario, Victim};
use rayon::prelude::*;

/// Each story is told this many times, with different timings.
const REPETITIONS: u64 = 10;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn for_good(percent: u32, victim: Victim, harm: Harm) -> Fault {
    Fault { moment: Moment::Coverage(percent), delay: Duration::from_millis(300), victim, harm, lasts: FOREVER }
}

fn finish(scenario: &Scenario) -> Outcome {
    let outcome = scenario.run();
    assert_eq!(outcome.violation, None, "{scenario:?}");
    assert_eq!(outcome.job_state.as_ref().expect("the job began").ending, Some(Ending::Finished), "{scenario:?}");
    assert_eq!(outcome.struck_at.len(), scenario.faults.len(), "a fault missed the job: {scenario:?}");
    outcome
}

fn run_story(story: impl Fn(Scenario) -> Scenario + Sync) -> Vec<Outcome> {
    run_story_often(REPETITIONS, story)
}

fn run_story_often(repetitions: u64, story: impl Fn(Scenario) -> Scenario + Sync) -> Vec<Outcome> {
    (0..repetitions).into_par_iter().map(|seed| finish(&story(Scenario::calm(seed)))).collect()
}

fn moves(outcome: &Outcome) -> u64 {
    outcome.job_state.as_ref().expect("the job began").stats().partitions_rebuilt
}

fn longest(outcomes: &[Outcome], time: impl Fn(&Outcome) -> Duration) -> Duration {
    outcomes.iter().map(time).max().expect("a story is told at least once")
}

#[test]
fn a_clean_run_suspects_nobody_and_repeats_nothing() {
    let stories: [fn(Scenario) -> Scenario; 6] = [
        |calm| calm,
        |calm| Scenario { has_large_output: true, ..calm },
        |calm| Scenario { blocking: true, ..calm },
        |calm| Scenario { chunks: 320, map_time: seconds(10), reduce_time: seconds(8), ..calm },
        |calm| Scenario { latency: seconds(1) / 10, store_latency: seconds(1) / 2, ..calm },
        |calm| Scenario { huge_partition: Some(1), ..calm },
    ];
    for (number, story) in stories.into_iter().enumerate() {
        for outcome in run_story(story) {
            for mark in
                [Mark::Recovering, Mark::Takeover, Mark::ReducerMoved, Mark::SpeculativeRun, Mark::OverlapDropped]
            {
                assert_eq!(outcome.count(mark), 0, "{mark:?} in story {number}");
            }
            assert_eq!(outcome.mapped_at.len(), story(Scenario::calm(0)).chunks as usize, "in story {number}");
        }
    }
}

/// The block's node falls five seconds behind, or is still on it when all else is done, so it looks like a straggler.
/// The map task may therefore be run speculatively, but nothing may be moved.
#[test]
fn a_block_that_takes_ten_seconds_is_speculated_at_most_once_and_moves_nothing() {
    for outcome in run_story(|calm| Scenario { huge_block: Some(7), ..calm }) {
        assert!(outcome.count(Mark::SpeculativeRun) <= 1);
        for mark in [Mark::Recovering, Mark::Takeover, Mark::ReducerMoved, Mark::Recompute] {
            assert_eq!(outcome.count(mark), 0, "{mark:?}");
        }
        assert!(outcome.mapped_at.len() <= 3200 + 200 * outcome.count(Mark::SpeculativeRun) as usize);
        assert!(
            outcome.job_state.unwrap().stats().chunks_rerun <= outcome.mapped_at.len() as u64 - 3200,
            "nothing was lost"
        );
    }
}

/// Until it has been as slow elsewhere, it looks just like a reducer that is a hundred times slower, which must move.
#[test]
fn a_partition_that_takes_ten_seconds_is_moved_at_most_once() {
    for outcome in run_story(|calm| Scenario { huge_partition: Some(1), reduce_time: seconds(1) / 10, ..calm }) {
        assert!(moves(&outcome) <= 1);
        assert!(outcome.mapped_at.len() <= 3200 + 200 * moves(&outcome) as usize);
        assert_eq!((outcome.count(Mark::Takeover), outcome.count(Mark::SpeculativeRun)), (0, 0));
    }
}

#[test]
fn no_fault_holds_up_a_refresh_for_ten_seconds() {
    use Harm::*;
    let harms =
        [Crash, Freeze, Slow, SlowReducing, NoRoom, Isolate, CutFromStore, CutFromNodes, Mute, Deafen, CutFrom(2)];
    for eviction_percent in [0, 30] {
        for harm in harms {
            let gaps = [Victim::Coordinator, Victim::ReduceTasks(1..2), Victim::Seats(7..8)].map(|victim| {
                let faults = vec![for_good(40, victim, harm)];
                let repetitions = |has_large_output| {
                    run_story(|calm| Scenario { has_large_output, eviction_percent, faults: faults.clone(), ..calm })
                };
                [false, true].into_iter().flat_map(repetitions).map(|it| it.longest_refresh_gap()).max().unwrap()
            });
            println!(
                "{eviction_percent}% evicted, {harm:?} of the coordinator, a reducer, a mapper: gaps of {gaps:.1?}"
            );
            assert!(gaps.iter().all(|&gap| gap < seconds(10)));
        }
    }
}

#[test]
fn losing_one_node_of_sixteen_late_in_a_job_adds_at_most_a_quarter() {
    for has_large_output in [false, true] {
        let job = |calm| Scenario { has_large_output, nodes: 16, maps: 240, chunks: 19_200, reducers: 16, ..calm };
        let clean = run_story(job);
        for victim in [Victim::Coordinator, Victim::ReduceTasks(5..6)] {
            let harmed =
                run_story(|calm| Scenario { faults: vec![for_good(80, victim.clone(), Harm::Crash)], ..job(calm) });
            let ratio = |(a, b): (&Outcome, &Outcome)| a.ended_at.unwrap().div_duration_f64(b.ended_at.unwrap());
            let worst = harmed.iter().zip(&clean).map(ratio).fold(0.0, f64::max);
            println!("{victim:?} lost at 80%: at worst {worst:.2} times as long");
            assert!(worst <= 1.25);
        }
    }
}

#[test]
fn mapping_keeps_its_pace_while_one_reducer_in_twenty_is_stuck() {
    for harm in [Harm::Freeze, Harm::SlowReducing] {
        let faults = vec![for_good(20, Victim::ReduceTasks(10..12), harm)];
        let (calm, reduce_time) = (Scenario::calm(0), seconds(1) / 5);
        let outcome =
            finish(&Scenario { nodes: 40, maps: 200, chunks: 24_000, reducers: 40, reduce_time, faults, ..calm });

        let struck = outcome.struck_at[0];
        let mapped =
            |from: Duration| outcome.mapped_at.iter().filter(|&at| (from..from + seconds(1)).contains(at)).count();
        let slowest = (0..10).map(|second| mapped(struck + seconds(second))).min().unwrap();
        let pace = slowest as f64 / mapped(struck - seconds(1)) as f64;
        println!("{harm:?} of 5% of the reducers: in its worst second, mapping retained {pace:.2} of its pace");
        assert!(pace >= 0.8);
        assert_eq!(moves(&outcome), 2);
    }
}

/// Nothing was saved, so all of the job so far is mapped again, which alone takes seven seconds.
#[test]
fn a_node_that_turns_slow_or_dies_does_not_hold_up_a_recompute_for_ten_seconds() {
    let [slow, dead] = [Harm::Slow, Harm::Crash].map(|harm| {
        let second =
            Fault { moment: Moment::Recovery, delay: Duration::ZERO, ..for_good(0, Victim::Seats(7..8), harm) };
        let faults = vec![for_good(20, Victim::ReduceTasks(1..2), Harm::Crash), second];
        // In one run of a hundred, the slow node used to be given a later speculative run.
        let outcomes = run_story_often(100, |calm| Scenario { eviction_percent: 100, faults: faults.clone(), ..calm });
        outcomes.iter().map(Outcome::longest_refresh_gap).max().unwrap()
    });
    println!("a recompute with a slow node: a gap of {slow:.1?}; with a dead one: {dead:.1?}");
    assert!(slow < seconds(10) && dead < seconds(10));
}

#[test]
fn a_reducer_that_turns_slow_during_a_recovery_is_moved_too() {
    let slow = Fault {
        moment: Moment::Recovery,
        delay: Duration::ZERO,
        ..for_good(0, Victim::ReduceTasks(2..3), Harm::SlowReducing)
    };
    let faults = vec![for_good(40, Victim::Coordinator, Harm::Crash), slow];
    for outcome in run_story(|calm| Scenario { reduce_time: seconds(1) / 5, faults: faults.clone(), ..calm }) {
        assert_eq!((outcome.count(Mark::SlowReducerMoved), moves(&outcome)), (1, 2));
    }
}

#[test]
fn every_node_dies_as_the_result_is_being_committed() {
    let (moment, victim) = (Moment::Coverage(100), Victim::Seats(0..8));
    let faults = vec![Fault { moment, delay: Duration::ZERO, victim, harm: Harm::Crash, lasts: seconds(5) }];
    for outcome in run_story(|calm| Scenario { faults: faults.clone(), ..calm }) {
        assert_eq!(outcome.count(Mark::TakeoverAtLastCut), 1);
        assert_eq!(outcome.count(Mark::CheckpointRestored), 4);
        assert!(outcome.mapped_at.len() < 3200 * 5 / 4, "only what follows the checkpoints is mapped again");
    }
}

#[test]
fn a_coordinator_that_wakes_after_its_lease_has_gone_changes_nothing() {
    let faults = vec![Fault { lasts: seconds(8), ..for_good(30, Victim::Coordinator, Harm::Freeze) }];
    for outcome in run_story(|calm| Scenario { clients: 3, faults: faults.clone(), ..calm }) {
        assert_eq!((outcome.count(Mark::Takeover), moves(&outcome)), (1, 1));
    }
}

/// The deposed node serves clients again before it learns of the fence, and they have seen later answers elsewhere.
/// Half of them forget that when they attach, so only the stored cut can protect them. `scripts/break-rules` tells
/// this story with a floor that ignores it.
#[test]
fn a_deposed_coordinator_shows_nothing_old_to_a_client_that_has_just_come() {
    let faults = vec![Fault { lasts: seconds(12), ..for_good(20, Victim::Coordinator, Harm::Freeze) }];
    let hazards = Hazards { until: FOREVER, reattach_percent: 30, ..Hazards::default() };
    let (clients, store_latency) = (200, seconds(1) / 2);
    let outcomes =
        run_story(|calm| Scenario { clients, store_latency, hazards: hazards.clone(), faults: faults.clone(), ..calm });
    assert!(outcomes.iter().any(|outcome| outcome.count(Mark::StaleAnswerRefused) > 0), "nothing old was offered");
}
