//! Evicts the cached columns and footers of files that a stream's table, or its sample, no longer has.
//!
//! A stream merges its files within seconds. Left to the cache's own policy, their columns would fill all its memory and
//! disk, and then push out those of other tables.
//!
//! Invariant: this affects only speed. Versions may be noted in any order, and a job that reads an old one decodes it again.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::parquet::evict_footers;
use super::{BlockName, Table};

/// An eviction goes through the whole cache.
const EVICTION_PERIOD: Duration = Duration::from_secs(5);

/// For this long, a job that began on an earlier version may well cache a block again.
const STRAGGLERS_PERIOD: Duration = Duration::from_secs(60);

/// The successive versions of one table, as a node's queries read them.
#[derive(Default)]
pub struct Lineage {
    /// The last version, and the files of the last sample. A query may leave the sample out.
    last: [Option<Arc<Table>>; 2],
    superseded: HashMap<PathBuf, SupersededFile>,
    evicted_at: Option<Instant>,
}

struct SupersededFile {
    since: Instant,
    blocks: Vec<BlockName>,
    column_digests: Arc<[u128]>,
}

impl Lineage {
    /// Notes that a query reads this version of the table. It may block, to delete files.
    pub fn advance(&mut self, table: &Arc<Table>, now: Instant) {
        for (last, next) in self.last.iter_mut().zip([table].into_iter().chain(table.sample().map(|it| it.files()))) {
            let Some(last) = last.replace(next.clone()).filter(|last| !Arc::ptr_eq(&last.index, &next.index)) else {
                continue;
            };
            self.superseded
                .extend(last.files_missing_from(next).map(|(file, path)| (path, last.superseded(file, now))));
            next.files_missing_from(&last).for_each(|(_, path)| _ = self.superseded.remove(&path));
        }
        if !self.superseded.is_empty() && self.evicted_at.is_none_or(|at| now - at >= EVICTION_PERIOD) {
            self.evicted_at = Some(now);
            if let Some(cache) = &table.caches.decoded {
                let files = self.superseded.values();
                cache
                    .evict(&files.flat_map(|it| it.blocks.iter().map(|&block| (block, &*it.column_digests))).collect());
            }
            evict_footers(|path| self.superseded.contains_key(path));
            self.superseded.retain(|_, file| now - file.since < STRAGGLERS_PERIOD);
        }
    }
}

impl Table {
    /// The position and path of each file that `other` lacks.
    fn files_missing_from(&self, other: &Table) -> impl Iterator<Item = (u32, PathBuf)> {
        let (layout, others) = (&self.index.layout, HashSet::<_>::from_iter(other.index.layout.files.iter()));
        let missing = (0..).zip(layout.files.iter()).filter(move |(_, file)| !others.contains(file));
        missing.map(|(position, file)| (position, layout.folder.path_of(file)))
    }

    fn superseded(&self, file: u32, since: Instant) -> SupersededFile {
        let (first, blocks) = self.index.layout.files.blocks_of(file);
        let blocks = (first..).take(blocks.len()).map(|block| self.block_name(block)).collect();
        SupersededFile { since, blocks, column_digests: self.caches.column_digests.clone() }
    }
}
