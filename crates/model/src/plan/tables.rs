//! How a plan names the exact versions of the tables and samples that it reads.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::JobId;

/// A table as it was at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedTable {
    /// The table's name in the catalog.
    pub name: String,
    /// The table's index at that moment.
    pub version: TableVersion,
    /// The segments of its sample at that moment.
    pub sample: Vec<SegmentId>,
}

/// Names the part of a table's sample that one job built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// That job, after which the folder of the segment's files is named.
    pub build: JobId,
    /// The digest of the segment's index, which is stored as a table's is.
    pub index: TableVersion,
}

/// A digest of a table's index, which lists every file with its size and a stamp of its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableVersion(pub u128);

impl fmt::Display for TableVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}
