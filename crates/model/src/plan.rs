//! Plans: everything about a job that is fixed when it is submitted.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Continuous, JobId, Level, Scan, Since, StageGraph, UserProgram};

/// Determines the output of every chunk of a job. Cluster membership decides only *where* a chunk runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Drawn at random, and part of the key of all that is stored for this plan. A job's id is not enough: it comes
    /// from the submit's idempotency key, so another plan may have had it before.
    pub nonce: u64,
    /// The user who submitted the job. Nodes share their time fairly among users.
    pub user: String,
    /// When the job was submitted. This is also the value of `now()`.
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
    /// Whether each group's distinct values are spread over the nodes. It is stored so that all lay them out alike.
    pub has_long_lists: bool,
    /// Whether stages send the branches of a `UNION ALL` of aggregates to the coordinator. It is stored for the same reason.
    pub gathers_unions: bool,
    /// Chunks of a lower rank also record what they added to each group. Intervals are computed from those records.
    pub observed_ranks: u32,
    /// The stream and the windows, if the job never ends. Its scan then has the stream's maps, and no chunks.
    pub continuous: Option<Continuous>,
    /// A digest of a query's logical plan, which every node derives again from its text. It is 0 if there is none.
    #[serde(deserialize_with = "default_if_absent")]
    pub digest: u64,
    /// The needed rows of the branches of a `UNION ALL` that are not sampled, in the unit of `weight`. They are read whole before the
    /// first answer, so coverage counts them both as covered and as input.
    #[serde(deserialize_with = "default_if_absent")]
    pub whole_weight: u64,
    /// The further branches of a `UNION ALL` that the scan samples. Their blocks are numbered after those of the `sampled`
    /// table, one branch after another, and their tables are pinned in `whole`.
    #[serde(deserialize_with = "default_if_absent")]
    pub branches: Vec<ScannedBranch>,
}

/// A branch of a `UNION ALL` that is read by map tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedBranch {
    /// Its table's name.
    pub table: String,
    /// Whether the query also reads that table whole somewhere else.
    pub also_whole: bool,
}

/// Reads the last field of a record, which ends before that field if an older build stored it.
fn default_if_absent<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(field: D) -> Result<T, D::Error> {
    Ok(T::deserialize(field).unwrap_or_default())
}

/// What a job computes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// One SQL query.
    Sql(String),
    /// A user's own program.
    Program(Box<UserProgram>),
    /// Building a segment of a table's kept sample, from the scan's blocks. The pinned segments are merged into it.
    Sample {
        /// The table's name.
        table: String,
        /// The seed of the rows' ranks.
        seed: u64,
        /// The sample holds one row in this many.
        one_in: u32,
        /// How many levels the sample has.
        levels: Level,
        /// The column whose values rank the rows, if any.
        key: Option<crate::SampleKey>,
        /// How mappers mark the rows that may be extreme, as the build encodes it.
        screen: Vec<u8>,
    },
}

impl Work {
    /// Whether the code is a user's, which may block, or may not be deterministic.
    pub fn is_user_code(&self) -> bool {
        matches!(self, Work::Program(_))
    }

    /// Whether the cluster started the job for itself. No client waits for it, so it gives way to all others.
    pub fn is_upkeep(&self) -> bool {
        matches!(self, Work::Sample { .. })
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Work::Sql(sql) => sql.fmt(f),
            Work::Program(program) => program.fmt(f),
            Work::Sample { table, one_in, .. } => write!(f, "sample 1/{one_in} of {table}"),
        }
    }
}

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

/// What a user may ask of a job, beyond its code. In a request, each is optional.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Options {
    /// The refresh period wanted. The first estimates come as soon as they can.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, default = "1s")]
    pub every: Duration,
    /// Stop once the intervals are this tight.
    // Saves reading the rest of the table: at 10%, counts by service stopped at 1.6% of a sampled table of 16 million
    // rows in 12 runs of 12, but from blocks never stopped early (journal/80-saying-what-is-not-known.md). Off because
    // the job then ends with an estimate. Turn it on when an estimate will do.
    #[schema(value_type = Option<String>)]
    pub until_error: Option<Fraction>,
    /// Overrides the planner's number of maps.
    pub maps: Option<u32>,
    /// Overrides the planner's number of reducers.
    pub reducers: Option<u32>,
    /// Overrides the most rows that one node is left to read or hold whole. Anything larger is spread over stages.
    pub small_rows: Option<u64>,
    /// Overrides the random seed of the scan's order.
    pub seed: Option<u64>,
    /// The classic batch run: combine once per map, send when the map ends, no early answers.
    // Saves the work of early answers, with which a job with large state takes 1.1 to 1.3 times as long
    // (journal/57-large-state.md); four of the six reference queries gained little or nothing (docs/performance.md).
    // Off because nothing is shown until the end. Turn it on when nobody reads the estimates.
    pub blocking: bool,
    /// Add what an outsider needs to recompute each early answer.
    // Lets an outsider recompute each early answer (journal/12-the-fault-test.md); neither that gain nor its cost was
    // measured. Off because it enlarges every early answer, and a percentile that is sorted in stages then has no
    // estimate (journal/79-percentiles-and-the-handover.md). Turn it on to test or audit estimates.
    pub receipt: bool,
    /// Write the exact answer into this new folder, instead of sending it.
    pub output: Option<String>,
    /// How rows are written there.
    pub output_format: OutputFormat,
    /// What a continuous job is called. The name serves as its id, and as the table of its windows.
    pub name: Option<String>,
    /// Where a continuous job starts. Without this, it starts with the windows that are still open.
    #[schema(value_type = Option<String>)]
    pub since: Option<Since>,
}

impl Default for Options {
    fn default() -> Self {
        Options {
            every: Duration::from_secs(1),
            until_error: None,
            maps: None,
            reducers: None,
            small_rows: None,
            seed: None,
            blocking: false,
            receipt: false,
            output: None,
            output_format: OutputFormat::Parquet,
            name: None,
            since: None,
        }
    }
}

/// How a job's rows are written to its output. Each can be read back as a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum OutputFormat {
    /// Parquet, the only one that keeps every type and value as it is.
    Parquet,
    /// CSV, with a header in each file.
    Csv,
    /// One JSON object a line.
    Jsonl,
}

impl FromStr for OutputFormat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        match text {
            "parquet" => Ok(OutputFormat::Parquet),
            "csv" => Ok(OutputFormat::Csv),
            "jsonl" => Ok(OutputFormat::Jsonl),
            _ => Err("choose parquet, csv or jsonl"),
        }
    }
}

/// A fraction above zero and below one, written `2%` or `0.02`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Fraction(f64);

impl Fraction {
    /// The fraction: 0.02 for `2%`.
    pub fn fraction(self) -> f64 {
        self.0
    }
}

impl FromStr for Fraction {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, whole) = text.strip_suffix('%').map_or((text, 1.0), |percent| (percent, 100.0));
        match number.trim().parse::<f64>().map(|number| number / whole) {
            Ok(fraction) if fraction > 0.0 && fraction < 1.0 => Ok(Fraction(fraction)),
            _ => Err(format!("{text:?} is not a share between 0 and 100%: write it like 2%")),
        }
    }
}

impl TryFrom<String> for Fraction {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Fraction> for String {
    fn from(share: Fraction) -> String {
        share.0.to_string()
    }
}
