//! Everything that decides a run, and how a seed draws it.
//!
//! Each seed turns on only some kinds of trouble. With all of them always on, the job would seldom get far enough for
//! the late ones to matter.

use std::ops::Range;
use std::time::Duration;

use firstlight_model::{BlockId, Partition, Placement, SampleLevel, Scan, StageGraph};
use firstlight_protocol::Time;

use crate::rng::{Rng, millis};
use crate::stages::random_stage_graph;
use crate::worker_driver::HUGE;
use crate::{FOREVER, Fault, Harm, Moment, SimStream, Victim};

/// The seeds from this one on draw jobs that have stages.
pub const FIRST_STAGED_SEED: u64 = 1_000_000_000;

/// The seeds from this one on draw continuous jobs.
pub const FIRST_CONTINUOUS_SEED: u64 = 2_000_000_000;

/// The seeds from this one on draw jobs whose scans start with the table's kept sample.
pub const FIRST_SAMPLED_SEED: u64 = 3_000_000_000;

/// The rows in a block of a sample. They decide how many maps a level has, and how many levels are read first.
const SAMPLE_BLOCK_ROWS: u64 = 1 << 17;

/// A cluster, a job, and the faults that strike them.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides the order of the scan, and every draw during the run.
    pub seed: u64,
    /// The size of the cluster.
    pub nodes: u32,
    /// How many chunks a node maps at once.
    pub threads: u32,
    /// How many clients watch.
    pub clients: u32,
    /// The job's maps.
    pub maps: u32,
    /// The chunks in all of them.
    pub chunks: u32,
    /// How many of those chunks are in each level of the table's kept sample. It is empty if the job uses no sample.
    pub sample_levels: Vec<u32>,
    /// The job's partitions.
    pub reducers: u32,
    /// The job's stages.
    pub stage_graph: StageGraph,
    /// What the job reads, if it is continuous. Each map then has one more chunk, which closes every window.
    pub stream: Option<SimStream>,
    /// The job's refresh period.
    pub every: Duration,
    /// Whether the job has no early answers.
    pub blocking: bool,
    /// Whether its chunks' output is large.
    pub has_large_output: bool,
    /// Whether no key is in two chunks.
    pub has_unique_keys: bool,
    /// The size of each partition's state.
    pub partition_bytes: u64,
    /// The coverage at which its estimate is good.
    pub usable_percent: u32,
    /// The coverage at which its estimate is all that was asked for.
    pub sufficient_percent: Option<u32>,
    /// While other jobs have all the turns to finish.
    pub queued: Range<Time>,
    /// When its clients begin to cancel it.
    pub cancel_at: Option<Time>,
    /// The usual time to map a chunk.
    pub map_time: Duration,
    /// What a chunk of the sample takes besides, on a node that did not cache its lane when all nodes were members.
    pub fetch_time: Duration,
    /// The usual time to evaluate a partition, finish an answer or serve retained runs. A slice takes a quarter of it.
    pub reduce_time: Duration,
    /// The usual time to run a stage on one partition.
    pub stage_time: Duration,
    /// The usual time from one node to another.
    pub latency: Duration,
    /// The usual time to the store and back.
    pub store_latency: Duration,
    /// How much longer than usual the slowest healthy node takes.
    pub unevenness_percent: u32,
    /// How much a clock may run fast or slow.
    pub drift_per_mille: u32,
    /// A block that takes a hundred times as long, on any node.
    pub huge_block: Option<BlockId>,
    /// A partition that takes a hundred times as long, on any node.
    pub huge_partition: Option<Partition>,
    /// A partition that gets a hundred times its share of what stages give, and takes that much longer over it.
    pub hot_partition: Option<Partition>,
    /// Whether every node always lacks room, so that it maps only while it holds nothing uncommitted.
    pub always_lacks_room: bool,
    /// How many retained runs are evicted, and checkpoints lost.
    pub eviction_percent: u32,
    /// At how many early cuts one partition of one stage fails, wherever it is tried.
    pub no_answer_percent: u32,
    /// Whether a chunk gives other output each time that it is mapped.
    pub nondeterministic: bool,
    /// Whether a stage gives other output once its reducer has moved.
    pub nondeterministic_stages: bool,
    /// Whether the job is a user's program, and not a query.
    pub is_program: bool,
    /// Whether a slow node can tell that it is. It cannot if, say, each of its instructions takes longer.
    pub shows_slowdown: bool,
    /// Whether a crash leaves the machine up, to refuse connections.
    pub refuses: bool,
    /// Whether the last cut's partial results are of no use, if they come from reducers that have never moved.
    pub damages_partial_results: bool,
    /// Work that fails on every node.
    pub poison: Option<Poison>,
    /// What goes wrong by chance.
    pub hazards: Hazards,
    /// What goes wrong by plan.
    pub faults: Vec<Fault>,
}

