//! One stream, at one revision: its definition and its columns.
//!
//! Invariant: a [`Stream`] never changes, so whoever holds one keeps its columns. It can still read every chunk, even of
//! a partition that was added later, since what a node knows of the partitions is shared by all revisions.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use firstlight_model::Failure;
use firstlight_model::stream::{
    HIDDEN_COLUMN, Head, PARTITIONS_MAX, Revision, Rules, StreamDefinition, StreamId, TIMING_COLUMN,
    UNKNOWN_KEYS_COLUMN, may_read_unknown_keys,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::admissions::Admissions;
use super::log::Topic;
use super::progress::PartitionView;
use super::{Log, Logs, Stores, StreamEntry, dropped};
use crate::meta::SharedRead;
use crate::tables::{JsonColumns, parse_nested_schema};

/// An open stream. Methods that take a column panic if it is out of range.
pub struct Stream {
    pub(super) entry: StreamEntry,
    pub(super) stores: Arc<Stores>,
    pub(super) log_store: Logs,
    /// The declared columns, without `_timing`.
    pub(super) declared: SchemaRef,
    /// The columns of a batch in the log: the declared ones, and then that of the unknown keys.
    pub(super) logged: SchemaRef,
    schema: SchemaRef,
    whole_schema: SchemaRef,
    time_column: usize,
    pub(super) recent_heads: SharedRead<Arc<[Option<Head>]>>,
    shared: Arc<Shared>,
}

/// What a stream's revisions have in common on one node.
struct Shared {
    /// The latest entry that the node has seen.
    latest: Mutex<StreamEntry>,
    /// A place for every partition that the stream could come to have.
    partitions: Vec<OnceLock<Box<PartitionState>>>,
    /// The task that follows the partitions' heads, while any query wants that.
    heads_follower: Mutex<Weak<AbortOnDropHandle<()>>>,
}

/// What a node knows of one partition.
pub(super) struct PartitionState {
    log: Arc<dyn Log>,
    pub(super) view: PartitionView,
    /// The highest serial of its manifest that this node has seen.
    pub(super) serial_seen: AtomicU64,
    /// The offset that had been decided when this node started, if the start could not rule out a restore.
    pub(super) unchecked_at: OnceLock<u64>,
    pub(super) admissions: watch::Sender<Admissions>,
}

impl Stream {
    pub(super) fn open(entry: StreamEntry, stores: Arc<Stores>, logs: &Logs) -> Result<Stream, Failure> {
        let partitions = (0..PARTITIONS_MAX).map(|_| OnceLock::new()).collect();
        let shared =
            Arc::new(Shared { latest: Mutex::new(entry.clone()), partitions, heads_follower: Mutex::default() });
        Stream::sharing(shared, entry, stores, logs)
    }

    /// The same stream, as another of its entries describes it.
    pub(super) fn revised(&self, entry: StreamEntry) -> Result<Stream, Failure> {
        let mut latest = self.shared.latest.lock();
        if entry.revision > latest.revision {
            *latest = entry.clone();
        }
        drop(latest);
        Stream::sharing(self.shared.clone(), entry, self.stores.clone(), &self.log_store)
    }

    /// The same stream, with the columns that it had at `revision`, which may be earlier or later than this one.
    pub async fn as_of(&self, revision: Revision) -> Result<Stream, Failure> {
        self.revised(self.at_least(revision).await?.entry.as_of(revision))
    }

    /// The same stream at the latest revision that this node knows, after looking again if that is before `revision`.
    pub(super) async fn at_least(&self, revision: Revision) -> Result<Stream, Failure> {
        let mut entry = self.shared.latest.lock().clone();
        if entry.revision < revision {
            let stored = self.stores.entry_named(self.name()).await?.filter(|entry| entry.id == self.id());
            entry = stored.ok_or_else(|| dropped(self.name()))?;
        }
        let stream = self.revised(entry)?;
        stream.check_knows(revision).map(|()| stream)
    }

    /// Fails if something has been written at a later `revision` than this, which this stream must not act on.
    pub fn check_knows(&self, revision: Revision) -> Result<(), Failure> {
        if revision <= self.revision() { Ok(()) } else { Err(self.outdated()) }
    }

    pub(super) fn outdated(&self) -> Failure {
        Failure::Transient(format!("the stream {} has been altered, and this node has yet to hear how", self.name()))
    }

    fn sharing(shared: Arc<Shared>, entry: StreamEntry, stores: Arc<Stores>, logs: &Logs) -> Result<Stream, Failure> {
        let declared = parse_nested_schema(&entry.definition.schema)?;
        let position = |name: &str| declared.fields().iter().position(|field| field.name().eq_ignore_ascii_case(name));
        if position(TIMING_COLUMN).is_some() {
            return Err(Failure::Permanent(format!("every stream has a column {TIMING_COLUMN}: rename yours")));
        }
        let time = &entry.definition.time;
        let time_column = position(time)
            .filter(|&column| {
                matches!(declared.field(column).data_type(), DataType::Timestamp(TimeUnit::Microsecond, _))
            })
            .ok_or_else(|| Failure::Permanent(format!("--time must name a TIMESTAMP column, and {time} is none")))?;
        let mut unknown_keys = UNKNOWN_KEYS_COLUMN.to_owned();
        while position(&unknown_keys).is_some() {
            unknown_keys.push('_');
        }
        let hidden = HashMap::from([(HIDDEN_COLUMN.to_owned(), String::new())]);
        let unknown_keys = Arc::new(Field::new(unknown_keys, DataType::Utf8, true).with_metadata(hidden));
        let timing = Arc::new(Field::new(TIMING_COLUMN, DataType::Utf8, true));
        let declared_and = |more: &[FieldRef]| Arc::new(Schema::new([&declared.fields()[..], more].concat()));
        Ok(Stream {
            whole_schema: declared_and(&[timing.clone(), unknown_keys.clone()]),
            schema: declared_and(&[timing]),
            logged: declared_and(&[unknown_keys]),
            declared: Arc::new(declared),
            time_column,
            recent_heads: SharedRead::default(),
            log_store: logs.clone(),
            shared,
            entry,
            stores,
        })
    }

    /// The stream's id. A stream that is dropped and created again gets a new one.
    pub fn id(&self) -> StreamId {
        self.entry.id
    }

    /// The stream's name, which is also that of its table.
    pub fn name(&self) -> &str {
        &self.entry.name
    }

    /// How many times the stream has been changed.
    pub fn revision(&self) -> Revision {
        self.entry.revision
    }

    /// The stream's definition.
    pub fn definition(&self) -> &StreamDefinition {
        &self.entry.definition
    }

    /// The rules that decide records' timings and the watermark.
    pub fn rules(&self) -> Rules {
        self.entry.rules()
    }

    /// A parser of the stream's records.
    pub(super) fn parser(&self) -> JsonColumns {
        JsonColumns::new(&self.declared, self.time_column, self.definition().epoch)
    }

    /// The number of partitions. Their ids count up from zero.
    pub fn partitions(&self) -> u32 {
        self.entry.partitions
    }

    /// The declared columns, and then [`TIMING_COLUMN`]. It is also the schema of the stream's table.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// [`Stream::schema`], and then the hidden [`UNKNOWN_KEYS_COLUMN`]. These are the columns of a chunk, and of new files.
    pub fn whole_schema(&self) -> &SchemaRef {
        &self.whole_schema
    }

    /// The columns that the query `sql` is planned over. It gets the hidden one only if it names it, so that other
    /// queries' plans and the table's sample do not depend on that column.
    pub fn schema_for(&self, sql: &str) -> &SchemaRef {
        if may_read_unknown_keys(sql) { &self.whole_schema } else { &self.schema }
    }

    /// The column of event times: timestamps in microseconds, none of them null.
    pub fn time_column(&self) -> usize {
        self.time_column
    }

    /// The position of [`TIMING_COLUMN`].
    pub fn timing_column(&self) -> usize {
        self.declared.fields().len()
    }

    /// One partition of the stream's log.
    pub fn log(&self, partition: u32) -> &Arc<dyn Log> {
        &self.state_of(partition).log
    }

    /// Has etcd send this node each change of a head, until all the handles are dropped. For a node that watches every
    /// partition, that is both quicker and less work than polling.
    pub fn follow_heads(self: &Arc<Self>) -> Arc<AbortOnDropHandle<()>> {
        let mut running = self.shared.heads_follower.lock();
        let live = running.upgrade().filter(|follower| !follower.is_finished());
        let follower = live.unwrap_or_else(|| Arc::new(self.spawn_heads_follower()));
        *running = Arc::downgrade(&follower);
        follower
    }

    pub(super) fn state_of(&self, partition: u32) -> &PartitionState {
        self.shared.partitions[partition as usize].get_or_init(|| {
            let log = self.log_store.backend().partition(&Topic::of(&self.entry), partition);
            let (view, serial_seen, unchecked_at, admissions) = Default::default();
            Box::new(PartitionState { log, view, serial_seen, unchecked_at, admissions })
        })
    }
}
