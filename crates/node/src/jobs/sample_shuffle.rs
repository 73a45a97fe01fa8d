//! How a sample's rows travel from the mappers of its build to the reducers.
//!
//! Rows of one level and block are encoded once, as a [`Piece`], which the shuffle then carries as a single opaque row. So
//! merging, sending and keeping them only copies compressed bytes: a quarter of what the rows take in memory.
//!
//! Invariant: state is in order of hash, then of block, and then of position. A partition's first row is the [`Tally`] of
//! all the chunks in the state, so every reducer knows the same thresholds before it meets a piece.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, LargeBinaryBuilder, RecordBatch, UInt8Array, UInt32Array, UInt64Array,
};
use arrow::compute::concat;
use arrow::datatypes::{Int64Type, UInt8Type, UInt32Type, UInt64Type};
use bytes::Bytes;
use firstlight_compute::{HashRange, Page, Result};
use firstlight_model::{BlockId, EXTREME_LEVEL, Level, Partition, mix};
use firstlight_storage::tables::{BATCH_ROWS, EXAMINED_ROWS, ListDesign, ListWriter, Tally, decoded_bytes};

use crate::cluster::wire::{decode, encode};
use crate::jobs::sample_pieces::{Piece, PieceCodec, batch_of, uncopyable, unpacked};

/// The level under which a block's part of the [block lists](firstlight_storage::tables::BlockLists) travels.
pub(super) const LIST_LEVEL: Level = EXTREME_LEVEL - 1;

/// Wide rows are joined only up to this size.
const COALESCED_BYTES_MAX: usize = 8 << 20;

/// One row of a build's state.
#[derive(Clone)]
pub(super) struct Entry {
    hash: u32,
    /// The block, level and first position of a piece, or `None` for a tally. In [`LIST_LEVEL`], the block's place
    /// among the sources and a bucket stand for the block and the position.
    source: Option<(BlockId, Level, u64)>,
    /// See [`Piece::is_row_wise`].
    is_row_wise: bool,
    bytes: Bytes,
}

impl Entry {
    /// The piece of some `rows` of one level and block. Their first columns must be that block and their positions.
    pub(super) fn piece(codec: &PieceCodec, hashes: &HashLayout, level: Level, rows: &RecordBatch) -> Result<Entry> {
        let block = rows.column(0).as_primitive::<UInt32Type>().value(0);
        let position = rows.column(1).as_primitive::<Int64Type>().value(0) as u64;
        let Piece { is_row_wise, bytes } = codec.encode(rows)?;
        Ok(Entry {
            hash: hashes.hash(level, block, position / BATCH_ROWS as u64),
            source: Some((block, level, position)),
            is_row_wise,
            bytes,
        })
    }

    /// What a block whose keys have these sorted `ranks` gives to each bucket of the lists. A bucket has an equal range of the hashes.
    pub(super) fn of_lists(hashes: &HashLayout, design: ListDesign, block: BlockId, ranks: &[u64]) -> Vec<Entry> {
        let (source, sources) = (hashes.place_of(block), hashes.blocks.len() as u64);
        let entry = |(bucket, bytes): (u32, Bytes)| {
            let [start, end] = [bucket, bucket + 1].map(|it| hashes.at(it.into(), design.buckets().into()));
            let hash = (start + (end - start) * source / sources) as u32;
            Entry { hash, source: Some((source as u32, LIST_LEVEL, bucket.into())), is_row_wise: false, bytes }
        };
        design.pieces(ranks).into_iter().map(entry).collect()
    }

    /// Gives an entry of [`LIST_LEVEL`] to `writer`.
    pub(super) fn write_list(&self, writer: &mut ListWriter<'_>) -> Result<()> {
        self.source.map_or(Ok(()), |(source, _, bucket)| writer.write(bucket as u32, source, &self.bytes))
    }

    /// A copy of a chunk's tally for every partition of its segment.
    pub(super) fn tallies(hashes: &HashLayout, tally: &Tally) -> impl Iterator<Item = Entry> {
        let (bytes, reducers) = (encode(tally), hashes.reducers);
        let first_hashes =
            hashes.partitions.clone().map(move |partition| HashRange::of(partition, reducers).start as u32);
        first_hashes.map(move |hash| Entry { hash, source: None, is_row_wise: false, bytes: bytes.clone() })
    }

    /// The same piece under the lowest hash, so that a page of such pieces is in the table's order.
    pub(super) fn unscattered(self) -> Entry {
        Entry { hash: 0, ..self }
    }

    /// The level of a piece, or `None` for a tally.
    pub(super) fn level(&self) -> Option<Level> {
        self.source.map(|(_, level, _)| level)
    }

    pub(super) fn as_piece(&self) -> Piece {
        Piece { is_row_wise: self.is_row_wise, bytes: self.bytes.clone() }
    }

    pub(super) fn tally(&self) -> Result<Tally> {
        decode(&self.bytes)
    }

