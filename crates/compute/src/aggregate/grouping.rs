//! Finds the groups among a chunk's rows.
//!
//! Invariant: after each key, two rows have the same code exactly when they agree on the keys so far. Keys are packed
//! into one code like the digits of a number, so however many there are, a row usually costs one look-up: in a plain
//! array when there are few possible codes, and otherwise in a hash table of integers.

use super::column::{Column, for_each_null};

/// An array with this many slots for each row is still quicker than hashing.
const DIRECT_SLOTS_PER_ROW: u128 = 2;

/// One more than the greatest possible code.
const CODE_SPACE: u128 = 1 << 64;

/// Numbers the groups in order of appearance. Returns each row's group, and each group's first row.
pub(super) fn number_groups(keys: &[Column], rows: usize) -> (Vec<u32>, Vec<u32>) {
    match keys.iter().map(Codes::of).reduce(Codes::pack) {
        Some(codes) => codes.number(),
        None => (vec![0; rows], vec![0]),
    }
}

/// A code for each row, each less than `span`.
struct Codes {
    codes: Vec<u64>,
    span: u128,
}

impl Codes {
    fn of(key: &Column) -> Codes {
        let (least, greatest) = key.bounds();
        let codes = key.words.iter().map(|word| word.wrapping_sub(least) as u64).collect();
        let mut codes = Codes { codes, span: u128::from(greatest.abs_diff(least)) + 1 };
        if key.nulls.is_some() {
            if codes.span == CODE_SPACE {
                codes = codes.compact();
            }
            for_each_null(key.nulls.as_ref(), |row| codes.codes[row] = codes.span as u64);
            codes.span += 1;
        }
        codes
    }

    fn pack(mut self, mut next: Codes) -> Codes {
        while self.span.saturating_mul(next.span) >= CODE_SPACE {
            if self.span > next.span {
                self = self.compact();
            } else {
                next = next.compact();
            }
        }
        self.codes.iter_mut().zip(&next.codes).for_each(|(code, digit)| *code = *code * next.span as u64 + digit);
        self.span *= next.span;
        self
    }

    /// The same groups, with a span of at most the number of rows.
    fn compact(&self) -> Codes {
        let (groups, first_rows) = self.number();
        Codes { codes: groups.into_iter().map(u64::from).collect(), span: first_rows.len() as u128 }
    }

    fn number(&self) -> (Vec<u32>, Vec<u32>) {
        if self.span <= DIRECT_SLOTS_PER_ROW * self.codes.len() as u128 {
            self.number_directly()
        } else {
            self.number_by_hashing()
        }
    }

    // In both tables a slot holds one more than its group's number, so that a fresh table is all zeros.

    fn number_directly(&self) -> (Vec<u32>, Vec<u32>) {
        let mut slots = vec![0u32; self.span as usize];
        let mut first_rows = Vec::new();
        let groups = self.codes.iter().enumerate().map(|(row, &code)| {
            let slot = &mut slots[code as usize];
            if *slot == 0 {
                first_rows.push(row as u32);
                *slot = first_rows.len() as u32;
            }
            *slot - 1
        });
        (groups.collect(), first_rows)
    }

    fn number_by_hashing(&self) -> (Vec<u32>, Vec<u32>) {
        let rows = self.codes.len();
        let mut slots = vec![0u32; (2 * rows).next_power_of_two()];
        let mask = slots.len() - 1;
        let mut first_rows = Vec::with_capacity(rows);
        let mut group_codes = Vec::with_capacity(rows);
        let groups = self.codes.iter().enumerate().map(|(row, &code)| {
            let mut place = scatter(code) & mask;
            loop {
                let slot = &mut slots[place];
                if *slot == 0 {
                    first_rows.push(row as u32);
                    group_codes.push(code);
                    *slot = first_rows.len() as u32;
                    return *slot - 1;
                }
                if group_codes[*slot as usize - 1] == code {
                    return *slot - 1;
                }
                place = (place + 1) & mask;
            }
        });
        (groups.collect(), first_rows)
    }
}

/// A quick hash that decides only where a code sits in the table, and so leaves no trace in the page.
fn scatter(code: u64) -> usize {
    let product = u128::from(code) * 0x9e37_79b9_7f4a_7c15;
    ((((product >> 64) as u64) ^ product as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as usize
}
