//! Finds the rows whose [bucket](crate::ordering) holds more than one key. Any other bucket is a group as it is.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Int32Type, Int64Type};

use super::column::Column;
use crate::ordering::Buckets;

impl Buckets {
    /// Each row whose keys differ from those of its bucket's last row, and each such last row. Some are named twice.
    pub(super) fn contested_rows(&self, hashes: &[u32], keys: &[ArrayRef]) -> Vec<u32> {
        let mut rows = Vec::new();
        for key in keys {
            match key.data_type() {
                DataType::Int32 => self.find_differing(key.as_primitive::<Int32Type>().values(), &mut rows),
                DataType::Int64 => self.find_differing(key.as_primitive::<Int64Type>().values(), &mut rows),
                _ => {
                    let strings = key.as_binary::<i32>();
                    self.find(
                        |a, b| a != b && (hashes[a] != hashes[b] || strings.value(a) != strings.value(b)),
                        &mut rows,
                    );
                }
            }
            self.find_differing_nulls(key.nulls(), &mut rows);
        }
        rows
    }

    /// The same for keys that have a word for each row, and the same word under every NULL.
    pub(super) fn contested_rows_of_columns(&self, keys: &[Column]) -> Vec<u32> {
        let mut rows = Vec::new();
        for key in keys {
            self.find_differing(&key.words, &mut rows);
            self.find_differing_nulls(key.nulls.as_ref(), &mut rows);
        }
        rows
    }

    fn find_differing_nulls(&self, nulls: Option<&NullBuffer>, found: &mut Vec<u32>) {
        nulls.into_iter().for_each(|nulls| self.find(|a, b| nulls.is_valid(a) != nulls.is_valid(b), found));
    }

    fn find_differing<T: Copy + Eq>(&self, words: &[T], found: &mut Vec<u32>) {
        if self.last_rows.len() == words.len() {
            return;
        }
        let of_bucket = Vec::from_iter(self.last_rows.iter().map(|&row| words[row as usize]));
        for (row, (&word, &bucket)) in words.iter().zip(&self.of_row).enumerate() {
            if word != of_bucket[bucket as usize] {
                found.extend([row as u32, self.last_rows[bucket as usize]]);
            }
        }
    }

    fn find(&self, differ: impl Fn(usize, usize) -> bool, found: &mut Vec<u32>) {
        for (row, &bucket) in self.of_row.iter().enumerate() {
            let last = self.last_rows[bucket as usize];
            if differ(row, last as usize) {
                found.extend([row as u32, last]);
            }
        }
    }
}