    /// The rows of a page. They share its memory.
    pub(super) fn all_in(page: &Page) -> impl Iterator<Item = Entry> {
        let blocks = page.batch().column(1).as_primitive::<UInt32Type>();
        let levels = page.batch().column(2).as_primitive::<UInt8Type>();
        let positions = page.batch().column(3).as_primitive::<UInt64Type>();
        let is_row_wise = page.batch().column(4).as_boolean();
        let contents = page.batch().column(5).as_binary::<i64>();
        let (offsets, bytes) = (contents.value_offsets(), Bytes::from(contents.values().clone()));
        blocks.iter().zip(levels).enumerate().map(move |(row, (block, level))| Entry {
            hash: page.hashes()[row],
            source: block.zip(level).map(|(block, level)| (block, level, positions.value(row))),
            is_row_wise: is_row_wise.value(row),
            bytes: bytes.slice(offsets[row] as usize..offsets[row + 1] as usize),
        })
    }

    /// Puts entries in the order of the state.
    pub(super) fn sort(entries: &mut [Entry]) {
        entries.sort_by_key(|entry| (entry.hash, entry.source));
    }

    /// The page of these entries, with each partition's tallies added up.
    pub(super) fn page_of(mut entries: Vec<Entry>) -> Result<Page> {
        Entry::sort(&mut entries);
        let mut merged = Vec::<Entry>::with_capacity(entries.len());
        // Neighbouring partitions have copies of the same tallies, which are added up only once.
        let (mut last_terms, mut last_sum) = (Vec::new(), Bytes::new());
        for same in entries.chunk_by(|a, b| a.hash == b.hash && a.source.is_none() && b.source.is_none()) {
            let mut entry = same[0].clone();
            if same.len() > 1 {
                let terms = Vec::from_iter(same.iter().map(|it| &it.bytes));
                if terms != last_terms {
                    let mut sum = Tally::default();
                    same.iter().try_for_each(|it| it.tally().map(|tally| sum.add(&tally)))?;
                    (last_terms, last_sum) = (terms, encode(&sum));
                }
                entry.bytes = last_sum.clone();
            }
            merged.push(entry);
        }
        let mut contents =
            LargeBinaryBuilder::with_capacity(merged.len(), merged.iter().map(|it| it.bytes.len()).sum());
        merged.iter().for_each(|entry| contents.append_value(&entry.bytes));
        let columns: Vec<ArrayRef> = vec![
            Arc::new(UInt32Array::from_iter_values(merged.iter().map(|entry| entry.hash))),
            Arc::new(UInt32Array::from_iter(merged.iter().map(|entry| entry.source.map(|(block, ..)| block)))),
            Arc::new(UInt8Array::from_iter(merged.iter().map(|entry| entry.source.map(|(_, level, _)| level)))),
            Arc::new(UInt64Array::from_iter(merged.iter().map(|entry| entry.source.map(|(.., position)| position)))),
            Arc::new(BooleanArray::from_iter(merged.iter().map(|entry| Some(entry.is_row_wise)))),
            Arc::new(contents.finish()),
        ];
        batch_of(columns).map(Page::new).map_err(uncopyable)
    }
}

/// Joins small batches, each of which would cost more in fixed overheads than in rows.
#[derive(Default)]
pub(super) struct Coalescer {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

impl Coalescer {
    /// Adds rows, and gives all that it holds once they are enough.
    pub(super) fn push(&mut self, rows: RecordBatch) -> Result<Option<RecordBatch>> {
        self.rows += rows.num_rows();
        self.bytes += decoded_bytes(&rows);
        self.batches.extend((rows.num_rows() > 0).then_some(rows));
        if self.rows >= EXAMINED_ROWS || self.bytes >= COALESCED_BYTES_MAX { self.take() } else { Ok(None) }
    }

    /// Gives all that it holds, if anything.
    pub(super) fn take(&mut self) -> Result<Option<RecordBatch>> {
        let mut batches = std::mem::take(self).batches;
        if batches.len() < 2 {
            return Ok(batches.pop());
        }
        let joined = (0..batches[0].num_columns()).map(|column| {
            let parts = batches.iter().map(|batch| unpacked(batch.column(column))).collect::<Result<Vec<_>, _>>()?;
            concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))
        });
        joined.collect::<Result<_, _>>().and_then(batch_of).map(Some).map_err(uncopyable)
    }
}

/// Gives each level a range of hashes in proportion to its size, and each block an equal part of each level's range.
/// The partitions are then about equally large. Nobody knows beforehand how many candidates for extreme rows there will
/// be, or in which blocks, so their pieces are scattered over all the hashes.
pub(super) struct HashLayout {
    pub(super) levels: Level,
    /// The blocks that the build covers, in order.
    pub(super) blocks: Vec<BlockId>,
    /// The segment has the hashes of these partitions, out of so many `reducers`.
    pub(super) partitions: Range<Partition>,
    pub(super) reducers: u32,
}

