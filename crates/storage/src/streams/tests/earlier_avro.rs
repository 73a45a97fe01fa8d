//! Chunks of Avro that were decided before format 6.

use firstlight_model::stream::{Decoding, MessageFormat};

use super::*;
use crate::streams::remnant::Remains;

/// A stream of bare Avro records, whose `depot` has this Avro type.
fn avro_stream(fixture: &StreamFixture, depot: &str) -> Stream {
    let at = r#"{"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}"#;
    let mut entry = fixture.stream.entry.clone();
    entry.definition.topic = Some("theirs".to_owned());
    entry.definition.format = MessageFormat::Avro;
    entry.definition.avro_schema =
        Some(format!(r#"{{"type": "record", "name": "S", "fields": [{at}, {{"name": "depot", "type": {depot}}}]}}"#));
    fixture.stream.revised(entry).unwrap()
}

fn replay<'a>(stream: &'a Stream, decision: &Decision, payload: &[u8], copies: u64) -> ChunkBuilder<'a> {
    let mut builder = ChunkBuilder::replaying(stream, decision);
    (0..copies).for_each(|offset| builder.push(&Message { offset, stamp: None, payload }).unwrap());
    builder
}

fn decide(stream: &Stream, decoding: Decoding, payload: &[u8], copies: u64) -> (Decision, ChunkRows) {
    let from = Position::start(0);
    let empty = Decision { decoding, ..Decision::plain(from, from, 0, stream.revision()) };
    let (rows, to, _) = replay(stream, &empty, payload, copies).finish(from, 0).unwrap();
    (Decision { to, ..empty }, rows)
}

#[test]
fn a_time_that_is_out_of_range_replays_as_it_was_first_decoded() {
    let fixture = StreamFixture::new();
    let stream = avro_stream(&fixture, r#"{"type": "long", "logicalType": "timestamp-millis"}"#);
    let greatest = [0, 0xFE, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 1];
    for (decoding, text) in [(Decoding::ByBatch, "ERROR: Cast error"), (Decoding::ByMessage, "9223372036854775807 ms")]
    {
        let rows = decide(&stream, decoding, &greatest, 1).1.project(&stream, &[1]).unwrap();
        assert!(pretty_format_batches(&rows).unwrap().to_string().contains(text), "{decoding:?}");
    }
}

#[test]
fn a_message_that_is_rejected_once_its_neighbours_are_compacted_away_is_not_foreign() {
    let (fixture, symbols) = (StreamFixture::new(), Vec::from_iter((0..50).map(|number| format!("D{number}"))));
    let stream = avro_stream(&fixture, &format!(r#"{{"type": "enum", "name": "D", "symbols": {symbols:?}}}"#));
    let (decision, _) = decide(&stream, Decoding::ByBatch, &[0, 0], 100);
    assert_eq!(decision.to.counts.rows(), 100);
    assert!(matches!(stream.remains(0, &decision, replay(&stream, &decision, &[0, 0], 1)), Ok(Remains::Unknown)));
}
