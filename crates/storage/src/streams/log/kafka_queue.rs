//! Takes a partition's messages from librdkafka in bulk.
//!
//! The wrapper polls for one message at a time, with several locks, allocations and readings of the clock for each
//! (`journal/452-what-a-drained-record-costs.md`).
//!
//! Invariant: the consumer's position is past every message that is held here, so it says how far the reader has got only
//! while the queue [is drained](PartitionQueue::is_drained).

#![expect(unsafe_code, reason = "the wrapper has no call for more than one message")]

use std::collections::VecDeque;
use std::ffi::{CString, c_int, c_void};
use std::ops::Range;
use std::ptr::{NonNull, null_mut};
use std::time::Duration;

use rdkafka::bindings::{self as native, rd_kafka_message_t, rd_kafka_queue_t, rd_kafka_timestamp_type_t};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::RDKafkaRespErr;

use super::kafka_login::Login;
use super::{Message, Stamp};

/// A consumer of one partition, and the messages that have been taken from it and not yet read.
pub(super) struct PartitionQueue {
    consumer: BaseConsumer<Login>,
    queue: NonNull<rd_kafka_queue_t>,
    taken: Taken,
}

// SAFETY: librdkafka's queues may be used from any thread.
unsafe impl Send for PartitionQueue {}

/// Messages and errors, in the order of the partition.
#[derive(Default)]
struct Taken {
    entries: VecDeque<Result<Entry, RDKafkaErrorCode>>,
    payloads: Vec<u8>,
}

struct Entry {
    offset: u64,
    stamp: Option<Stamp>,
    payload: Range<usize>,
}

impl PartitionQueue {
    /// Keeps the partition's messages out of the `consumer`'s own queue. Call it before the partition is assigned.
    pub(super) fn split_from(consumer: BaseConsumer<Login>, topic: &str, partition: i32) -> Result<Self, KafkaError> {
        let (client, topic) = (consumer.client().native_ptr(), CString::new(topic)?);
        // SAFETY: the client and the name outlive the call, which returns a new reference or null.
        let queue = NonNull::new(unsafe { native::rd_kafka_queue_get_partition(client, topic.as_ptr(), partition) });
        let queue = queue.ok_or(KafkaError::MessageConsumption(RDKafkaErrorCode::UnknownPartition))?;
        // SAFETY: the queue is live, and null means that it is forwarded nowhere.
        unsafe { native::rd_kafka_queue_forward(queue.as_ptr(), null_mut()) };
        Ok(PartitionQueue { consumer, queue, taken: Taken::default() })
    }

    /// The consumer, which must still be polled for its errors, its log and its logins.
    pub(super) fn consumer(&self) -> &BaseConsumer<Login> {
        &self.consumer
    }

    /// Whether all that was taken has been read.
    pub(super) fn is_drained(&self) -> bool {
        self.taken.entries.is_empty()
    }

    /// Takes all that the library has fetched, which its settings bound. Waits up to `timeout` if there is nothing.
    pub(super) fn refill(&mut self, timeout: Duration) {
        assert!(self.is_drained(), "the payloads are about to be overwritten");
        let (taken, timeout_ms) = (&mut self.taken, timeout.as_micros().div_ceil(1000) as c_int);
        // The room that a backlog took is given back once it is over.
        let needed_bytes = taken.payloads.len();
        taken.payloads.clear();
        taken.payloads.shrink_to(8 * needed_bytes);
        // SAFETY: the queue is live. The library calls `take` only on this thread, and before it returns.
        unsafe {
            native::rd_kafka_consume_callback_queue(
                self.queue.as_ptr(),
                timeout_ms,
                Some(take),
                (&raw mut *taken).cast(),
            )
        };
    }

    /// The next error, or the next message if it is before the offset `end`.
    pub(super) fn next_before(&mut self, end: u64) -> Option<Result<Message<'_>, KafkaError>> {
        let Taken { entries, payloads } = &mut self.taken;
        Some(match entries.pop_front_if(|next| !next.as_ref().is_ok_and(|entry| entry.offset >= end))? {
            Ok(Entry { offset, stamp, payload }) => Ok(Message { offset, stamp, payload: &payloads[payload] }),
            Err(code) => Err(KafkaError::MessageConsumption(code)),
        })
    }
}

impl Drop for PartitionQueue {
    fn drop(&mut self) {
        // SAFETY: this is the reference's last use, and the consumer is dropped only afterwards.
        unsafe { native::rd_kafka_queue_destroy(self.queue.as_ptr()) };
    }
}

/// # Safety
///
/// `message` must be live, and `taken` must point to a [`Taken`] that nothing else is using.
unsafe extern "C" fn take(message: *mut rd_kafka_message_t, taken: *mut c_void) {
    use rd_kafka_timestamp_type_t::*;
    let mut clock = RD_KAFKA_TIMESTAMP_NOT_AVAILABLE;
    // SAFETY: the caller vouches for both pointers.
    let (ms, message, Taken { entries, payloads }) =
        unsafe { (native::rd_kafka_message_timestamp(message, &mut clock), &*message, &mut *taken.cast::<Taken>()) };
    if message.err != RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR {
        return entries.push_back(Err(message.err.into()));
    }
    let stamp = match clock {
        RD_KAFKA_TIMESTAMP_LOG_APPEND_TIME if ms > 0 => Some(Stamp::Broker(ms.saturating_mul(1000))),
        RD_KAFKA_TIMESTAMP_CREATE_TIME if ms > 0 => Some(Stamp::Producer(ms.saturating_mul(1000))),
        _ => None,
    };
    let start = payloads.len();
    if !message.payload.is_null() {
        // SAFETY: a payload that is not null has this length.
        payloads.extend_from_slice(unsafe { std::slice::from_raw_parts(message.payload.cast(), message.len) });
    }
    entries.push_back(Ok(Entry { offset: message.offset as u64, stamp, payload: start..payloads.len() }));
}
