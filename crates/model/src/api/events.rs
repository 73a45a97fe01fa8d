//! A job's events: its start, its answers and windows, and how it ends.

use std::collections::{BTreeMap, BTreeSet};

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::receipts::{PlanReceipt, Receipt};
use super::tables::Column;
use crate::following::{AsOf, ErrorCode};

/// One line of a job's events. `Rows` is a JSON array of objects for clients, and Arrow inside the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event<Rows> {
    /// The first event of every stream.
    Started(Started),
    /// An early answer.
    Estimate(Answer<Rows>),
    /// The exact answer. It ends the stream.
    Final(Answer<Rows>),
    /// The last estimate, after a cancel or once the error is small enough. It ends the stream.
    Stopped(Answer<Rows>),
    /// A window of a continuous job, exact and final.
    Window(Window<Rows>),
    /// The job's windows that are still open, as far as they have been read.
    Provisional(Provisional<Rows>),
    /// A change of status that is not an answer.
    Status {
        /// `recovering` or `queued`, and `running` once that is over; or `waiting`, while an answer is late.
        state: String,
        /// For people to read.
        message: String,
        /// A queued job's place in line to finish, where 1 is next.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        place: Option<u32>,
    },
    /// The job failed. It ends the stream.
    Error {
        /// What happened, where, and what to do next.
        message: String,
        /// The kind of error, if it is one that a client can act on.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        code: Option<ErrorCode>,
        /// Whether to submit the job again, with a new idempotency key, since its tables or the nodes have newer versions.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        resubmit: bool,
    },
}

impl<Rows> Event<Rows> {
    /// An error of no particular kind.
    pub fn error(message: String) -> Self {
        Event::Error { message, code: None, resubmit: false }
    }

    /// The same event, with each set of rows in another form. `convert` is told what each set holds.
    pub fn try_map_rows<Other, E>(
        self,
        mut convert: impl FnMut(Rows, RowsKind) -> Result<Other, E>,
    ) -> Result<Event<Other>, E> {
        Ok(match self {
            Event::Started(started) => Event::Started(started),
            Event::Estimate(answer) => Event::Estimate(answer.try_map_rows(convert)?),
            Event::Final(answer) => Event::Final(answer.try_map_rows(convert)?),
            Event::Stopped(answer) => Event::Stopped(answer.try_map_rows(convert)?),
            Event::Window(window) => {
                let Window { job, seq, start, end, late_records, row_count, rows, error, skipped_records, counters } =
                    window;
                let rows = rows.map(|rows| convert(rows, RowsKind::Values)).transpose()?;
                Event::Window(Window {
                    job,
                    seq,
                    start,
                    end,
                    late_records,
                    row_count,
                    rows,
                    error,
                    skipped_records,
                    counters,
                })
            }
            Event::Provisional(Provisional { job, published, offsets, records, watermark, windows }) => {
                let windows = windows.into_iter().map(|OpenWindow { start, end, row_count, rows }| {
                    Ok(OpenWindow { start, end, row_count, rows: convert(rows, RowsKind::Values)? })
                });
                let windows = windows.collect::<Result<_, E>>()?;
                Event::Provisional(Provisional { job, published, offsets, records, watermark, windows })
            }
            Event::Status { state, message, place } => Event::Status { state, message, place },
            Event::Error { message, code, resubmit } => Event::Error { message, code, resubmit },
        })
    }
}

/// What one of an event's sets of rows holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowsKind {
    /// A result's values.
    Values,
    /// The 95% intervals of an estimate's values.
    Intervals,
}

/// The nesting of a column's values, as far as a client needs it to find their local times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[schema(no_recursion)]
pub enum TimeShape {
    /// A `TIMESTAMP`.
    Local,
    /// Any other value that has no parts.
    Other,
    /// A list of these.
    List(Box<TimeShape>),
    /// A struct with these members.
    Struct(Vec<(String, TimeShape)>),
    /// A map, with the shape of its keys and then that of its values. It is sent as text, like `{1: [a, 'b, c']}`.
    Map(Vec<TimeShape>),
}

impl TimeShape {
    /// Whether it has a local time at any depth.
    pub fn has_local(&self) -> bool {
        match self {
            TimeShape::Local | TimeShape::Other => *self == TimeShape::Local,
            TimeShape::List(item) => item.has_local(),
            TimeShape::Struct(members) => members.iter().any(|(_, member)| member.has_local()),
            TimeShape::Map(parts) => parts.iter().any(TimeShape::has_local),
        }
    }
}

