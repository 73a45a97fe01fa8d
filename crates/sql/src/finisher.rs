//! From the reducers' shares to the rows of an answer.
//!
//! Invariant: the coordinator's operators get their rows in the top-k's order, which depends only on the rows'
//! values. So even a window function, or a `LIMIT` among ties, gives the same result under any partitioning.

use arrow::array::RecordBatch;
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::LogicalPlan;

use super::error::Result;
use super::operators::{Grouping, Operator, Rows, Sink, whole};
use super::reducer::{Listing, Reducer};
use super::shape::Shape;
use super::top_k::ROWS_IN_AN_ESTIMATE;
use firstlight_compute::Page;

pub(super) struct Finisher {
    reduced: DFSchemaRef,
    /// Each operator, with all its inputs but the one that comes from the reducers.
    operators: Vec<(Operator, Vec<Rows>)>,
}

/// The rows that an answer shows, and how many it has in all.
pub(super) struct Shown {
    pub rows: Rows,
    pub row_count: usize,
}

impl Finisher {
    pub(super) fn new(shape: &Shape) -> Result<Finisher> {
        let operators = match &shape.on_coordinator[..] {
            // The top-k sorts as this would.
            [Operator { plan: LogicalPlan::Sort(_), .. }, rest @ ..] => rest,
            all => all,
        };
        let operators = operators.iter().map(|operator| {
            Ok((operator.clone(), operator.other_inputs().into_iter().map(whole::evaluate).collect::<Result<_>>()?))
        });
        Ok(Finisher { reduced: shape.reduced_schema().clone(), operators: operators.collect::<Result<_>>()? })
    }

    /// Merges what each partition listed.
    pub(super) fn merge<'a>(
        &self,
        reducer: &Reducer,
        listings: impl Iterator<Item = &'a Listing>,
        exact: bool,
    ) -> Result<Shown> {
        let (mut offered, mut batches) = (0, Vec::new());
        for listing in listings {
            offered += listing.offered;
            batches.extend(listing.rows()?);
        }
        let Some(regrouping) = &reducer.regrouping else {
            let rows = Rows::concat(&batches)?.unwrap_or_else(|| Rows::empty(&self.reduced));
            return self.conclude(reducer, &rows, offered, exact);
        };
        let as_page =
            |rows: Rows| Ok(Page::new(RecordBatch::try_new(regrouping.aggregation.schema().clone(), rows.columns)?));
        let rows = regrouping.conclude(&batches.into_iter().map(as_page).collect::<Result<Vec<_>>>()?)?;
        self.conclude(reducer, &rows, rows.count, exact)
    }

    /// The answer when no partition has a group. An aggregate without keys has a row even then.
    pub(super) fn of_no_groups(&self, grouping: &Grouping, reducer: &Reducer, exact: bool) -> Result<Shown> {
        let feed = |sink: Sink<'_>| reducer.pipeline.run(grouping.conclude(&[])?, sink);
        let rows = match &reducer.regrouping {
            Some(regrouping) => {
                let mut pages = Vec::new();
                feed(&mut |rows| regrouping.fold(&mut pages, &rows))?;
                regrouping.conclude(&pages)?
            }
            None => whole::collect(&self.reduced, feed)?,
        };
        self.conclude(reducer, &rows, rows.count, exact)
    }

    fn conclude(&self, reducer: &Reducer, rows: &Rows, offered: usize, exact: bool) -> Result<Shown> {
        let mut rows = reducer.top_k.rank(rows, exact)?;
        for (operator, others) in &self.operators {
            let mut inputs = others.clone();
            inputs.insert(operator.side, rows);
            rows = whole::apply(&operator.plan, inputs)?;
        }
        let row_count = reducer.top_k.rows_in_answer(offered).unwrap_or(rows.count);
        Ok(Shown { rows: if exact { rows } else { rows.slice(0, ROWS_IN_AN_ESTIMATE) }, row_count })
    }
}
