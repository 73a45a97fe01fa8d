//! A table's index: all that is known about it without reading its files.
//!
//! What grows with the table is in immutable [parts](Part), which versions share, in the store and in memory.
//!
//! | Module | Role |
//! | --- | --- |
//! | `indexed_files` | a version's list of parts, with running totals |
//! | `part` | some neighbouring files, with their blocks and statistics |
//! | `block_runs`, `pages` | the compact forms of those blocks, and of those statistics |
//! | `cutting` | divides files into parts |
//! | `reading_rules` | which indexes of earlier releases may give wrong values |
//! | `encoding`, `flat` | the stored form, and those of earlier releases |

mod block_runs;
mod cutting;
mod encoding;
mod flat;
mod indexed_files;
mod pages;
mod part;
mod reading_rules;

use arrow::datatypes::SchemaRef;
use firstlight_model::api::TableDefinition;
use firstlight_model::{BlockId, Numbering, stored};
use serde::{Deserialize, Serialize};

pub use self::block_runs::{BlockRuns, FileBlocks};
pub use self::encoding::IndexRoot;
pub use self::indexed_files::IndexedFiles;
pub use self::pages::{PAGE_BLOCKS, PagedStatistics};
pub use self::part::{Part, PartId};
pub use self::reading_rules::READING_RULES;
use super::Format;
use super::dialect::Dialects;
use super::files::{FileEntry, Folder};
use super::parquet::{MixedZones, STATISTICS_RULES};
use super::source::Compaction;
use super::text::{StartDigests, UnorderedText, needs_start_digests};

/// Everything that is known about a table without reading its files.
pub struct Index {
    pub layout: Layout,
    pub schema: SchemaRef,
}

/// Where a table's records are, and how they are written.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub definition: TableDefinition,
    pub format: Format,
    pub folder: Folder,
    #[serde(skip)]
    pub files: IndexedFiles,
    /// Empty unless the files are text.
    pub dialects: Dialects,
    pub refresh_info: RefreshInfo,
    /// Whether an earlier release judged the files in a way that must not be relied on, so they are inspected again.
    #[serde(skip)]
    pub is_outdated: bool,
    /// Whether the index is of version 4, whose samples have a digest without CSV's options.
    #[serde(skip)]
    pub predates_csv_options: bool,
}

impl Layout {
    /// The layout of files that have no dialects.
    pub fn new(definition: TableDefinition, format: Format, folder: Folder, files: IndexedFiles) -> Layout {
        let (dialects, refresh_info) = Default::default();
        Layout {
            definition,
            format,
            folder,
            files,
            dialects,
            refresh_info,
            is_outdated: false,
            predates_csv_options: false,
        }
    }

    pub fn block(&self, block: BlockId) -> Block {
        self.files.block(block)
    }

    pub fn file_of(&self, block: BlockId) -> &FileEntry {
        &self.files[self.block(block).file as usize]
    }

    /// Whether it is of text whose doubtful lines and columns were not looked for.
    pub fn has_unchecked_text(&self) -> bool {
        matches!(self.format, Format::Csv | Format::JsonLines) && self.refresh_info.reading_rules == 0
    }

    /// Whether it could not tell a restored file, which keeps its notation, from a rewritten one.
    pub fn lacks_start_digests(&self) -> bool {
        self.refresh_info.start_digests.is_none()
            && self.definition.schema.is_none()
            && needs_start_digests(&self.folder, &self.dialects)
    }

    /// Whether the index may hold statistics of users' Parquet files that today's rules would drop.
    pub fn has_unchecked_statistics(&self) -> bool {
        let has_users_files = !self.folder.is_managed() && self.files.len() > 0;
        self.format == Format::Parquet && has_users_files && self.refresh_info.statistics_rules < STATISTICS_RULES
    }
}

impl Index {
    /// Whether it differs from a new index of its files only in believing the bounds of unknown writers.
    pub fn has_only_outdated_statistics(&self) -> bool {
        self.layout.has_unchecked_statistics()
            && self.layout.refresh_info.statistics_rules > 0
            && self.reading_rules().is_none_or(|edition| edition >= READING_RULES)
    }
}

/// What an index holds only for the next refresh and the placement of blocks.
#[derive(Default, Serialize, Deserialize)]
pub struct RefreshInfo {
    /// For Parquet, an id for each file's schema. Files with the same id have the same columns.
    pub schema_ids: Vec<u32>,
    /// See [`Table::numbering`](super::Table::numbering).
    #[serde(deserialize_with = "stored::changed::<5, i64, _, _>")]
    pub numbering: Numbering,
    /// The sorted positions of the files that were already gone when this version was made.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub lost_files: Vec<u32>,
    /// The compactions that were under way. The version has one side of each.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub compactions: Vec<Compaction>,
    /// The [`STATISTICS_RULES`] under which the index was built.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub statistics_rules: u32,
    /// The [`READING_RULES`] under which the index was built.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub reading_rules: u32,
    /// The columns that were found to have both instants and local times.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub mixed_zones: Vec<MixedZones>,
    /// The text that may be amounts or times.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub unordered_text: Vec<UnorderedText>,
    /// What tells a restored text file from a rewritten one. `None` before format 7.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub start_digests: Option<StartDigests>,
}

impl RefreshInfo {
    pub fn is_lost(&self, file: u32) -> bool {
        self.lost_files.binary_search(&file).is_ok()
    }
}

/// A range of one file: rows within one Parquet row group, or bytes of text that hold whole records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The file's position in [`Layout::files`].
    pub file: u32,
    pub start: u64,
    /// The length of the range, in rows or bytes. Rows that a transaction log has deleted do not count.
    pub weight: u64,
}

impl Block {
    pub fn end(&self) -> u64 {
        self.start + self.weight
    }
}
