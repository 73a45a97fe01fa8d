//! Finds a chunk's groups without hashing a row, where its keys can take few combinations of values.
//!
//! Each key is one digit of a 16-bit code: its place in its dictionary, or its distance from the least value. A single
//! key with a dictionary so costs nothing at all. The keys of the codes that occur are then read back from their digits.
//!
//! Invariant: rows with the same code have the same keys. Several codes may stand for one group.

use arrow::array::ArrayRef;
use arrow::buffer::ScalarBuffer;
use firstlight_storage::simd;

use super::alignment::Alignment;
use super::coded_groups::{CodedGroups, count_codes};
use super::column::Column;
use super::routes::RowGroups;
use super::{arrange_keys, hash};
use crate::error::Result;

/// The totals of more codes would not stay in the processor's nearer caches.
const CODES_MAX: usize = 1 << 14;

/// Up to this many codes cost less than a pass over the rows to make them fewer.
const FEW_CODES: usize = 64;

pub(super) struct KeyCodes<'a> {
    digits: Vec<Digit<'a>>,
    rows: usize,
    /// Every code is less than this.
    span: usize,
}

struct Digit<'a> {
    key: &'a Column,
    /// The word that zero stands for, or `None` if the digit is a place in the key's dictionary.
    least: Option<i64>,
    /// How many values the digit has. If the key has NULLs, the last is theirs.
    radix: usize,
}

impl<'a> KeyCodes<'a> {
    /// `None` if the `keys` of these `rows` have too many combinations.
    pub fn of(keys: &'a [Column], rows: usize) -> Option<KeyCodes<'a>> {
        let digits = keys.iter().map(Digit::of).collect::<Option<Vec<_>>>()?;
        let span = digits.iter().try_fold(1, |span, digit| Some(span * digit.radix).filter(|&it| it <= CODES_MAX))?;
        (span <= 2 * rows).then_some(KeyCodes { digits, rows, span })
    }

    /// The hash and key columns of the chunk's page, and each row's place in that.
    pub fn into_groups(self) -> Result<(Vec<ArrayRef>, RowGroups)> {
        let codes = self.codes();
        let counts = count_codes(&codes, None, self.span);
        let used = Vec::from_iter((0..self.span).filter(|&code| counts[code] > 0));
        let (mut keys, mut weight) = (Vec::new(), self.span);
        for digit in &self.digits {
            weight /= digit.radix;
            keys.push(digit.stored(used.iter().map(|code| code / weight % digit.radix))?);
        }
        let alignment = Alignment::of_rows(&hash::of_keys(&keys, used.len()), &keys)?;
        let (mut group_of_code, mut sizes) = (vec![0; self.span], vec![0; alignment.groups()]);
        for (&code, &group) in used.iter().zip(alignment.targets()) {
            group_of_code[code] = group;
            sizes[group as usize] += counts[code];
        }
        let mut groups = CodedGroups { codes, group_of_code };
        if self.span > 4 * sizes.len().max(FEW_CODES) {
            groups = groups.with_a_code_for_each_of(sizes.len());
        }
        Ok((arrange_keys(&alignment, &keys)?, RowGroups::coded(groups, sizes)))
    }

    fn codes(&self) -> ScalarBuffer<u16> {
        let Some((first, others)) = self.digits.split_first() else { return vec![0; self.rows].into() };
        others.iter().fold(first.for_rows(), |codes, digit| {
            let radix = digit.radix as u16;
            simd::zipped(&codes, &digit.for_rows(), move |code, next| code * radix + next).into()
        })
    }
}

impl<'a> Digit<'a> {
    fn of(key: &'a Column) -> Option<Digit<'a>> {
        let ((least, greatest), entries) = (key.bounds(), key.words.len());
        let range = greatest.abs_diff(least).saturating_add(1);
        let (least, values) = match key.codes() {
            Some(_) if entries <= FEW_CODES || entries as u64 <= range => (None, entries as u64),
            _ => (Some(least), range),
        };
        (values <= CODES_MAX as u64).then(|| Digit {
            key,
            least,
            radix: values as usize + usize::from(key.nulls.is_some()),
        })
    }

    fn for_rows(&self) -> ScalarBuffer<u16> {
        let least = self.least.unwrap_or(0);
        let distances = || simd::mapped(&self.key.words, move |word| word.wrapping_sub(least) as u16);
        let digits = match self.key.codes() {
            Some(codes) if self.least.is_none() => codes.clone(),
            Some(codes) => simd::Dictionary::new(&distances()).expand(codes).into(),
            None => distances().into(),
        };
        let Some(nulls) = &self.key.nulls else { return digits };
        let mut digits = Vec::from(digits);
        simd::fill_where(&mut digits, nulls.inner(), false, self.radix as u16 - 1);
        digits.into()
    }

    /// The keys that some `values` of this digit stand for, in their stored form.
    fn stored(&self, values: impl Iterator<Item = usize> + Clone) -> Result<ArrayRef> {
        let nulls = self.key.nulls.as_ref().map(|_| values.clone().map(|value| value + 1 < self.radix).collect());
        let word = |value: usize| match self.least {
            Some(least) => least.wrapping_add(value as i64),
            None => self.key.words.get(value).copied().unwrap_or(0),
        };
        self.key.store(values.map(word).collect(), nulls)
    }
}
