//! One segment that a [build](super::sample_build) makes, and how its reducers and its coordinator write its files.
//!
//! Invariant: a reducer's result, and the build's list, name only files that are stored.

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::error::ArrowError;
use bytes::Bytes;
use firstlight_compute::{Pages, Result, budget, runs};
use firstlight_model::{EXTREME_LEVEL, Failure, Level, Plan};
use firstlight_storage::tables::{
    BlockLists, BuildOutput, Census, ListFile, ListWriter, SampleFile, SampleWriter, StoreFile, Table, Thresholds,
};
use serde::{Deserialize, Serialize};

use crate::cluster::wire::{decode, encode};
use crate::jobs::sample_pieces::{CANDIDATE_COLUMN, PieceCodec, uncopyable};
use crate::jobs::sample_plan::{SegmentPlan, sources_of};
use crate::jobs::sample_shuffle::{Coalescer, Entry, HashLayout, LIST_LEVEL};
use crate::jobs::sample_uploads::Uploads;

/// Small pieces are decoded together, so this bounds the memory that the extreme rows take while they are written.
const PIECES_AT_ONCE: usize = 256;

/// One segment's part of a build's program.
pub(super) struct SegmentBuild {
    pub(super) table: Table,
    pub(super) plan: SegmentPlan,
    pub(super) hashes: HashLayout,
    codec: PieceCodec,
}

/// What one reducer gives the coordinator.
#[derive(Default, Serialize, Deserialize)]
struct Written {
    thresholds: Thresholds,
    /// That of the whole build.
    census: Census,
    files: Vec<SampleFile>,
    lists: Vec<ListFile>,
    /// An encoded page of the pieces of its extreme rows. The screen's budget bounds those of all reducers together.
    extremes: Bytes,
}

impl SegmentBuild {
    /// Fails at once if the table is one that cannot be sampled.
    pub(super) fn new(job: &Plan, table: Table, plan: SegmentPlan) -> Result<SegmentBuild> {
        SampleWriter::new(&table, &plan.design, &mut |_| Ok(String::new()))?;
        let (blocks, partitions) = (sources_of(&table, &job.scan), plan.partitions.clone());
        let hashes = HashLayout { levels: plan.design.levels, blocks, partitions, reducers: job.reducers };
        Ok(SegmentBuild { codec: PieceCodec::new(table.schema()), table, plan, hashes })
    }

    pub(super) fn piece(&self, level: Level, rows: &RecordBatch) -> Result<Entry> {
        Entry::piece(&self.codec, &self.hashes, level, rows)
    }

    /// Writes the files of one of the segment's partitions, and gives what [`SegmentBuild::finish`] needs of it.
    pub(super) fn reduce(&self, state: Pages<'_>, uploads: &Uploads<'_>) -> Result<Bytes> {
        let mut store_file = |bytes: Bytes| uploads.start(&bytes, "parquet");
        let mut writer = self.writer(&mut store_file)?;
        let mut store_list = |bytes: Bytes| uploads.start(&bytes, "lists");
        let mut lists = self.plan.lists.map(|design| ListWriter::new(design, &mut store_list));
        let (mut written, mut extremes) = (Written::default(), Vec::new());
        let (mut unwritten, mut their_level) = (Coalescer::default(), 0);
        for page in state {
            let mut ranked = Vec::new();
            for entry in Entry::all_in(&page?) {
                budget::check()?;
                match entry.level() {
                    None => {
                        let tally = entry.tally()?;
                        written.thresholds = Thresholds::choose(&self.plan.screen, &tally);
                        written.census = tally.census(&written.thresholds);
                    }
                    Some(EXTREME_LEVEL) => extremes.extend(self.extremes_of(&entry, &written.thresholds)?),
                    Some(LIST_LEVEL) => lists.iter_mut().try_for_each(|lists| entry.write_list(lists))?,
                    Some(_) => ranked.push(entry),
                }
            }
            for pieces in ranked.chunk_by(|a, b| a.level() == b.level()) {
                if let Some(level) = pieces[0].level().filter(|&level| level != their_level) {
                    unwritten.take()?.map_or(Ok(()), |rows| writer.write(their_level, &rows))?;
                    their_level = level;
                }
                self.write((their_level, pieces), &written.thresholds, &mut unwritten, &mut writer)?;
            }
        }
        unwritten.take()?.map_or(Ok(()), |rows| writer.write(their_level, &rows))?;
        written.lists = lists.map(ListWriter::finish).transpose()?.unwrap_or_default();
        written.files = writer.finish()?;
        uploads.finish()?;
        Ok(encode(&Written { extremes: runs::encode(&Entry::page_of(extremes)?)?, ..written }))
    }

