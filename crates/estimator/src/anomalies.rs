//! Anomalies: classes of whole blocks whose statistics are unlike the rest, such as the blocks of an outage.
//!
//! A sample with none of them has a small variance, so only the block statistics can give warning. A block's bounds are
//! extreme values, and the extremes of identically distributed rows thin out smoothly, however heavy their tail. Where
//! the sorted bounds jump instead, the blocks beyond the jump hold rows from another distribution. Until one has been
//! read, all their rows are assumed to have moved as far as the bound has.

use arrow::array::{Array, UInt32Array};
use arrow::compute::take;
use firstlight_compute::Result;
use firstlight_model::{BlockId, mix};

use super::block_statistics::InputColumn;
use super::floats::{failure, to_floats};

/// In a larger scan, anomalies are looked for in a random sample of this many blocks.
const EXAMINED_BLOCKS: usize = 4096;
/// Fewer anomalous blocks than this are outliers, which are left to [`Tails`](super::tails::Tails).
const MIN_ANOMALOUS_BLOCKS: usize = 4;
/// The test for a jump away from a block's other bound. It is strict, so that a heavy tail does not pass for a jump.
const OUTWARD_JUMP: JumpTest = JumpTest { ranges: 2.0, trim_one_in: 16 };
/// The test for a jump toward a block's other bound. No tail is heavy in that direction, so less is required.
const INWARD_JUMP: JumpTest = JumpTest { ranges: 1.0, trim_one_in: 4 };
/// If a typical block is constant, its span is zero and cannot be a unit. An anomalous block is then taken to be this
/// many spans away.
const SPANS_IF_CONSTANT: f64 = 10.0;
/// The positions of a block's three statistics: its lower bound, its upper bound, and its share of NULLs.
const LEAST: usize = 0;
const GREATEST: usize = 1;
const NULLS: usize = 2;

/// When sorted values count as jumping, between the start of a tail and the start of its outer half.
struct JumpTest {
    /// The values must rise by this many times the range of those before the tail.
    ranges: f64,
    /// That range leaves out one in this many values at the low end.
    trim_one_in: usize,
}

/// The anomalous blocks of one input column.
pub(super) struct Anomalies {
    classes: Vec<AnomalyClass>,
}

/// The blocks in which one statistic is anomalously high (`sign` is 1) or low (`sign` is -1).
struct AnomalyClass {
    statistic: usize,
    sign: f64,
    /// The statistic's median, times `sign`.
    median: f64,
    /// The highest value, times `sign`, that is not anomalous.
    fence: f64,
    /// The range of the values in a typical block, which is the unit of distance.
    span: f64,
    /// Each anomalous block's distance from the median, and its share of the scan's weight.
    members: Vec<(f64, f64)>,
}

/// How much of the scan is anomalous in a way that no block read so far is.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UnseenAnomalies {
    /// The share of all rows that may have left the usual range of values.
    pub(super) rows: f64,
    /// How far they would have moved if they had all gone as far as their block's bound.
    pub(super) possible: Shift,
    /// How far they have moved for certain, because the least value of their block has risen.
    pub(super) certain: Shift,
}

/// The mean, over all the scan's rows, of a distance in spans of a typical block, and the mean of its square.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shift {
    pub(super) spans: f64,
    pub(super) squares: f64,
}

impl InputColumn {
    /// The three statistics of each block, with NaN where they are unknown.
    fn statistics(&self, blocks: &[BlockId], weight: &dyn Fn(BlockId) -> u64) -> Result<[Vec<f64>; 3]> {
        let places = UInt32Array::from(blocks.to_vec());
        let of = |all: &dyn Array| -> Result<Vec<f64>> {
            let floats = to_floats(&take(all, &places, None).map_err(failure)?)?;
            Ok(floats.iter().map(|statistic| statistic.unwrap_or(f64::NAN)).collect())
        };
        let mut nulls = of(&self.null_counts)?;
        nulls.iter_mut().zip(blocks).for_each(|(nulls, &block)| *nulls /= weight(block) as f64);
        Ok([of(&self.bounds[0])?, of(&self.bounds[1])?, nulls])
    }
}

