//! Runs are tested against recomputing, with state that shows exactly which chunks went into it.

mod codec;
mod limits;
mod run_sets;
mod slices;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::datatypes::{UInt32Type, UInt64Type};
use firstlight_model::{ChunkId, Failure, Label, mix};
use tempfile::TempDir;

use super::*;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// By hash and key, the chunks that had the key.
type ExpectedRows = BTreeMap<(u32, u64), Vec<u32>>;

/// State that lists each key's chunks. Each chunk draws `draws` keys out of `keys`.
struct ChunkLists {
    draws: u64,
    keys: u64,
    /// Whether a key's list names all its chunks, and so grows, or only the first.
    lists_grow: bool,
    combined_rows: AtomicU64,
    largest_window_bytes: AtomicU64,
}

impl ChunkLists {
    fn new(draws: u64, keys: u64) -> ChunkLists {
        ChunkLists { draws, keys, lists_grow: true, combined_rows: 0.into(), largest_window_bytes: 0.into() }
    }

    /// The reference: the state of some chunks, computed from scratch.
    fn rows(&self, chunks: impl IntoIterator<Item = u32>) -> ExpectedRows {
        let mut rows = ExpectedRows::new();
        for chunk in chunks {
            let keys = (0..self.draws).map(|draw| mix(u64::from(chunk), draw) % self.keys);
            // Keys share their hashes in pairs, so that splitting between equal hashes would show.
            let drawn: ExpectedRows = keys.map(|key| ((mix(key / 2, 0) as u32, key), vec![chunk])).collect();
            drawn.into_iter().for_each(|(key, chunks)| self.add(&mut rows, key, chunks));
        }
        rows
    }

    fn add(&self, rows: &mut ExpectedRows, key: (u32, u64), chunks: Vec<u32>) {
        let list = rows.entry(key).or_default();
        list.extend(chunks);
        list.sort_unstable();
        if !self.lists_grow {
            list.truncate(1);
        }
    }

    fn add_chunk(&self, run_set: &RunSet, chunk: u32) -> Result<()> {
        run_set.add_page(&label(chunk..chunk + 1), page(&self.rows([chunk])))
    }

    fn run_set(&self, run_store: &RunStore, purpose: Purpose, chunks: Range<u32>) -> RunSet {
        let run_set = RunSet::new(run_store, purpose);
        chunks.for_each(|chunk| self.add_chunk(&run_set, chunk).unwrap());
        run_set
    }

    #[track_caller]
    fn assert_stands_for_its_label(&self, snapshot: &Snapshot) {
        let read = collect(snapshot.read(HashRange::ALL, self)).unwrap();
        assert!(read == self.rows(snapshot.label().chunks().map(|chunk| chunk.seq)), "{:?}", snapshot.label());
    }
}

impl Combine for &ChunkLists {
    fn merge(&self, pages: &[Page]) -> Result<Page> {
        self.combined_rows.fetch_add(pages.iter().map(|page| page.rows() as u64).sum(), Relaxed);
        self.largest_window_bytes.fetch_max(pages.iter().map(sizing::used_bytes).sum(), Relaxed);
        let mut rows = ExpectedRows::new();
        pages.iter().flat_map(rows_of).for_each(|(key, chunks)| self.add(&mut rows, key, chunks));
        Ok(page(&rows))
    }
}

fn label(chunks: Range<u32>) -> Label {
    chunks.map(|seq| ChunkId { map: 0, seq }).collect()
}

fn page(rows: &ExpectedRows) -> Page {
    let lists = rows.values().map(|chunks| Some(chunks.iter().copied().map(Some)));
    let columns: [(&str, ArrayRef); 3] = [
        ("hash", Arc::new(UInt32Array::from_iter_values(rows.keys().map(|key| key.0)))),
        ("key", Arc::new(UInt64Array::from_iter_values(rows.keys().map(|key| key.1)))),
        ("chunks", Arc::new(ListArray::from_iter_primitive::<UInt32Type, _, _>(lists))),
    ];
    Page::new(RecordBatch::try_from_iter(columns).unwrap())
}

fn rows_of(page: &Page) -> impl Iterator<Item = ((u32, u64), Vec<u32>)> {
    let (keys, lists) = (page.batch().column(1).as_primitive::<UInt64Type>(), page.batch().column(2).as_list::<i32>());
    let chunks = lists.values().as_primitive::<UInt32Type>().values();
    let lists = lists.offsets().windows(2).map(|ends| chunks[ends[0] as usize..ends[1] as usize].to_vec());
    page.hashes().iter().copied().zip(keys.values().iter().copied()).zip(lists)
}

/// Reads to the end, checking that the pages form a run.
fn collect(pages: Pages<'_>) -> Result<ExpectedRows> {
    let mut rows = ExpectedRows::new();
    for page in pages {
        let page = page?;
        assert!(rows.last_key_value().is_none_or(|((hash, _), _)| *hash < page.hashes()[0]));
        rows.extend(rows_of(&page));
    }
    Ok(rows)
}

fn run_store(memory_bytes: u64, disk_bytes: u64) -> (RunStore, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (RunStore::new(folder.path(), Limits { memory_bytes, disk_bytes, threads: 1 }).unwrap(), folder)
}

fn spills(folder: &TempDir) -> Vec<PathBuf> {
    std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[track_caller]
fn assert_transient<T>(outcome: Result<T>, words: &str) {
    match outcome {
        Err(Failure::Transient(message)) => assert!(message.contains(words), "{message}"),
        Err(failure) => panic!("not transient: {failure}"),
        Ok(_) => panic!("succeeded"),
    }
}
