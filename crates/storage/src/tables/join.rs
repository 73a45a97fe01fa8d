//! Concatenates indexes, so that a table which grows file by file, as a stream's does, is never indexed again.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use firstlight_model::api::TableDefinition;
use firstlight_model::{Failure, Numbering, TableVersion};
use xxhash_rust::xxh3::xxh3_128;

use super::build;
use super::files::Folder;
use super::index::{Index, IndexedFiles, Layout};
use super::indexing::thread_pool;
use super::inspection::BlockSizes;
use super::{Format, Table, seal};

/// Series grow at about one rate. They start this far apart, so that their latest blocks have different numbers.
const SERIES_SPACING: i64 = 1021;

impl Table {
    /// Indexes one Parquet file that Firstlight itself wrote to the shared store.
    pub fn index_file(path: String) -> Result<Table, Failure> {
        thread_pool(1)?.install(|| Table::index_file_here(path))
    }

    /// The same, in the caller's pool of threads.
    pub(super) fn index_file_here(path: String) -> Result<Table, Failure> {
        let definition = TableDefinition { path, ..TableDefinition::default() };
        let listed = Folder::list_managed(&definition.path)?;
        // The footer's statistics decide which blocks a query skips.
        listed.1.iter().try_for_each(|file| seal::verify_footer(&listed.0.open(file)?))?;
        build::index(None, &definition, listed, Some(Format::Parquet), BlockSizes::USUAL).map(Table::of)
    }

    /// Decodes the index of files that Firstlight wrote into one folder, which is now at `folder`. The shared store may
    /// have been moved since the index was made.
    pub(crate) fn from_bytes_in(bytes: &[u8], folder: String) -> Result<Table, Failure> {
        let mut table = Table::from_bytes(bytes)?;
        let layout = &mut Arc::get_mut(&mut table.index).expect("the index was decoded just now").layout;
        layout.folder.path = PathBuf::from(&folder);
        layout.definition.path = format!("{folder}/");
        Ok(table)
    }

    /// For a table that was just decoded: if Firstlight wrote its files below the cluster's folder, looks for them where that
    /// folder is now. Its name holds the cluster's id, so it is the same wherever the store is moved.
    pub fn following_move_to(mut self, cluster_folder: &Path) -> Table {
        if let Some(Index { layout: Layout { folder, .. }, .. }) = Arc::get_mut(&mut self.index)
            && folder.is_managed
            && let Some(old) = folder.path.ancestors().find(|it| it.file_name() == cluster_folder.file_name())
            && let Ok(below) = folder.path.strip_prefix(old)
        {
            folder.path = cluster_folder.join(below);
        }
        self
    }

    /// Numbers the blocks of a table that was just joined. Each file belongs to a `series`, which grows only at its end,
    /// and in which its blocks are counted.
    pub(crate) fn numbered_in_series(mut self, series: impl Fn(&str) -> i64) -> Table {
        let layout = &mut Arc::get_mut(&mut self.index).expect("the index was joined just now").layout;
        let mut next_numbers = HashMap::new();
        layout.refresh_info.numbering = Numbering::of(layout.files.iter().zip(0..).map(|(entry, file)| {
            let (series, count) = (series(&entry.path), layout.files.blocks_of(file).1.len() as u32);
            let next = next_numbers.entry(series).or_insert(series * SERIES_SPACING);
            (count, Some(std::mem::replace(next, *next + i64::from(count))))
        }));
        self
    }

    /// This table of Parquet files, less its last column if that is null in every row.
    pub fn without_last_column_if_null(self) -> Result<Table, Failure> {
        let last = self.schema().fields().len() - 1;
        if !self.is_all_null(last) {
            return Ok(self);
        }
        Table::join_as(&Arc::new(Schema::new(&self.schema().fields()[..last])), &[Arc::new(self)], None)
    }

    /// Builds one table from the blocks of all `parts`, in order. They must be Parquet, in one store, with one schema.
    ///
    /// `snapshot` is an encoded description from which the parts can be loaded again. If it is given, it serves as the
    /// table's serialised form, and the table shares the index parts of `parts`. Otherwise small ones are merged.
    pub fn join(parts: &[Arc<Table>], snapshot: Option<Bytes>) -> Result<Table, Failure> {
        Table::join_as(parts[0].schema(), parts, snapshot)
    }

    /// Like [`Table::join`], but a part may have more columns than `schema`, or lack its last ones, which read as null.
    pub fn join_as(schema: &SchemaRef, parts: &[Arc<Table>], snapshot: Option<Bytes>) -> Result<Table, Failure> {
        let layouts = || parts.iter().map(|part| &part.index.layout);
        let first = &parts[0].index.layout;
        let holds_all = |root: &&Path| layouts().all(|layout| layout.folder.path.starts_with(root));
        let root = first.folder.path.ancestors().find(holds_all).unwrap_or(Path::new(""));
        let moved = layouts().flat_map(|Layout { folder, files, .. }| {
            let below_root = folder.path.strip_prefix(root).unwrap_or(&folder.path);
            files.parts().iter().map(move |part| part.in_folder(below_root))
        });
        let mut files = IndexedFiles::new(moved.collect());
        if snapshot.is_none() {
            let inspected = Vec::from_iter((0..files.len() as u32).map(|file| files.inspected(file)));
            files = IndexedFiles::cut(
                Format::Parquet,
                schema.fields(),
                &Vec::from_iter(files.iter().cloned()),
                &inspected,
            )?;
        }
        let path = &first.definition.path;
        let path = path.strip_suffix(&files[0].path).unwrap_or(path).to_owned();
        let folder = Folder { path: root.to_owned(), ..first.folder.clone() };
        let layout =
            Layout::new(TableDefinition { path, ..TableDefinition::default() }, Format::Parquet, folder, files);
        let index = Index { layout, schema: schema.clone() };
        Ok(match snapshot {
            Some(bytes) => Table { recipe: Some(bytes.clone()), ..Table::new(index, TableVersion(xxh3_128(&bytes))) },
            None => Table::of(index),
        })
    }
}
