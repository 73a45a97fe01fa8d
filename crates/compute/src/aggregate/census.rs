//! What a *census* records for the estimator: how many rows each group has in blocks that are counted before they are read.
//!
//! Observations merge only by addition, so a group's greatest count in one block is kept as a sum of high powers.
//!
//! Invariant: a census adds nothing to any state.

use firstlight_model::BlockId;

use super::moments::READ_WHOLE;
use super::{Aggregation, measures};
use crate::error::Result;
use crate::page::Page;

/// The observations that hold the sum of a group's counts, and the sum of their powers.
const COUNTS: BlockId = READ_WHOLE - 2;
const POWERS: BlockId = READ_WHOLE - 1;

/// A chunk has under 2^30 rows, so a double holds this power. Its root overstates the greatest of 5,000 equal counts by 30%.
const POWER: i32 = 32;

/// Whether an observation with this number is of a census.
pub fn is_of_census(number: BlockId) -> bool {
    matches!(number, COUNTS | POWERS)
}

/// What a complete census says of one group.
#[derive(Clone, Copy, Debug, Default)]
pub struct GroupCensus {
    /// The group's rows in the whole scan.
    pub rows: f64,
    powers: f64,
}

impl GroupCensus {
    /// The most rows that the group has in any so many of the unread `blocks`, by Hölder's inequality.
    pub fn most_rows_in(self, blocks: f64) -> f64 {
        blocks * (self.powers / blocks.max(1.0)).powf(1.0 / f64::from(POWER))
    }
}

impl Aggregation {
    /// The census of one block. `groups` is any page of that block by the same keys, and `counts` has each group's rows.
    /// A block that `is_read` by the time the census is complete bounds no other.
    pub fn census_page(&self, groups: &Page, counts: &[f64], is_read: bool) -> Result<Page> {
        let mut columns = groups.batch().columns()[..=self.keys.len()].to_vec();
        for state in &self.layout.states {
            columns.push(state.of_no_rows(counts.len())?);
        }
        // Every observation is as wide as the totals.
        let padded = |amounts: Vec<f64>| {
            let mut all = vec![amounts];
            all.resize(self.measures().len(), vec![0.0; counts.len()]);
            all
        };
        let powers = counts.iter().map(|count| if is_read { 0.0 } else { count.powi(POWER) });
        let observations = [(COUNTS, padded(counts.to_vec())), (POWERS, padded(powers.collect()))];
        columns.push(measures::observe(&observations, &vec![1; counts.len()])?);
        self.page(columns)
    }

    /// What the census has counted of each row of `page`.
    pub fn census(&self, page: &Page) -> Vec<GroupCensus> {
        let Some(observations) = self.observations(page) else { return vec![GroupCensus::default(); page.rows()] };
        let amount = |row, number| observations.of(row).find(|it| it.block == number).map_or(0.0, |it| it.measures[0]);
        (0..page.rows()).map(|row| GroupCensus { rows: amount(row, COUNTS), powers: amount(row, POWERS) }).collect()
    }
}
