//! The client's half of promise 3: answers never go backward, whichever nodes they come from.
//!
//! Invariant: `started` is delivered once, and so is each window. Each estimate delivered has a higher `seq` and a
//! higher coverage than the one before. The answer that ends the job may equal the last estimate in both, but is never
//! lower.

use crate::lines::{EventHeader, Kind};

/// Drops repeated and stale events, by keeping the high-water marks of what has been delivered.
#[derive(Default)]
pub(crate) struct MonotonicFilter {
    started: bool,
    /// The `seq` and coverage of the last answer.
    answer: Option<(u64, f64)>,
    /// The `seq` of the last window.
    window: u64,
}

impl MonotonicFilter {
    /// A filter for a caller that already has a continuous job's windows up to `window`.
    pub(crate) fn after(window: u64) -> MonotonicFilter {
        MonotonicFilter { window, ..MonotonicFilter::default() }
    }

    pub(crate) fn has_started(&self) -> bool {
        self.started
    }

    /// The `seq` of the last answer or window.
    pub(crate) fn seq(&self) -> u64 {
        self.answer.map_or(self.window, |(seq, _)| seq)
    }

    /// Returns whether to deliver `event`, and advances the high-water mark if so.
    pub(crate) fn admit(&mut self, event: &EventHeader) -> bool {
        let is_newer = match event.kind {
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
        if is_newer {
            self.answer = Some((event.seq, event.coverage));
        }
        is_newer
    }
}
