//! Compares new files with those of a compaction that is under way, where its history gives reason to.
//!
//! Elsewhere, a file whose rows are all in one other file is an ordinary append.

use firstlight_model::Failure;

use super::{
    Compaction, IndexedFile, KEPT_HASHES, Ledger, Search, are_distinct, entries_of, is_within, unless_corrupt,
};
use crate::tables::inspection::in_parallel;
use crate::tables::partitions::folder_of;

/// What some files, its hosts, have of one file's rows.
#[derive(Default)]
struct Overlap {
    /// The partial compaction that says so, if they have all.
    whole: Option<Compaction>,
    /// Whether those that they have are too varied to recur by chance.
    is_telling: bool,
}

impl Search<'_> {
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
            found.extend(overlaps.into_iter().filter(|it| it.is_telling).filter_map(|it| it.whole));
        }
        Ok(found)
    }

    /// A new `file` with the name of a replaced input may be that input, written again. Fails if it is so only in part.
    pub(super) fn rewritten(&self, file: &IndexedFile, ledger: &Ledger) -> Result<Option<Compaction>, Failure> {
        let is_taken = |it: &&IndexedFile| self.readable.contains_key(it.entry) && !self.new.contains(it.entry);
        let hosts = hosts_of(file, self.files.iter().filter(|it| ledger.knows(it.entry)).filter(is_taken));
        match unless_corrupt(self.overlaps(&[file], &hosts))?.pop().unwrap_or_default() {
            Overlap { whole: None, is_telling: true } => Err(ledger.overlap(file.entry)),
            Overlap { whole, .. } => Ok(whole),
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
                is_telling: are_distinct(shared.chunk_by(u64::eq).count(), shared.len()),
            })
        })
    }
}

/// Those of the `candidates` whose partition is that of `file`, or includes it.
fn hosts_of<'r, 'f>(
    file: &IndexedFile,
    candidates: impl Iterator<Item = &'r IndexedFile<'f>>,
) -> Vec<&'r IndexedFile<'f>> {
    candidates.filter(|host| file.entry.path.starts_with(folder_of(&host.entry.path))).collect()
}
