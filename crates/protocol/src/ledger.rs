//! The ledger: everything decided about a running job, in one record of the metadata store.
//!
//! Invariant: each stored ledger replaces exactly the one before it, so revisions, epochs, shift ids and cuts each form
//! one history, whoever wrote them. A new coordinator needs nothing else, and no worker's progress is lost with the old.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::AddAssign;

use firstlight_model::api::Stats;
use firstlight_model::{Cut, Label, NodeId, Partition};
use serde::{Deserialize, Serialize};

use crate::{Closing, Course, Terms};

/// A home that has answered for so many cuts has shown that its partition is not too large for it.
const LASTING_CUTS: u64 = 8;

/// The stored state of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// Rises with every write.
    pub revision: u64,
    /// Rises whenever a coordinator takes the job.
    pub epoch: u32,
    /// The node that coordinates it, or that has been asked to.
    pub coordinator: NodeId,
    /// What is committed.
    pub commit: Commit,
    /// How far it has got, if it is continuous.
    pub course: Option<Course>,
    /// Where each partition is reduced. Empty until first placed.
    pub homes: Vec<Home>,
    /// Who maps what.
    pub shifts: Vec<Shift>,
    /// The id of the next shift.
    pub next_shift: ShiftId,
    /// Whether an estimate has been good enough that the job need no longer go first.
    pub settled: bool,
    /// While the job opens, only chunks of a lower rank are mapped.
    pub horizon: Option<u32>,
    /// Transient failures since the last answer.
    pub setbacks: u32,
    /// Coordinators that gave the job up since the last answer.
    pub resigned: Vec<NodeId>,
    /// Chunks that were mapped and never committed, because their node was lost or they lost a race.
    pub chunks_discarded: u64,
    /// What each node last reported having spent.
    pub costs: BTreeMap<NodeId, Costs>,
    /// The sum for nodes that have left a continuous job, and are no longer listed.
    pub costs_of_the_gone: Costs,
    /// How the job ended. No ledger follows one that has this.
    pub ending: Option<Ending>,
}

impl Ledger {
    /// The ledger of a job that has not begun.
    pub(crate) fn blank(terms: &Terms, coordinator: NodeId) -> Ledger {
        let start = terms.continuous.as_ref().map(|continuous| &continuous.start);
        let complete = terms.scan.is_empty() && start.is_none();
        let cut = start.map_or_else(|| Cut::start(terms.scan.maps()), |start| start.end.clone());
        let (tally, closing) = (Tally::default(), start.map(Closing::starting_at));
        Ledger {
            revision: 0,
            epoch: 0,
            coordinator,
            commit: Commit { seq: u64::from(complete), cut, tally, parcels: Vec::new(), complete, closing },
            course: start.map(Course::starting_at),
            homes: Vec::new(),
            shifts: Vec::new(),
            next_shift: 0,
            settled: terms.blocking || start.is_some(),
            horizon: None,
            setbacks: 0,
            resigned: Vec::new(),
            chunks_discarded: 0,
            costs: BTreeMap::new(),
            costs_of_the_gone: Costs::default(),
            ending: None,
        }
    }

    /// The same job in a new epoch. Once that is stored, every write of an earlier coordinator fails.
    pub fn taken_over_by(self, coordinator: NodeId) -> Ledger {
        Ledger { epoch: self.epoch + 1, coordinator, ..self }
    }

    /// Whether the job may be taken from a coordinator that does not respond, and yet holds a lease. Two sides of a
    /// partition would each find the other so, and this is what keeps them from taking it back and forth.
    pub fn may_be_taken_early(&self) -> bool {
        self.epoch <= 2
    }

    /// Whether `home` is where its partition is now.
    pub(crate) fn has_home(&self, home: Home) -> bool {
        self.homes.get(home.partition as usize) == Some(&home)
    }

    /// What the job has cost so far.
    pub fn stats(&self) -> Stats {
        let sum = |cost: fn(&Costs) -> u64| self.costs.values().chain([&self.costs_of_the_gone]).map(cost).sum();
        Stats {
            shuffle_bytes: sum(|costs| costs.shuffle_bytes),
            shuffle_rows: sum(|costs| costs.shuffle_rows),
            chunks_rerun: self.chunks_discarded + sum(|costs| costs.chunks_recomputed),
            recovery_fetches: sum(|costs| costs.fetches),
            partitions_rebuilt: self.homes.iter().map(|home| u64::from(home.moves)).sum(),
        }
    }
}

