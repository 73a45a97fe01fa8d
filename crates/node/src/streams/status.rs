//! Reports a stream's progress. The status comes from the stores alone, so any node can serve it.

use std::time::Duration;

use chrono::DateTime;
use firstlight_model::Failure;
use firstlight_model::api::Column;
use firstlight_model::stream::{PartitionStatus, Position, RecordCounts, StreamStatus, UnknownKeys};
use firstlight_storage::streams::Stream;
use firstlight_storage::tables::sql_type_name;
use futures::future::join_all;

use crate::cluster::membership::Membership;

/// How long to wait for a log partition's end offset. After that, its lag is reported as unknown.
const LOG_TIMEOUT: Duration = Duration::from_millis(700);

/// A stream's definition and warnings, with the counts, lag and watermark of each partition.
pub(crate) async fn status_of(membership: &Membership, stream: &Stream) -> Result<StreamStatus, Failure> {
    // Read the table, then the heads, then the log. Each trails the next, so in this order no lag comes out negative.
    let (in_table, heads) = (stream.table_positions().await?, stream.heads().await?);
    let ends =
        (0..stream.partitions()).map(|partition| tokio::time::timeout(LOG_TIMEOUT, stream.log(partition).bounds()));
    let (ends, mut warnings) = tokio::join!(join_all(ends), stream.warnings());
    let members = membership.members();
    let total = |tally: RecordCounts| tally.rows() + tally.rejected;

    let (mut partitions, mut unknown_keys) = (Vec::new(), UnknownKeys::default());
    let expired: u64 = heads.iter().flatten().map(|head| head.expired_offsets).sum();
    warnings.extend((expired > 0).then(|| {
        format!(
            "{expired} offsets that were older than the stream expired before they were read: see {}_rejected",
            stream.name()
        )
    }));
    for ((head, in_table), end) in heads.into_iter().zip(in_table).zip(ends) {
        let position = head.as_ref().map_or(Position::start(0), |head| head.position);
        partitions.push(PartitionStatus {
            sequencer: head.as_ref().map(|head| members.name_of(head.sequencer)),
            records: position.counts,
            untabled_records: total(position.counts).saturating_sub(total(in_table.counts)),
            lag_messages: end
                .ok()
                .and_then(Result::ok)
                .map(|(first, end)| end.saturating_sub(first.max(position.offset))),
            halted: head.as_ref().and_then(|head| head.halted.clone()),
            watermark: DateTime::from_timestamp_micros(position.watermark),
        });
        if let Some(head) = head {
            unknown_keys.merge(&head.unknown_keys);
            warnings.extend(head.halted.filter(|why| !warnings.contains(why)));
        }
    }
    Ok(StreamStatus {
        id: stream.id().to_string(),
        name: stream.name().to_owned(),
        definition: stream.definition().clone(),
        columns: columns_of(stream),
        warnings,
        unknown_keys,
        records: partitions.iter().fold(RecordCounts::default(), |sum, partition| sum + partition.records),
        watermark: partitions.iter().map(|partition| partition.watermark).min().flatten(),
        partitions,
    })
}

/// The columns of a stream's table.
pub(crate) fn columns_of(stream: &Stream) -> Vec<Column> {
    let fields = stream.schema().fields().iter();
    fields.map(|field| Column { name: field.name().clone(), sql_type: sql_type_name(field.data_type()) }).collect()
}
