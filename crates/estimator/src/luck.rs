//! Luck: rows that were picked by their estimates tend to be those whose estimates are too flattering.
//!
//! The top ten of a million equal groups are all overestimates. It shows in how closely they crowd the cut-off: where
//! their density falls by a factor of e every `gap`, Tweedie's formula puts the bias at `error² / gap`.

use super::gauge::{Gauge, Groups};
use super::margin::{self, Axis, Margin};
use super::reason::Reason;

/// The side of an interval that luck makes unlikely is drawn in by this share of the luck, which is itself uncertain,
/// and by at most this many standard errors.
const RETREAT: (f64, f64) = (0.5, 1.5);
/// A row that is further than this many standard errors from the cut-off has earned its place.
const CROWD: f64 = 3.0;

/// How the rows were picked. The default is that their values played no part.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// How many groups there were before `HAVING` and `LIMIT`.
    pub candidates: usize,
    /// The calls used by `HAVING`, and by the first key of `ORDER BY` if rows were cut off.
    pub calls: Vec<usize>,
    /// Whether all that happened is that the rows with the greatest values of the one call were kept.
    pub keeps_greatest: bool,
}

/// How much some rows may owe to luck.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Luck {
    /// In standard errors.
    pub(super) errors: f64,
    /// The call that it can only have raised, and the standard errors by which the upper limits may come down.
    raised: Option<(usize, f64)>,
}

impl Luck {
    /// Allows for one of the calls that rows were picked by.
    pub(super) fn add(&mut self, selection: &Selection, groups: &Groups<'_>, call: usize, gauges: &[Gauge<'_>]) {
        let most = (2.0 * (selection.candidates as f64 / groups.frames.len() as f64).max(1.0).ln()).sqrt();
        let (mut values, mut variances, mut own_shares) = (Vec::new(), Vec::new(), Vec::new());
        for (row, axes) in margin::axes(groups, gauges, true).into_iter().enumerate() {
            let Ok(axes) = axes else { continue };
            values.push(gauges[0].value(row));
            variances.push(axes[0].spread.variance);
            own_shares.push((gauges[0].unit_variance(row) / axes[0].spread.variance).min(1.0));
        }
        let Some((middle, variance)) = median(&mut values).zip(median(&mut variances)) else { return };
        let gap = (middle - values[0]).min(values[values.len() - 1] - middle) / std::f64::consts::LN_2;
        self.errors = self.errors.max((variance.sqrt() / gap).min(most));

        // An error that all the groups share helps none to its place. Of a total, that of counting is surely its own.
        let own_share = median(&mut own_shares).filter(|_| selection.keeps_greatest && gauges[0].is_total());
        self.raised = own_share.map(|share| (call, (RETREAT.0 * share * self.errors).min(RETREAT.1)));
    }

    /// The margins of the gauges of `calls`, with room for luck on whichever sides it may have acted.
    pub(super) fn margins(
        &self,
        groups: &Groups<'_>,
        calls: &[usize],
        gauges: &[Gauge<'_>],
        axes: &[Result<Vec<Axis>, Reason>],
    ) -> Vec<Result<Vec<Margin>, Reason>> {
        let mut margins = margin::margins(groups, gauges, axes, self.errors);
        let Some((_, retreat)) = self.raised.filter(|&(call, _)| calls == [call]) else { return margins };
        let [usual, crowded] = [0.0, -retreat].map(|extra| margin::margins(groups, gauges, axes, extra));
        let cut_off = (0..axes.len()).map(|row| gauges[0].value(row)).fold(f64::INFINITY, f64::min);
        for (row, (margins, axes)) in margins.iter_mut().zip(axes).enumerate() {
            let (Ok(margins), Ok(axes)) = (margins, axes) else { continue };
            let is_crowded = gauges[0].value(row) - cut_off <= CROWD * axes[0].spread.variance.sqrt();
            if let Ok(narrower) = if is_crowded { &crowded[row] } else { &usual[row] } {
                margins[0].up.clone_from(&narrower[0].up);
            }
        }
        margins
    }
}

/// Sorts the values, too.
fn median(values: &mut [f64]) -> Option<f64> {
    values.sort_unstable_by(f64::total_cmp);
    Some((values.get(values.len() / 2)? + values[(values.len() - 1) / 2]) / 2.0)
}
