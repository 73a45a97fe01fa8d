//! A TCP proxy between two nodes that can flip a bit, or drop all traffic in one direction.

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::*;

#[derive(Default)]
pub(super) struct Direction {
    pub(super) carried: Vec<u8>,
    /// Which bit to flip, counting all that this direction has carried.
    pub(super) flip_bit: Option<usize>,
    /// Loses everything, even the closing of the connection.
    pub(super) cut: bool,
}

pub(super) struct Proxy {
    pub(super) outward: Arc<Mutex<Direction>>,
    pub(super) backward: Arc<Mutex<Direction>>,
}

impl Proxy {
    /// Makes `from` reach `to` only through the proxy.
    pub(super) async fn between(from: &TestNode, to: &TestNode) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        from.exchange.set_peers([(to.id, listener.local_addr().unwrap())]);
        let proxy = Self { outward: Arc::default(), backward: Arc::default() };
        let (outward, backward, target) = (proxy.outward.clone(), proxy.backward.clone(), to.address);
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let (near, far) = (near.into_split(), TcpStream::connect(target).await.unwrap().into_split());
                tokio::spawn(relay(near.0, far.1, outward.clone()));
                tokio::spawn(relay(far.0, near.1, backward.clone()));
            }
        });
        proxy
    }
}

async fn relay(mut source: OwnedReadHalf, mut sink: OwnedWriteHalf, direction: Arc<Mutex<Direction>>) {
    loop {
        let mut bytes = Vec::with_capacity(1 << 16);
        let is_open = source.read_buf(&mut bytes).await.is_ok_and(|length| length > 0);
        if direction.lock().cut {
            return std::future::pending().await;
        }
        direction.lock().carry(&mut bytes);
        if !is_open || sink.write_all(&bytes).await.is_err() {
            return;
        }
    }
}

impl Direction {
    fn carry(&mut self, bytes: &mut [u8]) {
        if let Some(bit) = self.flip_bit
            && let Some(byte) = (bit / 8).checked_sub(self.carried.len()).and_then(|index| bytes.get_mut(index))
        {
            *byte ^= 1 << (bit % 8);
        }
        self.carried.extend_from_slice(bytes);
    }
}
