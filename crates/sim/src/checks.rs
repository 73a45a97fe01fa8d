//! One check for each promise, and then that the job ends, for a good reason, and leaves nothing behind.
//!
//! The checkers see only what outsiders could: what is stored, what is shown, and what clients are given. Each runs in
//! the very step that changes what it looks at, so a violation is reported at the step that commits it.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fmt, slice};

use bytes::Bytes;
use firstlight_model::{ChunkId, Cut};
use firstlight_protocol::{ChunkTotals, Commit, Ending, JobSpec, JobState, Published, Time};

use crate::rng::millis;
use crate::stages::clean_run;
use crate::world::{World, trace};
use crate::{Mark, Moment, Scenario, data};

/// The message of every permanent failure.
pub(crate) const POISONED: &str = "the input is poisoned";

/// A job may give up only after this many transient failures.
const FAILURES_TO_GIVE_UP: u64 = 8;

/// How long after the job's end, and after the last fault, anything of the job may remain.
const CLEANUP_TIMEOUT: Duration = millis(10_000);

/// The properties that every run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Promise 1: a finished job's output holds every chunk once, and stands.
    ExactResult,
    /// Promise 2: an early answer holds exactly a stored cut, and states its coverage.
    WholePrefix,
    /// Promise 3: the coverage that a client sees never goes backward.
    RisingCoverage,
    /// Promise 4: a window is stored before anyone sees it, and is the same for every reader, for ever.
    FinalWindows,
    /// Promise 5: windows are published in order, none is left out, and each holds each of its records once.
    RightWindows,
    /// A stage reads each of its sources exactly once, and all at one cut.
    WholeInputs,
    /// Once the faults are over, the job ends in good time.
    Progress,
    /// A job fails or stops only if it was given cause to.
    JustifiedEnding,
    /// After the end, every client is told, and every role and every run set is freed.
    Cleanup,
    /// Nothing panics, as the protocol does when it finds a rule broken.
    Assertion,
}

/// A check that failed.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    /// The check that failed.
    pub check: Check,
    /// The virtual time at which it failed.
    pub at: Time,
    /// What was seen.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {:.3?}: {}", self.check, self.at, self.detail)
    }
}

/// What a coordinator made of its partitions' partial results.
#[derive(Clone)]
pub(crate) struct Answer {
    pub(crate) commit: Commit,
    pub(crate) partial_results: Vec<Bytes>,
    /// The windows that are shown with it.
    pub(crate) published: Published,
}

pub(crate) struct Checker {
    end: Cut,
    /// Every cut that was ever stored, by its number.
    stored_cuts: BTreeMap<u64, Vec<Cut>>,
    /// When the last fault so far heals, or struck if it never does.
    pub(crate) calm_from: Time,
    time_allowed: Duration,
    /// Whether the job was cancelled, or has had an estimate that suffices.
    pub(crate) may_stop: bool,
}

impl Checker {
    pub(crate) fn new(scenario: &Scenario, spec: &JobSpec) -> Checker {
        Checker {
            end: spec.scan.end(),
            stored_cuts: BTreeMap::new(),
            calm_from: scenario.hazards.until,
            time_allowed: scenario.time_allowed(),
            may_stop: false,
        }
    }
}

impl World {
    pub(crate) fn violate(&mut self, check: Check, detail: String) {
        self.outcome.violation.get_or_insert(Violation { check, at: self.now, detail });
    }

    pub(crate) fn percent_of(&self, commit: &Commit) -> u32 {
        (100 * commit.cut.prefixes().iter().sum::<u32>()).checked_div(self.scenario.chunks).unwrap_or(100)
    }

    pub(crate) fn on_job_state_stored(&mut self, before: Option<&JobState>, job_state: &JobState) {
        trace!(self, "stored {job_state:?}");
        let cuts = self.checker.stored_cuts.entry(job_state.commit.seq).or_default();
        if !cuts.contains(&job_state.commit.cut) {
            cuts.push(job_state.commit.cut.clone());
        }
        if before.is_some_and(|before| before.commit.seq < job_state.commit.seq) {
            self.outcome.cut_sizes.push(job_state.commit.cut.chunk_count());
        }
        if self.outcome.usable_at.is_none() {
            let (opening, tasks) = (&mut self.outcome.opening, job_state.map_tasks.iter());
            opening.writes += 1;
            opening.most_spans = opening.most_spans.max(tasks.map(|task| task.todo.spans().len()).sum());
        }
        if let Some(before) = before {
            self.mark_decisions(before, job_state);
            if let Some(ending) = &before.ending {
                self.violate(Check::ExactResult, format!("a job that had ended as {ending:?} was written again"));
            }
        }
        self.check_publication(job_state);
        let percent = self.percent_of(&job_state.commit);
        self.reach(|moment| matches!(moment, Moment::Coverage(due) if due <= percent));
        if let Some(ending) = &job_state.ending {
            self.check_ending(ending, job_state.epoch);
            self.outcome.ended_at = Some(self.now);
            self.heal_everything();
        }
    }

    /// Promise 1.
    fn check_result(&mut self, result: Option<&Answer>) {
        let flaw = result.map_or(Some("there is none".to_owned()), |answer| self.flaw_in(answer, &self.checker.end));
        if let Some(flaw) = flaw {
            self.violate(Check::ExactResult, format!("the result is wrong: {flaw}"));
        }
    }