/// What is known of a job before any answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Started {
    /// The job's id.
    pub job: String,
    /// The name of the node that coordinates it.
    pub coordinator: String,
    /// The columns of its rows.
    pub columns: Vec<Column>,
    /// By name, the version of each table that it reads.
    #[serde(default)]
    pub as_of: BTreeMap<String, AsOf>,
    /// The stream that it reads, if it is continuous.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
    /// For a query, the columns that identify a row. The others are computed from aggregates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<Vec<String>>,
    /// The query's time zone, unless that is UTC. Its `TIMESTAMP` values are local times, though JSON writes them with a `Z`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_zone: Option<String>,
    /// In such a zone, where each column that has local times has them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub local_times: BTreeMap<String, TimeShape>,
    /// The job's chunks, if a receipt was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<PlanReceipt>,
    /// Says so if a receipt was asked for, and its `plan` has been lost, or if a continuous query has an outdated meaning.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The job's result at one cut.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Answer<Rows> {
    /// The job's id.
    pub job: String,
    /// The cut's number. It rises with each answer, though not always by one.
    pub seq: u64,
    /// The share of the sampled table's needed rows (bytes, for text) that is in the cut.
    pub coverage: f64,
    /// How many rows the answer has. An estimate may hold only the first 10,000.
    pub row_count: u64,
    /// The rows, as objects keyed by column name.
    pub rows: Rows,
    /// For each row, `[low, high]` by column name: 95% intervals. A cell with no honest interval is left out.
    #[serde(default = "Option::default", skip_serializing_if = "Option::is_none")]
    pub intervals: Option<Rows>,
    /// By column name, why some or all of its cells have no interval.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub no_interval: BTreeMap<String, String>,
    /// Those of them that are not estimates: their values are over the input read so far, and are not scaled up.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub so_far: BTreeSet<String>,
    /// Those of them whose cells are null, because they would mix a total of the whole input with a value so far. If
    /// such a value chooses the rows, every column is listed and there are no rows.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub withheld: BTreeSet<String>,
    /// How many groups `HAVING` or `LIMIT` hides by their estimates, although they could be in the exact answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undecided: Option<u64>,
    /// What an estimate is drawn from. An exact answer has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub basis: Option<Basis>,
    /// If the basis is rows, the most that a missing group can hold of the qualifying rows, with 95% confidence. It
    /// is zero for a query with no groups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unseen: Option<f64>,
    /// Whether every computed column is exact, or has intervals that are tight enough to act on. An exact answer has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usable: Option<bool>,
    /// How many bad records in the cut were skipped, if the table allows that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skipped_records: Option<u64>,
    /// Why the job stopped at this estimate. Only a `stopped` event has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<StopReason>,
    /// How the answer may differ from what its tables' folders hold now. Every client shows these to its user.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// The cut and the unscaled result, if a receipt was asked for.
    #[serde(default = "Option::default", skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt<Rows>>,
    /// The folder that holds the rows of an exact answer, if they went there instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<String>,
    /// What a user's program has counted, over just the chunks in the cut.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, i64>>)]
    pub counters: Counters,
    /// What the job has cost so far.
    pub stats: Stats,
}

/// Why a job stopped short of its exact answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StopReason {
    /// The estimate is within the job's `until_error`.
    UntilError,
    /// Somebody cancelled the job, so the estimate may be of any precision.
    Cancelled,
}

/// What an estimate is drawn from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Basis {
    /// The table's kept sample of rows, which is as good however the table is sorted.
    Rows,
    /// Whole blocks, which may miss whatever is confined to a few of them.
    Blocks,
}

impl<Rows> Answer<Rows> {
    /// Says in plain words what an estimate rests on, and what it could lack. The web page and the Python package have
    /// the same sentences. Returns `None` for an exact answer, and before anything has been read.
    pub fn basis_note(&self) -> Option<String> {
        Some(match (self.basis.filter(|_| self.coverage > 0.0)?, self.unseen.filter(|&share| share > 0.0)) {
            (Basis::Blocks, _) => {
                "Based on whole blocks: anything confined to a few blocks could be missed.".to_owned()
            }
            (Basis::Rows, None) => "Based on random rows.".to_owned(),
            (Basis::Rows, Some(share)) => format!(
                "Based on random rows: a group with up to {} of the matching rows could be missing.",
                percent_rounded_up(share)
            ),
        })
    }

