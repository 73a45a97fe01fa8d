//! What a chunk of a table's row sample records for the estimator: each group's totals, and its higher moments.
//!
//! In a sample of rows, the variance of any linear combination of measures follows from the sums of the measures'
//! pairwise products, and its skew from the sums of their cubes. These are recorded for each level of the sample, since
//! only whole levels are a random sample. They are stored among a group's observations, under numbers that no block has,
//! so that merging pages adds them up level by level with no code of its own.
//!
//! Where rows were not drawn one by one, or the products would be too many, a level has the totals of
//! [random groups](super::replicates) in their place. [`Moments`] reads either kind.

use std::collections::BTreeSet;
use std::ops::Range;

use firstlight_model::{BlockId, EXTREME_LEVEL, Level};

use super::measures::Observation;
use super::products;
use super::replicates::{self, REPLICATES, ReplicateTotals};
use super::state::{GroupedRows, State};

/// Observations from this number up are of levels. Each level has its totals, and then some parts that hold its moments.
const FIRST_LEVEL_NUMBER: BlockId = BlockId::MAX - 0xffff;
const PARTS_PER_LEVEL: BlockId = 0x100;

/// A level's parts from this one up hold the totals of its random groups.
const FIRST_REPLICATE_PART: BlockId = 0x80;

/// Each moment takes a pass over the rows. With more than this many for each measure, random groups cost less.
const MAX_MOMENTS_PER_MEASURE: usize = 16;

/// The number under which rows are observed that were not sampled at all, but read whole before the first answer.
pub const READ_WHOLE: BlockId = FIRST_LEVEL_NUMBER - 1;

/// The level under which one of the table's own blocks observes its sampled rows once more. With that block read, they
/// stand for no other rows. They are already in the state, so an observation of this level adds nothing to it.
pub const RETIRED: Level = EXTREME_LEVEL - 1;

/// Whether an observation with this number is of [`RETIRED`] rows.
pub fn is_retired(number: BlockId) -> bool {
    (level_number(RETIRED)..level_number(RETIRED + 1)).contains(&number)
}

/// The number under which the random group is observed that `hash` picks among those of a level.
pub fn replicate_number(level: Level, hash: u64) -> BlockId {
    level_number(level) + FIRST_REPLICATE_PART + (hash % REPLICATES as u64) as BlockId
}

/// Like [`replicate_number`], for a row that a sample of keys has drawn on its own: one of a heavy hitter, or of NULL. Such
/// rows are in the same random groups as whole keys, but are observed apart, so that the two can be told from each other.
pub fn single_row_number(level: Level, hash: u64) -> BlockId {
    replicate_number(level, hash) + REPLICATES as BlockId
}

/// Whether the number of a random group's observation came from [`single_row_number`].
pub(super) fn is_of_single_rows(number: BlockId) -> bool {
    number % PARTS_PER_LEVEL >= FIRST_REPLICATE_PART + REPLICATES as BlockId
}

/// Whether an observation with this number is of a random group in one of the first so many `levels`.
#[inline]
pub fn is_replicate_in(number: BlockId, levels: Level) -> bool {
    replicate_of(number).is_some_and(|(level, _)| is_level_totals(level, levels))
}

/// If an observation with this number is of a random group, the number of its level's totals, and the group's place.
#[inline]
pub(super) fn replicate_of(number: BlockId) -> Option<(BlockId, usize)> {
    let part = number.checked_sub(FIRST_LEVEL_NUMBER)? % PARTS_PER_LEVEL;
    Some((number - part, part.checked_sub(FIRST_REPLICATE_PART)? as usize % REPLICATES))
}

/// How many independently drawn rows one group's observations hold of the first so many `levels`.
pub fn independent_rows<'a>(observations: impl Iterator<Item = Observation<'a>>, levels: Level) -> f64 {
    // Most groups of a large state are in one random group or none, and must not pay for the counts of all of them.
    let (mut rows, mut first, mut others) = (0.0, None, None);
    for Observation { block: number, measures } in observations {
        match replicate_of(number) {
            Some((level, place)) if is_level_totals(level, levels) => match first.get_or_insert((place, 0.0_f64)) {
                (own, count) if *own == place => *count += measures[0],
                _ => others.get_or_insert_with(|| Box::new([0.0; REPLICATES]))[place] += measures[0],
            },
            None if is_level_totals(number, levels) => rows += measures[0],
            _ => {}
        }
    }
    let Some((place, count)) = first else { return rows };
    // Rows that are all in one random group are taken for one cluster.
    let Some(mut counts) = others else { return rows / count.max(1.0) };
    counts[place] = count;
    rows / replicates::cluster_size(&counts)
}

/// The number under which a level's totals are observed.
#[inline]
pub fn level_number(level: Level) -> BlockId {
    FIRST_LEVEL_NUMBER + BlockId::from(level) * PARTS_PER_LEVEL
}

