//! Recognises a compaction whose sizes do not add up, by tracing the rows of new files to the older files of their partition.
//!
//! Its other outputs may be yet to come, or it may have dropped rows, spelled text otherwise, or picked its inputs from
//! among other files. A new file is *merged* if all its rows are in the older files, in no one of them alone, and too
//! distinct to be there by chance.
//!
//! Invariant: merged files become a [`Compaction`], and so may replace their inputs, only if they have all the inputs' rows.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use firstlight_model::{BlockId, Failure};

use super::{Compaction, DISTINCT_ROWS_MIN, Found, IndexedFile, KEPT_HASHES, Search, are_distinct, beyond, row_hashes};
use crate::tables::Format;
use crate::tables::column_names::find_field;
use crate::tables::inspection::in_parallel;

/// A partition is not read if its older files, or its new ones, have more rows than this.
const TRACED_ROWS_MAX: u64 = 32 << 20;
/// Text is measured in bytes, and so many stand for a row.
const TEXT_ROW_BYTES: u64 = 16;
/// The older files are read whole only if the first batch of one of so many has a row of a new file.
const PROBED_FILES_MAX: usize = 64;

/// Where the older files have the rows of the new ones. Only one row in `one_in` is traced, chosen by its hash.
struct Origins<'a> {
    older: &'a [&'a IndexedFile<'a>],
    one_in: u64,
    /// For each older file, how many of its rows are chosen.
    totals: Vec<usize>,
    /// A row's hash, and the position of an older file that has it, in order.
    matches: Vec<(u64, usize)>,
}

impl Search<'_> {
    /// The merged files among the `new` ones of a partition.
    pub(super) fn trace(&self, partition: &str, new: &[IndexedFile]) -> Result<Found, Failure> {
        let is_older = |file: &&IndexedFile| !ptr::eq(file.table, self.table) && file.entry.path.starts_with(partition);
        let older = self.files.iter().filter(is_older).filter(|file| self.readable.contains_key(file.entry));
        let older = Vec::from_iter(older);
        let row_size = if self.table.format() == Format::Parquet { 1 } else { TEXT_ROW_BYTES };
        if older.len() < 2 || total_size(&older) / row_size > TRACED_ROWS_MAX {
            return Ok(Found::default());
        }
        let new = new.iter().filter(|file| file.size >= DISTINCT_ROWS_MIN as u64 && !self.has_new_value(file, &older));
        let new = Vec::from_iter(new);
        if total_size(&new) / row_size > TRACED_ROWS_MAX {
            return Ok(Found::default());
        }

        let (columns, one_in) = (self.stored_columns(older[0]), total_size(&new).div_ceil(row_size * KEPT_HASHES));
        let hashes = |block, batches_max| row_hashes(self.table, block, &columns, one_in, batches_max);
        let mut suspects = in_parallel(&new, |&file| {
            let mut rows = in_parallel(&Vec::from_iter(file.blocks.clone()), |&it| hashes(it, usize::MAX))?.concat();
            rows.sort_unstable();
            Ok((file, rows))
        })?;
        suspects.retain(|(_, rows)| are_distinct(rows.chunk_by(u64::eq).count(), rows.len()));
        let wanted = HashSet::<u64>::from_iter(suspects.iter().flat_map(|(_, rows)| rows).copied());
        let probed = older.iter().step_by(older.len().div_ceil(PROBED_FILES_MAX)).filter(|_| !wanted.is_empty());
        let probed = Vec::from_iter(probed.map(|file| self.blocks_now(file).start));
        if !in_parallel(&probed, |&it| Ok(hashes(it, 1)?.iter().any(|row| wanted.contains(row))))?.contains(&true) {
            return Ok(Found::default());
        }

        let blocks = older.iter().enumerate().flat_map(|(at, file)| self.blocks_now(file).map(move |it| (at, it)));
        // Rows that recur this often prove nothing, and would only fill the memory.
        let (matched, matches_max) = (AtomicUsize::new(0), 2 * wanted.len());
        let read = in_parallel(&Vec::from_iter(blocks), |&(file, block)| {
            let rows = hashes(block, usize::MAX)?;
            let shared = Vec::from_iter(rows.iter().filter(|row| wanted.contains(*row)).map(|&row| (row, file)));
            Ok((matched.fetch_add(shared.len(), Relaxed) + shared.len() <= matches_max).then_some((
                file,
                rows.len(),
                shared,
            )))
        })?;
        let mut origins = Origins { older: &older, one_in, totals: vec![0; older.len()], matches: Vec::new() };
        for block in read {
            let Some((file, rows, shared)) = block else { return Ok(Found::default()) };
            origins.totals[file] += rows;
            origins.matches.extend(shared);
        }
        origins.matches.sort_unstable();
        Ok(origins.judge(suspects))
    }

    fn blocks_now(&self, file: &IndexedFile) -> Range<BlockId> {
        self.readable[file.entry].clone()
    }

    /// Whether the bounds show a value that no `older` file has, as they do of any append with a later time or id.
    fn has_new_value(&self, file: &IndexedFile, older: &[&IndexedFile]) -> bool {
        let (previous, span) = (older[0].table, older[0].blocks.start..older[older.len() - 1].blocks.end);
        self.table.schema().fields().iter().enumerate().any(|(column, field)| {
            let Some((old_column, _)) = find_field(previous.schema().fields(), field.name()) else { return false };
            let old = previous.block_statistics(old_column, span.clone()).loose_bounds;
            let new = self.table.block_statistics(column, file.blocks.clone()).loose_bounds;
            (0..2).any(|side| beyond(&old[side], side, &new[side]).is_some_and(|is| (0..file.blocks.len()).any(is)))
        })
    }
}

impl Origins<'_> {
    /// Each suspect comes with its rows' hashes, in order.
    fn judge(&self, suspects: Vec<(&IndexedFile, Vec<u64>)>) -> Found {
        let (mut found, mut others, mut their_rows) = (Found::default(), Vec::new(), Vec::new());
        for (file, rows) in suspects.into_iter().filter(|(_, rows)| self.sources_of(rows).is_some()) {
            if let Some(compaction) = self.compaction_into(&[file], &rows) {
                found.compactions.push(compaction);
            } else {
                others.push(file);
                their_rows.extend(rows);
            }
        }
        their_rows.sort_unstable();
        match self.compaction_into(&others, &their_rows) {
            Some(compaction) => found.compactions.push(compaction),
            None => found.partial_outputs = others.iter().map(|file| file.entry.clone()).collect(),
        }
        found
    }

    /// For each older file that has any of these `rows`, how many. `None` unless they are those of a merged file.
    fn sources_of(&self, rows: &[u64]) -> Option<BTreeMap<usize, usize>> {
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
        (is_of_several && are_distinct(distinct, sources.values().sum())).then_some(sources)
    }

    fn compaction_into(&self, outputs: &[&IndexedFile], rows: &[u64]) -> Option<Compaction> {
        let sources = self.sources_of(rows)?;
        let inputs = Vec::from_iter(sources.keys().map(|&file| self.older[file]));
        let has_all = sources.keys().map(|&file| self.totals[file]).sum::<usize>() == rows.len();
        (has_all && (self.one_in == 1 || total_size(&inputs) == total_size(outputs))).then(|| Compaction {
            inputs: inputs.iter().map(|file| file.entry.clone()).collect(),
            outputs: outputs.iter().map(|file| file.entry.clone()).collect(),
        })
    }
}

fn total_size(files: &[&IndexedFile]) -> u64 {
    files.iter().map(|file| file.size).sum()
}