impl HashLayout {
    /// All the segment's hashes.
    pub(super) fn span(&self) -> HashRange {
        let [first, last] = [self.partitions.start, self.partitions.end - 1].map(|it| HashRange::of(it, self.reducers));
        HashRange { start: first.start, end: last.end }
    }

    /// Where one of so many equal `parts` of the segment's hashes starts.
    fn at(&self, part: u64, parts: u64) -> u64 {
        let HashRange { start, end } = self.span();
        start + (end - start) * part / parts
    }

    fn place_of(&self, block: BlockId) -> u64 {
        self.blocks.partition_point(|&it| it < block) as u64
    }

    fn range_of(&self, level: Level) -> HashRange {
        let parts = 1 << (self.levels - level);
        HashRange { start: self.at(u64::from(level > 0), parts), end: self.at(2, parts) }
    }

    /// The hash of one piece. A block's pieces get rising hashes where there is room, because the rows of one hash are
    /// never split into pages, and a compressed text file is a single block.
    fn hash(&self, level: Level, block: BlockId, batch_number: u64) -> u32 {
        if level == EXTREME_LEVEL {
            return self.at(mix(block.into(), batch_number) % HashRange::ALL.end, HashRange::ALL.end) as u32;
        }
        let HashRange { start, end } = self.range_of(level);
        let count = self.blocks.len() as u64;
        let place = self.place_of(block);
        let first_of = |place: u64| start + (end - start) * place / count;
        let first = first_of(place);
        // One writer must get all the rows of a level and block, so they stay in the partition of their first hash.
        let partition = (((first + 1) * u64::from(self.reducers) - 1) >> u32::BITS) as u32;
        let limit = first_of(place + 1).min(HashRange::of(partition, self.reducers).end);
        (first + batch_number).min(limit.saturating_sub(1)).max(first) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_rise_in_the_order_of_the_sample_and_no_partition_divides_a_block() {
        let alone = [(1, 0..1, 3), (4, 90..97, 5), (3, 0..8, 8), (24, 0..1_000, 200)];
        let alone = alone.map(|(levels, blocks, reducers)| (levels, blocks, 0..reducers, reducers));
        let beside_others = [(1, 0..1, 1..2, 3), (4, 90..97, 2..7, 7), (13, 0..1_000, 700..703, 2000)];
        for (levels, blocks, partitions, reducers) in alone.into_iter().chain(beside_others) {
            let layout = HashLayout { levels, blocks: blocks.clone().collect(), partitions, reducers };
            let partition_of = |hash| (0..reducers).find(|&it| u64::from(hash) < HashRange::of(it, reducers).end);
            let mut previous = 0;
            for (level, block) in (0..levels).flat_map(|level| blocks.clone().map(move |block| (level, block))) {
                let [first, last] = [0, u32::MAX.into()].map(|piece| layout.hash(level, block, piece));
                let range = layout.range_of(level);
                assert!(previous <= first && first <= last);
                assert!(range.start <= first.into() && u64::from(last) < range.end);
                assert_eq!(partition_of(first), partition_of(last));
                for hash in [first, layout.hash(EXTREME_LEVEL, block, 0)] {
                    assert!(layout.partitions.contains(&partition_of(hash).unwrap()));
                }
                previous = last;
            }
        }
    }

    #[test]
    fn the_candidates_of_an_incident_are_spread_over_all_the_reducers() {
        let layout = HashLayout { levels: 13, blocks: (0..400_000).collect(), partitions: 0..200, reducers: 200 };
        let mut pieces = [0; 200];
        for (block, batch) in (7000..8000).flat_map(|block| (0..15).map(move |batch| (block, batch))) {
            pieces[((u64::from(layout.hash(EXTREME_LEVEL, block, batch)) * 200) >> u32::BITS) as usize] += 1;
        }
        assert!(pieces.iter().all(|count| (40..=115).contains(count)), "{pieces:?}");
    }

    #[test]
    fn entries_that_share_a_hash_are_one_tally_and_then_pieces_in_the_tables_order() -> Result<()> {
        let piece = |hash, block, number| Entry {
            hash,
            source: Some((block, 0, u64::from(number))),
            is_row_wise: false,
            bytes: vec![number].into(),
        };
        let tally = Entry { hash: 5, source: None, is_row_wise: false, bytes: encode(&Tally::default()) };
        let entries = vec![piece(6, 0, 4), piece(5, 9, 2), piece(5, 9, 1), tally.clone(), piece(5, 8, 3), tally];
        let ordered = Vec::from_iter(Entry::all_in(&Entry::page_of(entries)?));
        assert_eq!(ordered[0].source, None);
        assert_eq!(Vec::from_iter(ordered[1..].iter().map(|entry| entry.bytes[0])), [3, 1, 2, 4]);
        Ok(())
    }
}
