//! Recognises new files that hold the rows of older ones, which their writer has yet to delete.
//!
//! The indexes screen the candidates: the inputs are neighbours among the files of the outputs' partition that lie within
//! the outputs' bounds, and their rows add up exactly (for text, their bytes). All the rows of both sides then
//! confirm the match, so an ordinary append is never held back for its size alone. [`origins`] looks for the
//! compactions whose sizes do not add up, and [`unwatched`] for those whose start was not seen.
//! The [`Ledger`] remembers what was found, and chooses the files to take.

mod cover;
mod ledger;
mod leftovers;
mod origins;
mod unwatched;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::ptr;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, make_comparator};
use arrow::compute::kernels::substring::substring;
use arrow::compute::{SortOptions, cast, nullif};
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use firstlight_model::{BlockId, Failure};
use xxhash_rust::xxh3::xxh3_64;

pub use self::ledger::{Compaction, Ledger};
pub use self::leftovers::share_no_rows;
use crate::tables::column_names::find_field;
use crate::tables::files::FileEntry;
use crate::tables::index::PAGE_BLOCKS;
use crate::tables::inspection::in_parallel;
use crate::tables::names::natural_order;
use crate::tables::{ColumnStatistics, Format, Table, partitions};

/// About how many of the outputs' rows are kept, by their hash, to look the inputs' rows up in.
const KEPT_HASHES: u64 = 4 << 20;
/// Writers shorten the bounds of long text, each in its own way. So many bytes at its start are the value's own.
const WHOLE_BOUND_BYTES: u64 = 15;
/// Text is measured in bytes, and so many stand for a row.
const TEXT_ROW_BYTES: u64 = 16;
/// Fewer different rows than this may well be written twice on purpose.
const DISTINCT_ROWS_MIN: usize = 256;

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
    /// The files that may be outputs.
    new: HashSet<&'a FileEntry>,
}

/// The count and the sum of some rows' hashes, which are the same in any order and any division into files.
#[derive(Clone, Copy, Default, PartialEq)]
struct RowsDigest {
    count: usize,
    sum: u128,
}

