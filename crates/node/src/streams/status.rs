//! How far a stream has got, from what is stored. Any node can say.

use std::time::Duration;

use chrono::DateTime;
use firstlight_model::Failure;
use firstlight_model::api::Column;
use firstlight_model::stream::{PartitionStatus, Position, RecordCounts, StreamStatus};
use firstlight_storage::streams::Stream;
use firstlight_storage::tables::sql_type_name;
use futures::future::join_all;

use crate::cluster::membership::Membership;

/// A log that takes longer to say where it ends is shown with no lag.
const LOG_PATIENCE: Duration = Duration::from_millis(700);

pub(crate) async fn status_of(membership: &Membership, stream: &Stream) -> Result<StreamStatus, Failure> {
    // Each is read before what runs ahead of it.
    let (tabled, heads) = (stream.table_positions().await?, stream.heads().await?);
    let ends =
        (0..stream.partitions()).map(|partition| tokio::time::timeout(LOG_PATIENCE, stream.log(partition).bounds()));
    let (ends, mut warnings) = tokio::join!(join_all(ends), stream.warnings());
    let members = membership.members();
    let all = |tally: RecordCounts| tally.rows() + tally.rejected;

    let mut partitions = Vec::new();
    for ((head, tabled), end) in heads.into_iter().zip(tabled).zip(ends) {
        let position = head.as_ref().map_or(Position::start(0), |head| head.position);
        partitions.push(PartitionStatus {
            sequencer: head.as_ref().map(|head| members.name_of(head.sequencer)),
            records: position.counts,
            untabled_records: all(position.counts).saturating_sub(all(tabled.counts)),
            lag_messages: end
                .ok()
                .and_then(Result::ok)
                .map(|(first, end)| end.saturating_sub(first.max(position.offset))),
            watermark: DateTime::from_timestamp_micros(position.watermark),
        });
        warnings.extend(head.and_then(|head| head.halted).filter(|why| !warnings.contains(why)));
    }
    let columns = stream.schema().fields().iter();
    Ok(StreamStatus {
        id: stream.id().to_string(),
        name: stream.name().to_owned(),
        definition: stream.definition().clone(),
        columns: columns
            .map(|field| Column { name: field.name().clone(), sql_type: sql_type_name(field.data_type()) })
            .collect(),
        warnings,
        records: partitions.iter().fold(RecordCounts::default(), |sum, partition| sum + partition.records),
        watermark: partitions.iter().map(|partition| partition.watermark).min().flatten(),
        partitions,
    })
}
