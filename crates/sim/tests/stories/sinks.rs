//! Stories of a sink whose nodes stall, crash and compete.

use firstlight_sim::run_sink;

const SEEDS: u64 = 2000;

#[test]
fn a_topic_gets_each_window_once_and_in_order() {
    let runs = Vec::from_iter((0..SEEDS).map(|seed| run_sink(seed, true)));
    for (run, seed) in runs.iter().zip(0..) {
        assert_eq!(run.windows, Vec::from_iter(1..=run.published), "seed {seed}");
    }
    assert!(runs.iter().any(|run| run.found_ahead > 0 && run.fenced > 0));
}

#[test]
fn a_webhook_gets_each_window_at_least_once_and_first_in_order() {
    let runs = Vec::from_iter((0..SEEDS).map(|seed| run_sink(seed, false)));
    for (run, seed) in runs.iter().zip(0..) {
        let furthest =
            run.windows.iter().try_fold(0, |furthest, &seq| (seq <= furthest + 1).then(|| seq.max(furthest)));
        assert_eq!(furthest, Some(run.published), "seed {seed}");
    }
    assert!(runs.iter().any(|run| run.windows.len() as u64 > run.published));
}
