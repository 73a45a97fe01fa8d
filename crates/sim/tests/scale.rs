//! The largest job that the engine is meant for: 6,000 maps and 200 reducers, on 1,000 nodes. And the opening,
//! whose cost must not grow with the cluster.

use std::time::Duration;

use firstlight_protocol::Ending;
use firstlight_sim::{FIRST_SAMPLED_SEED, FOREVER, Fault, Harm, Mark, Moment, Outcome, Scenario, Victim};
use rayon::prelude::*;

const NODES: u32 = 1000;
const CHUNKS: u32 = 30_000;

fn finish(name: &str, faults: &[(u32, Victim, Harm)]) -> Outcome {
    let fault = |(percent, victim, harm): (u32, Victim, Harm)| Fault {
        moment: Moment::Coverage(percent),
        delay: Duration::from_millis(100),
        victim,
        harm,
        lasts: FOREVER,
    };
    let outcome = Scenario {
        nodes: NODES,
        threads: 1,
        maps: 6000,
        chunks: CHUNKS,
        reducers: 200,
        has_large_output: true,
        map_time: Duration::from_secs(1),
        faults: faults.iter().cloned().map(fault).collect(),
        ..Scenario::calm(1)
    }
    .run();
    assert_eq!(outcome.violation, None);
    assert_eq!(outcome.struck_at.len(), faults.len());
    let job_state = outcome.job_state.as_ref().expect("the job began");
    assert_eq!(job_state.ending, Some(Ending::Finished));
    println!("{name}: ended at {:.1?}, {:?}", outcome.ended_at.expect("the job ended"), job_state.stats());
    println!(
        "  a refresh at least every {:.1?}; {} chunks mapped",
        outcome.longest_refresh_gap(),
        outcome.mapped_at.len()
    );
    println!("  reports: {}\n  polls: {}", outcome.reports, outcome.polls);
    assert!(outcome.longest_refresh_gap() < Duration::from_secs(10));
    outcome
}

#[test]
fn a_reducer_that_dies_at_80_percent_is_rebuilt_alone_with_one_fetch_a_node() {
    let outcome = finish("a reducer dies", &[(80, Victim::ReduceTasks(77..78), Harm::Crash)]);
    let stats = outcome.job_state.as_ref().unwrap().stats();
    assert_eq!(stats.partitions_rebuilt, 1);
    assert!(stats.recovery_fetches <= u64::from(NODES));
    assert!(outcome.mapped_at.len() as u32 <= CHUNKS + CHUNKS / 100);
}

#[test]
fn a_job_outlives_its_coordinator_and_then_a_rack() {
    let faults = [(20, Victim::Coordinator, Harm::Freeze), (50, Victim::Seats(180..220), Harm::Isolate)];
    let outcome = finish("a coordinator and a rack", &faults);
    assert_eq!(outcome.count(Mark::Takeover), 1);
    assert_eq!(outcome.job_state.unwrap().stats().partitions_rebuilt, 1 + 20, "only the reducers that were lost");
}

#[test]
fn slow_reducers_and_slow_mappers_are_worked_around() {
    let faults = [(10, Victim::ReduceTasks(50..60), Harm::SlowReducing), (10, Victim::Seats(900..920), Harm::Slow)];
    assert!(finish("slow nodes", &faults).count(Mark::SpeculativeRunWon) > 0);
}

#[test]
fn idle_nodes_take_the_last_chunks_of_a_wide_scan() {
    let end_with = |slow: u32| {
        let (moment, victim) = (Moment::Coverage(1), Victim::Seats(100..100 + slow));
        let fault = Fault { moment, delay: Duration::ZERO, victim, harm: Harm::Slow, lasts: FOREVER };
        let scenario =
            Scenario { nodes: 400, threads: 1, maps: 3200, chunks: 32_000, reducers: 1, ..Scenario::calm(1) };
        let faults = Vec::from_iter((slow > 0).then_some(fault));
        let outcome = Scenario { map_time: Duration::from_millis(6), usable_percent: 1, faults, ..scenario }.run();
        assert_eq!(outcome.violation, None);
        println!("{slow} slow: ended at {:.2?}, after {} chunks", outcome.ended_at, outcome.mapped_at.len());
        assert!(outcome.mapped_at.len() as u32 <= 32_000 + 80 * slow, "only the slow nodes' chunks are mapped twice");
        outcome.ended_at.expect("the job ended")
    };
    assert!(end_with(12) < end_with(0) + Duration::from_secs(1));
}

