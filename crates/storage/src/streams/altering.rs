//! Changes a stream that exists: its definition, or the number of its partitions.
//!
//! Each change is one conditional write of the stream's entry. Every node then restarts the stream's sequencers and table
//! writers. Those record their revision in the heads and the manifests, and none with an earlier one can take over.
//!
//! Invariant: **no query passes the first watermark of a new partition without knowing of it.** The sequencer that finds
//! the partition first stores the new count in its own head, and only then adds it, at its own watermark. A query cannot
//! pass that watermark without a later decision of that sequencer, and it learns the count from the same head.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Field;
use firstlight_model::Failure;
use firstlight_model::stream::{Alteration, Head, Micros, TIMING_COLUMN, UNKNOWN_KEYS_COLUMN};
use tokio::time::{sleep, timeout};

use super::batch::LoggedBatch;
use super::sparse::expanded_schema;
use super::{LEASE_EXPIRY, Message, Stream, StreamEntry, Streams, decode, dropped, encode, is_stream, key_of};
use crate::meta::Put;
use crate::tables::{parse_nested_schema, sql_type_name};

/// How long a change waits for the sequencers. It outlasts the replacement of a dead one.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const POLL_PERIOD: Duration = Duration::from_millis(100);

/// A new column with one of these names would change the meaning of queries.
const RESERVED_COLUMNS: [&str; 3] = [TIMING_COLUMN, "window_start", "window_end"];

impl Streams {
    /// Alters a stream at the time `now`. It returns once every record that arrives later gets the new definition.
    pub async fn alter(&self, stream: &Stream, alteration: &Alteration, now: Micros) -> Result<Arc<Stream>, Failure> {
        let alter = |entry: &StreamEntry| {
            let mut definition = alteration.applied_to(&entry.definition).map_err(Failure::Permanent)?;
            if let Some(added) = &alteration.add_columns {
                definition.schema = with_columns(&definition.schema, added)?;
            }
            definition.check().map_err(|why| Failure::Permanent(why.to_owned()))?;
            Ok((definition != entry.definition).then(|| entry.altered(definition, now)))
        };
        if alter(&stream.entry)?.is_some_and(|next| next.definition.schema != stream.definition().schema) {
            stream.wait_until_decided().await?;
        }
        let stream = self.revise(stream, alter).await?;
        // Until its lease expires, a node may parse batches by the earlier columns.
        tokio::join!(stream.wait_until_adopted(), sleep(LEASE_EXPIRY)).0?;
        Ok(stream)
    }

    /// Gives a stream the columns of a batch in its own log, unless it has them. A restore of the stores may have undone the
    /// alteration that added them.
    pub async fn regain_columns(&self, stream: &Stream, message: &Message<'_>, now: Micros) -> Result<(), Failure> {
        let batch = stream.definition().topic.is_none().then(|| LoggedBatch::read(message.payload, stream));
        let Some(Ok(batch)) = batch else { return Ok(()) };
        let logged = expanded_schema(&batch.rows);
        let unknown = logged.fields().iter().filter(|field| stream.logged.column_with_name(field.name()).is_none());
        let declare = |it: &Field| format!("\"{}\" {}", it.name().replace('"', "\"\""), sql_type_name(it.data_type()));
        let added = Vec::from_iter(unknown.map(|field| declare(field))).join(", ");
        let regain = |entry: &StreamEntry| {
            let mut definition = entry.definition.clone();
            definition.schema = with_columns(&definition.schema, &added)?;
            Ok((definition != entry.definition).then(|| entry.altered(definition, now)))
        };
        if added.is_empty() { Ok(()) } else { self.revise(stream, regain).await.map(drop) }
    }

    /// Gives a stream the partitions that the stored `head` of one of its own has counted.
    pub async fn grow(&self, stream: &Stream, head: &Head) -> Result<(), Failure> {
        let grow = |entry: &StreamEntry| {
            Ok((head.partitions > entry.partitions).then(|| entry.grown(head.partitions, head.position.watermark)))
        };
        self.revise(stream, grow).await.map(drop)
    }

