//! Mutual challenge-response authentication: each end of a new connection proves which node it is, and that it knows
//! the cluster's secret.
//!
//! Both ends send a greeting with a fresh nonce, and then a keyed hash of both greetings and their own role. So the
//! secret is never sent, and a proof cannot be replayed or reflected. The dialler proves itself first, so an attacker
//! who dials in gets no hash to guess the secret from. Off loopback, all of this happens inside mutual TLS.

use std::io::{self, ErrorKind};

use bytes::{Buf, BufMut};
use firstlight_model::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::tls::Tls;

const MAGIC: u64 = u64::from_le_bytes(*b"1stlight");
/// Changes whenever the handshake or the frames do.
const WIRE_VERSION: u32 = 1;
const NONCE_BYTES: usize = 16;
/// The magic number, the wire version and the node's id take 20 bytes.
const GREETING_BYTES: usize = 20 + NONCE_BYTES;

const DIALLER: u8 = b'd';
const LISTENER: u8 = b'l';

/// This node's id, and the keys that prove it.
pub(crate) struct Credentials {
    pub(crate) id: NodeId,
    pub(crate) tls: Tls,
    key: [u8; blake3::KEY_LEN],
}

impl Credentials {
    pub(crate) fn new(id: NodeId, secret: &[u8], tls: Tls) -> Self {
        Self { id, tls, key: blake3::derive_key("firstlight exchange handshake", secret) }
    }

    /// Performs the handshake on a connection that this node opened to reach the node `expected`.
    pub(crate) async fn dial(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        expected: NodeId,
    ) -> io::Result<()> {
        let (ours, theirs, peer) = self.exchange_greetings(stream).await?;
        // A restarted node often has its old address, but must get nothing that was meant for its old incarnation.
        if peer != expected {
            return Err(refused(format!("its address now belongs to node {peer}")));
        }
        send(stream, self.proof(DIALLER, &ours, &theirs).as_bytes()).await?;
        expect_proof(stream, self.proof(LISTENER, &ours, &theirs)).await
    }

    /// Performs the handshake on an accepted connection, and returns the authenticated peer.
    pub(crate) async fn answer(&self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<NodeId> {
        let (ours, theirs, peer) = self.exchange_greetings(stream).await?;
        expect_proof(stream, self.proof(DIALLER, &theirs, &ours)).await?;
        if peer == self.id {
            return Err(refused(format!("another process claims to be this node, {peer}")));
        }
        send(stream, self.proof(LISTENER, &theirs, &ours).as_bytes()).await?;
        Ok(peer)
    }

    /// Returns our greeting, the peer's, and the id that the peer claims.
    async fn exchange_greetings(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<(Vec<u8>, Vec<u8>, NodeId)> {
        let mut ours = Vec::with_capacity(GREETING_BYTES);
        ours.put_u64_le(MAGIC);
        ours.put_u32_le(WIRE_VERSION);
        ours.put_u32_le(self.id.seat);
        ours.put_u32_le(self.id.incarnation);
        ours.put_slice(&rand::random::<[u8; NONCE_BYTES]>());
        send(stream, &ours).await?;

        let mut theirs = vec![0; GREETING_BYTES];
        stream.read_exact(&mut theirs).await?;
        let mut fields = theirs.as_slice();
        if fields.get_u64_le() != MAGIC {
            return Err(refused("it is not a Firstlight node's exchange port, or only one of us uses TLS".to_owned()));
        }
        let version = fields.get_u32_le();
        if version != WIRE_VERSION {
            return Err(refused(format!(
                "it speaks wire version {version}, not {WIRE_VERSION}; run one release everywhere"
            )));
        }
        let peer = NodeId { seat: fields.get_u32_le(), incarnation: fields.get_u32_le() };
        Ok((ours, theirs, peer))
    }

    fn proof(&self, role: u8, diallers_greeting: &[u8], listeners_greeting: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.key, &[&[role], diallers_greeting, listeners_greeting].concat())
    }
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn expect_proof(stream: &mut (impl AsyncRead + Unpin), expected: blake3::Hash) -> io::Result<()> {
    let mut proof = [0; blake3::OUT_LEN];
    // Hashes are compared in constant time.
    if stream.read_exact(&mut proof).await.is_ok() && expected == proof {
        return Ok(());
    }
    Err(refused(
        "the handshake failed; it has another cluster's secret, so check that it uses the same metadata store"
            .to_owned(),
    ))
}

fn refused(why: String) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, why)
}
