//! A segment's *block lists*: for each value of its key, which of its sources may hold that value.
//!
//! A key's *slot* is the first bits of its rank, and a list is kept for each slot, as in a Golomb-coded set. So a list
//! also names the few blocks that only hold another key of the same slot, and each bit more halves those. A slot's first
//! bits are its *bucket*, and the next ones its page in each of that bucket's files:
//!
//! ```text
//! file   for each page, where it ends and its checksum; then the pages
//! page   the sorted pairs of slot and source, as gaps, compressed
//! ```
//!
//! Invariant: a list never lacks a block that holds the key. Every byte is checked as it is read, and a lookup that
//! cannot be made rules nothing out.

use std::collections::{BTreeMap, HashSet};

use arrow::array::ArrayRef;
use bytes::{Buf, BufMut, Bytes};
use firstlight_model::{BlockSet, Failure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::checksums::read_checked;
use super::design::approximate_rows;
use super::radix_sort::sort_hashes;
use super::{Sample, SampleDesign, StoreFile};
use crate::objects::without_waiting_for_outages;
use crate::tables::Table;
use crate::tables::files::Folder;
use crate::tables::indexing::thread_pool;
use crate::tables::inspection::in_parallel;

/// One key's lists are more precise than the least only within this share of the table's bytes, or so many bytes if that is more.
const BYTES_SHARE_MAX: f64 = 0.024;
const BYTES_ALLOWED: f64 = 4e9;
/// A list names one block in two to this power by chance.
const PRECISION_BITS_MAX: f64 = 10.0;
const PRECISION_BITS_MIN: f64 = 7.0;
/// Nor does it name more blocks than this by chance. A plan can list twice as many, and must read all that lie between more.
const CHANCE_BLOCKS_MAX: f64 = 8192.0;
/// What a pair of slot and source takes beyond those bits.
const OVERHEAD_BITS: f64 = 2.5;
/// A block is one piece of the shuffle for each bucket.
const BUCKET_BITS_MAX: u32 = 10;
const SLOT_BITS_MAX: u32 = 36;

const PAGE_BITS: u32 = 7;
const HEADER_BYTES: usize = (1 << PAGE_BITS) * 2 * size_of::<u64>();
/// A file's pairs are sorted in memory, at 10 bytes each.
const FILE_PAIRS_MAX: usize = 4 << 20;
/// A bucket has from one to two times this many pairs, until there are the most buckets. Smaller ones would let more
/// reducers share the work, but each costs a file, and a piece of every block.
const BUCKET_PAIRS: f64 = (1 << 20) as f64;

/// The pilot reads at most this many batches of each of so many blocks.
const PILOT_BATCHES: usize = 16;
const PILOT_BLOCKS: u64 = 4;

/// A lookup that needs more files than this would take the planner longer than it could save.
const LOOKUP_FILES_MAX: usize = 4096;
const LOOKUP_THREADS_MAX: usize = 64;

/// How the lists of one segment are laid out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListDesign {
    slot_bits: u32,
    bucket_bits: u32,
}

/// The lists of one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockLists {
    /// How they are laid out.
    pub design: ListDesign,
    /// Every file that the build's writers gave.
    pub files: Vec<ListFile>,
}

/// The lists of one bucket, for a stretch of the sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFile {
    location: String,
    bucket: u32,
    sources: std::ops::Range<u32>,
    header_checksum: u64,
    pub(super) bytes: u64,
}

impl ListDesign {
    /// The layout for a build that covers this `share` of `table`, if `design` has a key.
    /// This reads the key in a few blocks.
    pub fn from_pilot(table: &Table, design: &SampleDesign, share: f64) -> Result<Option<ListDesign>, Failure> {
        let Some(key) = &design.key else { return Ok(None) };
        let (blocks, mut rows_read, mut pairs_found) = (PILOT_BLOCKS.min(table.block_count().into()), 1, 1);
        for block in (0..blocks).map(|place| table.block_in_part(place, blocks)) {
            if table.refuse_lost(block..block + 1).is_ok() {
                let mut ranks = Vec::new();
                for batch in table.batches(block, &[key.column])?.take(PILOT_BATCHES) {
                    ranks.extend(design.ranks_of_keys(batch?.column(0))?);
                }
                rows_read += ranks.len();
                pairs_found += HashSet::<u64>::from_iter(ranks.into_iter().flatten()).len();
            }
        }
        let pairs = approximate_rows(table) as f64 * pairs_found as f64 / rows_read as f64;
        Ok(Some(ListDesign::new(pairs, table.block_count(), table.index.layout.files.bytes() as f64, share)))
    }

