//! The program that runs a query's own operators over each window.
//!
//! With tumbling windows a pane is a window, and is mapped with its own bounds. With hopping windows a pane belongs to many
//! windows but is mapped only once, with the bounds of window zero. The keys that hold those bounds are replaced when a
//! particular window is reduced.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{Int64Type, SchemaRef};
use bytes::Bytes;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Carried, Coverage, MapOutput, Page, Pages, Program, ProgramAnswer};
use firstlight_model::api::Column;
use firstlight_model::{Chunk, Failure, Pane, Plan, WindowId, Windowing};

use super::across::AcrossWindows;
use super::empty::EmptyWindow;
use super::{answer_schema, first_bound, split_of};
use crate::analysis::split::PlanSplit;
use crate::error::{Error, Result};
use crate::execution::answers::AnswerBuilder;
use crate::execution::finisher::AnswerRows;
use crate::execution::mapper::Mapper;
use crate::execution::output::exact;
use crate::language::Query;
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{RowBatch, ScanPath, local};

/// The program of a continuous query: the single-stage mapper and answer builder, fed with panes instead of blocks.
pub(super) struct WindowProgram {
    mapper: Mapper,
    answers: AnswerBuilder,
    across: AcrossWindows,
    /// Present if empty windows are published.
    empty: Option<EmptyWindow>,
    columns: Vec<Column>,
    schema: SchemaRef,
    windowing: Windowing,
    first_bound: usize,
    /// The page columns that hold window zero's bounds, and must be given the window's own. Empty for tumbling windows.
    moving_keys: Vec<usize>,
}

impl WindowProgram {
    pub(super) fn new(query: &Query, plan: &Plan, windowing: Windowing) -> Result<WindowProgram> {
        let split = split_of(&local::evaluate_subqueries(query.plan.clone())?)?;
        let first_bound = first_bound(&split);
        let reaching = if plan.planner.reaches_across_windows { &split.on_coordinator[..] } else { &[] };
        Ok(WindowProgram {
            moving_keys: if windowing.hops() { keys_that_are_bounds(&split, first_bound)? } else { Vec::new() },
            mapper: Mapper::new(&split, plan)?,
            answers: AnswerBuilder::unscaled(&split, plan, query.columns.clone())?,
            across: AcrossWindows::of(reaching)?,
            empty: windowing
                .keeps_empty
                .then(|| EmptyWindow::new(&split.path, first_bound, plan.planner.edition))
                .transpose()?,
            columns: query.columns.clone(),
            schema: answer_schema(query)?,
            windowing,
            first_bound,
        })
    }

    /// Where the windowed table has `window_start` and `window_end`.
    pub(super) fn bound_columns(&self) -> [usize; 2] {
        [self.first_bound, self.first_bound + 1]
    }

    /// Maps some of a pane's rows, which have these `columns` of the windowed table. Any bounds that they lack are the pane's.
    pub(super) fn map_rows(&self, pane: Pane, batches: &[RowBatch], columns: &[usize]) -> Result<Page> {
        let bounds = self.windowing.bounds(if self.windowing.hops() { 0 } else { pane });
        let for_mapper = |rows: &RowBatch| {
            let values_of = |&column: &usize| match columns.iter().position(|&given| given == column) {
                Some(place) => rows.columns[place].clone(),
                None => {
                    let bound = [bounds.start, bounds.end][column - self.first_bound];
                    Arc::new(TimestampMicrosecondArray::from_value(bound, rows.count)) as ArrayRef
                }
            };
            Ok(RowBatch::new(self.mapper.columns().iter().map(values_of).collect(), rows.count).batch()?)
        };
        self.mapper.map_batches(batches.iter().map(for_mapper))
    }

    /// The rows of `window`, from its partial results and what earlier windows have `carried` over.
    pub(super) fn rows_of(
        &self,
        window: WindowId,
        partials: &[Bytes],
        is_closed: bool,
        carried: &mut Carried,
    ) -> Result<AnswerRows> {
        let bounds = self.windowing.bounds(window);
        let mut apply = |plan: &LogicalPlan, inputs| self.across.apply(plan, inputs, &bounds, carried);
        match self.empty.as_ref().filter(|_| partials.is_empty()) {
            Some(empty) => empty.rows(&bounds, &mut apply).map(|rows| AnswerRows { row_count: rows.count, rows }),
            None => self.answers.rows_of_window(partials, is_closed, &mut apply),
        }
    }

