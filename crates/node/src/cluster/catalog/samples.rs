//! Stores each table's [`SampleRecord`], and takes the steps by which it changes.
//!
//! An added table's record is part of its entry, so that the two change together. A stream's table has no entry, and its
//! record has a key of its own.
//!
//! Invariant: a segment is stored before a record names it, and once no record names it, none does again. Segments name
//! their sources by identity, so a build may be attached to a later version of its table than the one that it read.

use std::collections::HashSet;
use std::sync::Arc;

use firstlight_model::api::{SampleOptions, SampleSummary};
use firstlight_model::stored::{decode, encode};
use firstlight_model::stream::StreamId;
use firstlight_model::{BlockId, Failure, JobId, PinnedTable, SampleKey, SegmentId};
use firstlight_storage::meta::{Generation, Listing, Put, Snapshot, Version};
use firstlight_storage::streams::{Stream, StreamTable};
use firstlight_storage::tables::{BuildOutput, SampleCoverage, Segment, Table};
use futures::future::join_all;
use tokio::sync::watch;

use super::sample_record::{BuildStatus, SampleRecord};
use super::source_record::SourceRecord;
use super::{Catalog, CatalogEntry, PREFIX, index_name, pinned_index_name, run_blocking};

/// Where samples' files are in the shared store. Each build has a folder for its segments.
pub(crate) const SAMPLES: &str = "samples";

/// Where the records of streams' samples are in the metadata store, by the stream's id.
const STREAM_PREFIX: &str = "stream-samples/";

/// A build reads at most so many stretches of its table, which its plan must list. The next build takes the rest.
const BUILD_RANGES_MAX: usize = 16 << 10;

/// A first sample is built in parts if the table has this much for each of the cluster's threads, which is about ten seconds' work.
const PARTED_BYTES_FOR_A_THREAD: u64 = 1 << 30;

/// A backlog of this size gets a build within ten minutes, which then deletes the copies of expired records too.
const EXPIRED_SEGMENT_ROWS: u64 = 50_000;

/// The folder of the files that a build writes.
pub(crate) fn sample_folder(build: JobId) -> String {
    format!("{SAMPLES}/{build}")
}

/// A table and one sample that it wants, as its record was at one moment.
#[derive(Clone)]
pub(crate) struct SampledTable {
    pub(crate) name: String,
    /// The stream whose table it is, if it is not an added one.
    pub(crate) stream: Option<StreamId>,
    /// The id that the sample is of, unless it is the table's main one.
    pub(crate) id: Option<String>,
    pub(crate) sample: SampleRecord,
}

/// A step in the life of a sample. One that names a job has no effect unless that is still the running build.
pub(crate) enum SampleChange {
    /// The job has made `segment` from `input`, whose sample is the segments that it merged.
    Built { job: JobId, input: Arc<Table>, segment: Arc<Segment> },
    /// The job has failed for this reason.
    Failed { job: JobId, why: String },
    /// What the job did is lost, through no fault of the table.
    Lost { job: JobId },
    /// The job has not been started, and the `leader` that builds another of the table's samples is to do its work too.
    Joined { job: JobId, leader: JobId },
    /// This node has found some of the segments lost or damaged.
    Damaged,
    /// A stream's sample should cover the table as it is now.
    Wanted,
}

/// How far a stream's sample is behind its table.
pub(crate) struct StreamBacklog {
    /// The rows that the sample does not cover. If the stream has a retention, a segment that is mostly of files which are
    /// gone counts as [`EXPIRED_SEGMENT_ROWS`].
    pub(crate) rows: u64,
    pub(crate) table_rows: u64,
    pub(crate) sampled: SampledTable,
}

/// What a build reads.
pub(crate) struct BuildInput {
    /// The table, with the segments that are to be merged as its sample.
    pub(crate) table: Arc<Table>,
    /// The blocks of the table itself that are to be sampled, in order.
    pub(crate) blocks: Vec<BlockId>,
}

impl BuildInput {
    /// Whether one job can serve both: they are the same blocks of the same files, and neither has segments to merge.
    pub(crate) fn is_shared_with(&self, other: &BuildInput) -> bool {
        let pin = self.table.pin("");
        pin.sample.is_empty() && pin == other.table.pin("") && self.blocks == other.blocks
    }
}

