//! The log format of an ingested batch: one message with its key, its arrival time and all its lines, so that they are
//! durable together or not at all. The lines are parsed once, by the node that receives them.
//!
//! ```text
//! version (1 byte) | key (16) | body digest (8) | arrival (8) | latest arrival (8) | user (4)
//!                  | rejected lines, unknown keys (postcard) | rows (Arrow IPC, LZ4)
//! ```
//!
//! One more byte follows the rows if the sender waits for the sequencer's verdict. Earlier builds ignore it.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Schema, TimestampMicrosecondType};
use arrow::error::ArrowError;
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::{Buf, BufMut, Bytes};
use firstlight_model::Failure;
use firstlight_model::stream::{Arrival, BatchId, Ingested, MIN_TIME, Micros, Rejection, UnknownKeys};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::log::MESSAGE_BYTES_MAX;
use super::{Message, Stream, sparse};
use crate::ipc::decompressed_bytes;

const VERSION: u8 = 4;

/// Where the latest arrival is in a message.
const LATEST_ARRIVAL_AT: usize = 33;

/// A batch of up to this version has one time of arrival, and names no user.
const VERSION_WITHOUT_USER: u8 = 3;

/// A batch of this version has neither the names of unknown keys, nor their column.
const VERSION_WITHOUT_UNKNOWN_KEYS: u8 = 2;

/// The last byte of a batch that has its sender's key. Any other batch ends with a zero, as all Arrow streams do.
const AWAITS_VERDICT: u8 = 1;

/// Each rejected line is reported and logged with an explanation, so a limit on the body's size would not bound either.
pub(super) const REJECTED_LINES_MAX: usize = 100_000;

/// The most that a batch's rows may take, apart from their text. A missing value takes its column's full width, so a
/// limit on the body's size does not bound this.
pub(super) const FIXED_BYTES_MAX: usize = 64 << 20;

/// An idempotency key, in the scope of the user who gave it.
#[derive(Clone, Copy)]
pub struct BatchKey {
    key: u128,
    user: u32,
}

impl BatchKey {
    /// Takes the digests of both.
    pub fn new(user: &str, key: &[u8]) -> BatchKey {
        BatchKey { key: xxh3_128(key), user: (xxh3_64(user.as_bytes()) as u32).max(BatchId::ANY_USER + 1) }
    }

    fn random() -> BatchKey {
        BatchKey { key: rand::random(), user: BatchId::ANY_USER }
    }

    pub(super) fn with_body(self, body: u64) -> BatchId {
        BatchId { key: self.key, body, user: self.user }
    }
}

/// A batch that has been parsed, and is ready to be appended.
pub struct Batch {
    /// The digests of its key and its body.
    pub id: BatchId,
    /// The partition that the batch's key hashes to.
    pub partition: u32,
    /// The message to append to that partition.
    pub message: Bytes,
    /// The reply to send once the append is durable.
    pub reply: Ingested,
    /// The greatest event time of its records.
    pub greatest_time: Micros,
}

impl Batch {
    /// Records that the batch may have arrived as late as `time`, which decides which of its records are `future`.
    pub fn set_latest_arrival(&mut self, time: Micros) {
        let mut message = Vec::from(std::mem::take(&mut self.message));
        (&mut message[LATEST_ARRIVAL_AT..]).put_i64_le(time);
        self.message = message.into();
    }
}

/// The greatest of the event times in a `column` of `rows`.
fn greatest_time(rows: &RecordBatch, column: usize) -> Micros {
    arrow::compute::max(rows.column(column).as_primitive::<TimestampMicrosecondType>()).unwrap_or(MIN_TIME)
}

/// Takes the version, the identity and the arrival from the start of a `message`.
fn take_header(message: &mut &[u8]) -> Option<(u8, BatchId, Arrival)> {
    let (version, key) = (message.try_get_u8().ok()?, message.try_get_u128_le().ok()?);
    let (body, earliest) = (message.try_get_u64_le().ok()?, message.try_get_i64_le().ok()?);
    let (latest, user) = match version {
        ..=VERSION_WITHOUT_USER => (earliest, BatchId::ANY_USER),
        _ => (message.try_get_i64_le().ok()?, message.try_get_u32_le().ok()?),
    };
    Some((version, BatchId { key, body, user }, Arrival { earliest, latest }))
}

