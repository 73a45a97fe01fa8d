//! Keeps one link to each peer, and finds it one connection.
//!
//! Either node may dial, and both may at once. So after the handshake, the node with the lower id *chooses*: it takes the
//! first connection and says so, and closes any other while that one lives. No frame is sent on a connection that was not
//! chosen, so crossed dials lose nothing. Which connection a node's link uses is never in dispute: when the higher node
//! hears of a new choice, the lower has already given up the old one.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::NodeId;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::frame::MAX_PIECE_BYTES;
use crate::handshake::Identity;
use crate::link::Link;
use crate::tls::Channel;
use crate::{Incoming, PeerFailure, connection};

/// How long a link waits for a connection, and a connection for its handshake.
const CONNECT_DEADLINE: Duration = Duration::from_secs(2);

/// How long a link waits for an address: a node can hear of a peer just before its directory does.
const ADDRESS_DEADLINE: Duration = Duration::from_millis(750);

/// The pause before looking again for an address, or dialling again when a connection was not chosen.
const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// Each failed dial doubles the wait before the next, up to this.
const MAX_BACKOFF: Duration = Duration::from_millis(400);

/// How long a failure is held against a peer, if no connection is made meanwhile. By then its lease has spoken.
const SUSPICION: Duration = Duration::from_secs(3);

const CHOSEN: u8 = 0xc5;

pub(crate) struct Peers {
    identity: Identity,
    arrivals: mpsc::Sender<Incoming>,
    runtime: Handle,
    closed: CancellationToken,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    addresses: HashMap<NodeId, SocketAddr>,
    links: HashMap<NodeId, Slot>,
    backoffs: HashMap<NodeId, Backoff>,
    troubles: HashMap<NodeId, (PeerFailure, Instant)>,
}

struct Slot {
    link: Arc<Link>,
    connected: bool,
}

struct Backoff {
    failed_at: Instant,
    wait: Duration,
}

impl Peers {
    /// Everything stops when the guard is dropped.
    pub(crate) fn start(
        listener: TcpListener,
        identity: Identity,
        arrivals: mpsc::Sender<Incoming>,
    ) -> (Arc<Self>, DropGuard) {
        let (runtime, closed) = (Handle::current(), CancellationToken::new());
        let peers = Arc::new(Self { identity, arrivals, runtime, closed: closed.clone(), table: Mutex::default() });
        peers.spawn(peers.clone().listen(listener));
        (peers, closed.drop_guard())
    }

    pub(crate) fn set_addresses(&self, addresses: HashMap<NodeId, SocketAddr>) {
        let table = &mut *self.table.lock();
        table.links.retain(|_, slot| !slot.link.broken.is_cancelled());
        table.backoffs.retain(|peer, _| addresses.contains_key(peer));
        for (peer, slot) in &table.links {
            // An idle connection to a machine that has vanished would otherwise stay open for ever.
            if table.addresses.contains_key(peer) && !addresses.contains_key(peer) {
                slot.link.doubt();
            }
        }
        table.addresses = addresses;
    }

    pub(crate) fn unresponsive(&self) -> BTreeMap<NodeId, PeerFailure> {
        let table = &mut *self.table.lock();
        table.troubles.retain(|_, (_, at)| at.elapsed() < SUSPICION);
        let working = table.links.values().map(|slot| &slot.link).filter(|link| !link.broken.is_cancelled());
        let silent = working.filter(|link| connection::is_silent(link)).map(|link| (link.peer, PeerFailure::Silent));
        silent.chain(table.troubles.iter().map(|(&peer, &(trouble, _))| (peer, trouble))).collect()
    }

