//! Reads one partition of a Kafka topic. It returns only committed transactions, and commits no offsets to Kafka: the
//! decisions are the only record of how far a stream has been read.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{BorrowedMessage, OwnedMessage};
use rdkafka::{ClientConfig, Message as _, Offset, Timestamp, TopicPartitionList};

use super::kafka::Partition;
use super::kafka_login::Login;
use super::{Message, Reader, Stamp, Visitor, lost};
use crate::objects;

/// Reading the clock for every message would cost a twentieth of the time.
const MESSAGES_PER_CLOCK_READ: u32 = 64;

const SETTINGS: [(&str, &str); 13] = [
    ("isolation.level", "read_committed"),
    ("auto.offset.reset", "error"),
    ("check.crcs", "true"),
    // librdkafka requires a consumer group, but with manual assignment it never joins it, and we commit nothing to it.
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    ("fetch.wait.max.ms", "100"),
    ("fetch.error.backoff.ms", "100"),
    ("fetch.queue.backoff.ms", "5"),
    ("max.partition.fetch.bytes", "2097152"),
    ("queued.max.messages.kbytes", "8192"),
    ("queued.min.messages", "20000"),
    ("socket.nagle.disable", "true"),
    // One fetch may take minutes on a slow link. A reader that is stuck is replaced by its caller.
    ("socket.timeout.ms", "300000"),
];

/// A consumer that has no partition yet.
pub(super) fn consumer_of(mut config: ClientConfig, login: Login) -> Result<BaseConsumer<Login>, KafkaError> {
    config.extend(SETTINGS.map(|(key, value)| (key.to_owned(), value.to_owned())));
    if config.get("group.id").is_none() {
        config.set("group.id", "firstlight");
    }
    config.create_with_context(login)
}

pub(super) struct KafkaReader {
    consumer: BaseConsumer<Login>,
    log: Partition,
    place: String,
    next: u64,
    /// A message that was polled beyond the requested end, kept for the next read.
    ahead: Option<OwnedMessage>,
}

impl KafkaReader {
    pub(super) fn open(
        consumer: BaseConsumer<Login>,
        topic: &str,
        partition: i32,
        offset: u64,
        log: Partition,
    ) -> Result<Self, KafkaError> {
        let mut start = TopicPartitionList::new();
        start.add_partition_offset(topic, partition, Offset::Offset(offset as i64))?;
        consumer.assign(&start)?;
        Ok(KafkaReader {
            consumer,
            log,
            place: format!("partition {partition} of the topic {topic}"),
            next: offset,
            ahead: None,
        })
    }

    /// Advances past transaction markers and aborted messages, which take up offsets but are never delivered.
    fn skip_undelivered_offsets(&mut self, end: u64) {
        let position = self.consumer.position().ok().and_then(|list| Some(list.elements().first()?.offset()));
        if let Some(Offset::Offset(position)) = position {
            self.next = self.next.max(end.min(position as u64));
        }
    }
}

impl Reader for KafkaReader {
    fn read(&mut self, deadline: Instant, end: u64, visit: &mut Visitor) -> Result<u64, Failure> {
        if let Some(message) = self.ahead.take_if(|message| (message.offset() as u64) < end) {
            self.next = message.offset() as u64 + 1;
            if !visit(to_message(&message))? {
                return Ok(self.next);
            }
        }
        let mut left = Duration::MAX;
        while !left.is_zero() && self.next < end && self.ahead.is_none() {
            left = deadline.saturating_duration_since(Instant::now());
            for turn in 0..MESSAGES_PER_CLOCK_READ {
                let polled =
                    self.consumer.poll(if turn == 0 { left.min(objects::WAIT_CHECK_PERIOD) } else { Duration::ZERO });
                if polled.is_none() && turn == 0 && left > objects::WAIT_CHECK_PERIOD {
                    objects::check_wait()?;
                }
                let Some(message) = classify_poll(polled, &self.log, &self.place, self.next)? else { break };
                if message.offset() as u64 >= end {
                    self.ahead = Some(message.detach());
                    break;
                }
                self.next = message.offset() as u64 + 1;
                if !visit(to_message(&message))? || self.next == end {
                    return Ok(self.next);
                }
            }
        }
        self.skip_undelivered_offsets(end);
        Ok(self.next)
    }
}

fn to_message(message: &impl rdkafka::Message) -> Message<'_> {
    let stamp = match message.timestamp() {
        Timestamp::LogAppendTime(ms) if ms > 0 => Some(Stamp::Broker(ms.saturating_mul(1000))),
        Timestamp::CreateTime(ms) if ms > 0 => Some(Stamp::Producer(ms.saturating_mul(1000))),
        _ => None,
    };
    Message { offset: message.offset() as u64, stamp, payload: message.payload().unwrap_or_default() }
}

/// Classifies the result of a poll as a message, nothing yet, a transient error or lost data.
fn classify_poll<'a>(
    polled: Option<Result<BorrowedMessage<'a>, KafkaError>>,
    log: &Partition,
    place: &str,
    next: u64,
) -> Result<Option<BorrowedMessage<'a>>, Failure> {
    use RDKafkaErrorCode::*;
    match polled.transpose() {
        Ok(Some(message)) if (message.offset() as u64) < next => Err(lost(place, next, "the log was written anew")),
        Ok(message) => Ok(message),
        Err(KafkaError::MessageConsumption(AutoOffsetReset | OffsetOutOfRange)) => {
            objects::wait(log.clone().confirm_loss(place.to_owned(), next))
                .and(Err(Failure::Transient(format!("a broker that no longer leads {place} was asked for it"))))
        }
        // librdkafka reconnects by itself, and the partition may be on another broker anyway.
        Err(KafkaError::MessageConsumption(BrokerTransportFailure | OperationTimedOut)) => Ok(None),
        // librdkafka looks up the coordinator of its group, which is never used, and so needs no rights.
        Err(KafkaError::MessageConsumption(GroupAuthorizationFailed)) => Ok(None),
        Err(error) => Err(Failure::Transient(format!("cannot read {place}: {error}"))),
    }
}
