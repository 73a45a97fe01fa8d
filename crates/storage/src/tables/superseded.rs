//! Evicts the cached columns of files that a stream's table, or its sample, no longer has.
//!
//! A stream merges its files within seconds. Left to the cache's own policy, their columns would fill all its memory and
//! disk, and then push out those of other tables.
//!
//! Invariant: this affects only speed. Versions may be noted in any order, and a job that reads an old one decodes it again.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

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
    /// When each block was found to be gone, and the digests of its columns.
    superseded: HashMap<BlockName, (Instant, Arc<[u128]>)>,
    evicted_at: Option<Instant>,
}

impl Lineage {
    /// Notes that a query reads this version of the table. It may block, to delete files.
    pub fn advance(&mut self, table: &Arc<Table>, now: Instant) {
        for (last, next) in self.last.iter_mut().zip([table].into_iter().chain(table.sample().map(|it| it.files()))) {
            let Some(last) = last.replace(next.clone()).filter(|last| !Arc::ptr_eq(&last.index, &next.index)) else {
                continue;
            };
            let columns = &last.caches.column_digests;
            self.superseded.extend(last.blocks_missing_from(next).map(|block| (block, (now, columns.clone()))));
            next.blocks_missing_from(&last).for_each(|block| _ = self.superseded.remove(&block));
        }
        if let Some(cache) = &table.caches.decoded
            && !self.superseded.is_empty()
            && self.evicted_at.is_none_or(|at| now - at >= EVICTION_PERIOD)
        {
            self.evicted_at = Some(now);
            cache.evict(&self.superseded.iter().map(|(&block, (_, columns))| (block, &columns[..])).collect());
            self.superseded.retain(|_, (since, _)| now - *since < STRAGGLERS_PERIOD);
        }
    }
}

impl Table {
    /// The blocks of the files that `other` lacks.
    fn blocks_missing_from(&self, other: &Table) -> impl Iterator<Item = BlockName> {
        let (layout, others) = (&self.index.layout, HashSet::<_>::from_iter(other.index.layout.files.iter()));
        let missing = (0..).zip(layout.files.iter()).filter(move |(_, file)| !others.contains(file));
        let runs = missing.map(|(file, _)| layout.files.blocks_of(file));
        runs.flat_map(|(first, blocks)| first..first + blocks.len() as u32).map(|block| self.block_name(block))
    }
}
