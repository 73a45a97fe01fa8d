//! From the last stage's rows to the answer.
//!
//! Invariant: the rows are in the order of the query's `ORDER BY` and then of their columns, whether the coordinator
//! merges them or the partitions write them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema};
use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use firstlight_model::api::Column;
use firstlight_model::{OutputFormat, Plan};
use serde::{Deserialize, Serialize};

use super::estimated::{decode, encode};
use super::layout::{Arrival, Ending};
use super::stage::most_bytes_of_one;
use crate::error::Result;
use crate::finisher::Shown;
use crate::operators::{Rows, rows_of, too_many_rows, whole};
use crate::overflow::Overflow;
use crate::program::{Destination, destination, encoded, exact};
use crate::reducer::Listing;
use crate::top_k::{ROWS_IN_AN_ESTIMATE, TopK};
use firstlight_compute::output::{Output, Part, PartWriter};
use firstlight_compute::{ArrowRows, Coverage, Pages, ProgramAnswer, ResultSpill};

/// What one partition adds to an answer.
#[derive(Serialize, Deserialize)]
struct Yield {
    listing: Listing,
    /// Where its rows are, if they are not listed.
    part: Option<Part>,
}

pub(super) struct Answerer {
    ending: Ending,
    top_k: TopK,
    overflow: Option<Overflow>,
    most_bytes: usize,
    columns: Vec<Column>,
    destination: Destination,
    no_interval: BTreeMap<String, String>,
    receipt: bool,
}

impl Answerer {
    pub(super) fn new(
        ending: Ending,
        plan: &Plan,
        columns: Vec<Column>,
        no_interval: BTreeMap<String, String>,
        result_spill: &ResultSpill,
    ) -> Result<Answerer> {
        Ok(Answerer {
            top_k: TopK::before(&ending.operators, &ending.schema)?,
            overflow: Overflow::before(&ending.operators, &ending.schema, plan.reducers, result_spill)?,
            ending,
            most_bytes: most_bytes_of_one(plan.reducers),
            columns,
            destination: destination(plan),
            no_interval,
            receipt: plan.options.receipt,
        })
    }

    pub(super) fn reduce(&self, pages: Pages<'_>, coverage: &Coverage) -> Result<Bytes> {
        encode(&match &self.destination {
            Some(to) if coverage.complete && self.ending.arrival == Arrival::Ranged => self.write(pages, to)?,
            _ => self.list(pages, coverage.complete)?,
        })
    }

    pub(super) fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer> {
        let yields = partitions.iter().map(|bytes| decode(bytes)).collect::<Result<Vec<Yield>>>()?;
        if yields.iter().any(|it| it.part.is_some()) {
            let row_count = yields.iter().map(|it| it.listing.offered as u64).sum();
            return Ok(ProgramAnswer::written(row_count, yields.into_iter().filter_map(|it| it.part).collect()));
        }
        if let Some(overflow) = &self.overflow
            && let listings = yields.iter().map(|it| &it.listing).collect()
            && let Some(finished) = overflow.finish(listings, &self.columns, &self.destination)?
        {
            return Ok(finished);
        }
        let shown = self.merge(&yields, coverage.complete)?;
        if coverage.complete {
            return exact(&self.columns, &shown, &self.destination);
        }
        let rows = encoded(&self.columns, &shown.rows)?;
        Ok(ProgramAnswer {
            intervals: Some(ArrowRows::intervals(&[], shown.rows.count)?),
            no_interval: self.no_interval.clone(),
            unscaled_rows: self.receipt.then(|| rows.clone()),
            ..ProgramAnswer::plain(shown.row_count as u64, rows)
        })
    }

    /// Those of a partition's rows that the answer may show.
    fn list(&self, mut pages: Pages<'_>, exact: bool) -> Result<Yield> {
        if self.ending.arrival == Arrival::Whole {
            let rows = whole::collect(&self.ending.schema, |sink| pages.try_for_each(|page| sink(rows_of(&page?))))?;
            let shown = rows.slice(0, if exact { usize::MAX } else { ROWS_IN_AN_ESTIMATE });
            return Ok(Yield { listing: Listing::new(rows.count, Some(shown).filter(|it| it.count > 0))?, part: None });
        }
        if let Some(overflow) = self.overflow.as_ref().filter(|_| exact) {
            let listing = overflow.list(|sink| pages.try_for_each(|page| sink(rows_of(&page?))))?;
            return Ok(Yield { listing, part: None });
        }
        let mut best = self.top_k.start(exact);
        for page in pages {
            best.offer(rows_of(&page?), Ok)?;
            if best.held_bytes > self.most_bytes {
                return Err(too_many_rows());
            }
        }
        Ok(Yield { listing: Listing::new(best.offered, best.into_rows()?)?, part: None })
    }

    /// Writes a partition's rows, which are in order.
    fn write(&self, pages: Pages<'_>, to: &(Output, OutputFormat)) -> Result<Yield> {
        let types = self.ending.operators.last().map_or(&self.ending.schema, |last| last.plan.schema()).fields();
        let fields =
            self.columns.iter().zip(types).map(|(column, it)| Field::new(&column.name, it.data_type().clone(), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let (mut writer, mut count) = (PartWriter::new(&to.0, to.1, schema.clone())?, 0);
        for page in pages {
            let rows = self.after_sorting(rows_of(&page?))?;
            count += rows.count;
            writer.write(&RecordBatch::try_new(schema.clone(), rows.columns)?)?;
        }
        Ok(Yield { listing: Listing::new(count, None)?, part: Some(writer.finish()?) })
    }

    fn merge(&self, yields: &[Yield], exact: bool) -> Result<Shown> {
        let batches = yields.iter().filter_map(|it| it.listing.rows().transpose()).collect::<Result<Vec<_>>>()?;
        let mut rows = Rows::concat(&batches)?.unwrap_or_else(|| Rows::empty(&self.ending.schema));
        if self.ending.arrival != Arrival::Whole {
            rows = self.after_sorting(self.top_k.rank(&rows, exact)?)?;
        }
        let offered = yields.iter().map(|it| it.listing.offered).sum();
        let row_count = self.top_k.rows_in_answer(offered).unwrap_or(rows.count);
        Ok(Shown { rows: if exact { rows } else { rows.slice(0, ROWS_IN_AN_ESTIMATE) }, row_count })
    }

    fn after_sorting(&self, rows: Rows) -> Result<Rows> {
        let mut rest = self.ending.operators.iter().filter(|operator| !matches!(operator.plan, LogicalPlan::Sort(_)));
        rest.try_fold(rows, |rows, operator| whole::apply(&operator.plan, vec![rows]))
    }
}
