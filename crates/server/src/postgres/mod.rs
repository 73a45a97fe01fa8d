//! The PostgreSQL wire protocol, as `docs/postgres.md` describes it: who gets a session, and how it ends.
//!
//! Invariant: a session can do just what its token could over HTTP, within the same limits, and ends when the token is
//! revoked. Where the node has TLS, a password is never asked for without it.

mod answer;
mod catalog;
mod command;
mod error;
mod parameters;
mod portal;
mod rows;
mod session;
mod session_commands;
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
use firstlight_node::api::{CatalogApi, ComputeApi, NodeApi};
use firstlight_transport::Tls;
use parking_lot::Mutex;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey, Startup,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use self::answer::JobRunner;
use self::error::{Error, Result, code};
use self::session::Session;
use self::settings::Settings;
use self::wire::Wire;
use crate::admission::Quotas;
use crate::admission::connections::{self, Connection};
use crate::auth::{Caller, Tokens};
use crate::refusal::Refused;

const LOGIN_TIME_MAX: Duration = Duration::from_secs(60);
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(1);

/// A client whose machine has vanished is found out, and its job cancelled, within a few times this.
const PROBE_AFTER: Duration = Duration::from_secs(15);

const CATALOG_QUERIES_AT_ONCE: usize = 4;

/// A session's number, and the secret that a request to cancel must also have.
type Key = (i32, i32);

/// What a node's sessions share.
pub(crate) struct Server {
    runner: JobRunner,
    catalog: CatalogApi,
    compute: ComputeApi,
    tokens: Arc<Tokens>,
    tls: Tls,
    cancels: Mutex<HashMap<Key, watch::Sender<()>>>,
    catalog_turns: Arc<Semaphore>,
}

/// A session's entry among those that can be cancelled, until it is dropped.
struct Listed<'a>(&'a Server, Key);

impl Server {
    pub(crate) fn new(api: &NodeApi, tokens: Arc<Tokens>, quotas: Arc<Quotas>, tls: Tls) -> Server {
        let NodeApi { jobs, catalog, cluster, compute, tasks, .. } = api.clone();
        Server {
            runner: JobRunner { jobs, quotas, tasks, node_name: cluster.node_name().into() },
            catalog,
            compute,
            tokens,
            tls,
            cancels: Mutex::default(),
            catalog_turns: Arc::new(Semaphore::new(CATALOG_QUERIES_AT_ONCE)),
        }
    }

    /// Serves PostgreSQL's clients until the node stops.
    pub(crate) async fn serve(self, listener: TcpListener) {
        let server = Arc::new(self);
        let attend = |socket, connection| server.clone().attend(socket, connection);
        connections::accept(&server.runner.tasks, listener, attend).await;
    }

    async fn attend(self: Arc<Server>, socket: TcpStream, connection: Arc<Connection>) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AFTER / 3))?;
        let mut wire = timeout(LOGIN_TIME_MAX, Wire::open(socket, &self.tls)).await??;
        if let Err(error) = self.converse(&mut wire, &connection).await {
            wire.report("FATAL", error);
        }
        // The client may be gone, or not reading.
        let _ = timeout(FAREWELL_TIME_MAX, wire.close()).await;
        Ok(())
    }

    async fn converse(&self, wire: &mut Wire, connection: &Connection) -> Result<()> {
        let Ok(login) = timeout(LOGIN_TIME_MAX, self.log_in(wire)).await else { return Ok(()) };
        let Some((caller, startup)) = login? else { return Ok(()) };
        connection.recognise(&self.runner.quotas, &caller.user)?;
        caller.require(Role::Analyst, "querying").map_err(Refused::from)?;
        let _place = self.runner.quotas.enter(&caller.user)?;
        let settings = Settings::new(&startup.parameters)?;

        let (key, (cancel, cancelled)) = ((rand::random_range(1..i32::MAX), rand::random()), watch::channel(()));
        self.cancels.lock().insert(key, cancel);
        let _listed = Listed(self, key);
        wire.put(Authentication::Ok);
        for (name, value) in settings.reported().chain([("session_authorization", &*caller.user)]) {
            wire.put(ParameterStatus::new(name.to_owned(), value.to_owned()));
        }
        wire.put(BackendKeyData::new(key.0, SecretKey::I32(key.1)));
        tokio::select! {
            outcome = Session::new(self, wire, &caller, key.0, settings, cancelled).run() => outcome,
            () = caller.clone().revoked() => Err(Error::new(code::INVALID_PASSWORD, "the token was revoked")),
        }
    }

    /// `None` if the client wants no session. The token says who it is, whatever user and database it names.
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
        // Only a token's digest is stored, from which no challenge can be made.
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

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.cancels.lock().remove(&self.1);
    }
}