impl SampledTable {
    /// The tables that want a sample, in a listing of the added tables or of the streams' samples.
    pub(crate) fn all_in(listing: &Listing) -> impl Iterator<Item = Result<SampledTable, Failure>> {
        let of_record = |key: &str, value: &[u8]| {
            if key.starts_with(STREAM_PREFIX) {
                let (name, stream, sample) = decode(value)?;
                return Ok(vec![SampledTable { name, stream: Some(stream), id: None, sample }]);
            }
            let CatalogEntry { summary, sample, ids, .. } = decode(value)?;
            let of_ids = ids.samples.into_iter().map(|sample| (sample.key_name().map(str::to_owned), sample));
            let samples = sample.map(|main| (None, main)).into_iter().chain(of_ids);
            Ok(samples
                .map(|(id, sample)| SampledTable { name: summary.name.clone(), stream: None, id, sample })
                .collect())
        };
        listing.iter().flat_map(move |(key, entry)| match of_record(key, &entry.value) {
            Ok(tables) => tables.into_iter().map(Ok).collect(),
            Err(failure) => vec![Err(failure)],
        })
    }

    /// This sample's record in the `entry` of its table.
    fn record_in<'a>(&self, entry: &'a mut CatalogEntry) -> Option<&'a mut SampleRecord> {
        match &self.id {
            None => entry.sample.as_mut(),
            Some(id) => entry.ids.samples.iter_mut().find(|record| record.key_name() == Some(id)),
        }
    }

    fn key(&self) -> String {
        self.stream.map_or_else(|| format!("{PREFIX}{}", self.name), stream_key)
    }
}

impl Catalog {
    /// Follows the added tables and the streams' samples, for [`SampledTable::all_in`].
    pub(crate) async fn watch_samples(&self) -> Result<[watch::Receiver<Snapshot>; 2], Failure> {
        Ok([self.meta.watch(PREFIX).await?, self.meta.watch(STREAM_PREFIX).await?])
    }

    /// The tables that want a sample, read from the store itself. An entry that cannot be read is an error.
    pub(crate) async fn sampled_tables(&self) -> Result<Vec<SampledTable>, Failure> {
        let (added, of_streams) = tokio::try_join!(self.meta.list(PREFIX), self.meta.list(STREAM_PREFIX))?;
        SampledTable::all_in(&added).chain(SampledTable::all_in(&of_streams)).collect()
    }

    /// The entry for a table that has just been indexed, in place of `former`, whose sample is kept as far as it fits.
    pub(super) async fn entry_for(
        &self,
        name: &str,
        table: &Arc<Table>,
        options: &SampleOptions,
        key: Option<SampleKey>,
        former: Option<CatalogEntry>,
        source: SourceRecord,
    ) -> Result<CatalogEntry, Failure> {
        let continues = match former.as_ref().filter(|former| former.sample.is_some()) {
            Some(former) => self.files_of(name, former.version).await.is_ok_and(|former| table.continues(&former)),
            None => false,
        };
        let generation = Generation::after(former.as_ref().map(|former| former.generation));
        let (former, former_ids) = former.map(|former| (former.sample, former.ids)).unwrap_or_default();
        let former_options = SampleRecord::options_of(former.as_ref());
        let sample = self.fitted(table, SampleRecord::wanted(table, options, key, former, continues)).await?;
        let keeps_ids = continues && SampleRecord::options_of(sample.as_ref()) == former_options;
        let ids = if keeps_ids { self.extended_ids(table, former_ids).await? } else { Default::default() };
        Ok(CatalogEntry { version: table.version(), summary: table.summary(name), sample, generation, source, ids })
    }

    /// The same record, with just the segments that cover any of `table`, and with a build if they do not cover it all.
    pub(super) async fn fitted(
        &self,
        table: &Table,
        mut record: Option<SampleRecord>,
    ) -> Result<Option<SampleRecord>, Failure> {
        if let Some(sample) = &mut record {
            let segments = self.sound_segments(sample).await?;
            if sample.fit(table, &segments)? && sample.running_build().is_none() {
                sample.begin_build();
            }
        }
        Ok(record)
    }

    /// The record of a stream's sample. It has none until its first build is wanted.
    pub(super) async fn stream_sample(&self, stream: StreamId) -> Result<Option<SampleRecord>, Failure> {
        Ok(self.stored_stream_sample(stream).await?.map(|(_, sample)| sample))
    }

    /// What clients are told of the sample of a stream's `table`.
    pub(super) async fn stream_sample_summary(&self, stream: &Stream, table: &Table) -> Result<SampleSummary, Failure> {
        Ok(self.stream_sample(stream.id()).await?.unwrap_or_else(|| first_record(stream.id(), table)).summary())
    }

