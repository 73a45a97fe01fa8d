//! Stories of jobs whose state is costly to hold and to move.

use firstlight_sim::{Fault, Harm, Mark, Outcome, Scenario, Victim};

use super::{for_good, longest, moves, run_story, seconds};

/// Each partition would take about ten seconds to rebuild.
fn heavy(calm: Scenario) -> Scenario {
    let (partition_bytes, reduce_time) = (1 << 30, seconds(1) / 5);
    Scenario {
        nodes: 4,
        chunks: 4800,
        has_large_output: true,
        shows_slowdown: true,
        partition_bytes,
        reduce_time,
        ..calm
    }
}

#[test]
fn reduce_tasks_that_stall_in_turn_for_less_than_a_rebuild_stay_where_they_are() {
    let stall = |reduce_task| Fault {
        lasts: seconds(6),
        ..for_good(20 * (reduce_task + 1), Victim::ReduceTasks(reduce_task..reduce_task + 1), Harm::Slow)
    };
    for blocking in [false, true] {
        let job = |calm| Scenario { blocking, faults: (0..4).map(stall).collect(), ..heavy(calm) };
        assert!(run_story(job).iter().all(|outcome| moves(outcome) == 0));
        assert!(
            run_story(|calm| Scenario { partition_bytes: 0, ..job(calm) }).iter().all(|outcome| moves(outcome) > 0)
        );
    }
}

#[test]
fn a_heavy_reduce_task_that_stays_slow_is_moved_in_the_end_and_one_that_is_lost_at_once() {
    for (harm, limit) in [(Harm::Slow, 15), (Harm::SlowReducing, 15), (Harm::Freeze, 6), (Harm::CutFrom(2), 10)] {
        let outcomes =
            run_story(|calm| Scenario { faults: vec![for_good(40, Victim::ReduceTasks(1..2), harm)], ..heavy(calm) });
        let gap = longest(&outcomes, Outcome::longest_refresh_gap);
        println!("a heavy reducer, {harm:?}: refreshes at most {gap:.1?} apart");
        assert!(gap < seconds(limit), "{harm:?}: {gap:?}");
    }
}

#[test]
fn keys_that_never_recur_are_sent_steadily_and_those_that_do_are_held_back() {
    // With a period this long, hardly anything is collected.
    let job = |calm| Scenario { every: seconds(60), ..heavy(calm) };
    let held_back = run_story(job);
    let steady = run_story(|calm| Scenario { has_unique_keys: true, ..job(calm) });
    assert!(
        steady.iter().zip(&held_back).all(|(steady, held_back)| steady.most_run_sets > 2 * held_back.most_run_sets)
    );
}

#[test]
fn answers_that_cannot_be_on_time_leave_half_of_it_to_the_maps() {
    for outcome in run_story(|calm| Scenario { chunks: 16_000, reduce_time: seconds(16), ..heavy(calm) }) {
        let early = &outcome.refreshed_at[..outcome.refreshed_at.len() - 1];
        assert!(early.len() > 2 && early.windows(2).all(|pair| pair[1] - pair[0] > seconds(20)), "{early:?}");
    }
}

#[test]
fn an_exact_answer_whose_rows_are_damaged_is_made_again_without_mapping_again() {
    for outcome in run_story(|calm| Scenario { damages_partial_results: true, ..calm }) {
        assert_eq!((moves(&outcome), outcome.count(Mark::Recompute)), (4, 0));
    }
}
