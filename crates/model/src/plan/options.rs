//! The options of a job, as its user gives them.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::TimeZone;
use crate::{Since, stored};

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
    /// The zone in which a query reads and writes local times, such as `Asia/Tokyo`. Without this, it is UTC.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    #[schema(value_type = Option<String>)]
    pub time_zone: Option<TimeZone>,
    /// After the sample, read first the blocks of the smallest groups, if the table is clustered by the first key.
    // With a sample of 1/28, a late rate by depot was usable at 31 to 37% read in place of 92 to 96%, on tables that are sorted
    // by depot. Off because the other groups narrow later, and jobs no longer share an order. Turn it on for a query that
    // outruns a sparse sample of such a table (journal/244-the-neediest-blocks-first.md).
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub neediest_first: bool,
    /// Use what earlier jobs have computed of the same data, and keep what this one computes. The answer is the same either way.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    #[schema(default = true)]
    pub reuse: bool,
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
            time_zone: None,
            neediest_first: false,
            reuse: true,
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
