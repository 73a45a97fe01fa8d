//! Streams: a log partition is a map, and a stored [`Decision`] is its chunk.
//!
//! Each partition has one sequencer, which stores its decisions before anyone uses them. They are numbered from zero,
//! each starts where the last ended, and none ever changes. The stream's table and every query replay the same ones.
//!
//! **No `on_time` record is behind the watermark at which its chunk starts.** So a window is complete once every
//! partition has a decision whose watermark has reached its end.

mod definition;
mod entry;
mod keys;
mod message;
pub mod parts;
mod pins;
pub mod retention;
pub mod salvage;
mod status;
mod topic_history;
mod unknown_keys;

use std::fmt;
use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::definition::{Alteration, EpochUnit, MessageFormat, StreamDefinition, TopicStart, parse_retention};
pub use self::entry::{PartitionStart, StreamEntry};
pub use self::keys::{BatchId, KeySet, LostKeys};
pub use self::message::{Decoding, Fingerprint};
pub use self::pins::{PartitionPin, Pins};
pub use self::status::{Ingested, PartitionStatus, Rejection, Resumed, StreamStatus};
pub use self::topic_history::TopicHistory;
pub use self::unknown_keys::{HIDDEN_COLUMN, UNKNOWN_KEYS_COLUMN, UnknownKeys, may_read_unknown_keys};
use crate::{NodeId, mix, stored};

/// A moment, in microseconds since 1970 in UTC.
pub type Micros = i64;

/// Before every moment: the watermark of a partition that has not begun.
pub const MIN_TIME: Micros = Micros::MIN;

/// The column that a stream has beside those of its schema. It holds a [`Timing`]'s name.
pub const TIMING_COLUMN: &str = "_timing";

/// The most partitions that a stream can have.
pub const PARTITIONS_MAX: u32 = 256;

/// Counts the changes to a stream. It is zero only for a stream of format 4 that has had none.
pub type Revision = u32;

/// Names one incarnation of a stream. A stream that is dropped and created again has another id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl StreamId {
    /// By partition, the node that should sequence it, unless there are no `nodes`. A map that runs there finds its
    /// chunks already decoded. No node gets more than its share, and few partitions move when one comes or goes.
    pub fn place(self, partitions: u32, nodes: &[NodeId]) -> Vec<NodeId> {
        let share = (partitions as usize).div_ceil(nodes.len().max(1));
        let mut loads = vec![0; nodes.len()];
        let choose = |partition: u32| {
            let draw = |&at: &usize| mix(mix(self.0, partition.into()), nodes[at].seat.into());
            let at = (0..nodes.len()).filter(|&at| loads[at] < share).max_by_key(draw)?;
            loads[at] += 1;
            Some(nodes[at])
        };
        (0..partitions).filter_map(choose).collect()
    }
}

/// A span of time, in the unit of [`Micros`].
pub fn micros(span: Duration) -> Micros {
    span.as_micros().try_into().unwrap_or(Micros::MAX)
}

/// What became of a record that could be parsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// The record counts in windows.
    OnTime,
    /// The record was behind its partition's watermark.
    Late,
    /// The record was dated too far ahead of its arrival.
    Future,
}

impl Timing {
    /// What [`TIMING_COLUMN`] holds, in the order of the variants.
    pub const NAMES: [&str; 3] = ["on_time", "late", "future"];
}

/// Records, by what became of them. Those of a repeated batch are not among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub struct RecordCounts {
    pub on_time: u64,
    pub late: u64,
    pub future: u64,
    pub rejected: u64,
}

impl RecordCounts {
    /// How many of the records are rows of the stream's table.
    pub fn rows(&self) -> u64 {
        self.on_time + self.late + self.future
    }
}

impl Add for RecordCounts {
    type Output = RecordCounts;

    fn add(self, other: RecordCounts) -> RecordCounts {
        RecordCounts {
            on_time: self.on_time + other.on_time,
            late: self.late + other.late,
            future: self.future + other.future,
            rejected: self.rejected + other.rejected,
        }
    }
}

/// Bounds on when a message reached the log. They differ if the message's only timestamp is its producer's.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// Limits the watermark, so that no record which arrives later, and in time, is late.
    pub earliest: Micros,
    /// Decides which records are `future`.
    pub latest: Micros,
}

