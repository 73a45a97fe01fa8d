//! The job that builds a segment of a table's kept sample, as a [`Program`].
//!
//! ```text
//! map      a block -> its sampled rows, under hashes that rise with the level and then with the table's order;
//!                     its candidates for extreme rows, under random hashes; and their tally, for every partition
//!                     if the sample is of keys, its part of the block lists, under hashes that rise with the bucket
//!          a block of a segment that is being merged -> its rows, in the level that they had
//! combine  the union of the rows, and the sum of the tallies
//! reduce   one range of hashes -> Parquet files without the rows that the tally shows to be extreme; and those rows
//! finish   the extreme rows, sorted -> Parquet files; the list of all the files, in order
//! ```
//!
//! State is always sorted by hash, and a partition is a range of hashes, so the shuffle itself sorts the sample.
//!
//! Invariant: no data file's name is used twice, and no file is deleted while its build may still be attached. So the
//! list that any coordinator saves, even a deposed one, names a whole segment.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, filter_record_batch, take};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use bytes::Bytes;
use firstlight_compute::{
    ArrowRows, Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, Result, budget, runs,
};
use firstlight_model::{BlockId, Chunk, EXTREME_LEVEL, Failure, JobId, Level, stored};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::{
    BlockLists, BuildOutput, Census, ListDesign, ListFile, ListWriter, Ranks, Sample, SampleDesign, SampleFile,
    SampleWriter, SampledRow, Screen, StoreFile, Table, Tally, Thresholds,
};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::cluster::catalog::sample_folder;
use crate::cluster::wire::{decode, encode};
use crate::jobs::job::Job;
use crate::jobs::sample_pieces::{CANDIDATE_COLUMN, PieceCodec, batch_of, uncopyable, unpacked};
use crate::jobs::sample_plan::{Pilot, list_key, sources_of};
use crate::jobs::sample_shuffle::{Coalescer, Entry, HashLayout, LIST_LEVEL};

/// Small pieces are decoded together, so this bounds the memory that the extreme rows take while they are written.
const PIECES_AT_ONCE: usize = 256;

/// The columns of a build's answer, which only says how many files it wrote.
pub(super) fn answer_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("files", DataType::UInt64, true)]))
}

/// The program of one build.
pub(super) struct SampleBuild {
    job: JobId,
    table: Table,
    design: SampleDesign,
    screen: Screen,
    lists: Option<ListDesign>,
    hashes: HashLayout,
    codec: PieceCodec,
    /// Every column of the table.
    columns: Vec<usize>,
    store: SharedStore,
    runtime: Handle,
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

impl SampleBuild {
    /// Fails at once if the table is one that cannot be sampled.
    pub(super) fn new(
        job: &Job,
        table: Arc<Table>,
        design: SampleDesign,
        pilot: &[u8],
        store: SharedStore,
    ) -> Result<SampleBuild> {
        SampleWriter::new(&table, &design, &mut |_| Ok(String::new()))?;
        let (blocks, Pilot { screen, lists }) = (sources_of(&table, &job.plan.scan), decode(pilot)?);
        Ok(SampleBuild {
            job: job.id,
            hashes: HashLayout { levels: design.levels, blocks, reducers: job.plan.reducers },
            codec: PieceCodec::new(table.schema()),
            design,
            screen,
            lists,
            columns: (0..table.schema().fields().len()).collect(),
            table: table.for_one_pass(),
            store,
            runtime: Handle::current(),
        })
    }

