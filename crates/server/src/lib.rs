//! What clients connect to: the HTTP API and the PostgreSQL port, in front of one node.
//!
//! The server decides who may ask for what, and turns the node's Arrow results into JSON, an Arrow stream or
//! PostgreSQL's rows. It knows nothing of how jobs run, and reaches the node only through [`firstlight_node::api`].
//!
//! | Module | Role |
//! | --- | --- |
//! | `http` | the routes of `docs/api.md`, their OpenAPI description, and the web page |
//! | `postgres` | the PostgreSQL wire protocol, sessions and `pg_catalog` |
//! | `admission` | admission control: limits on connections, requests, jobs and the memory of request bodies |
//! | `refusal` | the error that a refused request gets, on either port |
//! | `auth` | tokens, and what each role may do |
//!
//! Each module depends only on those below it, except that `http` and `postgres` do not know each other.

mod admission;
mod auth;
mod http;
mod postgres;
mod refusal;

use std::sync::Arc;

use firstlight_node::{Node, Registry, Settings};

use crate::admission::Quotas;
use crate::auth::Tokens;
pub use crate::auth::new_token;

/// Starts a node and its server on the current runtime. Returns once the node is a member of its cluster and serves
/// clients. The server stops when the node does.
pub async fn start(settings: Settings) -> anyhow::Result<Node> {
    start_with(settings, Registry::default()).await
}

/// Like [`start`], for a node that can also run these Rust programs. `examples/rust` has such a node.
pub async fn start_with(settings: Settings, programs: Registry) -> anyhow::Result<Node> {
    let first_digest = settings.first_token_digest();
    let quotas = Arc::new(Quotas::new(settings.max_jobs, settings.memory.as_u64()));
    let ingest_bytes = settings.ingest_bytes();
    // The first token is stored before the node joins, so whoever sees this member can already use that token.
    let (node, listeners, tokens) =
        Node::start_for(settings, programs, |meta, revocations| Tokens::open(meta, revocations, first_digest)).await?;
    let (api, tokens) = (node.api(), Arc::new(tokens));

    let postgres = postgres::Server::new(&api, tokens.clone(), quotas.clone(), listeners.tls.clone());
    api.tasks.spawn_vital("the PostgreSQL port", postgres.serve(listeners.postgres));
    let routes = http::routes(&api, tokens, quotas, ingest_bytes);
    api.tasks.spawn_vital("the HTTP port", http::serve(api.tasks.clone(), listeners.http, listeners.tls, routes));
    Ok(node)
}
