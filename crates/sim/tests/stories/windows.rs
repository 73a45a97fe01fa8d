//! Stories of continuous jobs.

use std::collections::BTreeSet;

use firstlight_model::Windowing;
use firstlight_sim::SimStream;

use super::*;

/// Sixty windows, one a second.
pub(super) fn live(seed: u64) -> Scenario {
    let windowing = Windowing::new(1_000_000, 1_000_000).expect("a second is a sound window");
    let stream = SimStream {
        windowing,
        first: 0,
        disorder_micros: 500_000,
        lasts: seconds(60),
        stride: 100,
        added_maps: 0,
        publishes_in_parts: false,
    };
    Scenario { stream: Some(stream), maps: 8, chunks: 2400, map_time: seconds(1) / 100, ..Scenario::calm(seed) }
}

pub(super) fn run_out(scenario: &Scenario) -> Outcome {
    let outcome = scenario.run();
    assert_eq!(outcome.violation, None, "{scenario:?}");
    assert_eq!(outcome.job_state.as_ref().expect("the job began").ending, Some(Ending::Stopped), "{scenario:?}");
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
    for outcome in (0..REPETITIONS).map(|seed| run_out(&live(seed))) {
        assert!(longest_delay(&outcome) < seconds(1), "{:?}", longest_delay(&outcome));
        assert_eq!(outcome.count(Mark::Recovering), 0);
        // Two thousand parcels are made in all.
        assert!(outcome.most_run_sets < 200, "{} run_sets", outcome.most_run_sets);
    }
}

#[test]
fn a_window_is_under_fifteen_seconds_late_whichever_node_is_lost() {
    for victim in [Victim::Coordinator, Victim::ReduceTasks(1..2), Victim::Seats(7..8)] {
        for (harm, seed) in [Harm::Crash, Harm::Freeze, Harm::Isolate].into_iter().cycle().zip(0..REPETITIONS) {
            let outcome = run_out(&Scenario { faults: vec![for_good(40, victim.clone(), harm)], ..live(seed) });
            assert!(longest_delay(&outcome) < seconds(15), "{victim:?} {harm:?}: {:?}", longest_delay(&outcome));
        }
    }
}

#[test]
fn reduce_tasks_that_gathered_on_a_lone_survivor_spread_out_once_the_others_are_back() {
    let outage = Fault { lasts: seconds(10), ..for_good(20, Victim::Seats(1..8), Harm::Crash) };
    for outcome in (0..REPETITIONS).map(|seed| run_out(&Scenario { faults: vec![outage.clone()], ..live(seed) })) {
        let reduce_tasks = &outcome.job_state.as_ref().unwrap().reduce_tasks;
        assert_eq!(
            reduce_tasks.iter().map(|reduce_task| reduce_task.node).collect::<BTreeSet<_>>().len(),
            reduce_tasks.len()
        );
        assert!(reduce_tasks.iter().all(|reduce_task| reduce_task.moves <= 3), "{reduce_tasks:?}");
    }
}

#[test]
fn a_job_state_does_not_grow_with_the_nodes_that_it_outlives() {
    let crash = |nth: u32| Fault {
        moment: Moment::Start,
        delay: seconds(5 + 10 * u64::from(nth)),
        victim: Victim::Coordinator,
        harm: Harm::Crash,
        lasts: seconds(5),
    };
    let stream = live(0).stream.map(|stream| SimStream { lasts: seconds(520), ..stream });
    let job_state = run_out(&Scenario { faults: (0..50).map(crash).collect(), stream, ..live(0) }).job_state.unwrap();
    assert!(job_state.epoch > 50);
    assert!(job_state.costs.len() <= 16 + live(0).nodes as usize, "{} nodes are listed", job_state.costs.len());
    assert!(job_state.departed_costs.shuffle_rows > 0);
}

#[test]
fn a_query_outlives_a_long_run_of_task_failures() {
    let hazards = Hazards { until: seconds(120), failure_percent: 100, ..Hazards::default() };
    run_out(&Scenario { hazards, ..live(0) });
}

#[test]
fn a_reduce_task_that_has_moved_often_over_the_years_is_waited_for_no_longer() {
    let strike = |nth: u64, harm, lasts| Fault {
        moment: Moment::Start,
        delay: seconds(30 * nth),
        victim: Victim::ReduceTasks(1..2),
        harm,
        lasts,
    };
    let restarts = (1..=6).map(|nth| strike(nth, Harm::Crash, seconds(5)));
    let faults = restarts.chain([strike(7, Harm::SlowReducing, FOREVER)]).collect();
    let stream = live(0).stream.map(|stream| SimStream { lasts: seconds(300), ..stream });
    let outcome = run_out(&Scenario { faults, stream, reduce_time: seconds(1) / 2, shows_slowdown: false, ..live(0) });
    let longest_gap = outcome.published_at.windows(2).map(|pair| pair[1] - pair[0]).max();
    assert!(longest_gap < Some(seconds(5 + 15)), "{longest_gap:?} between windows of five seconds");
}

#[test]
fn no_window_is_skipped_when_cuts_publish_only_some_of_what_they_close() {
    let stream = live(0).stream.map(|it| SimStream { lasts: seconds(5), stride: 20, publishes_in_parts: true, ..it });
    for victim in [Victim::Coordinator, Victim::ReduceTasks(1..2)] {
        for (harm, seed) in [Harm::Crash, Harm::Freeze, Harm::Isolate].into_iter().cycle().zip(0..REPETITIONS) {
            run_out(&Scenario { faults: vec![for_good(40, victim.clone(), harm)], stream, ..live(seed) });
        }
    }
}
