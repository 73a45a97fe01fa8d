//! Evicts what this node has cached of the files and segments that streams' tables no longer have.
//!
//! Invariant: this affects only speed. A job on an earlier version loads whatever it finds missing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::SegmentId;
use firstlight_sql::Tables;
use firstlight_storage::tables::{Lineage, Table};

use super::Catalog;

/// A lineage holds an index, so that of a table which is no longer queried, and may have been dropped, is let go.
const LINEAGE_TTL: Duration = Duration::from_secs(3600);

/// Queries do not arrive in the order of their versions, so a segment that one of them lacks may be a new one.
const SEGMENT_GRACE: Duration = Duration::from_secs(30);

/// What this node's queries have read of one stream's table.
pub(super) struct QueriedStream {
    lineage: Lineage,
    /// When each segment was last in a query's sample.
    segments: HashMap<SegmentId, Instant>,
    read_at: Instant,
}

impl Catalog {
    /// Notes, in the background, the versions of the streams among a query's `tables`.
    pub(crate) fn evict_superseded(self: &Arc<Self>, tables: &Tables) {
        for (name, table) in tables.iter().filter(|(_, table)| table.recipe().is_some()) {
            let (catalog, name, table) = (self.clone(), name.clone(), table.clone());
            tokio::task::spawn_blocking(move || catalog.note_version(name, &table, Instant::now()));
        }
    }

    fn note_version(&self, name: String, table: &Arc<Table>, now: Instant) {
        // Queries that come together read nearly the same version, so none waits for another.
        let Some(mut streams) = self.queried_streams.try_lock() else { return };
        let sample = table.pin(&name).sample;
        let unread = || QueriedStream { lineage: Lineage::default(), segments: HashMap::new(), read_at: now };
        let QueriedStream { lineage, segments, read_at } = streams.entry(name).or_insert_with(unread);
        lineage.advance(table, now);
        *read_at = now;
        if !sample.is_empty() {
            segments.extend(sample.into_iter().map(|segment| (segment, now)));
            for (segment, _) in segments.extract_if(|_, seen_at| now - *seen_at > SEGMENT_GRACE) {
                self.segments.remove(&segment);
            }
        }
        streams.retain(|_, stream| now - stream.read_at < LINEAGE_TTL);
    }
}
