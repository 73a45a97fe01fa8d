//! Carries a link's frames over any byte stream, until the stream fails or the peer falls silent.
//!
//! Reading never waits for writing, nor for the node, so two peers cannot block each other. Silence is counted in our own
//! heartbeats, not by the clock: if this process is paused, that is not held against the peer.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;

use crate::Incoming;
use crate::frame::{HEADER_BYTES, Header, MAX_PIECE_BYTES};
use crate::link::Link;

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(250);
const PING_AT_SILENT_HEARTBEATS: u32 = 2;
const SUSPECT_SILENT_HEARTBEATS: u32 = 5;
const MAX_SILENT_HEARTBEATS: u32 = 8;

pub(crate) fn is_silent(link: &Link) -> bool {
    link.silent_heartbeats.load(Ordering::Relaxed) >= SUSPECT_SILENT_HEARTBEATS
}

/// Runs until the link is broken.
pub(crate) async fn carry(link: &Arc<Link>, stream: impl AsyncRead + AsyncWrite, arrivals: &mpsc::Sender<Incoming>) {
    let (source, sink) = tokio::io::split(stream);
    let silent_heartbeats = &link.silent_heartbeats;
    let Err(error) = tokio::select! {
        stopped = read_frames(link, source, arrivals, silent_heartbeats) => stopped,
        stopped = write_frames(link, sink) => stopped,
        stopped = beat(link, silent_heartbeats) => stopped,
        () = link.broken.cancelled() => return,
    };
    match error.kind() {
        ErrorKind::UnexpectedEof => link.break_off("it closed the connection"),
        ErrorKind::InvalidData => {
            tracing::warn!(peer = %link.peer, %error, "dropping a connection; if this recurs, check the network");
            link.break_off(error);
        }
        _ => link.break_off(error),
    }
}

/// Carries a node's link to itself. Messages are handed over whole, without being copied.
pub(crate) async fn loop_back(link: &Arc<Link>, arrivals: &mpsc::Sender<Incoming>) {
    loop {
        while let Some(frame) = link.next_frame(usize::MAX) {
            link.on_frame(frame, arrivals);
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
        let header = Header::decode(&header)?;
        let mut payload = Vec::with_capacity(header.payload_bytes);
        while payload.len() < header.payload_bytes {
            if !payload.is_empty() {
                // The peer's own pings are behind this long frame, so it needs ours to know that we are here.
                link.owe_a_ping();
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
        let mut batch = Vec::new();
        while batch.len() < MAX_PIECE_BYTES
            && let Some(frame) = link.next_frame(MAX_PIECE_BYTES)
        {
            frame.encode(&mut batch);
        }
        if batch.is_empty() {
            sink.flush().await?;
            link.may_have_frames.notified().await;
        } else {
            sink.write_all(&batch).await?;
            // Reading shares this task, and must not wait for a long run of writes.
            if batch.len() >= MAX_PIECE_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }
}

async fn beat(link: &Link, silent_heartbeats: &AtomicU32) -> io::Result<Infallible> {
    loop {
        while !link.expects_answer() {
            link.may_expect_answer.notified().await;
            silent_heartbeats.store(0, Ordering::Relaxed);
        }
        tokio::time::sleep(HEARTBEAT_PERIOD).await;
        let silent = silent_heartbeats.fetch_add(1, Ordering::Relaxed) + 1;
        if silent >= MAX_SILENT_HEARTBEATS {
            let silence = HEARTBEAT_PERIOD * MAX_SILENT_HEARTBEATS;
            return Err(io::Error::new(ErrorKind::TimedOut, format!("it has been silent for {silence:?}")));
        }
        // Were every heartbeat a ping, a busy cluster's calls would stay open for longer, and so make it busier still.
        if link.take_debt_of_a_ping() || silent == PING_AT_SILENT_HEARTBEATS {
            link.ping();
        }
    }
}
