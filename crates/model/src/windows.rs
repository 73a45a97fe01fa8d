//! Windows of event time, and what a plan says of a job that never ends.
//!
//! Invariant: window `w` is `[w * slide, w * slide + size)`, counted from 1970, on every node and in every job. State
//! is kept by *pane*, the longest stretch of time that no window's edge divides, so a record is mapped once however
//! many windows hold it.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, Utc};
use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};

use crate::Cut;
use crate::stream::{Revision, StreamId};

/// Names a window: its start, divided by the slide.
pub type WindowId = i64;

/// Names a pane: its start, divided by its length.
pub type Pane = i64;

/// Keeps the arithmetic on any timestamp from overflowing.
const SIZE_MICROS_MAX: i64 = 366 * 86_400_000_000;
const SLIDE_MICROS_MIN: i64 = 100_000;

/// Closing a window merges this many panes at most.
const PANES_MAX: i64 = 10_000;

/// How event time is cut into windows. All times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Windowing {
    slide: i64,
    size: i64,
    pane: i64,
}

impl Windowing {
    /// Windows of `size`, one starting every `slide`. They tumble if the two are equal.
    pub fn new(slide: i64, size: i64) -> Result<Windowing, String> {
        if slide < SLIDE_MICROS_MIN || size > SIZE_MICROS_MAX {
            return Err("Windows can start at most ten times a second, and last at most a year".to_owned());
        }
        if size < slide {
            return Err("These windows would leave gaps; give the slide first, and then the size".to_owned());
        }
        // A pane's length is the greatest common divisor of the slide and the size (Euclid's algorithm).
        let (mut pane, mut rest) = (slide, size % slide);
        while rest > 0 {
            (pane, rest) = (rest, pane % rest);
        }
        if size / pane > PANES_MAX {
            return Err(format!("Make the size a multiple of the slide, and at most {PANES_MAX} times as long"));
        }
        Ok(Windowing { slide, size, pane })
    }

    /// Whether a record can be in several windows.
    pub fn hops(self) -> bool {
        self.slide < self.size
    }

    /// The most windows that one record is in.
    pub fn overlap(self) -> u64 {
        self.size.unsigned_abs().div_ceil(self.slide.unsigned_abs())
    }

    /// The times in `window`.
    pub fn bounds(self, window: WindowId) -> Range<i64> {
        window * self.slide..window * self.slide + self.size
    }

    /// The first window that ends after `time`. If that is a watermark, all earlier ones have closed.
    pub fn first_open_at(self, time: i64) -> WindowId {
        time.saturating_sub(self.size).div_euclid(self.slide) + 1
    }

    /// The first window that starts after `time`.
    pub fn first_after(self, time: i64) -> WindowId {
        time.div_euclid(self.slide) + 1
    }

    /// The pane that holds `time`.
    pub fn pane_at(self, time: i64) -> Pane {
        time.div_euclid(self.pane)
    }

    /// The panes that make up `window`.
    pub fn panes_of(self, window: WindowId) -> Range<Pane> {
        let first = window.saturating_mul(self.slide / self.pane);
        first..first.saturating_add(self.size / self.pane)
    }

    /// The windows that `pane` is part of.
    pub fn windows_of(self, pane: Pane) -> Range<WindowId> {
        self.first_open_at(pane * self.pane)..self.first_after(pane * self.pane)
    }
}

/// The part of a plan that makes a job continuous. Its maps are the partitions of a stream's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuous {
    /// The stream's name.
    pub name: String,
    /// The stream's id, which tells it from a later stream of the same name.
    pub stream: StreamId,
    /// The revision of the stream whose columns the job was planned over. It never sees one that is added later.
    #[serde(deserialize_with = "crate::stored::since::<5, _, _>")]
    pub revision: Revision,
    /// The job's windows.
    pub windowing: Windowing,
    /// The first window, and the chunks that it and all later ones can do without.
    pub start: TargetFrontier,
    /// How many windows were published by earlier jobs under this job's name. Readers see its own numbered on from
    /// there, so that a name and a `seq` never stand for two windows.
    pub windows_before: u64,
    /// The numbers up to this one belong to a cluster from which the stream was recovered. Zero if there was none.
    #[serde(deserialize_with = "crate::stored::since::<5, _, _>")]
    pub recovered_at: u64,
}

/// How far a continuous job is to read, and what that will complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetFrontier {
    /// The cut to reach. It has more maps than the last if the stream has gained partitions.
    pub end: Cut,
    /// No later chunk adds to a window before this one.
    pub first_open: WindowId,
    /// Whether the log is known to go on past it, so that the job is catching up.
    pub is_behind: bool,
}

/// A moment in the past, for a continuous job to start from. Its first window is the first that ends after this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Since {
    /// `start`: as far back as the stream's history goes.
    Start,
    /// `2h`: this long before the submit.
    Ago(Duration),
    /// `2027-01-04T12:00:00Z`
    Time(DateTime<Utc>),
}

impl FromStr for Since {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let time = || text.parse().or_else(|_| humantime::parse_rfc3339_weak(text).map(Into::into)).map(Since::Time);
        match text {
            "start" => Ok(Since::Start),
            _ => humantime::parse_duration(text).map(Since::Ago).or_else(|_| time()).map_err(|_| {
                format!("{text:?} is not a moment: write start, or how long ago like 2h, or 2027-01-04T12:00:00Z")
            }),
        }
    }
}

impl TryFrom<String> for Since {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Since> for String {
    fn from(since: Since) -> String {
        match since {
            Since::Start => "start".to_owned(),
            Since::Ago(span) => humantime::format_duration(span).to_string(),
            Since::Time(time) => time.to_rfc3339(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_in_a_window_exactly_when_its_pane_is() {
        const UNIT: i64 = SLIDE_MICROS_MIN;
        for (slide, size) in [(1, 1), (5, 5), (2, 6), (4, 6), (3, 7)] {
            let windowing = Windowing::new(slide * UNIT, size * UNIT).unwrap();
            for time in (-30..30).flat_map(|step| [step * UNIT - 1, step * UNIT]) {
                let pane = windowing.pane_at(time);
                for window in -40..40 {
                    let holds = windowing.bounds(window).contains(&time);
                    assert_eq!(windowing.panes_of(window).contains(&pane), holds);
                    assert_eq!(windowing.windows_of(pane).contains(&window), holds);
                    assert_eq!(window >= windowing.first_open_at(time), windowing.bounds(window).end > time);
                }
            }
        }
    }
}
