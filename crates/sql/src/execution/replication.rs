//! Intervals for [derived](crate::analysis::derived) columns: all that lies above the first aggregate is run again on each
//! replicate of its groups, and a cell's interval follows from how far it moves.
//!
//! ```text
//! reduce   every group's estimates, carrying their replicates
//! finish   each replicate -> HAVING, joins, windows, a second aggregate, LIMIT -> matched to the rows that are shown
//! ```
//!
//! Invariant: a cell has an interval only if its row is in every replicate, and it hardly depends on the rare groups.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, UInt32Array};
use arrow::compute::{cast, not};
use arrow::datatypes::{DataType, Float64Type};
use arrow::row::{RowConverter, SortField};
use firstlight_compute::Page;
use firstlight_compute::aggregate::Aggregation;
use firstlight_estimator::{CutSample, REPLICATES, half_width};
use firstlight_model::Failure;

use super::partial_result::{CandidateRows, PartialResult};
use crate::analysis::derived::DerivedColumns;
use crate::error::Result;
use crate::operators::RowBatch;

/// With more groups than this, running the replicates would make each refresh too slow.
pub(crate) const REPLICATED_GROUPS_MAX: usize = 20_000;

/// The replicates of one partition's groups. Each group carries whether it is rare, and then each call's replicates.
#[derive(Default)]
pub(super) struct ReplicatedGroups {
    batches: Vec<RowBatch>,
    groups: usize,
}

impl ReplicatedGroups {
    pub(super) fn add(
        &mut self,
        calls: &[usize],
        sample: &CutSample<'_>,
        aggregation: &Aggregation,
        page: &Page,
    ) -> Result<(), Failure> {
        self.groups += page.rows();
        if self.groups > REPLICATED_GROUPS_MAX {
            self.batches.clear();
            return Ok(());
        }
        let (keys, values) = sample.evaluate(aggregation, page)?;
        if let Some(replicates) = sample.replicates(aggregation, page, (&keys, &values), calls)? {
            let carried = [vec![Arc::new(replicates.is_rare) as ArrayRef], replicates.columns].concat();
            self.batches.push(RowBatch { columns: [keys, values].concat(), carried, count: page.rows() });
        }
        Ok(())
    }

    pub(super) fn encode(self) -> Result<CandidateRows> {
        let rows = RowBatch::concat(&self.batches)?;
        CandidateRows::new(rows.as_ref().map_or(0, |rows| rows.count), rows)
    }
}

/// What the replicates show of one answer.
#[derive(Default)]
pub(super) struct Spread {
    pub columns: Vec<ColumnSpread>,
    /// How many rows are in some replicate, but not in the answer.
    pub hidden_rows: u64,
}

/// The cells of one derived column, as [`firstlight_estimator::with_column`] takes them.
pub(super) struct ColumnSpread {
    pub place: usize,
    pub cells: Vec<Option<(f64, f64)>>,
}

impl ColumnSpread {
    /// The low and the high ends of the intervals.
    pub(super) fn bounds(&self) -> [Float64Array; 2] {
        let ends = |sign: f64| self.cells.iter().map(move |cell| cell.map(|(value, margin)| value + sign * margin));
        [-1.0, 1.0].map(|sign| ends(sign).map(|end| end.filter(|end| end.is_finite())).collect())
    }

    pub(super) fn lacks_intervals(&self) -> bool {
        self.cells.iter().flatten().any(|(_, margin)| margin.is_infinite())
    }
}

impl Spread {
    /// The spread of the `shown` rows, which `finish` makes of the groups of an aggregate with so many `calls`, given
    /// the number of their replicate. It has no columns unless every group was replicated.
    pub(super) fn of(
        derived: &DerivedColumns,
        partials: &[PartialResult],
        (calls, shown): (usize, &RowBatch),
        finish: impl Fn(RowBatch, Option<usize>) -> Result<RowBatch>,
    ) -> Result<Spread> {
        let Some(groups) = gather(partials)? else { return Ok(Spread::default()) };
        let keys = groups.columns.len() - calls;
        let is_bounded = |(_, replicates): &(usize, &[ArrayRef])| replicates.iter().all(|it| it.null_count() == 0);
        let replicated = derived.calls.iter().copied().zip(groups.carried[1..].chunks(REPLICATES));
        let replicated = HashMap::<_, _>::from_iter(replicated.filter(is_bounded));
        let known = derived.columns.iter().filter(|(_, calls)| calls.iter().all(|call| replicated.contains_key(call)));
        let places = Vec::from_iter(known.map(|&(place, _)| place));

        // A group's number tells its row from others that show the same keys, or none.
        let numbers: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..groups.count as u32));
        let numbered = RowBatch { carried: vec![numbers], ..groups.clone() };
        let Some(base) = in_order_of(shown, finish(numbered.clone(), None)?)?.filter(|_| !places.is_empty()) else {
            return Ok(Spread::default());
        };
        let mut matcher = Matcher::new(&base, &derived.exact)?;
        let values = matcher.values(&base, &places)?;
        let mut squares = vec![vec![0.0; base.count]; places.len()];
        for replicate in 0..REPLICATES {
            let mut moved = numbered.clone();
            replicated.iter().for_each(|(call, columns)| moved.columns[keys + call] = columns[replicate].clone());
            let cells = matcher.values(&finish(moved, Some(replicate))?, &places)?.into_iter().flatten();
            for ((squares, &value), moved) in squares.iter_mut().flatten().zip(values.iter().flatten()).zip(cells) {
                *squares += change(value, moved).powi(2);
            }
        }
        let (hidden_rows, is_rare) = (matcher.unmatched.len() as u64, groups.carried[0].as_boolean());
        let without_rare = match is_rare.true_count() {
            0 => values.clone(),
            _ => matcher.values(&finish(numbered.filter(&not(is_rare)?)?, None)?, &places)?,
        };
        let column = |(nth, &place): (usize, &usize)| {
            let cells = (0..base.count).map(|row| cell(values[nth][row], squares[nth][row], without_rare[nth][row]));
            ColumnSpread { place, cells: cells.collect() }
        };
        Ok(Spread { columns: places.iter().enumerate().map(column).collect(), hidden_rows })
    }
}

