//! Copies to the shared store what only the metadata store knows of a stream, so that a new cluster can take it over.
//!
//! ```text
//! streams/ID/NAME.definition                 the stream's entry
//! streams/ID/revisions/REVISION              each of its revisions, of which the last counts
//! streams/ID/checkpoints/PARTITION/SERIAL    a manifest, with the head, the pins and the retention's clock from just before
//! ```
//!
//! Invariant: **nothing that a partition's latest checkpoint needs is deleted**: not its files, nor its decisions, nor
//! the log from its manifest's position on. So a recovered partition is one whose nodes all crashed at that checkpoint.
//! It decides the rest of its log again, with the same idempotency keys, and each record reaches its table once.

use std::collections::HashSet;
use std::sync::Arc;

use firstlight_model::stream::retention::RetentionClock;
use firstlight_model::stream::{Head, PAGE_DECISIONS, PartitionPin, StreamId};
use firstlight_model::{Failure, JobId, stored};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::table::Manifest;
use super::{DROPPED_PREFIX, LEASE_EXPIRY, Stream, StreamEntry, Streams, decode, dropped, encode, key_of};
use crate::shared::SharedStore;

/// One partition's records in the metadata store. The head is not behind the manifest.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub(super) manifest: Manifest,
    pub(super) head: Option<Head>,
    /// `None` if they are not known.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) pins: Option<Vec<PartitionPin>>,
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) clock: Option<RetentionClock>,
}

impl Checkpoint {
    /// If the pins are not known, some job may need everything.
    fn recovered_pins(&self) -> Vec<PartitionPin> {
        self.pins.clone().unwrap_or_else(|| vec![PartitionPin { holder: JobId(0), name: None, seq: 0 }])
    }

    /// Without a clock, no time is known to have passed since the oldest part was stored.
    fn recovered_clock(&self) -> Option<RetentionClock> {
        let oldest = self.manifest.parts.iter().flatten().filter_map(|part| Some(part.stored?.1)).min();
        self.clock.clone().or(oldest.map(RetentionClock::starting_at))
    }

    /// The first decision that a recovery would read.
    pub(super) fn first_needed(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.keys_from.min(self.manifest.position.seq))
    }
}

impl Streams {
    /// Takes over the stream whose folder, `streams/ID`, has been moved here from a cluster that lost its metadata
    /// store. A repeat changes nothing, and a failure loses nothing: it writes no tombstone, so no purge follows.
    /// `prepare` runs while the name is reserved, before any query can find the stream. A repeat runs it too, and
    /// passes it `true`.
    pub async fn recover<Check: Future<Output = Result<(), Failure>>>(
        &self,
        name: &str,
        id: StreamId,
        prepare: impl Fn(bool) -> Check,
    ) -> Result<Arc<Stream>, Failure> {
        let (meta, store) = (&self.stores.meta, &self.stores.store);
        loop {
            if let Some(stream) = self.named(name).await? {
                let taken = format!("another stream has the name {name}: run `firstlight stream drop` first");
                return if stream.id() == id {
                    prepare(true).await.map(|()| stream)
                } else {
                    Err(Failure::Permanent(taken))
                };
            }
            let mut entry: StreamEntry = self.read_moved(&definition_key(id, name)).await?;
            if let Some(latest) = store.list(&revisions_prefix(id)).await?.into_iter().max() {
                entry = self.read_moved(&latest).await?;
            }
            let stream = Stream::open(entry.clone(), self.stores.clone(), self.logs()?)?;
            // The reservation comes before the check, since a purge revokes it before it deletes anything.
            let Some(reservation) = self.reserve(name).await? else { continue };
            prepare(false).await?;
            if meta.get(&format!("{DROPPED_PREFIX}{id}")).await?.is_some() {
                return Err(dropped(name));
            }
            let keys = HashSet::from_iter(store.list(&format!("streams/{id}")).await?);
            let (mut checkpoints, mut floors) = (Vec::new(), Vec::new());
            for partition in 0..stream.partitions() {
                let checkpoint = self.latest_checkpoint(&stream, partition, &keys).await?;
                if let Some(key) = stream.files_of(&checkpoint.manifest).await?.iter().find(|&key| !keys.contains(key))
                {
                    return Err(self.not_moved(key));
                }
                floors.push(self.first_kept_decision(&stream, partition, &checkpoint, &keys)?);
                checkpoints.push(checkpoint);
            }
            // The old cluster may not have been migrated, and this one never will be.
            match stream.seal_if_old().await {
                Err(Failure::Permanent(why) | Failure::Damaged(why)) => {
                    tracing::warn!(stream = name, why, "cannot seal a file")
                }
                sealed => sealed?,
            }
            let expired = Vec::from_iter(checkpoints.iter().map(|it| it.manifest.expired_records()));
            // Each write is conditional, so a recovery that is slow cannot undo the work that followed a quicker one.
            for (partition, checkpoint @ Checkpoint { manifest, head, .. }) in (0..).zip(&checkpoints) {
                if let Some(clock) = checkpoint.recovered_clock().filter(|_| entry.definition.retention.is_some()) {
                    _ = meta.put_if(&stream.clock_key(partition), None, encode(&clock)).await?;
                }
                if let Some(head) = head {
                    _ = meta.put_if(&stream.head_key(partition), None, encode(head)).await?;
                }
                _ = meta.put_if(&stream.manifest_key(partition), None, manifest.encode(0)).await?;
            }
            stream.restore_floors(floors).await?;
            for (partition, rows) in (0..).zip(expired).filter(|&(_, rows)| rows > 0) {
                match stream.release_rows(partition, rows).await {
                    // A partition that has halted may lack decisions.
                    Err(Failure::Permanent(why)) => tracing::warn!(stream = name, why, "cannot tell what has expired"),
                    released => _ = released?,
                }
            }
            stream.restore_pins(&Vec::from_iter(checkpoints.iter().map(Checkpoint::recovered_pins))).await?;
            tokio::time::sleep(LEASE_EXPIRY).await;
            _ = meta.put_if(&key_of(name), Some(reservation), encode(&entry)).await?;
        }
    }

