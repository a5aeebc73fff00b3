//! What a holder writes beside each record, in the stored format.

use std::num::NonZeroU32;

use tensorkeel_core::{ChunkId, Digest, Name, Namespace, SessionId, Stripe};
use tensorkeel_protocol::disk::{Age, FragmentId, RecordKey};
use tensorkeel_stored::{Unreadable, label as stored};

pub(crate) enum Label {
    Fragment(FragmentLabel),
    /// A fragment that was there already has been written for a further stripe.
    Alias(FragmentId, FragmentLabel),
    /// When records were last used. It is removed once it has been read.
    Ages(Vec<(RecordKey, Age)>),
    /// Format 9 wrote down which further sessions used a fragment. The marks say that.
    Note,
}

pub(crate) struct FragmentLabel {
    pub(crate) stripe: Stripe,
    pub(crate) namespace: Namespace,
    pub(crate) position: u32,
    /// A record that listed the chunk.
    pub(crate) witness: RecordKey,
    /// The key of the witness in the [`Label::Ages`] of format 9, if that was another.
    pub(crate) former_key: Option<RecordKey>,
}

impl Label {
    pub(crate) fn encode(&self, age: Age) -> Vec<u8> {
        let mut label = stored::Label { age_ns: age.0, ..Default::default() };
        match self {
            Self::Fragment(fragment) | Self::Alias(_, fragment) => {
                let FragmentLabel { stripe, namespace, position, witness, former_key: _ } = fragment;
                let (alias_chunk, alias_fragment) = match self {
                    Self::Alias(id, _) => (id.chunk.0.0.into(), u8::from(id.fragment).into()),
                    _ => Default::default(),
                };
                label.fragment = Some(stored::Fragment {
                    stripe: stripe.0.get(),
                    namespace: namespace.to_string(),
                    position: *position,
                    record: witness.0,
                    alias_chunk,
                    alias_fragment,
                    ..Default::default()
                });
            }
            Self::Ages(ages) => {
                let (sessions, ages_ns) = ages.iter().map(|(key, age)| (key.0, age.0)).unzip();
                label.ages = Some(stored::Ages { sessions, ages_ns });
            }
            Self::Note => label.note = Some(stored::Note::default()),
        }
        label.write()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<(Self, Age), Unreadable> {
        Self::of(stored::Label::read(bytes)?).ok_or_else(|| Unreadable::malformed("it is no valid label"))
    }

    fn of(label: stored::Label) -> Option<(Self, Age)> {
        let this = if let Some(it) = label.fragment {
            let (stripe, namespace) =
                (Stripe(NonZeroU32::new(it.stripe)?), Namespace::new(&it.namespace).ok()?);
            let session =
                Name::new(&it.session).ok().map(|name| SessionId { name, namespace: namespace.clone() });
            let witness = session.as_ref().map_or(RecordKey(it.record), RecordKey::of);
            let former_key = session.map(|it| RecordKey(it.hash_key().0)).filter(|key| *key != witness);
            let label = FragmentLabel { stripe, namespace, position: it.position, witness, former_key };
            if it.alias_chunk.is_empty() {
                Self::Fragment(label)
            } else {
                let chunk = ChunkId(Digest(it.alias_chunk.try_into().ok()?));
                Self::Alias(
                    FragmentId { chunk, fragment: u8::try_from(it.alias_fragment).ok()?.try_into().ok()? },
                    label,
                )
            }
        } else if let Some(stored::Ages { sessions, ages_ns }) = label.ages {
            Self::Ages(sessions.into_iter().map(RecordKey).zip(ages_ns.into_iter().map(Age)).collect())
        } else {
            label.note.map(|_| Self::Note)?
        };
        Some((this, Age(label.age_ns)))
    }
}
