//! Writes numbered transactions to a user's topic, so that a writer which starts again can tell which were committed.
//!
//! Invariant: a transaction's number is committed with its messages, as the offset of a consumer group that has no
//! members. Opening a writer fences the earlier ones, and settles their open transaction, before that offset is read.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerGroupMetadata};
use rdkafka::error::KafkaError;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{Offset, TopicPartitionList};
use tokio::sync::oneshot;

use super::kafka::Kafka;
use super::kafka_login::Login;

const OPEN_DEADLINE: Duration = Duration::from_secs(10);
const COMMIT_DEADLINE: Duration = Duration::from_secs(25);

/// Messages go to one partition, which keeps them in order.
const PARTITION: i32 = 0;

const SETTINGS: [(&str, &str); 7] = [
    ("acks", "all"),
    ("linger.ms", "2"),
    // Readers of committed messages wait this long for a dead writer that nobody replaces.
    ("transaction.timeout.ms", "30000"),
    ("message.timeout.ms", "20000"),
    // A batch stays within a topic's default limit. A message that is larger is for the broker to refuse.
    ("batch.size", "524288"),
    ("message.max.bytes", "1000000000"),
    ("queue.buffering.max.kbytes", "2147483647"),
];

/// One session of writing to a topic. After any failure, open another.
pub struct TopicWriter(Option<Arc<Session>>);

struct Session {
    producer: BaseProducer,
    login: Login,
    group: ConsumerGroupMetadata,
    topic: String,
}

impl TopicWriter {
    pub(super) async fn open(kafka: Kafka, topic: String, id: String) -> Result<(TopicWriter, u64), Failure> {
        let name = topic.clone();
        let open = move || {
            let mut producing = kafka.config.clone();
            producing.extend(SETTINGS.map(|(key, value)| (key.to_owned(), value.to_owned())));
            let producer: BaseProducer = producing.set("transactional.id", &id).create()?;
            kafka.login.log_in(producer.client())?;
            producer.init_transactions(OPEN_DEADLINE)?;

            let mut consuming = kafka.config.clone();
            consuming.set("group.id", &id).set("enable.auto.commit", "false").set("isolation.level", "read_committed");
            let (consumer, mut wanted): (BaseConsumer, _) = (consuming.create()?, TopicPartitionList::new());
            kafka.login.log_in(consumer.client())?;
            wanted.add_partition(&topic, PARTITION);
            let found = consumer.committed_offsets(wanted, OPEN_DEADLINE)?;
            let found = found.find_partition(&topic, PARTITION).ok_or(KafkaError::Canceled)?;
            found.error()?;
            let committed = if let Offset::Offset(number) = found.offset() { number as u64 } else { 0 };
            let group = consumer.group_metadata().ok_or(KafkaError::Canceled)?;
            Ok((TopicWriter(Some(Arc::new(Session { producer, login: kafka.login, group, topic }))), committed))
        };
        on_a_thread(&name, open).await
    }

    /// Commits `messages`, each a key and a value, as the transaction with this `number`.
    pub async fn commit(&self, messages: Vec<(String, Vec<u8>)>, number: u64) -> Result<(), Failure> {
        let session = self.0.clone().expect("the session is taken only by the drop");
        let name = session.topic.clone();
        let commit = move || {
            let Session { producer, login, group, topic } = &*session;
            login.log_in(producer.client())?;
            producer.begin_transaction()?;
            for (key, value) in messages {
                let record = BaseRecord::to(topic).partition(PARTITION).key(&key).payload(&value);
                producer.send(record).map_err(|(error, _)| error)?;
            }
            let mut offsets = TopicPartitionList::new();
            offsets.add_partition_offset(topic, PARTITION, Offset::Offset(number as i64))?;
            producer.send_offsets_to_transaction(&offsets, group, COMMIT_DEADLINE)?;
            Ok(producer.commit_transaction(COMMIT_DEADLINE)?)
        };
        on_a_thread(&name, commit).await
    }
}

impl Drop for TopicWriter {
    fn drop(&mut self) {
        // Closing a client blocks.
        let session = self.0.take();
        _ = std::thread::Builder::new().spawn(move || drop(session));
    }
}

/// Runs librdkafka's blocking calls. Sinks that are down must not use up the runtime's own threads for blocking work.
async fn on_a_thread<T: Send + 'static>(
    topic: &str,
    work: impl FnOnce() -> Result<T, Box<dyn Error>> + Send + 'static,
) -> Result<T, Failure> {
    let failed = |why: String| {
        Failure::Transient(format!(
            "cannot write to the topic {topic}: {why}; if this lasts, check the brokers and their ACLs"
        ))
    };
    let (sender, outcome) = oneshot::channel();
    let thread = std::thread::Builder::new()
        .name("sink".to_owned())
        .spawn(move || drop(sender.send(work().map_err(|error| error.to_string()))));
    thread.map_err(|error| failed(error.to_string()))?;
    outcome.await.map_err(|error| failed(error.to_string()))?.map_err(failed)
}
