//! Binds a node's three ports, and works out the addresses that it advertises for them.

use std::net::SocketAddr;

use anyhow::{Context as _, bail};
use firstlight_transport::Tls;
use tokio::net::{TcpListener, lookup_host};

use super::security;
use crate::settings::Settings;

/// A node's bound sockets, and where others reach them.
pub(super) struct Listeners {
    pub(super) http: TcpListener,
    pub(super) url: String,
    pub(super) postgres: TcpListener,
    pub(super) postgres_address: String,
    pub(super) peers: TcpListener,
    pub(super) exchange_address: SocketAddr,
    /// How connections to all three are secured.
    pub(super) tls: Tls,
}

impl Listeners {
    pub(super) async fn bind(settings: &Settings) -> anyhow::Result<Listeners> {
        let (http, http_address) = listen(settings, settings.listen, "--listen").await?;
        let (postgres, postgres_address) = listen(settings, settings.postgres_address(), "--postgres-listen").await?;
        let (peers, exchange_address) = listen(settings, settings.exchange_listen, "--exchange-listen").await?;
        let exchange_address = resolve(&exchange_address, settings.exchange_listen).await?;
        let addresses = [settings.listen.ip(), settings.postgres_address().ip(), exchange_address.ip()];
        let tls = security::tls(settings, addresses)?;
        let url = format!("{}://{http_address}", tls.scheme());
        Ok(Listeners { http, url, postgres, postgres_address, peers, exchange_address, tls })
    }
}

/// A listener, and the `host:port` at which others reach it.
async fn listen(settings: &Settings, address: SocketAddr, option: &str) -> anyhow::Result<(TcpListener, String)> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}; choose another with {option}"))?;
    let bound = listener.local_addr()?;
    let reached_at = match &settings.advertise {
        Some(host) => match host.parse() {
            Ok(ip) => SocketAddr::new(ip, bound.port()).to_string(),
            Err(_) => format!("{host}:{}", bound.port()),
        },
        None if address.ip().is_unspecified() => {
            bail!("{option} {address} does not say how others reach this node; give its name with --advertise")
        }
        None => bound.to_string(),
    };
    Ok((listener, reached_at))
}

/// A node looks up its own name, once, so that a thousand peers need not do so each time that they connect.
async fn resolve(advertised: &str, listening_on: SocketAddr) -> anyhow::Result<SocketAddr> {
    let found = lookup_host(advertised).await;
    let mut found = found.with_context(|| format!("cannot look up {advertised}; check --advertise"))?;
    // Many systems list a machine's own name under a loopback address, which would lead each peer to itself.
    let is_reachable = |address: &SocketAddr| {
        address.ip().is_loopback() == listening_on.ip().is_loopback() && (address.is_ipv4() || listening_on.is_ipv6())
    };
    found.find(is_reachable).with_context(|| {
        format!("{advertised} does not lead other nodes to {listening_on}; give --advertise this machine's address")
    })
}
