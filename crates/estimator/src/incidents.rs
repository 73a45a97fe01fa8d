//! Incidents: classes of whole blocks that the index shows to be unlike the rest, such as those of an outage.
//!
//! A sample with none of them looks perfectly tame, so only the index can give warning. A block's bounds are extremes,
//! and extremes of like rows thin out smoothly, however heavy their tail. Where the bounds jump instead, the blocks
//! beyond the jump hold rows of another kind. Until one has been read, all their rows are taken to be as odd as that.

use arrow::array::{Array, ArrayRef, UInt32Array, UInt64Array};
use arrow::compute::take;
use firstlight_model::{BlockId, mix};

use super::numbers::{failure, to_floats};
use firstlight_compute::Result;

/// A larger scan is surveyed by this many of its blocks.
const SURVEYED_BLOCKS: usize = 4096;
/// Fewer odd blocks than this are outliers, which are left to [`Peaks`](super::peaks::Peaks).
const MIN_ODD_BLOCKS: usize = 4;
/// Going from a tail to its further half, bounds jump if they move by this many times the spread of those before,
/// which leaves out one in so many at the other end. Outward, a heavy tail must not pass for a jump.
const OUTWARD_JUMP: (f64, usize) = (2.0, 16);
/// Inward, toward a block's other bound, even the extremes of a heavy tail stop short.
const INWARD_JUMP: (f64, usize) = (1.0, 4);
/// Where a usual block holds one value only, its span is no unit of distance. An odd block is then taken to be this far off.
const SPANS_IF_CONSTANT: f64 = 10.0;
/// The places of a block's marks: its lower and upper bound, and its share of NULLs.
const LEAST: usize = 0;
const GREATEST: usize = 1;
const NULLS: usize = 2;

/// A numeric column of the sampled table that some calls depend on, through their arguments or through filters.
pub struct InputColumn {
    /// The places of those calls.
    pub calls: Vec<usize>,
    /// The column's lower and upper bound in each block of the table, or NULL if it is unknown.
    pub bounds: [ArrayRef; 2],
    /// How many of its values are NULL in each block.
    pub null_counts: UInt64Array,
}

/// The odd blocks of one input.
pub(super) struct Incidents {
    classes: Vec<Class>,
}

/// The blocks in which one mark is oddly high, or oddly low.
struct Class {
    mark: usize,
    sign: f64,
    /// The median mark, and the most that is not odd, both times `sign`.
    usual: f64,
    fence: f64,
    /// How much the values in a usual block differ.
    span: f64,
    /// Each one's distance from the usual, and its share of the scan's weight.
    members: Vec<(f64, f64)>,
}

/// How much of the scan is odd in a way that no block read so far is.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Unseen {
    /// The share of all rows that may have left the usual range of values.
    pub(super) rows: f64,
    /// How far they would have moved if they had all gone as far as their block's bound.
    pub(super) possible: Shift,
    /// How far they have moved for certain, because the least value of their block has risen.
    pub(super) lift: Shift,
}

/// The mean, over all the scan's rows, of a distance in spans of a usual block, and of its square.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shift {
    pub(super) spans: f64,
    pub(super) squares: f64,
}

impl InputColumn {
    /// Each mark of each block, with NaN where they are unknown.
    fn marks(&self, blocks: &[BlockId], weight: &dyn Fn(BlockId) -> u64) -> Result<[Vec<f64>; 3]> {
        let places = UInt32Array::from(blocks.to_vec());
        let of = |all: &dyn Array| -> Result<Vec<f64>> {
            let floats = to_floats(&take(all, &places, None).map_err(failure)?)?;
            Ok(floats.iter().map(|mark| mark.unwrap_or(f64::NAN)).collect())
        };
        let mut nulls = of(&self.null_counts)?;
        nulls.iter_mut().zip(blocks).for_each(|(nulls, &block)| *nulls /= weight(block) as f64);
        Ok([of(&self.bounds[0])?, of(&self.bounds[1])?, nulls])
    }
}

