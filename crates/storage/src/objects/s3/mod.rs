//! The S3 client, with every HTTP request passed through the gate.
//!
//! The gate sits below `object_store`, whose own retries are turned off. So it sees each page of a listing and each part
//! of an upload, and a failure repeats only that. A reply is read to its end within its attempt, so one that breaks off
//! is retried too. No request may therefore ask for a whole large object: see [`super::Address::read_whole`].

mod bucket;
mod credentials;
mod odd_keys;
pub(super) mod standing;

use std::error::Error;
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{env, fmt, fs, io};

use async_trait::async_trait;
use chrono::{DateTime, TimeDelta, Utc};
use firstlight_gate::{Gate, Outcome, Priority, Repeat, Request};
use http::header::{DATE, HOST, RANGE};
use http::{HeaderMap, Method, StatusCode};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{Certificate, ClientOptions, RetryConfig};
use url::{Position, Url};

use self::bucket::Bucket;
use self::credentials::LastingCredentials;
use super::clients::{LISTING_BYTES, new_gate};
use super::refusal::s3_code;
use super::{is_misconfigured, start, urgency};

/// A transfer may take any time in all, but fails if it makes no progress for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// A write is not hedged before this. A large one is hedged only if there is another server, since a second copy would
/// share the first one's link, and a copy within the store never is, since it may take any time.
const WRITE_HEDGE_AFTER: Duration = Duration::from_secs(2);

/// An upload of this size is bulk traffic, unless its caller says otherwise. The parts of a multipart upload cannot say:
/// the library sends them from tasks of its own.
const BULK_BYTES: u64 = 1 << 20;

static CLOCK_WARNING: Once = Once::new();

/// A client for a bucket, configured by the `AWS_*` variables, and its gate.
pub(super) fn open(bucket: &str) -> Result<(AmazonS3, Gate), Box<dyn Error>> {
    let mut builder = builder_from_environment()?.with_bucket_name(bucket);
    let mut servers = Vec::new();
    // In the order of the library's own precedence, so that the one that counts comes last.
    for key in [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint] {
        if let Some(endpoints) = builder.get_config_value(&key) {
            let endpoints = Vec::from_iter(endpoints.split(',').map(str::trim));
            let parse = |text: &&str| Url::parse(text).map_err(|error| format!("{text:?} is not an endpoint: {error}"));
            servers = endpoints.iter().map(parse).collect::<Result<_, _>>()?;
            builder = builder.with_config(key, endpoints[0]);
        }
    }
    // Credentials come from other services than the store, so they are fetched outside its gate.
    let credentials = LastingCredentials::around(builder.clone().build()?.credentials().clone());
    let region = [AmazonS3ConfigKey::Region, AmazonS3ConfigKey::DefaultRegion]
        .iter()
        .find_map(|key| builder.get_config_value(key));
    let bucket = Arc::new(Bucket::new(credentials.clone(), region.unwrap_or("us-east-1".into())));
    // S3 throttles parts of a bucket, so one that is throttled must not hold up the others.
    let gate = new_gate(servers.len().max(1));
    let store = builder
        .with_credentials(credentials)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_http_connector(Route { gate: gate.clone(), servers: servers.into(), bucket });
    Ok((store.build()?, gate))
}

fn builder_from_environment() -> Result<AmazonS3Builder, Box<dyn Error>> {
    let mut options = ClientOptions::new().with_timeout_disabled().with_read_timeout(READ_TIMEOUT);
    if let Ok(path) = env::var("AWS_CA_BUNDLE") {
        let pem = fs::read(&path).map_err(|error| format!("cannot read AWS_CA_BUNDLE, {path}: {error}"))?;
        options = Certificate::from_pem_bundle(&pem)?.into_iter().fold(options, ClientOptions::with_root_certificate);
    }
    let credentials_retry = RetryConfig { max_retries: 3, ..RetryConfig::default() };
    // This does what `from_env` does, but after our options, which would otherwise overwrite those from the
    // environment.
    let mut builder = AmazonS3Builder::new().with_client_options(options).with_retry(credentials_retry);
    // Among these, `AWS_ALLOW_HTTP=true` reaches a store that has no TLS; no gain was measured, and no journal entry
    // covers it. Off because it exposes the data. Turn it on only for such a store on a private network.
    for (name, value) in env::vars_os() {
        let key = name.to_str().filter(|name| name.starts_with("AWS_")).map(str::to_ascii_lowercase);
        if let (Some(Ok(key)), Some(value)) = (key.map(|key| key.parse::<AmazonS3ConfigKey>()), value.to_str()) {
            builder = builder.with_config(key, value);
        }
    }
    Ok(builder)
}

