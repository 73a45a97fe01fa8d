//! Stories of continuous jobs.

use firstlight_model::Windowing;
use firstlight_sim::Stream;

use super::*;

/// Sixty windows, one a second.
fn live(seed: u64) -> Scenario {
    let windowing = Windowing::new(1_000_000, 1_000_000).expect("a second is a sound window");
    let stream = Stream { windowing, first: 0, disorder_micros: 500_000, lasts: seconds(60), stride: 100 };
    Scenario { stream: Some(stream), maps: 8, chunks: 2400, map_time: seconds(1) / 100, ..Scenario::calm(seed) }
}

fn run_out(scenario: &Scenario) -> Outcome {
    let outcome = scenario.run();
    assert_eq!(outcome.violation, None, "{scenario:?}");
    assert_eq!(outcome.ledger.as_ref().expect("the job began").ending, Some(Ending::Stopped), "{scenario:?}");
    assert_eq!(outcome.struck_at.len(), scenario.faults.len(), "a fault missed the job: {scenario:?}");
    assert!(outcome.published_at.len() >= 60, "{scenario:?}");
    outcome
}

/// The longest from a watermark's passing to its window's publication.
fn longest_delay(outcome: &Outcome) -> Duration {
    let delays = outcome.published_at.iter().zip(1..).map(|(&at, end)| at.saturating_sub(seconds(end)));
    delays.max().unwrap_or_default()
}

#[test]
fn a_calm_stream_has_prompt_windows_and_holds_only_the_last_few() {
    for outcome in (0..TELLINGS).map(|seed| run_out(&live(seed))) {
        assert!(longest_delay(&outcome) < seconds(1), "{:?}", longest_delay(&outcome));
        assert_eq!(outcome.count(Mark::Recovering), 0);
        // Two thousand parcels are made in all.
        assert!(outcome.most_piles < 200, "{} piles", outcome.most_piles);
    }
}

#[test]
fn a_window_is_under_fifteen_seconds_late_whichever_node_is_lost() {
    for victim in [Victim::Coordinator, Victim::Homes(1..2), Victim::Seats(7..8)] {
        for (harm, seed) in [Harm::Crash, Harm::Freeze, Harm::Isolate].into_iter().cycle().zip(0..TELLINGS) {
            let outcome = run_out(&Scenario { faults: vec![for_good(40, victim.clone(), harm)], ..live(seed) });
            assert!(longest_delay(&outcome) < seconds(15), "{victim:?} {harm:?}: {:?}", longest_delay(&outcome));
        }
    }
}

#[test]
fn a_query_outlives_a_long_run_of_setbacks() {
    let hazards = Hazards { until: seconds(120), failure_percent: 100, ..Hazards::default() };
    run_out(&Scenario { hazards, ..live(0) });
}
