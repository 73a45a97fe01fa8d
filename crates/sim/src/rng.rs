//! The simulator's only source of randomness.

use std::ops::RangeInclusive;
use std::time::Duration;

use firstlight_model::mix;

/// A stream of draws that depends on nothing but its seed, in any build and on any machine.
pub(crate) struct Rng {
    seed: u64,
    draws: u64,
}

impl Rng {
    pub(crate) fn new(seed: u64) -> Rng {
        Rng { seed, draws: 0 }
    }

    fn below(&mut self, limit: u64) -> u64 {
        self.draws += 1;
        mix(self.seed, self.draws) % limit
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u32>) -> u32 {
        range.start() + self.below(u64::from(range.end() - range.start()) + 1) as u32
    }

    pub(crate) fn index_below(&mut self, count: usize) -> usize {
        self.below(count as u64) as usize
    }

    pub(crate) fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.below(100) < u64::from(chance)
    }

    pub(crate) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    pub(crate) fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.below(most.as_nanos() as u64 + 1))
    }

    /// Within a quarter of `usual`, either way.
    pub(crate) fn about(&mut self, usual: Duration) -> Duration {
        usual * 3 / 4 + self.up_to(usual / 2)
    }
}

pub(crate) const fn millis(count: u32) -> Duration {
    Duration::from_millis(count as u64)
}
