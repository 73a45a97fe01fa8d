//! Tells apart the versions of an HDFS file that have the same size and time, as `hdfs dfs -put -f -p` can leave them.
//!
//! HDFS has no ETags, and its client library hides a file's id. So the upper half of such a file's fingerprint is a digest
//! of its first and last bytes, which hold a Parquet footer, a gzip checksum, or all of a small file.

use firstlight_model::Failure;
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use super::files::{FileEntry, changed};
use crate::objects::{Address, ObjectVersion};

const END_BYTES: u64 = 32 << 10;
const FILES_AT_ONCE: usize = 32;

/// Each job reads the ends again only for a table of this many files or fewer.
const CHECKED_FILES_MAX: usize = 32;

/// Adds the digest of its ends to the fingerprint of each file below `root`, if that is on HDFS.
pub(super) async fn with_digests(root: Address, files: Vec<FileEntry>) -> Result<Vec<FileEntry>, Failure> {
    if !root.has_folders() {
        return Ok(files);
    }
    stream::iter(files).map(|file| with_digest(root.clone(), file)).buffered(FILES_AT_ONCE).try_collect().await
}

/// Fails if the ends of one of a small table's files have changed.
pub(super) async fn check(root: &Address, files: &[FileEntry]) -> Result<(), Failure> {
    // An index of the previous version has no digests.
    if files.len() > CHECKED_FILES_MAX || files.iter().all(|file| file.fingerprint >> u64::BITS == 0) {
        return Ok(());
    }
    let now = with_digests(root.clone(), files.to_vec()).await?;
    match files.iter().zip(&now).find(|(listed, now)| listed != now) {
        Some((file, _)) => Err(changed(root.join(&file.path)?.to_string().as_ref())),
        None => Ok(()),
    }
}

async fn with_digest(root: Address, file: FileEntry) -> Result<FileEntry, Failure> {
    let version = ObjectVersion::new(root.join(&file.path)?, file.size_bytes, file.fingerprint, None);
    let head = 0..file.size_bytes.min(END_BYTES);
    let tail = file.size_bytes.saturating_sub(END_BYTES).max(head.end)..file.size_bytes;
    let ends = Vec::from_iter([head, tail].into_iter().filter(|end| !end.is_empty()));
    let bytes = Vec::from_iter(version.fetch(&ends).await?.into_iter().flatten()).concat();
    let fingerprint = (i128::from(xxh3_64(&bytes)) << u64::BITS) | i128::from(file.fingerprint as u64);
    Ok(FileEntry { fingerprint, ..file })
}
