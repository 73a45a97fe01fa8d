//! Stories of a job that joins its state to a large table, groups that, and compares each group with the total.

use std::time::Duration;

use firstlight_model::{Input, StageGraph};
use firstlight_sim::{Harm, Mark, Outcome, Scenario, Victim};

use super::{for_good, longest, moves, run_story, seconds};

/// How many of its stages run at each cut.
const STAGES_AT_A_CUT: u32 = 3;

pub(super) fn staged(calm: Scenario, stage_time: Duration) -> Scenario {
    let mut stage_graph = StageGraph::default();
    let table = stage_graph.add([]);
    let groups = stage_graph.add([Input::State, Input::Partitioned(table)]);
    let total = stage_graph.add([Input::Partitioned(groups)]);
    stage_graph.add([Input::Partitioned(groups), Input::Broadcast(total)]);
    Scenario { stage_graph, reducers: 8, stage_time, ..calm }
}

#[test]
fn long_stages_put_nobody_under_suspicion() {
    for outcome in run_story(|calm| staged(calm, seconds(20))) {
        assert_eq!((moves(&outcome), outcome.count(Mark::Recovering)), (0, 0));
    }
}

/// The skewed partition takes twenty seconds where the others take a fifth of one, and they all wait for it.
#[test]
fn a_partition_that_has_far_more_to_read_is_not_moved() {
    let outcomes = run_story(|calm| Scenario { hot_partition: Some(1), ..staged(calm, seconds(1) / 5) });
    assert!(outcomes.iter().all(|outcome| moves(outcome) == 0));
}

/// The partition's stage pulls nothing, so from outside it looks the same as a node that has turned slow.
#[test]
fn a_partition_that_takes_twenty_seconds_over_its_part_of_a_table_is_moved_at_most_once() {
    for outcome in run_story(|calm| Scenario { huge_partition: Some(1), ..staged(calm, seconds(1) / 5) }) {
        assert!(moves(&outcome) <= 1);
        assert!(outcome.mapped_at.len() <= 3200 + 200 * moves(&outcome) as usize, "{}", outcome.mapped_at.len());
        assert_eq!((outcome.count(Mark::Takeover), outcome.count(Mark::SpeculativeRun)), (0, 0));
    }
}

/// The task's node cannot tell that it is slow, so only its stage times show it. `starvation` covers a node that can.
#[test]
fn a_slow_reduce_task_is_moved_and_none_of_those_that_wait_for_it() {
    let faults = vec![for_good(30, Victim::ReduceTasks(3..4), Harm::SlowReducing)];
    let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..staged(calm, seconds(1) / 2) });
    let gap = longest(&outcomes, Outcome::longest_refresh_gap);
    println!("a slow reducer: refreshes at most {gap:.1?} apart");
    assert!(gap < seconds(10));
    assert!(outcomes.iter().all(|outcome| moves(outcome) == 1));
}

#[test]
fn a_reduce_task_that_dies_at_the_last_cut_redoes_only_its_own_part() {
    let faults = vec![for_good(100, Victim::ReduceTasks(3..4), Harm::Crash)];
    let clean = run_story(|calm| staged(calm, seconds(1) / 2));
    let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..staged(calm, seconds(1) / 2) });
    let [clean, harmed] = [&clean, &outcomes].map(|all| longest(all, |outcome| outcome.ended_at.unwrap()));
    println!("a death at the last cut: {harmed:.1?} against {clean:.1?}");
    for outcome in &outcomes {
        assert_eq!((moves(outcome), outcome.count(Mark::ConstantStageRedone)), (1, 1));
    }
}

/// The coordinator hears both, and no mapper is left to complain.
#[test]
fn two_reduce_tasks_that_cannot_reach_each_other_are_worked_around() {
    let faults = vec![for_good(100, Victim::Seats(3..4), Harm::CutFrom(5))];
    let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..staged(calm, seconds(1) / 2) });
    assert!(outcomes.iter().all(|outcome| (1..=2).contains(&moves(outcome))));
}

#[test]
fn one_link_that_is_down_does_not_hold_up_a_refresh_for_ten_seconds() {
    let [dead, cut] = [Harm::Crash, Harm::CutFrom(5)].map(|harm| {
        let faults = vec![for_good(30, Victim::Seats(3..4), harm)];
        let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..staged(calm, seconds(1) / 2) });
        longest(&outcomes, Outcome::longest_refresh_gap)
    });
    assert!(dead < seconds(10), "even a death costs too much: {dead:?}");
    assert!(cut < seconds(10), "a refresh is late: {cut:?}");
}

#[test]
fn a_job_whose_stages_take_six_seconds_is_refreshed_in_time_and_maps_between_them() {
    let stage_time = seconds(6) / STAGES_AT_A_CUT;
    let outcomes = run_story(|calm| Scenario { map_time: seconds(2), ..staged(calm, stage_time) });
    for outcome in &outcomes {
        let estimates = &outcome.refreshed_at[..outcome.refreshed_at.len() - 1];
        let gaps = Vec::from_iter(estimates.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(gaps.iter().all(|&gap| gap < seconds(10)), "{gaps:?}");
        assert!(gaps.iter().sum::<std::time::Duration>() > seconds(6) * gaps.len() as u32 * 9 / 8, "{gaps:?}");
    }
}

#[test]
fn estimates_take_at_most_a_third_of_a_long_job_if_the_deadline_allows() {
    let stage_time = seconds(3) / 2 / STAGES_AT_A_CUT;
    let outcomes = run_story(|calm| Scenario { map_time: seconds(2), ..staged(calm, stage_time) });
    for outcome in &outcomes {
        // The first is not rested after, and the last is the exact answer.
        let estimating = stage_time * STAGES_AT_A_CUT * (outcome.refreshed_at.len() as u32 - 2);
        let share = estimating.div_duration_f64(outcome.ended_at.unwrap());
        println!("{} answers, {share:.2} of the time", outcome.refreshed_at.len());
        assert!((0.2..0.34).contains(&share), "{share}");
    }
}

/// Each thread maps one chunk, and then waits for it to be committed.
#[test]
fn a_job_that_has_no_room_to_map_does_not_rest() {
    let stage_time = seconds(2);
    for outcome in run_story(|calm| Scenario { always_lacks_room: true, chunks: 160, ..staged(calm, stage_time) }) {
        let gap = outcome.longest_refresh_gap();
        assert!(gap < 2 * stage_time * STAGES_AT_A_CUT, "{gap:?}");
    }
}

#[test]
fn an_estimate_does_not_keep_the_exact_answer_waiting() {
    let stage_time = seconds(10);
    let outcomes = run_story(|calm| staged(calm, stage_time));
    let wait = longest(&outcomes, |outcome| outcome.ended_at.unwrap() - *outcome.mapped_at.last().unwrap());
    println!("from the last chunk to the exact answer: {wait:.1?}");
    // A run takes up to a quarter longer than usual, on a node up to a tenth slower.
    assert!(wait < stage_time * STAGES_AT_A_CUT * 11 / 8 + seconds(2), "{wait:?}");
}
