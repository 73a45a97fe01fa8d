//! One client's connection, as messages. `pgwire` reads and writes them.
//!
//! Invariant: each way, at most one large message is held, and a little more.

use std::io;

use bytes::BytesMut;
use firstlight_transport::{Channel, Tls};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::startup::{GssEncRequest, SslRequest};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use super::error::{Error, Result, code};

/// As for a query over HTTP.
const MESSAGE_BYTES_MAX: usize = 2 << 20;

const BATCH_BYTES: usize = 64 << 10;

/// Errors that quote a long line of a query are cut, since clients refuse a long one.
const REPORT_BYTES_MAX: usize = 8 << 10;

pub(super) struct Wire {
    channel: Channel,
    inbox: BytesMut,
    outbox: BytesMut,
    stage: DecodeContext,
    /// Why a message could not be written. Nothing may be sent after that.
    fault: Option<String>,
}

impl Wire {
    /// Settles whether the connection is encrypted.
    pub(super) async fn open(mut socket: TcpStream, tls: &Tls) -> io::Result<Wire> {
        // No byte more is read, so nothing that was sent in plain text can pass for encrypted.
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
        let mut stage = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        stage.awaiting_frontend_ssl = false;
        Ok(Wire { channel, inbox, outbox: BytesMut::new(), stage, fault: None })
    }

    pub(super) fn is_encrypted(&self) -> bool {
        matches!(self.channel, Either::Right(_))
    }

    /// `None` once the client has hung up.
    pub(super) async fn next(&mut self) -> Result<Option<Request>> {
        loop {
            if let Some(request) = Request::decode(&mut self.inbox, &self.stage).map_err(broken)? {
                // Whatever follows the first message is a password, and must be short.
                self.stage.authentication_in_progress = std::mem::take(&mut self.stage.awaiting_frontend_startup);
                return Ok(Some(request));
            }
            if self.inbox.len() > MESSAGE_BYTES_MAX {
                return Err(broken("a message is over the 2 MiB that it may be"));
            }
            if !self.read().await {
                return Ok(None);
            }
        }
    }

    /// Returns if the client hangs up. What it sends meanwhile is kept.
    pub(super) async fn hung_up(&mut self) {
        while self.inbox.len() <= MESSAGE_BYTES_MAX {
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

    /// Holds a message until the next flush.
    pub(super) fn put(&mut self, message: impl Message) {
        if let Err(error) = message.encode(&mut self.outbox) {
            self.fault = Some(error.to_string());
        }
    }

    /// Holds an error or a notice, according to its severity.
    pub(super) fn report(&mut self, severity: &str, Error { code, mut message, position }: Error) {
        message.truncate(message.floor_char_boundary(REPORT_BYTES_MAX));
        let message = message.replace('\0', " ");
        let (message, hint) = message.split_once("\nHint: ").map_or((&*message, None), |(it, hint)| (it, Some(hint)));
        let fields = [(b'S', severity), (b'V', severity), (b'C', code), (b'M', message)];
        let fields = fields.into_iter().chain(hint.map(|hint| (b'H', hint))).map(|(tag, text)| (tag, text.to_owned()));
        let fields = fields.chain(position.map(|position| (b'P', position.to_string()))).collect();
        match severity {
            "ERROR" | "FATAL" => self.put(ErrorResponse::new(fields)),
            _ => self.put(NoticeResponse::new(fields)),
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.outbox.len() >= BATCH_BYTES
    }

    pub(super) async fn flush(&mut self) -> Result<()> {
        if let Some(fault) = &self.fault {
            return Err(broken(fault));
        }
        self.channel.write_all_buf(&mut self.outbox).await.map_err(broken)?;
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
