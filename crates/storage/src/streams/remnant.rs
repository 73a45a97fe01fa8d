//! Tells a range of a topic that was compacted from one that was written anew, by comparing it with the stream's table.
//!
//! Invariant: a range is a remnant only if it still has a record of its chunk, and no other record. A log loses only its
//! end, so that survivor shows that nothing before it was replaced either. A range with no record shows nothing.

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use firstlight_model::Failure;
use firstlight_model::stream::Decision;

use super::{ChunkBuilder, Stream};

/// What a range holds, if that is no longer its whole chunk.
pub(super) enum Remains {
    /// Some of the chunk's records, in order, and no others.
    Remnant,
    /// A message that the chunk did not have. Compaction only removes messages, so the range was written anew.
    Foreign,
    /// No record, or records that the table is unable to vouch for.
    Unknown,
}

impl Stream {
    /// Compares `now`, which has read the range of `decision`, with what the table has of that chunk.
    pub(super) fn remains(&self, partition: u32, decision: &Decision, now: ChunkBuilder) -> Result<Remains, Failure> {
        let Decision { from, to, clock, .. } = decision;
        let (rows, reached, _) = now.finish(*from, *clock)?;
        if reached.counts.rows() > to.counts.rows() || reached.counts.rejected > to.counts.rejected {
            return Ok(Remains::Foreign);
        } else if reached.counts.rows() == from.counts.rows() {
            return Ok(Remains::Unknown);
        }
        let columns = Vec::from_iter(0..self.declared.fields().len());
        let tabled = match self.read_from_table(partition, from.counts.rows()..to.counts.rows(), &columns) {
            Ok(None) | Err(Failure::Permanent(_)) => return Ok(Remains::Unknown),
            Ok(Some(tabled)) => tabled,
            Err(failure) => return Err(failure),
        };
        Ok(match is_subsequence(&self.declared, &rows.project(self, &columns)?, &tabled) {
            Ok(true) => Remains::Remnant,
            Ok(false) => Remains::Foreign,
            Err(_) => Remains::Unknown,
        })
    }
}

fn is_subsequence(schema: &Schema, some: &[RecordBatch], all: &[RecordBatch]) -> Result<bool, ArrowError> {
    let types = || schema.fields().iter().map(|field| field.data_type());
    let converter = RowConverter::new(types().cloned().map(SortField::new).collect())?;
    let encode = |batch: &RecordBatch| -> Result<Rows, ArrowError> {
        // A column of text may come dictionary-encoded.
        let columns = batch.columns().iter().zip(types()).map(|(column, data_type)| cast(column, data_type));
        converter.convert_columns(&columns.collect::<Result<Vec<_>, _>>()?)
    };
    let some = some.iter().map(encode).collect::<Result<Vec<_>, _>>()?;
    let all = all.iter().map(encode).collect::<Result<Vec<_>, _>>()?;
    let mut candidates = all.iter().flatten();
    Ok(some.iter().flatten().all(|row| candidates.any(|candidate| candidate == row)))
}
