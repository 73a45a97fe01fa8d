//! Concatenates indexes, so that a table which grows file by file, as a stream's does, is never indexed again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;

use super::build;
use super::files::{FileEntry, Folder};
use super::index::{Block, Index, Layout};
use super::inspection::BlockSizes;
use super::{ColumnStatistics, Format, Table, seal};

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
        let statistics = first.schema.fields().iter().enumerate().map(|(column, field)| {
            let of_parts = Vec::from_iter(parts.iter().map(|part| part.statistics(column).clone()));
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
        let index = Index { layout, schema: first.schema.clone(), statistics };
        let encoded = snapshot.map_or_else(|| index.encode().map(Bytes::from), Ok)?;
        Ok(Table::new(index, encoded))
    }
}
