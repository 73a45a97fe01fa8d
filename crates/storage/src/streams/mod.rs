//! Streams: their logs, their sequencers' decisions, and their tables.
//!
//! ```text
//! metadata   streams/NAME                the definition, or nothing while it is reserved
//!            heads/ID/PARTITION          the latest decisions, and the fence          (`decisions`)
//!            manifests/ID/PARTITION      which files hold the chunks so far           (`table`)
//!            pins/ID                     which decisions queries still need           (`pins`)
//!            clocks/ID/PARTITION         the time that its retention has seen pass    (`table`)
//!            window-floors/ID            the least number of a window, after a loss   (`window_numbers`)
//! store      streams/ID/decisions/...    earlier decisions, by the page
//!            streams/ID/salvaged/...     the keys of batches that reached the table while their partition was halted
//!            streams/ID/{table,rejected}/...
//!            streams/ID/checkpoints/...  copies of the heads and the manifests        (`recovery`)
//!            streams/ID/window-numbers/  the numbers that named queries may have used (`window_numbers`)
//! ```
//!
//! **A decided chunk yields the same rows in the same order wherever and whenever it is read.** They come from memory
//! on the node that sequenced it, from the table once they are there, and from the log in between. So the log can be
//! trimmed right behind the table, however far behind a query is.
//!
//! **A stream is purged only if it can never get a name.** A creation reserves the name before it writes anything else,
//! and takes the name only if that reservation still stands. A purge first revokes the reservation.
//!
//! **No batch goes to a stream that was dropped or replaced before the batch was sent.** To save a read of the metadata
//! store for each batch, a node's last listing of the streams is a *lease*: it may be used for 500 ms from when the
//! read began. A drop does not return, and no new stream takes a name, until all earlier leases have expired. A paused
//! machine's lease may outlast that, so a name is given again only once its former streams' logs are gone.

mod admissions;
mod altering;
mod avro;
mod batch;
mod cache;
mod chunk;
mod chunk_rows;
mod continuity;
mod decisions;
mod log;
mod orphans;
mod pins;
mod progress;
mod recovery;
mod remnant;
mod replay;
mod resends;
mod resuming;
mod salvage;
mod sparse;
mod strays;
mod stream;
mod table;
#[cfg(test)]
mod tests;
mod topic;
mod window_numbers;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stored::{decode, encode};
use firstlight_model::stream::{Micros, PARTITIONS_MAX, StreamDefinition, StreamEntry, StreamId};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use self::admissions::PlacedBatch;
pub use self::batch::{Batch, BatchKey, Unfit};
use self::cache::StreamCache;
pub use self::chunk::ChunkBuilder;
pub use self::chunk_rows::ChunkRows;
pub use self::continuity::Continuity;
use self::log::{Description, Topic};
pub use self::log::{Log, Logs, Message, Reader, Stamp, TopicWriter};
pub use self::pins::{Start, TentativePin};
pub use self::progress::SequencingProgress;
pub use self::replay::{ReaderBackoff, Replay};
pub use self::salvage::Salvage;
pub use self::stream::Stream;
pub use self::table::{Checkpointed, StreamTable, TableSnapshot, TableWriter};
pub use self::topic::TopicChange;
use crate::meta::SharedRead;
use crate::meta::{self, Generation, Listing, MetaStore, Put, Snapshot, Version};
use crate::shared::SharedStore;

const STREAMS_PREFIX: &str = "streams/";

/// Tombstones, by id, for streams that are to be purged unless they have a name.
const DROPPED_PREFIX: &str = "dropped-streams/";

/// How long one listing of the streams may be used to accept batches.
const LEASE: Duration = Duration::from_millis(500);

/// Outlasts a lease even if its holder's monotonic clock runs a fifth slower than ours.
const LEASE_EXPIRY: Duration = Duration::from_millis(625);

const USUAL_PARTITIONS: u32 = 4;