    /// How far a stream's sample is behind its table.
    pub(crate) async fn stream_backlog(&self, stream: &Stream) -> Result<StreamBacklog, Failure> {
        let table = self.stream_table(stream, StreamTable::Records).await?;
        let sample = self.stream_sample(stream.id()).await?.unwrap_or_else(|| first_record(stream.id(), &table));
        let coverage = SampleCoverage::of(&table, &self.sound_segments(&sample).await?)?;
        let has_expired =
            stream.definition().retention.is_some() && coverage.segments.iter().any(|it| it.needs_rewriting());
        let rows = table.weight_of(coverage.uncovered()) + if has_expired { EXPIRED_SEGMENT_ROWS } else { 0 };
        let sampled = SampledTable { name: stream.name().to_owned(), stream: Some(stream.id()), id: None, sample };
        Ok(StreamBacklog { rows, table_rows: table.total_weight(), sampled })
    }

    /// The streams, after deleting the records of those that have been dropped.
    pub(crate) async fn streams_to_sample(&self) -> Result<Vec<Arc<Stream>>, Failure> {
        // A stream exists before its record does, and its id is never used again.
        let records = self.meta.list(STREAM_PREFIX).await?;
        let streams = self.streams.list().await?;
        for (key, stored) in records.iter().filter(|(key, _)| streams.iter().all(|it| stream_key(it.id()) != **key)) {
            self.meta.delete_if(key, stored.version).await?;
        }
        Ok(streams)
    }

    /// What the running build of `table` is to read, if it starts now on so many `threads`. `None` if it is no longer wanted.
    pub(crate) async fn build_input(&self, table: &SampledTable, threads: u32) -> Result<Option<BuildInput>, Failure> {
        let Some((sample, entry)) = self.if_still_building(table).await? else { return Ok(None) };
        let files = self.current_files(table, entry.as_ref()).await?;
        // A job can pin a stream's table only once that version is stored.
        let files = if entry.is_some() { files } else { self.store_index(Arc::unwrap_or_clone(files)).await? };
        let mut segments = self.sound_segments(&sample).await?;
        segments.retain(|segment| *segment.design() == sample.design);
        let coverage = SampleCoverage::of(&files, &segments)?;
        let mut blocks = Vec::from_iter(coverage.uncovered().ranges().iter().take(BUILD_RANGES_MAX).cloned().flatten());
        // A part of a new design would replace all of the old one, and the samples of ids want the same blocks.
        let is_first = entry.is_some_and(|it| it.ids.samples.is_empty()) && segments.len() == sample.segments().count();
        if is_first && files.summary("").bytes >= PARTED_BYTES_FOR_A_THREAD * u64::from(threads) {
            blocks = next_part(&files, blocks);
        }
        let merged = coverage.to_merge(blocks.iter().map(|&block| files.weight(block)).sum());
        let merged = merged.into_iter().filter(|&place| coverage.segments[place].weight > 0);
        let pin = PinnedTable { sample: merged.map(|place| segments[place].id()).collect(), ..files.pin(&table.name) };
        Ok(Some(BuildInput { table: self.table(&pin).await?, blocks }))
    }

    /// Indexes and stores the segment that `job` has written as `output`, of these `blocks` of `input`, and attaches it.
    pub(crate) async fn attach_segment(
        &self,
        table: &SampledTable,
        job: JobId,
        BuildInput { table: input, blocks }: BuildInput,
        output: BuildOutput,
    ) -> Result<(), Failure> {
        // A watch lags behind this node's own writes, and indexing a large segment twice would take long.
        if self.if_still_building(table).await?.is_none() {
            return Ok(());
        }
        let (source, design) = (input.clone(), table.sample.design.clone());
        let (segment, bytes) = run_blocking(move || Segment::index(job, &source, design, &blocks, output)).await?;
        self.relay.put(&index_name(segment.id().index), bytes).await?;
        let segment = self.segments.get_or_insert_with(&segment.id(), || Ok::<_, Failure>(Arc::new(segment)))?;
        self.change_sample(table, &SampleChange::Built { job, input, segment }).await
    }

