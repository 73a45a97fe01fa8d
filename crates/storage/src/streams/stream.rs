//! One stream's definition, and the reading of its chunks from memory, the table or the log.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use firstlight_model::Failure;
use firstlight_model::stream::{
    Decision, HIDDEN_COLUMN, Rules, StreamDefinition, StreamId, TIMING_COLUMN, UNKNOWN_KEYS_COLUMN,
    may_read_unknown_keys,
};
use tokio::sync::watch;

use super::admissions::Admissions;
use super::decisions::PartitionView;
use super::log::Description;
use super::{ChunkBuilder, ChunkRows, Log, Logs, Reader, Stores, StreamEntry};
use crate::objects;
use crate::tables::parse_schema;

/// A reader that gets nothing for this long, though the log has more, is replaced: it may be asking a former leader.
/// But it may also be fetching a large batch over a slow link, so the next one gets twice as long.
const READER_TIMEOUT: Duration = Duration::from_secs(2);
const READER_DOUBLINGS_MAX: u32 = 6;

const INSPECTION_TIMEOUT: Duration = Duration::from_millis(700);

/// An open log reader and its offset, reused from one chunk to the next.
#[derive(Default)]
pub struct Replay(Option<(Box<dyn Reader>, u64)>);

/// How long a partition's reader may get nothing before it is replaced.
#[derive(Default)]
pub struct ReaderBackoff(AtomicU32);

impl ReaderBackoff {
    /// The present reader's time.
    pub fn timeout(&self) -> Duration {
        READER_TIMEOUT * (1 << self.0.load(Relaxed).min(READER_DOUBLINGS_MAX))
    }

    /// A reader has been replaced for getting nothing.
    pub fn on_timeout(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// A reader has got something.
    pub fn on_progress(&self) {
        self.0.store(0, Relaxed);
    }
}

/// An open stream. Methods that take a partition or a column panic if it is out of range.
pub struct Stream {
    pub(super) entry: StreamEntry,
    pub(super) stores: Arc<Stores>,
    /// The declared columns, without `_timing`.
    pub(super) declared: SchemaRef,
    /// The columns of a batch in the log: the declared ones, and then that of the unknown keys.
    pub(super) logged: SchemaRef,
    schema: SchemaRef,
    whole_schema: SchemaRef,
    time_column: usize,
    log_store: Logs,
    logs: Vec<Arc<dyn Log>>,
    pub(super) views: Vec<PartitionView>,
    /// By partition, the highest serial of its manifest that this node has seen.
    pub(super) serials_seen: Vec<AtomicU64>,
    pub(super) admissions: Vec<watch::Sender<Admissions>>,
}

impl Stream {
    pub(super) fn open(entry: StreamEntry, stores: Arc<Stores>, logs: &Logs) -> Result<Stream, Failure> {
        let declared = parse_schema(&entry.definition.schema)?;
        let position = |name: &str| declared.fields().iter().position(|field| field.name().eq_ignore_ascii_case(name));
        if position(TIMING_COLUMN).is_some() {
            return Err(Failure::Permanent(format!("every stream has a column {TIMING_COLUMN}: rename yours")));
        }
        let time = &entry.definition.time;
        let time_column = position(time)
            .filter(|&column| {
                matches!(declared.field(column).data_type(), DataType::Timestamp(TimeUnit::Microsecond, _))
            })
            .ok_or_else(|| Failure::Permanent(format!("--time must name a TIMESTAMP column, and {time} is none")))?;
        let mut unknown_keys = UNKNOWN_KEYS_COLUMN.to_owned();
        while position(&unknown_keys).is_some() {
            unknown_keys.push('_');
        }
        let hidden = HashMap::from([(HIDDEN_COLUMN.to_owned(), String::new())]);
        let unknown_keys = Arc::new(Field::new(unknown_keys, DataType::Utf8, true).with_metadata(hidden));
        let timing = Arc::new(Field::new(TIMING_COLUMN, DataType::Utf8, true));
        let declared_and = |more: &[FieldRef]| Arc::new(Schema::new([&declared.fields()[..], more].concat()));
        let partitions = 0..entry.partitions;
        Ok(Stream {
            whole_schema: declared_and(&[timing.clone(), unknown_keys.clone()]),
            schema: declared_and(&[timing]),
            logged: declared_and(&[unknown_keys]),
            declared: Arc::new(declared),
            time_column,
            log_store: logs.clone(),
            logs: partitions.clone().map(|partition| logs.backend().partition(&entry.topic(), partition)).collect(),
            admissions: partitions.clone().map(|_| watch::Sender::default()).collect(),
            serials_seen: partitions.clone().map(|_| AtomicU64::default()).collect(),
            views: partitions.map(|_| PartitionView::default()).collect(),
            entry,
            stores,
        })
    }

    /// The stream's id. A stream that is dropped and created again gets a new one.
    pub fn id(&self) -> StreamId {
        self.entry.id
    }

