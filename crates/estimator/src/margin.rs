//! Margins: the independent ways in which some calls' estimates may be wrong together, each to its 95% limits.
//!
//! `sum(a)` and `count(b)` err mostly together, so their ratio is better known than either. Each call's series is
//! therefore cleared of what moves with the calls before it. An expression can then be evaluated at the ends of each
//! margin in turn, and the effects added as squares, with no derivative of the expression ever taken.

use super::frame::Frame;
use super::gauge::{Gauge, Groups};
use super::reason::Reason;
use super::series::{Series, Slots, Spread};

/// With fewer observed blocks, the sample could well miss a tenth of the table that differs from the rest.
pub(super) const MIN_BLOCKS: usize = 16;
/// A group, and what is counted in it, must have been seen in this many blocks, or in all of a smaller frame.
const MIN_SIGHTINGS: usize = 4;
/// With this many blocks, an event that has hardly been seen is taken to be rare, rather than to come in bursts.
const MIN_BLOCKS_FOR_RARITY: u32 = 64;
/// With fewer degrees of freedom, a variance is a guess.
const MIN_FREEDOM: f64 = 2.0;
/// The degrees of freedom that a group in a small frame borrows from the others, if they have four times as many.
const BORROWED_FREEDOM: f64 = 4.0;
/// A skewed error's long side gains this many standard errors for each unit of skew.
const OWN_SKEW_WIDENING: f64 = 1.5;
/// It gains this many for the square of the skew that is typical of the column: a group that shows none has probably
/// just missed its own large values.
const TYPICAL_SKEW_WIDENING: f64 = 12.0;
/// Where the index cannot say how large the values may be, it gains this many more: for that skew, and for its square.
const BLIND_SKEW_WIDENING: (f64, f64) = (8.0, 36.0);
/// There, no widening is enough if many groups typically have more skew than this.
const MAX_BLIND_SKEW: f64 = 0.45;
/// There, a job does not stop early while its blocks typically show more skew than this.
const MAX_BLIND_SKEW_TO_STOP: f64 = 0.2;

/// How far each call's estimate may be from the truth, in one respect, on either side.
#[derive(Clone, Debug)]
pub(super) struct Margin {
    pub(super) down: Vec<f64>,
    pub(super) up: Vec<f64>,
}

/// The error of one call's estimate that the calls before it do not explain.
pub(super) struct Axis {
    pub(super) spread: Spread,
    /// How much each call moves with it.
    slopes: Vec<f64>,
}

/// For each group, an axis for each gauge. `allow_rare` admits events that have hardly been seen.
pub(super) fn axes(groups: &Groups<'_>, gauges: &[Gauge<'_>], allow_rare: bool) -> Vec<Result<Vec<Axis>, Reason>> {
    let allow_rare = allow_rare && groups.sample.scan.read.blocks >= MIN_BLOCKS_FOR_RARITY;
    let (mut slots, mut series) = (Slots::default(), vec![Series::default(); gauges.len()]);
    let of_row = |row: usize| {
        let (frame, observations) = (groups.frames[row], groups.observations.of(row));
        if gauges.iter().any(|gauge| !gauge.value(row).is_finite()) {
            return Err(Reason::NoValue);
        }
        if frame.is_complete {
            return Ok(gauges.iter().map(|_| Axis { spread: Spread::NONE, slopes: vec![0.0; gauges.len()] }).collect());
        }
        let sightings = MIN_SIGHTINGS.min(frame.blocks.len()).max(2);
        let is_seen = |measure: usize| {
            observations.clone().filter(|entry| entry.measures[measure] != 0.0).nth(sightings - 1).is_some()
        };
        let is_known = |gauge: &Gauge<'_>| {
            is_seen(gauge.sum) || (allow_rare && gauge.is_indicator && (gauge.is_total() || is_seen(gauge.count)))
        };
        if !is_seen(0) || !gauges.iter().all(is_known) {
            return Err(Reason::RareGroup);
        }

        slots.arrange(frame, groups.sample.evenness, observations.clone());
        let mut axes: Vec<Axis> = Vec::with_capacity(gauges.len());
        for (place, gauge) in gauges.iter().enumerate() {
            let (earlier, later) = series.split_at_mut(place);
            let (own, slopes) = (&mut later[0], gauge.slopes(row));
            let of_cut: f64 = slopes.iter().map(|&(measure, slope)| groups.sampled_totals[measure][row] * slope).sum();
            own.fill(&slots, &slopes, of_cut * frame.observed(), observations.clone());
            for (axis, other) in axes.iter_mut().zip(earlier) {
                axis.slopes[place] = own.remove(&slots, other);
            }
            // A mean rests only on the blocks that hold its rows. So may an expression, which could be a mean.
            let counts = observations.clone().map(|entry| entry.measures[gauge.count]);
            let blocks = match (gauge.is_total(), place) {
                (true, 0) => frame.effective_blocks(),
                (true, _) => effective_count(observations.clone().map(|entry| entry.measures[0])),
                (false, _) => effective_count(counts),
            };
            let mut slopes = vec![0.0; gauges.len()];
            slopes[place] = 1.0;
            // Each call that was taken out used up a block: of two, nothing would be left, and it would seem exact.
            axes.push(Axis { spread: own.spread(&slots, frame, blocks - place as f64), slopes });
        }
        Ok(axes)
    };
    let mut rows: Vec<_> = (0..groups.frames.len()).map(of_row).collect();
    gauges.iter().enumerate().for_each(|(place, gauge)| lend_freedom(groups, gauge, place, &mut rows));
    let is_sound = |axis: &Axis| axis.spread.freedom >= MIN_FREEDOM && axis.spread.variance.is_finite();
    let vetted = |axes: Vec<Axis>| if axes.iter().all(is_sound) { Ok(axes) } else { Err(Reason::RareGroup) };
    rows.into_iter().map(|row| row.and_then(vetted)).collect()
}

