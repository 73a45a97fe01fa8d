//! Runs the [`Source`] of a continuous query, and gives each window its rows.
//!
//! Invariant: each row that the source would give in batch, over the on-time records, goes to the windows that its call
//! names for it, and to no other. That depends on no cut, so a replay gives the same windows.
//!
//! | Module | Role |
//! | --- | --- |
//! | `time_bounds` | reads conditions on the distance between two times |
//! | `neighbours`, `look_back` | derive from those which records a row depends on |
//! | `steps`, `sessions` | evaluate the source over those records |
//! | `row_wise` | the program of a source that treats each record alone, and so runs in the maps |
//! | `keyed` | the program of any other, which runs on the reducers |

mod keyed;
mod look_back;
mod neighbours;
mod row_wise;
mod sessions;
mod steps;
mod time_bounds;

use std::sync::Arc;
use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::windows::PaneProgram;
use firstlight_model::Windowing;

use self::keyed::KeyedProgram;
use self::look_back::LookBack;
use self::row_wise::RowWiseProgram;
use self::sessions::Sessions;
use self::time_bounds::Span;
use super::program::WindowProgram;
use crate::analysis::split::broadcast_paths;
use crate::error::{Error, Result};
use crate::language::{CallKind, Source, WindowCall, event_time_of};
use crate::operators::{ScanPath, local};

/// A query that names no step gets the first of these, in seconds, that cuts its look-back into few enough panes.
const STEPS_S: [i64; 5] = [1, 10, 60, 600, 3600];
const PANES_WANTED: i64 = 1500;

/// A source, and how its rows come to their windows.
pub(super) struct SourcePlan {
    look_back: LookBack,
    /// Its scans of the stream.
    scans: Vec<ScanPath>,
    columns: Vec<usize>,
    /// The place of the time that the call names, and its distance from the anchor. `EMIT FINAL` names none.
    time: Option<(usize, Span)>,
    sessions: Option<Sessions>,
}

impl SourcePlan {
    /// Fails if the source's state would have no bound.
    pub(super) fn new(source: &Source, call: &WindowCall) -> Result<SourcePlan> {
        let scans_in_subqueries = broadcast_paths(&source.plan, None)?.iter().filter(|path| is_of_stream(path)).count()
            - scans_of_stream(&source.plan).len();
        if scans_in_subqueries > 0 {
            return Err(Error::refusal(
                "A later record could always change the value of this subquery of a stream. Use EXISTS or a join, with a bound \
                 on the time between the two records",
            ));
        }
        let plan = local::evaluate_subqueries(source.plan.clone())?;
        let scans = scans_of_stream(&plan);
        if scans.is_empty() {
            return Err(Error::refusal("No record of the stream can change this query's rows; check its conditions"));
        }
        let mut look_back = LookBack::of(&plan)?;
        let place_of = |name: &String| {
            let place = plan.schema().fields().iter().position(|field| field.name() == name);
            place.ok_or_else(|| Error::refusal(format!("{} has no column {name}", call.stream)))
        };
        let mut time = None;
        if call.kind != CallKind::Final {
            let place = place_of(&call.time)?;
            let why = format!(
                "Only the stream's own time has a watermark, so windows must be of that, and {} of {} is not",
                call.time, call.stream
            );
            time = Some((place, look_back.columns[place].time.ok_or_else(|| Error::refusal(why))?));
        }
        let mut sessions = None;
        if let CallKind::Sessions(call) = &call.kind {
            let keys = call.keys.iter().map(place_of).collect::<Result<Vec<_>>>()?;
            if keys.iter().map(|&key| plan.schema().field(key).data_type()).any(|it| it.is_floating() || it.is_nested())
            {
                return Err(Error::refusal(
                    "Not supported: sessions by a float, a list or a struct; cast it in a view",
                ));
            }
            look_back.keys.retain(|&column| keys.iter().any(|&key| look_back.columns[key].copy_of == Some(column)));
            sessions = Some(Sessions { gap: call.gap, cut_every: call.cut_every, keys });
        }
        if look_back.keys.is_empty() {
            return Err(Error::refusal(
                "A stream's state is kept by key, and this query has none. Some column of the stream, other than a float, a list \
                 or a struct, must be in every PARTITION BY, and be matched with itself in every join, as in a.id = b.id",
            ));
        }
        Ok(SourcePlan { look_back, scans, columns: source.columns.clone(), time, sessions })
    }

