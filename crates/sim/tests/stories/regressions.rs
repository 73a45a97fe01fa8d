//! Bugs that took a million seeds to find. A seed tells another story once anything changes, so each is told here by
//! hand. The numbers are those of `journal/11-the-simulator.md`.

use std::time::Duration;

use firstlight_sim::{FOREVER, Fault, Harm, Hazards, Mark, Moment, Outcome, Scenario, Victim};

use super::{for_good, longest, run_story, run_story_often, seconds};

fn after(delay: Duration, lasts: Duration, victim: Victim, harm: Harm) -> Fault {
    Fault { moment: Moment::Start, delay, victim, harm, lasts }
}

/// Bug 3. Only a write tells a coordinator that it has been deposed, and until then its node cannot take the job over.
#[test]
fn a_coordinator_with_nothing_to_decide_still_meets_the_fence() {
    for outcome in run_story(|calm| Scenario { blocking: true, maps: 16, chunks: 16, map_time: seconds(60), ..calm }) {
        assert!(outcome.job_state.unwrap().revision >= outcome.ended_at.unwrap().as_secs() * 10 / 32);
    }
}

/// Bug 4. What it has mapped of its speculated map task holds all its room, and then its speculative run's chunks come
/// back to it.
#[test]
fn a_straggler_with_no_room_outlives_its_speculative_run() {
    let outcomes = run_story_often(40, |calm| {
        let slow = after(Duration::ZERO, seconds(15), Victim::Seats(0..1), Harm::Slow);
        let room = after(seconds(3), seconds(1000), Victim::Seats(0..1), Harm::NoRoom);
        let death = after(seconds(6) + seconds(calm.seed) / 4, FOREVER, Victim::Seats(1..2), Harm::Crash);
        Scenario { nodes: 2, reducers: 1, maps: 4, chunks: 320, faults: vec![slow, room, death], ..calm }
    });
    assert!(outcomes.iter().any(|outcome| outcome.count(Mark::SpeculativeRun) > 0));
    assert!(longest(&outcomes, |outcome| outcome.ended_at.unwrap()) < seconds(1000), "it waited for room");
}

/// Bug 5. Alone, the first node to come back would need three minutes.
#[test]
fn a_recompute_is_shared_with_nodes_that_come_back_later() {
    let down = |seats, lasts| Fault { lasts: seconds(lasts), ..for_good(50, Victim::Seats(seats), Harm::Crash) };
    let faults = vec![down(0..1, 1), down(1..8, 12)];
    let outcomes = run_story(|calm| Scenario { eviction_percent: 100, faults: faults.clone(), ..calm });
    let gap = longest(&outcomes, Outcome::longest_refresh_gap);
    assert!(gap < seconds(60), "{gap:?}");
}

/// Bug 6. Every node's disk fails for a moment, and then blame is needed to work around a broken link.
#[test]
fn blame_that_fell_on_every_node_does_not_shield_the_next_culprit() {
    let hazards = Hazards { until: seconds(1), failure_percent: 100, ..Hazards::default() };
    let faults = vec![after(seconds(3), FOREVER, Victim::Seats(2..3), Harm::CutFrom(1))];
    let outcomes = run_story(|calm| Scenario {
        nodes: 3,
        reducers: 3,
        chunks: 1200,
        hazards: hazards.clone(),
        faults: faults.clone(),
        ..calm
    });
    let gap = longest(&outcomes, Outcome::longest_refresh_gap);
    assert!(gap < seconds(6), "{gap:?}");
}
