//! Events as the lines of JSON that HTTP clients get.
//!
//! Invariant: a line depends on nothing but its event, so every reader of a window gets the same bytes, from any node.

use std::sync::LazyLock;

use bytes::Bytes;
use firstlight_compute::ArrowRows;
use firstlight_compute::answer::json;
use firstlight_model::Failure;
use firstlight_model::api::{Event, RowsKind};
use firstlight_node::api::{Delivery, EncodedEvent, MoreRows};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use tokio::sync::mpsc;

/// An event of this size is written in a fraction of a millisecond, so it is not worth the hop to another thread.
const INLINE_BYTES_MAX: usize = 8 << 10;

const CACHE_BYTES: u64 = 8 << 20;
const EXPECTED_LINES: usize = 256;

/// The lines of recent large events, by their digests, so that each is written once however many clients follow its job.
static RECENT_LINES: LazyLock<Cache<blake3::Hash, Bytes, ByLength>> = LazyLock::new(|| {
    // A line must fit in one shard.
    let options =
        OptionsBuilder::new().shards(1).estimated_items_capacity(EXPECTED_LINES).weight_capacity(CACHE_BYTES).build();
    let options = options.expect("both capacities are given");
    Cache::with_options(options, ByLength, DefaultHashBuilder::default(), DefaultLifecycle::default())
});

#[derive(Clone)]
struct ByLength;

impl Weighter<blake3::Hash, Bytes> for ByLength {
    fn weight(&self, _: &blake3::Hash, line: &Bytes) -> u64 {
        line.len() as u64
    }
}

/// A line for each event. That of a large exact answer comes in pieces, which end between rows. With
/// `omit_large` it has no rows instead.
///
/// If this node cannot go on, the lines end without a last event, so that the client tries another.
pub(super) fn write(mut deliveries: mpsc::Receiver<Delivery>, omit_large: bool) -> BoxStream<'static, Bytes> {
    let deliveries = stream::poll_fn(move |waker| deliveries.poll_recv(waker));
    let pieces = deliveries.then(move |it| pieces_of(it.event, it.more_rows.filter(|_| !omit_large))).try_flatten();
    let until_failure = pieces.scan((), |(), piece| {
        future::ready(piece.inspect_err(|failure| tracing::warn!(%failure, "gave up a client's stream")).ok())
    });
    until_failure.boxed()
}

async fn pieces_of(
    event: EncodedEvent,
    more_rows: Option<MoreRows>,
) -> Result<BoxStream<'static, Result<Bytes, Failure>>, Failure> {
    let mut line = match line_once(event).await {
        Ok(line) => line,
        // No other node would do better, and the client stops reading at an error.
        Err(Failure::Permanent(why)) => {
            return Ok(stream::iter([line_of(&EncodedEvent::new(Event::Error { message: why }))]).boxed());
        }
        Err(failure) => return Err(failure),
    };
    let Some(more_rows) = more_rows else { return Ok(stream::iter([Ok(line)]).boxed()) };
    // The event's own list of rows is empty, and the stored ones go between its brackets.
    let inside = line.iter().position(|&byte| byte == b'[').expect("an answer's first list is its rows") + 1;
    let head = line.split_to(inside);
    let rows = stream::try_unfold((more_rows, ""), next_rows);
    Ok(stream::iter([Ok(head)]).chain(rows).chain(stream::iter([Ok(line)])).boxed())
}

/// The next piece of a large answer, after `separator`.
async fn next_rows(
    (mut more_rows, separator): (MoreRows, &'static str),
) -> Result<Option<(Bytes, (MoreRows, &'static str))>, Failure> {
    let Some(rows) = more_rows.next().await? else { return Ok(None) };
    let write = move || {
        let list = json::rows(&rows)?;
        let without_brackets = &list.get()[1..list.get().len() - 1];
        Ok([separator, without_brackets].concat().into())
    };
    Ok(Some((off_the_runtime(write).await?, (more_rows, ","))))
}

/// A large event's line is written off the async threads, by the first of its followers to ask.
async fn line_once(event: EncodedEvent) -> Result<Bytes, Failure> {
    if event.size() <= INLINE_BYTES_MAX {
        return line_of(&event);
    }
    off_the_runtime(move || RECENT_LINES.get_or_insert_with(&blake3::hash(&event.to_bytes()), || line_of(&event))).await
}

fn line_of(event: &EncodedEvent) -> Result<Bytes, Failure> {
    let event = event.decode()?.try_map_rows(|rows: ArrowRows, kind| match kind {
        RowsKind::Values => json::rows(&rows),
        RowsKind::Intervals => json::intervals(&rows),
    })?;
    let mut line = serde_json::to_vec(&event).expect("an event is plain data");
    line.push(b'\n');
    // The cache counts a line's length, and not the room that it grew into.
    line.shrink_to_fit();
    Ok(line.into())
}

/// This avoids the compute pool, where a finished answer would wait a second time for a thread to end its chunk.
async fn off_the_runtime(write: impl FnOnce() -> Result<Bytes, Failure> + Send + 'static) -> Result<Bytes, Failure> {
    let outcome = tokio::task::spawn_blocking(write).await;
    outcome.map_err(|error| Failure::Transient(format!("cannot write an event as JSON: {error}")))?
}
