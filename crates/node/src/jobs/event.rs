//! Events on their way to clients: between nodes, in the shared store, and from a follower to the API.
//!
//! Their rows are Arrow all the way. The server makes JSON lines, an Arrow stream or PostgreSQL's rows of them.

use std::convert::Infallible;

use bytes::Bytes;
use firstlight_compute::ArrowRows;
use firstlight_model::Failure;
use firstlight_model::api::Event;
use firstlight_protocol::Published;
use firstlight_storage::shared::{FrameReader, SharedStore};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::cluster::wire;

/// An event as a header and bodies, much as Arrow Flight sends one. A clone shares the bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedEvent {
    /// The event, with an index into `bodies` in place of each set of rows. It is JSON because the API's types leave
    /// out their empty fields, which only a format that names its fields can read back.
    header: Bytes,
    bodies: Vec<ArrowRows>,
}

impl EncodedEvent {
    /// Splits an event into its header and its Arrow bodies.
    pub fn new(event: Event<ArrowRows>) -> EncodedEvent {
        let mut bodies = Vec::new();
        let Ok(header) = event.try_map_rows(|rows, _| {
            bodies.push(rows);
            Ok::<_, Infallible>(bodies.len() - 1)
        });
        EncodedEvent { header: serde_json::to_vec(&header).expect("an event is plain data").into(), bodies }
    }

    /// Puts the event together again.
    pub fn decode(&self) -> Result<Event<ArrowRows>, Failure> {
        let header: Event<usize> = serde_json::from_slice(&self.header).map_err(unreadable)?;
        header.try_map_rows(|index, _| self.bodies.get(index).cloned().ok_or_else(|| unreadable("rows are missing")))
    }

    /// Roughly how many bytes the event takes.
    pub fn size(&self) -> usize {
        self.header.len() + self.bodies.iter().map(|rows| rows.bytes().len()).sum::<usize>()
    }

    /// The event as it is stored, and sent between nodes.
    pub fn to_bytes(&self) -> Bytes {
        wire::encode(self)
    }

    /// Decodes bytes from the shared store. They have passed its checksum, so a failure is permanent.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<EncodedEvent, Failure> {
        postcard::from_bytes(bytes).map_err(unreadable)
    }
}

/// What a coordinator tells the nodes that serve its job's clients.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum JobUpdate {
    /// The estimate at cut `seq`.
    Estimate { seq: u64, event: EncodedEvent },
    /// All the windows that a continuous job has published, and its provisional answer at cut `seq`.
    Windows { published: Published, seq: u64, provisional: Option<EncodedEvent> },
    /// An event that carries no answer, such as the start or the end of a recovery.
    Status(EncodedEvent),
    /// The job's last event. The job state that ends the job is already stored.
    Ending(EncodedEvent),
}

/// An event for one client.
pub struct Delivery {
    /// The event itself.
    pub event: EncodedEvent,
    /// The rows of an exact answer that is too large to hold. Its event then has none of its own.
    pub more_rows: Option<MoreRows>,
}

impl From<EncodedEvent> for Delivery {
    fn from(event: EncodedEvent) -> Delivery {
        Delivery { event, more_rows: None }
    }
}

/// Rows that are read from the shared store a piece at a time, as fast as the client takes them.
pub struct MoreRows {
    first: Option<Bytes>,
    /// Never locked: the mutex only makes the reader `Sync`, which a PostgreSQL session needs of all that it holds.
    rest: Mutex<FrameReader>,
    /// Where to note that the rows were found damaged: a store, and a key in it.
    damage_note: Box<(SharedStore, String)>,
}

impl MoreRows {
    /// The rows in the `first` frame, and in those that are still unread.
    pub(crate) fn new(first: Bytes, rest: FrameReader, damage_note: (SharedStore, String)) -> MoreRows {
        MoreRows { first: Some(first), rest: Mutex::new(rest), damage_note: Box::new(damage_note) }
    }

    /// The next batch of rows, which is never empty. This is not cancel-safe.
    pub async fn next(&mut self) -> Result<Option<ArrowRows>, Failure> {
        let frame = match self.first.take() {
            Some(first) => Ok(Some(first)),
            None => self.rest.get_mut().next().await,
        };
        // A reply that has begun can only be cut short. The note lets whichever node the client tries next say why.
        if matches!(frame, Err(Failure::Damaged(_))) {
            let (store, key) = &*self.damage_note;
            store.put(key, Bytes::new()).await?;
        }
        Ok(frame?.map(ArrowRows::from))
    }
}

fn unreadable(why: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("cannot read an event: {why}; another build may have written it, so run the job again"))
}
