//! Messages and calls between healthy nodes.

use futures::FutureExt;

use super::*;
use crate::frame::MAX_FRAGMENT_BYTES;
use crate::outbox::{CALL_WINDOW_BYTES, JOB_WINDOW_BYTES};

async fn check_echo(mut call: Call) {
    for length in [0, 1, MAX_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES + 1, CALL_WINDOW_BYTES, 20 << 20, 3] {
        call.send(pattern(length)).await.unwrap();
        assert!(call.recv().await.unwrap() == Some(pattern(length)), "{length} bytes");
    }
    call.finish();
    assert_eq!(call.recv().await.unwrap(), None);
}

#[tokio::test]
async fn a_call_carries_messages_of_any_size_both_ways() {
    let (a, mut b) = TestNode::pair().await;
    let call = a.exchange.call(b.id, JOB, "hello".into());
    let Some(Incoming::Call { from, job, header, call: other_end }) = b.incoming.recv().await else { panic!() };
    assert_eq!((from, job, header), (a.id, JOB, "hello".into()));
    tokio::spawn(echo(other_end));
    eventually(check_echo(call)).await;
}

#[tokio::test]
async fn a_node_reaches_itself_without_an_address() {
    let mut a = TestNode::start(1).await;
    a.exchange.send(a.id, "note".into());
    let call = a.call(&a);
    assert_eq!(a.next_message().await, "note");
    tokio::spawn(echo(a.next_call().await));
    eventually(check_echo(call)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn crossed_dials_lose_nothing_and_keep_the_order() {
    for _ in 0..100 {
        let (mut a, mut b) = TestNode::pair().await;
        for length in 0..10 {
            a.exchange.send(b.id, pattern(length));
            b.exchange.send(a.id, pattern(length));
        }
        for length in 0..10 {
            assert_eq!((a.next_message().await, b.next_message().await), (pattern(length), pattern(length)));
        }
    }
}

#[tokio::test]
async fn a_peer_that_is_not_in_the_directory_can_dial_in_and_be_answered() {
    for (known, stranger) in [(1, 2), (2, 1)] {
        let (mut known, mut stranger) = (TestNode::start(known).await, TestNode::start(stranger).await);
        stranger.exchange.set_peers([(known.id, known.address)]);
        stranger.exchange.send(known.id, pattern(5 << 20));
        assert!(known.next_message().await == pattern(5 << 20));
        known.exchange.send(stranger.id, "welcome".into());
        assert_eq!(stranger.next_message().await, "welcome");
    }
}

#[tokio::test]
async fn a_dropped_call_delivers_what_was_sent_and_then_says_whether_it_finished() {
    let (a, mut b) = TestNode::pair().await;
    for finished in [true, false] {
        let mut call = a.call(&b);
        call.send("last words".into()).await.unwrap();
        if finished {
            call.finish();
        }
        drop(call);
        let mut other_end = b.next_call().await;
        eventually(other_end.closed()).await;
        assert!(other_end.send("too late".into()).await.is_err());
        assert_eq!(other_end.recv().await.unwrap().unwrap(), "last words");
        assert_eq!(eventually(other_end.recv()).await.ok(), finished.then_some(None));
    }
}

#[tokio::test]
async fn stalled_readers_hold_up_only_their_own_calls() {
    let (a, mut b) = TestNode::pair().await;
    let mut stalled = Vec::new();
    for _ in 0..2 * JOB_WINDOW_BYTES / CALL_WINDOW_BYTES {
        let mut call = a.call(&b);
        let sender = tokio::spawn(async move { while call.send(pattern(10_000)).await.is_ok() {} });
        stalled.push((sender, b.next_call().await));
    }
    let call = a.call(&b);
    tokio::spawn(echo(b.next_call().await));
    eventually(check_echo(call)).await;

    // With the peer gone, what can still be read is exactly what had been buffered.
    drop(a);
    let mut unread_bytes = 0;
    for (sender, mut call) in stalled {
        eventually(call.closed()).await;
        eventually(sender).await.unwrap();
        while let Some(Ok(Some(message))) = call.recv().now_or_never() {
            unread_bytes += message.len();
        }
    }
    assert!((JOB_WINDOW_BYTES / 2..=JOB_WINDOW_BYTES).contains(&unread_bytes), "{unread_bytes}");
}

#[tokio::test]
async fn plain_threads_can_drive_the_two_halves() {
    let (a, mut b) = TestNode::pair().await;
    let to = b.id;
    let threads = tokio::task::spawn_blocking(move || {
        let runtime = &tokio::runtime::Handle::current();
        std::thread::scope(|scope| {
            let (mut sender, mut receiver) =
                scope.spawn(|| a.exchange.call(to, JOB, Bytes::new())).join().unwrap().split();
            scope.spawn(move || (0..20).for_each(|_| runtime.block_on(sender.send(pattern(1 << 20))).unwrap()));
            scope.spawn(move || (0..20).for_each(|_| assert!(runtime.block_on(receiver.recv()).unwrap().is_some())));
        });
    });
    tokio::spawn(echo(b.next_call().await));
    eventually(threads).await.unwrap();
}

#[tokio::test]
async fn an_oversized_header_fails_its_call_for_good() {
    let (a, b) = TestNode::pair().await;
    let mut call = a.exchange.call(b.id, JOB, vec![0; MAX_CONTROL_BYTES + 1].into());
    assert!(matches!(call.recv().await, Err(Failure::Permanent(_))));
}
