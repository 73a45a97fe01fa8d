//! Logs: partitions of numbered messages, in a folder or in Kafka.
//!
//! An append is atomic, and durable before it returns. A reader sees only durable messages, in offset order, and is
//! told if any that it has not read are gone. Delivery is at least once: an append that fails may have happened, and
//! one that succeeds may have happened twice. Each message carries a key, by which the sequencer drops duplicates.

mod embedded;
mod kafka;
mod kafka_describe;
mod kafka_leader;
mod kafka_login;
mod kafka_queue;
mod kafka_reader;
mod kafka_settings;
mod kafka_writer;
mod schema_registry;

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::{Fingerprint, Micros, StreamEntry};
use xxhash_rust::xxh3::xxh3_64;

pub use self::kafka_writer::TopicWriter;
pub(super) use self::schema_registry::SchemaRegistry;

/// Ends the reason for a halt.
pub(super) const RESUME_ADVICE: &str = "The stream has stopped rather than skip records: its table can still be queried, \
     and `firstlight stream resume` goes on without them";

/// The largest message that any log must take.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;

/// Where a cluster keeps its streams' logs.
#[derive(Clone)]
pub struct Logs(Arc<dyn LogBackend>);

impl Logs {
    /// Keeps logs in a folder that the processes of one machine share. None of them can block another.
    pub fn embedded(dir: &Path) -> Logs {
        Logs(Arc::new(embedded::EmbeddedLogs(dir.to_owned())))
    }

    /// Keeps logs in Kafka. `properties` has lines of `name=value` for librdkafka, such as those for TLS and SASL.
    ///
    /// No connection is made until one is needed.
    pub fn kafka(brokers: &[String], properties: &str) -> Result<Logs, Failure> {
        Ok(Logs(Arc::new(kafka::Kafka::open(brokers, properties)?)))
    }

    /// The offset at which a [`TopicWriter`] would start. Fails unless the logs are in Kafka, and that has this topic.
    pub async fn end_of_topic(&self, topic: &str) -> Result<u64, Failure> {
        let kafka = self.0.as_kafka()?;
        kafka.inspect(topic).await?;
        // A topic that is new may have no leader yet. Too early an offset only costs a longer search.
        Ok(kafka.bounds_of(topic, kafka_writer::PARTITION).await.map_or(0, |(_, end)| end))
    }

    /// Fences the earlier writers that had this `id`, and says what number the last of their transactions had.
    /// If that one is before the offset `search_from`, the number may be zero instead.
    pub async fn open_writer(&self, topic: &str, id: &str, search_from: u64) -> Result<(TopicWriter, u64), Failure> {
        TopicWriter::open(self.0.as_kafka()?.clone(), topic.to_owned(), id.to_owned(), search_from).await
    }

    pub(super) fn backend(&self) -> &dyn LogBackend {
        self.0.as_ref()
    }
}

/// The name of a log, and who owns it.
#[derive(Clone)]
pub(super) struct Topic {
    pub(super) name: String,
    /// Whether the topic is filled by the user's own producers. If so, we never change it.
    pub(super) is_user_code: bool,
}

impl Topic {
    pub(super) fn of(entry: &StreamEntry) -> Topic {
        let external = entry.definition.topic.clone();
        Topic {
            is_user_code: external.is_some(),
            name: external.unwrap_or(format!("firstlight.{}.{}", entry.name, entry.id)),
        }
    }
}

/// A topic's current identity and size.
#[derive(Clone, Copy)]
pub(super) struct Description {
    /// Distinguishes the topic from an earlier one of the same name. The embedded log has none, nor has Kafka before
    /// 2.8.
    pub(super) id: Option<u128>,
    pub(super) partitions: u32,
}

/// A topic's description, with a review of its settings.
pub(super) struct Inspection {
    pub(super) description: Description,
    /// The ways in which its settings can lose records.
    pub(super) warnings: Vec<String>,
}

impl Inspection {
    /// Whether the topic is known to be compacted. If its settings cannot be read, a needless halt is the lesser harm.
    pub(super) fn may_be_compacted(&self) -> bool {
        self.warnings.iter().any(|warning| warning.contains("cleanup.policy="))
    }
}

