//! The log for many machines: a Kafka topic for each stream.
//!
//! Our own topics have three replicas, and acknowledge only what two have synced to disk. They never elect a leader
//! that is behind, and delete nothing until we trim them.
//!
//! A partitioned broker goes on claiming to be the leader, and a librdkafka client goes on asking the broker that it
//! used last. Only a new client asks another, so clients are replaced when they fail.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use backon::Retryable;
use bytes::Bytes;
use firstlight_gate::{Gate, Outcome, Priority, Repeat, Request, Settings};
use firstlight_model::Failure;
use firstlight_model::stream::Micros;
use parking_lot::Mutex;
use rdkafka::admin::{
    AdminClient, AdminOptions, AlterConfig, ConfigResource, NewTopic, ResourceSpecifier, TopicReplication,
};
use rdkafka::config::FromClientConfigAndContext;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::metadata::Metadata;
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

use super::kafka_describe::describe_topic;
use super::kafka_leader::confirm_leader;
use super::kafka_login::Login;
use super::kafka_reader::{KafkaReader, consumer_of};
use super::kafka_settings::KafkaSettings;
use super::{Description, Inspection, Log, LogBackend, MESSAGE_BYTES_MAX, Reader, SchemaRegistry, Topic, lost};
use crate::objects;
use crate::retry;

/// The longest that a call waits for the brokers.
const DEADLINE: Duration = Duration::from_secs(5);

/// A message of over this size may time out just because the link is slow.
const LARGE_BYTES: usize = 256 << 10;

/// The most time that such a message gets.
const PATIENT_DEADLINE: Duration = Duration::from_secs(300);

/// The slowest link that is allowed for.
const SLOW_LINK_BYTES_PER_SECOND: usize = 64 << 10;

const CREATION_POLL_PERIOD: Duration = Duration::from_millis(50);

/// Each partition has a gate of its own, since each has its own leader, and one that is dead must not hold up the rest.
/// The target is generous: a broker syncs many appends together, so it gets more efficient as its queue grows.
const GATE: Settings = Settings {
    servers: 1,
    target_delay: Duration::from_secs(2),
    initial_limit: 64.0,
    spare_repeats_per_second: 0.0,
    patience: DEADLINE.saturating_mul(2),
};

const REPLICAS: usize = 3;

/// The largest message, with room for Kafka's own framing.
const FRAMED_BYTES_MAX: usize = MESSAGE_BYTES_MAX + (1 << 20);

const DURABLE: [(&str, &str); 7] = [
    ("flush.messages", "1"),
    ("unclean.leader.election.enable", "false"),
    ("cleanup.policy", "delete"),
    ("retention.ms", "-1"),
    ("retention.bytes", "-1"),
    // Trimming frees only whole segments.
    ("segment.bytes", "134217728"),
    ("segment.ms", "3600000"),
];

pub(super) type Admin = AdminClient<Login>;

/// A client, and when it was created. That is on first use: each has threads and connections, and keeps asking the brokers
/// for metadata. Most nodes of a large cluster need at most a producer.
type OnDemand<Client> = Arc<Mutex<Option<(Arc<Client>, Instant)>>>;

/// A topic setting's name, a test for values that can lose records, and how they can.
type Risk = (&'static str, fn(&str) -> bool, &'static str);

#[derive(Clone)]
pub(in crate::streams) struct Kafka {
    pub(super) config: ClientConfig,
    pub(super) login: Login,
    registry: Option<SchemaRegistry>,
    brokers: String,
    producer: OnDemand<FutureProducer<Login>>,
    /// A producer has one timeout for all its messages. This one has the large ones.
    patient_producer: OnDemand<FutureProducer<Login>>,
    admin: OnDemand<Admin>,
}

impl Kafka {
    pub(super) fn open(brokers: &[String], properties: &str) -> Result<Kafka, Failure> {
        let brokers = brokers.join(",");
        let KafkaSettings { config, login, registry } = KafkaSettings::parse(&brokers, properties)?;
        let (producer, patient_producer, admin) = Default::default();
        Ok(Kafka { config, login, registry, brokers, producer, patient_producer, admin })
    }

    /// The client in `slot`, which is first created with these `settings` if there is none.
    fn client<Client: FromClientConfigAndContext<Login>>(
        &self,
        slot: &OnDemand<Client>,
        settings: impl FnOnce(&mut ClientConfig) -> &mut ClientConfig,
    ) -> Result<Arc<Client>, Failure> {
        let mut slot = slot.lock();
        if let Some((client, _)) = &*slot {
            return Ok(client.clone());
        }
        let client = settings(&mut self.config.clone()).create_with_context(self.login.clone());
        let client =
            client.map_err(|error| Failure::Permanent(format!("cannot use Kafka at {}: {error}", self.brokers)))?;
        Ok(slot.insert((Arc::new(client), Instant::now())).0.clone())
    }

