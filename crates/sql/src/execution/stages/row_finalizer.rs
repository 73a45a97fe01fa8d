//! Turns the last stage's rows into the answer, for multi-stage queries whose early answers are not scaled.
//!
//! Invariant: the rows are sorted by the query's `ORDER BY` and then by every column, whether the coordinator merges
//! them or the partitions write them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema};
use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::output::{Output, Part, PartWriter};
use firstlight_compute::{ArrowRows, Coverage, Pages, ProgramAnswer, ResultSpill, budget};
use firstlight_model::api::Column;
use firstlight_model::{OutputFormat, Plan};
use serde::{Deserialize, Serialize};

use super::estimating::{decode, encode};
use super::stage::max_bytes_per_partition;
use crate::error::Result;
use crate::execution::early_rows::{self, EarlyRows};
use crate::execution::finisher::AnswerRows;
use crate::execution::large_result::LargeResult;
use crate::execution::output::{Destination, destination, encoded, exact};
use crate::execution::partial_result::CandidateRows;
use crate::execution::top_k::{ROWS_IN_AN_ESTIMATE, TopK};
use crate::operators::limits::too_many_rows;
use crate::operators::{RowBatch, local, rows_of};
use crate::physical::{RowOrder, RowOutput};

/// One partition's part of an answer.
#[derive(Serialize, Deserialize)]
struct StagedPartialResult {
    candidates: CandidateRows,
    /// The output file that the partition wrote, if it wrote its rows instead of sending them.
    part: Option<Part>,
}

/// The reduce and finish phases of a plan that ends in [`RowOutput`].
pub(super) struct RowFinalizer {
    row_output: RowOutput,
    top_k: TopK,
    early_rows: EarlyRows,
    large_result: Option<LargeResult>,
    max_bytes: usize,
    columns: Vec<Column>,
    destination: Destination,
    receipt: bool,
}

impl RowFinalizer {
    pub(super) fn new(
        row_output: RowOutput,
        plan: &Plan,
        columns: Vec<Column>,
        result_spill: &ResultSpill,
    ) -> Result<RowFinalizer> {
        let top_k = TopK::before(&row_output.operators, &row_output.schema)?;
        Ok(RowFinalizer {
            early_rows: EarlyRows::new(&top_k, plan),
            top_k,
            large_result: LargeResult::before(&row_output.operators, &row_output.schema, plan.reducers, result_spill)?,
            row_output,
            max_bytes: max_bytes_per_partition(plan.reducers),
            columns,
            destination: destination(plan),
            receipt: plan.options.receipt,
        })
    }

    pub(super) fn reduce(&self, pages: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        encode(&match &self.destination {
            Some(to) if coverage.complete && self.row_output.row_order == RowOrder::Ranged => self.write(pages, to)?,
            _ => self.collect_candidates(pages, coverage.complete)?,
        })
    }

