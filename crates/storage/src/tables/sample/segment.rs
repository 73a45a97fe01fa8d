//! A segment of a sample: the files that one build wrote, and the blocks of the table that they were drawn from.
//!
//! A segment names those blocks by their file's identity and their range, never by number. So it stays valid while other
//! files of the table come and go, and for as long as any of its own remain.
//!
//! Invariant: a segment is immutable, and holds every sampled row of each of its source blocks.

use std::mem::take;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::datatypes::{FieldRef, Schema};
use bytes::Bytes;
use firstlight_model::api::{CsvQuoting, TableDefinition, TextOptions};
use firstlight_model::stored::{self, RecordReader};
use firstlight_model::{BlockId, Failure, JobId, Level, SampleKey, SegmentId, TableVersion};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::block_lists::BlockLists;
use super::census::Census;
use super::extremes::{ExtremeRows, note_extreme_rows};
use super::sources::{GroupTotals, LevelGroups, Source, SourceRuns, Sources};
use super::writer::{ADDRESS_COLUMNS, RowGroup};
use super::{SampleDesign, SampleFile};
use crate::tables::column_names::find_field;
use crate::tables::dialect::Dialect;
use crate::tables::files::FileEntry;
use crate::tables::index::Block;
use crate::tables::indexing::thread_pool;
use crate::tables::inspection::in_parallel;
use crate::tables::{Format, Table};

/// How many of a segment's files are indexed at once. Each takes four requests, one after another.
const ATTACHING_THREADS: usize = 128;

/// The index of one segment.
pub struct Segment {
    id: SegmentId,
    /// Its sources and its indexes of files have been moved to the fields below.
    pub(super) stored: StoredSegment,
    pub(super) sources: Sources,
    /// One for each of [`StoredSegment::levels`].
    totals: Vec<GroupTotals>,
    /// The files of each of [`StoredSegment::levels`], as a table.
    pub(super) files: Vec<Arc<Table>>,
    /// It is stored after `stored`. An older build stored none.
    pub(super) census: Option<Census>,
    /// The [`Table::dialect_digest`] of each source file. It is stored after `census`, and an older build stored none.
    pub(super) dialect_digests: Vec<u64>,
    is_damaged: AtomicBool,
    memory_bytes: u64,
}

/// A build writes its two long lists plain, and they are packed as they are read.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredSegment<SourceList = Sources, Runs = SourceRuns> {
    design: SampleDesign,
    /// See [`Table::reading_digest`].
    reading_digest: u128,
    pub(super) source_files: Vec<FileEntry>,
    /// The blocks that the segment covers, including those from which no row was drawn.
    sources: SourceList,
    /// The levels that have any rows, from the lowest.
    pub(super) levels: Vec<SegmentLevel<Runs>>,
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub(super) lists: Option<BlockLists>,
}

/// What a build has written.
#[derive(Default, Serialize, Deserialize)]
pub struct BuildOutput {
    /// What its writers gave, with each level's in the table's order.
    pub files: Vec<SampleFile>,
    /// The census of the blocks that it sampled.
    pub census: Census,
    /// The lists of all its sources, if it has a key.
    pub lists: Option<BlockLists>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SegmentLevel<Runs> {
    pub(super) level: Level,
    index_of_files: Bytes,
    /// One for each block of the files. Their sources are numbered within [`StoredSegment::sources`].
    pub(super) groups: Vec<RowGroup<Runs>>,
}

impl Segment {
    /// Indexes what `build` wrote of the sorted `blocks` of `table`, and gives the bytes to store.
    pub fn index(
        build: JobId,
        table: &Table,
        design: SampleDesign,
        blocks: &[BlockId],
        BuildOutput { mut files, census: scanned, lists }: BuildOutput,
    ) -> Result<(Segment, Bytes), Failure> {
        let (source_files, mut sources) = describe_sources(table, blocks);
        for (source, rows) in files.iter_mut().flat_map(|file| &mut file.groups).flat_map(|group| &mut group.sources) {
            *source = blocks.binary_search(source).map_err(|_| not_as_written())? as u32;
            sources[*source as usize].sampled_weight += u64::from(*rows);
        }
        if table.format() != Format::Parquet {
            weigh_in_bytes(table, blocks, &mut sources, scanned.rows);
        }
        note_extreme_rows(table, blocks, &files, &mut sources);
        let of_merged = table.sample().map_or(Some(Census::default()), |merged| merged.census());
        let census = of_merged.map(|mut all| {
            all.add(&scanned);
            all
        });
        files.sort_by_key(|file| file.level);
        let levels = Vec::from_iter(files.chunk_by(|a, b| a.level == b.level));
        let threads = thread_pool(files.len().clamp(1, ATTACHING_THREADS))?;
        let levels = threads.install(|| in_parallel(&levels, |files| index_level(table, files)))?;
        let stored =
            StoredSegment { design, reading_digest: table.reading_digest()?, source_files, sources, levels, lists };
        let mut source_numbers = Vec::from_iter(blocks.iter().map(|&block| table.index.layout.block(block).file));
        source_numbers.dedup();
        let dialect_digests = source_numbers.into_iter().map(|file| table.dialect_digest(file));
        let dialect_digests = dialect_digests.collect::<Result<Vec<_>, _>>()?;
        let bytes = stored::encode(&(stored, census, dialect_digests));
        let id = SegmentId { build, index: TableVersion(xxh3_128(&bytes)) };
        Ok((Segment::from_bytes(id, &bytes)?, bytes))
    }

