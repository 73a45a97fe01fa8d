//! Jobs whose chunks give other output each time that they are mapped.

use super::*;

fn nondeterministic(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario { is_program: true, nondeterministic: true, eviction_percent: 100, faults, ..Scenario::calm(seed) }
}

#[test]
fn a_nondeterministic_job_finishes_if_only_uncommitted_chunks_are_mapped_again() {
    for outcome in run_story(|calm| nondeterministic(calm.seed, vec![for_good(40, Victim::Seats(6..7), Harm::Crash)])) {
        assert!(outcome.mapped_at.len() > Scenario::calm(0).chunks as usize);
    }
}

#[test]
fn a_nondeterministic_job_fails_rather_than_rebuild_a_reducer_from_other_output() {
    for seed in 0..REPETITIONS {
        let outcome = nondeterministic(seed, vec![for_good(40, Victim::ReduceTasks(1..2), Harm::Crash)]).run();
        assert_eq!(outcome.violation, None);
        let job_state = outcome.job_state.unwrap();
        assert!(
            matches!(&job_state.ending, Some(Ending::Failed(why)) if why.contains("not deterministic")),
            "{job_state:?}"
        );
        assert!(!job_state.commit.complete, "it fails at once, and not only at its end");
    }
}

/// The reducer leaves one starved node, and a second holds parcels that no checkpoint has yet.
#[test]
fn a_nondeterministic_job_waits_for_a_starved_nodes_parcels_rather_than_fail() {
    let faults = [Victim::ReduceTasks(1..2), Victim::Seats(7..8)].map(|victim| for_good(30, victim, Harm::Slow));
    let job = |seed| Scenario { shows_slowdown: true, eviction_percent: 0, ..nondeterministic(seed, faults.to_vec()) };
    assert!(run_story(|calm| job(calm.seed)).iter().all(|outcome| moves(outcome) == 1));
}

#[test]
fn a_nondeterministic_job_ends_if_the_starved_node_that_it_waited_for_has_nothing() {
    let faults = [Victim::ReduceTasks(1..2), Victim::Seats(7..8)].map(|victim| for_good(30, victim, Harm::Slow));
    for seed in 0..REPETITIONS {
        let outcome = Scenario { shows_slowdown: true, ..nondeterministic(seed, faults.to_vec()) }.run();
        assert_eq!(outcome.violation, None);
        let ending = outcome.job_state.unwrap().ending;
        assert!(matches!(&ending, Some(Ending::Failed(why)) if why.contains("not deterministic")), "{ending:?}");
    }
}

/// The reducers that stay have read the lost one's part of a constant stage, and its successor makes that part otherwise.
#[test]
fn a_job_fails_rather_than_mix_two_attempts_of_a_stage() {
    for seed in 0..REPETITIONS {
        let faults = vec![for_good(40, Victim::ReduceTasks(1..2), Harm::Crash)];
        let calm = Scenario { nondeterministic_stages: true, ..stages::staged(Scenario::calm(seed), seconds(1) / 5) };
        let outcome = Scenario { faults, ..calm }.run();
        assert_eq!(outcome.violation, None);
        let ending = outcome.job_state.unwrap().ending;
        assert!(
            matches!(&ending, Some(Ending::Failed(why)) if why.contains("a stage that was run again")),
            "{ending:?}"
        );
    }
}

#[test]
fn a_query_fails_rather_than_rebuild_a_reducer_from_other_rows() {
    for seed in 0..REPETITIONS {
        let faults = vec![for_good(40, Victim::ReduceTasks(1..2), Harm::Crash)];
        let outcome = Scenario { is_program: false, ..nondeterministic(seed, faults) }.run();
        assert_eq!(outcome.violation, None);
        let ending = outcome.job_state.unwrap().ending;
        assert!(
            matches!(&ending, Some(Ending::Failed(why)) if why.contains("query is not deterministic")),
            "{ending:?}"
        );
    }
}
