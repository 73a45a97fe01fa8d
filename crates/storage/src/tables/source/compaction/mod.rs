//! Recognises new files that hold the rows of older ones, which their writer has yet to delete.
//!
//! The indexes screen the candidates: the inputs are neighbours among the files of the outputs' partition that lie within
//! the outputs' bounds, and their rows add up exactly (for text, their bytes). Rows that are read from both sides then
//! confirm the match, so an ordinary append is never held back for its size alone. [`origins`] looks for the
//! compactions whose sizes do not add up.

mod origins;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::ptr;

use arrow::array::{Array, ArrayRef, make_comparator};
use arrow::compute::{SortOptions, cast};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use firstlight_model::{BlockId, Failure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::tables::column_names::find_field;
use crate::tables::files::FileEntry;
use crate::tables::index::PAGE_BLOCKS;
use crate::tables::inspection::in_parallel;
use crate::tables::names::natural_order;
use crate::tables::{ColumnStatistics, Format, Table, partitions};

/// About how many of the outputs' rows are kept, by their hash, to look the inputs' rows up in.
const KEPT_HASHES: u64 = 4 << 20;
/// Parquet outputs with more rows are not read. So large a count does not match by chance, beside every column's bounds.
const READ_ROWS_MAX: u64 = 256 << 20;
/// Fewer different rows than this may well be written twice on purpose.
const DISTINCT_ROWS_MIN: usize = 256;

/// Files that hold the same rows.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    pub(super) inputs: Vec<FileEntry>,
    /// At least one.
    pub(super) outputs: Vec<FileEntry>,
}

/// A file that has records, in one version of its table.
#[derive(Clone)]
struct IndexedFile<'a> {
    table: &'a Table,
    entry: &'a FileEntry,
    blocks: Range<BlockId>,
    /// What a compaction preserves: the rows, or for text the bytes after the header.
    size: u64,
    is_lost: bool,
}

struct Search<'a> {
    previous: Option<&'a Table>,
    table: &'a Table,
    /// The files of both versions, in order. An input may be gone already, or be as new as its output.
    files: Vec<IndexedFile<'a>>,
    /// For each file that can be read, its blocks in `table`.
    readable: HashMap<&'a FileEntry, Range<BlockId>>,
}

/// What a search has found among the new files.
#[derive(Default)]
pub(super) struct Found {
    pub compactions: Vec<Compaction>,
    /// Files that have only rows of older ones, but not all of those, and so cannot replace them.
    pub partial_outputs: Vec<FileEntry>,
}

/// The compactions whose outputs `table` has gained since `previous`, and some of whose inputs it has too.
pub(super) fn find(previous: Option<&Table>, table: &Table) -> Result<Found, Failure> {
    let (mut files, mut new) = (previous.map(files_of).unwrap_or_default(), files_of(table));
    let readable = new.iter().filter(|file| !file.is_lost).map(|file| (file.entry, file.blocks.clone())).collect();
    let known = HashSet::<_>::from_iter(files.iter().map(|file| file.entry));
    new.retain(|file| !known.contains(file.entry));
    files.extend(new.iter().cloned());
    files.sort_by(|a, b| natural_order(&a.entry.path, &b.entry.path));
    let search = Search { previous, table, files, readable };

    let alone = in_parallel(&new, |file| search.compaction_into(std::slice::from_ref(file)))?;
    let mut by_partition = BTreeMap::<_, Vec<_>>::new();
    for (file, _) in new.iter().zip(&alone).filter(|(_, found)| found.is_none()) {
        by_partition.entry(partitions::folder_of(&file.entry.path)).or_default().push(file.clone());
    }
    let together = in_parallel(&Vec::from_iter(by_partition), |(partition, files)| {
        match if files.len() > 1 { search.compaction_into(files)? } else { None } {
            Some(compaction) => Ok(Found { compactions: vec![compaction], ..Found::default() }),
            None => unless_corrupt(search.trace(partition, files)),
        }
    })?;
    let mut found = Found { compactions: alone.into_iter().flatten().collect(), ..Found::default() };
    for Found { compactions, partial_outputs } in together {
        found.compactions.extend(compactions);
        found.partial_outputs.extend(partial_outputs);
    }
    Ok(found)
}

/// A file that cannot be decoded fails the queries that read it, so its rows cannot count twice.
fn unless_corrupt<T: Default>(outcome: Result<T, Failure>) -> Result<T, Failure> {
    match outcome {
        Err(failure) if failure.is_retryable() || failure.may_be_of_changed_source() => Err(failure),
        outcome => Ok(outcome.unwrap_or_default()),
    }
}

