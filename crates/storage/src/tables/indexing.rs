//! The ways to make a [`Table`] from files. The work itself is in `build.rs`.

use arrow::datatypes::Schema;
use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;

use super::files::Folder;
use super::inspection::BlockSizes;
use super::{Format, Table, build};

/// Threads that index a table in an object store mostly wait for the network, so there are many.
const STORE_THREADS: usize = 128;

/// Indexing gets a pool of its own, which ends with it, because idle threads would hold on to the memory that they had used.
pub(super) fn indexing_threads(definition: &TableDefinition) -> Result<rayon::ThreadPool, Failure> {
    thread_pool(if definition.path.contains("://") { STORE_THREADS } else { 0 })
}

/// A `count` of zero means one thread for each core.
pub(super) fn thread_pool(count: usize) -> Result<rayon::ThreadPool, Failure> {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(count).build();
    threads.map_err(|error| Failure::Transient(format!("cannot start threads to index: {error}")))
}

impl Table {
    /// Lists and inspects the table's files, in parallel.
    pub fn index(definition: &TableDefinition) -> Result<Table, Failure> {
        Table::index_with(definition, None, BlockSizes::USUAL)
    }

    /// Indexes the files at or below `path` as plain text. The table has one `Binary` column, `line`.
    pub fn index_lines(path: &str) -> Result<Table, Failure> {
        let definition = TableDefinition { path: path.to_owned(), ..TableDefinition::default() };
        Table::index_with(&definition, Some(Format::Lines), BlockSizes::USUAL)
    }

    /// A table that has these columns and no files, to plan with.
    pub fn without_rows(schema: Schema) -> Result<Table, Failure> {
        Ok(Table::of(build::without_rows(schema)))
    }

    pub(super) fn index_with(
        definition: &TableDefinition,
        format: Option<Format>,
        sizes: BlockSizes,
    ) -> Result<Table, Failure> {
        let threads = indexing_threads(definition)?;
        let index = || build::index(None, definition, Folder::list(&definition.path)?, format, sizes);
        threads.install(index).map(Table::of)
    }
}
