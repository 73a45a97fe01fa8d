//! `firstlight table`: the tables that a cluster knows by name.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use firstlight_client::Client;
use firstlight_model::api::{
    Continuation, FollowOptions, NewTable, Overlaps, SampleOptions, SampleShare, SampleState, SampleSummary,
    TableDefinition, TableSummary,
};
use firstlight_model::upload::{UPLOAD_BYTES_MAX, UPLOAD_TOO_LARGE, Upload};

use crate::connect::Remote;
use crate::output::{self, Cell, Table, counted, grouped};
use crate::paths::absolute;
use crate::text_flags::{TextFlags, parse_word};

/// `table wait` polls with exponential backoff between these two pauses.
const WAIT_POLL_MIN: Duration = Duration::from_millis(20);
const WAIT_POLL_MAX: Duration = Duration::from_millis(200);

/// What to do with the catalog.
#[derive(clap::Subcommand)]
pub enum TableCommand {
    /// Index a table's files and give it a name. It then takes in new files by itself. Adding it again keeps its options
    #[command(after_help = "Examples:
  firstlight table add scans data/scans
  firstlight table add visits logs/ --schema \"at TIMESTAMP, page VARCHAR, ms INTEGER\" --skip-bad-records")]
    Add {
        /// What queries will call it
        name: String,
        /// A file, a folder that is read at any depth, or a glob in quotes, here or at s3:// or hdfs://. Parquet, CSV or
        /// JSON lines; plain, gzip or zstd
        path: String,
        #[command(flatten)]
        remote: Remote,
        /// A text table's columns, in place of those that would be inferred
        #[arg(long, value_name = "\"col TYPE, ...\"")]
        schema: Option<String>,
        /// Count and skip text records that cannot be parsed, instead of failing the job
        // Off by default: see `TableDefinition::skip_bad_records` in crates/model/src/api/tables.rs.
        #[arg(long)]
        skip_bad_records: bool,
        #[command(flatten)]
        text: Box<TextFlags>,
        /// The share of the rows to keep as a sample, from which estimates start [default: 1/9, or less if large]
        #[arg(long, value_name = "1/N|off")]
        sample: Option<SampleShare>,
        /// Decides which rows the sample holds [default: random]
        #[arg(long, value_name = "N")]
        sample_seed: Option<u64>,
        /// Keep all the rows of an id or none, for estimates of its distinct counts and of aggregates by it
        // Off by default: see `SampleOptions::sample_by` in crates/model/src/sampling.rs.
        #[arg(long, value_name = "COLUMN")]
        sample_by: Option<String>,
        /// The most ids that a large table samples by itself, for their distinct counts and lookups [default: 2]
        #[arg(long, value_name = "N")]
        sample_ids: Option<u8>,
        /// The Delta Lake version, or the Iceberg snapshot, tag or branch, to read in place of the current one
        #[arg(long, value_name = "VERSION")]
        snapshot: Option<String>,
        /// Read an Iceberg root at its newest metadata file, although its catalog may never have accepted that
        // Off by default: see `TableDefinition::newest_metadata` in crates/model/src/api/tables.rs.
        #[arg(long)]
        newest_metadata: bool,
        #[command(flatten)]
        continuation: Box<ContinuationFlags>,
        #[command(flatten)]
        following: FollowFlags,
        /// Give the options that are left out their defaults, instead of keeping those that the table has
        #[arg(long)]
        reset: bool,
    },
    /// Save a file of up to 32 MiB as a table of your own, in place of any that you have under that name
    Upload {
        /// What queries will call it
        name: String,
        /// A file on this machine: Parquet, CSV or JSON lines
        file: PathBuf,
        #[command(flatten)]
        remote: Remote,
        /// A text table's columns, in place of those that would be inferred
        #[arg(long, value_name = "\"col TYPE, ...\"")]
        schema: Option<String>,
        #[command(flatten)]
        text: Box<TextFlags>,
    },
    /// Wait until a table and its sample have its files as they are now. Fails, with the reason, if they cannot
    Wait {
        /// The table's name
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Drop a table or a view. An added table's own files are not touched
    Drop {
        /// The table's name
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the tables and views
    List {
        #[command(flatten)]
        remote: Remote,
    },
}

/// The stream that continues a table.
#[derive(clap::Args)]
pub struct ContinuationFlags {
    /// Read the table's latest rows from this stream
    #[arg(long, value_name = "NAME", requires = "cut_over")]
    stream: Option<String>,
    /// The event time from which rows are the stream's and not the files', in UTC, such as "2027-01-08 00:00:00"
    #[arg(long, value_name = "TIME", requires = "stream", value_parser = humantime::parse_rfc3339_weak)]
    cut_over: Option<SystemTime>,
}

impl ContinuationFlags {
    fn into_option(self) -> Option<Continuation> {
        Some(Continuation { stream: self.stream?, cut_over: self.cut_over?.into(), time: None })
    }
}

/// How a table follows its files.
#[derive(clap::Args)]
pub struct FollowFlags {
    /// Drop the files that leave the folder, as in a compaction or an expiry, instead of failing the queries that need them
    // Off by default: see `FollowOptions::follow_removals` in crates/model/src/following.rs.
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    follow_removals: Option<bool>,
    /// How often to look for changes [default: 1m]. If it is given, a large table is no longer checked for each exact answer
    #[arg(long, value_name = "PERIOD", value_parser = humantime::parse_duration)]
    check_every: Option<Duration>,
    /// What new files are if they have the rows of older ones: new records, or a compaction of those [default: refuse]
    #[arg(long, value_name = "refuse|append|compaction", value_parser = parse_word::<Overlaps>)]
    overlaps: Option<Overlaps>,
}

impl TableCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            TableCommand::Add {
                name,
                path,
                remote,
                schema,
                skip_bad_records,
                text,
                sample,
                sample_seed,
                sample_by,
                sample_ids,
                snapshot,
                newest_metadata,
                continuation,
                following,
                reset,
            } => {
                let definition = TableDefinition {
                    snapshot,
                    newest_metadata,
                    continuation: continuation.into_option(),
                    ..definition(&path, schema, skip_bad_records, *text)?
                };
                let sampling = SampleOptions { sample, sample_seed, sample_by, sample_ids };
                let FollowFlags { follow_removals, check_every, overlaps } = following;
                let following = FollowOptions { follow_removals, check_every, overlaps };
                let table =
                    remote.client()?.add_table(&name, &NewTable { definition, sampling, following, reset }).await?;
                warn_of_source(&table);
                output::print([format!("Added {}: {}.", table.name, size(&table))])?;
                if is_building(&table) {
                    output::print([format!(
                        "Its sample is being built; `firstlight table wait {name}` waits for it."
                    )])?;
                }
                output::print([""])?;
                print_columns(&table)
            }
            TableCommand::Upload { name, file, remote, schema, text } => {
                let ((csv, text), file_name) = (text.into_options(), file.display().to_string());
                let reading = Upload { file_name, schema, csv, text, ..Upload::default() };
                let table = remote.client()?.upload_table(&name, reading, &read_upload(&file)?).await?;
                output::print([format!("Saved {}: {}.", table.name, size(&table)), String::new()])?;
                print_columns(&table)
            }
            TableCommand::Wait { name, remote } => {
                let table = wait_for_sample(&remote.client()?, &name).await?;
                warn_of_source(&table);
                output::print([format!("{} is ready. Sample: {}.", table.name, describe(table.sample.as_ref()))])
            }
            TableCommand::Drop { name, remote } => {
                remote.client()?.drop_table(&name).await?;
                output::print([format!("Dropped {name}.")])
            }
            TableCommand::List { remote } => print_tables(&remote.client()?.tables().await?),
        }
    }
}

