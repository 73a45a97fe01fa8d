//! `firstlight table`: the tables that a cluster knows by name.

use anyhow::Result;
use bytesize::ByteSize;
use firstlight_model::api::{TableDefinition, TableSummary};

use crate::connect::Remote;
use crate::output::{self, Cell, Table, counted, grouped};
use crate::paths::absolute;

/// What to do with the catalog.
#[derive(clap::Subcommand)]
pub enum TableCommand {
    /// Index a table's files and give it a name. Add it again after its files change
    #[command(after_help = "Examples:
  firstlight table add scans data/scans
  firstlight table add visits logs/ --schema \"at TIMESTAMP, page VARCHAR, ms INTEGER\" --skip-bad-records")]
    Add {
        /// What queries will call it
        name: String,
        /// A file, or a folder that is read at any depth, here or at s3:// or hdfs://. Parquet, CSV or JSON lines;
        /// plain, gzip or zstd
        path: String,
        #[command(flatten)]
        remote: Remote,
        /// A text table's columns, in place of those that would be inferred
        #[arg(long, value_name = "\"col TYPE, ...\"")]
        schema: Option<String>,
        /// Count and skip text records that cannot be parsed, instead of failing the job
        #[arg(long)]
        skip_bad_records: bool,
    },
    /// List the tables
    List {
        #[command(flatten)]
        remote: Remote,
    },
}

impl TableCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            TableCommand::Add { name, path, remote, schema, skip_bad_records } => {
                let table = remote.client()?.add_table(&name, &definition(&path, schema, skip_bad_records)?).await?;
                output::print([format!("Added {}: {}.", table.name, size(&table)), String::new()])?;
                print_columns(&table)
            }
            TableCommand::List { remote } => print_tables(&remote.client()?.tables().await?),
        }
    }
}

pub fn print_tables(tables: &[TableSummary]) -> Result<()> {
    let names = ["table", "format", "columns", "rows", "files", "size", "path"];
    output::print(Table::new(names, tables.iter().map(row).collect()).lines())
}

pub fn print_columns(table: &TableSummary) -> Result<()> {
    let columns = table.columns.iter().map(|column| [&column.name, &column.sql_type].map(Cell::text).into());
    output::print(Table::new(["column", "type"], columns.collect()).lines())
}

/// Builds a table's definition. A relative path is resolved here, because nodes have other working directories.
pub fn definition(path: &str, schema: Option<String>, skip_bad_records: bool) -> Result<TableDefinition> {
    Ok(TableDefinition { path: absolute(path)?, schema, skip_bad_records })
}

fn size(table: &TableSummary) -> String {
    let rows = table.rows.map(|rows| format!("{}, ", counted(rows, "row"))).unwrap_or_default();
    format!("{rows}{} of {} in {}", ByteSize(table.bytes), table.format, counted(table.files, "file"))
}

fn row(table: &TableSummary) -> Vec<Cell> {
    let count = |count: u64| Cell::Number(grouped(&count.to_string()));
    vec![
        Cell::text(&table.name),
        Cell::text(&table.format),
        count(table.columns.len() as u64),
        table.rows.map_or(Cell::Number("?".into()), count),
        count(table.files),
        Cell::Number(ByteSize(table.bytes).to_string()),
        Cell::text(&table.path),
    ]
}
