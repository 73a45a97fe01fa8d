//! The exchange: the transport between nodes. It knows nothing of what it carries.
//!
//! Two nodes share one connection, which carries *messages* ([`Exchange::send`]) and *calls* ([`Exchange::call`]).
//! Whatever happens to the peer or the network:
//!
//! - What arrives is what was sent, from the very incarnation that it names. Damage drops the connection.
//! - Messages and the openings of calls arrive in the order in which they were sent, and never wait behind calls' data.
//! - A call that is being read makes progress, however many others are not. Jobs take turns, frame by frame.
//! - What no one has asked to read is bounded, for each call and for each job (see `outbox`).
//! - Every call ends: it fails if its connection breaks, or if the peer is silent for two seconds.
//!
//! Nothing here needs to be called on the runtime: a compute thread may use any of it, through `block_on`.

mod call;
mod connection;
mod frame;
mod handshake;
mod inbox;
mod link;
mod outbox;
mod peers;
#[cfg(test)]
mod tests;
mod tls;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::{JobId, NodeId};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::DropGuard;

pub use call::{Call, CallReceiver, CallSender};
use peers::Peers;
pub use tls::{Channel, Tls, certify};

/// The largest message, and the largest header of a call.
pub const MAX_CONTROL_BYTES: usize = 16 << 20;

/// The largest single message within a call.
pub const MAX_DATA_BYTES: usize = 1 << 30;

/// How many arrivals may wait for the node. Beyond that, messages are lost and calls are reset.
const MAX_WAITING_ARRIVALS: usize = 1 << 16;

/// Something that a node, perhaps this one, has sent here.
#[derive(Debug)]
pub enum Incoming {
    /// A message from [`Exchange::send`].
    Message {
        /// Who sent it.
        from: NodeId,
        /// What was sent.
        bytes: Bytes,
    },
    /// The other end of an [`Exchange::call`].
    Call {
        /// Who is calling.
        from: NodeId,
        /// The job whose credits and turns the call uses.
        job: JobId,
        /// What the call is about.
        header: Bytes,
        /// This end of it.
        call: Call,
    },
}

/// How a peer fails to respond.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerFailure {
    /// Its machine says that nothing listens there.
    Gone,
    /// It owes an answer, and has said nothing for over a second.
    Silent,
}

/// A handle on this node's connections. When the last clone is dropped, they close and their calls fail.
#[derive(Clone)]
pub struct Exchange {
    peers: Arc<Peers>,
    _close_on_drop: Arc<DropGuard>,
}

impl Exchange {
    /// Serves `listener` on the current runtime as node `id`, talking only to nodes that know `secret`.
    pub fn start(listener: TcpListener, id: NodeId, secret: &[u8], tls: Tls) -> (Self, mpsc::Receiver<Incoming>) {
        let (arrivals, incoming) = mpsc::channel(MAX_WAITING_ARRIVALS);
        let (peers, close_on_drop) = Peers::start(listener, handshake::Identity::new(id, secret, tls), arrivals);
        (Self { peers, _close_on_drop: Arc::new(close_on_drop) }, incoming)
    }

    /// Replaces the directory of addresses. A node that is not in it can still dial in, and be answered.
    pub fn set_peers(&self, addresses: impl IntoIterator<Item = (NodeId, SocketAddr)>) {
        self.peers.set_addresses(addresses.into_iter().collect());
    }

    /// The peers that lately failed to respond. One that nothing was asked of is not among them.
    pub fn unresponsive(&self) -> BTreeMap<NodeId, PeerFailure> {
        self.peers.unresponsive()
    }

    /// Finds out whether a peer responds, for [`Exchange::unresponsive`] to tell.
    pub fn probe(&self, peer: NodeId) {
        self.peers.link_to(peer).doubt();
    }

    /// Sends a message, without waiting. It arrives at most once: it is lost if the peer is unreachable or far behind.
    pub fn send(&self, to: NodeId, bytes: Bytes) {
        self.peers.link_to(to).send_message(bytes);
    }

    /// Opens a call, without waiting. If the peer cannot be reached, the call's own operations fail.
    ///
    /// The header travels as a message does, ahead of all data, so keep it small.
    pub fn call(&self, to: NodeId, job: JobId, header: Bytes) -> Call {
        self.peers.link_to(to).open_call(job, header)
    }
}
