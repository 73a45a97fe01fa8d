//! Finds the rows that could be their group's first or last in some order, from the leading key of that order alone.

use std::slice::from_ref;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;

use super::Aggregation;
use super::column::Column;
use super::encoding::Encoding;
use super::grouper::group;
use crate::budget::reserve_if_large;
use crate::error::Result;

impl Aggregation {
    /// Marks those of the `wanted` rows whose rank is NULL, or is the greatest, or else the least, of those with the same
    /// `keys`, which are the first of the aggregation's.
    /// The `ranks` must be numbers or times. `None` if they do not fit in words.
    pub fn contenders(
        &self,
        keys: &[ArrayRef],
        (ranks, is_greatest): (&ArrayRef, bool),
        wanted: &BooleanBuffer,
    ) -> Result<Option<BooleanBuffer>> {
        let encoding = Encoding::of(ranks.data_type())?;
        if encoding.stored_type() == DataType::Binary {
            return Ok(None);
        }
        reserve_if_large(ranks.len() * (2 + keys.len()) * size_of::<u64>())?;
        let (_, groups) =
            group(&self.keys[..keys.len()], keys.iter().map(|key| vec![key.clone()]).collect(), ranks.len())?;
        let Ok(ranks) = Column::new(&encoding, from_ref(ranks)) else { return Ok(None) };
        let flip = if is_greatest { i64::MIN } else { i64::MAX };
        let (words, merit) = (&ranks.words[..], move |word: i64| (word ^ flip) as u64);
        let is_ranked = ranks.nulls.as_ref().map_or_else(|| wanted.clone(), |nulls| wanted & nulls.inner());
        let (best, group_of_row) = (groups.routes(Some(is_ranked.clone())).sum(words, merit, u64::max), groups.list());
        let is_beaten =
            BooleanBuffer::collect_bool(words.len(), |row| merit(words[row]) < best[group_of_row[row] as usize]);
        Ok(Some(wanted & &!&(&is_beaten & &is_ranked)))
    }
}
