//! Replicates of a cut's estimates, through which errors pass to whatever is computed from several groups.
//!
//! In each replicate, every margin of every group is taken to one of its 95% limits. The signs are the columns of Hadamard
//! matrices, as in balanced repeated replication. So for any smooth function of the groups, the root mean square of its
//! changes is the quadrature of what each margin does to it alone, at a cost that does not grow with the margins' number.
//!
//! Invariant: groups are moved independently, so there are replicates only where each sampled row is in one group.

use arrow::array::{Array, ArrayRef, BooleanArray, Float64Array, new_null_array};
use firstlight_compute::aggregate::Aggregation;
use firstlight_compute::{Page, Result};
use firstlight_model::mix;

use super::cut_sample::CutSample;
use super::floats::{from_floats, to_floats};
use super::linearisation::CallEstimate;
use super::margin::{self, Margin};
use super::row_sample::{self, MIN_GROUP_ROWS};

/// How many replicates there are. Up to this many margins are exactly balanced.
pub const REPLICATES: usize = 32;
/// Other pairs of margins are correlated by chance, which moves a width by up to about 9%.
const IMBALANCE_ALLOWANCE: f64 = 1.1;

/// The replicates of the groups of one page.
pub struct Replicates {
    /// For each call that was asked for, its [`REPLICATES`] columns. A cell whose error has no bound is NULL.
    pub columns: Vec<ArrayRef>,
    /// Whether each group was seen so seldom that others like it are probably missing.
    pub is_rare: BooleanArray,
}

/// The half-width of a value's 95% interval, given the sum of the squares of its changes in all the replicates.
pub fn half_width(squared_changes: f64) -> f64 {
    IMBALANCE_ALLOWANCE * (squared_changes / REPLICATES as f64).sqrt()
}

impl CutSample<'_> {
    /// Replicates of these `calls`, given the `keys` and `values` that [`CutSample::evaluate`] gave for `page`. There are
    /// none until a level is whole, nor if groups' errors may be correlated.
    pub fn replicates(
        &self,
        aggregation: &Aggregation,
        page: &Page,
        (keys, values): (&[ArrayRef], &[ArrayRef]),
        calls: &[usize],
    ) -> Result<Option<Replicates>> {
        if !self.has_whole_level() || self.keys.is_some() || self.row_bounds.copies > 1.0 {
            return Ok(None);
        }
        let Ok(groups) = self.groups(aggregation, page, aggregation.observations(page), keys)? else { return Ok(None) };
        let mut estimates = Vec::new();
        for (call, formula) in calls.iter().filter_map(|&call| Some((call, aggregation.formulas()[call]?))) {
            // A sum of no rows may yet gain some.
            let of_null = if formula.is_total() { 0.0 } else { f64::NAN };
            let values = Vec::from_iter(to_floats(&values[call])?.iter().map(|value| value.unwrap_or(of_null)));
            let is_finite = values.iter().all(|value| value.is_finite());
            let estimate = CallEstimate::new(&groups, call, formula, values, false);
            estimates.extend((is_finite && !estimate.is_unbounded()).then_some(estimate));
        }
        let moments = groups.moments.iter().flatten().enumerate();
        let components = Vec::from_iter(moments.map(|(row, it)| row_sample::factors(&groups, it, &estimates, row)));
        let margins = margin::margins(&groups, &estimates, &components, 0.0);

        let mut signs = signs(page.hashes().first().copied().unwrap_or(0).into());
        let changes =
            Vec::from_iter(margins.iter().map(|it| Some(changes(it.as_ref().ok()?, estimates.len(), &mut signs))));
        let mut columns = Vec::with_capacity(calls.len() * REPLICATES);
        for (&call, replicate) in calls.iter().flat_map(|call| (0..REPLICATES).map(move |replicate| (call, replicate)))
        {
            let Some((nth, estimate)) = estimates.iter().enumerate().find(|(_, estimate)| estimate.call == call) else {
                columns.push(new_null_array(values[call].data_type(), page.rows()));
                continue;
            };
            let moved = changes.iter().enumerate().map(|(row, changes)| {
                Some(estimate.clamp_to_feasible(row, estimate.value(row) + changes.as_ref()?[nth][replicate]))
            });
            columns.push(from_floats(&moved.collect::<Float64Array>(), values[call].data_type())?);
        }
        let seen = if self.is_narrowing { &groups.totals_so_far[0] } else { &groups.sampled_totals[0] };
        Ok(Some(Replicates { columns, is_rare: seen.iter().map(|&rows| Some(rows < MIN_GROUP_ROWS)).collect() }))
    }
}

/// For each of one group's `calls`, how far its `margins` move it in each replicate.
fn changes(
    margins: &[Margin],
    calls: usize,
    signs: &mut impl Iterator<Item = [f64; REPLICATES]>,
) -> Vec<[f64; REPLICATES]> {
    let size = |moves: &[f64]| moves.iter().map(|by| by.abs()).sum::<f64>();
    // A lopsided move would bias a sum over many groups, so the longer side serves for both.
    let longer = margins.iter().map(|it| if size(&it.up) > size(&it.down) { &it.up } else { &it.down });
    let mut changes = vec![[0.0; REPLICATES]; calls];
    for (moves, signs) in longer.filter(|moves| size(moves) > 0.0).zip(signs) {
        for (changes, by) in changes.iter_mut().zip(moves) {
            changes.iter_mut().zip(signs).for_each(|(change, sign)| *change += sign * by);
        }
    }
    changes
}

/// The columns of Sylvester's Hadamard matrix, again and again, each time with a new random choice of its rows negated.
fn signs(seed: u64) -> impl Iterator<Item = [f64; REPLICATES]> {
    (0..).map(move |column: usize| {
        let negated = mix(seed, (column / REPLICATES) as u64);
        let is_negative = |row: usize| (u64::from((row & column).count_ones()) ^ negated >> row) & 1 == 1;
        std::array::from_fn(|row| if is_negative(row) { -1.0 } else { 1.0 })
    })
}
