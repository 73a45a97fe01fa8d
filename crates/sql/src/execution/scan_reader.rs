//! Reads the blocks of a job's scan, whether they are the table's own or its kept sample's. The mappers of single-stage
//! and multi-stage queries both read through this.
//!
//! Invariant: over all the scan's blocks, each row of the table that passes the scan filter is given exactly once,
//! unless the caller [asks for repeats](ScanReader::repeating_sampled_rows).

use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanArray;
use firstlight_compute::Fetch;
use firstlight_compute::aggregate::{Observe, READ_WHOLE};
use firstlight_model::{BlockId, Chunk, Plan, Scan};
use firstlight_storage::tables::Table;

use super::sample_reader::{SampleReader, over_sample};
use super::sampled_scan::sample_of;
use crate::error::Result;
use crate::operators::scan_filter::{BlockFilter, ScanFilter, send};
use crate::operators::{KeyFilter, Pruner, ScanPath, Sink};

pub(crate) struct ScanReader {
    pub table: Arc<Table>,
    scan_filter: ScanFilter,
    /// Present if the scan starts with the table's kept sample.
    sample: Option<SampleReader>,
    /// For the table's own blocks and for the sample's, if the plan has left some of the pruning to mappers.
    pruners: [Option<Pruner>; 2],
    /// Chunks of a lower rank than this are read with the sample.
    sample_len: u32,
    /// Chunks of a lower rank than this also record their own block's contribution, for the estimator's variances.
    observed_ranks: u32,
    retires: bool,
    /// Whether the table's own blocks also give the rows that the sample has.
    repeats_sampled_rows: bool,
}

impl ScanReader {
    /// Applies the filter directly above the scan of `path`, and leaves [`ScanFilter::operators_after`] to the caller.
    /// `live` marks the columns that those read.
    pub(crate) fn new(path: &ScanPath, plan: &Plan, live: &[bool]) -> Result<ScanReader> {
        ScanReader::of_branch(path, plan, &plan.scan, live)
    }

    /// The same for a branch of a union, whose blocks and levels are those of `scan`.
    pub(crate) fn of_branch(path: &ScanPath, plan: &Plan, scan: &Scan, live: &[bool]) -> Result<ScanReader> {
        let of_sample = sample_of(&path.table, scan).map(|sample| over_sample(path, sample));
        let pruner = |path: Option<&ScanPath>| path.filter(|_| plan.planner.mappers_prune).map(Pruner::new);
        Ok(ScanReader {
            pruners: [Some(path), of_sample.as_ref()].map(pruner),
            table: path.table.clone(),
            scan_filter: ScanFilter::new(path, live)?,
            sample: SampleReader::new(path, scan, live)?,
            sample_len: plan.scan.sample_len(),
            observed_ranks: firstlight_estimator::ranks_to_observe(plan),
            retires: plan.planner.retires,
            repeats_sampled_rows: false,
        })
    }

    /// Has the sample's rows carry their random groups, if that `is_needed`. Those of a sample of keys always do.
    pub(crate) fn assigning_units(mut self, is_needed: bool) -> ScanReader {
        self.sample.iter_mut().for_each(|sample| sample.assigns_units |= is_needed);
        self
    }

    /// Has the table's own blocks give their sampled rows a second time, if that `is_harmless`, as it is to a set of values.
    pub(crate) fn repeating_sampled_rows(self, is_harmless: bool) -> ScanReader {
        ScanReader { repeats_sampled_rows: is_harmless, ..self }
    }

    /// Drops from the table's own blocks the rows that later joins would.
    pub(crate) fn with_key_filters(self, filters: Vec<KeyFilter>, path: &ScanPath) -> ScanReader {
        ScanReader { scan_filter: self.scan_filter.with_key_filters(filters, path), ..self }
    }

    /// The table's columns that are decoded from `block`.
    pub(super) fn columns_of(&self, block: BlockId) -> Vec<usize> {
        match self.in_sample(block) {
            Some((sample, sample_block)) => sample.columns_of(sample_block),
            None => self.scan_filter.for_block(block).columns,
        }
    }

    /// Describes the read-ahead for `block`, covering only the columns that will be decoded.
    pub(crate) fn fetch(&self, block: BlockId) -> Option<Fetch> {
        let columns = match self.in_sample(block) {
            Some(_) => self.columns_of(block),
            None => self.scan_filter.columns_to_fetch(block),
        };
        let fetch = match &self.sample {
            Some(sample) => sample.fetch(&self.scan_filter.table, block, columns),
            None => self.scan_filter.table.fetch(block, &columns),
        };
        // A job must prefetch all its chunks or none.
        fetch.map(|fetch| if self.is_ruled_out(block) { Box::pin(std::future::ready(Ok(()))) } else { fetch })
    }

