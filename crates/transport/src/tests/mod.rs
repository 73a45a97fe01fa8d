//! Tests of the transport on real loopback sockets, and the harness that they share.

mod calls;
mod faults;
mod flow_control;
mod fuzz;
mod proxy;

use std::time::Duration;

use firstlight_model::Failure;

use super::*;

const JOB: JobId = JobId(1);
const SECRET: &[u8] = b"the cluster's secret";

struct TestNode {
    id: NodeId,
    address: SocketAddr,
    exchange: Exchange,
    incoming: mpsc::Receiver<Incoming>,
}

impl TestNode {
    async fn start(seat: u32) -> Self {
        Self::start_as(NodeId { seat, incarnation: 1 }, SECRET).await
    }

    async fn start_as(id: NodeId, secret: &[u8]) -> Self {
        Self::start_with(id, secret, Tls::default()).await
    }

    async fn start_with(id: NodeId, secret: &[u8], tls: Tls) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (exchange, incoming) = Exchange::start(listener, id, secret, tls);
        Self { id, address, exchange, incoming }
    }

    /// Two nodes that know each other's addresses.
    async fn pair() -> (Self, Self) {
        let (a, b) = (Self::start(1).await, Self::start(2).await);
        a.exchange.set_peers([(b.id, b.address)]);
        b.exchange.set_peers([(a.id, a.address)]);
        (a, b)
    }

    fn call(&self, to: &Self) -> Call {
        self.exchange.call(to.id, JOB, Bytes::new())
    }

    async fn next_message(&mut self) -> Bytes {
        match eventually(self.incoming.recv()).await.unwrap() {
            Incoming::Message { bytes, .. } => bytes,
            other => panic!("expected a message, and got {other:?}"),
        }
    }

    async fn next_call(&mut self) -> Call {
        match eventually(self.incoming.recv()).await.unwrap() {
            Incoming::Call { call, .. } => call,
            other => panic!("expected a call, and got {other:?}"),
        }
    }
}

/// Turns a hang into a failure. No passing test comes near it.
async fn eventually<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("it never happened")
}

async fn failure_of(call: &mut Call) -> String {
    match eventually(call.recv()).await {
        Err(Failure::Transient(why)) => why,
        other => panic!("expected a transient failure, and got {other:?}"),
    }
}

/// Test data in which a fragment that is lost, repeated or reordered would show.
fn pattern(length: usize) -> Bytes {
    (0..length).map(|index| (index ^ (index >> 8) ^ (index >> 16) ^ length) as u8).collect()
}

async fn echo(mut call: Call) -> Result<(), Failure> {
    while let Some(message) = call.recv().await? {
        call.send(message).await?;
    }
    call.finish();
    Ok(())
}
