//! Calls: two-way streams of messages, multiplexed on a link.
//!
//! Both ends of a call are alike. Each has a sender and a receiver, which are independent handles on the link's state.

use std::fmt;
use std::future::poll_fn;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::{Failure, NodeId};

use super::Link;
use crate::frame::CallId;

/// A two-way stream of messages between two nodes.
///
/// Dropping it resets it: the peer's sends fail, and the peer receives what was sent and then, unless
/// [`finish`](Self::finish) was called, an error.
pub struct Call {
    sender: CallSender,
    receiver: CallReceiver,
}

impl Call {
    pub(super) fn new(link: Arc<Link>, id: CallId) -> Self {
        Self { sender: CallSender { link: link.clone(), id }, receiver: CallReceiver { link, id } }
    }

    /// The node at the other end.
    pub fn peer(&self) -> NodeId {
        self.sender.link.peer
    }

    /// The same call, on which nothing leaves until the peer has begun to read. That costs a round trip, and lets a busy peer
    /// choose when to take the data in.
    pub fn paced(self) -> Self {
        self.sender.link.pace(self.sender.id);
        self
    }

    /// See [`CallSender::send`].
    pub async fn send(&mut self, message: Bytes) -> Result<(), Failure> {
        self.sender.send(message).await
    }

    /// See [`CallSender::finish`].
    pub fn finish(&mut self) {
        self.sender.finish();
    }

    /// Sends one message, and finishes. An error is ignored, since the caller then sees the call fail.
    pub async fn reply(mut self, message: Bytes) {
        if self.send(message).await.is_ok() {
            self.finish();
        }
    }

    /// See [`CallSender::closed`].
    pub async fn closed(&mut self) {
        self.sender.closed().await;
    }

    /// See [`CallReceiver::recv`].
    pub async fn recv(&mut self) -> Result<Option<Bytes>, Failure> {
        self.receiver.recv().await
    }

    /// Separates the two directions, so that different tasks or threads can drive them.
    pub fn split(self) -> (CallSender, CallReceiver) {
        (self.sender, self.receiver)
    }
}

impl fmt::Debug for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} with node {}", self.sender.id, self.sender.link.peer)
    }
}

/// The sending half of a [`Call`].
pub struct CallSender {
    link: Arc<Link>,
    id: CallId,
}

impl CallSender {
    /// Sends a message, and waits until little is left queued. Success does not mean that it has arrived.
    ///
    /// A message over 256 KiB leaves only when the peer asks for it. So two ends that both send much before either
    /// reads would wait for each other: [`Call::split`] such a call.
    pub async fn send(&mut self, message: Bytes) -> Result<(), Failure> {
        self.link.queue_data(self.id, message)?;
        poll_fn(|context| self.link.poll_drained(self.id, context)).await
    }

    /// Says that nothing more will be sent. What was sent still arrives, even if the call is dropped at once.
    pub fn finish(&mut self) {
        self.link.finish(self.id);
    }

    /// Waits until no one is listening: the peer has dropped its receiver, or the connection is lost.
    pub async fn closed(&mut self) {
        poll_fn(|context| self.link.poll_closed(self.id, context)).await;
    }
}

impl Drop for CallSender {
    fn drop(&mut self) {
        self.link.drop_sender(self.id);
    }
}

/// The receiving half of a [`Call`].
pub struct CallReceiver {
    link: Arc<Link>,
    id: CallId,
}

impl CallReceiver {
    /// The next message, or `None` once the peer has finished. This is cancel-safe.
    ///
    /// Calling this grants the peer credit for one message of any size, so call it only when there is memory for one.
    pub async fn recv(&mut self) -> Result<Option<Bytes>, Failure> {
        poll_fn(|context| self.link.poll_receive(self.id, context)).await
    }
}

impl Drop for CallReceiver {
    fn drop(&mut self) {
        self.link.drop_receiver(self.id);
    }
}
