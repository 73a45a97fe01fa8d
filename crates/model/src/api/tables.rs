//! How clients define a table, and what they are told of one.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::following::{Continuation, FollowOptions, SourceSummary};
use crate::sampling::{SampleOptions, SampleSummary};
use crate::saved::SavedSummary;
use crate::stored;
use crate::text_options::TextOptions;

/// A column of a table or of an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Column {
    /// The column's name.
    pub name: String,
    /// The column's SQL type.
    #[serde(rename = "type")]
    pub sql_type: String,
}

/// The body of `PUT /v1/tables/NAME`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct NewTable {
    /// The table's files.
    #[serde(flatten)]
    pub definition: TableDefinition,
    /// The table's sample.
    #[serde(flatten)]
    pub sampling: SampleOptions,
    /// How the table follows its files.
    #[serde(flatten)]
    pub following: FollowOptions,
    /// Gives the options that are left out their defaults. Otherwise a table that has this name and path keeps its own.
    #[serde(default)]
    pub reset: bool,
}

/// Where a table's files are, and how to read them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableDefinition {
    /// A file, or a folder that is read at any depth. It must be absolute, and the same on every node.
    pub path: String,
    /// For text, `col TYPE, ...`. Without it, the columns are inferred.
    #[serde(default)]
    pub schema: Option<String>,
    /// Count and skip text records that cannot be parsed, instead of failing the job.
    // Gets an answer from text that has some bad records (journal/03-reading-blocks.md); the gain was not measured. Off
    // because the answer then lacks those records. Turn it on for untidy files, if a count of them is enough.
    #[serde(default)]
    pub skip_bad_records: bool,
    /// For CSV, what cannot be told from the files.
    #[serde(default)]
    pub csv: CsvOptions,
    /// The Delta Lake version, or the Iceberg snapshot, tag or branch, to read in place of the current one.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub snapshot: Option<String>,
    /// The stream that has the table's latest rows.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub continuation: Option<Continuation>,
    /// For CSV and JSON, how values and lines are written.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub text: TextOptions,
    /// Read an Iceberg root at its newest metadata file, although its catalog may never have accepted that.
    // Follows a table whose catalog the nodes cannot ask (journal/695-asking-about-doubtful-files.md). Off because a commit
    // that failed is then read. Turn it on if the table's writers leave no metadata file behind when they fail.
    #[serde(default, deserialize_with = "stored::changed::<6, AlwaysOn, _, _>")]
    pub newest_metadata: bool,
}

/// Stands for an option that was not stored, since it could not be turned off.
#[derive(Deserialize)]
struct AlwaysOn;

impl From<AlwaysOn> for bool {
    fn from(_: AlwaysOn) -> bool {
        true
    }
}

impl TableDefinition {
    /// Whether both read any one file in the same way.
    pub fn reads_like(&self, other: &TableDefinition) -> bool {
        let reading = |it: &TableDefinition| TableDefinition {
            snapshot: None,
            continuation: None,
            newest_metadata: false,
            ..it.clone()
        };
        reading(self) == reading(other)
    }

    /// The `earlier` definition of the same files, with the options that this one gives.
    pub fn or(self, earlier: TableDefinition) -> TableDefinition {
        TableDefinition {
            path: earlier.path,
            schema: self.schema.or(earlier.schema),
            snapshot: self.snapshot.or(earlier.snapshot),
            continuation: self.continuation.or(earlier.continuation),
            skip_bad_records: self.skip_bad_records || earlier.skip_bad_records,
            csv: CsvOptions {
                header: self.csv.header.or(earlier.csv.header),
                delimiter: self.csv.delimiter.or(earlier.csv.delimiter),
                quoting: self.csv.quoting.or(earlier.csv.quoting),
            },
            text: self.text.or(earlier.text),
            newest_metadata: self.newest_metadata || earlier.newest_metadata,
        }
    }
}

/// How a table's CSV files are written. What is left out is detected, or else the table is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CsvOptions {
    /// Which files start with a header.
    pub header: Option<CsvHeader>,
    /// The ASCII character between fields.
    pub delimiter: Option<char>,
    /// How quotes are written.
    pub quoting: Option<CsvQuoting>,
}

/// Which of a table's CSV files start with a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum CsvHeader {
    /// Every file.
    All,
    /// The first file, and any other that starts with the same names.
    First,
    /// No file.
    None,
}

/// How quotes are written in CSV.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum CsvQuoting {
    /// A quote inside quotes is doubled, as in RFC 4180.
    Doubled,
    /// A quote or a backslash inside quotes follows a backslash, as Spark writes it.
    Backslash,
    /// No field is quoted, and a quote is plain text.
    None,
}

/// The reply to `PUT /v1/tables/NAME`, and one of the list that `GET /v1/tables` returns.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TableSummary {
    /// The table's name.
    pub name: String,
    /// Where its files are.
    pub path: String,
    /// `parquet`, `csv`, `jsonl` or `view`.
    pub format: String,
    /// The table's columns.
    pub columns: Vec<Column>,
    /// How many files the table has.
    pub files: u64,
    /// How many blocks.
    pub blocks: u64,
    /// The size of the files.
    pub bytes: u64,
    /// How many rows, where that is known without reading them.
    pub rows: Option<u64>,
    /// The table's kept sample, unless it is to have none.
    pub sample: Option<SampleSummary>,
    /// How the table stands to its files. A stream's table has none.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub source: Option<SourceSummary>,
    /// Whose it is, if it is a view or a table that a user has saved.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub saved: Option<SavedSummary>,
    /// Tells it from every earlier or later table of its name. A stream's table has none.
    #[serde(default, deserialize_with = "stored::since::<6, _, _>")]
    pub id: Option<String>,
}
