//! Plans: everything about a job that is fixed when it is submitted.

mod options;
mod planner;
mod tables;
mod time_zone;
mod work;

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

pub use self::options::{Fraction, Options, OutputFormat};
pub use self::planner::{PlannerFlags, ScannedBranch, SqlEdition};
pub use self::tables::{PinnedTable, SegmentId, TableVersion};
pub use self::time_zone::TimeZone;
pub use self::work::Work;
use crate::saved::{CatalogChange, Draft};
use crate::{Continuous, Freshness, Scan, StageGraph, stored};

/// Determines the output of every chunk of a job. Cluster membership decides only *where* a chunk runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Drawn at random, and part of the key of all that is stored for this plan. A job's id is not enough: it comes
    /// from the submit's idempotency key, so another plan may have had it before.
    pub nonce: u64,
    /// The user who submitted the job. Nodes share their time fairly among users.
    pub user: String,
    /// When the job was submitted.
    pub submitted: DateTime<Utc>,
    /// The query or the program to run.
    pub work: Work,
    /// What the user asked of the answers.
    pub options: Options,
    /// The table that the scan samples, unless the job reads none that way.
    pub sampled: Option<PinnedTable>,
    /// The tables that are read whole, such as the small side of a join.
    pub whole: Vec<PinnedTable>,
    /// The job's chunks, and their order.
    pub scan: Scan,
    /// The rows (bytes, for text) in all the chunks.
    pub weight: u64,
    /// How many partitions the keys are hashed into.
    pub reducers: u32,
    /// The stages between each partition's state and its partial result.
    pub stage_graph: StageGraph,
    /// What the planner chose for those stages.
    pub planner: PlannerFlags,
    /// Chunks of a lower rank also record what they added to each group. Intervals are computed from those records,
    /// unless the scan starts with a sample.
    pub observed_ranks: u32,
    /// The stream and the windows, if the job never ends. Its scan then has the stream's maps, and no chunks.
    pub continuous: Option<Continuous>,
    /// A digest of a query's logical plan, which every node derives again from its text. It is 0 if there is none.
    #[serde(deserialize_with = "stored::since::<4, _, _>")]
    pub digest: u64,
    /// The needed rows of the branches of a `UNION ALL` that are not sampled, in the unit of `weight`. They are read whole before the
    /// first answer, so coverage counts them both as covered and as input.
    #[serde(deserialize_with = "stored::since::<4, _, _>")]
    pub whole_weight: u64,
    /// The further branches of a `UNION ALL` that the scan samples. Their blocks are numbered after those of the `sampled`
    /// table, one branch after another, and their tables are pinned in `whole`.
    #[serde(deserialize_with = "stored::since::<4, _, _>")]
    pub branches: Vec<ScannedBranch>,
    /// By name, how current the added tables were. Any other table was current at the submit.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub freshness: BTreeMap<String, Freshness>,
    /// The statement as its user wrote it, for listings, unless that is just the text of `work`.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub statement: Option<String>,
    /// What the job does to the catalog when it finishes.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub change: Option<Box<CatalogChange>>,
    /// Values that a query's planner read from its tables, as Arrow, each with the number of its place in the query.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub constants: Vec<(u32, Vec<u8>)>,
    /// Whether the job reads a temporary or uncommitted relation, or makes a temporary one. No other session can read
    /// those, so [few may see the job](crate::access::Viewer::may_see_job).
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub is_private: bool,
    /// For `EXPLAIN ANALYZE`, how the query runs. The job answers with this and its profile, in place of its rows.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub explanation: Option<String>,
}

impl Plan {
    /// The value of `now()`: when the job's client submitted it.
    pub fn now(&self) -> DateTime<Utc> {
        self.planner.former_now.unwrap_or(self.submitted)
    }

    /// Whether chunks record anything for the estimator.
    pub fn is_observed(&self) -> bool {
        self.scan.has_sample() || self.observed_ranks > 0
    }

    /// If the job's output is to be a saved table, the most bytes that one of its files may have.
    pub fn saved_part_bytes_max(&self) -> Option<u64> {
        match self.change.as_ref()?.draft {
            Some((_, Draft::Table { part_bytes_max, .. })) => Some(part_bytes_max),
            _ => None,
        }
    }

    /// Every table that the job has pinned. One that is both sampled and read whole comes twice.
    pub fn tables(&self) -> impl Iterator<Item = &PinnedTable> {
        self.sampled.iter().chain(&self.whole)
    }
}