/// Whether an observation with this number is of a level, rather than of one of the table's blocks.
pub(super) fn is_level_number(number: BlockId) -> bool {
    number >= FIRST_LEVEL_NUMBER
}

/// Whether an observation with this number holds the totals of one of the first so many `levels`.
#[inline]
pub fn is_level_totals(number: BlockId, levels: Level) -> bool {
    (FIRST_LEVEL_NUMBER..level_number(levels)).contains(&number) && number.is_multiple_of(PARTS_PER_LEVEL)
}

/// Where the sum of a product of measures is found.
#[derive(Clone, Copy, Debug)]
enum Source {
    /// The other factors are counts that are 1 wherever this measure is not 0, so the product is this measure's total.
    Total(usize),
    /// It is recorded, at this place among the moments.
    Recorded(usize),
    /// No expression of the query has both factors, so no variance needs it.
    Unneeded,
}

/// Which moments an aggregation records, and how the rest follow from its totals.
#[derive(Debug, Default)]
pub struct MomentLayout {
    measures: usize,
    /// The factors of each recorded moment.
    recorded: Vec<Vec<usize>>,
    /// The product of measures `a` and `b`, at `a * measures + b`.
    products: Vec<Source>,
    cubes: Vec<Source>,
}

/// One group's moments, over some levels.
#[derive(Clone, Debug)]
pub struct Moments<'a> {
    layout: &'a MomentLayout,
    totals: Vec<f64>,
    recorded: Vec<f64>,
    /// By measure, the totals of the random groups, if those were observed in place of `recorded`.
    replicates: Vec<ReplicateTotals>,
    /// How many of the random groups' observations were of whole clusters, which is at most how many of those were drawn.
    pub clusters_seen: usize,
}

impl MomentLayout {
    /// The layout for measures with these states. Each of the `joint` sets has the measures of one expression, whose
    /// variance needs all their products. If those are too many, the layout records nothing.
    pub(super) fn new(states: &[&State], joint: &[Vec<usize>]) -> MomentLayout {
        let mut layout = MomentLayout { measures: states.len(), ..MomentLayout::default() };
        let mut needed = BTreeSet::new();
        for measures in joint {
            for (&a, &b) in measures.iter().flat_map(|a| measures.iter().map(move |b| (a, b))) {
                if needed.insert((a.min(b), a.max(b))) && needed.len() > MAX_MOMENTS_PER_MEASURE * states.len() {
                    return layout;
                }
            }
        }
        for (a, b) in (0..states.len()).flat_map(|a| (0..states.len()).map(move |b| (a, b))) {
            let source = match (states[a].counts_all_rows_of(states[b]), states[b].counts_all_rows_of(states[a])) {
                (true, _) => Source::Total(b),
                (_, true) => Source::Total(a),
                _ if needed.contains(&(a.min(b), a.max(b))) => layout.record(vec![a.min(b), a.max(b)]),
                _ => Source::Unneeded,
            };
            layout.products.push(source);
        }
        for (measure, state) in states.iter().enumerate() {
            let is_count = matches!(state, State::Count(_));
            let source = if is_count { Source::Total(measure) } else { layout.record(vec![measure; 3]) };
            layout.cubes.push(source);
        }
        layout
    }

    /// Whether a chunk can record its rows' moments. If not, it must record random groups.
    pub fn is_recorded(&self) -> bool {
        !self.products.is_empty()
    }

    /// How many moments are recorded.
    pub(super) fn count(&self) -> usize {
        self.recorded.len()
    }

    fn record(&mut self, factors: Vec<usize>) -> Source {
        Source::Recorded(self.recorded.iter().position(|known| *known == factors).unwrap_or_else(|| {
            self.recorded.push(factors);
            self.recorded.len() - 1
        }))
    }

    /// A chunk's observations, as `(number, amounts[measure][group])`, given its states and its groups' `totals`.
    pub(super) fn observe(
        &self,
        level: Level,
        states: &[&State],
        rows: &GroupedRows,
        totals: Vec<Vec<f64>>,
    ) -> Vec<(BlockId, Vec<Vec<f64>>)> {
        let mut sums = products::sums(&self.recorded, states, rows, &totals).into_iter();
        // Every observation is as wide as the totals, so the moments are stored that many at a time, padded with zeros.
        let width = totals.len();
        let parts = self
            .recorded
            .chunks(width)
            .map(|_| Vec::from_iter((0..width).map(|_| sums.next().unwrap_or_else(|| vec![0.0; rows.groups]))));
        (level_number(level)..).zip(std::iter::once(totals).chain(parts)).collect()
    }

