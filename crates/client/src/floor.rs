//! The client's half of promise 3: what it passes on never goes backward, whichever nodes it hears from.
//!
//! Invariant: `started` passes once. Each estimate that passes has a higher `seq` and a higher coverage than the last.
//! The answer that ends the job may repeat the last estimate's, but never has less.

use crate::lines::{Head, Kind};

/// The most that has been passed on.
#[derive(Default)]
pub(crate) struct Floor {
    started: bool,
    answer: Option<(u64, f64)>,
}

impl Floor {
    pub(crate) fn has_started(&self) -> bool {
        self.started
    }

    /// The `seq` of the last answer.
    pub(crate) fn seq(&self) -> Option<u64> {
        self.answer.map(|(seq, _)| seq)
    }

    /// Whether to pass an event on. If so, the floor rises to it.
    pub(crate) fn admit(&mut self, event: &Head) -> bool {
        let is_news = match event.kind {
            Kind::Started => return !std::mem::replace(&mut self.started, true),
            Kind::Status | Kind::Error | Kind::Unknown => return true,
            Kind::Estimate => self.answer.is_none_or(|(seq, coverage)| event.seq > seq && event.coverage > coverage),
            Kind::Final | Kind::Stopped => {
                self.answer.is_none_or(|(seq, coverage)| event.seq >= seq && event.coverage >= coverage)
            }
        };
        if is_news {
            self.answer = Some((event.seq, event.coverage));
        }
        is_news
    }
}