    /// A partition that has no checkpoint starts from nothing, which is right only if its log is still whole.
    async fn latest_checkpoint(
        &self,
        stream: &Stream,
        partition: u32,
        keys: &HashSet<String>,
    ) -> Result<Checkpoint, Failure> {
        let unreachable = |failure| Failure::Permanent(format!("a recovery needs the stream's log: {failure}"));
        let (first_offset, _) = stream.log(partition).bounds().await.map_err(unreachable)?;
        let prefix = checkpoints_prefix(stream.id(), partition);
        match keys.iter().filter(|key| key.starts_with(&prefix)).max() {
            Some(key) => self.read_moved(key).await,
            None if first_offset <= stream.entry.first_position(partition).offset => Ok(Checkpoint::default()),
            None => Err(self.not_moved(&prefix)),
        }
    }

    /// Where the unbroken run of pages that ends at the checkpoint's head begins.
    fn first_kept_decision(
        &self,
        stream: &Stream,
        partition: u32,
        checkpoint: &Checkpoint,
        keys: &HashSet<String>,
    ) -> Result<u64, Failure> {
        let Some(head) = &checkpoint.head else { return Ok(0) };
        let head_page = head.page.first().map_or(0, |first| first.from.seq / PAGE_DECISIONS);
        let is_gone = |&page: &u64| !stream.page_keys(partition, page).iter().any(|key| keys.contains(key));
        match (0..head_page).rev().find(is_gone) {
            Some(page) if page >= checkpoint.first_needed() / PAGE_DECISIONS && head.halted.is_none() => {
                Err(self.not_moved(&stream.page_keys(partition, page)[0]))
            }
            gone => Ok(gone.map_or(0, |page| (page + 1) * PAGE_DECISIONS)),
        }
    }

    async fn read_moved<T: DeserializeOwned>(&self, key: &str) -> Result<T, Failure> {
        match self.stores.store.get(key).await {
            Err(Failure::Damaged(why)) => Err(Failure::Permanent(why)),
            stored => decode(&stored?.ok_or_else(|| self.not_moved(key))?),
        }
    }

    fn not_moved(&self, key: &str) -> Failure {
        Failure::Permanent(format!(
            "there is no {}: move the stream's whole folder there from the old cluster's, and then recover it",
            self.stores.store.location_of(key)
        ))
    }
}

impl Stream {
    pub(super) async fn store_definition(&self) -> Result<(), Failure> {
        let (store, entry) = (&self.stores.store, encode(&self.entry));
        // Each revision has a key of its own too, so that a writer with an earlier one cannot undo it.
        if self.revision() > 0 {
            store.put(&format!("{}{:010}", revisions_prefix(self.id()), self.revision()), entry.clone()).await?;
        }
        store.put(&definition_key(self.id(), self.name()), entry).await
    }

    pub(super) fn checkpoint_key(&self, partition: u32, serial: u64) -> String {
        format!("{}{serial:020}", checkpoints_prefix(self.id(), partition))
    }

    /// The manifest in a partition's latest checkpoint among the `stored` keys. It is empty if there is none.
    pub(super) async fn checkpointed_manifest(
        &self,
        partition: u32,
        stored: &HashSet<String>,
    ) -> Result<Manifest, Failure> {
        let prefix = checkpoints_prefix(self.id(), partition);
        let Some(key) = stored.iter().filter(|key| key.starts_with(&prefix)).max() else {
            return Ok(Manifest::default());
        };
        let gone = || Failure::Transient(format!("{key} was deleted while it was being read"));
        Ok(decode::<Checkpoint>(&self.stores.store.get(key).await?.ok_or_else(gone)?)?.manifest)
    }

    /// The same, for the latest checkpoint that the store has now.
    pub(super) async fn stored_manifest(&self, partition: u32) -> Result<Manifest, Failure> {
        let stored = self.stores.store.list(&checkpoints_prefix(self.id(), partition)).await?;
        self.checkpointed_manifest(partition, &HashSet::from_iter(stored)).await
    }

    /// Stores a checkpoint if the store has its `new_parts`, and deletes the earlier ones. A deposed writer's has a lower
    /// serial, and so never counts.
    pub(super) async fn store_checkpoint(
        &self,
        store: &SharedStore,
        partition: u32,
        checkpoint: &Checkpoint,
        new_parts: &[String],
    ) -> Result<(), Failure> {
        let prefix = checkpoints_prefix(self.id(), partition);
        let key = self.checkpoint_key(partition, checkpoint.manifest.serial);
        store.confirm(new_parts).await?;
        store.put(&key, encode(checkpoint)).await?;
        // The store may have gone back just before the write.
        if let Some(lost) = store.first_missing(new_parts).await? {
            store.delete(&key).await?;
            return Err(Failure::Transient(format!("the shared store has just lost {lost}")));
        }
        for earlier in store.list(&prefix).await?.iter().filter(|&other| *other < key) {
            store.delete(earlier).await?;
        }
        Ok(())
    }
}

fn definition_key(id: StreamId, name: &str) -> String {
    format!("streams/{id}/{name}.definition")
}

fn revisions_prefix(id: StreamId) -> String {
    format!("streams/{id}/revisions/")
}

fn checkpoints_prefix(id: StreamId, partition: u32) -> String {
    format!("streams/{id}/checkpoints/{partition}/")
}
