//! The PostgreSQL port, as `docs/postgres.md` describes it. This file logs clients in, and ends their connections.
//!
//! A query is in Firstlight's own SQL, and runs as any other job. Only what drivers add around it is PostgreSQL's.
//!
//! Invariant: a session can do just what its token could over HTTP, within the same limits, and ends when the token is
//! revoked. Where the node has TLS, a password is never asked for without it.
//!
//! | Module | Role |
//! | --- | --- |
//! | `wire` | reads and writes one connection's messages |
//! | `session` | the simple and extended query protocols, prepared statements, portals and cursors |
//! | `answer` | runs a query as a job, and turns its events into rows |
//! | `statement` | splits a client's text into statements, and binds their parameters |
//! | `command`, `settings`, `supported_settings` | transactions, `SET` and `SHOW` |
//! | `catalog` | answers queries of `pg_catalog` and `information_schema` |
//! | `margins` | adds intervals and coverage to an answer, as further columns |
//! | `copy` | reads the options of `COPY ... TO STDOUT` |
//! | `types`, `interval`, `parameters` | types, and the values that a client sends |
//! | `cells`, `values`, `rows` | from Arrow's columns to values, to their bytes, and to messages |
//! | `error` | SQLSTATEs |

mod answer;
mod catalog;
mod cells;
mod change;
mod command;
mod copy;
mod error;
mod interval;
mod margins;
mod parameters;
mod respelling;
mod rows;
mod session;
mod settings;
mod statement;
mod supported_settings;
mod types;
mod values;
mod wire;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::access::Role;
use firstlight_node::api::NodeApi;
use firstlight_transport::Tls;
use parking_lot::Mutex;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey, Startup,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use self::answer::JobRunner;
use self::error::{Error, Result, code};
use self::session::{Backend, Session};
use self::settings::SessionSettings;
use self::wire::Wire;
use crate::admission::Quotas;
use crate::admission::connections::{self, Connection};
use crate::admission::places::Places;
use crate::auth::{Caller, Tokens, Unconfirmed};
use crate::refusal::Refused;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The idle time before TCP keepalive probes begin. A client whose machine has vanished is detected, and its job
/// cancelled, within a few times this.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(15);

const CATALOG_QUERIES_AT_ONCE: usize = 4;

/// A session's process id, and the secret key that a `CancelRequest` must show with it.
type CancelKey = (i32, i32);

/// The PostgreSQL port of one node, and what its sessions share.
pub(crate) struct Server {
    backend: Backend,
    tokens: Arc<Tokens>,
    tls: Tls,
    /// A `CancelRequest` arrives on a connection of its own, and finds its session here.
    cancels: Mutex<HashMap<CancelKey, watch::Sender<()>>>,
}

/// Removes a session from [`Server::cancels`] when it is dropped.
struct CancelRegistration<'a>(&'a Server, CancelKey);

impl Server {
    pub(crate) fn new(api: &NodeApi, tokens: Arc<Tokens>, quotas: Arc<Quotas>, tls: Tls) -> Server {
        let NodeApi { jobs, catalog, cluster, compute, tasks, .. } = api.clone();
        let runner = JobRunner { jobs, quotas, tasks, node_name: cluster.node_name().into() };
        let catalog_permits = Places::new(CATALOG_QUERIES_AT_ONCE, 1);
        let backend = Backend { runner, catalog, compute, catalog_permits };
        Server { backend, tokens, tls, cancels: Mutex::default() }
    }

    /// Serves PostgreSQL's clients until the node stops.
    pub(crate) async fn serve(self, listener: TcpListener) {
        let server = Arc::new(self);
        let serve_connection = |socket, connection| server.clone().serve_connection(socket, connection);
        connections::accept(&server.backend.runner.tasks, listener, serve_connection).await;
    }

