//! The gRPC server: one stream for each HTTP request, and the standard health service. Its port also serves `sessions`.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::net::TcpListener;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Error, Server};
use tonic::{Request, Response, Status, Streaming};
use tonic_health::ServingStatus;
use tonic_prost::ProstCodec;
use tower::{ServiceExt, service_fn};

use crate::exchange::{Exchange, MAX_BODY_BYTES};
use crate::ext_proc::{ProcessingRequest, SERVICE};
use crate::tls::Tls;
use crate::{Service, sessions};

/// Envoy sends a buffered body in one message, which may be somewhat over its own limit.
const MAX_MESSAGE_BYTES: usize = 2 * MAX_BODY_BYTES;

pub(crate) async fn serve(
    listener: TcpListener,
    tls: Option<Tls>,
    service: Arc<Service>,
) -> Result<(), Error> {
    let (reporter, health) = tonic_health::server::health_reporter();
    for name in ["liveness", "readiness", SERVICE] {
        reporter.set_service_status(name, ServingStatus::Serving).await;
    }
    let knows_callers = tls.is_some();
    let routes = service_fn(move |request: http::Request<Body>| {
        let (service, health) = (service.clone(), health.clone());
        async move {
            match request.uri().path().trim_start_matches('/').split_once('/') {
                Some((SERVICE, "Process")) => Ok::<_, Infallible>(process(service, request).await),
                Some(("api", _)) => {
                    Ok(sessions::respond(&service, request.into_parts().0, knows_callers).await)
                }
                _ => health.oneshot(request).await,
            }
        }
    });
    let connections = TcpIncoming::from(listener).with_nodelay(Some(true));
    let server = Server::builder().accept_http1(true).max_concurrent_streams(None);
    match tls {
        Some(tls) => server.serve_with_incoming(routes, tls.admit(connections)).await,
        None => server.serve_with_incoming(routes, connections).await,
    }
}

async fn process(service: Arc<Service>, request: http::Request<Body>) -> http::Response<Body> {
    let method = service_fn(move |request: Request<Streaming<ProcessingRequest>>| {
        let state = (request.into_inner(), Exchange::new(service.clone()));
        let answers = stream::try_unfold(state, async |(mut messages, mut exchange)| {
            let Some(message) = messages.message().await? else { return Ok::<_, Status>(None) };
            let answers = stream::iter(exchange.answer(message).await).map(Ok::<_, Status>);
            Ok(Some((answers, (messages, exchange))))
        });
        ready(Ok(Response::new(answers.try_flatten().boxed())))
    });
    Grpc::new(ProstCodec::default())
        .max_decoding_message_size(MAX_MESSAGE_BYTES)
        .streaming(method, request)
        .await
}
