//! Serves HTTP/1.1 on each accepted connection, over TLS if the node has it.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use firstlight_node::api::Tasks;
use firstlight_transport::Tls;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::admission::connections::{self, Connection};
use crate::admission::replies::Watched;

/// How long a connection may spend on its TLS handshake, or go without sending a request's headers.
const IDLE_MAX: Duration = Duration::from_secs(120);
const HEAD_BYTES_MAX: usize = 64 << 10;

/// Serves `routes` until the node stops.
pub(crate) async fn serve(tasks: Tasks, listener: TcpListener, tls: Tls, routes: Router) {
    let serve = |socket, connection| serve_connection(socket, tls.clone(), routes.clone(), connection);
    connections::accept(&tasks, listener, serve).await;
}

async fn serve_connection(
    socket: TcpStream,
    tls: Tls,
    routes: Router,
    connection: Arc<Connection>,
) -> anyhow::Result<()> {
    // An estimate is a small write, which Nagle's algorithm would hold until the last one is acknowledged.
    socket.set_nodelay(true)?;
    let channel = timeout(IDLE_MAX, tls.accept_client(socket)).await??;
    let channel = Watched::new(channel, connection.clone());
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(|mut request| {
        // The guard marks the connection as authenticated through this.
        request.extensions_mut().insert(connection.clone());
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
    Ok(http.serve_connection(TokioIo::new(channel), service).await?)
}
