//! Selection bias (the winner's curse): rows that `HAVING` or `LIMIT` picked by their estimates tend to be those whose
//! errors favoured them.
//!
//! The top ten of a million equal groups are all overestimates. The bias shows in how closely they crowd the cut-off:
//! where their density falls by a factor of e every `gap`, Tweedie's formula puts it at `error² / gap`.

use super::linearisation::{CallEstimate, Groups};
use super::margin::{self, Margin};
use super::reason::Reason;
use super::sampling_error::ErrorComponent;

/// Where selection can only have raised an estimate, its upper limit is lowered by this share of the bias. It is not
/// all of it, because the bias is itself an estimate.
const SHRINKAGE_SHARE: f64 = 0.5;
/// The most standard errors by which an upper limit is lowered.
const MAX_SHRINKAGE: f64 = 1.5;
/// A row further than this many standard errors from the cut-off would have been selected anyway.
const NEAR_CUT_OFF: f64 = 3.0;

/// How the rows that are shown were selected. The default means that their values played no part.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// How many groups there were before `HAVING` and `LIMIT`.
    pub candidates: usize,
    /// The calls used by `HAVING`, and by the first key of `ORDER BY` if rows were cut off.
    pub calls: Vec<usize>,
    /// Whether the selection is just a top-k by the greatest values of one call.
    pub keeps_greatest: bool,
}

/// The estimated selection bias of the rows that are shown.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SelectionBias {
    /// The size of the bias, in standard errors.
    pub(super) errors: f64,
    /// The call whose estimates can only be too high, and the standard errors by which its upper limits may be lowered.
    raised: Option<(usize, f64)>,
}

impl SelectionBias {
    /// Adds the bias from one of the calls that rows were selected by.
    pub(super) fn add(
        &mut self,
        selection: &Selection,
        groups: &Groups<'_>,
        call: usize,
        estimates: &[CallEstimate<'_>],
    ) {
        let mut values = Vec::new();
        let mut variances = Vec::new();
        let mut own_shares = Vec::new();
        for (row, components) in margin::components(groups, estimates, true).into_iter().enumerate() {
            let Ok(components) = components else { continue };
            values.push(estimates[0].value(row));
            variances.push(components[0].error.variance);
            own_shares.push((estimates[0].unit_variance(row) / components[0].error.variance).min(1.0));
        }
        self.add_by_crowding(selection, groups.frames.len(), values, variances);

        // An error common to all groups changes no ranking, so only a group's independent part causes bias. For a
        // total, that is at least the Poisson error of its count.
        let own_share = median(&mut own_shares).filter(|_| selection.keeps_greatest && estimates[0].is_total());
        self.raised = own_share.map(|share| (call, (SHRINKAGE_SHARE * share * self.errors).min(MAX_SHRINKAGE)));
    }

    /// Adds the bias that follows from how closely the `values` of the `shown` rows crowd the cut-off.
    pub(super) fn add_by_crowding(
        &mut self,
        selection: &Selection,
        shown: usize,
        mut values: Vec<f64>,
        mut variances: Vec<f64>,
    ) {
        // The maximum of n standard normal errors is about sqrt(2 ln n), which bounds the bias.
        let max_errors = (2.0 * (selection.candidates as f64 / shown as f64).max(1.0).ln()).sqrt();
        let Some((middle, variance)) = median(&mut values).zip(median(&mut variances)) else { return };
        // The scale of an exponential distribution is its median over ln 2. The cut-off may be at either end.
        let gap = (middle - values[0]).min(values[values.len() - 1] - middle) / std::f64::consts::LN_2;
        self.errors = self.errors.max((variance.sqrt() / gap).min(max_errors));
    }

    /// The margins of the estimates of `calls`, widened on whichever sides the bias may have acted.
    pub(super) fn margins(
        &self,
        groups: &Groups<'_>,
        calls: &[usize],
        estimates: &[CallEstimate<'_>],
        components: &[Result<Vec<ErrorComponent>, Reason>],
    ) -> Vec<Result<Vec<Margin>, Reason>> {
        let mut margins = margin::margins(groups, estimates, components, self.errors);
        let Some((_, shrinkage)) = self.raised.filter(|&(call, _)| calls == [call]) else { return margins };
        let [usual, shrunk] = [0.0, -shrinkage].map(|extra| margin::margins(groups, estimates, components, extra));
        let cut_off = (0..components.len()).map(|row| estimates[0].value(row)).fold(f64::INFINITY, f64::min);
        for (row, (margins, components)) in margins.iter_mut().zip(components).enumerate() {
            let (Ok(margins), Ok(components)) = (margins, components) else { continue };
            let is_near_cut_off =
                estimates[0].value(row) - cut_off <= NEAR_CUT_OFF * components[0].error.variance.sqrt();
            if let Ok(narrower) = if is_near_cut_off { &shrunk[row] } else { &usual[row] } {
                margins[0].up.clone_from(&narrower[0].up);
            }
        }
        margins
    }
}

/// The median. It leaves `values` sorted, which the caller relies on.
fn median(values: &mut [f64]) -> Option<f64> {
    values.sort_unstable_by(f64::total_cmp);
    Some((values.get(values.len() / 2)? + values[(values.len() - 1) / 2]) / 2.0)
}