    /// The stream's name, which is also that of its table.
    pub fn name(&self) -> &str {
        &self.entry.name
    }

    /// The definition that the stream was created with.
    pub fn definition(&self) -> &StreamDefinition {
        &self.entry.definition
    }

    /// The rules that decide records' timings and the watermark.
    pub fn rules(&self) -> Rules {
        self.definition().into()
    }

    /// The ways in which the log's settings could lose records. An external topic's settings may change, so Kafka is
    /// asked again, with a short timeout.
    pub async fn warnings(&self) -> Vec<String> {
        let Some(topic) = &self.definition().topic else { return self.entry.warnings.clone() };
        match tokio::time::timeout(INSPECTION_TIMEOUT, self.log_store.backend().inspect(topic)).await {
            Ok(Ok(found)) => found.warnings.into_iter().chain(self.mismatch(found.description)).collect(),
            Ok(Err(Failure::Permanent(missing))) => vec![missing],
            _ => self.entry.warnings.clone(),
        }
    }

    /// Why the stream must stop, if its topic is no longer the one that it was created over.
    pub async fn check_topic(&self) -> Result<Option<String>, Failure> {
        if self.entry.topic_id.is_none() && self.definition().topic.is_none() {
            return Ok(None);
        }
        Ok(self.mismatch(self.log_store.backend().describe(&self.entry.topic().name).await?))
    }

    fn mismatch(&self, now: Description) -> Option<String> {
        self.replaced(now).or_else(|| self.outgrown(self.definition().topic.as_ref()?, now.partitions))
    }

    fn replaced(&self, now: Description) -> Option<String> {
        self.entry.topic_id.zip(now.id).filter(|(before, now)| before != now).map(|_| {
            format!(
                "the topic {} was deleted and created again, and what had not been read of it is lost. The stream has \
                 stopped rather than skip records: its table can still be queried, and a new stream can take its place",
                self.entry.topic().name
            )
        })
    }

    fn outgrown(&self, topic: &str, now: u32) -> Option<String> {
        let read = self.partitions();
        (now > read).then(|| {
            format!(
                "the topic {topic} has grown to {now} partitions, and only {read} are read. The stream has stopped \
                 rather than close windows that lack records: its table can still be queried, and a new stream will \
                 read the whole topic"
            )
        })
    }

    /// The number of partitions. Their ids count up from zero.
    pub fn partitions(&self) -> u32 {
        self.entry.partitions
    }

    /// The declared columns, and then [`TIMING_COLUMN`]. It is also the schema of the stream's table.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// [`Stream::schema`], and then the hidden [`UNKNOWN_KEYS_COLUMN`]. These are the columns of a chunk, and of new files.
    pub fn whole_schema(&self) -> &SchemaRef {
        &self.whole_schema
    }

    /// The columns that the query `sql` is planned over. It gets the hidden one only if it names it, so that other
    /// queries' plans and the table's sample do not depend on that column.
    pub fn schema_for(&self, sql: &str) -> &SchemaRef {
        if may_read_unknown_keys(sql) { &self.whole_schema } else { &self.schema }
    }

    /// The column of event times: timestamps in microseconds, none of them null.
    pub fn time_column(&self) -> usize {
        self.time_column
    }

    /// The position of [`TIMING_COLUMN`].
    pub fn timing_column(&self) -> usize {
        self.declared.fields().len()
    }

    /// One partition of the stream's log.
    pub fn log(&self, partition: u32) -> &Arc<dyn Log> {
        &self.logs[partition as usize]
    }

    /// Reads these columns of a chunk's records, of all timings. It blocks, so do not call it from an async task.
    ///
    /// As in a table, **a `Utf8` column may come as `Dictionary(Int32, Utf8)`**. Batch boundaries may differ from one
    /// read to another.
    pub fn read(&self, partition: u32, decision: &Decision, columns: &[usize]) -> Result<Vec<RecordBatch>, Failure> {
        let rows = decision.from.counts.rows()..decision.to.counts.rows();
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(held) = self.stores.cache.chunk(self.id(), partition, decision.from.seq) {
            return held.project(columns);
        }
        if let Some(batches) = self.read_from_table(partition, rows.clone(), columns)? {
            return Ok(batches);
        }
        let replayed = self.rows(partition, decision, &mut self.views[partition as usize].replay.lock());
        match replayed {
            Ok(replayed) => replayed.project(columns),
            // The chunk may have just reached the table, and been trimmed from the log.
            Err(failure) => self.read_from_table(partition, rows, columns)?.ok_or(failure),
        }
    }

