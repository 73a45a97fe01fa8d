//! The records of sinks, and the means to post to a webhook. [`TopicWriter`](crate::streams::TopicWriter) writes to a topic.
//!
//! | Key in the metadata store | Holds | Written |
//! | --- | --- | --- |
//! | `sinks/NAME` | a sink, which every node watches | once, after its cursor |
//! | `sink_cursors/ID` | how far it has got, and why it is stuck | after each delivery, by compare-and-swap |
//! | `sink_destinations` | where sinks may send | by administrators |

mod allowed;
pub mod webhook;

use std::collections::BTreeSet;

use firstlight_model::sink::{Destination, SinkDefinition};
use firstlight_model::stored::{self, decode, encode};
use firstlight_model::{Failure, NodeId, abridge};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::allowed::{normalized, without_secrets};
use crate::meta::{Listing, MetaStore, Put, Snapshot, Version};
use crate::streams::update;

const PREFIX: &str = "sinks/";
const DESTINATIONS_KEY: &str = "sink_destinations";

/// All of them are in one value, of which etcd takes 1.5 MiB.
const DESTINATIONS_MAX: usize = 500;
const ERROR_BYTES_MAX: usize = 1000;

/// A sink as it is stored. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sink {
    /// Its name, in lower case.
    pub name: String,
    /// Drawn at random.
    pub id: u64,
    /// Who created it.
    pub user: String,
    /// What they asked for, with the destination normalized.
    pub definition: SinkDefinition,
    /// Whose query it was created for. Another user who takes over the query's name does not get the sink.
    pub author: String,
    /// Whether its creator may read the windows of programs.
    pub reads_programs: bool,
}

/// How far a sink has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    /// The last window that has been sent or left out.
    pub delivered: u64,
    /// Why the last attempt since then failed.
    pub error: Option<String>,
    /// No window after `delivered` is before this offset in the sink's topic.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub topic_offset: u64,
    /// The node to which another has passed the sink, after failing to deliver.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub stand_in: Option<NodeId>,
}

/// Reads and writes the records. It is cheap to clone.
#[derive(Clone)]
pub struct SinkRecords(pub MetaStore);

impl SinkRecords {
    /// Stores `sink`, which is to start at `cursor`. Returns the sink that then has its name.
    pub async fn create(&self, sink: Sink, cursor: Cursor) -> Result<Sink, Failure> {
        let cursor = self.store_cursor(&sink, None, cursor).await?;
        let stored =
            update(&self.0, &key_of(&sink.name), |stored| Ok(Sink::clone(stored.get_or_insert(sink.clone())))).await?;
        if stored.id != sink.id {
            self.0.delete_if(&cursor_key(&sink), cursor).await?;
        }
        Ok(stored)
    }

    /// The sink of this name.
    pub async fn get(&self, name: &str) -> Result<Option<Sink>, Failure> {
        self.0.get(&key_of(name)).await?.map(|entry| decode(&entry.value)).transpose()
    }

    /// Every sink, by name.
    pub async fn list(&self) -> Result<Vec<Sink>, Failure> {
        SinkRecords::in_listing(&self.0.list(PREFIX).await?)
    }

    /// Watches the sinks, for [`SinkRecords::in_listing`].
    pub async fn watch(&self) -> Result<watch::Receiver<Snapshot>, Failure> {
        self.0.watch(PREFIX).await
    }

    /// The sinks in a listing.
    pub fn in_listing(listing: &Listing) -> Result<Vec<Sink>, Failure> {
        listing.values().map(|entry| decode(&entry.value)).collect()
    }

    /// Deletes `sink`, but no later one of its name.
    pub async fn remove(&self, sink: &Sink) -> Result<(), Failure> {
        let key = key_of(&sink.name);
        while let Some(entry) =
            self.0.get(&key).await?.filter(|entry| decode::<Sink>(&entry.value).is_ok_and(|it| it.id == sink.id))
        {
            self.0.delete_if(&key, entry.version).await?;
        }
        while let Some((_, version)) = self.cursor(sink).await? {
            self.0.delete_if(&cursor_key(sink), version).await?;
        }
        Ok(())
    }

    /// A sink's cursor, unless the sink has been dropped.
    pub async fn cursor(&self, sink: &Sink) -> Result<Option<(Cursor, Version)>, Failure> {
        self.0.get(&cursor_key(sink)).await?.map(|entry| Ok((decode(&entry.value)?, entry.version))).transpose()
    }

    /// Replaces the cursor that had the `expected` version. Fails if another node has done so.
    pub async fn store_cursor(
        &self,
        sink: &Sink,
        expected: Option<Version>,
        cursor: Cursor,
    ) -> Result<Version, Failure> {
        let cursor = Cursor { error: cursor.error.map(|error| abridge(error, ERROR_BYTES_MAX)), ..cursor };
        match self.0.put_if(&cursor_key(sink), expected, encode(&cursor)).await? {
            Put::Written(version) => Ok(version),
            Put::Conflict => Err(Failure::Transient("another node has taken the sink over".to_owned())),
        }
    }

    /// Where sinks may send.
    pub async fn destinations(&self) -> Result<BTreeSet<Destination>, Failure> {
        self.0.get(DESTINATIONS_KEY).await?.map_or(Ok(BTreeSet::new()), |entry| decode(&entry.value))
    }

    /// Adds an entry to those, or takes it away, and returns them all.
    pub async fn set_allowed(&self, entry: &Destination, is_allowed: bool) -> Result<BTreeSet<Destination>, Failure> {
        let entry = normalized(entry, true)?;
        let change = |entries: &mut Option<BTreeSet<Destination>>| {
            let entries = entries.get_or_insert_default();
            _ = if is_allowed { entries.insert(entry.clone()) } else { entries.remove(&entry) };
            if entries.len() > DESTINATIONS_MAX {
                return Err(Failure::Permanent(format!(
                    "at most {DESTINATIONS_MAX} destinations can be allowed; remove some"
                )));
            }
            Ok(entries.clone())
        };
        update(&self.0, DESTINATIONS_KEY, change).await
    }

    /// Whether sinks may send to a normalized destination, as of now.
    pub async fn is_allowed(&self, wanted: &Destination) -> Result<bool, Failure> {
        Ok(self.destinations().await?.iter().any(|entry| allowed::allows(entry, wanted)))
    }
}

fn key_of(name: &str) -> String {
    format!("{PREFIX}{name}")
}

fn cursor_key(sink: &Sink) -> String {
    format!("sink_cursors/{:016x}", sink.id)
}
