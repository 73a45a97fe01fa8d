//! The web page, whose source is in `web/`, and what lets a page from one node call another.
//!
//! Invariant: a request is trusted only for its bearer token, which no browser adds by itself. So every origin may
//! ask: a site that has no token gets 401, like anyone else.

use axum::Router;
use axum::extract::Request;
use axum::http::header::{self, HeaderMap, HeaderValue};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;

/// Only our own script runs. It may call any address, because nodes join after the page has loaded.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src http: https:; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

struct File {
    path: &'static str,
    kind: &'static str,
    /// Every browser takes gzip, so there is no plain copy.
    is_gzipped: bool,
    bytes: &'static [u8],
}

static FILES: [File; 4] = [
    File { path: "/", kind: "text/html", is_gzipped: false, bytes: include_bytes!("../../../../web/index.html") },
    File {
        path: "/icon.svg",
        kind: "image/svg+xml",
        is_gzipped: false,
        bytes: include_bytes!("../../../../web/icon.svg"),
    },
    File {
        path: "/app.js",
        kind: "text/javascript",
        is_gzipped: true,
        bytes: include_bytes!("../../../../web/dist/app.js.gz"),
    },
    File {
        path: "/app.css",
        kind: "text/css",
        is_gzipped: true,
        bytes: include_bytes!("../../../../web/dist/app.css.gz"),
    },
];

/// The page's files. They hold no data, so they need no token.
pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |routes, file| {
        let tag = format!("\"{}\"", &blake3::hash(file.bytes).to_hex()[..16]);
        routes.route(file.path, get(async move |request: HeaderMap| file.reply(&tag, &request)))
    })
}

impl File {
    /// A browser asks each time whether its copy is current, so an upgraded node never runs an old page.
    fn reply(&self, tag: &str, request: &HeaderMap) -> Response {
        let validation = [(header::ETAG, tag), (header::CACHE_CONTROL, "no-cache")];
        if request.get(header::IF_NONE_MATCH).is_some_and(|theirs| theirs == tag) {
            return (StatusCode::NOT_MODIFIED, validation).into_response();
        }
        let description = [
            (header::CONTENT_TYPE, &*format!("{}; charset=utf-8", self.kind)),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
        ];
        let encoding = self.is_gzipped.then_some([(header::CONTENT_ENCODING, "gzip")]);
        (validation, description, encoding, self.bytes).into_response()
    }
}

/// Answers a browser's preflight, which never has a token, and lets it read every other reply.
pub(super) async fn allow_other_origins(request: Request, next: Next) -> Response {
    let mut response = if request.method() == Method::OPTIONS {
        let allowed = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE"),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, idempotency-key"),
            (header::ACCESS_CONTROL_MAX_AGE, "7200"),
        ];
        (StatusCode::NO_CONTENT, allowed).into_response()
    } else {
        next.run(request).await
    };
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response
}