    /// Says how many hidden groups could be in the exact answer, if any could. The other clients have this sentence too.
    pub fn undecided_note(&self) -> Option<String> {
        let groups = match self.undecided? {
            1 => "1 group that is".to_owned(),
            many => format!("{many} groups that are"),
        };
        Some(format!("{groups} not shown could still be in the exact answer."))
    }

    fn try_map_rows<Other, E>(
        self,
        mut convert: impl FnMut(Rows, RowsKind) -> Result<Other, E>,
    ) -> Result<Answer<Other>, E> {
        let rows = convert(self.rows, RowsKind::Values)?;
        let intervals = self.intervals.map(|intervals| convert(intervals, RowsKind::Intervals)).transpose()?;
        let receipt =
            self.receipt.map(|Receipt { cut, rows }| Ok(Receipt { cut, rows: convert(rows, RowsKind::Values)? }));
        let receipt = receipt.transpose()?;
        let Answer { job, seq, coverage, row_count, no_interval, skipped_records, output, counters, stats, .. } = self;
        Ok(Answer {
            job,
            seq,
            coverage,
            row_count,
            rows,
            intervals,
            no_interval,
            so_far: self.so_far,
            withheld: self.withheld,
            undecided: self.undecided,
            basis: self.basis,
            unseen: self.unseen,
            usable: self.usable,
            skipped_records,
            reason: self.reason,
            warnings: self.warnings,
            receipt,
            output,
            counters,
            stats,
        })
    }
}

/// Formats an upper bound as a percentage, rounded up: to one significant digit, or to a whole number from 10% on.
fn percent_rounded_up(share: f64) -> String {
    let decimals = (-(100.0 * share).log10().floor()).max(0.0);
    let scale = 10f64.powf(decimals);
    // The allowance keeps 0.07, which no float holds exactly, from being rounded up to 8%.
    format!("{:.*}%", decimals as usize, (100.0 * share * scale - 1e-9).ceil() / scale)
}

/// A published window. Every reader gets the same bytes, for ever.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Window<Rows> {
    /// The job's id.
    pub job: String,
    /// The window's number: from one, with no gaps, in the order of time. A window that holds no record is
    /// published only if the job asks for empty windows.
    pub seq: u64,
    /// The first moment in it.
    pub start: DateTime<Utc>,
    /// The first moment after it.
    pub end: DateTime<Utc>,
    /// How many of the stream's records were found to be late, and so are in no window, since the window before it.
    #[serde(default)]
    pub late_records: u64,
    /// How many rows the window has.
    pub row_count: u64,
    /// All of the window's rows, unless it has an `error`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<Rows>,
    /// Why the window's own records made it impossible to compute, as by a bad cast. That is as final as rows are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// How many records could not be parsed in the tables that the query joins to, if any could not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skipped_records: Option<u64>,
    /// What a user's program has counted in it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, i64>>)]
    pub counters: Counters,
}

/// A continuous job's early answer. It has no `seq`: it replaces the last one, and is never asked for again.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Provisional<Rows> {
    /// The job's id.
    pub job: String,
    /// The `seq` of the last window before these.
    pub published: u64,
    /// By partition, the offset in the log that it reaches. It holds every record before that, and no other.
    pub offsets: Vec<u64>,
    /// How many of the stream's records before those offsets were on time.
    pub records: u64,
    /// The least of the partitions' watermarks there, once all have one.
    pub watermark: Option<DateTime<Utc>>,
    /// The oldest few open windows that hold records.
    pub windows: Vec<OpenWindow<Rows>>,
}

/// The result so far of a window that can still change. Nothing in it is scaled up.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenWindow<Rows> {
    /// The first moment in it.
    pub start: DateTime<Utc>,
    /// The first moment after it.
    pub end: DateTime<Utc>,
    /// How many rows it has so far.
    pub row_count: u64,
    /// The first 10,000 of them.
    pub rows: Rows,
}

/// Totals, by group and then by name.
pub type Counters = BTreeMap<String, BTreeMap<String, i64>>;

/// What a job has cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stats {
    /// Bytes that mappers gave to reducers, on the same node or not, resends included.
    pub shuffle_bytes: u64,
    /// The rows in those bytes.
    pub shuffle_rows: u64,
    /// Chunks that were mapped again because their output was lost.
    pub chunks_rerun: u64,
    /// Requests for retained runs that reducers made while they were rebuilt.
    pub recovery_fetches: u64,
    /// Partitions that were moved to another node and rebuilt.
    pub partitions_rebuilt: u64,
    /// Processor time, over all nodes. A job of an earlier release has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_ms: Option<u64>,
}