    fn new(pairs: f64, blocks: u32, table_bytes: f64, share: f64) -> ListDesign {
        let affordable_bits = 8.0 * BYTES_ALLOWED.max(BYTES_SHARE_MAX * table_bytes) / pairs - OVERHEAD_BITS;
        let least_bits = PRECISION_BITS_MIN.max((f64::from(blocks) / CHANCE_BLOCKS_MAX).log2());
        let block_bits = (pairs / f64::from(blocks)).log2();
        let slot_bits = (block_bits + affordable_bits.min(PRECISION_BITS_MAX)).max((block_bits + least_bits).ceil());
        ListDesign {
            slot_bits: (slot_bits as u32).clamp(PAGE_BITS + BUCKET_BITS_MAX, SLOT_BITS_MAX),
            bucket_bits: ((share * pairs / BUCKET_PAIRS).log2() as u32).min(BUCKET_BITS_MAX),
        }
    }

    /// How many buckets there are.
    pub fn buckets(&self) -> u32 {
        1 << self.bucket_bits
    }

    /// What a block gives to each bucket that it has keys in, given [their ranks](super::Ranks::of_whole_keys).
    pub fn pieces(&self, ranks: &[u64]) -> Vec<(u32, Bytes)> {
        let mut slots = Vec::from_iter(ranks.iter().map(|&rank| self.slot_of(rank)));
        slots.dedup();
        let by_bucket = slots.chunk_by(|&a, &b| self.bucket_of(a) == self.bucket_of(b));
        by_bucket.map(|slots| (self.bucket_of(slots[0]), encode_gaps(slots.iter().copied()).into())).collect()
    }

    fn slot_of(&self, rank: u64) -> u64 {
        rank >> (u64::BITS - self.slot_bits)
    }

    fn bucket_of(&self, slot: u64) -> u32 {
        (slot >> (self.slot_bits - self.bucket_bits)) as u32
    }

    fn page_of(&self, slot: u64) -> usize {
        (slot >> (self.slot_bits - self.bucket_bits - PAGE_BITS)) as usize % (1 << PAGE_BITS)
    }
}

/// Writes some of a segment's lists. Its pieces should come bucket by bucket, and then in the order of their sources.
pub struct ListWriter<'a> {
    design: ListDesign,
    store: StoreFile<'a>,
    bucket: u32,
    /// The pieces of the open file, each after its source, and how many pairs they have.
    pieces: Vec<(u32, Vec<u8>)>,
    pairs: usize,
    files: Vec<ListFile>,
}

