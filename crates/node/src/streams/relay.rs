//! Lets one node read a stream's records in the metadata store for all the others.
//!
//! A node shares its reads among its own batches, which saves nothing once each node gets only a batch or two a second. So
//! in a cluster of more than a few, nodes ask the stream's *relay*, which shares its reads among them all.
//!
//! Invariant: a relay's answer is as fresh as a read of the asker's own. The relay's lease is checked after the question has
//! arrived, and the answer is used only for the batch that asked. Any node may act as the relay.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stream::{Head, Revision, StreamId};
use firstlight_model::{Failure, NodeId, mix, stored};
use firstlight_storage::streams::{Stream, Streams};
use firstlight_transport::{Call, Exchange};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::cluster::health::HealthMonitor;
use crate::cluster::load::NO_JOB;
use crate::cluster::membership::Membership;
use crate::cluster::wire::{PeerRequest, encode};

/// In a cluster of up to this many, each node reads for itself.
const UNRELAYED_NODES_MAX: usize = 8;

/// The next node in line is asked too after each such wait.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const RELAYS: usize = 3;

/// As long as one read of the metadata store may take.
const DEADLINE: Duration = Duration::from_secs(2);

/// What a relay has read of a stream.
#[derive(Serialize, Deserialize)]
struct Reading {
    id: StreamId,
    revision: Revision,
    has_halted: bool,
    /// By partition, the offset up to which it has been decided.
    decided: Vec<u64>,
    /// Empty unless they were asked for.
    heads: Vec<Option<Head>>,
}

/// The stream to which a batch goes.
pub(crate) struct Destination {
    pub(crate) stream: Arc<Stream>,
    /// Whether a relay has found no partition halted.
    is_running: bool,
    /// By partition, the offset up to which a relay has found it decided. Empty if no relay was asked.
    decided: Vec<u64>,
}

impl Destination {
    /// Why a partition has halted, if it had half a second before the batch came.
    pub(crate) async fn halted(&self, partition: u32) -> Result<Option<String>, Failure> {
        if self.is_running { Ok(None) } else { Ok(self.stream.recent_progress(partition).await?.halted) }
    }

    /// The offset up to which a partition had been decided, at most half a second before the stream was looked up.
    pub(crate) async fn decided_offset(&self, partition: u32) -> Result<u64, Failure> {
        match self.decided.get(partition as usize) {
            Some(&offset) => Ok(offset),
            None => Ok(self.stream.recent_progress(partition).await?.position.offset),
        }
    }
}

/// Reads streams' records through their relays, where there are any.
#[derive(Clone)]
pub(crate) struct Relays {
    pub(crate) streams: Arc<Streams>,
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) exchange: Exchange,
}

impl Relays {
    /// As [`Streams::for_ingest`].
    pub(crate) async fn destination(&self, name: &str) -> Result<Option<Destination>, Failure> {
        if let Some(reading) = self.ask(name, false).await?
            && let Ok(stream) = self.streams.get(reading.id).await
            && stream.revision() >= reading.revision
        {
            return Ok(Some(Destination { stream, is_running: !reading.has_halted, decided: reading.decided }));
        }
        Ok(self.streams.for_ingest(name).await?.map(|stream| Destination {
            stream,
            is_running: false,
            decided: Vec::new(),
        }))
    }

    /// Each partition's head, perhaps half a second old and without its decisions.
    pub(crate) async fn heads(&self, stream: &Stream) -> Result<Vec<Option<Head>>, Failure> {
        match self.ask(stream.name(), true).await? {
            Some(reading) if (reading.id, reading.revision) == (stream.id(), stream.revision()) => Ok(reading.heads),
            _ => stream.heads().await,
        }
    }

    /// `None` if this node should read for itself. It does not while the store is overloaded, which would only add to that.
    async fn ask(&self, name: &str, wants_heads: bool) -> Result<Option<Reading>, Failure> {
        let line = self.line_for(name);
        if line.is_empty() {
            return Ok(None);
        }
        let ask = |(place, relay): (u32, NodeId)| async move {
            if place > 0 {
                sleep(HEDGE_DELAY * place).await;
            }
            if relay == self.membership.id() {
                // Others may be waiting for this read, so it must not be cancelled.
                return tokio::spawn(read(self.streams.clone(), name.to_owned(), wants_heads)).await.ok()?.ok();
            }
            let request = encode(&PeerRequest::ReadStream { name: name.to_owned(), wants_heads });
            stored::decode(&self.exchange.call(relay, NO_JOB, request).recv().await.ok()??).ok()
        };
        let mut readings = FuturesUnordered::from_iter((0..).zip(line).map(ask)).filter_map(std::future::ready);
        match timeout(DEADLINE, readings.next()).await {
            Ok(Some(reading)) => Ok(reading),
            _ if self.membership.is_store_overloaded() => Err(Failure::Transient(format!(
                "the metadata store is too slow to look up the stream {name}; try again"
            ))),
            _ => Ok(None),
        }
    }

    /// The nodes to ask, in order.
    fn line_for(&self, name: &str) -> Vec<NodeId> {
        let (members, health) = (self.membership.members(), self.health.current());
        if members.sorted_ids().len() <= UNRELAYED_NODES_MAX {
            return Vec::new();
        }
        let seed = xxhash_rust::xxh3::xxh3_64(name.as_bytes());
        let mut line = members.sorted_ids().to_vec();
        line.sort_by_cached_key(|&node| (health.is_suspected(node), mix(seed, node.seat.into())));
        line.truncate(RELAYS);
        line
    }
}

/// Answers a peer's [`PeerRequest::ReadStream`]. If the read fails, so does the call.
pub(crate) async fn read_for_peer(streams: Arc<Streams>, name: String, wants_heads: bool, call: Call) {
    if let Ok(reading) = read(streams, name, wants_heads).await {
        call.reply(stored::encode(&reading)).await;
    }
}

async fn read(streams: Arc<Streams>, name: String, wants_heads: bool) -> Result<Option<Reading>, Failure> {
    let Some(stream) = streams.for_ingest(&name).await? else { return Ok(None) };
    let heads = stream.recent_heads().await?;
    let has_halted = heads.iter().flatten().any(|head| head.halted.is_some());
    let decided = heads.iter().map(|head| head.as_ref().map_or(0, |head| head.position.offset)).collect();
    let heads = if wants_heads { heads.to_vec() } else { Vec::new() };
    Ok(Some(Reading { id: stream.id(), revision: stream.revision(), has_halted, decided, heads }))
}
