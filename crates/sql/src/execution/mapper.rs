//! The map phase: scans a block, runs the row-wise operators, and aggregates the rows into one page.
//!
//! Invariant: a chunk's page depends only on the plan and the block, so a retried map task produces the same bytes.

use std::sync::Arc;

use arrow::array::RecordBatch;
use firstlight_compute::aggregate::{Observe, READ_WHOLE};
use firstlight_compute::memos::{Memo, MemoName, Memos};
use firstlight_compute::{Fetch, MapOutput, Page};
use firstlight_estimator::CensusDesign;
use firstlight_model::{BlockId, Chunk, Plan};

use super::census::CensusTaker;
use super::fragment;
use super::scan_reader::ScanReader;
use super::thinning::WHOLE;
use super::top_k::TopK;
use super::units::{aggregate_chunk_with, needs_replicates};
use crate::analysis::sample_key::KeyUse;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::naming::name_of_environment;
use crate::operators::scan_filter::ScanFilter;
use crate::operators::{Grouping, Pipeline, Sink};

/// The map task's part of a single-stage query.
pub(crate) struct Mapper {
    pub reader: ScanReader,
    pipeline: Pipeline,
    /// For a query with a `LIMIT` and no aggregate, the top-k that is pushed down into each chunk.
    limit: Option<TopK>,
    pub grouping: Grouping,
    /// Whether this is an inner aggregate by the sample's key, in which only heavy hitters' groups are estimated.
    is_nested: bool,
    /// Whether that inner aggregate has no calls, and records which of its groups are retired.
    retires_groups: bool,
    /// Whether the query counts the sample's keys, in which case reducers make most of the observations.
    counts_keys: bool,
    census: Option<CensusTaker>,
    /// The node's memos, and the name of all that this mapper does alike to every block.
    memos: Option<(Arc<Memos>, MemoName)>,
}

impl Mapper {
    pub(crate) fn new(split: &PlanSplit, plan: &Plan) -> Result<Mapper> {
        let keys = KeyUse::of(split).filter(|_| plan.scan.has_sample()).map(|it| it.design).unwrap_or_default();
        let retires_groups = plan.planner.retires && keys.has_distinct_inner_groups();
        let (grouping, limit) = match &split.grouping {
            Some(node) if retires_groups => (Grouping::new(node, true)?.with_retired_groups(), None),
            Some(node) => {
                let grouping = Grouping::new(node, plan.is_observed())?;
                (grouping.with_key_counts(&keys.key_counts).with_joint_calls(&split.joint_calls()), None)
            }
            None => (Grouping::of_rows(split.mapped_schema())?, Some(TopK::new(split)?).filter(TopK::is_limited)),
        };
        // Column pruning runs backwards: from what the aggregate reads, through the pipeline, to the scan.
        let live = grouping.inputs(split.mapped_schema().fields().len());
        let pipeline = Pipeline::feeding(ScanFilter::operators_after(&split.path), live)?;
        let reader = ScanReader::new(&split.path, plan, &pipeline.inputs)?
            .with_key_filters(pipeline.key_filters(Vec::new()), &split.path)
            .repeating_sampled_rows(retires_groups)
            .assigning_units(needs_replicates(&grouping, pipeline.may_repeat_rows()));
        let census = CensusTaker::new(split, plan, &grouping.aggregation, &reader)?;
        Ok(Mapper {
            reader,
            pipeline,
            limit,
            grouping,
            is_nested: keys.inner_groups.is_some(),
            retires_groups,
            counts_keys: keys.counts_keys(),
            census,
            memos: None,
        })
    }

    /// Has the mapper use and add to `memos`, if its work can be named. It was made of `split` and `plan`.
    pub(crate) fn reusing(self, memos: Option<Arc<Memos>>, split: &PlanSplit, plan: &Plan) -> Result<Mapper> {
        let Some(memos) = memos else { return Ok(self) };
        // Every field is listed, so that a new one cannot be forgotten. The pipeline and the grouping's expressions are
        // compiled from the fragment, the reader names each block, and a census is added to a memo's page.
        let Mapper {
            grouping,
            is_nested,
            retires_groups,
            counts_keys,
            limit,
            pipeline: _,
            reader: _,
            census: _,
            memos: _,
        } = &self;
        let state = (format!("{:?}", grouping.aggregation), is_nested, retires_groups, counts_keys);
        let environment = name_of_environment(plan.planner.edition, plan.options.time_zone);
        let name =
            fragment::name_of(split)?.filter(|_| limit.is_none()).map(|it| MemoName::of((it, state, environment)));
        Ok(Mapper { memos: name.map(|name| (memos, name)), ..self })
    }

    /// Which chunks take a census, if any do.
    pub(crate) fn census(&self) -> Option<CensusDesign> {
        self.census.as_ref().map(|census| census.design.clone())
    }

    /// The most rows that the joins can make of one of the table's.
    pub(crate) fn most_copies(&self) -> f64 {
        self.pipeline.most_copies()
    }

