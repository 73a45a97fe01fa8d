//! One client's connection, as a sequence of messages. `pgwire` encodes and decodes all but rows.
//!
//! Invariant: each direction buffers at most one large message, and a little more.

use std::io;

use bytes::BytesMut;
use firstlight_transport::{Channel, Tls};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::startup::{GssEncRequest, SslRequest};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use super::error::{COLUMNS_CHANGED, Error, Result, code};
use crate::admission::holdings::Holding;

/// The largest message that a client may send: the same limit as for a query over HTTP.
const MESSAGE_BYTES_MAX: usize = 2 << 20;

/// Input of up to this size is not charged to its user, so that an ordinary query is never refused.
pub(super) const EXEMPT_BYTES: usize = 8 << 10;

/// Output is flushed once this much is buffered.
const BATCH_BYTES: usize = 64 << 10;

/// An error may quote a long line of a query. It is truncated to this, since clients reject a very long one.
const REPORT_BYTES_MAX: usize = 8 << 10;

pub(super) fn too_much_held() -> Error {
    let why = "this user's sessions hold all the statements that they may on this node; close some, or some sessions";
    Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, why)
}

pub(super) struct Wire {
    channel: Channel,
    inbox: BytesMut,
    /// The most that the inbox has held since it was last empty. `None` until the client has logged in.
    holding: Option<Holding>,
    outbox: io::Cursor<Vec<u8>>,
    decoding: DecodeContext,
    /// Why a message could not be encoded. The client would miss it, so nothing more is sent.
    encode_error: Option<String>,
}

impl Wire {
    /// Negotiates TLS, if the client asks for it and the node has it. GSSAPI encryption is declined.
    pub(super) async fn open(mut socket: TcpStream, tls: &Tls) -> io::Result<Wire> {
        // Exactly one request is read before the handshake, so bytes that were injected in plain text behind it cannot
        // pass for encrypted ones.
        let mut head = [0; 8];
        let (channel, inbox) = loop {
            socket.read_exact(&mut head).await?;
            if SslRequest::is_ssl_request_packet(&head) && tls.is_on() {
                socket.write_all(b"S").await?;
                break (tls.accept_client(socket).await?, BytesMut::new());
            } else if SslRequest::is_ssl_request_packet(&head) || GssEncRequest::is_gss_enc_request_packet(&head) {
                socket.write_all(b"N").await?;
            } else {
                break (Either::Left(socket), BytesMut::from(&head[..]));
            }
        };
        let mut decoding = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        decoding.awaiting_frontend_ssl = false;
        Ok(Wire { channel, inbox, holding: None, outbox: io::Cursor::default(), decoding, encode_error: None })
    }

    /// Charges long messages to `holding` from now on, while they arrive.
    pub(super) fn charge_to(&mut self, holding: Holding) {
        self.holding = Some(holding);
    }

    /// Whether the user has room for what the inbox holds. An empty one gives back the memory that it has grown to.
    fn charge_inbox(&mut self) -> bool {
        let Some(holding) = &mut self.holding else { return true };
        if self.inbox.is_empty() && holding.bytes() > 0 {
            self.inbox = BytesMut::new();
            return holding.resize(0);
        }
        holding.resize(holding.bytes().max(self.inbox.len().saturating_sub(EXEMPT_BYTES)))
    }

    pub(super) fn is_encrypted(&self) -> bool {
        matches!(self.channel, Either::Right(_))
    }

    /// The client's next message. `None` once it has hung up.
    pub(super) async fn next(&mut self) -> Result<Option<Request>> {
        loop {
            if let Some(request) = Request::decode(&mut self.inbox, &self.decoding).map_err(broken)? {
                // The message after the startup is the password, to which `pgwire` applies a smaller size limit.
                self.decoding.authentication_in_progress = std::mem::take(&mut self.decoding.awaiting_frontend_startup);
                return Ok(Some(request));
            }
            if self.inbox.len() > MESSAGE_BYTES_MAX {
                return Err(broken("a message is over the 2 MiB that it may be"));
            }
            if !self.charge_inbox() {
                return Err(too_much_held());
            }
            if !self.read().await {
                return Ok(None);
            }
        }
    }

    /// Completes if the client hangs up. Messages that it pipelines meanwhile are buffered, up to the size limit.
    pub(super) async fn hung_up(&mut self) {
        while self.inbox.len() <= MESSAGE_BYTES_MAX && self.charge_inbox() {
            if !self.read().await {
                return;
            }
        }
        std::future::pending().await
    }

    async fn read(&mut self) -> bool {
        self.inbox.reserve(4 << 10);
        matches!(self.channel.read_buf(&mut self.inbox).await, Ok(1..))
    }

    /// Buffers a message until the next flush.
    pub(super) fn put(&mut self, message: impl Message) {
        let mut encoded = BytesMut::new();
        match message.encode(&mut encoded) {
            Ok(()) => self.outbox().extend_from_slice(&encoded),
            Err(error) => self.encode_error = Some(error.to_string()),
        }
    }

    /// The buffer itself, for a caller that writes whole messages into it.
    pub(super) fn outbox(&mut self) -> &mut Vec<u8> {
        self.outbox.get_mut()
    }

    /// Buffers an `ErrorResponse` or a `NoticeResponse`, according to `severity`.
    pub(super) fn report(&mut self, severity: &str, Error { code, mut message, position }: Error) {
        message.truncate(message.floor_char_boundary(REPORT_BYTES_MAX));
        // Fields are NUL-terminated, so a NUL inside one would corrupt the message.
        let message = message.replace('\0', " ");
        let (message, hint) = message.split_once("\nHint: ").map_or((&*message, None), |(it, hint)| (it, Some(hint)));
        let fields = [(b'S', severity), (b'V', severity), (b'C', code), (b'M', message)];
        // Drivers know this error by the name of the routine that raises it in PostgreSQL.
        let routine = (message == COLUMNS_CHANGED).then_some((b'R', "RevalidateCachedQuery"));
        let fields = fields
            .into_iter()
            .chain(routine)
            .chain(hint.map(|hint| (b'H', hint)))
            .map(|(tag, text)| (tag, text.to_owned()));
        let fields = fields.chain(position.map(|position| (b'P', position.to_string()))).collect();
        match severity {
            "ERROR" | "FATAL" => self.put(ErrorResponse::new(fields)),
            _ => self.put(NoticeResponse::new(fields)),
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.outbox.get_ref().len() >= BATCH_BYTES
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        if let Some(encode_error) = &self.encode_error {
            return Err(broken(encode_error));
        }
        // The cursor keeps its place if this is cancelled, so no byte is sent twice.
        self.channel.write_all_buf(&mut self.outbox).await.map_err(broken)?;
        self.outbox.set_position(0);
        self.outbox().clear();
        self.outbox().shrink_to(4 * BATCH_BYTES);
        self.channel.flush().await.map_err(broken)
    }

    pub(super) async fn close(&mut self) -> Result<()> {
        self.flush().await?;
        self.channel.shutdown().await.map_err(broken)
    }
}

fn broken(why: impl std::fmt::Display) -> Error {
    Error::new(code::PROTOCOL_VIOLATION, format!("the connection cannot go on: {why}"))
}