fn read_upload(file: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = File::open(file).and_then(|opened| opened.take(UPLOAD_BYTES_MAX as u64 + 1).read_to_end(&mut bytes));
    ensure!(read.with_context(|| format!("could not read {}", file.display()))? <= UPLOAD_BYTES_MAX, UPLOAD_TOO_LARGE);
    Ok(bytes)
}

/// Returns the table once its sample covers all that it holds now, or at once if it is to have none.
pub async fn wait_for_sample(client: &Client, name: &str) -> Result<TableSummary> {
    let mut pause = WAIT_POLL_MIN;
    let mut table = client.update_sample(name).await?;
    loop {
        if let Some(why) = table.sample.as_ref().and_then(|sample| sample.error.as_ref()) {
            bail!(
                "{name} can be queried, but its sample could not be built: {why}\nTo retry, add the table again, or for a stream wait again."
            );
        }
        if !is_building(&table) {
            return Ok(table);
        }
        tokio::time::sleep(pause).await;
        pause = (pause * 2).min(WAIT_POLL_MAX);
        table = client.table(name).await?;
    }
}

pub fn print_tables(tables: &[TableSummary]) -> Result<()> {
    let names = ["table", "format", "columns", "rows", "files", "size", "sample", "path"];
    output::print(Table::new(names, tables.iter().map(row).collect()).lines())?;
    tables.iter().for_each(warn_of_source);
    Ok(())
}

