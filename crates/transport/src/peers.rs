//! Keeps one link to each peer, and finds one connection to carry it.
//!
//! Either node may dial, and both may do so at once. To break the tie, the node with the lower id *chooses* after the
//! handshake: it takes the first connection and says so, and closes any other while that one lives. No frame is sent on
//! a connection that was not chosen, so simultaneous dials lose nothing. The two nodes never disagree on the
//! connection: by the time that the higher one hears of a new choice, the lower has given up the old one.

use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{NodeId, vital};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::connection::{self, SilenceTimeout};
use crate::frame::MAX_FRAGMENT_BYTES;
use crate::handshake::Credentials;
use crate::link::{Incoming, Link};
use crate::tls::Channel;

/// How long a link waits for an address: a node can hear of a peer just before its directory does.
const ADDRESS_TIMEOUT: Duration = Duration::from_millis(750);

/// The pause before looking again for an address, or dialling again when a connection was not chosen.
const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// Each failed dial doubles the wait before the next, up to this.
const MAX_BACKOFF: Duration = Duration::from_millis(400);

/// The byte by which the node with the lower id accepts a connection.
const CHOSEN: u8 = 0xc5;

/// This node's links, and the tasks that dial and accept connections for them.
pub(crate) struct Peers {
    credentials: Credentials,
    arrivals: mpsc::Sender<Incoming>,
    runtime: Handle,
    closed: CancellationToken,
    table: Mutex<PeerTable>,
    /// It also bounds a link's wait for a connection, and a connection's for its handshake.
    pub(crate) silence_timeout: SilenceTimeout,
}

#[derive(Default)]
struct PeerTable {
    addresses: HashMap<NodeId, SocketAddr>,
    links: HashMap<NodeId, LinkSlot>,
    backoffs: HashMap<NodeId, Backoff>,
    /// The peers that have refused a connection, until the node is told.
    refusals: HashSet<NodeId>,
}

struct LinkSlot {
    link: Arc<Link>,
    connected: bool,
}

struct Backoff {
    failed_at: Instant,
    wait: Duration,
}

impl Peers {
    /// Starts accepting connections. Dropping the guard stops every task, and so closes every link.
    pub(crate) fn start(
        listener: TcpListener,
        credentials: Credentials,
        arrivals: mpsc::Sender<Incoming>,
    ) -> (Arc<Self>, DropGuard) {
        let (runtime, closed) = (Handle::current(), CancellationToken::new());
        let peers = Arc::new(Self {
            credentials,
            arrivals,
            runtime,
            closed: closed.clone(),
            table: Mutex::default(),
            silence_timeout: SilenceTimeout::default(),
        });
        peers.spawn(vital::task("the port for other nodes", peers.clone().listen(listener)));
        (peers, closed.drop_guard())
    }

    pub(crate) fn set_addresses(&self, addresses: HashMap<NodeId, SocketAddr>) {
        let table = &mut *self.table.lock();
        table.links.retain(|_, slot| !slot.link.broken.is_cancelled());
        table.backoffs.retain(|peer, _| addresses.contains_key(peer));
        for (peer, slot) in &table.links {
            // An idle connection to a machine that has vanished would otherwise stay open for ever.
            if table.addresses.contains_key(peer) && !addresses.contains_key(peer) {
                slot.link.check_liveness();
            }
        }
        table.addresses = addresses;
    }

    pub(crate) fn take_refusals(&self) -> Vec<NodeId> {
        self.table.lock().refusals.drain().collect()
    }

