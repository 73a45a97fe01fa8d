//! Notices that a stream's manifests have gone back in time, even if the shared store went back with them.
//!
//! Invariant: a manifest's serial only rises. So a read that gives a lower one than this node knew before that read
//! began proves a restore.
//!
//! Invariant: a log is trimmed only up to a stored manifest. So a log that starts after a manifest which was read later
//! has lost records that the table lacks.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::Failure;
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use super::{Manifest, manifests_prefix};
use crate::streams::log::Topic;
use crate::streams::{Stream, Streams, dropped};

/// A node starts without a log that does not answer in this time, since its queries do not need one. If that log proves
/// to be ahead, its sequencer halts the partition.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);

impl Streams {
    /// Fails, saying how much is missing, if a log has been trimmed beyond its stream's table, or has lost its stream.
    pub async fn check_logs_are_not_ahead(&self) -> Result<(), Failure> {
        if self.log_store().is_none() {
            return Ok(());
        }
        let streams = self.list().await?;
        // An existing topic is trimmed by its own retention, which says nothing about the stores.
        let with_own_log = streams.iter().filter(|stream| stream.definition().topic.is_none());
        let losses = try_join_all(with_own_log.map(|stream| stream.unaccepted_loss()));
        let (losses, orphans) = tokio::try_join!(losses, self.unaccepted_orphans(LOG_TIMEOUT))?;
        let losses = Vec::from_iter(losses.into_iter().flatten().chain(orphans));
        if losses.is_empty() {
            return Ok(());
        }
        Err(Failure::Permanent(format!(
            "the metadata store and the shared store have gone back in time, or a log was cut short by hand. Put the \
             current stores back: see \"If both stores are restored\" in docs/recovery.md.\n{}",
            losses.join("\n")
        )))
    }
}

impl Stream {
    /// Every partition's manifest. Stops this node if one is older than one that it has seen.
    pub(super) async fn manifests(&self) -> Result<Vec<Manifest>, Failure> {
        let floors = Vec::from_iter((0..self.partitions()).map(|partition| self.serial_seen(partition)));
        let listing = self.stores.meta.list(&manifests_prefix(self.id())).await?;
        let mut manifests = Vec::new();
        for (partition, floor) in (0..).zip(floors) {
            let stored = listing.get(&self.manifest_key(partition));
            let (manifest, _) = stored.map(|stored| Manifest::decode(&stored.value)).transpose()?.unwrap_or_default();
            self.check_serial(partition, manifest.serial, floor).await?;
            manifests.push(manifest);
        }
        Ok(manifests)
    }

    /// The highest serial of a partition's manifest that this node has read or written.
    pub(super) fn serial_seen(&self, partition: u32) -> u64 {
        self.state_of(partition).serial_seen.load(SeqCst)
    }

    pub(super) fn note_serial(&self, partition: u32, serial: u64) {
        self.state_of(partition).serial_seen.fetch_max(serial, SeqCst);
    }

    /// Fails if a manifest has just been read whose `serial` is below `floor`, which was seen before that read began.
    pub(super) async fn check_serial(&self, partition: u32, serial: u64, floor: u64) -> Result<(), Failure> {
        if serial >= floor {
            self.note_serial(partition, serial);
            return Ok(());
        }
        if self.is_gone().await? {
            return Err(dropped(self.name()));
        }
        let evidence =
            format!("the table of the stream {} is at version {serial}, and had been at {floor}", self.name());
        Err(self.stores.meta.refuse_restored(&evidence))
    }

    /// Whether the stream has been dropped. Its purge deletes the manifests, which would look like a restore.
    async fn is_gone(&self) -> Result<bool, Failure> {
        Ok(self.stores.entry_named(self.name()).await?.is_none_or(|entry| entry.id != self.id()))
    }

    fn leave_unchecked(&self, partition: u32, decided_offset: u64) {
        self.state_of(partition).unchecked_at.get_or_init(|| decided_offset);
    }

    /// Call it before a partition halts at `decided_offset` for a loss. If this node started without checking its log, and
    /// nothing has been decided since, a restore may be the cause, and windows' numbers must allow for that.
    pub async fn allow_for_unseen_restore(&self, partition: u32, decided_offset: u64) -> Result<(), Failure> {
        if self.state_of(partition).unchecked_at.get() == Some(&decided_offset)
            && self.log(partition).bounds().await?.0 > self.table_positions().await?[partition as usize].offset
        {
            self.raise_window_floor().await?;
        }
        Ok(())
    }

    /// Describes what is in neither the log nor the table, unless a halt has reported it or the operator has accepted it.
    ///
    /// The operator's file is exchanged for notes of where each log began, so that it accepts no later loss.
    async fn unaccepted_loss(&self) -> Result<Option<String>, Failure> {
        if let Err(failure) = self.log_store.backend().mend(&Topic::of(&self.entry).name, self.partitions()).await {
            tracing::warn!(stream = self.name(), %failure, "cannot make the folders of the stream's log");
        }
        let first_offset =
            async |partition| Some(timeout(LOG_TIMEOUT, self.log(partition).bounds()).await.ok()?.ok()?.0);
        let first_offsets = join_all((0..self.partitions()).map(first_offset)).await;
        let (tabled, heads) = tokio::try_join!(self.table_positions(), self.heads())?;
        let (store, acceptance) = (&self.stores.store, format!("streams/{}/accept-loss", self.id()));
        // This is read before the notes, since another node may be exchanging it for them.
        let is_accepted = store.size_if_present(&acceptance).await?.is_some();
        let (mut missing, mut notes) = (0, Vec::new());
        for (partition, ((first, tabled), head)) in (0..).zip(first_offsets.iter().zip(tabled).zip(heads)) {
            if first.is_none() {
                self.leave_unchecked(partition, head.as_ref().map_or(0, |head| head.position.offset));
            }
            let Some(first) = first.filter(|&first| first > tabled.offset) else { continue };
            let note = format!("streams/{}/accepted-losses/{partition}-{first}", self.id());
            if head.is_none_or(|head| head.halted.is_none()) && store.size_if_present(&note).await?.is_none() {
                missing += first - tabled.offset;
                notes.push(note);
            }
        }
        if is_accepted {
            if missing > 0 {
                self.raise_window_floor().await?;
            }
            try_join_all(notes.iter().map(|note| store.put_file(note, Bytes::new()))).await?;
            if first_offsets.iter().all(Option::is_some) {
                store.delete(&acceptance).await?;
            }
        }
        if missing == 0 || is_accepted || self.is_gone().await? {
            return Ok(None);
        }
        Ok(Some(format!(
            "The stream {} is missing {missing} of its log's messages, each at most one batch of records: they have been \
             trimmed, and its table lacks them. To go on without them, create the empty file {}",
            self.name(),
            store.location_of(&acceptance)
        )))
    }
}
