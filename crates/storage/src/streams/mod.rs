//! Streams: their logs, their sequencers' decisions, and their tables.
//!
//! ```text
//! metadata   streams/NAME                the definition, or nothing while it is only reserved
//!            heads/ID/PARTITION          the latest decisions, and the fence          (`decisions`)
//!            manifests/ID/PARTITION      which files hold the chunks so far           (`table`)
//!            pins/ID                     which decisions queries still need           (`pins`)
//! store      streams/ID/decisions/...    earlier decisions, by the page
//!            streams/ID/{table,rejected}/...
//! ```
//!
//! **A decided chunk yields the same rows in the same order wherever and whenever it is read.** They come from memory
//! on the node that sequenced it, from the table once they are there, and from the log in between. So the log is
//! trimmed right behind the table, however far behind a query is.
//!
//! **Only a stream that can never have a name is cleared away.** A creation reserves the name before it leaves any
//! trace, and takes it only if that reservation stands. Clearing away first revokes the reservation.
//!
//! **No batch goes to a stream that was dropped or replaced before it was sent.** So that a batch need not cost a read of
//! the metadata store, a node's last listing of the streams is a *lease*: it may be used for [`LEASE`] from when the read
//! began. A drop does not return, and no new stream takes a name, until all leases from before have run out.

mod admissions;
mod batch;
mod chunk;
mod decisions;
mod log;
mod pins;
mod recent;
mod shared_read;
mod stream;
mod table;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::{Micros, StreamDefinition, StreamId};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use self::batch::Batch;
pub use self::chunk::{ChunkBuilder, ChunkRows};
pub use self::decisions::Progress;
use self::log::{Description, Topic};
pub use self::log::{Log, Logs, Message, Reader, Stamp};
pub use self::pins::Start;
use self::recent::Recent;
use self::shared_read::SharedRead;
pub use self::stream::{Replay, Stream};
pub use self::table::{StreamTable, TableSnapshot, TableWriter};
use crate::meta::{self, Listing, MetaStore, Put, Snapshot, Version};
use crate::shared::SharedStore;

const STREAMS_PREFIX: &str = "streams/";

/// Holds the streams that are being cleared away, by id.
const DROPPED_PREFIX: &str = "dropped-streams/";

/// For how long batches may be taken in on the strength of one read of the metadata store.
const LEASE: Duration = Duration::from_millis(500);

/// Outlasts a lease even if its holder's monotonic clock runs a fifth slower than ours.
const LEASE_EXPIRY: Duration = Duration::from_millis(625);

const USUAL_PARTITIONS: u32 = 4;
const PARTITIONS_MAX: u32 = 256;

/// What is stored of a stream when it is created.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    id: StreamId,
    name: String,
    definition: StreamDefinition,
    created: Micros,
    /// Of its topic, which another of the same name would not have.
    topic_id: Option<u128>,
    partitions: u32,
    warnings: Vec<String>,
}

impl Entry {
    fn topic(&self) -> Topic {
        let foreign = self.definition.topic.clone();
        Topic {
            is_user_code: foreign.is_some(),
            name: foreign.unwrap_or(format!("firstlight.{}.{}", self.name, self.id)),
        }
    }
}

/// What all of a node's streams use.
struct Stores {
    meta: MetaStore,
    store: SharedStore,
    recent: Recent,
    runtime: Handle,
}

/// A node's handle on the cluster's streams.
pub struct Streams {
    stores: Arc<Stores>,
    logs: Option<Logs>,
    open: Mutex<HashMap<StreamId, Arc<Stream>>>,
    leased: SharedRead<Arc<[Arc<Stream>]>>,
}

impl Streams {
    /// Holds up to `memory_bytes` of decoded chunks. With no `logs`, no stream can be created.
    pub fn new(meta: MetaStore, store: SharedStore, logs: Option<Logs>, memory_bytes: u64) -> Streams {
        let stores = Stores { meta, store, recent: Recent::new(memory_bytes), runtime: Handle::current() };
        Streams { stores: Arc::new(stores), logs, open: Mutex::default(), leased: SharedRead::default() }
    }

    /// Creates a stream, unless there is one of this name and definition already.
    pub async fn create(&self, name: &str, definition: StreamDefinition) -> Result<Arc<Stream>, Failure> {
        loop {
            match self.named(name).await? {
                Some(stream) if stream.definition() == &definition => return Ok(stream),
                Some(_) => {
                    let advice = "choose another name, or run `firstlight stream drop` first";
                    return Err(Failure::Permanent(format!("the stream {name} exists, and differs: {advice}")));
                }
                None => {
                    if let Some((entry, reservation)) = self.prepare(name, definition.clone()).await? {
                        // Some node may still take the name for that of a stream which was just dropped.
                        tokio::time::sleep(LEASE_EXPIRY).await;
                        self.give_name(&entry, reservation).await?;
                    }
                }
            }
        }
    }