/// A cut, with what reducers need to reach it and to answer for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// Counts the cuts. It is zero until there is one to answer for.
    pub seq: u64,
    /// The committed chunks.
    pub cut: Cut,
    /// Their totals.
    pub tally: Tally,
    /// The parcels that were added to the last cut to make this one.
    pub parcels: Vec<ParcelId>,
    /// Whether this is the last cut.
    pub complete: bool,
    /// What it means for windows, if the job is continuous.
    pub closing: Option<Closing>,
}

/// Totals over a set of chunks. They are added as chunks are committed, so each chunk counts once here too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Rows read (bytes, for text).
    pub weight: u64,
    /// Records that could not be parsed.
    pub skipped_records: u64,
    /// The sum of their output's digests: so one number says which attempts were committed, in any order.
    pub digest: Digest,
}

/// Tells one attempt's output from another's. Sums wrap around. It is zero for code that is known to be deterministic.
pub type Digest = Wrapping<u64>;

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.weight += other.weight;
        self.skipped_records += other.skipped_records;
        self.digest += other.digest;
    }
}

/// Where a partition is reduced. A partition that moves starts empty, even if it comes back to the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    /// The partition.
    pub partition: Partition,
    /// The node.
    pub node: NodeId,
    /// How many homes the partition had before this one.
    pub moves: u32,
    /// How many of those moves still earn it patience.
    pub recent_moves: u32,
    /// How many of these were from a node that held the job up, though it was heard from.
    pub slow_moves: u32,
    /// The number of the cut at which it came here.
    pub since: u64,
}

impl Home {
    pub(crate) fn first(partition: Partition, node: NodeId) -> Home {
        Home { partition, node, moves: 0, recent_moves: 0, slow_moves: 0, since: 0 }
    }

    /// The partition's next home. A continuous job sees moves without end, so there a home that lasted wipes the slate.
    pub(crate) fn moved_to(self, node: NodeId, was_slow: bool, commit: &Commit) -> Home {
        let has_lasted = commit.closing.is_some() && commit.seq >= self.since + LASTING_CUTS;
        let (recent_moves, slow_moves) = if has_lasted { (0, 0) } else { (self.recent_moves, self.slow_moves) };
        let (recent_moves, slow_moves) = (recent_moves + 1, slow_moves + u32::from(was_slow));
        Home { node, moves: self.moves + 1, recent_moves, slow_moves, since: commit.seq, ..self }
    }

    /// How many reasons there are to be patient with it. A new home has a rebuild to do, and a partition that was slow
    /// at its last one too is more likely large than unlucky.
    pub(crate) fn excuses(&self) -> u32 {
        self.recent_moves + self.slow_moves
    }
}

/// Names a shift. Ids are never reused within a job.
pub type ShiftId = u64;

/// Chunks given to one node, to be sent as one chain of parcels.
///
/// A shift is never edited, only committed or withdrawn. To rewind a map or move it, the coordinator withdraws its
/// shift and gives out a new one, from the committed prefix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shift {
    /// Its name.
    pub id: ShiftId,
    /// Who runs it.
    pub node: NodeId,
    /// Its chunks that are not yet committed.
    pub todo: Label,
    /// How many of its parcels are.
    pub committed_parcels: u32,
    /// What it is for.
    pub duty: Duty,
}

/// What a shift is for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Duty {
    /// Extending the cut.
    Advance {
        /// How many stragglers had these chunks before.
        attempt: u32,
        /// Whether this shift straggles, so that others have been given its chunks too. The first to finish wins.
        raced: bool,
    },
    /// Running committed chunks again, as a single parcel, for these reducers that lack them.
    Refill(Vec<Home>),
}

/// Names a parcel: the `index`-th of its shift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParcelId {
    /// Its shift.
    pub shift: ShiftId,
    /// Its place there, from zero.
    pub index: u32,
}

/// What one node has spent on a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs {
    /// Bytes given to reducers.
    pub shuffle_bytes: u64,
    /// The rows in them.
    pub shuffle_rows: u64,
    /// Requests made for kept runs.
    pub fetches: u64,
    /// Committed chunks that it mapped again, for reducers that were being rebuilt.
    pub chunks_recomputed: u64,
}

impl AddAssign for Costs {
    fn add_assign(&mut self, other: Costs) {
        self.shuffle_bytes += other.shuffle_bytes;
        self.shuffle_rows += other.shuffle_rows;
        self.fetches += other.fetches;
        self.chunks_recomputed += other.chunks_recomputed;
    }
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With its exact answer.
    Finished,
    /// With its last estimate.
    Stopped,
    /// With this error.
    Failed(String),
}
