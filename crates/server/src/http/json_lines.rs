//! Events as the lines of JSON that HTTP clients get.
//!
//! Invariant: a line depends on nothing but its event, so every reader of a window gets the same bytes, from any node.

use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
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
use serde_json::value::RawValue;
use tokio::sync::{Semaphore, mpsc};

use crate::admission::Quotas;

/// An event of up to this size is encoded in a fraction of a millisecond, so it is not worth a hop to another thread.
const INLINE_BYTES_MAX: usize = 8 << 10;

/// A line that would take more memory to write is sent in pieces, however small its event is as Arrow.
const WHOLE_LINE_BYTES_MAX: usize = 32 << 20;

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

/// Bounds the memory of the lines and pieces that are being written at once.
static WRITERS: Semaphore = Semaphore::const_new(8);

#[derive(Clone)]
struct ByLength;

impl Weighter<blake3::Hash, Bytes> for ByLength {
    fn weight(&self, _: &blake3::Hash, line: &Bytes) -> u64 {
        line.len() as u64
    }
}

/// Encodes each event as a line. A large line is streamed in pieces that end between rows, or with
/// `omit_large` is sent without its rows.
///
/// If this node cannot go on, the stream ends without a last event, so that the client tries another node.
pub(super) fn write(
    mut deliveries: mpsc::Receiver<Delivery>,
    omit_large: bool,
    quotas: Arc<Quotas>,
    user: String,
) -> BoxStream<'static, Bytes> {
    let deliveries = stream::poll_fn(move |waker| deliveries.poll_recv(waker));
    let pieces = deliveries.then(move |Delivery { event, more_rows }| {
        let more_rows = more_rows.filter(|_| !omit_large);
        let slot = more_rows.as_ref().map(|_| quotas.admit_download(&user)).transpose();
        async move {
            let slot = slot.map_err(|refused| Failure::Transient(refused.message))?;
            Ok::<_, Failure>(pieces_of(event, more_rows).await?.map(move |piece| (piece, &slot).0))
        }
    });
    let pieces = pieces.try_flatten();
    let until_failure = pieces.scan((), |(), piece| {
        future::ready(piece.inspect_err(|failure| tracing::warn!(%failure, "gave up a client's stream")).ok())
    });
    until_failure.boxed()
}

/// One event's line, with `more_rows` spliced into it if there are any.
async fn pieces_of(
    event: EncodedEvent,
    mut more_rows: Option<MoreRows>,
) -> Result<BoxStream<'static, Result<Bytes, Failure>>, Failure> {
    let parts = match parts_once(event, more_rows.is_some()).await {
        Ok(parts) => parts,
        // No other node would do better, and the client stops reading at an error.
        Err(Failure::Permanent(message)) => parts_of(&EncodedEvent::new(Event::error(message)), false)?,
        Err(failure) => return Err(failure),
    };
    let pieces = parts.into_iter().map(move |part| match part {
        Part::Text(text) => stream::iter([Ok(text)]).boxed(),
        // An answer's first list is its rows, and the stored ones go there.
        Part::Rows(batch, kind) => {
            let unsent = UnsentRows { slices: Box::new(json::slices(batch)), kind, more_rows: more_rows.take() };
            stream::try_unfold((unsent, ""), next_rows).boxed()
        }
    });
    Ok(stream::iter(pieces).flatten().boxed())
}

/// A part of a line.
enum Part {
    Text(Bytes),
    /// The inside of a list, which is written only as the client takes it.
    Rows(RecordBatch, RowsKind),
}

struct UnsentRows {
    slices: Box<dyn Iterator<Item = Result<RecordBatch, Failure>> + Send>,
    kind: RowsKind,
    more_rows: Option<MoreRows>,
}

/// The next rows of a large answer, as JSON objects with commas between, after `separator`.
async fn next_rows(
    (mut unsent, separator): (UnsentRows, &'static str),
) -> Result<Option<(Bytes, (UnsentRows, &'static str))>, Failure> {
    let slice = loop {
        if let Some(slice) = unsent.slices.next() {
            break slice?;
        }
        let Some(more_rows) = &mut unsent.more_rows else { return Ok(None) };
        let Some(rows) = more_rows.next().await? else { return Ok(None) };
        unsent.slices = Box::new(json::slices(rows.decode()?));
    };
    let kind = unsent.kind;
    let write = move || {
        let list = json::array(&slice, kind)?;
        let without_brackets = &list.get()[1..list.get().len() - 1];
        Ok([separator, without_brackets].concat().into())
    };
    Ok(Some((off_the_runtime(write).await?, (unsent, ","))))
}

/// An event's line. A large one is encoded off the async threads, by the first follower that asks for it.
async fn parts_once(event: EncodedEvent, has_more_rows: bool) -> Result<Vec<Part>, Failure> {
    if has_more_rows || event.size() <= INLINE_BYTES_MAX {
        return parts_of(&event, has_more_rows);
    }
    off_the_runtime(move || {
        let whole_line = || match parts_of(&event, false) {
            Ok(ref parts) if let [Part::Text(line)] = &parts[..] => Ok(line.clone()),
            uncached => Err(uncached),
        };
        let line = RECENT_LINES.get_or_insert_with(&blake3::hash(&event.to_bytes()), whole_line);
        line.map_or_else(|uncached| uncached, |line| Ok(vec![Part::Text(line)]))
    })
    .await
}

/// Writes an event's line, but for the lists of rows that are too large to write at once.
fn parts_of(event: &EncodedEvent, has_more_rows: bool) -> Result<Vec<Part>, Failure> {
    let (mut spare_bytes, mut deferred) = (WHOLE_LINE_BYTES_MAX, Vec::new());
    let event = event.decode()?.try_map_rows(|rows: ArrowRows, kind| {
        let batch = rows.decode()?;
        if let Some(left_bytes) = spare_bytes.checked_sub(json::working_bytes(&batch)).filter(|_| !has_more_rows) {
            spare_bytes = left_bytes;
            return json::array(&batch, kind);
        }
        json::check_rows(&batch)?;
        deferred.push((batch, kind));
        // Compact JSON has no other tab, so these mark where the rows go.
        Ok(RawValue::from_string(format!("[\t{}\t]", deferred.len() - 1)).expect("a tab is white space"))
    })?;
    let mut line = serde_json::to_string(&event).expect("an event is plain data");
    line.push('\n');
    // The cache weighs a line by its length, so spare capacity would go uncounted.
    line.shrink_to_fit();
    if deferred.is_empty() {
        return Ok(vec![Part::Text(line.into())]);
    }
    let parts = line.split('\t').enumerate().map(|(place, text)| match text.parse::<usize>() {
        Ok(index) if place % 2 == 1 => Part::Rows(deferred[index].0.clone(), deferred[index].1),
        _ => Part::Text(text.to_owned().into()),
    });
    Ok(parts.collect())
}

/// Runs `write` on a blocking thread. On the compute pool, a finished answer would wait once more for some thread to
/// finish its chunk.
async fn off_the_runtime<T: Send + 'static>(
    write: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let permit = WRITERS.acquire().await;
    let outcome = tokio::task::spawn_blocking(move || (write(), permit).0).await;
    outcome.map_err(|error| Failure::Transient(format!("cannot write an event as JSON: {error}")))?
}
