//! TLS for clients, and mutual TLS between nodes.
//!
//! Invariant: a node trusts the certificate authority in its `ca.pem`, and no other.
//!
//! A node that has the authority's key issues its own certificate, in memory, for the names by which it is reached. So
//! every machine gets the same two files, whenever it joins, and there is nothing to renew. An organisation with its
//! own authority gives each node a `node.pem` and a `node.key` instead.

use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

const AUTHORITY: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
const NODE: &str = "node.pem";
const NODE_KEY: &str = "node.key";

/// A connection, encrypted or not.
pub type Channel = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// A node's TLS configuration. The default encrypts nothing.
#[derive(Clone, Default)]
pub struct Tls(Option<Arc<TlsConfigs>>);

struct TlsConfigs {
    for_clients: TlsAcceptor,
    for_nodes: TlsAcceptor,
    to_nodes: TlsConnector,
}

type CertifiedKey = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// Creates a certificate authority in the folder `secrets`, unless it has one. Returns the certificate that clients
/// must trust.
pub fn certify(secrets: &Path) -> Result<PathBuf> {
    let make = || -> Result<()> {
        let (mut spec, key) = (CertificateParams::default(), KeyPair::generate()?);
        spec.distinguished_name.push(DnType::CommonName, format!("Firstlight cluster {:08x}", rand::random::<u32>()));
        spec.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        spec.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(secrets)?;
        // The certificate is written last, because its presence is taken to mean that the key is there too.
        for (name, pem) in [(AUTHORITY_KEY, key.serialize_pem()), (AUTHORITY, spec.self_signed(&key)?.pem())] {
            // A temporary file is readable only by its owner, and is renamed into place atomically.
            let mut file = tempfile::NamedTempFile::new_in(secrets)?;
            file.write_all(pem.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(secrets.join(name))?;
        }
        Ok(())
    };
    let authority = secrets.join(AUTHORITY);
    if !authority.exists() {
        make().with_context(|| format!("could not make certificates in {}", secrets.display()))?;
    }
    Ok(authority)
}

impl Tls {
    /// Loads the certificates in the folder `secrets`, for a node that is reached at the names and addresses in
    /// `hosts`.
    pub fn open(secrets: &Path, hosts: Vec<String>) -> Result<Tls> {
        let mut trusted = RootCertStore::empty();
        certificates(&secrets.join(AUTHORITY))?.into_iter().try_for_each(|authority| trusted.add(authority))?;
        let (chain, key) = match secrets.join(NODE) {
            given if given.exists() => (certificates(&given)?, private_key(&secrets.join(NODE_KEY))?),
            _ => issue_node_certificate(secrets, hosts)?,
        };

        let (trusted, crypto) = (Arc::new(trusted), Arc::new(aws_lc_rs::default_provider()));
        let server = ServerConfig::builder_with_provider(crypto.clone()).with_safe_default_protocol_versions()?;
        let only_nodes = WebPkiClientVerifier::builder_with_provider(trusted.clone(), crypto.clone()).build()?;
        let for_clients = server.clone().with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
        let for_nodes =
            server.with_client_cert_verifier(only_nodes).with_single_cert(chain.clone(), key.clone_key())?;
        let client = ClientConfig::builder_with_provider(crypto).with_safe_default_protocol_versions()?;
        let to_nodes = client.with_root_certificates(trusted).with_client_auth_cert(chain, key)?;
        Ok(Tls(Some(Arc::new(TlsConfigs {
            for_clients: Arc::new(for_clients).into(),
            for_nodes: Arc::new(for_nodes).into(),
            to_nodes: Arc::new(to_nodes).into(),
        }))))
    }

    /// Whether connections are encrypted.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// The scheme of this node's URL.
    pub fn scheme(&self) -> &'static str {
        if self.is_on() { "https" } else { "http" }
    }

    /// Completes the TLS handshake with a client, which needs no certificate. Without TLS, returns the socket as it is.
    pub async fn accept_client(&self, socket: TcpStream) -> io::Result<Channel> {
        let Some(configs) = &self.0 else { return Ok(Either::Left(socket)) };
        configs.for_clients.accept(socket).await.map(encrypted)
    }

    /// Completes the TLS handshake with a node that dialled in, whose certificate the authority must have signed.
    pub(crate) async fn accept_node(&self, socket: TcpStream) -> io::Result<Channel> {
        let Some(configs) = &self.0 else { return Ok(Either::Left(socket)) };
        configs.for_nodes.accept(socket).await.map(encrypted)
    }

    /// Completes the TLS handshake with a node that we dialled, whose certificate must also be valid for `address`.
    pub(crate) async fn dial_node(&self, socket: TcpStream, address: IpAddr) -> io::Result<Channel> {
        let Some(configs) = &self.0 else { return Ok(Either::Left(socket)) };
        configs.to_nodes.connect(address.into(), socket).await.map(encrypted)
    }
}

fn encrypted(stream: impl Into<TlsStream<TcpStream>>) -> Channel {
    Either::Right(Box::new(stream.into()))
}

/// Issues this node a certificate. Its validity spans centuries, so that a wrong clock cannot cut a node off.
fn issue_node_certificate(secrets: &Path, hosts: Vec<String>) -> Result<CertifiedKey> {
    let authority_key = KeyPair::from_pem(&read(&secrets.join(AUTHORITY_KEY))?)?;
    let authority = Issuer::from_ca_cert_pem(&read(&secrets.join(AUTHORITY))?, authority_key)?;
    let (mut spec, key) = (CertificateParams::new(hosts)?, KeyPair::generate()?);
    spec.distinguished_name.push(DnType::CommonName, "Firstlight node");
    spec.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    spec.use_authority_key_identifier_extension = true;
    Ok((vec![spec.signed_by(&key, &authority)?.into()], PrivateKeyDer::Pkcs8(key.serialize_der().into())))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let found: Result<_, _> = CertificateDer::pem_slice_iter(read(path)?.as_bytes()).collect();
    found.with_context(|| format!("{} is not in PEM", path.display()))
}

/// Reads a private key. The parser's own error is left out, since it may quote the key.
fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    let key = PrivateKeyDer::from_pem_slice(read(path)?.as_bytes()).ok();
    key.with_context(|| format!("{} holds no private key in PEM", path.display()))
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
