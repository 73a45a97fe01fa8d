//! Confirms the token of every request that may change something, since a node's own copy of the tokens can lag.
//!
//! Invariant: such a request's handler starts only once its token is confirmed, and sees the end of its body only once
//! the token is confirmed again, since a body may come minutes after its head. No handler has to remember either.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use hyper::body::{Frame, SizeHint};
use tokio::sync::oneshot;

use crate::auth::{Caller, Unconfirmed};
use crate::refusal::Refused;

/// Runs a request's handler, unless the request may change something and the caller's token is revoked.
pub(super) async fn run_confirmed(caller: Caller, request: Request, next: Next) -> Result<Response, Refused> {
    if request.method().is_safe() || request.uri().path() == "/v1/explain" {
        return Ok(next.run(request).await);
    }
    if let Err(unconfirmed) = caller.confirm().await {
        if matches!(unconfirmed, Unconfirmed::Unreachable(_)) {
            // A sender that is still writing its body would get a broken pipe in place of the reply.
            let mut pieces = request.into_body().into_data_stream();
            while let Some(Ok(_)) = pieces.next().await {}
        }
        return Err(unconfirmed.into());
    }
    let (refuse, refused) = oneshot::channel();
    let confirmed = async move {
        if let Err(refusal) = caller.confirm().await {
            let _request_has_ended = refuse.send(refusal);
            std::future::pending().await
        }
    };
    let request = request.map(|body| Body::new(HeldEnd { body: Some(body), released: Some(confirmed.boxed()) }));
    tokio::select! {
        Ok(refusal) = refused => Err(refusal.into()),
        response = next.run(request) => Ok(response),
    }
}

/// A body that does not end until it is `released`. Each field is `None` once it is done.
struct HeldEnd {
    body: Option<Body>,
    released: Option<BoxFuture<'static, ()>>,
}

impl HttpBody for HeldEnd {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Some(body) = &mut self.body {
            match ready!(Pin::new(body).poll_frame(context)) {
                None => self.body = None,
                frame => return Poll::Ready(frame),
            }
        }
        if let Some(released) = &mut self.released {
            ready!(released.poll_unpin(context));
            self.released = None;
        }
        Poll::Ready(None)
    }

    /// Handlers refuse a body that announces too many bytes before they read any.
    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or_else(SizeHint::default, Body::size_hint)
    }
}