/// Names the files that a table leaves for later, has lost, or cannot take in.
fn warn_of_source(table: &TableSummary) {
    for warning in table.source.iter().flat_map(|source| source.warnings.iter().chain(&source.error)) {
        output::note(format!("warning: {}: {}", table.name, output::escaped(warning)));
    }
}

pub fn print_columns(table: &TableSummary) -> Result<()> {
    let columns = table.columns.iter().map(|column| [&column.name, &column.sql_type].map(Cell::text).into());
    output::print(Table::new(["column", "type"], columns.collect()).lines())
}

/// Builds a table's definition. A relative path is resolved here, because nodes have other working directories.
pub fn definition(
    path: &str,
    schema: Option<String>,
    skip_bad_records: bool,
    text: TextFlags,
) -> Result<TableDefinition> {
    let (csv, text) = text.into_options();
    Ok(TableDefinition { path: absolute(path)?, schema, skip_bad_records, csv, text, ..TableDefinition::default() })
}

fn is_building(table: &TableSummary) -> bool {
    table.sample.as_ref().is_some_and(|sample| sample.state == SampleState::Building)
}

fn describe(sample: Option<&SampleSummary>) -> String {
    let Some(sample) = sample else { return "off".to_owned() };
    match sample.state {
        SampleState::Building if sample.rows.is_some() => format!("1/{}; sampling ids", sample.one_in),
        SampleState::Building => format!("building, {:.0}%", 100.0 * sample.progress.unwrap_or(0.0)),
        SampleState::Ready if sample.rows == Some(0) => "not needed".to_owned(),
        SampleState::Ready => {
            let by = sample.sample_by.as_ref().map(|column| format!(" by {column}")).unwrap_or_default();
            let ids = sample.ids.iter().map(|id| match id.bytes {
                Some(bytes) => format!("; 1/{} by {}, {}", id.one_in, id.column, ByteSize(bytes)),
                None => format!("; by {}, failed", id.column),
            });
            format!("1/{}{by}, {}{}", sample.one_in, ByteSize(sample.bytes.unwrap_or(0)), String::from_iter(ids))
        }
        SampleState::Failed => "failed".to_owned(),
    }
}

fn size(table: &TableSummary) -> String {
    let rows = table.rows.map(|rows| format!("{}, ", counted(rows, "row"))).unwrap_or_default();
    format!("{rows}{} of {} in {}", ByteSize(table.bytes), table.format, counted(table.files, "file"))
}

fn row(table: &TableSummary) -> Vec<Cell> {
    let count = |count: u64| Cell::Number(grouped(&count.to_string()));
    let mut row = vec![Cell::text(&table.name), Cell::text(&table.format), count(table.columns.len() as u64)];
    let stored = [
        table.rows.map_or(Cell::Number("?".into()), count),
        count(table.files),
        Cell::Number(ByteSize(table.bytes).to_string()),
        Cell::text(describe(table.sample.as_ref())),
    ];
    let is_view = table.saved.as_ref().is_some_and(|saved| saved.view.is_some());
    row.extend(stored.map(|cell| if is_view { Cell::text("") } else { cell }));
    row.push(Cell::text(table.saved.as_ref().map_or(table.path.clone(), |saved| format!("saved by {}", saved.owner))));
    row
}