/// The way to the store: its gate, and its servers if the operator named any.
#[derive(Clone)]
struct Route {
    gate: Gate,
    servers: Arc<[Url]>,
    bucket: Arc<Bucket>,
}

impl fmt::Debug for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Route({} servers)", self.servers.len())
    }
}

impl HttpConnector for Route {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(GatedClient { route: self.clone(), client: ReqwestConnector::default().connect(options)? }))
    }
}

#[derive(Clone, Debug)]
struct GatedClient {
    route: Route,
    client: HttpClient,
}

type Reply = Result<HttpResponse, HttpError>;

#[async_trait]
impl HttpService for GatedClient {
    async fn call(&self, request: HttpRequest) -> Reply {
        let (bucket, region) = (&self.route.bucket, self.route.bucket.region());
        let reply = self.send(request.clone(), &region).await?;
        bucket.learn_region(&reply);
        match bucket.region() {
            learnt if learnt != region && !reply.status().is_success() => self.send(request, &learnt).await,
            _ => Ok(reply),
        }
    }
}

impl GatedClient {
    async fn send(&self, request: HttpRequest, region: &str) -> Reply {
        let request = self.route.bucket.correct(request, region).await;
        let request = request.map_err(|error| HttpError::new_boxed(HttpErrorKind::Unknown, error))?;
        let (this, described) = (self.clone(), self.describe(&request));
        // The request gets a task of its own, so that a caller who is slow to poll it keeps no room at the gate.
        let running =
            start(
                async move { Ok(this.route.gate.run(described, |server| this.attempt(request.clone(), server)).await) },
            );
        match running.await {
            // The gate gives up on no other refusal. As a reply, this would pass for a lasting fault of the credentials.
            Ok(Err(Some(Ok(reply)))) if reply.status() == StatusCode::FORBIDDEN => {
                let why = "the store refuses the time of this node's requests; set its clock";
                Err(HttpError::new(HttpErrorKind::Unknown, io::Error::other(why)))
            }
            Ok(Ok(reply) | Err(Some(reply))) => reply,
            _ => Err(HttpError::new(HttpErrorKind::Timeout, io::Error::other("the store does not answer"))),
        }
    }

    /// Every request that Firstlight makes is safe to repeat. The one conditional write checks who won afterwards.
    fn describe(&self, request: &HttpRequest) -> Request {
        let sent_bytes = request.body().content_length() as u64;
        let by_size = if sent_bytes >= BULK_BYTES { Priority::Bulk } else { Priority::Result };
        let urgency = urgency().unwrap_or(by_size.into());
        let repeat = match *request.method() {
            // This is a probe, which is to find out whether one attempt succeeds.
            Method::HEAD if urgency.priority == Priority::Vital => Repeat::Never,
            Method::GET | Method::HEAD => Repeat::Hedge(Duration::ZERO),
            Method::PUT if request.headers().contains_key("x-amz-copy-source") => Repeat::Retry,
            Method::PUT if sent_bytes < BULK_BYTES || self.route.servers.len() > 1 => Repeat::Hedge(WRITE_HEDGE_AFTER),
            _ => Repeat::Retry,
        };
        let bytes = if is_listing(request) { LISTING_BYTES } else { sent_bytes + range_bytes(request).unwrap_or(0) };
        Request { urgency, bytes, repeat }
    }