    /// Decodes the bytes that [`Segment::index`] gave. It touches none of the segment's files.
    pub fn from_bytes(id: SegmentId, bytes: &[u8]) -> Result<Segment, Failure> {
        let mut reader = RecordReader::open(bytes)?;
        let mut stored: StoredSegment = reader.take().map_err(unreadable)?;
        let (census, dialect_digests) = reader.take_appended().map_err(unreadable)?.unwrap_or_default();
        let files =
            stored.levels.iter_mut().map(|level| Table::from_bytes(&take(&mut level.index_of_files)).map(Arc::new));
        let files: Vec<_> = files.collect::<Result<_, _>>()?;
        if !stored.levels.iter().all(|it| RowGroup::are_in_order(&it.groups)) {
            return Err(not_as_written());
        }
        let sources = take(&mut stored.sources);
        let of_groups = stored.levels.iter().flat_map(|level| &level.groups).map(RowGroup::memory_bytes);
        let of_files = stored.source_files.iter().map(|file| size_of_val(file) + file.path.len() + size_of::<u64>());
        let own_bytes =
            of_groups.chain(of_files).sum::<usize>() + sources.memory_bytes() + 2 * stored::encode(&stored.lists).len();
        let memory_bytes = own_bytes as u64 + files.iter().map(|files| files.memory_bytes()).sum::<u64>();
        let row_weight =
            sources.sampled_weights.total() as f64 / files.iter().map(|it| it.total_weight()).sum::<u64>() as f64;
        Ok(Segment {
            id,
            files,
            totals: stored.levels.iter().map(|level| GroupTotals::new(&level.groups, row_weight)).collect(),
            sources,
            stored,
            census,
            dialect_digests,
            is_damaged: AtomicBool::new(false),
            memory_bytes,
        })
    }

    /// For a segment that was just decoded: see [`Table::following_move_to`].
    pub fn following_move_to(mut self, cluster_folder: &Path) -> Segment {
        let moved = |files| Arc::new(Table::following_move_to(Arc::unwrap_or_clone(files), cluster_folder));
        self.files = self.files.into_iter().map(moved).collect();
        self
    }

    /// What a job pins it by.
    pub fn id(&self) -> SegmentId {
        self.id
    }

    /// Which rows it holds.
    pub fn design(&self) -> &SampleDesign {
        &self.stored.design
    }

    /// How many rows its files have.
    pub fn rows(&self) -> u64 {
        self.files.iter().map(|files| files.total_weight()).sum()
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        let of_lists = self.stored.lists.iter().flat_map(|lists| &lists.files).map(|file| file.bytes);
        self.files.iter().map(|files| files.index.layout.files.bytes()).chain(of_lists).sum()
    }

    /// About how much memory this index takes.
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Whether this process has found one of its blocks lost or damaged.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Whether it was drawn from files that were read as those of `table` are.
    ///
    /// A stream's files are always read in one way, and only its own segments are offered to its table. Its digest holds
    /// the path of the shared store, which changes if the cluster is moved.
    pub(super) fn is_read_like(&self, table: &Table) -> Result<bool, Failure> {
        let (columns, fields) = (self.columns().unwrap_or(table.schema().fields()), table.schema().fields());
        let is_in_place =
            |key: &SampleKey| columns.get(key.column).map(|it| it.name()) == fields.get(key.column).map(|it| it.name());
        Ok(table.index.layout.folder.is_managed()
            || self.stored.reading_digest == table.reading_digest_of(columns)?
                && self.design().key.iter().all(is_in_place))
    }

