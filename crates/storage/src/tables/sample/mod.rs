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

mod census;
mod checksums;
mod coverage;
mod design;
mod drawn;
mod encodings;
mod extremes;
mod key;
mod key_bytes;
mod lowest_levels;
mod read;
mod screen;
mod segment;
mod sizing;
mod thresholds;
mod unsampled;
mod writer;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use firstlight_model::api::BlockReceipt;
use firstlight_model::{BlockId, EXTREME_LEVEL, Failure, Level, PinnedTable, SampleLevel, SegmentId, TableVersion};
use xxhash_rust::xxh3::xxh3_128;

pub use self::census::Census;
pub use self::coverage::{SampleCoverage, SegmentCoverage};
pub use self::design::{Ranks, SampleDesign, SampledRow};
pub use self::drawn::DrawnRows;
pub use self::encodings::EXAMINED_ROWS;
pub use self::screen::{Screen, Tally};
pub use self::segment::Segment;
pub use self::thresholds::Thresholds;
pub use self::unsampled::UnsampledRows;
use self::writer::RowGroup;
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
    with_fewer_levels: Arc<[OnceLock<Sample>]>,
}

#[derive(Clone)]
struct SampleIndex {
    design: SampleDesign,
    /// There is at least one, and they all have one design.
    segments: Vec<Arc<Segment>>,
    coverage: Arc<SampleCoverage>,
    /// The sample's blocks, by level with the extreme rows first, then by segment, and then in the table's order.
    blocks: Vec<SampleBlock>,
    /// For each of the table's own blocks, the weight of the rows that the sample holds.
    sampled_weights: Vec<u64>,
    /// For each of the table's own blocks that has extreme rows: which segment covers it, and which source it is there.
    extreme_sources: BTreeMap<BlockId, (usize, usize)>,
    /// By column, what [`Sample::ordinary_bounds`] gives where that is not just the table's bounds.
    narrowed_bounds: OnceLock<BTreeMap<usize, [ArrayRef; 2]>>,
}

/// One of the sample's blocks, which is the row group `segments[segment].stored.levels[level].groups[group]`.
#[derive(Clone)]
struct SampleBlock {
    segment: usize,
    level: usize,
    group: usize,
    /// In the table's unit: rows for Parquet, and bytes for text. Rows of files that are gone do not count.
    weight: u64,
    source_span: Range<BlockId>,
}

impl Table {
    /// The table's sample, if it has one that holds any rows.
    pub fn sample(&self) -> Option<&Sample> {
        self.sample.as_ref().filter(|sample| sample.files.block_count() > 0)
    }

    /// Whether the table's sample has all the sampled rows of one of its blocks. If not, it has none of them.
    pub fn is_covered_by_sample(&self, block: BlockId) -> bool {
        self.sample.as_ref().is_some_and(|sample| sample.index.coverage.is_covered[block as usize])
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
        let files = std::collections::HashSet::<_>::from_iter(&self.index.layout.files);
        let former_files = former.index.layout.files.iter();
        let balance = former_files.map(|file| file.size_bytes as i64 * if files.contains(file) { 1 } else { -1 });
        balance.sum::<i64>() >= 0 && self.reading_digest().ok() == former.reading_digest().ok()
    }

    /// The same table with these segments as its sample. They must have one design, and this table's columns.
    pub fn with_sample(&self, segments: Vec<Arc<Segment>>) -> Result<Table, Failure> {
        let Some(design) = segments.first().map(|segment| segment.design()) else { return Ok(self.clone()) };
        let reading_digest = self.reading_digest()?;
        if segments.iter().any(|it| it.design() != design || !it.is_read_like(self, reading_digest)) {
            return Err(Failure::Permanent("the segments of a table's sample do not belong together".to_owned()));
        }
        let ids = Vec::from_iter(segments.iter().flat_map(|segment| segment.id().index.0.to_le_bytes()));
        let version = TableVersion(xxh3_128(&[&ids[..], &self.files_version.0.to_le_bytes()].concat()));

        let mut levels = Vec::new();
        for (place, segment) in segments.iter().enumerate() {
            levels.extend(segment.stored.levels.iter().enumerate().map(|(level, it)| (it.level, place, level)));
        }
        levels.sort_by_key(|&(level, ..)| (level != EXTREME_LEVEL, level));
        let parts = Vec::from_iter(levels.iter().map(|&(_, segment, level)| segments[segment].files[level].clone()));
        // The files' version depends only on the segments, so their decoded columns stay cached while the table changes.
        let files = match parts.is_empty() {
            true => Table::without_rows((**self.schema()).clone())?,
            false => Table::join(&parts, Some(ids.into()))?,
        };
        let coverage = SampleCoverage::of(self, &segments)?;
        let index = SampleIndex::new(segments, coverage, &levels);
        Ok(Table { version, sample: Some(Sample::new(Arc::new(index), Arc::new(files), false)), ..self.clone() })
    }
}

