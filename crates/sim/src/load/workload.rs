//! What is asked of the cluster, and what each step of that costs.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{Chunk, Placement, SampleLevel, Scan, StageGraph};
use firstlight_protocol::{JobSpec, Verdict};

use super::Waits;
use super::cluster::Cluster;
use crate::rng::millis;

/// Ten million rows for each node.
const CHUNKS_PER_NODE: u32 = 80;
const SAMPLE_LEVELS: [u32; 9] = [4, 4, 8, 16, 32, 64, 128, 256, 512];
const ANALYSTS: u32 = 80;

/// With this mean time between questions, the slowest nodes can just keep up if there are no heavy jobs.
const GAP_AT_CAPACITY: Duration = millis(375);

/// The measured scan took 0.04 s of each machine.
const VIRTUAL_SCAN_SPEEDUP: u32 = 8;

/// A cluster, and open-loop arrivals: no question waits for an earlier one.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Decides the nodes' speeds, the arrivals, and every other draw.
    pub seed: u64,
    /// The size of the cluster.
    pub nodes: u32,
    /// The rate of arrivals, as a multiple of what the cluster can finish.
    pub times_capacity: u32,
    /// How many groupings with large state are kept running.
    pub heavy_jobs: u32,
    /// Whether the sample's columns must be decoded at every read, as when jobs' state has emptied the cache.
    pub is_sample_cold: bool,
    /// Whether the costs are those measured on 400 virtual machines: a scan is quick, messages queue for the core, and a hedge
    /// must fetch its blocks. Analysts then watch for some seconds after a usable estimate, as they did there.
    pub is_virtual: bool,
    /// How long questions arrive. Halfway through, every analyst asks at once.
    pub lasts: Duration,
}

/// What a job computes, and what its client waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Question {
    /// An aggregate that is usable after this many chunks. Its client then cancels it, unless it `runs_on`.
    Estimate { chunks: u32, runs_on: bool },
    /// A cheap scan that is of no use until it is exact.
    Lookup,
    /// A grouping that shuffles nearly all that it reads.
    Heavy,
}

impl Load {
    /// Half a minute of 80 analysts, beside four heavy jobs.
    pub fn working_day(nodes: u32, times_capacity: u32) -> Load {
        let (is_sample_cold, is_virtual) = (false, false);
        Load { seed: 1, nodes, times_capacity, heavy_jobs: 4, is_sample_cold, is_virtual, lasts: millis(30_000) }
    }

    /// Runs one aggregate to its exact answer, on the idle cluster.
    pub fn run_alone(self) -> Waits {
        let mut cluster = Cluster::new(self);
        cluster.submit(Question::Estimate { chunks: 16, runs_on: true }, 0);
        cluster.run_until(self.lasts)
    }

    /// Runs the arrivals, and half as long again.
    pub fn run(self) -> Waits {
        let mut cluster = Cluster::new(self);
        for user in 0..self.heavy_jobs {
            cluster.submit(Question::Heavy, ANALYSTS + user);
        }
        let mut arrivals = Vec::from_iter((0..ANALYSTS).map(|user| (self.lasts / 2, user)));
        let mut at = Duration::ZERO;
        while at < self.lasts {
            at += cluster.rng.up_to(2 * GAP_AT_CAPACITY / self.times_capacity);
            arrivals.push((at, cluster.rng.within(0..=ANALYSTS - 1)));
        }
        for (at, user) in arrivals {
            let rng = &mut cluster.rng;
            let estimate = Question::Estimate { chunks: rng.pick(&[4, 16, 16, 32, 128]), runs_on: rng.percent(22) };
            let question = if rng.percent(10) { Question::Lookup } else { estimate };
            cluster.after(at, move |cluster| cluster.submit(question, user));
        }
        cluster.run_until(self.lasts * 3 / 2)
    }

    pub(super) fn spec(&self, question: Question) -> Arc<JobSpec> {
        let own = CHUNKS_PER_NODE * self.nodes;
        let placement = Placement::new((0..self.nodes).map(|seat| (seat, 1)));
        let scan = Scan::new(self.seed, 4 * self.nodes, 0..own).placed_on(&placement);
        let mut blocks = own..own;
        let levels = SAMPLE_LEVELS.map(|chunks| {
            blocks = blocks.end..blocks.end + chunks;
            SampleLevel::whole(blocks.clone(), u64::from(chunks) << 17)
        });
        let has_intervals = matches!(question, Question::Estimate { .. });
        Arc::new(JobSpec {
            scan: if has_intervals { scan.starting_with_sample(&levels) } else { scan },
            reducers: if question == Question::Heavy { (self.nodes / 5).clamp(1, 200) } else { 1 },
            stage_graph: StageGraph::default(),
            every: millis(1000),
            blocking: false,
            stops_early: false,
            is_program: false,
            compares_digests: true,
            is_upkeep: false,
            has_intervals,
            continuous: None,
        })
    }

    /// The time to map `chunk` on the fastest node.
    pub(super) fn map_time(&self, question: Question, chunk: Chunk) -> Duration {
        let is_of_sample = chunk.block >= CHUNKS_PER_NODE * self.nodes;
        let time = millis(match question {
            Question::Estimate { .. } if is_of_sample && self.is_sample_cold => 25,
            Question::Estimate { .. } if is_of_sample => 8,
            Question::Estimate { .. } => 3,
            Question::Lookup => 1,
            Question::Heavy => 40,
        });
        if self.is_virtual && question != Question::Heavy { time / VIRTUAL_SCAN_SPEEDUP } else { time }
    }
}

impl Question {
    /// The time to merge and encode one reducer's slice of a parcel of so many `chunks`. Storing it takes as long.
    pub(super) fn slice_time(self, chunks: u64, reducers: u32) -> Duration {
        let merging = if self == Question::Heavy { millis(10) * chunks as u32 / reducers } else { Duration::ZERO };
        Duration::from_micros(300) + merging
    }

    /// The time to evaluate one partition at a cut of so many `chunks`. Most of it goes to merging the `new` ones.
    pub(super) fn evaluation_time(self, chunks: u64, new: u64, reducers: u32) -> Duration {
        millis(4) + self.slice_time(new + (chunks - new) / 8, reducers)
    }

    pub(super) fn verdict(self, chunks_read: u64) -> Verdict {
        match self {
            Question::Estimate { chunks, .. } if chunks_read < chunks.into() => {
                Verdict::Imprecise { doublings: (f64::from(chunks) / chunks_read as f64).log2().ceil() as u8 }
            }
            _ => Verdict::Usable,
        }
    }
}
