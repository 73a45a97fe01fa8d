//! Decides which parts of a stream's table have outlived its retention.
//!
//! Invariant: no jump of any clock makes a part expire early. Even if every node's date moves, a part grows older only by time
//! that some process has seen pass on its monotonic clock. An outage looks just like a jump, so it does not count either.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::parts::{TablePart, close, numbered};
use super::{MIN_TIME, Micros, micros};

/// A part spans at most this share of the retention, which is how much longer than that a row may be kept.
const SPAN_ONE_IN: Micros = 8;

/// The cluster's clock may wander this far against a monotonic one, as it is estimated anew.
const WANDER_MAX: Micros = 2_000_000;

const JUMPS_MAX: usize = 64;

/// Compares the cluster's clock with one process's monotonic clock.
#[derive(Clone, Copy, Default)]
pub struct Witness(Option<Run>);

/// A time in which the two clocks have kept in step.
#[derive(Clone, Copy)]
struct Run {
    since: Micros,
    /// The least by which the cluster's clock has been ahead of the monotonic one.
    lead: Micros,
}

impl Witness {
    /// Whether it has been given any reading.
    pub fn has_begun(&self) -> bool {
        self.0.is_some()
    }

    /// Takes a reading of both clocks. Returns the cluster's times, up to `now`, that it has seen pass without a jump.
    pub fn observe(&mut self, now: Micros, uptime: Duration) -> Range<Micros> {
        let fresh = Run { since: now, lead: now - micros(uptime) };
        let run = self.0.filter(|run| fresh.lead - run.lead <= WANDER_MAX).unwrap_or(fresh);
        self.0.insert(Run { since: run.since.min(now), lead: run.lead.min(fresh.lead) }).since..now
    }
}

/// The stored record of which of the cluster's times have really passed, for one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetentionClock {
    now: Micros,
    /// The times before `now` that no [`Witness`] has seen pass, in order.
    jumps: Vec<Range<Micros>>,
}

impl RetentionClock {
    /// A clock that believes all the time before `now`.
    pub fn starting_at(now: Micros) -> RetentionClock {
        RetentionClock { now, jumps: Vec::new() }
    }

    /// Moves to the end of the `witnessed` times, which is backwards if the cluster's clock has been set back.
    pub fn advance(&mut self, witnessed: Range<Micros>) {
        self.jumps.push(std::mem::replace(&mut self.now, witnessed.end)..witnessed.start);
        self.jumps.iter_mut().for_each(|jump| jump.end = jump.end.min(witnessed.end));
        self.jumps.retain(|jump| !jump.is_empty());
        let length = |at: &usize| self.jumps[*at].end - self.jumps[*at].start;
        if let Some(shortest) = (0..JUMPS_MAX).filter(|_| self.jumps.len() > JUMPS_MAX).min_by_key(length) {
            // Moving a jump to a later time can only make parts seem younger.
            let moved = self.jumps.remove(shortest);
            self.jumps[shortest].start -= moved.end - moved.start;
        }
    }

    /// The latest time since which `span` has really passed.
    pub fn ago(&self, span: Duration) -> Micros {
        let skip = |time: Micros, jump: &Range<Micros>| {
            if time < jump.end { time.saturating_sub(jump.end - jump.start) } else { time }
        };
        self.jumps.iter().rev().fold(self.now.saturating_sub(micros(span)), skip)
    }
}

/// The time before which a part's first rows must not have been stored, if it is to be merged `now`.
pub fn mergeable_since(retention: Option<Duration>, now: Micros) -> Micros {
    retention.map_or(MIN_TIME, |retention| now.saturating_sub(micros(retention) / SPAN_ONE_IN))
}

/// Keeps the files whose first rows were stored before `time` out of later merges of files.
pub fn close_old(parts: &mut [TablePart], time: Micros) {
    let old = parts.iter().rposition(|part| part.is_older_than(time)).map_or(0, |last| last + 1);
    close(&mut parts[..old]);
}