impl SampleIndex {
    /// `levels` lists the levels of all the segments in the sample's order, each with its segment's index and its own
    /// index in that segment.
    fn new(segments: Vec<Arc<Segment>>, coverage: SampleCoverage, levels: &[(Level, usize, usize)]) -> SampleIndex {
        let (mut sampled_weights, mut weights_per_row) = (vec![0; coverage.is_covered.len()], Vec::new());
        for (segment, covered) in segments.iter().zip(&coverage.segments) {
            let weights = segment.stored.sources.iter().map(|source| source.sampled_weight);
            weights_per_row.push(weights.clone().sum::<u64>() as f64 / segment.rows() as f64);
            for (block, weight) in covered.blocks.iter().zip(weights).filter_map(|(it, weight)| Some(((*it)?, weight)))
            {
                sampled_weights[block as usize] = weight;
            }
        }
        let mut blocks = Vec::new();
        for &(_, segment, level) in levels {
            for (group, RowGroup { sources, .. }) in segments[segment].stored.levels[level].groups.iter().enumerate() {
                let remaining = sources.iter().filter(|it| coverage.segments[segment].blocks[it.0 as usize].is_some());
                let rows: u64 = remaining.map(|&(_, rows)| u64::from(rows)).sum();
                let weight = ((rows as f64 * weights_per_row[segment]).round() as u64).max(rows.min(1));
                let own_blocks = sources.iter().filter_map(|it| coverage.segments[segment].blocks[it.0 as usize]);
                let source_span = own_blocks.clone().min().unwrap_or(0)..own_blocks.max().map_or(0, |last| last + 1);
                blocks.push(SampleBlock { segment, level, group, weight, source_span });
            }
        }
        let mut extreme_sources = BTreeMap::new();
        for (place, (segment, covered)) in segments.iter().zip(&coverage.segments).enumerate() {
            let with_extremes = segment.stored.sources.iter().enumerate().filter(|(_, it)| !it.extremes.is_empty());
            extreme_sources.extend(with_extremes.filter_map(|(at, _)| Some((covered.blocks[at]?, (place, at)))));
        }
        SampleIndex {
            design: segments[0].design().clone(),
            segments,
            coverage: Arc::new(coverage),
            blocks,
            sampled_weights,
            extreme_sources,
            narrowed_bounds: OnceLock::new(),
        }
    }
}

impl Sample {
    /// Which rows it holds.
    pub fn design(&self) -> &SampleDesign {
        &self.index.design
    }

    /// How many blocks it has. They are the first of [`Sample::files`].
    pub fn block_count(&self) -> u32 {
        self.index.blocks.len() as u32
    }

    /// Its files, as a table: for their statistics and for fetching. The first columns are those of the sampled table.
    /// They may also hold rows that the table no longer has, so only [`Sample::read`] may read or count their rows.
    pub fn files(&self) -> &Arc<Table> {
        &self.files
    }

    /// The full path or URL of each file.
    pub fn locations(&self) -> Vec<String> {
        let layout = &self.files.index.layout;
        let end = layout.blocks[..self.index.blocks.len()].last().map_or(0, |last| last.file as usize + 1);
        let files = layout.files[..end].iter().skip(self.unused_files() as usize);
        files.map(|file| layout.folder.path_of(file).display().to_string()).collect()
    }

    /// About how much memory its index keeps alive.
    pub fn memory_bytes(&self) -> u64 {
        self.files.memory_bytes() + self.index.segments.iter().map(|segment| segment.memory_bytes()).sum::<u64>()
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.files.index.layout.files.iter().map(|file| file.size_bytes).sum()
    }

