//! Resolves `--cluster` and the environment to a client of the cluster.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use firstlight_client::Client;

use crate::manifest::ClusterManifest;

const CLUSTER_VARIABLE: &str = "FIRSTLIGHT_CLUSTER";
const TOKEN_VARIABLE: &str = "FIRSTLIGHT_TOKEN";

/// The `--cluster` option.
#[derive(clap::Args)]
pub struct Remote {
    /// Any node's URL, or several with commas between, with the token in FIRSTLIGHT_TOKEN. Or the folder that was given
    /// to `cluster up` [default: FIRSTLIGHT_CLUSTER]
    // The variable is read by hand: clap would count it as a conflict with `--table`.
    #[arg(long, value_name = "URL")]
    cluster: Option<String>,
    /// Trust this authority for https:// URLs, in place of the system's: the cluster's secrets/ca.pem
    #[arg(long, value_name = "FILE", env = "FIRSTLIGHT_CA")]
    ca: Option<PathBuf>,
}

impl Remote {
    /// The value of `--cluster`, or else of its environment variable.
    pub fn named(&self) -> Option<String> {
        self.cluster.clone().or_else(|| env::var(CLUSTER_VARIABLE).ok().filter(|cluster| !cluster.is_empty()))
    }

    /// The cluster's folder, if the cluster was given as a folder rather than as URLs.
    pub fn folder(&self) -> Option<PathBuf> {
        self.named().map(PathBuf::from).filter(|path| path.is_dir())
    }

    /// A client of the cluster.
    pub fn client(&self) -> Result<Client> {
        let token = env::var(TOKEN_VARIABLE).unwrap_or_default();
        if let Some(folder) = self.folder() {
            // An explicit token overrides the administrator's token in the folder, so that the caller acts as its user.
            let manifest = ClusterManifest::read(&folder)?;
            return if token.is_empty() { manifest } else { ClusterManifest { token, ..manifest } }.client();
        }
        let urls = self.named().with_context(|| format!("which cluster? Give --cluster, or set {CLUSTER_VARIABLE}"))?;
        let client =
            Client::trusting(self.ca.as_deref(), urls.split(',').filter(|url| !url.trim().is_empty()), &token)?;
        ensure!(!token.is_empty(), "{TOKEN_VARIABLE} is not set. `cluster up` writes the token to cluster.json");
        Ok(client)
    }
}
