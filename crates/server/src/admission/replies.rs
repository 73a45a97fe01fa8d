//! Bounds the memory that replies hold while their clients do not read them.
//!
//! A connection is *stalled* once it has taken no byte for a second. A client may stay so for as long as it likes, as
//! one that is paused in a pager does, while the stalled replies fit their budget. Beyond that, the user who holds the
//! most loses the connection that has been stalled longest. Clients take that as a node's failure, and resume.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};
use tokio_util::sync::CancellationToken;

use super::connections::Connection;

const STALL_TIME: Duration = Duration::from_secs(1);

/// What a reply may hold beside the bytes that it is trying to write, such as a stored result's read-ahead.
pub(super) const OVERHEAD_BYTES: usize = 2 << 20;

/// The stalled connections of one node.
pub(super) struct UnreadReplies {
    capacity_bytes: usize,
    stalled: Mutex<Stalled>,
}

#[derive(Default)]
struct Stalled {
    /// In the order in which they stalled.
    replies: BTreeMap<u64, Reply>,
    next_id: u64,
}

struct Reply {
    user: String,
    bytes: usize,
    closed: CancellationToken,
}

/// A connection's place among the stalled ones, until this is dropped.
pub(super) struct Stall(Arc<UnreadReplies>, u64);

impl UnreadReplies {
    pub(super) fn new(capacity_bytes: usize) -> UnreadReplies {
        UnreadReplies { capacity_bytes, stalled: Mutex::default() }
    }

    /// Adds a connection that cannot write `bytes`, and closes those that must go to keep within the budget.
    pub(super) fn add(self: &Arc<Self>, user: String, bytes: usize, closed: CancellationToken) -> Stall {
        let Stalled { replies, next_id } = &mut *self.stalled.lock();
        *next_id += 1;
        replies.insert(*next_id, Reply { user, bytes: bytes + OVERHEAD_BYTES, closed });
        while replies.len() > 1 && replies.values().map(|reply| reply.bytes).sum::<usize>() > self.capacity_bytes {
            let mut held = HashMap::<&str, usize>::new();
            replies.values().for_each(|reply| *held.entry(&reply.user).or_default() += reply.bytes);
            let worst = replies.iter().rev().max_by_key(|(_, reply)| held[&*reply.user]).map(|(&id, _)| id);
            worst.and_then(|id| replies.remove(&id)).inspect(|reply| reply.closed.cancel());
        }
        Stall(self.clone(), *next_id)
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        self.0.stalled.lock().replies.remove(&self.1);
    }
}

/// A client's socket, which reports when it has stalled.
pub(crate) struct Watched<S> {
    socket: S,
    connection: Arc<Connection>,
    blocked: Option<Pin<Box<Sleep>>>,
    stall: Option<Stall>,
}

impl<S> Watched<S> {
    pub(crate) fn new(socket: S, connection: Arc<Connection>) -> Watched<S> {
        Watched { socket, connection, blocked: None, stall: None }
    }

    fn note<T>(&mut self, context: &mut Context<'_>, bytes: usize, outcome: Poll<T>) -> Poll<T> {
        if outcome.is_ready() {
            (self.blocked, self.stall) = (None, None);
        } else if self.stall.is_none()
            && self.blocked.get_or_insert_with(|| Box::pin(sleep(STALL_TIME))).as_mut().poll(context).is_ready()
        {
            self.stall = self.connection.stalled(bytes);
        }
        outcome
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.note(context, bytes.len(), outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.note(context, slices.iter().map(|slice| slice.len()).sum(), outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match Pin::new(&mut self.socket).poll_flush(context) {
            Poll::Pending => self.note(context, 0, Poll::Pending),
            flushed => flushed,
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
