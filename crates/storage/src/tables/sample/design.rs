//! Which rows a sample holds, and in which level.
//!
//! A row's *rank* is `mix(xxh3_64(file, seed), position)`, read as a fraction of 2^64. `file` is the path below the
//! table's folder. `position` is the row's number in a Parquet file; in a text file, it is the offset of the row's block
//! plus the row's number in that block. Ranks behave as independent uniform draws, so the rows below any limit are a
//! Bernoulli sample of the table, however the table is sorted.
//!
//! If the table is sampled by a [key](super::key), the rank of a row with a whole key is `mix(seed, fingerprint)` instead.
//! The rows below any limit are then a Bernoulli sample of keys, each with all its rows.
//!
//! Invariant: a rank depends on nothing but the design, and the row's address or key. A reader of the table's own blocks
//! therefore knows which rows the sample holds without looking at the sample.

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::util::bit_util::{get_bit, set_bit};
use firstlight_model::{BlockId, EXTREME_LEVEL, Failure, Level, SampleKey, mix};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::key::{for_each_fingerprint, unhashable};
use super::radix_sort::sort_hashes;
use super::sizing::{default_one_in, one_in_for_an_id};
use crate::simd;
use crate::tables::{Format, Table};

/// The lowest level has from one to two times this many rows, unless the whole sample is smaller.
const LOWEST_LEVEL_ROWS: u64 = 1 << 17;
/// A guess at the size of a text record. It affects only how the sample is sized.
const TEXT_BYTES_PER_ROW: u64 = 100;

/// The parameters that fix a sample's rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SampleDesign {
    /// The seed of the ranks.
    pub seed: u64,
    /// The sample holds one row in this many, on average.
    pub one_in: u32,
    /// How many levels there are. Each is as large as all the lower ones together.
    pub levels: Level,
    /// The column whose values rank the rows, if their addresses do not.
    pub key: Option<SampleKey>,
}

impl SampleDesign {
    /// The design for a table. Without `one_in`, the sample is as dense as its size limits allow.
    pub fn for_table(table: &Table, seed: u64, one_in: Option<u32>) -> SampleDesign {
        let rows = approximate_rows(table);
        let one_in = one_in.unwrap_or_else(|| default_one_in(table, false)).max(2);
        let halvings = (rows / u64::from(one_in) / LOWEST_LEVEL_ROWS).max(1).ilog2();
        SampleDesign { seed, one_in, levels: 1 + halvings as Level, key: None }
    }

    /// The default `one_in` for a sample of `table` by a key.
    pub fn default_one_in_by_key(table: &Table) -> u32 {
        default_one_in(table, true)
    }

    /// The `one_in` for a sample of keys that `table` keeps beside its main sample.
    pub fn one_in_for_an_id(table: &Table) -> u32 {
        one_in_for_an_id(table)
    }

    /// The chance that a row is in `level` or a lower one.
    pub fn share_through(&self, level: Level) -> f64 {
        self.rank_limit(level) as f64 / u64::MAX as f64
    }

    /// The chance that a row is in `level`.
    pub fn share_of(&self, level: Level) -> f64 {
        self.share_through(level) - level.checked_sub(1).map_or(0.0, |lower| self.share_through(lower))
    }

    /// About how many rows of `table` are in `level`.
    pub(super) fn expected_rows(&self, table: &Table, level: Level) -> u64 {
        (approximate_rows(table) as f64 * self.share_of(level)) as u64
    }

    /// The ranks of one block's rows, from its first. If the design has a key, this reads that column of the block.
    pub fn ranks(&self, table: &Table, block: BlockId) -> Result<Ranks, Failure> {
        let mut ranks = self.ranks_before_keys(table, block);
        if let Some(key) = &self.key {
            for batch in table.dictionary_batches(block, &[key.column])? {
                ranks.add_keys(self, batch?.column(0))?;
            }
        }
        Ok(ranks)
    }

    /// The same, for a caller that reads the key itself. It must [add](Ranks::add_keys) each row's before it asks about that row.
    pub fn ranks_before_keys(&self, table: &Table, block: BlockId) -> Ranks {
        let layout = &table.index.layout;
        let block = layout.block(block);
        let file_key = xxh3_64_with_seed(layout.files[block.file as usize].path.as_bytes(), self.seed);
        let limits = (0..self.levels).map(|level| self.rank_limit(level)).collect();
        Ranks { limits, file_key, by_key: Vec::new(), start: block.start, position: block.start }
    }

    /// The rank of each of these values of the design's key. NULL and heavy hitters have none.
    pub fn ranks_of_keys(&self, values: &ArrayRef) -> Result<Vec<Option<u64>>, Failure> {
        let mut ranks = Vec::with_capacity(values.len());
        self.for_each_rank(values, |_, rank| ranks.push(rank)).map(|()| ranks)
    }

