//! The lowest levels of a sample, as a sample in their own right.
//!
//! They are exactly the sample that a sparser design with the same seed would have drawn. A job for which the sample's
//! rows are costly can start with just those, and leave the rows of the higher levels to the table's own blocks.

use std::sync::Arc;

use firstlight_model::{Level, Memo};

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
        Some(cached.get_or_make(|| sample.lowest(levels)))
    }
}

impl Sample {
    pub(super) fn new(index: Arc<SampleIndex>, files: Arc<Table>, leaves_extremes_in_table: bool) -> Sample {
        let with_fewer_levels = (0..index.design.levels).map(|_| Memo::default()).collect();
        Sample { index, files, leaves_extremes_in_table, with_fewer_levels, wholly_sampled: Arc::default() }
    }

    /// The blocks of the lowest levels come first, so they keep their numbers, and their cached columns.
    fn lowest(&self, levels: Level) -> Sample {
        let (whole, dropped_levels) = (&*self.index, self.design().levels - levels);
        let runs = whole.runs.iter().take_while(|run| run.scan_level() < levels).cloned().collect();
        // Beyond this the sparser design could not be expressed, and it would hold no rows of any real table.
        let Some(one_in) = whole.design.one_in.checked_mul(1 << dropped_levels) else { return self.clone() };
        let design = SampleDesign { one_in, levels, ..whole.design.clone() };
        let index = SampleIndex { design, runs, ..whole.clone() };
        Sample::new(Arc::new(index), self.files.clone(), self.leaves_extremes_in_table)
    }
}
