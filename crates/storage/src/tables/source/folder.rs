//! A plain folder, or one file, as a snapshot source.
//!
//! A folder has no commits, so each state that a writer passes through must be recognised:
//!
//! | A file is | The table |
//! | --- | --- |
//! | new, or overwritten | takes it in |
//! | still being written | leaves it for later |
//! | like a compaction of files that are still there | has either it or them, and names both, unless [`Overlaps`] says that all count |
//! | a new hard link to another | leaves it out |
//! | gone | drops it if removals are accepted, and otherwise keeps it as *lost*, which no job can read |

use std::collections::HashSet;
use std::time::Instant;

use async_trait::async_trait;
use firstlight_model::Failure;
use firstlight_model::api::{Overlaps, TableDefinition};
use xxhash_rust::xxh3::xxh3_128;

use super::compaction::{self, Compaction, Ledger};
use super::links::Links;
use super::reinterpretation::refuse_other_reading;
use super::unfinished::{Signs, ends_within_a_line, is_unfinished};
use super::{CHEAP_FILES_MAX, HELD_BACK, Occasion, Snapshot, SnapshotSource, SourceState, subject};
use crate::objects::Address;
use crate::tables::files::{FileEntry, Folder};
use crate::tables::index::Index;
use crate::tables::indexing::indexing_threads;
use crate::tables::inspection::{BlockSizes, in_parallel};
use crate::tables::names::is_known_not_to_be_data;
use crate::tables::refresh::with_lost_files;
use crate::tables::{Table, build, is_same_place};

/// Each file of a small table may have a few checksums beside it.
const CHEAP_NAMES_MAX: usize = 4 * CHEAP_FILES_MAX;

/// HDFS takes a request for each folder.
const CHEAP_HDFS_FOLDERS_MAX: usize = 32;

/// A store lists this many files in about the time of any request. A full page takes it ten times as long,
const QUICK_FILES_MAX: usize = 100;
/// which is too much for a table of more bytes than this: that has many nodes to query it, and they share no listing.
const SLOWLY_LISTED_BYTES_MAX: u64 = 10_000_000_000;

/// How often a folder that changes while it is listed or indexed is listed again.
const LISTINGS_MAX: usize = 8;

const NAMED_FILES_MAX: usize = 5;

pub(super) struct FolderSource {
    definition: TableDefinition,
    /// `None` on a disk.
    address: Option<Address>,
}

/// What a snapshot makes of a listing.
#[derive(Clone, PartialEq)]
struct Selection {
    /// The listed files that the table is to have, in order.
    taken: Vec<FileEntry>,
    /// The previous version's files that the table is to keep, although they cannot be read.
    lost: Vec<FileEntry>,
    unfinished: Vec<FileEntry>,
    /// The listed files whose rows the table has from the other side of a compaction.
    duplicates: Vec<FileEntry>,
    compactions: Vec<Compaction>,
}

/// One listing, and the version that it is compared with.
struct Comparison<'a> {
    definition: &'a TableDefinition,
    folder: &'a Folder,
    listed: &'a [FileEntry],
    previous: Option<&'a Table>,
    occasion: Occasion,
    overlaps: Overlaps,
}

#[async_trait]
impl SnapshotSource for FolderSource {
    async fn poll(&self, _: Option<String>) -> Result<SourceState, Failure> {
        Ok(state_of(&Folder::list_few(self.definition.path.clone()).await?))
    }

    fn snapshot(&self, previous: Option<&Table>, occasion: Occasion, overlaps: Overlaps) -> Result<Snapshot, Failure> {
        let definition = &self.definition;
        let previous = previous.filter(|previous| is_same_place(&previous.definition().path, &definition.path));
        indexing_threads(definition)?.install(|| {
            let (mut folder, mut listed) = self.list_consistently(previous)?;
            let mut listings = 1;
            loop {
                let links = Links::among(&folder, &listed, previous);
                let comparison =
                    Comparison { definition, folder: &folder, listed: &links.kept, previous, occasion, overlaps };
                let failure = match comparison.index() {
                    Ok((table, selection)) => {
                        let mut warnings = selection.warnings(&folder);
                        warnings.extend(links.warning);
                        warnings.extend(table.index.layout.dialects.assumptions());
                        warnings.extend(table.index.layout.refresh_info.mixed_zones.iter().map(|it| it.warning()));
                        return Ok(Snapshot {
                            overlap: selection.overlap(&folder),
                            table,
                            commit: None,
                            state: selection.unfinished.is_empty().then(|| state_of(&listed)),
                            is_cheap_to_poll: self.is_cheap_to_list(&listed),
                            warnings,
                        });
                    }
                    Err(failure) if failure.is_retryable() || listings == LISTINGS_MAX => return Err(failure),
                    Err(failure) => failure,
                };
                // The failure stands unless the folder has changed meanwhile, which may be its cause.
                let failed_state = state_of(&listed);
                (folder, listed) = self.list_consistently(previous)?;
                listings += 1;
                if state_of(&listed) == failed_state {
                    return Err(failure);
                }
            }
        })
    }

