//! Tells a range of a topic that was compacted from one that was written anew, by comparing it with the stream's table.
//!
//! Invariant: a range is a remnant only if it still has a record of its chunk, and no other record. A log loses only its
//! end, so that survivor shows that nothing before it was replaced either. For an empty range, the last survivor before it decides.

use std::ops::Range;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use firstlight_model::Failure;
use firstlight_model::stream::{Decision, Decoding, MessageFormat};

use super::{ChunkBuilder, Stream};

const READ_TIME: Duration = Duration::from_secs(3);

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
        // By the earlier rules, a message may meet another fate once compaction has taken its neighbours.
        let needs_neighbours =
            decision.decoding == Decoding::ByBatch && self.definition().format == MessageFormat::Avro;
        let different = if needs_neighbours { Remains::Unknown } else { Remains::Foreign };
        if reached.counts.rows() > to.counts.rows() || reached.counts.rejected > to.counts.rejected {
            return Ok(different);
        } else if reached.counts.rows() == from.counts.rows() {
            return Ok(Remains::Unknown);
        }
        let columns = Vec::from_iter(0..self.declared.fields().len());
        let tabled =
            match self.read_from_table(partition, from.counts.rows()..to.counts.rows(), &columns, Duration::ZERO) {
                Ok(None) | Err(Failure::Permanent(_)) => return Ok(Remains::Unknown),
                Ok(Some(tabled)) => tabled,
                Err(failure) => return Err(failure),
            };
        Ok(match is_subsequence(&self.declared, &rows.project(self, &columns)?, &tabled) {
            Ok(true) => Remains::Remnant,
            Ok(false) => different,
            Err(_) => Remains::Unknown,
        })
    }

    /// Whether the range of `last` has no message at all, and nothing between the log's `first` offset and it was replaced.
    pub(super) fn was_compacted_away(&self, partition: u32, last: &Decision, first: u64) -> Result<bool, Failure> {
        let check = || match self.last_message_in(partition, first..last.to.offset)? {
            None => Ok(true),
            Some(offset) => Ok(offset < last.from.offset && self.has_survivor_around(partition, offset)?),
        };
        match check() {
            Err(Failure::Permanent(_lost)) => Ok(false),
            checked => checked,
        }
    }

    /// Searches backwards by doubling steps, so it reads no more messages than there are empty offsets after the last.
    fn last_message_in(&self, partition: u32, mut offsets: Range<u64>) -> Result<Option<u64>, Failure> {
        let (mut step, mut found) = (1024, None);
        while found.is_none() && !offsets.is_empty() {
            let start = offsets.end.saturating_sub(step).max(offsets.start);
            let (mut reader, mut reached) = (self.log(partition).uncommitted_reader(start)?, start);
            while reached < offsets.end {
                let next = reader.read(Instant::now() + READ_TIME, offsets.end, &mut |message| {
                    found = Some(message.offset);
                    Ok(true)
                })?;
                if std::mem::replace(&mut reached, next) == next {
                    return Err(self.log_is_silent());
                }
            }
            (offsets.end, step) = (start, 2 * step);
        }
        Ok(found)
    }

    /// Whether the chunk that covers `offset` still has some of its records, and no others.
    fn has_survivor_around(&self, partition: u32, offset: u64) -> Result<bool, Failure> {
        let mut covering = self.stores.runtime.block_on(async {
            let floor = self.pins().await?.floors[partition as usize];
            let seq = self.search(partition, floor, |decision| decision.to.offset > offset).await?.seq;
            self.decisions(partition, seq..seq + 1).await
        })?;
        let is_usable = |it: &Decision| it.from.offset <= offset && it.from.counts != it.to.counts && it.loss.is_none();
        let Some(decision) = covering.pop().filter(is_usable) else { return Ok(false) };
        let (decided, mut reader) = (self.as_decided(&decision)?, self.log(partition).reader(decision.from.offset)?);
        let held = decided.read_range(partition, &mut *reader, &decision)?;
        Ok(matches!(decided.remains(partition, &decision, held)?, Remains::Remnant))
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