    fn producer(&self, is_patient: bool) -> Result<Arc<FutureProducer<Login>>, Failure> {
        let (slot, timeout) =
            if is_patient { (&self.patient_producer, PATIENT_DEADLINE) } else { (&self.producer, DEADLINE) };
        self.client(slot, |config| {
            config.set("acks", "all").set("linger.ms", "2").set("message.max.bytes", FRAMED_BYTES_MAX.to_string());
            if is_patient {
                config.set("socket.timeout.ms", timeout.as_millis().to_string());
            }
            config.set("message.timeout.ms", timeout.as_millis().to_string())
        })
    }

    /// The admin client, logged in, for a request about `topic`.
    async fn admin(&self, topic: &str) -> Result<Arc<Admin>, Failure> {
        // The end offset must include open transactions: while there is one, the partition is not idle.
        let admin = self.client(&self.admin, |config| config.set("isolation.level", "read_uncommitted"))?;
        let login = self.login.clone();
        if !login.is_needed() {
            return Ok(admin);
        }
        let log_in = move || login.log_in(admin.inner()).map(|()| admin).map_err(|error| error.to_string());
        let outcome = tokio::task::spawn_blocking(log_in).await.unwrap_or_else(|error| Err(error.to_string()));
        outcome.map_err(|why| self.failed("log in for", topic, why))
    }

    /// Builds a transient failure, and replaces the clients unless they were created only recently.
    fn failed(&self, verb: &str, topic: &str, why: impl Display) -> Failure {
        retire(&self.producer);
        retire(&self.patient_producer);
        retire(&self.admin);
        Failure::Transient(format!(
            "cannot {verb} the topic {topic} in Kafka at {}: {why}; if this lasts, check the brokers and credentials",
            self.brokers
        ))
    }

