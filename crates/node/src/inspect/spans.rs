//! Sends the calls of sampled requests to an OpenTelemetry collector, as OTLP's JSON over HTTP.
//!
//! A call is a span under its request's parent, and each of its waits a span under that. No call waits for this, and a
//! batch that the collector does not take is dropped. Spans name no tenant and no session, since many may read traces.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use reqwest::Url;
use reqwest::header::CONTENT_TYPE;
use serde_json::{Value, json};
use tensorkeel_core::engine::{Outcome, ParentSpan};
use tensorkeel_core::{Name, Namespace};
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::sleep;

use super::activity::place_of;
use super::{Counts, Inspector};
use crate::waits::exports::{self, Span};
use crate::waits::requests::Story;

const MAX_BATCH: usize = 512;
/// After a batch that was not full, so that a busy node sends few requests.
const PAUSE: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(10);
// Of OTLP's `SpanKind` and `StatusCode`.
const INTERNAL: u8 = 1;
const SERVER: u8 = 2;
const ERROR: u8 = 2;

/// A span with all that only the control thread knows.
struct Named {
    span: Span,
    parent: ParentSpan,
    request_id: Box<str>,
    namespace: Namespace,
    /// For each wait.
    nodes: Vec<Option<String>>,
}

impl Inspector {
    /// From now on, and for ever.
    pub(crate) fn export_spans(self: &Rc<Self>, collector: Url) -> io::Result<()> {
        #[allow(deprecated, reason = "ring is the only provider in the binary")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT);
        if collector.scheme() == "http" {
            // A machine may have no roots, and then needs none.
            http = http.tls_certs_only([]);
        }
        let (http, this, mut queue) =
            (http.build().map_err(io::Error::other)?, self.clone(), exports::subscribe());
        spawn_local(async move {
            let (mut batch, mut was_taken) = (Vec::new(), true);
            while let count @ 1.. = queue.recv_many(&mut batch, MAX_BATCH).await {
                let named =
                    Vec::from_iter(batch.drain(..).filter_map(|(story, span)| this.named(&story, span)));
                let node = this.name.clone();
                let Ok(body) = spawn_blocking(move || encode(&node, &named)).await else { return };
                let sent =
                    http.post(collector.clone()).header(CONTENT_TYPE, "application/json").body(body).send();
                let taken =
                    async { sent.await?.error_for_status() }.await.map_err(reqwest::Error::without_url);
                if let Err(error) = &taken {
                    exports::note_dropped(count);
                    if was_taken {
                        tracing::warn!(?error, "the collector does not take spans, so they are dropped");
                    }
                }
                was_taken = taken.is_ok();
                if count < MAX_BATCH {
                    sleep(PAUSE).await;
                }
            }
        });
        Ok(())
    }

    fn named(&self, story: &Story, span: Span) -> Option<Named> {
        let nodes = span.waits.iter().map(|wait| wait.node.map(|key| self.name_of_key(key))).collect();
        let (request_id, namespace) = (story.id.clone(), story.namespace.clone());
        Some(Named { parent: story.parent?, request_id, namespace, nodes, span })
    }
}

fn encode(node: &Name, calls: &[Named]) -> String {
    let version = env!("CARGO_PKG_VERSION");
    let resource = [
        text("service.name", "tensorkeel"),
        text("service.version", version),
        text("service.instance.id", node.as_str()),
    ];
    let spans = Vec::from_iter(calls.iter().flat_map(spans_of));
    let scope = json!({ "scope": { "name": "tensorkeel", "version": version }, "spans": spans });
    json!({ "resourceSpans": [{ "resource": { "attributes": resource }, "scopeSpans": [scope] }] })
        .to_string()
}

/// The call's own, and one for each wait.
fn spans_of(Named { span: call, parent, request_id, namespace, nodes }: &Named) -> Vec<Value> {
    let span =
        |name: String, kind, under: &Value, (began_us, took_us): (u64, u64), attributes: Vec<Value>| {
            json!({
                "traceId": parent.trace_id(),
                "spanId": format!("{:016x}", rand::random_range(1..=u64::MAX)),
                "parentSpanId": under,
                "name": name,
                "kind": kind,
                "startTimeUnixNano": format!("{began_us}000"),
                "endTimeUnixNano": format!("{}000", began_us + took_us),
                "attributes": attributes,
            })
        };
    let Outcome { found, missed, error } = &call.outcome;
    let mut attributes =
        vec![text("gen_ai.request.id", request_id), text("tensorkeel.namespace", namespace.without_tenant())];
    let tiers =
        ["tensorkeel.blocks.local", "tensorkeel.blocks.peer", "tensorkeel.blocks.disk"].iter().zip(*found);
    attributes.extend(tiers.filter(|(_, blocks)| *blocks > 0).map(|(tier, blocks)| number(tier, blocks)));
    attributes.extend(call.loaded_blocks.map(|blocks| number("tensorkeel.blocks.loaded", blocks)));
    if let Some((blocks, why)) = *missed {
        attributes.extend([number("tensorkeel.blocks.missed", blocks), text("tensorkeel.miss", why.name())]);
    }
    // An error's text may name a session or a tenant.
    attributes.extend(error.iter().map(|error| text("error.type", Counts::ERRORS[place_of(error)])));
    let name = format!("tensorkeel {}", call.kind);
    let mut own = span(name, SERVER, &parent.span_id().into(), (call.began_us, call.took_us), attributes);
    if error.is_some() {
        own["status"] = json!({ "code": ERROR });
    }
    let mut spans = Vec::from_iter(call.waits.iter().zip(nodes).map(|(wait, node)| {
        let attributes = Vec::from_iter(node.iter().map(|node| text("tensorkeel.node", node)));
        let time = (call.began_us + wait.after_us, wait.took_us);
        span(format!("wait {}", wait.cause.name()), INTERNAL, &own["spanId"], time, attributes)
    }));
    spans.push(own);
    spans
}

fn text(key: &str, value: &str) -> Value {
    json!({ "key": key, "value": { "stringValue": value } })
}

fn number(key: &str, value: u32) -> Value {
    json!({ "key": key, "value": { "intValue": value.to_string() } })
}