    fn is_remote(&self) -> bool {
        self.address.is_some()
    }

    fn is_away(&self) -> bool {
        self.address.as_ref().is_some_and(Address::is_away)
    }
}

impl FolderSource {
    pub(super) fn new(definition: TableDefinition) -> Result<FolderSource, Failure> {
        if definition.snapshot.is_some() {
            let path = &definition.path;
            return Err(Failure::Permanent(format!(
                "--snapshot needs a Delta Lake or Iceberg table, and {path} is none"
            )));
        }
        Ok(FolderSource { address: Address::parse(&definition.path)?, definition })
    }

    /// A listing is not atomic. It can pass a compaction's output just before that is written, and reach the inputs just
    /// after they are deleted. So a listing is believed only if what it lacks was already gone before it began.
    fn list_consistently(&self, previous: Option<&Table>) -> Result<(Folder, Vec<FileEntry>), Failure> {
        let mut expected = Vec::from_iter(previous.into_iter().flat_map(|previous| readable_files(&previous.index)));
        for _ in 1..LISTINGS_MAX {
            let (folder, listed) = Folder::list(&self.definition.path)?;
            let (paths, count) = (paths_of(&listed), expected.len());
            expected.retain(|file| paths.contains(file.path.as_str()));
            if expected.len() == count {
                return Ok((folder, listed));
            }
        }
        // A long deletion is under way. Waiting for its end would keep new files out.
        Folder::list(&self.definition.path)
    }

    fn is_cheap_to_list(&self, listed: &[FileEntry]) -> bool {
        let folders = || listed.iter().filter_map(|file| Some(file.path.rsplit_once('/')?.0)).collect::<HashSet<_>>();
        let is_costly_in = |store: &Address| {
            is_slow_to_list(listed) || store.has_folders() && folders().len() > CHEAP_HDFS_FOLDERS_MAX
        };
        let data_files = listed.iter().filter(|file| !is_known_not_to_be_data(&file.path)).count();
        data_files <= CHEAP_FILES_MAX
            && listed.len() <= CHEAP_NAMES_MAX
            && !self.address.as_ref().is_some_and(is_costly_in)
    }
}

