//! What the protocol needs to know of a plan.

use std::time::Duration;

use firstlight_model::{Chunk, Continuous, Label, Plan, Scan, StageGraph, Work};

use crate::{Commit, Phase, is_large_cluster};

/// Nearly every estimate is good long before this many chunks are in.
const FIRST_RANKS: u32 = 2048;

/// While a job waits for an answer from its sample, spare time is spent on ranks up to this many times its horizon. That
/// is about what a few idle nodes map in the meantime, so a job that is alone does not stall.
const RUN_AHEAD: u32 = 8;

/// On a large cluster, a scan with at most this many chunks for each node takes less time to map than a round's messages do.
const SHORT_SCAN_CHUNKS: u32 = 16;

/// A reading of a clock that never goes back. Only differences between readings on one node are used.
pub type Time = Duration;

/// The longest that a client is to wait from one answer to the next.
pub const REFRESH_MAX: Duration = Duration::from_secs(10);

/// A job whose clients have waited this long is starved: its own class has not been enough for its next answer.
pub(crate) const STARVED_AFTER: Duration = Duration::from_secs(3);

/// No answer is planned for later than this after the last. The rest of [`REFRESH_MAX`] is for a fault.
pub(crate) const PLANNED_GAP: Duration = Duration::from_secs(6);

/// A worker reports this often, while it has anything new to say.
pub(crate) const REPORT_PERIOD: Duration = Duration::from_millis(400);

/// The most map tasks that are asked to send for one refresh, so that its cost does not grow with the cluster.
pub(crate) const SENDERS_MAX: usize = 48;

/// A parcel of no more chunks than this passes the larger ones on its way, so a refresh can count on it.
pub const SMALL_PARCEL_CHUNKS: u64 = 4;

/// A wide job with large state keeps about this many small parcels uncommitted. When all its nodes send at once, no large
/// parcel is whole for many seconds, and refreshes are then made of these.
pub(crate) const RESERVE_PARCELS: u32 = 12;

/// The planner gives a job this many partitions only if its state is large.
const LARGE_STATE_REDUCERS: u32 = 8;

/// The part of a plan that the protocol acts on.
#[derive(Clone, Debug)]
pub struct JobSpec {
    /// The chunks.
    pub scan: Scan,
    /// How many partitions there are.
    pub reducers: u32,
    /// The stages between each partition's state and its partial result.
    pub stage_graph: StageGraph,
    /// The refresh period wanted.
    pub every: Duration,
    /// Whether each map is sent whole, when it ends.
    pub blocking: bool,
    /// Whether the job ends once its estimate is precise enough.
    pub stops_early: bool,
    /// Whether the job runs a user's code, which may give other output when a chunk is mapped again.
    pub is_program: bool,
    /// Whether digests are compared. Those of a query that has outlived its build are not: that build took others, or none.
    pub compares_digests: bool,
    /// Whether the cluster runs the job for itself, to build a sample.
    pub is_upkeep: bool,
    /// Whether the job's estimates can have intervals. Otherwise its first useful answer is the exact one.
    pub has_intervals: bool,
    /// The stream and its windows, if the job is continuous.
    pub continuous: Option<Continuous>,
}

impl JobSpec {
    /// The chunks that `label` names, in the order in which to map them. A stream's have no block.
    pub(crate) fn chunks_in(&self, label: &Label) -> Vec<Chunk> {
        if self.continuous.is_none() {
            return self.scan.chunks_in(label);
        }
        label.chunks().map(|id| Chunk { id, rank: id.seq, block: 0 }).collect()
    }

    /// The first few chunks of a long `label` in order, and the label of the rest. Ordering them all takes time in
    /// proportion to the table, which a first estimate should not wait for.
    pub(crate) fn first_chunks_in(&self, label: &Label) -> (Vec<Chunk>, Label) {
        let is_long = self.continuous.is_none() && label.len() > u64::from(FIRST_RANKS);
        let first =
            if is_long { self.scan.first_chunks_in(label, self.scan.sample_len() + FIRST_RANKS) } else { Vec::new() };
        if first.is_empty() {
            return (self.chunks_in(label), Label::default());
        }
        let rest = label.minus(&first.iter().map(|chunk| chunk.id).collect());
        (first, rest)
    }

    /// Whether the job must wait for its turn to finish. The others have floors of their own.
    pub(crate) fn needs_admission(&self) -> bool {
        self.continuous.is_none() && !self.is_upkeep
    }

    /// Whether the planner has forecast that the job's state is large.
    pub(crate) fn has_large_state(&self) -> bool {
        self.reducers >= LARGE_STATE_REDUCERS
    }

    /// Whether the job keeps [`RESERVE_PARCELS`] while it is wide and in this `phase`.
    pub(crate) fn keeps_a_reserve(&self, phase: Phase) -> bool {
        let is_opening = matches!(phase, Phase::Opening { .. });
        self.has_large_state() && !self.blocking && self.needs_admission() && !is_opening
    }

    /// Whether the job's first chunks are a sample's.
    pub(crate) fn opens_with_sample(&self) -> bool {
        self.scan.sample_len() > 0
    }

    /// Whether the job opens with a sample, on a cluster that could map the rest of its scan in one more round.
    pub(crate) fn is_short_scan(&self) -> bool {
        let nodes = self.scan.node_count();
        self.opens_with_sample() && is_large_cluster(nodes as usize) && self.scan.len() <= SHORT_SCAN_CHUNKS * nodes
    }

    /// Whether `label` has chunks of the sample.
    pub(crate) fn is_in_sample(&self, label: &Label) -> bool {
        self.continuous.is_none() && label.spans().iter().any(|span| span.map >= self.scan.own_maps())
    }

    /// The rank below which chunks may be mapped ahead of `horizon`. Without a sample, only a large cluster has a
    /// horizon, and most of its nodes are waiting anyway. A job that stops early would throw such chunks away.
    pub(crate) fn run_ahead_limit(&self, horizon: u32) -> u32 {
        if self.opens_with_sample() && !self.stops_early { horizon.saturating_mul(RUN_AHEAD) } else { horizon }
    }

    /// Whether this is a user's batch job whose state is forecast to need several reducers. Overload refuses those first.
    pub fn is_large(&self) -> bool {
        self.needs_admission() && self.reducers > 1
    }

    /// Whether the partial results at this cut come from stages. A blocking job runs them only at its last.
    pub fn runs_stages_at(&self, commit: &Commit) -> bool {
        !self.stage_graph.is_empty() && commit.seq > 0 && (commit.complete || !self.blocking)
    }
}

impl From<&Plan> for JobSpec {
    fn from(plan: &Plan) -> JobSpec {
        JobSpec {
            scan: plan.scan.clone(),
            reducers: plan.reducers,
            stage_graph: plan.stage_graph.clone(),
            every: plan.options.every,
            blocking: plan.options.blocking,
            stops_early: plan.options.until_error.is_some(),
            is_program: matches!(plan.work, Work::Program(_)),
            compares_digests: !matches!(plan.work, Work::Sql(_)) || plan.digest != 0,
            is_upkeep: plan.work.is_upkeep(),
            has_intervals: !plan.options.blocking && (plan.scan.has_sample() || plan.observed_ranks > 0),
            continuous: plan.continuous.clone(),
        }
    }
}
