//! Writes numbered transactions to a user's topic, so that a writer which starts again can tell which were committed.
//!
//! Invariant: a transaction's number is committed with its messages, as the offset of a consumer group that has no
//! members. Opening a writer fences the earlier ones, and settles their open transaction, before that offset is read.
//! Kafka forgets the offset of an idle group, so the number is also in a header of the transaction's last message.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::Micros;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerGroupMetadata};
use rdkafka::error::KafkaError;
use rdkafka::message::{Header, Headers, Message, OwnedHeaders};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{Offset, TopicPartitionList};
use tokio::sync::oneshot;

use super::kafka::Kafka;
use super::kafka_login::Login;

const OPEN_DEADLINE: Duration = Duration::from_secs(10);
const COMMIT_DEADLINE: Duration = Duration::from_secs(25);
const PROBE_DEADLINE: Duration = Duration::from_secs(5);

/// About what a topic takes by default. One that takes more gets no larger messages.
const TOPIC_BYTES_MAX: usize = 1 << 20;

/// Messages go to one partition, which keeps them in order.
pub(super) const PARTITION: i32 = 0;

const SETTINGS: [(&str, &str); 6] = [
    ("acks", "all"),
    ("linger.ms", "2"),
    // Readers of committed messages wait this long for a dead writer that nobody replaces.
    ("transaction.timeout.ms", "30000"),
    ("message.timeout.ms", "20000"),
    // A single row that is too large is for the broker to refuse.
    ("message.max.bytes", "1000000000"),
    ("queue.buffering.max.kbytes", "2147483647"),
];

/// One session of writing to a topic. After any failure, open another.
pub struct TopicWriter {
    session: Option<Arc<Session>>,
    /// Half of what the topic takes at once, which leaves room for a message's other fields.
    pub rows_bytes_max: usize,
}

struct Session {
    producer: BaseProducer,
    login: Login,
    group: ConsumerGroupMetadata,
    topic: String,
    id: String,
}

impl TopicWriter {
    pub(super) async fn open(
        kafka: Kafka,
        topic: String,
        id: String,
        search_from: u64,
    ) -> Result<(TopicWriter, u64), Failure> {
        let name = topic.clone();
        let limit = kafka.message_bytes_max(&topic).await?;
        let rows_bytes_max = limit.map_or(TOPIC_BYTES_MAX, |limit| limit.clamp(2, TOPIC_BYTES_MAX)) / 2;
        let open = move || {
            let mut producing = kafka.config.clone();
            producing.extend(SETTINGS.map(|(key, value)| (key.to_owned(), value.to_owned())));
            producing.set("batch.size", rows_bytes_max.to_string());
            let producer: BaseProducer = producing.set("transactional.id", &id).create()?;
            kafka.login.log_in(producer.client())?;
            producer.init_transactions(OPEN_DEADLINE)?;

            let mut consuming = kafka.config.clone();
            consuming.set("group.id", &id).set("enable.auto.commit", "false").set("isolation.level", "read_committed");
            consuming
                .set("enable.partition.eof", "true")
                .set("auto.offset.reset", "earliest")
                .set("fetch.wait.max.ms", "10");
            let (consumer, mut wanted): (BaseConsumer, _) = (consuming.create()?, TopicPartitionList::new());
            kafka.login.log_in(consumer.client())?;
            wanted.add_partition(&topic, PARTITION);
            let found = consumer.committed_offsets(wanted, OPEN_DEADLINE)?;
            let found = found.find_partition(&topic, PARTITION).ok_or(KafkaError::Canceled)?;
            found.error()?;
            let committed = if let Offset::Offset(number) = found.offset() {
                number as u64
            } else {
                last_number_in(&consumer, &topic, &id, search_from)?
            };
            let group = consumer.group_metadata().ok_or(KafkaError::Canceled)?;
            let session = Some(Arc::new(Session { producer, login: kafka.login, group, topic, id }));
            Ok((TopicWriter { session, rows_bytes_max }, committed))
        };
        on_a_thread(&name, open).await
    }

    /// Commits `messages`, each a key and a value, as the transaction with this `number`, dated `now`. Returns an offset
    /// that no later transaction is before.
    pub async fn commit(&self, messages: Vec<(String, Vec<u8>)>, number: u64, now: Micros) -> Result<u64, Failure> {
        let session = self.session.clone().expect("the session is taken only by the drop");
        let name = session.topic.clone();
        let commit = move || {
            let Session { producer, login, group, topic, id } = &*session;
            login.log_in(producer.client())?;
            let (_, end) = producer.client().fetch_watermarks(topic, PARTITION, PROBE_DEADLINE)?;
            producer.begin_transaction()?;
            for (left, (key, value)) in (0..messages.len()).rev().zip(messages) {
                let mut record =
                    BaseRecord::to(topic).partition(PARTITION).timestamp(now / 1000).key(&key).payload(&value);
                record.headers = (left == 0)
                    .then(|| OwnedHeaders::new().insert(Header { key: id, value: Some(&number.to_string()) }));
                producer.send(record).map_err(|(error, _)| error)?;
            }
            let mut offsets = TopicPartitionList::new();
            offsets.add_partition_offset(topic, PARTITION, Offset::Offset(number as i64))?;
            producer.send_offsets_to_transaction(&offsets, group, COMMIT_DEADLINE)?;
            producer.commit_transaction(COMMIT_DEADLINE)?;
            Ok(end as u64)
        };
        on_a_thread(&name, commit).await
    }
}

/// The number of the last transaction that the writer `id` committed at or after `offset`, or zero if there is none.
fn last_number_in(consumer: &BaseConsumer, topic: &str, id: &str, offset: u64) -> Result<u64, Box<dyn Error>> {
    let (mut start, mut number, mut last_progress) = (TopicPartitionList::new(), 0, Instant::now());
    start.add_partition_offset(topic, PARTITION, Offset::Offset(offset as i64))?;
    consumer.assign(&start)?;
    loop {
        match consumer.poll(OPEN_DEADLINE).ok_or("it cannot be read")? {
            Ok(message) => {
                let own = message.headers().and_then(|headers| headers.iter().find(|header| header.key == id)?.value);
                number = own.and_then(|text| str::from_utf8(text).ok()?.parse().ok()).unwrap_or(number);
                last_progress = Instant::now();
            }
            Err(KafkaError::PartitionEOF(_)) => return Ok(number),
            Err(error) if last_progress.elapsed() > OPEN_DEADLINE => return Err(error.into()),
            // The client also reports brokers that it does not need.
            Err(_) => {}
        }
    }
}

impl Drop for TopicWriter {
    fn drop(&mut self) {
        // Closing a client blocks.
        let session = self.session.take();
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
