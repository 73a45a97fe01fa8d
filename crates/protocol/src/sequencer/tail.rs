//! A partition's latest records, which say how far a load had got when its sender paused.
//!
//! Invariant: a record that is out of step with those before it is not believed until [`VOTES_MIN`] in a row have got that far.

use firstlight_model::stream::Micros;

use super::SENDER_PAUSE;
use super::front::VOTES_MIN;

const RECORDS_MAX: usize = 16;

/// The event times of the latest records that were on time, in the log's order. They are not stored.
#[derive(Default)]
pub struct Tail(Vec<Micros>);

impl Tail {
    pub fn extend(&mut self, times: &[Micros]) {
        self.0.extend(&times[times.len().saturating_sub(RECORDS_MAX)..]);
        self.0.drain(..self.0.len().saturating_sub(RECORDS_MAX));
    }

    /// The least of the last few times, moved on by those after it that keep the load's pace: by steps of at most the
    /// `lateness` plus the lower quartile of the other steps.
    ///
    /// Records that share one time show no pace. After those, a step may also span a sender's pause, as for the front, if
    /// the `median` of the last batch has taken it too.
    pub fn corroborated(&self, lateness: Micros, median: Micros) -> Option<Micros> {
        let times = Some(&self.0).filter(|times| times.len() > 1)?;
        let least = (times.len().saturating_sub(VOTES_MIN)..times.len()).min_by_key(|&at| times[at])?;
        let step_to = |at: usize| times[at].saturating_sub(times[at - 1]);
        let keeps_pace = |&at: &usize| {
            let others = (1..times.len()).filter(|&other| other != at);
            let mut steps = Vec::from_iter(others.map(|other| step_to(other).saturating_abs()));
            steps.sort_unstable();
            let pace = *steps.get(steps.len().saturating_sub(1) / 4).unwrap_or(&0);
            step_to(at) <= lateness.saturating_add(if pace == 0 && times[at] <= median { SENDER_PAUSE } else { pace })
        };
        let reached = (least + 1..times.len()).take_while(keeps_pace).last().unwrap_or(least);
        times[reached..].iter().copied().min()
    }
}
