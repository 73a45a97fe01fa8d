//! Runs a continuous query, over `TUMBLE` or `HOP`, as a [`PaneProgram`].
//!
//! The query is planned like any other, over an empty table that has the stream's columns plus `window_start` and
//! `window_end`. With tumbling windows a pane is a window, and is mapped with its own bounds. With hopping windows a
//! pane belongs to many windows but is mapped only once, with the bounds of window zero. The keys that hold those
//! bounds are replaced when a particular window is reduced.
//!
//! | Module | Role |
//! | --- | --- |
//! | `reach`, `memory`, `across` | window functions that need earlier windows: which do, what they remember, and running them |
//! | `doubtful_order` | refuses those of which that cannot be told |
//! | `empty` | the rows of a window that has no records |

mod across;
mod doubtful_order;
mod empty;
mod memory;
mod reach;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, TimestampMicrosecondArray};
use arrow::datatypes::SchemaRef;
use arrow::datatypes::{DataType, Field, Int64Type, Schema, TimeUnit};
use bytes::Bytes;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Expr, LogicalPlan};
use firstlight_compute::Request;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Carried, Coverage, MapOutput, Page, Pages, Program, ProgramAnswer};
use firstlight_model::api::Column;
use firstlight_model::{BlockId, Chunk, Failure, Pane, Plan, SqlEdition, WindowId, Windowing};
use firstlight_storage::tables::Table;

use self::across::AcrossWindows;
use self::empty::EmptyWindow;
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::split::{PlanSplit, broadcast_paths, can_be_sampled};
use crate::error::{Error, Result};
use crate::execution::answers::AnswerBuilder;
use crate::execution::finisher::AnswerRows;
use crate::execution::mapper::Mapper;
use crate::execution::output::exact;
use crate::language::{BOUNDS, Query, Tables, WINDOWED, WindowCall};
use crate::operators::limits::MAX_ROWS;
use crate::operators::lineage::{Lineage, Origin};
use crate::operators::{Operator, ScanPath, local};
use crate::planning::{sample, sizing};

/// An alert may be for working hours only. 24 probes that are seven hours apart meet every hour, and every day of the week.
const PROBE_SPACING_MICROS: i64 = 7 * 3_600_000_000;

/// Builds the empty table that a continuous query is planned against, as [`WINDOWED`], from the stream's schema.
pub fn table_of_a_window(stream: &Schema) -> firstlight_compute::Result<Arc<Table>> {
    if let Some(field) = stream.fields().iter().find(|field| BOUNDS.contains(&&*field.name().to_lowercase())) {
        return Err(Failure::Permanent(format!("the stream has a column {}, which windows need", field.name())));
    }
    let bounds = BOUNDS.map(|name| Arc::new(Field::new(name, DataType::Timestamp(TimeUnit::Microsecond, None), true)));
    Table::without_rows(Schema::new(stream.fields().iter().cloned().chain(bounds).collect::<Vec<_>>())).map(Arc::new)
}

/// Makes the stored plan, to which the caller adds the stream. Joined tables are pinned to their current versions, so
/// that a replay gives the same windows.
pub(super) fn plan(request: &Request, query: &Query, tables: &Tables, call: &WindowCall) -> Result<Plan> {
    if request.options.time_zone.is_some_and(|zone| !zone.is_utc()) {
        let why =
            "A continuous query takes no time_zone. Align its windows in TUMBLE or HOP, and convert with AT TIME ZONE";
        return Err(Error::refusal(why));
    }
    let split = split_of(&query.plan)?;
    let broadcast = broadcast_paths(&query.plan, Some(&split.path))?;
    if let Some(large) = broadcast.iter().find(|path| path.rows_in(&path.needed_blocks()) > MAX_ROWS) {
        return Err(Error::refusal(format!("Windows can be joined only to small tables, and {} is not", large.name)));
    }
    let mut plan = sizing::base_plan(request, query, tables, None, &broadcast);
    plan.whole.retain(|table| table.name != WINDOWED);
    // Joined tables are read whole, so the job must not depend on their samples.
    plan.whole.iter_mut().for_each(|table| table.sample.clear());
    plan.planner.reaches_across_windows = !AcrossWindows::of(&split.on_coordinator)?.is_empty();
    split.on_coordinator.iter().try_for_each(|operator| doubtful_order::refuse(&operator.plan, &call.time))?;
    // Compile the program once, so that a query that cannot run is refused now rather than at its first record.
    sample::within_work_limit(|| WindowProgram::new(query, &plan, call.windowing))?;
    if !call.mentions_empty_windows && EmptyWindow::filters_an_aggregate(&split.path, first_bound(&split)) {
        sample::within_work_limit(|| refuse_alert_on_silence(query, &plan, call.windowing))?;
    }
    Ok(plan)
}

