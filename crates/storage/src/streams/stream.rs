//! One stream, and the reading of its chunks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use firstlight_model::Failure;
use firstlight_model::stream::{Decision, Rules, StreamDefinition, StreamId, TIMING_COLUMN};
use tokio::sync::watch;

use super::admissions::Admissions;
use super::decisions::Following;
use super::log::Description;
use super::{ChunkBuilder, ChunkRows, Entry, Log, Logs, Reader, Stores};
use crate::objects;
use crate::tables::parse_schema;

/// How long the log may show nothing of a chunk that was decided, before the read is left to be tried again.
const PATIENCE: Duration = Duration::from_secs(3);

const INSPECTION_PATIENCE: Duration = Duration::from_millis(700);

/// A reader of the log and its offset, kept from one chunk to the next.
#[derive(Default)]
pub struct Replay(Option<(Box<dyn Reader>, u64)>);

/// A stream. Methods that take a partition or a column panic if it has no such one.
pub struct Stream {
    pub(super) entry: Entry,
    pub(super) stores: Arc<Stores>,
    /// The columns that records have.
    pub(super) declared: SchemaRef,
    schema: SchemaRef,
    time_column: usize,
    keeper: Logs,
    logs: Vec<Arc<dyn Log>>,
    pub(super) following: Vec<Following>,
    pub(super) admissions: Vec<watch::Sender<Admissions>>,
}

impl Stream {
    pub(super) fn open(entry: Entry, stores: Arc<Stores>, logs: &Logs) -> Result<Stream, Failure> {
        let declared = parse_schema(&entry.definition.schema)?;
        let position = |name: &str| declared.fields().iter().position(|field| field.name().eq_ignore_ascii_case(name));
        if position(TIMING_COLUMN).is_some() {
            return Err(Failure::Permanent(format!("every stream has a column {TIMING_COLUMN}: rename yours")));
        }
        let time = &entry.definition.time;
        let time_column = position(time)
            .filter(|&column| matches!(declared.field(column).data_type(), DataType::Timestamp(..)))
            .ok_or_else(|| Failure::Permanent(format!("--time must name a TIMESTAMP column, and {time} is none")))?;
        let timing = Arc::new(Field::new(TIMING_COLUMN, DataType::Utf8, true));
        let schema = Schema::new(Vec::from_iter(declared.fields().iter().cloned().chain([timing])));
        let partitions = 0..entry.partitions;
        Ok(Stream {
            declared: Arc::new(declared),
            schema: Arc::new(schema),
            time_column,
            keeper: logs.clone(),
            logs: partitions.clone().map(|partition| logs.backend().partition(&entry.topic(), partition)).collect(),
            admissions: partitions.clone().map(|_| watch::Sender::default()).collect(),
            following: partitions.map(|_| Following::default()).collect(),
            entry,
            stores,
        })
    }

    /// What names this life of it.
    pub fn id(&self) -> StreamId {
        self.entry.id
    }

    /// Its name, which is also that of its table.
    pub fn name(&self) -> &str {
        &self.entry.name
    }

    /// What it was created with.
    pub fn definition(&self) -> &StreamDefinition {
        &self.entry.definition
    }

    /// What decides its timings and watermarks.
    pub fn rules(&self) -> Rules {
        self.definition().into()
    }

