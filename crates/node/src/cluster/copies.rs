//! Objects that are named by their digest, and can still be collected safely.
//!
//! Invariant: no key is written twice. The same bytes may be stored again just after a collector has found them unused,
//! and it may then freeze for any time before it deletes them. So each write makes a new copy, `NAME/TIME-RANDOM`, and a
//! collector deletes only the copies that it has seen.

use std::collections::HashSet;

use bytes::Bytes;
use chrono::Utc;
use firstlight_model::Failure;
use firstlight_storage::shared::SharedStore;

pub(crate) async fn put(store: &SharedStore, name: &str, bytes: Bytes) -> Result<(), Failure> {
    store.put(&format!("{name}/{:020}-{:08x}", Utc::now().timestamp_micros(), rand::random::<u32>()), bytes).await
}

/// Reads the newest copy.
pub(crate) async fn get(store: &SharedStore, name: &str) -> Result<Option<Bytes>, Failure> {
    let Some(newest) = store.list(name).await?.pop() else { return Ok(None) };
    let replaced = || Failure::Transient(format!("{newest} was collected just as it was being read; try again"));
    store.get(&newest).await?.ok_or_else(replaced).map(Some)
}

/// All of the sorted `copies` but the newest of each name that is `pinned`.
pub(crate) fn spare<'a>(copies: &'a [String], pinned: &HashSet<String>) -> Vec<&'a String> {
    let by_name = copies.chunk_by(|one, next| name_of(one) == name_of(next));
    by_name.flat_map(|alike| &alike[..alike.len() - usize::from(pinned.contains(name_of(&alike[0])))]).collect()
}

pub(crate) async fn delete(store: &SharedStore, copy: &str) -> Result<(), Failure> {
    store.delete(copy).await?;
    store.prune(name_of(copy)).await;
    Ok(())
}

fn name_of(copy: &str) -> &str {
    copy.rsplit_once('/').map_or(copy, |(name, _)| name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_collector_that_wakes_late_cannot_delete_what_was_stored_again() -> Result<(), Failure> {
        let folder = tempfile::tempdir().expect("there is a temporary folder");
        let store = SharedStore::open(&folder.path().to_string_lossy())?;
        put(&store, "indexes/a", "same".into()).await?;
        let seen = store.list("indexes").await?;
        let doomed = spare(&seen, &HashSet::new());

        put(&store, "indexes/a", "same".into()).await?;
        let both = store.list("indexes").await?;
        assert_eq!(spare(&both, &["indexes/a".to_owned()].into()), doomed);
        delete(&store, doomed[0]).await?;
        assert_eq!(get(&store, "indexes/a").await?, Some("same".into()));
        Ok(())
    }
}
