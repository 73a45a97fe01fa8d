//! A survey of the producers' timestamps in one partition of an existing topic, made before its records are read.
//!
//! A producer's clock may have been fast, so one timestamp says nothing of the messages that follow it. The least
//! timestamp that is still to come does, and the watermark is held to that.

use serde::{Deserialize, Serialize};

use super::{MIN_TIME, Micros};

/// The survey is in every head that is stored meanwhile, so it must be small. The windows of about one stretch are open
/// at once: 20 minutes' worth, in a history of a week.
const STRETCHES_MAX: u64 = 512;

/// The least timestamp in each stretch of the offsets that a partition held when it was first read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicHistory {
    /// The offset up to which timestamps have been noted.
    pub surveyed: u64,
    /// Every message from this offset on arrived after the stream was created.
    pub end: u64,
    first: u64,
    offsets_per_stretch: u64,
    least: Vec<Micros>,
}

impl TopicHistory {
    /// A survey of the offsets from `first` to `end`, which has yet to begin.
    pub fn new(first: u64, end: u64) -> TopicHistory {
        let offsets_per_stretch = end.saturating_sub(first).div_ceil(STRETCHES_MAX).max(1);
        TopicHistory { surveyed: first, end, first, offsets_per_stretch, least: Vec::new() }
    }

    /// Whether every timestamp has been noted.
    pub fn is_surveyed(&self) -> bool {
        self.surveyed >= self.end
    }

    /// Notes the timestamp of the message at `offset`.
    pub fn note(&mut self, offset: u64, timestamp: Micros) {
        let stretch = self.stretch_of(offset);
        self.least.resize(self.least.len().max(stretch + 1), Micros::MAX);
        self.least[stretch] = self.least[stretch].min(timestamp);
    }

    /// A lower bound on the timestamps of the history from `offset` on.
    pub fn least_from(&self, offset: u64) -> Micros {
        if offset >= self.end {
            return Micros::MAX;
        }
        let least = self.least.iter().skip(self.stretch_of(offset)).copied().fold(Micros::MAX, Micros::min);
        if self.is_surveyed() { least } else { MIN_TIME }
    }

    fn stretch_of(&self, offset: u64) -> usize {
        (offset.saturating_sub(self.first) / self.offsets_per_stretch) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_is_never_above_a_timestamp_to_come_nor_over_a_stretch_behind() {
        let timestamp = |offset: u64| offset as Micros + if offset % 3000 < 1000 { 50_000 } else { 0 };
        let mut history = TopicHistory::new(100, 5000);
        (100..5000).for_each(|offset| history.note(offset, timestamp(offset)));
        assert_eq!(history.least_from(4000), MIN_TIME);
        history.surveyed = history.end;
        for offset in 110..5000 {
            let least = |from| (from..5000).map(timestamp).min().unwrap();
            assert!((least(offset - 10)..=least(offset)).contains(&history.least_from(offset)), "{offset}");
        }
    }
}
