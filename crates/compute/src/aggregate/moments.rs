//! What a chunk of a table's row sample records for the estimator: each group's totals, and its higher moments.
//!
//! In a sample of rows, the variance of any linear combination of measures follows from the sums of the measures'
//! pairwise products, and its skew from the sums of their cubes. These are recorded for each level of the sample, since
//! only whole levels are a random sample. They are stored among a group's observations, under numbers that no block has,
//! so that merging pages adds them up level by level with no code of its own.

use firstlight_model::{BlockId, Level};

use super::measures::Observation;
use super::state::{GroupedRows, State};

/// Observations from this number up are of levels. Each level has its totals, and then some parts that hold its moments.
const FIRST_LEVEL_NUMBER: BlockId = BlockId::MAX - 0xffff;
const PARTS_PER_LEVEL: BlockId = 0x100;

/// The number of products grows with the square of the measures. This allows for eight sums, or sixteen counts.
pub const MAX_MEASURES_FOR_MOMENTS: usize = 17;

/// The number under which a level's totals are observed.
pub fn level_number(level: Level) -> BlockId {
    FIRST_LEVEL_NUMBER + BlockId::from(level) * PARTS_PER_LEVEL
}

/// Whether an observation with this number is of a level, rather than of one of the table's blocks.
pub fn is_level_number(number: BlockId) -> bool {
    number >= FIRST_LEVEL_NUMBER
}

/// Whether an observation with this number holds the totals of one of the first so many `levels`.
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
}

impl MomentLayout {
    /// The layout for measures with these states. With too many measures, it records nothing.
    pub(super) fn new(states: &[&State]) -> MomentLayout {
        if states.len() > MAX_MEASURES_FOR_MOMENTS {
            return MomentLayout::default();
        }
        let mut layout = MomentLayout { measures: states.len(), ..MomentLayout::default() };
        for (a, b) in (0..states.len()).flat_map(|a| (0..states.len()).map(move |b| (a, b))) {
            let source = match (states[a].counts_all_rows_of(states[b]), states[b].counts_all_rows_of(states[a])) {
                (true, _) => Source::Total(b),
                (_, true) => Source::Total(a),
                _ => layout.record(vec![a.min(b), a.max(b)]),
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
        let is_factor = |measure: usize| self.recorded.iter().any(|factors| factors.contains(&measure));
        let amounts = Vec::from_iter((0..self.measures).map(|it| is_factor(it).then(|| states[it].amounts(rows))));
        let sum_by_group = |factors: &Vec<usize>| {
            let factors = Vec::from_iter(factors.iter().filter_map(|&measure| amounts[measure].as_deref()));
            let mut sums = vec![0.0; rows.groups];
            for (row, &group) in rows.group_of_row.iter().enumerate() {
                sums[group as usize] += factors.iter().map(|factor| factor[row]).product::<f64>();
            }
            sums
        };
        // Every observation is as wide as the totals, so the moments are stored that many at a time, padded with zeros.
        let width = totals.len();
        let parts = self.recorded.chunks(width).map(|part| {
            let mut sums = Vec::from_iter(part.iter().map(sum_by_group));
            sums.resize(width, vec![0.0; rows.groups]);
            sums
        });
        (level_number(level)..).zip(std::iter::once(totals).chain(parts)).collect()
    }

    /// Adds up what one group's observations hold of the levels below `levels`.
    pub fn sum<'a>(&self, observations: impl Iterator<Item = Observation<'a>>, levels: Level) -> Moments<'_> {
        let mut totals = vec![0.0; self.measures];
        let mut recorded = vec![0.0; self.recorded.len()];
        for observation in observations.filter(|it| (FIRST_LEVEL_NUMBER..level_number(levels)).contains(&it.block)) {
            let sums = match ((observation.block - FIRST_LEVEL_NUMBER) % PARTS_PER_LEVEL) as usize {
                0 => &mut totals[..],
                part => &mut recorded[(part - 1) * self.measures..],
            };
            sums.iter_mut().zip(observation.measures).for_each(|(sum, amount)| *sum += amount);
        }
        Moments { layout: self, totals, recorded }
    }
}

impl Moments<'_> {
    /// The sum of a measure over the group's rows.
    pub fn total(&self, measure: usize) -> f64 {
        self.totals[measure]
    }

    /// The sum of the product of two measures.
    pub fn product(&self, a: usize, b: usize) -> f64 {
        self.get(self.layout.products[a * self.layout.measures + b])
    }

    /// The sum of a measure's cube.
    pub fn cube(&self, measure: usize) -> f64 {
        self.get(self.layout.cubes[measure])
    }

    fn get(&self, source: Source) -> f64 {
        match source {
            Source::Total(measure) => self.totals[measure],
            Source::Recorded(place) => self.recorded[place],
        }
    }
}
