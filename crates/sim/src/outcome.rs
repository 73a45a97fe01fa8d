//! What came of one run, and of many.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use firstlight_model::mix;
use firstlight_protocol::{JobState, Time};
use rayon::prelude::*;

use crate::{Check, Mark, Scenario, Violation};

/// What came of one run. Times are virtual, and count from the job's submission.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The first check that failed.
    pub violation: Option<Violation>,
    /// The last job state that was stored.
    pub job_state: Option<JobState>,
    /// When the job ended.
    pub ended_at: Option<Time>,
    /// When each fault struck.
    pub struck_at: Vec<Time>,
    /// When the first client was given an answer with more coverage.
    pub refreshed_at: Vec<Time>,
    /// When a coordinator first had a usable estimate.
    pub usable_at: Option<Time>,
    /// What the job had cost by then.
    pub opening: OpeningCosts,
    /// How many chunks each stored cut had.
    pub cut_sizes: Vec<u64>,
    /// When each chunk was mapped, reruns included.
    pub mapped_at: Vec<Time>,
    /// When each window was published.
    pub published_at: Vec<Time>,
    /// The most run sets of data that there were at once.
    pub most_run_sets: usize,
    /// How often each thing happened.
    pub marks: BTreeMap<Mark, u64>,
    /// How many events ran.
    pub steps: u64,
    /// What coordinators spent on taking reports.
    pub reports: CallTimes,
    /// What they spent on being polled.
    pub polls: CallTimes,
}

/// What a job has cost until its estimate is usable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OpeningCosts {
    /// How many job states were stored.
    pub writes: u32,
    /// The most spans of chunks in the map tasks of any of them.
    pub most_spans: usize,
    /// How many nodes were sent the plan.
    pub nodes: u32,
}

impl Outcome {
    /// How often `mark` happened.
    pub fn count(&self, mark: Mark) -> u64 {
        self.marks.get(&mark).copied().unwrap_or(0)
    }

    /// A hash of when everything happened. Two runs that differ in any decision almost surely differ in it.
    fn fingerprint(&self) -> u64 {
        let times = [&self.struck_at, &self.refreshed_at, &self.mapped_at, &self.published_at];
        let times = times.into_iter().flatten().chain(&self.ended_at).map(|time| time.as_nanos() as u64);
        let marks = Mark::ALL.iter().map(|&mark| self.count(mark));
        let decisions = self
            .job_state
            .iter()
            .flat_map(|state| [state.revision, state.next_map_task, state.commit.seq, state.stats().chunks_rerun]);
        times.chain(marks).chain(decisions).fold(self.steps, mix)
    }

    /// The longest that the first client waited for more coverage.
    pub fn longest_refresh_gap(&self) -> Duration {
        let previous = [Time::ZERO].into_iter().chain(self.refreshed_at.iter().copied());
        self.refreshed_at.iter().zip(previous).map(|(&at, previous)| at - previous).max().unwrap_or_default()
    }
}

/// Real time spent on some calls. It is only reported: nothing in a run depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallTimes {
    calls: u32,
    total: Duration,
    longest: Duration,
}

impl CallTimes {
    /// How many calls there were.
    pub fn calls(&self) -> u32 {
        self.calls
    }

    pub(crate) fn add(&mut self, took: Duration) {
        *self = CallTimes { calls: self.calls + 1, total: self.total + took, longest: self.longest.max(took) };
    }
}

impl fmt::Display for CallTimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} calls, {:.1?} each, at most {:.1?}", self.calls, self.total / self.calls.max(1), self.longest)
    }
}

/// What came of a range of seeds.
#[derive(Default)]
pub struct SeedReport {
    /// The seeds that failed each check.
    pub violations: BTreeMap<Check, BTreeMap<u64, Violation>>,
    /// In how many seeds each thing happened.
    pub marks: BTreeMap<Mark, u64>,
    seeds: u64,
    steps: u64,
    faults: u64,
    /// The sum of the runs' fingerprints. A refactoring of the protocol must leave it unchanged.
    fingerprint: u64,
}

impl SeedReport {
    /// Runs each seed's scenario, on all cores.
    pub fn of(seeds: Range<u64>) -> SeedReport {
        seeds.into_par_iter().map(SeedReport::of_one).reduce(SeedReport::default, SeedReport::merge)
    }

    fn of_one(seed: u64) -> SeedReport {
        let outcome = Scenario::random(seed).run();
        let fingerprint = outcome.fingerprint();
        let Outcome { violation, marks, steps, struck_at, .. } = outcome;
        SeedReport {
            violations: violation.map(|violation| (violation.check, [(seed, violation)].into())).into_iter().collect(),
            marks: marks.into_keys().map(|mark| (mark, 1)).collect(),
            seeds: 1,
            steps,
            faults: struck_at.len() as u64,
            fingerprint,
        }
    }

    fn merge(mut self, other: SeedReport) -> SeedReport {
        other.violations.into_iter().for_each(|(check, seeds)| self.violations.entry(check).or_default().extend(seeds));
        other.marks.into_iter().for_each(|(mark, seeds)| *self.marks.entry(mark).or_default() += seeds);
        SeedReport {
            seeds: self.seeds + other.seeds,
            steps: self.steps + other.steps,
            faults: self.faults + other.faults,
            fingerprint: self.fingerprint.wrapping_add(other.fingerprint),
            ..self
        }
    }
}

impl fmt::Display for SeedReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} seeds, {} steps, {} faults that struck a running job", self.seeds, self.steps, self.faults)?;
        writeln!(f, "fingerprint {:016x}", self.fingerprint)?;
        for mark in Mark::ALL {
            writeln!(f, "{:>9} {mark:?}", self.marks.get(mark).unwrap_or(&0))?;
        }
        for (check, seeds) in &self.violations {
            writeln!(f, "FAILED {check:?} in {} of {} seeds", seeds.len(), self.seeds)?;
            seeds.iter().take(10).try_for_each(|(seed, violation)| writeln!(f, "  seed {seed}: {violation}"))?;
        }
        Ok(())
    }
}