    /// The working link to `peer`, or a new one, for which a connection is sought.
    pub(crate) fn link_to(self: &Arc<Self>, peer: NodeId) -> Arc<Link> {
        let mut table = self.table.lock();
        if let Some(slot) = table.working_slot(peer) {
            return slot.link.clone();
        }
        let link = table.new_slot(peer).link.clone();
        drop(table);
        self.spawn(self.clone().connect(BreakOnDrop(link.clone())));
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
            tune(&stream)?;
            let mut stream = self.identity.tls.accept_node(stream).await?;
            let peer = self.identity.answer(&mut stream).await?;
            self.offer(peer, stream).await;
            io::Result::Ok(())
        };
        if let Err(error) = timeout(CONNECT_DEADLINE, handshake).await.map_err(io::Error::from).flatten() {
            tracing::debug!(%address, %error, "a connection was turned away");
        }
    }

    /// Seeks a connection for a new link, and lasts as long as the link does.
    async fn connect(self: Arc<Self>, guard: BreakOnDrop) {
        let link = &guard.0;
        if link.peer == self.identity.id {
            return connection::loop_back(link, &self.arrivals).await;
        }
        let dialled = timeout(CONNECT_DEADLINE, self.dial_until_connected(link)).await;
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
        while self.table.lock().is_waiting(link) {
            let address = self.table.lock().addresses.get(&link.peer).copied();
            if let Some(address) = address {
                let stream = TcpStream::connect(address).await?;
                tune(&stream)?;
                let mut stream = self.identity.tls.dial_node(stream, address.ip()).await?;
                self.identity.dial(&mut stream, link.peer).await?;
                self.offer(link.peer, stream).await;
            } else if started_at.elapsed() > ADDRESS_DEADLINE {
                return Err(io::Error::new(ErrorKind::NotFound, "it is not a member of the cluster"));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Gives an authenticated connection to the peer's link, if it is chosen, and otherwise closes it.
    async fn offer(self: &Arc<Self>, peer: NodeId, mut stream: Channel) {
        let we_choose = self.identity.id < peer;
        if !we_choose && stream.read_u8().await.ok() != Some(CHOSEN) {
            return;
        }
        let Some(link) = self.table.lock().claim(peer, we_choose) else { return };
        let (guard, this) = (BreakOnDrop(link), self.clone());
        self.spawn(async move {
            let link = &guard.0;
            if we_choose && let Err(error) = stream.write_u8(CHOSEN).await {
                return link.break_off(error);
            }
            connection::carry(link, stream, &this.arrivals).await;
            let mut table = this.table.lock();
            if connection::is_silent(link) && table.working_slot(peer).is_none_or(|slot| !slot.connected) {
                table.troubles.insert(peer, (PeerFailure::Silent, Instant::now()));
            }
        });
    }
}

impl Table {
    fn working_slot(&mut self, peer: NodeId) -> Option<&mut Slot> {
        self.links.get_mut(&peer).filter(|slot| !slot.link.broken.is_cancelled())
    }

    fn new_slot(&mut self, peer: NodeId) -> &mut Slot {
        self.links.entry(peer).insert_entry(Slot { link: Link::new(peer), connected: false }).into_mut()
    }

    fn is_waiting(&mut self, link: &Arc<Link>) -> bool {
        self.working_slot(link.peer).is_some_and(|slot| Arc::ptr_eq(&slot.link, link) && !slot.connected)
    }

    fn give_up_unless_connected(&mut self, link: &Arc<Link>, error: io::Error) {
        if self.is_waiting(link) {
            let trouble = match error.kind() {
                ErrorKind::ConnectionRefused => Some(PeerFailure::Gone),
                ErrorKind::TimedOut => Some(PeerFailure::Silent),
                _ => None,
            };
            self.troubles.extend(trouble.map(|trouble| (link.peer, (trouble, Instant::now()))));
            link.break_off(error);
            let wait = self.backoffs.get(&link.peer).map_or(RETRY_PAUSE, |last| MAX_BACKOFF.min(last.wait * 2));
            self.backoffs.insert(link.peer, Backoff { failed_at: Instant::now(), wait });
        }
    }

    /// The link that a new connection is to carry, or `None` if we choose to keep the connection that we have.
    fn claim(&mut self, peer: NodeId, we_choose: bool) -> Option<Arc<Link>> {
        self.backoffs.remove(&peer);
        self.troubles.remove(&peer);
        let slot = match self.working_slot(peer) {
            Some(slot) if !slot.connected => slot,
            Some(slot) if we_choose => {
                // If the peer dials because it has lost the old connection, a ping will show that, and it dials again.
                slot.link.ping();
                slot.link.doubt();
                return None;
            }
            Some(slot) => {
                slot.link.break_off("it has given up the connection for a new one");
                self.new_slot(peer)
            }
            None => self.new_slot(peer),
        };
        slot.connected = true;
        Some(slot.link.clone())
    }
}

/// Held by a task that a link depends on. If the task is cancelled, the link's calls must still end.
struct BreakOnDrop(Arc<Link>);

impl Drop for BreakOnDrop {
    fn drop(&mut self) {
        self.0.break_off("this node is shutting down");
    }
}

/// Keeps the kernel's queue short, because a control frame cannot overtake what is already in it.
fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_notsent_lowat(MAX_PIECE_BYTES as u32)
}
