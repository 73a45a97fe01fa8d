//! Merges the partitions' sorted rows on all of the coordinator's free threads.
//!
//! It works in rounds. Each decodes the next few frames of every partition, and cuts the rows that no unread one can
//! precede into ranges of keys. The ranges are merged independently.
//!
//! Invariant: the rows come in the order of a serial merge, however many threads help.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::{budget, runs};

use crate::error::Result;
use crate::operators::sorter::{KeyedBatch, Keys, SortedBatches, merge_parts};
use crate::operators::{RowBatch, rows_of};

/// A range ends after about so many bytes of frames have.
const RANGE_BYTES: usize = 512 << 10;

/// Some consecutive rows of one partition. It is never empty.
pub(super) enum Frame {
    Encoded(Bytes),
    Decoded(RowBatch),
}

pub(super) type SortedFrames = Box<dyn Iterator<Item = Result<Frame>> + Send>;

/// Merges `sources`. A round decodes about `round_bytes`, and at least one frame of each.
pub(super) fn merge_in_parallel(keys: Keys, sources: Vec<SortedFrames>, round_bytes: usize) -> SortedBatches {
    let source_bytes = (round_bytes / sources.len().max(1)).max(1);
    let sources = sources.into_iter().map(|unread| Source { unread: Some(unread), decoded: VecDeque::new() }).collect();
    let mut merge = Merge { keys, sources, source_bytes, merged: VecDeque::new() };
    Box::new(std::iter::from_fn(move || merge.next_batch().transpose()))
}

struct Merge {
    keys: Keys,
    sources: Vec<Source>,
    source_bytes: usize,
    /// What is left of the last round's output.
    merged: VecDeque<RowBatch>,
}

struct Source {
    /// `None` once it has ended.
    unread: Option<SortedFrames>,
    decoded: VecDeque<DecodedFrame>,
}

struct DecodedFrame {
    batch: Arc<KeyedBatch>,
    bytes: usize,
    /// How many of its rows have been given to a range.
    taken: usize,
}

impl Merge {
    fn next_batch(&mut self) -> Result<Option<RowBatch>> {
        if self.merged.is_empty() {
            self.decode_more()?;
            self.merged = self.merge_due_rows()?.into();
        }
        Ok(self.merged.pop_front())
    }

    fn decode_more(&mut self) -> Result<()> {
        let mut frames = Vec::new();
        for (place, source) in self.sources.iter_mut().enumerate() {
            let mut held: usize = source.decoded.iter().map(|frame| frame.bytes).sum();
            while let Some(unread) = source.unread.as_mut().filter(|_| held < self.source_bytes) {
                let Some(frame) = unread.next().transpose()? else {
                    source.unread = None;
                    break;
                };
                let bytes = match &frame {
                    Frame::Encoded(page) => runs::decoded_bytes(page)?,
                    Frame::Decoded(rows) => rows.bytes(),
                };
                held += bytes;
                frames.push((place, bytes, frame));
            }
        }
        let keys = self.keys.clone();
        let decode = move |(place, bytes, frame): (usize, usize, Frame)| -> Result<_> {
            let rows = match frame {
                Frame::Encoded(page) => rows_of(&runs::decode(page)?),
                Frame::Decoded(rows) => rows,
            };
            Ok((place, DecodedFrame { batch: Arc::new(KeyedBatch::new(&keys, &mut None, rows)?), bytes, taken: 0 }))
        };
        for (place, frame) in budget::in_parallel(frames.into_iter(), decode)? {
            self.sources[place].decoded.push_back(frame);
        }
        Ok(())
    }

    /// Gives no batch only once every source has ended.
    fn merge_due_rows(&mut self) -> Result<Vec<RowBatch>> {
        let mut ranges = Vec::new();
        for splitter in self.splitters() {
            let mut parts = Vec::new();
            for source in &mut self.sources {
                while let Some(frame) = source.decoded.front_mut() {
                    let due = frame.taken..frame.batch.rows_through(splitter.last_key(), frame.taken);
                    frame.taken = due.end;
                    parts.extend((!due.is_empty()).then(|| (frame.batch.clone(), due)));
                    if frame.taken < frame.batch.rows.count {
                        break;
                    }
                    source.decoded.pop_front();
                }
            }
            ranges.extend((!parts.is_empty()).then_some(parts));
        }
        budget::in_parallel(ranges.into_iter(), |parts| {
            merge_parts(&Vec::from_iter(parts.iter().map(|(batch, rows)| (&**batch, rows.clone()))))
        })
    }

    /// The frames whose last keys end this round's ranges, in order. No unread row comes before the last of those keys.
    fn splitters(&self) -> Vec<Arc<KeyedBatch>> {
        let unfinished = self.sources.iter().filter(|source| source.unread.is_some());
        let bound = unfinished.filter_map(|source| source.decoded.back()).map(|frame| frame.batch.last_key()).min();
        let mut due = Vec::from_iter(self.sources.iter().flat_map(|source| &source.decoded));
        due.retain(|frame| bound.is_none_or(|bound| frame.batch.last_key() <= bound));
        due.sort_by_key(|frame| frame.batch.last_key());
        let (mut splitters, mut bytes) = (Vec::new(), 0);
        for (place, frame) in due.iter().enumerate() {
            bytes += frame.bytes;
            if bytes >= RANGE_BYTES || place + 1 == due.len() {
                splitters.push(frame.batch.clone());
                bytes = 0;
            }
        }
        splitters
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, UInt64Array};
    use arrow::compute::SortColumn;
    use arrow::datatypes::UInt64Type;
    use firstlight_model::mix;

    use super::*;
    use crate::operators::page_of;

    #[test]
    fn the_order_is_that_of_a_sort_whatever_the_rounds_and_ties() {
        let keys: Keys = Arc::new(|rows| Ok(vec![SortColumn { values: rows.columns[0].clone(), options: None }]));
        let frame = |values: &[u64]| {
            let rows = RowBatch::new(vec![Arc::new(UInt64Array::from(values.to_vec()))], values.len());
            Ok(Frame::Encoded(runs::encode(&page_of(vec![0; rows.count], rows)?)?))
        };
        for (distinct, apart) in [(1, 0), (7, 0), (1 << 40, 0), (1000, 1000)] {
            let mut lists = [0, 1, 900, 30_000, 90_000]
                .map(|count| Vec::from_iter((0..count).map(|row| mix(count, row) % distinct + count * apart)));
            lists.iter_mut().for_each(|list| list.sort_unstable());
            let mut expected = lists.concat();
            expected.sort_unstable();
            for round_bytes in [0, 100_000, 1 << 30] {
                let source =
                    |list: &Vec<u64>| Box::new(Vec::from_iter(list.chunks(700).map(frame)).into_iter()) as SortedFrames;
                let merged = merge_in_parallel(keys.clone(), lists.iter().map(source).collect(), round_bytes);
                let values =
                    merged.flat_map(|it| it.unwrap().columns[0].as_primitive::<UInt64Type>().values().to_vec());
                assert!(values.eq(expected.iter().copied()), "{distinct} values, in rounds of {round_bytes} bytes");
            }
        }
    }
}
