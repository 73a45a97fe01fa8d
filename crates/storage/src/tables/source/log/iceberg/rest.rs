//! Asks an Iceberg REST catalog for a table's metadata.
//!
//! The catalog and its credentials are named by each node's environment, as a store's are, so no secret is in a table's
//! definition, and none is sent to an address that a request names.

use std::collections::HashMap;
use std::env;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use reqwest::{Client, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use url::{Url, form_urlencoded};

use crate::objects;
use crate::tables::source::SourceState;
use crate::tables::source::log::digest;

/// Starts the path of a table in the catalog, as in `iceberg://ops.scans`.
pub(super) const SCHEME: &str = "iceberg://";

const TIMEOUT: Duration = Duration::from_secs(20);

static SESSION: Mutex<Option<Arc<Session>>> = Mutex::new(None);

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct LoadedTable {
    metadata_location: Option<String>,
    pub metadata: Box<RawValue>,
}

/// A token, and what the catalog has said of its routes.
struct Session {
    client: Client,
    token: Option<String>,
    /// The start of every route.
    base: Url,
    namespace_separator: String,
}

#[derive(Deserialize)]
struct Grant {
    access_token: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Configuration {
    defaults: HashMap<String, String>,
    overrides: HashMap<String, String>,
}

impl LoadedTable {
    pub fn state(&self) -> SourceState {
        SourceState(digest(&self.metadata_location.as_deref().unwrap_or(self.metadata.get())))
    }
}

/// The table called `NAMESPACE.TABLE`. Blocks the calling thread.
pub(super) fn load_table(name: &str) -> Result<LoadedTable, Failure> {
    let unqualified = || Failure::Permanent(format!("{SCHEME}{name} has no namespace: write {SCHEME}NAMESPACE.TABLE"));
    let (namespace, table) = name.rsplit_once('.').ok_or_else(unqualified)?;
    let (namespace, table) = (namespace.to_owned(), table.to_owned());
    objects::wait(async move {
        let known = SESSION.lock().clone();
        if let Some(session) = known {
            match session.load_table(&namespace, &table).await {
                // Catalogs differ in how they refuse a token that has expired.
                Err(Failure::Permanent(_)) => {}
                outcome => return outcome,
            }
        }
        let session = Arc::new(Session::open().await?);
        *SESSION.lock() = Some(session.clone());
        session.load_table(&namespace, &table).await
    })
}

impl Session {
    async fn open() -> Result<Session, Failure> {
        let unset = || Failure::Permanent("set ICEBERG_CATALOG_URI to the catalog's URL on every node".to_owned());
        let base = route(&setting("URI").and_then(|uri| Url::parse(&uri).ok()).ok_or_else(unset)?, ["v1"]);
        let client = Client::builder().timeout(TIMEOUT).build();
        let client = client.map_err(|error| Failure::Transient(format!("cannot make an HTTP client: {error}")))?;
        let mut session = Session { client, token: setting("TOKEN"), base, namespace_separator: String::new() };
        if let Some(credential) = setting("CREDENTIAL") {
            session.token = Some(session.log_in(&credential).await?);
        }
        let warehouse = Vec::from_iter(setting("WAREHOUSE").map(|name| ("warehouse", name)));
        let Configuration { defaults, overrides } = send(session.get(["config"]).query(&warehouse)).await?;
        let property = |name| overrides.get(name).or(defaults.get(name)).map(String::as_str);
        let decode = |text| percent_decode_str(text).decode_utf8_lossy();
        session.base = route(&session.base, property("prefix").unwrap_or("").split_terminator('/').map(decode));
        session.namespace_separator = decode(property("namespace-separator").unwrap_or("%1F")).into_owned();
        Ok(session)
    }

    /// Gets a token by OAuth's grant for client credentials.
    async fn log_in(&self, credential: &str) -> Result<String, Failure> {
        let (id, secret) = credential.split_once(':').unwrap_or(("", credential));
        let scope = setting("SCOPE").unwrap_or("catalog".to_owned());
        let form =
            [("grant_type", "client_credentials"), ("client_id", id), ("client_secret", secret), ("scope", &scope)];
        let form = form_urlencoded::Serializer::new(String::new()).extend_pairs(form).finish();
        let server = setting("OAUTH2_SERVER_URI").unwrap_or_else(|| route(&self.base, ["oauth", "tokens"]).into());
        let request = self.client.post(server).header("content-type", "application/x-www-form-urlencoded").body(form);
        send(request).await.map(|grant: Grant| grant.access_token)
    }

    async fn load_table(&self, namespace: &str, table: &str) -> Result<LoadedTable, Failure> {
        send(self.get(["namespaces", &namespace.replace('.', &self.namespace_separator), "tables", table])).await
    }

    fn get<const N: usize>(&self, segments: [&str; N]) -> RequestBuilder {
        self.token.iter().fold(self.client.get(route(&self.base, segments)), RequestBuilder::bearer_auth)
    }
}

fn setting(name: &str) -> Option<String> {
    env::var(format!("ICEBERG_CATALOG_{name}")).ok().filter(|value| !value.is_empty())
}

fn route(base: &Url, segments: impl IntoIterator<Item: AsRef<str>>) -> Url {
    let mut url = base.clone();
    if let Ok(mut path) = url.path_segments_mut() {
        path.pop_if_empty().extend(segments);
    }
    url
}

async fn send<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Failure> {
    let silent = |error| Failure::Outage(format!("the Iceberg catalog does not answer: {error}"));
    let reply = request.send().await.map_err(silent)?;
    let (status, what) = (reply.status(), format!("the Iceberg catalog answers {} with", reply.url().path()));
    if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
        return Err(Failure::Outage(format!("{what} {status}")));
    }
    if !status.is_success() {
        let advice = "check the table's name, and the ICEBERG_CATALOG_ variables in each node's environment";
        return Err(Failure::Permanent(format!("{what} {status}: {advice}")));
    }
    let body = reply.bytes().await.map_err(silent)?;
    serde_json::from_slice(&body).map_err(|_| Failure::Permanent(format!("{what} something else: check its URL")))
}
