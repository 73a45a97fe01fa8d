//! Ten thousand random scenarios. To see why one fails: `cargo run --release -p firstlight-sim -- SEED`.

use firstlight_sim::{FIRST_CONTINUOUS_SEED, FIRST_SAMPLED_SEED, FIRST_STAGED_SEED, Mark, Scenario, SeedReport};

#[test]
fn every_seed_keeps_the_promises_and_every_rare_branch_runs() {
    let report = SeedReport::of(0..10_000);
    assert!(report.violations.is_empty(), "{report}");
    for mark in Mark::ALL.iter().filter(|mark| !mark.needs_stages() && !mark.needs_stream()) {
        assert!(report.marks.get(mark).is_some_and(|&seeds| seeds >= 20), "{mark:?} is hardly tested\n{report}");
    }
}

#[test]
fn so_does_every_seed_with_stages() {
    let report = SeedReport::of(FIRST_STAGED_SEED..FIRST_STAGED_SEED + 5_000);
    assert!(report.violations.is_empty(), "{report}");
    for mark in Mark::ALL.iter().filter(|mark| !mark.needs_stream()) {
        assert!(report.marks.get(mark).is_some_and(|&seeds| seeds >= 10), "{mark:?} is hardly tested\n{report}");
    }
}

#[test]
fn so_does_every_seed_whose_scan_starts_with_a_sample() {
    let report = SeedReport::of(FIRST_SAMPLED_SEED..FIRST_SAMPLED_SEED + 5_000);
    assert!(report.violations.is_empty(), "{report}");
    for mark in Mark::ALL.iter().filter(|mark| !mark.needs_stages() && !mark.needs_stream()) {
        assert!(report.marks.get(mark).is_some_and(|&seeds| seeds >= 10), "{mark:?} is hardly tested\n{report}");
    }
}

#[test]
fn so_does_every_continuous_seed() {
    let report = SeedReport::of(FIRST_CONTINUOUS_SEED..FIRST_CONTINUOUS_SEED + 3_000);
    assert!(report.violations.is_empty(), "{report}");
    let of_recovery =
        [Mark::Deposed, Mark::CheckpointRestored, Mark::RetainedRunFetched, Mark::Recompute, Mark::SpeculativeRun];
    for mark in Mark::ALL.iter().filter(|mark| mark.needs_stream()).chain(&of_recovery) {
        assert!(report.marks.get(mark).is_some_and(|&seeds| seeds >= 10), "{mark:?} is hardly tested\n{report}");
    }
}

#[test]
fn so_does_every_continuous_seed_whose_stream_gains_partitions() {
    for seed in FIRST_CONTINUOUS_SEED + 3_000..FIRST_CONTINUOUS_SEED + 4_000 {
        let mut scenario = Scenario::random(seed);
        scenario.stream.as_mut().unwrap().added_maps = 1 + (seed % 3) as u32;
        assert_eq!(scenario.run().violation, None, "seed {seed}");
    }
}

#[test]
fn continuous_seeds_that_once_found_a_bug_pass() {
    for seed in [165, 706, 8_479, 22_473, 25_543, 36_597].map(|seed| FIRST_CONTINUOUS_SEED + seed) {
        assert_eq!(Scenario::random(seed).run().violation, None, "seed {seed}");
    }
}

#[test]
fn a_huge_block_that_must_be_mapped_again_is_not_taken_from_node_after_node() {
    for seed in [3_007_097_781, 3_008_203_340, 3_008_231_404, 3_008_262_363, 3_008_998_102, 3_009_679_450] {
        assert_eq!(Scenario::random(seed).run().violation, None, "seed {seed}");
    }
}

#[test]
fn a_huge_block_does_not_start_again_for_each_map_that_shares_its_task() {
    assert_eq!(Scenario::random(420_463_629).run().violation, None);
}

#[test]
fn a_cancelled_job_stops_with_rows_if_only_an_earlier_cut_had_no_answer() {
    for seed in [410_361_546, 1_410_050_569, 1_410_096_689, 1_410_098_000, 1_410_154_782, 1_410_211_959] {
        assert_eq!(Scenario::random(seed).run().violation, None, "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in [0, FIRST_STAGED_SEED, FIRST_CONTINUOUS_SEED, FIRST_SAMPLED_SEED]
        .into_iter()
        .flat_map(|first| first..first + 100)
    {
        let [first, second] = [(); 2].map(|()| {
            let outcome = Scenario::random(seed).run();
            (outcome.steps, outcome.job_state, outcome.mapped_at, outcome.refreshed_at, outcome.marks)
        });
        assert_eq!(first, second, "seed {seed}");
    }
}
