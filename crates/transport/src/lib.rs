//! The transport between nodes: authenticated connections, multiplexed calls and credit-based flow control. It knows
//! nothing of what it carries.
//!
//! Two nodes share one connection, which carries one-way *messages* ([`Exchange::send`]) and two-way streams, or
//! *calls* ([`Exchange::call`]). Whatever happens to the peer or the network:
//!
//! - What arrives is what was sent, by the very incarnation of the node that it names. Corruption drops the connection.
//! - Messages and the openings of calls arrive in the order in which they were sent, and never wait behind calls' data.
//! - A call that is being read makes progress, however many others are not. Jobs share the connection round-robin,
//!   frame by frame.
//! - Data that no one has asked to read is bounded, for each call and for each job.
//! - Every call ends: it fails if its connection breaks, or if the peer is silent for too long (two seconds,
//!   unless [`Exchange::set_silence_timeout`] says otherwise).
//!
//! Only [`Exchange::start`] must be called on the runtime. A compute thread may use the rest, through `block_on`.
//!
//! | Module | Role |
//! | --- | --- |
//! | `tls`, `handshake` | encrypt a new connection, and authenticate the node at its other end |
//! | `peers` | dials and accepts, and keeps exactly one connection to each peer |
//! | `connection` | moves frames between a link and its socket, and sends heartbeats |
//! | `link` | all that is in flight with one peer, and the calls that are handles on it |
//! | `outbox`, `inbox` | the sending and receiving sides of flow control, without I/O |
//! | `frame` | the wire format, and its limits |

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

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{JobId, NodeId};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::DropGuard;

pub use frame::{MAX_CONTROL_BYTES, MAX_DATA_BYTES};
pub use link::{Call, CallReceiver, CallSender, Incoming};
use peers::Peers;
pub use tls::{Channel, Tls, certify};

/// How many arrivals may wait for the node. Beyond that, messages are lost and calls are reset.
const MAX_WAITING_ARRIVALS: usize = 1 << 16;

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
        let (peers, close_on_drop) = Peers::start(listener, handshake::Credentials::new(id, secret, tls), arrivals);
        (Self { peers, _close_on_drop: Arc::new(close_on_drop) }, incoming)
    }

    /// Replaces the directory of addresses. A node that is not in it can still dial in, and be answered.
    pub fn set_peers(&self, addresses: impl IntoIterator<Item = (NodeId, SocketAddr)>) {
        self.peers.set_addresses(addresses.into_iter().collect());
    }

    /// Sets how long a call or a dial waits for a silent peer before it fails.
    pub fn set_silence_timeout(&self, timeout: Duration) {
        self.peers.silence_timeout.set(timeout);
    }

    /// The peers whose machines have refused a connection since the last call, which means that their processes have
    /// exited. A peer is dialled only when something is sent to it.
    pub fn take_refusals(&self) -> Vec<NodeId> {
        self.peers.take_refusals()
    }

    /// Checks the connection to `peer`, and closes it if it stays silent. Messages alone would never notice.
    pub fn probe(&self, peer: NodeId) {
        self.peers.link_to(peer).check_liveness();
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
