//! Stories of a reducer on a slow node, where too few others can be compared with it, or its timeout has backed off.

use std::time::Duration;

use firstlight_sim::{Fault, Harm, Moment, Outcome, Scenario, Victim};

use super::stages::staged;
use super::{for_good, longest, moves, run_story, seconds};

fn assert_moved_in_time(story: &str, outcomes: &[Outcome], times: u64) {
    let gap = longest(outcomes, Outcome::longest_refresh_gap);
    println!("{story}: refreshes at most {gap:.1?} apart");
    assert!(gap < seconds(10), "{story}: {gap:?}");
    outcomes.iter().for_each(|outcome| assert_eq!(moves(outcome), times, "{story}"));
}

fn with_large_state(calm: Scenario) -> Scenario {
    Scenario { shows_slowdown: true, has_large_output: true, reduce_time: seconds(1) / 2, ..calm }
}

#[test]
fn a_lone_reducer_is_moved_off_a_slow_node() {
    for harm in [Harm::Slow, Harm::SlowReducing] {
        for moment in [Moment::Start, Moment::Coverage(10)] {
            let faults = vec![Fault { moment, ..for_good(0, Victim::ReduceTasks(0..1), harm) }];
            let outcomes = run_story(|calm| Scenario { reducers: 1, faults: faults.clone(), ..with_large_state(calm) });
            assert_moved_in_time(&format!("a lone reducer, {harm:?} from {moment:?}"), &outcomes, 1);
        }
    }
}

#[test]
fn a_lone_reducer_that_is_slow_on_a_healthy_node_stays_there() {
    let outcomes = run_story(|calm| Scenario { reducers: 1, huge_partition: Some(0), ..with_large_state(calm) });
    assert!(outcomes.iter().all(|outcome| moves(outcome) == 0));
}

#[test]
fn nothing_moves_while_every_node_is_slow() {
    let faults = vec![Fault { lasts: seconds(30), ..for_good(40, Victim::Seats(0..8), Harm::Slow) }];
    let outcomes = run_story(|calm| Scenario { reducers: 1, faults: faults.clone(), ..with_large_state(calm) });
    assert!(outcomes.iter().all(|outcome| moves(outcome) == 0));
}

#[test]
fn a_partition_that_meets_a_second_slow_node_is_moved_again() {
    let faults = [20, 60].map(|percent| for_good(percent, Victim::ReduceTasks(1..2), Harm::SlowReducing)).to_vec();
    let story = |calm| Scenario { faults: faults.clone(), ..with_large_state(calm) };
    // The cut that passes 60% can be the last one, whose evaluation has begun before the second node slows.
    let has_escaped = |outcome: &Outcome| outcome.ended_at.is_some_and(|at| at - outcome.struck_at[1] < seconds(1));
    let (escaped, struck): (Vec<_>, Vec<_>) = run_story(story).into_iter().partition(has_escaped);
    assert_moved_in_time("two slow nodes", &struck, 2);
    escaped.chunks(1).for_each(|outcome| assert_moved_in_time("a second slow node, too late", outcome, 1));

    let longer = run_story(|calm| Scenario { chunks: 2 * calm.chunks, ..story(calm) });
    assert_moved_in_time("two slow nodes, in a longer job", &longer, 2);
}

#[test]
fn a_reduce_task_of_stages_is_moved_off_a_slow_node_even_if_there_is_only_one_other() {
    for reducers in [2, 8] {
        let faults = vec![for_good(30, Victim::ReduceTasks(1..2), Harm::SlowReducing)];
        let job = |calm| staged(calm, Duration::from_millis(500));
        let outcomes =
            run_story(|calm| Scenario { reducers, shows_slowdown: true, faults: faults.clone(), ..job(calm) });
        assert_moved_in_time(&format!("stages on {reducers} partitions"), &outcomes, 1);
    }
}

/// The job is too young for a checkpoint, and a burst of other jobs has given its new reducer a long allowance.
fn rebuild_on_a_busy_node(job: fn(Scenario) -> Scenario) -> Vec<Outcome> {
    let (moment, delay, lasts) = (Moment::Recovery, Duration::ZERO, seconds(1) / 5);
    let burst = Fault { moment, delay, lasts, victim: Victim::Seats(0..8), harm: Harm::Busy };
    let faults = vec![for_good(3, Victim::ReduceTasks(1..2), Harm::Slow), burst];
    let reduce_time = seconds(1) / 5;
    run_story(|calm| Scenario { shows_slowdown: true, reduce_time, faults: faults.clone(), ..job(calm) })
}

#[test]
fn a_rebuild_on_a_busy_node_does_not_wait_long_for_the_starved_node_that_it_left() {
    assert_moved_in_time("a starved holder", &rebuild_on_a_busy_node(|calm| calm), 1);
}

#[test]
fn a_programs_rebuild_does_not_wait_long_for_a_starved_node() {
    let outcomes = rebuild_on_a_busy_node(|calm| Scenario { is_program: true, ..calm });
    let gap = longest(&outcomes, Outcome::longest_refresh_gap);
    assert!(gap < seconds(10), "a refresh is late: {gap:?}");
}