#[test]
fn a_first_estimate_costs_the_same_on_any_large_cluster() {
    for nodes in [100, 1000] {
        let scenario = Scenario { nodes, maps: 8 * nodes, chunks: 100 * nodes, reducers: 1, ..Scenario::calm(1) };
        let outcome = Scenario { sufficient_percent: Some(0), map_time: Duration::from_millis(10), ..scenario }.run();
        assert_eq!((outcome.violation, outcome.mapped_at.len()), (None, 128));
        let job_state = outcome.job_state.expect("the job began");
        assert_eq!(job_state.commit.cut.prefixes().iter().sum::<u32>(), 128, "the first cut is a whole round");
        assert!(job_state.costs.len() <= 128 + 1, "{} nodes took part", job_state.costs.len());
    }
}

#[test]
fn an_estimate_from_a_sample_takes_the_same_nodes_and_writes_on_any_cluster() {
    let cost_on = |nodes: u32, first_answer_suffices: bool| {
        let outcome = Scenario {
            nodes,
            maps: 8 * nodes,
            chunks: 6400,
            sample_levels: vec![4, 4, 8, 16, 32, 64, 128, 256],
            reducers: 1,
            sufficient_percent: Some(if first_answer_suffices { 0 } else { 1 }),
            usable_percent: 1,
            map_time: Duration::from_millis(2),
            ..Scenario::calm(1)
        }
        .run();
        assert_eq!(outcome.violation, None);
        println!("{nodes} nodes: {:?} and {} chunks", outcome.opening, outcome.mapped_at.len());
        (outcome.cut_sizes, outcome.opening, outcome.job_state.expect("the job began").costs.len())
    };
    let first = cost_on(4, true);
    assert_eq!((&first.0[..], first.1.writes, first.1.nodes, first.2), (&[4][..], 2, 4, 4));
    assert_eq!(cost_on(64, true), first);
    // Among hundreds of nodes the same four map more rows, to save a round.
    let larger = cost_on(400, true);
    assert_eq!((&larger.0[..], larger.1.writes, larger.1.nodes, larger.2), (&[32][..], 2, 4, 4));
    assert_eq!(cost_on(1000, true), larger);

    let usable = cost_on(64, false);
    assert_eq!((&usable.0[..], usable.1.nodes, usable.2), (&[4, 64][..], 4, 4));
    let with_margin = cost_on(400, false);
    assert_eq!((&with_margin.0[..], with_margin.1.nodes, with_margin.2), (&[32, 128][..], 4, 4));
    assert_eq!(cost_on(1000, false), with_margin);
}

#[test]
fn a_job_of_few_blocks_is_heard_of_by_few_nodes() {
    let outcome = Scenario { nodes: 100, maps: 800, chunks: 5, reducers: 1, ..Scenario::calm(1) }.run();
    assert_eq!(outcome.violation, None);
    assert!(outcome.job_state.expect("the job began").costs.len() <= 5 + 1);
}

#[test]
fn random_faults_strike_jobs_that_open_on_some_of_their_nodes() {
    let violation = |seed: u64| {
        let (small, nodes) = (Scenario::random(seed), if seed.is_multiple_of(8) { 140 } else { 40 });
        let scenario = Scenario { nodes, maps: small.maps * nodes / 4, chunks: small.chunks + 5 * nodes, ..small };
        scenario.run().violation.map(|violation| format!("seed {seed}: {violation}"))
    };
    let seeds = (0..600).into_par_iter().chain(FIRST_SAMPLED_SEED..FIRST_SAMPLED_SEED + 200);
    assert_eq!(seeds.filter_map(violation).collect::<Vec<_>>(), [""; 0]);
}
