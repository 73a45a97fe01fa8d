//! Finds a table's *ids*: the columns with so many distinct values that they get samples of keys by themselves.
//!
//! Invariant: the choice depends only on the table's files. A wrong one costs storage or intervals, and never an answer.

use std::cmp::Reverse;
use std::collections::HashSet;

use arrow::datatypes::DataType;
use firstlight_model::{BlockId, Failure, mix};
use rayon::prelude::*;

use super::design::approximate_rows;
use super::key::{fingerprints, unhashable};
use super::writer::decoded_bytes;
use crate::tables::Table;
use crate::tables::indexing::indexing_threads;

/// An id has at least this many values. The rows of a smaller column can be counted by the group.
const VALUES_MIN: f64 = 100_000.0;
/// The pilot must itself see this many, since a column that the table is sorted by looks new in every block.
const SEEN_VALUES_MIN: f64 = 4000.0;
/// Longer values are free text.
const VALUE_BYTES_MAX: usize = 80;

/// The pilot reads the first few batches of so many blocks, and at most so many columns.
const PILOT_BLOCKS: u64 = 32;
const PILOT_BATCHES: usize = 4;
const PILOT_COLUMNS: usize = 64;
/// It keeps one distinct value in this many, by its hash.
const KEPT_ONE_IN: u64 = 16;

/// Data cannot tell an id from an amount in cents or a time in seconds, so these ends of a name come first.
const ID_ENDINGS: [&str; 9] = ["id", "key", "number", "_no", "code", "user", "customer", "session", "email"];
/// A column with another name is taken only if its values recur this often among the pilot's rows.
const UNNAMED_ROWS_PER_VALUE_MIN: f64 = 1.5;

/// Values that recur less often than this may be unique to their rows, since the pilot counts them only roughly.
const REPEATED_ROWS_PER_VALUE_MIN: f64 = 1.1;

/// What the pilot has seen of one column in some blocks.
#[derive(Clone, Default)]
struct Seen {
    kept: HashSet<u64>,
    rows: usize,
    bytes: usize,
}

impl Table {
    /// The names of the columns that look like ids, the likeliest first. This reads about a million rows.
    pub fn ids(&self) -> Result<Vec<String>, Failure> {
        let name_of = |column: usize| self.schema().field(column).name();
        let is_named = |column: usize| ID_ENDINGS.iter().any(|end| name_of(column).to_lowercase().ends_with(end));
        let mut columns = Vec::from_iter(0..self.schema().fields().len());
        columns.retain(|&column| may_be_id(self.schema().field(column).data_type()));
        columns.sort_by_key(|&column| !is_named(column));
        columns.truncate(PILOT_COLUMNS);
        columns.sort_unstable();
        let blocks = u64::from(self.block_count()).min(PILOT_BLOCKS);
        if columns.is_empty() || blocks == 0 {
            return Ok(Vec::new());
        }
        let look = |place| self.look_at(self.block_in_part(place, blocks), &columns);
        let threads = indexing_threads(self.definition())?;
        let by_block = threads.install(|| (0..blocks).into_par_iter().map(look).collect::<Result<Vec<_>, _>>())?;

        let mut ids = Vec::new();
        for (place, &column) in columns.iter().enumerate() {
            let [half, all] = [2, 1].map(|step| Seen::of_all(by_block.iter().step_by(step).map(|it| &it[place])));
            // Heaps' law: distinct values grow as a power of the rows.
            let exponent = if blocks > 1 { (all.values() / half.values()).log2().clamp(0.0, 1.0) } else { 1.0 };
            let values = all.values() * (approximate_rows(self) as f64 / all.rows as f64).max(1.0).powf(exponent);
            let recurs = all.rows as f64 >= UNNAMED_ROWS_PER_VALUE_MIN * all.values();
            let is_large = all.values() >= SEEN_VALUES_MIN && values >= VALUES_MIN;
            if is_large && all.bytes <= VALUE_BYTES_MAX * all.rows && (is_named(column) || recurs) {
                let repeats = is_named(column) && all.rows as f64 >= REPEATED_ROWS_PER_VALUE_MIN * all.values();
                ids.push((Reverse((is_named(column), values as u64)), column, repeats));
            }
        }
        ids.sort_unstable();
        // An id that is unique to its row serves only lookups, so two of those must not crowd out one that is counted.
        if let Some(place @ 2..) = ids.iter().position(|&(.., repeats)| repeats) {
            ids[1..=place].rotate_right(1);
        }
        Ok(ids.into_iter().map(|(_, column, _)| name_of(column).clone()).collect())
    }

    fn look_at(&self, block: BlockId, columns: &[usize]) -> Result<Vec<Seen>, Failure> {
        let mut seen = vec![Seen::default(); columns.len()];
        if self.refuse_lost(block..block + 1).is_err() {
            return Ok(seen);
        }
        for batch in self.batches(block, columns)?.take(PILOT_BATCHES) {
            let batch = batch?;
            for (place, seen) in seen.iter_mut().enumerate() {
                let values = fingerprints(batch.column(place)).map_err(unhashable)?.into_iter().flatten();
                seen.kept.extend(values.filter(|&value| mix(0, value).is_multiple_of(KEPT_ONE_IN)));
                seen.rows += batch.num_rows();
                seen.bytes += decoded_bytes(&batch.project(&[place]).map_err(unhashable)?);
            }
        }
        Ok(seen)
    }
}

impl Seen {
    fn of_all<'a>(parts: impl Iterator<Item = &'a Seen>) -> Seen {
        parts.fold(Seen::default(), |mut all, part| {
            all.kept.extend(&part.kept);
            Seen { rows: all.rows + part.rows, bytes: all.bytes + part.bytes, ..all }
        })
    }

    fn values(&self) -> f64 {
        (self.kept.len() as u64 * KEPT_ONE_IN) as f64
    }
}

fn may_be_id(data_type: &DataType) -> bool {
    use DataType::*;
    let is_text = matches!(data_type, Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | FixedSizeBinary(_));
    is_text || matches!(data_type, Int32 | Int64 | UInt32 | UInt64 | Decimal128(_, 0))
}