    /// The open link to `peer`. If there is none, this makes one and starts dialling.
    pub(crate) fn link_to(self: &Arc<Self>, peer: NodeId) -> Arc<Link> {
        let mut table = self.table.lock();
        if let Some(slot) = table.open_slot(peer) {
            return slot.link.clone();
        }
        let link = table.new_slot(peer).link.clone();
        drop(table);
        self.spawn(self.clone().connect(CloseOnDrop(link.clone())));
        link
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.closed.clone().run_until_cancelled_owned(task));
    }

    async fn listen(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, address)) => self.spawn(self.clone().answer(stream, address)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection; check the limit on open files");
                    sleep(MAX_BACKOFF).await;
                }
            }
        }
    }

    async fn answer(self: Arc<Self>, stream: TcpStream, address: SocketAddr) {
        let handshake = async {
            configure_socket(&stream)?;
            let mut stream = self.credentials.tls.accept_node(stream).await?;
            let peer = self.credentials.answer(&mut stream).await?;
            self.offer(peer, stream).await;
            io::Result::Ok(())
        };
        if let Err(error) = timeout(self.silence_timeout.get(), handshake).await.map_err(io::Error::from).flatten() {
            tracing::debug!(%address, %error, "a connection was turned away");
        }
    }

    /// Finds a connection for a new link. The task lasts as long as the link, so that shutting down closes the link.
    async fn connect(self: Arc<Self>, guard: CloseOnDrop) {
        let link = &guard.0;
        if link.peer == self.credentials.id {
            return connection::loop_back(link, &self.arrivals).await;
        }
        let dialled = timeout(self.silence_timeout.get(), self.dial_until_connected(link)).await;
        if let Err(error) = dialled.unwrap_or_else(|_| Err(io::Error::new(ErrorKind::TimedOut, "it does not answer"))) {
            self.table.lock().give_up_unless_connected(link, error);
        }
        link.broken.cancelled().await;
    }

    async fn dial_until_connected(self: &Arc<Self>, link: &Arc<Link>) -> io::Result<()> {
        let started_at = Instant::now();
        let not_before = self.table.lock().backoffs.get(&link.peer).map(|last| last.failed_at + last.wait);
        if let Some(not_before) = not_before {
            sleep_until(not_before).await;
        }
        // The peer may dial in meanwhile, or not choose our connection, so the table is what says when to stop.
        while self.table.lock().is_waiting(link) {
            let address = self.table.lock().addresses.get(&link.peer).copied();
            if let Some(address) = address {
                let stream = TcpStream::connect(address).await?;
                configure_socket(&stream)?;
                let mut stream = self.credentials.tls.dial_node(stream, address.ip()).await?;
                self.credentials.dial(&mut stream, link.peer).await?;
                self.offer(link.peer, stream).await;
            } else if started_at.elapsed() > ADDRESS_TIMEOUT {
                return Err(io::Error::new(ErrorKind::NotFound, "it is not a member of the cluster"));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Gives an authenticated connection to the peer's link, if it is chosen, and otherwise closes it.
    async fn offer(self: &Arc<Self>, peer: NodeId, mut stream: Channel) {
        let we_choose = self.credentials.id < peer;
        if !we_choose && stream.read_u8().await.ok() != Some(CHOSEN) {
            return;
        }
        let Some(link) = self.table.lock().claim(peer, we_choose) else { return };
        let (guard, this) = (CloseOnDrop(link), self.clone());
        self.spawn(async move {
            let link = &guard.0;
            if we_choose && let Err(error) = stream.write_u8(CHOSEN).await {
                return link.close(error);
            }
            connection::carry(link, stream, &this.arrivals, &this.silence_timeout).await;
        });
    }
}

impl PeerTable {
    fn open_slot(&mut self, peer: NodeId) -> Option<&mut LinkSlot> {
        self.links.get_mut(&peer).filter(|slot| !slot.link.broken.is_cancelled())
    }

    fn new_slot(&mut self, peer: NodeId) -> &mut LinkSlot {
        self.links.entry(peer).insert_entry(LinkSlot { link: Link::new(peer), connected: false }).into_mut()
    }

    /// Whether `link` is still the peer's open link, and has no connection yet.
    fn is_waiting(&mut self, link: &Arc<Link>) -> bool {
        self.open_slot(link.peer).is_some_and(|slot| Arc::ptr_eq(&slot.link, link) && !slot.connected)
    }

    fn give_up_unless_connected(&mut self, link: &Arc<Link>, error: io::Error) {
        if self.is_waiting(link) {
            self.refusals.extend((error.kind() == ErrorKind::ConnectionRefused).then_some(link.peer));
            link.close(error);
            let wait = self.backoffs.get(&link.peer).map_or(RETRY_PAUSE, |last| MAX_BACKOFF.min(last.wait * 2));
            self.backoffs.insert(link.peer, Backoff { failed_at: Instant::now(), wait });
        }
    }

    /// The link that a new connection is to carry, or `None` if we choose to keep the connection that we have.
    fn claim(&mut self, peer: NodeId, we_choose: bool) -> Option<Arc<Link>> {
        self.backoffs.remove(&peer);
        self.refusals.remove(&peer);
        let slot = match self.open_slot(peer) {
            Some(slot) if !slot.connected => slot,
            Some(slot) if we_choose => {
                // If the peer dials because it has lost the old connection, a ping will show that, and it dials again.
                slot.link.ping();
                slot.link.check_liveness();
                return None;
            }
            Some(slot) => {
                slot.link.close("it has given up the connection for a new one");
                self.new_slot(peer)
            }
            None => self.new_slot(peer),
        };
        slot.connected = true;
        Some(slot.link.clone())
    }
}

/// Closes a link when the task that serves it is cancelled, so that the link's calls still end.
struct CloseOnDrop(Arc<Link>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close("this node is shutting down");
    }
}

/// Keeps the kernel's send queue short, because a control frame cannot overtake what is already in it.
fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_notsent_lowat(MAX_FRAGMENT_BYTES as u32)
}