impl Anomalies {
    /// Finds a column's anomalies, if it has any. Blocks in `take_all` help to place the fences, but are not members of
    /// a class because they are sure to be read.
    pub(super) fn new(
        input: &InputColumn,
        needed: &[BlockId],
        take_all: &[BlockId],
        weight: &dyn Fn(BlockId) -> u64,
    ) -> Result<Option<Anomalies>> {
        let draw = |nth: usize| needed[(mix(0, nth as u64) % needed.len() as u64) as usize];
        let blocks =
            if needed.len() > EXAMINED_BLOCKS { (0..EXAMINED_BLOCKS).map(draw).collect() } else { needed.to_vec() };
        let total: f64 = blocks.iter().map(|&block| weight(block) as f64).sum();
        let statistics = input.statistics(&blocks, weight)?;
        let spans = sorted(statistics[GREATEST].iter().zip(&statistics[LEAST]).map(|(max, min)| max - min));

        let mut classes = Vec::new();
        for (statistic, values) in statistics.iter().enumerate() {
            let mut rising = sorted(values.iter().copied());
            for sign in [1.0, -1.0] {
                let is_inward = statistic == if sign > 0.0 { LEAST } else { GREATEST };
                if let Some(fence) = fence(&rising, if is_inward { INWARD_JUMP } else { OUTWARD_JUMP }) {
                    let median = rising[rising.len() / 2];
                    let span = if statistic == NULLS {
                        1.0 - sign * median
                    } else {
                        *spans.get(spans.len() / 2).unwrap_or(&0.0)
                    };
                    let anomalous = values.iter().zip(&blocks).filter(|&(value, _)| sign * value > fence);
                    let anomalous = anomalous.filter(|(_, block)| take_all.binary_search(block).is_err());
                    let members =
                        anomalous.map(|(value, &block)| (sign * value - median, weight(block) as f64 / total));
                    classes.push(AnomalyClass { statistic, sign, median, fence, span, members: members.collect() });
                }
                // Negate the values, so that the same search finds the anomalously low ones.
                rising.reverse();
                rising.iter_mut().for_each(|value| *value = -*value);
            }
        }
        Ok((!classes.is_empty()).then_some(Anomalies { classes }))
    }

    /// The anomalies that the blocks in `read` do not represent. The result never grows as more are read.
    pub(super) fn unseen(
        &self,
        input: &InputColumn,
        read: &[BlockId],
        weight: &dyn Fn(BlockId) -> u64,
    ) -> Result<UnseenAnomalies> {
        let statistics = input.statistics(read, weight)?;
        let of_class = |class: &AnomalyClass| {
            let anomalous =
                statistics[class.statistic].iter().map(|value| class.sign * value).filter(|&value| value > class.fence);
            // A block that was read represents those that are up to twice as far from the median.
            let represented = 2.0 * anomalous.map(|value| value - class.median).fold(0.0, f64::max);
            let unrepresented = class.members.iter().filter(|(distance, _)| *distance > represented);
            let in_spans = |distance: f64| if class.span > 0.0 { distance / class.span } else { SPANS_IF_CONSTANT };
            let unrepresented = unrepresented.map(|&(distance, share)| (in_spans(distance), share));
            let mean = |of: fn(f64) -> f64| unrepresented.clone().map(|(spans, share)| share * of(spans)).sum();
            let possible = Shift { spans: mean(|spans| spans), squares: mean(|spans| spans * spans) };
            let certain = if class.statistic == LEAST && class.sign > 0.0 { possible } else { Shift::default() };
            UnseenAnomalies { rows: mean(|spans| spans.min(1.0)), possible, certain }
        };
        Ok(self.classes.iter().map(of_class).fold(UnseenAnomalies::default(), UnseenAnomalies::max))
    }
}

impl UnseenAnomalies {
    /// The greater of each field. One anomaly tends to show in several statistics and columns, so a sum would
    /// overcount.
    pub(super) fn max(self, other: UnseenAnomalies) -> UnseenAnomalies {
        let max = |a: Shift, b: Shift| Shift { spans: a.spans.max(b.spans), squares: a.squares.max(b.squares) };
        let (possible, certain) = (max(self.possible, other.possible), max(self.certain, other.certain));
        UnseenAnomalies { rows: self.rows.max(other.rows), possible, certain }
    }
}

/// A threshold within the first jump above the median of the sorted values in `rising`, if there is a jump.
fn fence(rising: &[f64], JumpTest { ranges: jump, trim_one_in }: JumpTest) -> Option<f64> {
    let low = *rising.get(rising.len() / trim_one_in)?;
    let tails = std::iter::successors(Some(rising.len() / 2), |tail| Some(tail / 2));
    tails.take_while(|tail| tail / 2 >= MIN_ANOMALOUS_BLOCKS).find_map(|tail| {
        let (here, further) = (rising[rising.len() - tail], rising[rising.len() - tail / 2]);
        (further - here > jump * (here - low)).then_some(here + (here - low) * jump / 2.0)
    })
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.filter(|value| value.is_finite()).collect();
    values.sort_unstable_by(f64::total_cmp);
    values
}
