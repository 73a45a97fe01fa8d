//! Carries a link's frames over any byte stream, until the stream fails or the peer falls silent.
//!
//! Reading never waits for writing, nor for the node to take what has arrived, so two peers cannot deadlock. Silence is
//! counted in this node's own heartbeats rather than by the clock, so a pause of this process is not blamed on the
//! peer.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;

use crate::frame::{FrameHeader, HEADER_BYTES, MAX_FRAGMENT_BYTES};
use crate::link::{Incoming, Link};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(250);
/// After this many heartbeats of silence, the peer is pinged.
const PING_AT_SILENT_HEARTBEATS: u32 = 2;

/// How long a peer may be silent before its link is closed. The node's failure detector adjusts it.
pub(crate) struct SilenceTimeout {
    millis: AtomicU64,
}

impl SilenceTimeout {
    pub(crate) fn get(&self) -> Duration {
        Duration::from_millis(self.millis.load(Ordering::Relaxed))
    }

    pub(crate) fn set(&self, timeout: Duration) {
        self.millis.store(timeout.as_millis() as u64, Ordering::Relaxed);
    }
}

impl Default for SilenceTimeout {
    fn default() -> SilenceTimeout {
        SilenceTimeout { millis: AtomicU64::new(2000) }
    }
}

/// Reads, writes and sends heartbeats on `stream`, until the link is closed. The first error closes it.
pub(crate) async fn carry(
    link: &Arc<Link>,
    stream: impl AsyncRead + AsyncWrite,
    arrivals: &mpsc::Sender<Incoming>,
    silence_timeout: &SilenceTimeout,
) {
    let (source, sink) = tokio::io::split(stream);
    // How many heartbeats have passed since anything arrived from the peer. Idle time is not counted.
    let silent_heartbeats = &AtomicU32::new(0);
    let Err(error) = tokio::select! {
        stopped = read_frames(link, source, arrivals, silent_heartbeats) => stopped,
        stopped = write_frames(link, sink) => stopped,
        stopped = send_heartbeats(link, silent_heartbeats, silence_timeout) => stopped,
        () = link.broken.cancelled() => return,
    };
    match error.kind() {
        ErrorKind::UnexpectedEof => link.close("it closed the connection"),
        ErrorKind::InvalidData => {
            tracing::warn!(peer = %link.peer, %error, "dropping a connection; if this recurs, check the network");
            link.close(error);
        }
        _ => link.close(error),
    }
}

/// Carries a node's link to itself. Messages are handed over whole, without being copied.
pub(crate) async fn loop_back(link: &Arc<Link>, arrivals: &mpsc::Sender<Incoming>) {
    loop {
        while let Some(frame) = link.next_frame(usize::MAX) {
            link.on_frame(frame, arrivals);
            // Nothing else in this loop yields to the runtime while frames keep coming.
            tokio::task::coop::consume_budget().await;
        }
        link.may_have_frames.notified().await;
    }
}

async fn read_frames(
    link: &Arc<Link>,
    source: impl AsyncRead + Unpin,
    arrivals: &mpsc::Sender<Incoming>,
    silent_heartbeats: &AtomicU32,
) -> io::Result<Infallible> {
    let mut source = BufReader::new(source);
    loop {
        let mut header = [0; HEADER_BYTES];
        source.read_exact(&mut header).await?;
        silent_heartbeats.store(0, Ordering::Relaxed);
        let header = FrameHeader::decode(&header)?;
        let mut payload = Vec::with_capacity(header.payload_bytes);
        while payload.len() < header.payload_bytes {
            if !payload.is_empty() {
                // On a slow network the peer's pings are queued behind this long frame, so it gets no pongs. Our own
                // pings tell it that we are alive.
                link.request_ping();
            }
            let missing_bytes = (header.payload_bytes - payload.len()) as u64;
            if (&mut source).take(missing_bytes).read_buf(&mut payload).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            silent_heartbeats.store(0, Ordering::Relaxed);
        }
        link.on_frame(header.into_frame(payload.into())?, arrivals);
    }
}

async fn write_frames(link: &Link, mut sink: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
    loop {
        // Small frames are coalesced into one write.
        let mut batch = Vec::new();
        while batch.len() < MAX_FRAGMENT_BYTES
            && let Some(frame) = link.next_frame(MAX_FRAGMENT_BYTES)
        {
            frame.encode(&mut batch);
        }
        if batch.is_empty() {
            sink.flush().await?;
            link.may_have_frames.notified().await;
        } else {
            sink.write_all(&batch).await?;
            // Reading shares this task, and must not wait for a long run of writes.
            if batch.len() >= MAX_FRAGMENT_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }
}

async fn send_heartbeats(
    link: &Link,
    silent_heartbeats: &AtomicU32,
    timeout: &SilenceTimeout,
) -> io::Result<Infallible> {
    loop {
        // An idle link has no heartbeats, so a large cluster at rest sends next to nothing.
        while !link.needs_heartbeats() {
            link.may_need_heartbeats.notified().await;
            silent_heartbeats.store(0, Ordering::Relaxed);
        }
        tokio::time::sleep(HEARTBEAT_PERIOD).await;
        let silent = silent_heartbeats.fetch_add(1, Ordering::Relaxed) + 1;
        let silence = HEARTBEAT_PERIOD * silent;
        if silence >= timeout.get() {
            return Err(io::Error::new(ErrorKind::TimedOut, format!("it has been silent for {silence:?}")));
        }
        // Only silence causes a ping. Pinging at every heartbeat would add load to a busy cluster, whose calls would
        // then stay open for longer and cause yet more pings.
        if link.take_ping_request() || silent == PING_AT_SILENT_HEARTBEATS {
            link.ping();
        }
    }
}
