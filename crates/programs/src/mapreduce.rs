//! A job of mapper and reducer commands, as a [`Program`].

use std::collections::BTreeMap;
use std::iter::once;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::output::Output;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, Result, Stage};
use firstlight_model::{Chunk, Commands, Pane};

use super::answer::{self, ReducerOutput};
use super::host::{Files, Setup};
use super::input::{Batches, Reader, Split};
use super::steps::{MapperInput, Steps};
use super::{chain, pairs};

pub(super) struct MapReduce {
    setup: Setup,
    steps: Arc<Steps>,
    stages: Vec<Arc<dyn Stage>>,
    output: Option<Output>,
    resident: bool,
}

impl MapReduce {
    pub(super) fn new(commands: &Commands, files: &Files, setup: Setup) -> MapReduce {
        let steps = Arc::new(Steps::new(commands, files, &setup));
        MapReduce {
            stages: chain::stages(&steps),
            steps,
            output: Output::of(&setup.plan),
            resident: commands.resident,
            setup,
        }
    }

    /// Runs the first step's mapper and combiner on records of one file.
    fn run_mapper<Input: Iterator<Item = Result<Bytes>>>(
        &self,
        Split { path, start, length }: Split,
        open: impl Fn() -> Result<Input>,
    ) -> Result<(Input, Page)> {
        let Setup { input, host, .. } = &self.setup;
        let unit = if input.is_lines() { "byte" } else { "place" };
        let subject = format!("{path}, from {unit} {start}");
        // The variables that Hadoop Streaming sets, under both its old and its new names.
        let variables = [
            ("map_input_file", path.clone()),
            ("mapreduce_map_input_file", path),
            ("mapreduce_map_input_start", start.to_string()),
            ("mapreduce_map_input_length", length.to_string()),
        ];
        let mapper_input =
            MapperInput { subject, variables: variables.into(), is_needed: true, pause: &|| host.pause() };
        self.steps.map(0, mapper_input, open)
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
        let input = &self.setup.input;
        let Some(splits) = input.sampled_splits(chunk)? else {
            let open = || Ok(EncodedBatches { input, batches: input.batches(chunk)? });
            let (read, page) = self.run_mapper(input.split_of(chunk.block), open)?;
            return Ok(read.batches.mapped(page));
        };
        // A mapper may ask which file a record is from, so it runs once for each file that the sample's block draws on.
        let pages =
            splits.into_iter().map(|(split, batch)| Ok(self.run_mapper(split, || Ok(once(input.encode(&batch))))?.1));
        let page = pairs::merge(&pages.collect::<Result<Vec<_>>>()?)?;
        Ok(MapOutput { page, weight: input.weight(chunk), skipped_records: 0 })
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
        let reducer_output = || ReducerOutput::new(self.output.as_ref(), coverage);
        match self.steps.reduce(last, state, coverage.complete, pause, reducer_output) {
            Ok((reducer_output, counters)) => reducer_output.finish(counters),
            Err(failure) => reducer_output()?.finish(answer::defer_failure(failure, coverage.complete)?),
        }
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let answer = answer::finish(partitions, coverage, self.setup.plan.options.receipt)?;
        Ok(ProgramAnswer { unseen_share: self.setup.input.unseen_share(coverage), ..answer })
    }
}

impl PaneProgram for MapReduce {
    fn input_columns(&self) -> Vec<usize> {
        self.setup.input.columns().to_vec()
    }

    fn map_pane(&self, _pane: Pane, batches: &[RecordBatch]) -> Result<Page> {
        let Setup { input, host, .. } = &self.setup;
        let subject = "some of the stream's records".to_owned();
        let mapper_input =
            MapperInput { subject, variables: BTreeMap::new(), is_needed: true, pause: &|| host.pause() };
        let batches = input.in_even_batches(batches)?;
        let open = || Ok(batches.iter().map(|batch| input.encode_records(batch, self.resident)));
        self.steps.map(0, mapper_input, open).map(|(_, page)| page)
    }
}

/// A chunk's batches, encoded as its mapper reads them.
struct EncodedBatches<'a> {
    input: &'a Reader,
    batches: Batches<'a>,
}

impl Iterator for EncodedBatches<'_> {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Result<Bytes>> {
        Some(self.batches.next()?.and_then(|batch| self.input.encode(&batch)))
    }
}
