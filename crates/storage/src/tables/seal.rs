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
//! A file that was written without one cannot change, since indexes know it by its size. It gets a *detached seal*, in
//! the file `NAME.seal` beside it, and is read unchecked until then.
//!
//! Invariant: every byte of a sealed file that decoding a column depends on is checked each time that it is decoded.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::{Buf, BufMut, Bytes};
use firstlight_model::{Failure, stored};
use parquet::arrow::ArrowWriter;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::files::{FileIdentity, Folder, OpenFile};
use super::index::Block;

const MAGIC: u64 = u64::from_le_bytes(*b"flseal01");
const HASH_BYTES: usize = size_of::<u64>();
const TRAILER_BYTES: u64 = 32;

/// Follows a file's name, to make that of its detached seal.
pub(crate) const DETACHED_SEAL_SUFFIX: &str = ".seal";

/// Detached seals are kept, so that a file in this node's cache can be checked while its store is away.
static DETACHED_SEALS: LazyLock<Cache<FileIdentity, Arc<DetachedSeal>>> = LazyLock::new(|| Cache::new(8192));

/// The hashes of a file that holds none. A hash of the encoded seal follows it.
#[derive(Serialize, Deserialize)]
struct DetachedSeal {
    chunks: Vec<ColumnChunk>,
    /// The hash of all that follows the last chunk.
    tail_hash: u64,
}

/// One leaf column of one row group.
#[derive(Clone, Serialize, Deserialize)]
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
    let hash = |bytes: Range<u64>| Ok::<_, ParquetError>(xxh3_64(&file[bytes.start as usize..bytes.end as usize]));
    let chunks = hash_chunks(&metadata, hash)?;
    let footer_bytes = (&file[file.len() - FOOTER_SIZE..]).get_u32_le() as usize + FOOTER_SIZE;
    let footer = file.split_off(file.len() - footer_bytes);
    let (index_start, hashes_start) = (end_of(&chunks), file.len() as u64);
    file.extend(postcard::to_stdvec(&chunks).expect("plain data always serialises"));
    [index_start, hashes_start, MAGIC].into_iter().for_each(|number| file.put_u64_le(number));
    file.put_u64_le(hash_of(&file[index_start as usize..], &footer));
    file.extend(footer);
    Ok(file.into())
}

/// The detached seal for the file at `location`, as it is now. `None` if it has a seal inside. It blocks.
pub(crate) fn make_detached_seal(location: &str) -> Result<Option<Bytes>, Failure> {
    let file = open(location)?;
    if read_inner_seal(&file)?.is_some() {
        return Ok(None);
    }
    let hash = |bytes| read(&file, bytes).map(|bytes| xxh3_64(&bytes));
    let chunks = hash_chunks(&read_footer(&file)?, hash)?;
    let seal = stored::encode(&DetachedSeal { tail_hash: hash(end_of(&chunks)..file.size_bytes())?, chunks });
    Ok(Some([&seal[..], &xxh3_64(&seal).to_le_bytes()].concat().into()))
}

fn hash_chunks<E>(
    metadata: &ParquetMetaData,
    hash: impl Fn(Range<u64>) -> Result<u64, E>,
) -> Result<Vec<ColumnChunk>, E> {
    let (mut chunks, mut rows) = (Vec::new(), 0..0);
    for group in metadata.row_groups() {
        rows = rows.end..rows.end + group.num_rows() as u64;
        for (leaf, (start, length)) in group.columns().iter().map(|chunk| chunk.byte_range()).enumerate() {
            let (column, bytes) = (group.schema_descr().get_column_root_idx(leaf), start..start + length);
            chunks.push(ColumnChunk { rows: rows.clone(), column, hash: hash(bytes.clone())?, bytes });
        }
    }
    Ok(chunks)
}

fn end_of(chunks: &[ColumnChunk]) -> u64 {
    chunks.iter().map(|chunk| chunk.bytes.end).max().unwrap_or(0)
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
        let file = open(location)?;
        read_seal(&file)?.into_iter().try_for_each(|chunk| verify_chunk(&file, chunk))?;
        let footer = read_footer(&file)?;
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
    if let Some(chunks) = read_inner_seal(file)? {
        return Ok(chunks);
    }
    let Some(seal) = read_detached_seal(file)? else { return Ok(Vec::new()) };
    let tail = read(file, end_of(&seal.chunks).min(file.size_bytes())..file.size_bytes())?;
    if xxh3_64(&tail) == seal.tail_hash { Ok(seal.chunks.clone()) } else { Err(mismatch(file)) }
}

