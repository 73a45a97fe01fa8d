//! The interface between indexing and the file formats: what a format is given to inspect, and what it reports.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use firstlight_model::Failure;
use firstlight_model::api::{CsvOptions, TextOptions};
use rayon::prelude::*;

use super::column_names::same_name;
use super::dialect::Dialects;
use super::files::{FileEntry, Folder};
use super::index::{FileBlocks, PagedStatistics, Part};
use super::refresh::{PreviousIndex, UnchangedFile};
use super::statistics::ColumnStatistics;

/// The target size of a block, where the format leaves a choice.
#[derive(Clone, Copy)]
pub struct BlockSizes {
    pub parquet_rows: u64,
    pub text_bytes: u64,
}

impl BlockSizes {
    /// The sizes used outside tests. `journal/03-reading-blocks.md` has the measurements behind them.
    pub const USUAL: BlockSizes = BlockSizes { parquet_rows: 128 << 10, text_bytes: 4 << 20 };
}

/// The files that a format is asked to inspect, and what is already known about them.
pub struct TableFiles<'a> {
    pub folder: &'a Folder,
    pub files: &'a [FileEntry],
    /// Whether the user named one file, and not a folder.
    pub is_one_file: bool,
    /// The columns that the user gave, if any.
    pub declared: Option<&'a Schema>,
    pub csv: &'a CsvOptions,
    pub text: &'a TextOptions,
    /// The columns that Hive-style partition folders define.
    pub partitions: &'a [Field],
    pub sizes: BlockSizes,
    /// How the table was read until now, even if by earlier rules.
    pub former: Option<&'a super::index::Layout>,
    /// The table's previous index, if this is a refresh.
    pub previous: Option<&'a PreviousIndex<'a>>,
    /// The previous index instead, if only its statistics are outdated. Its files keep their blocks, by which lists of ids and
    /// caches name rows, and its columns keep their types.
    pub rechecked: Option<&'a PreviousIndex<'a>>,
}

impl TableFiles<'_> {
    /// Whether this is an upload of format 5. Nobody can give it an option any more, so it keeps the records that it was
    /// accepted with, and a doubt about them is only a warning.
    pub fn keeps_its_records(&self) -> bool {
        self.folder.file_list.as_ref().is_some_and(|list| list.is_sealed_late)
    }

    /// The file's blocks in the previous index, if the file has not changed since.
    pub fn unchanged(&self, entry: &FileEntry) -> Option<UnchangedFile<'_>> {
        self.previous?.find(entry)
    }
}

/// What a format finds in all of a table's files.
pub struct InspectedTable {
    /// The declared columns, or else those that the files hold.
    pub fields: Vec<Field>,
    pub files: Vec<InspectedFile>,
    /// Empty unless the files are text.
    pub dialects: Dialects,
    /// See [`RefreshInfo::schema_ids`](super::index::RefreshInfo::schema_ids).
    pub schema_ids: Vec<u32>,
    /// See [`RefreshInfo::mixed_zones`](super::index::RefreshInfo::mixed_zones).
    pub mixed_zones: Vec<super::parquet::MixedZones>,
    /// See [`RefreshInfo::unordered_text`](super::index::RefreshInfo::unordered_text).
    pub unordered_text: Vec<super::text::UnorderedText>,
}

/// What a format finds in one file.
#[derive(Default)]
pub struct InspectedFile {
    pub blocks: FileBlocks,
    /// Statistics of the columns that the file itself stores, by name and in their stored types. Files may share one
    /// map, because separate arrays for every file would take gigabytes in a large table.
    pub columns: Arc<BTreeMap<String, PagedStatistics>>,
    /// The position of this file's first block in the arrays of `columns`.
    pub first_block: usize,
    /// The part of an earlier index that all this was taken from, if any.
    pub part: Option<Arc<Part>>,
}

impl InspectedFile {
    pub fn new(blocks: Vec<Range<u64>>, columns: HashMap<String, ColumnStatistics>) -> InspectedFile {
        let columns = columns.into_iter().map(|(name, statistics)| (name, PagedStatistics::plain(statistics)));
        InspectedFile {
            blocks: blocks.into_iter().collect(),
            columns: Arc::new(columns.collect()),
            first_block: 0,
            part: None,
        }
    }

    /// The statistics of a stored column, however the file spells its name.
    pub fn statistics_of(&self, name: &str) -> Option<&PagedStatistics> {
        let in_any_case = || self.columns.iter().find(|(stored, _)| same_name(stored, name));
        self.columns.get(name).or_else(|| in_any_case().map(|(_, statistics)| statistics))
    }

    /// The positions of its blocks in `columns`.
    pub fn places(&self) -> Range<usize> {
        self.first_block..self.first_block + self.blocks.len()
    }

    /// Whether the statistics of `next` directly follow this file's in the same shared arrays.
    pub fn is_followed_by(&self, next: &InspectedFile) -> bool {
        Arc::ptr_eq(&self.columns, &next.columns) && self.first_block + self.blocks.len() == next.first_block
    }
}

/// Maps `items` in parallel. If several fail, the first in order is reported, whichever failed soonest.
pub fn in_parallel<Item: Sync, Output: Send>(
    items: &[Item],
    work: impl Fn(&Item) -> Result<Output, Failure> + Send + Sync,
) -> Result<Vec<Output>, Failure> {
    items.par_iter().map(work).collect::<Vec<_>>().into_iter().collect()
}
