//! Recognises a compaction whose sizes do not add up, by tracing the rows of new files to the older files of their partition.
//!
//! Its other outputs may be yet to come, or it may have dropped rows, spelled text otherwise, or picked its inputs from
//! among other files. A new file is *merged* if all its rows are in the older files, in no one of them alone, and too
//! distinct to be there by chance.
//!
//! Invariant: merged files become a whole [`Compaction`], and so may replace their inputs, only if they have all the inputs' rows.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use firstlight_model::{BlockId, Failure};

use super::{
    Compaction, DISTINCT_ROWS_MIN, IndexedFile, KEPT_HASHES, RowsDigest, Search, are_distinct, beyond, entries_of,
    row_hashes,
};
use crate::tables::Table;
use crate::tables::column_names::find_field;
use crate::tables::files::FileEntry;
use crate::tables::inspection::in_parallel;

/// A partition is not read if its older files, or its new ones, have more rows than this.
pub(super) const TRACED_ROWS_MAX: u64 = 32 << 20;
/// The older files are read whole only if the first batch of one of so many has a row of a new file.
const PROBED_FILES_MAX: usize = 64;

/// Where the older files have the rows of the new ones. Only one row in `one_in` is traced, chosen by its hash.
struct Origins<'a> {
    older: &'a [&'a IndexedFile<'a>],
    /// For each older file, the digest of all its rows.
    digests: Vec<RowsDigest>,
    /// A row's hash, and the position of an older file that has it, in order.
    matches: Vec<(u64, usize)>,
}

/// A new file that may be merged.
struct Suspect<'a> {
    file: &'a IndexedFile<'a>,
    /// The hashes of its traced rows, in order.
    rows: Vec<u64>,
    digest: RowsDigest,
}

impl Search<'_> {
    /// The compactions into the merged files among the `new` ones of a partition.
    pub(super) fn trace(&self, partition: &str, new: &[IndexedFile]) -> Result<Vec<Compaction>, Failure> {
        let is_older = |file: &&IndexedFile| file.entry.path.starts_with(partition) && !self.new.contains(file.entry);
        let older = self.files.iter().filter(is_older).filter(|file| self.readable.contains_key(file.entry));
        let older = Vec::from_iter(older);
        if older.len() < 2 || self.rows_in(total_size(&older)) > TRACED_ROWS_MAX {
            return Ok(Vec::new());
        }
        let new = new.iter().filter(|file| file.size >= DISTINCT_ROWS_MIN as u64 && !self.has_new_value(file, &older));
        let new = Vec::from_iter(new);
        let new_rows = self.rows_in(total_size(&new));
        if new_rows > TRACED_ROWS_MAX {
            return Ok(Vec::new());
        }

        let (columns, one_in) = (self.stored_columns(older[0]), new_rows.div_ceil(KEPT_HASHES));
        let hashes = |block, batches_max| row_hashes(self.table, block, &columns, batches_max);
        let mut suspects = in_parallel(&new, |&file| {
            let (rows, digest) = self.read_rows(&self.blocks_of([file]), &columns, one_in)?;
            Ok(Suspect { file, rows, digest })
        })?;
        suspects.retain(|it| are_distinct(it.rows.chunk_by(u64::eq).count(), it.rows.len()));
        let wanted = HashSet::<u64>::from_iter(suspects.iter().flat_map(|it| &it.rows).copied());
        let probed = older.iter().step_by(older.len().div_ceil(PROBED_FILES_MAX)).filter(|_| !wanted.is_empty());
        let probed = Vec::from_iter(probed.map(|file| self.blocks_now(file).start));
        if !in_parallel(&probed, |&it| Ok(hashes(it, 1)?.iter().any(|row| wanted.contains(row))))?.contains(&true) {
            return Ok(Vec::new());
        }

        let blocks = older.iter().enumerate().flat_map(|(at, file)| self.blocks_now(file).map(move |it| (at, it)));
        // Rows that recur this often prove nothing, and would only fill the memory.
        let (matched, matches_max) = (AtomicUsize::new(0), 2 * wanted.len());
        let read = in_parallel(&Vec::from_iter(blocks), |&(file, block)| {
            let rows = hashes(block, usize::MAX)?;
            let shared = Vec::from_iter(rows.iter().filter(|row| wanted.contains(*row)).map(|&row| (row, file)));
            Ok((matched.fetch_add(shared.len(), Relaxed) + shared.len() <= matches_max).then_some((
                file,
                RowsDigest::of(&rows),
                shared,
            )))
        })?;
        let mut origins =
            Origins { older: &older, digests: vec![RowsDigest::default(); older.len()], matches: Vec::new() };
        for block in read {
            let Some((file, digest, shared)) = block else { return Ok(Vec::new()) };
            origins.digests[file] = RowsDigest::total([origins.digests[file], digest]);
            origins.matches.extend(shared);
        }
        origins.matches.sort_unstable();
        Ok(origins.judge(&suspects))
    }

    fn blocks_now(&self, file: &IndexedFile) -> Range<BlockId> {
        self.readable[file.entry].clone()
    }

    /// Whether the bounds show a value that no `older` file has, as they do of any append with a later time or id.
    fn has_new_value(&self, file: &IndexedFile, older: &[&IndexedFile]) -> bool {
        // The previous version's files are taken in one span. Those that it left out have statistics only in the new one.
        let (mut spans, mut of_previous) = (Vec::new(), None::<(&Table, Range<BlockId>)>);
        for &IndexedFile { table, blocks, .. } in older {
            match ptr::eq(*table, self.table) {
                true => spans.push((*table, blocks.clone())),
                false => of_previous.get_or_insert((table, blocks.clone())).1.end = blocks.end,
            }
        }
        spans.extend(of_previous);
        self.table.schema().fields().iter().enumerate().any(|(column, field)| {
            let bounds_of = |(table, span): &(&Table, Range<BlockId>)| {
                Some(
                    table
                        .block_statistics(find_field(table.schema().fields(), field.name())?.0, span.clone())
                        .loose_bounds,
                )
            };
            let Some(old) = spans.iter().map(bounds_of).collect::<Option<Vec<_>>>() else { return false };
            let new = self.table.block_statistics(column, file.blocks.clone()).loose_bounds;
            (0..2).any(|side| {
                old.iter()
                    .all(|old| beyond(&old[side], side, &new[side]).is_some_and(|is| (0..file.blocks.len()).any(is)))
            })
        })
    }
}

