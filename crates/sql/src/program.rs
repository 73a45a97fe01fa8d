//! A query's [`Program`].

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::logical_expr::LogicalPlan;
use firstlight_model::api::Column;
use firstlight_model::{Chunk, Failure, OutputFormat, Plan};

use super::clues::clues;
use super::error::Result;
use super::finisher::{Finisher, Shown};
use super::language::Query;
use super::mapper::Mapper;
use super::operators::{Grouping, Rows, reserve, whole};
use super::outlook::Outlook;
use super::overflow::Overflow;
use super::reducer::{Listing, Reducer, Share};
use super::shape::Shape;
use firstlight_compute::answer::json::ROWS_AT_A_TIME;
use firstlight_compute::output::{Output, PartWriter};
use firstlight_compute::{ArrowRows, Coverage, Fetch, MapOutput, Page, Pages, Program, ProgramAnswer, ResultSpill};
use firstlight_estimator::Estimator;

/// About how many times larger a value is while it is written for a client, as a JSON value and then as text.
const JSON_GROWTH: usize = 10;

/// Rows are compacted, and then written into a buffer that doubles as it grows.
const ENCODING_COPIES: usize = 3;

const NOTHING_YET: &str = "no row has qualified yet";

pub(super) fn load(query: Query, plan: &Plan, result_spill: &ResultSpill) -> Result<Arc<dyn Program>> {
    let schema = query.answer_schema();
    let columns = query.columns;
    if plan.sampled.is_none() {
        return Ok(Arc::new(Unsampled { schema, columns, destination: destination(plan), plan: query.plan }));
    }
    let shape = Shape::of(&whole::settle_subqueries(query.plan)?).ok_or_else(|| {
        Failure::Permanent(
            "This node plans the query differently from the one that took it; run one version everywhere".into(),
        )
    })?;
    Ok(Arc::new(Sampled {
        schema,
        mapper: Mapper::new(&shape, plan)?,
        answers: Answers::new(&shape, plan, columns, result_spill)?,
    }))
}

/// A query that scans one table in chunks.
struct Sampled {
    schema: SchemaRef,
    mapper: Mapper,
    answers: Answers,
}

impl Program for Sampled {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.mapper.fetch(chunk.block)
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Ok(self.mapper.map(chunk)?)
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        self.mapper.grouping.aggregation.combine(pages)
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        self.answers.reduce(&self.mapper.grouping, state, coverage)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        self.answers.finish(&self.mapper.grouping, partitions, coverage)
    }
}

/// Makes answers from the state of a shape's first aggregate.
pub(super) struct Answers {
    columns: Vec<Column>,
    destination: Destination,
    reducer: Reducer,
    finisher: Finisher,
    overflow: Option<Overflow>,
    outlook: Outlook,
    /// Without one, early answers are the result so far.
    estimator: Option<Estimator>,
    receipt: bool,
}

impl Answers {
    pub(super) fn new(shape: &Shape, plan: &Plan, columns: Vec<Column>, result_spill: &ResultSpill) -> Result<Answers> {
        let estimator = match shape.is_estimated() && !plan.options.blocking {
            true => {
                let table = shape.route.table.clone();
                Some(Estimator::new(plan, move |block| table.weight(block), clues(shape)))
            }
            false => None,
        };
        let overflow = Overflow::before(&shape.on_coordinator, shape.reduced_schema(), plan.reducers, result_spill)?;
        let overflow = overflow.filter(|_| shape.regrouping.is_none());
        Ok(Answers { estimator, overflow, ..Answers::unscaled(shape, plan, columns)? })
    }

    /// Answers that are the result so far, whatever the shape.
    pub(super) fn unscaled(shape: &Shape, plan: &Plan, columns: Vec<Column>) -> Result<Answers> {
        Ok(Answers {
            reducer: Reducer::new(shape, plan.reducers)?,
            finisher: Finisher::new(shape)?,
            overflow: None,
            outlook: Outlook::new(shape, &columns)?,
            estimator: None,
            receipt: plan.options.receipt,
            columns,
            destination: destination(plan),
        })
    }

