//! Many jobs at once. `firstlight-sim load` runs the same model on clusters of any size.

use std::time::Duration;

use firstlight_protocol::{Ending, REFRESH_MAX};
use firstlight_sim::{FIRST_SAMPLED_SEED, FIRST_STAGED_SEED, Load, Scenario, Waits};
use rayon::prelude::*;

#[test]
fn four_times_the_capacity_delays_neither_openings_nor_refreshes() {
    let run = |times| Load::working_day(100, times).run();
    let (calm, overloaded) = rayon::join(|| run(1), || run(4));
    println!("{calm}\n{overloaded}");
    for waits in [&calm, &overloaded] {
        assert!(!waits.usable.is_empty() && !waits.refreshes.is_empty() && waits.exact_finished > 0);
        assert!(Waits::percentile(&waits.usable, 50) < Duration::from_secs(1));
        assert!(Waits::percentile(&waits.usable, 100) < 2 * REFRESH_MAX);
        assert!(Waits::percentile(&waits.refreshes, 99) < REFRESH_MAX);
    }
    assert!(overloaded.exact_finished * 10 >= calm.exact_finished * 8, "overload costs little throughput");
}

fn assert_refreshes_are_on_time(nodes: u32, times_capacity: u32, seed: u64) {
    let waits = Load { seed, ..Load::working_day(nodes, times_capacity) }.run();
    for (kind, gaps) in [("light", &waits.refreshes), ("heavy", &waits.heavy_refreshes)] {
        assert!(
            gaps.last().is_some_and(|&gap| gap < REFRESH_MAX),
            "a {kind} job's refresh is late, with seed {seed}:\n{waits}"
        );
    }
}

#[test]
fn every_job_is_refreshed_in_time_and_heavy_ones_too() {
    (1..=6).into_par_iter().for_each(|seed| assert_refreshes_are_on_time(16, 1, seed));
}

/// A known bug: `journal/bugs/jobs-wide-shuffle-outlasts-its-reserve.md`.
#[test]
#[should_panic(expected = "a heavy job's refresh is late")]
fn a_wide_heavy_job_is_refreshed_in_time_under_overload() {
    assert_refreshes_are_on_time(100, 4, 2);
}

#[test]
fn a_brief_scan_costs_each_node_one_parcel_and_few_other_messages() {
    let waits = Load { is_virtual: true, ..Load::working_day(100, 0) }.run_alone();
    assert!(waits.exact_finished == 1 && waits.messages < 6 * 100, "{waits}");
}

#[test]
fn a_queued_job_is_refreshed_on_its_few_nodes_and_finishes_once_its_turn_comes() {
    let queued = Duration::ZERO..Duration::from_secs(60);
    let job = Scenario {
        nodes: 64,
        maps: 256,
        reducers: 1,
        sample_levels: vec![4, 4, 8],
        usable_percent: 0,
        queued: queued.clone(),
        ..Scenario::calm(1)
    };
    let cancelled = Scenario { cancel_at: Some(queued.end - REFRESH_MAX / 10), ..job.clone() }.run();
    assert_eq!(cancelled.violation, None);
    assert!(cancelled.refreshed_at.len() > 10 && cancelled.longest_refresh_gap() < REFRESH_MAX);
    assert!((17..40).contains(&cancelled.mapped_at.len()), "{} chunks", cancelled.mapped_at.len());
    assert_eq!(cancelled.job_state.unwrap().costs.len(), 4);

    let finished = job.run();
    assert_eq!((finished.violation, finished.job_state.unwrap().ending), (None, Some(Ending::Finished)));
}

#[test]
fn random_faults_strike_jobs_that_are_queued_for_a_while() {
    let violation = |seed: u64| {
        let from = Duration::from_millis(seed % 4 * 700);
        let scenario = Scenario { queued: from..from + Duration::from_secs(12), ..Scenario::random(seed) };
        scenario.run().violation.map(|violation| format!("seed {seed}: {violation}"))
    };
    let seeds = [0, FIRST_STAGED_SEED, FIRST_SAMPLED_SEED].into_par_iter().flat_map(|first| first..first + 1000);
    assert_eq!(seeds.filter_map(violation).collect::<Vec<_>>(), [""; 0]);
}

/// Random scenarios have at most 12 nodes, which is too few for lanes' races, a scan's tail and sparing announcements.
#[test]
fn random_faults_strike_wide_jobs() {
    let violation = |seed: u64| {
        let narrow = Scenario::random(seed);
        let (nodes, times) = (narrow.nodes + 20, (narrow.nodes + 20) / narrow.nodes.max(3));
        let queued = Duration::ZERO..Duration::from_secs(if seed.is_multiple_of(4) { 12 } else { 0 });
        let scenario = Scenario { nodes, maps: 3 * nodes, chunks: narrow.chunks * times, queued, ..narrow };
        scenario.run().violation.map(|violation| format!("seed {seed}: {violation}"))
    };
    let seeds = [0, FIRST_STAGED_SEED, FIRST_SAMPLED_SEED].into_par_iter().flat_map(|first| first..first + 500);
    assert_eq!(seeds.filter_map(violation).collect::<Vec<_>>(), [""; 0]);
}
