//! The last step of every early answer: marks its values so far, and withholds its [mixed](crate::analysis::scaling) ones.
//!
//! Invariant: no client is sent a mixed value or a row that one chose, except in a receipt, and no job stops without them.
//! Nor does one stop, or call an answer usable, unless [its choice of rows is bounded](Scaling::has_bounded_rows).

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{RecordBatch, new_null_array};
use firstlight_compute::{ArrowRows, Precision, ProgramAnswer};
use firstlight_model::Plan;
use firstlight_model::api::Column;

use crate::analysis::scaling::{EarlyValue, Scaling};
use crate::error::Result;
use crate::physical::PhysicalPlan;

const NOT_SCALED: &str = "This is computed over the rows read so far, and is not scaled up.";
const MIXED_VALUE: &str = "It would mix a total of the whole input with a value of the part read so far. \
    Wait for the exact answer, or select the two separately.";
const MIXED_ROWS: &str = "The rows are chosen by a value that would mix a total of the whole input with a value of the \
    part read so far. They come with the exact answer.";

/// What all the early answers of one query must say of themselves.
#[derive(Default)]
pub(crate) struct Caveats {
    /// For each column that is so far or withheld, the reason to show the user.
    reasons: BTreeMap<String, &'static str>,
    so_far: BTreeSet<String>,
    pub withheld: BTreeSet<String>,
    withholds_rows: bool,
    /// Whether unread rows could change which rows there are, or their order, with nothing to show it.
    has_doubtful_rows: bool,
}

impl Caveats {
    pub(crate) fn of(physical: &PhysicalPlan, plan: &Plan, columns: &[Column]) -> Result<Caveats> {
        Ok(physical.scaling(plan)?.map(|scaling| Caveats::new(&scaling, columns)).unwrap_or_default())
    }

    pub(crate) fn new(scaling: &Scaling, columns: &[Column]) -> Caveats {
        let Scaling { has_mixed_rows, has_mixed_order, has_bounded_rows, .. } = *scaling;
        let has_doubtful_rows = has_mixed_order || !has_bounded_rows;
        let mut caveats = Caveats { withholds_rows: has_mixed_rows, has_doubtful_rows, ..Caveats::default() };
        for (column, value) in columns.iter().zip(&scaling.columns) {
            let (names, reason) = match value {
                _ if has_mixed_rows => (&mut caveats.withheld, MIXED_ROWS),
                EarlyValue::Mixed => (&mut caveats.withheld, MIXED_VALUE),
                EarlyValue::SoFar => (&mut caveats.so_far, NOT_SCALED),
                EarlyValue::Sound => continue,
            };
            names.insert(column.name.clone());
            caveats.reasons.insert(column.name.clone(), reason);
        }
        caveats
    }

    /// Adds these reasons to the estimator's. For a value so far, the estimator's own is the more specific.
    pub(crate) fn add_reasons(&self, no_interval: &mut BTreeMap<String, String>) {
        no_interval.retain(|name, _| !self.withheld.contains(name));
        for (name, &reason) in &self.reasons {
            no_interval.entry(name.clone()).or_insert_with(|| reason.to_owned());
        }
    }

    pub(crate) fn apply(&self, mut answer: ProgramAnswer) -> Result<ProgramAnswer> {
        // The estimator has the last word on a value so far that it has bounded, such as a maximum.
        let mut unbounded = self.so_far.clone();
        if let Some(intervals) = answer.intervals.as_ref().filter(|_| !unbounded.is_empty()) {
            let bounded = intervals.decode()?.schema();
            unbounded.retain(|name| answer.no_interval.contains_key(name) || bounded.index_of(name).is_err());
        }
        self.add_reasons(&mut answer.no_interval);
        answer.no_interval.retain(|name, _| unbounded.contains(name) || !self.so_far.contains(name));
        answer.so_far = &(&answer.so_far | &unbounded) - &self.withheld;
        answer.is_usable &= unbounded.is_empty() && self.withheld.is_empty() && !self.has_doubtful_rows;
        if self.has_doubtful_rows || !self.withheld.is_empty() {
            answer.precision = answer.precision.min(Precision::Usable);
        }
        if self.withheld.is_empty() {
            return Ok(answer);
        }
        let mut rows = answer.rows.decode()?;
        let intervals = answer.intervals.take().unwrap_or_default().decode()?;
        let is_shown = |&place: &usize| !self.withheld.contains(intervals.schema_ref().field(place).name());
        let mut intervals = intervals.project(&Vec::from_iter((0..intervals.num_columns()).filter(is_shown)))?;
        if self.withholds_rows {
            rows = rows.slice(0, 0);
            intervals = intervals.slice(0, 0);
            answer.row_count = 0;
            answer.undecided_groups = 0;
        }
        answer.intervals = Some(ArrowRows::encode(&intervals)?);
        let (schema, mut columns, count) = rows.into_parts();
        for (field, values) in schema.fields().iter().zip(&mut columns) {
            if self.withheld.contains(field.name()) {
                *values = new_null_array(field.data_type(), count);
            }
        }
        let rows = ArrowRows::encode(&RecordBatch::try_new(schema, columns)?)?;
        Ok(ProgramAnswer { rows, withheld: self.withheld.clone(), ..answer })
    }
}