impl Origins<'_> {
    fn judge(&self, suspects: &[Suspect]) -> Vec<Compaction> {
        // Merged files that draw on the same older ones are probably the outputs of one compaction.
        let (mut found, mut groups) = (Vec::new(), Vec::<(BTreeSet<usize>, Vec<_>)>::new());
        for (suspect, sources) in suspects.iter().filter_map(|it| Some((it, self.sources_of(&it.rows)?))) {
            if let Some(compaction) = self.compaction(&sources, &[suspect]) {
                found.push(compaction);
                continue;
            }
            let (mut shared, mut members) = (sources.clone(), Vec::new());
            for (others, more) in groups.extract_if(.., |(others, _)| !others.is_disjoint(&sources)) {
                shared.extend(others);
                members.extend(more);
            }
            members.push((suspect, sources));
            groups.push((shared, members));
        }
        for (shared, members) in groups {
            match self.compaction(&shared, &Vec::from_iter(members.iter().map(|(suspect, _)| *suspect))) {
                Some(compaction) => found.push(compaction),
                None => found.extend(
                    members
                        .iter()
                        .map(|(it, sources)| Compaction::partial(self.entries(sources), it.file.entry.clone())),
                ),
            }
        }
        found
    }

    /// The older files that have any of these `rows`. `None` unless they are those of a merged file.
    fn sources_of(&self, rows: &[u64]) -> Option<BTreeSet<usize>> {
        let (mut sources, mut distinct) = (BTreeMap::<_, usize>::new(), 0);
        for copies in rows.chunk_by(u64::eq) {
            let from = &self.matches[self.matches.partition_point(|&(row, _)| row < copies[0])..];
            let originals = &from[..from.partition_point(|&(row, _)| row == copies[0])];
            if originals.len() < copies.len() {
                return None;
            }
            originals.iter().for_each(|&(_, file)| *sources.entry(file).or_default() += 1);
            distinct += 1;
        }
        let is_of_several = sources.values().all(|&count| count < rows.len());
        (is_of_several && are_distinct(distinct, sources.values().sum())).then(|| sources.into_keys().collect())
    }

    /// The compaction of these older files into the `outputs`, if both have the same rows.
    fn compaction(&self, sources: &BTreeSet<usize>, outputs: &[&Suspect]) -> Option<Compaction> {
        let of_inputs = RowsDigest::total(sources.iter().map(|&file| self.digests[file]));
        (of_inputs == RowsDigest::total(outputs.iter().map(|it| it.digest)))
            .then(|| Compaction::whole(self.entries(sources), entries_of(outputs.iter().map(|it| it.file))))
    }

    fn entries(&self, sources: &BTreeSet<usize>) -> Vec<FileEntry> {
        entries_of(sources.iter().map(|&file| self.older[file]))
    }
}

fn total_size(files: &[&IndexedFile]) -> u64 {
    files.iter().map(|file| file.size).sum()
}
