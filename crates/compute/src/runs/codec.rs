//! Pages as bytes: for the wire, for spills and for checkpoints.
//!
//! Invariant: `decode` gives back the page that was encoded, or a transient failure. It trusts no byte, not even a
//! length, before the checksum has matched.
//!
//! ```text
//! checksum of all that follows: u64 | length of the stream: u64 | an Arrow IPC stream of one batch, compressed
//! ```

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::UInt32Type;
use arrow::error::ArrowError;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use firstlight_model::Failure;
use xxhash_rust::xxh3::xxh3_64;

use super::sizing::{copy, used_bytes};
use crate::{Page, Result};

/// What the widest of Arrow's values need, so that none is copied when it is decoded.
const ALIGNMENT_BYTES: usize = 16;

/// A page's bytes. They depend only on its own rows, not on a page that it was sliced from.
///
/// It fails only for a column that Arrow cannot write.
pub fn encode(page: &Page) -> Result<Bytes> {
    let stream = to_stream(page).map_err(|error| Failure::Permanent(format!("cannot encode a page: {error}")))?;
    let mut bytes = vec![0; 8];
    bytes.extend((stream.len() as u64).to_le_bytes());
    bytes.extend(lz4_flex::block::compress(&stream));
    let checksum = xxh3_64(&bytes[8..]);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    Ok(bytes.into())
}

/// The page that `bytes` were made from. It shares no memory with them.
pub fn decode(bytes: Bytes) -> Result<Page> {
    let damaged = |what: String| {
        Failure::Transient(format!("a page was damaged on a disk or the network ({what}), and must be made again"))
    };
    let (length, compressed) = bytes
        .split_first_chunk()
        .filter(|(checksum, rest)| u64::from_le_bytes(**checksum) == xxh3_64(rest))
        .and_then(|(_, rest)| rest.split_first_chunk())
        .ok_or_else(|| damaged("it does not match its checksum".into()))?;
    let length = u64::from_le_bytes(*length) as usize;
    if length / 256 > compressed.len() {
        return Err(damaged("it claims an impossible length".into()));
    }
    let mut stream = MutableBuffer::from_len_zeroed(length);
    lz4_flex::block::decompress_into(compressed, &mut stream).map_err(|error| damaged(error.to_string()))?;
    from_stream(stream.into()).map_err(|error| damaged(error.to_string()))
}

fn to_stream(page: &Page) -> Result<Vec<u8>, ArrowError> {
    let columns = page.batch().columns().iter().map(copy).collect::<Result<_, _>>()?;
    let batch = RecordBatch::try_new(page.batch().schema(), columns)?;
    let options = IpcWriteOptions::try_new(ALIGNMENT_BYTES, false, MetadataVersion::V5)?;
    let stream = Vec::with_capacity(used_bytes(page) as usize * 9 / 8 + 2048);
    let mut writer = StreamWriter::try_new_with_options(stream, batch.schema_ref(), options)?;
    writer.write(&batch)?;
    writer.into_inner()
}

fn from_stream(mut stream: Buffer) -> Result<Page, ArrowError> {
    let batch = StreamDecoder::new().decode(&mut stream)?.filter(|batch| {
        let hashes = batch.columns().first().and_then(|column| column.as_primitive_opt::<UInt32Type>());
        hashes.is_some_and(|hashes| hashes.null_count() == 0 && hashes.values().is_sorted())
    });
    batch.map(Page::new).ok_or_else(|| ArrowError::IpcError("it holds no batch with rising hashes".into()))
}