/// The management of topics, which the embedded log and Kafka implement differently.
#[async_trait]
pub(super) trait LogBackend: Send + Sync {
    async fn create(&self, name: &str, partitions: u32) -> Result<Inspection, Failure>;
    async fn inspect(&self, name: &str) -> Result<Inspection, Failure>;
    /// Like `inspect`, but cheaper, because it does not review the settings.
    async fn describe(&self, name: &str) -> Result<Description, Failure> {
        Ok(self.inspect(name).await?.description)
    }
    /// By partition, the offset of the first message whose timestamp is not before `time`, if there is one.
    async fn offsets_at(&self, _name: &str, _partitions: u32, _time: Micros) -> Result<Vec<Option<u64>>, Failure> {
        Err(Failure::Permanent("only Kafka can start a stream at a time".to_owned()))
    }
    /// The registry of the schemas that topics' messages name, if the nodes were given one.
    fn registry(&self) -> Option<&SchemaRegistry> {
        None
    }
    /// Makes again whatever a restore may have left out of a topic. If that held messages, their sequencer finds them lost.
    async fn mend(&self, _name: &str, _partitions: u32) -> Result<(), Failure> {
        Ok(())
    }
    /// What to tell the operator, if a topic that was created for a stream is certainly not there.
    async fn why_missing(&self, name: &str) -> Option<String>;
    /// The names of all the topics that this node may see.
    async fn topics(&self) -> Result<Vec<String>, Failure>;
    async fn remove(&self, name: &str) -> Result<(), Failure>;
    fn partition(&self, topic: &Topic, partition: u32) -> Arc<dyn Log>;
    fn as_kafka(&self) -> Result<&kafka::Kafka, Failure> {
        Err(Failure::Permanent("this cluster has no Kafka; start its nodes with --kafka".to_owned()))
    }
}

/// One partition of a log.
#[async_trait]
pub trait Log: Send + Sync {
    /// Adds a message, and returns its offset.
    async fn append(&self, message: Bytes) -> Result<u64, Failure>;

    /// Says that `offset` has been appended, perhaps by another node, so that a reader which polls need not wait.
    fn wake_readers(&self, _offset: u64) {}

    /// The first offset that the log holds, and one past the last. These may be stale, so use them only for display.
    async fn bounds(&self) -> Result<(u64, u64), Failure>;

    /// An offset that is past every message which was acknowledged before this call.
    async fn confirm_end(&self) -> Result<u64, Failure>;

    /// Allows the log to delete the messages before `offset`.
    async fn trim(&self, offset: u64) -> Result<(), Failure>;

    /// Starts to read at `offset`.
    fn reader(&self, offset: u64) -> Result<Box<dyn Reader>, Failure>;

    /// A reader that also gives the messages of transactions that are open or aborted.
    fn uncommitted_reader(&self, offset: u64) -> Result<Box<dyn Reader>, Failure> {
        self.reader(offset)
    }
}

/// A message, borrowed from its reader.
pub struct Message<'a> {
    /// The message's position in the partition. Offsets rise, but not always by one.
    pub offset: u64,
    /// The message's Kafka timestamp.
    pub stamp: Option<Stamp>,
    /// What was appended.
    pub payload: &'a [u8],
}

impl Message<'_> {
    /// What tells this message from another at the same offset.
    pub fn fingerprint(&self) -> Fingerprint {
        let time = self.stamp.map_or(0, |(Stamp::Broker(time) | Stamp::Producer(time))| time);
        Fingerprint { offset: self.offset, digest: xxh3_64(self.payload) ^ time.cast_unsigned() }
    }
}

/// A message's timestamp, and whose clock it came from.
#[derive(Clone, Copy)]
pub enum Stamp {
    /// `LogAppendTime`.
    Broker(Micros),
    /// `CreateTime`, Kafka's default.
    Producer(Micros),
}

/// The callback that receives a reader's messages. It returns whether it wants another.
pub type Visitor<'a> = dyn FnMut(Message) -> Result<bool, Failure> + 'a;

/// Reads one partition in order. Its calls block.
pub trait Reader: Send {
    /// Passes `visit` the next messages before the offset `end`, until it wants no more or the `deadline` has passed.
    /// Returns the offset before which every message has now been delivered.
    ///
    /// The failure is permanent if the log has lost the next message.
    fn read(&mut self, deadline: Instant, end: u64, visit: &mut Visitor) -> Result<u64, Failure>;
}

fn lost(place: &str, offset: u64, why: &str) -> Failure {
    Failure::Permanent(format!("{place} has lost offset {offset}, which had not been read ({why}). {RESUME_ADVICE}"))
}
