//! The partition's table, and its writers, which commit, merge and expire its parts.

use std::time::Duration;

use firstlight_model::stream::parts::{Merge, TablePart, append_gap, merged, next_merge};
use firstlight_model::stream::retention::{self, RetentionClock, Witness};
use firstlight_model::stream::{Decision, Position, StreamEntry, micros};

use super::{Flaw, StreamPromise, World, demand};

/// A row takes one byte.
const FULL_BYTES: u64 = 12;

/// In place of the offset of a row that the table never got.
const LOST: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct Table {
    parts: Vec<TablePart>,
    version: u32,
    chunks: usize,
    /// Each row's offset, and the real time at which it was stored. Those that have expired are still here.
    rows: Vec<(u64, Duration)>,
    /// The offset after the last row.
    next_offset: u64,
    clock: Option<RetentionClock>,
    /// The real time at which `clock` began. It believes the cluster's clock about all that came before.
    clock_began: Duration,
}

impl Table {
    pub(super) fn expired_rows(&self) -> u64 {
        self.parts.first().filter(|part| part.is_gap()).map_or(0, |gap| gap.rows)
    }
}

pub(super) struct WriterProcess {
    entry: StreamEntry,
    parts: Vec<TablePart>,
    version: u32,
    witness: Witness,
}

impl World {
    pub(super) fn start_writer(&mut self, entry: StreamEntry) {
        self.table.version += 1;
        if entry.definition.retention.is_none() && entry.revision == self.entry().revision {
            self.table.clock = None;
        }
        let (parts, version) = (self.table.parts.clone(), self.table.version);
        self.writers.push(WriterProcess { entry, parts, version, witness: Witness::default() });
    }

    /// The position after the table's last chunk.
    pub(super) fn tabled(&self) -> Position {
        self.chunks[..self.table.chunks].last().map_or(Position::start(0), |(decision, _)| decision.to)
    }

    /// The chunks that the table has yet to take.
    pub(super) fn untabled(&self) -> &[(Decision, Vec<u64>)] {
        &self.chunks[self.table.chunks..]
    }

    /// Moves the table past the resumption that has just been decided. A gap stands for the rows that it never got.
    pub(super) fn resume_table(&mut self) {
        let (table, rows) = (&mut self.table, self.head.0.position.counts.rows());
        append_gap(&mut table.parts, rows - table.rows.len() as u64);
        table.rows.resize(rows as usize, (LOST, self.elapsed));
        table.chunks = self.chunks.len();
    }

    /// One turn of a writer. Only its manifest is fenced, so a deposed one still moves the clock and the pins' floor.
    pub(super) fn write_table(&mut self, process: usize) -> Result<(), StreamPromise> {
        let mut writer = self.writers.remove(process);
        let retention = writer.entry.definition.retention;
        if let Some(retention) = retention {
            self.expire(&mut writer, retention);
        }
        if writer.version != self.table.version {
            self.run.fenced_writes += 1;
            return Ok(());
        }
        self.commit(&mut writer)?;
        let expired_before = self.table.expired_rows() as usize;
        writer.version += 1;
        (self.table.parts, self.table.version) = (writer.parts.clone(), writer.version);
        self.writers.push(writer);

        let mut gone = self.table.rows[expired_before..self.table.expired_rows() as usize].iter();
        let is_due =
            |stored| stored < self.table.clock_began || retention.is_some_and(|it| stored + it <= self.elapsed);
        demand(gone.all(|&(offset, stored)| offset == LOST || is_due(stored)), StreamPromise::NoEarlyExpiry)
    }

    fn commit(&mut self, writer: &mut WriterProcess) -> Result<(), StreamPromise> {
        let (now, first_row) = (self.clock(), self.table.rows.len());
        while let Some((decision, rows)) = self.chunks.get(self.table.chunks).filter(|it| !self.has_expired(&it.0)) {
            demand(self.replay(&writer.entry, decision) == *rows, StreamPromise::ReplayAgrees)?;
            for &offset in rows {
                demand(offset >= self.table.next_offset, StreamPromise::NoRecordTwice)?;
                let mut passed = self.table.next_offset.max(self.log_start)..offset;
                demand(
                    !passed.any(|it| self.log[it as usize].is_row_for(self.entry())),
                    StreamPromise::NoRecordSkipped,
                )?;
                self.table.rows.push((offset, self.elapsed));
                self.table.next_offset = offset + 1;
            }
            self.table.chunks += 1;
        }
        let (rows, parts) = ((self.table.rows.len() - first_row) as u64, &mut writer.parts);
        if rows > 0 {
            parts.push(TablePart { stored: Some((now, now)), ..TablePart::file("file".to_owned(), rows, rows) });
        }
        let since = retention::mergeable_since(writer.entry.definition.retention, now);
        retention::close_old(parts, since);
        while let Some(Merge::Files(range) | Merge::Indexes(range)) = next_merge(parts, FULL_BYTES, since) {
            let part = merged(&parts[range.clone()], "merged".to_owned(), FULL_BYTES);
            parts.splice(range, [part]);
            self.run.merges += 1;
        }
        let listed: u64 = parts.iter().map(|part| part.rows).sum();
        demand(listed == self.table.rows.len() as u64, StreamPromise::ReplayAgrees)
    }

    fn expire(&mut self, writer: &mut WriterProcess, retention: Duration) {
        let now = self.clock();
        let witnessed = writer.witness.observe(now, self.elapsed);
        let clock = self.table.clock.get_or_insert_with(|| {
            self.table.clock_began = self.elapsed;
            RetentionClock::starting_at(witnessed.start)
        });
        clock.advance(witnessed);
        let horizon =
            if self.flaw == Some(Flaw::BelievesTheClock) { now - micros(retention) } else { clock.ago(retention) };
        let Some(mut rows) = retention::expired_rows(&writer.parts, horizon) else { return };
        let wanted = self.chunks.partition_point(|(decision, _)| decision.from.counts.rows() < rows) as u64;
        let retained = self.pins.release(0, wanted);
        if retained < wanted && self.flaw != Some(Flaw::IgnoresPins) {
            rows = self.chunks[retained as usize].0.from.counts.rows();
        }
        retention::remove_before(&mut writer.parts, rows);
    }

    /// Reads a chunk as a job does: from the table if it is there, since the log has then been trimmed.
    pub(super) fn check_chunk(&self, seq: u64) -> Result<(), StreamPromise> {
        let (decision, rows) = &self.chunks[seq as usize];
        if seq >= self.table.chunks as u64 {
            return demand(self.replay(self.entry(), decision) == *rows, StreamPromise::ReplayAgrees);
        }
        let numbers = decision.from.counts.rows()..decision.to.counts.rows();
        demand(numbers.is_empty() || numbers.start >= self.table.expired_rows(), StreamPromise::PinsHold)?;
        demand(numbers.map(|row| self.table.rows[row as usize].0).eq(rows.iter().copied()), StreamPromise::ReplayAgrees)
    }
}