    /// Stores the next revision of a stream, unless `next` gives none. Returns the stream as it then is.
    pub(super) async fn revise(
        &self,
        stream: &Stream,
        next: impl Fn(&StreamEntry) -> Result<Option<StreamEntry>, Failure>,
    ) -> Result<Arc<Stream>, Failure> {
        let (meta, key) = (&self.stores.meta, key_of(stream.name()));
        loop {
            let stored = meta.get(&key).await?.filter(is_stream).ok_or_else(|| dropped(stream.name()))?;
            let mut entry: StreamEntry = decode(&stored.value)?;
            if entry.id != stream.id() {
                return Err(dropped(stream.name()));
            }
            if let Some(next) = next(&entry)? {
                // An entry that cannot be opened would stop every node from sequencing any stream.
                Stream::open(next.clone(), self.stores.clone(), self.logs()?)?;
                if meta.put_if(&key, Some(stored.version), encode(&next)).await? == Put::Conflict {
                    continue;
                }
                entry = next;
            }
            let stream = self.open(entry)?;
            return stream.store_definition().await.map(|()| stream);
        }
    }
}

impl Stream {
    /// Waits until every batch that has been acknowledged has its decision. A resend is answered by the columns of that
    /// decision's revision, which must therefore be those that parsed the batch.
    async fn wait_until_decided(&self) -> Result<(), Failure> {
        if self.definition().topic.is_some() {
            return Ok(());
        }
        let decided = async {
            for partition in 0..self.partitions() {
                let mut end = None;
                loop {
                    let head = self.head(partition).await?.map(|(head, _)| head);
                    // A halted partition decides nothing more, and may have lost its log.
                    if head.as_ref().is_some_and(|head| head.halted.is_some()) {
                        break;
                    }
                    if end.is_none() {
                        end = Some(self.log(partition).confirm_end().await?);
                    }
                    if Some(head.map_or(self.entry.first_position(partition), |it| it.position).offset) >= end {
                        break;
                    }
                    sleep(POLL_PERIOD).await;
                }
            }
            Ok(())
        };
        timeout(ADOPTION_TIMEOUT, decided).await.unwrap_or_else(|_| {
            Err(Failure::Transient(format!(
                "the stream {} has not caught up with its log, so no column was added; try again",
                self.name()
            )))
        })
    }

    /// Waits until every partition's sequencer has this revision or a later one, and returns their heads.
    pub(super) async fn wait_until_adopted(&self) -> Result<Vec<Head>, Failure> {
        let adopted = async {
            loop {
                let heads = self.heads().await?.into_iter();
                match heads.map(|head| head.filter(|head| head.revision >= self.revision())).collect() {
                    Some(heads) => return Ok(heads),
                    None => sleep(POLL_PERIOD).await,
                }
            }
        };
        timeout(ADOPTION_TIMEOUT, adopted).await.unwrap_or_else(|_| {
            Err(Failure::Transient(format!(
                "the change to the stream {} is stored, but not yet in force in every partition; repeat it to wait",
                self.name()
            )))
        })
    }
}

/// The text of `schema` with the `added` columns, unless it has them all already.
fn with_columns(schema: &str, added: &str) -> Result<String, Failure> {
    let (present, wanted) = (parse_nested_schema(schema)?, parse_nested_schema(added)?);
    let existing = |name: &str| present.fields().iter().find(|field| field.name().eq_ignore_ascii_case(name));
    let is_present = |field: &Field| existing(field.name()).is_some_and(|it| it.data_type() == field.data_type());
    if wanted.fields().iter().all(|field| is_present(field)) {
        return Ok(schema.to_owned());
    }
    for name in wanted.fields().iter().map(|field| field.name()) {
        if let Some(field) = existing(name) {
            return Err(Failure::Permanent(format!(
                "the stream has a column {name} already, of type {}, which cannot change: add only new columns",
                sql_type_name(field.data_type())
            )));
        }
        if RESERVED_COLUMNS.contains(&name.to_lowercase().as_str())
            || name.to_lowercase().starts_with(UNKNOWN_KEYS_COLUMN)
        {
            return Err(Failure::Permanent(format!(
                "{name} is a column that queries of a stream get: choose another name"
            )));
        }
    }
    // A comment at the end of the schema would swallow the rest of its line.
    Ok(format!("{schema}{}, {added}", if schema.contains("--") { "\n" } else { "" }))
}
