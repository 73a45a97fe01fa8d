//! Logs Kafka's clients in with OAuth, by the client credentials grant. A node's clients share one token.
//!
//! librdkafka fetches tokens by itself only if it is linked to the system's libcurl, which a build cannot count on.

use std::error::Error;
use std::ffi::CString;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use firstlight_model::Failure;
use parking_lot::Mutex;
use rdkafka::ClientConfig;
use rdkafka::client::{Client, ClientContext, OAuthToken};
use rdkafka::consumer::ConsumerContext;
use rdkafka::types::RDKafkaRespErr;
use serde::Deserialize;
use url::Url;
use url::form_urlencoded::Serializer;

use crate::objects;

const PREFIX: &str = "sasl.oauthbearer.";
const TIMEOUT: Duration = Duration::from_secs(5);

/// How long a token is taken to last if its issuer does not say.
const USUAL_LIFE_S: u64 = 300;
const LIFE_MAX_S: u64 = 24 * 3600;

/// The context of every client. It does nothing unless the properties ask for OAuth.
#[derive(Clone, Default)]
pub(super) struct Login(Option<Arc<Issuer>>);

struct Issuer {
    client: reqwest::Client,
    url: String,
    id: String,
    secret: String,
    scope: Option<String>,
    token: Mutex<Option<Token>>,
}

#[derive(Clone)]
struct Token {
    text: String,
    expires: SystemTime,
    /// Halfway through its life, since a client asks for the next at four fifths.
    renew_at: Instant,
}

#[derive(Deserialize)]
struct Grant {
    access_token: String,
    expires_in: Option<serde_json::Value>,
}

impl Login {
    /// Takes the properties of OAuth out of `config`. `client` is called only if there are any.
    pub(super) fn take_from(
        config: &mut ClientConfig,
        client: impl FnOnce(Option<String>) -> Result<reqwest::Client, Failure>,
    ) -> Result<Login, Failure> {
        let mut take = |name: &str| take_property(config, &format!("{PREFIX}{name}"));
        let (method, scope, extensions) = (take("method"), take("scope"), take("extensions"));
        let login = match (take("token.endpoint.url"), take("client.id"), take("client.secret")) {
            (None, None, None) if method.is_none_or(|method| method == "default") => return Ok(Login(None)),
            (Some(url), Some(id), Some(secret)) if extensions.is_none() => (url, id, secret),
            _ => {
                return Err(Failure::Permanent(format!(
                    "for OAuth, Kafka's properties need {PREFIX}token.endpoint.url, client.id and client.secret, and \
                     cannot have extensions"
                )));
            }
        };
        let ((url, id, secret), client) = (login, client(take_property(config, "https.ca.location"))?);
        Ok(Login(Some(Arc::new(Issuer { client, url, id, secret, scope, token: Mutex::default() }))))
    }

    /// Whether there is a token to fetch.
    pub(super) fn is_needed(&self) -> bool {
        self.0.is_some()
    }

    /// Gives the current token to a client that never asks for one, as an admin client does not, nor one that
    /// is not being polled. It blocks.
    #[expect(unsafe_code, reason = "the wrapper sets a token only when a producer or a consumer asks")]
    pub(super) fn log_in(&self, client: &Client<impl ClientContext>) -> Result<(), Box<dyn Error>> {
        if !self.is_needed() {
            return Ok(());
        }
        let OAuthToken { token, principal_name, lifetime_ms } = self.generate_oauth_token(None)?;
        let (token, name, mut error_text) = (CString::new(token)?, CString::new(principal_name)?, [0; 256]);
        // SAFETY: the client is borrowed throughout, the call copies both texts, and it is told the buffer's length.
        let code = unsafe {
            rdkafka::bindings::rd_kafka_oauthbearer_set_token(
                client.native_ptr(),
                token.as_ptr(),
                lifetime_ms,
                name.as_ptr(),
                std::ptr::null_mut(),
                0,
                error_text.as_mut_ptr(),
                error_text.len(),
            )
        };
        match code {
            RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR => Ok(()),
            code => Err(format!("the OAuth token cannot be used ({code:?}); is sasl.mechanism OAUTHBEARER?").into()),
        }
    }
}

/// Removes a property that librdkafka does not know, or must not act on.
pub(super) fn take_property(config: &mut ClientConfig, name: &str) -> Option<String> {
    let value = config.get(name).map(str::to_owned);
    config.remove(name);
    value
}

impl ClientContext for Login {
    const ENABLE_REFRESH_OAUTH_TOKEN: bool = true;

    fn generate_oauth_token(&self, _: Option<&str>) -> Result<OAuthToken, Box<dyn Error>> {
        let issuer = self.0.as_ref().ok_or_else(|| format!("{PREFIX}token.endpoint.url is not set"))?;
        let Token { text, expires, .. } = issuer.token()?;
        let lifetime_ms = expires.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?;
        Ok(OAuthToken { token: text, principal_name: issuer.id.clone(), lifetime_ms })
    }
}

impl ConsumerContext for Login {}

impl Issuer {
    /// A token that has not expired. While the issuer is away, the last one serves for as long as it can.
    fn token(self: &Arc<Self>) -> Result<Token, Failure> {
        let held = self.token.lock().clone().filter(|token| SystemTime::now() < token.expires);
        if let Some(token) = held.as_ref().filter(|token| Instant::now() < token.renew_at) {
            return Ok(token.clone());
        }
        // Other callers go on with the old token meanwhile, and do not each wait for an issuer that is away.
        self.token.lock().iter_mut().for_each(|token| token.renew_at = Instant::now() + TIMEOUT);
        let issuer = self.clone();
        let fetched = objects::wait(async move {
            // The rest of the address may hold a secret, and senders see this.
            let origin =
                Url::parse(&issuer.url).map_or("its issuer".to_owned(), |url| url.origin().ascii_serialization());
            let refused =
                |error: reqwest::Error| format!("cannot get an OAuth token from {origin}: {}", error.without_url());
            issuer.fetch().await.map_err(|error| Failure::Transient(refused(error)))
        });
        fetched.map(|token| self.token.lock().insert(token).clone()).or_else(|failure| held.ok_or(failure))
    }

    async fn fetch(&self) -> reqwest::Result<Token> {
        let pairs =
            [("grant_type", "client_credentials")].into_iter().chain(self.scope.as_deref().map(|it| ("scope", it)));
        let body = Serializer::new(String::new()).extend_pairs(pairs).finish();
        let request = self.client.post(&self.url).timeout(TIMEOUT).basic_auth(&self.id, Some(&self.secret));
        let request = request.header("Content-Type", "application/x-www-form-urlencoded").body(body);
        let (asked, asked_on) = (Instant::now(), SystemTime::now());
        let Grant { access_token, expires_in } = request.send().await?.error_for_status()?.json().await?;
        // Some issuers write the number as text.
        let life_s = expires_in.and_then(|it| it.as_u64().or_else(|| it.as_str()?.parse().ok()));
        let life = Duration::from_secs(life_s.unwrap_or(USUAL_LIFE_S).min(LIFE_MAX_S));
        Ok(Token { text: access_token, expires: asked_on + life, renew_at: asked + life / 2 })
    }
}
