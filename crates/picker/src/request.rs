//! What a request says about where it should go.

use std::net::SocketAddr;

use serde::Deserialize;
use serde_json::value::RawValue;
use twox_hash::XxHash3_64;

/// A prompt is cut at least this far apart, and further as it grows, so that a long one has few prefixes.
const MIN_STEP_BYTES: usize = 256;
const STEP_DIVISOR: usize = 8;

/// One request to an engine.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// The name of its session.
    pub session: Option<String>,
    /// The name of its tenant.
    pub tenant: Option<String>,
    /// The model or the LoRA adapter that it names.
    pub model: Option<Model>,
    /// The length and the hash of some prefixes of its prompt, the shortest first. They are of text, not tokens.
    pub prefixes: Vec<(usize, u64)>,
    /// The gateway allows only these engines.
    pub subset: Option<Vec<SocketAddr>>,
    /// It only says that such a request is about to come.
    pub is_hint: bool,
}

/// The hash of a model's or an adapter's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Model(u64);

/// The fields that matter of OpenAI's completions, chats and responses.
#[derive(Deserialize)]
struct Body<'a> {
    session_id: Option<String>,
    #[serde(borrow)]
    model: Option<&'a RawValue>,
    cache_salt: Option<&'a RawValue>,
    tools: Option<&'a RawValue>,
    #[serde(alias = "messages", alias = "input")]
    prompt: Option<&'a RawValue>,
}

impl Request {
    /// Takes in the body. One that cannot be understood is the engine's to refuse.
    pub(crate) fn read_body(&mut self, json: &[u8]) {
        let Ok(body) = serde_json::from_slice::<Body>(json) else { return };
        // As in vLLM, the field outranks the header.
        self.session = body.session_id.filter(|session| !session.is_empty()).or(self.session.take());
        let [model, salt, tools, prompt] = [body.model, body.cache_salt, body.tools, body.prompt]
            .map(|field| field.map_or(&[][..], |field| field.get().as_bytes()));
        self.tenant = serde_json::from_slice::<String>(salt).ok().and_then(|salt| tenant_in(&salt));
        self.model = serde_json::from_slice::<String>(model).ok().as_deref().map(Model::named);
        let mut hash = [model, salt].into_iter().fold(0, XxHash3_64::oneshot_with_seed);
        let (text, mut start) = ([tools, prompt].concat(), 0);
        for end in Self::prefix_lengths(text.len()) {
            (hash, start) = (XxHash3_64::oneshot_with_seed(hash, &text[start..end]), end);
            self.prefixes.push((end, hash));
        }
    }

    /// Where a prompt of this many bytes is cut into prefixes.
    pub fn prefix_lengths(bytes: usize) -> impl Iterator<Item = usize> {
        let next = |end: &usize| Some(end + MIN_STEP_BYTES.max(end / STEP_DIVISOR));
        std::iter::successors(Some(MIN_STEP_BYTES), next).take_while(move |end| *end <= bytes)
    }
}

impl Model {
    pub(crate) fn named(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }
}

/// As the adapters read it: `tenant:NAME`, perhaps with a colon and a secret after that.
fn tenant_in(salt: &str) -> Option<String> {
    salt.strip_prefix("tenant:")?.split(':').next().map(Into::into)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn read(body: &Value) -> Request {
        let mut request = Request { session: Some("header".into()), ..Request::default() };
        request.read_body(body.to_string().as_bytes());
        request
    }

    #[test]
    fn the_salt_names_the_tenant() {
        let tenant = |salt: &str| read(&json!({"cache_salt": salt})).tenant;
        assert_eq!(
            ["tenant:a", "tenant:a:secret", "a"].map(tenant),
            [Some("a".into()), Some("a".into()), None]
        );
    }

    #[test]
    fn the_field_names_the_session_and_otherwise_the_header() {
        assert_eq!(read(&json!({"session_id": "field"})).session.unwrap(), "field");
        for body in
            [json!({"session_id": ""}), json!({"session_id": null}), json!({"session_id": 7}), json!([])]
        {
            assert_eq!(read(&body).session.unwrap(), "header");
        }
    }

    #[test]
    fn a_longer_conversation_begins_with_the_prefixes_of_a_shorter_unless_its_model_or_salt_differs() {
        let first = json!({"role": "user", "content": "word ".repeat(100_000)});
        let short = read(&json!({"max_tokens": 1, "model": "a", "messages": [first]})).prefixes;
        let long = read(&json!({"max_tokens": 100, "model": "a", "messages": [first, first]})).prefixes;

        assert!((40..80).contains(&short.len()) && long.len() > short.len() && long.starts_with(&short));
        assert_ne!(read(&json!({"model": "b", "messages": [first]})).prefixes[0], short[0]);
        assert_ne!(
            read(&json!({"model": "a", "cache_salt": "s", "messages": [first]})).prefixes[0],
            short[0]
        );
    }
}