    /// Promise 2.
    pub(crate) fn check_early_answer(&mut self, answer: &Answer) {
        let Commit { seq, cut, .. } = &answer.commit;
        let is_stored = self.checker.stored_cuts.get(seq).is_some_and(|cuts| cuts.contains(cut));
        let flaw = if is_stored { self.flaw_in(answer, cut) } else { Some("that cut was never stored".to_owned()) };
        if let Some(flaw) = flaw {
            self.violate(Check::WholePrefix, format!("the answer at cut {seq} is wrong: {flaw}"));
        }
    }

    /// Promise 3.
    pub(crate) fn check_coverage(&mut self, client: usize, rows_before: u64, rows: u64) {
        if rows < rows_before {
            self.violate(Check::RisingCoverage, format!("client {client} went from {rows_before} rows to {rows}"));
        }
    }

    /// How `answer` differs from one that counts each chunk of `cut` once.
    fn flaw_in(&self, answer: &Answer, cut: &Cut) -> Option<String> {
        let skipped = self.spec.continuous.as_ref().map(|it| it.start.end.label()).unwrap_or_default();
        let expected: Vec<ChunkId> = cut.label().minus(&skipped).chunks().collect();
        let digest = match self.scenario.nondeterministic {
            true => answer.commit.totals.digest,
            false => expected.iter().map(|&chunk| data::digest(chunk, 0)).sum(),
        };
        let weight = expected.iter().copied().map(data::weight).sum();
        let totals = ChunkTotals { weight, skipped_records: expected.len() as u64, digest };
        if answer.commit.totals != totals {
            return Some(format!("it claims {:?}, and its cut has {totals:?}", answer.commit.totals));
        }
        let expected = self.forget(&answer.commit, self.output_of(expected.into_iter()));
        let last_stage = clean_run(&self.spec.stage_graph, self.spec.reducers, cut).pop();
        (0..self.scenario.reducers).find_map(|partition| {
            let expected = last_stage.as_ref().map_or(&expected[..], |made| slice::from_ref(&made[partition as usize]));
            let found = answer.partial_results.get(partition as usize).map(|bytes| data::decode(bytes));
            let Some((_, chunks)) = found.filter(|(number, _)| *number == partition) else {
                return Some(format!("partition {partition} is missing"));
            };
            let chunks = self.forget(&answer.commit, chunks.collect());
            let count = |among: &[ChunkId], chunk| among.iter().filter(|&other| other == chunk).count();
            let first_difference =
                chunks.iter().zip(expected).take_while(|(found, expected)| found == expected).count();
            let odd = chunks.get(first_difference).into_iter().chain(expected.get(first_difference)).min()?;
            Some(format!(
                "partition {partition} holds {odd:?} {} times, not {}",
                count(&chunks, odd),
                count(expected, odd)
            ))
        })
    }

    fn check_ending(&mut self, ending: &Ending, epoch: u32) {
        let result = self.store.results[&epoch].clone();
        let (mark, has_cause) = match ending {
            Ending::Finished => {
                self.check_result(result.as_deref());
                (Mark::Finished, self.scenario.poison.is_none())
            }
            Ending::Stopped => {
                result.inspect(|answer| self.check_early_answer(answer));
                (Mark::Stopped, self.checker.may_stop)
            }
            Ending::Failed(why) if why == POISONED => (Mark::FailedForGood, self.scenario.poison.is_some()),
            Ending::Failed(why) if why.contains("not deterministic") => {
                (Mark::FailedForGood, self.scenario.nondeterministic || self.scenario.nondeterministic_stages)
            }
            Ending::Failed(_) if self.log.is_some() => (Mark::GaveUp, false),
            Ending::Failed(_) => (Mark::GaveUp, self.outcome.count(Mark::TransientFailure) >= FAILURES_TO_GIVE_UP),
        };
        self.mark(mark);
        if !has_cause {
            self.violate(Check::JustifiedEnding, format!("the job had no cause to end as {ending:?}"));
        }
    }

    pub(crate) fn check_progress(&mut self) {
        let Checker { calm_from, time_allowed, .. } = self.checker;
        match self.outcome.ended_at {
            None if self.now > calm_from + time_allowed => {
                self.violate(Check::Progress, format!("the job still runs, with no new fault since {calm_from:.3?}"));
            }
            Some(ended_at) if self.now > ended_at.max(calm_from) + CLEANUP_TIMEOUT => {
                self.violate(Check::Cleanup, format!("{} remains", self.leak().unwrap_or("nothing")));
            }
            _ => {}
        }
    }

    pub(crate) fn is_at_rest(&self) -> bool {
        self.outcome.ended_at.is_some() && self.leak().is_none()
    }

    fn leak(&self) -> Option<&'static str> {
        let mut processes = self.nodes.iter().flat_map(|node| &node.process);
        if self.clients.iter().any(|client| !client.has_ending) {
            Some("a client that waits")
        } else if self.heap.run_sets_alive() > 0 {
            Some("a run set")
        } else {
            processes.any(|process| process.worker_driver.is_some()).then_some("a worker")
        }
    }
}
