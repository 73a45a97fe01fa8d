//! Stories of how a job opens on its table's sample.

use std::time::Duration;

use firstlight_sim::{FIRST_SAMPLED_SEED, Fault, Harm, Mark, Moment, Outcome, Scenario, Victim};
use rayon::prelude::*;

use super::{for_good, longest, moves, run_story, run_story_often, seconds};

/// The sample is 4% of the table, and its first 64 chunks make the estimate usable.
fn sampled(calm: Scenario) -> Scenario {
    Scenario { sample_levels: vec![4, 4, 8, 16, 32, 64], usable_percent: 2, reducers: 1, ..calm }
}

fn at_the_start(victim: Victim, harm: Harm) -> Fault {
    Fault { moment: Moment::Start, delay: Duration::from_millis(20), ..for_good(0, victim, harm) }
}

#[test]
fn the_second_answer_is_usable_and_holds_no_more_than_it_needs() {
    for nodes in [1, 4, 8, 64] {
        for outcome in run_story(|calm| Scenario { nodes, map_time: Duration::from_millis(5), ..sampled(calm) }) {
            assert_eq!(outcome.cut_sizes[..2], [4, 64], "on {nodes} nodes");
        }
    }
}

/// The period ends while one node is still mapping its part of the lowest level.
#[test]
fn no_estimate_rests_on_part_of_the_lowest_level() {
    for has_large_output in [false, true] {
        let (huge_block, map_time) = (Some(3200 - 128), Duration::from_millis(15));
        for outcome in run_story(|calm| Scenario { has_large_output, huge_block, map_time, ..sampled(calm) }) {
            assert!(outcome.cut_sizes[0] >= 4, "{:?}", outcome.cut_sizes);
        }
    }
}

#[test]
fn workers_start_while_the_first_job_state_is_being_stored() {
    for outcome in run_story(|calm| Scenario { store_latency: seconds(1), ..sampled(calm) }) {
        assert!(outcome.mapped_at[3] < seconds(1) / 4, "{:?}", outcome.mapped_at[3]);
    }
}

/// The coordinator reaches its workers but not the store, so its successor starts from nothing while they have tasks.
#[test]
fn a_first_job_state_that_was_announced_and_never_stored_misleads_no_worker() {
    let seeds = (0..300).into_par_iter().chain(FIRST_SAMPLED_SEED..FIRST_SAMPLED_SEED + 300);
    let outcomes = seeds.map(|seed| {
        let mut scenario = Scenario::random(seed);
        let cut_off = at_the_start(Victim::Seats(0..1), Harm::CutFromStore);
        scenario.faults.push(Fault { delay: Duration::ZERO, lasts: seconds(10), ..cut_off });
        let outcome = scenario.run();
        assert_eq!(outcome.violation, None, "seed {seed}");
        outcome
    });
    let began_afresh =
        |outcome: &Outcome| outcome.job_state.as_ref().is_some_and(|state| state.next_map_task > 1 << 32);
    assert!(outcomes.filter(began_afresh).count() >= 100);
}

#[test]
fn a_job_that_is_alone_maps_on_while_it_waits_for_its_answers() {
    let job = |calm| Scenario { nodes: 4, map_time: Duration::from_millis(10), ..sampled(calm) };
    for usable_percent in [2, 100] {
        let with = run_story(|calm| Scenario { usable_percent, ..job(calm) });
        let without = run_story(|calm| Scenario { sample_levels: Vec::new(), usable_percent, ..job(calm) });
        let [with, without] = [with, without].map(|outcomes| longest(&outcomes, |it| it.ended_at.unwrap()));
        println!("usable at {usable_percent}%: exact after {with:.2?} with a sample, and {without:.2?} without");
        assert!(with.div_duration_f64(without) < 1.05);
    }
}

/// Each answer takes longer than any straggler's timeout, and all that time the nodes have chunks that they may not map.
#[test]
fn waiting_at_the_horizon_is_not_straggling_and_does_not_widen_the_job() {
    for outcome in run_story(|calm| Scenario { nodes: 4, reduce_time: seconds(8), ..sampled(calm) }) {
        assert_eq!((outcome.count(Mark::SpeculativeRun), moves(&outcome)), (0, 0));
        let early = outcome.mapped_at.iter().filter(|&&at| at < outcome.refreshed_at[0]).count();
        assert!(early <= 8 * 4, "{early} chunks were mapped before the first answer");
    }
}

