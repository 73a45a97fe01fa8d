//! Judges an estimate: gathers its intervals and the reasons for any that are missing, and says how precise it is.
//!
//! Invariant: an estimate is usable only if every computed column has intervals, and no group that counts can be missing.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{Array, Float64Array, UInt64Array};
use firstlight_compute::{ArrowRows, Precision, ProgramAnswer};
use firstlight_estimator::{MIN_GROUP_SHARE, has_few_loose_rows, precision, shortfall, with_column};

use super::partial_result::PartialResult;
use super::replication::ColumnSpread;
use crate::analysis::intervals::IntervalAnalysis;
use crate::error::Result;
use crate::operators::RowBatch;

const NOTHING_YET: &str = "no row has qualified yet";
const NOT_REPLICATED: &str =
    "It is computed from several groups, which are too many, or share rows, or do not all have intervals.";
const UNSTABLE: &str =
    "It depends on groups that have been seen too seldom, or its row may not be in the exact answer.";

/// What is known of the errors of the rows that an estimate shows.
pub(super) struct Errors {
    bounds: Vec<(String, [Float64Array; 2])>,
    /// Absent while no column can have intervals.
    grades: Option<UInt64Array>,
    no_interval: BTreeMap<String, String>,
    so_far: BTreeSet<String>,
    has_plain_estimates: bool,
    /// The share of the shown rows' sizes from which a group counts.
    min_share: f64,
}

impl Errors {
    /// The errors of the columns that are functions of one group, which the `rows` carry. Each input row is counted
    /// in so many `repeats` of them, as it is under `CUBE`.
    pub(super) fn new(
        analysis: &IntervalAnalysis,
        partials: &[PartialResult],
        rows: &RowBatch,
        repeats: usize,
    ) -> Errors {
        let (mut no_interval, mut so_far) = (analysis.no_interval.clone(), BTreeSet::new());
        for (place, name) in analysis.estimated().enumerate() {
            // Partitions may give different reasons. Taking the least makes the choice independent of their order.
            if let Some(reason) = partials.iter().filter_map(|partial| *partial.reasons.get(place)?).min() {
                no_interval.insert(name.to_owned(), reason.to_string());
                so_far.extend(reason.is_value_so_far().then(|| name.to_owned()));
            } else if partials.iter().all(|partial| partial.groups == 0) {
                no_interval.insert(name.to_owned(), NOTHING_YET.to_owned());
                so_far.insert(name.to_owned());
            }
        }
        let bounds = analysis.bounds(rows).into_iter().map(|(name, ends)| (name.to_owned(), ends.map(Clone::clone)));
        let grades = analysis.grades(rows);
        let has_plain_estimates = grades.is_some();
        let min_share = if analysis.is_top_k() { 0.0 } else { MIN_GROUP_SHARE / repeats as f64 };
        Errors { bounds: bounds.collect(), grades, no_interval, so_far, has_plain_estimates, min_share }
    }

    /// Adds a derived column, with its `spread` if its calls were replicated.
    pub(super) fn add_derived(&mut self, name: &str, spread: Option<&ColumnSpread>, until_error: Option<f64>) {
        self.no_interval.remove(name);
        let reason = spread.map_or(Some(NOT_REPLICATED), |spread| spread.lacks_intervals().then_some(UNSTABLE));
        self.no_interval.extend(reason.map(|reason| (name.to_owned(), reason.to_owned())));
        if let Some(spread) = spread {
            self.bounds.push((name.to_owned(), spread.bounds()));
            // A change may be too near zero to be ever within 5%, so the scheduler goes by other columns if it can.
            self.grades =
                Some(with_column(self.grades.as_ref(), &spread.cells, !self.has_plain_estimates, until_error));
        }
    }

    /// Completes an `answer` of so many `rows`, whose precision is `at_most` this. Its shortfall is that of its variances.
    pub(super) fn describe(self, answer: ProgramAnswer, rows: usize, at_most: Precision) -> Result<ProgramAnswer> {
        let Errors { bounds, grades, no_interval, so_far, min_share, .. } = self;
        let has_intervals =
            |name: &str| bounds.iter().any(|(own, [low, _])| own == name && low.null_count() < low.len());
        let without_intervals = Vec::from_iter(no_interval.keys().filter(|name| !has_intervals(name)));
        // A value so far is marked as one. Any other would be taken to be within `until_error`, which nothing vouches for.
        let has_unknown_error = without_intervals.iter().any(|&name| !so_far.contains(name));
        let (precision, has_few_loose_rows, shortfall) =
            match grades.map(|it| UInt64Array::from_iter_values(it.iter().flatten())) {
                Some(it) => (precision(&it, min_share), has_few_loose_rows(&it, min_share), shortfall(&it, min_share)),
                None => (Precision::Usable, true, 1.0),
            };
        let precision = precision.min(if has_unknown_error { at_most.min(Precision::Usable) } else { at_most });
        let bounds = Vec::from_iter(bounds.iter().map(|(name, ends)| (name.as_str(), ends.each_ref())));
        Ok(ProgramAnswer {
            intervals: Some(ArrowRows::intervals(&bounds, rows)?),
            is_usable: precision > Precision::Imprecise && without_intervals.is_empty() && has_few_loose_rows,
            no_interval,
            so_far,
            precision,
            shortfall,
            ..answer
        })
    }
}