    /// Runs one of librdkafka's blocking queries.
    async fn ask<T: Send + 'static>(
        &self,
        topic: &str,
        question: impl FnOnce(&Admin, &str) -> Result<T, KafkaError> + Send + 'static,
    ) -> Result<T, Failure> {
        let (admin, name) = (self.admin(topic).await?, topic.to_owned());
        let answer = tokio::task::spawn_blocking(move || question(&admin, &name)).await;
        answer.map_err(|error| self.failed("find", topic, error))?.map_err(|error| self.failed("find", topic, error))
    }

    async fn metadata(&self, topic: &str) -> Result<Metadata, Failure> {
        self.ask(topic, |admin, topic| admin.inner().fetch_metadata(Some(topic), DEADLINE)).await
    }

    /// Returns Kafka's reason if it refuses.
    async fn create_topic(
        &self,
        name: &str,
        partitions: u32,
        replicas: usize,
    ) -> Result<Option<RDKafkaErrorCode>, Failure> {
        let (in_sync, message_bytes) = (replicas.min(2).to_string(), FRAMED_BYTES_MAX.to_string());
        let mut topic = NewTopic::new(name, partitions as i32, TopicReplication::Fixed(replicas as i32));
        topic.config.extend(DURABLE);
        // Otherwise a message has its node's date, and a broker refuses one that is over an hour ahead.
        topic.config.push(("message.timestamp.type", "LogAppendTime"));
        topic.config.extend([("min.insync.replicas", &*in_sync), ("max.message.bytes", &*message_bytes)]);
        let created = self.admin(name).await?.create_topics([&topic], &admin_timeouts()).await;
        let outcome = created.map_err(|error| self.failed("create", name, error))?.pop();
        Ok(outcome.and_then(Result::err).map(|(_, code)| code))
    }

    /// A topic's settings, unless Kafka refuses to show them.
    async fn settings_of(&self, name: &str) -> Result<Option<ConfigResource>, Failure> {
        let described =
            self.admin(name).await?.describe_configs(&[ResourceSpecifier::Topic(name)], &admin_timeouts()).await;
        let settings = described.map_err(|error| self.failed("describe", name, error))?.pop().and_then(Result::ok);
        // The wrapper reports a refusal as a topic that has no settings.
        Ok(settings.filter(|settings| !settings.entries.is_empty()))
    }

    /// Makes a topic that cannot be deleted refuse every append, and let its messages go.
    async fn seal(&self, name: &str) -> Result<(), Failure> {
        let sealed =
            AlterConfig::new(ResourceSpecifier::Topic(name)).set("max.message.bytes", "0").set("retention.ms", "1");
        let altered = self.admin(name).await?.alter_configs([&sealed], &admin_timeouts()).await;
        altered.map_err(|error| self.failed("close", name, error))?;
        // The wrapper reports no refusal, so only the settings show whether it worked.
        let began = Instant::now();
        while self.message_bytes_max(name).await? != Some(0) {
            if began.elapsed() > DEADLINE {
                return Err(self.failed(
                    "delete",
                    name,
                    "deletion is disabled, and the topic's settings cannot be changed",
                ));
            }
            tokio::time::sleep(CREATION_POLL_PERIOD).await;
        }
        Ok(())
    }

    /// The most that a topic takes at once, if Kafka says.
    pub(super) async fn message_bytes_max(&self, name: &str) -> Result<Option<usize>, Failure> {
        Ok(self.settings_of(name).await?.and_then(|it| it.get("max.message.bytes")?.value.as_ref()?.parse().ok()))
    }

    /// The first offset of a partition, and the one after its last.
    pub(super) async fn bounds_of(&self, name: &str, partition: i32) -> Result<(u64, u64), Failure> {
        let asking = move |admin: &Admin, topic: &str| admin.inner().fetch_watermarks(topic, partition, DEADLINE);
        self.ask(name, asking).await.map(|(first, end)| (first as u64, end as u64))
    }

    async fn warnings_of(&self, name: &str, replicas: usize) -> Result<Vec<String>, Failure> {
        let Some(settings) = self.settings_of(name).await? else {
            return Ok(vec![format!("the settings of the topic {name} cannot be read, and may lose records")]);
        };
        let value = |key| settings.get(key).and_then(|entry| entry.value.as_deref()).unwrap_or_default();
        let mut warnings = Vec::from_iter((replicas < REPLICAS).then(|| {
            format!("the topic {name} has a replication factor of {replicas}, so losing a broker can lose records")
        }));
        let risks: [Risk; 6] = [
            ("min.insync.replicas", |value| value == "1", "one broker alone may hold what is acknowledged"),
            ("unclean.leader.election.enable", |value| value == "true", "a broker that is behind may lead"),
            ("flush.messages", |value| value != "1", "what is acknowledged may not survive a power cut"),
            ("cleanup.policy", |value| value.contains("compact"), "records may be replaced before they are read"),
            ("retention.ms", |value| value != "-1", "records may expire if the stream falls that far behind"),
            ("retention.bytes", |value| value != "-1", "records may expire if the stream falls that far behind"),
        ];
        for (key, _, harm) in risks.into_iter().filter(|(key, is_risky, _)| is_risky(value(key))) {
            warnings.push(format!("the topic {name} can lose data: it has {key}={}, so {harm}", value(key)));
        }
        Ok(warnings)
    }
}

#[async_trait]
impl LogBackend for Kafka {
    async fn create(&self, name: &str, partitions: u32) -> Result<Inspection, Failure> {
        // Brokers that are down are not listed, but the controller still gives them replicas. So only its refusal
        // shows that a single broker is a trial setup. Two brokers are no reason to lower replication.
        let mut replicas = REPLICAS;
        while let Some(code) = self.create_topic(name, partitions, replicas).await? {
            let is_too_many = code == RDKafkaErrorCode::InvalidReplicationFactor && replicas > 1;
            if !is_too_many || self.brokers.contains(',') || self.metadata(name).await?.brokers().len() > 1 {
                return Err(self.failed("create", name, code));
            }
            replicas = 1;
        }
        let warnings = Vec::from_iter(
            (replicas == 1).then(|| "Kafka has one broker, so losing its disk loses records".to_owned()),
        );
        // The broker that is asked may not have heard of the topic yet.
        let description = (|| self.describe(name)).retry(retry::every(CREATION_POLL_PERIOD, DEADLINE)).await?;
        Ok(Inspection { description, warnings })
    }

    async fn inspect(&self, name: &str) -> Result<Inspection, Failure> {
        let metadata = self.metadata(name).await?;
        let partitions = metadata.topics().first().map(|topic| topic.partitions()).unwrap_or_default();
        let replicas = partitions.iter().map(|partition| partition.replicas().len()).min().ok_or_else(|| {
            Failure::Permanent(format!("Kafka at {} shows no topic {name}: check its name and access", self.brokers))
        })?;
        let (description, mut warnings) = tokio::try_join!(self.describe(name), self.warnings_of(name, replicas))?;
        if description.id.is_none() {
            warnings.push(format!(
                "Kafka gives the topic {name} no id, so deleting and creating it again loses records unnoticed"
            ));
        }
        Ok(Inspection { description, warnings })
    }

