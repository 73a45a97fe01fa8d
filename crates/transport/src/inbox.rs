//! What has come from one peer and waits to be read. It does no I/O.
//!
//! It takes whatever arrives without waiting, so one slow reader never stops the connection. The peer's `outbox` keeps
//! the amount bounded. A reader gets only whole messages, in order, and then the reason why there are no more.

use std::collections::{HashMap, VecDeque};
use std::task::{Poll, Waker};

use bytes::Bytes;

use crate::frame::{CallId, Frame};
use crate::outbox::Outbox;

/// How much room a message gets on its word alone. Most fit, and the rest get more as their bytes arrive.
const TRUSTED_BYTES: usize = 2 << 20;

/// The call ended without its sender having finished.
pub(crate) struct CutShort;

#[derive(Default)]
pub(crate) struct Inbox {
    /// A call stays until its receiver is dropped. Frames for any other are late, and are ignored.
    calls: HashMap<CallId, Arriving>,
}

#[derive(Default)]
struct Arriving {
    messages: VecDeque<Bytes>,
    /// The pieces so far of the next message.
    partial: Vec<u8>,
    read_messages: u64,
    wanted_messages: u64,
    /// Once no more will come: whether the sender finished.
    finished: Option<bool>,
    waker: Option<Waker>,
}

impl Inbox {
    pub(crate) fn open_calls(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn open(&mut self, call: CallId) {
        self.calls.insert(call, Arriving::default());
    }

    pub(crate) fn drop_receiver(&mut self, call: CallId) {
        self.calls.remove(&call);
    }

    pub(crate) fn on_data(&mut self, id: CallId, total_bytes: usize, piece: Bytes) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        if piece.len() == total_bytes {
            call.messages.push_back(piece);
        } else {
            if call.partial.capacity() < call.partial.len() + piece.len() {
                let believed_bytes = total_bytes.min(TRUSTED_BYTES.max(4 * call.partial.len()));
                call.partial.reserve_exact(believed_bytes.saturating_sub(call.partial.len()));
            }
            call.partial.extend_from_slice(&piece);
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

    pub(crate) fn on_break(&mut self) {
        self.calls.values_mut().for_each(|call| call.end(false));
    }

    /// Takes the next message, and tells the peer through `outbox` that it has been asked for.
    pub(crate) fn poll_receive(
        &mut self,
        id: CallId,
        waker: &Waker,
        outbox: &mut Outbox,
    ) -> Poll<Result<Option<Bytes>, CutShort>> {
        let Some(call) = self.calls.get_mut(&id) else { return Poll::Ready(Err(CutShort)) };
        if let Some(finished) = call.finished
            && call.messages.is_empty()
        {
            return Poll::Ready(if finished { Ok(None) } else { Err(CutShort) });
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

impl Arriving {
    fn end(&mut self, finished: bool) {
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
