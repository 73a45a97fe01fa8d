//! Windows of event time, and what a plan says of a job that never ends.
//!
//! Invariant: window `w` is `[offset + w * slide, offset + w * slide + size)`, counted from 1970 on the clock of UTC or of
//! a time zone, on every node and in every job. State is kept by *pane*, the longest stretch of time that no window's
//! edge divides, so a record is mapped once however many windows hold it. Cumulating windows end at each multiple of the
//! slide, and start at the multiple of the size before that.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, Utc};
use humantime_serde::re::humantime;
use serde::{Deserialize, Serialize};

use crate::stream::{Revision, StreamId};
use crate::wall_clock::WallClock;
use crate::{Cut, JobId, stored};

/// Names a window: its start, divided by the slide.
pub type WindowId = i64;

/// Names a pane: its start, divided by its length.
pub type Pane = i64;

/// Keeps the arithmetic on any timestamp from overflowing.
const SIZE_MICROS_MAX: i64 = 366 * 86_400_000_000;
const SLIDE_MICROS_MIN: i64 = 100_000;

/// When clocks are put back, one window takes in the hour that is repeated. That would swamp a shorter one.
const LOCAL_PANE_MICROS_MIN: i64 = 3_600_000_000;

const CLOCK_CHANGE_MICROS_MAX: i64 = 86_400_000_000;

/// Closing a window merges this many panes at most.
const PANES_MAX: i64 = 10_000;