/// `rows` in the order of the `shown` ones, if they are the same rows. An outer join has another order if its rows carry columns.
fn in_order_of(shown: &RowBatch, rows: RowBatch) -> Result<Option<RowBatch>> {
    if rows.columns == shown.columns {
        return Ok(Some(rows));
    }
    let all = Vec::from_iter(0..shown.columns.len());
    let values = |rows: &RowBatch| identities(&RowBatch::new(rows.columns.clone(), rows.count), &all);
    let mut places = HashMap::<_, Vec<u32>>::new();
    values(&rows)?.into_iter().zip(0..).for_each(|(row, place)| places.entry(row).or_default().push(place));
    let order = values(shown)?.into_iter().filter_map(|row| places.get_mut(&row)?.pop());
    let ordered = rows.take(&UInt32Array::from_iter_values(order))?;
    Ok((ordered.count == rows.count && ordered.columns == shown.columns).then_some(ordered))
}

/// All the partitions' replicated groups, unless some are missing or they are too many.
fn gather(partials: &[PartialResult]) -> Result<Option<RowBatch>> {
    let are_few = partials.iter().map(|partial| partial.groups).sum::<usize>() <= REPLICATED_GROUPS_MAX;
    if !are_few || partials.iter().any(|partial| partial.replicated.offered < partial.groups) {
        return Ok(None);
    }
    let batches = partials.iter().filter_map(|partial| partial.replicated.rows().transpose());
    Ok(RowBatch::concat(&batches.collect::<Result<Vec<_>>>()?)?)
}

/// How far a cell has moved. It is NaN if the cell has become NULL, or is no longer.
fn change(from: Option<f64>, to: Option<f64>) -> f64 {
    if from.or(to).is_none() { 0.0 } else { to.unwrap_or(f64::NAN) - from.unwrap_or(f64::NAN) }
}

fn cell(value: Option<f64>, squared_changes: f64, without_rare_groups: Option<f64>) -> Option<(f64, f64)> {
    // Such a NULL, like the first row's `lag`, is no estimate.
    if value.is_none() && squared_changes == 0.0 {
        return None;
    }
    // A number that never moved is a step function, of which the replicates show only one step.
    let margin = half_width(squared_changes);
    let is_known = margin > 0.0 && change(value, without_rare_groups).abs() <= margin;
    Some((value.unwrap_or(f64::NAN), if is_known { margin } else { f64::INFINITY }))
}

/// Finds the rows of an answer among those of a replicate, by their exact columns and the numbers that they carry.
struct Matcher<'a> {
    exact: &'a [usize],
    /// The answer's row with each identity, or `None` if several have it.
    rows: HashMap<Vec<u8>, Option<usize>>,
    count: usize,
    unmatched: HashSet<Vec<u8>>,
}

impl<'a> Matcher<'a> {
    fn new(answer: &RowBatch, exact: &'a [usize]) -> Result<Matcher<'a>> {
        let mut rows = HashMap::new();
        for (row, identity) in identities(answer, exact)?.into_iter().enumerate() {
            rows.entry(identity).and_modify(|found| *found = None).or_insert(Some(row));
        }
        Ok(Matcher { exact, rows, count: answer.count, unmatched: HashSet::new() })
    }

    /// For the columns at `places`, the value that `replicate` has for each of the answer's rows, or NaN if it lacks the row.
    fn values(&mut self, replicate: &RowBatch, places: &[usize]) -> Result<Vec<Vec<Option<f64>>>> {
        let columns = places.iter().map(|&place| cast(&replicate.columns[place], &DataType::Float64));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let mut values = vec![vec![Some(f64::NAN); self.count]; places.len()];
        for (own_row, identity) in identities(replicate, self.exact)?.into_iter().enumerate() {
            match self.rows.get(&identity) {
                Some(&Some(row)) => values.iter_mut().zip(&columns).for_each(|(values, column)| {
                    values[row] = column.is_valid(own_row).then(|| column.as_primitive::<Float64Type>().value(own_row));
                }),
                Some(None) => {}
                None => _ = self.unmatched.insert(identity),
            }
        }
        Ok(values)
    }
}

fn identities(rows: &RowBatch, exact: &[usize]) -> Result<Vec<Vec<u8>>> {
    let columns = exact.iter().map(|&place| &rows.columns[place]).chain(&rows.carried);
    let columns = Vec::from_iter(columns.filter(|column| !column.data_type().is_nested()).cloned());
    if columns.is_empty() {
        return Ok(vec![Vec::new(); rows.count]);
    }
    let converter = RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    Ok(converter.convert_columns(&columns)?.iter().map(|row| row.data().to_vec()).collect())
}
