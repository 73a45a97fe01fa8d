//! Reserves the numbers of a named query's windows, as empty objects: `streams/ID/window-numbers/NAME/LIMIT`.
//!
//! Invariant: every window that has been published under a name has a number below the name's greatest limit. The count
//! itself is in the metadata store. A cluster that recovers the stream without that goes on from the limit, so a name
//! and a number never stand for two windows.

use std::collections::BTreeMap;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::StreamId;

use super::Streams;

/// One write to the shared store serves this many windows.
const BLOCK: u64 = 1000;

impl Streams {
    /// Reserves the numbers up to `last` and some more, and returns the first that is not reserved.
    pub async fn reserve_window_numbers(&self, stream: StreamId, name: &str, last: u64) -> Result<u64, Failure> {
        let (store, limit) = (&self.stores.store, (last + 1).next_multiple_of(BLOCK));
        let prefix = format!("{}{}/", folder_of(stream), name.to_lowercase());
        // Each limit has its own key, so that a deposed coordinator's late write lowers nothing.
        let key = format!("{prefix}{limit:020}");
        store.put(&key, Bytes::new()).await?;
        for earlier in store.list(&prefix).await?.iter().filter(|&other| *other < key) {
            // One that is left behind does no harm, so no window waits for a store that refuses deletions.
            _ = store.delete(earlier).await;
        }
        Ok(limit)
    }

    /// By query name, a number above that of every window which has been published over the stream.
    pub async fn reserved_window_numbers(&self, stream: StreamId) -> Result<BTreeMap<String, u64>, Failure> {
        let folder = folder_of(stream);
        let parse = |key: &String| {
            let (name, limit) = key.strip_prefix(&folder)?.split_once('/')?;
            Some((name.to_owned(), limit.parse().ok()?))
        };
        // The listing is sorted, so each name is left with its greatest limit.
        Ok(self.stores.store.list(&folder).await?.iter().filter_map(parse).collect())
    }
}

fn folder_of(stream: StreamId) -> String {
    format!("streams/{stream}/window-numbers/")
}
