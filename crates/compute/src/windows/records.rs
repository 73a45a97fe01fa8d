//! Reads the records of a stream's chunk that were on time. Windows never see the others.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::compute::filter_record_batch;
use arrow::compute::kernels::cmp::eq;
use firstlight_model::stream::Timing;
use firstlight_model::{ChunkId, Failure};
use firstlight_storage::streams::Stream;
use tokio::runtime::Handle;

use super::panes::failure;
use crate::budget;
use crate::error::Result;

pub(super) struct OnTimeRecords {
    pub(super) stream: Arc<Stream>,
    pub(super) runtime: Handle,
}

impl OnTimeRecords {
    /// Reads `columns`, followed by the event time. It gives the same rows on every node, every time, or fails.
    pub(super) fn read(&self, ChunkId { map, seq }: ChunkId, columns: &[usize]) -> Result<Vec<RecordBatch>> {
        let OnTimeRecords { stream, runtime } = self;
        let decision = budget::block_on(runtime, stream.decisions(map, seq.into()..u64::from(seq) + 1))?.pop();
        let unseen = || Failure::Transient(format!("chunk {seq} of partition {map} cannot be seen from this node yet"));
        let decision = decision.ok_or_else(unseen)?;
        let (from, to) = (decision.from.counts, decision.to.counts);
        if from.on_time == to.on_time {
            return Ok(Vec::new());
        }
        // The timings are read only if some of this chunk's records were not on time.
        let timing = (to.on_time - from.on_time < to.rows() - from.rows()).then(|| stream.timing_column());
        let wanted = [columns, &[stream.time_column()]].concat();
        let mut read: Vec<usize> = wanted.iter().copied().chain(timing).collect();
        read.sort_unstable();
        read.dedup();
        let place_of = |column: &usize| read.partition_point(|other| other < column);
        let places: Vec<usize> = wanted.iter().map(place_of).collect();
        let on_time = StringArray::new_scalar(Timing::NAMES[Timing::OnTime as usize]);
        let select = |batch: RecordBatch| match timing.as_ref().map(place_of) {
            Some(place) => filter_record_batch(&batch.project(&places)?, &eq(batch.column(place), &on_time)?),
            None => batch.project(&places),
        };
        stream.read(map, &decision, &read)?.into_iter().map(select).collect::<Result<_, _>>().map_err(failure)
    }
}
