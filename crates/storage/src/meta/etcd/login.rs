//! Credentials for etcd: TLS certificates, and a user and password.

use std::io::ErrorKind;
use std::path::Path;

use firstlight_model::Failure;
use reqwest::{Certificate, ClientBuilder, Identity};
use serde::Serialize;

/// What a node needs to use an etcd that has TLS or authentication on. The default suits one that has neither.
#[derive(Default)]
pub struct EtcdCredentials {
    authorities: Option<Vec<Certificate>>,
    identity: Option<Identity>,
    pub(super) login: Option<Login>,
}

/// The body of etcd's `auth/authenticate`.
#[derive(Serialize)]
pub(super) struct Login {
    name: String,
    password: String,
}

impl EtcdCredentials {
    /// Reads whichever of these files are in `folder`. Errors never quote their contents.
    ///
    /// | File | Holds |
    /// | --- | --- |
    /// | `etcd-ca.pem` | the authority of etcd's certificates, if the system does not trust it |
    /// | `etcd-client.pem` | a certificate and its key, if etcd asks clients for one |
    /// | `etcd-login` | `USER:PASSWORD` |
    pub fn read(folder: &Path) -> Result<EtcdCredentials, Failure> {
        let login = |text: &str| {
            let (name, password) = text.trim_end_matches(['\r', '\n']).split_once(':')?;
            Some(Login { name: name.to_owned(), password: password.to_owned() })
        };
        Ok(EtcdCredentials {
            authorities: read(&folder.join("etcd-ca.pem"), "certificates in PEM", |text| {
                Certificate::from_pem_bundle(text.as_bytes()).ok().filter(|found| !found.is_empty())
            })?,
            identity: read(&folder.join("etcd-client.pem"), "a certificate and its key, in PEM", |text| {
                Identity::from_pem(text.as_bytes()).ok()
            })?,
            login: read(&folder.join("etcd-login"), "USER:PASSWORD", login)?,
        })
    }

    /// Adds the certificates to an HTTP client.
    pub(super) fn secure(&self, mut client: ClientBuilder) -> ClientBuilder {
        if let Some(authorities) = &self.authorities {
            client = client.tls_certs_only(authorities.clone());
        }
        self.identity.iter().cloned().fold(client, ClientBuilder::identity)
    }
}

fn read<T>(path: &Path, expected: &str, parse: impl Fn(&str) -> Option<T>) -> Result<Option<T>, Failure> {
    let unusable = |why: String| Failure::Permanent(format!("cannot use {}: {why}", path.display()));
    match std::fs::read_to_string(path) {
        Ok(text) => parse(&text).map(Some).ok_or_else(|| unusable(format!("it should hold {expected}"))),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(unusable(error.to_string())),
    }
}