impl<'a> ListWriter<'a> {
    /// A writer that gives its files to `store`.
    pub fn new(design: ListDesign, store: StoreFile<'a>) -> ListWriter<'a> {
        ListWriter { design, store, bucket: 0, pieces: Vec::new(), pairs: 0, files: Vec::new() }
    }

    /// Takes one of the [pieces](ListDesign::pieces) of the block that is this `source` of the segment.
    pub fn write(&mut self, bucket: u32, source: u32, piece: &[u8]) -> Result<(), Failure> {
        if bucket != self.bucket || self.pairs >= FILE_PAIRS_MAX {
            self.close_file()?;
        }
        self.bucket = bucket;
        self.pairs += postcard::from_bytes::<usize>(piece).map_err(unreadable)?;
        self.pieces.push((source, piece.to_vec()));
        Ok(())
    }

    /// Stores the last file, and describes them all.
    pub fn finish(mut self) -> Result<Vec<ListFile>, Failure> {
        self.close_file()?;
        Ok(self.files)
    }

    fn close_file(&mut self) -> Result<(), Failure> {
        let sources = || self.pieces.iter().map(|&(source, _)| source);
        let Some((first, last)) = sources().min().zip(sources().max()) else { return Ok(()) };
        let span = u64::from(last - first) + 1;
        let page_pairs = (std::mem::take(&mut self.pairs) * 9 / 8) >> PAGE_BITS;
        let mut pages = Vec::from_iter((0..1 << PAGE_BITS).map(|_| Vec::with_capacity(page_pairs)));
        for (source, piece) in self.pieces.drain(..) {
            for slot in decode_gaps(&piece)? {
                pages[self.design.page_of(slot)].push(slot * span + u64::from(source - first));
            }
        }
        let mut compressor = zstd::bulk::Compressor::new(1).map_err(unreadable)?;
        let (mut file, mut body) = (Vec::new(), Vec::<u8>::new());
        for mut numbers in pages {
            sort_hashes(&mut numbers);
            let page = compressor.compress(&encode_gaps(numbers)).map_err(unreadable)?;
            body.extend(&page);
            file.put_u64_le(body.len() as u64);
            file.put_u64_le(xxh3_64(&page));
        }
        let header_checksum = xxh3_64(&file);
        file.extend(body);
        let (bytes, location) = (file.len() as u64, (self.store)(file.into())?);
        self.files.push(ListFile { location, bucket: self.bucket, sources: first..last + 1, header_checksum, bytes });
        Ok(())
    }
}

impl ListFile {
    /// The sources in the lists of `slots`, which must be of this file's bucket.
    fn look_up(&self, design: &ListDesign, slots: &[u64]) -> Result<Vec<u32>, Failure> {
        let (folder, entries) = Folder::list_managed(&self.location)?;
        let file = folder.open(entries.first().ok_or_else(|| unreadable("a file is missing"))?)?;
        let header = read_checked(&file, 0..HEADER_BYTES as u64, self.header_checksum)?;
        let word = |place: usize| (&header[place * size_of::<u64>()..]).get_u64_le();
        let (span, mut sources) = (self.sources.len() as u64, Vec::new());
        for slots in slots.chunk_by(|&a, &b| design.page_of(a) == design.page_of(b)) {
            let page = design.page_of(slots[0]);
            let [start, end] = [page.checked_sub(1).map_or(0, |before| word(2 * before)), word(2 * page)];
            let bytes =
                read_checked(&file, HEADER_BYTES as u64 + start..HEADER_BYTES as u64 + end, word(2 * page + 1))?;
            let numbers = decode_gaps(&zstd::decode_all(&bytes[..]).map_err(unreadable)?)?;
            let wanted = numbers.into_iter().filter(|number| slots.binary_search(&(number / span)).is_ok());
            sources.extend(wanted.map(|number| self.sources.start + (number % span) as u32));
        }
        Ok(sources)
    }
}

impl Sample {
    /// The blocks of the table that may hold any of these `values` of the sample's key. `None` if the lists cannot tell,
    /// as for a heavy hitter, or cannot be read now.
    pub fn blocks_holding(&self, values: &ArrayRef) -> Option<BlockSet> {
        self.design().key.as_ref().filter(|_| !self.is_damaged())?;
        let ranks = self.design().ranks_of_keys(values).ok()?.into_iter().collect::<Option<Vec<u64>>>()?;
        let (mut blocks, mut lookups) = (self.uncovered().ranges().to_vec(), Vec::new());
        for (segment, covered) in self.index.segments.iter().zip(&self.index.coverage.segments) {
            let Some(BlockLists { design, files }) = &segment.stored.lists else {
                blocks.extend(covered.blocks());
                continue;
            };
            let mut slots = BTreeMap::<u32, Vec<u64>>::new();
            for slot in ranks.iter().map(|&rank| design.slot_of(rank)) {
                slots.entry(design.bucket_of(slot)).or_default().push(slot);
            }
            slots.values_mut().for_each(|slots| slots.sort_unstable());
            let needed = files.iter().filter_map(|file| Some((file, slots.get(&file.bucket)?.clone())));
            lookups.extend(needed.map(|(file, slots)| (segment, covered, design, file, slots)));
        }
        let threads = thread_pool(lookups.len().clamp(1, LOOKUP_THREADS_MAX)).ok();
        let found = threads.filter(|_| lookups.len() <= LOOKUP_FILES_MAX)?.install(|| {
            in_parallel(&lookups, |(segment, covered, design, file, slots)| {
                let sources = without_waiting_for_outages(|| file.look_up(design, slots));
                if let Err(Failure::Permanent(why)) = &sources {
                    segment.note_damage(why);
                }
                Ok(Vec::from_iter(sources?.into_iter().filter_map(|source| covered.block_of(source))))
            })
        });
        blocks.extend(found.ok()?.into_iter().flatten().map(|block| block..block + 1));
        Some(BlockSet::from_unsorted(blocks))
    }
}

/// Rising numbers, as the varints of their count and of their differences.
fn encode_gaps(numbers: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let mut previous = 0;
    let gaps = Vec::from_iter(numbers.into_iter().map(|number| number - std::mem::replace(&mut previous, number)));
    postcard::to_stdvec(&gaps).expect("plain data always serialises")
}

fn decode_gaps(bytes: &[u8]) -> Result<Vec<u64>, Failure> {
    let mut numbers: Vec<u64> = postcard::from_bytes(bytes).map_err(unreadable)?;
    (1..numbers.len()).for_each(|place| numbers[place] += numbers[place - 1]);
    Ok(numbers)
}

fn unreadable(error: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("the block lists of a table's sample are unreadable: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_are_as_precise_as_their_budget_allows_and_always_name_few_blocks() {
        // Blocks of 2^16 keys, in a table of 15 bytes to a row with so many rows to each pair.
        let precision = |(rows, rows_per_pair): (f64, f64)| {
            let blocks = (rows / rows_per_pair / 65_536.0) as u32;
            ListDesign::new(f64::from(blocks) * 65_536.0, blocks, 15.0 * rows, 1.0).slot_bits - 16
        };
        let tables = [(1e8, 1.0), (2.7e9, 1.0), (7.4e9, 1.0), (3e10, 1.0), (2e12, 3.0), (2e12, 1.0)];
        assert_eq!(tables.map(precision), [10, 9, 7, 7, 11, 12]);
    }

    #[test]
    fn the_lists_of_a_table_of_30_billion_rows_name_a_keys_block_and_under_a_hundredth_of_the_others() {
        let (blocks, block_rows) = (250_000, 120_000);
        let design = ListDesign::new(3e10, blocks, 18.0 * 3e10, 1.0);
        let folder = tempfile::tempdir().unwrap();
        let mut store = |bytes: Bytes| {
            let path = folder.path().join(format!("{}.lists", xxh3_64(&bytes)));
            std::fs::write(&path, bytes).unwrap();
            Ok(path.to_str().unwrap().to_owned())
        };
        // Only the keys of the first bucket are made, and only for enough blocks to fill more than one file.
        let (sources, mut writer) = (40_000, ListWriter::new(design, &mut store));
        let rank = |source: u32, key: u32| firstlight_model::mix(source.into(), key.into()) >> design.bucket_bits;
        for source in 0..sources {
            let mut ranks = Vec::from_iter((0..block_rows / design.buckets()).map(|key| rank(source, key)));
            ranks.sort_unstable();
            design.pieces(&ranks).into_iter().for_each(|(bucket, piece)| writer.write(bucket, source, &piece).unwrap());
        }
        let files = writer.finish().unwrap();
        assert_eq!(files.len(), 2);
        for source in (0..sources).step_by(1999) {
            let slots = [design.slot_of(rank(source, 5))];
            let named = Vec::from_iter(files.iter().flat_map(|file| file.look_up(&design, &slots).unwrap()));
            assert!(named.contains(&source) && named.len() < sources as usize / 100, "{}", named.len());
        }
    }
}
