//! Identifiers of blocks, maps, partitions, jobs and nodes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A block's position in its table's index, which lists blocks in the order in which they are stored.
pub type BlockId = u32;

/// A level of a table's kept sample, from zero. Each is about as large as all the lower ones together.
pub type Level = u8;

/// The level of a sample's extreme rows, which are chosen by their values and not by rank. It is read as the start of
/// level zero, and its rows count only for themselves: no estimate may scale them up.
pub const EXTREME_LEVEL: Level = Level::MAX;

/// One of a job's maps, counted from zero.
pub type MapId = u32;

/// One of a job's reducers, counted from zero.
pub type Partition = u32;

/// Names a job. It is derived from the submit's idempotency key, so a retried submit names the same job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for JobId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        u64::from_str_radix(text, 16).map(JobId).map_err(|_| format!("{text:?} is not a job id: ids are 16 hex digits"))
    }
}

/// Names one incarnation of a node's process. A node that restarts counts as new: nothing is expected of its old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// A hash of the node's name. It outlives restarts, so that work returns to where its blocks are cached.
    pub seat: u32,
    /// How many times that seat has been taken. The metadata store never hands out the same count twice.
    pub incarnation: u32,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}.{}", self.seat, self.incarnation)
    }
}