    pub(super) fn reduce(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> firstlight_compute::Result<Bytes> {
        match self.share(grouping, state, coverage).map_err(Failure::from) {
            // The partition is sound, so its reducer carries on. It is `finish` that declines to answer.
            Err(Failure::Permanent(why)) if !coverage.complete => {
                Share { failure: Some(why), ..Share::default() }.to_bytes()
            }
            outcome => outcome?.to_bytes(),
        }
    }

    pub(super) fn finish(
        &self,
        grouping: &Grouping,
        partitions: &[Bytes],
        coverage: &Coverage,
    ) -> firstlight_compute::Result<ProgramAnswer> {
        let shares =
            partitions.iter().map(|bytes| Share::from_bytes(bytes)).collect::<firstlight_compute::Result<Vec<_>>>()?;
        if let Some(overflow) = &self.overflow
            && let listings = shares.iter().map(|share| &share.plain).collect()
            && let Some(finished) = overflow.finish(listings, &self.columns, &self.destination)?
        {
            return Ok(finished);
        }
        if coverage.complete {
            return Ok(exact(
                &self.columns,
                &self.merge(grouping, &shares, |share| &share.plain, true)?,
                &self.destination,
            )?);
        }
        if let Some(why) = shares.iter().find_map(|share| share.failure.as_ref()) {
            return Err(Failure::Permanent(why.clone()));
        }
        if !coverage.windows.is_empty() {
            // The records so far are no sample of a window, so nothing is said of the rest.
            return Ok(exact(&self.columns, &self.merge(grouping, &shares, |share| &share.plain, false)?, &None)?);
        }
        Ok(self.early_answer(grouping, &shares)?)
    }

    fn share(&self, grouping: &Grouping, mut state: Pages<'_>, coverage: &Coverage) -> Result<Share> {
        if let Some(overflow) = self.overflow.as_ref().filter(|_| coverage.complete) {
            let mut groups = 0;
            let plain = overflow.list(|sink| {
                state.try_for_each(|page| {
                    let page = page?;
                    groups += page.rows();
                    self.reducer.pipeline.run(grouping.evaluate(&page)?, sink)
                })
            })?;
            return Ok(Share { groups, plain, ..Share::default() });
        }
        match self.estimator.as_ref().filter(|_| !coverage.complete) {
            Some(estimator) => {
                self.reducer.scaled(grouping, state, (&self.outlook, &estimator.at(coverage)?), self.receipt)
            }
            None => self.reducer.plain(grouping, state, coverage.complete),
        }
    }

    fn merge(
        &self,
        grouping: &Grouping,
        shares: &[Share],
        listing: fn(&Share) -> &Listing,
        exact: bool,
    ) -> Result<Shown> {
        if shares.iter().all(|share| share.groups == 0) {
            return self.finisher.of_no_groups(grouping, &self.reducer, exact);
        }
        self.finisher.merge(&self.reducer, shares.iter().map(listing), exact)
    }

    fn early_answer(&self, grouping: &Grouping, shares: &[Share]) -> Result<ProgramAnswer> {
        let plain = || self.merge(grouping, shares, |share| &share.plain, false);
        let shown = if self.estimator.is_some() {
            self.merge(grouping, shares, |share| &share.scaled, false)?
        } else {
            plain()?
        };

        let mut no_interval = self.outlook.hopeless.clone();
        for (place, name) in self.outlook.estimated().enumerate() {
            if let Some(reason) = shares.iter().filter_map(|share| *share.reasons.get(place)?).min() {
                no_interval.insert(name.to_owned(), reason.to_string());
            } else if shares.iter().all(|share| share.groups == 0) {
                no_interval.insert(name.to_owned(), NOTHING_YET.to_owned());
            }
        }
        Ok(ProgramAnswer {
            intervals: Some(ArrowRows::intervals(&self.outlook.bounds(&shown.rows), shown.rows.count)?),
            no_interval,
            unscaled_rows: self.receipt.then(|| encoded(&self.columns, &plain()?.rows)).transpose()?,
            precision: self.outlook.precision(&shown.rows),
            ..ProgramAnswer::plain(shown.row_count as u64, encoded(&self.columns, &shown.rows)?)
        })
    }
}

/// A query with no table to sample. Its scan has no chunks, and the coordinator works out the whole answer.
struct Unsampled {
    schema: SchemaRef,
    columns: Vec<Column>,
    destination: Destination,
    plan: LogicalPlan,
}

impl Program for Unsampled {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Err(Failure::Permanent(format!("{:?} is not a chunk of this job, which has none", chunk.id)))
    }

    fn combine(&self, _pages: &[Page]) -> firstlight_compute::Result<Page> {
        firstlight_compute::aggregate::Aggregation::new(&[], &[])?.combine(&[])
    }

    fn reduce(&self, _state: Pages<'_>, _coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn finish(&self, _partitions: &[Bytes], _coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        let rows = whole::evaluate(&whole::settle_subqueries(self.plan.clone())?)?;
        Ok(exact(&self.columns, &Shown { row_count: rows.count, rows }, &self.destination)?)
    }
}

/// Where the exact answer goes, if not to the client.
pub(super) type Destination = Option<(Output, OutputFormat)>;

pub(super) fn destination(plan: &Plan) -> Destination {
    Output::of(plan).map(|output| (output, plan.options.output_format))
}

pub(super) fn exact(columns: &[Column], shown: &Shown, destination: &Destination) -> Result<ProgramAnswer> {
    let Some((output, format)) = destination else {
        return Ok(ProgramAnswer::plain(shown.row_count as u64, encoded(columns, &shown.rows)?));
    };
    let batch = named(columns, &shown.rows)?;
    let mut writer = PartWriter::new(output, *format, batch.schema())?;
    writer.write(&batch)?;
    Ok(ProgramAnswer::written(shown.row_count as u64, vec![writer.finish()?]))
}

/// Rows as an answer holds them.
pub(super) fn encoded(columns: &[Column], rows: &Rows) -> Result<ArrowRows> {
    let rows = rows.decoded()?;
    // Values that are too large to be written for a client must fail their query here, and not a node at the edge.
    let slices = (0..rows.count).step_by(ROWS_AT_A_TIME).map(|start| rows.slice(start, ROWS_AT_A_TIME).copied_bytes());
    reserve((slices.max().unwrap_or(0) * JSON_GROWTH).max(rows.copied_bytes() * ENCODING_COPIES))?;
    Ok(ArrowRows::encode(&named(columns, &rows)?)?)
}

pub(super) fn named(columns: &[Column], rows: &Rows) -> Result<RecordBatch> {
    let named = columns.iter().zip(rows.decoded()?.columns);
    let (fields, values): (Vec<_>, Vec<_>) =
        named.map(|(column, values)| (Field::new(&column.name, values.data_type().clone(), true), values)).unzip();
    // A query may select no columns at all.
    let options = RecordBatchOptions::new().with_row_count(Some(rows.count));
    Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), values, &options)?)
}
