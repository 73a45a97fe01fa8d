//! Notices a key that files which the sample lacks have made larger than any that its build counted.
//!
//! Intervals leave room only for unseen keys as large as the build's largest. The other files are read before the first
//! estimate, so a reducer has all their rows, and withholds the estimate if they break that bound.

use std::collections::HashMap;

use firstlight_model::Scan;
use firstlight_storage::tables::Sample;

use crate::error::{Error, Result};

/// A key with over one in this many of a partition's rows is sure to be counted.
const COUNTERS: usize = 4096;

/// Lower bounds on the rows of a partition's largest keys: a Misra-Gries summary.
#[derive(Clone)]
pub(super) struct KeySizes {
    rows_max: f64,
    rows: HashMap<u64, f64>,
}

impl KeySizes {
    /// `None` if the sample's build has counted all that the scan reads. Joins make at most so many `copies` of a row.
    pub(super) fn new(sample: &Sample, scan: &Scan, copies: f64) -> Option<KeySizes> {
        let largest = (!scan.is_covered_by_sample()).then(|| sample.largest_key_rows())??;
        Some(KeySizes { rows_max: largest.max(1) as f64 * copies, rows: HashMap::new() })
    }

    /// Counts more `rows` of the key with this `hash`, and fails if it has too many.
    pub(super) fn add(&mut self, hash: u64, rows: f64) -> Result<()> {
        let counted = self.rows.entry(hash).or_default();
        *counted += rows;
        if *counted > self.rows_max {
            return Err(Error::refusal("A new file has a key with more rows than the table's sample allows for"));
        }
        if self.rows.len() > 2 * COUNTERS {
            let mut counts = Vec::from_iter(self.rows.values().copied());
            let median = *counts.select_nth_unstable_by(COUNTERS, f64::total_cmp).1;
            self.rows.values_mut().for_each(|rows| *rows -= median);
            self.rows.retain(|_, rows| *rows > 0.0);
        }
        Ok(())
    }
}