impl Arrival {
    /// At a time that a trusted clock recorded.
    pub fn at(time: Micros) -> Arrival {
        Arrival { earliest: time, latest: time }
    }

    /// The same, given that the message had been read by `clock`.
    pub fn no_later_than(self, clock: Micros) -> Arrival {
        Arrival { earliest: self.earliest.min(clock), latest: self.latest.min(clock) }
    }
}

/// Where a partition stands between two chunks. No field falls, but for the offset at a [`Loss`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// How many chunks come before, and so the number of the next.
    pub seq: u64,
    /// The log's offset at which the next starts.
    pub offset: u64,
    /// No later record that is on time has an event time below this.
    pub watermark: Micros,
    /// The greatest event time of the records so far that were on time.
    pub greatest: Micros,
    /// The records so far.
    pub counts: RecordCounts,
}

impl Position {
    /// Before the first chunk of a log that starts at `offset`.
    pub fn start(offset: u64) -> Position {
        Position { seq: 0, offset, watermark: MIN_TIME, greatest: MIN_TIME, counts: RecordCounts::default() }
    }

    /// Counts the records of one message, which have these event `times`, and shows `mark` the timing of each. The
    /// watermark does not move: only the sequencer moves it, between chunks.
    pub fn classify(&mut self, rules: Rules, arrival: Arrival, times: &[Micros], mut mark: impl FnMut(Timing)) {
        for &time in times {
            let (timing, count) = if time < self.watermark {
                (Timing::Late, &mut self.counts.late)
            } else if time > arrival.latest.saturating_add(rules.ahead) {
                (Timing::Future, &mut self.counts.future)
            } else {
                self.greatest = self.greatest.max(time);
                (Timing::OnTime, &mut self.counts.on_time)
            };
            *count += 1;
            mark(timing);
        }
    }
}

/// The event times of a chunk's records that are on time, by which its sequencer moves the watermark.
#[derive(Clone, Debug, Default)]
pub struct EventTimes {
    /// The times, in the log's order.
    pub times: Vec<Micros>,
    /// The median of each message that has any.
    pub medians: Vec<Micros>,
    /// A time by which some message of the chunk had not yet been acknowledged, and so nor had any later one.
    pub arrived: Option<Micros>,
    /// The least and the greatest time of the records that count in windows, but must not move the watermark.
    pub doubted: Option<(Micros, Micros)>,
}

impl EventTimes {
    /// Adds the next message's times.
    pub fn push(&mut self, arrival: Arrival, times: impl Iterator<Item = Micros>) {
        let first = self.times.len();
        self.times.extend(times);
        self.medians.extend(match self.times[first..] {
            [] => None,
            [only] => Some(only),
            ref several => Some(*several.to_vec().select_nth_unstable((several.len() - 1) / 2).1),
        });
        self.arrived = self.arrived.max(Some(arrival.earliest));
    }

    /// Adds a time that is on time, but may be misdated.
    pub fn push_doubted(&mut self, time: Micros) {
        self.doubted =
            Some(self.doubted.map_or((time, time), |(least, greatest)| (least.min(time), greatest.max(time))));
    }

    /// The least and the greatest time of all that are on time, doubted or not.
    pub fn whole_span(&self) -> Option<(Micros, Micros)> {
        self.span().into_iter().chain(self.doubted).reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    }

    /// The least and the greatest of the times that are not doubted.
    pub fn span(&self) -> Option<(Micros, Micros)> {
        self.times.iter().copied().min().zip(self.times.iter().copied().max())
    }
}

/// The parts of a [`StreamDefinition`] that decide timings and watermarks, at one revision of the stream.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the definition explains them")]
pub struct Rules {
    pub lateness: Micros,
    pub ahead: Micros,
    pub idle: Micros,
    /// Whether `idle` is the default, which is longer after old records.
    pub waits_for_old_records: bool,
    /// Whether the log is an existing topic, whose producers choose the partitions and record no times of arrival.
    pub is_external: bool,
    /// What was promised before the lateness was last lowered.
    pub former_lateness: Option<FormerLateness>,
}

/// The longest lateness that a stream has had, which still holds for the records that arrived before it was lowered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerLateness {
    /// That lateness.
    pub lateness: Micros,
    /// When the lateness was last lowered.
    pub until: Micros,
}

