//! What a holder writes beside each record, in the stored format.

use std::num::NonZeroU32;

use tensorkeel_core::{Name, Namespace, SessionId, Stripe};
use tensorkeel_protocol::disk::{Age, RecordKey};
use tensorkeel_stored::{Unreadable, label as stored};

pub(crate) enum Label {
    /// On a record that is no fragment, it says only that marks are wanted of its stripe.
    Fragment(FragmentLabel),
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
            Self::Fragment(FragmentLabel { stripe, namespace, position, witness, former_key: _ }) => {
                label.fragment = Some(stored::Fragment {
                    stripe: stripe.0.get(),
                    namespace: namespace.to_string(),
                    position: *position,
                    record: witness.0,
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
            Self::Fragment(FragmentLabel { stripe, namespace, position: it.position, witness, former_key })
        } else if let Some(stored::Ages { sessions, ages_ns }) = label.ages {
            Self::Ages(sessions.into_iter().map(RecordKey).zip(ages_ns.into_iter().map(Age)).collect())
        } else {
            label.note.map(|_| Self::Note)?
        };
        Some((this, Age(label.age_ns)))
    }
}
