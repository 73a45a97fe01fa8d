//! Runs the mapper, combiner and reducer commands of a job's steps. A *step* is one MapReduce in a chain of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use firstlight_compute::runs::RunStore;
use firstlight_compute::{Page, Pages, Result};
use firstlight_model::api::Counters;
use firstlight_model::{Commands, Step};

use super::host::{Files, Pause, Setup};
use super::pairs::{self, Collector};
use super::process::LineSink;
use super::shell::{CommandTask, Shell};
use super::sorting::{self, SORT_BUFFER_BYTES, SortedPairs};
use super::stage_digests;

/// A job's steps. The program and its stages share this, to map or reduce at any step.
pub(super) struct Steps {
    steps: Vec<Step>,
    shell: Shell,
    run_store: RunStore,
    partitions: u32,
}

/// A description of what one run of a mapper reads. The fields are those of [`CommandTask`].
pub(super) struct MapperInput<'a> {
    pub(super) subject: String,
    pub(super) variables: BTreeMap<&'static str, String>,
    pub(super) is_needed: bool,
    pub(super) pause: Pause<'a>,
}

impl Steps {
    pub(super) fn new(commands: &Commands, files: &Files, setup: &Setup) -> Steps {
        Steps {
            steps: commands.steps.clone(),
            shell: Shell::new(commands.clone(), files.clone(), setup),
            run_store: setup.host.run_store().clone(),
            partitions: setup.plan.reducers,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.steps.len()
    }

    /// Runs a step's mapper and then its combiner. Returns the input that the successful attempt read, and the page.
    pub(super) fn map<Input: Iterator<Item = Result<Bytes>>>(
        &self,
        step: usize,
        MapperInput { subject, variables, is_needed, pause }: MapperInput<'_>,
        open: impl Fn() -> Result<Input>,
    ) -> Result<(Input, Page)> {
        let Step { mapper, combiner, .. } = &self.steps[step];
        let task =
            |role, command| CommandTask { role, command, subject: &subject, variables: &variables, is_needed, pause };
        let mut counters = Counters::new();
        let (input, mut collected) =
            self.shell.run(task("mapper", mapper), &mut counters, || Ok((open()?, Collector::default())))?;
        if let Some(combiner) = combiner {
            let pairs = collected.sorted();
            if !pairs.is_empty() {
                let begin = || Ok((sorting::lines(pairs.iter().cloned().map(Ok)), Collector::default()));
                let (_, combined) = self.shell.run(task("combiner", combiner), &mut counters, begin)?;
                collected = combined;
            }
        }
        let mut page = collected.page(self.partitions)?;
        // Counters travel as rows of partition 0, so they are counted exactly once, along with the pairs.
        if !counters.is_empty() {
            page = pairs::merge(&[page, pairs::page_of_counters([(0, &counters)].into_iter(), self.partitions)?])?;
        }
        Ok((input, page))
    }

    /// Runs a step's reducer on one partition. Returns its output, and all the counters that have reached the
    /// partition.
    pub(super) fn reduce<Output: LineSink>(
        &self,
        step: usize,
        state: Pages<'_>,
        is_exact: bool,
        pause: Pause<'_>,
        output: impl Fn() -> Result<Output>,
    ) -> Result<(Output, Counters)> {
        let sorted = SortedPairs::new(state, SORT_BUFFER_BYTES, &self.run_store, pause)?;
        let subject = if is_exact { "a partition" } else { "a partition so far" };
        let task = CommandTask {
            role: "reducer",
            command: &self.steps[step].reducer,
            subject,
            variables: &BTreeMap::new(),
            is_needed: is_exact,
            pause,
        };
        let mut counters = sorted.counters.clone();
        stage_digests::forward_digests(&mut counters, step);
        let (_, output) = self.shell.run(task, &mut counters, || Ok((sorted.lines()?, output()?)))?;
        Ok((output, counters))
    }
}
