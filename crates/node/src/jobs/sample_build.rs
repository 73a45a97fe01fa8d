//! The job that builds a segment of a table's kept sample: its plan, and its [`Program`].
//!
//! ```text
//! map      a block -> its sampled rows, under hashes that rise with the level and then with the table's order
//!          a block of a segment that is being merged -> its rows, likewise
//! combine  the union of the rows
//! reduce   one range of hashes -> Parquet files
//! finish   the list of all the files, in order
//! ```
//!
//! State is always sorted by hash, and a partition is a range of hashes, so the shuffle itself sorts the sample.
//!
//! Invariant: no data file's name is used twice, and no file is deleted while its build may still be attached. So the
//! list that any coordinator saves, even a deposed one, names a whole segment.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::{cast, concat_batches, take, take_record_batch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, UInt32Type};
use arrow::error::ArrowError;
use bytes::Bytes;
use chrono::Utc;
use firstlight_compute::{
    ArrowRows, Coverage, Fetch, HashRange, MapOutput, Page, Pages, Program, ProgramAnswer, Result, budget,
};
use firstlight_model::{BlockId, Chunk, Failure, JobId, Level, Options, Plan, Scan, StageGraph, Work};
use firstlight_storage::shared::{SharedStore, is_damage};
use firstlight_storage::tables::{BATCH_ROWS, Sample, SampleDesign, SampleFile, SampleWriter, SampledRow, Table};
use futures::FutureExt;
use tokio::runtime::Handle;

use crate::cluster::catalog::{BuildInput, sample_folder};
use crate::cluster::membership::Members;
use crate::cluster::wire::{decode, encode};
use crate::jobs::job::Job;

/// The user under whom builds are listed. No token can have this name, so a build is in nobody's quota.
pub(crate) const USER: &str = "(cluster)";

/// Encoding Parquet is most of a reducer's work, so even a small sample is spread over several.
const SAMPLE_BYTES_FOR_A_REDUCER: u64 = 1 << 20;
const REDUCERS_MAX: u32 = 200;

/// The plan of a job that builds a segment of this design, for the table called `name`.
pub(crate) fn plan(name: &str, input: BuildInput, design: SampleDesign, members: &Members) -> Plan {
    let (SampleDesign { seed, one_in, levels, key }, BuildInput { table, mut blocks }) = (design, input);
    let mut weight = blocks.iter().map(|&block| table.weight(block)).sum();
    if let Some(merged) = table.sample() {
        let remaining = (0..merged.files().block_count()).filter(|&block| merged.weight(block) > 0);
        weight += remaining.clone().map(|block| merged.weight(block)).sum::<u64>();
        blocks.extend(remaining.map(|block| table.block_count() + block));
    }
    let maps = Scan::maps_for(members.iter().count() as u32, table.block_count());
    let scan = Scan::new(seed, maps, blocks).numbered_from(table.first_number());
    let source_weight: u64 = sources_of(&table, &scan).into_iter().map(|block| table.weight(block)).sum();
    let threads: u32 = members.iter().map(|member| member.threads).sum();
    let source_bytes = table.summary(name).bytes as f64 * source_weight as f64 / table.total_weight() as f64;
    let wanted_reducers = source_bytes as u64 / u64::from(one_in) / SAMPLE_BYTES_FOR_A_REDUCER;
    Plan {
        nonce: rand::random(),
        user: USER.to_owned(),
        submitted: Utc::now(),
        work: Work::Sample { table: name.to_owned(), seed, one_in, levels, key },
        options: Options { blocking: true, ..Options::default() },
        sampled: Some(table.pin(name)),
        whole: Vec::new(),
        scan,
        weight,
        reducers: wanted_reducers.min(threads.min(REDUCERS_MAX).into()).max(1) as u32,
        stage_graph: StageGraph::default(),
        has_long_lists: false,
        gathers_unions: false,
        observed_ranks: 0,
        continuous: None,
    }
}