    /// Whether an added table has another version now than the `input` of a build, or has lost a segment of it.
    pub(crate) async fn has_moved_on(
        &self,
        table: &SampledTable,
        input: Option<&PinnedTable>,
    ) -> Result<bool, Failure> {
        let (Some((_, sample, entry)), Some(input)) = (self.stored_sample(table).await?, input) else {
            return Ok(true);
        };
        let has_lost_one = input.sample.iter().any(|&merged| sample.segments().all(|id| id != merged));
        Ok(has_lost_one || entry.is_some_and(|entry| entry.version != input.version))
    }

    /// Applies a change to the table's record as it is now, unless the table has been dropped or wants no sample.
    pub(crate) async fn change_sample(&self, table: &SampledTable, change: &SampleChange) -> Result<(), Failure> {
        loop {
            let (version, sample, entry) = match self.stored_sample(table).await? {
                Some((version, sample, entry)) => (Some(version), sample, entry),
                None if table.stream.is_some() && matches!(change, SampleChange::Wanted) => {
                    (None, table.sample.clone(), None)
                }
                None => return Ok(()),
            };
            let changed = self.changed(table, sample.clone(), entry.as_ref(), change).await?;
            if changed == sample {
                return Ok(());
            }
            let value = match (entry, table.stream) {
                (Some(mut entry), _) => {
                    let Some(record) = table.record_in(&mut entry) else { return Ok(()) };
                    *record = changed;
                    encode(&entry)
                }
                (None, Some(stream)) => encode(&(&table.name, stream, changed)),
                (None, None) => return Ok(()),
            };
            if self.meta.put_if(&table.key(), version, value).await? != Put::Conflict {
                return Ok(());
            }
        }
    }

    async fn changed(
        &self,
        table: &SampledTable,
        mut sample: SampleRecord,
        entry: Option<&CatalogEntry>,
        change: &SampleChange,
    ) -> Result<SampleRecord, Failure> {
        use SampleChange::*;
        match change {
            Built { job, .. } | Failed { job, .. } | Lost { job } | Joined { job, .. }
                if sample.running_build() != Some(*job) => {}
            Failed { why, .. } => sample.status = BuildStatus::Failed(why.clone()),
            Lost { .. } => sample.begin_build(),
            &Joined { leader, .. } => {
                let mut records = entry.iter().flat_map(|entry| entry.sample.iter().chain(&entry.ids.samples));
                if records.any(|record| record.running_build() == Some(leader)) {
                    sample.join_build(leader);
                }
            }
            Wanted if sample.running_build().is_some() => sample.status = BuildStatus::Building { needs_another: true },
            Wanted => {
                let (files, segments) = (self.current_files(table, entry).await?, self.sound_segments(&sample).await?);
                sample.redesign_if_outgrown(&files);
                sample.status = BuildStatus::Ready;
                if sample.fit(&files, &segments)? {
                    sample.begin_build();
                }
            }
            Damaged => {
                let (files, segments) = (self.current_files(table, entry).await?, self.sound_segments(&sample).await?);
                if sample.fit(&files, &segments)? && sample.status == BuildStatus::Ready {
                    sample.begin_build();
                }
            }
            Built { input, segment, .. } => {
                let (files, merged) = (self.current_files(table, entry).await?, input.pin(&table.name).sample);
                let mut segments = self.sound_segments(&sample).await?;
                segments.retain(|it| it.design() == segment.design() && !merged.contains(&it.id()));
                segments.push(segment.clone());
                // A live stream is always ahead of its sample, so builds do not follow one another unasked. But files
                // that were only compacted meanwhile hold records that this build was meant to cover.
                let may_follow = table.stream.is_none()
                    || sample.status == BuildStatus::Building { needs_another: true }
                    || files.total_weight() == input.total_weight();
                sample.status = BuildStatus::Ready;
                if sample.fit(&files, &segments)? && may_follow {
                    sample.begin_build();
                }
            }
        }
        Ok(sample)
    }

    /// The segments that this node has found lost or damaged.
    pub(crate) fn damaged_segments(&self) -> HashSet<SegmentId> {
        let mut damaged = self.lost_segments.lock().clone();
        for table in self.indexes.iter().map(|(_, table)| table).chain(self.resident.lock().values().cloned()) {
            damaged.extend(table.sample().into_iter().flat_map(|sample| sample.damaged_segments()));
        }
        damaged
    }

