//! The job that builds a segment of one or more of a table's kept samples, as a [`Program`].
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
//! Each segment has partitions of its own, so they share nothing but the read of each block.
//!
//! Invariant: no data file's name is used twice, and no file is deleted while its build may still be attached. So the
//! list that any coordinator saves, even a deposed one, names a whole segment.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use firstlight_compute::{ArrowRows, Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, Result, budget};
use firstlight_model::{BlockId, Chunk, JobId, stored};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::{Sample, Table};
use futures::FutureExt;
use tokio::runtime::Handle;

use crate::cluster::wire::decode;
use crate::jobs::job::Job;
use crate::jobs::sample_draw::{self, Draw};
use crate::jobs::sample_pieces::uncopyable;
use crate::jobs::sample_plan::{SegmentPlan, list_key};
use crate::jobs::sample_segment::SegmentBuild;
use crate::jobs::sample_shuffle::Entry;
use crate::jobs::sample_uploads::Uploads;

/// The columns of a build's answer, which only says how many files it wrote.
pub(super) fn answer_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("files", DataType::UInt64, true)]))
}

/// The program of one build.
pub(super) struct SampleBuild {
    job: JobId,
    table: Table,
    /// In the order of their partitions. A build that merges earlier segments has only one.
    segments: Vec<SegmentBuild>,
    /// Every column of the table.
    columns: Vec<usize>,
    store: SharedStore,
    runtime: Handle,
}

impl SampleBuild {
    /// Fails at once if the table is one that cannot be sampled.
    pub(super) fn new(job: &Job, table: &Table, pilot: &[u8], store: SharedStore) -> Result<SampleBuild> {
        let (table, plans) = (table.for_one_pass(), decode::<Vec<SegmentPlan>>(pilot)?);
        let segments = plans.into_iter().map(|plan| SegmentBuild::new(&job.plan, table.clone(), plan));
        Ok(SampleBuild {
            job: job.id,
            segments: segments.collect::<Result<_>>()?,
            columns: (0..table.schema().fields().len()).collect(),
            table,
            store,
            runtime: Handle::current(),
        })
    }

    /// The key, if that is all that is read of one of the table's own blocks, because a merged segment has its rows.
    fn only_key_of(&self, block: BlockId) -> Option<[usize; 1]> {
        let key = self.segments[0].plan.design.key.as_ref();
        key.filter(|_| self.table.is_covered_by_sample(block)).map(|key| [key.column])
    }

    /// If a chunk's block is of one of the segments that are being merged: those segments, and its number among theirs.
    fn locate(&self, block: BlockId) -> Option<(&Sample, BlockId)> {
        self.table.sample().zip(block.checked_sub(self.table.block_count()))
    }

    fn uploads(&self) -> Uploads<'_> {
        Uploads::new(self.job, &self.store, &self.runtime)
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
            let page = Entry::page_of(sample_draw::copy(&self.segments[0], merged, block)?)?;
            return Ok(MapOutput { page, weight: merged.weight(block), skipped_records: 0 });
        }
        let weight = self.table.weight(block);
        if self.only_key_of(block).is_some() {
            let page = Entry::page_of(sample_draw::list_only(&self.segments[0], block)?)?;
            return Ok(MapOutput { page, weight, skipped_records: 0 });
        }
        let mut draws = Vec::from_iter(self.segments.iter().map(|segment| Draw::new(segment, block)));
        let mut batches = self.table.dictionary_batches(block, &self.columns)?;
        for batch in batches.by_ref() {
            budget::check()?;
            let batch = batch?;
            draws.iter_mut().try_for_each(|draw| draw.add(&batch))?;
        }
        let entries = draws.into_iter().map(Draw::finish).collect::<Result<Vec<_>>>()?;
        let page = Entry::page_of(entries.into_iter().flatten().collect())?;
        Ok(MapOutput { page, weight, skipped_records: batches.skipped_records() })
    }

    fn combine(&self, pages: &[Page]) -> Result<Page> {
        Entry::page_of(pages.iter().flat_map(Entry::all_in).collect())
    }

    fn reduce(&self, state: Pages<'_>, _: &Coverage) -> Result<Bytes> {
        let mut state = state.filter(|page| !page.as_ref().is_ok_and(|page| page.hashes().is_empty())).peekable();
        // With no state, or none that can be read, every segment gives the same.
        let hash = state.peek().and_then(|page| page.as_ref().ok()).map_or(0, |page| page.hashes()[0]);
        let place = self.segments.partition_point(|segment| segment.hashes.span().end <= u64::from(hash));
        self.segments[place].reduce(Box::new(state), &self.uploads())
    }

    fn finish(&self, partitions: &[Bytes], _: &Coverage) -> Result<ProgramAnswer> {
        let mut count = 0;
        for (place, segment) in self.segments.iter().enumerate() {
            let own = &segment.plan.partitions;
            let output = segment.finish(&partitions[own.start as usize..own.end as usize], &self.uploads())?;
            count += output.files.len() as u64;
            let (key, list) = (list_key(self.job, place), stored::encode(&output));
            budget::block_on_uncharged(&self.runtime, async { self.store.put(&key, list).await })?;
        }
        let count = Arc::new(UInt64Array::from_value(count, 1));
        let answer = RecordBatch::try_new(answer_schema(), vec![count]).map_err(uncopyable)?;
        Ok(ProgramAnswer::plain(1, ArrowRows::encode(&answer)?))
    }
}