    /// Writes the extreme rows, and lists all the segment's files. `partitions` are the results of its own.
    pub(super) fn finish(&self, partitions: &[Bytes], uploads: &Uploads<'_>) -> Result<BuildOutput> {
        let partitions = partitions.iter().map(|it| decode(it)).collect::<Result<Vec<Written>>>()?;
        // Reducers that disagreed could have put a row in two levels, or in none.
        if partitions.windows(2).any(|pair| pair[0].thresholds != pair[1].thresholds) {
            return Err(Failure::Permanent(
                "the nodes disagree on which rows are extreme; run one version everywhere, and add the table again"
                    .into(),
            ));
        }
        let (thresholds, census) =
            partitions.first().map(|it| (it.thresholds.clone(), it.census.clone())).unwrap_or_default();
        let mut files = self.write_extremes(&partitions, &thresholds, uploads)?;
        uploads.finish()?;
        let list_files = Vec::from_iter(partitions.iter().flat_map(|it| it.lists.iter().cloned()));
        files.extend(partitions.into_iter().flat_map(|it| it.files));
        Ok(BuildOutput { files, census, lists: self.plan.lists.map(|design| BlockLists { design, files: list_files }) })
    }

    fn writer<'a>(&'a self, store_file: StoreFile<'a>) -> Result<SampleWriter<'a>> {
        let memory_bytes = budget::node_limit_bytes().unwrap_or(u64::MAX);
        Ok(SampleWriter::new(&self.table, &self.plan.design, store_file)?.within(memory_bytes))
    }

    /// The piece of those rows of a piece of candidates that are extreme, if any are.
    fn extremes_of(&self, candidates: &Entry, thresholds: &Thresholds) -> Result<Option<Entry>> {
        let Some(rows) = self.codec.decode(&[candidates.as_piece()]).next().transpose()? else { return Ok(None) };
        let rows = rows_of_level(&rows, EXTREME_LEVEL, thresholds).map_err(uncopyable)?;
        (rows.num_rows() > 0).then(|| self.piece(EXTREME_LEVEL, &rows).map(Entry::unscattered)).transpose()
    }

    /// Writes the rows of some pieces of one level, but for the last few, which stay `unwritten`.
    fn write(
        &self,
        (level, pieces): (Level, &[Entry]),
        thresholds: &Thresholds,
        unwritten: &mut Coalescer,
        writer: &mut SampleWriter<'_>,
    ) -> Result<()> {
        for rows in self.codec.decode(&Vec::from_iter(pieces.iter().map(Entry::as_piece))) {
            budget::check()?;
            let mut rows = rows_of_level(&rows?, level, thresholds).map_err(uncopyable)?;
            rows.remove_column(CANDIDATE_COLUMN);
            unwritten.push(rows)?.map_or(Ok(()), |rows| writer.write(level, &rows))?;
        }
        Ok(())
    }

    /// Writes the level of extreme rows. One writer gives it a few full row groups, which every query reads first.
    fn write_extremes(
        &self,
        partitions: &[Written],
        thresholds: &Thresholds,
        uploads: &Uploads<'_>,
    ) -> Result<Vec<SampleFile>> {
        let pages = partitions.iter().map(|it| runs::decode(it.extremes.clone())).collect::<Result<Vec<_>>>()?;
        let mut pieces = Vec::from_iter(pages.iter().flat_map(Entry::all_in));
        Entry::sort(&mut pieces);
        let mut store_file = |bytes: Bytes| uploads.start(&bytes, "parquet");
        let (mut writer, mut unwritten) = (self.writer(&mut store_file)?, Coalescer::default());
        writer.set_thresholds(thresholds.clone());
        for some in pieces.chunks(PIECES_AT_ONCE) {
            self.write((EXTREME_LEVEL, some), thresholds, &mut unwritten, &mut writer)?;
        }
        unwritten.take()?.map_or(Ok(()), |rows| writer.write(EXTREME_LEVEL, &rows))?;
        writer.finish()
    }
}

/// The rows of a piece that belong in its level. A candidate that was also drawn by rank has come in two pieces, and this
/// keeps it in just one. Any other row stays where it is.
fn rows_of_level(piece: &RecordBatch, level: Level, thresholds: &Thresholds) -> Result<RecordBatch, ArrowError> {
    let is_candidate = piece.column(CANDIDATE_COLUMN).as_boolean().values();
    let is_extreme = thresholds.extremes(&piece.columns()[CANDIDATE_COLUMN + 1..], is_candidate)?;
    let belongs = if level == EXTREME_LEVEL { &is_extreme | &!is_candidate } else { !&is_extreme };
    filter_record_batch(piece, &belongs.into())
}