/// Whether a stored query gives other windows than a new one would, or would now be refused, though its plan is the same.
pub(super) fn is_outdated(query: &Query, plan: &Plan) -> Result<bool> {
    let (split, Some(call)) = (split_of(&query.plan)?, &query.window_call) else { return Ok(false) };
    let totals = |edition| empty::keys_of_totals(&split.path, first_bound(&split), edition);
    let is_doubtful = |operator: &Operator| doubtful_order::refuse(&operator.plan, &call.time).is_err();
    let sees_one_window =
        !plan.planner.reaches_across_windows && !AcrossWindows::of(&split.on_coordinator).is_ok_and(|it| it.is_empty());
    Ok(sees_one_window
        || split.on_coordinator.iter().any(is_doubtful)
        || call.windowing.keeps_empty && totals(plan.planner.edition) != totals(SqlEdition::LATEST))
}

/// Refuses a query whose condition would pass an empty window. It is meant to fire when the records stop, and never would.
fn refuse_alert_on_silence(query: &Query, plan: &Plan, mut windowing: Windowing) -> Result<()> {
    windowing.keeps_empty = true;
    let (program, now) = (WindowProgram::new(query, plan, windowing)?, plan.submitted.timestamp_micros());
    let passes = |time: i64| {
        let shown = program.rows_of(windowing.first_open_at(time), &[], true, &mut Carried::new());
        shown.is_ok_and(|shown| shown.row_count > 0)
    };
    if (0..24).any(|probe| passes(now + probe * PROBE_SPACING_MICROS)) {
        return Err(Error::refusal(
            "This query's HAVING would pass a window with no records, but such windows are left out, so it would not fire \
             when the records stop. To publish them, end the arguments of TUMBLE or HOP with empty_windows => true. To \
             leave them out, write empty_windows => false",
        ));
    }
    Ok(())
}

/// The index of `window_start` in the windowed table. `window_end` follows it, and is the last column.
fn first_bound(split: &PlanSplit) -> usize {
    split.path.table.schema().fields().len() - BOUNDS.len()
}

/// The answer's columns. Those that depend on no aggregate have [`KEY_COLUMN`] in their metadata.
pub(super) fn answer_schema(query: &Query) -> Result<SchemaRef> {
    let analysis = IntervalAnalysis::new(&split_of(&query.plan)?, &query.columns)?;
    let is_aggregated = |name| analysis.no_interval.contains_key(name) || analysis.estimated().any(|it| it == name);
    Ok(query.mark_keys(query.columns.iter().map(|column| is_aggregated(&column.name)).collect()))
}

/// The part of a table that a continuous query reads.
pub struct JoinedRows {
    /// The table, at the version that the plan pins.
    pub table: Arc<Table>,
    /// The blocks that the query's filters do not rule out.
    pub blocks: BTreeSet<BlockId>,
    /// The columns that the query reads.
    pub columns: BTreeSet<usize>,
}

pub(super) fn joined_rows(query: &Query) -> Result<Vec<JoinedRows>> {
    let mut by_version = BTreeMap::new();
    for path in broadcast_paths(&query.plan, Some(&split_of(&query.plan)?.path))? {
        let nothing = || JoinedRows { table: path.table.clone(), blocks: BTreeSet::new(), columns: BTreeSet::new() };
        let joined = by_version.entry(path.table.pin(&path.name).version.0).or_insert_with(nothing);
        joined.blocks.extend(path.needed_blocks().iter());
        joined.columns.extend(&path.columns);
    }
    Ok(by_version.into_values().collect())
}

/// Splits the plan along the path of the windowed scan, which takes the role of the sampled table.
pub(super) fn split_of(plan: &LogicalPlan) -> Result<PlanSplit> {
    let is_windowed = |path: &ScanPath| path.name == WINDOWED;
    let path = ScanPath::all_in(plan).into_iter().find(is_windowed).filter(can_be_sampled).ok_or_else(|| {
        Error::refusal(
            "Windows must be read in FROM, and aggregated before any UNION or join that keeps unmatched rows",
        )
    })?;
    if broadcast_paths(plan, Some(&path))?.iter().any(is_windowed) {
        return Err(Error::refusal(
            "A query can read its windows only once, so a stream cannot be joined to itself; compare a group to the others \
             with OVER (), or to earlier windows with lag() OVER (ORDER BY window_start)",
        ));
    }
    Ok(PlanSplit::along(path))
}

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

    /// Builds the batch that the mapper expects, by inserting any window bounds that it reads among `batch`'s columns.
    fn with_bounds(&self, pane: Pane, batch: &RecordBatch) -> Result<RecordBatch> {
        let bounds = self.windowing.bounds(if self.windowing.hops() { 0 } else { pane });
        let (mut given, rows) = (batch.columns().iter().cloned(), batch.num_rows());
        let column = |&place: &usize| match place.checked_sub(self.first_bound) {
            None => given.next(),
            Some(bound) => {
                Some(Arc::new(TimestampMicrosecondArray::from_value([bounds.start, bounds.end][bound], rows))
                    as ArrayRef)
            }
        };
        let columns: Vec<ArrayRef> = self.mapper.columns().iter().filter_map(column).collect();
        let fields: Vec<Field> =
            columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)?)
    }

    /// The rows of `window`, from its partial results and what earlier windows have `carried` over.
    fn rows_of(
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
        Ok(self.mapper.map_batches(batches.iter().map(|batch| self.with_bounds(pane, batch)))?)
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