/// The stores and caches that all of a node's streams share.
struct Stores {
    meta: MetaStore,
    store: SharedStore,
    cache: StreamCache,
    files: table::FileMemory,
    runtime: Handle,
}

impl Stores {
    async fn entry_named(&self, name: &str) -> Result<Option<StreamEntry>, Failure> {
        self.meta.get(&key_of(name)).await?.filter(is_stream).map(|stored| decode(&stored.value)).transpose()
    }
}

/// A node's handle on the cluster's streams.
pub struct Streams {
    stores: Arc<Stores>,
    logs: OnceLock<Logs>,
    open: Mutex<HashMap<StreamId, Arc<Stream>>>,
    leased: SharedRead<Arc<[Arc<Stream>]>>,
}

impl Streams {
    /// Creates a handle that caches up to `memory_bytes` of decoded chunks. With no `logs`, no stream can be created.
    pub fn new(meta: MetaStore, store: SharedStore, logs: Option<Logs>, memory_bytes: u64) -> Streams {
        let (cache, files) = (StreamCache::new(memory_bytes), table::FileMemory::new(memory_bytes));
        let stores = Stores { meta, store, cache, files, runtime: Handle::current() };
        let logs = logs.map(OnceLock::from).unwrap_or_default();
        Streams { stores: Arc::new(stores), logs, open: Mutex::default(), leased: SharedRead::default() }
    }

    /// Where the streams' logs are kept, if the cluster has anywhere.
    pub fn log_store(&self) -> Option<&Logs> {
        self.logs.get()
    }

    /// Gives a handle that was created with no `logs` the cluster's.
    pub fn adopt_logs(&self, logs: Logs) {
        self.logs.get_or_init(|| logs);
    }

    /// Creates a stream, unless there is one of this name and definition already. `check_name` is asked while the name
    /// is reserved, so a rival for the name that it does not see can still [revoke](Self::revoke_reservation) that.
    pub async fn create<Check: Future<Output = Result<(), Failure>>>(
        &self,
        name: &str,
        definition: StreamDefinition,
        now: Micros,
        check_name: impl Fn() -> Check,
    ) -> Result<Arc<Stream>, Failure> {
        loop {
            match self.named(name).await? {
                Some(stream) if stream.entry.has_had(&definition) => return Ok(stream),
                Some(_) => {
                    let advice = "change it with `firstlight stream alter`, choose another name, or run `firstlight stream drop` first";
                    return Err(Failure::Permanent(format!("the stream {name} exists, and differs: {advice}")));
                }
                None => {
                    if let Some((entry, reservation)) = self.prepare(name, definition.clone(), now).await? {
                        // Wait out the leases, in which the name may still refer to a stream that was just dropped.
                        tokio::time::sleep(LEASE_EXPIRY).await;
                        self.remove_former_logs(name).await?;
                        check_name().await?;
                        self.give_name(&entry, reservation).await?;
                    }
                }
            }
        }
    }

    /// The stream that has this name now.
    pub async fn named(&self, name: &str) -> Result<Option<Arc<Stream>>, Failure> {
        let floor = self.stores.meta.floor(&key_of(name));
        let Some(entry) = self.stores.entry_named(name).await? else { return Ok(None) };
        floor.admit(Generation { lineage: entry.id.0, serial: 0 })?;
        self.open(entry).map(Some)
    }

    /// The stream to which a batch for `name` goes. Callers share reads of the metadata store, so avoid cancelling
    /// this: the next caller would have to start the read again.
    pub async fn for_ingest(&self, name: &str) -> Result<Option<Arc<Stream>>, Failure> {
        // If the leased listing lacks the stream, it may have been created since, so read afresh.
        for age_max in [LEASE, Duration::ZERO] {
            let streams = self.leased.get(age_max, async { Ok(self.list().await?.into()) }).await?;
            if let Some(stream) = streams.iter().find(|stream| stream.name() == name) {
                return Ok(Some(stream.clone()));
            }
        }
        Ok(None)
    }

