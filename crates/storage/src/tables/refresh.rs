//! Incremental refresh: reuses a table's previous index for the files that have not changed.
//!
//! Invariant: a file's entries are reused only if its path, size and fingerprint are the same, so a refresh finds the
//! same blocks and statistics as indexing from scratch. Only the numbering of blocks depends on the previous index, and
//! which files were read for NaNs, since fewer files share that budget.

use std::collections::HashMap;
use std::ops::Range;
use std::ptr;
use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema};
use firstlight_model::{Failure, Numbering};

use super::column_names::find_field;
use super::files::FileEntry;
use super::index::{Block, Index};
use super::names::natural_order;
use super::{ColumnStatistics, Format, partitions};

/// The previous index, with a lookup by file.
pub struct PreviousIndex<'a> {
    pub index: &'a Index,
    places: HashMap<&'a FileEntry, u32>,
}

/// A file's entries in the previous index.
pub struct UnchangedFile<'a> {
    /// The file's position among the previous files.
    pub file: u32,
    /// The position of its first block among the previous blocks.
    pub first_block: usize,
    blocks: &'a [Block],
}

impl<'a> PreviousIndex<'a> {
    /// A lost file that has come back counts as new, since its statistics may have been cast meanwhile.
    pub fn new(index: &'a Index) -> PreviousIndex<'a> {
        let mut previous = PreviousIndex::with_lost(index);
        previous.places.retain(|_, file| !index.layout.refresh_info.is_lost(*file));
        previous
    }

    fn with_lost(index: &'a Index) -> PreviousIndex<'a> {
        PreviousIndex { index, places: index.layout.files.iter().zip(0..).collect() }
    }

    /// Looks a file up. `None` if it is new or has changed.
    pub fn find(&self, entry: &FileEntry) -> Option<UnchangedFile<'a>> {
        let (file, blocks) = (*self.places.get(entry)?, &self.index.layout.blocks);
        let [first_block, end] = [file, file + 1].map(|file| blocks.partition_point(|block| block.file < file));
        Some(UnchangedFile { file, first_block, blocks: &blocks[first_block..end] })
    }

    /// Numbers the `blocks` of a new version, so that those of unchanged files keep their numbers.
    pub fn numbering(&self, files: &[FileEntry], blocks: &[Block]) -> Numbering {
        let previous = &self.index.layout.refresh_info.numbering;
        Numbering::of(blocks.chunk_by(|a, b| a.file == b.file).map(|of_file| {
            let unchanged = self.find(&files[of_file[0].file as usize]);
            (of_file.len() as u32, unchanged.map(|file| previous.number_of(file.first_block as u32)))
        }))
    }
}

impl UnchangedFile<'_> {
    pub fn blocks(&self) -> Vec<Range<u64>> {
        self.blocks.iter().map(|block| block.start..block.end()).collect()
    }
}

/// Puts the `lost` files of the `previous` index back into `index`, with the blocks and statistics that they had, so
/// that the queries which need them fail and the others do not. A column that only they have stays too.
pub fn with_lost_files(mut index: Index, previous: &Index, lost: &[FileEntry]) -> Result<Index, Failure> {
    if index.layout.format != previous.layout.format {
        return Err(Failure::file_gone(previous.layout.folder.path_of(&lost[0]).display()));
    }
    let (readable, former) = (PreviousIndex::new(&index), PreviousIndex::with_lost(previous));
    let of_index = index.layout.files.iter().filter_map(|entry| Some((entry, &index, readable.find(entry)?)));
    let of_previous = lost.iter().filter_map(|entry| Some((entry, previous, former.find(entry)?)));
    let mut sources = Vec::from_iter(of_index.chain(of_previous));
    sources.sort_by(|a, b| natural_order(&a.0.path, &b.0.path));

    let is_missing = |field: &&FieldRef| find_field(index.schema.fields(), field.name()).is_none();
    let fields = index.schema.fields().iter().chain(previous.schema.fields().iter().filter(is_missing));
    let fields = Vec::from_iter(fields.cloned());
    let runs = Vec::from_iter(sources.chunk_by(|a, b| ptr::eq(a.1, b.1) && a.2.file + 1 == b.2.file));
    let statistics = fields.iter().map(|field| {
        let parts = runs.iter().map(|run| {
            let ((_, from, first), blocks) = (&run[0], run.iter().map(|(.., file)| file.blocks.len()).sum());
            // A lost file's footer cannot be judged again, and a wrong bound would let a query pass over the file.
            let is_trusted = !from.layout.has_unchecked_statistics()
                || run.iter().all(|(entry, ..)| partitions::sets(&entry.path, field.name()));
            match find_field(from.schema.fields(), field.name()).filter(|_| is_trusted) {
                Some((column, _)) => from.statistics[column].slice(first.first_block, blocks).cast(field.data_type()),
                None => Ok(ColumnStatistics::unknown(field.data_type(), blocks)),
            }
        });
        ColumnStatistics::concat(field.data_type(), &parts.collect::<Result<Vec<_>, _>>()?)
    });
    let statistics = statistics.collect::<Result<_, _>>();
    let statistics = statistics.map_err(|error| Failure::Permanent(format!("cannot index a column: {error}")))?;

    let (mut files, mut blocks, mut dialects) = (Vec::new(), Vec::new(), Vec::new());
    let (mut schema_ids, mut lost_files) = (Vec::new(), Vec::new());
    for (&(entry, from, ref source), file) in sources.iter().zip(0..) {
        files.push(entry.clone());
        blocks.extend(source.blocks.iter().map(|block| Block { file, ..*block }));
        lost_files.extend(ptr::eq(from, previous).then_some(file));
        match from.layout.format {
            Format::Parquet => schema_ids.push(from.layout.refresh_info.schema_ids[source.file as usize]),
            _ => dialects.push(from.layout.dialects.of(source.file).clone()),
        }
    }
    index.layout.refresh_info.numbering = former.numbering(&files, &blocks);
    index.layout.files = files;
    index.layout.blocks = blocks;
    index.layout.dialects = dialects.into_iter().collect();
    index.layout.refresh_info.schema_ids = schema_ids;
    index.layout.refresh_info.lost_files = lost_files;
    index.schema = Arc::new(Schema::new(fields));
    index.statistics = statistics;
    Ok(index)
}
