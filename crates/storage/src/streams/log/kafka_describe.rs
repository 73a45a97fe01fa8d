//! Kafka's `DescribeTopics`, the one call that gives a topic's id. librdkafka has it, but its Rust wrapper does not.

use std::ffi::{CString, c_int};
use std::time::Duration;

use rdkafka::bindings::{self as native, rd_kafka_event_t};
use rdkafka::client::Client;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::{RDKafkaAdminOp, RDKafkaRespErr};

use super::Description;
use super::kafka_login::Login;

/// Fetches a topic's id and partition count. Blocks for at most `timeout`.
#[expect(unsafe_code, reason = "the wrapper has no safe call for a topic's id")]
pub(super) fn describe_topic(
    client: &Client<Login>,
    topic: &str,
    timeout: Duration,
) -> Result<Description, KafkaError> {
    let (topic, client, timeout_ms) = (CString::new(topic)?, client.native_ptr(), timeout.as_millis() as c_int);
    let mut error_text = [0; 128];
    // SAFETY: the client is borrowed throughout. The request copies the names and the options, and holds its own
    // reference to the queue. Each object is destroyed once, after its last use, and nothing returns in between.
    let described = unsafe {
        let topics = native::rd_kafka_TopicCollection_of_topic_names([topic.as_ptr()].as_mut_ptr(), 1);
        let options = native::rd_kafka_AdminOptions_new(client, RDKafkaAdminOp::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
        native::rd_kafka_AdminOptions_set_request_timeout(
            options,
            timeout_ms,
            error_text.as_mut_ptr(),
            error_text.len(),
        );
        let queue = native::rd_kafka_queue_new(client);
        native::rd_kafka_DescribeTopics(client, topics, options, queue);
        let reply = native::rd_kafka_queue_poll(queue, timeout_ms);
        let mut described = Err(RDKafkaErrorCode::OperationTimedOut);
        if !reply.is_null() {
            described = read_reply(reply);
            native::rd_kafka_event_destroy(reply);
        }
        native::rd_kafka_queue_destroy(queue);
        native::rd_kafka_AdminOptions_destroy(options);
        native::rd_kafka_TopicCollection_destroy(topics);
        described
    };
    described.map_err(KafkaError::AdminOp)
}

/// # Safety
///
/// `reply` must be a live event that answers `DescribeTopics`.
#[expect(unsafe_code, reason = "the wrapper has no safe call for a topic's id")]
unsafe fn read_reply(reply: *mut rd_kafka_event_t) -> Result<Description, RDKafkaErrorCode> {
    let check =
        |code: RDKafkaRespErr| if code == RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR { Ok(()) } else { Err(code) };
    let (mut topic_count, mut partitions) = (0, 0);
    // SAFETY: every pointer is into the event. The array is read only if it has an element, and `rd_kafka_error_code`
    // takes a null pointer for no error.
    unsafe {
        check(native::rd_kafka_event_error(reply))?;
        let result = native::rd_kafka_event_DescribeTopics_result(reply);
        let topics = native::rd_kafka_DescribeTopics_result_topics(result, &mut topic_count);
        if topic_count == 0 {
            return Err(RDKafkaErrorCode::UnknownTopic);
        }
        check(native::rd_kafka_error_code(native::rd_kafka_TopicDescription_error(*topics)))?;
        native::rd_kafka_TopicDescription_partitions(*topics, &mut partitions);
        let uuid = native::rd_kafka_TopicDescription_topic_id(*topics);
        let high = native::rd_kafka_Uuid_most_significant_bits(uuid).cast_unsigned();
        let low = native::rd_kafka_Uuid_least_significant_bits(uuid).cast_unsigned();
        let id = u128::from(high) << 64 | u128::from(low);
        Ok(Description { id: (id != 0).then_some(id), partitions: partitions as u32 })
    }
}
