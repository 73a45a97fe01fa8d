//! A link is all that this node has in flight with one peer: the state that calls share with their connection.
//!
//! Invariant: a link is carried by at most one connection, and is never resumed. It queues frames before the connection
//! is made. Once closed it stays closed, and all its calls have ended. So no frame is ever repeated or skipped.

mod call;

use std::fmt::Display;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use firstlight_model::{Failure, JobId, NodeId};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

pub use self::call::{Call, CallReceiver, CallSender};
use crate::frame::{CallId, Frame, MAX_CONTROL_BYTES, MAX_DATA_BYTES};
use crate::inbox::{Inbox, Reset};
use crate::outbox::{Outbox, Stopped};

/// New calls to a peer fail while this many are open.
const MAX_OPEN_CALLS: usize = 1 << 16;

/// A message or a new call that a node, perhaps this one, has sent here.
#[derive(Debug)]
pub enum Incoming {
    /// A message from [`Exchange::send`](crate::Exchange::send).
    Message {
        /// Who sent it.
        from: NodeId,
        /// What was sent.
        bytes: Bytes,
    },
    /// The other end of an [`Exchange::call`](crate::Exchange::call).
    Call {
        /// Who is calling.
        from: NodeId,
        /// The job whose flow-control window and share of the connection the call uses.
        job: JobId,
        /// The caller's description of the call, which the transport does not interpret.
        header: Bytes,
        /// This node's end of the call.
        call: Call,
    },
}

pub(crate) struct Link {
    pub(crate) peer: NodeId,
    /// Wakes the connection's writer.
    pub(crate) may_have_frames: Notify,
    /// Wakes the connection's heartbeat.
    pub(crate) may_need_heartbeats: Notify,
    /// Cancelled when the link is closed, for any reason.
    pub(crate) broken: CancellationToken,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    outbox: Outbox,
    inbox: Inbox,
    opened_calls: u64,
    /// Whether heartbeats are needed even though no call is open. Any frame from the peer clears this.
    is_checking_liveness: bool,
    is_ping_requested: bool,
    /// Why the link was closed, once it has been.
    failure: Option<Failure>,
}

impl Link {
    pub(crate) fn new(peer: NodeId) -> Arc<Self> {
        Arc::new(Self {
            peer,
            may_have_frames: Notify::new(),
            may_need_heartbeats: Notify::new(),
            broken: CancellationToken::new(),
            state: Mutex::default(),
        })
    }

    /// Closes the link and fails all its calls. They report the first reason that was given.
    pub(crate) fn close(&self, why: impl Display) {
        let mut state = self.state.lock();
        if state.failure.is_none() {
            tracing::debug!(peer = %self.peer, %why, "a link is closed");
            state.failure = Some(Failure::Transient(format!("cannot reach node {}: {why}", self.peer)));
            // This comes first, so that a woken caller that tries again gets a new link.
            self.broken.cancel();
            state.outbox.on_close();
            state.inbox.on_close();
        }
    }

    /// Queues a one-way message, or drops it if the queue is full.
    pub(crate) fn send_message(&self, bytes: Bytes) {
        if bytes.len() > MAX_CONTROL_BYTES {
            return tracing::error!(peer = %self.peer, bytes = bytes.len(), "a message is too large to send");
        }
        self.with_state(|state| {
            if state.outbox.is_control_full() {
                return tracing::debug!(peer = %self.peer, "a message is lost: the peer is far behind");
            }
            state.outbox.push_control(Frame::Message(bytes));
        });
    }

    /// Opens a call. If that is impossible, the call that is returned fails as soon as it is used.
    pub(crate) fn open_call(self: Arc<Self>, job: JobId, header: Bytes) -> Call {
        let opened = self.with_state(|state| {
            if let Some(failure) = &state.failure {
                return Err(failure.clone());
            }
            if header.len() > MAX_CONTROL_BYTES {
                return Err(self.too_large(&header, MAX_CONTROL_BYTES));
            }
            if state.outbox.is_control_full() || state.outbox.open_calls() >= MAX_OPEN_CALLS {
                return Err(Failure::Transient(format!("node {} is too far behind to take another call", self.peer)));
            }
            let call = CallId::opened_here(state.opened_calls);
            state.opened_calls += 1;
            state.open(call, job);
            state.outbox.push_control(Frame::Open { call, job, header });
            Ok(call)
        });
        self.may_need_heartbeats.notify_one();
        match opened {
            Ok(call) => Call::new(self, call),
            Err(failure) => Self::failed_call(self.peer, failure),
        }
    }

    /// A call whose every operation gives `failure`. It has a closed link of its own, so other calls are not affected.
    fn failed_call(peer: NodeId, failure: Failure) -> Call {
        let link = Self::new(peer);
        link.state.lock().failure = Some(failure);
        Call::new(link, CallId::opened_here(0))
    }

    pub(crate) fn pace(&self, call: CallId) {
        self.state.lock().outbox.pace(call);
    }

    pub(crate) fn queue_data(&self, call: CallId, message: Bytes) -> Result<(), Failure> {
        if message.len() > MAX_DATA_BYTES {
            return Err(self.too_large(&message, MAX_DATA_BYTES));
        }
        self.with_state(|state| state.outbox.push_data(call, message).map_err(|Stopped| self.call_failure(state)))
    }