#[test]
fn a_fault_of_an_opening_node_costs_one_timeout() {
    use Harm::*;
    // A slow coordinator is a slow reducer too, and cannot tell.
    let stories = [Crash, Freeze, Isolate, Mute, Deafen, NoRoom].map(|harm| (harm, [4, 4]));
    for (harm, limits_s) in stories.into_iter().chain([(Slow, [10, 8])]) {
        for nodes in [4, 64] {
            let waits = [Victim::Coordinator, Victim::Seats(1..2)].map(|victim| {
                let faults = vec![at_the_start(victim, harm)];
                let outcomes = run_story(|calm| Scenario { nodes, faults: faults.clone(), ..sampled(calm) });
                assert!(longest(&outcomes, Outcome::longest_refresh_gap) < seconds(10));
                longest(&outcomes, |outcome| outcome.usable_at.unwrap())
            });
            println!("{harm:?} of the coordinator, another opening node, of {nodes}: usable after {waits:.1?}");
            // Without any fault, eight threads take a second over the levels.
            assert!(waits.into_iter().zip(limits_s).all(|(wait, limit_s)| wait < seconds(limit_s)));
        }
    }
}

/// As when one of the sample's blocks is lost, and must be made again from the table.
#[test]
fn a_chunk_that_is_slow_everywhere_does_not_stop_the_refreshes() {
    for (nodes, huge_block) in [(4, 3200 - 128), (4, 3199), (64, 3200 - 128), (64, 3199)] {
        let job = |calm| Scenario { nodes, huge_block: Some(huge_block), usable_percent: 50, ..sampled(calm) };
        let outcomes = run_story(|calm| Scenario { map_time: seconds(1) / 4, ..job(calm) });
        // Once all else is mapped, there is nothing more to show.
        let gaps = |outcome: &Outcome| {
            let pairs = outcome.refreshed_at.windows(2).filter(|pair| pair[0] < outcome.mapped_at[2000]);
            pairs.map(|pair| pair[1] - pair[0]).max().unwrap()
        };
        assert!(longest(&outcomes, gaps) < seconds(10), "block {huge_block}, on {nodes} nodes");
    }
}

/// The usable estimate needs the whole sample, and so every node.
fn wide(calm: Scenario) -> Scenario {
    let sample_levels = vec![4, 4, 8, 16, 32, 64, 128, 256];
    Scenario { nodes: 64, threads: 1, maps: 256, chunks: 3200, usable_percent: 12, sample_levels, ..sampled(calm) }
}

#[test]
fn a_wide_opening_makes_no_refresh_of_levels_that_are_nearly_whole() {
    for outcome in run_story_often(4, |calm| Scenario { map_time: Duration::from_millis(120), ..wide(calm) }) {
        let opening = Vec::from_iter(outcome.cut_sizes.iter().take_while(|&&chunks| chunks <= 512));
        assert!(opening.iter().all(|chunks| chunks.is_power_of_two()), "{opening:?}");
        assert!(outcome.usable_at.unwrap() > outcome.refreshed_at[0] + seconds(1), "a refresh must have come due");
    }
}

/// Three nodes take half a second for a chunk.
#[test]
fn a_wide_opening_races_its_late_nodes() {
    let job = |calm| Scenario { map_time: Duration::from_millis(5), ..wide(calm) };
    let faults = vec![at_the_start(Victim::Seats(40..43), Harm::Slow)];
    let calm = run_story_often(4, job);
    let late = run_story_often(4, |calm| Scenario { faults: faults.clone(), ..job(calm) });
    assert!(calm.iter().all(|outcome| outcome.count(Mark::SpeculativeRun) == 0));
    let [calm, late] = [calm, late].map(|outcomes| longest(&outcomes, |outcome| outcome.usable_at.unwrap()));
    println!("usable after {calm:.2?}, and {late:.2?} with three late nodes");
    assert!(late < calm + seconds(1) / 2);
}

/// A quarter of the nodes take half a second for a chunk, so some lanes have a late standby too.
#[test]
fn many_late_nodes_do_not_set_the_wait_of_a_wide_opening() {
    let job = |calm| Scenario { map_time: Duration::from_millis(5), ..wide(calm) };
    let faults = vec![at_the_start(Victim::Seats(40..56), Harm::Slow)];
    let late = run_story_often(4, |calm| Scenario { faults: faults.clone(), ..job(calm) });
    let wait = longest(&late, |outcome| outcome.usable_at.unwrap());
    assert!(wait < seconds(1), "{wait:?}");
}