    async fn describe(&self, name: &str) -> Result<Description, Failure> {
        self.ask(name, |admin, topic| describe_topic(admin.inner(), topic, DEADLINE)).await
    }

    async fn offsets_at(&self, name: &str, partitions: u32, time: Micros) -> Result<Vec<Option<u64>>, Failure> {
        let (config, login) = (self.config.clone(), self.login.clone());
        self.ask(name, move |_, topic| {
            let mut times = TopicPartitionList::new();
            for partition in 0..partitions as i32 {
                times.add_partition_offset(topic, partition, Offset::Offset(time.max(0) / 1000))?;
            }
            // A reader of committed messages is told of no offset from the start of an open transaction on.
            let consumer: BaseConsumer<Login> = consumer_of(config, login, "read_uncommitted")?;
            // A consumer asks for its token only when it is polled.
            consumer.poll(Duration::ZERO);
            let found = consumer.offsets_for_times(times, DEADLINE)?;
            let offset = |it: &rdkafka::topic_partition_list::TopicPartitionListElem| {
                it.error().map(|()| if let Offset::Offset(offset) = it.offset() { Some(offset as u64) } else { None })
            };
            found.elements().iter().map(offset).collect()
        })
        .await
    }

    fn registry(&self) -> Option<&SchemaRegistry> {
        self.registry.as_ref()
    }

    async fn why_missing(&self, name: &str) -> Option<String> {
        let gone = "Kafka shows no topic for the stream, so it takes no records: that has been deleted, or is closed to \
                    the nodes. Its table can still be queried";
        matches!(self.inspect(name).await, Err(Failure::Permanent(_))).then(|| gone.to_owned())
    }

    async fn topics(&self) -> Result<Vec<String>, Failure> {
        let metadata = self.ask("firstlight.*", |admin, _| admin.inner().fetch_metadata(None, DEADLINE)).await?;
        Ok(metadata.topics().iter().map(|topic| topic.name().to_owned()).collect())
    }

    async fn remove(&self, name: &str) -> Result<(), Failure> {
        let deleted = self.admin(name).await?.delete_topics(&[name], &admin_timeouts()).await;
        match deleted.map_err(|error| self.failed("delete", name, error))?.pop() {
            Some(Err((_, RDKafkaErrorCode::TopicDeletionDisabled))) => self.seal(name).await,
            Some(Err((_, code))) if code != RDKafkaErrorCode::UnknownTopicOrPartition => {
                Err(self.failed("delete", name, code))
            }
            _ => Ok(()),
        }
    }

    fn as_kafka(&self) -> Result<&Kafka, Failure> {
        Ok(self)
    }

    fn partition(&self, topic: &Topic, partition: u32) -> Arc<dyn Log> {
        Arc::new(Partition {
            kafka: self.clone(),
            topic: topic.clone(),
            number: partition as i32,
            gate: Gate::new(GATE),
        })
    }
}

#[derive(Clone)]
pub(super) struct Partition {
    kafka: Kafka,
    topic: Topic,
    number: i32,
    gate: Gate,
}

impl Partition {
    /// Fails permanently if the log has really lost `offset`. A deposed leader that does not know it also reports an
    /// offset as out of range, so the end is confirmed. The start needs no confirming, since it only ever rises.
    pub(super) async fn confirm_loss(self, place: String, offset: u64) -> Result<(), Failure> {
        let (first, end) = self.bounds().await?;
        if first > offset {
            return Err(lost(&place, offset, "it has expired"));
        }
        // In our own topics, confirming the end adds a message to it.
        if end < offset && self.confirm_end().await? < offset + u64::from(!self.topic.is_user_code) {
            return Err(lost(&place, offset, "the log was cut short"));
        }
        Ok(())
    }

    fn reader_at_level(&self, offset: u64, isolation: &str) -> Result<Box<dyn Reader>, Failure> {
        let reader = consumer_of(self.kafka.config.clone(), self.kafka.login.clone(), isolation)
            .and_then(|consumer| KafkaReader::open(consumer, &self.topic.name, self.number, offset, self.clone()));
        Ok(Box::new(reader.map_err(|error| self.kafka.failed("read", &self.topic.name, error))?))
    }