    /// The call's windows, with the panes around each that the source needs.
    pub(super) fn windowing(&self, call: &WindowCall) -> Result<Windowing> {
        if self.is_row_wise() {
            return Ok(call.windowing);
        }
        if call.windowing.keeps_empty {
            return Err(Error::refusal(
                "Not supported: empty_windows over a query that compares records with one another",
            ));
        }
        let reach = self.anchors() + self.look_back.reach;
        let (back, ahead) = (reach.least.saturating_neg().max(0), reach.greatest.max(0));
        let mut steps = STEPS_S.into_iter().map(|seconds| seconds * 1_000_000);
        let suits = |step: &i64| back.saturating_add(ahead) / step <= PANES_WANTED;
        let step = steps.clone().find(suits).or(steps.next_back()).filter(|_| call.leaves_step_open);
        let windowing = step.map_or(Ok(call.windowing), |step| Windowing::new(step, step));
        windowing.and_then(|windowing| windowing.widened(back, ahead)).map_err(Error::refusal)
    }

    /// Says what is kept, and by what, for `EXPLAIN`.
    pub(super) fn describe(&self, windowing: Windowing) -> String {
        if self.is_row_wise() {
            return "Maps run this source on each record".to_owned();
        }
        let length = |times: std::ops::Range<i64>| Duration::from_micros(times.end.abs_diff(times.start));
        let (scan, step) = (&self.scans[0], windowing.bounds(1).end.abs_diff(windowing.bounds(0).end));
        let is_read = |key: &&usize| self.scans.iter().any(|scan| scan.columns.contains(key));
        let keys = self.look_back.keys.iter().filter(is_read).map(|&key| scan.table.schema().field(key).name().clone());
        format!(
            "Reducers keep {:?} of records by {}, and run this source every {:?}",
            length(windowing.reach(0)),
            Vec::from_iter(keys).join(", "),
            Duration::from_micros(step)
        )
    }

    /// The program that feeds the source's rows to that of the `windows`.
    pub(super) fn feeding(self, windows: WindowProgram, windowing: Windowing) -> Result<Arc<dyn PaneProgram>> {
        if self.is_row_wise() {
            return Ok(Arc::new(RowWiseProgram::new(&self.scans[0], self.columns, windows)?));
        }
        Ok(Arc::new(KeyedProgram::new(self, windows, windowing)?))
    }

    /// Whether each row follows from one record, and belongs to that record's pane.
    fn is_row_wise(&self) -> bool {
        matches!(&self.scans[..], [scan] if scan.row_wise().len() == scan.operators.len())
            && self.sessions.is_none()
            && self.anchors() == Span::default()
    }

    /// Where the anchors of the rows that a window needs lie, from that window's times.
    fn anchors(&self) -> Span {
        self.sessions.as_ref().map_or(Span::default(), Sessions::reach) + self.anchors_from_time()
    }

    /// Only a key that has a record here, from a window's times, can have a row in that window.
    fn deciding_anchors(&self) -> Span {
        self.sessions.as_ref().map_or(Span::default(), Sessions::last_rows) + self.anchors_from_time()
    }

    /// Where a row's anchor lies from its time. The time of a row of `EMIT FINAL` is the last that it depends on.
    fn anchors_from_time(&self) -> Span {
        -self.time.map_or(Span::at(self.look_back.reach.greatest), |(_, distance)| distance)
    }
}

pub(super) fn is_of_stream(path: &ScanPath) -> bool {
    event_time_of(&path.table).is_some()
}

fn scans_of_stream(plan: &LogicalPlan) -> Vec<ScanPath> {
    ScanPath::all_in(plan).into_iter().filter(is_of_stream).collect()
}
