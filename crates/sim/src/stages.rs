//! Jobs of several stages: how a seed wires them, what they compute, and how a node runs them.
//!
//! A stage gives one record on each partition: a digest of every record and chunk that it truly read. So a source that
//! was missed, repeated or taken from another cut changes every digest after it, and differs from a clean run's.

use std::rc::Rc;
use std::time::Duration;

use firstlight_model::{ChunkId, Cut, Input, Label, NodeId, Partition, StageGraph, StageId, mix};
use firstlight_protocol::{Commit, Digest, Gathered, Pull, Pulled, StageResult, StageRun, lineage};

use crate::data::{self, Data};
use crate::network::PendingCall;
use crate::rng::{Rng, millis};
use crate::worker_driver::HUGE;
use crate::world::{World, trace};
use crate::{Check, Mark, Poison};

/// How long a pull is held for output that is not yet made, and how often it looks.
const OUTPUT_WAIT: Duration = millis(1000);
const OUTPUT_LOOK: Duration = millis(20);

/// Stands for all partitions: no data that was sliced to one is of it.
const UNSLICED: Partition = Partition::MAX;

/// The reply to a pull, unless the output was not yet made.
type Served = Option<(Label, Digest, Vec<ChunkId>)>;

/// Up to five stages, of up to three inputs each.
pub(crate) fn random_stage_graph(rng: &mut Rng) -> StageGraph {
    let mut stage_graph = StageGraph::default();
    for stage in 0..rng.within(1..=5) {
        let mut input = || match stage.checked_sub(1).map(|latest| rng.within(0..=latest)) {
            Some(source) => rng.pick(&[
                Input::State,
                Input::Partitioned(source),
                Input::Partitioned(source),
                Input::Broadcast(source),
            ]),
            None => Input::State,
        };
        let inputs = [input(), input(), input()];
        stage_graph.add(&inputs[..rng.pick(&[0, 1, 1, 2, 2, 3])]);
    }
    stage_graph
}

/// What each stage gives on each partition, when nothing is distributed and nothing goes wrong.
pub(crate) fn clean_run(stage_graph: &StageGraph, partitions: u32, cut: &Cut) -> Vec<Vec<ChunkId>> {
    let state: Vec<ChunkId> = cut.label().chunks().collect();
    let mut outputs: Vec<Vec<ChunkId>> = Vec::new();
    for stage in stage_graph.stages() {
        let read = |input: &Input| sorted(input.stage().map_or(&state, |source| &outputs[source as usize]).clone());
        let inputs: Vec<Vec<ChunkId>> = stage_graph.inputs(stage).iter().map(read).collect();
        outputs.push((0..partitions).map(|partition| record(stage, partition, &inputs)).collect());
    }
    outputs
}

fn sorted(mut records: Vec<ChunkId>) -> Vec<ChunkId> {
    records.sort();
    records
}

fn record(stage: StageId, partition: Partition, inputs: &[Vec<ChunkId>]) -> ChunkId {
    let words = inputs.iter().flatten().map(|read| u64::from(read.map) << 32 | u64::from(read.seq));
    ChunkId { map: words.fold(u64::from(stage), mix) as u32, seq: partition }
}

impl World {
    pub(crate) fn run_stage(
        &mut self,
        run: StageRun,
        commit: Option<Commit>,
        inputs: Vec<Gathered<Data>>,
        lineage: Digest,
    ) {
        let reduce_task = run.reduce_task;
        let stage = run.stage_output.stage;
        let stage_graph = &self.spec.stage_graph;
        let read = |(input, gathered): (&Input, &Gathered<Data>)| {
            data::read(
                &gathered.pieces,
                if matches!(input, Input::Broadcast(_)) { UNSLICED } else { reduce_task.partition },
            )
        };
        let read: Vec<Vec<ChunkId>> = stage_graph.inputs(stage).iter().zip(&inputs).map(read).collect();
        let (made, is_last) = (record(stage, reduce_task.partition, &read), stage_graph.is_last(stage));
        let is_partitioned = stage_graph.inputs(stage).iter().any(|input| matches!(input, Input::Partitioned(_)));
        let size = if is_partitioned && self.scenario.hot_partition == Some(reduce_task.partition) { HUGE } else { 1 };
        trace!(self, "  {} runs {run:?}", reduce_task.node);
        self.check_stage(run, commit.as_ref(), made, &read);
        if reduce_task.moves > 0 && commit.is_none() {
            self.mark(Mark::ConstantStageRedone);
        }

        let poisoned = commit.is_some_and(|commit| match commit.complete {
            true => is_last && self.scenario.poison == Some(Poison::Partition(reduce_task.partition)),
            false => self.fails_at_cut(run, commit.seq),
        });
        let variant = if self.scenario.nondeterministic_stages { reduce_task.moves.into() } else { 0 };
        let delay = self.time_to_reduce(reduce_task, self.scenario.stage_time * size);
        self.compute(reduce_task.node, delay, move |world| {
            drop(inputs);
            let outcome = world.try_work(poisoned).map(|()| match is_last {
                true => {
                    StageResult::PartialResult(lineage::seal(data::encode(reduce_task.partition, &[made]), lineage))
                }
                false => StageResult::Output(world.heap.run_set(None, vec![made]), data::digest(made, variant)),
            });
            world.tell_worker(reduce_task.node, |worker, now| worker.on_stage_run(now, run, outcome));
        });
    }