    /// Copies `rows` out of a batch of a block, with the columns of a piece.
    fn copy_rows(
        &self,
        block: BlockId,
        batch: &RecordBatch,
        rows: &[SampledRow],
        is_candidate: &BooleanBuffer,
    ) -> Result<RecordBatch, ArrowError> {
        let candidates = BooleanBuffer::collect_bool(rows.len(), |row| is_candidate.value(rows[row].place as usize));
        let mut columns: Vec<ArrayRef> = vec![
            Arc::new(UInt32Array::from_value(block, rows.len())),
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.position as i64))),
            Arc::new(BooleanArray::from(candidates)),
        ];
        let places = UInt32Array::from_iter_values(rows.iter().map(|row| row.place));
        for (column, field) in batch.columns().iter().zip(self.table.schema().fields()) {
            // Strings keep their dictionary, which saves copying and hashing each row's value.
            let taken = take(column, &places, None)?;
            columns.push(if field.data_type() == &DataType::Utf8 { taken } else { unpacked(&taken)? });
        }
        batch_of(columns)
    }

    fn piece(&self, level: Level, rows: &RecordBatch) -> Result<Entry> {
        Entry::piece(&self.codec, &self.hashes, level, rows)
    }

    fn list_entries(&self, block: BlockId, ranks: &Ranks) -> Vec<Entry> {
        self.lists.map(|design| Entry::of_lists(&self.hashes, design, block, ranks)).unwrap_or_default()
    }

    /// The key, if that is all that is read of one of the table's own blocks, because a merged segment has its rows.
    fn only_key_of(&self, block: BlockId) -> Option<[usize; 1]> {
        self.design.key.as_ref().filter(|_| self.table.is_covered_by_sample(block)).map(|key| [key.column])
    }

    /// If a chunk's block is of one of the segments that are being merged: those segments, and its number among theirs.
    fn locate(&self, block: BlockId) -> Option<(&Sample, BlockId)> {
        self.table.sample().zip(block.checked_sub(self.table.block_count()))
    }

    /// The page of a block of a segment that is being merged. Its rows keep their level, so the table is not read.
    fn copy(&self, merged: &Sample, block: BlockId) -> Result<MapOutput> {
        let columns = [&self.columns[..], &[merged.position_column()]].concat();
        let batches = merged.read(&self.table, block, &columns, &budget::check)?;
        let mut sources = merged.sources(block).flat_map(|(source, rows)| std::iter::repeat_n(source, rows as usize));
        let mut entries = Vec::new();
        for batch in batches {
            let blocks = UInt32Array::from_iter_values(Vec::from_iter(sources.by_ref().take(batch.num_rows())));
            let (own_columns, positions) = batch.columns().split_at(self.columns.len());
            let mut columns: Vec<ArrayRef> = vec![
                Arc::new(blocks.clone()),
                cast(&positions[0], &DataType::Int64).map_err(uncopyable)?,
                Arc::new(BooleanArray::from(BooleanBuffer::new_unset(batch.num_rows()))),
            ];
            columns.extend(own_columns.iter().map(unpacked).collect::<Result<Vec<_>, _>>().map_err(uncopyable)?);
            let (rows, mut first) = (batch_of(columns).map_err(uncopyable)?, 0);
            for of_block in blocks.values().chunk_by(|a, b| a == b) {
                entries.push(self.piece(merged.level_of(block), &rows.slice(first, of_block.len()))?);
                first += of_block.len();
            }
        }
        // A build that only merges must still give its writers a tally.
        entries.extend(Entry::tallies(&self.hashes, &Tally::default()));
        Ok(MapOutput { page: Entry::page_of(entries)?, weight: merged.weight(block), skipped_records: 0 })
    }

    fn writer<'a>(&'a self, store_file: StoreFile<'a>) -> Result<SampleWriter<'a>> {
        let memory_bytes = budget::node_limit_bytes().unwrap_or(u64::MAX);
        Ok(SampleWriter::new(&self.table, &self.design, store_file)?.within(memory_bytes))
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
    fn write_extremes(&self, partitions: &[Written], thresholds: &Thresholds) -> Result<Vec<SampleFile>> {
        let pages = partitions.iter().map(|it| runs::decode(it.extremes.clone())).collect::<Result<Vec<_>>>()?;
        let mut pieces = Vec::from_iter(pages.iter().flat_map(Entry::all_in));
        Entry::sort(&mut pieces);
        let mut store_file = |bytes: Bytes| self.store_file(&bytes, "parquet");
        let (mut writer, mut unwritten) = (self.writer(&mut store_file)?, Coalescer::default());
        writer.set_thresholds(thresholds.clone());
        for some in pieces.chunks(PIECES_AT_ONCE) {
            self.write((EXTREME_LEVEL, some), thresholds, &mut unwritten, &mut writer)?;
        }
        unwritten.take()?.map_or(Ok(()), |rows| writer.write(EXTREME_LEVEL, &rows))?;
        writer.finish()
    }

    /// Stores a data file under a new name, and gives its location.
    fn store_file(&self, bytes: &[u8], suffix: &str) -> Result<String> {
        let key = format!("{}/{:032x}.{suffix}", sample_folder(self.job), rand::random::<u128>());
        // The store's threads free what they are given, which would never be credited to this task. So they get a copy
        // that is not charged to it.
        budget::block_on_uncharged(&self.runtime, async {
            self.store.put_file(&key, Bytes::copy_from_slice(bytes)).await
        })?;
        Ok(self.store.location_of(&key))
    }
}