/// For each group, its margins. Each axis reaches `extra` standard errors further than its 95% limits.
pub(super) fn margins(
    groups: &Groups<'_>,
    gauges: &[Gauge<'_>],
    axes: &[Result<Vec<Axis>, Reason>],
    extra: f64,
) -> Vec<Result<Vec<Margin>, Reason>> {
    let typical_skew = |(place, gauge): (usize, _)| typical(gauge, axes, |axes| axes[place].spread.skew);
    let typical: Vec<f64> = gauges.iter().enumerate().map(typical_skew).collect();
    let has_many_groups = axes.iter().flatten().count() >= 16;
    // A job that stops at its first narrow interval picks out the samples that underrate their variance.
    let caution: f64 = if groups.sample.until_error.is_some() { 2.0 } else { 1.0 };
    let scan = &groups.sample.scan;
    // All the blocks read may agree, and yet a block be unlike them: one at the edge of a time filter, say.
    let odd_blocks =
        0.4 * scan.unread() * scan.observed() / scan.effective_blocks() + 1.0 / f64::from(scan.whole.blocks);

    let of_row = |(row, axes): (usize, &Result<Vec<Axis>, Reason>)| {
        let axes = axes.as_ref().map_err(|reason| *reason)?;
        let mut margins = Vec::with_capacity(2 * gauges.len() + 1);
        for (place, (gauge, axis)) in gauges.iter().zip(axes).enumerate() {
            let is_blind = gauge.is_blind();
            let spread = Spread { freedom: (axis.spread.freedom / caution).max(MIN_FREEDOM), ..axis.spread };
            let (down, up) = limits(spread, typical[place], if is_blind { caution.powi(2) } else { 0.0 }, extra);
            let (peaks_down, peaks_up) = gauge.unseen_peaks(row);
            if (is_blind && has_many_groups && typical[place].abs() > MAX_BLIND_SKEW)
                || peaks_down.max(peaks_up) > gauge.value(row).abs().max(down + up)
            {
                return Err(Reason::HeavyTail);
            }
            margins.push(Margin::along(axis.slopes.iter().copied(), down, up));
            let alone = (0..gauges.len()).map(|other| f64::from(other == place));
            let rows = gauge.unseen_rows(row).hypot(gauge.unseen_incidents(row));
            margins.push(Margin::along(alone, rows.hypot(peaks_down), rows.hypot(peaks_up)));
        }
        let thickness = odd_blocks.hypot(2.0 * groups.frames[row].doubt());
        let totals = gauges.iter().map(|gauge| if gauge.is_total() { gauge.value(row) } else { 0.0 });
        margins.push(Margin::along(totals, thickness, thickness));
        Ok(if gauges.len() == 1 { vec![Margin::joined(&margins)] } else { margins })
    };
    axes.iter().enumerate().map(of_row).collect()
}

/// Whether a few blocks decide some call, and the index cannot say what the unread ones hold. Its intervals may pass
/// the gate on the whole, but the narrow ones, at which a job would stop, are those that have missed a huge value.
pub(super) fn has_unbounded_tail(gauges: &[Gauge<'_>], axes: &[Result<Vec<Axis>, Reason>]) -> bool {
    gauges.iter().enumerate().any(|(place, gauge)| {
        gauge.is_blind() && typical(gauge, axes, |axes| axes[place].spread.skew_so_far).abs() > MAX_BLIND_SKEW_TO_STOP
    })
}

impl Margin {
    fn along(slopes: impl Iterator<Item = f64>, down: f64, up: f64) -> Margin {
        let (down, up) = slopes.map(|slope| (coarse(-down * slope), coarse(up * slope))).unzip();
        Margin { down, up }
    }

    /// One margin for all those of a single call, so that the steps of `round(x)` are met where they really are.
    fn joined(margins: &[Margin]) -> Margin {
        let moves = || margins.iter().flat_map(|margin| [margin.down[0], margin.up[0]]);
        let length = |sign: f64| moves().map(|by| (by * sign).max(0.0).powi(2)).sum::<f64>().sqrt();
        Margin { down: vec![-length(-1.0)], up: vec![length(1.0)] }
    }
}

/// To 16 significant bits. After a shuffle, a block's observation is added up from pieces in the order of their
/// arrival, so its last bits are chance. They must not make two answers of one cut.
fn coarse(length: f64) -> f64 {
    const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - 16;
    let rounded = length.to_bits().saturating_add(1 << (DROPPED_BITS - 1)) >> DROPPED_BITS << DROPPED_BITS;
    if length.is_finite() { f64::from_bits(rounded) } else { length }
}

/// How far below and above an estimate its 95% limits lie.
fn limits(spread: Spread, typical_skew: f64, blindness: f64, extra: f64) -> (f64, f64) {
    let error = spread.variance.sqrt();
    let skew = if spread.skew.abs() > typical_skew.abs() { spread.skew } else { typical_skew };
    let short = student(spread.freedom) + extra;
    let blind = blindness * (BLIND_SKEW_WIDENING.0 + BLIND_SKEW_WIDENING.1 * typical_skew.abs()) * typical_skew.abs();
    let long = short + OWN_SKEW_WIDENING * skew.abs() + TYPICAL_SKEW_WIDENING * typical_skew.powi(2) + blind;
    if skew < 0.0 { (long * error, short * error) } else { (short * error, long * error) }
}

/// The mean of a skew over the groups. Larger groups count for more, up to a point, so that one outlier cannot widen them all.
fn typical(gauge: &Gauge<'_>, rows: &[Result<Vec<Axis>, Reason>], skew_of: impl Fn(&[Axis]) -> f64) -> f64 {
    let known = || rows.iter().enumerate().filter_map(|(row, axes)| Some((gauge.rows(row), axes.as_ref().ok()?)));
    let most = known().map(|(rows, _)| rows).sum::<f64>() / 50.0;
    let weight: f64 = known().map(|(rows, _)| rows.min(most)).sum();
    let skew: f64 = known().map(|(rows, axes)| rows.min(most) * skew_of(axes)).sum();
    if weight > 0.0 { skew / weight } else { 0.0 }
}

/// A stratum of three blocks says little about its own variance, but thirty such strata say a lot together.
fn lend_freedom(groups: &Groups<'_>, gauge: &Gauge<'_>, place: usize, rows: &mut [Result<Vec<Axis>, Reason>]) {
    let is_small = |frame: &Frame| frame.blocks.len() < MIN_BLOCKS && !frame.is_complete;
    let mut borrowers: Vec<(f64, &mut Spread)> = Vec::new();
    for (row, axes) in rows.iter_mut().enumerate().filter(|(row, _)| is_small(groups.frames[*row])) {
        let (Ok(axes), unit) = (axes, gauge.unit_variance(row)) else { continue };
        let spread = &mut axes[place].spread;
        if spread.freedom >= 0.5 && (spread.variance / unit).is_finite() {
            borrowers.push((unit, spread));
        }
    }
    let freedom: f64 = borrowers.iter().map(|(_, spread)| spread.freedom).sum();
    if freedom < 4.0 * BORROWED_FREEDOM {
        return;
    }
    let typical = borrowers.iter().map(|(unit, spread)| spread.freedom * spread.variance / unit).sum::<f64>() / freedom;
    for (unit, spread) in borrowers {
        let freedom = spread.freedom + BORROWED_FREEDOM;
        spread.variance = (spread.freedom * spread.variance + BORROWED_FREEDOM * typical * unit) / freedom;
        spread.freedom = freedom;
    }
}

/// How many equal weights would tell as much as these.
fn effective_count(weights: impl Iterator<Item = f64>) -> f64 {
    let (sum, squares) = weights.fold((0.0, 0.0), |(sum, squares), weight| (sum + weight, squares + weight * weight));
    sum * sum / squares
}

/// The 97.5th percentile of Student's t, by Fisher's series: within 1% from two degrees of freedom up.
fn student(freedom: f64) -> f64 {
    [1.5895, 2.5558, 2.8225, 2.3723, 1.96].into_iter().fold(0.0, |sum, term| sum / freedom + term)
}

#[cfg(test)]
mod tests {
    use super::Margin;

    #[test]
    fn a_margin_does_not_show_the_order_in_which_pieces_were_added() {
        let lengths: [f64; 2] = [(0.1 + 0.2) + 0.3, 0.1 + (0.2 + 0.3)];
        assert_ne!(lengths[0], lengths[1]);
        let [one, other] = lengths.map(|length| Margin::along([1.0, -3e9].into_iter(), length, length));
        assert_eq!((&one.down, &one.up), (&other.down, &other.up));
        assert!((one.up[0] / 0.6 - 1.0).abs() < 2e-5 && (one.down[1] / 1.8e9 - 1.0).abs() < 2e-5);
    }

    #[test]
    fn student_agrees_with_the_tables() {
        for (freedom, expected) in [(2.0, 4.303), (3.0, 3.182), (10.0, 2.228), (1000.0, 1.962)] {
            assert!((super::student(freedom) / expected - 1.0).abs() < 0.01);
        }
    }
}
