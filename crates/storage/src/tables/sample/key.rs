//! The column by which a table is sampled, if it is: how its values are hashed, and which of them are heavy hitters.
//!
//! A value's *fingerprint* is the `xxh3_64` of its bytes: those of a string or a blob, or else the 16 little-endian bytes
//! of the integer that it is stored as (a decimal's digits, a date's days, a timestamp's ticks). So it depends neither on
//! the width of an integer nor on a file's encoding.
//!
//! A key with a large share of the rows cannot be sampled whole. In the sample it would swamp its level, and outside it
//! would bias every estimate with no sign of that. So the rows of such *heavy hitters*, and those with a NULL key, are
//! ranked by their addresses instead. All other keys are *whole*.
//!
//! Invariant: the heavy hitters are fixed in the sample's design before it is built. They are found from a part of the
//! table, and a wrong guess costs precision, but never a right answer.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef, AsArray, downcast_integer_array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type};
use arrow::error::ArrowError;
use firstlight_model::{BlockId, Failure, SampleKey, mix};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::design::approximate_rows;
use crate::tables::indexing::indexing_threads;
use crate::tables::{Format, Table, sql_type_name};

/// Heavy hitters are looked for in this many blocks, one at random from each equal part of the table. A fixed stride could
/// miss a key that has the same place in every file. `table add` waits for the survey.
const SURVEYED_BLOCKS: u32 = 256;
/// The most rows that are read of all those blocks. Text is several times as costly to read.
const SURVEYED_PARQUET_ROWS: u64 = 32 << 20;
const SURVEYED_TEXT_ROWS: u64 = 8 << 20;
/// The most of those rows whose keys are counted.
const COUNTED_ROWS: u64 = 1 << 21;
/// Among millions of small keys, some are counted several times by chance. None is counted this often.
const SIGNIFICANT_COUNT: u64 = 16;
/// A heavy hitter has this many times the rows of the mean key, or else one row in [`ALWAYS_HEAVY_ONE_IN`].
const HEAVY_TIMES_MEAN: u64 = 8;
const ALWAYS_HEAVY_ONE_IN: u64 = 100;
/// The list is in every plan of a build and in the catalog. This many hold half the rows of a Zipf distribution.
const HEAVY_HITTERS_MAX: usize = 1024;

/// The fingerprint of each of a key column's values, and `None` for NULL.
pub(super) fn fingerprints(values: &ArrayRef) -> Result<Vec<Option<u64>>, ArrowError> {
    let mut all = Vec::with_capacity(values.len());
    for_each_fingerprint(values, |_, fingerprint| all.push(fingerprint)).map(|()| all)
}

/// Gives `visit` each row's number, and what [`fingerprints`] has for it.
pub(super) fn for_each_fingerprint(
    values: &ArrayRef,
    mut visit: impl FnMut(usize, Option<u64>),
) -> Result<(), ArrowError> {
    #[inline(always)]
    fn of_integers<T: Copy + Into<i128>>(
        (integers, nulls): (&[T], Option<&NullBuffer>),
        mut visit: impl FnMut(usize, Option<u64>),
    ) {
        for (row, &integer) in integers.iter().enumerate() {
            let is_valid = nulls.is_none_or(|nulls| nulls.is_valid(row));
            visit(row, is_valid.then_some(xxh3_64(&integer.into().to_le_bytes())));
        }
    }
    let array = values.as_ref();
    downcast_integer_array!(
        array => of_integers((array.values(), array.nulls()), visit),
        DataType::Decimal128(..) => of_integers((array.as_primitive::<Decimal128Type>().values(), array.nulls()), visit),
        DataType::Binary => array.as_binary::<i32>().iter().enumerate().for_each(|(row, it)| visit(row, it.map(xxh3_64))),
        DataType::Dictionary(_, of_values) => for_each_fingerprint(&cast(array, of_values)?, visit)?,
        other => match hashed_type(other) {
            Some(hashed) => for_each_fingerprint(&cast(array, &hashed)?, visit)?,
            None => return Err(ArrowError::InvalidArgumentError(format!("{other} is no type for a key"))),
        }
    );
    Ok(())
}

/// The type in which a key of this type is hashed. Floats have none, since equal ones may differ in their bits.
fn hashed_type(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    match data_type {
        integer if integer.is_integer() => Some(integer.clone()),
        Date32 | Date64 | Timestamp(..) => Some(Int64),
        &(Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale)) => {
            Some(Decimal128(digits, scale))
        }
        Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Some(Binary),
        _ => None,
    }
}

pub(super) fn unhashable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot hash the column that the table is sampled by ({error}); choose another"))
}

impl Table {
    /// The key for sampling this table by the column `name`. That is the `former` key if it still serves, so that new
    /// files can extend its sample.
    pub fn sample_key(&self, name: &str, former: Option<&SampleKey>) -> Result<SampleKey, Failure> {
        let column = self.key_column(name)?;
        let survey = self.survey(column)?;
        let name = self.schema().field(column).name().clone();
        let still_serves = |former: &&SampleKey| {
            let largest_whole_rows = survey.rows_of_largest_but(&former.heavy_hitters);
            (former.column, &former.name) == (column, &name)
                && largest_whole_rows <= (2 * former.largest_whole_rows).max(survey.rows_of(SIGNIFICANT_COUNT))
        };
        if let Some(former) = former.filter(still_serves) {
            return Ok(former.clone());
        }
        let heavy_hitters = survey.heavy_hitters();
        Ok(SampleKey { column, name, largest_whole_rows: survey.rows_of_largest_but(&heavy_hitters), heavy_hitters })
    }

