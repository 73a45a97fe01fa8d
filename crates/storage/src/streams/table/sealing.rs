//! Gives checksums to the files that early releases wrote without any.
//!
//! Invariant: this only adds files, each whole or not at all, so it can be killed and repeated at any point.

use firstlight_model::Failure;
use futures::StreamExt;

use super::{FIRST_FILE, StreamTable, is_file, off_the_runtime};
use crate::streams::{Stream, Streams};
use crate::tables::{DETACHED_SEAL_SUFFIX, make_detached_seal};

const FILES_AT_ONCE: usize = 8;

impl Streams {
    /// Seals every file of every stream. A file that cannot be sealed fails this, but only after the others are done.
    pub async fn seal_old_files(&self) -> Result<(), Failure> {
        let mut outcome = Ok(());
        for stream in self.list().await? {
            outcome = outcome.and(stream.seal_old_files().await);
        }
        outcome
    }
}

impl Stream {
    /// Seals the stream's files, unless its first one shows that it was created by a release which seals them all.
    pub(in crate::streams) async fn seal_if_old(&self) -> Result<(), Failure> {
        let first = self.stores.store.true_location_of(&StreamTable::Records.key(self.id(), FIRST_FILE));
        match off_the_runtime(move || make_detached_seal(&first)).await {
            Ok(None) => Ok(()),
            _ => self.seal_old_files().await,
        }
    }

    async fn seal_old_files(&self) -> Result<(), Failure> {
        let mut unsealed = Vec::new();
        for kind in StreamTable::BOTH {
            let keys = self.stores.store.list(&kind.key(self.id(), "")).await?;
            let lacks_seal = |key: &str| keys.binary_search(&format!("{key}{DETACHED_SEAL_SUFFIX}")).is_err();
            unsealed.extend(keys.iter().filter(|key| is_file(key) && lacks_seal(key)).cloned());
        }
        let outcomes = futures::stream::iter(unsealed).map(|key| self.seal(key)).buffer_unordered(FILES_AT_ONCE);
        outcomes.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn seal(&self, key: String) -> Result<(), Failure> {
        let store = &self.stores.store;
        let location = store.true_location_of(&key);
        match off_the_runtime(move || make_detached_seal(&location)).await {
            Ok(Some(seal)) => store.put_file(&format!("{key}{DETACHED_SEAL_SUFFIX}"), seal).await,
            // The file has been merged away since it was listed.
            Err(_) if store.size_of(&key).await? == 0 => Ok(()),
            outcome => outcome.map(drop),
        }
    }
}