    /// The level of a block, which may be [`EXTREME_LEVEL`].
    pub fn level_of(&self, block: BlockId) -> Level {
        let SampleBlock { segment, level, .. } = self.index.blocks[block as usize];
        self.index.segments[segment].stored.levels[level].level
    }

    /// The level in which a scan reads a block. No estimate is sound without the extreme rows, so they start level zero.
    pub fn scan_level_of(&self, block: BlockId) -> Level {
        self.scan_level(&self.index.blocks[block as usize])
    }

    /// Every level, with the sample's blocks numbered from `first_block` and none of them marked as needed.
    pub fn levels_from(&self, first_block: BlockId) -> Vec<SampleLevel> {
        let start_of = |level| self.index.blocks.partition_point(|block| self.scan_level(block) < level) as BlockId;
        let describe = |level| {
            let (start, end) = (start_of(level), start_of(level + 1));
            let rows = (start..end).map(|block| self.files.weight(block)).sum();
            SampleLevel { blocks: first_block + start..first_block + end, rows, needed: Default::default() }
        };
        (0..self.design().levels).map(describe).collect()
    }

    /// The weight of a block, in the sampled table's unit. It is zero if all its rows are of files that are gone.
    pub fn weight(&self, block: BlockId) -> u64 {
        if self.is_unused(block) { 0 } else { self.index.blocks[block as usize].weight }
    }

    /// The weight of any block of a scan that starts with this sample of `table`, numbered as it is in that scan.
    pub fn weight_in_scan(&self, table: &Table, block: BlockId) -> u64 {
        match block.checked_sub(table.block_count()) {
            None => table.weight(block) - self.weight_taken_from(block),
            Some(sample_block) => self.weight(sample_block),
        }
    }

    /// How much of the weight of one of the table's own blocks is in the sample.
    pub fn weight_taken_from(&self, own_block: BlockId) -> u64 {
        let left_rows = if self.leaves_extremes_in_table { self.extreme_row_count(own_block) } else { 0 };
        self.index.sampled_weights[own_block as usize].saturating_sub(left_rows)
    }

    /// Where the rows that [`Sample::read`] gives of a block are from, in order: one of the table's own blocks, and how
    /// many rows in a row it gave.
    pub fn sources(&self, block: BlockId) -> impl Iterator<Item = (BlockId, u32)> + '_ {
        self.stored_sources(block).filter_map(|(source, rows)| Some((source?, rows)))
    }

    /// The least range of the table's own blocks that holds all of a block's [`Sample::sources`].
    pub fn source_span(&self, block: BlockId) -> Range<BlockId> {
        self.index.blocks[block as usize].source_span.clone()
    }

    /// Where a block's rows are, by their file's place in [`Sample::locations`], if that lists their file. They are split
    /// into stretches by whether their source `is_needed`.
    pub fn receipts(&self, block: BlockId, is_needed: impl Fn(BlockId) -> bool) -> Vec<(BlockReceipt, bool)> {
        let place = self.files.index.layout.blocks[block as usize];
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

    /// Whether a block's rows are read from the table instead.
    fn is_unused(&self, block: BlockId) -> bool {
        self.leaves_extremes_in_table && self.level_of(block) == EXTREME_LEVEL
    }

    /// How many files hold the unused blocks. They come first.
    fn unused_files(&self) -> u32 {
        let unused = self.files.index.layout.blocks.iter().zip(0..).take_while(|&(_, block)| self.is_unused(block));
        unused.last().map_or(0, |(block, _)| block.file + 1)
    }

    fn scan_level(&self, block: &SampleBlock) -> Level {
        let level = self.index.segments[block.segment].stored.levels[block.level].level;
        if level == EXTREME_LEVEL { 0 } else { level }
    }

    fn group(&self, block: BlockId) -> &RowGroup {
        let SampleBlock { segment, level, group, .. } = self.index.blocks[block as usize];
        &self.index.segments[segment].stored.levels[level].groups[group]
    }

    /// Like [`Sample::sources`], for all the rows in the block's file. A source is `None` if it is gone.
    fn stored_sources(&self, block: BlockId) -> impl Iterator<Item = (Option<BlockId>, u32)> + '_ {
        let own_blocks = &self.index.coverage.segments[self.index.blocks[block as usize].segment].blocks;
        self.group(block).sources.iter().map(|&(source, rows)| (own_blocks[source as usize], rows))
    }
}
