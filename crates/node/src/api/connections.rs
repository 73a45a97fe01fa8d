//! Clients' connections: how many, and for how long.
//!
//! Invariant: strangers cannot keep out anyone who has a token. A connection is a stranger's until a request on it has
//! shown a good one, and there is always room for another stranger, because the oldest makes way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use firstlight_transport::Tls;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::load::{Load, Place};
use super::refusal::Refused;
use crate::node::Context;

/// Beyond this, a connection waits in the kernel's queue.
pub(super) const CONNECTIONS_MAX: usize = 16_384;
const STRANGERS_MAX: usize = 2_048;

/// How long a connection may take over its handshake, or go without sending the head of a request.
const IDLE_MAX: Duration = Duration::from_secs(120);
const HEAD_BYTES_MAX: usize = 64 << 10;

const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A connection, as its requests see it.
#[derive(Default)]
pub(super) struct Connection {
    /// Its part of the share of the first user whose token it showed.
    place: Mutex<Option<Place>>,
    closed: CancellationToken,
}

impl Connection {
    /// Notes that it has shown a good token. If that user has too many connections, it stays a stranger's.
    pub(super) fn recognise(&self, load: &Load, user: &str) -> Result<(), Refused> {
        let mut place = self.place.lock();
        if place.is_none() {
            *place = Some(load.connect(user)?);
        }
        Ok(())
    }

    fn is_stranger(&self) -> bool {
        self.place.lock().is_none() && !self.closed.is_cancelled()
    }
}

pub(super) async fn accept(context: &Context, listener: TcpListener, tls: Tls, routes: Router) {
    accept_with(context, listener, |socket, connection| serve(socket, tls.clone(), routes.clone(), connection)).await;
}

/// Has `serve` attend to each connection, in whatever protocol.
pub(super) async fn accept_with<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    context: &Context,
    listener: TcpListener,
    serve: impl Fn(TcpStream, Arc<Connection>) -> F,
) {
    let room = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let mut strangers = VecDeque::<Arc<Connection>>::new();
    while let Ok(place) = room.clone().acquire_owned().await {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client; check the limit on open files");
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        if strangers.len() == STRANGERS_MAX {
            strangers.retain(|connection| connection.is_stranger());
        }
        if strangers.len() == STRANGERS_MAX {
            strangers.pop_front().inspect(|oldest| oldest.closed.cancel());
        }
        let connection = Arc::<Connection>::default();
        strangers.push_back(connection.clone());
        let serving = serve(socket, connection.clone());
        context.spawn(async move {
            if let Some(Err(error)) = connection.closed.run_until_cancelled(serving).await {
                tracing::debug!(%error, "a client's connection broke");
            }
            connection.closed.cancel();
            // The queue of strangers may hold on to the connection for long after it has closed.
            drop((place, connection.place.lock().take()));
        });
    }
}

async fn serve(socket: TcpStream, tls: Tls, routes: Router, connection: Arc<Connection>) -> anyhow::Result<()> {
    // An estimate is a small write, which must not wait for the acknowledgement of the last.
    socket.set_nodelay(true)?;
    let channel = timeout(IDLE_MAX, tls.accept_client(socket)).await??;
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(connection.clone());
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
    Ok(http.serve_connection(TokioIo::new(channel), service).await?)
}
