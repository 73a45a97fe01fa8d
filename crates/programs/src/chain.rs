//! Chained jobs, as stages: at every cut, each step's reducer feeds the next step's mapper on the same partition.
//!
//! Each stage also sends its readers a digest of its output, so that `stage_digests` can detect attempts that differ.

use std::collections::BTreeMap;
use std::iter;
use std::sync::Arc;

use firstlight_compute::{HashRange, Page, Pages, Result, Stage, Task};
use firstlight_model::{Input, StageGraph};

use super::pairs;
use super::spool::SpoolWriter;
use super::stage_digests::digest_counter;
use super::steps::{MapperInput, Steps};

/// How much of a reducer's output one run of the next mapper reads: about 4 MiB.
const BLOBS_PER_MAPPER_RUN: u64 = 64;

/// A stage between each two steps, and a last one that brings the last step's pairs to their partitions.
pub(super) fn stage_graph(steps: usize) -> StageGraph {
    let mut stage_graph = StageGraph::default();
    if steps > 1 {
        (0..steps).fold(Input::State, |input, _| Input::Partitioned(stage_graph.add([input])));
    }
    stage_graph
}

/// The code of the stages in [`stage_graph`].
pub(super) fn stages(steps: &Arc<Steps>) -> Vec<Arc<dyn Stage>> {
    let links = (1..steps.len()).map(|next| Arc::new(ReduceThenMap { steps: steps.clone(), next }) as Arc<dyn Stage>);
    links.chain((steps.len() > 1).then(|| Arc::new(Gather) as Arc<dyn Stage>)).collect()
}

/// One step's reducer, and then the `next` step's mapper and combiner.
struct ReduceThenMap {
    steps: Arc<Steps>,
    next: usize,
}

impl Stage for ReduceThenMap {
    /// Returns a page for each run of the next mapper, and a last page with the counters and the output's digest.
    fn run(&self, task: Task) -> Result<Pages<'_>> {
        let is_exact = task.coverage.as_ref().is_some_and(|coverage| coverage.complete);
        let Task { partition, partitions, inputs, run_store, pause, .. } = task;
        let state = inputs[0].read(HashRange::ALL);
        let writer = || Ok(SpoolWriter::new(&run_store));
        let (reduced, counters) = self.steps.reduce(self.next - 1, state, is_exact, &*pause, writer)?;
        let reduced = reduced.finish()?;

        let mut starts = (0..reduced.len()).step_by(BLOBS_PER_MAPPER_RUN as usize);
        // The running digest. It is `None` after the last page or a failure, which ends the iterator.
        let mut digest = Some(0u64);
        let mut next_page = move || {
            let Some(sum) = digest.take() else { return Ok(None) };
            let Some(start) = starts.next() else {
                let digest_counters = digest_counter(sum);
                let readers = (0..partitions).map(|reader| (reader, &digest_counters));
                return pairs::page_of_counters(readers.chain([(partition, &counters)]), partitions).map(Some);
            };
            let subject = format!("the output of step {}, partition {partition}", self.next);
            let mapper_input = MapperInput { subject, variables: BTreeMap::new(), is_needed: is_exact, pause: &*pause };
            let (_, page) =
                self.steps.map(self.next, mapper_input, || Ok(reduced.read(start, start + BLOBS_PER_MAPPER_RUN)))?;
            digest = Some(sum.wrapping_add(pairs::digest(&page)));
            Ok(Some(page))
        };
        Ok(Box::new(iter::from_fn(move || next_page().transpose())))
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        pairs::merge(pages)
    }
}

/// Hands its input to `reduce`, which runs the last step's reducer.
struct Gather;

impl Stage for Gather {
    fn run(&self, task: Task) -> Result<Pages<'_>> {
        Ok(task.inputs[0].read(HashRange::ALL))
    }
}