    /// The ways in which its log could lose records. Another's topic may change, so Kafka is asked if it answers soon.
    pub async fn warnings(&self) -> Vec<String> {
        let Some(topic) = &self.definition().topic else { return self.entry.warnings.clone() };
        match tokio::time::timeout(INSPECTION_PATIENCE, self.keeper.backend().inspect(topic)).await {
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
        Ok(self.mismatch(self.keeper.backend().describe(&self.entry.topic().name).await?))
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

    /// Partitions are numbered from zero up to this.
    pub fn partitions(&self) -> u32 {
        self.entry.partitions
    }

    /// The declared columns, and then [`TIMING_COLUMN`]. It is also the schema of the stream's table.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The column of event times: timestamps in microseconds, none of them null.
    pub fn time_column(&self) -> usize {
        self.time_column
    }

    /// One partition of its log.
    pub fn log(&self, partition: u32) -> &Arc<dyn Log> {
        &self.logs[partition as usize]
    }

    /// These columns of a chunk's records, of all timings. It blocks, so it must not be called on the runtime.
    ///
    /// As in a table, **a `Utf8` column may come as `Dictionary(Int32, Utf8)`**. Where one batch ends and the next
    /// begins may differ from one read to another.
    pub fn read(&self, partition: u32, decision: &Decision, columns: &[usize]) -> Result<Vec<RecordBatch>, Failure> {
        let rows = decision.from.counts.rows()..decision.to.counts.rows();
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(held) = self.stores.recent.chunk(self.id(), partition, decision.from.seq) {
            return held.project(columns);
        }
        if let Some(batches) = self.read_from_table(partition, rows.clone(), columns)? {
            return Ok(batches);
        }
        let replayed = self.rows(partition, decision, &mut self.following[partition as usize].replay.lock());
        match replayed {
            Ok(replayed) => replayed.project(columns),
            // The chunk may have reached the table, and been trimmed, just now.
            Err(failure) => self.read_from_table(partition, rows, columns)?.ok_or(failure),
        }
    }

    /// All of a chunk that is not yet in the table, from memory or else from the log. It blocks.
    pub fn rows(&self, partition: u32, decision: &Decision, replay: &mut Replay) -> Result<Arc<ChunkRows>, Failure> {
        let (Decision { from, to, clock, .. }, open) = (decision, replay.0.take());
        if let Some(held) = self.stores.recent.chunk(self.id(), partition, from.seq) {
            return Ok(held);
        }
        let open = open.filter(|(_, offset)| *offset == from.offset).map(|(reader, _)| reader);
        if from.counts == to.counts && open.is_none() {
            return Ok(Arc::new(ChunkBuilder::new(self).finish(*from, *clock)?.0));
        }
        let mut reader = open.map_or_else(|| self.log(partition).reader(from.offset), Ok)?;
        let rows = Arc::new(self.rebuild(&mut *reader, decision)?);
        self.stores.recent.keep_chunk(self.id(), partition, from.seq, rows.clone());
        replay.0 = Some((reader, to.offset));
        Ok(rows)
    }

    fn rebuild(&self, reader: &mut dyn Reader, decision: &Decision) -> Result<ChunkRows, Failure> {
        let Decision { from, to, clock, duplicates, .. } = decision;
        let (mut builder, mut offset) = (ChunkBuilder::new(self), from.offset);
        while offset < to.offset {
            let reached = reader.read(Instant::now() + PATIENCE, to.offset, &mut |message| {
                if duplicates.binary_search(&message.offset).is_err() {
                    builder.push(&message)?;
                }
                Ok(true)
            })?;
            if std::mem::replace(&mut offset, reached) == reached {
                return Err(Failure::Transient(format!("the log of the stream {} does not answer", self.name())));
            }
        }
        // Another topic of the same name has the same offsets.
        if self.definition().topic.is_some() {
            let (logs, topic) = (self.keeper.clone(), self.entry.topic().name);
            let now = objects::wait(async move { logs.backend().describe(&topic).await })?;
            self.replaced(now).map_or(Ok(()), |why| Err(Failure::Permanent(why)))?;
        }
        let (rows, judged) = builder.finish(*from, *clock)?;
        if (judged.counts, judged.greatest) != (to.counts, to.greatest) {
            return Err(Failure::Permanent(format!(
                "offsets {} to {} in the log of the stream {} no longer hold what they did: check whether its topic \
                 is compacted, or has had an unclean election",
                from.offset,
                to.offset,
                self.name()
            )));
        }
        Ok(rows)
    }
}
