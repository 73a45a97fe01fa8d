//! Pages as bytes: for the wire, for spills and for checkpoints.
//!
//! Invariant: `decode` gives back the page that was encoded, or a transient failure. It trusts no byte, not even a
//! length, before the checksum has matched. Even then it refuses a length that the input is too short to expand to.
//!
//! A page is written as an Arrow IPC stream, whose buffers are packed into [`planes`] and then compressed with LZ4.
//!
//! Hashes that follow from a page's keys are left out, since they are a third of a narrow page and do not compress.
//!
//! ```text
//! XXH3 of all that follows: u64 | the header, in postcard | LZ4 block
//! ```

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BufferSpec, RecordBatch, UInt32Array, layout};
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::{DataType, Field, Schema, UInt32Type};
use arrow::error::ArrowError;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamEncoder};
use bytes::{Buf, Bytes};
use firstlight_model::Failure;
use firstlight_storage::ipc::{LZ4_MAX_RATIO, lengths_are_possible};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::planes::{self, Values};
use super::run::Outline;
use super::sizing::{copy, used_bytes};
use crate::aggregate::{HASH_FIELD, hash_of_words, key_columns};
use crate::error::Result;
use crate::page::Page;

const CHECKSUM_BYTES: usize = 8;

/// The alignment that the widest of Arrow's values need, so that no buffer is copied when it is decoded.
const ALIGNMENT_BYTES: usize = 16;

#[derive(Serialize, Deserialize)]
struct Header {
    stream_bytes: u32,
    packed_bytes: u32,
    /// If not zero, the stream has no hashes: they are those of this many first columns.
    hashed_columns: usize,
    outline: Outline,
}

/// Encodes a page. The bytes depend only on its own rows, not on a page that it was sliced from.
///
/// It fails only for a column that Arrow cannot write, or a page of over 4 GiB.
pub fn encode(page: &Page) -> Result<Bytes> {
    let page = without_parent(page).map_err(cannot_encode)?;
    let outline = Outline::of(&page, used_bytes(&page));
    let keys = key_columns(&page);
    let hashed_columns = if hash_of_words(keys).is_some_and(|hashes| hashes == page.hashes()) { keys.len() } else { 0 };
    let written = Vec::from_iter(usize::from(hashed_columns > 0)..page.batch().num_columns());
    let buffers = page.batch().project(&written).and_then(to_stream).map_err(cannot_encode)?;
    drop(page);
    let stream_bytes = buffers.iter().map(|(buffer, _)| buffer.len()).sum();
    let mut packed = Vec::with_capacity(stream_bytes);
    // One group's values are never split into pages, so each copy may be large, and is freed as soon as it can be.
    buffers.into_iter().for_each(|(buffer, values)| planes::pack(&buffer, values, &mut packed));

    let too_big = |_| Failure::Permanent("one group's state is over 4 GiB; group by more columns".into());
    let [stream_bytes, packed_bytes] = [stream_bytes, packed.len()].map(|bytes| u32::try_from(bytes).map_err(too_big));
    let header = Header { stream_bytes: stream_bytes?, packed_bytes: packed_bytes?, hashed_columns, outline };
    let compressed = lz4_flex::block::compress(&packed);
    drop(packed);
    let mut bytes =
        [&[0; CHECKSUM_BYTES], &postcard::to_stdvec(&header).map_err(cannot_encode)?[..], &compressed].concat();
    let checksum = xxh3_64(&bytes[CHECKSUM_BYTES..]);
    bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    Ok(bytes.into())
}

/// Decodes a page. The result shares no memory with `bytes`.
pub fn decode(bytes: Bytes) -> Result<Page> {
    let (header, compressed) = open(&bytes)?;
    let (stream_bytes, packed_bytes) = (header.stream_bytes as usize, header.packed_bytes as usize);
    if packed_bytes > LZ4_MAX_RATIO * compressed.len() || stream_bytes > planes::MAX_RATIO * packed_bytes {
        return Err(damaged("it claims to be longer than it can be"));
    }
    let packed = lz4_flex::block::decompress(compressed, packed_bytes).map_err(damaged)?;
    drop(bytes);
    let mut stream = MutableBuffer::from_len_zeroed(stream_bytes);
    planes::unpack(&packed, &mut stream).ok_or_else(|| damaged("its lengths do not add up"))?;

    if !lengths_are_possible(&stream) {
        return Err(damaged("it claims to be longer than it is"));
    }
    let batch = StreamDecoder::new().decode(&mut stream.into()).map_err(damaged)?;
    let batch = batch.and_then(|batch| with_hashes(batch, header.hashed_columns));
    batch.filter(has_rising_hashes).map(Page::new).ok_or_else(|| damaged("it holds no batch with rising hashes"))
}