/// Why lines cannot be a batch.
#[derive(Debug)]
pub enum Unfit {
    /// Fewer lines could be. This says which limit these are over.
    TooLarge(String),
    /// Any other reason.
    Failed(Failure),
}

/// The records among `lines`, each with its line's number.
pub(super) fn records_of(lines: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let mut start = 0;
    let ends = memchr::memchr_iter(b'\n', lines).chain([lines.len()]);
    let trimmed = ends.map(move |end| lines[std::mem::replace(&mut start, end + 1)..end].trim_ascii());
    (1..).zip(trimmed).filter(|(_, record)| !record.is_empty())
}

/// The most records that one batch with these `columns` may have.
pub(super) fn records_max(columns: &Schema) -> usize {
    (FIXED_BYTES_MAX / sparse::row_bytes(columns)).max(1)
}

/// A rejected record as text, with each byte that is not UTF-8 written like `\xFC`.
pub(super) fn escape_invalid_utf8(record: &[u8]) -> String {
    let mut text = String::with_capacity(record.len());
    for chunk in record.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().iter().map(|byte| format!("\\x{byte:02X}")));
    }
    text
}

pub(super) fn line_count(lines: &[u8]) -> usize {
    memchr::memchr_iter(b'\n', lines.trim_ascii_end()).count() + 1
}

/// A batch decoded from the log.
pub(super) struct LoggedBatch {
    pub(super) arrival: Arrival,
    pub(super) rejected: Vec<(Rejection, String)>,
    pub(super) unknown_keys: UnknownKeys,
    /// They have the columns of the revision that parsed them, and are [`sparse`] if they would otherwise take far more than a batch may.
    pub(super) rows: RecordBatch,
}

impl Stream {
    /// Parses JSON lines that arrived at `arrival` under the idempotency key `key`. Blank lines are not records.
    ///
    /// With no `key`, the batch gets a random one. A client's resend then counts again, but a duplicate
    /// made by the log's own retries is still dropped.
    pub fn parse(&self, key: Option<BatchKey>, arrival: Micros, lines: &[u8]) -> Result<Batch, Unfit> {
        let (name, lines_max) = (self.name(), records_max(&self.declared));
        if let Some(topic) = &self.definition().topic {
            let why = format!("the stream {name} reads the topic {topic}: send to that");
            return Err(Unfit::Failed(Failure::Permanent(why)));
        } else if line_count(lines) > lines_max {
            return Err(Unfit::TooLarge(format!(
                "with as many columns as {name} has, a batch may have {lines_max} lines"
            )));
        }
        let body = self.body_digest(lines).map_err(Unfit::Failed)?;
        self.encode_batch(key.unwrap_or_else(BatchKey::random).with_body(body), key.is_some(), arrival, lines)
    }

