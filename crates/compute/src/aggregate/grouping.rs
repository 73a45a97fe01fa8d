//! Hash-based grouping of a chunk's rows, for when the keys are too wide for [16-bit codes](super::key_codes), yet the
//! groups are few, or some are far larger than the rest.
//!
//! Invariant: after each key, two rows have the same code only if they agree on the keys so far. Keys are packed
//! into one mixed-radix code, so however many there are, a row usually costs one look-up: in a directly indexed array
//! when there are few possible codes, and otherwise in a hash table of integers.
//!
//! A page has to be put in order anyway, and its [alignment](super::alignment) finds any groups that are the same. So
//! where the groups are many, that gets all the rows.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use firstlight_storage::simd;

use super::column::Column;
use super::encoding::{Encoding, widen};
use super::error::failure;
use super::scatter::fold_by_group;
use crate::error::Result;

/// An array with this many slots for each row is still quicker than hashing.
const DIRECT_SLOTS_PER_ROW: u64 = 2;

/// Hashing is given up at this many groups. Up to there its table stays in the processor's nearer caches.
const MAX_HASHED_GROUPS: usize = 1 << 12;

/// How many rows are looked at to foresee that.
const PROBED_ROWS: usize = 1 << 10;

/// Codes stay below this, which leaves room for NULL's.
const MAX_CODES: u64 = u32::MAX as u64;

/// The groups, in no particular order. Several may have the same key.
pub(super) struct Groups {
    codes: Codes,
    /// One row of each group.
    pub representatives: Vec<u32>,
    /// How many rows each group has.
    sizes: Vec<u32>,
}

impl Groups {
    /// Groups `rows` rows by `keys`, or returns `None` if there turn out to be too many groups.
    pub fn among(keys: &[Column], rows: usize) -> Option<Groups> {
        let (first, others) = keys.split_first()?;
        let pack = |codes: Codes, key| codes.pack(Codes::of(key)?);
        let mut codes = others.iter().try_fold(Codes::of(first)?, pack)?;
        if codes.span > DIRECT_SLOTS_PER_ROW * rows as u64 {
            codes = Codes::by_hashing(codes.codes.iter().map(|&code| code.into()), MAX_HASHED_GROUPS)?;
        }
        let step = |(_, size), row: usize, _| (row as u32, size + 1);
        let merge = |a: (u32, u32), b: (u32, u32)| (a.0.max(b.0), a.1 + b.1);
        let slots = fold_by_group(&codes.codes, &codes.codes, codes.span as usize, step, merge);
        let (representatives, sizes) = slots.into_iter().filter(|&(_, size)| size > 0).unzip();
        Some(Groups { codes, representatives, sizes })
    }

    /// Given each group's position in the page, returns the position for each input row, and how many rows each
    /// position has.
    pub fn into_page_order(self, places: &[u32], page_rows: usize) -> (Vec<u32>, Vec<i64>) {
        let Codes { mut codes, span } = self.codes;
        let mut place_of_code = vec![0; span as usize];
        let mut sizes = vec![0; page_rows];
        for ((&representative, &size), &place) in self.representatives.iter().zip(&self.sizes).zip(places) {
            place_of_code[codes[representative as usize] as usize] = place;
            sizes[place as usize] += i64::from(size);
        }
        codes.iter_mut().for_each(|code| *code = place_of_code[*code as usize]);
        (codes, sizes)
    }
}

/// Every row's keys in their stored form, if all are plain numbers, and a few rows show that [`Groups::among`] would give up.
/// They then need not be copied into [`Column`]s and back.
pub(super) fn keys_of_many_groups(
    encodings: &[Encoding],
    keys: &[Vec<ArrayRef>],
    rows: usize,
) -> Result<Option<Vec<ArrayRef>>> {
    let is_plain = |batch: &ArrayRef| batch.data_type().is_primitive() && batch.null_count() == 0;
    let are_words = encodings.iter().all(|encoding| encoding.stored_type() != DataType::Binary);
    if rows < 4 * MAX_HASHED_GROUPS || !are_words || !keys.iter().flatten().all(is_plain) {
        return Ok(None);
    }
    let probe = |(encoding, batches): (&Encoding, &Vec<ArrayRef>)| -> Result<bool> {
        let step = batches[0].len().div_ceil(PROBED_ROWS);
        let places = UInt32Array::from_iter_values((0..batches[0].len() as u32).step_by(step));
        Ok(suggests_many_values(widen(&encoding.encode(&take(&batches[0], &places, None).map_err(failure)?)?), rows))
    };
    if !encodings.iter().zip(keys).try_fold(false, |any, key| probe(key).map(|many| any || many))? {
        return Ok(None);
    }
    let stored = |(encoding, batches): (&Encoding, &Vec<ArrayRef>)| {
        let batches = batches.iter().map(|batch| encoding.encode(batch)).collect::<Result<Vec<_>>>()?;
        concat(&Vec::from_iter(batches.iter().map(AsRef::as_ref))).map_err(failure)
    };
    encodings.iter().zip(keys).map(stored).collect::<Result<_>>().map(Some)
}

