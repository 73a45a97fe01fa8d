//! Converts the streams of format 1, whose objects were at the root of the shared store.
//!
//! Manifests, pins and Parquet files are as format 4 has them, and the log's batches are [read as they are](super::batch).
//!
//! Invariant: a stream's entry is converted last, and only a record that has no header is converted at all. So this can be
//! killed, repeated, or run on two nodes at once.

use firstlight_model::stored::{self, decode, encode};
use firstlight_model::stream::{BatchId, Decision, Head, Micros, Position, StreamDefinition, StreamEntry, StreamId};
use firstlight_model::{Failure, NodeId};
use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;

use super::table::{Manifest, manifests_prefix};
use super::{DROPPED_PREFIX, STREAMS_PREFIX, Stream, Streams, heads_prefix};
use crate::meta::Entry;
use crate::shared::SharedStore;

const COPIES_AT_ONCE: usize = 8;

#[derive(Deserialize)]
struct FirstEntry {
    id: StreamId,
    name: String,
    definition: StreamDefinition,
    partitions: u32,
    warnings: Vec<String>,
}

#[derive(Deserialize)]
struct FirstHead {
    sequencer: NodeId,
    position: Position,
    page: Vec<FirstDecision>,
    keys_from: u64,
    heard: Micros,
    halted: Option<String>,
}

#[derive(Deserialize)]
struct FirstDecision {
    from: Position,
    to: Position,
    times: Option<(Micros, Micros)>,
    clock: Micros,
    duplicates: Vec<u64>,
    keys: Vec<u128>,
}

impl FirstEntry {
    /// Nothing says when the stream was created. Its records' timestamps were believed until `now`.
    fn converted(self, now: Micros) -> StreamEntry {
        let FirstEntry { id, name, definition, partitions, warnings } = self;
        StreamEntry { warnings, revision: 0, ..StreamEntry::new(id, &name, definition, now, partitions) }
    }
}

impl FirstHead {
    fn converted(self) -> Result<Head, Failure> {
        let FirstHead { sequencer, position, page, keys_from, heard, halted } = self;
        let caught_up = page.last().map_or(heard, |last| last.clock);
        let head =
            stored::of_format_4(&(sequencer, position, [(); 0].as_slice(), keys_from, heard, caught_up, halted))?;
        Ok(Head { page: converted_page(page)?, ..head })
    }
}

fn converted_page(page: Vec<FirstDecision>) -> Result<Vec<Decision>, Failure> {
    let convert = |FirstDecision { from, to, times, clock, duplicates, keys }| {
        let (conflicts, keys) =
            (Vec::<u64>::new(), Vec::from_iter(keys.into_iter().map(|key| (key, BatchId::ANY_BODY))));
        stored::of_format_4(&(from, to, times, clock, duplicates, conflicts, keys))
    };
    page.into_iter().map(convert).collect()
}

/// Whether a value is an entry of format 1. An empty one only reserves a name.
fn is_unconverted(stored: &Entry) -> bool {
    !stored.value.is_empty() && !stored::has_header(&stored.value)
}

impl Streams {
    /// Fails if a stream of format 1 cannot be converted as it is. This changes nothing.
    pub async fn check_format_1(&self) -> Result<(), Failure> {
        let meta = &self.stores.meta;
        for stored in meta.list(STREAMS_PREFIX).await?.values().filter(|it| is_unconverted(it)) {
            let FirstEntry { id, name, definition, .. } = decode(&stored.value)?;
            self.logs()?;
            // Since then, a producer's timestamps bound its records' arrival otherwise, so a replay could differ from its decision.
            let Some(topic) = definition.topic else { continue };
            for (key, head) in meta.list(&heads_prefix(id)).await?.iter().filter(|(_, it)| is_unconverted(it)) {
                let manifest = meta.get(&key.replace(&heads_prefix(id), &manifests_prefix(id))).await?;
                let tabled = manifest.map(|it| Manifest::decode(&it.value)).transpose()?.unwrap_or_default().0.position;
                if tabled.counts != decode::<FirstHead>(&head.value)?.position.counts {
                    return Err(Failure::Permanent(format!(
                        "the stream {name} has records of the topic {topic} that are not yet in its table. Run the release that \
                         wrote them, pause the topic's producers, and stop it once the stream has no untabled records"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Converts every stream of format 1, and copies its objects from the `root` of the shared store.
    pub async fn convert_format_1(&self, root: &SharedStore, now: Micros) -> Result<(), Failure> {
        let meta = &self.stores.meta;
        for prefix in [DROPPED_PREFIX, STREAMS_PREFIX] {
            for (key, stored) in meta.list(prefix).await?.iter().filter(|(_, it)| is_unconverted(it)) {
                let entry = decode::<FirstEntry>(&stored.value)?.converted(now);
                if prefix == STREAMS_PREFIX {
                    Stream::open(entry.clone(), self.stores.clone(), self.logs()?)?.convert_format_1(root).await?;
                }
                _ = meta.put_if(key, Some(stored.version), encode(&entry)).await?;
            }
        }
        Ok(())
    }
}

impl Stream {
    async fn convert_format_1(&self, root: &SharedStore) -> Result<(), Failure> {
        let (meta, store) = (&self.stores.meta, &self.stores.store);
        let keys = root.list(&format!("streams/{}", self.id())).await?;
        if keys.is_empty() {
            return Err(Failure::Permanent(format!(
                "the shared store has nothing of the stream {}: restore it",
                self.name()
            )));
        }
        let copy = |key: String| async move {
            if key.ends_with(".parquet") {
                store.copy_from(root, &key).await?;
            } else if key.contains("/decisions/")
                && let Some(page) = root.get(&key).await?
            {
                store.put(&key, encode(&converted_page(decode(&page)?)?)).await?;
            }
            Ok::<_, Failure>(())
        };
        futures::stream::iter(keys).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        self.convert_indexes(root).await?;
        for (key, head) in meta.list(&heads_prefix(self.id())).await?.iter().filter(|(_, it)| is_unconverted(it)) {
            _ = meta.put_if(key, Some(head.version), encode(&decode::<FirstHead>(&head.value)?.converted()?)).await?;
        }
        Ok(())
    }
}
