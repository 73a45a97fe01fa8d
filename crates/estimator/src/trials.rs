//! Tries an expression at several points within a call's margin, to find whether it turns there.
//!
//! The values at the ends of a margin bound those between them only if it does not.

/// Where an expression is tried within a call's margin, as shares of it. They are uneven, so that no period fits them.
pub(super) const TRIAL_SHARES: [f64; 11] = [-1.0, -0.97, -0.71, -0.43, -0.19, 0.0, 0.23, 0.47, 0.73, 0.97, 1.0];

/// The relative changes that may be only the rounding of doubles, and of floats.
const ROUNDING: [f64; 2] = [1e-14, 1e-6];

/// A step of this share of an interval's width matters, however large the value is.
const NOTABLE_SHARE: f64 = 1e-3;

/// How often a row's value changes direction from one trial to the next. `width` is that of the row's interval.
pub(super) fn turns(trials: &[Vec<f64>], row: usize, width: f64) -> usize {
    let is_step = |(from, to): &(f64, f64)| {
        let [least, most] = ROUNDING.map(|share| share * from.abs());
        (to - from).abs() > (NOTABLE_SHARE * width).max(least).min(most)
    };
    let steps = trials.windows(2).map(|pair| (pair[0][row], pair[1][row])).filter(is_step);
    let mut rises: Vec<bool> = steps.map(|(from, to)| to > from).collect();
    rises.dedup();
    rises.len().saturating_sub(1)
}
