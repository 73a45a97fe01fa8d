//! Loads ahead of any query what a job needs in order to open: tables' indexes, and the low levels of their samples.
//!
//! On a large cluster a node is seldom in a cell twice with the same blocks and columns, so queries would leave it cold. There it
//! also decodes its lanes. In a small cluster every query warms every node.
//!
//! Invariant: preloading affects only speed. A job loads whatever it finds missing.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stored::decode;
use firstlight_model::{BlockId, Failure, NodeId, PinnedTable};
use firstlight_protocol::{Health, is_large_cluster, is_small_level, lanes_cached_by};
use firstlight_storage::objects::{Priority, with_urgency};
use firstlight_storage::retry::retry_transient;
use firstlight_storage::tables::{Sample, SampleBlockName};
use futures::future::{OptionFuture, join_all};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Catalog, CatalogEntry, PREFIX, run_blocking};
use crate::cluster::membership::Membership;

/// The index of a table with no sample is preloaded if it has this many blocks. A smaller one is decoded in a few
/// milliseconds, and its first query must wait for the store anyway.
const PRELOADED_BLOCKS: u64 = 10_000;

/// The most that one node fetches of one table's sample. On a large cluster that is all its lanes, so that no level of an
/// opening waits for the store, which is slowest when many jobs are opening.
const PRELOADED_SAMPLE_BYTES: RangeInclusive<u64> = 96 << 20..=1 << 30;
/// Within that range, a sample takes one part in this many of the node's cache.
const PRELOADED_CACHE_PARTS: u64 = 8;

/// Nodes come and go in groups, so a change of members is followed by this pause.
const MEMBERS_SETTLE: Duration = Duration::from_secs(1);

/// While the roster has lost members, it changes with time alone.
const ROSTER_CHECK_PERIOD: Duration = Duration::from_secs(15);

/// The longest that a node's start waits for indexes.
const START_WAIT_MAX: Duration = Duration::from_secs(20);

impl Catalog {
    /// Loads the indexes of large tables before the node joins, so that no job or client is sent to a node that would
    /// keep it waiting. An index that cannot be loaded now does not stop the node.
    pub(crate) async fn load_indexes(&self) {
        let load = async {
            let listing = self.meta.list(PREFIX).await?;
            let entries = listing.values().filter_map(|entry| decode::<CatalogEntry>(&entry.value).ok());
            let large = entries.filter(|entry| entry.summary.blocks >= PRELOADED_BLOCKS);
            let pins = Vec::from_iter(large.map(|entry| entry.pin(entry.summary.name.clone())));
            join_all(pins.iter().map(|pin| self.table(pin))).await.into_iter().try_for_each(|loaded| loaded.map(drop))
        };
        if !matches!(timeout(START_WAIT_MAX, self.store.unless_away(load)).await, Ok(Ok(()))) {
            tracing::warn!("joining without the indexes of some tables, which their first queries will load");
        }
    }

    /// Preloads each table whenever it changes, and whenever a change of the roster gives this node other lanes.
    pub(crate) async fn preload(&self, membership: Membership, health: watch::Receiver<Arc<Health>>) {
        let Ok(mut listings) = retry_transient(|| self.meta.watch(PREFIX)).await else { return };
        let mut members = membership.changes();
        // By table, the blocks of its sample that have been fetched. A new version has most of the same ones.
        let mut loaded: HashMap<String, HashSet<SampleBlockName>> = HashMap::new();
        loop {
            let listing = listings.borrow_and_update().clone();
            let (nodes, health) = (members.borrow_and_update().ids(), health.borrow().clone());
            let mut rosters = vec![health.roster().current(&nodes), health.roster().coming(&nodes)];
            rosters.dedup();
            let (mut former, mut resident) = (std::mem::take(&mut loaded), HashMap::new());
            for entry in listing.values().filter_map(|entry| decode::<CatalogEntry>(&entry.value).ok()) {
                let pin = entry.pin(entry.summary.name.clone());
                if nodes.is_empty() || pin.sample.is_empty() && entry.summary.blocks < PRELOADED_BLOCKS {
                    continue;
                }
                let mut fetched = former.remove(&pin.name).unwrap_or_default();
                if let Err(failure) = self.preload_table(&pin, membership.id(), &rosters, &mut fetched).await {
                    tracing::warn!(table = pin.name, %failure, "cannot load a table ahead of its use");
                }
                let of_ids = Vec::from_iter(entry.id_pins(&pin.name).into_iter().map(|(_, pin)| pin));
                // A query that needs one of these loads it, and meets any failure itself.
                join_all(of_ids.iter().map(|pin| self.table(pin))).await;
                if entry.summary.blocks >= PRELOADED_BLOCKS {
                    let samples =
                        [Vec::new(), pin.sample.clone()].into_iter().chain(of_ids.into_iter().map(|it| it.sample));
                    for key in samples.map(|sample| (pin.version, sample)) {
                        let table = self.resident.lock().get(&key).cloned().or_else(|| self.indexes.get(&key));
                        resident.extend(table.map(|table| (key, table)));
                    }
                }
                loaded.insert(pin.name, fetched);
            }
            *self.resident.lock() = resident;
            tokio::select! {
                changed = listings.changed() => if changed.is_err() { return },
                Ok(()) = members.changed() => sleep(MEMBERS_SETTLE).await,
                () = sleep(ROSTER_CHECK_PERIOD), if rosters[0].len() > nodes.len() => {}
            }
        }
    }