    pub(crate) fn poll_drained(&self, call: CallId, context: &Context<'_>) -> Poll<Result<(), Failure>> {
        let mut state = self.state.lock();
        state.outbox.poll_drained(call, context.waker()).map_err(|Stopped| self.call_failure(&state))
    }

    pub(crate) fn poll_closed(&self, call: CallId, context: &Context<'_>) -> Poll<()> {
        self.state.lock().outbox.poll_stopped(call, context.waker()).map(|Stopped| ())
    }

    pub(crate) fn poll_receive(&self, call: CallId, context: &Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        self.with_state(|state| {
            let received = state.inbox.poll_receive(call, context.waker(), &mut state.outbox);
            received.map_err(|Reset| self.call_failure(state))
        })
    }

    pub(crate) fn finish(&self, call: CallId) {
        self.with_state(|state| state.outbox.end(call, true));
    }

    pub(crate) fn drop_sender(&self, call: CallId) {
        self.with_state(|state| state.outbox.drop_sender(call));
    }

    pub(crate) fn drop_receiver(&self, call: CallId) {
        self.with_state(|state| {
            state.inbox.drop_receiver(call);
            state.outbox.push_control(Frame::Stop { call });
        });
    }

    pub(crate) fn next_frame(&self, max_fragment_bytes: usize) -> Option<Frame> {
        self.state.lock().outbox.next_frame(max_fragment_bytes)
    }

    /// Handles a frame from the peer, without ever waiting.
    pub(crate) fn on_frame(self: &Arc<Self>, frame: Frame, arrivals: &mpsc::Sender<Incoming>) {
        let from = self.peer;
        self.state.lock().is_checking_liveness = false;
        match frame {
            Frame::Ping => self.with_state(|state| state.outbox.push_control(Frame::Pong)),
            Frame::Pong => {}
            Frame::Message(bytes) => deliver(arrivals, Incoming::Message { from, bytes }),
            Frame::Open { call, job, header } => {
                let call = call.at_other_end();
                self.state.lock().open(call, job);
                self.may_need_heartbeats.notify_one();
                deliver(arrivals, Incoming::Call { from, job, header, call: Call::new(self.clone(), call) });
            }
            Frame::Data { call, total_bytes, fragment } => {
                self.state.lock().inbox.on_data(call.at_other_end(), total_bytes, fragment);
            }
            Frame::End { call, finished } => self.state.lock().inbox.on_end(call.at_other_end(), finished),
            Frame::Credit { call, wanted } => {
                self.with_state(|state| state.outbox.on_credit(call.at_other_end(), wanted))
            }
            Frame::Stop { call } => self.with_state(|state| state.outbox.on_stop(call.at_other_end())),
        }
    }

    /// Starts heartbeats, which go on until a frame arrives or the link is closed.
    pub(crate) fn check_liveness(&self) {
        self.state.lock().is_checking_liveness = true;
        self.may_need_heartbeats.notify_one();
    }

    /// Makes the next heartbeat send a ping, even if the peer has not been silent.
    pub(crate) fn request_ping(&self) {
        self.state.lock().is_ping_requested = true;
        self.check_liveness();
    }

    pub(crate) fn take_ping_request(&self) -> bool {
        std::mem::take(&mut self.state.lock().is_ping_requested)
    }

    pub(crate) fn needs_heartbeats(&self) -> bool {
        let state = self.state.lock();
        state.is_checking_liveness || state.outbox.open_calls() > 0 || state.inbox.open_calls() > 0
    }

    pub(crate) fn ping(&self) {
        self.with_state(|state| state.outbox.push_control(Frame::Ping));
    }

    /// Changes the state, and wakes the connection's writer in case there is now a frame to send.
    fn with_state<T>(&self, change: impl FnOnce(&mut LinkState) -> T) -> T {
        let outcome = change(&mut self.state.lock());
        self.may_have_frames.notify_one();
        outcome
    }

    /// The error for a call that has ended: the link's own failure if it has one, or else a reset by the peer.
    fn call_failure(&self, state: &LinkState) -> Failure {
        state.failure.clone().unwrap_or_else(|| Failure::Transient(format!("a call with node {} has ended", self.peer)))
    }

    fn too_large(&self, bytes: &Bytes, limit: usize) -> Failure {
        Failure::Permanent(format!(
            "cannot send {} bytes at once to node {}: the limit is {limit}",
            bytes.len(),
            self.peer
        ))
    }
}

impl LinkState {
    /// Registers a call, unless the link is closed. Every operation on an unregistered call fails, as it then should.
    fn open(&mut self, call: CallId, job: JobId) {
        if self.failure.is_none() {
            self.outbox.open(call, job);
            self.inbox.open(call);
        }
    }
}

/// Hands an arrival to the node, or drops it if the node's queue is full, since waiting would stall the whole
/// connection. Dropping a call resets it.
fn deliver(arrivals: &mpsc::Sender<Incoming>, arrival: Incoming) {
    if let Err(mpsc::error::TrySendError::Full(_)) = arrivals.try_send(arrival) {
        tracing::debug!("an arrival is lost: this node is far behind");
    }
}