    /// The stream that has this name now.
    pub async fn named(&self, name: &str) -> Result<Option<Arc<Stream>>, Failure> {
        let stored = self.stores.meta.get(&key_of(name)).await?.filter(is_whole);
        stored.map(|stored| self.open(decode(&stored.value)?)).transpose()
    }

    /// The stream to which a batch for `name` goes. Its callers share their reads of the metadata store, so it should be
    /// run to its end: a read that is abandoned has to be begun again by the next.
    pub async fn for_ingest(&self, name: &str) -> Result<Option<Arc<Stream>>, Failure> {
        // A stream that the lease does not list may have been created since.
        for age_max in [LEASE, Duration::ZERO] {
            let streams = self.leased.get(age_max, async { Ok(self.list().await?.into()) }).await?;
            if let Some(stream) = streams.iter().find(|stream| stream.name() == name) {
                return Ok(Some(stream.clone()));
            }
        }
        Ok(None)
    }

    /// The stream that has this id, unless it has been dropped.
    pub async fn get(&self, id: StreamId) -> Result<Arc<Stream>, Failure> {
        if let Some(stream) = self.open.lock().get(&id) {
            return Ok(stream.clone());
        }
        self.list().await?.into_iter().find(|stream| stream.id() == id).ok_or_else(|| dropped(&id.to_string()))
    }

    /// All streams, by name.
    pub async fn list(&self) -> Result<Vec<Arc<Stream>>, Failure> {
        self.in_listing(&self.stores.meta.list(STREAMS_PREFIX).await?)
    }

    /// Follows which streams there are.
    pub async fn watch(&self) -> Result<watch::Receiver<Snapshot>, Failure> {
        self.stores.meta.watch(STREAMS_PREFIX).await
    }

    /// The streams in what [`Streams::watch`] saw.
    pub fn in_listing(&self, listing: &Listing) -> Result<Vec<Arc<Stream>>, Failure> {
        listing.values().filter(|stored| is_whole(stored)).map(|stored| self.open(decode(&stored.value)?)).collect()
    }

    /// Lets go of the streams that are open here and have been dropped, and tells those who follow them.
    pub async fn close_dropped(&self) -> Result<(), Failure> {
        let open: Vec<StreamId> = self.open.lock().keys().copied().collect();
        let existing = self.list().await?;
        for id in open.into_iter().filter(|&id| existing.iter().all(|stream| stream.id() != id)) {
            self.stores.recent.forget(id);
            self.open.lock().remove(&id).inspect(|stream| stream.halt(&dropped(stream.name())));
        }
        Ok(())
    }

    /// Takes away a stream's name, and says whether there was one. Given an `id`, it spares any other stream of the
    /// name. [`Streams::clear_away`] deletes the rest.
    pub async fn drop_stream(&self, name: &str, id: Option<&str>) -> Result<bool, Failure> {
        let existed = self.take_name(name, id).await?;
        // Even if there was none, since an earlier try of this drop may have taken the name a moment ago.
        tokio::time::sleep(LEASE_EXPIRY).await;
        Ok(existed)
    }

