//! Impostors, corruption, partitions and crashes: every call ends, and nothing wrong is delivered.

use super::proxy::Proxy;
use super::*;
use crate::frame::{Frame, FrameHeader, HEADER_BYTES};

/// Checks that `from` can call `to`, allowing for calls that fail while an old connection is found to be dead.
async fn check_recovery(from: &TestNode, to: &mut TestNode) {
    eventually(async {
        loop {
            let mut call = from.call(to);
            tokio::select! {
                _ = to.next_call() => return,
                () = call.closed() => {}
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_wrong_secret_is_refused_and_the_right_one_never_travels() {
    let (a, mut b) = (TestNode::start(1).await, TestNode::start(2).await);
    let impostor = TestNode::start_as(a.id, b"a guess").await;
    impostor.exchange.set_peers([(b.id, b.address)]);
    assert!(failure_of(&mut impostor.call(&b)).await.contains("secret"));
    assert!(b.incoming.is_empty());

    let proxy = Proxy::between(&a, &b).await;
    a.exchange.send(b.id, "genuine".into());
    assert_eq!(b.next_message().await, "genuine");
    let recording = proxy.outward.lock().carried.clone();
    assert!(!recording.windows(SECRET.len()).any(|window| window == SECRET));

    // A replay of the recording must get no further than the handshake.
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let mut replay = tokio::net::TcpStream::connect(b.address).await.unwrap();
    replay.write_all(&recording).await.unwrap();
    let _ = eventually(replay.read_to_end(&mut Vec::new())).await;
    assert!(b.incoming.is_empty());
}

#[tokio::test]
async fn under_tls_nothing_is_legible_and_the_secret_alone_does_not_let_a_node_in() {
    let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [ours, theirs, forged] = folders.each_ref().map(|folder| folder.path());
    let start = async |seat, secrets: &std::path::Path| {
        crate::certify(secrets).unwrap();
        let tls = Tls::open(secrets, vec!["127.0.0.1".to_owned()]).unwrap();
        TestNode::start_with(NodeId { seat, incarnation: 1 }, SECRET, tls).await
    };
    let (a, mut b, foreigner) = (start(1, ours).await, start(2, ours).await, start(3, theirs).await);
    // This outsider trusts our authority, as anyone may, but its own certificate is signed by another.
    let both = [theirs, ours].map(|folder| std::fs::read(folder.join("ca.pem")).unwrap()).concat();
    std::fs::write(forged.join("ca.pem"), both).unwrap();
    std::fs::copy(theirs.join("ca.key"), forged.join("ca.key")).unwrap();
    for outsider in [foreigner, start(4, forged).await, TestNode::start(5).await] {
        outsider.exchange.set_peers([(b.id, b.address)]);
        failure_of(&mut outsider.call(&b)).await;
        assert!(b.incoming.is_empty());
    }

    let proxy = Proxy::between(&a, &b).await;
    let (mut call, other_end) = (a.call(&b), b.next_call().await);
    tokio::spawn(echo(other_end));
    for message in [Bytes::from("confidential"), pattern(5 << 20)] {
        call.send(message.clone()).await.unwrap();
        assert_eq!(call.recv().await.unwrap().unwrap(), message);
    }
    assert!(!proxy.outward.lock().carried.windows(12).any(|window| window == b"confidential"));
}

#[tokio::test]
async fn a_restarted_node_gets_nothing_meant_for_its_previous_incarnation() {
    let (a, old_incarnation) = (TestNode::start(1).await, NodeId { seat: 2, incarnation: 1 });
    let b = TestNode::start_as(NodeId { incarnation: 2, ..old_incarnation }, SECRET).await;
    a.exchange.set_peers([(old_incarnation, b.address)]);
    assert!(failure_of(&mut a.exchange.call(old_incarnation, JOB, Bytes::new())).await.contains("now belongs to"));
    assert!(b.incoming.is_empty());
}

#[tokio::test]
async fn calls_to_unknown_frozen_and_dying_nodes_end() {
    let (a, mut b) = TestNode::pair().await;
    let [unknown, frozen] = [3, 4].map(|seat| NodeId { seat, incarnation: 1 });
    let never_accepts = TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.exchange.set_peers([(b.id, b.address), (frozen, never_accepts.local_addr().unwrap())]);
    let mut calls = [unknown, frozen, b.id].map(|to| a.exchange.call(to, JOB, Bytes::new()));
    let mut other_end = b.next_call().await;
    drop(b);
    for call in calls.iter_mut().chain([&mut other_end]) {
        failure_of(call).await;
        assert!(call.send(Bytes::new()).await.is_err());
    }
}

#[tokio::test]
async fn a_flipped_bit_drops_the_connection_and_delivers_nothing() {
    let message = Frame::Message("intact".into());
    for byte in 0..message.wire_bytes() {
        let (a, mut b) = (TestNode::start(1).await, TestNode::start(2).await);
        let proxy = Proxy::between(&a, &b).await;
        let (mut call, mut other_end) = (a.call(&b), b.next_call().await);
        let carried_bytes = proxy.outward.lock().carried.len();
        proxy.outward.lock().flip_bit = Some((carried_bytes + byte) * 8 + byte % 8);
        a.exchange.send(b.id, "intact".into());
        assert!(failure_of(&mut other_end).await.contains("CRC"));
        failure_of(&mut call).await;
        assert!(b.incoming.is_empty());
        check_recovery(&a, &mut b).await;
    }
}

#[test]
fn a_length_beyond_the_bound_is_refused_even_with_a_good_crc() {
    let mut wire = Vec::new();
    Frame::Message(vec![0; MAX_CONTROL_BYTES + 1].into()).encode(&mut wire);
    assert!(FrameHeader::decode(wire.first_chunk::<HEADER_BYTES>().unwrap()).is_err());
}

async fn check_one_way_partition(dialler: u32, listener: u32, cut_outward: bool) {
    let (a, mut b) = (TestNode::start(dialler).await, TestNode::start(listener).await);
    let proxy = Proxy::between(&a, &b).await;
    let (mut call, mut other_end) = (a.call(&b), b.next_call().await);
    let direction = if cut_outward { &proxy.outward } else { &proxy.backward };
    direction.lock().cut = true;
    let reasons = [failure_of(&mut call).await, failure_of(&mut other_end).await];
    assert!(reasons.iter().any(|why| why.contains("silent")), "{reasons:?}");
    direction.lock().cut = false;
    check_recovery(&a, &mut b).await;
}

#[tokio::test]
async fn a_one_way_partition_ends_calls_at_both_ends_and_heals() {
    let cases = [(1, 2, true), (1, 2, false), (2, 1, true), (2, 1, false)];
    futures::future::join_all(cases.map(|(a, b, cut_outward)| check_one_way_partition(a, b, cut_outward))).await;
}

#[tokio::test]
async fn a_quiet_call_survives_and_so_does_a_pause_of_the_process() {
    let (a, mut b) = TestNode::pair().await;
    let (mut call, mut other_end) = (a.call(&b), b.next_call().await);
    tokio::time::sleep(Duration::from_secs(3)).await;
    // The runtime has one thread, so this stops both nodes.
    std::thread::sleep(Duration::from_secs(3));
    call.send("still here".into()).await.unwrap();
    assert_eq!(other_end.recv().await.unwrap().unwrap(), "still here");
}

#[tokio::test]
async fn heartbeats_stop_once_calls_have_ended() {
    let (a, mut b) = TestNode::pair().await;
    a.exchange.send(b.id, Bytes::new());
    b.next_message().await;
    let mut call = a.call(&b);
    call.send(pattern(1000)).await.unwrap();
    drop((call, b.next_call().await));
    let links = [a.exchange.peers.link_to(b.id), b.exchange.peers.link_to(a.id)];
    eventually(async {
        while links.iter().any(|link| link.needs_heartbeats()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert!(links.iter().all(|link| !link.broken.is_cancelled()));
}
