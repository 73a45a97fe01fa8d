//! Compares new files with those of a compaction that is under way, where its history gives reason to.
//!
//! Elsewhere, a file whose rows are all in one other file is an ordinary append.

use std::collections::HashSet;

use firstlight_model::Failure;

use super::{
    Compaction, IndexedFile, KEPT_HASHES, Ledger, Search, are_distinct, entries_of, files_of, is_within, unless_corrupt,
};
use crate::tables::files::FileEntry;
use crate::tables::inspection::in_parallel;
use crate::tables::partitions::folder_of;
use crate::tables::{Format, Table};

/// What some files, its hosts, have of one file's rows.
#[derive(Default)]
struct Overlap {
    /// The partial compaction that says so, if they have all.
    whole: Option<Compaction>,
    /// How many they have, of those that were compared.
    shared: usize,
    /// How many of those are different.
    distinct: usize,
    compared: usize,
}

impl Overlap {
    /// Whether the shared rows are too varied to recur by chance.
    fn is_telling(&self) -> bool {
        are_distinct(self.distinct, self.shared)
    }
}

impl<'a> Search<'a> {
    /// The taken files that are not new.
    pub(super) fn older(&self) -> impl Iterator<Item = &IndexedFile<'a>> {
        self.files.iter().filter(|it| self.readable.contains_key(it.entry) && !self.new.contains(it.entry))
    }

    /// An input that was left out is `promoted` once its output is gone. But that may have been merged into `appended` files.
    pub(super) fn absorbed(
        &self,
        promoted: &[IndexedFile],
        appended: &[&IndexedFile],
    ) -> Result<Vec<Compaction>, Failure> {
        let mut found = Vec::new();
        for files in promoted.chunk_by(|a, b| folder_of(&a.entry.path) == folder_of(&b.entry.path)) {
            let hosts = hosts_of(&files[0], appended.iter().copied());
            let size = hosts.iter().map(|host| host.size).sum();
            let smaller = Vec::from_iter(files.iter().filter(|file| file.size < size));
            let overlaps = unless_corrupt(self.overlaps(&smaller, &hosts))?;
            found.extend(overlaps.into_iter().filter(Overlap::is_telling).filter_map(|it| it.whole));
        }
        Ok(found)
    }

    /// A new `file` with the name of a replaced input may be that input, written again. Fails if it is so only in part.
    /// `latest` is that input, if the previous version had it.
    pub(super) fn rewritten(
        &self,
        file: &IndexedFile,
        latest: Option<&IndexedFile>,
        ledger: &Ledger,
    ) -> Result<Option<Compaction>, Failure> {
        let hosts = hosts_of(file, self.older().filter(|it| ledger.knows(it.entry)));
        let overlap = unless_corrupt(self.overlaps(&[file], &hosts))?.pop().unwrap_or_default();
        let has_all_of = |it: &IndexedFile| self.table.format() == Format::Parquet && overlap.shared as u64 == it.size;
        match latest {
            _ if overlap.whole.is_some() => Ok(overlap.whole),
            Some(latest) if has_all_of(latest) => {
                Ok(Some(Compaction::growth(latest.entry.clone(), file.entry.clone())))
            }
            Some(_) if overlap.distinct > overlap.compared / 2 => Err(ledger.overlap(file.entry)),
            _ if overlap.is_telling() => Err(ledger.overlap(file.entry)),
            _ => Ok(None),
        }
    }

    /// The overlap of each of some `files` of one partition with the `hosts`, if there are any.
    fn overlaps(&self, files: &[&IndexedFile], hosts: &[&IndexedFile]) -> Result<Vec<Overlap>, Failure> {
        if files.is_empty() || hosts.is_empty() {
            return Ok(Vec::new());
        }
        let one_in = self.rows_in(hosts.iter().chain(files).map(|file| file.size).sum()).div_ceil(2 * KEPT_HASHES);
        let columns = self.stored_columns(files[0]);
        let rows_of = |file: &&IndexedFile| Ok(self.read_rows(&self.blocks_of([*file]), &columns, one_in)?.0);
        let of_hosts = in_parallel(hosts, rows_of)?;
        let mut hosted = of_hosts.concat();
        hosted.sort_unstable();
        in_parallel(files, |file| {
            let rows = rows_of(file)?;
            let shared = Vec::from_iter(rows.iter().copied().filter(|row| hosted.binary_search(row).is_ok()));
            let has_any = |of_host: &[u64]| shared.iter().any(|row| of_host.binary_search(row).is_ok());
            let sources = hosts.iter().zip(&of_hosts).filter(|(_, rows)| has_any(rows)).map(|(host, _)| *host);
            let is_whole = !rows.is_empty() && is_within(&rows, &hosted);
            Ok(Overlap {
                whole: is_whole.then(|| Compaction::partial(entries_of(sources), file.entry.clone())),
                shared: shared.len(),
                distinct: shared.chunk_by(u64::eq).count(),
                compared: rows.len(),
            })
        })
    }
}

/// Whether `some` files of `table` have no row in common with each other, or with any file that `may_share`.
pub fn share_no_rows(
    table: &Table,
    some: &[FileEntry],
    may_share: impl Fn(&FileEntry) -> bool,
) -> Result<bool, Failure> {
    let files = Vec::from_iter(files_of(table).into_iter().filter(|file| !file.is_lost && may_share(file.entry)));
    let readable = files.iter().map(|file| (file.entry, file.blocks.clone())).collect();
    let search = Search { previous: None, table, files, readable, new: HashSet::new() };
    for file in &search.files {
        let is_wanted =
            |it: &&IndexedFile| it.entry != file.entry && [it, file].iter().any(|it| some.contains(it.entry));
        let hosts = hosts_of(file, search.files.iter().filter(is_wanted));
        if search.overlaps(&[file], &hosts)?.iter().any(|overlap| overlap.shared > 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Those of the `candidates` whose partition is that of `file`, or includes it.
fn hosts_of<'r, 'f>(
    file: &IndexedFile,
    candidates: impl Iterator<Item = &'r IndexedFile<'f>>,
) -> Vec<&'r IndexedFile<'f>> {
    candidates.filter(|host| file.entry.path.starts_with(folder_of(&host.entry.path))).collect()
}
