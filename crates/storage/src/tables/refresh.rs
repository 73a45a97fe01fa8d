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
use super::index::{Index, IndexedFiles};
use super::inspection::InspectedFile;
use super::names::natural_order;
use super::{ColumnStatistics, Format};

/// The previous index, with a lookup by file.
pub struct PreviousIndex<'a> {
    pub index: &'a Index,
    places: HashMap<&'a FileEntry, u32>,
}

/// A file's entries in the previous index.
pub struct UnchangedFile<'a> {
    /// The file's position among the previous files.
    pub file: u32,
    files: &'a IndexedFiles,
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
        Some(UnchangedFile { file: *self.places.get(entry)?, files: &self.index.layout.files })
    }

    /// Numbers the blocks of a new version's `files`, so that those of unchanged files keep their numbers.
    pub fn numbering(&self, files: &[FileEntry], inspected: &[InspectedFile]) -> Numbering {
        let layout = &self.index.layout;
        let first_number =
            |it: UnchangedFile| layout.refresh_info.numbering.number_of(layout.files.blocks_of(it.file).0);
        let counts = inspected.iter().map(|file| file.blocks.len() as u32);
        Numbering::of(counts.zip(files.iter().map(|file| self.find(file).map(first_number))))
    }
}

impl UnchangedFile<'_> {
    pub fn blocks(&self) -> Vec<Range<u64>> {
        self.files.blocks_of(self.file).1.iter().collect()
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
    let schema = Arc::new(Schema::new(Vec::from_iter(fields.cloned())));

    let (mut files, mut inspected, mut dialects) = (Vec::new(), Vec::new(), Vec::new());
    let (mut schema_ids, mut lost_files) = (Vec::new(), Vec::new());
    for (&(entry, from, ref source), file) in sources.iter().zip(0..) {
        files.push(entry.clone());
        // A lost file's footer cannot be judged again, and a wrong bound would let a query pass over the file.
        inspected.push(match from.layout.has_unchecked_statistics() {
            true => without_statistics(source.blocks(), &schema),
            false => from.layout.files.inspected(source.file),
        });
        lost_files.extend(ptr::eq(from, previous).then_some(file));
        match from.layout.format {
            Format::Parquet => schema_ids.push(from.layout.refresh_info.schema_ids[source.file as usize]),
            _ => dialects.push(from.layout.dialects.of(source.file).clone()),
        }
    }
    index.layout.refresh_info.numbering = former.numbering(&files, &inspected);
    index.layout.files = IndexedFiles::cut(index.layout.format, schema.fields(), &files, &inspected)?;
    index.layout.dialects = dialects.into_iter().collect();
    index.layout.refresh_info.schema_ids = schema_ids;
    index.layout.refresh_info.lost_files = lost_files;
    index.layout.refresh_info.start_digests.get_or_insert_default().inherit(&previous.layout, lost);
    index.schema = schema;
    Ok(index)
}

fn without_statistics(blocks: Vec<Range<u64>>, schema: &Schema) -> InspectedFile {
    let unknown = |field: &FieldRef| (field.name().clone(), ColumnStatistics::unknown(field.data_type(), blocks.len()));
    let columns = schema.fields().iter().map(unknown).collect();
    InspectedFile::new(blocks, columns)
}
