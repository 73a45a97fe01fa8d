//! A window as the JSON that a sink sends: the event that clients get.
//!
//! Invariant: a message's key depends only on its window, so it is the same at every attempt and from every node.

use firstlight_compute::answer::json;
use firstlight_compute::{ArrowRows, budget};
use firstlight_model::Failure;
use firstlight_model::api::{Event, RowsKind, Window};
use serde::Serialize;
use serde_json::value::RawValue;

/// A key, and a JSON object.
pub(super) type Message = (String, Vec<u8>);

/// A window's event, with its place among the window's messages if there are several.
#[derive(Serialize)]
struct Body {
    #[serde(flatten)]
    event: Event<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    part: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    parts: Option<usize>,
}

/// The messages for `window`. Each has at most `bytes_max` of rows, or else a single row.
pub(super) fn of(window: Window<ArrowRows>, bytes_max: usize) -> Result<Vec<Message>, Failure> {
    let lists = lists_of_rows(&window.rows.clone().unwrap_or_default(), bytes_max)?;
    let (key, event) = (format!("{}-{}", window.job, window.seq), Event::Window(window));
    let parts = Some(lists.len()).filter(|&parts| parts > 1);
    let message = |(mut list, part): (String, usize)| {
        budget::reserve(2 * list.len())?;
        let event = event.clone().try_map_rows(|_, _| RawValue::from_string(std::mem::take(&mut list)));
        let body = event.and_then(|event| serde_json::to_vec(&Body { event, part: parts.and(Some(part)), parts }));
        Ok((parts.map_or(key.clone(), |_| format!("{key}-{part}")), body.map_err(unwritable)?))
    };
    lists.into_iter().zip(1..).map(message).collect()
}

/// The rows as one or more JSON arrays. They are written a slice at a time, within the node's memory budget.
fn lists_of_rows(rows: &ArrowRows, bytes_max: usize) -> Result<Vec<String>, Failure> {
    let (mut lists, mut open) = (Vec::new(), String::from("["));
    for slice in json::slices(rows.decode()?) {
        let slice = slice?;
        // The open list may have to double.
        budget::reserve(json::working_bytes(&slice) + 2 * open.len())?;
        let written = json::array(&slice, RowsKind::Values)?;
        for row in serde_json::from_str::<Vec<&RawValue>>(written.get()).map_err(unwritable)? {
            if open.len() > 1 && open.len() + row.get().len() > bytes_max {
                lists.push([&open, "]"].concat());
                open.truncate(1);
            }
            open.extend([if open.len() > 1 { "," } else { "" }, row.get()]);
        }
    }
    lists.push(open + "]");
    Ok(lists)
}

fn unwritable(error: serde_json::Error) -> Failure {
    Failure::Permanent(format!("cannot write a window as JSON: {error}; this is a bug, please report it"))
}