/// The blocks of `table` that a build's segment covers, in order: those that it scans, and those of the merged segments.
pub(crate) fn sources_of(table: &Table, scan: &Scan) -> Vec<BlockId> {
    let scanned = scan.needed().flatten().filter(|&block| block < table.block_count());
    let merged = (0..table.block_count()).filter(|&block| table.is_covered_by_sample(block));
    let mut sources = Vec::from_iter(scanned.chain(merged));
    sources.sort_unstable();
    sources
}

/// The files that a finished build has written. `None` if their list is lost.
pub(crate) async fn files_of(store: &SharedStore, build: JobId) -> Result<Option<Vec<SampleFile>>> {
    match store.get(&list_key(build)).await {
        Err(failure) if is_damage(&failure) => Ok(None),
        list => list?.map(|list| decode(&list)).transpose(),
    }
}

fn list_key(build: JobId) -> String {
    format!("{}/list", sample_folder(build))
}

/// The columns of a build's answer, which only says how many files it wrote.
pub(super) fn answer_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("files", DataType::UInt64, true)]))
}

/// The program of one build.
pub(super) struct SampleBuild {
    job: JobId,
    table: Arc<Table>,
    design: SampleDesign,
    hashes: HashLayout,
    /// Every column of the table.
    columns: Vec<usize>,
    /// The hash, the source block, the position in the file, and then the table's columns.
    page_schema: SchemaRef,
    store: SharedStore,
    runtime: Handle,
}

impl SampleBuild {
    /// Fails at once if the table is one that cannot be sampled.
    pub(super) fn new(job: &Job, table: Arc<Table>, design: SampleDesign, store: SharedStore) -> Result<SampleBuild> {
        SampleWriter::new(&table, &design, &mut |_| Ok(String::new()))?;
        let addresses = [("hash", DataType::UInt32), ("block", DataType::UInt32), ("position", DataType::Int64)];
        let addresses = addresses.map(|(name, data_type)| Arc::new(Field::new(name, data_type, false)));
        let fields = table.schema().fields();
        let blocks = sources_of(&table, &job.plan.scan);
        Ok(SampleBuild {
            job: job.id,
            hashes: HashLayout { levels: design.levels, blocks, reducers: job.plan.reducers },
            design,
            columns: (0..fields.len()).collect(),
            page_schema: Arc::new(Schema::new(Vec::from_iter(addresses.into_iter().chain(fields.iter().cloned())))),
            table,
            store,
            runtime: Handle::current(),
        })
    }