    pub(super) fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        // Each is copied once as it is read, and once more for its rows.
        budget::reserve_if_large(2 * partitions.iter().map(Bytes::len).sum::<usize>())?;
        let partials = partitions.iter().map(|bytes| decode(bytes)).collect::<Result<Vec<StagedPartialResult>>>()?;
        // The partitions have written the output themselves, so only the list of files remains to be made.
        if partials.iter().any(|it| it.part.is_some()) {
            let row_count = partials.iter().map(|it| it.candidates.offered as u64).sum();
            return Ok(ProgramAnswer::written(row_count, partials.into_iter().filter_map(|it| it.part).collect()));
        }
        if let Some(large_result) = &self.large_result
            && let candidate_sets = partials.iter().map(|it| &it.candidates).collect()
            && let Some(finished) = large_result.finish(candidate_sets, &self.columns, &self.destination)?
        {
            return Ok(finished);
        }
        let shown = self.merge(&partials, coverage.complete)?;
        if coverage.complete {
            return exact(&self.columns, &shown, &self.destination);
        }
        let rows = encoded(&self.columns, &shown.rows)?;
        Ok(ProgramAnswer {
            intervals: Some(ArrowRows::intervals(&[], shown.rows.count)?),
            unscaled_rows: self.receipt.then(|| rows.clone()),
            ..ProgramAnswer::plain(shown.row_count as u64, rows)
        })
    }

    /// Collects those of a partition's rows that may appear in the answer.
    fn collect_candidates(&self, mut pages: Pages<'_>, exact: bool) -> Result<StagedPartialResult> {
        // One partition has already applied the sort and the limits, so its order must be kept.
        if self.row_output.row_order == RowOrder::SinglePartition {
            let rows =
                local::collect(&self.row_output.schema, |sink| pages.try_for_each(|page| sink(rows_of(&page?))))?;
            let shown = rows.slice(0, if exact { usize::MAX } else { ROWS_IN_AN_ESTIMATE });
            return Ok(StagedPartialResult {
                candidates: CandidateRows::new(rows.count, Some(shown).filter(|it| it.count > 0))?,
                part: None,
            });
        }
        if let Some(large_result) = self.large_result.as_ref().filter(|_| exact) {
            let candidates =
                large_result.collect_candidates(|sink| pages.try_for_each(|page| sink(rows_of(&page?))))?;
            return Ok(StagedPartialResult { candidates, part: None });
        }
        let mut best = self.top_k.start(exact);
        for page in pages {
            best.offer(rows_of(&page?), Ok)?;
            if best.held_bytes > self.max_bytes {
                return Err(too_many_rows());
            }
        }
        let candidates = match exact {
            true => CandidateRows::new(best.offered, best.into_rows()?)?,
            false => self.early_rows.candidates(&self.top_k, best.offered, best.into_rows()?)?,
        };
        Ok(StagedPartialResult { candidates, part: None })
    }

    /// Writes a partition's rows, which arrive sorted, to an output file of its own.
    fn write(&self, pages: Pages<'_>, to: &(Output, OutputFormat)) -> Result<StagedPartialResult> {
        let types =
            self.row_output.operators.last().map_or(&self.row_output.schema, |last| last.plan.schema()).fields();
        let fields =
            self.columns.iter().zip(types).map(|(column, it)| Field::new(&column.name, it.data_type().clone(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let (mut writer, mut count) = (PartWriter::new(&to.0, to.1, schema.clone())?, 0);
        for page in pages {
            let rows = self.after_sorting(rows_of(&page?))?;
            count += rows.count;
            writer.write(&RecordBatch::try_new(schema.clone(), rows.columns)?)?;
        }
        Ok(StagedPartialResult { candidates: CandidateRows::new(count, None)?, part: Some(writer.finish()?) })
    }

    fn merge(&self, partials: &[StagedPartialResult], exact: bool) -> Result<AnswerRows> {
        let rows = early_rows::gather(&self.top_k, partials.iter().map(|it| &it.candidates))?;
        let mut rows = rows.unwrap_or_else(|| RowBatch::empty(&self.row_output.schema));
        if self.row_output.row_order != RowOrder::SinglePartition {
            rows = self.after_sorting(self.top_k.rank(&rows, exact)?)?;
        }
        let offered = partials.iter().map(|it| it.candidates.offered).sum();
        let row_count = self.top_k.rows_in_answer(offered).unwrap_or(rows.count);
        Ok(AnswerRows { rows: if exact { rows } else { rows.slice(0, ROWS_IN_AN_ESTIMATE) }, row_count })
    }

    /// Applies the final limits and projections to rows that are already sorted.
    fn after_sorting(&self, rows: RowBatch) -> Result<RowBatch> {
        let mut rest =
            self.row_output.operators.iter().filter(|operator| !matches!(operator.plan, LogicalPlan::Sort(_)));
        rest.try_fold(rows, |rows, operator| local::apply(&operator.plan, vec![rows]))
    }
}
