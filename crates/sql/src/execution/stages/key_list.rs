//! Makes one partition's part of a [key list](crate::physical::broadcast::key_list).

use arrow::array::new_null_array;
use arrow::compute::is_not_null;
use datafusion::logical_expr::LogicalPlan;
use firstlight_model::Input;

use super::context::StageContext;
use crate::error::Result;
use crate::operators::{RowBatch, local, rows_of};
use crate::physical::broadcast::BROADCAST_BYTES_MAX;

/// The values of the projection `key` in this partition of `input`, without NULLs. If they pass the partition's share of the
/// limit, the result is a single NULL.
pub(super) fn read(input: Input, key: &LogicalPlan, context: &StageContext) -> Result<RowBatch> {
    let share = context.size_limits.bytes_held(BROADCAST_BYTES_MAX) / context.task.partitions as usize;
    let (mut batches, mut bytes) = (vec![RowBatch::empty(key.schema())], 0);
    for page in context.read(input)? {
        let keys = local::apply(key, vec![RowBatch { carried: Vec::new(), ..rows_of(&page?) }])?;
        // A NULL may hide any bytes, so only the values are counted.
        let keys = keys.filter(&is_not_null(&keys.columns[0])?)?;
        bytes += keys.copied_bytes();
        if bytes > share {
            return Ok(RowBatch::new(vec![new_null_array(keys.columns[0].data_type(), 1)], 1));
        }
        batches.push(keys);
    }
    local::collect(key.schema(), |sink| batches.into_iter().try_for_each(sink))
}
