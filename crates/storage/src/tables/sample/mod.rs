//! A table's kept sample: a copy of the rows whose rank is below some share, split by rank into levels.
//! The rows with the most extreme values are in a level of their own instead, whatever their ranks.
//!
//! A job that gives estimates reads the sample first, lowest level first, and then the table's own blocks without the
//! sampled rows. The sample's blocks are numbered after the table's, so both keep their numbers whether or not a job
//! uses the sample.
//!
//! A sample is made of [`Segment`]s, each from one build. They need not cover all of the table's blocks, and may hold
//! rows of files that the table no longer has, which are left out when they are read.
//!
//! Invariant: the sample's blocks, and the [`UnsampledRows`] of the table's blocks, together hold every record
//! exactly once. The sample is derived data: a block of it that is lost or damaged is made again from the table.

mod block_lists;
mod census;
mod checksums;
mod coverage;
mod design;
mod drawn;
mod encodings;
mod extremes;
mod ids;
mod key;
mod key_bytes;
mod lowest_levels;
mod near_linear;
mod radix_sort;
mod read;
mod screen;
mod segment;
mod sizing;
mod sources;
mod thresholds;
mod unsampled;
mod weights;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use firstlight_model::api::BlockReceipt;
use firstlight_model::{
    BlockId, BlockSet, EXTREME_LEVEL, Failure, Level, Memo, PinnedTable, SampleLevel, SegmentId, TableVersion,
};
use xxhash_rust::xxh3::xxh3_128;

pub use self::block_lists::{BlockLists, ListDesign, ListFile, ListWriter};
pub use self::census::Census;
pub use self::coverage::{SampleCoverage, SegmentCoverage};
pub use self::design::{Ranks, SampleDesign, SampledRow};
pub use self::drawn::DrawnRows;
pub use self::encodings::EXAMINED_ROWS;
pub use self::screen::{Screen, Tally};
pub use self::segment::{BuildOutput, Segment};
use self::sources::{LevelGroups, SourceRuns};
pub use self::thresholds::Thresholds;
pub use self::unsampled::UnsampledRows;
pub use self::weights::SampleSelection;
use self::writer::{RowGroup, stored_schema};
pub use self::writer::{SampleFile, SampleWriter, StoreFile, decoded_bytes};
use super::Table;

/// The sample of one version of a table. Its methods number its blocks from zero.
#[derive(Clone)]
pub struct Sample {
    index: Arc<SampleIndex>,
    files: Arc<Table>,
    /// See [`Table::without_extreme_level`].
    leaves_extremes_in_table: bool,
    /// By count of levels, what [`Table::sample_with_levels`] has made of this sample so far.
    with_fewer_levels: Arc<[Memo<Sample>]>,
    /// See [`Sample::wholly_sampled`].
    wholly_sampled: Arc<Memo<BlockSet>>,
}

/// A block of a sample, by its segment, its level, and its place among that level's blocks there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SampleBlockName(SegmentId, Level, u32);

#[derive(Clone)]
struct SampleIndex {
    design: SampleDesign,
    /// There is at least one, and they all have one design.
    segments: Vec<Arc<Segment>>,
    coverage: Arc<SampleCoverage>,
    /// The sample's blocks: by level with the extreme rows first, then by segment, and then in the table's order.
    runs: Vec<LevelRun>,
    /// By column, what [`Sample::ordinary_bounds`] gives.
    ordinary_bounds: Arc<[Memo<[ArrayRef; 2]>]>,
}

/// The sample's blocks that are the row groups of one level of one segment.
#[derive(Clone)]
struct LevelRun {
    blocks: Range<BlockId>,
    level: Level,
    segment: usize,
    /// The level's place among the segment's.
    place: usize,
}

impl LevelRun {
    fn scan_level(&self) -> Level {
        if self.level == EXTREME_LEVEL { 0 } else { self.level }
    }
}

impl Table {
    /// The table's sample, if it has one that holds any rows.
    pub fn sample(&self) -> Option<&Sample> {
        self.sample.as_ref().filter(|sample| sample.files.block_count() > 0)
    }

    /// The same table, for a planner that may choose among these versions of it, each with a sample of one of its ids.
    pub fn with_key_samples(&self, key_samples: Vec<Arc<Table>>) -> Table {
        Table { key_samples, ..self.clone() }
    }

    /// What [`Table::with_key_samples`] was given. A job pins one sample only, so the tables that it loads have none.
    pub fn key_samples(&self) -> &[Arc<Table>] {
        &self.key_samples
    }

    /// Whether the table's sample has all the sampled rows of one of its blocks. If not, it has none of them.
    pub fn is_covered_by_sample(&self, block: BlockId) -> bool {
        self.sample.as_ref().is_some_and(|sample| !sample.uncovered().contains(block))
    }