/// Whether so many `rows` are too varied to recur by chance.
fn are_distinct(distinct: usize, rows: usize) -> bool {
    distinct >= DISTINCT_ROWS_MIN && distinct >= rows / 4 * 3
}

fn files_of(table: &Table) -> Vec<IndexedFile<'_>> {
    let layout = &table.index.layout;
    let files = layout.files.iter().zip(0..).map(|(entry, file)| {
        let header_bytes = if layout.format == Format::Parquet { 0 } else { layout.dialects.of(file).header_bytes };
        let (first, blocks) = layout.files.blocks_of(file);
        let blocks = first..first + blocks.len() as BlockId;
        let size = layout.files.weight_of(blocks.clone()).saturating_sub(header_bytes);
        IndexedFile { table, entry, blocks, size, is_lost: layout.refresh_info.is_lost(file) }
    });
    files.filter(|file| file.size > 0).collect()
}

impl Search<'_> {
    fn compaction_into(&self, outputs: &[IndexedFile]) -> Result<Option<Compaction>, Failure> {
        let size: u64 = outputs.iter().map(|file| file.size).sum();
        let partition = partitions::folder_of(&outputs[0].entry.path);
        let mut candidates =
            Vec::from_iter(self.files.iter().filter(|file| file.size < size && file.entry.path.starts_with(partition)));
        let is_output = HashSet::<_>::from_iter(outputs.iter().map(|file| ptr::from_ref(file.entry)));
        let other_sizes =
            candidates.iter().filter(|it| !is_output.contains(&ptr::from_ref(it.entry))).map(|it| it.size);
        if other_sizes.sum::<u64>() < size {
            return Ok(None);
        }
        for version in self.previous.into_iter().chain([self.table]) {
            self.keep_within_bounds(&mut candidates, version, outputs);
        }
        candidates.retain(|file| !is_output.contains(&ptr::from_ref(file.entry)));
        let mut runs = runs_of_size(&candidates, size);
        runs.retain(|run| run.len() > outputs.len() && run.iter().any(|it| self.readable.contains_key(it.entry)));
        let is_too_large = self.table.format() == Format::Parquet && size > READ_ROWS_MAX;
        let inputs = match runs.first() {
            None => None,
            Some(&run) if is_too_large => Some(run),
            Some(_) => unless_corrupt(self.first_copied(&runs, outputs, size))?,
        };
        Ok(inputs.map(|inputs| Compaction {
            inputs: inputs.iter().map(|file| file.entry.clone()).collect(),
            outputs: outputs.iter().map(|file| file.entry.clone()).collect(),
        }))
    }

    /// Drops the candidates of one `version` that are known to have a value outside the outputs' range, in any column.
    fn keep_within_bounds(&self, candidates: &mut Vec<&IndexedFile>, version: &Table, outputs: &[IndexedFile]) {
        let fields = self.table.schema().fields().iter().enumerate();
        let limits = Vec::from_iter(fields.filter_map(|(column, field)| {
            let (old_column, _) =
                find_field(version.schema().fields(), field.name()).filter(|_| !candidates.is_empty())?;
            let of_outputs = outputs.iter().map(|file| self.table.block_statistics(column, file.blocks.clone()));
            Some((old_column, ColumnStatistics::concat(field.data_type(), &Vec::from_iter(of_outputs)).ok()?))
        }));
        let sides =
            || limits.iter().flat_map(|(column, new)| [0, 1].map(|side| (*column, side, &new.loose_bounds[side])));
        // Zones that lie wholly outside the range rule out most files, whose own statistics then stay compressed.
        for (column, side, new) in sides() {
            let ColumnStatistics { loose_bounds, null_counts, .. } = version.zone_statistics(column);
            let Some(is_beyond) = beyond(new, side, &loose_bounds[1 - side]) else { continue };
            let is_outside = |zone| is_beyond(zone) && null_counts.is_valid(zone) && null_counts.value(zone) == 0;
            candidates.retain(|it| !ptr::eq(it.table, version) || !is_outside(version.zones().of(it.blocks.start)));
        }
        for (column, side, new) in sides() {
            let (mut decoded, mut is_beyond) = (0..0, None);
            candidates.retain(|IndexedFile { table, blocks, .. }| {
                if !ptr::eq(*table, version) {
                    return true;
                }
                if blocks.start < decoded.start || decoded.end < blocks.end {
                    decoded = blocks.start..version.block_count().min(blocks.end + PAGE_BLOCKS as BlockId);
                    is_beyond =
                        beyond(new, side, &version.block_statistics(column, decoded.clone()).loose_bounds[side]);
                }
                is_beyond.as_ref().is_none_or(|is| !blocks.clone().any(|block| is((block - decoded.start) as usize)))
            });
        }
    }

    /// The columns that no folder of an `input` sets. A compaction may merge partitions, as of hours into their day.
    fn stored_columns(&self, input: &IndexedFile) -> Vec<usize> {
        let fields = self.table.schema().fields();
        (0..fields.len()).filter(|&column| !partitions::sets(&input.entry.path, fields[column].name())).collect()
    }

    /// The first of `runs` in which each file that is still there starts with a block of rows that the outputs have.
    fn first_copied<'r, 'f>(
        &self,
        runs: &[&'r [&'f IndexedFile<'f>]],
        outputs: &[IndexedFile],
        size: u64,
    ) -> Result<Option<&'r [&'f IndexedFile<'f>]>, Failure> {
        let columns = self.stored_columns(runs[0][0]);
        let hashes = |block| row_hashes(self.table, block, &columns, size.div_ceil(KEPT_HASHES), usize::MAX);
        let blocks = Vec::from_iter(outputs.iter().flat_map(|file| file.blocks.clone()));
        let mut copies = HashMap::<u64, usize>::new();
        for hash in in_parallel(&blocks, |&block| hashes(block))?.into_iter().flatten() {
            *copies.entry(hash).or_default() += 1;
        }
        // With no earlier version, nothing shows that the outputs came after the inputs.
        if self.previous.is_none() && !are_distinct(copies.len(), copies.values().sum()) {
            return Ok(None);
        }
        'runs: for &run in runs {
            let mut unmatched = HashMap::new();
            for blocks in run.iter().filter_map(|file| self.readable.get(file.entry)) {
                for hash in hashes(blocks.start)? {
                    match unmatched.entry(hash).or_insert_with(|| copies.get(&hash).copied().unwrap_or(0)) {
                        0 => continue 'runs,
                        count => *count -= 1,
                    }
                }
            }
            return Ok(Some(run));
        }
        Ok(None)
    }
}

