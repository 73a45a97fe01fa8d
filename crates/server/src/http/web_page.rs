//! The web page, which is embedded from `web/`, and the CORS headers that let one node's page call another node.
//!
//! Invariant: a request is trusted only for its bearer token, which no browser adds by itself. So every origin may be
//! allowed: a site that has no token gets 401, like anyone else.

use axum::Router;
use axum::extract::Request;
use axum::http::header::{self, HeaderMap, HeaderValue};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;

/// The content security policy. Only our own script runs, but it may call any address, because nodes join after the
/// page has loaded.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src http: https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

struct StaticFile {
    path: &'static str,
    content_type: &'static str,
    /// Every browser accepts gzip, so no uncompressed copy is embedded.
    is_gzipped: bool,
    bytes: &'static [u8],
}

static FILES: [StaticFile; 4] = [
    StaticFile {
        path: "/",
        content_type: "text/html",
        is_gzipped: false,
        bytes: include_bytes!("../../../../web/index.html"),
    },
    StaticFile {
        path: "/icon.svg",
        content_type: "image/svg+xml",
        is_gzipped: false,
        bytes: include_bytes!("../../../../web/icon.svg"),
    },
    StaticFile {
        path: "/app.js",
        content_type: "text/javascript",
        is_gzipped: true,
        bytes: include_bytes!("../../../../web/dist/app.js.gz"),
    },
    StaticFile {
        path: "/app.css",
        content_type: "text/css",
        is_gzipped: true,
        bytes: include_bytes!("../../../../web/dist/app.css.gz"),
    },
];

/// Routes for the page's files. They hold no data, so they need no token.
pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |routes, file| {
        let tag = format!("\"{}\"", &blake3::hash(file.bytes).to_hex()[..16]);
        routes.route(file.path, get(async move |request: HeaderMap| file.reply(&tag, &request)))
    })
}

impl StaticFile {
    /// The file, or 304 if the browser has this version. `no-cache` makes browsers revalidate by ETag each time, so an
    /// upgraded node never runs an old page.
    fn reply(&self, tag: &str, request: &HeaderMap) -> Response {
        let validation = [(header::ETAG, tag), (header::CACHE_CONTROL, "no-cache")];
        if request.get(header::IF_NONE_MATCH).is_some_and(|theirs| theirs == tag) {
            return (StatusCode::NOT_MODIFIED, validation).into_response();
        }
        let description = [
            (header::CONTENT_TYPE, &*format!("{}; charset=utf-8", self.content_type)),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
        ];
        let encoding = self.is_gzipped.then_some([(header::CONTENT_ENCODING, "gzip")]);
        (validation, description, encoding, self.bytes).into_response()
    }
}

/// Answers a CORS preflight, which never carries a token, and lets any origin read every other response.
pub(super) async fn allow_other_origins(request: Request, next: Next) -> Response {
    let mut response = if request.method() == Method::OPTIONS {
        let allowed = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE"),
            (
                header::ACCESS_CONTROL_ALLOW_HEADERS,
                "authorization, content-type, idempotency-key, firstlight-expires, firstlight-stream",
            ),
            (header::ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        (StatusCode::NO_CONTENT, allowed).into_response()
    } else {
        next.run(request).await
    };
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(
        header::ACCESS_CONTROL_EXPOSE_HEADERS,
        HeaderValue::from_static("firstlight-time, firstlight-stream, retry-after"),
    );
    response
}
