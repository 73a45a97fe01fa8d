//! The client's half of promise 3: what it passes on never goes backward, whichever nodes it hears from.
//!
//! Invariant: `started` passes once. Each estimate that passes has a higher `seq` and a higher coverage than the last.
//! The answer that ends the job may repeat the last estimate's, but never has less. Each window passes once.

use crate::lines::{Head, Kind};

/// The most that has been passed on.
#[derive(Default)]
pub(crate) struct Floor {
    started: bool,
    answer: Option<(u64, f64)>,
    window: u64,
}

impl Floor {
    /// For a client that already has a continuous job's windows up to this one.
    pub(crate) fn after(window: u64) -> Floor {
        Floor { window, ..Floor::default() }
    }

    pub(crate) fn has_started(&self) -> bool {
        self.started
    }

    /// The `seq` of the last answer or window.
    pub(crate) fn seq(&self) -> u64 {
        self.answer.map_or(self.window, |(seq, _)| seq)
    }

    /// Whether to pass an event on. If so, the floor rises to it.
    pub(crate) fn admit(&mut self, event: &Head) -> bool {
        let is_news = match event.kind {
            Kind::Started => return !std::mem::replace(&mut self.started, true),
            Kind::Window => {
                let last = self.window;
                self.window = last.max(event.seq);
                return event.seq > last;
            }
            Kind::Provisional | Kind::Status | Kind::Error | Kind::Unknown => return true,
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
