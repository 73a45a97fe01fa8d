//! Snapshot sources: whatever says which files a table has now. A plain folder is one, and a transaction log is another.
//!
//! Invariant: a snapshot accounts for every file of its source. Each is in the table, or is named by a warning, or else
//! the snapshot fails.

mod compaction;
mod folder;
mod links;
mod log;
mod reinterpretation;
mod unfinished;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use firstlight_model::api::{Overlaps, TableDefinition};
use firstlight_model::{BlockId, Failure};
use serde::{Deserialize, Serialize};

pub(super) use self::compaction::Compaction;
use self::folder::FolderSource;
use self::log::LogSource;
use super::Table;
use super::files::{FileEntry, Folder};
use super::logged::LogFormat;

/// So many files take one request to list in S3, and a few milliseconds on a disk.
const CHEAP_FILES_MAX: usize = 1000;

/// Why a file is left out, in a warning. The catalog stores warnings, so it knows of such files even without the index.
const HELD_BACK: &str = "one side of a compaction: the table has the same rows in other files";

/// Where a table's versions come from.
#[async_trait]
pub trait SnapshotSource: Send + Sync {
    /// Names the source's present state, without reading any data file. The last known [`Snapshot::commit`] saves a search.
    async fn poll(&self, known_commit: Option<String>) -> Result<SourceState, Failure>;

    /// Indexes the source as it is now, with what can be reused of the `previous` version. Blocks the calling thread.
    fn snapshot(&self, previous: Option<&Table>, occasion: Occasion, overlaps: Overlaps) -> Result<Snapshot, Failure>;

    /// Whether the source is in an object store, which may stop answering.
    fn is_remote(&self) -> bool;

    /// Whether that store is known not to answer.
    fn is_away(&self) -> bool;
}

/// The source that a definition names. Blocks the calling thread, to look for a log.
pub fn source_of(definition: &TableDefinition) -> Result<Arc<dyn SnapshotSource>, Failure> {
    source_in(log::detect(&definition.path)?, definition.clone())
}

fn source_in(format: Option<LogFormat>, definition: TableDefinition) -> Result<Arc<dyn SnapshotSource>, Failure> {
    Ok(match format {
        Some(format) => Arc::new(LogSource { format, definition }),
        None => Arc::new(FolderSource::new(definition)?),
    })
}

/// Differs between any two states of a source that would give different snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState(u128);

/// Why a snapshot is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// An administrator is adding the table, and so accepts that files are gone, or that columns have other types.
    Add,
    /// The same, with no previous version, and with every file counted, even both sides of a compaction.
    Reset,
    /// The cluster is checking the table, and nobody is looking.
    Check {
        /// See [`FollowOptions`](firstlight_model::api::FollowOptions).
        follow_removals: bool,
    },
}

impl Occasion {
    fn accepts_removals(self) -> bool {
        self != Occasion::Check { follow_removals: false }
    }
}

/// A source at one moment.
pub struct Snapshot {
    /// The table. It has the previous version if nothing has changed.
    pub table: Table,
    /// What the source itself calls this moment, if it has a log: a Delta version, or the id of an Iceberg snapshot.
    pub commit: Option<String>,
    /// The snapshot holds for as long as a poll gives this. `None` if time alone may change it.
    pub state: Option<SourceState>,
    /// Whether a poll is so quick that every query can wait for one.
    pub is_cheap_to_poll: bool,
    /// Names the source's files that the table leaves for later.
    pub warnings: Vec<String>,
    /// Names the files of a folder that have the same rows. The table has only one side of them.
    pub overlap: Option<String>,
}

impl Snapshot {
    /// For a snapshot that was made without the table's index, which was lost: fails unless it has found again the
    /// compactions that the `former` snapshot warned of.
    pub fn check_compactions_are_kept(&self, former: &[String]) -> Result<(), Failure> {
        // An earlier release's warning goes on with advice.
        let is_kept = |former: &String| self.warnings.iter().any(|it| former.starts_with(it));
        let Some(warning) = former.iter().find(|it| it.contains(HELD_BACK) && !is_kept(it)) else {
            return Ok(());
        };
        Err(Failure::Permanent(format!(
            "the table's index is lost, and only that knew why {}: once the folder holds just one side of that compaction, \
             add the table with --reset and its options",
            warning.split_once(" for now").map_or(warning.as_str(), |(files, _)| files)
        )))
    }
}

impl Table {
    /// The source that this is a snapshot of.
    pub fn source(&self) -> Result<Arc<dyn SnapshotSource>, Failure> {
        source_in(self.index.layout.folder.log_schema.as_ref().map(|log| log.format), self.definition().clone())
    }

    /// Whether a log has deleted some of the rows of any file. This passes over all the files.
    pub fn has_deleted_rows(&self) -> bool {
        self.index.layout.files.iter().any(|file| file.has_deleted_rows())
    }

    /// Whether an earlier release built the index, with guesses or statistics that must be made again before it answers.
    pub fn is_outdated(&self) -> bool {
        self.index.layout.is_outdated
    }

    /// Fails, naming the file, if any of these blocks is of a file that was already gone when this version was made.
    pub fn refuse_lost(&self, blocks: Range<BlockId>) -> Result<(), Failure> {
        let layout = &self.index.layout;
        let end = blocks.end.min(self.block_count());
        if blocks.start >= end || layout.refresh_info.lost_files.is_empty() {
            return Ok(());
        }
        let (first, last) = (layout.block(blocks.start), layout.block(end - 1));
        let lost = &layout.refresh_info.lost_files;
        match lost.get(lost.partition_point(|&file| file < first.file)).filter(|&&file| file <= last.file) {
            Some(&file) => Err(Failure::file_gone(layout.folder.path_of(&layout.files[file as usize]).display())),
            None => Ok(()),
        }
    }
}

/// Starts a sentence about some files, if there are any.
fn subject<'a>(folder: &Folder, mut files: impl Iterator<Item = &'a FileEntry>) -> Option<String> {
    let first = folder.path_of(files.next()?);
    Some(match files.count() {
        0 => format!("{} is", first.display()),
        others => format!("{} and {others} more are", first.display()),
    })
}
