//! The order in which an outbox releases frames, and the bounds on what it sends ahead of credit.

use super::*;
use crate::frame::{CallId, Frame, HEADER_BYTES, MAX_FRAGMENT_BYTES};
use crate::outbox::{CALL_WINDOW_BYTES, JOB_WINDOW_BYTES, Outbox};

/// Opens a call with `messages` of `length` queued.
fn queue(outbox: &mut Outbox, serial: u64, job: u64, messages: usize, length: usize) -> CallId {
    let call = CallId::opened_here(serial);
    outbox.open(call, JobId(job));
    assert!((0..messages).all(|_| outbox.push_data(call, vec![0; length].into()).is_ok()));
    call
}

/// Takes every fragment that may be sent now, and returns the call of each.
fn drain(outbox: &mut Outbox) -> Vec<CallId> {
    let call_of = |frame| if let Frame::Data { call, .. } = frame { call } else { panic!("{frame:?} is not data") };
    std::iter::from_fn(|| outbox.next_frame(MAX_FRAGMENT_BYTES)).map(call_of).collect()
}

#[test]
fn a_small_call_goes_whole_without_hearing_from_the_peer() {
    let mut outbox = Outbox::default();
    let call = queue(&mut outbox, 0, 1, 1, 1000);
    outbox.end(call, true);
    assert!(matches!(outbox.next_frame(MAX_FRAGMENT_BYTES), Some(Frame::Data { total_bytes: 1000, .. })));
    assert_eq!(outbox.next_frame(MAX_FRAGMENT_BYTES), Some(Frame::End { call, finished: true }));
}

#[test]
fn control_goes_first_then_jobs_take_turns_and_so_do_their_calls() {
    let mut outbox = Outbox::default();
    let [a, b, c] =
        [(0, 1), (1, 1), (2, 2)].map(|(serial, job)| queue(&mut outbox, serial, job, 1, 3 * MAX_FRAGMENT_BYTES));
    outbox.push_control(Frame::Ping);
    assert_eq!(outbox.next_frame(MAX_FRAGMENT_BYTES), Some(Frame::Ping));
    assert_eq!(drain(&mut outbox), [a, c, b, c, a, c, b, a, b]);
}

#[test]
fn unread_messages_are_bounded_for_each_call_and_each_job() {
    let mut outbox = Outbox::default();
    let length = 1024 - HEADER_BYTES;
    let first = queue(&mut outbox, 0, 1, 1000, length);
    assert_eq!(drain(&mut outbox).len(), CALL_WINDOW_BYTES / 1024);
    for serial in 1..10 {
        queue(&mut outbox, serial, 1, 1000, length);
    }
    assert_eq!(drain(&mut outbox).len(), (JOB_WINDOW_BYTES - CALL_WINDOW_BYTES) / 1024);

    let other_job = queue(&mut outbox, 10, 2, 1, length);
    assert_eq!(drain(&mut outbox), [other_job]);
    let asked_for = queue(&mut outbox, 11, 1, 2, length);
    outbox.on_credit(asked_for, 1);
    assert_eq!(drain(&mut outbox), [asked_for]);

    outbox.on_credit(first, 3);
    assert_eq!(drain(&mut outbox).len(), 3);
    outbox.on_stop(first);
    assert_eq!(drain(&mut outbox).len(), CALL_WINDOW_BYTES / 1024 - 3);
}

#[test]
fn a_large_message_waits_until_it_is_asked_for() {
    let mut outbox = Outbox::default();
    let call = queue(&mut outbox, 0, 1, 2, 2 * JOB_WINDOW_BYTES);
    assert_eq!(drain(&mut outbox), []);
    outbox.on_credit(call, 1);
    assert_eq!(drain(&mut outbox).len(), 2 * JOB_WINDOW_BYTES / MAX_FRAGMENT_BYTES);
}

#[test]
fn a_paced_call_uses_its_window_only_once_the_peer_reads() {
    let mut outbox = Outbox::default();
    let call = queue(&mut outbox, 0, 1, 3, 1000);
    outbox.pace(call);
    assert_eq!(drain(&mut outbox), []);
    outbox.on_credit(call, 1);
    assert_eq!(drain(&mut outbox), [call; 3]);
}