/// The top levels have more lanes than there are nodes, and the usable estimate needs them all.
fn wider(calm: Scenario) -> Scenario {
    let (sample_levels, map_time) = (vec![4, 4, 8, 16, 32, 64, 128, 256, 512, 1024], Duration::from_millis(5));
    Scenario { nodes: 100, maps: 400, chunks: 4096, usable_percent: 50, sample_levels, map_time, ..wide(calm) }
}

/// Every exact scan then fetches the lost nodes' blocks, which leaves the store no time for anything else.
#[test]
fn an_opening_that_loses_a_tenth_of_the_nodes_needs_no_store() {
    // They are lost before the wide round, or as its cut is made. Reducers are among the first nodes.
    for (moment, seats) in [(Moment::Start, 50..60), (Moment::Start, 1..11), (Moment::Coverage(50), 1..11)] {
        let faults = vec![Fault { moment, delay: Duration::ZERO, ..for_good(0, Victim::Seats(seats), Harm::Isolate) }];
        let job = |calm| Scenario { reducers: 4, fetch_time: seconds(10), faults: faults.clone(), ..wider(calm) };
        let wait = longest(&run_story_often(2, job), |outcome| outcome.usable_at.unwrap());
        println!("{faults:?}: usable after {wait:.2?}");
        assert!(wait < seconds(5));
    }
}

/// Some late nodes finish after all, while the racers of others have not.
#[test]
fn a_race_leaves_no_gap_in_the_cut() {
    let job = |calm: Scenario| {
        let frozen = |seats, millis| Fault {
            delay: Duration::ZERO,
            lasts: Duration::from_millis(millis),
            ..for_good(12, Victim::Seats(seats), Harm::Freeze)
        };
        Scenario { faults: vec![frozen(20..35, 250 + 30 * calm.seed), frozen(35..50, 1500)], ..wider(calm) }
    };
    let cuts = Vec::from_iter(run_story(job).iter().map(|outcome| outcome.cut_sizes[2]));
    assert_eq!(cuts, [2048; 10]);
}

/// Its top level has 1,024 lanes, and a twentieth of the nodes are slow.
#[test]
fn an_opening_on_400_nodes_needs_under_half_of_them_and_no_store() {
    let faults = vec![at_the_start(Victim::Seats(40..60), Harm::Slow)];
    let job = |calm| Scenario { nodes: 400, chunks: 8192, usable_percent: 25, ..wider(calm) };
    for outcome in run_story_often(1, |calm| Scenario { fetch_time: seconds(10), faults: faults.clone(), ..job(calm) })
    {
        assert!(outcome.opening.nodes < 200, "{:?}", outcome.opening);
        assert!(outcome.usable_at.unwrap() < seconds(2), "{:?}", outcome.usable_at);
    }
}

/// The first estimate is usable.
fn narrow(calm: Scenario) -> Scenario {
    Scenario { nodes: 400, chunks: 8192, usable_percent: 0, fetch_time: seconds(10), ..wider(calm) }
}

#[test]
fn an_opening_on_400_nodes_stays_in_a_cell_of_four_and_hedges_to_the_next() {
    let faults = vec![Fault { delay: Duration::ZERO, ..at_the_start(Victim::Seats(2..3), Harm::Slow) }];
    let calm = run_story_often(2, narrow);
    let late = run_story_often(2, |calm| Scenario { faults: faults.clone(), ..narrow(calm) });
    assert!(calm.iter().all(|outcome| outcome.opening.nodes == 4), "{:?}", calm[0].opening);
    assert!(late.iter().all(|outcome| outcome.opening.nodes <= 8 && outcome.count(Mark::SpeculativeRun) > 0));
    let [calm, late] = [calm, late].map(|outcomes| longest(&outcomes, |outcome| outcome.usable_at.unwrap()));
    println!("usable after {calm:.2?}, and {late:.2?} with a late node");
    assert!(late < calm + seconds(1) / 5);
}

/// The coordinator's cell is the first 16 nodes, and a quarter of those take half a second for a chunk.
#[test]
fn late_nodes_within_a_larger_cell_do_not_set_its_wait() {
    let job = |calm| Scenario { map_time: Duration::from_millis(5), ..wide(calm) };
    let faults = vec![at_the_start(Victim::Seats(8..12), Harm::Slow)];
    let late = run_story_often(4, |calm| Scenario { faults: faults.clone(), ..job(calm) });
    assert!(late.iter().all(|outcome| outcome.count(Mark::SpeculativeRun) > 0));
    let wait = longest(&late, |outcome| outcome.usable_at.unwrap());
    assert!(wait < seconds(1), "{wait:?}");
}
