//! Checksums inside the Parquet files that are the only copy of their rows, such as a stream's. Parquet's own are
//! optional, and its Rust writer leaves them out.
//!
//! The *seal* lies just before the footer, where other readers of Parquet pass over it:
//!
//! ```text
//! column chunks | page index | each chunk's range and hash | trailer | footer | its length | PAR1
//! trailer: start of the page index: u64 | start of the hashes: u64 | MAGIC | hash of all else from the page index on: u64
//! ```
//!
//! Invariant: every byte that decoding a column depends on is checked each time that the column is decoded. A file
//! without the magic number, such as one from an older release, is read unchecked.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use firstlight_model::Failure;
use parquet::arrow::ArrowWriter;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::files::{Folder, OpenFile};
use super::index::Block;

const MAGIC: u64 = u64::from_le_bytes(*b"flseal01");
const HASH_BYTES: usize = size_of::<u64>();
const TRAILER_BYTES: u64 = 32;

/// One leaf column of one row group.
#[derive(Serialize, Deserialize)]
struct ColumnChunk {
    rows: Range<u64>,
    /// The top-level column that it belongs to.
    column: usize,
    bytes: Range<u64>,
    hash: u64,
}

/// Ends a Parquet file, and returns its bytes with a seal.
pub fn finish_sealed(mut writer: ArrowWriter<Vec<u8>>) -> Result<Bytes, ParquetError> {
    let metadata = writer.finish()?;
    let mut file = std::mem::take(writer.inner_mut());
    let (mut chunks, mut rows) = (Vec::new(), 0..0);
    for group in metadata.row_groups() {
        rows = rows.end..rows.end + group.num_rows() as u64;
        for (leaf, (start, length)) in group.columns().iter().map(|chunk| chunk.byte_range()).enumerate() {
            let (column, hash) =
                (group.schema_descr().get_column_root_idx(leaf), xxh3_64(&file[start as usize..][..length as usize]));
            chunks.push(ColumnChunk { rows: rows.clone(), column, bytes: start..start + length, hash });
        }
    }
    let footer_bytes = (&file[file.len() - FOOTER_SIZE..]).get_u32_le() as usize + FOOTER_SIZE;
    let footer = file.split_off(file.len() - footer_bytes);
    let (index_start, hashes_start) =
        (chunks.iter().map(|chunk| chunk.bytes.end).max().unwrap_or(0), file.len() as u64);
    file.extend(postcard::to_stdvec(&chunks).expect("plain data always serialises"));
    [index_start, hashes_start, MAGIC].into_iter().for_each(|number| file.put_u64_le(number));
    file.put_u64_le(hash_of(&file[index_start as usize..], &footer));
    file.extend(footer);
    Ok(file.into())
}

/// What the footer of a file that Firstlight wrote says of the whole file.
pub(crate) struct SealedFooter {
    pub(crate) rows: u64,
    pub(crate) file_bytes: u64,
    entries: Vec<KeyValue>,
}

impl SealedFooter {
    /// Reads the footer of the file at `location`, and checks the whole file against its seal. It blocks.
    pub(crate) fn read(location: &str) -> Result<SealedFooter, Failure> {
        let (folder, files) = Folder::list_managed(location)?;
        let file = folder.open(files.first().ok_or_else(|| Failure::Permanent(format!("{location} is gone")))?)?;
        read_seal(&file)?.into_iter().try_for_each(|chunk| verify_chunk(&file, chunk))?;
        let footer = ParquetMetaDataReader::new().parse_and_finish(&file).map_err(|error| file.failure(error))?;
        let entries = footer.file_metadata().key_value_metadata().cloned().unwrap_or_default();
        Ok(SealedFooter { rows: footer.file_metadata().num_rows() as u64, file_bytes: file.size_bytes(), entries })
    }

    /// What the file's writer stored under `key`.
    pub(crate) fn value(&self, key: &str) -> Option<&str> {
        self.entries.iter().find(|entry| entry.key == key)?.value.as_deref()
    }
}

/// Fails if the file's footer is not what was written.
pub(super) fn verify_footer(file: &OpenFile) -> Result<(), Failure> {
    read_seal(file).map(drop)
}

/// Fails if decoding these columns of `block` would read anything but what was written.
pub(super) fn verify(file: &OpenFile, block: Block, columns: &[usize]) -> Result<(), Failure> {
    let is_read = |chunk: &ColumnChunk| {
        columns.contains(&chunk.column) && chunk.rows.start < block.end() && block.start < chunk.rows.end
    };
    let chunks = if columns.is_empty() { Vec::new() } else { read_seal(file)? };
    chunks.into_iter().filter(is_read).try_for_each(|chunk| verify_chunk(file, chunk))
}

fn verify_chunk(file: &OpenFile, chunk: ColumnChunk) -> Result<(), Failure> {
    if xxh3_64(&read(file, chunk.bytes)?) == chunk.hash { Ok(()) } else { Err(mismatch(file)) }
}

/// The file's column chunks, or none if it has no seal.
fn read_seal(file: &OpenFile) -> Result<Vec<ColumnChunk>, Failure> {
    let size = file.size_bytes();
    let end = size.checked_sub(FOOTER_SIZE as u64).ok_or_else(|| mismatch(file))?;
    let footer_start = end.saturating_sub(read(file, end..size)?.get_u32_le().into());
    let Some(trailer_start) = footer_start.checked_sub(TRAILER_BYTES) else { return Ok(Vec::new()) };
    let mut trailer = read(file, trailer_start..footer_start)?;
    let [index_start, hashes_start, magic, hash] = std::array::from_fn(|_| trailer.get_u64_le());
    if magic != MAGIC {
        return Ok(Vec::new());
    }
    if index_start > hashes_start || hashes_start > trailer_start {
        return Err(mismatch(file));
    }
    let tail = read(file, index_start..size)?;
    let (sealed, footer) = tail.split_at((footer_start - index_start) as usize);
    if hash_of(&sealed[..sealed.len() - HASH_BYTES], footer) != hash {
        return Err(mismatch(file));
    }
    postcard::from_bytes(&sealed[(hashes_start - index_start) as usize..]).map_err(|error| file.failure(error))
}

fn hash_of(before_hash: &[u8], footer: &[u8]) -> u64 {
    xxh3_64_with_seed(footer, xxh3_64(before_hash))
}

fn read(file: &OpenFile, range: Range<u64>) -> Result<Bytes, Failure> {
    file.read(range.start, (range.end - range.start) as usize).map_err(|error| file.failure(error))
}

fn mismatch(file: &OpenFile) -> Failure {
    file.failure("it does not match its checksums")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};

    use super::*;
    use crate::tables::Table;

    #[test]
    fn no_flipped_bit_gives_another_value_or_other_statistics() {
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![7, 1 << 40]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec![Some("depot"), None]));
        let batch = RecordBatch::try_from_iter([("n", numbers), ("text", texts)]).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        let (sealed, folder) = (finish_sealed(writer).unwrap(), tempfile::tempdir().unwrap());
        let contents = |name: usize, bytes: &[u8]| {
            let path = folder.path().join(format!("{name}.parquet"));
            std::fs::write(&path, bytes).unwrap();
            let table = Table::index_file(path.display().to_string())?;
            Ok::<_, Failure>((table.read(0, &[0, 1])?.batches, table.statistics(0).min.to_data()))
        };
        let written = contents(sealed.len(), &sealed).unwrap();
        for at in 0..sealed.len() {
            let mut damaged = sealed.to_vec();
            damaged[at] ^= 0x10;
            assert!(contents(at, &damaged).ok().is_none_or(|read| read == written), "byte {at}");
        }
    }
}