    /// The stream that has this id, unless it has been dropped. It may have been altered since this node last looked.
    pub async fn get(&self, id: StreamId) -> Result<Arc<Stream>, Failure> {
        if let Some(stream) = self.open.lock().get(&id) {
            return Ok(stream.clone());
        }
        self.list().await?.into_iter().find(|stream| stream.id() == id).ok_or_else(|| dropped(&id.to_string()))
    }

    /// Fails if this node knows that `stream` has been dropped.
    pub async fn check_exists(&self, stream: &Stream) -> Result<(), Failure> {
        let is_open = self.open.lock().contains_key(&stream.id());
        let exists = is_open || self.list().await?.iter().any(|listed| listed.id() == stream.id());
        if exists { Ok(()) } else { Err(dropped(stream.name())) }
    }

    /// All streams, by name.
    pub async fn list(&self) -> Result<Vec<Arc<Stream>>, Failure> {
        self.in_listing(&self.stores.meta.list(STREAMS_PREFIX).await?)
    }

    /// Watches the list of streams.
    pub async fn watch(&self) -> Result<watch::Receiver<Snapshot>, Failure> {
        self.stores.meta.watch(STREAMS_PREFIX).await
    }

    /// Opens the streams in a snapshot from [`Streams::watch`].
    pub fn in_listing(&self, listing: &Listing) -> Result<Vec<Arc<Stream>>, Failure> {
        listing.values().filter(|stored| is_stream(stored)).map(|stored| self.open(decode(&stored.value)?)).collect()
    }

    /// Closes the streams that are open on this node but have been dropped, and tells their watchers.
    pub async fn close_dropped(&self) -> Result<(), Failure> {
        let open: Vec<StreamId> = self.open.lock().keys().copied().collect();
        let existing = self.list().await?;
        for id in open.into_iter().filter(|&id| existing.iter().all(|stream| stream.id() != id)) {
            self.stores.cache.forget(id);
            self.open.lock().remove(&id).inspect(|stream| stream.halt(&dropped(stream.name())));
        }
        Ok(())
    }

    /// Removes a stream's name, and says whether it existed. Given an `id`, it leaves any other stream of that name
    /// alone. [`Streams::purge`] deletes the data later.
    pub async fn drop_stream(&self, name: &str, id: Option<&str>) -> Result<bool, Failure> {
        let existed = self.remove_name(name, id).await?;
        // Wait out the leases even if there was no stream, since an earlier try may have removed the name a moment ago.
        tokio::time::sleep(LEASE_EXPIRY).await;
        Ok(existed)
    }

