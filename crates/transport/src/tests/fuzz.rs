//! Fuzzes a connection whose peer has passed the handshake, and then sends arbitrary frames.

use firstlight_fuzzer::fuzz;

use super::*;
use crate::connection::carry;
use crate::frame::{CallId, Frame, HEADER_BYTES};
use crate::link::Link;

/// Recomputes every frame's two CRCs, so that mutations get past them and reach the decoder.
fn reseal(mut wire: &mut [u8]) {
    while let Some((header, rest)) = wire.split_first_chunk_mut::<HEADER_BYTES>() {
        let length = rest.len().min(u32::from_le_bytes(*header[17..].first_chunk().unwrap()) as usize);
        header[21..25].copy_from_slice(&crc32fast::hash(&rest[..length]).to_le_bytes());
        let crc = crc32fast::hash(&header[..25]);
        header[25..].copy_from_slice(&crc.to_le_bytes());
        wire = &mut rest[length..];
    }
}

#[test]
fn frames_of_any_kind_in_any_order() {
    let (call, fragment, mut sample) = (CallId::opened_here(1), Bytes::from_static(b"half"), Vec::new());
    let frames = [
        Frame::Ping,
        Frame::Open { call, job: JOB, header: fragment.clone() },
        Frame::Data { call, total_bytes: 8, fragment: fragment.clone() },
        Frame::Credit { call, wanted: 1 },
        Frame::Data { call, total_bytes: 8, fragment: fragment.clone() },
        Frame::End { call, finished: true },
        Frame::Stop { call },
        Frame::Message(fragment),
    ];
    frames.iter().for_each(|frame| frame.encode(&mut sample));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    fuzz(100_000, vec![sample], |mut wire| {
        reseal(&mut wire);
        let (link, (arrivals, incoming)) = (Link::new(NodeId { seat: 1, incarnation: 1 }), mpsc::channel(64));
        runtime.block_on(carry(&link, tokio::io::join(&wire[..], tokio::io::sink()), &arrivals, &Default::default()));
        incoming.len() > 1
    });
}
