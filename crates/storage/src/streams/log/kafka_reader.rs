//! Reads one partition of a Kafka topic. It returns only committed transactions, and commits no offsets to Kafka: the
//! decisions are the only record of how far a stream has been read.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

use super::kafka::Partition;
use super::kafka_login::Login;
use super::kafka_queue::PartitionQueue;
use super::{Reader, Visitor, lost};
use crate::objects;

/// Reading the clock for every message would cost a twentieth of the time.
const MESSAGES_PER_CLOCK_READ: u32 = 64;

/// A poll serves one of the consumer's events, such as a line of its log, and does not say whether there was any.
const POLLS_PER_REFILL: usize = 16;

const SETTINGS: [(&str, &str); 12] = [
    ("auto.offset.reset", "error"),
    ("check.crcs", "true"),
    // librdkafka requires a consumer group, but with manual assignment it never joins it, and we commit nothing to it.
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    // A broker answers as soon as it has a message, so a shorter wait only costs it more requests.
    ("fetch.wait.max.ms", "500"),
    ("fetch.error.backoff.ms", "100"),
    ("fetch.queue.backoff.ms", "5"),
    ("max.partition.fetch.bytes", "2097152"),
    // The reader holds as much again.
    ("queued.max.messages.kbytes", "4096"),
    ("queued.min.messages", "10000"),
    ("socket.nagle.disable", "true"),
    // One fetch may take minutes on a slow link. A reader that is stuck is replaced by its caller.
    ("socket.timeout.ms", "300000"),
];

/// A consumer that has no partition yet, with this `isolation` level.
pub(super) fn consumer_of(
    mut config: ClientConfig,
    login: Login,
    isolation: &str,
) -> Result<BaseConsumer<Login>, KafkaError> {
    config.set("isolation.level", isolation);
    config.extend(SETTINGS.map(|(key, value)| (key.to_owned(), value.to_owned())));
    if config.get("group.id").is_none() {
        config.set("group.id", "firstlight");
    }
    config.create_with_context(login)
}

pub(super) struct KafkaReader {
    queue: PartitionQueue,
    log: Partition,
    place: String,
    next: u64,
}

impl KafkaReader {
    pub(super) fn open(
        consumer: BaseConsumer<Login>,
        topic: &str,
        partition: i32,
        offset: u64,
        log: Partition,
    ) -> Result<Self, KafkaError> {
        let (queue, mut start) = (PartitionQueue::split_from(consumer, topic, partition)?, TopicPartitionList::new());
        start.add_partition_offset(topic, partition, Offset::Offset(offset as i64))?;
        queue.consumer().assign(&start)?;
        Ok(KafkaReader { queue, log, place: format!("partition {partition} of the topic {topic}"), next: offset })
    }

    /// Serves the consumer's own events, and then waits up to `timeout` for messages.
    fn refill(&mut self, timeout: Duration) -> Result<(), Failure> {
        for polled in (0..POLLS_PER_REFILL).filter_map(|_| self.queue.consumer().poll(Duration::ZERO)) {
            let misrouted = || Failure::Transient(format!("a message of {} came by the wrong queue", self.place));
            self.check_error(polled.err().ok_or_else(misrouted)?)?;
        }
        self.queue.refill(timeout.min(objects::WAIT_CHECK_PERIOD));
        if self.queue.is_drained() && timeout > objects::WAIT_CHECK_PERIOD { objects::check_wait() } else { Ok(()) }
    }

    /// Advances past transaction markers and aborted messages, which take up offsets but are never delivered. Every
    /// message before `end` must have been read from the queue.
    fn skip_undelivered_offsets(&mut self, end: u64) {
        let position = self.queue.consumer().position().ok().and_then(|list| Some(list.elements().first()?.offset()));
        if let Some(Offset::Offset(position)) = position {
            self.next = self.next.max(end.min(position as u64));
        }
    }

    /// Classifies an error as harmless, as transient or as lost data.
    fn check_error(&self, error: KafkaError) -> Result<(), Failure> {
        use RDKafkaErrorCode::*;
        let place = &self.place;
        match error {
            KafkaError::MessageConsumption(AutoOffsetReset | OffsetOutOfRange) => {
                objects::wait(self.log.clone().confirm_loss(place.clone(), self.next))
                    .and(Err(Failure::Transient(format!("a broker that no longer leads {place} was asked for it"))))
            }
            // librdkafka reconnects by itself, and the partition may be on another broker anyway.
            KafkaError::MessageConsumption(BrokerTransportFailure | OperationTimedOut) => Ok(()),
            // librdkafka looks up the coordinator of its group, which is never used, and so needs no rights.
            KafkaError::MessageConsumption(GroupAuthorizationFailed) => Ok(()),
            error => Err(Failure::Transient(format!("cannot read {place}: {error}"))),
        }
    }
}

impl Reader for KafkaReader {
    fn read(&mut self, deadline: Instant, end: u64, visit: &mut Visitor) -> Result<u64, Failure> {
        while self.next < end {
            let left = deadline.saturating_duration_since(Instant::now());
            if self.queue.is_drained() {
                self.refill(left)?;
            }
            let mut visited = 0;
            while let Some(next) = self.queue.next_before(end) {
                match next {
                    Err(error) => self.check_error(error)?,
                    Ok(message) if message.offset < self.next => {
                        return Err(lost(&self.place, self.next, "the log was written anew"));
                    }
                    Ok(message) => {
                        (self.next, visited) = (message.offset + 1, visited + 1);
                        let is_overdue = || visited % MESSAGES_PER_CLOCK_READ == 0 && Instant::now() > deadline;
                        if !visit(message)? || self.next == end || is_overdue() {
                            return Ok(self.next);
                        }
                    }
                }
            }
            if left.is_zero() || !self.queue.is_drained() {
                self.skip_undelivered_offsets(end);
                break;
            }
        }
        Ok(self.next)
    }
}