/// Tells whether an entry of `old` is known to lie beyond all of `new`: below them on `side` 0, and above them on 1.
fn beyond(new: &ArrayRef, side: usize, old: &ArrayRef) -> Option<impl Fn(usize) -> bool + use<>> {
    // In this order the outermost bound comes first, and an unknown one before that.
    let order = SortOptions { descending: side == 1, nulls_first: true };
    let (among_new, with_old) = (make_comparator(new, new, order).ok()?, make_comparator(new, old, order).ok()?);
    let (outermost, old) = ((0..new.len()).min_by(|&a, &b| among_new(a, b))?, old.clone());
    Some(move |entry| old.is_valid(entry) && with_old(outermost, entry).is_gt())
}

/// The runs of neighbouring `files` whose sizes add up to `size`.
fn runs_of_size<'r, 'f>(files: &'r [&'f IndexedFile<'f>], size: u64) -> Vec<&'r [&'f IndexedFile<'f>]> {
    let (mut runs, mut start, mut sum) = (Vec::new(), 0, 0);
    for (last, file) in files.iter().enumerate() {
        sum += file.size;
        while sum > size {
            sum -= files[start].size;
            start += 1;
        }
        runs.extend((sum == size).then(|| &files[start..=last]));
    }
    runs
}

/// The hashes of a block's rows that are multiples of `one_in`, so that both sides of a compaction keep the same rows.
fn row_hashes(
    table: &Table,
    block: BlockId,
    columns: &[usize],
    one_in: u64,
    batches_max: usize,
) -> Result<Vec<u64>, Failure> {
    let failure = |error: ArrowError| Failure::Permanent(format!("cannot compare rows: {error}"));
    let types = Vec::from_iter(columns.iter().map(|&column| table.schema().field(column).data_type()));
    let converter = RowConverter::new(types.iter().map(|&it| SortField::new(it.clone())).collect()).map_err(failure)?;
    let mut hashes = Vec::new();
    for batch in table.batches(block, columns)?.take(batches_max) {
        let plain =
            batch?.columns().iter().zip(&types).map(|(values, to)| cast(values, to)).collect::<Result<Vec<_>, _>>();
        let rows = plain.and_then(|plain| converter.convert_columns(&plain)).map_err(failure)?;
        hashes.extend(rows.iter().map(|row| xxh3_64(row.data())).filter(|hash| hash.is_multiple_of(one_in)));
    }
    Ok(hashes)
}