impl Program for SampleBuild {
    fn schema(&self) -> SchemaRef {
        answer_schema()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        match self.locate(chunk.block) {
            // A job must prefetch all its chunks or none.
            Some(_) => self.table.is_remote().then(|| std::future::ready(Ok(())).boxed()),
            None => {
                self.table.fetch(chunk.block, self.only_key_of(chunk.block).as_ref().map_or(&self.columns, |it| it))
            }
        }
    }

    /// A page holds rows that are already encoded, in pieces that follow the batches, so its bytes may differ harmlessly.
    fn digest(&self, _page: &Page) -> Result<u64> {
        Ok(0)
    }

    fn map(&self, &Chunk { block, .. }: &Chunk) -> Result<MapOutput> {
        if let Some((merged, block)) = self.locate(block) {
            return self.copy(merged, block);
        }
        let mut ranks = self.design.ranks(&self.table, block)?;
        let mut entries = self.list_entries(block, &ranks);
        if self.only_key_of(block).is_some() {
            entries.extend(Entry::tallies(&self.hashes, &Tally::default()));
            return Ok(MapOutput {
                page: Entry::page_of(entries)?,
                weight: self.table.weight(block),
                skipped_records: 0,
            });
        }
        let mut batches = self.table.dictionary_batches(block, &self.columns)?;
        let mut by_level = BTreeMap::<Level, Coalescer>::new();
        let mut tally = Tally::of_keys(&ranks);
        let mut emit = |level: Level, rows: Option<RecordBatch>| {
            rows.map(|rows| self.piece(level, &rows)).transpose().map(|piece| entries.extend(piece))
        };
        for batch in batches.by_ref() {
            budget::check()?;
            let batch = batch?;
            let is_candidate = self.screen.candidates(&self.table, block, &batch, &mut tally).map_err(uncopyable)?;
            let rows = ranks.next_by_level(&is_candidate);
            let (copies, mut first) = (self.copy_rows(block, &batch, &rows, &is_candidate).map_err(uncopyable)?, 0);
            for of_level in rows.chunk_by(|a, b| a.level == b.level) {
                let level = of_level[0].level;
                emit(level, by_level.entry(level).or_default().push(copies.slice(first, of_level.len()))?)?;
                first += of_level.len();
            }
        }
        by_level.iter_mut().try_for_each(|(&level, rest)| emit(level, rest.take()?))?;
        entries.extend(Entry::tallies(&self.hashes, &tally));
        let page = Entry::page_of(entries)?;
        Ok(MapOutput { page, weight: self.table.weight(block), skipped_records: batches.skipped_records() })
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        Entry::page_of(pages.iter().flat_map(Entry::all_in).collect())
    }

    fn reduce(&self, state: Pages<'_>, _: &Coverage) -> Result<Bytes> {
        let mut store_file = |bytes: Bytes| self.store_file(&bytes, "parquet");
        let mut writer = self.writer(&mut store_file)?;
        let mut store_list = |bytes: Bytes| self.store_file(&bytes, "lists");
        let mut lists = self.lists.map(|design| ListWriter::new(design, &mut store_list));
        let (mut written, mut extremes) = (Written::default(), Vec::new());
        let (mut unwritten, mut their_level) = (Coalescer::default(), 0);
        for page in state {
            let mut ranked = Vec::new();
            for entry in Entry::all_in(&page?) {
                budget::check()?;
                match entry.level() {
                    None => {
                        let tally = entry.tally()?;
                        written.thresholds = Thresholds::choose(&self.screen, &tally);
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
        Ok(encode(&Written { files: writer.finish()?, extremes: runs::encode(&Entry::page_of(extremes)?)?, ..written }))
    }

    fn finish(&self, partitions: &[Bytes], _: &Coverage) -> Result<ProgramAnswer> {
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
        let mut files = self.write_extremes(&partitions, &thresholds)?;
        let list_files = Vec::from_iter(partitions.iter().flat_map(|it| it.lists.iter().cloned()));
        files.extend(partitions.into_iter().flat_map(|it| it.files));
        let (count, lists) = (files.len() as u64, self.lists.map(|design| BlockLists { design, files: list_files }));
        let list = stored::encode(&BuildOutput { files, census, lists });
        budget::block_on_uncharged(&self.runtime, async { self.store.put(&list_key(self.job), list).await })?;
        let count = Arc::new(UInt64Array::from_value(count, 1));
        let answer = RecordBatch::try_new(answer_schema(), vec![count]).map_err(uncopyable)?;
        Ok(ProgramAnswer::plain(1, ArrowRows::encode(&answer)?))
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
