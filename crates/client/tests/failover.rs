//! Tests the client's failover against scripted nodes that die, freeze, lag and refuse.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use firstlight_client::{Client, Error, Events, Kind};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

const STARTED: &str = "{\"type\":\"started\",\"job\":\"j1\",\"coordinator\":\"a\",\"columns\":[]}\n";

/// What a node does with one request about a job.
enum ScriptedReply {
    SendThenClose(String),
    SendInPieces(Vec<String>),
    SendThenFreeze(String),
    Freeze,
    Refuse(StatusCode),
    /// A 429, with this `Retry-After`.
    Overloaded(&'static str),
}

struct ScriptedNode {
    url: String,
    /// Each request's URI and idempotency key.
    requests: Arc<Mutex<Vec<(String, String)>>>,
}

/// Starts a node that answers successive job requests from `script`, and lists `peers` as the cluster's members.
async fn node(script: impl Into<VecDeque<ScriptedReply>>, peers: &[&ScriptedNode]) -> ScriptedNode {
    let script = Arc::new(Mutex::new(script.into()));
    let requests = Arc::new(Mutex::new(Vec::new()));
    let log = requests.clone();
    let member =
        |peer: &&ScriptedNode| json!({"id": "", "incarnation": 1, "url": peer.url, "threads": 1, "memory_bytes": 1});
    let members = Json(peers.iter().map(member).collect::<Value>());
    let app = Router::new().route("/v1/nodes", get(members)).fallback(move |request: Request| {
        let key = request.headers().get("idempotency-key").map_or("", |key| key.to_str().unwrap());
        log.lock().push((request.uri().to_string(), key.to_string()));
        perform(script.lock().pop_front().unwrap_or(ScriptedReply::Refuse(StatusCode::GONE)))
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, app).into_future());
    ScriptedNode { url, requests }
}

async fn perform(reply: ScriptedReply) -> Response {
    match reply {
        ScriptedReply::SendThenClose(text) => text.into_response(),
        ScriptedReply::SendInPieces(pieces) => {
            Body::from_stream(stream::iter(pieces).map(Ok::<_, Infallible>)).into_response()
        }
        ScriptedReply::SendThenFreeze(text) => {
            Body::from_stream(stream::iter([Ok::<_, Infallible>(text)]).chain(stream::pending())).into_response()
        }
        ScriptedReply::Freeze => std::future::pending().await,
        ScriptedReply::Refuse(status) => (status, Json(json!({"message": "no"}))).into_response(),
        ScriptedReply::Overloaded(seconds) => {
            (StatusCode::TOO_MANY_REQUESTS, [("retry-after", seconds)], Json(json!({"message": "no"}))).into_response()
        }
    }
}

/// `started`, then an answer for each type, seq and coverage.
fn answers(answers: &[(&str, u64, f64)]) -> String {
    let lines = answers.iter().map(|(kind, seq, coverage)| json!({"type": kind, "seq": seq, "coverage": coverage}));
    lines.fold(STARTED.to_string(), |text, line| format!("{text} {line}\n"))
}

fn submit(nodes: &[&ScriptedNode]) -> Events {
    Client::new(nodes.iter().map(|node| &node.url), "token").unwrap().submit("SELECT 1", Default::default())
}

/// The type and `seq` of every event except the `status` ones.
async fn seen(events: Events) -> Vec<(Kind, u64)> {
    let lines: Vec<_> = events.try_collect().await.unwrap();
    let seq = |json| serde_json::from_str::<Value>(json).unwrap()["seq"].as_u64().unwrap_or(0);
    lines.iter().filter(|line| line.kind() != Kind::Status).map(|line| (line.kind(), seq(line.json()))).collect()
}

#[tokio::test]
async fn nothing_repeats_or_goes_backward_across_nodes() {
    let torn = answers(&[("estimate", 2, 0.2)]) + "{\"type\":\"estimate\",\"seq\":9,";
    let lagging = answers(&[("estimate", 1, 0.1), ("estimate", 3, 0.2), ("estimate", 4, 0.4), ("stopped", 3, 0.2)]);
    let a =
        node([ScriptedReply::SendThenClose(torn), ScriptedReply::SendThenClose(answers(&[("stopped", 4, 0.4)]))], &[])
            .await;
    let b = node([ScriptedReply::SendThenClose(lagging)], &[]).await;
    let expected = [(Kind::Started, 0), (Kind::Estimate, 2), (Kind::Estimate, 4), (Kind::Stopped, 4)];
    assert_eq!(seen(submit(&[&a, &b])).await, expected);
    assert_eq!(b.requests.lock()[0].0, "/v1/jobs/j1/events?after=2");
}

#[tokio::test]
async fn a_frozen_node_is_left_for_one_that_was_learned_from_it() {
    let b = node([ScriptedReply::SendThenClose(answers(&[("final", 2, 1.0)]))], &[]).await;
    let a = node([ScriptedReply::SendThenFreeze(answers(&[("estimate", 1, 0.5)]))], &[&b]).await;
    assert_eq!(seen(submit(&[&a])).await, [(Kind::Started, 0), (Kind::Estimate, 1), (Kind::Final, 2)]);
}

#[tokio::test]
async fn a_new_connection_does_not_hide_that_the_job_is_recovering() {
    let recovering = format!("{STARTED}{}\n", json!({"type": "status", "state": "recovering", "message": ""}));
    let b = node([ScriptedReply::SendInPieces(vec![recovering, " ".into(), answers(&[("final", 1, 1.0)])])], &[]).await;
    let a = node([ScriptedReply::SendThenClose(STARTED.into())], &[]).await;
    let lines: Vec<_> = submit(&[&a, &b]).try_collect().await.unwrap();
    let state = |json| serde_json::from_str::<Value>(json).unwrap()["state"].as_str().map(String::from);
    assert_eq!(lines.iter().filter_map(|line| state(line.json())).collect::<Vec<_>>(), ["reconnecting", "recovering"]);
}

#[tokio::test]
async fn every_try_of_a_submit_has_the_same_key() {
    let busy = node([ScriptedReply::Refuse(StatusCode::TOO_MANY_REQUESTS)], &[]).await;
    let frozen = node([ScriptedReply::Freeze], &[]).await;
    let dying = node([ScriptedReply::SendThenClose(String::new())], &[]).await;
    let well = node([ScriptedReply::SendThenClose(answers(&[("final", 1, 1.0)]))], &[]).await;
    let nodes = [&busy, &frozen, &dying, &well];
    assert_eq!(seen(submit(&nodes)).await, [(Kind::Started, 0), (Kind::Final, 1)]);
    let requests = nodes.map(|node| node.requests.lock().clone());
    assert!(requests.iter().all(|tries| *tries == requests[0]) && !requests[0][0].1.is_empty(), "{requests:?}");
}

#[tokio::test]
async fn an_overloaded_node_is_left_alone_for_as_long_as_it_asks_but_another_is_tried_at_once() {
    let answer = || ScriptedReply::SendThenClose(answers(&[("final", 1, 1.0)]));
    let (only, began) = (node([ScriptedReply::Overloaded("2"), answer()], &[]).await, Instant::now());
    assert_eq!(seen(submit(&[&only])).await, [(Kind::Started, 0), (Kind::Final, 1)]);
    assert!(began.elapsed() >= Duration::from_secs(2));

    // A wait for this would outlast the submit's deadline.
    let overloaded = node([ScriptedReply::Overloaded("18446744073709551615")], &[]).await;
    assert_eq!(
        seen(submit(&[&overloaded, &node([answer()], &[]).await])).await,
        [(Kind::Started, 0), (Kind::Final, 1)]
    );
}

#[tokio::test]
async fn a_refusal_and_a_failure_are_final() {
    let failure = format!("{STARTED}{}\n", json!({"type": "error", "message": "overflow"}));
    let a = node([ScriptedReply::Refuse(StatusCode::BAD_REQUEST), ScriptedReply::SendThenClose(failure)], &[]).await;
    let b = node([], &[]).await;
    assert!(matches!(submit(&[&a, &b]).try_collect::<Vec<_>>().await, Err(Error::Refused(why)) if why == "no"));
    assert!(matches!(submit(&[&a, &b]).try_collect::<Vec<_>>().await, Err(Error::Failed(why)) if why == "overflow"));
    assert!(b.requests.lock().is_empty());
}

#[tokio::test]
async fn a_dead_cluster_is_an_error_that_names_a_node() {
    let error = Client::new(["http://127.0.0.1:1"], "token").unwrap().watch("j1").try_next().await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(why) if why.contains("127.0.0.1:1")), "{error}");
}