fn read_detached_seal(file: &OpenFile) -> Result<Option<Arc<DetachedSeal>>, Failure> {
    if let Some(seal) = DETACHED_SEALS.get(file.identity()) {
        return Ok(Some(seal));
    }
    let beside = match open(&format!("{}{DETACHED_SEAL_SUFFIX}", file.path())) {
        Err(Failure::Permanent(_not_there)) => return Ok(None),
        beside => beside?,
    };
    let bytes = read(&beside, 0..beside.size_bytes())?;
    let sound = bytes.split_last_chunk().filter(|&(seal, &hash)| xxh3_64(seal) == u64::from_le_bytes(hash));
    let seal: Arc<DetachedSeal> = stored::decode(sound.ok_or_else(|| mismatch(&beside))?.0)?;
    DETACHED_SEALS.insert(file.identity().clone(), seal.clone());
    Ok(Some(seal))
}

fn read_inner_seal(file: &OpenFile) -> Result<Option<Vec<ColumnChunk>>, Failure> {
    let size = file.size_bytes();
    let end = size.checked_sub(FOOTER_SIZE as u64).ok_or_else(|| mismatch(file))?;
    let footer_start = end.saturating_sub(read(file, end..size)?.get_u32_le().into());
    let Some(trailer_start) = footer_start.checked_sub(TRAILER_BYTES) else { return Ok(None) };
    let mut trailer = read(file, trailer_start..footer_start)?;
    let [index_start, hashes_start, magic, hash] = std::array::from_fn(|_| trailer.get_u64_le());
    if magic != MAGIC {
        return Ok(None);
    }
    if index_start > hashes_start || hashes_start > trailer_start {
        return Err(mismatch(file));
    }
    let tail = read(file, index_start..size)?;
    let (sealed, footer) = tail.split_at((footer_start - index_start) as usize);
    if hash_of(&sealed[..sealed.len() - HASH_BYTES], footer) != hash {
        return Err(mismatch(file));
    }
    postcard::from_bytes(&sealed[(hashes_start - index_start) as usize..])
        .map(Some)
        .map_err(|error| file.failure(error))
}

fn open(location: &str) -> Result<OpenFile, Failure> {
    let (folder, files) = Folder::list_managed(location)?;
    folder.open(files.first().ok_or_else(|| Failure::Permanent(format!("{location} is gone")))?)
}

fn read_footer(file: &OpenFile) -> Result<ParquetMetaData, Failure> {
    ParquetMetaDataReader::new().parse_and_finish(file).map_err(|error| file.failure(error))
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
    use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};

    use super::*;
    use crate::tables::Table;

    fn writer() -> ArrowWriter<Vec<u8>> {
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![7, 1 << 40]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec![Some("depot"), None]));
        let batch = RecordBatch::try_from_iter([("n", numbers), ("text", texts)]).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer
    }

    #[test]
    fn no_flipped_bit_gives_another_value_or_other_statistics() {
        flip_each_byte(&finish_sealed(writer()).unwrap(), None);
    }

    #[test]
    fn a_detached_seal_protects_a_file_as_well() {
        let (bytes, file) = (writer().into_inner().unwrap(), tempfile::NamedTempFile::new().unwrap());
        std::fs::write(&file, &bytes).unwrap();
        flip_each_byte(&bytes, make_detached_seal(&file.path().display().to_string()).unwrap());
    }

    fn flip_each_byte(sealed: &[u8], detached_seal: Option<Bytes>) {
        let folder = tempfile::tempdir().unwrap();
        let contents = |name: usize, bytes: &[u8]| {
            let path = folder.path().join(format!("{name}.parquet"));
            std::fs::write(&path, bytes).unwrap();
            if let Some(seal) = &detached_seal {
                std::fs::write(path.with_extension("parquet.seal"), seal).unwrap();
            }
            let table = Table::index_file(path.display().to_string())?;
            Ok::<_, Failure>((table.read(0, &[0, 1])?.batches, table.zone_statistics(0).min.to_data()))
        };
        let written = contents(sealed.len(), sealed).unwrap();
        for at in 0..sealed.len() {
            let mut damaged = sealed.to_vec();
            damaged[at] ^= 0x10;
            assert!(contents(at, &damaged).ok().is_none_or(|read| read == written), "byte {at}");
        }
    }
}
