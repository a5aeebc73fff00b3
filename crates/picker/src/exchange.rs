//! Answers Envoy's messages about one HTTP request, in whichever mode it sends bodies.
//!
//! The pick waits for the body if Envoy holds the request back until then. In full duplex Envoy keeps no copy of
//! what it shows us, so bodies are sent back as they came.

use std::mem::take;
use std::net::SocketAddr;
use std::sync::Arc;

use prost_types::value::Kind;
use prost_types::{Struct, Value};

use crate::Service;
use crate::ext_proc::{
    Answer, BodyMutation, BodySendMode, CommonResponse, Empty, HeaderMutation, HeaderValue,
    HeaderValueOption, HttpBody, HttpHeaders, HttpStatus, ImmediateResponse, Metadata,
    OVERWRITE_IF_EXISTS_OR_ADD, Part, PartResponse, ProcessingRequest, ProcessingResponse,
    ProtocolConfiguration,
};
use crate::request::Request;

const SESSION_HEADER: &str = "x-session-id";
/// No engine has this path, so a hint that passes a dead picker costs nothing.
const HINT_PATH: &str = "/tensorkeel/hint";
const DESTINATION: (&str, &str) = ("envoy.lb", "x-gateway-destination-endpoint");
const SUBSET: (&str, &str) = ("envoy.lb.subset_hint", "x-gateway-destination-endpoint-subset");
/// A longer body is routed by its headers alone.
pub(crate) const MAX_BODY_BYTES: usize = 16 << 20;

pub(crate) struct Exchange {
    service: Arc<Service>,
    modes: ProtocolConfiguration,
    /// Until it has been routed.
    request: Option<Request>,
    held: Vec<HttpBody>,
    held_bytes: usize,
}

impl Exchange {
    pub(crate) fn new(service: Arc<Service>) -> Self {
        let (modes, request, held, held_bytes) = Default::default();
        Self { service, modes, request, held, held_bytes }
    }

    pub(crate) async fn answer(&mut self, message: ProcessingRequest) -> Vec<ProcessingResponse> {
        use BodySendMode::{Buffered, BufferedPartial, FullDuplexStreamed};
        self.modes = message.protocol_config.unwrap_or(self.modes);
        let (mode, response_mode) = (self.modes.request_body_mode(), self.modes.response_body_mode());
        let go_on = PartResponse::default();
        let answer = match message.part {
            None => return Vec::new(),
            Some(Part::RequestHeaders(headers)) => {
                let subset = message.metadata_context.and_then(subset_in);
                let is_hint = header(&headers, ":path") == Some(HINT_PATH.as_bytes());
                self.request =
                    Some(Request { session: session_in(&headers), subset, is_hint, ..Request::default() });
                match mode {
                    FullDuplexStreamed if !headers.end_of_stream => return Vec::new(),
                    Buffered | BufferedPartial if !headers.end_of_stream => Answer::RequestHeaders(go_on),
                    _ => return self.route(Answer::RequestHeaders, &[], None).await,
                }
            }
            Some(Part::RequestBody(body)) if mode == FullDuplexStreamed && self.request.is_some() => {
                // Many tiny parts must not take more memory than a few large ones.
                self.held_bytes += body.body.len() + size_of::<HttpBody>();
                let is_enough = body.end_of_stream || self.held_bytes > MAX_BODY_BYTES;
                self.held.push(body);
                return if is_enough { self.release(None).await } else { Vec::new() };
            }
            Some(Part::RequestBody(body)) if self.request.is_some() => {
                return self.route(Answer::RequestBody, &body.body, None).await;
            }
            Some(Part::RequestTrailers(_)) if mode == FullDuplexStreamed && self.request.is_some() => {
                return self.release(Some(Answer::RequestTrailers(Empty {}))).await;
            }
            Some(Part::RequestBody(body)) => Answer::RequestBody(pass_on(body, mode)),
            Some(Part::RequestTrailers(_)) => Answer::RequestTrailers(Empty {}),
            Some(Part::ResponseHeaders(_)) => Answer::ResponseHeaders(go_on),
            Some(Part::ResponseBody(body)) => Answer::ResponseBody(pass_on(body, response_mode)),
            Some(Part::ResponseTrailers(_)) => Answer::ResponseTrailers(Empty {}),
        };
        vec![plain(answer)]
    }