/// Work that can never succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Poison {
    /// Mapping this block.
    Block(BlockId),
    /// Evaluating this partition at the last cut.
    Partition(Partition),
    /// Making the last answer.
    Finishing,
}

/// The chances of small random failures.
#[derive(Clone, Debug, Default)]
pub struct Hazards {
    /// When they all cease.
    pub until: Time,
    /// The chance that a message, a call or a reply is lost.
    pub loss_percent: u32,
    /// The chance that a message or a call arrives twice.
    pub repeat_percent: u32,
    /// The chance that a message is held up for seconds.
    pub delay_percent: u32,
    /// The chance that a request to the store times out, and yet takes effect, before that or after.
    pub store_doubt_percent: u32,
    /// The chance that mapping a chunk, reading or storing a slice, or evaluating a partition fails.
    pub failure_percent: u32,
    /// The chance that a client goes to another node for no reason, each half second.
    pub reattach_percent: u32,
}

impl Scenario {
    /// A job of about twenty seconds on eight nodes, to which nothing happens. Stories start from this.
    pub fn calm(seed: u64) -> Scenario {
        Scenario {
            seed,
            nodes: 8,
            threads: 2,
            clients: 1,
            maps: 64,
            chunks: 3200,
            sample_levels: Vec::new(),
            reducers: 4,
            stage_graph: StageGraph::default(),
            stream: None,
            every: millis(1000),
            blocking: false,
            has_large_output: false,
            has_unique_keys: false,
            partition_bytes: 0,
            usable_percent: 5,
            sufficient_percent: None,
            queued: Range::default(),
            cancel_at: None,
            map_time: millis(100),
            fetch_time: Duration::ZERO,
            reduce_time: millis(20),
            stage_time: millis(20),
            latency: millis(1),
            store_latency: millis(5),
            unevenness_percent: 10,
            drift_per_mille: 1,
            huge_block: None,
            huge_partition: None,
            hot_partition: None,
            always_lacks_room: false,
            eviction_percent: 0,
            no_answer_percent: 0,
            nondeterministic: false,
            nondeterministic_stages: false,
            is_program: false,
            shows_slowdown: false,
            refuses: false,
            damages_partial_results: false,
            poison: None,
            hazards: Hazards::default(),
            faults: Vec::new(),
        }
    }