    /// The same table, for a reader that cannot give rows different weights, and so would take the extreme rows for
    /// typical ones if they came first. They are left in the table's own blocks, and their level has no weight.
    pub fn without_extreme_level(&self) -> Table {
        let sample = self.sample.clone().map(|sample| Sample::new(sample.index, sample.files, true));
        Table { sample, ..self.clone() }
    }

    /// What a plan stores in order to get this very table again, with its sample.
    pub fn pin(&self, name: &str) -> PinnedTable {
        let segments = self.sample.iter().flat_map(|sample| &sample.index.segments);
        PinnedTable { name: name.to_owned(), version: self.files_version, sample: segments.map(|it| it.id()).collect() }
    }

    /// Whether most of the files of `former`, by size, are in this table too, and are read in the same way.
    pub fn continues(&self, former: &Table) -> bool {
        let files = std::collections::HashSet::<_>::from_iter(self.index.layout.files.iter());
        let former_files = former.index.layout.files.iter();
        let balance = former_files.map(|file| file.size_bytes as i64 * if files.contains(file) { 1 } else { -1 });
        balance.sum::<i64>() >= 0
            && self.reading_digest_of(former.schema().fields()).ok() == former.reading_digest().ok()
    }

    /// The same table with these segments as its sample. They must have one design, and no column that the table lacks.
    pub fn with_sample(&self, segments: Vec<Arc<Segment>>) -> Result<Table, Failure> {
        let Some(design) = segments.first().map(|segment| segment.design()) else { return Ok(self.clone()) };
        if segments.iter().any(|it| it.design() != design || it.is_read_like(self) != Ok(true)) {
            return Err(Failure::Permanent("the segments of a table's sample do not belong together".to_owned()));
        }
        let ids = Vec::from_iter(segments.iter().flat_map(|segment| segment.id().index.0.to_le_bytes()));
        let version = TableVersion(xxh3_128(&[&ids[..], &self.files_version.0.to_le_bytes()].concat()));

        let mut runs = Vec::new();
        for (segment, stored) in segments.iter().map(|it| &it.stored).enumerate() {
            let levels = stored.levels.iter().enumerate();
            runs.extend(levels.map(|(place, it)| LevelRun {
                blocks: 0..it.groups.len() as u32,
                level: it.level,
                segment,
                place,
            }));
        }
        runs.sort_by_key(|run| (run.level != EXTREME_LEVEL, run.level));
        let mut end = 0;
        for run in &mut runs {
            run.blocks = end..end + run.blocks.end;
            end = run.blocks.end;
        }
        let parts = Vec::from_iter(runs.iter().map(|run| segments[run.segment].files[run.place].clone()));
        let files = match parts.is_empty() {
            true => Table::without_rows((**self.schema()).clone())?,
            false => Table::join_as(&stored_schema(self), &parts, Some(ids.into()))?,
        };
        let index = SampleIndex {
            design: design.clone(),
            coverage: Arc::new(SampleCoverage::of(self, &segments)?),
            ordinary_bounds: self.schema().fields().iter().map(|_| Memo::default()).collect(),
            segments,
            runs,
        };
        let sample = Sample::new(Arc::new(index), Arc::new(files), false);
        sample.prepare_bounds(self);
        Ok(Table { version, sample: Some(sample), ..self.clone() })
    }
}

impl Sample {
    /// Which rows it holds.
    pub fn design(&self) -> &SampleDesign {
        &self.index.design
    }

    /// How many blocks it has. They are the first of [`Sample::files`].
    pub fn block_count(&self) -> u32 {
        self.end_of_runs(|_| true)
    }

    /// The table's own blocks of which it has no rows, because it has not been extended to them.
    pub fn uncovered(&self) -> &BlockSet {
        self.index.coverage.uncovered()
    }

    /// Its files, as a table: for their statistics and for fetching. The first columns are those of the sampled table.
    /// They may also hold rows that the table no longer has, so only [`Sample::read`] may read or count their rows.
    pub fn files(&self) -> &Arc<Table> {
        &self.files
    }

    /// The full path or URL of each file.
    pub fn locations(&self) -> Vec<String> {
        let layout = &self.files.index.layout;
        let files =
            layout.files.iter().take(self.files_before(self.block_count()) as usize).skip(self.unused_files() as usize);
        files.map(|file| layout.folder.path_of(file).display().to_string()).collect()
    }

    /// About how much memory its index keeps alive.
    pub fn memory_bytes(&self) -> u64 {
        self.files.memory_bytes() + self.index.segments.iter().map(|segment| segment.memory_bytes()).sum::<u64>()
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.files.index.layout.files.bytes()
    }

    /// The level of a block, which may be [`EXTREME_LEVEL`].
    pub fn level_of(&self, block: BlockId) -> Level {
        self.run_of(block).level
    }

    /// What a block is called in every version of the table that has its segment.
    pub fn name_of(&self, block: BlockId) -> SampleBlockName {
        let run = self.run_of(block);
        SampleBlockName(self.index.segments[run.segment].id(), run.level, block - run.blocks.start)
    }

