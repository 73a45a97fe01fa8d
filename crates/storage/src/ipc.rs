//! Validates the lengths in an Arrow IPC stream before Arrow reads it, because Arrow allocates whatever length a stream
//! claims.

use arrow::ipc::{CompressionType, RecordBatch, root_as_message};
use bytes::Buf;

/// The most that LZ4 can expand its input.
pub const LZ4_MAX_RATIO: usize = 255;

const CONTINUATION: [u8; 4] = [0xff; 4];

/// Whether every length in `stream` fits its bytes, allowing for the most that compression could save.
pub fn lengths_are_possible(stream: &[u8]) -> bool {
    decompressed_bytes(stream).is_some()
}

/// What the compressed buffers in `stream` take once they are read. `None` unless its [lengths_are_possible].
pub(crate) fn decompressed_bytes(mut stream: &[u8]) -> Option<usize> {
    let mut total_bytes = 0;
    while !stream.is_empty() {
        stream = stream.strip_prefix(&CONTINUATION)?;
        let length = stream.try_get_u32_le().ok()? as usize;
        if length == 0 {
            break;
        }
        let message = root_as_message(stream.split_off(..length)?).ok()?;
        let body = stream.split_off(..usize::try_from(message.bodyLength()).ok()?)?;
        if let Some(batch) = message.header_as_record_batch().or_else(|| message.header_as_dictionary_batch()?.data()) {
            total_bytes += claimed_bytes(batch, body)?;
        }
    }
    Some(total_bytes)
}

fn claimed_bytes(batch: RecordBatch, body: &[u8]) -> Option<usize> {
    let Some(compression) = batch.compression() else { return Some(0) };
    let mut spare_bytes = (compression.codec() == CompressionType::LZ4_FRAME).then(|| LZ4_MAX_RATIO * body.len())?;
    for buffer in batch.buffers()?.iter().filter(|buffer| buffer.length() != 0) {
        // A compressed buffer starts with its uncompressed length. A negative one marks a buffer that is not
        // compressed.
        let claimed_bytes = body.get(usize::try_from(buffer.offset()).ok()?..)?.try_get_i64_le().ok()?;
        spare_bytes = spare_bytes.checked_sub(usize::try_from(claimed_bytes).unwrap_or(0))?;
    }
    Some(LZ4_MAX_RATIO * body.len() - spare_bytes)
}
