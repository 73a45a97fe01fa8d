//! Deletes what a stream's tables have kept for longer than its retention. A gap takes the place of the first parts, so
//! later rows keep their numbers.
//!
//! Invariant: a part leaves its table only once all its rows are older than the retention, by the time at which they were
//! stored, and its files are deleted only once no running job reads them.

use std::collections::HashSet;
use std::ops::Range;

use firstlight_model::Failure;
use firstlight_model::stream::retention::RetentionClock;
use firstlight_model::stream::{Micros, StreamId};
use futures::{StreamExt, TryStreamExt};

use super::{Manifest, StreamTable, is_file};
use crate::streams::{Stream, decode, update};
use crate::tables::DETACHED_SEAL_SUFFIX;

const DELETES_AT_ONCE: usize = 32;

pub(in crate::streams) fn clocks_prefix(id: StreamId) -> String {
    format!("clocks/{id}/")
}

impl Stream {
    pub(in crate::streams) fn clock_key(&self, partition: u32) -> String {
        format!("{}{partition}", clocks_prefix(self.id()))
    }

    pub(super) async fn clock(&self, partition: u32) -> Result<Option<RetentionClock>, Failure> {
        self.stores.meta.get(&self.clock_key(partition)).await?.map(|stored| decode(&stored.value)).transpose()
    }

    /// Stores that the `witnessed` times have really passed.
    pub(super) async fn advance_clock(
        &self,
        partition: u32,
        witnessed: Range<Micros>,
    ) -> Result<RetentionClock, Failure> {
        let advance = |clock: &mut Option<RetentionClock>| {
            let clock = clock.get_or_insert(RetentionClock::starting_at(witnessed.start));
            clock.advance(witnessed.clone());
            Ok(clock.clone())
        };
        update(&self.stores.meta, &self.clock_key(partition), advance).await
    }

    /// A retention that is turned on again must not take all the time in between for a jump.
    pub(super) async fn forget_clock(&self, partition: u32) -> Result<(), Failure> {
        let (meta, key) = (&self.stores.meta, self.clock_key(partition));
        let Some(stored) = meta.get(&key).await? else { return Ok(()) };
        // The clock may be a later revision's, which has a retention.
        if let Some(entry) = self.stores.entry_named(self.name()).await? {
            self.check_knows(entry.revision)?;
        }
        meta.delete_if(&key, stored.version).await.map(drop)
    }

    /// Deletes the files of the parts that expired before `time`, and strikes those from `manifest`. A part stays whole
    /// if any of its files is in one of the `pinned` parts.
    pub(super) async fn delete_expired(
        &self,
        partition: u32,
        manifest: &mut Manifest,
        time: Micros,
        pinned: &HashSet<String>,
    ) -> Result<(), Failure> {
        if manifest.expired.iter().all(|&(.., since)| since >= time) {
            return Ok(());
        }
        let mut in_use = HashSet::new();
        for kind in StreamTable::BOTH {
            let (folder, own) = (kind.key(self.id(), ""), format!("{partition}-"));
            let is_listed = |name: &str| manifest.parts[kind as usize].iter().any(|part| part.name == name);
            for name in pinned.iter().filter_map(|key| key.strip_prefix(&folder)) {
                if name.starts_with(&own) && !is_listed(name) {
                    in_use.extend(self.files_of_part(kind, name).await?);
                }
            }
        }
        let mut kept = Vec::new();
        for (kind, name, since) in manifest.expired.clone() {
            let files = if since < time { Some(self.files_of_expired(kind, &name).await?) } else { None };
            match files.filter(|files| files.iter().all(|key| !in_use.contains(key))) {
                Some(files) => self.delete_files(files).await?,
                None => kept.push((kind, name, since)),
            }
        }
        manifest.expired = kept;
        Ok(())
    }

    /// An index that is damaged cannot name its files, which are then left behind.
    async fn files_of_expired(&self, kind: StreamTable, name: &str) -> Result<Vec<String>, Failure> {
        match self.files_of_part(kind, name).await {
            Err(Failure::Permanent(why) | Failure::Damaged(why)) if !is_file(name) => {
                tracing::error!(stream = self.name(), why, "some expired files cannot be deleted");
                Ok(Vec::new())
            }
            files => files,
        }
    }

    /// The index that lists them is kept, since an ended job's version of the table must still load.
    async fn delete_files(&self, keys: Vec<String>) -> Result<(), Failure> {
        let delete = async |key: String| {
            self.stores.store.delete(&format!("{key}{DETACHED_SEAL_SUFFIX}")).await?;
            self.stores.cache.parts.remove(&key);
            self.stores.store.delete(&key).await
        };
        futures::stream::iter(keys).map(Ok).try_for_each_concurrent(DELETES_AT_ONCE, delete).await
    }
}
