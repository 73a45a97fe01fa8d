//! Commands as a [`Program`].

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_model::api::Counters;
use firstlight_model::{Chunk, Commands, Pane, Step};

use super::answer::{self, Listing};
use super::pairs::{self, Collector};
use super::process::Sink;
use super::shell::{Pause, Shell, Task};
use super::sorting::{self, LOAD_BYTES, Sorted};
use super::{Batches, Files, Reader, Setup, chain};
use firstlight_compute::output::Output;
use firstlight_compute::runs::RunStore;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, Result, Stage};

pub(super) struct MapReduce {
    setup: Setup,
    steps: Arc<Steps>,
    stages: Vec<Arc<dyn Stage>>,
    output: Option<Output>,
    resident: bool,
}

/// What the program and its stages have in common: how to map and how to reduce, at any step.
pub(super) struct Steps {
    steps: Vec<Step>,
    shell: Shell,
    space: RunStore,
    partitions: u32,
}

/// What one run of a mapper reads.
pub(super) struct Portion<'a> {
    pub(super) subject: String,
    pub(super) variables: BTreeMap<&'static str, String>,
    pub(super) is_needed: bool,
    pub(super) pause: Pause<'a>,
}

impl MapReduce {
    pub(super) fn new(commands: &Commands, files: &Files, setup: Setup) -> MapReduce {
        let steps = Arc::new(Steps {
            steps: commands.steps.clone(),
            shell: Shell::new(commands.clone(), files.clone(), setup.host.clone()),
            space: setup.host.space().clone(),
            partitions: setup.plan.reducers,
        });
        MapReduce {
            stages: chain::stages(&steps),
            steps,
            output: Output::of(&setup.plan),
            resident: commands.resident,
            setup,
        }
    }
}

impl Program for MapReduce {
    fn schema(&self) -> SchemaRef {
        answer::schema()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.setup.input.fetch(chunk)
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let Setup { input, host, .. } = &self.setup;
        let (path, start, length) = input.place(chunk);
        let unit = if input.is_lines() { "byte" } else { "place" };
        let subject = format!("{path}, from {unit} {start}");
        // Hadoop's names, the old with the new.
        let variables = [
            ("map_input_file", path.clone()),
            ("mapreduce_map_input_file", path),
            ("mapreduce_map_input_start", start.to_string()),
            ("mapreduce_map_input_length", length.to_string()),
        ];
        let portion = Portion { subject, variables: variables.into(), is_needed: true, pause: &|| host.pause() };
        let (read, page) = self.steps.map(0, portion, || Ok(Encoded { input, batches: input.batches(chunk)? }))?;
        Ok(read.batches.mapped(page))
    }

    fn digest(&self, page: &Page) -> Result<u64> {
        Ok(pairs::digest(page))
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        pairs::merge(pages)
    }

    fn stages(&self) -> &[Arc<dyn Stage>] {
        &self.stages
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        let (last, pause) = (self.steps.len() - 1, &|| self.setup.host.pause());
        let listing = || Listing::new(self.output.as_ref(), coverage);
        match self.steps.reduce(last, state, coverage.complete, pause, listing) {
            Ok((listing, counters)) => listing.finish(counters),
            Err(failure) => listing()?.finish(answer::excuse(failure, coverage.complete)?),
        }
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        answer::finish(partitions, coverage, self.setup.plan.options.receipt)
    }
}

impl PaneProgram for MapReduce {
    fn input_columns(&self) -> Vec<usize> {
        self.setup.input.columns().to_vec()
    }

    fn map_pane(&self, _pane: Pane, batches: &[RecordBatch]) -> Result<Page> {
        let Setup { input, host, .. } = &self.setup;
        let subject = "some of the stream's records".to_owned();
        let portion = Portion { subject, variables: BTreeMap::new(), is_needed: true, pause: &|| host.pause() };
        let open = || Ok(batches.iter().map(|batch| input.encode_records(batch, self.resident)));
        self.steps.map(0, portion, open).map(|(_, page)| page)
    }
}

impl Steps {
    pub(super) fn len(&self) -> usize {
        self.steps.len()
    }

    /// Runs a step's mapper and then its combiner. Gives back the input that was read, and the page.
    pub(super) fn map<Input: Iterator<Item = Result<Bytes>>>(
        &self,
        step: usize,
        Portion { subject, variables, is_needed, pause }: Portion<'_>,
        open: impl Fn() -> Result<Input>,
    ) -> Result<(Input, Page)> {
        let Step { mapper, combiner, .. } = &self.steps[step];
        let task = |role, command| Task { role, command, subject: &subject, variables: &variables, is_needed, pause };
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
        if !counters.is_empty() {
            page = pairs::merge(&[page, pairs::page_of_counters([(0, &counters)].into_iter(), self.partitions)?])?;
        }
        Ok((input, page))
    }

    /// Runs a step's reducer on one partition. Gives its output, and all the counters that have reached it.
    pub(super) fn reduce<Output: Sink>(
        &self,
        step: usize,
        state: Pages<'_>,
        is_exact: bool,
        pause: Pause<'_>,
        output: impl Fn() -> Result<Output>,
    ) -> Result<(Output, Counters)> {
        let sorted = Sorted::new(state, LOAD_BYTES, &self.space, pause)?;
        let subject = if is_exact { "a partition" } else { "a partition so far" };
        let task = Task {
            role: "reducer",
            command: &self.steps[step].reducer,
            subject,
            variables: &BTreeMap::new(),
            is_needed: is_exact,
            pause,
        };
        let mut counters = sorted.counters.clone();
        chain::pass_on_seals(&mut counters, step);
        let (_, output) = self.shell.run(task, &mut counters, || Ok((sorted.lines()?, output()?)))?;
        Ok((output, counters))
    }
}

/// A chunk, as its mapper reads it.
struct Encoded<'a> {
    input: &'a Reader,
    batches: Batches<'a>,
}

impl Iterator for Encoded<'_> {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Result<Bytes>> {
        Some(self.batches.next()?.and_then(|batch| self.input.encode(&batch)))
    }
}