    fn key_column(&self, name: &str) -> Result<usize, Failure> {
        let fields = self.schema().fields();
        let in_any_case = || fields.iter().position(|field| field.name().eq_ignore_ascii_case(name));
        let Some(column) = fields.iter().position(|field| field.name() == name).or_else(in_any_case) else {
            let names = Vec::from_iter(fields.iter().map(|field| field.name().as_str())).join(", ");
            return Err(Failure::Permanent(format!("there is no column {name} to sample by; the table has {names}")));
        };
        let data_type = fields[column].data_type();
        hashed_type(data_type).map(|_| column).ok_or_else(|| {
            Failure::Permanent(format!(
                "cannot sample by {name}, which is a {}; choose a column of ids: integers, decimals, text or times",
                sql_type_name(data_type)
            ))
        })
    }

    /// Counts keys in a part of the table. The result depends only on the table's files.
    fn survey(&self, column: usize) -> Result<Survey, Failure> {
        let (table_rows, blocks) = (approximate_rows(self), u64::from(self.block_count().min(SURVEYED_BLOCKS)));
        let most_rows = if self.format() == Format::Parquet { SURVEYED_PARQUET_ROWS } else { SURVEYED_TEXT_ROWS };
        let rows_in_blocks = table_rows * blocks / u64::from(self.block_count().max(1));
        let one_in = rows_in_blocks.min(most_rows).div_ceil(COUNTED_ROWS).max(1);
        let drawn_from = |place| self.draw_keys(self.block_in_part(place, blocks), column, most_rows / blocks, one_in);
        let threads = indexing_threads(self.definition())?;
        let drawn = threads.install(|| (0..blocks).into_par_iter().map(drawn_from).collect::<Result<Vec<_>, _>>())?;

        let mut survey = Survey { counts: HashMap::new(), rows: 0, table_rows };
        for fingerprint in drawn.into_iter().flatten() {
            survey.rows += 1;
            fingerprint.into_iter().for_each(|fingerprint| *survey.counts.entry(fingerprint).or_default() += 1);
        }
        Ok(survey)
    }

    /// A block at random from the part at this `place`, if the table is cut into so many equal `parts`.
    pub(super) fn block_in_part(&self, place: u64, parts: u64) -> BlockId {
        let [first, end] = [place, place + 1].map(|place| place * u64::from(self.block_count()) / parts);
        (first + mix(place, parts) % (end - first)) as BlockId
    }

    /// The fingerprints of one row in `one_in`, drawn at random from about the first `most_rows` of a block.
    fn draw_keys(
        &self,
        block: BlockId,
        column: usize,
        most_rows: u64,
        one_in: u64,
    ) -> Result<Vec<Option<u64>>, Failure> {
        let (mut drawn, mut rows) = (Vec::new(), 0);
        if self.refuse_lost(block..block + 1).is_err() {
            return Ok(drawn);
        }
        for batch in self.batches(block, &[column])? {
            for fingerprint in fingerprints(batch?.column(0)).map_err(unhashable)? {
                drawn.extend((mix(block.into(), rows) <= u64::MAX / one_in).then_some(fingerprint));
                rows += 1;
            }
            if rows >= most_rows {
                break;
            }
        }
        Ok(drawn)
    }
}

/// How often each key occurs among some of a table's rows.
struct Survey {
    /// By fingerprint.
    counts: HashMap<u64, u64>,
    /// The rows that were counted, including those with a NULL key.
    rows: u64,
    table_rows: u64,
}

impl Survey {
    /// Their fingerprints, in rising order.
    fn heavy_hitters(&self) -> Vec<u64> {
        let mean = self.counts.values().sum::<u64>() / (self.counts.len() as u64).max(1);
        let least = (HEAVY_TIMES_MEAN * mean).min(self.rows / ALWAYS_HEAVY_ONE_IN).max(2 * SIGNIFICANT_COUNT);
        let mut heavy = Vec::from_iter(self.counts.iter().filter(|&(_, &count)| count >= least));
        heavy.sort_unstable_by_key(|&(&fingerprint, &count)| (std::cmp::Reverse(count), fingerprint));
        let mut fingerprints = Vec::from_iter(heavy.iter().take(HEAVY_HITTERS_MAX).map(|it| *it.0));
        fingerprints.sort_unstable();
        fingerprints
    }

    /// About how many of the table's rows the largest key has, of those that are not among `heavy_hitters`.
    fn rows_of_largest_but(&self, heavy_hitters: &[u64]) -> u64 {
        let others = self.counts.iter().filter(|(fingerprint, _)| heavy_hitters.binary_search(fingerprint).is_err());
        let count = others.map(|(_, &count)| count).max().unwrap_or(0);
        if count >= SIGNIFICANT_COUNT { self.rows_of(count) } else { count }
    }

    fn rows_of(&self, count: u64) -> u64 {
        count.max(count * self.table_rows / self.rows.max(1))
    }
}