/// About how much memory an encoded page will take once it is decoded.
pub fn decoded_bytes(bytes: &[u8]) -> Result<usize> {
    open(bytes).map(|(header, _)| header.stream_bytes as usize)
}

/// Checks that an encoded page is undamaged, and returns its outline, without decoding it.
pub(super) fn outline(bytes: &[u8]) -> Result<Outline> {
    open(bytes).map(|(header, _)| header.outline)
}

fn open(mut bytes: &[u8]) -> Result<(Header, &[u8])> {
    if bytes.len() <= CHECKSUM_BYTES || bytes.get_u64_le() != xxh3_64(bytes) {
        return Err(damaged("it does not match its checksum"));
    }
    postcard::take_from_bytes(bytes).map_err(damaged)
}

/// A slice of anything but plain numbers would carry bits, views or dictionary values that are not its own.
fn without_parent(page: &Page) -> Result<Page, ArrowError> {
    let is_plain = |column: &ArrayRef| column.data_type().is_primitive() && column.nulls().is_none();
    let columns = page.batch().columns().iter().map(|it| if is_plain(it) { Ok(it.clone()) } else { copy(it) });
    RecordBatch::try_new(page.batch().schema(), columns.collect::<Result<_, _>>()?).map(Page::new)
}

/// The batch's IPC stream as its successive buffers, each with the kind of its values.
fn to_stream(batch: RecordBatch) -> Result<Vec<(Buffer, Values)>, ArrowError> {
    // Arrow hands back the columns' own buffers, among its headers and padding, so their addresses identify them.
    let mut kinds = HashMap::new();
    batch.columns().iter().for_each(|column| note_kinds(&column.to_data(), &mut kinds));
    let kind_of = |buffer: &Buffer| kinds.get(&buffer.as_ptr()).copied().unwrap_or(Values::OfWidth(1));

    let options = IpcWriteOptions::try_new(ALIGNMENT_BYTES, false, MetadataVersion::V5)?;
    let buffers = StreamEncoder::try_new_with_options(batch.schema_ref(), options)?.encode(&batch)?;
    Ok(buffers.iter().map(|buffer| (buffer.clone(), kind_of(buffer))).collect())
}

fn note_kinds(array: &ArrayData, kinds: &mut HashMap<*const u8, Values>) {
    for (buffer, spec) in array.buffers().iter().zip(layout(array.data_type()).buffers) {
        if let BufferSpec::FixedWidth { byte_width, .. } = spec
            && !buffer.is_empty()
        {
            let is_double = *array.data_type() == DataType::Float64;
            kinds.insert(buffer.as_ptr(), if is_double { Values::Doubles } else { Values::OfWidth(byte_width) });
        }
    }
    array.child_data().iter().for_each(|child| note_kinds(child, kinds));
}

/// Puts back the hashes that were left out, if any were.
fn with_hashes(batch: RecordBatch, hashed_columns: usize) -> Option<RecordBatch> {
    if hashed_columns == 0 {
        return Some(batch);
    }
    let hashes: ArrayRef = Arc::new(UInt32Array::from(hash_of_words(batch.columns().get(..hashed_columns)?)?));
    let fields =
        [&[Arc::new(Field::new(HASH_FIELD, DataType::UInt32, false))], &batch.schema_ref().fields()[..]].concat();
    RecordBatch::try_new(Arc::new(Schema::new(fields)), [&[hashes], batch.columns()].concat()).ok()
}

fn has_rising_hashes(batch: &RecordBatch) -> bool {
    let hashes = batch.columns().first().and_then(|column| column.as_primitive_opt::<UInt32Type>());
    hashes.is_some_and(|hashes| hashes.null_count() == 0 && hashes.values().is_sorted())
}

fn cannot_encode(error: impl Display) -> Failure {
    Failure::Permanent(format!("cannot encode a page: {error}"))
}

fn damaged(what: impl Display) -> Failure {
    Failure::Transient(format!("a page was damaged on a disk or the network ({what}), and must be made again"))
}