    /// The level in which a scan reads a block. No estimate is sound without the extreme rows, so they start level zero.
    pub fn scan_level_of(&self, block: BlockId) -> Level {
        self.run_of(block).scan_level()
    }

    /// Every level, with the sample's blocks numbered from `first_block` and none of them marked as needed.
    pub fn levels_from(&self, first_block: BlockId) -> Vec<SampleLevel> {
        let start_of = |level| self.end_of_runs(|run| run.scan_level() < level);
        let describe = |level| {
            let (start, end) = (start_of(level), start_of(level + 1));
            let rows = self.files.weight_of(&(start..end).into());
            SampleLevel { blocks: first_block + start..first_block + end, rows, needed: Default::default() }
        };
        (0..self.design().levels).map(describe).collect()
    }

    /// Where the rows that [`Sample::read`] gives of a block are from, in order: one of the table's own blocks, and how
    /// many rows in a row it gave.
    pub fn sources(&self, block: BlockId) -> impl Iterator<Item = (BlockId, u32)> + '_ {
        self.stored_sources(block).filter_map(|(source, rows)| Some((source?, rows)))
    }

    /// Where a block's rows are, by their file's place in [`Sample::locations`], if that lists their file. They are split
    /// into stretches by whether their source `is_needed`.
    pub fn receipts(&self, block: BlockId, is_needed: impl Fn(BlockId) -> bool) -> Vec<(BlockReceipt, bool)> {
        let place = self.files.index.layout.block(block);
        let Some(sample) = place.file.checked_sub(self.unused_files()) else { return Vec::new() };
        let runs = self.stored_sources(block).map(|(source, rows)| (source.is_some_and(&is_needed), u64::from(rows)));
        let mut end = place.start;
        let stretch = |runs: &[(bool, u64)]| {
            let (first_row, rows) = (end, runs.iter().map(|(_, rows)| rows).sum());
            end += rows;
            (BlockReceipt::Sampled { sample, first_row, rows }, runs[0].0)
        };
        Vec::from_iter(runs).chunk_by(|a, b| a.0 == b.0).map(stretch).collect()
    }

    /// Whether this process has found one of its blocks lost or damaged. New jobs should then do without it.
    pub fn is_damaged(&self) -> bool {
        self.damaged_segments().next().is_some()
    }

    /// The segments of which this process has found a block lost or damaged.
    pub fn damaged_segments(&self) -> impl Iterator<Item = SegmentId> + '_ {
        self.index.segments.iter().filter(|segment| segment.is_damaged()).map(|segment| segment.id())
    }

    /// The same sample, with its files changed by `equip`, which gives them caches.
    pub(super) fn equipped(self, equip: impl FnOnce(Table) -> Table) -> Sample {
        Sample::new(self.index, Arc::new(equip(Arc::unwrap_or_clone(self.files))), self.leaves_extremes_in_table)
    }

    /// Whether a run's rows are read from the table instead.
    fn is_unused(&self, run: &LevelRun) -> bool {
        self.leaves_extremes_in_table && run.level == EXTREME_LEVEL
    }

    /// How many files hold the unused blocks. They come first.
    fn unused_files(&self) -> u32 {
        if self.leaves_extremes_in_table { self.files_before(self.extreme_block_count()) } else { 0 }
    }

    /// How many files hold the blocks before `end`.
    fn files_before(&self, end: BlockId) -> u32 {
        end.checked_sub(1).map_or(0, |last| self.files.index.layout.block(last).file + 1)
    }

    /// The end of the first runs, which are those that `is_early` picks.
    fn end_of_runs(&self, is_early: impl Fn(&LevelRun) -> bool) -> BlockId {
        self.index.runs[..self.index.runs.partition_point(is_early)].last().map_or(0, |run| run.blocks.end)
    }

    fn run_of(&self, block: BlockId) -> &LevelRun {
        &self.index.runs[self.index.runs.partition_point(|run| run.blocks.end <= block)]
    }

    fn groups_of(&self, run: &LevelRun) -> LevelGroups<'_> {
        self.index.segments[run.segment].groups(run.place)
    }

    fn group(&self, block: BlockId) -> &RowGroup<SourceRuns> {
        let run = self.run_of(block);
        &self.groups_of(run).groups[(block - run.blocks.start) as usize]
    }

    /// The segment that covers one of the table's own blocks, and which of its sources the block is.
    fn source_of(&self, own_block: BlockId) -> Option<(&Segment, u32)> {
        let (segment, sources) = self.index.coverage.sources_of(own_block..own_block + 1).next()?;
        Some((&self.index.segments[segment], sources.start))
    }

    /// Like [`Sample::sources`], for all the rows in the block's file. A source is `None` if it is gone.
    fn stored_sources(&self, block: BlockId) -> impl Iterator<Item = (Option<BlockId>, u32)> + '_ {
        let covered = &self.index.coverage.segments[self.run_of(block).segment];
        self.group(block).sources.iter().map(|(source, rows)| (covered.block_of(source), rows))
    }
}