    async fn attempt(&self, mut request: HttpRequest, server: usize) -> Outcome<Reply, Reply> {
        let (is_listing, mut is_passing_trouble) = (is_listing(&request), false);
        let exchange = async {
            if server > 0 {
                redirect(&mut request, &self.route.servers[server])
                    .map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
            }
            let signed = time_of_signature(&request);
            let (mut head, body) = self.client.execute(request).await?.into_parts();
            let body = body.bytes().await?;
            standing::note_reply(head.status, &body);
            let is_mistimed = is_refused_for_clock(head.status, &head.headers, &body);
            if is_mistimed && signed.is_some_and(|signed| (Utc::now() - signed).abs() > TimeDelta::minutes(10)) {
                // The clock has been set since. A repeat would have the same signature, so the caller must make a new request.
                head.status = StatusCode::SERVICE_UNAVAILABLE;
            } else {
                is_passing_trouble = is_mistimed || may_pass(head.status, &body);
            }
            Ok(HttpResponse::from_parts(head, if is_listing { odd_keys::escape_listing(body) } else { body }.into()))
        };
        let reply: Reply = exchange.await;
        match &reply {
            Ok(_) if is_passing_trouble => Outcome::Failed(reply),
            Ok(_) => Outcome::Answered(reply),
            Err(error) if error.kind() == HttpErrorKind::InvalidRequest || is_misconfigured(error) => {
                Outcome::Answered(reply)
            }
            Err(error) if error.kind() == HttpErrorKind::Connect => Outcome::Unreachable(reply),
            Err(_) => Outcome::Failed(reply),
        }
    }
}

/// Sends a request that was signed for the first server to another. It keeps the `Host` header, which the signature
/// covers, just as it would through a load balancer.
fn redirect(request: &mut HttpRequest, server: &Url) -> Result<(), Box<dyn Error + Send + Sync>> {
    let signed = Url::parse(&request.uri().to_string())?;
    request.headers_mut().insert(HOST, signed[Position::BeforeHost..Position::AfterPort].parse()?);
    *request.uri_mut() = format!("{}{}", &server[..Position::AfterPort], &signed[Position::BeforePath..]).parse()?;
    Ok(())
}

fn is_listing(request: &HttpRequest) -> bool {
    request.uri().query().is_some_and(|query| query.contains("list-type="))
}

fn time_of_signature(request: &HttpRequest) -> Option<DateTime<Utc>> {
    let stamp = request.headers().get("x-amz-date")?.to_str().ok()?;
    Some(chrono::NaiveDateTime::parse_from_str(stamp, "%Y%m%dT%H%M%SZ").ok()?.and_utc())
}

/// Whether a reply reports a trouble that may pass.
fn may_pass(status: StatusCode, body: &[u8]) -> bool {
    if status == StatusCode::BAD_REQUEST {
        let code = s3_code(str::from_utf8(body).unwrap_or_default());
        return code.contains("Throttl") || matches!(code, "SlowDown" | "RequestLimitExceeded" | "RequestTimeout");
    }
    status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED
        || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
}

/// Whether the store refuses a request for the time in its signature. It is then as good as away, for this node alone.
fn is_refused_for_clock(status: StatusCode, headers: &HeaderMap, body: &[u8]) -> bool {
    // The reply to a HEAD has no body, so there only its date can tell. S3 allows 15 minutes.
    let is_far_off = || {
        let date = headers.get(DATE).and_then(|date| DateTime::parse_from_rfc2822(date.to_str().ok()?).ok());
        date.is_some_and(|date| (Utc::now() - date.to_utc()).abs() > TimeDelta::minutes(14))
    };
    let is_refused = status == StatusCode::FORBIDDEN
        && (s3_code(str::from_utf8(body).unwrap_or_default()) == "RequestTimeTooSkewed"
            || body.is_empty() && is_far_off());
    if is_refused {
        CLOCK_WARNING.call_once(|| tracing::warn!("S3 refuses this node's requests for their time; set its clock"));
    }
    is_refused
}

fn range_bytes(request: &HttpRequest) -> Option<u64> {
    let (first, last) = request.headers().get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    (last.parse::<u64>().ok()? + 1).checked_sub(first.parse().ok()?)
}