    /// The scenario that `seed` stands for.
    pub fn random(seed: u64) -> Scenario {
        let rng = &mut Rng::new(seed);
        // The order of the draws is part of what a seed means: changing it changes every scenario.
        let nodes = rng.within(1..=12);
        let threads = rng.within(1..=3);
        let reducers = rng.pick(&[1, 1, 2, 3, 4, 7]);
        let chunks = if rng.percent(10) { rng.within(0..=3) } else { rng.within(4..=120) };
        let length = millis(rng.pick(&[50, 1000, 3000, 6000, 10_000]));
        let blocking = rng.percent(15);
        let any_block = |rng: &mut Rng| rng.within(0..=chunks.saturating_sub(1));
        let poisons = [Poison::Block(any_block(rng)), Poison::Partition(reducers - 1), Poison::Finishing];
        let map_time = length / chunks.div_ceil(nodes * threads).max(4);
        let mut scenario = Scenario {
            fetch_time: Duration::ZERO,
            seed,
            nodes,
            threads,
            clients: rng.within(1..=3),
            maps: rng.within(1..=2 * nodes + 2),
            chunks,
            sample_levels: Vec::new(),
            reducers,
            stage_graph: StageGraph::default(),
            stream: None,
            every: millis(rng.pick(&[100, 500, 1000, 1000, 3000])),
            blocking,
            has_large_output: rng.percent(30),
            has_unique_keys: seed.is_multiple_of(5),
            partition_bytes: if seed.is_multiple_of(7) { 100 << 20 } else { 0 },
            usable_percent: rng.pick(&[0, 10, 50, 100]),
            sufficient_percent: (!blocking && rng.percent(4)).then(|| rng.within(1..=99)),
            queued: Range::default(),
            cancel_at: rng.percent(6).then(|| rng.up_to(2 * length)),
            map_time,
            reduce_time: millis(rng.pick(&[1, 10, 50, 200])),
            stage_time: Duration::ZERO,
            latency: Duration::from_micros(rng.pick(&[100, 1000, 20_000])),
            store_latency: millis(rng.pick(&[1, 10, 100])),
            unevenness_percent: rng.pick(&[0, 20, 200]),
            drift_per_mille: rng.pick(&[0, 1, 200]),
            huge_block: (rng.percent(10) && map_time < millis(300)).then(|| any_block(rng)),
            huge_partition: None,
            hot_partition: None,
            always_lacks_room: rng.percent(5),
            eviction_percent: rng.pick(&[0, 0, 30, 100]),
            no_answer_percent: 0,
            nondeterministic: false,
            nondeterministic_stages: false,
            is_program: false,
            shows_slowdown: seed.is_multiple_of(2),
            refuses: seed.is_multiple_of(3),
            damages_partial_results: seed.is_multiple_of(11),
            poison: (chunks > 0 && rng.percent(3)).then(|| rng.pick(&poisons)),
            hazards: Hazards::random(rng, length),
            faults: Vec::new(),
        };
        scenario.huge_partition = (rng.percent(5) && scenario.reduce_time <= millis(50)).then_some(reducers - 1);
        scenario.faults = (0..rng.pick(&[0, 1, 1, 2, 3, 5, 8])).map(|_| scenario.random_fault(rng, length)).collect();
        if nodes >= 3 && rng.percent(20) {
            scenario.faults.push(scenario.random_lasting_fault(rng, length));
        }
        if seed >= FIRST_SAMPLED_SEED {
            // A filter may leave a level with no block that the job needs, or the table with none of its own.
            let mut unassigned = chunks;
            for _ in 0..rng.within(1..=5) {
                let level = rng.pick(&[0, 1, 2, chunks / 16, chunks / 4, chunks / 2]).min(unassigned);
                scenario.sample_levels.push(level);
                unassigned -= level;
            }
        } else if seed >= FIRST_CONTINUOUS_SEED {
            let stream = Some(SimStream::random(rng, length));
            let (huge_block, huge_partition, poison, sufficient_percent) = Default::default();
            scenario = Scenario {
                stream,
                blocking: false,
                huge_block,
                huge_partition,
                poison,
                sufficient_percent,
                ..scenario
            };
            for _ in 0..rng.pick(&[0, 1, 2]) {
                scenario.faults.push(Fault::at_a_publication(rng, &scenario));
            }
        } else if seed >= FIRST_STAGED_SEED {
            let is_long = scenario.huge_partition.is_none() && rng.percent(25);
            scenario.stage_time = millis(if is_long { rng.pick(&[500, 4000]) } else { rng.pick(&[1, 10, 50]) });
            scenario.stage_graph = random_stage_graph(rng);
            scenario.no_answer_percent = rng.pick(&[0, 0, 0, 30, 100]);
        }
        scenario
    }

    /// The job's scan of the blocks `0..chunks`. As in a real table, the sample's are numbered after the table's own.
    pub(crate) fn scan(&self) -> Scan {
        let own = self.chunks - self.sample_levels.iter().sum::<u32>();
        let mut blocks = own..own;
        let levels = self.sample_levels.iter().map(|&chunks| {
            blocks = blocks.end..blocks.end + chunks;
            SampleLevel::whole(blocks.clone(), u64::from(chunks) * SAMPLE_BLOCK_ROWS)
        });
        let placement = Placement::new((0..self.nodes).map(|seat| (seat, 1)));
        Scan::new(self.seed, self.maps, 0..own).placed_on(&placement).starting_with_sample(&Vec::from_iter(levels))
    }

