//! Content-addressed objects, such as tables' indexes and programs' files, that can be garbage collected safely.
//!
//! Invariant: no key is written twice. The same bytes may be stored again just after a collector has found them unused,
//! and the collector may then freeze for any time before it deletes them. So each write makes a new copy of the blob,
//! `NAME/TIME-RANDOM`, and a collector deletes only the copies that it has seen.

use std::collections::HashSet;

use bytes::Bytes;
use chrono::Utc;
use firstlight_model::Failure;
use firstlight_storage::shared::SharedStore;

/// Stores a new copy of the blob called `name`.
pub(crate) async fn put(store: &SharedStore, name: &str, bytes: Bytes) -> Result<(), Failure> {
    store.put(&format!("{name}/{:020}-{:08x}", Utc::now().timestamp_micros(), rand::random::<u32>()), bytes).await
}

/// Reads the newest copy of a blob. `None` if it has none.
pub(crate) async fn get(store: &SharedStore, name: &str) -> Result<Option<Bytes>, Failure> {
    // A copy that is listed and then not found has just been collected, or is only the marker of an emptied folder.
    let mut absent = HashSet::new();
    while let Some(newest) = store.list(name).await?.into_iter().rfind(|copy| !absent.contains(copy)) {
        match store.get(&newest).await? {
            Some(bytes) => return Ok(Some(bytes)),
            None => absent.insert(newest),
        };
    }
    Ok(None)
}

/// Like [`get`], but a second read tells damage in the store from damage on the way here.
pub(crate) async fn get_twice(store: &SharedStore, name: &str) -> Result<Option<Bytes>, Failure> {
    match get(store, name).await {
        Err(Failure::Damaged(_)) => get(store, name).await,
        read => read,
    }
}

/// The keys among the sorted `copies` that can be deleted: all but the newest copy of each blob that is `pinned`.
pub(crate) fn unneeded<'a>(copies: &'a [String], pinned: &HashSet<String>) -> Vec<&'a String> {
    let by_name = copies.chunk_by(|one, next| name_of(one) == name_of(next));
    by_name
        .flat_map(|same_name| &same_name[..same_name.len() - usize::from(pinned.contains(name_of(&same_name[0])))])
        .collect()
}

/// Deletes one copy, and the blob's folder if that leaves it empty.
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
        let garbage = unneeded(&seen, &HashSet::new());

        put(&store, "indexes/a", "same".into()).await?;
        let both = store.list("indexes").await?;
        assert_eq!(unneeded(&both, &["indexes/a".to_owned()].into()), garbage);
        delete(&store, garbage[0]).await?;
        assert_eq!(get(&store, "indexes/a").await?, Some("same".into()));
        Ok(())
    }
}
