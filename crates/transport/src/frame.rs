//! The wire format of a connection after its handshake.
//!
//! A frame is a header of fixed size and a payload. The header holds the payload's CRC, and has a CRC of its own, which
//! is checked before the payload's length is trusted.

use std::io::{self, ErrorKind};

use bytes::{Buf, BufMut, Bytes};
use firstlight_model::JobId;

/// The largest message, and the largest header of a call.
pub const MAX_CONTROL_BYTES: usize = 16 << 20;

/// The largest single message within a call.
pub const MAX_DATA_BYTES: usize = 1 << 30;

/// The kind (1 byte), the call (8), an argument (8), the payload's length (4) and CRC (4), and the header's CRC (4).
pub(crate) const HEADER_BYTES: usize = 29;

/// The most data in one frame. Longer messages are fragmented, so a control frame waits for about this much at most.
pub(crate) const MAX_FRAGMENT_BYTES: usize = 64 << 10;

/// Identifies a call within one connection. It is even at the end that opened the call and odd at the other, so both
/// ends can open calls without agreeing on ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CallId(u64);

impl CallId {
    /// The `serial`-th call that this end opens.
    pub(crate) fn opened_here(serial: u64) -> Self {
        Self(serial << 1)
    }

    /// The id by which the peer knows the same call.
    pub(crate) fn at_other_end(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// The unit of transmission. A frame identifies its call by the id that the frame's sender uses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Frame {
    /// Asks for a [`Frame::Pong`], as a sign of life.
    Ping,
    Pong,
    Message(Bytes),
    /// Starts a call.
    Open {
        call: CallId,
        job: JobId,
        header: Bytes,
    },
    /// The next fragment of a call's message, which has `total_bytes` in all.
    Data {
        call: CallId,
        total_bytes: usize,
        fragment: Bytes,
    },
    /// No more data follows. If the sender has not `finished`, it was dropped, and the call is reset.
    End {
        call: CallId,
        finished: bool,
    },
    /// The reader has asked for the first `wanted` messages.
    Credit {
        call: CallId,
        wanted: u64,
    },
    /// The receiver has been dropped, so the peer should stop sending.
    Stop {
        call: CallId,
    },
}

const PING: u8 = 1;
const PONG: u8 = 2;
const MESSAGE: u8 = 3;
const OPEN: u8 = 4;
const DATA: u8 = 5;
const END: u8 = 6;
const CREDIT: u8 = 7;
const STOP: u8 = 8;

impl Frame {
    pub(crate) fn wire_bytes(&self) -> usize {
        HEADER_BYTES + self.fields().3.len()
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let (kind, call, argument, payload) = self.fields();
        let start = out.len();
        out.put_u8(kind);
        out.put_u64_le(call);
        out.put_u64_le(argument);
        out.put_u32_le(payload.len() as u32);
        out.put_u32_le(crc32fast::hash(payload));
        out.put_u32_le(crc32fast::hash(&out[start..]));
        out.put_slice(payload);
    }

    /// The frame's kind, call, argument and payload.
    fn fields(&self) -> (u8, u64, u64, &[u8]) {
        match self {
            Self::Ping => (PING, 0, 0, &[]),
            Self::Pong => (PONG, 0, 0, &[]),
            Self::Message(bytes) => (MESSAGE, 0, 0, bytes),
            Self::Open { call, job, header } => (OPEN, call.0, job.0, header),
            Self::Data { call, total_bytes, fragment } => (DATA, call.0, *total_bytes as u64, fragment),
            Self::End { call, finished } => (END, call.0, u64::from(*finished), &[]),
            Self::Credit { call, wanted } => (CREDIT, call.0, *wanted, &[]),
            Self::Stop { call } => (STOP, call.0, 0, &[]),
        }
    }
}

/// A header that has passed its checks.
pub(crate) struct FrameHeader {
    kind: u8,
    call: CallId,
    argument: u64,
    pub(crate) payload_bytes: usize,
    payload_crc: u32,
}

impl FrameHeader {
    pub(crate) fn decode(bytes: &[u8; HEADER_BYTES]) -> io::Result<Self> {
        let mut fields = &bytes[..];
        let header = Self {
            kind: fields.get_u8(),
            call: CallId(fields.get_u64_le()),
            argument: fields.get_u64_le(),
            payload_bytes: fields.get_u32_le() as usize,
            payload_crc: fields.get_u32_le(),
        };
        if crc32fast::hash(&bytes[..HEADER_BYTES - fields.len()]) != fields.get_u32_le() {
            return Err(damaged("a frame's header fails its CRC"));
        }
        let within_bounds = match header.kind {
            MESSAGE | OPEN => header.payload_bytes <= MAX_CONTROL_BYTES,
            DATA => header.payload_bytes <= MAX_FRAGMENT_BYTES && header.argument <= MAX_DATA_BYTES as u64,
            _ => header.payload_bytes == 0,
        };
        if within_bounds { Ok(header) } else { Err(damaged("a frame is too long")) }
    }

    pub(crate) fn into_frame(self, payload: Bytes) -> io::Result<Frame> {
        if crc32fast::hash(&payload) != self.payload_crc {
            return Err(damaged("a frame fails its CRC"));
        }
        let Self { call, argument, .. } = self;
        Ok(match self.kind {
            PING => Frame::Ping,
            PONG => Frame::Pong,
            MESSAGE => Frame::Message(payload),
            OPEN => Frame::Open { call, job: JobId(argument), header: payload },
            DATA => Frame::Data { call, total_bytes: argument as usize, fragment: payload },
            END => Frame::End { call, finished: argument != 0 },
            CREDIT => Frame::Credit { call, wanted: argument },
            STOP => Frame::Stop { call },
            _ => return Err(damaged("a frame is of no known kind")),
        })
    }
}

fn damaged(how: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, how)
}