    /// The columns that its table had. `None` if it has no file to tell by.
    fn columns(&self) -> Option<&[FieldRef]> {
        Some(self.files.first()?.schema().fields().split_last_chunk::<{ ADDRESS_COLUMNS.len() }>()?.0)
    }

    /// Where the segment's own `column` is among those of a `later` schema.
    pub(super) fn position_in(&self, later: &Schema, column: usize) -> usize {
        self.columns().and_then(|columns| later.index_of(columns[column].name()).ok()).unwrap_or(column)
    }

    /// The row groups of the level at this place.
    pub(super) fn groups(&self, place: usize) -> LevelGroups<'_> {
        LevelGroups { groups: &self.stored.levels[place].groups, totals: &self.totals[place] }
    }

    pub(super) fn note_damage(&self, why: &str) {
        if !self.is_damaged.swap(true, Relaxed) {
            // What follows the cause is advice for a table's own files, which a user must mend.
            let why = why.rsplit_once(": ").map_or(why, |(cause, _advice)| cause);
            tracing::warn!(why, "part of a table's sample is damaged; the table is read instead until it is rebuilt");
        }
    }
}

impl Table {
    /// A digest of all that decides, besides a file's own bytes, which rows and values a block yields.
    pub(super) fn reading_digest(&self) -> Result<u128, Failure> {
        self.reading_digest_of(self.schema().fields())
    }

    /// The digest that the table had with these `earlier` columns, if it has only gained others since. A new column of a
    /// folder of Parquet is null in all the earlier files, and so reads as it should from a sample that lacks it.
    pub(super) fn reading_digest_of(&self, earlier: &[FieldRef]) -> Result<u128, Failure> {
        let (layout, fields) = (&self.index.layout, &self.schema().fields()[..]);
        let is_kept =
            |old: &FieldRef| fields.iter().any(|it| it.name() == old.name() && it.data_type() == old.data_type());
        let has_only_gained = layout.format == Format::Parquet
            && layout.folder.log_schema.is_none()
            && earlier.len() < fields.len()
            && earlier.iter().all(is_kept)
            && ADDRESS_COLUMNS.iter().all(|name| find_field(self.schema().fields(), name).is_none());
        let fields = if has_only_gained { earlier } else { fields };
        let columns = Vec::from_iter(fields.iter().map(|it| (it.name(), it.data_type().to_string())));
        let TableDefinition {
            path,
            schema,
            skip_bad_records,
            csv,
            text,
            snapshot: _,
            continuation: _,
            newest_metadata: _,
        } = &layout.definition;
        let (path, folder) =
            self.file_list().map_or((path, &layout.folder.path), |it| (&it.definition.path, &it.first_folder));
        let described = (path, schema, skip_bad_records, folder, layout.format, columns);
        let mut described = postcard::to_stdvec(&described).map_err(unreadable)?;
        // The samples of streams, and of tables that the previous release indexed, must keep their digests.
        if !layout.folder.is_managed() && !layout.predates_csv_options {
            // A new file can change how the quotes of the others are read.
            let has_backslashes = layout.dialects.has_quoting(CsvQuoting::Backslash);
            described = postcard::to_extend(&(csv, has_backslashes), described).map_err(unreadable)?;
        }
        // What becomes of a line of totals is in its file's dialect.
        if *text != (TextOptions { keep_totals: text.keep_totals, ..TextOptions::default() }) {
            let TextOptions {
                date_format,
                null_markers,
                decimal_comma,
                encoding,
                skip_lines,
                keep_empty_rows,
                keep_totals: _,
            } = text;
            let text = (date_format, null_markers, decimal_comma, encoding, skip_lines, keep_empty_rows);
            described = postcard::to_extend(&text, described).map_err(unreadable)?;
        }
        if let Some(edition @ 1..) = self.index.reading_rules() {
            described = postcard::to_extend(&edition, described).map_err(unreadable)?;
        }
        Ok(xxh3_128(&described))
    }