    /// Blocks are fetched one at a time, since every node does this at once and no client waits for it.
    async fn preload_table(
        &self,
        pin: &PinnedTable,
        me: NodeId,
        rosters: &[Vec<NodeId>],
        fetched: &mut HashSet<SampleBlockName>,
    ) -> Result<(), Failure> {
        let table = self.table(pin).await?;
        let decodes = is_large_cluster(rosters[0].len());
        let Some(sample) = table.sample().filter(|it| decodes || it.files().is_remote()) else { return Ok(()) };
        let columns = Vec::from_iter(0..table.schema().fields().len());
        let (least, most) = PRELOADED_SAMPLE_BYTES.into_inner();
        let bytes = (self.cache.capacity_bytes() / PRELOADED_CACHE_PARTS).clamp(least, most);
        let mut missing = Vec::from_iter(rosters.iter().flat_map(|nodes| blocks_to_hold(sample, me, nodes, bytes)));
        let wanted = HashSet::<_>::from_iter(missing.iter().map(|&block| sample.name_of(block)));
        fetched.retain(|name| wanted.contains(name));
        missing.retain(|&block| !fetched.contains(&sample.name_of(block)));
        for &block in &missing {
            let fetch = OptionFuture::from(sample.files().fetch(block, &columns));
            with_urgency(Priority::Bulk, fetch).await.transpose()?;
            if decodes {
                let table = table.clone();
                // A query that needs a damaged block meets the failure itself, and draws the block again.
                _ = run_blocking(move || table.sample().map_or(Ok(()), |sample| sample.warm(block))).await;
            }
            fetched.insert(sample.name_of(block));
        }
        if !missing.is_empty() {
            tracing::info!(table = pin.name, blocks = missing.len(), "preloaded the low levels of a sample");
        }
        Ok(())
    }
}

/// All of the lowest level, from which queries are planned, and then this node's lanes, as far as they fit in so many `bytes`.
/// The lanes of large levels that it only stands by for come last.
fn blocks_to_hold(sample: &Sample, me: NodeId, nodes: &[NodeId], bytes: u64) -> Vec<BlockId> {
    let (files, levels) = (sample.files(), sample.levels_from(0));
    let (mut first, mut last) = (Vec::new(), Vec::new());
    for (below, level) in levels.iter().zip(levels.iter().skip(1)) {
        let (held, backed) = lanes_cached_by(me, level.lanes(), Some(below.lanes()), nodes);
        let blocks_in = |lanes: Vec<u32>| lanes.into_iter().flat_map(|lane| level.blocks_in(lane));
        first.extend(blocks_in(held));
        if is_small_level(level.blocks.len(), nodes) { &mut first } else { &mut last }.extend(blocks_in(backed));
    }
    let mut rows_left = bytes as f64 * files.total_weight() as f64 / sample.bytes() as f64;
    let fits = |&block: &BlockId| {
        rows_left -= files.weight(block) as f64;
        rows_left >= 0.0
    };
    levels.iter().take(1).flat_map(|level| level.blocks.clone()).chain(first).chain(last).take_while(fits).collect()
}
