//! Lets an agent platform free a session, set its lifetime and hint at its next turn, without knowing its namespaces.
//!
//! It serves only callers that have shown a certificate. Every call is safe to repeat.

use std::time::Duration;

use futures::future::join_all;
use http::request::Parts;
use http::{Response, StatusCode, header};
use serde_json::{Value, json};
use tensorkeel_client::{Cache, Error, Name, Retention};
use tonic::body::Body;

use crate::Service;
use crate::request::{Model, Request};

const TIMEOUT: Duration = Duration::from_secs(10);

struct Refusal(StatusCode, String);

#[derive(Clone, Copy)]
enum Change {
    Free,
    Retain(Retention),
}

#[derive(Default)]
struct Arguments {
    name: String,
    tenant: Option<String>,
    model: Option<Model>,
    seconds: Option<String>,
}

pub(crate) async fn respond(service: &Service, request: Parts, is_known: bool) -> Response<Body> {
    let (status, body) = match answer(service, &request, is_known).await {
        Ok(body) => (StatusCode::OK, body),
        Err(Refusal(status, reason)) => (status, json!({ "error": reason })),
    };
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, "application/json");
    response.body(Body::new(format!("{body}\n"))).expect("the header is a constant")
}

async fn answer(service: &Service, request: &Parts, is_known: bool) -> Result<Value, Refusal> {
    if !is_known {
        return Err(Refusal(StatusCode::FORBIDDEN, "this takes a picker with --certs".into()));
    }
    let arguments = Arguments::parse(request.uri.query().unwrap_or_default())?;
    match (request.method.as_str(), request.uri.path()) {
        ("DELETE", "/api/v1/session") => in_all(service, &arguments, Change::Free).await,
        ("PUT", "/api/v1/session/lifetime") => {
            let seconds =
                arguments.seconds.as_ref().and_then(|it| it.parse::<u32>().ok()).filter(|it| *it > 0);
            let seconds = seconds
                .ok_or_else(|| Error::Invalid("give seconds, as a whole number of at least 1".into()))?;
            in_all(
                service,
                &arguments,
                Change::Retain(Retention::WhileUsed(Duration::from_secs(seconds.into()))),
            )
            .await
        }
        ("DELETE", "/api/v1/session/lifetime") => {
            in_all(service, &arguments, Change::Retain(Retention::Evictable)).await
        }
        ("POST", "/api/v1/session/hint") => {
            let Arguments { name, tenant, model, .. } = arguments;
            let caches = service.homes.caches(tenant.as_deref());
            let hint = Request { session: Some(name), tenant, model, is_hint: true, ..Request::default() };
            Ok(json!({ "engine": service.picker.pick(&hint, &caches).await.first() }))
        }
        _ => Err(Refusal(StatusCode::NOT_FOUND, "there is no such call: see docs/routers.md".into())),
    }
}

/// Makes `change` in each of the engines' namespaces, and names those in which it was no miss.
async fn in_all(service: &Service, arguments: &Arguments, change: Change) -> Result<Value, Refusal> {
    let caches = service.homes.all_caches(arguments.tenant.as_deref())?;
    if caches.is_empty() {
        return Err(Error::Unavailable("the picker has yet to see a namespace of its engines".into()).into());
    }
    let (outcomes, mut namespaces) = (
        join_all(caches.iter().map(|it| change.make(it.with_timeout(TIMEOUT), &arguments.name))).await,
        Vec::new(),
    );
    for (cache, outcome) in caches.iter().zip(outcomes) {
        match outcome {
            Ok(()) => namespaces.push(cache.namespace().to_string()),
            Err(Error::Miss(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    namespaces.sort();
    match namespaces.is_empty() {
        true => Err(Refusal(StatusCode::NOT_FOUND, "there is no such session".into())),
        false => Ok(json!({ "namespaces": namespaces })),
    }
}

impl Change {
    async fn make(self, cache: Cache, session: &str) -> Result<(), Error> {
        match self {
            Self::Free => cache.free(session).await,
            Self::Retain(retention) => cache.retain(session, retention).await,
        }
    }
}

impl Arguments {
    /// A misspelt `tenant` must not reach somebody else's session, so no argument is passed over.
    fn parse(query: &str) -> Result<Self, Error> {
        let mut this = Self::default();
        for (key, value) in form_urlencoded::parse(query.as_bytes()) {
            match &*key {
                "name" => this.name = value.into(),
                "tenant" => this.tenant = Some(value.into()),
                "model" => this.model = Some(Model::named(&value)),
                "seconds" => this.seconds = Some(value.into()),
                _ => return Err(Error::Invalid(format!("there is no argument {key:?}"))),
            }
        }
        Name::new(&this.name).map(|_| this)
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let is_callers = matches!(error, Error::Invalid(_));
        Self(
            if is_callers { StatusCode::BAD_REQUEST } else { StatusCode::SERVICE_UNAVAILABLE },
            error.to_string(),
        )
    }
}
