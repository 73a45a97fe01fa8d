//! Synthetic logs of thirty days, in time order.

use firstlight_model::mix;

pub const DAY_SECONDS: i64 = 86_400;
const LOG_SECONDS: f64 = 30.0 * DAY_SECONDS as f64;

/// Seeded random numbers.
pub struct Rng(pub u64);

impl Rng {
    /// A uniform number above zero and at most one.
    pub fn unit(&mut self) -> f64 {
        self.0 += 1;
        ((mix(1, self.0) >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    pub fn below(&mut self, end: i64) -> i64 {
        (self.unit() * end as f64).ceil() as i64 - 1
    }

    pub fn normal(&mut self) -> f64 {
        (-2.0 * self.unit().ln()).sqrt() * (std::f64::consts::TAU * self.unit()).cos()
    }

    pub fn pareto(&mut self, index: f64) -> f64 {
        self.unit().powf(-1.0 / index)
    }

    /// A row of one of `keys` equal groups, with a light tail and a rate of 10%.
    pub fn row(&mut self, keys: i64) -> Row {
        Row { key: self.below(keys), amount: -10.0 * self.unit().ln(), is_late: self.unit() < 0.1 }
    }
}

#[derive(Clone, Copy)]
pub struct Row {
    pub key: i64,
    pub amount: f64,
    pub is_late: bool,
}

/// The rows of a block that pass the query's filter, with their times.
pub struct Block {
    pub weight: u64,
    pub seconds: (i64, i64),
    pub rows: Vec<(i64, Row)>,
}

/// Builds a log with blocks of these sizes. `row` is given its position in the log, from zero to one, and returns
/// `None` for a row that the query's filter rejects.
pub fn log(sizes: &[u64], seed: u64, mut row: impl FnMut(&mut Rng, f64) -> Option<Row>) -> Vec<Block> {
    let (mut rng, total, mut first) = (Rng(seed << 40), sizes.iter().sum::<u64>() as f64, 0);
    let second = |place: u64| (place as f64 / total * LOG_SECONDS) as i64;
    let block = |&weight: &u64| {
        let places = first..first + weight;
        first = places.end;
        let seconds = (second(places.start), second(places.end - 1));
        let rows = places.filter_map(|place| Some((second(place), row(&mut rng, place as f64 / total)?)));
        Block { weight, seconds, rows: rows.collect() }
    };
    sizes.iter().map(block).collect()
}