    fn random_fault(&self, rng: &mut Rng, length: Duration) -> Fault {
        use Harm::*;
        let (moment, delay_max) = match rng.within(0..=9) {
            0..=2 => (Moment::Start, length * 3 / 2),
            3..=5 => (Moment::Coverage(rng.within(0..=100)), rng.pick(&[self.store_latency, millis(500)])),
            6 => (Moment::Coverage(100), self.store_latency + 2 * self.reduce_time),
            7..=8 => (Moment::Recovery, rng.pick(&[self.store_latency, millis(300), millis(2000)])),
            _ => (Moment::FinalCommit, self.store_latency / 2),
        };
        let (seat, partition) = (rng.within(0..=self.nodes - 1), rng.within(0..=self.reducers - 1));
        let victim = match rng.within(0..=9) {
            0..=2 => Victim::Coordinator,
            3..=4 => Victim::ReduceTasks(partition..partition + 1),
            5..=6 => Victim::Seats(seat..seat + 1),
            7..=8 => Victim::Seats(seat..rng.within(seat + 1..=self.nodes)),
            _ => Victim::Seats(0..self.nodes),
        };
        let cut = CutFrom(rng.within(0..=self.nodes - 1));
        let harm = rng.pick(&[
            Crash,
            Crash,
            Crash,
            Freeze,
            Freeze,
            Slow,
            SlowReducing,
            NoRoom,
            Isolate,
            CutFromStore,
            CutFromNodes,
            Mute,
            Deafen,
            cut,
        ]);
        let lasts_max = millis(rng.pick(&[500, 5000, 5000, 15_000]));
        Fault { moment, delay: rng.up_to(delay_max), victim, harm, lasts: rng.up_to(lasts_max) }
    }

    /// Harm to one node that never heals, so that waiting it out is no way to finish.
    fn random_lasting_fault(&self, rng: &mut Rng, length: Duration) -> Fault {
        use Harm::*;
        let (seat, cut) = (rng.within(0..=self.nodes - 1), CutFrom(rng.within(0..=self.nodes - 1)));
        Fault {
            victim: if rng.percent(40) { Victim::Coordinator } else { Victim::Seats(seat..seat + 1) },
            harm: rng.pick(&[Crash, Freeze, Isolate, CutFromStore, CutFromNodes, Mute, Deafen, cut]),
            lasts: FOREVER,
            ..self.random_fault(rng, length)
        }
    }

    /// How long the job may take once its faults are over: time to notice them and take the job over a few times, and
    /// for one slow node to do all of the work twice.
    pub(crate) fn time_allowed(&self) -> Duration {
        let size = |is_huge: bool| if is_huge { HUGE } else { 1 };
        let mapping = self.map_time * (self.chunks.div_ceil(self.threads) + size(self.huge_block.is_some()));
        let answering = self.reduce_time * 3 * size(self.huge_partition.is_some()) + 2 * self.store_latency;
        // Each stage is run, and pulled, and rested after for twice as long.
        let stage = self.stage_time * size(self.huge_partition.or(self.hot_partition).is_some())
            + self.reduce_time
            + 2 * self.latency;
        let answering = answering + 3 * stage * self.stage_graph.stages().end;
        // With no room, each chunk waits for the one before it to be committed.
        let waiting = if self.always_lacks_room {
            (self.map_time + answering + 4 * self.every) * self.chunks
        } else {
            Time::ZERO
        };
        // A stream is waited for, and at worst each of its chunks has a target frontier to itself.
        let round = self.map_time + answering + 6 * (self.store_latency + self.latency) + millis(200);
        let waiting =
            waiting + self.stream.map_or(Time::ZERO, |stream| stream.lasts + round * (self.chunks + self.maps));
        let waiting = waiting + self.queued.end;
        millis(30_000) + (2 * mapping + 4 * answering + waiting) * (100 + self.unevenness_percent) / 100
    }
}

impl Hazards {
    fn random(rng: &mut Rng, length: Duration) -> Hazards {
        if rng.percent(30) {
            return Hazards::default();
        }
        Hazards {
            until: rng.up_to(2 * length + millis(5000)),
            loss_percent: rng.pick(&[0, 0, 2, 10, 40]),
            repeat_percent: rng.pick(&[0, 5, 30]),
            delay_percent: rng.pick(&[0, 2, 20]),
            store_doubt_percent: rng.pick(&[0, 0, 5, 30]),
            failure_percent: rng.pick(&[0, 0, 0, 1, 5, 40]),
            reattach_percent: rng.pick(&[0, 10, 50]),
        }
    }
}
