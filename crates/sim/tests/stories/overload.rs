//! Stories of nodes that are busy with other jobs, which is not the same as being slow, and of the reasons on record.

use firstlight_protocol::{Reason, Remedy};
use firstlight_sim::{Fault, Harm, Mark, Outcome, Scenario, Victim};

use super::stages::staged;
use super::{for_good, longest, moves, run_story, seconds};

fn busy_for_a_while(victim: Victim) -> Fault {
    Fault { lasts: seconds(15), ..for_good(30, victim, Harm::Busy) }
}

fn has_verdict(outcome: &Outcome, reason: Reason, remedy: Remedy) -> bool {
    let verdicts = &outcome.job_state.as_ref().expect("the job began").verdicts;
    verdicts.latest().any(|verdict| (verdict.reason, verdict.remedy) == (reason, remedy))
}

/// The two differ only in what the node says of its queue.
#[test]
fn a_job_stays_on_a_busy_node_and_leaves_one_that_is_as_slow_for_no_reason() {
    let jobs: [fn(Scenario) -> Scenario; 2] =
        [|calm| Scenario { reduce_time: seconds(1) / 5, ..calm }, |calm| staged(calm, seconds(1) / 2)];
    for job in jobs {
        for victim in [Victim::ReduceTasks(1..2), Victim::Seats(7..8)] {
            for harm in [Harm::Busy, Harm::Slow] {
                let faults = vec![Fault { harm, lasts: seconds(25), ..busy_for_a_while(victim.clone()) }];
                for outcome in run_story(|calm| Scenario { faults: faults.clone(), ..job(calm) }) {
                    let verdicts = outcome.job_state.unwrap().verdicts;
                    assert_eq!(verdicts.count() > 0, harm == Harm::Slow, "{harm:?} of {victim:?}: {verdicts:?}");
                }
            }
        }
    }
}

#[test]
fn a_jobs_last_maps_do_not_wait_a_minute_for_a_busy_node_while_the_others_are_idle() {
    let faults = vec![Fault { lasts: seconds(90), ..busy_for_a_while(Victim::Seats(7..8)) }];
    let outcomes = run_story(|calm| Scenario { faults: faults.clone(), ..calm });
    let took = longest(&outcomes, |outcome| outcome.ended_at.expect("the job ended"));
    assert!(took < seconds(60), "the job waited for the busy node: {took:?}");
}

#[test]
fn a_lost_node_is_left_as_soon_when_every_node_is_busy() {
    for harm in [Harm::Crash, Harm::Freeze] {
        let busy = Fault { lasts: seconds(4), ..busy_for_a_while(Victim::Seats(0..8)) };
        let loss = Fault { delay: seconds(1), ..for_good(30, Victim::ReduceTasks(1..2), harm) };
        let outcomes = run_story(|calm| Scenario { faults: vec![busy.clone(), loss.clone()], ..calm });
        assert!(outcomes.iter().all(|outcome| moves(outcome) == 1 && outcome.count(Mark::SpeculativeRun) == 0));
        let gap = longest(&outcomes, Outcome::longest_refresh_gap);
        assert!(gap < seconds(4 + 2), "{harm:?}: {gap:?}");
    }
}

#[test]
fn a_queued_job_sends_few_reports() {
    let reports = |faults: Vec<Fault>| {
        run_story(|calm| Scenario { faults: faults.clone(), ..calm }).iter().map(|it| it.reports.calls()).sum::<u32>()
    };
    let queued_for_a_minute = Fault { lasts: seconds(60), ..busy_for_a_while(Victim::Seats(0..8)) };
    let more = reports(vec![queued_for_a_minute]) - reports(Vec::new());
    // A report every 400 ms would make 150 a minute from each of eight nodes, in each of ten runs.
    assert!(more < 150 * 8 * 10 / 2, "{more}");
}

#[test]
fn each_fault_is_recorded_with_its_own_reason() {
    use {Reason::*, Remedy::*};
    let (reducer, mapper) = (Victim::ReduceTasks(1..2), Victim::Seats(7..8));
    for (victim, harm, reason, remedy) in [
        (&reducer, Harm::Crash, Exited, ReducersMoved),
        (&reducer, Harm::Freeze, Silent, ReducersMoved),
        (&reducer, Harm::Drain, Draining, ReducersMoved),
        (&mapper, Harm::Crash, Exited, MapsMoved),
        (&mapper, Harm::CutFrom(1), CutOff, MapsMoved),
        (&mapper, Harm::Slow, SlowMapping, Speculated),
        (&Victim::Coordinator, Harm::Freeze, Silent, CoordinatorReplaced),
        (&Victim::Coordinator, Harm::CutFromStore, LeaseExpired, CoordinatorReplaced),
    ] {
        let faults = vec![for_good(40, victim.clone(), harm)];
        for outcome in run_story(|calm| Scenario { refuses: true, faults: faults.clone(), ..calm }) {
            assert!(has_verdict(&outcome, reason, remedy), "{harm:?} of {victim:?}: {:?}", outcome.job_state);
        }
    }
}
