//! Seals a saved table's files in a [`FileList`], and indexes the table from that.
//!
//! Invariant: the folder is listed only to seal it. From then on the table is the listed files, whatever else is there.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;
use firstlight_model::saved::{ColumnMeaning, ColumnMeanings};
use xxhash_rust::xxh3::xxh3_64;

use super::file_list::{FileList, ListedFile};
use super::files::{FileEntry, Folder};
use super::index::{Index, IndexRoot};
use super::indexing::{indexing_threads, thread_pool};
use super::inspection::{BlockSizes, in_parallel};
use super::names::natural_order;
use super::{Table, build};
use crate::part_digest::{PartDigest, PartDigests};
use crate::shared::SharedStore;

/// Every node holds a table's checksums, so a table that would have more pages than this gets larger ones.
const PAGES_WANTED: u64 = 1 << 15;
const PAGE_BYTES_MIN: u64 = 16 << 10;
const PAGE_BYTES_MAX: u64 = 256 << 10;

/// Sealing holds this many pieces of files at once. A piece is a whole number of pages.
const SEALING_THREADS: usize = 8;
const PIECE_BYTES: u64 = 2 << 20;

impl FileList {
    /// Reads the files at `key` in the `store`, to take their checksums. They are those of the `former` index, if the table
    /// has one, and else all that are there. If a job wrote them, they must match the digests in its `success_marker`.
    /// Blocks the calling thread.
    pub fn seal(
        store: &SharedStore,
        key: String,
        reading: TableDefinition,
        meanings: ColumnMeanings,
        former: Option<&Table>,
        success_marker: &[u8],
    ) -> Result<FileList, Failure> {
        let path = store.location_of(&key);
        let (definition, first_folder, entries) = match former.map(|former| &former.index.layout) {
            Some(it) => (it.definition.clone(), it.folder.path.clone(), it.files.iter().cloned().collect()),
            None => {
                let (folder, entries) = thread_pool(1)?.install(|| Folder::list(&path))?;
                (TableDefinition { path: path.clone(), ..reading }, folder.path, entries)
            }
        };
        let table_bytes: u64 = entries.iter().map(|entry: &FileEntry| entry.size_bytes).sum();
        let page_bytes = (table_bytes / PAGES_WANTED).next_power_of_two().clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX);
        let folder = Folder { is_managed: true, ..Folder::at(path) };
        let seal_file = |entry: &FileEntry| {
            let FileEntry { size_bytes, fingerprint, .. } = *entry;
            let starts = Vec::from_iter((0..size_bytes).step_by(PIECE_BYTES as usize));
            let pieces = in_parallel(&starts, |&start| {
                let file = folder.open(entry)?;
                let piece = file.read(start, PIECE_BYTES.min(size_bytes - start) as usize);
                let piece = piece.map_err(|error| file.failure(error))?;
                Ok((
                    Vec::from_iter(piece.chunks(page_bytes as usize).map(xxh3_64)),
                    PartDigest::of_piece(start, &piece),
                ))
            })?;
            let (hashes, shares): (Vec<_>, Vec<_>) = pieces.into_iter().unzip();
            let digest = shares.into_iter().fold(0, u64::wrapping_add);
            let listed = ListedFile { size_bytes, fingerprint, page_bytes, page_hashes: hashes.concat() };
            Ok(((entry.path.clone(), Arc::new(listed)), (entry.path.clone(), digest)))
        };
        let threads = thread_pool(SEALING_THREADS.min(1 + (table_bytes / PIECE_BYTES) as usize))?;
        let (files, digests): (_, PartDigests) =
            threads.install(|| in_parallel(&entries, seal_file))?.into_iter().unzip();
        if !success_marker.is_empty() && serde_json::from_slice(success_marker).ok() != Some(digests) {
            return Err(Failure::Permanent(format!(
                "the files in {} fail the checksums that they were written with: check the store's disks, and save the table again",
                store.location_of(&key)
            )));
        }
        Ok(FileList { key, definition, first_folder, files, is_sealed_late: former.is_some(), meanings })
    }

    /// Indexes the listed files. The `former` index that they were sealed from is kept if it is still good, so that sealing
    /// changes no column's type. Blocks the calling thread.
    pub fn index(self: &Arc<Self>, store: &SharedStore, former: Option<&Table>) -> Result<Table, Failure> {
        let path = store.location_of(&self.key);
        let folder = Folder { file_list: Some(self.clone()), ..Folder::at(&path) };
        let is_good = |it: &&Table| !it.is_outdated() && it.index.layout.refresh_info.lost_files.is_empty();
        let mut index = match former.filter(is_good) {
            Some(former) => IndexRoot::from_bytes(&former.to_bytes())?.complete(Vec::new())?.0,
            None => {
                let definition = TableDefinition { path, ..self.definition.clone() };
                let listed = (folder.clone(), self.entries());
                let outdated = former.filter(|it| it.is_outdated()).map(|it| &*it.index);
                indexing_threads(&definition)?
                    .install(|| build::index(outdated, &definition, listed, None, BlockSizes::USUAL))?
            }
        };
        index.layout.definition = self.definition.clone();
        index.layout.folder = Folder { path: self.first_folder.clone(), ..folder };
        Ok(Table::of(index).saved_in(store))
    }

    fn entries(&self) -> Vec<FileEntry> {
        let mut entries = Vec::from_iter(self.files.iter().map(|(path, file)| FileEntry {
            path: path.clone(),
            size_bytes: file.size_bytes,
            fingerprint: file.fingerprint,
            logged: None,
        }));
        entries.sort_unstable_by(|a, b| natural_order(&a.path, &b.path));
        entries
    }
}

impl Table {
    /// The list of its files, if it is a saved table.
    pub fn file_list(&self) -> Option<&Arc<FileList>> {
        self.index.layout.folder.file_list.as_ref()
    }

    /// What the type of the column at `place` leaves unsaid, if it was saved from a query.
    pub fn meaning_of(&self, place: usize) -> Option<&ColumnMeaning> {
        self.file_list()?.meanings.get(self.schema().fields().get(place)?.name())
    }

    /// Whether it was saved from a query, and has JSON.
    pub fn has_saved_json(&self) -> bool {
        self.file_list().is_some_and(|list| list.meanings.values().any(|it| !it.json_paths.is_empty()))
    }

    /// What was assumed in reading its text, as warnings.
    pub fn assumptions(&self) -> Vec<String> {
        Vec::from_iter(self.index.layout.dialects.assumptions())
    }

    /// For a table that was just decoded: if it is a saved one, looks for its files where `store` is now.
    pub fn saved_in(mut self, store: &SharedStore) -> Table {
        if let Some(path) = self.file_list().map(|list| store.location_of(&list.key)) {
            let Index { layout, .. } = Arc::get_mut(&mut self.index).expect("the index was decoded just now");
            (layout.folder.path, layout.definition.path) = (path.clone().into(), path);
        }
        self
    }
}
