//! Turns log messages into a chunk's rows.
//!
//! Invariant: the result depends only on the messages, the position before them, and what their decision records. The
//! sequencer and every replay use this code, so they produce the same rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Int32DictionaryArray, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow::compute::concat_batches;
use arrow::datatypes::{Field, FieldRef, Schema, TimestampMicrosecondType};
use arrow::error::ArrowError;
use base64::prelude::{BASE64_STANDARD, Engine};
use firstlight_model::Failure;
use firstlight_model::stream::{
    Arrival, Decision, EventTimes, MIN_TIME, MessageFormat, Micros, Position, TIMING_COLUMN, Timing, UnknownKeys,
};

use super::avro::{AvroMessages, without_header};
use super::batch::{LoggedBatch, escape_invalid_utf8};
use super::chunk_rows::{ChunkRows, REJECTED};
use super::log::Stamp;
use super::{Message, Stream, sparse};
use crate::tables::{BATCH_ROWS, JsonColumns};

/// A chunk ends with the message that takes it to this many rows, or to [`CHUNK_BYTES`].
const CHUNK_ROWS: usize = 128 << 10;
const CHUNK_BYTES: usize = 16 << 20;

/// How a chunk's records get their timings. Only a replay of an earlier build's decision uses any but the first.
#[derive(Clone, Copy, PartialEq)]
enum TimingRule {
    /// Records are compared with the watermark at which the chunk starts.
    Current,
    /// The same, but the earlier of a message's own time and the sequencer's decides which are `future`.
    BrokersClock,
    /// As the last, but the watermark follows each message's greatest event time.
    MovingWatermark,
}

struct Rejected {
    arrival: Micros,
    offset: u64,
    line: u64,
    record: String,
    why: String,
}

/// What is known of a message of an existing topic, apart from its contents.
#[derive(Clone, Copy)]
struct Envelope {
    offset: u64,
    arrival: Arrival,
    presumed_arrival: Micros,
}

/// Builds one chunk from consecutive messages.
pub struct ChunkBuilder<'a> {
    stream: &'a Stream,
    /// For an external topic, which has one record in each message: the records that are not yet in a batch.
    records: JsonColumns,
    /// If those are in Avro, the messages that have yet to be decoded.
    avro: Option<AvroMessages<'a, Envelope>>,
    /// For our own topics: the logged batches that are waiting to be concatenated into one of a useful size.
    small: Vec<RecordBatch>,
    batches: Vec<RecordBatch>,
    /// For each message with rows, its arrival time, its row count and its presumed arrival.
    messages: Vec<(Arrival, usize, Micros)>,
    rejected: Vec<Rejected>,
    unknown_keys: UnknownKeys,
    batched_rows: usize,
    rows: usize,
    bytes: usize,
    /// The least that a record takes, however few values it has.
    row_bytes: usize,
    /// See [`ChunkBuilder::presume_arrival`].
    presumed_arrival: Micros,
}