/// Whether the `probed` ones of so many `rows` show values that are too far apart to index, and probably too many to hash.
fn suggests_many_values(mut probed: Vec<i64>, rows: usize) -> bool {
    if simd::bounds(&probed).is_none_or(|(least, most)| most.abs_diff(least) <= DIRECT_SLOTS_PER_ROW * rows as u64) {
        return false;
    }
    probed.sort_unstable();
    let seen = |times: usize| probed.chunk_by(PartialEq::eq).filter(|equal| equal.len() == times).count();
    // Chao's estimate of how many values the probe has missed.
    seen(1).pow(2) / (2 * seen(2) + 2) > MAX_HASHED_GROUPS
}

/// A code for each row, each less than `span`.
struct Codes {
    codes: Vec<u32>,
    span: u64,
}

impl Codes {
    fn of(key: &Column) -> Option<Codes> {
        let (least, greatest) = key.bounds();
        let (entries, range) = (&key.words, greatest.abs_diff(least));
        // A dictionary has far fewer entries than there are rows, so hash the entries, however many are distinct.
        let (widest, max_distinct) = if key.codes().is_some() {
            (entries.len() as u64, entries.len())
        } else {
            (MAX_CODES - 1, MAX_HASHED_GROUPS)
        };
        // Words in a narrow range become codes by subtracting the least (frame of reference). Others are hashed.
        let Codes { codes, mut span } = match range < widest {
            true => {
                Codes { codes: simd::mapped(entries, move |word| word.wrapping_sub(least) as u32), span: range + 1 }
            }
            false => Codes::by_hashing(entries.iter().map(|&word| word as u64), max_distinct)?,
        };
        let mut codes = key.for_rows(codes);
        // NULL gets the code after all the others.
        key.nulls.iter().for_each(|nulls| simd::fill_where(&mut codes, nulls.inner(), false, span as u32));
        span += u64::from(key.nulls.is_some());
        Some(Codes { codes, span })
    }

    /// Appends the next key's codes as a further digit. If the result would not fit in 32 bits, the pairs are hashed.
    fn pack(mut self, next: Codes) -> Option<Codes> {
        let span = self.span * next.span;
        if span > MAX_CODES {
            let pairs = self.codes.iter().zip(&next.codes);
            return Codes::by_hashing(
                pairs.map(|(&code, &digit)| u64::from(code) << 32 | u64::from(digit)),
                MAX_HASHED_GROUPS,
            );
        }
        self.codes.iter_mut().zip(&next.codes).for_each(|(code, digit)| *code = *code * next.span as u32 + digit);
        Some(Codes { span, ..self })
    }

    /// Numbers the distinct words in order of appearance, unless there are more than `max_distinct`.
    fn by_hashing(words: impl ExactSizeIterator<Item = u64>, max_distinct: usize) -> Option<Codes> {
        // A slot holds one more than its word's number, so that a fresh table is all zeros.
        let mut slots = vec![0u32; (4 * max_distinct.min(words.len())).next_power_of_two()];
        let mask = slots.len() - 1;
        let (mut codes, mut distinct) = (vec![0; words.len()], Vec::new());
        for (code, word) in codes.iter_mut().zip(words) {
            let mut place = table_hash(word) & mask;
            while slots[place] != 0 && distinct[slots[place] as usize - 1] != word {
                place = (place + 1) & mask;
            }
            if slots[place] == 0 {
                if distinct.len() == max_distinct {
                    return None;
                }
                distinct.push(word);
                slots[place] = distinct.len() as u32;
            }
            *code = slots[place] - 1;
        }
        Some(Codes { codes, span: distinct.len() as u64 })
    }
}

/// A fast hash for the open-addressing table. It decides only a slot, so it does not affect the page.
fn table_hash(code: u64) -> usize {
    let product = u128::from(code) * 0x9e37_79b9_7f4a_7c15;
    ((((product >> 64) as u64) ^ product as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as usize
}
