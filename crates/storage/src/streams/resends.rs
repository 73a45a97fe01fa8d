//! Recognises a batch that is sent again after its stream has gained columns.
//!
//! Invariant: new columns do not change a body's digest, and a batch that they make too large is refused only once it is
//! certain that no earlier try counts. Its sender goes on to send the same lines in parts, under other keys.
//!
//! The log's order settles that. A *placeholder*, with the batch's key and no lines, is appended in the batch's place. If it is
//! the first with that key, any try that is still on its way is left out as a conflict.

use arrow::datatypes::Schema;
use firstlight_model::Failure;
use firstlight_model::stream::{
    BatchId, EpochUnit, Ingested, KeySearch, LostKeys, MIN_TIME, Micros, Rejection, Revision,
};
use xxhash_rust::xxh3::xxh3_64;

use super::batch::{FIXED_BYTES_MAX, REJECTED_LINES_MAX, line_count, records_max, records_of};
use super::{Batch, BatchKey, PlacedBatch, Stream};
use crate::tables::{JsonColumns, parse_nested_schema};

/// The digest of every placeholder's body.
const PLACEHOLDER_BODY: u64 = 0;

impl Stream {
    /// The digest by which a resend of `lines` is told from another batch.
    ///
    /// The same lines in another unit are another body. As a repeat, they would be reported as accepted, and left out. Only
    /// the columns that the stream had when it got its unit count: a later one has never had another.
    pub fn body_digest(&self, lines: &[u8]) -> Result<u64, Failure> {
        let Some(unit) = self.definition().epoch else { return Ok(xxh3_64(lines)) };
        let with_unit = self.entry.earlier.iter().rev().take_while(|(_, earlier)| earlier.epoch == Some(unit));
        let first = with_unit.last().map(|(_, earlier)| parse_nested_schema(&earlier.schema)).transpose()?;
        Ok(self.digest_by(first.as_ref().unwrap_or(&self.declared), unit, lines))
    }

    /// Whether a stored batch's digest is that of `lines`. Before format 6 the unit counted if any column used it, even a later one.
    pub fn is_digest_of(&self, stored: u64, lines: &[u8]) -> Result<bool, Failure> {
        let is_earlier_form =
            |unit| stored == digest_in(unit, lines) || stored == self.digest_by(&self.declared, unit, lines);
        Ok(stored == self.body_digest(lines)? || self.definition().epoch.is_some_and(is_earlier_form))
    }

    /// Whether a resend may have another digest than the batch that it repeats, which only [`Stream::is_digest_of`] can tell.
    pub fn has_two_digests(&self) -> bool {
        self.definition().epoch.is_some() && self.has_gained_columns()
    }

    fn digest_by(&self, schema: &Schema, unit: EpochUnit, lines: &[u8]) -> u64 {
        let (mut columns, rows_max) = (JsonColumns::new(schema, self.time_column(), Some(unit)), records_max(schema));
        let uses_unit = records_of(lines).any(|(_, record)| {
            _ = try_record(&mut columns, rows_max, record);
            columns.has_used_epoch()
        });
        if uses_unit { digest_in(unit, lines) } else { xxh3_64(lines) }
    }

    /// Whether columns have ever been added.
    pub fn has_gained_columns(&self) -> bool {
        self.entry.earlier.first().is_some_and(|(_, first)| first.schema != self.definition().schema)
    }

    /// The placeholder for `lines` that are too large. `None` if no earlier try can have been stored.
    pub fn placeholder(&self, key: BatchKey, arrival: Micros, lines: &[u8]) -> Result<Option<Batch>, Failure> {
        let first = &self.entry.as_of(0).definition.schema;
        if !self.has_gained_columns() || line_count(lines) > records_max(&parse_nested_schema(first)?) {
            return Ok(None);
        }
        self.empty_batch(key.with_body(PLACEHOLDER_BODY), true, arrival).map(Some)
    }

    /// The batch that took the key of a `later` one, whose decision this node must have seen, and the revision that decided it.
    pub async fn first_with_key(&self, later: PlacedBatch) -> Result<(BatchId, Revision), Failure> {
        let decided = self.state_of(later.partition).view.progress.borrow().position.seq;
        let KeySearch::Found(first, revision) =
            self.find_key(later.partition, later.batch, MIN_TIME, decided, LostKeys::default()).await?
        else {
            let why = format!("cannot find what became of a batch of the stream {}; send it again", self.name());
            return Err(Failure::Transient(why));
        };
        Ok((first, revision))
    }

    /// The reply for `lines`, however large they are.
    pub fn reply_to(&self, lines: &[u8]) -> Ingested {
        let (mut columns, rows_max, mut reply) = (self.parser(), records_max(&self.declared), Ingested::default());
        for (line, record) in records_of(lines) {
            match try_record(&mut columns, rows_max, record) {
                Err(why) if reply.rejected.len() < REJECTED_LINES_MAX => reply.rejected.push(Rejection { line, why }),
                _ => reply.accepted += 1,
            }
        }
        Ingested { unknown_keys: columns.unknown_keys().clone(), ..reply }
    }
}

fn digest_in(unit: EpochUnit, lines: &[u8]) -> u64 {
    xxh3_64(lines) ^ (unit as u64 + 1)
}

/// Parses a record whose values are not wanted, in no more memory than a batch may take.
fn try_record(columns: &mut JsonColumns, rows_max: usize, record: &[u8]) -> Result<(), String> {
    if columns.rows() >= rows_max || columns.nested_bytes() > FIXED_BYTES_MAX {
        drop(columns.finish());
    }
    columns.push(record)
}