/// How event time is cut into windows. All times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Windowing {
    slide: i64,
    size: i64,
    pane: i64,
    /// The start of window zero, which is below the slide, or the size of cumulating windows.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    offset: i64,
    /// The clock that the other fields are on, unless it is UTC's.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    clock: Option<WallClock>,
    /// Whether a window with no records is published too.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub keeps_empty: bool,
    /// Whether each window starts where the last did, until one has the full size.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    cumulates: bool,
    /// How many panes before and after its own a window's rows depend on.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    margins: (i64, i64),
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
        Ok(Windowing {
            slide,
            size,
            pane,
            offset: 0,
            clock: None,
            keeps_empty: false,
            cumulates: false,
            margins: (0, 0),
        })
    }

    /// Windows that grow by `step` until they have `size`, and then start again.
    pub fn cumulating(step: i64, size: i64) -> Result<Windowing, String> {
        let windowing = Windowing::new(step, size)?;
        if windowing.pane != step {
            return Err("Make the size a multiple of the step".to_owned());
        }
        Ok(Windowing { cumulates: true, ..windowing })
    }

    /// The same windows, for rows that also depend on the records up to `back` before a window and `ahead` after it.
    pub fn widened(self, back: i64, ahead: i64) -> Result<Windowing, String> {
        if self.clock.is_some() && ahead > 0 {
            return Err("Not supported: a time zone for windows whose rows wait for later records".to_owned());
        }
        // Panes are shorter where clocks are put forward.
        let back = back.saturating_add(if self.clock.is_some() && back > 0 { CLOCK_CHANGE_MICROS_MAX } else { 0 });
        let panes = |micros: i64| micros.saturating_add(self.pane - 1) / self.pane;
        if back.saturating_add(ahead) > SIZE_MICROS_MAX || panes(back) + panes(ahead) > PANES_MAX {
            return Err(format!(
                "This query looks back and ahead too far: at most a year in all, and {PANES_MAX} of its steps. Give it \
                 longer windows or steps, as with EMIT FINAL EVERY INTERVAL '1 minute', or shorter bounds"
            ));
        }
        Ok(Windowing { margins: (panes(back), panes(ahead)), ..self })
    }

    /// The same windows, starting `offset` later, and cut by the wall clock of `time_zone` if there is one.
    pub fn aligned(self, offset: i64, time_zone: Option<String>) -> Result<Windowing, String> {
        let clock = time_zone.map(WallClock::try_from).transpose()?;
        if clock.is_some() && self.pane < LOCAL_PANE_MICROS_MIN {
            let why =
                "With a time zone, the edges of windows must be an hour apart or more; leave it out for shorter ones";
            return Err(why.to_owned());
        }
        let period = if self.cumulates { self.size } else { self.slide };
        Ok(Windowing { offset: offset.rem_euclid(period), clock, ..self })
    }

    /// Whether a record can be in several windows.
    pub fn hops(self) -> bool {
        self.slide < self.size
    }

    /// Whether several windows have one start.
    pub fn cumulates(self) -> bool {
        self.cumulates
    }

    /// The most windows that one record is in.
    pub fn overlap(self) -> u64 {
        self.size.unsigned_abs().div_ceil(self.slide.unsigned_abs())
    }

    /// The times in `window`. There are none if clocks were put forward over the whole of it.
    pub fn bounds(self, window: WindowId) -> Range<i64> {
        let panes = self.own_panes(window);
        self.start_of(panes.start)..self.start_of(panes.end)
    }

    /// The times of the records that `window` depends on. Those are its bounds, unless it has been [widened](Self::widened).
    pub fn reach(self, window: WindowId) -> Range<i64> {
        let panes = self.panes_of(window);
        self.start_of(panes.start)..self.start_of(panes.end)
    }

    /// The first window whose reach ends after `time`. If that is a watermark, all earlier ones have closed.
    pub fn first_open_at(self, time: i64) -> WindowId {
        self.windows_of(self.pane_at(time)).start
    }

    /// The first window whose reach starts after `time`.
    pub fn first_after(self, time: i64) -> WindowId {
        self.windows_of(self.pane_at(time)).end
    }

    /// The pane that holds `time`. It never falls as `time` rises.
    pub fn pane_at(self, time: i64) -> Pane {
        let pane_showing = |reading: i64| reading.saturating_sub(self.offset).div_euclid(self.pane);
        let Some(clock) = self.clock else { return pane_showing(time) };
        let mut pane = pane_showing(clock.reading_at(time));
        // A clock that was put back shows an earlier pane's time again.
        while time < i64::MAX && self.start_of(pane + 1) <= time {
            pane += 1;
        }
        pane
    }

    fn start_of(self, pane: Pane) -> i64 {
        let reading = pane.saturating_mul(self.pane).saturating_add(self.offset);
        self.clock.map_or(reading, |clock| clock.first_reaches(reading))
    }

    /// The panes that `window` depends on.
    pub fn panes_of(self, window: WindowId) -> Range<Pane> {
        let (own, (before, after)) = (self.own_panes(window), self.margins);
        own.start.saturating_sub(before)..own.end.saturating_add(after)
    }

    /// The windows that depend on `pane`.
    pub fn windows_of(self, pane: Pane) -> Range<WindowId> {
        let (before, after) = self.margins;
        self.windows_holding(pane - after).start..self.windows_holding(pane + before).end
    }

    fn own_panes(self, window: WindowId) -> Range<Pane> {
        if self.cumulates {
            return window.saturating_sub(window.rem_euclid(self.size / self.pane))..window.saturating_add(1);
        }
        let first = window.saturating_mul(self.slide / self.pane);
        first..first.saturating_add(self.size / self.pane)
    }

    fn windows_holding(self, pane: Pane) -> Range<WindowId> {
        if self.cumulates {
            return pane..self.own_panes(pane).start + self.size / self.pane;
        }
        let last_starting_by = |pane: Pane| pane.div_euclid(self.slide / self.pane);
        last_starting_by(pane - self.size / self.pane) + 1..last_starting_by(pane) + 1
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
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub revision: Revision,
    /// The job's windows.
    pub windowing: Windowing,
    /// The first window, and the chunks that it and all later ones can do without.
    pub start: TargetFrontier,
    /// How many windows were published by earlier jobs under this job's name. Readers see its own numbered on from
    /// there, so that a name and a `seq` never stand for two windows.
    pub windows_before: u64,
    /// The numbers up to this one belong to a cluster from which the stream was recovered. Zero if there was none.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub recovered_at: u64,
    /// Whether, at the submit, the stream was not known to have begun by the job's first window. The windows before
    /// the stream began are not published as empty ones.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub precedes_stream: bool,
    /// The job that had this job's name before.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub previous: Option<JobId>,
}

impl Continuous {
    /// Whether a job that has got as far as `first_unpublished` has yet to find where its stream begins.
    pub fn awaits_stream_at(&self, first_unpublished: WindowId) -> bool {
        self.precedes_stream && first_unpublished == self.start.first_open
    }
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