    /// Sends `sink` the rows of a [part](super::thinning) of a block that pass the scan filter. Only the sample's blocks
    /// can be divided. Returns how many malformed records were skipped.
    ///
    /// `retired` gets the rows that the sample's levels hold of one of the table's own blocks, if the plan retires those.
    pub(crate) fn read(
        &self,
        block: BlockId,
        fractions: &Range<f64>,
        sink: Sink<'_>,
        retired: Sink<'_>,
    ) -> Result<u64> {
        if self.is_ruled_out(block) {
            return Ok(0);
        }
        if let Some((sample, block)) = self.in_sample(block) {
            return sample.read(block, fractions, sink).map(|()| 0);
        }
        let sample = self.sample.as_ref().filter(|_| !self.repeats_sampled_rows);
        let mut unsampled = sample.map(|sample| sample.unsampled_rows(block)).transpose()?;
        let retiring = sample.filter(|_| self.retires);
        let mut drawn = retiring.map(|sample| sample.drawn_rows(block)).transpose()?;
        self.scan_filter.read(block, |batch, filter| {
            let wanted = unsampled.as_mut().map(|rows| rows.next_rows(batch.num_rows())).transpose()?;
            if let (Some(sample), Some(drawn), Some(wanted)) = (retiring, &mut drawn, &wanted) {
                send(sample.retire((block, drawn), &batch, wanted, filter)?, retired)?;
            }
            send(filter.apply(batch, wanted)?, sink)
        })
    }

    /// Whether all that a chunk observes is the moments of its retired rows, so that it can be read by
    /// [`ScanReader::read_marking_retired`].
    pub(crate) fn can_mark_retired(&self, chunk: &Chunk) -> bool {
        self.retires && self.sample.as_ref().is_some_and(|it| !it.assigns_units) && self.observation(chunk).is_none()
    }

    /// Like [`ScanReader::read`], but the retired rows stay among the others, and a carried column marks them. That spares
    /// them a second pass through the filter and the operators.
    pub(crate) fn read_marking_retired(&self, block: BlockId, sink: Sink<'_>) -> Result<u64> {
        let Some(sample) = self.sample.as_ref().filter(|_| !self.is_ruled_out(block)) else { return Ok(0) };
        let (mut unsampled, mut drawn) = (sample.unsampled_rows(block)?, sample.drawn_rows(block)?);
        self.scan_filter.read(block, |batch, filter| {
            let is_unsampled = unsampled.next_rows(batch.num_rows())?;
            let is_drawn = drawn.next_rows(&is_unsampled);
            // The sample's extreme rows are neither.
            let wanted = BooleanArray::from(is_unsampled.values() | is_drawn.values());
            send(filter.apply_carrying(batch, vec![Arc::new(is_drawn)], Some(wanted))?, sink)
        })
    }

    /// What a block adds to a cut's coverage.
    pub(crate) fn weight(&self, block: BlockId) -> u64 {
        self.sample.as_ref().map_or_else(|| self.table.weight(block), |sample| sample.scan.weight(block))
    }

    /// What a chunk records for the estimator, if anything.
    pub(crate) fn observation(&self, chunk: &Chunk) -> Option<Observe> {
        let of_sample = self.in_sample(chunk.block).map(|(sample, block)| sample.observation(block));
        of_sample.or_else(|| self.observation_of_own(chunk))
    }

    /// The same for a chunk that is known to be of a table's own block.
    pub(crate) fn observation_of_own(&self, chunk: &Chunk) -> Option<Observe> {
        // A block that the sample does not cover is in every estimate, so it counts only for itself.
        let number = if chunk.rank < self.sample_len { READ_WHOLE } else { chunk.block };
        (chunk.rank < self.observed_ranks).then_some(Observe::Block(number))
    }

    /// The scan filter for rows that come from no block.
    pub(super) fn full_filter(&self) -> &BlockFilter {
        &self.scan_filter.full
    }

    fn is_ruled_out(&self, block: BlockId) -> bool {
        let [own, of_sample] = &self.pruners;
        match self.in_sample(block) {
            Some((_, block)) => of_sample.as_ref().is_some_and(|pruner| pruner.rules_out(block)),
            None => own.as_ref().is_some_and(|pruner| pruner.rules_out(block)) || self.scan_filter.lacks_keys(block),
        }
    }

    fn in_sample(&self, block: BlockId) -> Option<(&SampleReader, BlockId)> {
        self.sample.as_ref().and_then(|sample| Some((sample, sample.scan.locate(block)?)))
    }
}
