//! Concatenates indexes, so that a table which grows file by file, as a stream's does, is never indexed again.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use firstlight_model::api::TableDefinition;
use firstlight_model::{Failure, Numbering};

use super::build;
use super::files::{FileEntry, Folder};
use super::index::{Block, Index, Layout};
use super::inspection::BlockSizes;
use super::{ColumnStatistics, Format, Table, seal};

/// Series grow at about one rate. They start this far apart, so that their latest blocks have different numbers.
const SERIES_SPACING: i64 = 1021;

impl Table {
    /// Indexes one Parquet file that Firstlight itself wrote to the shared store.
    pub fn index_file(path: String) -> Result<Table, Failure> {
        let definition = TableDefinition { path, ..TableDefinition::default() };
        let thread = rayon::ThreadPoolBuilder::new().num_threads(1).build();
        let thread = thread.map_err(|error| Failure::Transient(format!("cannot start a thread to index: {error}")))?;
        let index = || {
            let listed = Folder::list_managed(&definition.path)?;
            // The footer's statistics decide which blocks a query skips.
            listed.1.iter().try_for_each(|file| seal::verify_footer(&listed.0.open(file)?))?;
            build::index(None, &definition, listed, Some(Format::Parquet), BlockSizes::USUAL)
        };
        Table::from_bytes(&thread.install(index)?.encode()?)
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

    /// Numbers the blocks of a table that was just joined. Each file belongs to a `series`, which grows only at its end,
    /// and in which its blocks are counted.
    pub(crate) fn numbered_in_series(mut self, series: impl Fn(&str) -> i64) -> Table {
        let layout = &mut Arc::get_mut(&mut self.index).expect("the index was joined just now").layout;
        let mut next_numbers = HashMap::new();
        layout.refresh_info.numbering = Numbering::of(layout.blocks.chunk_by(|a, b| a.file == b.file).map(|of_file| {
            let series = series(&layout.files[of_file[0].file as usize].path);
            let next = next_numbers.entry(series).or_insert(series * SERIES_SPACING);
            (of_file.len() as u32, Some(std::mem::replace(next, *next + of_file.len() as i64)))
        }));
        self
    }

    /// This table of Parquet files, less its last column if that is null in every row.
    pub fn without_last_column_if_null(self) -> Result<Table, Failure> {
        let last = self.schema().fields().len() - 1;
        if self.statistics(last).null_counts != self.row_counts {
            return Ok(self);
        }
        let mut index = Index::decode(&self.encoded)?;
        index.statistics.truncate(last);
        index.schema = Arc::new(Schema::new(&index.schema.fields()[..last]));
        Table::from_bytes(&index.encode()?)
    }

    /// Builds one table from the blocks of all `parts`, in order. They must be Parquet, in one store, with one schema.
    ///
    /// `snapshot` is an encoded description from which the parts can be loaded again. If it is given, it serves as the
    /// table's serialised form, which saves encoding the whole index.
    pub fn join(parts: &[Arc<Table>], snapshot: Option<Bytes>) -> Result<Table, Failure> {
        Table::join_as(parts[0].schema(), parts, snapshot)
    }

    /// Like [`Table::join`], but a part may have more columns than `schema`, or lack its last ones, which read as null.
    pub fn join_as(schema: &SchemaRef, parts: &[Arc<Table>], snapshot: Option<Bytes>) -> Result<Table, Failure> {
        let first = &parts[0].index;
        let (mut files, mut blocks) = (Vec::new(), Vec::new());
        let holds_all = |root: &&Path| parts.iter().all(|part| part.index.layout.folder.path.starts_with(root));
        let root = first.layout.folder.path.ancestors().find(holds_all).unwrap_or(Path::new(""));
        for Layout { folder, files: its_files, blocks: its_blocks, .. } in parts.iter().map(|part| &part.index.layout) {
            // Renumber each part's files to follow those of the parts before it.
            blocks.extend(its_blocks.iter().map(|block| Block { file: files.len() as u32 + block.file, ..*block }));
            let below_root = folder.path.strip_prefix(root).unwrap_or(&folder.path);
            let moved = |file: &FileEntry| FileEntry {
                path: below_root.join(&file.path).display().to_string(),
                ..file.clone()
            };
            files.extend(its_files.iter().map(moved));
        }
        let statistics = schema.fields().iter().enumerate().map(|(column, field)| {
            let unknown = |part: &Table| ColumnStatistics::unknown(field.data_type(), part.block_count() as usize);
            let of_part =
                |part: &Arc<Table>| part.index.statistics.get(column).cloned().unwrap_or_else(|| unknown(part));
            let of_parts = Vec::from_iter(parts.iter().map(of_part));
            ColumnStatistics::concat(field.data_type(), &of_parts)
                .map_err(|error| Failure::Permanent(format!("cannot index the column {}: {error}", field.name())))
        });
        let statistics = statistics.collect::<Result<_, _>>()?;
        let file = &first.layout.definition.path;
        let path = file.strip_suffix(&files[0].path).unwrap_or(file).to_owned();
        let layout = Layout {
            definition: TableDefinition { path, ..TableDefinition::default() },
            format: Format::Parquet,
            folder: Folder { path: root.to_owned(), ..first.layout.folder.clone() },
            files,
            dialects: Default::default(),
            blocks,
            refresh_info: Default::default(),
            is_outdated: false,
            predates_csv_options: false,
        };
        let index = Index { layout, schema: schema.clone(), statistics };
        let encoded = snapshot.map_or_else(|| index.encode().map(Bytes::from), Ok)?;
        Ok(Table::new(index, encoded))
    }
}
