//! Fetches Avro schemas from a registry that speaks Confluent's API. Only the nodes' operator can name one.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use quick_cache::sync::Cache;
use reqwest::{Client, Response, StatusCode};
use serde::Deserialize;
use url::Url;

use crate::objects;

const TIMEOUT: Duration = Duration::from_secs(3);
const CACHED_SCHEMAS: usize = 1024;

/// The registry's own code for an id that it does not know. Any other 404 is from a wrong address.
const SCHEMA_NOT_FOUND: u32 = 40403;

#[derive(Clone)]
pub(in crate::streams) struct SchemaRegistry {
    /// Each is tried in turn. They hold no password.
    urls: Vec<Url>,
    login: Option<(String, String)>,
    client: Client,
    schemas: Arc<Cache<u32, Arc<str>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Registered {
    schema: String,
    schema_type: Option<String>,
}

#[derive(Deserialize)]
struct Refusal {
    error_code: u32,
}

impl SchemaRegistry {
    /// `urls` have commas between them, and `login` is `USER:PASSWORD`.
    pub(super) fn new(urls: &str, login: Option<&str>, client: Client) -> Result<SchemaRegistry, Failure> {
        let is_plain = |url: &Url| matches!(url.scheme(), "http" | "https") && url.password().is_none();
        let urls: Option<_> = urls.split(',').map(|url| Url::parse(url.trim()).ok().filter(is_plain)).collect();
        let advice =
            "give schema.registry.url as https://HOST:PORT, and any login as schema.registry.basic.auth.user.info";
        Ok(SchemaRegistry {
            urls: urls.ok_or_else(|| Failure::Permanent(advice.to_owned()))?,
            login: login
                .map(|it| it.split_once(':').unwrap_or((it, "")))
                .map(|(user, word)| (user.into(), word.into())),
            client,
            schemas: Arc::new(Cache::new(CACHED_SCHEMAS)),
        })
    }

    /// Fails unless the registry answers this node.
    pub(in crate::streams) async fn check(&self) -> Result<(), Failure> {
        self.fetch(1).await.map(drop).map_err(|failure| Failure::Permanent(failure.to_string()))
    }

    /// The text of the Avro schema that has this id, if one has. It blocks.
    pub(in crate::streams) fn avro_schema(&self, id: u32) -> Result<Option<Arc<str>>, Failure> {
        if let Some(schema) = self.schemas.get(&id) {
            return Ok(Some(schema));
        }
        let registry = self.clone();
        // A registry takes any other number for a malformed request.
        let fetched =
            if i32::try_from(id).is_ok() { objects::wait(async move { registry.fetch(id).await })? } else { None };
        Ok(fetched.inspect(|schema| self.schemas.insert(id, schema.clone())))
    }

    async fn fetch(&self, id: u32) -> Result<Option<Arc<str>>, Failure> {
        let mut why = String::new();
        for url in &self.urls {
            let address = format!("{}/schemas/ids/{id}?format=resolved", url.as_str().trim_end_matches('/'));
            let mut request = self.client.get(address).timeout(TIMEOUT);
            if let Some((user, password)) = &self.login {
                request = request.basic_auth(user, Some(password));
            }
            match async { read(request.send().await?).await }.await {
                Ok(found) => return Ok(found),
                Err(error) => why = format!("the schema registry at {url} cannot be read: {}", error.without_url()),
            }
        }
        Err(Failure::Transient(format!("{why}; check its address and credentials in --kafka-properties")))
    }
}

async fn read(reply: Response) -> reqwest::Result<Option<Arc<str>>> {
    let Err(error) = reply.error_for_status_ref() else {
        let Registered { schema, schema_type } = reply.json().await?;
        return Ok(schema_type.is_none_or(|it| it == "AVRO").then(|| schema.into()));
    };
    let is_missing = reply.status() == StatusCode::NOT_FOUND
        && reply.json().await.is_ok_and(|it: Refusal| it.error_code == SCHEMA_NOT_FOUND);
    if is_missing { Ok(None) } else { Err(error) }
}
