//! Pages as bytes: for the wire, for spills and for checkpoints.
//!
//! Invariant: `decode` gives back the page that was encoded, or a transient failure. It trusts no byte, not even a
//! length, before the checksum has matched. Even then it refuses a length that the input is too short to expand to.
//!
//! A page is written as an Arrow IPC stream, whose buffers are packed into [`planes`] and then compressed with LZ4.
//!
//! ```text
//! XXH3 of all that follows: u64 | length of the stream: u32 | length once packed: u32 | LZ4 block
//! ```

use std::collections::HashMap;
use std::fmt::Display;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BufferSpec, RecordBatch, layout};
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::UInt32Type;
use arrow::error::ArrowError;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamEncoder};
use bytes::{Buf, Bytes};
use firstlight_model::Failure;
use firstlight_storage::ipc::{LZ4_MAX_RATIO, lengths_are_possible};
use xxhash_rust::xxh3::xxh3_64;

use super::planes;
use super::sizing::copy;
use crate::error::Result;
use crate::page::Page;

const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 2 * size_of::<u32>();

/// The alignment that the widest of Arrow's values need, so that no buffer is copied when it is decoded.
const ALIGNMENT_BYTES: usize = 16;

/// Encodes a page. The bytes depend only on its own rows, not on a page that it was sliced from.
///
/// It fails only for a column that Arrow cannot write, or a page of over 4 GiB.
pub fn encode(page: &Page) -> Result<Bytes> {
    let buffers = to_stream(page).map_err(|error| Failure::Permanent(format!("cannot encode a page: {error}")))?;
    let stream_bytes = buffers.iter().map(|(buffer, _)| buffer.len()).sum();
    let mut packed = Vec::with_capacity(stream_bytes);
    // One group's values are never split into pages, so each copy may be large, and is freed as soon as it can be.
    buffers.into_iter().for_each(|(buffer, width)| planes::pack(&buffer, width, &mut packed));

    let (compressed, packed_bytes) = (lz4_flex::block::compress(&packed), packed.len());
    drop(packed);
    let mut bytes = Vec::with_capacity(HEADER_BYTES + compressed.len());
    bytes.extend([0; CHECKSUM_BYTES]);
    for length in [stream_bytes, packed_bytes] {
        let too_big = |_| Failure::Permanent("one group's state is over 4 GiB; group by more columns".into());
        bytes.extend(u32::try_from(length).map_err(too_big)?.to_le_bytes());
    }
    bytes.extend(compressed);
    let checksum = xxh3_64(&bytes[CHECKSUM_BYTES..]);
    bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    Ok(bytes.into())
}

/// Decodes a page. The result shares no memory with `bytes`.
pub fn decode(mut bytes: Bytes) -> Result<Page> {
    if bytes.len() < HEADER_BYTES || bytes.get_u64_le() != xxh3_64(&bytes) {
        return Err(damaged("it does not match its checksum"));
    }
    let (stream_bytes, packed_bytes) = (bytes.get_u32_le() as usize, bytes.get_u32_le() as usize);
    if packed_bytes > LZ4_MAX_RATIO * bytes.len() || stream_bytes > planes::MAX_RATIO * packed_bytes {
        return Err(damaged("it claims to be longer than it can be"));
    }
    let packed = lz4_flex::block::decompress(&bytes, packed_bytes).map_err(damaged)?;
    drop(bytes);
    let mut stream = MutableBuffer::from_len_zeroed(stream_bytes);
    planes::unpack(&packed, &mut stream).ok_or_else(|| damaged("its lengths do not add up"))?;

    if !lengths_are_possible(&stream) {
        return Err(damaged("it claims to be longer than it is"));
    }
    let batch = StreamDecoder::new().decode(&mut stream.into()).map_err(damaged)?;
    batch.filter(has_rising_hashes).map(Page::new).ok_or_else(|| damaged("it holds no batch with rising hashes"))
}

/// The page's IPC stream as its successive buffers, each with the byte width of its values.
fn to_stream(page: &Page) -> Result<Vec<(Buffer, usize)>, ArrowError> {
    // A slice of anything but plain numbers would carry bits, views or dictionary values that are not its own.
    let is_plain = |column: &ArrayRef| column.data_type().is_primitive() && column.nulls().is_none();
    let columns = page.batch().columns().iter().map(|it| if is_plain(it) { Ok(it.clone()) } else { copy(it) });
    let batch = RecordBatch::try_new(page.batch().schema(), columns.collect::<Result<_, _>>()?)?;

    // Arrow hands back the columns' own buffers, among its headers and padding, so their addresses identify them.
    let mut widths = HashMap::new();
    batch.columns().iter().for_each(|column| note_widths(&column.to_data(), &mut widths));
    let width_of = |buffer: &Buffer| widths.get(&buffer.as_ptr()).copied().unwrap_or(1);

    let options = IpcWriteOptions::try_new(ALIGNMENT_BYTES, false, MetadataVersion::V5)?;
    let buffers = StreamEncoder::try_new_with_options(batch.schema_ref(), options)?.encode(&batch)?;
    Ok(buffers.iter().map(|buffer| (buffer.clone(), width_of(buffer))).collect())
}

fn note_widths(array: &ArrayData, widths: &mut HashMap<*const u8, usize>) {
    for (buffer, spec) in array.buffers().iter().zip(layout(array.data_type()).buffers) {
        if let BufferSpec::FixedWidth { byte_width, .. } = spec
            && !buffer.is_empty()
        {
            widths.insert(buffer.as_ptr(), byte_width);
        }
    }
    array.child_data().iter().for_each(|child| note_widths(child, widths));
}

fn has_rising_hashes(batch: &RecordBatch) -> bool {
    let hashes = batch.columns().first().and_then(|column| column.as_primitive_opt::<UInt32Type>());
    hashes.is_some_and(|hashes| hashes.null_count() == 0 && hashes.values().is_sorted())
}

fn damaged(what: impl Display) -> Failure {
    Failure::Transient(format!("a page was damaged on a disk or the network ({what}), and must be made again"))
}