/// The number of the row after the first parts that were wholly stored before `horizon`, if there are any.
pub fn expired_rows(parts: &[TablePart], horizon: Micros) -> Option<u64> {
    let is_old = |part: &TablePart| part.is_gap() || part.stored.is_some_and(|(_, last)| last < horizon);
    let old = numbered(parts).take_while(|(_, part)| is_old(part));
    old.filter(|(_, part)| !part.is_gap()).last().map(|(rows, _)| rows.end)
}

/// Replaces the parts that lie wholly before the row `end` by one gap, and returns their names.
pub fn remove_before(parts: &mut Vec<TablePart>, end: u64) -> Vec<String> {
    let count = numbered(parts).take_while(|(rows, part)| rows.end <= end || part.is_gap()).count();
    let rows = parts[..count].iter().map(|part| part.rows).sum();
    let removed = parts.splice(..count, (rows > 0).then(|| TablePart::gap(rows)));
    removed.filter(|part| !part.is_gap()).map(|part| part.name).collect()
}

#[cfg(test)]
mod tests {
    use super::super::parts::{FULL_BYTES, Merge, merged, next_merge};
    use super::*;

    const SECOND: Micros = 1_000_000;

    /// Every ten seconds, a part is stored and the clock is advanced. Now and then the date is set, or the writer replaced.
    #[test]
    fn no_jump_makes_a_part_seem_older_than_it_is_and_afterwards_it_ages_as_usual() {
        const RETENTION: Duration = Duration::from_secs(3000);
        for seed in 0..20 {
            let (mut witness, mut clock, mut error) = (Witness::default(), RetentionClock::starting_at(0), 0);
            let mut stamps = Vec::new();
            for tick in 0..2000 {
                match crate::mix(seed, tick) % if tick < 1500 { 5 + 10 * seed } else { 1 } {
                    1 => witness = Witness::default(),
                    2 => {
                        error = (crate::mix(tick, seed) % 5) as Micros * [30, 1000, 90_000][seed as usize % 3] * SECOND
                    }
                    _ => {}
                }
                let uptime = Duration::from_secs(10 * tick);
                stamps.push(micros(uptime) + error);
                clock.advance(witness.observe(micros(uptime) + error, uptime));
                let horizon = clock.ago(RETENTION);
                assert!(stamps.iter().rev().take(300).all(|&stamp| stamp >= horizon), "seed {seed}, tick {tick}");
                assert!(clock.jumps.len() <= JUMPS_MAX);
            }
            assert_eq!(clock.ago(RETENTION), stamps[1699]);
        }
    }

    #[test]
    fn a_row_is_kept_for_the_retention_and_little_longer_in_a_short_manifest() {
        for (retention_s, bytes) in
            [(60, 1000), (3600, 20 << 20), (86_400, 1000), (86_400, 1 << 20), (400_000, 40 << 20)]
        {
            let (retention, mut parts) = (Duration::from_secs(retention_s), Vec::new());
            for row in 0..300_000 {
                // A row's number is also the time at which it was stored.
                let now = row * 2 * SECOND;
                parts.push(TablePart { stored: Some((now, now)), ..TablePart::file("file".to_owned(), 1, bytes) });
                let since = mergeable_since(Some(retention), now);
                close_old(&mut parts, since);
                while let Some(Merge::Files(range) | Merge::Indexes(range)) = next_merge(&parts, FULL_BYTES, since) {
                    let part = merged(&parts[range.clone()], "merged".to_owned(), FULL_BYTES);
                    parts.splice(range, [part]);
                }
                if let Some(end) = expired_rows(&parts, now - micros(retention)) {
                    assert!(!remove_before(&mut parts, end).is_empty());
                }
                let gone = parts.first().filter(|part| part.is_gap()).map_or(0, |gap| gap.rows) as Micros;
                let oldest_age = now - gone * 2 * SECOND;
                assert!(gone == 0 || oldest_age + 2 * SECOND > micros(retention), "a row has gone early");
                assert!(oldest_age <= micros(retention) * 9 / 8, "a row has stayed too long");
                assert_eq!(parts.iter().map(|part| part.rows).sum::<u64>(), row as u64 + 1);
                assert!(parts.len() < 120, "{} parts", parts.len());
            }
        }
    }
}