impl Comparison<'_> {
    fn index(&self) -> Result<(Table, Selection), Failure> {
        let is_append = self.overlaps == Overlaps::Append;
        let known = self
            .previous
            .filter(|_| !is_append)
            .map_or(&[][..], |previous| &previous.index.layout.refresh_info.compactions);
        let indexed = HashSet::from_iter(self.previous_files());
        let mut ledger = Ledger::new(self.folder, self.listed, known, &indexed, self.occasion.accepts_removals());
        let mut new = Vec::from_iter(self.listed.iter().filter(|file| !indexed.contains(file) && !ledger.knows(file)));
        new.retain(|file| !is_known_not_to_be_data(&file.path));
        let unfinished = self.unfinished_files(&new)?;
        let unfinished_paths = paths_of(&unfinished);
        new.retain(|file| has_data(file) && !unfinished_paths.contains(file.path.as_str()));
        ledger.recognise(&new)?;
        new.retain(|file| !ledger.knows(file));

        let reusable = self.previous.filter(|it| it.definition().reads_like(self.definition) && !it.is_outdated());
        // In a first version each file is compared with every other, which only a small table can afford.
        let takes_all =
            self.previous.is_none() && (self.occasion == Occasion::Reset || self.listed.len() > CHEAP_FILES_MAX);
        let mut drafted = None;
        if !takes_all && !is_append && !new.is_empty() {
            // Only an index of the new files can show that they are compactions, alone or with outputs that came earlier.
            let mut draft = ledger.draft();
            let selection = self.with_parts(self.select(&unfinished, &mut draft)?, &draft);
            let table = self.build(&selection)?;
            ledger.extend(&compaction::find(self.previous, &table, &draft)?);
            drafted = Some((table, selection));
        }
        let guess = ledger.settle().err().map(|refusal| (ledger.guess(), refusal));
        let selection = self.select(&unfinished, &mut ledger)?;
        // The history may not show that files are apart, even once all the deletions have ended. Their rows do.
        if let Some((added, refusal)) = guess {
            let table = self.build(&selection)?;
            if !compaction::share_no_rows(&table, &added, |file| ledger.knows(file) || !indexed.contains(file))? {
                return Err(refusal);
            }
            drafted = Some((table, selection.clone()));
        }
        if let Some(unchanged) =
            reusable.filter(|it| self.occasion != Occasion::Add && selection.is_indexed_by(&it.index))
        {
            return Ok((unchanged.clone(), selection));
        }
        let table = match drafted {
            Some((table, drafted)) if drafted == selection => table,
            _ => self.build(&selection)?,
        };
        if let Some(previous) = self.previous.filter(|_| self.occasion != Occasion::Add) {
            refuse_other_reading(previous, &table)?;
        }
        Ok((table, selection))
    }

    /// The same selection with the ledger's [parts](Ledger::parts) taken too.
    fn with_parts(&self, selection: Selection, ledger: &Ledger) -> Selection {
        if ledger.parts().next().is_none() {
            return selection;
        }
        let wanted = HashSet::<_>::from_iter(selection.taken.iter().chain(ledger.parts()));
        let taken = self.listed.iter().filter(|file| wanted.contains(file)).cloned().collect();
        Selection { taken, ..selection }
    }

    fn previous_files(&self) -> impl Iterator<Item = &FileEntry> {
        self.previous.into_iter().flat_map(|previous| previous.index.layout.files.iter())
    }

    fn unfinished_files(&self, new: &[&FileEntry]) -> Result<Vec<FileEntry>, Failure> {
        let paths = paths_of(self.previous_files());
        // Whoever adds a table is told at once if a file that it had, or that it starts with, is cut short.
        let is_asked_for = |file: &FileEntry| self.occasion == Occasion::Add && paths.contains(file.path.as_str());
        let (missing_line_break, change_since) = (self.occasion != Occasion::Reset, Instant::now());
        let found = in_parallel(new, |&file| {
            let missing_footer = self.previous.is_some() && !is_asked_for(file);
            let signs = Signs { missing_footer, missing_line_break, change_since };
            Ok(is_unfinished(self.folder, file, &signs)?.then(|| file.clone()))
        })?;
        let mut unfinished = Vec::from_iter(found.into_iter().flatten());
        // A program may add a file that it has flushed and not closed. A table of nothing would be no use to it.
        let is_all = || self.listed.iter().filter(|file| has_data(file)).all(|file| unfinished.contains(file));
        if matches!(self.occasion, Occasion::Add | Occasion::Reset) && is_all() {
            unfinished.retain(|file| is_asked_for(file) && ends_within_a_line(self.folder, file));
        }
        Ok(unfinished)
    }

    fn select(&self, unfinished: &[FileEntry], ledger: &mut Ledger) -> Result<Selection, Failure> {
        let (compactions, listed) = (ledger.unfinished_compactions()?, HashSet::<_>::from_iter(self.listed));
        let (mut left_out, is_replaced) = (HashSet::<_>::from_iter(ledger.left_out()), ledger.replaced());
        let duplicates = self.listed.iter().filter(|file| left_out.contains(file)).cloned().collect();
        left_out.extend(unfinished);
        let mut taken = Vec::from_iter(self.listed.iter().filter(|file| !left_out.contains(file)).cloned());

        let (taken_paths, rewritten_paths) = (paths_of(taken.iter().filter(|it| has_data(it))), paths_of(unfinished));
        // Adding the table again is the remedy for a file that stays open, unless that would leave nothing.
        let awaits_rewrites = self.occasion != Occasion::Add || taken_paths.is_empty();
        let is_lost = |file: &&FileEntry| {
            let is_missing = has_data(file) && !listed.contains(file) && !taken_paths.contains(file.path.as_str());
            let is_rewritten = awaits_rewrites && rewritten_paths.contains(file.path.as_str());
            is_missing && !is_replaced(file) && (!self.occasion.accepts_removals() || is_rewritten)
        };
        let lost = Vec::from_iter(self.previous_files().filter(is_lost).cloned());
        // A file that has been emptied is as lost as one that has been deleted.
        let lost_paths = paths_of(&lost);
        taken.retain(|file| !lost_paths.contains(file.path.as_str()));
        Ok(Selection { taken, lost, unfinished: unfinished.to_vec(), duplicates, compactions })
    }

    fn build(&self, selection: &Selection) -> Result<Table, Failure> {
        let mut index = match self.previous.filter(|_| self.occasion != Occasion::Add || !selection.lost.is_empty()) {
            // A table whose files have all gone keeps its columns.
            Some(previous) if !selection.taken.iter().any(has_data) => {
                let mut index = build::without_rows((**previous.schema()).clone());
                index.layout.definition = self.definition.clone();
                index.layout.format = previous.format();
                index.layout.folder = self.folder.clone();
                index
            }
            _ => {
                let listing = (self.folder.clone(), selection.taken.clone());
                let previous = self.previous.filter(|it| it.definition().reads_like(self.definition));
                build::index(previous.map(|it| &*it.index), self.definition, listing, None, BlockSizes::USUAL)?
            }
        };
        if let Some(previous) = self.previous.filter(|_| !selection.lost.is_empty()) {
            index = with_lost_files(index, &previous.index, &selection.lost)?;
        }
        index.layout.refresh_info.compactions = selection.compactions.clone();
        Ok(Table::of(index))
    }
}