    /// Answers the headers, and then all that has been held.
    async fn release(&mut self, trailers: Option<Answer>) -> Vec<ProcessingResponse> {
        let held = take(&mut self.held);
        let body = Vec::from_iter(held.iter().map(|part| &part.body[..])).concat();
        let parts =
            held.into_iter().map(|part| Answer::RequestBody(pass_on(part, BodySendMode::FullDuplexStreamed)));
        self.route(Answer::RequestHeaders, &body, Vec::from_iter(parts.chain(trailers))).await
    }

    /// Names the destination in an answer of that `kind`, which `rest` follows. Or else it answers the request itself.
    async fn route(
        &mut self,
        kind: fn(PartResponse) -> Answer,
        body: &[u8],
        rest: impl IntoIterator<Item = Answer>,
    ) -> Vec<ProcessingResponse> {
        let mut request = self.request.take().unwrap_or_default();
        request.read_body(body);
        let picked =
            self.service.picker.pick(&request, &self.service.homes.caches(request.tenant.as_deref())).await;
        if picked.is_empty() || request.is_hint {
            let (code, text) = if picked.is_empty() { (503, "no endpoint is eligible\n") } else { (202, "") };
            let (status, body) = (Some(HttpStatus { code }), text.into());
            return vec![plain(Answer::Immediate(ImmediateResponse { status, body }))];
        }
        let (namespace, key) = DESTINATION;
        let endpoints = Vec::from_iter(picked.iter().map(SocketAddr::to_string)).join(",");
        let header = Some(HeaderValue { key: key.into(), raw_value: endpoints.clone().into() });
        let set_headers = vec![HeaderValueOption { header, append_action: OVERWRITE_IF_EXISTS_OR_ADD }];
        let response =
            CommonResponse { header_mutation: Some(HeaderMutation { set_headers }), body_mutation: None };
        let first = ProcessingResponse {
            answer: Some(kind(PartResponse { response: Some(response) })),
            dynamic_metadata: Some(field(
                namespace,
                Kind::StructValue(field(key, Kind::StringValue(endpoints))),
            )),
        };
        [first].into_iter().chain(rest.into_iter().map(plain)).collect()
    }
}

fn header<'a>(headers: &'a HttpHeaders, name: &str) -> Option<&'a [u8]> {
    Some(&headers.headers.as_ref()?.headers.iter().find(|header| header.key == name)?.raw_value)
}

fn session_in(headers: &HttpHeaders) -> Option<String> {
    // vLLM reads headers as Latin-1.
    Some(String::from_iter(header(headers, SESSION_HEADER)?.iter().copied().map(char::from)))
        .filter(|session| !session.is_empty())
}

/// Gateways give a list, or one text with commas.
fn subset_in(mut metadata: Metadata) -> Option<Vec<SocketAddr>> {
    let (namespace, key) = SUBSET;
    let values = match metadata.filter_metadata.remove(namespace)?.fields.remove(key)? {
        Value { kind: Some(Kind::ListValue(list)) } => list.values,
        value => vec![value],
    };
    let texts = values.iter().filter_map(|value| match &value.kind {
        Some(Kind::StringValue(text)) => Some(text),
        _ => None,
    });
    Some(texts.flat_map(|text| text.split(',')).flat_map(|address| address.trim().parse()).collect())
}

fn pass_on(body: HttpBody, mode: BodySendMode) -> PartResponse {
    let echo = CommonResponse {
        header_mutation: None,
        body_mutation: Some(BodyMutation { streamed_response: Some(body) }),
    };
    PartResponse { response: (mode == BodySendMode::FullDuplexStreamed).then_some(echo) }
}

fn plain(answer: Answer) -> ProcessingResponse {
    ProcessingResponse { answer: Some(answer), dynamic_metadata: None }
}

fn field(name: &str, kind: Kind) -> Struct {
    Struct { fields: [(name.into(), Value { kind: Some(kind) })].into() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ext_proc::HeaderMap;

    #[test]
    fn the_header_names_the_session_that_the_engine_takes_it_for() {
        for (bytes, name) in [(&b"jos\xe9"[..], "josé"), ("josé".as_bytes(), "josÃ©")] {
            let header = HeaderValue { key: SESSION_HEADER.into(), raw_value: bytes.into() };
            let headers =
                HttpHeaders { headers: Some(HeaderMap { headers: vec![header] }), end_of_stream: true };

            assert_eq!(session_in(&headers).as_deref(), Some(name));
        }
    }
}