    /// Adds up what one group's observations hold of some `levels`.
    pub fn sum<'a>(&self, observations: impl Iterator<Item = Observation<'a>>, levels: Range<Level>) -> Moments<'_> {
        let mut totals = vec![0.0; self.measures];
        let mut recorded = vec![0.0; self.recorded.len()];
        let (mut replicates, mut clusters_seen) = (Vec::new(), 0);
        let numbers = level_number(levels.start)..level_number(levels.end);
        for observation in observations.filter(|it| numbers.contains(&it.block)) {
            if let Some((_, place)) = replicate_of(observation.block) {
                replicates.resize(self.measures, [0.0; REPLICATES]);
                replicates.iter_mut().zip(observation.measures).for_each(|(totals, amount)| totals[place] += amount);
                clusters_seen += usize::from(!is_of_single_rows(observation.block) && observation.measures[0] > 0.0);
                continue;
            }
            let sums = match ((observation.block - FIRST_LEVEL_NUMBER) % PARTS_PER_LEVEL) as usize {
                0 => &mut totals[..],
                part => &mut recorded[(part - 1) * self.measures..],
            };
            sums.iter_mut().zip(observation.measures).for_each(|(sum, amount)| *sum += amount);
        }
        // A group with no sampled rows has observations of neither kind, and all its moments are zero.
        if !self.is_recorded() {
            replicates.resize(self.measures, [0.0; REPLICATES]);
        }
        Moments { layout: self, totals, recorded, replicates, clusters_seen }
    }
}

impl Moments<'_> {
    /// The moments of these rows without the `retired` ones, which must be among them.
    pub fn without(&self, retired: &Moments<'_>) -> Self {
        // Once no row is left, all that is left of a sum is its rounding.
        let is_any_left = self.totals[0] > retired.totals[0];
        let subtract = |sums: &mut [f64], parts: &[f64]| {
            sums.iter_mut().zip(parts).for_each(|(sum, part)| *sum = if is_any_left { *sum - part } else { 0.0 });
        };
        let mut left = self.clone();
        subtract(&mut left.totals, &retired.totals);
        subtract(&mut left.recorded, &retired.recorded);
        subtract(left.replicates.as_flattened_mut(), retired.replicates.as_flattened());
        left
    }

    /// The sum of a measure over the group's rows.
    pub fn total(&self, measure: usize) -> f64 {
        self.totals[measure]
    }

    /// The sum of the product of two measures, over the rows or the clusters that were drawn.
    pub fn product(&self, a: usize, b: usize) -> f64 {
        if self.is_replicated() {
            return replicates::sum_of_products(&self.replicates[a], &self.replicates[b]);
        }
        self.get(self.layout.products[a * self.layout.measures + b])
    }

    /// The sum of a measure's cube.
    pub fn cube(&self, measure: usize) -> f64 {
        if self.is_replicated() {
            return replicates::sum_of_cubes(&self.replicates[measure]);
        }
        self.get(self.layout.cubes[measure])
    }

    /// The sums of the squares and of the cubes of the deviations from `mean`, given the measures behind it.
    pub fn moments_about(&self, mean: f64, count: usize, sum: usize) -> (f64, f64) {
        if self.is_replicated() {
            let deviations = std::array::from_fn(|it| self.replicates[sum][it] - mean * self.replicates[count][it]);
            return (replicates::sum_of_products(&deviations, &deviations), replicates::sum_of_cubes(&deviations));
        }
        let (rows, total, squares) = (self.total(count), self.total(sum), self.product(sum, sum));
        let cubes = self.cube(sum) - mean * (3.0 * squares - mean * (3.0 * total - mean * rows));
        (squares - mean * (2.0 * total - mean * rows), cubes)
    }

    /// How many of the rows that a measure counts were drawn together, on average. It is one unless a join repeats rows,
    /// or the sample is of keys.
    pub fn cluster_size(&self, count: usize) -> f64 {
        self.replicates.get(count).map_or(1.0, replicates::cluster_size)
    }

    /// The degrees of freedom of a variance that follows from these moments.
    pub fn degrees_of_freedom(&self) -> f64 {
        let drawn = self.total(0) / self.cluster_size(0);
        if self.is_replicated() { drawn.min(REPLICATES as f64) - 1.0 } else { drawn - 1.0 }
    }

    /// Whether the values behind a sum appear to be all zero or one.
    pub fn is_zero_or_one(&self, count: usize, sum: usize) -> bool {
        if self.is_replicated() {
            let mut totals = self.replicates[sum].iter().zip(&self.replicates[count]);
            return totals.all(|(sum, count)| sum.fract() == 0.0 && (0.0..=*count).contains(sum));
        }
        self.product(sum, sum) == self.total(sum) && self.cube(sum) == self.total(sum)
    }

    fn is_replicated(&self) -> bool {
        !self.replicates.is_empty()
    }

    fn get(&self, source: Source) -> f64 {
        match source {
            Source::Total(measure) => self.totals[measure],
            Source::Recorded(place) => self.recorded[place],
            Source::Unneeded => f64::NAN,
        }
    }
}