    /// The page of the sampled `rows` of `batch`, which is the one numbered `number` in its block.
    fn page_of(
        &self,
        block: BlockId,
        number: u64,
        batch: &RecordBatch,
        mut rows: Vec<SampledRow>,
    ) -> Result<Page, ArrowError> {
        rows.sort_by_key(|row| row.level);
        let hash_by_level = Vec::from_iter((0..self.design.levels).map(|level| self.hashes.hash(level, block, number)));
        let mut columns: Vec<ArrayRef> = vec![
            Arc::new(UInt32Array::from_iter_values(rows.iter().map(|row| hash_by_level[usize::from(row.level)]))),
            Arc::new(UInt32Array::from_value(block, rows.len())),
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.position as i64))),
        ];
        let places = UInt32Array::from_iter_values(rows.iter().map(|row| row.place));
        for (column, field) in batch.columns().iter().zip(self.table.schema().fields()) {
            // Picking rows before the cast means that a dictionary is unpacked only for the rows that are kept.
            columns.push(cast(&take(column, &places, None)?, field.data_type())?);
        }
        RecordBatch::try_new(self.page_schema.clone(), columns).map(Page::new)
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
        let with_addresses = |batch: &RecordBatch| {
            let blocks = UInt32Array::from_iter_values(Vec::from_iter(sources.by_ref().take(batch.num_rows())));
            let positions = cast(batch.column(self.columns.len()), &DataType::Int64)?;
            let hash = |(&source, &position): (&BlockId, &i64)| {
                self.hashes.hash(merged.level_of(block), source, position as u64 / BATCH_ROWS as u64)
            };
            let hashes = blocks.values().iter().zip(positions.as_primitive::<Int64Type>().values()).map(hash);
            let mut columns: Vec<ArrayRef> =
                vec![Arc::new(UInt32Array::from_iter_values(hashes)), Arc::new(blocks), positions];
            for (column, field) in batch.columns().iter().zip(self.table.schema().fields()) {
                columns.push(cast(column, field.data_type())?);
            }
            RecordBatch::try_new(self.page_schema.clone(), columns)
        };
        let rows = batches.iter().map(with_addresses).collect::<Result<Vec<_>, _>>();
        // A stream's files change their order when they are compacted.
        let page = rows.and_then(|rows| in_table_order(&concat_batches(&self.page_schema, &rows)?));
        Ok(MapOutput { page: page.map_err(uncopyable)?, weight: merged.weight(block), skipped_records: 0 })
    }

    /// Stores a data file under a new name, and gives its location.
    fn store_file(&self, bytes: &[u8]) -> Result<String> {
        let key = format!("{}/{:032x}.parquet", sample_folder(self.job), rand::random::<u128>());
        // The store's threads free what they are given, which would never be credited to this task. So they get a copy
        // that is not charged to it.
        budget::suspended(|| self.runtime.block_on(self.store.put_file(&key, Bytes::copy_from_slice(bytes))))?;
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
            None => self.table.fetch(chunk.block, &self.columns),
        }
    }

    fn map(&self, &Chunk { block, .. }: &Chunk) -> Result<MapOutput> {
        if let Some((merged, block)) = self.locate(block) {
            return self.copy(merged, block);
        }
        let mut ranks = self.design.ranks(&self.table, block)?;
        let mut batches = self.table.dictionary_batches(block, &self.columns)?;
        let mut pages = Vec::new();
        for (batch, number) in batches.by_ref().zip(0..) {
            budget::check()?;
            let batch = batch?;
            let rows = ranks.next_sampled(batch.num_rows());
            pages.push(self.page_of(block, number, &batch, rows).map_err(uncopyable)?);
        }
        let page = match pages.len() {
            0 => Page::new(RecordBatch::new_empty(self.page_schema.clone())),
            1 => pages.remove(0),
            _ => Page::interleave(&pages)?,
        };
        Ok(MapOutput { page, weight: self.table.weight(block), skipped_records: batches.skipped_records() })
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        in_table_order(Page::interleave(pages)?.batch()).map_err(uncopyable)
    }

    fn reduce(&self, state: Pages<'_>, _: &Coverage) -> Result<Bytes> {
        let mut store_file = |bytes: Bytes| self.store_file(&bytes);
        let mut writer = SampleWriter::new(&self.table, &self.design, &mut store_file)?;
        let all_but_hash = Vec::from_iter(1..self.page_schema.fields().len());
        for page in state {
            budget::check()?;
            let page = page?;
            for level in 0..self.design.levels {
                let rows = page.within(self.hashes.range_of(level));
                if rows.rows() > 0 {
                    writer.write(level, &rows.batch().project(&all_but_hash).map_err(uncopyable)?)?;
                }
            }
        }
        Ok(encode(&writer.finish()?))
    }

    fn finish(&self, partitions: &[Bytes], _: &Coverage) -> Result<ProgramAnswer> {
        let mut files = Vec::new();
        for partition in partitions {
            files.extend(decode::<Vec<SampleFile>>(partition)?);
        }
        budget::suspended(|| self.runtime.block_on(self.store.put(&list_key(self.job), encode(&files))))?;
        let count = Arc::new(UInt64Array::from_value(files.len() as u64, 1));
        let answer = RecordBatch::try_new(answer_schema(), vec![count]).map_err(uncopyable)?;
        Ok(ProgramAnswer::plain(1, ArrowRows::encode(&answer)?))
    }
}

