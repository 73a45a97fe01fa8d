//! A partition's *front*: the event time that it is trusted to have reached. Its watermark is the lateness behind that.
//!
//! Invariant: a few misdated records never move the front far. The front follows records by steps of at most the
//! lateness, which make no record late that comes in order. It crosses a longer gap only once most of several messages
//! have. The votes are not stored, so after a takeover a gap is only crossed later.

use firstlight_model::stream::{EventTimes, MIN_TIME, Micros};

/// How many messages must agree before the front crosses a gap.
pub const VOTES_MIN: usize = 3;

pub struct Front {
    time: Micros,
    /// The median event times of the latest messages.
    votes: Vec<Micros>,
}

impl Front {
    pub fn at(time: Micros) -> Front {
        Front { time, votes: Vec::new() }
    }

    pub fn time(&self) -> Micros {
        self.time
    }

    /// Moves to a time that something other than this partition's records vouches for.
    pub fn raise(&mut self, time: Micros) {
        self.time = self.time.max(time);
    }

    /// Takes a front that nothing has used yet back to `time`, or to what its own latest messages agree on.
    pub fn hold_to(&mut self, time: Micros) {
        self.time = self.time.min(time.max(self.agreed().unwrap_or(MIN_TIME)));
    }

    /// The time that the latest messages have all reached, if there are enough of them.
    pub fn agreed(&self) -> Option<Micros> {
        self.votes.iter().copied().min().filter(|_| self.votes.len() >= VOTES_MIN)
    }

    /// Follows one chunk's records, which came after a `pause` that event time may have shared.
    pub fn follow(&mut self, chunk: &EventTimes, lateness: Micros, pause: Micros) {
        self.votes.extend(&chunk.medians);
        let mut voters = self.votes.split_off(self.votes.len().saturating_sub(chunk.medians.len().max(VOTES_MIN)));
        self.votes = voters[voters.len().saturating_sub(VOTES_MIN)..].to_vec();
        // A stream's first message has nothing to be compared with.
        if voters.len() >= VOTES_MIN || (self.time == MIN_TIME && !voters.is_empty()) {
            // The lower quartile: a minority can neither hurry the front nor hold it for ever.
            let quartile = (voters.len() - 1) / 4;
            self.raise(*voters.select_nth_unstable(quartile).1);
        }
        let after_pause = self.time.saturating_add(pause);
        for &time in &chunk.times {
            if time <= self.time.max(after_pause).saturating_add(lateness) {
                self.raise(time);
            }
        }
    }
}