    pub(super) fn encode_batch(
        &self,
        id: BatchId,
        has_key: bool,
        arrival: Micros,
        lines: &[u8],
    ) -> Result<Batch, Unfit> {
        let too_large = || Unfit::TooLarge("the batch is too large to log".to_owned());
        let (mut columns, mut rejected) = (self.parser(), Vec::new());
        for (line, record) in records_of(lines) {
            if let Err(why) = columns.push(record) {
                rejected.push((Rejection { line, why }, escape_invalid_utf8(record)));
            }
            if rejected.len() > REJECTED_LINES_MAX || columns.nested_bytes() > FIXED_BYTES_MAX {
                return Err(too_large());
            }
        }

        let mut message = vec![VERSION];
        message.put_u128_le(id.key);
        message.put_u64_le(id.body);
        message.put_i64_le(arrival);
        message.put_i64_le(arrival);
        message.put_u32_le(id.user);
        let (accepted, unknown_keys) = (columns.rows() as u64, columns.unknown_keys().clone());
        let message = postcard::to_extend(&(&rejected, &unknown_keys), message).expect("plain data always serialises");
        let write = || {
            let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::LZ4_FRAME))?;
            let mut writer = StreamWriter::try_new_with_options(message, &self.logged, options)?;
            let rows = RecordBatch::try_new(self.logged.clone(), columns.finish()?)?;
            writer.write(&rows)?;
            writer.into_inner().map(|message| (message, greatest_time(&rows, self.time_column())))
        };
        let unwritable = |error| Unfit::Failed(Failure::Permanent(format!("cannot log the batch: {error}")));
        let (mut message, greatest_time) = write().map_err(unwritable)?;
        message.extend(has_key.then_some(AWAITS_VERDICT));
        if message.len() > MESSAGE_BYTES_MAX {
            return Err(too_large());
        }
        let rejected = rejected.into_iter().map(|(rejection, _)| rejection).collect();
        let reply = Ingested { accepted, rejected, unknown_keys };
        // A retry has the same key, so it goes to the same partition, whose sequencer drops it as a duplicate.
        let partition = (id.key % u128::from(self.partitions())) as u32;
        Ok(Batch { id, partition, message: message.into(), reply, greatest_time })
    }

    /// A batch with no lines.
    pub(super) fn empty_batch(&self, id: BatchId, has_key: bool, arrival: Micros) -> Result<Batch, Failure> {
        self.encode_batch(id, has_key, arrival, b"").map_err(|unfit| match unfit {
            Unfit::TooLarge(why) => Failure::Permanent(why),
            Unfit::Failed(failure) => failure,
        })
    }

    /// A [`BatchId::NOTICE`], for a partition chosen at random. `None` for an existing topic, which is never written to.
    pub fn notice(&self, arrival: Micros) -> Result<Option<Batch>, Failure> {
        let notice = self.empty_batch(BatchId::NOTICE, false, arrival)?;
        let partition = rand::random_range(0..self.partitions());
        Ok(self.definition().topic.is_none().then_some(Batch { partition, ..notice }))
    }

    /// Reads a batch's identity and arrival time from its header. `None` if the message is not one of our batches.
    pub fn key_of(&self, message: &Message) -> Option<(BatchId, Micros)> {
        let mut payload = Some(message.payload).filter(|_| self.definition().topic.is_none())?;
        take_header(&mut payload).map(|(_, batch, arrival)| (batch, arrival.earliest))
    }
}

impl Message<'_> {
    /// Whether this batch is acknowledged only if a sequencer admits it. One with no key is acknowledged unseen, and an
    /// earlier build's may have been.
    pub fn awaits_verdict(&self) -> bool {
        self.payload.last() == Some(&AWAITS_VERDICT)
    }
}

impl LoggedBatch {
    pub(super) fn read(mut message: &[u8], stream: &Stream) -> Result<LoggedBatch, ArrowError> {
        let unknown = || ArrowError::ParseError("it is no batch that this release wrote".to_owned());
        let (version, _, arrival) = take_header(&mut message).ok_or_else(unknown)?;
        let (rejected, rest) = postcard::take_from_bytes(message).map_err(|_| unknown())?;
        let (unknown_keys, rest) = match version {
            VERSION | VERSION_WITHOUT_USER => postcard::take_from_bytes(rest).map_err(|_| unknown())?,
            VERSION_WITHOUT_UNKNOWN_KEYS => (UnknownKeys::default(), rest),
            _ => return Err(unknown()),
        };
        let read = |columns| StreamReader::try_new(rest, columns)?.next().ok_or_else(unknown)?;
        // Earlier builds logged batches of any decoded size.
        let mut rows = if decompressed_bytes(rest).ok_or_else(unknown)? > 2 * FIXED_BYTES_MAX {
            sparse::collect(&StreamReader::try_new(rest, None)?.schema(), stream.time_column(), |it| {
                read(Some(vec![it]))
            })?
        } else {
            read(None)?
        };
        if version == VERSION_WITHOUT_UNKNOWN_KEYS {
            let fields = [&rows.schema_ref().fields()[..], &stream.logged.fields()[stream.declared.fields().len()..]];
            let columns = [rows.columns(), &[new_null_array(&DataType::Utf8, rows.num_rows())]].concat();
            rows = RecordBatch::try_new(Arc::new(Schema::new(fields.concat())), columns)?;
        }
        Ok(LoggedBatch { arrival, rejected, unknown_keys, rows })
    }
}