    /// A digest of how one file's records are split into columns. For CSV, that can change while the file does not: one
    /// with no header takes its columns from another.
    pub(super) fn dialect_digest(&self, file: u32) -> Result<u64, Failure> {
        if !matches!(self.format(), Format::Csv | Format::JsonLines) {
            return Ok(0);
        }
        let Dialect { csv, header_bytes, columns, style, assumptions: _, footer } = self.index.layout.dialects.of(file);
        let (is_spaced, csv) = (csv.is_some_and(|it| it.is_spaced), csv.map(|it| (it.delimiter, it.quoting)));
        // An index of format 4 has no style, and one of format 5 no spaces or footer. Their samples must keep their digests.
        let described = match style {
            None if csv.is_none() => return Ok(0),
            None => postcard::to_stdvec(&(csv, header_bytes, columns)),
            Some(style) if footer.is_none() && !is_spaced => postcard::to_stdvec(&(csv, header_bytes, columns, style)),
            Some(style) => postcard::to_stdvec(&(csv, header_bytes, columns, style, is_spaced, footer)),
        };
        Ok(xxh3_64(&described.map_err(unreadable)?))
    }
}

fn describe_sources(table: &Table, blocks: &[BlockId]) -> (Vec<FileEntry>, Vec<Source>) {
    let layout = &table.index.layout;
    let blocks = Vec::from_iter(blocks.iter().map(|&block| layout.block(block)));
    let (mut files, mut sources) = (Vec::new(), Vec::new());
    for of_file in blocks.chunk_by(|a, b| a.file == b.file) {
        let file = files.len() as u32;
        sources.extend(of_file.iter().map(|&block| Source {
            block: Block { file, ..block },
            sampled_weight: 0,
            extremes: ExtremeRows::default(),
        }));
        files.push(layout.files[of_file[0].file as usize].clone());
    }
    (files, sources)
}

/// Turns the sampled rows of each of these `blocks` of text into bytes. Nobody records how many a record took, so each
/// block gives the share that the sample has of the `scanned_rows`. A block of a merged segment gives what it did.
fn weigh_in_bytes(table: &Table, blocks: &[BlockId], sources: &mut [Source], scanned_rows: u64) {
    let merged_weight = |block| {
        table.sample().filter(|_| table.is_covered_by_sample(block)).map(|merged| merged.weight_taken_from(block))
    };
    let scanned = sources.iter().zip(blocks).filter(|&(_, &block)| merged_weight(block).is_none());
    let share = scanned.map(|(source, _)| source.sampled_weight).sum::<u64>() as f64 / scanned_rows.max(1) as f64;
    for (source, &block) in sources.iter_mut().zip(blocks) {
        // A block with no weight left would not be read, though it may still have rows.
        let most = source.block.weight.saturating_sub(1);
        source.sampled_weight = merged_weight(block).unwrap_or((share * source.block.weight as f64) as u64).min(most);
    }
}

fn index_level(table: &Table, files: &[SampleFile]) -> Result<SegmentLevel<Vec<(u32, u32)>>, Failure> {
    let joined = Table::join(&in_parallel(files, |file| index_verified(file).map(Arc::new))?, None)?;
    check_types(table, &joined)?;
    let groups = Vec::from_iter(files.iter().flat_map(|file| file.groups.iter().cloned()));
    if groups.len() != joined.block_count() as usize {
        return Err(not_as_written());
    }
    Ok(SegmentLevel { level: files[0].level, index_of_files: joined.to_bytes(), groups })
}

/// Indexes one of a sample's files. Its footer is checked now, because a block that damaged statistics rule out is never
/// read, and its rows would go missing unseen.
fn index_verified(file: &SampleFile) -> Result<Table, Failure> {
    let indexed = Table::index_file_here(file.location.clone())?;
    let layout = &indexed.index.layout;
    for (entry, group) in layout.files.iter().zip(&file.groups) {
        group.checksums.verify_footer(&layout.folder.open(entry)?)?;
    }
    Ok(indexed)
}

/// A value that came back from Parquet in another type might compare or add up differently.
fn check_types(table: &Table, copy: &Table) -> Result<(), Failure> {
    let mut pairs = table.schema().fields().iter().zip(copy.schema().fields());
    match pairs.find(|(own, copy)| own.name() != copy.name() || own.data_type() != copy.data_type()) {
        Some((own, _)) => Err(Failure::Permanent(format!("Parquet cannot hold the column {} as it is", own.name()))),
        None => Ok(()),
    }
}

fn not_as_written() -> Failure {
    Failure::Permanent("the sample's files are not as they were written".to_owned())
}

fn unreadable(error: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("the index of a table's sample is unreadable: {error}"))
}