    /// Gives `visit` each row's number, and what [`ranks_of_keys`](Self::ranks_of_keys) has for it.
    pub fn for_each_rank(&self, values: &ArrayRef, mut visit: impl FnMut(usize, Option<u64>)) -> Result<(), Failure> {
        let heavy_hitters = self.key.as_ref().map_or(&[][..], |key| &key.heavy_hitters);
        // Nearly every value is told from the heavy hitters by one bit, which is far quicker than a search.
        let mut may_be_heavy = [0_u8; 1 << (u16::BITS - 3)];
        heavy_hitters.iter().for_each(|&heavy| set_bit(&mut may_be_heavy, usize::from(heavy as u16)));
        let (seed, may_be_heavy) = (self.seed, &may_be_heavy);
        let rank = move |fingerprint: u64| {
            let is_heavy = get_bit(may_be_heavy, usize::from(fingerprint as u16))
                && heavy_hitters.binary_search(&fingerprint).is_ok();
            (!is_heavy).then(|| mix(seed, fingerprint))
        };
        let visited = for_each_fingerprint(
            values,
            #[inline(always)]
            move |row, fingerprint| visit(row, fingerprint.and_then(rank)),
        );
        visited.map_err(unhashable)
    }

    /// Rows of a lower rank than this are in `level` or a lower one.
    pub fn rank_limit(&self, level: Level) -> u64 {
        (u64::MAX / u64::from(self.one_in)) >> (self.levels - 1 - level)
    }
}

/// A cursor over the ranks of one block's rows. Each call moves past the rows that it is asked about.
pub struct Ranks {
    /// Each level's [`SampleDesign::rank_limit`].
    limits: Vec<u64>,
    file_key: u64,
    /// The ranks that the block's rows have from their keys. It is empty if the design has no key.
    by_key: Vec<Option<u64>>,
    /// The position of the block's first row.
    start: u64,
    position: u64,
}

/// A row that the sample holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SampledRow {
    /// Its place among the rows that were asked about.
    pub place: u32,
    /// Its position in its file, as the module's introduction defines it.
    pub position: u64,
    /// Its level.
    pub level: Level,
}

impl Ranks {
    /// Takes the `values` of the key of `design` in the block's next rows.
    pub fn add_keys(&mut self, design: &SampleDesign, values: &ArrayRef) -> Result<(), Failure> {
        self.by_key.reserve(values.len());
        design.for_each_rank(values, |_, rank| self.by_key.push(rank))
    }

    /// For each of the next `rows` rows, whether the sample lacks it.
    pub fn next_unsampled(&mut self, rows: usize) -> BooleanArray {
        let (limit, first) = (self.limits[self.limits.len() - 1], self.advance(rows));
        if self.by_key.is_empty() {
            // With no branch in it, this loop over every row of the table is vectorised.
            let (file_key, mut words) = (self.file_key, vec![0; rows.div_ceil(64)]);
            let places: [u64; 512] = std::array::from_fn(|place| place as u64);
            for (words, first) in words.chunks_mut(places.len() / 64).zip((first..).step_by(places.len())) {
                let places = &places[..64 * words.len()];
                simd::mark_pairs(words, places, places, move |place, _| mix(file_key, first + place) >= limit);
            }
            return BooleanBuffer::new(words.into(), 0, rows).into();
        }
        BooleanBuffer::collect_bool(rows, |place| self.rank_at(first + place as u64) >= limit).into()
    }

    /// Those of the next `rows` rows that the sample holds, in order.
    pub fn next_sampled(&mut self, rows: usize) -> Vec<SampledRow> {
        let first = self.position;
        let is_sampled = !self.next_unsampled(rows).values();
        let describe = |place: usize| {
            let position = first + place as u64;
            let rank = self.rank_at(position);
            // Counting is quicker than searching, whose branches are unpredictable.
            SampledRow {
                place: place as u32,
                position,
                level: self.limits.iter().filter(|&&it| it <= rank).count() as Level,
            }
        };
        is_sampled.set_indices().map(describe).collect()
    }

    /// Those of the next rows that the sample may hold, level by level and then in order. The rows that `is_candidate`
    /// marks are in [`EXTREME_LEVEL`], as well as in any level that their ranks give them.
    pub fn next_by_level(&mut self, is_candidate: &BooleanBuffer) -> Vec<SampledRow> {
        let first = self.position;
        let mut by_level = vec![Vec::new(); self.limits.len()];
        self.next_sampled(is_candidate.len()).into_iter().for_each(|row| by_level[usize::from(row.level)].push(row));
        let candidate = |place| SampledRow { place, position: first + u64::from(place), level: EXTREME_LEVEL };
        by_level.push(is_candidate.set_indices_u32().map(candidate).collect());
        by_level.concat()
    }

    /// The rank of each of the block's rows that has a whole key, in rising order.
    pub fn of_whole_keys(self) -> Vec<u64> {
        let mut ranks = Vec::with_capacity(self.by_key.len());
        ranks.extend(self.by_key.into_iter().flatten());
        sort_hashes(&mut ranks);
        ranks
    }

    fn rank_at(&self, position: u64) -> u64 {
        match self.by_key.get((position - self.start) as usize) {
            Some(&Some(rank)) => rank,
            _ => mix(self.file_key, position),
        }
    }

    fn advance(&mut self, rows: usize) -> u64 {
        let first = self.position;
        self.position += rows as u64;
        first
    }
}

pub(super) fn approximate_rows(table: &Table) -> u64 {
    table.total_weight() / if table.format() == Format::Parquet { 1 } else { TEXT_BYTES_PER_ROW }
}
