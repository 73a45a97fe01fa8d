//! HyperLogLog sketches, for `approx_distinct`.
//!
//! Invariant: a sketch's bytes depend only on its registers. The *sparse* form lists the registers that are not zero,
//! in order, three bytes each, and is used while it is shorter. The *dense* form has a byte for every register. A
//! sketch's length tells which it is.

use arrow::array::ArrayRef;
use firstlight_model::mix;
use firstlight_storage::simd;

use super::{ComparedArgument, GroupedRows};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::{binary_of, binary_rows};
use crate::aggregate::hash;
use crate::error::Result;

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
const MAX_RANK: usize = (64 - INDEX_BITS) as usize + 1;
const SPARSE_ENTRY_BYTES: usize = 3;

/// A register's index and rank.
type Register = (u16, u8);

pub(super) fn accumulate(input: &ComparedArgument, rows: &GroupedRows) -> Result<ArrayRef> {
    let register = |hash: u64| {
        let rank = ((hash << INDEX_BITS).leading_zeros() as usize + 1).min(MAX_RANK);
        ((hash >> (64 - INDEX_BITS)) as u16, rank as u8)
    };
    let digests = match input.plain_strings(rows)? {
        Some(batches) => Vec::from_iter(batches.iter().map(hash::digests)).concat(),
        None => input.column(rows)?.digests(),
    };
    let registers: Vec<Register> = simd::mapped(&simd::mapped(&digests, |digest| mix(0, digest)), register);
    let mut sketches = Sketches::new();
    rows.for_each_group(&input.selection, &registers, |group| {
        group.iter().for_each(|&register| sketches.raise(register));
        sketches.end_group();
    });
    binary_of(&sketches.ends, sketches.bytes)
}

pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment) -> Result<ArrayRef> {
    let rows = binary_rows(columns);
    let mut sketches = Sketches::new();
    for sources in alignment.sources() {
        sources.iter().for_each(|&source| sketches.absorb(rows[source as usize]));
        sketches.end_group();
    }
    binary_of(&sketches.ends, sketches.bytes)
}

/// How many distinct values a sketch has seen. This is the improved estimator of Ertl's "New cardinality estimation
/// algorithms for HyperLogLog sketches" (2017), which needs no tables of bias. Its correction for full registers is
/// left out, since it matters only near 2⁶⁴ values.
pub(in crate::aggregate) fn estimate(sketch: &[u8]) -> i64 {
    let mut histogram = [0u32; MAX_RANK + 1];
    if sketch.len() == REGISTERS {
        sketch.iter().for_each(|&rank| histogram[usize::from(rank)] += 1);
    } else {
        histogram[0] = (REGISTERS - sketch.len() / SPARSE_ENTRY_BYTES) as u32;
        sparse_registers(sketch).for_each(|(_, rank)| histogram[usize::from(rank)] += 1);
    }
    let registers = REGISTERS as f64;
    let filled = histogram[1..].iter().rev().fold(0.0, |sum, &count| (sum + f64::from(count)) / 2.0);
    let empty = registers * sigma(f64::from(histogram[0]) / registers);
    (registers * registers / (2.0 * std::f64::consts::LN_2) / (filled + empty)).round() as i64
}

/// `x + Σ x^(2^k) × 2^(k-1)` over k from 1, which is infinite for an empty sketch.
fn sigma(x: f64) -> f64 {
    let (mut sum, mut power, mut weight) = (x, x, 1.0);
    loop {
        power *= power;
        let next = sum + power * weight;
        if next == sum {
            return sum;
        }
        sum = next;
        weight *= 2.0;
    }
}

fn sparse_registers(sketch: &[u8]) -> impl Iterator<Item = Register> {
    sketch.as_chunks().0.iter().map(|&[low, high, rank]| (u16::from_le_bytes([low, high]), rank))
}

/// Builds a column of sketches, a group at a time.
struct Sketches {
    ranks: Vec<u8>,
    /// A bit for each register that is not zero, unless `dense`, and a bit for each word of those that has any.
    nonzero: [u64; REGISTERS / 64],
    nonzero_words: [u64; REGISTERS / 64 / 64],
    dense: bool,
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Sketches {
    fn new() -> Sketches {
        Sketches {
            ranks: vec![0; REGISTERS],
            nonzero: [0; _],
            nonzero_words: [0; _],
            dense: false,
            bytes: Vec::new(),
            ends: Vec::new(),
        }
    }

    fn raise(&mut self, (index, rank): Register) {
        let index = usize::from(index) % REGISTERS;
        self.ranks[index] = rank.max(self.ranks[index]);
        self.nonzero[index / 64] |= 1 << (index % 64);
        self.nonzero_words[index / 64 / 64] |= 1 << (index / 64 % 64);
    }

    fn absorb(&mut self, sketch: &[u8]) {
        if sketch.len() == REGISTERS {
            self.dense = true;
            self.ranks.iter_mut().zip(sketch).for_each(|(register, &rank)| *register = rank.max(*register));
        } else {
            sparse_registers(sketch).for_each(|register| self.raise(register));
        }
    }

    fn end_group(&mut self) {
        let words = std::mem::take(&mut self.nonzero_words).into_iter().enumerate().flat_map(set_bits);
        let count: u32 = words.clone().map(|word| self.nonzero[word].count_ones()).sum();
        if self.dense || count as usize * SPARSE_ENTRY_BYTES >= REGISTERS {
            self.bytes.extend_from_slice(&self.ranks);
            self.ranks.fill(0);
            self.nonzero.fill(0);
        } else {
            words.flat_map(|word| set_bits((word, std::mem::take(&mut self.nonzero[word])))).for_each(|index| {
                let [low, high] = (index as u16).to_le_bytes();
                self.bytes.extend([low, high, std::mem::take(&mut self.ranks[index])]);
            });
        }
        self.dense = false;
        self.ends.push(self.bytes.len());
    }
}

/// The positions of the set `bits` of one `word` of a bitmap.
fn set_bits((word, mut bits): (usize, u64)) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| 64 * word + bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        position
    })
}
