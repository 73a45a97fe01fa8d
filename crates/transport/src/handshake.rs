//! Proves to each end of a new connection which node is at the other, and that it knows the cluster's secret.
//!
//! Both ends send a greeting with a fresh nonce, and then a keyed hash of both greetings and their own role. So the
//! secret never travels, and a proof cannot be replayed or reflected. The dialler proves itself first, so a stranger who
//! dials in gets nothing to guess the secret from. Off loopback, all of this is inside mutual TLS.

use std::io::{self, ErrorKind};

use bytes::{Buf, BufMut};
use firstlight_model::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Tls;

const MAGIC: u64 = u64::from_le_bytes(*b"1stlight");
/// Changes whenever the handshake or the frames do.
const WIRE_VERSION: u32 = 1;
const NONCE_BYTES: usize = 16;
const GREETING_BYTES: usize = 20 + NONCE_BYTES;

const DIALLER: u8 = b'd';
const LISTENER: u8 = b'l';

/// This node's name, and the key that proves it.
pub(crate) struct Identity {
    pub(crate) id: NodeId,
    pub(crate) tls: Tls,
    key: [u8; blake3::KEY_LEN],
}

impl Identity {
    pub(crate) fn new(id: NodeId, secret: &[u8], tls: Tls) -> Self {
        Self { id, tls, key: blake3::derive_key("firstlight exchange handshake", secret) }
    }

    /// Shakes hands on a connection that this node made to reach `meant`.
    pub(crate) async fn dial(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        meant: NodeId,
    ) -> io::Result<()> {
        let (ours, theirs, peer) = self.swap_greetings(stream).await?;
        if peer != meant {
            return Err(refused(format!("its address now belongs to node {peer}")));
        }
        send(stream, self.proof(DIALLER, &ours, &theirs).as_bytes()).await?;
        expect_proof(stream, self.proof(LISTENER, &ours, &theirs)).await
    }

    /// Shakes hands on a connection that came in, and says who made it.
    pub(crate) async fn answer(&self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<NodeId> {
        let (ours, theirs, peer) = self.swap_greetings(stream).await?;
        expect_proof(stream, self.proof(DIALLER, &theirs, &ours)).await?;
        if peer == self.id {
            return Err(refused(format!("another process claims to be this node, {peer}")));
        }
        send(stream, self.proof(LISTENER, &theirs, &ours).as_bytes()).await?;
        Ok(peer)
    }

    /// Returns our greeting, theirs, and who they claim to be.
    async fn swap_greetings(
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
