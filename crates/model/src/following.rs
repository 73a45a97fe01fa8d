//! How a table follows its source: what clients ask for, what they are told, and what a plan records.

use std::fmt::Display;
use std::time::Duration;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Failure;

/// How often a client submits one job again because its tables have changed under it.
pub const RESUBMITS_MAX: u32 = 10;

/// What a client tells its user each time. The Python package has this sentence too.
pub const RESUBMITTED: &str = "a table's files or the nodes' build changed under the job, so it was submitted again";

/// The options of `PUT /v1/tables/NAME` that say how the table follows its source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct FollowOptions {
    /// Whether a file that leaves the folder leaves the table too. Otherwise it fails the queries that need it.
    // Lets a table be compacted and expired with no command (journal/115-following-a-folder.md). Off because a lost file
    // looks like an expired one, and its rows would vanish from exact answers. Turn it on where files are deleted on
    // purpose.
    pub follow_removals: Option<bool>,
    /// How often one node compares the table with its source. Giving it lets a large table's exact answers be that old.
    // Spares a large folder a listing for each exact answer (journal/840-current-exact-answers.md). Off because those
    // answers then lack the latest files. Turn it on where a listing takes longer than users will wait.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>)]
    pub check_every: Option<Duration>,
    /// What it means if a folder's new files have the rows of older ones.
    #[serde(deserialize_with = "crate::stored::since::<7, _, _>")]
    pub overlaps: Option<Overlaps>,
}

/// What it means if a folder's new files have the rows of older ones. The bytes cannot tell, so only the owner can.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Overlaps {
    /// It is not known, so queries are refused until one side is deleted.
    #[default]
    Refuse,
    /// They are new records, and every file counts.
    Append,
    /// They are a compaction, of which one side counts.
    Compaction,
}

impl FollowOptions {
    /// These options, with `earlier` ones for those that are not given.
    pub fn or(self, earlier: FollowOptions) -> FollowOptions {
        FollowOptions {
            follow_removals: self.follow_removals.or(earlier.follow_removals),
            check_every: self.check_every.or(earlier.check_every),
            overlaps: self.overlaps.or(earlier.overlaps),
        }
    }

    /// The pause between two periodic checks.
    pub fn period(self) -> Duration {
        self.check_every.unwrap_or(Duration::from_secs(60))
    }
}

/// The stream that continues a table. Rows from before the cut-over are the files', and the others are the stream's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Continuation {
    /// The stream's name.
    pub stream: String,
    /// The earliest event time that is read from the stream.
    pub cut_over: DateTime<Utc>,
    /// The stream's column of event times, which the cluster fills in.
    #[serde(default)]
    #[schema(read_only)]
    pub time: Option<String>,
}

/// How a table stands to its source.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SourceSummary {
    /// The version that new jobs get.
    pub version: String,
    /// When that was last known to be current. A small table has no time, since every query checks it.
    pub as_of: Option<DateTime<Utc>>,
    /// Whether a file that leaves the folder leaves the table too.
    pub follow_removals: bool,
    /// How often one node compares the table with its source.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String)]
    pub check_every: Duration,
    /// Names the files that are left for later, and those that are lost.
    pub warnings: Vec<String>,
    /// Why the table cannot follow its source. Its queries fail until that is mended.
    pub error: Option<String>,
}

/// The version of a table that a job reads.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AsOf {
    /// The Delta Lake version, the id of the Iceberg snapshot, or else a digest of the table's files.
    pub version: String,
    /// When the version was last known to be current.
    pub time: DateTime<Utc>,
    /// Whether the source was checked for this very job, so that nothing which came before the submit is missing.
    pub current: bool,
}

impl AsOf {
    /// Says how old the table called `name` may be, unless it is current.
    pub fn note(&self, name: &str) -> Option<String> {
        (!self.current).then(|| age_note(name, self.time))
    }
}

/// Says when the table called `name` was last known to be current. The other clients have this sentence too.
pub fn age_note(name: &str, time: DateTime<Utc>) -> String {
    format!("{name} is read as of {}.", time.format("%Y-%m-%d %H:%M:%S UTC"))
}

/// What was known of a table's source when a job pinned its version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    /// When the version was last known to be current.
    pub time: DateTime<Utc>,
    /// What the table's log calls the version, if it has one.
    pub commit: Option<String>,
    /// Which check showed that.
    pub check: SourceCheck,
    /// Names the source's files that the version leaves for later.
    pub warnings: Vec<String>,
}

impl Freshness {
    /// The reason that ends a warning of files whose rows the table lacks so far.
    pub const UNFINISHED: &str = "still being written";

    /// The warning that names such files, if there are any.
    pub fn unfinished_files(&self) -> Option<&String> {
        self.warnings.iter().find(|warning| warning.trim_end_matches('.').ends_with(Freshness::UNFINISHED))
    }
}

/// How a job's version of a table was compared with its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceCheck {
    /// By a check that began after the submit did.
    AtSubmit,
    /// By the latest periodic check, which the table's administrator has accepted as enough.
    Periodic,
    /// The source did not answer in time. The job gives estimates, and its exact answer waits for the check.
    Pending,
    /// The source is too large to check before the first estimate. Only the exact answer waits for its check.
    BesideScan,
}

/// What kind of error ended a job, where a client can act on that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The job's version of a table can no longer be read, as when a file that it needs is gone.
    TableChanged,
    /// An upgrade has replaced every node of the build that began the job.
    BuildChanged,
}

const UNREADABLE_VERSION: &str = ", so the table cannot be read as it was: ";

impl Failure {
    /// A table's file, or its whole source, is no longer as a job's version has it.
    pub fn source_changed(what: impl Display) -> Failure {
        Failure::Permanent(format!("{what} has changed{UNREADABLE_VERSION}run the job again"))
    }

    /// A table's file is not there.
    pub fn file_gone(path: impl Display) -> Failure {
        Failure::Permanent(format!(
            "{path} is gone, or is being written again{UNREADABLE_VERSION}restore it, or accept its removal with \
             `firstlight table add`. With --follow-removals, later removals are accepted too"
        ))
    }

    /// Whether this may be one of the two failures above, which a job's state keeps only as text. It is a reason to check
    /// the job's tables, and proves nothing: only that check decides on [`ErrorCode::TableChanged`].
    pub fn may_be_of_changed_source(&self) -> bool {
        matches!(self, Failure::Permanent(message) if message.contains(UNREADABLE_VERSION))
    }
}