    async fn remove_name(&self, name: &str, id: Option<&str>) -> Result<bool, Failure> {
        while let Some(stored) = self.stores.meta.get(&key_of(name)).await?.filter(is_stream) {
            let entry: StreamEntry = decode(&stored.value)?;
            if id.is_some_and(|id| id != entry.id.to_string()) {
                break;
            }
            // The tombstone comes first, so that a crash in between cannot leak the stream's data.
            self.write_tombstone(&StreamEntry { was_named: true, ..entry }).await?;
            if self.stores.meta.delete_if(&key_of(name), stored.version).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes the logs of the dropped streams that had this `name`, so that no append to one can succeed.
    async fn remove_former_logs(&self, name: &str) -> Result<(), Failure> {
        for stored in self.stores.meta.list(DROPPED_PREFIX).await?.values() {
            let former: StreamEntry = decode(&stored.value)?;
            let is_former = former.was_named && former.name == name && former.definition.topic.is_none();
            // A drop may have written its tombstone and then failed.
            if is_former && self.stores.entry_named(name).await?.is_none_or(|named| named.id != former.id) {
                self.logs()?.backend().remove(&Topic::of(&former).name).await?;
            }
        }
        Ok(())
    }

    /// The streams that have a tombstone: those that were dropped, and those whose creation may not have finished.
    pub async fn unnamed(&self) -> Result<Vec<StreamId>, Failure> {
        let listing = self.stores.meta.list(DROPPED_PREFIX).await?;
        listing.values().map(|stored| Ok(decode::<StreamEntry>(&stored.value)?.id)).collect()
    }

    /// Deletes a tombstone and, unless its stream has a name after all, the stream's data. If this is called too soon,
    /// it makes a creation start again, or misses what a dropped stream's writers add later.
    pub async fn purge(&self, id: StreamId) -> Result<(), Failure> {
        let Stores { meta, store, .. } = &*self.stores;
        let key = format!("{DROPPED_PREFIX}{id}");
        let Some(stored) = meta.get(&key).await? else { return Ok(()) };
        let entry: StreamEntry = decode(&stored.value)?;
        if self.revoke_reservation(&entry.name).await? != Some(id) {
            if !Topic::of(&entry).is_user_code {
                self.logs()?.backend().remove(&Topic::of(&entry).name).await?;
            }
            store.delete_prefix(&format!("streams/{id}")).await?;
            for prefix in [
                heads_prefix(id),
                table::manifests_prefix(id),
                pins::key_of(id),
                table::clocks_prefix(id),
                window_numbers::floor_key(id),
            ] {
                for (key, stored) in meta.list(&prefix).await? {
                    meta.delete_if(&key, stored.version).await?;
                }
            }
        }
        meta.delete_if(&key, stored.version).await.map(drop)
    }

    /// Revokes any reservation of `name`, so that no creation in progress can take it, and returns the stream that has
    /// it.
    pub async fn revoke_reservation(&self, name: &str) -> Result<Option<StreamId>, Failure> {
        while let Some(stored) = self.stores.meta.get(&key_of(name)).await? {
            if is_stream(&stored) {
                return Ok(Some(decode::<StreamEntry>(&stored.value)?.id));
            }
            if self.stores.meta.delete_if(&key_of(name), stored.version).await? {
                break;
            }
        }
        Ok(None)
    }

    /// Reserves `name`, and returns the reservation's version, unless a stream has the name. Concurrent creations share
    /// one reservation, so they cannot block each other, and the first to finish wins.
    async fn reserve(&self, name: &str) -> Result<Option<Version>, Failure> {
        loop {
            if let Some(stored) = self.stores.meta.get(&key_of(name)).await? {
                return Ok((!is_stream(&stored)).then_some(stored.version));
            }
            if let Put::Written(version) = self.stores.meta.put_if(&key_of(name), None, Bytes::new()).await? {
                return Ok(Some(version));
            }
        }
    }

    /// Creates everything of a stream but its name, and returns it with the reservation. `None` if the name is taken.
    async fn prepare(
        &self,
        name: &str,
        definition: StreamDefinition,
        created: Micros,
    ) -> Result<Option<(StreamEntry, Version)>, Failure> {
        let logs = self.logs()?.backend();
        definition.check().map_err(|why| Failure::Permanent(why.to_owned()))?;
        avro::check_usable(&definition, logs.registry()).await?;
        let (Description { id: topic_id, partitions }, warnings) = match &definition.topic {
            Some(topic) => logs.inspect(topic).await.map(|found| (found.description, found.warnings))?,
            None => {
                (Description { id: None, partitions: definition.partitions.unwrap_or(USUAL_PARTITIONS) }, Vec::new())
            }
        };
        if !(1..=PARTITIONS_MAX).contains(&partitions) {
            return Err(Failure::Permanent(format!("a stream has 1 to {PARTITIONS_MAX} partitions, not {partitions}")));
        }
        let mut entry = StreamEntry {
            topic_id,
            warnings,
            ..StreamEntry::new(self.new_id(), name, definition, created, partitions)
        };
        // Opening validates the definition, before anything is stored.
        let mut stream = Stream::open(entry.clone(), self.stores.clone(), self.logs()?)?;
        entry.starts = stream.find_starts().await?;
        let Some(reservation) = self.reserve(name).await? else { return Ok(None) };
        // If this creation dies from here on, the tombstone gets its topic and files purged.
        self.write_tombstone(&entry).await?;
        if !Topic::of(&entry).is_user_code {
            let made = logs.create(&Topic::of(&entry).name, partitions).await?;
            entry.topic_id = made.description.id;
            entry.warnings = made.warnings;
        }
        stream.entry = entry.clone();
        stream.create_tables().await?;
        stream.store_definition().await?;
        Ok(Some((entry, reservation)))
    }

    /// Commits a creation. The name is written last, so a stream that has one is complete.
    async fn give_name(&self, entry: &StreamEntry, reservation: Version) -> Result<(), Failure> {
        match self.stores.meta.put_if(&key_of(&entry.name), Some(reservation), encode(entry)).await? {
            Put::Written(_) => Ok(()),
            // A purge may have run already, and missed what was created after it. Ask for another.
            Put::Conflict => self.write_tombstone(entry).await,
        }
    }

    /// Marks a stream to be purged if it turns out to have no name.
    async fn write_tombstone(&self, entry: &StreamEntry) -> Result<(), Failure> {
        let key = format!("{DROPPED_PREFIX}{}", entry.id);
        update(&self.stores.meta, &key, |note: &mut Option<StreamEntry>| Ok(note.replace(entry.clone())))
            .await
            .map(drop)
    }

    /// The stream at the revision of `entry`, or at a later one that this node has seen.
    fn open(&self, entry: StreamEntry) -> Result<Arc<Stream>, Failure> {
        let mut open = self.open.lock();
        let stream = match open.get(&entry.id) {
            Some(known) if known.revision() >= entry.revision => return Ok(known.clone()),
            Some(known) => known.revised(entry)?,
            // The stream is well, and other nodes can serve it.
            None => Stream::open(
                entry,
                self.stores.clone(),
                self.logs().map_err(|why| Failure::Transient(why.to_string()))?,
            )?,
        };
        Ok(open.entry(stream.id()).insert_entry(Arc::new(stream)).get().clone())
    }

    fn logs(&self) -> Result<&Logs, Failure> {
        let why = "the embedded log serves one machine only: for streams in this cluster, start its nodes with --kafka";
        self.logs.get().ok_or_else(|| Failure::Permanent(why.to_owned()))
    }
}

fn key_of(name: &str) -> String {
    format!("{STREAMS_PREFIX}{name}")
}

fn heads_prefix(id: StreamId) -> String {
    format!("heads/{id}/")
}

/// Whether a name's value is a stream's entry, as opposed to an empty reservation.
fn is_stream(stored: &meta::Entry) -> bool {
    !stored.value.is_empty()
}

fn dropped(name: &str) -> Failure {
    Failure::Permanent(format!("the stream {name} has been dropped"))
}

/// Read-modify-write with optimistic concurrency. After a conflict, `change` is called again on the new value.
pub(crate) async fn update<Value: Serialize + DeserializeOwned, Outcome>(
    meta: &MetaStore,
    key: &str,
    mut change: impl FnMut(&mut Option<Value>) -> Result<Outcome, Failure>,
) -> Result<Outcome, Failure> {
    loop {
        let stored = meta.get(key).await?;
        let mut value = stored.as_ref().map(|stored| decode(&stored.value)).transpose()?;
        let outcome = change(&mut value)?;
        let Some(value) = value else { return Ok(outcome) };
        if let Put::Written(_) = meta.put_if(key, stored.map(|stored| stored.version), encode(&value)).await? {
            return Ok(outcome);
        }
    }
}

/// Writes a key that should have only one writer. After a conflict or an unknown outcome, the writer must start again
/// from what is stored.
async fn fenced_put(meta: &MetaStore, key: &str, expected: Option<Version>, value: Bytes) -> Result<Version, Failure> {
    unless_fenced(key, meta.put_if(key, expected, value).await?)
}

fn unless_fenced(key: &str, outcome: Put) -> Result<Version, Failure> {
    match outcome {
        Put::Written(version) => Ok(version),
        Put::Conflict => Err(Failure::Transient(format!("another node has taken over {key}"))),
    }
}