/// The compactions whose outputs `table` has gained since `previous`, and some of whose inputs it has too. The `ledger`
/// has chosen the files of `table`.
pub(super) fn find(previous: Option<&Table>, table: &Table, ledger: &Ledger) -> Result<Vec<Compaction>, Failure> {
    let (mut files, mut gained) = (previous.map(files_of).unwrap_or_default(), files_of(table));
    let readable = gained.iter().filter(|file| !file.is_lost).map(|file| (file.entry, file.blocks.clone()));
    let (readable, is_replaced) = (HashMap::<_, _>::from_iter(readable), ledger.replaced());
    let latest = files.iter().filter(|file| ledger.knows(file.entry)).map(|file| (&file.entry.path, file.clone()));
    let latest = HashMap::<_, _>::from_iter(latest);
    // A file that has just been left out must not pass for an input that is gone, whose rows are taken on trust.
    let left_out = HashSet::<_>::from_iter(ledger.left_out());
    files.retain(|file| !is_replaced(file.entry) && !left_out.contains(file.entry));
    // A file that was only touched must not pass for both an input that is gone and a new file.
    let by_name = HashMap::<_, _>::from_iter(readable.keys().map(|&entry| ((&entry.path, entry.size_bytes), entry)));
    for file in &mut files {
        file.entry = by_name.get(&(&file.entry.path, file.entry.size_bytes)).unwrap_or(&file.entry);
    }
    let known = HashSet::<_>::from_iter(files.iter().map(|file| file.entry));
    gained.retain(|file| !known.contains(file.entry));
    files.extend(gained.iter().cloned());
    files.sort_by(|a, b| natural_order(&a.entry.path, &b.entry.path));
    let parts = HashSet::<_>::from_iter(ledger.parts());
    let (new, promoted): (Vec<_>, Vec<_>) =
        gained.into_iter().partition(|file| !ledger.knows(file.entry) || parts.contains(file.entry));
    let search = Search { previous, table, files, readable, new: new.iter().map(|file| file.entry).collect() };

    let alone = in_parallel(&new, |file| search.compaction_into(std::slice::from_ref(file)))?;
    let mut by_partition = BTreeMap::<_, Vec<_>>::new();
    for (file, _) in new.iter().zip(&alone).filter(|(_, found)| found.is_none()) {
        by_partition.entry(partitions::folder_of(&file.entry.path)).or_default().push(file.clone());
    }
    let together = in_parallel(&Vec::from_iter(by_partition), |(partition, files)| {
        match if files.len() > 1 { search.compaction_into(files)? } else { None } {
            Some(compaction) => Ok(vec![compaction]),
            None => unless_corrupt(search.trace(partition, files)),
        }
    })?;
    let mut found = Vec::from_iter(alone.into_iter().flatten().chain(together.into_iter().flatten()));

    let outputs = HashSet::<_>::from_iter(found.iter().flat_map(|compaction| &compaction.outputs));
    let appended = Vec::from_iter(new.iter().filter(|it| !outputs.contains(it.entry) && !parts.contains(it.entry)));
    let inputs = HashSet::<_>::from_iter(found.iter().flat_map(|compaction| compaction.inputs.clone()));
    let unrelated = Vec::from_iter(appended.iter().copied().filter(|file| !inputs.contains(file.entry)));
    let mut unwatched = if previous.is_some() {
        search.beside_gone_inputs(&unrelated)?
    } else {
        search.among_first_files(&unrelated)?
    };
    unwatched.retain(|it| it.outputs.iter().all(|file| !inputs.contains(file) && !ledger.knows(file)));
    found.extend(unwatched);
    found.extend(search.absorbed(&promoted, &appended)?);
    let replaced_paths = HashSet::<_>::from_iter(ledger.entries().filter(|it| is_replaced(it)).map(|it| &it.path));
    let known_paths = HashSet::<_>::from_iter(ledger.entries().map(|it| &it.path));
    for file in appended.iter().filter(|file| known_paths.contains(&file.entry.path)) {
        let latest = latest.get(&file.entry.path);
        if let Some(former) = ledger.former_self(file.entry, latest.map(|it| it.entry))? {
            // What it has gained may be other files.
            let fits = |it: &&IndexedFile| it.size <= file.entry.size_bytes - former.size_bytes;
            let smaller = Vec::from_iter(search.older().filter(fits).cloned());
            found.extend(search.absorbed(&smaller, &[file])?);
            found.push(Compaction::growth(former, file.entry.clone()));
        } else if replaced_paths.contains(&file.entry.path) {
            found.extend(search.rewritten(file, latest, ledger)?);
        }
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
        let inputs = if runs.is_empty() { None } else { unless_corrupt(self.first_copied(&runs, outputs, size))? };
        Ok(inputs.map(|inputs| Compaction::whole(entries_of(inputs.iter().copied()), entries_of(outputs))))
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

    /// The first of `runs` that has just the rows of the outputs, as far as its files are still there.
    fn first_copied<'r, 'f>(
        &self,
        runs: &[&'r [&'f IndexedFile<'f>]],
        outputs: &[IndexedFile],
        size: u64,
    ) -> Result<Option<&'r [&'f IndexedFile<'f>]>, Failure> {
        let (columns, one_in) = (self.stored_columns(runs[0][0]), self.rows_in(size).div_ceil(KEPT_HASHES));
        let (copies, digest) = self.read_rows(&self.blocks_of(outputs), &columns, one_in)?;
        let distinct = copies.chunk_by(u64::eq).count();
        // With no earlier version, nothing shows that the outputs came after the inputs. And copies of a single row
        // match whenever their count does, so only a deletion shows that they are no append.
        let is_one_row = copies.first().is_some_and(|&row| u128::from(row) * digest.count as u128 == digest.sum);
        if self.previous.is_none() && !are_distinct(distinct, copies.len()) {
            return Ok(None);
        }
        let is_all_there = |run: &[&IndexedFile]| run.iter().all(|file| self.readable.contains_key(file.entry));
        for &run in runs.iter().filter(|run| !(is_one_row && is_all_there(run))) {
            let blocks = self.blocks_of(run.iter().copied());
            // One block rules out nearly every run that is not the one.
            if !is_within(&self.read_rows(&blocks[..1], &columns, one_in)?.0, &copies) {
                continue;
            }
            let (rows, of_run) = self.read_rows(&blocks, &columns, one_in)?;
            if of_run == digest || !is_all_there(run) && is_within(&rows, &copies) {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    /// The blocks of those of `files` that can be read.
    fn blocks_of<'f>(&self, files: impl IntoIterator<Item = &'f IndexedFile<'f>>) -> Vec<BlockId> {
        files.into_iter().filter_map(|file| self.readable.get(file.entry).cloned()).flatten().collect()
    }

    /// About how many rows files of this total `size` have.
    fn rows_in(&self, size: u64) -> u64 {
        if self.table.format() == Format::Parquet { size } else { size.div_ceil(TEXT_ROW_BYTES) }
    }

    /// The [chosen] hashes of the rows of `blocks`, in order, and the digest of all their rows.
    fn read_rows(&self, blocks: &[BlockId], columns: &[usize], one_in: u64) -> Result<(Vec<u64>, RowsDigest), Failure> {
        let read = in_parallel(blocks, |&block| {
            let rows = row_hashes(self.table, block, columns, usize::MAX)?;
            Ok((chosen(&rows, one_in), RowsDigest::of(&rows)))
        })?;
        let digest = RowsDigest::total(read.iter().map(|(_, digest)| *digest));
        let mut rows = Vec::from_iter(read.into_iter().flat_map(|(rows, _)| rows));
        rows.sort_unstable();
        Ok((rows, digest))
    }
}

impl RowsDigest {
    fn of(hashes: &[u64]) -> RowsDigest {
        RowsDigest { count: hashes.len(), sum: hashes.iter().map(|&hash| u128::from(hash)).sum() }
    }

    fn total(digests: impl IntoIterator<Item = RowsDigest>) -> RowsDigest {
        let add = |a: RowsDigest, b: RowsDigest| RowsDigest { count: a.count + b.count, sum: a.sum + b.sum };
        digests.into_iter().fold(RowsDigest::default(), add)
    }
}

/// The hashes that are multiples of `one_in`, so that both sides of a compaction keep the same rows.
fn chosen(hashes: &[u64], one_in: u64) -> Vec<u64> {
    hashes.iter().copied().filter(|hash| hash.is_multiple_of(one_in)).collect()
}

/// Whether `all` has each of `some` at least as often. Both are in order.
fn is_within(some: &[u64], all: &[u64]) -> bool {
    some.chunk_by(u64::eq).all(|copies| all[all.partition_point(|&hash| hash < copies[0])..].starts_with(copies))
}

fn entries_of<'f>(files: impl IntoIterator<Item = &'f IndexedFile<'f>>) -> Vec<FileEntry> {
    files.into_iter().map(|file| file.entry.clone()).collect()
}

/// What of these bounds any writer would have given for the same values.
fn comparable(bounds: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match bounds.data_type() {
        kind if kind.is_string() || kind.is_binary() => {
            substring(&cast(bounds, &DataType::Binary)?, 0, Some(WHOLE_BOUND_BYTES))
        }
        // An infinite bound may stand for a NaN, which is not looked for in every file.
        kind if kind.is_floating() => {
            let floats = cast(bounds, &DataType::Float64)?;
            nullif(bounds, &BooleanArray::from_unary(floats.as_primitive::<Float64Type>(), f64::is_infinite))
        }
        _ => Ok(bounds.clone()),
    }
}

/// Tells whether an entry of `old` is known to lie beyond all of `new`: below them on `side` 0, and above them on 1.
fn beyond(new: &ArrayRef, side: usize, old: &ArrayRef) -> Option<impl Fn(usize) -> bool + use<>> {
    let (new, old) = (&comparable(new).ok()?, &comparable(old).ok()?);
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

/// The hashes of the rows of a block's first batches.
fn row_hashes(table: &Table, block: BlockId, columns: &[usize], batches_max: usize) -> Result<Vec<u64>, Failure> {
    let failure = |error: ArrowError| Failure::Permanent(format!("cannot compare rows: {error}"));
    let types = Vec::from_iter(columns.iter().map(|&column| table.schema().field(column).data_type()));
    let converter = RowConverter::new(types.iter().map(|&it| SortField::new(it.clone())).collect()).map_err(failure)?;
    let mut hashes = Vec::new();
    for batch in table.batches(block, columns)?.take(batches_max) {
        let plain =
            batch?.columns().iter().zip(&types).map(|(values, to)| cast(values, to)).collect::<Result<Vec<_>, _>>();
        let rows = plain.and_then(|plain| converter.convert_columns(&plain)).map_err(failure)?;
        hashes.extend(rows.iter().map(|row| xxh3_64(row.data())));
    }
    Ok(hashes)
}