impl Incidents {
    /// `None` if no blocks are odd. Those in `take_all` help to show what is odd, but are sure to be read.
    pub(super) fn new(
        input: &InputColumn,
        needed: &[BlockId],
        take_all: &[BlockId],
        weight: &dyn Fn(BlockId) -> u64,
    ) -> Result<Option<Incidents>> {
        let draw = |nth: usize| needed[(mix(0, nth as u64) % needed.len() as u64) as usize];
        let blocks =
            if needed.len() > SURVEYED_BLOCKS { (0..SURVEYED_BLOCKS).map(draw).collect() } else { needed.to_vec() };
        let total: f64 = blocks.iter().map(|&block| weight(block) as f64).sum();
        let marks = input.marks(&blocks, weight)?;
        let spans = sorted(marks[GREATEST].iter().zip(&marks[LEAST]).map(|(max, min)| max - min));

        let mut classes = Vec::new();
        for (mark, values) in marks.iter().enumerate() {
            let mut rising = sorted(values.iter().copied());
            for sign in [1.0, -1.0] {
                let is_inward = mark == if sign > 0.0 { LEAST } else { GREATEST };
                if let Some(fence) = fence(&rising, if is_inward { INWARD_JUMP } else { OUTWARD_JUMP }) {
                    let usual = rising[rising.len() / 2];
                    let span =
                        if mark == NULLS { 1.0 - sign * usual } else { *spans.get(spans.len() / 2).unwrap_or(&0.0) };
                    let odd = values.iter().zip(&blocks).filter(|&(value, _)| sign * value > fence);
                    let odd = odd.filter(|(_, block)| take_all.binary_search(block).is_err());
                    let members = odd.map(|(value, &block)| (sign * value - usual, weight(block) as f64 / total));
                    classes.push(Class { mark, sign, usual, fence, span, members: members.collect() });
                }
                rising.reverse();
                rising.iter_mut().for_each(|value| *value = -*value);
            }
        }
        Ok((!classes.is_empty()).then_some(Incidents { classes }))
    }

    /// What is left unseen by the blocks that have been `read`. It never grows as more are.
    pub(super) fn unseen(
        &self,
        input: &InputColumn,
        read: &[BlockId],
        weight: &dyn Fn(BlockId) -> u64,
    ) -> Result<Unseen> {
        let marks = input.marks(read, weight)?;
        let of_class = |class: &Class| {
            let odd = marks[class.mark].iter().map(|value| class.sign * value).filter(|&value| value > class.fence);
            // A block that was read speaks for those that are up to twice as odd.
            let familiar = 2.0 * odd.map(|value| value - class.usual).fold(0.0, f64::max);
            let strangers = class.members.iter().filter(|(distance, _)| *distance > familiar);
            let in_spans = |distance: f64| if class.span > 0.0 { distance / class.span } else { SPANS_IF_CONSTANT };
            let strangers = strangers.map(|&(distance, share)| (in_spans(distance), share));
            let mean = |of: fn(f64) -> f64| strangers.clone().map(|(spans, share)| share * of(spans)).sum();
            let possible = Shift { spans: mean(|spans| spans), squares: mean(|spans| spans * spans) };
            let lift = if class.mark == LEAST && class.sign > 0.0 { possible } else { Shift::default() };
            Unseen { rows: mean(|spans| spans.min(1.0)), possible, lift }
        };
        Ok(self.classes.iter().map(of_class).fold(Unseen::default(), Unseen::max))
    }
}

impl Unseen {
    /// One incident tends to show in several marks and columns, so they are not added up.
    pub(super) fn max(self, other: Unseen) -> Unseen {
        let max = |a: Shift, b: Shift| Shift { spans: a.spans.max(b.spans), squares: a.squares.max(b.squares) };
        let (possible, lift) = (max(self.possible, other.possible), max(self.lift, other.lift));
        Unseen { rows: self.rows.max(other.rows), possible, lift }
    }
}

/// A level within the first jump above the median of some `rising` values.
fn fence(rising: &[f64], (jump, left_out): (f64, usize)) -> Option<f64> {
    let low = *rising.get(rising.len() / left_out)?;
    let tails = std::iter::successors(Some(rising.len() / 2), |tail| Some(tail / 2));
    tails.take_while(|tail| tail / 2 >= MIN_ODD_BLOCKS).find_map(|tail| {
        let (here, further) = (rising[rising.len() - tail], rising[rising.len() - tail / 2]);
        (further - here > jump * (here - low)).then_some(here + (here - low) * jump / 2.0)
    })
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.filter(|value| value.is_finite()).collect();
    values.sort_unstable_by(f64::total_cmp);
    values
}
