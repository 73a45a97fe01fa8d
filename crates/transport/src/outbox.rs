//! The sending side of flow control: queues the frames for one peer, and chooses which goes next. It does no I/O.
//!
//! Control frames go first, in order. Data goes round-robin among jobs, and among the calls within a job, one fragment
//! at a time.
//!
//! Credit is counted in messages: a reader tells us how many it has *asked for*. Those always go, whatever else is
//! stuck, which is why no call can starve or deadlock. A message may also go *ahead* of its credit, so that a small
//! call takes one round trip, but only if all of it fits in both its call's window and its job's. So the peer holds at
//! most one job window of a job's unread data from us, and one unread call takes only a part of that.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::task::{Poll, Waker};

use bytes::Bytes;
use firstlight_model::JobId;

use crate::frame::{CallId, Frame, HEADER_BYTES};

/// The most bytes that one call may send ahead of its credit.
pub(crate) const CALL_WINDOW_BYTES: usize = 256 << 10;
/// The most bytes that all of a job's calls together may send ahead of their credit.
pub(crate) const JOB_WINDOW_BYTES: usize = 1 << 20;

/// Backpressure: a sender waits while more than this is queued for its call.
pub(crate) const CALL_QUEUE_BYTES: usize = 64 << 10;

/// New messages and calls are refused while this much is queued in control frames.
const CONTROL_QUEUE_BYTES: usize = 32 << 20;

/// The peer has dropped its receiver.
pub(crate) struct Stopped;

#[derive(Default)]
pub(crate) struct Outbox {
    control: VecDeque<Frame>,
    control_bytes: usize,
    /// A call stays until its sender is dropped and the peer has stopped reading.
    calls: HashMap<CallId, OutboundCall>,
    /// The round-robin queues: the jobs that have something to send, and each one's calls that do.
    ready: VecDeque<(JobId, VecDeque<CallId>)>,
    /// The bytes that each job has sent ahead of its credit. Jobs with none have no entry.
    ahead_bytes: HashMap<JobId, usize>,
}

struct OutboundCall {
    job: JobId,
    queue: VecDeque<Bytes>,
    queued_bytes: usize,
    /// How much of the queue's first message has been sent, or `None` if it has not been started.
    front_sent_bytes: Option<usize>,
    started_messages: u64,
    /// The credit: how many messages the reader has asked for in all.
    wanted_messages: u64,
    /// The cost of each message that was sent ahead and has not yet been asked for, oldest first.
    ahead: VecDeque<usize>,
    ahead_bytes: usize,
    /// Whether nothing goes ahead until the reader has asked for the first message.
    is_paced: bool,
    ending: EndState,
    sender_dropped: bool,
    /// Whether the peer has dropped its receiver.
    stopped: bool,
    waker: Option<Waker>,
}

/// The progress of a call's `End` frame, which follows all its data.
#[derive(Clone, Copy, PartialEq)]
enum EndState {
    Open,
    Queued { finished: bool },
    Sent,
}

/// What a message takes of a window. The header counts too, or there would be no bound on empty messages.
fn cost_of(message: &Bytes) -> usize {
    HEADER_BYTES + message.len()
}

impl Outbox {
    pub(crate) fn push_control(&mut self, frame: Frame) {
        self.control_bytes += frame.wire_bytes();
        self.control.push_back(frame);
    }

    pub(crate) fn is_control_full(&self) -> bool {
        self.control_bytes >= CONTROL_QUEUE_BYTES
    }

    pub(crate) fn open_calls(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn open(&mut self, call: CallId, job: JobId) {
        self.calls.insert(call, OutboundCall::new(job));
    }

    pub(crate) fn pace(&mut self, id: CallId) {
        self.calls.entry(id).and_modify(|call| call.is_paced = true);
    }

    /// Queues a message, unless the call has been finished or the peer has stopped reading.
    pub(crate) fn push_data(&mut self, id: CallId, message: Bytes) -> Result<(), Stopped> {
        self.schedule(id).ok_or(Stopped).map(|call| {
            call.queued_bytes += cost_of(&message);
            call.queue.push_back(message);
        })
    }

    pub(crate) fn end(&mut self, id: CallId, finished: bool) {
        if let Some(call) = self.schedule(id) {
            call.ending = EndState::Queued { finished };
        }
    }

    pub(crate) fn drop_sender(&mut self, id: CallId) {
        self.end(id, false);
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.sender_dropped = true;
        if call.stopped {
            self.calls.remove(&id);
        } else if call.queued_bytes > CALL_QUEUE_BYTES && call.ending == (EndState::Queued { finished: false }) {
            // The queue is this long only if a send was cancelled half way, so no one relies on the rest arriving.
            call.queue.clear();
        }
    }

    pub(crate) fn poll_drained(&mut self, id: CallId, waker: &Waker) -> Poll<Result<(), Stopped>> {
        if self.calls.get(&id).is_some_and(|call| call.queued_bytes <= CALL_QUEUE_BYTES) {
            return Poll::Ready(Ok(()));
        }
        self.poll_stopped(id, waker).map(Err)
    }

    pub(crate) fn poll_stopped(&mut self, id: CallId, waker: &Waker) -> Poll<Stopped> {
        let Some(call) = self.calls.get_mut(&id).filter(|call| !call.stopped) else { return Poll::Ready(Stopped) };
        call.waker = Some(waker.clone());
        Poll::Pending
    }

    /// Records that the reader has asked for `wanted_messages` in all, and frees the window that those had taken.
    pub(crate) fn on_credit(&mut self, id: CallId, wanted_messages: u64) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.wanted_messages = wanted_messages;
        let still_ahead = call.started_messages.saturating_sub(wanted_messages) as usize;
        let freed_bytes: usize = call.ahead.drain(..call.ahead.len().saturating_sub(still_ahead)).sum();
        call.ahead_bytes -= freed_bytes;
        if let Entry::Occupied(mut job_bytes) = self.ahead_bytes.entry(call.job) {
            *job_bytes.get_mut() -= freed_bytes;
            if *job_bytes.get() == 0 {
                job_bytes.remove();
            }
        }
    }

