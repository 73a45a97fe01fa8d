//! The API's description in OpenAPI.
//!
//! Invariant: every route is described, since the router and the description are made from the same annotations.
//! Schemas come from the types that are sent, and roles from the guard that enforces them.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::{Method, StatusCode};
use axum::{Extension, Json};
use firstlight_model::api::{Event, Refusal};
use serde_json::Value;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa::{OpenApi as _, ToSchema};

use super::guard::needed_role;

const TOKEN: &str = "token";

/// Objects keyed by column name. Decimals are strings, and timestamps are RFC 3339 in UTC.
#[derive(ToSchema)]
#[expect(dead_code, reason = "rows are written straight from Arrow, and this only describes them")]
pub(super) struct Rows(Vec<BTreeMap<String, Value>>);

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Firstlight", description = "Every node serves every request, for any job."),
    components(schemas(Refusal, Event<Rows>))
)]
struct BaseDocument;

/// Merges the descriptions of the `guarded` routes and of the `open` ones, and adds each route's role and refusals.
pub(super) fn complete(mut guarded: OpenApi, open: OpenApi) -> OpenApi {
    let refusal = ResponseBuilder::new()
        .description("401: the token is not good. 403: its role does not allow this. 429, 503: try again, at any node.")
        .content("application/json", Content::new(Some(Ref::from_schema_name(Refusal::name()))))
        .build();
    for (route, item) in &mut guarded.paths.paths {
        let operations = [
            (Method::GET, &mut item.get),
            (Method::POST, &mut item.post),
            (Method::PUT, &mut item.put),
            (Method::PATCH, &mut item.patch),
            (Method::DELETE, &mut item.delete),
        ];
        for (method, operation) in operations {
            let Some(operation) = operation else { continue };
            let role = needed_role(&method, route).map(|role| role.to_string());
            operation.security = Some(vec![SecurityRequirement::new(TOKEN, role)]);
            operation.responses.responses.insert("default".to_owned(), refusal.clone().into());
        }
    }
    let mut whole = BaseDocument::openapi().merge_from(guarded).merge_from(open);
    // OpenAPI requires a description of every response. The status's own name is all that there is to add.
    let items = whole.paths.paths.values_mut();
    for operation in
        items.flat_map(|it| [&mut it.get, &mut it.post, &mut it.put, &mut it.patch, &mut it.delete]).flatten()
    {
        for (status, reply) in &mut operation.responses.responses {
            if let (Ok(status), RefOr::T(reply)) = (status.parse::<StatusCode>(), reply) {
                reply.description = status.to_string();
            }
        }
    }
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    whole.components.get_or_insert_default().add_security_scheme(TOKEN, bearer);
    whole
}

/// This OpenAPI description.
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, body = Object)))]
pub(super) async fn describe(Extension(description): Extension<Arc<OpenApi>>) -> Json<Arc<OpenApi>> {
    Json(description)
}
