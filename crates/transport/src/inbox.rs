//! The receiving side of flow control: reassembles one peer's messages, and holds them until they are read. It does no
//! I/O.
//!
//! The inbox accepts whatever arrives without waiting, so one slow reader never stalls the connection. The peer's
//! `outbox` keeps the amount bounded. A reader gets only whole messages, in order, and then either a clean end or a
//! reset.

use std::collections::{HashMap, VecDeque};
use std::task::{Poll, Waker};

use bytes::Bytes;

use crate::frame::{CallId, Frame};
use crate::outbox::Outbox;

/// The most memory that is allocated for a message on the strength of its declared length. Most messages fit. A longer
/// one grows as its bytes arrive, so a false length cannot exhaust memory.
const PREALLOCATED_BYTES_MAX: usize = 2 << 20;

/// The call ended without its sender having finished.
pub(crate) struct Reset;

#[derive(Default)]
pub(crate) struct Inbox {
    /// A call stays here until its receiver is dropped. Frames for an unknown call are late, and are ignored.
    calls: HashMap<CallId, InboundCall>,
}

#[derive(Default)]
struct InboundCall {
    messages: VecDeque<Bytes>,
    /// The fragments of the next message that have arrived so far.
    partial: Vec<u8>,
    read_messages: u64,
    /// The credit granted to the peer: how many messages the reader has asked for in all.
    wanted_messages: u64,
    /// `None` while more may arrive. Afterwards, whether the sender finished cleanly.
    finished: Option<bool>,
    waker: Option<Waker>,
}

impl Inbox {
    pub(crate) fn open_calls(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn open(&mut self, call: CallId) {
        self.calls.insert(call, InboundCall::default());
    }

    pub(crate) fn drop_receiver(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    pub(crate) fn on_data(&mut self, id: CallId, total_bytes: usize, fragment: Bytes) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        if fragment.len() == total_bytes {
            call.messages.push_back(fragment);
        } else {
            if call.partial.capacity() < call.partial.len() + fragment.len() {
                let capacity_bytes = total_bytes.min(PREALLOCATED_BYTES_MAX.max(4 * call.partial.len()));
                call.partial.reserve_exact(capacity_bytes.saturating_sub(call.partial.len()));
            }
            call.partial.extend_from_slice(&fragment);
            if call.partial.len() < total_bytes {
                return;
            }
            call.messages.push_back(std::mem::take(&mut call.partial).into());
        }
        call.wake();
    }

    pub(crate) fn on_end(&mut self, id: CallId, finished: bool) {
        if let Some(call) = self.calls.get_mut(&id) {
            call.end(finished);
        }
    }

    pub(crate) fn on_close(&mut self) {
        self.calls.values_mut().for_each(|call| call.end(false));
    }

    /// Takes the next message, and grants the peer credit for it through `outbox`.
    pub(crate) fn poll_receive(
        &mut self,
        id: CallId,
        waker: &Waker,
        outbox: &mut Outbox,
    ) -> Poll<Result<Option<Bytes>, Reset>> {
        let Some(call) = self.calls.get_mut(&id) else { return Poll::Ready(Err(Reset)) };
        if let Some(finished) = call.finished
            && call.messages.is_empty()
        {
            return Poll::Ready(if finished { Ok(None) } else { Err(Reset) });
        }
        // A sender that has ended needs no credit. Its windows are freed when the receiver is dropped.
        if call.wanted_messages == call.read_messages && call.finished.is_none() {
            call.wanted_messages += 1;
            outbox.push_control(Frame::Credit { call: id, wanted: call.wanted_messages });
        }
        let Some(message) = call.messages.pop_front() else {
            call.waker = Some(waker.clone());
            return Poll::Pending;
        };
        call.read_messages += 1;
        Poll::Ready(Ok(Some(message)))
    }
}

impl InboundCall {
    fn end(&mut self, finished: bool) {
        // A clean end stands, even if the connection is lost before the reader has seen it.
        self.finished.get_or_insert(finished);
        self.partial = Vec::new();
        self.wake();
    }

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}