    /// The stage and the partition whose run fails at this early cut, if any does.
    pub(crate) fn culprit_at_cut(&self, seq: u64) -> Option<(StageId, Partition)> {
        let rng = &mut Rng::new(mix(self.scenario.seed, seq));
        let culprit = (rng.within(0..=self.spec.stage_graph.stages().end - 1), rng.within(0..=self.spec.reducers - 1));
        rng.percent(self.scenario.no_answer_percent).then_some(culprit)
    }

    fn fails_at_cut(&mut self, run: StageRun, seq: u64) -> bool {
        let fails_at_cut = self.culprit_at_cut(seq) == Some((run.stage_output.stage, run.reduce_task.partition));
        if fails_at_cut {
            self.mark(Mark::CutWithoutAnswer);
        }
        fails_at_cut
    }

    fn check_stage(&mut self, run: StageRun, commit: Option<&Commit>, made: ChunkId, read: &[Vec<ChunkId>]) {
        let cut = commit.map_or_else(|| Cut::start(0), |commit| commit.cut.clone());
        let expected = clean_run(&self.spec.stage_graph, self.spec.reducers, &cut);
        if made != expected[run.stage_output.stage as usize][run.reduce_task.partition as usize] {
            self.violate(Check::WholeInputs, format!("{run:?} read {read:?}, and a clean run gives {expected:?}"));
        }
    }

    pub(crate) fn pull(&mut self, id: NodeId, from: NodeId, pull: Pull) {
        let slice = pull.slice;
        let serve = move |world: &mut World, call| world.serve_pull(from, pull, call, OUTPUT_WAIT);
        self.call(id, from, serve, move |world, reply: Option<Served>| {
            let pulled = match reply {
                None => Pulled::Lost,
                Some(None) => Pulled::NotYet,
                Some(Some((label, digest, records))) => world.try_work(false).map_or_else(Pulled::Unstorable, |()| {
                    let is_huge = slice.partition.is_some()
                        && slice.partition == world.scenario.huge_partition.or(world.scenario.hot_partition);
                    let bytes = u64::from(if is_huge { HUGE } else { 1 }) << 20;
                    Pulled::Held { label, digest, data: world.heap.run_set(slice.partition, records), bytes }
                }),
            };
            world.tell_worker(id, |worker, now| worker.on_pulled(now, from, slice, pulled));
        });
    }

    fn serve_pull(&mut self, id: NodeId, pull: Pull, call: Rc<PendingCall<Served>>, timeout: Duration) {
        let Some(Gathered { label, digest, pieces }) = self.tell_worker(id, |worker, _| worker.output(&pull)).flatten()
        else {
            let Some(left) = timeout.checked_sub(OUTPUT_LOOK) else {
                self.mark(Mark::OutputAwaited);
                return self.reply(call, Some(None));
            };
            return self.on(id, OUTPUT_LOOK, move |world| world.serve_pull(id, pull, call, left));
        };
        if let Err(failure) = self.try_work(false) {
            self.tell_worker(id, |worker, _| worker.on_unreadable(&pull, &failure));
            return self.reply(call, None);
        }
        let records = data::read(&pieces, UNSLICED);
        let delay = self.time_for(id, self.scenario.reduce_time / 4, self.node(id).active_faults.slow_reducing);
        self.on(id, delay, move |world| world.reply(call, Some(Some((label, digest, records)))));
    }
}