impl Rules {
    /// The lateness that must be allowed while records may still be unread that arrived at `arrival`.
    pub fn lateness_at(&self, arrival: Micros) -> Micros {
        let former = self.former_lateness.filter(|former| arrival < former.until);
        former.map_or(self.lateness, |former| former.lateness.max(self.lateness))
    }
}

/// How long a batch may take to reach the log before it is overdue.
pub const APPEND_DELAY_MAX: Micros = 5 * 60 * 1_000_000;

/// What a search of the stored decisions shows of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeySearch {
    /// This batch had the key, and was decided at this revision of the stream.
    Found(BatchId, Revision),
    /// No batch had the key in the period that matters.
    Absent,
    /// The decisions that could tell are gone, or too far back to read.
    Inconclusive,
}

/// What a sequencer makes of a batch. It depends only on the batches before it in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The batch is the first with its key, and counts.
    First,
    /// The same key and body came before. It is left out.
    Repeat,
    /// The key came before with another body, or may have come too long ago to tell. It is left out, and its
    /// sender must be told.
    Conflict,
}

/// Chunk `from.seq` of a partition. One with no records is an idle advance: it only raises the watermark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// Where the chunk starts.
    pub from: Position,
    /// Where the next starts.
    pub to: Position,
    /// The least and the greatest event time of its records that are on time, if it has any.
    pub times: Option<(Micros, Micros)>,
    /// The cluster's time when it was decided. It bounds the watermark, and the arrival of an existing topic's messages.
    pub clock: Micros,
    /// The offsets of the messages that are left out, because their keys had been seen.
    pub duplicates: Vec<u64>,
    /// Those of the `duplicates` whose keys had been seen with another body, or could not be checked.
    pub conflicts: Vec<u64>,
    /// The batches whose idempotency keys were first seen in it.
    pub keys: Vec<BatchId>,
    /// The revision of the stream by which its messages are parsed.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub revision: Revision,
    /// The ids that its Avro messages name, and that the schema registry did not know at the time.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub unknown_schemas: Vec<u32>,
    /// What it passes over. The log is not read for such a chunk.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub loss: Option<Loss>,
    /// The batch at each of the `duplicates`. It is empty in a decision from before format 6.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub duplicate_batches: Vec<BatchId>,
    /// The rules by which its messages are decoded.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub decoding: Decoding,
    /// The keys of earlier decisions that its `loss` frees.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub lost_keys: LostKeys,
}

impl Decision {
    /// A decision that leaves nothing out, and has no keys or times.
    pub fn plain(from: Position, to: Position, clock: Micros, revision: Revision) -> Decision {
        let (duplicates, duplicate_batches, conflicts, keys, unknown_schemas) = Default::default();
        let (times, loss, decoding) = (None, None, Decoding::CURRENT);
        Decision {
            from,
            to,
            times,
            clock,
            duplicates,
            conflicts,
            keys,
            revision,
            unknown_schemas,
            loss,
            duplicate_batches,
            decoding,
            lost_keys: LostKeys::default(),
        }
    }

    /// Those of its `keys` whose batches were not `lost`.
    pub fn keys_without(&self, lost: &LostKeys) -> impl Iterator<Item = BatchId> {
        (0..).zip(&self.keys).filter(|&(index, _)| !lost.contains(self.from.seq, index)).map(|(_, &batch)| batch)
    }

    /// What became of `batch`, which was appended at `offset`. `None` if the sequencer read another message there, so
    /// that the log has given the offset out twice.
    pub fn admission_of(&self, offset: u64, batch: BatchId) -> Option<Admission> {
        if self.duplicates.iter().zip(&self.duplicate_batches).any(|left_out| left_out == (&offset, &batch)) {
            return Some(if self.conflicts.contains(&offset) { Admission::Conflict } else { Admission::Repeat });
        }
        self.keys.contains(&batch).then_some(Admission::First)
    }

    /// The same decision, which also carries its partition over a `loss` to `offset`.
    pub fn with_loss(mut self, loss: Loss, offset: u64) -> Decision {
        (self.to.seq, self.to.offset) = (self.from.seq + 1, offset);
        self.to.counts.rejected += 1;
        Decision { loss: Some(loss), ..self }
    }
}

