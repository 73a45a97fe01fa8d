//! Stories of rolling upgrades. No message passes between the two builds, and neither reads the other's checkpoints.

use firstlight_protocol::RestartStep;
use firstlight_sim::{RestartFlaw, RestartPromise, SimStream, run_restart};

use super::windows::{live, run_out};
use super::*;

fn fault_at(second: u64, victim: Victim, harm: Harm, lasts: u64) -> Fault {
    Fault { moment: Moment::Start, delay: seconds(second), victim, harm, lasts: seconds(lasts) }
}

/// Each of the eight nodes is upgraded in turn, in the first 80 s of a stream that lasts two minutes.
fn rolling(seed: u64, other_faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let upgrades =
        (0..8).map(|seat| fault_at(2 + 10 * u64::from(seat), Victim::Seats(seat..seat + 1), Harm::Upgrade, 1));
    let stream = live(seed).stream.map(|stream| SimStream { lasts: seconds(120), ..stream });
    Scenario { faults: upgrades.chain(other_faults).collect(), stream, ..live(seed) }
}

#[test]
fn a_continuous_job_moves_to_the_new_build_with_no_window_skipped_or_long_delayed() {
    for outcome in (0..REPETITIONS).map(|seed| run_out(&rolling(seed, []))) {
        let longest_gap = outcome.published_at.windows(2).map(|pair| pair[1] - pair[0]).max();
        assert!(longest_gap < Some(seconds(10)), "{longest_gap:?} between windows of two seconds");
        assert_eq!(outcome.job_state.unwrap().coordinator.incarnation, 2);
    }
}

#[test]
fn it_does_so_whenever_its_coordinator_is_lost_meanwhile() {
    for harm in [Harm::Crash, Harm::Freeze, Harm::Isolate, Harm::CutFromStore] {
        // The job changes build when the fifth node begins to drain, at 42 s.
        for (second, seed) in [15, 38, 41, 42, 43, 46, 71].into_iter().zip(0..) {
            run_out(&rolling(seed, [fault_at(second, Victim::Coordinator, harm, 8)]));
        }
    }
}

#[test]
fn a_batch_job_finishes_on_its_own_build_though_most_nodes_have_the_new_one() {
    for seed in 0..REPETITIONS {
        let faults = vec![
            fault_at(1, Victim::Seats(0..5), Harm::Upgrade, 1),
            fault_at(15, Victim::Coordinator, Harm::Freeze, 8),
        ];
        let outcome = Scenario { faults, ..Scenario::calm(seed) }.run();
        assert_eq!((&outcome.violation, outcome.struck_at.len()), (&None, 2), "seed {seed}");
        let job_state = outcome.job_state.unwrap();
        assert_eq!(job_state.ending, Some(Ending::Finished));
        assert!(job_state.coordinator.seat >= 5 && job_state.reduce_tasks.iter().all(|task| task.node.seat >= 5));
    }
}

#[test]
fn a_batch_job_that_outlives_its_build_starts_again_unless_it_is_cancelled() {
    let seeds = || 0..20_000;
    let runs = Vec::from_iter(seeds().map(|seed| run_restart(seed, None).map_err(|broken| (seed, broken)).unwrap()));
    assert!(runs.contains(&true) && runs.contains(&false));
    for (flaw, promise) in [
        (RestartFlaw::Skips(RestartStep::Forbid), RestartPromise::CancelHolds),
        (RestartFlaw::Skips(RestartStep::CheckBegun), RestartPromise::StartsAgain),
        (RestartFlaw::RemovesTheHintFirst, RestartPromise::StartsAgain),
    ] {
        assert_eq!(seeds().find_map(|seed| run_restart(seed, Some(flaw)).err()), Some(promise), "{flaw:?}");
    }
}