    /// Puts the bounds of `window` in a page's keys. The hashes are kept, so groups stay in their partitions.
    fn moved_to(&self, window: WindowId, page: Page) -> Result<Page> {
        let (mapped, own) = (self.windowing.bounds(0), self.windowing.bounds(window));
        let moved = |bound| if bound == mapped.start { own.start } else { own.end };
        let (schema, mut columns, _) = page.batch().clone().into_parts();
        for &key in &self.moving_keys {
            columns[key] = Arc::new(columns[key].as_primitive::<Int64Type>().unary::<_, Int64Type>(moved));
        }
        Ok(Page::new(RecordBatch::try_new(schema, columns)?))
    }
}

impl PaneProgram for WindowProgram {
    fn input_columns(&self) -> Vec<usize> {
        self.mapper.columns().iter().copied().filter(|&place| place < self.first_bound).collect()
    }

    fn map_pane(&self, pane: Pane, batches: &[RecordBatch]) -> firstlight_compute::Result<Page> {
        Ok(self.map_rows(pane, &Vec::from_iter(batches.iter().cloned().map(RowBatch::from)), &self.input_columns())?)
    }

    fn is_digested_by_input(&self) -> bool {
        true
    }

    fn finish_window(
        &self,
        partials: &[Bytes],
        coverage: &Coverage,
        carried: &mut Carried,
    ) -> firstlight_compute::Result<ProgramAnswer> {
        let shown = self.rows_of(coverage.windows.start, partials, coverage.complete, carried)?;
        Ok(exact(&self.columns, &shown, &None)?)
    }
}

impl Program for WindowProgram {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn map(&self, chunk: &Chunk) -> firstlight_compute::Result<MapOutput> {
        Err(Failure::Permanent(format!("{:?} has no block, and is mapped a pane at a time", chunk.id)))
    }

    fn combine(&self, pages: &[Page]) -> firstlight_compute::Result<Page> {
        self.mapper.grouping.aggregation.combine(pages)
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> firstlight_compute::Result<Bytes> {
        let window = coverage.windows.start;
        let state = state.map(move |page| Ok(self.moved_to(window, page?)?));
        self.answers.reduce(&self.mapper.grouping, Box::new(state), coverage)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> firstlight_compute::Result<ProgramAnswer> {
        self.finish_window(partitions, coverage, &mut Carried::new())
    }
}

/// Finds the page columns that hold a hopping window's bounds.
///
/// Fails if the map phase does anything with a bound but copy it into a group key, since a value computed from window
/// zero's bounds could not be corrected afterwards.
fn keys_that_are_bounds(split: &PlanSplit, first_bound: usize) -> Result<Vec<usize>> {
    let ScanPath { columns, schema, .. } = &split.path;
    let mut lineage = Lineage::new(schema);
    // Tells whether `expr` is a bound itself. It is an error to compute from one, or to use one unless `may_be`.
    let is_bound = |lineage: &Lineage, expr: &Expr, may_be: bool| {
        let origin = lineage.origin(expr);
        let reads_bound = lineage.sources(&origin).iter().any(|&source| columns[source] >= first_bound);
        if reads_bound && !(may_be && matches!(origin, Origin::Formula(Expr::Column(_)))) {
            return Err(Error::refusal(
                "A record is in several windows of a HOP, so before the aggregate window_start and window_end can \
                 only be grouped by; use them in the SELECT list, or use TUMBLE",
            ));
        }
        Ok(reads_bound)
    };
    for operator in split.path.row_wise() {
        let is_projection = matches!(operator.plan, LogicalPlan::Projection(_));
        for expr in operator.plan.expressions() {
            is_bound(&lineage, &expr, is_projection)?;
        }
        lineage.pass(operator);
    }
    let keys: Vec<Expr> = match &split.grouping {
        Some(node) => {
            node.aggr_expr.iter().try_for_each(|call| is_bound(&lineage, call, false).map(drop))?;
            match &node.group_expr[..] {
                [Expr::GroupingSet(_)] => grouping_set_to_exprlist(&node.group_expr)?.into_iter().cloned().collect(),
                keys => keys.to_vec(),
            }
        }
        None => split.mapped_schema().columns().into_iter().map(Expr::Column).collect(),
    };
    let mut places = Vec::new();
    // Column 0 of a page is the hash, so the keys start at 1.
    for (key, place) in keys.iter().zip(1..) {
        places.extend(is_bound(&lineage, key, true)?.then_some(place));
    }
    Ok(places)
}
