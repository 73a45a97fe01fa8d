//! Decodes deletion vectors, which Delta Lake and Iceberg store alike: a length, a magic number, a 64-bit Roaring bitmap,
//! and a checksum.

use firstlight_model::Failure;
use roaring::{RoaringBitmap, RoaringTreemap};

use super::{places, refusal};

const MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];

/// What the length and the checksum take.
pub(super) const FRAME_BYTES: u64 = 8;

/// Reads a vector of `count` rows, which takes `bytes` with its frame, from a file that the log at `root` names.
pub(super) fn read(root: &str, path: &str, offset: u64, bytes: u64, count: u64) -> Result<RoaringBitmap, Failure> {
    let framed = places::read_range(root, path, offset..offset.saturating_add(bytes))?;
    match decode(&framed).filter(|rows| rows.len() == count) {
        Some(rows) => narrowed(root, rows),
        None => Err(refusal(root, format!("the deletion vector in {path} is corrupt: restore that file"))),
    }
}

fn decode(framed: &[u8]) -> Option<RoaringTreemap> {
    let (length, rest) = framed.split_first_chunk()?;
    let (vector, checksum) = rest.split_last_chunk()?;
    let is_sound = u32::from_be_bytes(*length) as usize == vector.len()
        && u32::from_be_bytes(*checksum) == crc32fast::hash(vector);
    RoaringTreemap::deserialize_from(vector.strip_prefix(&MAGIC).filter(|_| is_sound)?).ok()
}

/// These positions of rows as an index keeps them.
pub(super) fn narrowed(root: &str, rows: impl IntoIterator<Item: TryInto<u32>>) -> Result<RoaringBitmap, Failure> {
    let rows = rows.into_iter().map(|row| row.try_into().ok()).collect::<Option<_>>();
    rows.ok_or_else(|| refusal(root, "it deletes from a file of over 4,294,967,296 rows: rewrite that file"))
}
