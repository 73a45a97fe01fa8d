//! The lowest levels of a sample, as a sample in their own right.
//!
//! They are exactly the sample that a sparser design with the same seed would have drawn. A job for which the sample's
//! rows are costly can start with just those, and leave the rows of the higher levels to the table's own blocks.

use std::sync::{Arc, OnceLock};

use firstlight_model::{BlockId, Level};

use super::{Sample, SampleDesign, SampleIndex};
use crate::tables::{Format, Table};

impl Table {
    /// The table's sample with only so many `levels`, or with all of them if it cannot be divided. That is so for text,
    /// since nobody records how many bytes each level took, and for a sample by key, whose point is whole keys.
    pub fn sample_with_levels(&self, levels: Level) -> Option<&Sample> {
        let sample = self.sample()?;
        let is_divisible = self.format() == Format::Parquet && sample.design().key.is_none();
        let Some(cached) = sample.with_fewer_levels.get(usize::from(levels)).filter(|_| is_divisible && levels > 0)
        else {
            return Some(sample);
        };
        // It is made outside the `OnceLock`, because a task must hold no lock when it is preempted.
        Some(cached.get().unwrap_or_else(|| {
            let made = sample.lowest(levels);
            cached.get_or_init(|| made)
        }))
    }
}

impl Sample {
    pub(super) fn new(index: Arc<SampleIndex>, files: Arc<Table>, leaves_extremes_in_table: bool) -> Sample {
        let with_fewer_levels = (0..index.design.levels).map(|_| OnceLock::new()).collect();
        Sample { index, files, leaves_extremes_in_table, with_fewer_levels }
    }

    /// The blocks of the lowest levels come first, so they keep their numbers, and their cached columns.
    fn lowest(&self, levels: Level) -> Sample {
        let (whole, dropped_levels) = (&*self.index, self.design().levels - levels);
        let blocks = whole.blocks.partition_point(|block| self.scan_level(block) < levels);
        let mut sampled_weights = vec![0; whole.sampled_weights.len()];
        for (source, rows) in (0..blocks as BlockId).flat_map(|block| self.sources(block)) {
            sampled_weights[source as usize] += u64::from(rows);
        }
        // Beyond this the sparser design could not be expressed, and it would hold no rows of any real table.
        let Some(one_in) = whole.design.one_in.checked_mul(1 << dropped_levels) else { return self.clone() };
        let design = SampleDesign { one_in, levels, ..whole.design.clone() };
        let index = SampleIndex { design, blocks: whole.blocks[..blocks].to_vec(), sampled_weights, ..whole.clone() };
        Sample::new(Arc::new(index), self.files.clone(), self.leaves_extremes_in_table)
    }
}
