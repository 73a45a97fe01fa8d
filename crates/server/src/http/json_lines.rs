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

/// An event of up to this size is encoded in a fraction of a millisecond, so it is not worth a hop to another thread.
const INLINE_BYTES_MAX: usize = 8 << 10;

const CACHE_BYTES: u64 = 8 << 20;
const EXPECTED_LINES: usize = 256;

/// The lines of recent large events, by digest, so that each is encoded once however many clients follow its job.
static RECENT_LINES: LazyLock<Cache<blake3::Hash, Bytes, ByLength>> = LazyLock::new(|| {
    // The cache admits no entry larger than a shard, so it has just one.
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

/// Encodes each event as a line. A large exact answer's line is streamed in pieces that end between rows, or with
/// `omit_large` is sent without its rows.
///
/// If this node cannot go on, the stream ends without a last event, so that the client tries another node.
pub(super) fn write(mut deliveries: mpsc::Receiver<Delivery>, omit_large: bool) -> BoxStream<'static, Bytes> {
    let deliveries = stream::poll_fn(move |waker| deliveries.poll_recv(waker));
    let pieces = deliveries.then(move |it| pieces_of(it.event, it.more_rows.filter(|_| !omit_large))).try_flatten();
    let until_failure = pieces.scan((), |(), piece| {
        future::ready(piece.inspect_err(|failure| tracing::warn!(%failure, "gave up a client's stream")).ok())
    });
    until_failure.boxed()
}

/// One event's line, with `more_rows` spliced into it if there are any.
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

/// The next rows of a large answer, as JSON objects with commas between, after `separator`.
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

/// An event's line. A large one is encoded off the async threads, by the first follower that asks for it.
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
    // The cache weighs a line by its length, so spare capacity would go uncounted.
    line.shrink_to_fit();
    Ok(line.into())
}

/// Runs `write` on a blocking thread. On the compute pool, a finished answer would wait once more for some thread to
/// finish its chunk.
async fn off_the_runtime(write: impl FnOnce() -> Result<Bytes, Failure> + Send + 'static) -> Result<Bytes, Failure> {
    let outcome = tokio::task::spawn_blocking(write).await;
    outcome.map_err(|error| Failure::Transient(format!("cannot write an event as JSON: {error}")))?
}