    /// Appends a message once the gate admits it. librdkafka resends it if the leader moves, and nothing here does.
    async fn produce(&self, priority: Priority, payload: &[u8]) -> Result<u64, Failure> {
        let request = Request { urgency: priority.into(), bytes: payload.len() as u64, repeat: Repeat::Never };
        let too_busy = || {
            let Partition { kafka, topic, .. } = self;
            Failure::Transient(format!("Kafka at {} is too busy to take more for {}", kafka.brokers, topic.name))
        };
        let is_large = payload.len() > LARGE_BYTES;
        let attempt = |_| async {
            let sent = if is_large { self.send_patiently(payload).await } else { self.send(payload, false).await };
            sent.map_or_else(Outcome::Failed, Outcome::Answered)
        };
        let deadline = DEADLINE + if is_large { PATIENT_DEADLINE } else { DEADLINE };
        // A message that is sent at once gets the library's own timeout first, which says more.
        let outcome = tokio::time::timeout(deadline, self.gate.run(request, attempt)).await;
        outcome.unwrap_or(Err(None)).map_err(|last| last.unwrap_or_else(too_busy))
    }

    /// Gives a message time by its size, for as long as the partition takes empty ones. So a dead broker is still soon noticed.
    async fn send_patiently(&self, payload: &[u8]) -> Result<u64, Failure> {
        let deadline = Instant::now() + Duration::from_secs((payload.len() / SLOW_LINK_BYTES_PER_SECOND) as u64);
        let watch = async {
            while Instant::now() < deadline + DEADLINE {
                tokio::time::sleep(DEADLINE / 5).await;
                // The gate may be full of large messages.
                self.send(&[], false).await?;
            }
            Err(self.kafka.failed("append to", &self.topic.name, "the link is too slow for so large a batch"))
        };
        tokio::select! {
            sent = self.send(payload, true) => sent,
            failed = watch => failed,
        }
    }

    async fn send(&self, payload: &[u8], is_patient: bool) -> Result<u64, Failure> {
        let record = FutureRecord::<(), _>::to(&self.topic.name).partition(self.number).payload(payload);
        let delivery = self.kafka.producer(is_patient)?.send(record, Duration::ZERO).await;
        let offset = delivery.map_err(|(error, _)| self.kafka.failed("append to", &self.topic.name, error))?.offset;
        u64::try_from(offset).map_err(|_| self.kafka.failed("append to", &self.topic.name, "it gave no offset"))
    }
}

#[async_trait]
impl Log for Partition {
    async fn append(&self, message: Bytes) -> Result<u64, Failure> {
        self.produce(Priority::Result, &message).await
    }

    async fn bounds(&self) -> Result<(u64, u64), Failure> {
        self.kafka.bounds_of(&self.topic.name, self.number).await
    }

    /// A deposed leader that does not know it would report too early an end. But it cannot get an append acknowledged,
    /// so in our own topics the end is found by appending an empty message. In others, the replicas vouch for it.
    async fn confirm_end(&self) -> Result<u64, Failure> {
        if self.topic.is_user_code {
            let number = self.number;
            self.kafka
                .ask(&self.topic.name, move |admin, topic| confirm_leader(admin, topic, number, DEADLINE))
                .await?;
            Ok(self.bounds().await?.1)
        } else {
            Ok(self.produce(Priority::Vital, &[]).await? + 1)
        }
    }

    async fn trim(&self, offset: u64) -> Result<(), Failure> {
        if self.topic.is_user_code {
            return Ok(());
        }
        let failed = |error| self.kafka.failed("trim", &self.topic.name, error);
        let mut floors = TopicPartitionList::new();
        floors.add_partition_offset(&self.topic.name, self.number, Offset::Offset(offset as i64)).map_err(failed)?;
        let deleting = self.kafka.admin(&self.topic.name).await?.delete_records(&floors, &admin_timeouts());
        deleting.await.map_err(failed)?.elements().iter().try_for_each(|floor| floor.error()).map_err(failed)
    }

    fn reader(&self, offset: u64) -> Result<Box<dyn Reader>, Failure> {
        self.reader_at_level(offset, "read_committed")
    }

    fn uncommitted_reader(&self, offset: u64) -> Result<Box<dyn Reader>, Failure> {
        self.reader_at_level(offset, "read_uncommitted")
    }
}

fn retire<Client: Send + Sync + 'static>(slot: &OnDemand<Client>) {
    if let Some(retired) = slot.lock().take_if(|(_, made)| made.elapsed() > DEADLINE) {
        // Dropping the last handle blocks, so hold this one until the calls in flight have ended, and drop it off the runtime.
        objects::detach(async {
            tokio::time::sleep(DEADLINE * 3).await;
            while Arc::strong_count(&retired.0) > 1 {
                tokio::time::sleep(DEADLINE).await;
            }
            tokio::task::spawn_blocking(|| drop(retired));
        });
    }
}

fn admin_timeouts() -> AdminOptions {
    AdminOptions::new().request_timeout(Some(DEADLINE * 2)).operation_timeout(Some(DEADLINE))
}
