//! A stream's entry in the metadata store. Each change to it is a new *revision*.
//!
//! Invariant: an entry can give the columns of every earlier revision, since decisions and continuous jobs name the one
//! that they were made with. Columns and partitions are only ever added.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{FormerLateness, Head, MIN_TIME, Micros, Position, Revision, Rules, StreamDefinition, StreamId, micros};
use crate::{NodeId, stored};

/// What is stored of a stream, at one revision.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub struct StreamEntry {
    pub id: StreamId,
    pub name: String,
    pub definition: StreamDefinition,
    /// An existing topic's producers are trusted until this time.
    pub created: Micros,
    /// Kafka's id for the topic, which a recreated topic of the same name would not share.
    pub topic_id: Option<u128>,
    pub partitions: u32,
    pub warnings: Vec<String>,
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub revision: Revision,
    /// The first definition, and each later one by which records were parsed differently, with its last revision.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub earlier: Vec<(Revision, StreamDefinition)>,
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub former_lateness: Option<FormerLateness>,
    /// Where each partition of an existing topic starts. Format 4 did not store that.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub starts: Vec<Option<PartitionStart>>,
    /// A partition that halted at an earlier revision than this is to go on.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub resumed: Revision,
    /// A partition's offsets from an earlier revision than this are those of a topic that has been deleted.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub topic_replaced: Revision,
    /// In a tombstone, tells a drop from a creation that may be under way.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub was_named: bool,
}

/// Where a stream begins to read one partition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PartitionStart {
    /// The first offset.
    pub offset: u64,
    /// The messages before this offset are older than the stream, and may expire unread without halting it.
    pub history_end: u64,
    /// If the partition was added after the stream was created, its first watermark.
    pub added_at: Option<Micros>,
}

impl PartitionStart {
    /// The start of a partition that has nothing but records which the stream must read.
    pub const WHOLE: PartitionStart = PartitionStart { offset: 0, history_end: 0, added_at: Some(MIN_TIME) };
}

impl StreamEntry {
    /// The first revision.
    pub fn new(
        id: StreamId,
        name: &str,
        definition: StreamDefinition,
        created: Micros,
        partitions: u32,
    ) -> StreamEntry {
        StreamEntry {
            id,
            name: name.to_owned(),
            definition,
            created,
            topic_id: None,
            partitions,
            warnings: Vec::new(),
            revision: 1,
            earlier: Vec::new(),
            former_lateness: None,
            starts: Vec::new(),
            resumed: 0,
            topic_replaced: 0,
            was_named: false,
        }
    }

    /// The rules that decide records' timings and the watermark.
    pub fn rules(&self) -> Rules {
        Rules { former_lateness: self.former_lateness, ..self.definition.rules() }
    }

    /// Where a partition starts, if that is stored.
    pub fn start_of(&self, partition: u32) -> Option<PartitionStart> {
        self.starts.get(partition as usize).copied().flatten()
    }

    /// The position of a partition that has decided nothing.
    pub fn first_position(&self, partition: u32) -> Position {
        let Some(start) = self.start_of(partition) else { return Position::start(0) };
        Position { watermark: start.added_at.unwrap_or(MIN_TIME), ..Position::start(start.offset) }
    }

    /// The head of a partition that has had no sequencer.
    pub fn first_head(&self, partition: u32, sequencer: NodeId) -> Head {
        // A partition that was added held nothing when the stream was created, so it has no history to survey.
        let caught_up = self.start_of(partition).and_then(|start| start.added_at).map_or(MIN_TIME, |_| self.created);
        Head {
            position: self.first_position(partition),
            caught_up,
            revision: self.revision,
            ..Head::start(sequencer, 0)
        }
    }

    /// Whether this is the stream's definition, or the one that it was created with. So a script that creates a stream
    /// and then alters it can be run again.
    pub fn has_had(&self, definition: &StreamDefinition) -> bool {
        self.definition == *definition || self.earlier.first().is_some_and(|(_, first)| first == definition)
    }

    /// The entry by which records were parsed at an earlier `revision`. Its topic is the present one.
    pub fn as_of(&self, revision: Revision) -> StreamEntry {
        let earlier = self.earlier.iter().find(|&&(last, _)| revision <= last);
        StreamEntry { definition: earlier.map_or(&self.definition, |it| &it.1).clone(), revision, ..self.clone() }
    }

    /// The next revision.
    pub fn next(&self) -> StreamEntry {
        StreamEntry { revision: self.revision + 1, ..self.clone() }
    }

    /// The next revision, which has another `definition` from `now` on.
    pub fn altered(&self, definition: StreamDefinition, now: Micros) -> StreamEntry {
        let (before, mut next) = (&self.definition, self.next());
        if self.earlier.is_empty() || (&before.schema, before.epoch) != (&definition.schema, definition.epoch) {
            next.earlier.push((self.revision, before.clone()));
        }
        if definition.lateness < before.lateness {
            let lateness = micros(before.lateness).max(self.former_lateness.map_or(0, |it| it.lateness));
            next.former_lateness = Some(FormerLateness { lateness, until: now });
        }
        StreamEntry { definition, ..next }
    }

    /// The next revision, in which the partitions that have halted go on.
    pub fn resuming(&self) -> StreamEntry {
        StreamEntry { resumed: self.revision + 1, ..self.next() }
    }

    /// Whether a partition's `head` is from before a resumption that applies to it.
    pub fn must_resume(&self, head: &Head) -> bool {
        head.revision < if head.halted.is_some() { self.resumed } else { self.topic_replaced }
    }

    /// Where a partition goes on, given how far its table has got and the offsets that are `held` in the topic. What was
    /// decided and never reached the table is read again. `None` for a stream's own log, which is salvaged instead.
    pub fn offset_to_resume_at(&self, partition: u32, head: &Head, tabled: Position, held: Range<u64>) -> Option<u64> {
        if head.revision < self.topic_replaced {
            return Some(held.start);
        }
        self.definition.topic.as_ref()?;
        let first = self.start_of(partition).map_or(0, |start| start.offset);
        let reached =
            if tabled.counts == head.position.counts { head.position.offset } else { tabled.offset.max(first) };
        Some(reached.max(held.start).min(held.end))
    }

    /// The next revision, which has more `partitions`. The new ones start at `watermark`.
    pub fn grown(&self, partitions: u32, watermark: Micros) -> StreamEntry {
        let mut next = StreamEntry { partitions, ..self.next() };
        next.starts.resize(self.partitions as usize, None);
        next.starts
            .resize(partitions as usize, Some(PartitionStart { added_at: Some(watermark), ..PartitionStart::WHOLE }));
        next
    }
}
