//! The sealed list of a saved table's files, with a checksum for each page of each file.
//!
//! Unlike a [stream's seals](super::seal), it is apart from the files and knows nothing of their format. So it also covers
//! uploads of text, which must be kept as they came, and files that an earlier release wrote.
//!
//! Invariant: no byte of a listed file reaches a decoder before its whole page has matched its checksum.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::api::TableDefinition;
use firstlight_model::saved::ColumnMeanings;
use firstlight_model::stored;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// All that is needed to index a saved table again, wherever the shared store is.
#[derive(Debug, Serialize, Deserialize)]
pub struct FileList {
    /// The files' folder, as a key in the shared store.
    pub(super) key: String,
    /// How the files are read. Its path, like `first_folder`, is where they were sealed. Those only serve in digests, so
    /// that a move changes neither the table's version nor its sample.
    pub(super) definition: TableDefinition,
    pub(super) first_folder: PathBuf,
    pub(super) files: BTreeMap<String, Arc<ListedFile>>,
    /// Whether the table was saved in a format that had no lists.
    pub(super) is_sealed_late: bool,
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub(super) meanings: ColumnMeanings,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ListedFile {
    pub(super) size_bytes: u64,
    /// Samples and caches know the file by this. It is never compared with the file.
    pub(super) fingerprint: i128,
    pub(super) page_bytes: u64,
    pub(super) page_hashes: Vec<u64>,
}

impl FileList {
    /// The files' keys in the shared store.
    pub fn keys(&self) -> Vec<String> {
        self.files.keys().map(|name| format!("{}/{name}", self.key)).collect()
    }

    /// A digest of the files' names and contents alone. It is the same in every release.
    pub fn digest(&self) -> u128 {
        let files = Vec::from_iter(self.files.iter().map(|(name, file)| (name, file.size_bytes, &file.page_hashes)));
        xxh3_128(&postcard::to_stdvec(&files).expect("plain data always serialises"))
    }
}

/// Checks the reads of one open file.
pub(super) struct CheckedPages {
    listed: Arc<ListedFile>,
    /// The pages that were read last, and where they start. Decoders make many small reads in a row.
    latest: Mutex<(u64, Bytes)>,
}

impl CheckedPages {
    pub(super) fn new(listed: Arc<ListedFile>) -> CheckedPages {
        CheckedPages { listed, latest: Mutex::default() }
    }

    /// The bytes from `wanted.start` on: all of `wanted`, which must lie in the file, and possibly more. `None` if a page
    /// that `read_unchecked` gives is damaged.
    pub(super) fn read<E>(
        &self,
        wanted: Range<u64>,
        read_unchecked: impl FnOnce(Range<u64>) -> Result<Bytes, E>,
    ) -> Result<Option<Bytes>, E> {
        let ListedFile { size_bytes, page_bytes, ref page_hashes, .. } = *self.listed;
        let (mut start, mut bytes) = self.latest.lock().clone();
        if wanted.start < start || wanted.end > start + bytes.len() as u64 {
            let pages = whole_pages(&wanted, page_bytes, size_bytes);
            (start, bytes) = (pages.start, read_unchecked(pages)?);
            let found = Vec::from_iter(bytes.chunks(page_bytes as usize).map(xxh3_64));
            if !page_hashes[(start / page_bytes) as usize..].starts_with(&found) {
                return Ok(None);
            }
            *self.latest.lock() = (start, bytes.clone());
        }
        Ok(Some(bytes.slice((wanted.start - start) as usize..)))
    }
}

/// Widens a range of a file to the bounds of its pages.
pub(super) fn whole_pages(range: &Range<u64>, page_bytes: u64, size_bytes: u64) -> Range<u64> {
    range.start - range.start % page_bytes..range.end.next_multiple_of(page_bytes).min(size_bytes)
}