    const HOUR: i64 = LOCAL_PANE_MICROS_MIN;

    fn assert_panes_agree_with_bounds(windowing: Windowing, times: impl Iterator<Item = i64>) {
        for time in times.flat_map(|time| [time - 1, time]) {
            let (pane, near) = (windowing.pane_at(time), windowing.first_after(time));
            for window in near - 40..near + 40 {
                let holds = windowing.reach(window).contains(&time);
                assert_eq!(windowing.panes_of(window).contains(&pane), holds, "{windowing:?} at {time}");
                assert_eq!(windowing.windows_of(pane).contains(&window), holds);
                assert_eq!(window >= windowing.first_open_at(time), windowing.reach(window).end > time);
            }
        }
    }

    fn at(time: &str) -> i64 {
        time.parse::<DateTime<Utc>>().unwrap().timestamp_micros()
    }

    #[test]
    fn a_time_is_in_a_window_exactly_when_its_pane_is() {
        const UNIT: i64 = SLIDE_MICROS_MIN;
        for (slide, size, offset) in [(1, 1, 0), (5, 5, 0), (2, 6, 0), (4, 6, 0), (3, 7, 0), (5, 5, -2), (4, 6, 3)] {
            let windowing = Windowing::new(slide * UNIT, size * UNIT).unwrap().aligned(offset * UNIT, None).unwrap();
            assert_panes_agree_with_bounds(windowing, (-30..30).map(|step| step * UNIT));
        }
    }

    #[test]
    fn that_holds_for_cumulating_and_widened_windows() {
        const UNIT: i64 = SLIDE_MICROS_MIN;
        let growing = Windowing::cumulating(2 * UNIT, 8 * UNIT).unwrap().aligned(3 * UNIT, None).unwrap();
        assert_eq!([3, 4].map(|window| growing.bounds(window)), [3 * UNIT..11 * UNIT, 11 * UNIT..13 * UNIT]);
        for plain in [growing, Windowing::new(2 * UNIT, 2 * UNIT).unwrap(), Windowing::new(4 * UNIT, 6 * UNIT).unwrap()]
        {
            for (back, ahead) in [(0, 0), (5 * UNIT, 0), (1, 4 * UNIT + 1)] {
                let windowing = plain.widened(back, ahead).unwrap();
                let (bounds, reach) = (windowing.bounds(7), windowing.reach(7));
                assert!(
                    bounds == plain.bounds(7) && reach.start <= bounds.start - back && reach.end >= bounds.end + ahead
                );
                assert_panes_agree_with_bounds(windowing, (-30..30).map(|step| step * UNIT));
            }
        }
    }

    #[test]
    fn that_holds_where_clocks_change_by_half_an_hour_or_two_or_a_day() {
        let changes = [
            ("America/New_York", "2026-03-08T07:00:00Z"),
            ("America/New_York", "2026-11-01T06:00:00Z"),
            ("America/Havana", "2026-11-01T05:00:00Z"),
            ("Australia/Lord_Howe", "2026-04-04T15:00:00Z"),
            ("Antarctica/Troll", "2026-10-25T01:00:00Z"),
            ("Pacific/Apia", "2011-12-30T10:00:00Z"),
        ];
        for (zone, change) in changes {
            for (slide, size, offset) in [(1, 1, 0), (1, 1, HOUR / 2), (1, 3, 0), (8, 8, 2 * HOUR), (24, 24, 0)] {
                let windowing = Windowing::new(slide * HOUR, size * HOUR).unwrap();
                let times = (-16..16).map(|step| at(change) + step * HOUR / 4);
                assert_panes_agree_with_bounds(windowing.aligned(offset, Some(zone.to_owned())).unwrap(), times);
            }
        }
    }

    #[test]
    fn a_local_day_runs_from_midnight_to_midnight() {
        let days = Windowing::new(24 * HOUR, 24 * HOUR).unwrap().aligned(0, Some("europe/berlin".to_owned())).unwrap();
        let day = days.bounds(days.first_open_at(at("2026-10-25T12:00:00Z")));
        assert_eq!(day, at("2026-10-24T22:00:00Z")..at("2026-10-25T23:00:00Z"));
        assert!(days.first_open_at(i64::MIN) < days.first_open_at(i64::MAX));
    }
}