    async fn serve_connection(self: Arc<Server>, socket: TcpStream, connection: Arc<Connection>) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_IDLE / 3))?;
        let mut wire = timeout(LOGIN_TIMEOUT, Wire::open(socket, &self.tls)).await??;
        if let Err(error) = self.run_session(&mut wire, &connection).await {
            wire.report("FATAL", error);
        }
        // The client may be gone, or not reading.
        let _ = timeout(CLOSE_TIMEOUT, wire.close()).await;
        Ok(())
    }

    /// Logs a client in, and serves it until it leaves or its token is revoked. An error is fatal to the connection.
    async fn run_session(&self, wire: &mut Wire, connection: &Connection) -> Result<()> {
        let Ok(login) = timeout(LOGIN_TIMEOUT, self.log_in(wire)).await else { return Ok(()) };
        let Some((caller, startup)) = login? else { return Ok(()) };
        caller.check_in_touch()?;
        connection.authenticated_as(&self.backend.runner.quotas, &caller.user)?;
        caller.require(Role::Analyst, "querying").map_err(Refused::from)?;
        // A session counts as one request in flight for as long as it lasts.
        let _slot = self.backend.runner.quotas.admit_request(&caller.user)?;
        wire.charge_to(self.backend.runner.quotas.sessions.open(&caller.user));
        let settings = SessionSettings::new(&caller, &startup.parameters)?;

        let key: CancelKey = (rand::random_range(1..i32::MAX), rand::random());
        let (cancel, cancelled) = watch::channel(());
        self.cancels.lock().insert(key, cancel);
        let _registration = CancelRegistration(self, key);
        wire.put(Authentication::Ok);
        for (name, value) in settings.reported().chain([("session_authorization", &*caller.user)]) {
            wire.put(ParameterStatus::new(name.to_owned(), value.to_owned()));
        }
        wire.put(BackendKeyData::new(key.0, SecretKey::I32(key.1)));
        let mut session = Session::new(&self.backend, wire, &caller, key.0, settings, cancelled);
        tokio::select! {
            outcome = session.run() => return outcome,
            () = caller.clone().revoked() => {}
        }
        Err(if session.is_changing { change::in_doubt("the token was revoked") } else { Unconfirmed::Revoked.into() })
    }

    /// Reads the startup message and the password, which is a token. The user and database that the client names are
    /// ignored. `None` if the client wants no session: it has hung up, or only sent a `CancelRequest`.
    async fn log_in(&self, wire: &mut Wire) -> Result<Option<(Caller, Startup)>> {
        let startup = match wire.next().await? {
            Some(Request::Startup(startup)) => startup,
            Some(Request::CancelRequest(cancel)) => {
                let key = cancel.secret_key.as_i32().map(|secret| (cancel.pid, secret));
                key.and_then(|key| self.cancels.lock().get(&key)?.send(()).ok());
                return Ok(None);
            }
            _ => return Ok(None),
        };
        if self.tls.is_on() && !wire.is_encrypted() {
            let why = "this node takes only TLS; connect with sslmode=verify-full, and sslrootcert set to its ca.pem";
            return Err(Error::new(code::INVALID_AUTHORIZATION_SPECIFICATION, why));
        }
        if startup.protocol_number_minor > 0 {
            wire.put(NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, Vec::new()));
        }
        // SCRAM and MD5 need a verifier made from the password, and only the token's digest is stored.
        wire.put(Authentication::CleartextPassword);
        wire.flush().await?;
        let Some(Request::PasswordMessageFamily(reply)) = wire.next().await? else { return Ok(None) };
        let token = reply.into_password().map(|it| it.password).unwrap_or_default();
        let advice = "password authentication failed: the token is wrong or revoked; give as the password one from \
                      `firstlight token create`, or the one in the cluster's cluster.json";
        let caller = self.tokens.authenticate(token.as_bytes()).await?;
        Ok(Some((caller.ok_or_else(|| Error::new(code::INVALID_PASSWORD, advice))?, startup)))
    }
}

impl Drop for CancelRegistration<'_> {
    fn drop(&mut self) {
        self.0.cancels.lock().remove(&self.1);
    }
}
