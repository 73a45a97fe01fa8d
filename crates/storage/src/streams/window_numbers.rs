//! Reserves the numbers of a named query's windows, as empty objects: `streams/ID/window-numbers/NAME/LIMIT`.
//!
//! Invariant: every window that has been published under a name has a number below the name's greatest limit. The count
//! itself is in the metadata store. A cluster that recovers the stream without that goes on from the limit, so a name
//! and a number never stand for two windows.
//!
//! Each limit has a twin among the checkpoints, so that a folder which is still being moved shows one or the other.
//!
//! A restore of both stores takes the limits back too. If its loss is accepted, `window-floors/ID` in the metadata store
//! gets a *floor*, and no named query publishes a window of the stream under a lower number.

use std::collections::BTreeMap;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::StreamId;

use super::{Stream, Streams, decode, update};

/// One write to the shared store serves this many windows.
const BLOCK: u64 = 1000;

impl Streams {
    /// Reserves the numbers up to `last` and some more, and returns the first that is not reserved.
    pub async fn reserve_window_numbers(&self, stream: StreamId, name: &str, last: u64) -> Result<u64, Failure> {
        let (store, limit) = (&self.stores.store, (last + 1).next_multiple_of(BLOCK));
        if last < self.window_floor(stream).await? {
            return Err(Failure::Permanent(format!(
                "the stores were restored, and {name} may have published other windows under its next numbers. Once its \
                 stream has been resumed, submit it again"
            )));
        }
        let reserve = async |folder: String| {
            let prefix = format!("{folder}{}/", name.to_lowercase());
            // Each limit has its own key, so that a deposed coordinator's late write lowers nothing.
            let key = format!("{prefix}{limit:020}");
            store.put(&key, Bytes::new()).await?;
            for earlier in store.list(&prefix).await?.iter().filter(|&other| *other < key) {
                // One that is left behind does no harm, so no window waits for a store that refuses deletions.
                _ = store.delete(earlier).await;
            }
            Ok::<_, Failure>(())
        };
        let [folder, twin] = folders_of(stream);
        tokio::try_join!(reserve(folder), reserve(twin)).map(|_| limit)
    }

    /// The number after which a named query of the stream must begin, at the least.
    pub async fn window_floor(&self, stream: StreamId) -> Result<u64, Failure> {
        self.stores.meta.get(&floor_key(stream)).await?.map_or(Ok(0), |stored| decode(&stored.value))
    }

    /// By query name, a number above that of every window which has been published over the stream.
    pub async fn reserved_window_numbers(&self, stream: StreamId) -> Result<BTreeMap<String, u64>, Failure> {
        let mut limits = BTreeMap::<String, u64>::new();
        for folder in folders_of(stream) {
            let parse = |key: &String| {
                let (name, limit) = key.strip_prefix(&folder)?.split_once('/')?;
                Some((name.to_owned(), limit.parse::<u64>().ok()?))
            };
            for (name, limit) in self.stores.store.list(&folder).await?.iter().filter_map(parse) {
                let greatest = limits.entry(name).or_default();
                *greatest = limit.max(*greatest);
            }
        }
        Ok(limits)
    }
}

impl Stream {
    /// Nothing that was restored says how many windows have been published since the backup, or by earlier restores of it.
    /// So the floor is the time in milliseconds, which rises faster than a query's numbers.
    pub(super) async fn raise_window_floor(&self) -> Result<(), Failure> {
        let now_ms = chrono::Utc::now().timestamp().unsigned_abs() * 1000;
        let raise = |floor: &mut Option<u64>| Ok(floor.replace(now_ms.max(floor.map_or(0, |it| it + BLOCK))));
        update(&self.stores.meta, &floor_key(self.id()), raise).await.map(drop)
    }
}

pub(super) fn floor_key(stream: StreamId) -> String {
    format!("window-floors/{stream}")
}

fn folders_of(stream: StreamId) -> [String; 2] {
    ["", "checkpoints/"].map(|parent| format!("streams/{stream}/{parent}window-numbers/"))
}
