//! All that this node has in flight with one peer: the state that calls and their connection share.
//!
//! A link is carried by at most one connection, and is never resumed. It takes frames before the connection is made,
//! and once it is broken it stays so, and all its calls have ended. So no frame is ever repeated or skipped.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::task::{Context, Poll};

use bytes::Bytes;
use firstlight_model::{Failure, JobId, NodeId};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use crate::frame::{CallId, Frame};
use crate::inbox::{CutShort, Inbox};
use crate::outbox::{Outbox, Stopped};
use crate::{Call, Incoming, MAX_CONTROL_BYTES, MAX_DATA_BYTES};

const MAX_OPEN_CALLS: usize = 1 << 16;

pub(crate) struct Link {
    pub(crate) peer: NodeId,
    /// Wakes the connection's writer.
    pub(crate) may_have_frames: Notify,
    /// Wakes the connection's heartbeat.
    pub(crate) may_expect_answer: Notify,
    pub(crate) broken: CancellationToken,
    /// How many heartbeats have passed since the peer, who owes an answer, last said anything.
    pub(crate) silent_heartbeats: AtomicU32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    inbox: Inbox,
    opened_calls: u64,
    /// Whether there is a reason, other than open calls, to check that the peer is there. Any frame clears it.
    in_doubt: bool,
    owes_a_ping: bool,
    failure: Option<Failure>,
}

impl Link {
    pub(crate) fn new(peer: NodeId) -> Arc<Self> {
        Arc::new(Self {
            peer,
            may_have_frames: Notify::new(),
            may_expect_answer: Notify::new(),
            broken: CancellationToken::new(),
            silent_heartbeats: AtomicU32::new(0),
            state: Mutex::default(),
        })
    }

    /// Ends every call. The first reason given is the one that they report.
    pub(crate) fn break_off(&self, why: impl Display) {
        let mut state = self.state.lock();
        if state.failure.is_none() {
            tracing::debug!(peer = %self.peer, %why, "a link is broken");
            state.failure = Some(Failure::Transient(format!("cannot reach node {}: {why}", self.peer)));
            // This comes first, so that a woken caller that tries again gets a new link.
            self.broken.cancel();
            state.outbox.on_break();
            state.inbox.on_break();
        }
    }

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
        self.doubt();
    }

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
        self.may_expect_answer.notify_one();
        match opened {
            Ok(call) => Call::new(self, call),
            Err(failure) => Self::failed_call(self.peer, failure),
        }
    }

    /// A call on a link of its own, which has already broken.
    fn failed_call(peer: NodeId, failure: Failure) -> Call {
        let link = Self::new(peer);
        link.state.lock().failure = Some(failure);
        Call::new(link, CallId::opened_here(0))
    }

    pub(crate) fn queue_data(&self, call: CallId, message: Bytes) -> Result<(), Failure> {
        if message.len() > MAX_DATA_BYTES {
            return Err(self.too_large(&message, MAX_DATA_BYTES));
        }
        self.with_state(|state| state.outbox.push_data(call, message).map_err(|Stopped| self.why_ended(state)))
    }

    pub(crate) fn poll_drained(&self, call: CallId, context: &Context<'_>) -> Poll<Result<(), Failure>> {
        let mut state = self.state.lock();
        state.outbox.poll_drained(call, context.waker()).map_err(|Stopped| self.why_ended(&state))
    }

    pub(crate) fn poll_closed(&self, call: CallId, context: &Context<'_>) -> Poll<()> {
        self.state.lock().outbox.poll_stopped(call, context.waker()).map(|Stopped| ())
    }

    pub(crate) fn poll_receive(&self, call: CallId, context: &Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        self.with_state(|state| {
            let received = state.inbox.poll_receive(call, context.waker(), &mut state.outbox);
            received.map_err(|CutShort| self.why_ended(state))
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

    pub(crate) fn next_frame(&self, max_piece_bytes: usize) -> Option<Frame> {
        self.state.lock().outbox.next_frame(max_piece_bytes)
    }

    /// Acts on a frame from the peer. It never waits.
    pub(crate) fn on_frame(self: &Arc<Self>, frame: Frame, arrivals: &mpsc::Sender<Incoming>) {
        let from = self.peer;
        self.state.lock().in_doubt = false;
        match frame {
            Frame::Ping => self.with_state(|state| state.outbox.push_control(Frame::Pong)),
            Frame::Pong => {}
            Frame::Message(bytes) => deliver(arrivals, Incoming::Message { from, bytes }),
            Frame::Open { call, job, header } => {
                let call = call.at_other_end();
                self.state.lock().open(call, job);
                self.may_expect_answer.notify_one();
                deliver(arrivals, Incoming::Call { from, job, header, call: Call::new(self.clone(), call) });
            }
            Frame::Data { call, total_bytes, piece } => {
                self.state.lock().inbox.on_data(call.at_other_end(), total_bytes, piece);
            }
            Frame::End { call, finished } => self.state.lock().inbox.on_end(call.at_other_end(), finished),
            Frame::Credit { call, wanted } => {
                self.with_state(|state| state.outbox.on_credit(call.at_other_end(), wanted))
            }
            Frame::Stop { call } => self.with_state(|state| state.outbox.on_stop(call.at_other_end())),
        }
    }

    /// Starts heartbeats, until the peer says anything or the link breaks.
    pub(crate) fn doubt(&self) {
        self.state.lock().in_doubt = true;
        self.may_expect_answer.notify_one();
    }

    /// The next heartbeat is to be a ping, whatever has been heard.
    pub(crate) fn owe_a_ping(&self) {
        self.state.lock().owes_a_ping = true;
        self.doubt();
    }

    pub(crate) fn take_debt_of_a_ping(&self) -> bool {
        std::mem::take(&mut self.state.lock().owes_a_ping)
    }

    pub(crate) fn expects_answer(&self) -> bool {
        let state = self.state.lock();
        state.in_doubt || state.outbox.open_calls() > 0 || state.inbox.open_calls() > 0
    }

    pub(crate) fn ping(&self) {
        self.with_state(|state| state.outbox.push_control(Frame::Ping));
    }

    /// Makes a change after which there may be something to send.
    fn with_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let outcome = change(&mut self.state.lock());
        self.may_have_frames.notify_one();
        outcome
    }

    fn why_ended(&self, state: &State) -> Failure {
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

impl State {
    /// On a broken link the call stays unknown, and an unknown call has ended.
    fn open(&mut self, call: CallId, job: JobId) {
        if self.failure.is_none() {
            self.outbox.open(call, job);
            self.inbox.open(call);
        }
    }
}

/// Waiting for the node would stop the heartbeats too. A call that is not delivered is dropped, which resets it.
fn deliver(arrivals: &mpsc::Sender<Incoming>, arrival: Incoming) {
    if let Err(mpsc::error::TrySendError::Full(_)) = arrivals.try_send(arrival) {
        tracing::debug!("an arrival is lost: this node is far behind");
    }
}