    async fn take_name(&self, name: &str, id: Option<&str>) -> Result<bool, Failure> {
        while let Some(stored) = self.stores.meta.get(&key_of(name)).await?.filter(is_whole) {
            let entry: Entry = decode(&stored.value)?;
            if id.is_some_and(|id| id != entry.id.to_string()) {
                break;
            }
            self.condemn(&entry).await?;
            if self.stores.meta.delete_if(&key_of(name), stored.version).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The streams that were dropped, or whose creation has not got as far as a name.
    pub async fn unnamed(&self) -> Result<Vec<StreamId>, Failure> {
        let listing = self.stores.meta.list(DROPPED_PREFIX).await?;
        listing.values().map(|stored| Ok(decode::<Entry>(&stored.value)?.id)).collect()
    }

    /// Deletes all that is left of a condemned stream, unless it has a name after all. Called too soon, it makes a
    /// creation start again, or misses what a dropped stream's writers add later.
    pub async fn purge(&self, id: StreamId) -> Result<(), Failure> {
        let (Stores { meta, store, .. }, key) = (&*self.stores, format!("{DROPPED_PREFIX}{id}"));
        let Some(stored) = meta.get(&key).await? else { return Ok(()) };
        let entry: Entry = decode(&stored.value)?;
        if self.settle(&entry.name).await? != Some(id) {
            if !entry.topic().is_user_code {
                self.logs()?.backend().remove(&entry.topic().name).await?;
            }
            store.delete_prefix(&format!("streams/{id}")).await?;
            for prefix in [decisions::heads_prefix(id), table::manifests_prefix(id), pins::key_of(id)] {
                for (key, stored) in meta.list(&prefix).await? {
                    meta.delete_if(&key, stored.version).await?;
                }
            }
        }
        meta.delete_if(&key, stored.version).await.map(drop)
    }

    /// Says which stream has the name, once no creation that has begun can take it any more.
    async fn settle(&self, name: &str) -> Result<Option<StreamId>, Failure> {
        while let Some(stored) = self.stores.meta.get(&key_of(name)).await? {
            if is_whole(&stored) {
                return Ok(Some(decode::<Entry>(&stored.value)?.id));
            }
            if self.stores.meta.delete_if(&key_of(name), stored.version).await? {
                break;
            }
        }
        Ok(None)
    }

    /// Gives the version of the name's reservation, unless a stream has the name. Rivals share one reservation, so
    /// they cannot hold each other up, and the first to finish wins.
    async fn reserve(&self, name: &str) -> Result<Option<Version>, Failure> {
        loop {
            if let Some(stored) = self.stores.meta.get(&key_of(name)).await? {
                return Ok((!is_whole(&stored)).then_some(stored.version));
            }
            if let Put::Written(version) = self.stores.meta.put_if(&key_of(name), None, Bytes::new()).await? {
                return Ok(Some(version));
            }
        }
    }

    /// Makes all of a stream but its name, unless the name is taken. Also gives the reservation.
    async fn prepare(&self, name: &str, definition: StreamDefinition) -> Result<Option<(Entry, Version)>, Failure> {
        let logs = self.logs()?.backend();
        let (Description { id: topic_id, partitions }, warnings) = match &definition.topic {
            Some(topic) => logs.inspect(topic).await.map(|found| (found.description, found.warnings))?,
            None => {
                (Description { id: None, partitions: definition.partitions.unwrap_or(USUAL_PARTITIONS) }, Vec::new())
            }
        };
        if !(1..=PARTITIONS_MAX).contains(&partitions) {
            return Err(Failure::Permanent(format!("a stream has 1 to {PARTITIONS_MAX} partitions, not {partitions}")));
        }
        let (id, created) = (StreamId(rand::random()), chrono::Utc::now().timestamp_micros());
        let mut entry = Entry { id, name: name.to_owned(), definition, created, topic_id, partitions, warnings };
        let stream = Stream::open(entry.clone(), self.stores.clone(), self.logs()?)?;
        let Some(reservation) = self.reserve(name).await? else { return Ok(None) };
        self.condemn(&entry).await?;
        if !entry.topic().is_user_code {
            let made = logs.create(&entry.topic().name, partitions).await?;
            (entry.topic_id, entry.warnings) = (made.description.id, made.warnings);
        }
        stream.create_tables().await?;
        Ok(Some((entry, reservation)))
    }

    /// The name is written last, so a stream that has one is whole.
    async fn give_name(&self, entry: &Entry, reservation: Version) -> Result<(), Failure> {
        match self.stores.meta.put_if(&key_of(&entry.name), Some(reservation), encode(entry)).await? {
            Put::Written(_) => Ok(()),
            // Parts of it may have been made after it was cleared away.
            Put::Conflict => self.condemn(entry).await,
        }
    }

    /// Notes that a stream is to be cleared away if it turns out to have no name.
    async fn condemn(&self, entry: &Entry) -> Result<(), Failure> {
        let key = format!("{DROPPED_PREFIX}{}", entry.id);
        update(&self.stores.meta, &key, |note: &mut Option<Entry>| Ok(note.replace(entry.clone()))).await.map(drop)
    }

    fn open(&self, entry: Entry) -> Result<Arc<Stream>, Failure> {
        let mut open = self.open.lock();
        if let Some(stream) = open.get(&entry.id) {
            return Ok(stream.clone());
        }
        let stream = Arc::new(Stream::open(entry, self.stores.clone(), self.logs()?)?);
        open.insert(stream.id(), stream.clone());
        Ok(stream)
    }

    fn logs(&self) -> Result<&Logs, Failure> {
        let why = "the embedded log serves one machine only: for streams in this cluster, start its nodes with --kafka";
        self.logs.as_ref().ok_or_else(|| Failure::Permanent(why.to_owned()))
    }
}

fn key_of(name: &str) -> String {
    format!("{STREAMS_PREFIX}{name}")
}

/// Whether what a name holds is a stream, and not just a reservation.
fn is_whole(stored: &meta::Entry) -> bool {
    !stored.value.is_empty()
}

fn dropped(name: &str) -> Failure {
    Failure::Permanent(format!("the stream {name} has been dropped"))
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data always serialises").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    postcard::from_bytes(bytes).map_err(|error| {
        let what = std::any::type_name::<T>();
        Failure::Transient(format!("cannot decode a {what}: {error}; check that all nodes run the same build"))
    })
}

/// Changes what `key` holds, whoever else is doing so. `change` may be called again, on their value.
async fn update<Value: Serialize + DeserializeOwned, Outcome>(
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

/// Writes a key that has one rightful writer. If it has been written by another, or the outcome is unknown, the writer
/// must start again from what is stored.
async fn fenced_put(meta: &MetaStore, key: &str, expected: Option<Version>, value: Bytes) -> Result<Version, Failure> {
    match meta.put_if(key, expected, value).await? {
        Put::Written(version) => Ok(version),
        Put::Conflict => Err(Failure::Transient(format!("another node has taken over {key}"))),
    }
}
