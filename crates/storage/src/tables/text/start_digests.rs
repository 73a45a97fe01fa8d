//! Tells a text file that was restored from one that was rewritten at the same size, by a digest of its first bytes.
//!
//! A digest costs a read, so only tables that have learnt a decimal comma or an order of dates have them. Any other value
//! means the same whether its file's [earlier notation](super::earlier_notations) is kept or not.

use std::collections::BTreeMap;

use firstlight_model::Failure;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::tables::dialect::{Conventions, Dialects, Notation};
use crate::tables::files::{FileEntry, Folder};
use crate::tables::index::Layout;
use crate::tables::inspection::{TableFiles, in_parallel};

const START_BYTES: u64 = 64 << 10;

/// The digest of each file's start, by that of its path.
#[derive(Default, Serialize, Deserialize)]
pub struct StartDigests(BTreeMap<u64, u64>);

impl StartDigests {
    /// Adds the digests that these `files` had in the `former` index.
    pub fn inherit(&mut self, former: &Layout, files: &[FileEntry]) {
        self.0.extend(files.iter().filter_map(|entry| Some((key_of(entry), stored_digest(former, entry)?))));
    }
}

/// Whether a table's files could be rewritten, and a new value then be misread by an old notation.
pub fn needs_start_digests(folder: &Folder, dialects: &Dialects) -> bool {
    let is_learnt = |it: &Notation| {
        it.numbers == Conventions::DECIMAL_COMMA
            || [Conventions::DAY_FIRST, Conventions::MONTH_FIRST].contains(&it.dates)
    };
    folder.file_list.is_none() && dialects.notations().any(is_learnt)
}

/// The digests of a new index. Only new and changed files are read.
pub fn start_digests(listing: &TableFiles, dialects: &Dialects) -> Result<StartDigests, Failure> {
    // A declared column learns nothing.
    if listing.declared.is_some() || !needs_start_digests(listing.folder, dialects) {
        return Ok(StartDigests::default());
    }
    let digests = in_parallel(listing.files, |entry| {
        let known = listing.unchanged(entry).and(listing.former).and_then(|former| stored_digest(former, entry));
        Ok((key_of(entry), known.map_or_else(|| read_digest(listing.folder, entry), Ok)?))
    });
    Ok(StartDigests(digests?.into_iter().collect()))
}

/// Whether the file that now has a `former` file's path is known to have other contents.
pub(super) fn is_rewritten(former: &Layout, folder: &Folder, now: &FileEntry) -> Result<bool, Failure> {
    stored_digest(former, now).map_or(Ok(false), |stored| Ok(stored != read_digest(folder, now)?))
}

fn stored_digest(layout: &Layout, entry: &FileEntry) -> Option<u64> {
    layout.refresh_info.start_digests.as_ref()?.0.get(&key_of(entry)).copied()
}

fn read_digest(folder: &Folder, entry: &FileEntry) -> Result<u64, Failure> {
    if entry.size_bytes == 0 {
        return Ok(0);
    }
    let file = folder.open(entry)?;
    let start = file.read(0, entry.size_bytes.min(START_BYTES) as usize).map_err(|error| file.failure(error))?;
    Ok(xxh3_64(&start))
}

fn key_of(entry: &FileEntry) -> u64 {
    xxh3_64(entry.path.as_bytes())
}