    pub(crate) fn on_stop(&mut self, id: CallId) {
        // The peer has thrown away whatever it had not read.
        self.on_credit(id, u64::MAX);
        let Some(call) = self.calls.get_mut(&id) else { return };
        call.stopped = true;
        call.ending = EndState::Sent;
        call.queue.clear();
        call.wake();
        if call.sender_dropped {
            self.calls.remove(&id);
        }
    }

    /// Frees all that is queued, and wakes every sender.
    pub(crate) fn on_close(&mut self) {
        self.control = VecDeque::new();
        for id in self.calls.keys().copied().collect::<Vec<_>>() {
            self.on_stop(id);
        }
    }

    /// The frame that should go next, if any may.
    pub(crate) fn next_frame(&mut self, max_fragment_bytes: usize) -> Option<Frame> {
        if let Some(frame) = self.control.pop_front() {
            self.control_bytes -= frame.wire_bytes();
            return Some(frame);
        }
        for _ in 0..self.ready.len() {
            let (job, mut calls) = self.ready.pop_front()?;
            let frame = self.next_frame_among(&mut calls, max_fragment_bytes);
            if !calls.is_empty() {
                self.ready.push_back((job, calls));
            }
            if frame.is_some() {
                return frame;
            }
        }
        None
    }

    fn next_frame_among(&mut self, calls: &mut VecDeque<CallId>, max_fragment_bytes: usize) -> Option<Frame> {
        for _ in 0..calls.len() {
            let id = calls.pop_front()?;
            let Some(call) = self.calls.get_mut(&id) else { continue };
            let frame = call.next_frame(id, max_fragment_bytes, &mut self.ahead_bytes);
            if call.has_something_to_send() {
                calls.push_back(id);
            }
            if frame.is_some() {
                return frame;
            }
        }
        None
    }

    /// Puts a call that is about to have something to send in the round-robin queues. `None` if it can send no more.
    fn schedule(&mut self, id: CallId) -> Option<&mut OutboundCall> {
        let call = self.calls.get_mut(&id).filter(|call| call.ending == EndState::Open)?;
        if !call.has_something_to_send() {
            match self.ready.iter_mut().find(|(job, _)| *job == call.job) {
                Some((_, calls)) => calls.push_back(id),
                None => self.ready.push_back((call.job, VecDeque::from([id]))),
            }
        }
        Some(call)
    }
}

impl OutboundCall {
    fn new(job: JobId) -> Self {
        Self {
            job,
            queue: VecDeque::new(),
            queued_bytes: 0,
            front_sent_bytes: None,
            started_messages: 0,
            wanted_messages: 0,
            ahead: VecDeque::new(),
            ahead_bytes: 0,
            is_paced: false,
            ending: EndState::Open,
            sender_dropped: false,
            stopped: false,
            waker: None,
        }
    }

    fn has_something_to_send(&self) -> bool {
        !self.queue.is_empty() || matches!(self.ending, EndState::Queued { .. })
    }

    fn next_frame(&mut self, call: CallId, max_bytes: usize, jobs_ahead: &mut HashMap<JobId, usize>) -> Option<Frame> {
        let Some(message) = self.queue.front() else {
            let EndState::Queued { finished } = self.ending else { return None };
            self.ending = EndState::Sent;
            return Some(Frame::End { call, finished });
        };
        let total_bytes = message.len();
        if self.front_sent_bytes.is_none() && !self.try_start(cost_of(message), jobs_ahead) {
            return None;
        }
        let from = self.front_sent_bytes.unwrap_or(0);
        let to = total_bytes.min(from.saturating_add(max_bytes));
        let fragment = self.queue.front()?.slice(from..to);
        self.queued_bytes -= fragment.len();
        self.front_sent_bytes = Some(to);
        if to == total_bytes {
            self.queue.pop_front();
            self.queued_bytes -= HEADER_BYTES;
            self.front_sent_bytes = None;
        }
        if self.queued_bytes <= CALL_QUEUE_BYTES {
            self.wake();
        }
        Some(Frame::Data { call, total_bytes, fragment })
    }

    /// Starts the next message, if it has been asked for or fits in the windows.
    fn try_start(&mut self, cost: usize, jobs_ahead: &mut HashMap<JobId, usize>) -> bool {
        if self.is_paced && self.wanted_messages == 0 {
            return false;
        }
        if self.started_messages >= self.wanted_messages {
            let job_ahead_bytes = jobs_ahead.get(&self.job).copied().unwrap_or(0);
            if self.ahead_bytes + cost > CALL_WINDOW_BYTES || job_ahead_bytes + cost > JOB_WINDOW_BYTES {
                return false;
            }
            jobs_ahead.insert(self.job, job_ahead_bytes + cost);
            self.ahead.push_back(cost);
            self.ahead_bytes += cost;
        }
        self.started_messages += 1;
        true
    }

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}