/// Part of a log that a partition has gone on without. It is one row of `NAME_rejected`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// What was lost, and how.
    pub what: String,
    /// Whether the table's rows no longer match the chunks before it. No continuous query reads across a break, since it
    /// could count a record twice.
    pub is_break: bool,
}

/// The stored record of one partition. A decision takes effect when this is written, on condition that no other
/// sequencer has written it meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The node whose sequencer wrote this head.
    pub sequencer: NodeId,
    /// Where the last decision ended.
    pub position: Position,
    /// The latest decisions: a *page* of at most [`PAGE_DECISIONS`]. Earlier pages are in the shared store.
    pub page: Vec<Decision>,
    /// The first decision whose keys are still remembered.
    pub keys_from: u64,
    /// When the partition's silence began: when it last had a record or a notice, or came back from an outage.
    pub heard: Micros,
    /// The sequencer has read all that the log had acknowledged by this time. It is the sequencer's heartbeat: it
    /// moves even while there is nothing to decide, but only if the log can be read.
    pub caught_up: Micros,
    /// Why no more can be decided, unless the stream is resumed.
    pub halted: Option<String>,
    /// Keys that were decided before this time may have been forgotten. The clock cannot tell, since it may be set back.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub keys_expired_before: Option<Micros>,
    /// The last record that was on time.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub last_record: Option<LastRecord>,
    /// What an existing topic held at first, until all of that has been decided.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub topic_history: Option<TopicHistory>,
    /// The keys that records have had, and that are no columns.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub unknown_keys: UnknownKeys,
    /// The revision of the stream that its sequencer had. One with an earlier revision may not take over.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub revision: Revision,
    /// How many partitions its sequencer knew of. It is stored before any decision that was made with that knowledge.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub partitions: u32,
    /// How many offsets of an existing topic's history expired before they were read.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub expired_offsets: u64,
    /// The decision by which the partition was last resumed, without its keys.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub resumption: Option<Decision>,
    /// The first decision after the last break.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub unbroken_from: u64,
    /// The last message before `position`, if one has been read since the partition was last resumed.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub last_message: Option<Fingerprint>,
    /// The event time that the partition is trusted to have reached. Once the lateness has grown, the watermark does not show it.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub front: Option<Micros>,
}

/// When a partition's last record came, and how old it was. The one that came later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastRecord {
    /// Its arrival, or in an existing topic the time of its reading.
    pub arrived: Micros,
    /// Its event time, or its batch's median if that is later.
    pub time: Micros,
    /// The event time that the records before it bear out, if there were any.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub corroborated: Option<Micros>,
}

/// Page `n` holds this many decisions, from `n * PAGE_DECISIONS` on.
pub const PAGE_DECISIONS: u64 = 32;

impl Head {
    /// The head of a partition that has no decisions, and whose log starts at `offset`.
    pub fn start(sequencer: NodeId, offset: u64) -> Head {
        let position = Position::start(offset);
        Head {
            sequencer,
            position,
            page: Vec::new(),
            keys_from: 0,
            heard: MIN_TIME,
            caught_up: MIN_TIME,
            halted: None,
            keys_expired_before: None,
            last_record: None,
            topic_history: None,
            unknown_keys: UnknownKeys::default(),
            revision: 0,
            partitions: 0,
            expired_offsets: 0,
            resumption: None,
            unbroken_from: 0,
            last_message: None,
            front: None,
        }
    }

    /// Ends a halt by a `decision` that says what was lost.
    pub fn resume(&mut self, decision: Decision) {
        if decision.loss.as_ref().is_some_and(|loss| loss.is_break) {
            self.unbroken_from = decision.to.seq;
        }
        (self.halted, self.topic_history, self.last_message) = (None, None, None);
        self.resumption = Some(Decision { keys: Vec::new(), lost_keys: LostKeys::default(), ..decision.clone() });
        self.record(decision);
    }

    /// Adds the next decision.
    pub fn record(&mut self, decision: Decision) {
        // A full page is in the shared store by now, so the head starts the next.
        if self.page.len() as u64 == PAGE_DECISIONS {
            self.page.clear();
        }
        self.position = decision.to;
        self.page.push(decision);
    }
}