impl Selection {
    fn is_indexed_by(&self, index: &Index) -> bool {
        let info = &index.layout.refresh_info;
        self.taken.iter().filter(|file| has_data(file)).eq(readable_files(index))
            && self.lost.len() == info.lost_files.len()
            && self.compactions == info.compactions
    }

    fn overlap(&self, folder: &Folder) -> Option<String> {
        let left_out = subject(folder, self.duplicates.iter())?;
        let related = HashSet::<_>::from_iter(self.compactions.iter().flat_map(Compaction::files));
        let others = Vec::from_iter(self.taken.iter().filter(|file| related.contains(file)).map(|file| &*file.path));
        let mut names = others[..others.len().min(NAMED_FILES_MAX)].join(", ");
        if others.is_empty() {
            names = "other files".to_owned();
        } else if others.len() > NAMED_FILES_MAX {
            names += &format!(" and {} more", others.len() - NAMED_FILES_MAX);
        }
        Some(format!("{left_out} made of rows that are also in {names}"))
    }

    fn warnings(&self, folder: &Folder) -> Vec<String> {
        let warning =
            |files: &[FileEntry], why| Some(format!("{} left out for now, as {why}.", subject(folder, files.iter())?));
        [warning(&self.unfinished, firstlight_model::Freshness::UNFINISHED), warning(&self.duplicates, HELD_BACK)]
            .into_iter()
            .flatten()
            .collect()
    }
}

/// Whether an object store would be slow to list these files for each query of a rush.
fn is_slow_to_list(listed: &[FileEntry]) -> bool {
    listed.len() > QUICK_FILES_MAX && listed.iter().map(|file| file.size_bytes).sum::<u64>() > SLOWLY_LISTED_BYTES_MAX
}

fn has_data(file: &FileEntry) -> bool {
    file.size_bytes > 0 && !is_known_not_to_be_data(&file.path)
}

/// The files of an index that have data and are not lost, in order.
fn readable_files(index: &Index) -> impl Iterator<Item = &FileEntry> {
    let files = index.layout.files.iter().zip(0..);
    files.filter(|&(file, place)| has_data(file) && !index.layout.refresh_info.is_lost(place)).map(|(file, _)| file)
}

fn paths_of<'a>(files: impl IntoIterator<Item = &'a FileEntry>) -> HashSet<&'a str> {
    files.into_iter().map(|file| file.path.as_str()).collect()
}

/// A digest of a listing, in any order.
fn state_of(listed: &[FileEntry]) -> SourceState {
    let digest = |file: &FileEntry| {
        xxh3_128(&[file.path.as_bytes(), &file.size_bytes.to_le_bytes(), &file.fingerprint.to_le_bytes()].concat())
    };
    SourceState(listed.iter().filter(|file| has_data(file)).map(digest).fold(0, u128::wrapping_add))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_in_a_store_is_listed_for_each_query_only_if_its_files_are_few_or_small() {
        let is_cheap = |(files, gigabytes): (u64, u64)| {
            let file = |number: u64| FileEntry {
                path: format!("{number}.parquet"),
                size_bytes: gigabytes * 1_000_000_000 / files,
                fingerprint: 0,
                logged: None,
            };
            !is_slow_to_list(&Vec::from_iter((0..files).map(file)))
        };
        assert_eq!([(100, 500), (1000, 10), (101, 11)].map(is_cheap), [true, true, false]);
    }
}
