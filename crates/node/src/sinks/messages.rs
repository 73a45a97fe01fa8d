//! A window as the JSON that a sink sends: the event that clients get.
//!
//! Invariant: a message's key depends only on its window, so it is the same at every attempt and from every node.

use firstlight_compute::ArrowRows;
use firstlight_compute::answer::json;
use firstlight_model::Failure;
use firstlight_model::api::{Event, Window};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

/// A key, and a JSON object.
pub(super) type Message = (String, Vec<u8>);

/// One of the messages of a window that is too large for one.
#[derive(Serialize)]
struct Part {
    #[serde(flatten)]
    event: Event<Box<RawValue>>,
    part: usize,
    parts: usize,
}

/// The messages for `window`. Each has at most `bytes_max` of rows, or else a single row.
pub(super) fn of(window: Window<ArrowRows>, bytes_max: usize) -> Result<Vec<Message>, Failure> {
    let key = format!("{}-{}", window.job, window.seq);
    let mut event = Event::Window(window).try_map_rows(|rows, _| json::rows(&rows))?;
    let large_rows = match &mut event {
        Event::Window(Window { rows: Some(rows), .. }) if rows.get().len() > bytes_max => std::mem::take(rows),
        _ => return Ok(vec![(key, serde_json::to_vec(&event).map_err(unwritable)?)]),
    };
    let (rows, mut bytes) = (serde_json::from_str::<Vec<&RawValue>>(large_rows.get()).map_err(unwritable)?, 0);
    let fits = |earlier: &&RawValue, next: &&RawValue| {
        bytes += earlier.get().len() + 1;
        let fits = bytes + next.get().len() <= bytes_max;
        bytes = if fits { bytes } else { 0 };
        fits
    };
    let groups = Vec::from_iter(rows.chunk_by(fits));
    let message = |(rows, part): (&&[&RawValue], usize)| {
        let event = event.clone().try_map_rows(|_, _| to_raw_value(rows))?;
        Ok((format!("{key}-{part}"), serde_json::to_vec(&Part { event, part, parts: groups.len() })?))
    };
    groups.iter().zip(1..).map(message).collect::<Result<_, _>>().map_err(unwritable)
}

fn unwritable(error: serde_json::Error) -> Failure {
    Failure::Permanent(format!("cannot write a window as JSON: {error}; this is a bug, please report it"))
}