    /// Reads all of a chunk that is not yet in the table, from memory or else from the log. It blocks.
    pub fn rows(&self, partition: u32, decision: &Decision, replay: &mut Replay) -> Result<Arc<ChunkRows>, Failure> {
        let Decision { from, to, clock, .. } = decision;
        let open = replay.0.take();
        if let Some(held) = self.stores.cache.chunk(self.id(), partition, from.seq) {
            return Ok(held);
        }
        let open = open.filter(|(_, offset)| *offset == from.offset).map(|(reader, _)| reader);
        // An empty chunk is not worth opening a reader for. An open reader is advanced anyway, so that it can be
        // reused.
        if from.counts == to.counts && open.is_none() {
            return Ok(Arc::new(ChunkBuilder::new(self).finish(*from, *clock)?.0));
        }
        let mut reader = open.map_or_else(|| self.log(partition).reader(from.offset), Ok)?;
        let rows = Arc::new(self.rebuild(partition, &mut *reader, decision)?);
        self.stores.cache.keep_chunk(self.id(), partition, from.seq, rows.clone());
        replay.0 = Some((reader, to.offset));
        Ok(rows)
    }

    /// Why the stream must stop, if its existing topic no longer holds what was read from it. A topic that was cut short
    /// and has grown again has the same id and offsets, so only its contents tell. The first of `ranges` that has not
    /// expired is compared. It blocks.
    pub fn check_not_rewritten(&self, partition: u32, mut ranges: Vec<Decision>) -> Result<Option<String>, Failure> {
        ranges.retain(|range| range.from.offset < range.to.offset);
        if ranges.is_empty() {
            return Ok(None);
        }
        let bounds = || {
            let log = self.log(partition).clone();
            objects::wait(async move { log.bounds().await })
        };
        let (first, end) = bounds()?;
        // Whatever is left of a range without records must still have none.
        for empty in ranges.iter_mut().filter(|range| range.from.counts == range.to.counts) {
            empty.from.offset = empty.from.offset.max(first);
        }
        // If all have expired, nothing can be compared. If the log is still short, its reader will say so.
        let is_held = |range: &Decision, (first, end)| {
            (first..range.to.offset).contains(&range.from.offset) && range.to.offset <= end
        };
        let Some(last) = ranges.iter().find(|range| is_held(range, (first, end))) else { return Ok(None) };
        let replayed = self.read_range(partition, &mut *self.log(partition).reader(last.from.offset)?, last);
        let (why, held) = match replayed {
            Ok(mut builder) => {
                if builder.replay(last)?.is_some() {
                    return Ok(None);
                }
                (self.rewritten(last), Some(builder))
            }
            Err(Failure::Permanent(why)) => (why, None),
            Err(failure) => return Err(failure),
        };
        // Compaction changes old offsets too, and skips nothing new.
        let (logs, topic) = (self.log_store.clone(), self.entry.topic().name);
        let may_be_compacted = objects::wait(async move { logs.backend().inspect(&topic).await })?.may_be_compacted();
        if may_be_compacted || held.map_or(Ok(false), |held| self.is_remnant(partition, last, held))? {
            return Ok(None);
        }
        Ok(is_held(last, bounds()?).then(|| {
            format!(
                "{why}. The stream has stopped rather than skip records: its table can still be queried, and a new \
                 stream can read what the topic holds now"
            )
        }))
    }

    /// Replays a decision's range of the log, and checks that it yields what the sequencer recorded.
    fn rebuild(&self, partition: u32, reader: &mut dyn Reader, decision: &Decision) -> Result<ChunkRows, Failure> {
        let rows = self.read_range(partition, reader, decision)?.replay(decision)?;
        rows.ok_or_else(|| Failure::Permanent(self.rewritten(decision)))
    }

    /// Gathers the messages that a decision's range of the log holds now.
    fn read_range(
        &self,
        partition: u32,
        reader: &mut dyn Reader,
        decision: &Decision,
    ) -> Result<ChunkBuilder<'_>, Failure> {
        let Decision { from, to, duplicates, .. } = decision;
        let (mut builder, mut offset) = (ChunkBuilder::new(self), from.offset);
        let backoff = &self.views[partition as usize].replay_backoff;
        while offset < to.offset {
            let deadline = Instant::now() + backoff.timeout();
            let reached = reader.read(deadline, to.offset, &mut |message| {
                if duplicates.binary_search(&message.offset).is_err() {
                    builder.push(&message)?;
                }
                Ok(true)
            })?;
            if std::mem::replace(&mut offset, reached) == reached {
                backoff.on_timeout();
                return Err(Failure::Transient(format!("the log of the stream {} does not answer", self.name())));
            }
        }
        backoff.on_progress();
        // A recreated topic of the same name has the same offsets, so check that this is still the original.
        if self.definition().topic.is_some() {
            let (logs, topic) = (self.log_store.clone(), self.entry.topic().name);
            let now = objects::wait(async move { logs.backend().describe(&topic).await })?;
            self.replaced(now).map_or(Ok(()), |why| Err(Failure::Permanent(why)))?;
        }
        Ok(builder)
    }

    fn rewritten(&self, decision: &Decision) -> String {
        format!(
            "offsets {} to {} in the log of the stream {} no longer hold what they did: check whether its topic is \
             compacted, or has had an unclean election",
            decision.from.offset,
            decision.to.offset,
            self.name()
        )
    }
}