impl ChunkBuilder<'_> {
    /// Starts an empty chunk.
    pub fn new(stream: &Stream) -> ChunkBuilder<'_> {
        ChunkBuilder {
            stream,
            records: stream.parser(),
            avro: (stream.definition().format == MessageFormat::Avro).then(|| AvroMessages::new(stream)),
            small: Vec::new(),
            batches: Vec::new(),
            messages: Vec::new(),
            rejected: Vec::new(),
            unknown_keys: UnknownKeys::default(),
            batched_rows: 0,
            rows: 0,
            bytes: 0,
            row_bytes: sparse::row_bytes(&stream.declared),
            presumed_arrival: MIN_TIME,
        }
    }

    /// Starts the chunk of a `decision` again. `stream` must be at that decision's revision.
    pub(super) fn replaying<'a>(stream: &'a Stream, decision: &Decision) -> ChunkBuilder<'a> {
        let mut builder = ChunkBuilder::new(stream);
        builder.avro.iter_mut().for_each(|avro| avro.replay(decision));
        builder
    }

    /// A record that is dated too far ahead of its broker's timestamp is misdated, or its broker is slow. It moves the
    /// watermark only if it could have arrived at `time` instead. This holds for the messages that are pushed from now
    /// on. The rows do not depend on it.
    pub fn presume_arrival(&mut self, time: Micros) {
        self.presumed_arrival = time;
    }

    /// Whether the chunk should end here.
    pub fn is_full(&self) -> bool {
        self.rows + self.rejected.len() >= CHUNK_ROWS
            || self.bytes >= CHUNK_BYTES
            || self.avro.as_ref().is_some_and(AvroMessages::is_full)
    }

    /// Adds the next message.
    pub fn push(&mut self, message: &Message) -> Result<(), Failure> {
        let (stream, offset) = (self.stream, message.offset);
        let damaged = |error| {
            Failure::Permanent(format!(
                "cannot read offset {offset} in the log of the stream {}: {error}",
                stream.name()
            ))
        };
        if stream.definition().topic.is_some() {
            self.push_message(message)?;
        // An empty message is a probe that `confirm_end` appended, and holds no records.
        } else if !message.payload.is_empty() {
            let batch = LoggedBatch::read(message.payload, stream).map_err(damaged)?;
            if batch.rows.num_columns() > stream.logged.fields().len() {
                return Err(stream.outdated());
            }
            self.push_batch(offset, batch).map_err(damaged)?;
        }
        if self.rows - self.batched_rows >= BATCH_ROWS { self.end_batch().map_err(damaged) } else { Ok(()) }
    }

    /// Notes among the rejected lines that the message at `offset` is lost.
    pub(super) fn note_loss(&mut self, offset: u64, why: String) {
        self.rejected.push(Rejected { arrival: Micros::MAX, offset, line: 0, record: String::new(), why });
    }

    /// Whether any message has had a record.
    pub fn has_rows(&self) -> bool {
        self.rows > 0
    }

    /// Whether the clock, by running through this `span`, would stop some record so far from being `future`.
    pub fn depends_on_clock(&mut self, span: Range<Micros>) -> Result<bool, Failure> {
        self.end_batch().map_err(|error| self.failure(&error))?;
        let (column, ahead) = (self.stream.time_column(), self.stream.rules().ahead);
        let mut times =
            self.batches.iter().flat_map(|it| it.column(column).as_primitive::<TimestampMicrosecondType>().values());
        Ok(times.any(|time| span.contains(&time.saturating_sub(ahead))))
    }

    /// Returns the rows, `position` advanced over them, and the times of those that are on time. No arrival after
    /// `clock` bounds the watermark.
    pub fn finish(
        mut self,
        mut position: Position,
        clock: Micros,
    ) -> Result<(ChunkRows, Position, EventTimes), Failure> {
        let classified = self.end_batch().and_then(|()| self.classify(&mut position, clock, TimingRule::Current));
        classified.map(|(rows, times)| (rows, position, times)).map_err(|error| self.failure(&error))
    }

    /// The times that [`ChunkBuilder::finish`] would give now. More messages may follow.
    pub fn times_so_far(&mut self, mut position: Position, clock: Micros) -> Result<EventTimes, Failure> {
        let classified = self.end_batch().and_then(|()| self.classify(&mut position, clock, TimingRule::Current));
        classified.map(|(_, times)| times).map_err(|error| self.failure(&error))
    }

    /// Returns the rows of a chunk that has been decided, or `None` if the messages no longer yield that decision.
    pub(super) fn replay(&mut self, decision: &Decision) -> Result<Option<ChunkRows>, Failure> {
        self.end_batch().map_err(|error| self.failure(&error))?;
        // Each rule makes late every record that the one before does, and of the others makes `future` every one that
        // it does. So if two yield the decision's counts, they yield the same rows.
        for rule in [TimingRule::Current, TimingRule::BrokersClock, TimingRule::MovingWatermark] {
            let mut to = decision.from;
            let (rows, _) = self.classify(&mut to, decision.clock, rule).map_err(|error| self.failure(&error))?;
            if (to.counts, to.greatest) == (decision.to.counts, decision.to.greatest) {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    fn failure(&self, error: &ArrowError) -> Failure {
        Failure::Permanent(format!("cannot build a chunk of the stream {}: {error}", self.stream.name()))
    }

    fn push_message(&mut self, &Message { offset, stamp, payload }: &Message) -> Result<(), Failure> {
        let envelope = Envelope { offset, arrival: self.arrival_of(stamp), presumed_arrival: self.presumed_arrival };
        let Some(avro) = &mut self.avro else {
            // Format 4 rejected JSON behind a schema registry's header, and a replay must agree.
            let framed = without_header(payload).filter(|_| self.stream.revision() > 0);
            self.push_record(envelope, framed.map_or(payload, |(_, json)| json));
            return Ok(());
        };
        avro.push(envelope, payload)?;
        if avro.has_batch() {
            self.decode_avro();
        }
        Ok(())
    }

    fn decode_avro(&mut self) {
        for (envelope, payload, json) in self.avro.as_mut().map(AvroMessages::decode).unwrap_or_default() {
            match json {
                Ok(json) => self.push_record(envelope, &json),
                Err(why) => {
                    self.bytes += payload.len();
                    self.reject(envelope, BASE64_STANDARD.encode(payload), why);
                }
            }
        }
    }

    fn push_record(&mut self, envelope: Envelope, json: &[u8]) {
        let nested_bytes = self.records.nested_bytes();
        match self.records.push(json) {
            Ok(()) => self.count(envelope.arrival, 1, envelope.presumed_arrival),
            Err(why) => self.reject(envelope, escape_invalid_utf8(json), why),
        }
        self.bytes += json.len().max(self.row_bytes).max(self.records.nested_bytes() - nested_bytes);
    }

    fn reject(&mut self, Envelope { offset, arrival, .. }: Envelope, record: String, why: String) {
        self.rejected.push(Rejected { arrival: arrival.latest, offset, line: 1, record, why });
    }

    /// The bounds on a message's arrival time that its Kafka timestamp gives.
    ///
    /// A producer's clock may be wrong by any amount, so its timestamp never advances the watermark past the stream's
    /// creation; from there on, only the sequencer's probes do. Before that, the timestamp is trusted to within
    /// `ahead`, because otherwise every window of a long history would stay open until all of it had been read.
    fn arrival_of(&self, stamp: Option<Stamp>) -> Arrival {
        let earliest = match stamp {
            Some(Stamp::Broker(time)) => return Arrival::at(time),
            Some(Stamp::Producer(time)) => {
                time.saturating_sub(self.stream.rules().ahead).min(self.stream.entry.created)
            }
            None => MIN_TIME,
        };
        Arrival { earliest, latest: Micros::MAX }
    }

    fn push_batch(&mut self, offset: u64, batch: LoggedBatch) -> Result<(), ArrowError> {
        let LoggedBatch { arrival, rejected, unknown_keys, rows } = batch;
        // A batch from an earlier revision has the first of the declared columns, and that of the unknown keys.
        let (own, logged) = (sparse::expanded_schema(&rows), self.stream.logged.fields());
        let is_earlier = |(last, declared): (&FieldRef, &[FieldRef])| {
            Some(last) == logged.last() && logged.starts_with(declared) && declared.len() > self.stream.time_column()
        };
        if !own.fields().split_last().is_some_and(is_earlier) {
            return Err(ArrowError::SchemaError("its columns are not the stream's".to_owned()));
        }
        let rows = if own.fields() == logged { rows } else { sparse::select(&rows, logged)? };
        self.unknown_keys.merge(&unknown_keys);
        for (rejection, record) in rejected {
            self.bytes += record.len() + rejection.why.len();
            self.rejected.push(Rejected {
                arrival: arrival.earliest,
                offset,
                line: rejection.line,
                record,
                why: rejection.why,
            });
        }
        if sparse::is_sparse(&rows) {
            self.end_batch()?;
            self.bytes += rows.num_rows() * self.row_bytes;
            self.count(arrival, rows.num_rows(), self.presumed_arrival);
            self.batches.push(rows);
            self.batched_rows = self.rows;
        } else if rows.num_rows() > 0 {
            let slices = rows.columns().iter().map(|column| column.to_data().get_slice_memory_size());
            self.bytes += slices.sum::<Result<usize, _>>()?;
            self.count(arrival, rows.num_rows(), self.presumed_arrival);
            self.small.push(rows);
        }
        Ok(())
    }

    fn count(&mut self, arrival: Arrival, rows: usize, presumed_arrival: Micros) {
        self.messages.push((arrival, rows, presumed_arrival));
        self.rows += rows;
    }

    fn end_batch(&mut self) -> Result<(), ArrowError> {
        self.decode_avro();
        let logged = &self.stream.logged;
        if self.records.rows() > 0 {
            self.unknown_keys.merge(self.records.unknown_keys());
            self.batches.push(RecordBatch::try_new(logged.clone(), self.records.finish()?)?);
        } else if !self.small.is_empty() {
            self.batches.push(concat_batches(logged, &std::mem::take(&mut self.small))?);
        }
        self.batched_rows = self.rows;
        Ok(())
    }

    /// Classifies each record's timing, adds the `_timing` column, and advances `position`.
    fn classify(
        &self,
        position: &mut Position,
        clock: Micros,
        rule: TimingRule,
    ) -> Result<(ChunkRows, EventTimes), ArrowError> {
        let (rules, mut messages) = (self.stream.rules(), self.messages.iter());
        let names: ArrayRef = Arc::new(StringArray::from(Timing::NAMES.to_vec()));
        let mut batches = Vec::new();
        let mut on_time = EventTimes::default();
        for batch in &self.batches {
            let times = batch.column(self.stream.time_column()).as_primitive::<TimestampMicrosecondType>().values();
            let mut timings: Vec<i32> = Vec::with_capacity(times.len());
            // A message never spans two batches, so this ends exactly at the batch's last row.
            while timings.len() < times.len()
                && let Some(&(mut arrival, rows, presumed_arrival)) = messages.next()
            {
                // A broker's clock may be slow, so only the time of reading shows that a record is dated too far ahead.
                let mut trusted_until = Micros::MAX;
                if rules.is_external && rule == TimingRule::Current {
                    trusted_until = arrival.latest.max(presumed_arrival).saturating_add(rules.ahead);
                    arrival.latest = clock;
                }
                // The sequencer's clock may be slow too, so it does not overrule the node that took a batch in.
                let capped = arrival.no_later_than(clock);
                let latest = if rule == TimingRule::Current { arrival.latest } else { capped.latest };
                let (first, arrival) = (timings.len(), Arrival { latest, ..capped });
                let times = &times[first..][..rows];
                position.classify(rules, arrival, times, |timing| timings.push(timing as i32));
                let judged = times.iter().zip(&timings[first..]);
                let counted = judged.filter(|(_, timing)| **timing == Timing::OnTime as i32).map(|(&time, _)| time);
                on_time.push(arrival, counted.clone().filter(|&time| time <= trusted_until));
                if trusted_until < Micros::MAX {
                    counted.filter(|&time| time > trusted_until).for_each(|time| on_time.push_doubted(time));
                }
                if rule == TimingRule::MovingWatermark {
                    let reached = position.greatest.min(arrival.earliest);
                    position.watermark = position.watermark.max(reached.saturating_sub(rules.lateness));
                }
            }
            let timings: ArrayRef = Arc::new(Int32DictionaryArray::try_new(timings.into(), names.clone())?);
            let timing = Arc::new(Field::new(TIMING_COLUMN, timings.data_type().clone(), true));
            let (mut fields, mut columns) = (batch.schema_ref().fields().to_vec(), batch.columns().to_vec());
            fields.insert(self.stream.timing_column(), timing);
            columns.insert(self.stream.timing_column(), timings);
            batches.push(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?);
        }

        position.counts.rejected += self.rejected.len() as u64;
        let lines = self.rejected.iter();
        let columns: Vec<ArrayRef> = vec![
            Arc::new(TimestampMicrosecondArray::from_iter_values(lines.clone().map(|line| line.arrival.min(clock)))),
            Arc::new(Int64Array::from_iter_values(lines.clone().map(|line| line.offset as i64))),
            Arc::new(Int64Array::from_iter_values(lines.clone().map(|line| line.line as i64))),
            Arc::new(StringArray::from_iter_values(lines.clone().map(|line| &line.record))),
            Arc::new(StringArray::from_iter_values(lines.map(|line| &line.why))),
        ];
        let rejected = RecordBatch::try_new(REJECTED.clone(), columns)?;
        let bytes = batches.iter().chain([&rejected]).map(RecordBatch::get_array_memory_size).sum();
        let unknown_keys = self.unknown_keys.clone();
        let unknown_schemas = self.avro.as_ref().map(AvroMessages::unknown_schemas).unwrap_or_default();
        Ok((ChunkRows { batches, rejected, bytes, is_full: self.is_full(), unknown_keys, unknown_schemas }, on_time))
    }
}
