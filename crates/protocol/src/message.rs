//! What coordinators and workers tell each other. Each message states everything, so the newest one is enough.

use firstlight_model::{Cut, Failure, Label, NodeId};
use serde::{Deserialize, Serialize};

use crate::terms::SENDERS_MAX;
use crate::{Commit, Costs, Digest, Home, Lap, Ledger, ParcelId, Shift, ShiftId, Tally};

/// One node's view of a stored ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// The ledger's revision. A worker obeys only the highest that it has seen.
    pub revision: u64,
    /// The ledger's epoch.
    pub epoch: u32,
    /// Where reports and yields go.
    pub coordinator: NodeId,
    /// Where slices go.
    pub homes: Vec<Home>,
    /// This node's shifts.
    pub shifts: Vec<Shift>,
    /// The latest cut's number.
    pub seq: u64,
    /// The cut to reach, if this node is a home.
    pub commit: Option<Commit>,
    /// The nodes worth asking for kept runs, if this node is a home.
    pub keepers: Vec<NodeId>,
    /// Whether the job has a good estimate.
    pub settled: bool,
    /// Whether so many nodes map that they must take turns to send.
    pub is_crowded: bool,
    /// The ledger's horizon.
    pub horizon: Option<u32>,
    /// The chunks that a continuous job no longer needs.
    pub base: Option<Cut>,
    /// Whether it is continuous and has caught up with its stream, so that its chunks are few and cannot wait.
    pub is_live: bool,
    /// Whether the job is over, so that all its state can go.
    pub ended: bool,
}

impl Orders {
    pub(crate) fn new(ledger: &Ledger, node: NodeId, keepers: &[NodeId]) -> Orders {
        let is_home = ledger.homes.iter().any(|home| home.node == node);
        Orders {
            revision: ledger.revision,
            epoch: ledger.epoch,
            coordinator: ledger.coordinator,
            homes: ledger.homes.clone(),
            shifts: ledger.shifts.iter().filter(|shift| shift.node == node).cloned().collect(),
            seq: ledger.commit.seq,
            commit: is_home.then(|| ledger.commit.clone()),
            keepers: if is_home { keepers.to_vec() } else { Vec::new() },
            settled: ledger.settled,
            is_crowded: ledger.shifts.len() > SENDERS_MAX,
            horizon: ledger.horizon,
            base: ledger.commit.closing.as_ref().map(|closing| closing.base.cut.clone()),
            is_live: ledger.course.as_ref().is_some_and(|course| !course.milestone.is_behind),
            ended: ledger.ending.is_some(),
        }
    }
}

/// All that a worker has to tell its coordinator. It is also the worker's heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Rises with each report, so that a late one is ignored.
    pub number: u64,
    /// The revision of the orders that the worker follows.
    pub revision: u64,
    /// Its shifts, by id.
    pub shifts: Vec<ShiftReport>,
    /// Its reducers that are short of the cut.
    pub rebuilds: Vec<RebuildReport>,
    /// Its runs of stages, for the current cut and constant.
    pub laps: Vec<Lap>,
    /// Homes that do not take its slices or give their stages' output, or do so far more slowly than the others.
    pub stuck_on: Vec<Home>,
    /// Homes that lost the last slice that it sent them. Alone, that may be only a hiccup.
    pub unreached: Vec<Home>,
    /// Roles that it has had to give up.
    pub setbacks: Vec<Setback>,
    /// How many chunks it has mapped in all.
    pub chunks_mapped: u64,
    /// Whether its mapping waits for room, which a commit would free.
    pub lacks_room: bool,
    /// Whether its chunks' output is so large that each extra send loses much combining.
    pub bulky: bool,
    /// How many times longer its node's work has lately taken than the processor time that went into it.
    pub slowdown: u32,
    /// Whether its blocks are in an object store, so that any other node would first have to fetch them.
    pub reads_from_afar: bool,
    /// The size of its reducers' state, which would have to be rebuilt if they moved.
    pub state_bytes: u64,
    /// What it has spent.
    pub costs: Costs,
}

/// How one shift is getting on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShiftReport {
    /// The shift.
    pub id: ShiftId,
    /// Its chunks that are not yet mapped.
    pub unmapped: u32,
    /// Its chunks in the open parcel, which would be sent if the coordinator collected now.
    pub unsent: u32,
    /// Its uncommitted parcels that every reducer holds, in order.
    pub offers: Vec<Offer>,
}

/// A parcel that can be committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Its place in its shift.
    pub index: u32,
    /// Its chunks.
    pub label: Label,
    /// Their totals.
    pub tally: Tally,
    /// [`placement`] of the homes that hold it. If a home has moved since, it must be delivered there first.
    pub placement: u32,
}

/// Identifies a set of homes: it rises whenever one moves.
pub(crate) fn placement(homes: &[Home]) -> u32 {
    homes.iter().map(|home| home.moves).sum()
}

/// A reducer that is short of the cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RebuildReport {
    /// The reducer.
    pub home: Home,
    /// The chunks that must be run again for it. Unknown while it still looks for checkpoints and kept runs.
    pub lacking: Option<Label>,
}

/// A role that a worker could not carry out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setback {
    /// Which.
    pub role: Role,
    /// Why.
    pub failure: Failure,
}

/// One of the things that a worker does for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Mapping a shift.
    Shift(ShiftId),
    /// Reducing a partition.
    Home(Home),
}

/// Says what one reducer's share of a parcel is. The data follows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    /// The reducer that it is for.
    pub home: Home,
    /// The parcel.
    pub parcel: ParcelId,
    /// The parcel's chunks.
    pub label: Label,
    /// The sum of their digests.
    pub digest: Digest,
    /// The revision of the sender's orders. A node with older ones may not yet know that it is this home.
    pub revision: u64,
}