    pub(crate) fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        let mut own = self.reader.fetch(chunk.block)?;
        if self.memo_of(chunk).is_some_and(|(memos, name)| memos.spares_mapping(name)) {
            own = Box::pin(std::future::ready(Ok(())));
        }
        let Some(census) = &self.census else { return Some(own) };
        let all = futures::future::try_join_all([own].into_iter().chain(census.fetches(chunk)));
        Some(Box::pin(async move { all.await.map(drop) }))
    }

    pub(crate) fn map(&self, chunk: &Chunk) -> Result<MapOutput> {
        let (observe, observed_later) = self.observations(chunk);
        let map = || self.map_block(chunk.block, observe, self.reader.can_mark_retired(chunk));
        let Memo { mut page, skipped_records } = match self.memo_of(chunk) {
            Some((memos, name)) => memos.get_or_map(name, || self.reader.is_intact(chunk.block), map)?,
            None => map()?,
        };
        if let Some(block) = observed_later {
            page = self.grouping.aggregation.observed_as(page, block)?;
        }
        if let Some(census) = &self.census {
            page = census.add_to(page, chunk, &self.grouping.aggregation)?;
        }
        Ok(MapOutput { page, weight: self.reader.weight(chunk.block), skipped_records })
    }

    /// What a chunk observes while it is mapped, and as which block it is observed afterwards. With no sample, the job's
    /// seed decides which blocks are observed, and the table's version their numbers, so a memo must hold neither.
    fn observations(&self, chunk: &Chunk) -> (Option<Observe>, Option<BlockId>) {
        match self.reader.observation(chunk) {
            Some(Observe::Block(block)) if block != READ_WHOLE && !self.reader.has_sample() => (None, Some(block)),
            observe => (observe, None),
        }
    }

    /// Where the memo of a chunk would be, unless it is to have none.
    fn memo_of(&self, chunk: &Chunk) -> Option<(&Memos, MemoName)> {
        let (memos, mapper) = self.memos.as_ref()?;
        let (observe, _) = self.observations(chunk);
        Some((
            memos,
            MemoName::of((mapper, self.reader.name_of(chunk.block)?, observe, self.reader.can_mark_retired(chunk))),
        ))
    }

    /// This is given no chunk, so that a memo cannot depend on where its block came in a job.
    fn map_block(&self, block: BlockId, observe: Option<Observe>, can_mark_retired: bool) -> Result<Memo> {
        let aggregation = &self.grouping.aggregation;
        if can_mark_retired && aggregation.can_mark_retired() {
            let (page, skipped_records) = self.aggregate_with_retired(block)?;
            return Ok(Memo { page, skipped_records });
        }
        let grouper = if self.counts_keys { aggregation.grouper() } else { aggregation.sparse_grouper() };
        let (mut page, skipped_records) = aggregate_chunk_with(grouper, &self.grouping, observe, |sink, retired| {
            self.pass(|sink| self.reader.read(block, &WHOLE, sink, &mut |rows| self.pipeline.run(rows, retired)), sink)
        })?;
        if self.retires_groups {
            page = aggregation.marked(&page, !matches!(observe, Some(Observe::Level(_))))?;
        } else if self.is_nested {
            // The groups of whole keys are not scaled up, and their observations would double the state.
            page = aggregation.retain_single_rows(&page)?;
        }
        Ok(Memo { page, skipped_records })
    }

    /// Aggregates a block's own rows and its retired ones in one pass.
    fn aggregate_with_retired(&self, block: BlockId) -> Result<(Page, u64)> {
        let mut grouper = self.grouping.aggregation.grouper();
        let skipped_records = self.pass(|sink| self.reader.read_marking_retired(block, sink), &mut |rows| {
            self.grouping.update_with_retired(&mut grouper, &rows)
        })?;
        Ok((grouper.finish(None)?, skipped_records))
    }

    /// The table columns that the batches given to [`Mapper::map_batches`] must have.
    pub(crate) fn columns(&self) -> &[usize] {
        &self.reader.full_filter().columns
    }

    /// Aggregates batches that come from a stream rather than from a block.
    pub(crate) fn map_batches(&self, mut batches: impl Iterator<Item = Result<RecordBatch>>) -> Result<Page> {
        let (filter, mut grouper) = (self.reader.full_filter(), self.grouping.aggregation.grouper());
        let scan = |sink: Sink<'_>| batches.try_for_each(|batch| sink(filter.apply(batch?, None)?));
        self.pass(scan, &mut |rows| self.grouping.update(&mut grouper, &rows))?;
        Ok(grouper.finish(None)?)
    }

    /// Sends `sink` the rows of a block that reach the aggregate. Returns how many malformed records were skipped.
    pub(crate) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<u64> {
        self.pass(|sink| self.reader.read(block, &WHOLE, sink, &mut |_| Ok(())), sink)
    }

    /// Passes the rows that `scan` produces through the operators, and returns what `scan` does.
    fn pass<T>(&self, scan: impl FnOnce(Sink<'_>) -> Result<T>, sink: Sink<'_>) -> Result<T> {
        let Some(top_k) = &self.limit else { return scan(&mut |rows| self.pipeline.run(rows, sink)) };
        let mut best = top_k.start(true);
        let outcome = scan(&mut |rows| self.pipeline.run(rows, &mut |rows| best.offer(rows, Ok)))?;
        best.into_rows()?.map_or(Ok(()), sink)?;
        Ok(outcome)
    }
}
