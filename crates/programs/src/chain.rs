//! Chained jobs, as stages: at every cut, each step's reducer feeds the next step's mapper on the same partition.
//!
//! A stage may be run twice, and its readers may each have either attempt. So it *seals* its output, by sending every
//! reader the digest of all of it. Each reader passes on the sum of the seals that it got, as the name of a counter. If
//! the readers of a stage end up with two different sums, they read attempts that differed, and the job fails.

use std::collections::BTreeMap;
use std::iter;
use std::sync::Arc;

use firstlight_model::api::Counters;
use firstlight_model::{Failure, Input, StageGraph};

use super::mapreduce::{Portion, Steps};
use super::pairs::{self, count};
use super::spool::Spooler;
use firstlight_compute::{HashRange, Page, Pages, Result, Stage, Task};

/// How much of a reducer's output one run of the next mapper reads: about 4 MiB.
const BLOBS_IN_A_PORTION: u64 = 64;

/// Groups of counters that no program can name, since a comma ends a group's name.
const SEAL: &str = ",seal";
const SEALS_SEEN: &str = ",seals seen after step ";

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
    let links = (1..steps.len()).map(|next| Arc::new(Link { steps: steps.clone(), next }) as Arc<dyn Stage>);
    links.chain((steps.len() > 1).then(|| Arc::new(Gather) as Arc<dyn Stage>)).collect()
}

/// The counter that carries the digest of a stage's output to one reader.
pub(super) fn seal(digest: u64) -> Counters {
    Counters::from([(SEAL.to_owned(), BTreeMap::from([(String::new(), digest as i64)]))])
}

/// Turns the sum of the seals that one partition got from the stage after `step` into a name that others can match.
pub(super) fn pass_on_seals(counters: &mut Counters, step: usize) {
    for sum in counters.remove(SEAL).into_iter().flat_map(BTreeMap::into_values) {
        count(counters, format!("{SEALS_SEEN}{step}").as_bytes(), sum.to_string().as_bytes(), 1);
    }
}

/// Takes the seals out of all the partitions' counters, and fails if they do not agree.
pub(super) fn check_seals(counters: &mut Counters) -> Result<()> {
    let seen: Vec<_> = counters.extract_if(.., |group, _| group.starts_with(SEALS_SEEN)).collect();
    let Some((group, _)) = seen.iter().find(|(_, sums)| sums.len() > 1) else { return Ok(()) };
    Err(Failure::Permanent(format!(
        "the program is not deterministic: the reducer of step {}, or the mapper or combiner after it, was run again \
         after a failure and gave other output; make it depend on nothing but its input",
        &group[SEALS_SEEN.len()..]
    )))
}

/// One step's reducer, and then the `next` step's mapper and combiner.
struct Link {
    steps: Arc<Steps>,
    next: usize,
}

impl Stage for Link {
    /// A page for each portion of the reducer's output, and a last one with the counters and the seal.
    fn run(&self, task: Task) -> Result<Pages<'_>> {
        let is_exact = task.coverage.as_ref().is_some_and(|coverage| coverage.complete);
        let Task { partition, partitions, inputs, space, pause, .. } = task;
        let (state, spooler) = (inputs[0].read(HashRange::ALL), || Ok(Spooler::new(&space)));
        let (reduced, counters) = self.steps.reduce(self.next - 1, state, is_exact, &*pause, spooler)?;
        let reduced = reduced.finish()?;

        let mut starts = (0..reduced.len()).step_by(BLOBS_IN_A_PORTION as usize);
        let mut digest = Some(0u64);
        let mut next_page = move || {
            let Some(sum) = digest.take() else { return Ok(None) };
            let Some(start) = starts.next() else {
                let sealed = seal(sum);
                let readers = (0..partitions).map(|reader| (reader, &sealed));
                return pairs::page_of_counters(readers.chain([(partition, &counters)]), partitions).map(Some);
            };
            let subject = format!("the output of step {}, partition {partition}", self.next);
            let portion = Portion { subject, variables: BTreeMap::new(), is_needed: is_exact, pause: &*pause };
            let (_, page) =
                self.steps.map(self.next, portion, || Ok(reduced.read(start, start + BLOBS_IN_A_PORTION)))?;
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