/// Sorts rows by hash, block and position. Neighbouring blocks share a hash in a low level of a huge table, and the rows
/// of one block may come from two blocks of a merged segment.
fn in_table_order(rows: &RecordBatch) -> Result<Page, ArrowError> {
    let [hashes, blocks] = [0, 1].map(|column| rows.column(column).as_primitive::<UInt32Type>().values());
    let positions = rows.column(2).as_primitive::<Int64Type>().values();
    let key = |row: u32| (hashes[row as usize], blocks[row as usize], positions[row as usize]);
    if (0..rows.num_rows() as u32).is_sorted_by_key(key) {
        return Ok(Page::new(rows.clone()));
    }
    let mut order = Vec::from_iter(0..rows.num_rows() as u32);
    order.sort_by_key(|&row| key(row));
    take_record_batch(rows, &UInt32Array::from(order)).map(Page::new)
}

fn uncopyable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot copy rows into the table's sample: {error}; add the table with --sample off"))
}

/// Gives each level a range of hashes in proportion to its size, and each block an equal part of each level's range.
/// The partitions are then about equally large.
struct HashLayout {
    levels: Level,
    /// The blocks that the build covers, in order.
    blocks: Vec<BlockId>,
    reducers: u32,
}

impl HashLayout {
    fn range_of(&self, level: Level) -> HashRange {
        let end = HashRange::ALL.end >> (self.levels - 1 - level);
        HashRange { start: if level == 0 { 0 } else { end / 2 }, end }
    }

    /// The hash of the rows of one level in one batch of a block. A block's batches get rising hashes where there is
    /// room, because the rows of one hash are never split into pages, and a compressed text file is a single block.
    fn hash(&self, level: Level, block: BlockId, batch_number: u64) -> u32 {
        let HashRange { start, end } = self.range_of(level);
        let count = self.blocks.len() as u64;
        let place = self.blocks.partition_point(|&other| other < block) as u64;
        let first_of = |place: u64| start + (end - start) * place / count;
        let first = first_of(place);
        // One writer must get all the rows of a level and block, so they stay in the partition of their first hash.
        let partition = (((first + 1) * u64::from(self.reducers) - 1) >> u32::BITS) as u32;
        let limit = first_of(place + 1).min(HashRange::of(partition, self.reducers).end);
        (first + batch_number).min(limit.saturating_sub(1)).max(first) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_rise_in_the_order_of_the_sample_and_no_partition_divides_a_block() {
        for (levels, blocks, reducers) in [(1, 0..1, 3), (4, 90..97, 5), (3, 0..8, 8), (24, 0..1_000, 200)] {
            let layout = HashLayout { levels, blocks: blocks.clone().collect(), reducers };
            let partition_of = |hash| (0..reducers).find(|&it| u64::from(hash) < HashRange::of(it, reducers).end);
            let mut previous = 0;
            for (level, block) in (0..levels).flat_map(|level| blocks.clone().map(move |block| (level, block))) {
                let [first, last] = [0, u32::MAX.into()].map(|batch| layout.hash(level, block, batch));
                let range = layout.range_of(level);
                assert!(previous <= first && first <= last);
                assert!(range.start <= first.into() && u64::from(last) < range.end);
                assert_eq!(partition_of(first), partition_of(last));
                previous = last;
            }
        }
    }

    #[test]
    fn blocks_that_share_a_hash_are_put_in_order() -> Result<(), ArrowError> {
        let rows = |[hashes, blocks, positions]: [[u32; 4]; 3]| {
            let [hashes, blocks] = [hashes, blocks].map(|it| Arc::new(UInt32Array::from(it.to_vec())) as ArrayRef);
            let positions = Arc::new(Int64Array::from(positions.map(i64::from).to_vec()));
            RecordBatch::try_from_iter([hashes, blocks, positions].map(|column| ("", column)))
        };
        let ordered = in_table_order(&rows([[5, 5, 5, 6], [9, 9, 8, 0], [2, 1, 3, 4]])?)?;
        assert_eq!(ordered.batch(), &rows([[5, 5, 5, 6], [8, 9, 9, 0], [3, 1, 2, 4]])?);
        Ok(())
    }
}
