//! What each path answers. `openapi.json` describes them.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Full;
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{Method, Response, StatusCode, header};
use tensorkeel_core::{Name, Namespace, SessionId};

use super::access::Token;
use super::bridge::{Bridge, Silence};
use super::metrics;

const TEXT: &str = "text/plain; charset=utf-8";
const JSON: &str = "application/json";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("page/page.css")),
    ("/page.js", SCRIPT, include_str!("page/page.js")),
    ("/series.js", SCRIPT, include_str!("page/series.js")),
    ("/draw.js", SCRIPT, include_str!("page/draw.js")),
    ("/api/v1/openapi.json", JSON, include_str!("openapi.json")),
];
/// Engines choose the names that the page shows, so nothing but the page's own files may run or be fetched.
const CONTENT_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub(super) struct Routes {
    pub(super) bridge: Arc<Bridge>,
    pub(super) public: bool,
    pub(super) token: Option<Token>,
}

/// A content type and a body.
type Content = (&'static str, Bytes);

struct Refusal(StatusCode, String);

impl Routes {
    pub(super) async fn respond(&self, request: &Parts, client: IpAddr) -> Response<Full<Bytes>> {
        let (status, (content_type, body)) = match self.content(request, client).await {
            Ok(content) => (StatusCode::OK, content),
            Err(Refusal(status, reason)) => (status, (TEXT, (reason + "\n").into())),
        };
        let mut response = Response::builder();
        if status == StatusCode::UNAUTHORIZED {
            // It makes a browser ask.
            response = response.header(header::WWW_AUTHENTICATE, r#"Basic realm="tensorkeel""#);
        }
        response
            .status(status)
            .header(header::CONTENT_TYPE, content_type)
            .header(header::ALLOW, "GET, HEAD")
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::CONTENT_SECURITY_POLICY, CONTENT_POLICY)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .body(Full::new(body))
            .expect("the headers are constants")
    }

    async fn content(&self, request: &Parts, client: IpAddr) -> Result<Content, Refusal> {
        let refuse = |status, reason: &str| Err(Refusal(status, reason.into()));
        if !matches!(request.method, Method::GET | Method::HEAD) {
            return refuse(StatusCode::METHOD_NOT_ALLOWED, "this API only reads");
        }
        match request.uri.path() {
            "/healthz" => match self.bridge.figures().await {
                // Restarting a node that is waiting for etcd would help nobody.
                Ok(_) | Err(Silence::Starting) => Ok((TEXT, "alive\n".into())),
                Err(silence) => Err(silence.into()),
            },
            "/readyz" => match &*self.bridge.figures().await? {
                figures if figures.draining => {
                    refuse(StatusCode::SERVICE_UNAVAILABLE, "the node is draining")
                }
                figures => match figures.status.why_not_ready() {
                    // A rolling restart must not stop the next holder yet.
                    None if figures.is_opening_drives => refuse(
                        StatusCode::SERVICE_UNAVAILABLE,
                        "the node is opening its drives, or catching up",
                    ),
                    None => Ok((TEXT, "ready\n".into())),
                    Some(reason) => refuse(StatusCode::SERVICE_UNAVAILABLE, reason),
                },
            },
            _ if self.token.as_ref().is_some_and(|token| !token.is_in(&request.headers)) => refuse(
                StatusCode::UNAUTHORIZED,
                "give the token of --http-token-file, as a bearer token or as a password",
            ),
            "/metrics" => {
                let text = metrics::render(&*self.bridge.metrics().await?, self.token.is_some());
                Ok((metrics::CONTENT_TYPE, text.into()))
            }
            _ if !self.public && !is_local(request, client) => refuse(
                StatusCode::FORBIDDEN,
                "this is served only to localhost: use a tunnel, or start the node with --http-public",
            ),
            "/api/v1/overview" => Ok((JSON, self.bridge.overview().await?)),
            "/api/v1/session" => Ok((JSON, self.bridge.story(session_in(request)?).await?)),
            path => match FILES.iter().find(|(served, ..)| *served == path) {
                Some(&(_, content_type, text)) => Ok((content_type, text.into())),
                None => refuse(StatusCode::NOT_FOUND, "there is no such path; see /api/v1/openapi.json"),
            },
        }
    }
}

impl From<Silence> for Refusal {
    fn from(silence: Silence) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, silence.to_string())
    }
}

/// The name counts as well as the address, or any web site could point its own name here and read the answers.
fn is_local(request: &Parts, client: IpAddr) -> bool {
    let named = request.headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    client.to_canonical().is_loopback() && named.is_some_and(|named| is_local(named.host()))
}

fn session_in(request: &Parts) -> Result<SessionId, Refusal> {
    let name = |key: &str| {
        let mut pairs = form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
        let value = pairs.find(|(name, _)| name == key).map(|(_, value)| value).unwrap_or_default();
        Name::new(&value).map_err(|error| Refusal(StatusCode::BAD_REQUEST, format!("{key} is {error}")))
    };
    Ok(SessionId { namespace: Namespace(name("namespace")?), name: name("name")? })
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn status(public: bool, client: &str, host: &str, path: &str) -> u16 {
        let (request, ()) = hyper::Request::get(path).header("host", host).body(()).unwrap().into_parts();
        let routes = Routes { bridge: Arc::default(), public, token: None };
        routes.respond(&request, client.parse().unwrap()).await.status().as_u16()
    }

    #[tokio::test]
    async fn names_are_shown_to_other_machines_only_if_the_operator_says_so() {
        for path in ["/", "/api/v1/overview", "/api/v1/session?namespace=a&name=b"] {
            assert_eq!(status(false, "10.0.0.7", "localhost", path).await, 403);
            assert_eq!(status(false, "127.0.0.1", "evil.example:7421", path).await, 403);
        }
        assert_eq!(status(false, "127.0.0.1", "localhost:7421", "/").await, 200);
        assert_eq!(status(false, "::1", "[::1]:7421", "/").await, 200);
        assert_eq!(status(true, "10.0.0.7", "gpu-17:7421", "/").await, 200);
    }

    #[tokio::test]
    async fn a_starting_node_is_alive_and_not_ready_to_anybody() {
        assert_eq!(status(false, "10.0.0.7", "gpu-17", "/healthz").await, 200);
        assert_eq!(status(false, "10.0.0.7", "gpu-17", "/readyz").await, 503);
    }
}
