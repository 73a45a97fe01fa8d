//! Runs a continuous query, over `TUMBLE`, `HOP`, `CUMULATE` or `SESSION`, or with `EMIT FINAL`, as a [`PaneProgram`].
//!
//! The query is planned like any other, over an empty table that has the stream's columns plus `window_start` and
//! `window_end`. If it has a [source](crate::language::Source), that table has the source's columns instead.
//!
//! | Module | Role |
//! | --- | --- |
//! | `reach`, `memory`, `across` | window functions that need earlier windows: which do, what they remember, and running them |
//! | `doubtful_order` | refuses those of which that cannot be told |
//! | `empty` | the rows of a window that has no records |
//! | `program` | runs the query's own operators over each window |
//! | `source` | runs a view or a query that gives the windows their rows, and follows keys from one window to another |

mod across;
mod doubtful_order;
mod empty;
mod memory;
mod program;
mod reach;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Carried, Request};
use firstlight_model::{BlockId, Plan, SqlEdition, Windowing};
use firstlight_storage::tables::Table;

use self::across::AcrossWindows;
use self::empty::EmptyWindow;
use self::program::WindowProgram;
use self::source::{SourcePlan, is_of_stream};
use crate::analysis::intervals::IntervalAnalysis;
use crate::analysis::split::{PlanSplit, broadcast_paths, can_be_sampled};
use crate::error::{Error, Result};
use crate::language::{BOUNDS, CallKind, Query, Tables, WINDOWED, WindowCall, event_time_of};
use crate::operators::limits::MAX_ROWS;
use crate::operators::{Operator, ScanPath};
use crate::planning::{sample, sizing};

/// An alert may be for working hours only. 24 probes that are seven hours apart meet every hour, and every day of the week.
const PROBE_SPACING_MICROS: i64 = 7 * 3_600_000_000;

/// Makes the stored plan, to which the caller adds the stream. Joined tables are pinned to their current versions, so
/// that a replay gives the same windows.
pub(super) fn plan(request: &Request, query: &Query, tables: &Tables, call: &WindowCall) -> Result<Plan> {
    if request.options.time_zone.is_some_and(|zone| !zone.is_utc()) {
        let why =
            "A continuous query takes no time_zone. Align its windows in TUMBLE or HOP, and convert with AT TIME ZONE";
        return Err(Error::refusal(why));
    }
    let split = split_of(&query.plan)?;
    refuse_mixing_of_windows(&split, call)?;
    let broadcast = joined_paths(query)?;
    if let Some(large) = broadcast.iter().find(|path| path.rows_in(&path.needed_blocks()) > MAX_ROWS) {
        return Err(Error::refusal(format!("Windows can be joined only to small tables, and {} is not", large.name)));
    }
    let mut plan = sizing::base_plan(request, query, tables, None, &broadcast);
    plan.whole.retain(|table| table.name != WINDOWED && event_time_of(&tables[&table.name]).is_none());
    // Joined tables are read whole, so the job must not depend on their samples.
    plan.whole.iter_mut().for_each(|table| table.sample.clear());
    plan.planner.reaches_across_windows = !AcrossWindows::of(&split.on_coordinator)?.is_empty();
    split.on_coordinator.iter().try_for_each(|operator| doubtful_order::refuse(&operator.plan, &call.time))?;
    // Compile the program once, so that a query that cannot run is refused now rather than at its first record.
    sample::within_work_limit(|| load(query, &plan, windowing(query, call)?))?;
    if !call.mentions_empty_windows && EmptyWindow::filters_an_aggregate(&split.path, first_bound(&split)) {
        sample::within_work_limit(|| refuse_alert_on_silence(query, &plan, call.windowing))?;
    }
    Ok(plan)
}

/// The windows of a new query, with all the panes that each depends on.
pub(super) fn windowing(query: &Query, call: &WindowCall) -> Result<Windowing> {
    source_of(query)?.map_or(Ok(call.windowing), |source| source.windowing(call))
}

/// Compiles the query's program.
pub(super) fn load(query: &Query, plan: &Plan, windowing: Windowing) -> Result<Arc<dyn PaneProgram>> {
    let windows = WindowProgram::new(query, plan, windowing)?;
    match source_of(query)? {
        Some(source) => source.feeding(windows, windowing),
        None => Ok(Arc::new(windows)),
    }
}

/// What `EXPLAIN` says of the query's source, if it has one.
pub(super) fn describe_source(query: &Query, call: &WindowCall) -> Result<Option<String>> {
    source_of(query)?.map(|source| Ok(source.describe(source.windowing(call)?))).transpose()
}

fn source_of(query: &Query) -> Result<Option<SourcePlan>> {
    query
        .source
        .as_ref()
        .zip(query.window_call.as_ref())
        .map(|(source, call)| SourcePlan::new(source, call))
        .transpose()
}

/// The scans of the tables that the query and its source join to.
fn joined_paths(query: &Query) -> Result<Vec<ScanPath>> {
    let mut paths = broadcast_paths(&query.plan, Some(&split_of(&query.plan)?.path))?;
    if let Some(stream) = paths.iter().find(|path| is_of_stream(path)) {
        return Err(Error::refusal(format!(
            "Not supported: a query that reads the stream {} beside its windows. Join the stream with itself in a WITH query, \
             and cut that into windows",
            stream.name
        )));
    }
    if let Some(source) = &query.source {
        paths.extend(broadcast_paths(&source.plan, None)?.into_iter().filter(|path| !is_of_stream(path)));
    }
    Ok(paths)
}

/// Refuses an operator that would put together rows which are published apart. Only its end tells a session's step, or one
/// cumulating window from another.
fn refuse_mixing_of_windows(split: &PlanSplit, call: &WindowCall) -> Result<()> {
    for operator in split.path.operators.iter().filter(|operator| !operator.is_row_wise()) {
        let why = match (&call.kind, &operator.plan) {
            (CallKind::Sessions(_), LogicalPlan::Sort(sort)) if sort.fetch.is_none() => continue,
            (CallKind::Sessions(_), _) => {
                "Sessions are published as they end, so each GROUP BY and PARTITION BY over them must have window_end, and \
                 there can be no LIMIT"
            }
            (_, LogicalPlan::Window(_)) if call.windowing.cumulates() => {
                "Several windows of a CUMULATE have one start, so each PARTITION BY over them must have window_end"
            }
            _ => continue,
        };
        if !reach::is_by_window_end(&operator.plan)? {
            return Err(Error::refusal(why));
        }
    }
    Ok(())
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
    for path in joined_paths(query)? {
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
            "A query can read its windows only once, so here a stream cannot be joined to itself. Compare a group to the \
             others with OVER (), or to earlier windows with lag() OVER (ORDER BY window_start). Or join the stream itself, \
             with a bound on the time between two records, and end the query with EMIT FINAL",
        ));
    }
    Ok(PlanSplit::along(path))
}