    /// One segment's index. A permanent failure means that it is lost.
    pub(super) async fn segment(&self, id: SegmentId) -> Result<Arc<Segment>, Failure> {
        let load = async {
            let lost = || Failure::Permanent("the index of a table's sample is lost; run the job again".to_owned());
            let read = async |name: String| match self.relay.get(&name).await {
                Err(Failure::Damaged(_)) => Ok(None),
                outcome => outcome,
            };
            let mut bytes = read(index_name(id.index)).await?;
            if bytes.is_none() {
                // Jobs that have pinned the segment go on with their own copy, while the sample is built again.
                self.lost_segments.lock().insert(id);
                bytes = read(pinned_index_name(id.index)).await?;
            }
            let bytes = bytes.ok_or_else(lost)?;
            let segment = run_blocking(move || Segment::from_bytes(id, &bytes)).await?;
            Ok(Arc::new(self.store.folder().into_iter().fold(segment, Segment::following_move_to)))
        };
        let outcome = self.segments.get_or_insert_async(&id, load).await;
        if let Err(Failure::Permanent(_)) = outcome {
            self.lost_segments.lock().insert(id);
        }
        outcome
    }

    /// The record's segments, without those that this node knows to be lost or damaged.
    async fn sound_segments(&self, sample: &SampleRecord) -> Result<Vec<Arc<Segment>>, Failure> {
        let damaged = self.damaged_segments();
        let loaded = join_all(sample.segments().filter(|id| !damaged.contains(id)).map(|id| self.segment(id))).await;
        let is_sound = |outcome: &Result<Arc<Segment>, Failure>| match outcome {
            Ok(segment) => !self.lost_segments.lock().contains(&segment.id()),
            Err(failure) => !matches!(failure, Failure::Permanent(_)),
        };
        loaded.into_iter().filter(is_sound).collect()
    }

    /// The table as it is now, with no sample. `entry` is its entry, if it is an added table.
    async fn current_files(&self, table: &SampledTable, entry: Option<&CatalogEntry>) -> Result<Arc<Table>, Failure> {
        match (entry, table.stream) {
            (Some(entry), _) => self.files_of(&table.name, entry.version).await,
            (None, Some(stream)) => {
                self.stream_table(&*self.streams.get(stream).await?, StreamTable::Records).await.map(Arc::new)
            }
            (None, None) => Err(Failure::Permanent(format!("there is no table {}", table.name))),
        }
    }

    async fn if_still_building(
        &self,
        table: &SampledTable,
    ) -> Result<Option<(SampleRecord, Option<CatalogEntry>)>, Failure> {
        let stored = self.stored_sample(table).await?.map(|(_, sample, entry)| (sample, entry));
        Ok(stored.filter(|(sample, _)| sample.running_build() == table.sample.running_build()))
    }

    /// The table's record as it is now, with the version of its key, and the entry that holds it if there is one.
    async fn stored_sample(
        &self,
        table: &SampledTable,
    ) -> Result<Option<(Version, SampleRecord, Option<CatalogEntry>)>, Failure> {
        if let Some(stream) = table.stream {
            return Ok(self.stored_stream_sample(stream).await?.map(|(version, sample)| (version, sample, None)));
        }
        let Some(stored) = self.meta.get(&table.key()).await? else { return Ok(None) };
        let mut entry: CatalogEntry = decode(&stored.value)?;
        Ok(table.record_in(&mut entry).cloned().map(|sample| (stored.version, sample, Some(entry))))
    }

    async fn stored_stream_sample(&self, stream: StreamId) -> Result<Option<(Version, SampleRecord)>, Failure> {
        let Some(stored) = self.meta.get(&stream_key(stream)).await? else { return Ok(None) };
        let (_, _, sample): (String, StreamId, _) = decode(&stored.value)?;
        Ok(Some((stored.version, sample)))
    }
}

/// The last quarter of `table`, and then the one before, and then the rest, given the `uncovered` blocks. Files tend to sort
/// by age, and most queries are of the newest, which can then start from the sample long before it is whole.
fn next_part(table: &Table, mut uncovered: Vec<BlockId>) -> Vec<BlockId> {
    let quarter = table.block_count() as usize / 4;
    if quarter > 0 && 2 * uncovered.len() > 5 * quarter {
        uncovered.drain(..uncovered.len() - quarter);
    }
    uncovered
}

fn stream_key(stream: StreamId) -> String {
    format!("{STREAM_PREFIX}{stream}")
}

/// A stream's sample has the default options, and a seed that follows from the stream's random id.
fn first_record(stream: StreamId, table: &Table) -> SampleRecord {
    SampleRecord::new(
        table,
        SampleOptions { sample_seed: Some(u64::from(stream.0 as u32)), ..SampleOptions::default() },
    )
}
